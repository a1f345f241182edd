"""Turns a job's block timings into its load, its baseline estimate and its partition maps.

The model lives in the coordinator, and each iteration costs it a few array passes. The more expensive work, such as
learning the blocks' weights, is done once every few samples, or sooner after a surprise.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import numpy.ma  # NumPy would load these two on first use, for tens of milliseconds, with every worker waiting
import numpy.random
from numpy.typing import NDArray

from ebbtide.job.spec import Limits
from ebbtide.model import core_losses
from ebbtide.model.layout import PartitionMap
from ebbtide.model.load import Load
from ebbtide.model.repartition import Repartitioner
from ebbtide.model.sampling import SampleAverages, SampleFilter, SampleWindow
from ebbtide.model.scaling import Forecast
from ebbtide.model.speeds import Speeds
from ebbtide.model.state import ModelState
from ebbtide.model.timing import TINY_S, FixedSizeTimer, Sample
from ebbtide.partition.assignment import Neighbours

CALIBRATION = 8  # samples, before which the estimates of an iteration are rough
LIBRARY_BYTES = 24 << 20  # of a program's rank is taken to be libraries and buffers, which it does not go through
# What may be Ebbtide's doing in the ranks' processor time, and not work. See journal/baseline-on-shared-cores.md.
SHARING_DOUBT = 0.015  # of the computing, where ranks take turns on cores or have neighbours
BUS_DOUBT = 0.02  # of the part of it that follows the memory's speed, beside neighbours
TURN_DOUBT_S = 1.5e-4  # of each turn, in which a rank refills the caches that another has taken
SPEED_DOUBT = 0.25  # of a correction for the machines' speeds, since no job feels them just as the probe does


class Usage(NamedTuple):
    """What one iteration took of the machines that it shares with other jobs."""

    used_s: float = 0.0  # core-seconds that other jobs could not have had, over all workers
    core_wait_s: float = 0.0  # the part of the iteration's wall time that was lost in waiting for the core scheduler
    turns: int = 0  # stretches of computing, over all workers
    sent_bytes: int = 0  # over all workers
    memory_bytes: int = 0  # of the largest worker; 0 if it was not measured this time


NO_USAGE = Usage()


class PerformanceModel:
    """One job's model. The coordinator calls `place` for each partition map, and `observe` for each iteration.

    `load` reports the estimates, `plan` and `rebalance` propose maps, and `snapshot` gives the state to be saved.
    """

    def __init__(self, blocks: int, limits: Limits, saved: bytes | None = None) -> None:
        self._state = state = (
            ModelState.new(blocks) if saved is None else ModelState.decode(saved, blocks, limits.workers)
        )
        self._limits = limits
        self._timer = FixedSizeTimer(state, limits.workers)
        self._filter, self._window, self._averages = SampleFilter(state), SampleWindow(), SampleAverages(state)
        self._forecast = Forecast()
        self._best_share = 0.0  # at the present size, under a good partition map; 0 until the weights are known
        self._repartitioner = Repartitioner(state)
        self._layout: PartitionMap | None = None
        self._usage = NO_USAGE  # of the newest iteration
        self._worker_bytes = 0
        self._floats, self._core_losses_s = False, 0.0  # of the newest iteration
        self._has_neighbours = self._follows_clock = self._is_program = False
        self._slow_machines: list[str] = []
        self._recalibrate()

    # What the coordinator tells the model.

    def configure(self, limits: Limits, rebalances: bool, shares: bool = False) -> None:
        """Takes the job's limits, whether its policy lets blocks move to even out the load, and if it shares cores."""
        self._repartitioner.configure(rebalances, shares)
        if limits != self._limits:
            self._limits = limits
            self._timer.set_fixed_size(limits.workers)
            self._recalibrate()

    def place(self, owners: NDArray[np.int32], machines: Mapping[int, str]) -> None:
        """Sets the task that owns each block, from the next observed iteration on. `machines` is by task."""
        before, self._layout = self._layout, PartitionMap(owners, machines)
        if before is None or before.size != self._layout.size:
            self._averages.resized()
        self._repartitioner.cancel_review()
        self._filter.drop_batch()
        self._recalibrate()

    def describe(
        self, partners: Mapping[int, Sequence[int]], block_bytes: Mapping[int, int], empty_bytes: int = 0
    ) -> None:
        """Updates part of the neighbour graph and of the blocks' sizes. `empty_bytes` of each are not state."""
        self._repartitioner.describe(partners, block_bytes, empty_bytes)

    def probed(self, probes_s: Mapping[int, tuple[float, float]], machine_cores: int, has_neighbours: bool) -> None:
        """Takes the times of the workers' speed probes, by task, before the iteration in which they ran.

        `machine_cores` is 0 if most blocks sleep instead of computing. The times then stand for a simulated speed.
        """
        assert self._layout
        state, timer = self._state, self._timer
        if timer.machine_cores and not machine_cores:
            state.speeds, state.core_losses = Speeds(), core_losses.CoreLosses()
        timer.machine_cores, self._has_neighbours = machine_cores, has_neighbours
        most_cores = len(self._layout.owners) if self._floats else self._layout.size
        state.speeds.add(probes_s, self._layout.machines, not has_neighbours and most_cores <= timer.fixed_size)
        timer.update_speeds(self._layout)
        if (slow := state.speeds.slow_machines()) != self._slow_machines:
            self._slow_machines = slow
            self._window.clear()
            self._repartitioner.request_review()

    def sampled_cores(self, samples: Mapping[int, Sequence[core_losses.CoreSample]], floats: bool) -> None:
        """Takes the probe's runs in the coming iteration, by task, and whether its ranks were free to change cores."""
        assert self._layout
        self._floats = self._repartitioner.floats = floats
        by_machine = defaultdict(list)
        for task, own in samples.items():
            by_machine[self._layout.machines[task]].append(own)
        for machine, by_worker in by_machine.items():
            self._state.core_losses.add(machine, by_worker, floats)
        self._state.core_losses.keep(self._layout.names)

    def moved(self, pause_s: float, blocks: int) -> None:
        """Takes the measured cost of a finished change of map."""
        self._state.pauses.add(float(pause_s), int(blocks))

    def started(self, overhead_s: float) -> None:
        """Takes the time that Ebbtide itself needed to start, connect and fill the job's first workers."""
        self._state.record_start(max(float(overhead_s), 0.0))

    def add_setup(self, seconds: float) -> None:
        """Adds to the baseline what loading the job, its setup or its result would have taken."""
        self._state.add_setup(seconds)

    def observe(
        self,
        wall_s: float,
        timings: NDArray[np.float32],
        disturbed: bool,
        clock_s: float | None = None,
        usage: Usage = NO_USAGE,
        units: float | None = None,
    ) -> float:
        """Takes one iteration: seconds in user code by [phase, block]. A handoff, copy or restore `disturbed` it.

        `clock_s` is how far it has advanced the ranks' critical-path clock. A program's round is
        given as one of its `units`, which need not be a whole number.

        Returns the seconds of the busiest workers' time that were put down to a stall, and not to work.
        """
        state, layout, timer = self._state, self._layout, self._timer
        if layout is None:
            raise RuntimeError("the performance model must be told the partition map before the first iteration")
        count, self._is_program = units or 1.0, units is not None
        state.add_usage(count * float(wall_s), count * float(usage.used_s), count * float(usage.core_wait_s))
        self._usage, self._worker_bytes = usage, usage.memory_bytes or self._worker_bytes
        wall_s = float(wall_s - usage.core_wait_s)  # all below is about the job, and not about its neighbours
        usable = self._filter.accepts(wall_s, disturbed)
        if len(timings) != timer.phases.count or (self._window.is_empty and not self._filter.is_batching):
            timer.phases.classify(timings, timer.fixed_size)
        seen = timer.measure(layout, wall_s, timings)
        stalled = self._filter.is_stall(seen)  # it then counts as a usual iteration
        fixed_s = state.fixed_share.mean * state.work_s if stalled else seen.fixed_s
        compute_s, busiest_s = fixed_s + seen.serial_s, seen.busiest_s + seen.busiest_serial_s
        doubted_s = busiest_s * (1 - (compute_s + TINY_S) / (seen.fixed_s + seen.serial_s + TINY_S))
        lost_s = max(wall_s - self.ideal_s(busiest_s, clock_s), 0.0) + doubted_s
        state.add_computing(count * seen.computed_s / layout.size, count * lost_s)
        if stalled or clock_s is None:
            messages_s = max(state.messages_s.mean, -compute_s)
        elif units is None:
            messages_s = seen.beyond_computing_s(float(clock_s))
        else:
            messages_s = timer.program_s(layout, timings, float(clock_s), units) - compute_s
        if usable and not stalled:
            if state.baseline.iterations:  # the first iteration overlaps the setup
                state.messages_s.add(messages_s)
            if sample := self._filter.batch(seen):
                self._add_sample(layout, sample)

        # Only a collective makes all wait for the slowest core. A program's collectives are not seen, and are assumed.
        hides_slowest = self._floats and (timer.phases.count > 1 or self._is_program)
        self._core_losses_s = losses_s = timer.core_losses_s(seen, compute_s, hides_slowest)
        doubt_s = self._doubt_s(layout, compute_s) + core_losses.DOUBT * losses_s
        state.baseline.add(count * fixed_s, count * (seen.serial_s + messages_s + losses_s), count * doubt_s)
        return doubted_s

    # What the coordinator asks the model.

    def ideal_s(self, busiest_s: float, clock_s: float | None) -> float:
        """The least that an iteration could take on the present workers, from their busiest and from the clock."""
        return max(busiest_s, float(clock_s or 0.0)) if self._follows_clock else busiest_s

    def plan(self, workers: Mapping[int, str]) -> NDArray[np.int32]:
        """The owner of each block among these tasks, each of which gets at least one block."""
        return self._repartitioner.plan(self._layout, workers)

    def rebalance(self) -> NDArray[np.int32] | None:
        """A new map for the same workers, if it would repay the move."""
        if self._layout is None:
            return None
        return self._repartitioner.rebalance(self._layout, self._averages.share.mean, self._best_share)

    def block_graph(self, target: NDArray[np.int32]) -> tuple[NDArray[np.float64], Neighbours] | None:
        """The blocks' weights and neighbours, for a caller that would rearrange this map. None if it must not."""
        weights = self._state.weights
        if not self._repartitioner.rebalances or not weights.seen or self._timer.is_fixed_size_map(target):
            return None
        costs = np.ones(len(target)) if self._repartitioner.shares else weights.denoised()
        return costs, self._repartitioner.neighbours

    def load(self) -> Load:
        state, layout, averages, usage = self._state, self._layout, self._averages, self._usage
        size, turns = layout.size if layout else 0, averages.turns
        return Load(
            iterations=state.baseline.iterations,
            size=size,
            baseline_s=state.baseline.total_s,
            doubt_s=state.baseline.doubt_s,
            wall_s=state.wall_s,
            lost_s=state.lost_s,
            setup_s=state.setup_s,
            busy_s=state.busy_s,
            used_s=state.used_s,
            core_wait_s=state.core_wait_s,
            samples=state.samples,
            settled=averages.samples_at_size,
            iteration_s=state.iteration_s.mean + averages.core_wait_s.mean,
            work_s=state.work_s,
            serial_s=state.serial_s.mean,
            overhead_s=state.overhead_s.mean,
            credit_s=state.messages_s.mean + self._core_losses_s,
            share=averages.share.mean,
            fixed_share=state.fixed_share.mean,
            curve=self._forecast.curve,
            miss=state.miss.mean or 1.0,
            pause_s=self._repartitioner.pause_s(len(state.weights.mean) / 4, size or self._timer.fixed_size),
            state_bytes=self._repartitioner.state_bytes,
            overhead_bytes=self._repartitioner.overhead_bytes,
            turn_s=(state.work_s + state.serial_s.mean) / turns if turns else 0.0,
            sent_bytes=float(usage.sent_bytes),
            worker_bytes=int(self._worker_bytes),
            probes_s=state.speeds.core_s() if self._timer.machine_cores else {},
            slow_machines=[name for name in self._slow_machines if layout and name in layout.names],
            calibrating=state.samples < CALIBRATION,
        )

    @property
    def waits_s(self) -> tuple[float, float, float]:
        """The job's last iteration, and its longest silence and sleep, in real seconds."""
        return self._state.waits_s

    @waits_s.setter
    def waits_s(self, waits_s: tuple[float, float, float]) -> None:
        self._state.waits_s = waits_s

    def snapshot(self) -> bytes:
        """The state to save with each checkpoint. Without it, a rollback would count work twice."""
        return self._state.encode()

    # The steps of `observe`.

    def _doubt_s(self, layout: PartitionMap, compute_s: float) -> float:
        """How much of an iteration's computing the fixed-size run may not have needed."""
        if not self._timer.machine_cores:
            return 0.0
        blocks, fixed = len(layout.owners), self._timer.fixed_size
        takes_turns = self._floats or blocks > min(layout.size, fixed)
        part = SHARING_DOUBT * (takes_turns or self._has_neighbours)
        part += BUS_DOUBT * self._state.speeds.memory_part * self._has_neighbours
        part += SPEED_DOUBT * self._timer.correction
        turns = self._usage.turns / layout.size * blocks / fixed * takes_turns  # of one core, at fixed size
        return min(part * compute_s + turns * TURN_DOUBT_S, compute_s / 2)

    def _add_sample(self, layout: PartitionMap, seen: Sample) -> None:
        state = self._state
        # A program's ranks run in different rounds on different machines, so their times cannot be compared.
        if state.weights.seen and not self._is_program:
            surprises = (seen.times + TINY_S) / state.weights.mean
            if state.speeds.compare(surprises, layout.hosts, layout.names if self._has_neighbours else []):
                self._timer.update_speeds(layout)
                return
        surprised = self._averages.add(seen, self._best_share, float(self._usage.core_wait_s), int(self._usage.turns))
        state.add_sample(seen.work_s, seen.serial_s)
        if (window := self._window.add(seen.times, is_first=not state.weights.seen)) is not None:
            self._learn_weights(layout, window)
        elif surprised:
            self._window.shorten()

    def _learn_weights(self, layout: PartitionMap, window: NDArray[np.float64]) -> None:
        state, weights, timer = self._state, self._state.weights, self._timer
        weights.learn(window)
        # A worker is taken to go through its state once between two waits, unless it sleeps.
        passes = max(self._averages.turns / layout.size, 1.0) if timer.machine_cores else 0.0
        state_bytes = max(self._repartitioner.state_bytes - self._is_program * LIBRARY_BYTES * len(layout.owners), 0)
        work_s = float(window.sum()) / len(window) + state.serial_s.mean
        state.speeds.describe(state_bytes / timer.fixed_size, passes * state_bytes / work_s)
        if self._forecast.is_stale(weights):
            self._recalibrate()
        self._repartitioner.check_balance(layout)

    def _recalibrate(self) -> None:
        """Updates everything that is derived from the machines' speeds, the weights and the map."""
        if self._state.weights.seen:
            self._forecast.update(self._state.weights, self._limits)
        if self._layout is not None:
            self._timer.update_map(self._layout)
            self._follows_clock = self._timer.follows_clock(self._layout)
            self._best_share = self._forecast.share(self._layout.size)
