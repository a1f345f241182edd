"""Turns a job's block timings into its load, its baseline estimate and its partition maps.

The model lives in the coordinator, and each iteration costs it a few array passes. The more expensive work, such as
learning the blocks' weights, is done once every few samples, or sooner after a surprise.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import partial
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
from ebbtide.model.sampling import SAMPLE_S, SampleAverages, SampleFilter, SampleWindow
from ebbtide.model.scaling import Forecast
from ebbtide.model.speeds import MEMORY
from ebbtide.model.state import ModelState
from ebbtide.model.timing import TINY_S, FixedSizeTimer, Sample
from ebbtide.partition.assignment import Neighbours

CALIBRATION = 8  # samples under the fixed-size run's own conditions, at the start
# Serial time shows a machine's speed only if it varies by less than the first part of itself, and takes the second part
# of an iteration: a few microseconds after a reduction say nothing.
STEADY_SERIAL, SUBSTANTIAL_SERIAL = 0.1, 0.01
PROBED_PART = 0.25  # of a machine's slowness, as a logarithm, must show in the probe too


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
        self._state = state = ModelState.new(blocks) if saved is None else ModelState.decode(saved, blocks)
        self._limits = limits
        self._timer = FixedSizeTimer(state, limits.workers)
        self._filter, self._window, self._averages = SampleFilter(state), SampleWindow(), SampleAverages(state)
        self._forecast = Forecast()
        self._best_share = 0.0  # at the present size, under a good partition map; 0 until the weights are known
        self._repartitioner = Repartitioner(state)
        self._layout: PartitionMap | None = None
        self._layout_before: PartitionMap | None = None  # kept after a move, until the moved blocks have been timed
        self._usage = NO_USAGE  # of the newest iteration
        self._worker_bytes = 0
        self._floats, self._core_losses_s = False, 0.0  # of the newest iteration
        self._blamed_at: dict[str, float] = {}  # how often each machine had been probed when its blocks slowed down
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
        self._layout_before = oldest = self._layout_before or before
        if before is None or before.size != self._layout.size:
            self._averages.resized()
        self._state.slow_machines.keep([*self._layout.names, *(oldest.names if oldest else ())])
        self._repartitioner.cancel_review()
        self._filter.drop_batch()
        self._recalibrate()

    def describe(
        self, partners: Mapping[int, Sequence[int]], block_bytes: Mapping[int, int], empty_bytes: int = 0
    ) -> None:
        """Updates part of the neighbour graph and of the blocks' sizes. `empty_bytes` of each are not state."""
        self._repartitioner.describe(partners, block_bytes, empty_bytes)

    def probed(self, probes_s: Mapping[int, tuple[float, float]], machine_cores: int, has_neighbours: bool) -> None:
        """Takes the times of the workers' speed probes, by task, before the iteration in which they ran."""
        assert self._layout
        is_alone = self._layout.size == self._timer.fixed_size and not has_neighbours
        self._state.speeds.add(probes_s, self._layout.machines, is_alone, has_neighbours)
        can_compare = self._repartitioner.rebalances and len(self._layout.names) > 1
        if not (can_compare or self._state.speeds.memory_bound):
            self._clear_sound_machines(self._layout)
        self._timer.update_speeds(self._layout, machine_cores)

    def sampled_cores(self, samples: Mapping[int, Sequence[core_losses.CoreSample]], floats: bool) -> None:
        """Takes the probe's runs in the coming iteration, by task, and whether its ranks were free to change cores."""
        assert self._layout
        self._floats, by_machine = floats, defaultdict(list)
        for task, own in samples.items():
            by_machine[self._layout.machines[task]].append(own)
        for by_worker in by_machine.values():
            self._state.core_losses.add(by_worker, floats)

    def slept(self) -> None:
        """Most workers' blocks slept instead of computing, so the machines' speeds no longer affect their times."""
        if self._state.speeds.machines:
            self._state.speeds.forget()
            self._state.core_losses = core_losses.CoreLosses()
            self._recalibrate()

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
        cold: bool = False,
        usage: Usage = NO_USAGE,
        units: float | None = None,
    ) -> float:
        """Takes one iteration: seconds in user code by [phase, block]. A handoff, copy or restore `disturbed` it.

        `clock_s` is how far it has advanced the ranks' critical-path clock. The iteration is `cold` if it is some
        worker's first, in which that worker may have compiled what the fixed-size run compiled only once. A program's
        round is given as one of its `units`, which need not be a whole number.

        Returns the seconds of the busiest workers' time that were put down to a cold start or a stall, and not to work.
        """
        state, layout, timer = self._state, self._layout, self._timer
        if layout is None:
            raise RuntimeError("the performance model must be told the partition map before the first iteration")
        count = units or 1.0
        state.add_usage(count * float(wall_s), count * float(usage.used_s), count * float(usage.core_wait_s))
        self._usage, self._worker_bytes = usage, usage.memory_bytes or self._worker_bytes
        wall_s = float(wall_s - usage.core_wait_s)  # all below is about the job, and not about its neighbours
        cold = cold and state.baseline.iterations > 0
        usable = self._filter.accepts(wall_s, disturbed) and not cold
        if len(timings) != timer.phases.count or (self._window.is_empty and not self._filter.is_batching):
            timer.phases.classify(timings, timer.fixed_size)
        seen = timer.measure(layout, wall_s, timings)
        busy_s = (timer.uncorrected_work_s(seen, timings) + seen.busiest_serial_s) / layout.size

        # A long iteration is checked for slow machines before it counts. Short ones are checked once they are a sample.
        if wall_s >= SAMPLE_S and not cold and self._check_machines(layout, seen, usable):
            seen = timer.measure(layout, wall_s, timings)
        stalled = not cold and self._filter.is_stall(seen)
        usable &= not stalled
        fixed_s, serial_s = self._fixed_size_times(seen, cold, stalled)
        compute_s = fixed_s + serial_s
        busiest_s = seen.busiest_s + seen.busiest_serial_s
        doubted_s = busiest_s * (1 - (fixed_s + serial_s + TINY_S) / (seen.fixed_s + seen.serial_s + TINY_S))
        lost_s = max(wall_s - self.ideal_s(busiest_s, clock_s), 0.0) + doubted_s
        state.add_computing(compute_s, count * busy_s, count * lost_s)
        if timer.has_clock and clock_s is not None and not (cold or stalled):
            messages_s = _beyond_computing_s(float(clock_s), seen)
            if usable and state.baseline.iterations:  # the first iteration overlaps the setup
                state.baseline.measure_messages(compute_s, messages_s)
        else:
            messages_s = state.baseline.messages_s(compute_s)

        sample = self._filter.batch(seen) if usable else None
        if sample and (wall_s >= SAMPLE_S or not self._check_machines(layout, sample, usable=True)):
            self._add_sample(layout, sample)
            if units is None:  # a program's unit is as long at any size, so it has no jump to learn from
                speeds = state.speeds
                state.contention.learn(layout.size, timer.fixed_size, sample.work_s, speeds.level, speeds.luck)
        state.contention.count(layout.size, timer.fixed_size, count * fixed_s, state.speeds.slowdown)
        self._core_losses_s = losses_s = timer.core_losses_s(seen, compute_s, self._floats)
        doubt_s = fixed_s * state.speeds.doubt + core_losses.DOUBT * losses_s
        state.baseline.add(count * fixed_s, count * (serial_s + messages_s + losses_s), count * doubt_s)
        if units is None:  # a program's rounds differ by where they happen to cut its steps, which is no error
            state.baseline.add_noise(fixed_s)
        return doubted_s

    # What the coordinator asks the model.

    def ideal_s(self, busiest_s: float, clock_s: float | None) -> float:
        """The least that an iteration could take on the present workers, from their busiest and from the clock."""
        return max(busiest_s, float(clock_s or 0.0)) if self._timer.has_clock else busiest_s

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
        return np.ones(
            len(target)
        ) if self._repartitioner.shares else weights.denoised(), self._repartitioner.neighbours

    def load(self) -> Load:
        state, layout, averages, usage = self._state, self._layout, self._averages, self._usage
        size, serial_block = layout.size if layout else 0, self._timer.phases.serial_block
        fixed, contention = self._timer.fixed_size, state.contention
        (added_s, doubt_s), factor = contention.correction_s(fixed), partial(contention.factor, fixed=fixed)
        return Load(
            iterations=state.baseline.iterations,
            size=size,
            baseline_s=state.baseline.total_s + added_s,
            doubt_s=state.baseline.doubt_s(state.fixed_jitter.mean) + doubt_s,
            wall_s=state.wall_s,
            lost_s=state.lost_s,
            setup_s=state.setup_s,
            busy_s=state.busy_s,
            used_s=state.used_s,
            core_wait_s=state.core_wait_s,
            samples=state.samples,
            settled=averages.samples_at_size,
            iteration_s=state.iteration_s.mean + averages.core_wait_s.mean,
            work_s=state.work_s / factor(size or fixed),
            serial_s=state.serial_s.mean,
            overhead_s=state.overhead_s.mean,
            credit_s=state.baseline.messages_s(state.last_compute_s) + self._core_losses_s,
            share=averages.share.mean * factor(size or fixed),
            fixed_share=state.fixed_share.mean,
            curve=self._forecast.scaled(factor) if any(contention.exponents) else self._forecast.curve,
            miss=state.miss.mean or 1.0,
            pause_s=self._repartitioner.pause_s(len(state.weights.mean) / 4, size or self._timer.fixed_size),
            start_s=state.start_s,
            state_bytes=self._repartitioner.state_bytes,
            overhead_bytes=self._repartitioner.overhead_bytes,
            serial_machine=layout.names[layout.hosts[serial_block]] if layout and serial_block is not None else "",
            turn_s=(state.work_s + state.serial_s.mean) / int(usage.turns) if usage.turns else 0.0,
            sent_bytes=float(usage.sent_bytes),
            worker_bytes=int(self._worker_bytes),
            machines=len(layout.names) if layout else 0,
            probed_machine=(probed := layout.names[layout.hosts[0]] if layout else ""),
            probe_s=state.speeds.core_s(probed),
            probes_s={
                name: seconds for name in (layout.names if layout else ()) if (seconds := state.speeds.core_s(name))
            },
            memory_bound=state.speeds.memory_bound,
            slow_machines=self._timer.machines_worth_leaving,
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

    def _check_machines(self, layout: PartitionMap, seen: Sample, usable: bool) -> bool:
        """Looks for machines that have slowed down or recovered. True if any machine's slowness has changed."""
        state, weights, machines, changed = self._state, self._state.weights, self._state.slow_machines, False
        if not weights.seen:
            return False
        before, self._layout_before = (self._layout_before, None) if usable else (None, self._layout_before)
        if before is not None:
            left = layout.changed_machine(before)
            changed = machines.compare_leavers(seen.times, weights, left, before.hosts, before.names)
        if changed:
            self._window.clear()
        elif len(layout.names) > 1:
            if before or machines.slowness or self._averages.share.surprised_by(seen.busiest_s / seen.work_s):
                changed = machines.compare(seen.times, 1, weights, layout.hosts, layout.names)
        elif state.serial_s.surprised_by(seen.serial_s) and self._serial_time_shows_speed():
            usual_work_s, usual_serial_s = map(statistics.median, zip(*state.recent, strict=True))
            serial_ratio = (seen.serial_s + TINY_S) / (usual_serial_s + TINY_S)
            work_ratio = seen.work_s / usual_work_s
            probed = float(state.slowness(layout.names)[0] / machines.factors(layout.names)[0])  # is already taken out
            changed = machines.compare_serial(layout.names[0], serial_ratio * probed, work_ratio * probed)
        if changed:
            self._recalibrate()
            self._window.shorten()
            self._repartitioner.request_review()
        return changed

    def _clear_sound_machines(self, layout: PartitionMap) -> None:
        """Where no block changes machines, only the probe can show that they have more work, and are not slowed.

        The probe does not feel a busy memory bus, so this is no test for a job that does.
        """
        state, speeds, slowness = self._state, self._state.speeds, self._state.slow_machines.slowness
        readings = {name: speeds.machines[name].readings for name in slowness if name in speeds.machines}
        self._blamed_at = {name: self._blamed_at.get(name, count) for name, count in readings.items()}
        for name, count in readings.items():
            is_settled = count - self._blamed_at[name] >= MEMORY
            if is_settled and speeds.probed_shift(name) < PROBED_PART * math.log(slowness[name]):
                state.slow_machines.clear(name, state.weights, layout.hosts == layout.names.index(name))
                del self._blamed_at[name]
                self._window.clear()
                self._recalibrate()

    def _serial_time_shows_speed(self) -> bool:
        serial_s, least_s = self._state.serial_s, SUBSTANTIAL_SERIAL * self._state.iteration_s.mean
        return serial_s.spread < STEADY_SERIAL * serial_s.mean and serial_s.mean > least_s

    def _fixed_size_times(self, seen: Sample, cold: bool, stalled: bool) -> tuple[float, float]:
        """The parallel and the serial seconds that the fixed-size run would have taken.

        A stalled iteration counts as a usual one, and a cold one counts for no more than the one before it.
        """
        state = self._state
        if stalled:
            return state.fixed_share.mean * state.work_s, seen.serial_s
        part = state.last_compute_s / (seen.fixed_s + seen.serial_s + TINY_S) if cold else 1.0
        return seen.fixed_s * min(part, 1.0), seen.serial_s * min(part, 1.0)

    def _add_sample(self, layout: PartitionMap, seen: Sample) -> None:
        state = self._state
        surprised = self._averages.add(seen, self._best_share, float(self._usage.core_wait_s))
        state.add_sample(seen.work_s, seen.serial_s)
        if (window := self._window.add(seen.times, is_first=not state.weights.seen)) is not None:
            self._learn_weights(layout, window)
        elif surprised:
            self._window.shorten()

    def _learn_weights(self, layout: PartitionMap, window: NDArray[np.float64]) -> None:
        """Updates the blocks' weights from a window of samples, unless a slow machine explains what has changed."""
        state, weights, timer = self._state, self._state.weights, self._timer
        # The newest sample shows a recent change at its full size. A mild change shows only in the sum of several.
        if weights.seen and any(
            state.slow_machines.compare(times, samples, weights, layout.hosts, layout.names)
            for times, samples in ((window[-1], 1), (window.sum(axis=0), len(window)))
        ):
            self._recalibrate()
            self._repartitioner.request_review()
            return
        weights.learn(window)
        timer.update_weights()
        # A worker is taken to go through its state once between two waits. Workers that sleep have timed no probe.
        passes = max(self._usage.turns / layout.size, 1.0) if state.speeds.machines else 0.0
        state_bytes = self._repartitioner.state_bytes
        state.speeds.describe(state_bytes / timer.fixed_size, passes * state_bytes / state.work_s)
        is_denser = min(int(np.bincount(layout.task_hosts).max()), timer.machine_cores) > timer.fixed_size
        state.contention.expect(state.speeds.cache_part, state.speeds.memory_bound and is_denser)
        if self._forecast.is_stale(weights):
            self._recalibrate()
        self._repartitioner.check_balance(layout)

    def _recalibrate(self) -> None:
        """Updates everything that is derived from the machines' speeds, the weights and the map."""
        if self._state.weights.seen:
            self._forecast.update(self._state.weights, self._limits)
        if self._layout is not None:
            self._timer.update_map(self._layout)
            self._best_share = self._forecast.share(self._layout.size)


def _beyond_computing_s(clock_s: float, seen: Sample) -> float:
    """What the fixed-size run would spend beyond its busiest workers' computing: on messages, waits, sleeps and files.

    A slow machine also lengthens the waits for it, so as much of the clock as can be computing is corrected for speed.
    """
    compute_s = seen.fixed_s + seen.serial_s
    slowness = (seen.uncorrected_s + TINY_S) / (compute_s + TINY_S)
    return clock_s - min(clock_s / slowness, seen.work_s + seen.serial_s) * (slowness - 1) - compute_s
