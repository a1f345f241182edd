"""What the coordinator measures of the iterations, in real seconds, and passes on to the gauge in policy seconds."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.gauge import Gauge, Usage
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
        self._unexplained_s = 0.0  # the usual wall time beyond the ideal clock's, without the wait for cores
        self._placed: Layout | None = None
        self._ideal_s: float | None = None  # the latest of the workers' ideal clocks, at the end of the last round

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

    def observe_setup(self, current: Round) -> None:
        """Takes the round of the job's setup or of its result, which `mpiexec` would have had to run as well."""
        ideal_s = self._read_ideal_clocks(current)
        self.gauge.add_setup(ideal_s * self._speed, len(current.layout.members))

    def observe(self, current: Round, wall_s: float, places: Mapping[int, Place]) -> float:
        """Returns by how much the iteration's overhead exceeded the usual."""
        layout, before, speed = current.layout, self._placed, self._speed
        if layout is not before:
            self._placed = layout
            self.gauge.place(layout.owners, {seat: places[seat].machine for seat in layout.members})
        cold = layout is not before and not set(before.members if before else ()).issuperset(layout.members)
        timings, busiest_s, timed_s = layout.timings(current.dones)
        ideal_s = self._read_ideal_clocks(current) or timed_s
        dones = current.dones.values()
        core_wait_s = self._core_wait_s(wall_s - ideal_s, sum(done.core_wait_s for done in dones), current.disturbed)
        if 2 * sum(not done.machine_cores for done in dones) >= len(dones):
            self.gauge.slept()
        elif probes_s := {seat: done.probe_s for seat, done in current.dones.items() if done.probe_s}:
            self.gauge.probed(probes_s, max(done.machine_cores for done in dones))
        usage = Usage(
            sum(done.used_s for done in dones) * speed,
            core_wait_s * speed,
            sum(done.turns for done in dones),
            sum(done.sent_bytes for done in dones),
            max(done.memory_bytes for done in dones),
        )
        scaled, messages_s = timings * np.float32(speed), (ideal_s - timed_s) * speed
        doubted_s = self.gauge.observe(wall_s * speed, scaled, current.disturbed, messages_s, cold, usage)
        self._timings, self.iteration_s = timings, wall_s
        overhead_s = wall_s - core_wait_s - busiest_s + doubted_s / speed
        usual_s = overhead_s if self._overhead_s is None else self._overhead_s
        if not current.disturbed:
            self._overhead_s = usual_s + SMOOTHING * (overhead_s - usual_s)
        return overhead_s - usual_s

    def _core_wait_s(self, beyond_ideal_s: float, all_waits_s: float, disturbed: bool) -> float:
        """What waiting for the core scheduler added to an iteration: the unusual delay, up to the workers' waits."""
        core_wait_s = min(max(beyond_ideal_s - self._unexplained_s, 0.0), all_waits_s)
        if not disturbed:
            self._unexplained_s += SMOOTHING * (max(beyond_ideal_s - core_wait_s, 0.0) - self._unexplained_s)
        return core_wait_s

    def _read_ideal_clocks(self, current: Round) -> float:
        """What the round would have taken under an ideal MPI, on the same workers. 0 if that is not known."""
        epoch, done = current.layout.epoch, max(current.dones.values(), key=lambda done: done.ideal_s)
        before_s, self._ideal_s = 0.0 if done.iteration == epoch.first else self._ideal_s, done.ideal_s
        return 0.0 if before_s is None else max(done.ideal_s - before_s, 0.0)

    def moved(self, pause_s: float, blocks: int) -> None:
        self.gauge.moved(pause_s * self._speed, blocks)
