"""Turns the workers' timings, in real seconds, into input for the performance model, in policy seconds."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.spec import JobSpec
from ebbtide.model.performance import PerformanceModel, Usage
from ebbtide.model.timing import TINY_S, Phases
from ebbtide.protocol.control import Directive
from ebbtide.protocol.peer import Done, Place
from ebbtide.runtime.coordinator.rounds import EpochLayout, Round
from ebbtide.runtime.coordinator.work_units import Timed, WorkUnits

SMOOTHING = 0.1


class Meter:
    """Owns the job's performance model, and keeps the blocks' sizes, partners and costs for planning moves."""

    def __init__(self, spec: JobSpec, speed: float) -> None:
        self.model = PerformanceModel(spec.blocks, spec.limits)
        self.partners: dict[int, Sequence[int]] = {}
        self.sizes = np.zeros(spec.blocks, np.int64)
        self.edge_bytes = np.zeros(spec.blocks)
        self.iteration_s = 0.0
        self._spec, self._speed = spec, speed
        self._timings = np.ones((1, spec.blocks), np.float32)
        self._overhead_s: float | None = None
        self._unexplained_s = 0.0  # the usual wall time beyond the critical path, less the wait for cores
        self._units = WorkUnits(speed) if spec.program else None
        self._placed: EpochLayout | None = None
        self._ideal_s: float | None = None  # the latest of the workers' critical-path clocks after the last round

    @property
    def costs(self) -> NDArray[np.float32]:
        """Each block's time in the last iteration's parallel phases. A serial phase has no work to hide a move."""
        phases = Phases()
        phases.classify(self._timings, self._spec.limits.workers)
        return (phases.parallel @ self._timings).clip(min=TINY_S)  # a program's rank may only have waited

    def restore(self, snapshot: bytes | None) -> None:
        """Continues from the model in a checkpoint, or from the previous coordinator's."""
        self.model = PerformanceModel(self._spec.blocks, self._spec.limits, snapshot)

    def follow(self, directive: Directive) -> None:
        self.model.configure(directive.limits, directive.rebalance)

    def describe(self, done: Done) -> None:
        """Records the blocks' partners and sizes, which a worker includes in a `Done` now and then."""
        if done.partners is not None and done.sizes is not None:
            self.partners.update(done.partners)
            self.sizes[list(done.sizes)] = list(done.sizes.values())
            self.edge_bytes[list(done.sizes)] = done.edge_bytes
            self.model.describe(done.partners, done.sizes, done.empty_rank_bytes)

    def observe_setup(self, current: Round, age_s: float) -> None:
        """Takes the round of the job's setup or of its result, which `mpiexec` would have had to run as well.

        `age_s` is the time since the attempt began.
        """
        ideal_s = self._critical_path_s(current)
        self.model.add_setup(ideal_s * self._speed, len(current.layout.members))
        if not current.final:
            self.model.started((age_s - ideal_s) * self._speed)

    def observe(self, current: Round, wall_s: float, places: Mapping[int, Place]) -> float:
        """Feeds an iteration to the model. Returns by how much its overhead exceeded the usual overhead."""
        layout, speed = current.layout, self._speed
        if layout is not self._placed:
            self._placed = layout
            self.model.place(layout.owners, {task: places[task].machine for task in layout.members})
        timings, busiest_s, timed_s = layout.timings(current.dones)
        ideal_s = self._critical_path_s(current) or timed_s
        dones = current.dones.values()
        core_wait_s = self._core_wait_s(wall_s - ideal_s, sum(done.core_wait_s for done in dones), current.disturbed)
        if 2 * sum(not done.machine_cores for done in dones) >= len(dones):
            self.model.slept()
        elif probes_s := {task: done.probe_s for task, done in current.dones.items() if done.probe_s}:
            self.model.probed(probes_s, max(done.machine_cores for done in dones))
        usage = Usage(
            sum(done.used_s for done in dones) * speed,
            core_wait_s * speed,
            sum(done.turns for done in dones),
            sum(done.sent_bytes for done in dones),
            max(done.memory_bytes for done in dones),
        )
        scaled, messages_s = timings * np.float32(speed), (ideal_s - timed_s) * speed
        timed = Timed(wall_s * speed, scaled, current.disturbed, messages_s, usage)
        units = self._units.add(timed) if self._units else [timed]
        doubted_s = sum(self.model.observe(**unit._asdict()) for unit in units)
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

    def _critical_path_s(self, current: Round) -> float:
        """What the round would have taken under an ideal MPI, on the same workers. 0 if that is not known."""
        epoch, done = current.layout.epoch, max(current.dones.values(), key=lambda done: done.ideal_s)
        before_s, self._ideal_s = 0.0 if done.iteration == epoch.first else self._ideal_s, done.ideal_s
        return 0.0 if before_s is None else max(done.ideal_s - before_s, 0.0)

    def moved(self, pause_s: float, blocks: int) -> None:
        self.model.moved(pause_s * self._speed, blocks)
