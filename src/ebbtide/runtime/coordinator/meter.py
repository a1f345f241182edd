"""What the coordinator measures of the iterations, in real seconds, and passes on to the gauge in policy seconds."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.gauge import Gauge
from ebbtide.protocol.jobs import JobSpec
from ebbtide.protocol.peer import Done, Place
from ebbtide.runtime.coordinator.rounds import Layout, Round

SMOOTHING = 0.1


class Meter:
    def __init__(self, spec: JobSpec, speed: float, snapshot: bytes | None) -> None:
        self.gauge = Gauge(spec.blocks, spec.limits, snapshot)
        self.partners: dict[int, Sequence[int]] = {}
        self.sizes = np.zeros(spec.blocks, np.int64)
        self.edge_bytes = np.zeros(spec.blocks)
        self.iteration_s = 0.0
        self._speed = speed
        self._timings = np.ones((1, spec.blocks), np.float32)
        self._overhead_s: float | None = None
        self._placed: Layout | None = None

    @property
    def costs(self) -> NDArray[np.float32]:
        """Each block's time in the last iteration, less the phases that one block had to itself: they hide no move."""
        timings = self._timings
        shared = 2 * timings.max(axis=1) <= timings.sum(axis=1)
        costs: NDArray[np.float32] = (timings[shared] if shared.any() else timings).sum(axis=0)
        return costs

    def describe(self, done: Done) -> None:
        if done.partners is not None and done.sizes is not None:
            self.partners.update(done.partners)
            self.sizes[list(done.sizes)] = list(done.sizes.values())
            self.edge_bytes[list(done.sizes)] = done.edge_bytes
            self.gauge.describe(done.partners, done.sizes)

    def observe(self, current: Round, wall_s: float, places: Mapping[int, Place]) -> float:
        """Returns by how much the iteration's overhead exceeded the usual."""
        layout = current.layout
        if layout is not self._placed:
            self._placed = layout
            self.gauge.place(layout.owners, {seat: places[seat].machine for seat in layout.members})
        timings, busiest_s = layout.timings(current.dones)
        queued_s = max(done.queued_s for done in current.dones.values()) * self._speed
        self.gauge.observe(wall_s * self._speed, timings * np.float32(self._speed), current.disturbed, queued_s)
        self._timings, self.iteration_s = timings, wall_s
        overhead_s = wall_s - busiest_s
        usual_s = overhead_s if self._overhead_s is None else self._overhead_s
        if not current.disturbed:
            self._overhead_s = usual_s + SMOOTHING * (overhead_s - usual_s)
        return overhead_s - usual_s

    def moved(self, pause_s: float, blocks: int) -> None:
        self.gauge.moved(pause_s * self._speed, blocks)
