"""Turns a job's block timings into its load, its shadow clock and its partition maps.

It lives in the coordinator, has no clock, and counts in policy seconds. Each iteration costs it a few array passes.
The dearer work, such as learning the blocks' weights, is done once every few iterations, or at once on a surprise.
"""

import math
import statistics
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import numpy.ma  # NumPy would load these two on first use, for tens of milliseconds, with every worker waiting
import numpy.random
from numpy.typing import NDArray

from ebbtide.policy.balance import Balancer
from ebbtide.policy.books import Average, Books
from ebbtide.policy.layout import Layout
from ebbtide.policy.load import Load
from ebbtide.policy.partition import Neighbours, first_blocks
from ebbtide.policy.phases import Phases, Sample
from ebbtide.policy.scaling import Forecast
from ebbtide.policy.speeds import middle_blocks, on_one_core_each
from ebbtide.policy.tidying import Prices
from ebbtide.protocol.jobs import Limits

SAMPLE_S = 0.25  # shorter iterations are learned from in batches: the scheduler's whims outlast each one
WINDOW = 8  # samples between two lessons, unless something happens
FIRST_WINDOW = 3
MOST_DISTURBED = 3  # samples in a row; after that, disturbed is how this job runs
STALL = 3.0  # times the usual share of the slowest fixed-size worker
STEADY = 0.1  # serial time that varies less than this can vouch for a machine,
SUBSTANTIAL = 0.01  # if it is this much of an iteration: a few microseconds after a reduction say nothing
CALIBRATION = 8  # samples under the fixed-size run's own conditions, at the start
WORTH_LEAVING = 1.5  # a machine's slowness
TINY_S = 1e-9


class Usage(NamedTuple):
    """What one iteration took of the machines that it shares with other jobs."""

    used_s: float = 0.0  # core-seconds that other jobs could not have had, over all workers
    core_wait_s: float = 0.0  # the part of the iteration's wall time that was lost in waiting for the core scheduler
    turns: int = 0  # stretches of computing, over all workers
    sent_bytes: int = 0  # over all workers
    memory_bytes: int = 0  # of the largest worker; 0 if it was not measured this time


NO_USAGE = Usage()


class Gauge:
    def __init__(self, blocks: int, limits: Limits, saved: bytes | None = None) -> None:
        self._books = Books.new(blocks) if saved is None else Books.decode(saved, blocks)
        self.even = False  # set when the policy never rebalances
        self._blocks = blocks
        self._balancer = Balancer(self._books.weights, self._books.slowness)
        self._forecast = Forecast()
        self._at_home = False  # the map is that of the fixed-size run
        self._phases = Phases()
        self._bytes = np.zeros(blocks)
        self._state_bytes = 0
        self._layout: Layout | None = None
        self._before: Layout | None = None  # the map before a move, until the blocks that moved have been timed
        # Two rows of factors that take the machines' speeds out of each block's time: wholly, and as far as a
        # fixed-size run would not feel them. None if all machines are alike.
        self._speeds: NDArray[np.float32] | None = None
        self._machine_cores = 1
        self._slow_machines: list[str] = []
        self._window: list[NDArray[np.float32]] = []
        self._share = Average(24)
        self._last_fixed_share = self._last_overhead_s = self._best_share = 0.0
        self._crowded, self._crowding_error = 1.0, 0.0
        self._disturbed, self._settled = 0.0, 0
        self._part: Sample | None = None  # short iterations, until they make a sample
        self._alert = False  # something has surprised it, so the next lesson comes early
        self._look = False  # the map may be worth changing
        self._usage, self._core_wait_s = NO_USAGE, Average(4)  # of the newest iteration; of the newest samples
        self._worker_bytes = 0
        self._lopsided = False  # the last iteration looked like a stall
        self.limits = limits

    @property
    def limits(self) -> Limits:
        return self._limits

    @limits.setter
    def limits(self, limits: Limits) -> None:
        if limits != getattr(self, "_limits", None):
            self._limits = limits
            self._fixed = min(limits.workers, self._blocks)
            self._first_blocks = first_blocks(self._blocks, self._fixed)
            self._find_middles()
            self._recalibrate()

    def place(self, owners: NDArray[np.int32], machines: Mapping[int, str]) -> None:
        """Sets the seat of each block from the next observed iteration on. `machines` maps seat to machine."""
        before, self._layout = self._layout, Layout(owners, machines)
        self._before = self._before or before
        if before is None or before.size != self._layout.size:
            self._settled, self._share = 0, Average(24)
            self._books.overhead_s.loosen()
        self._books.machines.keep([*self._layout.names, *(self._before.names if self._before else ())])
        self._look, self._part = False, None
        self._recalibrate()

    def describe(self, partners: Mapping[int, Sequence[int]], block_bytes: Mapping[int, int]) -> None:
        """Updates part of the neighbour graph and of the sizes of the blocks' state."""
        self._balancer.neighbours.update(partners)
        if block_bytes:
            self._bytes[list(block_bytes)] = list(block_bytes.values())
            self._state_bytes = int(self._bytes.sum())

    def probed(self, probes_s: Mapping[int, float], machine_cores: int) -> None:
        """Takes the times of the workers' speed probes, by seat, before the iteration in which they ran."""
        assert self._layout
        self._books.speeds.add(probes_s, self._layout.machines)
        self._machine_cores = machine_cores
        self._find_speeds(self._layout)

    def slept(self) -> None:
        """Most workers' blocks slept instead of computing, so the machines' speeds no longer tell."""
        if self._books.speeds.machines:
            self._books.speeds.forget()
            self._recalibrate()

    def moved(self, pause_s: float, blocks: int) -> None:
        """Takes the measured cost of a finished change."""
        self._books.pauses.add(float(pause_s), int(blocks))

    def plan(self, workers: Mapping[int, str]) -> NDArray[np.int32]:
        """Owners for these seats, each of which gets at least one block."""
        return self._balancer.plan(self._layout, workers, self.even, self._prices())

    def chart(self, target: NDArray[np.int32]) -> tuple[NDArray[np.float64], Neighbours] | None:
        """The blocks' weights and neighbours, for whoever would rearrange this plan. None if it must stay as it is."""
        if self.even or not self._books.weights.seen or self._is_home(target):
            return None
        return self._books.weights.settled(), self._balancer.neighbours

    def rebalance(self) -> NDArray[np.int32] | None:
        """A new map for the same workers, if it would repay the move."""
        books, layout = self._books, self._layout
        if self.even or layout is None or not self._look:
            return None
        self._look = False
        better = self._balancer.improve(layout, self._best_share, self._prices())
        if better is None:
            return None
        owners, gain = better
        saved_per_s = gain * min(self._work_s() * self._share.mean / max(books.iteration_s.mean, TINY_S), 1.0)
        pause_s = self._pause_s(int((owners != layout.owners).sum()), layout.size)
        return owners if self._balancer.repays(saved_per_s, pause_s, books.wall_s) else None

    def add_setup(self, seconds: float, workers: int) -> None:
        """Adds to the baseline what loading the job, its setup or its result took on this many workers."""
        seconds *= min(workers / self._fixed, 1.0)
        self._books.setup_s += seconds
        self._books.shadow.other_s += seconds

    def observe(
        self,
        wall_s: float,
        timings: NDArray[np.float32],
        disturbed: bool,
        messages_s: float = 0.0,
        cold: bool = False,
        usage: Usage = NO_USAGE,
    ) -> float:
        """Takes one iteration: seconds in user code by [phase, block]. A handoff, copy or restore `disturbed` it.

        `messages_s` is what an ideal MPI would have added to the busiest workers' time. The iteration is `cold` if it
        is some worker's first, in which that worker may have compiled what the fixed-size run compiled only once.

        Returns the seconds of the busiest workers' time that were put down to that, or to a stall, and not to work.
        """
        books, layout, phases = self._books, self._layout, self._phases
        if layout is None:
            raise RuntimeError("the gauge must be told the partition map before the first iteration")
        books.wall_s += float(wall_s)
        books.used_s += float(usage.used_s)
        books.core_wait_s += float(usage.core_wait_s)
        self._usage, self._worker_bytes = usage, usage.memory_bytes or self._worker_bytes
        wall_s = float(wall_s - usage.core_wait_s)  # all below is about the job, and not about its neighbours
        self._disturbed = self._disturbed + min(wall_s / SAMPLE_S, 1.0) if disturbed else 0.0
        cold = cold and books.shadow.iterations > 0
        usable = not cold and (not disturbed or self._disturbed > MOST_DISTURBED)
        if len(timings) != phases.count or not (self._window or self._part):
            phases.sort_out(timings, self._fixed)
        seen = self._measure(layout, wall_s, timings)
        raw_work_s = seen.work_s if self._speeds is None else float((phases.parallel @ timings).sum())
        books.busy_s += (raw_work_s + seen.alone_s) / layout.size

        # A long iteration is looked into before the shadow clock takes it. Short ones wait until they make a sample.
        if wall_s >= SAMPLE_S and not cold and self._check_machines(layout, seen, usable):
            seen = self._measure(layout, wall_s, timings)
        stalled = not cold and self._stalled(seen)
        usable &= not stalled
        fixed_s, serial_s = self._believe(seen, cold, stalled)
        books.last_compute_s = compute_s = fixed_s / self._crowded + serial_s
        busiest_s = seen.busiest_s + seen.alone_s
        doubted_s = busiest_s * (1 - (fixed_s + serial_s + TINY_S) / (seen.fixed_s + seen.serial_s + TINY_S))
        books.lost_s += max(wall_s - busiest_s - float(messages_s), 0.0) + doubted_s
        if self._at_home and not (cold or stalled):
            # A slow machine lengthens the waits for it, too.
            messages_s = float(messages_s) * min(compute_s / (busiest_s + TINY_S), 1.0)
            # The first iteration overlaps the setup, and a late report makes the next one seem short.
            if usable and books.shadow.iterations:
                most_s = max(wall_s - busiest_s, books.overhead_s.mean)
                books.shadow.measure_messages(compute_s, min(messages_s, most_s))
            messages_s = min(messages_s, wall_s - busiest_s)
        else:
            messages_s = books.shadow.messages_s(compute_s)
        if usable:
            self._part = self._part.joined(seen) if self._part and wall_s < SAMPLE_S else seen
            if self._part.wall_s >= SAMPLE_S:
                sample, self._part = self._part.mean(), None
                if wall_s >= SAMPLE_S or not self._check_machines(layout, sample, True):
                    self._sample(layout, sample)

        books.shadow.add(layout.size, fixed_s, serial_s + messages_s, self._crowded, self._crowding_error)
        return doubted_s

    def load(self) -> Load:
        books, layout = self._books, self._layout
        size = layout.size if layout else 0
        usage, compute_s, serial_block = self._usage, self._work_s() + books.serial_s.mean, self._phases.serial_block
        return Load(
            iterations=books.shadow.iterations,
            size=size,
            shadow_s=books.shadow.total_s,
            doubt_s=books.shadow.doubt_s(books.fixed_jitter.mean),
            wall_s=books.wall_s,
            lost_s=books.lost_s,
            setup_s=books.setup_s,
            busy_s=books.busy_s,
            used_s=books.used_s,
            core_wait_s=books.core_wait_s,
            samples=books.samples,
            settled=self._settled,
            iteration_s=books.iteration_s.mean + self._core_wait_s.mean,
            work_s=self._work_s(),
            serial_s=books.serial_s.mean,
            overhead_s=books.overhead_s.mean,
            credit_s=books.shadow.messages_s(books.last_compute_s),
            share=self._share.mean * self._crowded,
            fixed_share=books.fixed_share.mean,
            curve=self._forecast.curve,
            miss=books.miss.mean or 1.0,
            pause_s=self._pause_s(self._blocks / 4, size or self._fixed),
            state_bytes=self._state_bytes,
            serial_machine=layout.names[layout.hosts[serial_block]] if layout and serial_block is not None else "",
            turn_s=compute_s / int(usage.turns) if usage.turns else 0.0,
            sent_bytes=float(usage.sent_bytes),
            worker_bytes=int(self._worker_bytes),
            memory_bound=books.crowding.memory_bound,
            slow_machines=self._slow_machines,
            calibrating=books.samples < CALIBRATION,
        )

    def snapshot(self) -> bytes:
        """To be saved with each checkpoint, or a rollback would count work twice."""
        return self._books.encode()

    def _measure(self, layout: Layout, wall_s: float, timings: NDArray[np.float32]) -> Sample:
        split = self._phases.split
        busiest_s, alone_s = split.dot(layout.busiest(timings)).tolist()
        at_fixed_size = timings
        if self._speeds is not None:
            timings, at_fixed_size = timings * self._speeds[0], timings * self._speeds[1]
        times = self._phases.parallel.dot(timings)
        if self._books.speeds.machines and self._books.weights.seen and not self._at_home:
            stand_ins = layout.ranks[self._middle_blocks]
            at_fixed_size = at_fixed_size * on_one_core_each(times, self._books.weights.mean, layout.ranks, stand_ins)
        slowest = np.maximum.reduce(np.add.reduceat(at_fixed_size, self._first_blocks, axis=1), axis=1)
        fixed_s, serial_s = split.dot(slowest).tolist()
        return Sample(times, wall_s, busiest_s, alone_s, float(np.add.reduce(times)) + TINY_S, fixed_s, serial_s)

    def _check_machines(self, layout: Layout, seen: Sample, usable: bool) -> bool:
        """True if some machine's speed is now judged otherwise."""
        books, weights, changed = self._books, self._books.weights, False
        if not weights.seen:
            return False
        before, self._before = (self._before, None) if usable else (None, self._before)
        if before is not None:
            left = layout.changed_machine(before)
            changed = books.machines.compare_leavers(seen.times, weights, left, before.hosts, before.names)
        if changed:
            self._window.clear()
        elif len(layout.names) > 1:
            if before or books.machines.slowness or self._share.surprised_by(seen.busiest_s / seen.work_s):
                changed = books.machines.compare(seen.times, 1, weights, layout.hosts, layout.names)
        elif books.serial_s.surprised_by(seen.serial_s) and self._serial_can_vouch():
            usual_work_s, usual_serial_s = map(statistics.median, zip(*books.recent, strict=True))
            ratios = (seen.serial_s + TINY_S) / (usual_serial_s + TINY_S), seen.work_s / self._crowded / usual_work_s
            changed = books.machines.compare_serial(layout.names[0], *ratios)
        if changed:
            self._recalibrate()
            self._alert = self._look = True
        return changed

    def _believe(self, seen: Sample, cold: bool, stalled: bool) -> tuple[float, float]:
        """The parallel and the serial seconds that the fixed-size run would have taken."""
        if stalled:
            return self._books.fixed_share.mean * self._work_s() * self._crowded, seen.serial_s
        part = self._books.last_compute_s / (seen.fixed_s / self._crowded + seen.serial_s + TINY_S) if cold else 1.0
        return seen.fixed_s * min(part, 1.0), seen.serial_s * min(part, 1.0)

    def _stalled(self, seen: Sample) -> bool:
        """A frozen process charges its lost time to whichever block it was in. Real work lasts, or comes back."""
        books, again = self._books, self._lopsided
        self._lopsided = books.samples > 0 and seen.fixed_s > STALL * books.fixed_share.mean * seen.work_s
        if again or not self._lopsided or (block := int(seen.times.argmax())) in books.stalled:
            return False
        books.stalled.add(block)
        return True

    def _serial_can_vouch(self) -> bool:
        serial_s = self._books.serial_s
        return serial_s.spread < STEADY * serial_s.mean and serial_s.mean > SUBSTANTIAL * self._books.iteration_s.mean

    def _sample(self, layout: Layout, seen: Sample) -> None:
        books = self._books
        share, fixed_share = (seen.busiest_s + TINY_S) / seen.work_s, (seen.fixed_s + TINY_S) / seen.work_s
        surprised = self._share.surprised_by(share)
        self._share.add(share)
        books.fixed_share.follow(fixed_share)
        if self._last_fixed_share:
            change = abs(fixed_share - self._last_fixed_share) / books.fixed_share.mean
            books.fixed_jitter.add(change * math.sqrt(math.pi) / 2)
        self._last_fixed_share = fixed_share
        if self._best_share and books.weights.seen > WINDOW:
            books.miss.add(share / self._best_share)
        overhead_s = max(seen.wall_s - seen.busiest_s - seen.alone_s, 0.0)
        # One long wait is a fault, which the slack pays for. Two running are how this job now communicates.
        usual_s = max(3 * books.overhead_s.mean + 0.02 * seen.busiest_s, self._last_overhead_s)
        books.overhead_s.add(min(overhead_s, usual_s) if books.overhead_s.count else overhead_s)
        self._last_overhead_s = overhead_s
        if books.crowding.learn(layout.size, self._fixed, seen.work_s / books.speeds.level_s):
            self._recalibrate()
        books.iteration_s.add(seen.wall_s)
        self._core_wait_s.add(float(self._usage.core_wait_s))
        books.serial_s.follow(seen.serial_s)
        books.recent = [*books.recent[-4:], (seen.work_s / self._crowded, seen.serial_s)]
        books.samples += 1
        self._settled += 1

        self._window.append(seen.times)
        # After a surprise, one more sample tells a change from a hiccup.
        if len(self._window) >= (2 if self._alert else WINDOW if books.weights.seen else FIRST_WINDOW):
            self._learn(layout)
        else:
            self._alert |= surprised

    def _learn(self, layout: Layout) -> None:
        books, weights = self._books, self._books.weights
        window = np.array(self._window, dtype=np.float64) + TINY_S / self._blocks
        self._window.clear()
        self._alert = False
        # The newest sample shows a recent change at its full size. A mild one shows only in several.
        if weights.seen and any(
            books.machines.compare(times, samples, weights, layout.hosts, layout.names)
            for times, samples in ((window[-1], 1), (window.sum(axis=0), len(window)))
        ):
            self._recalibrate()
            self._look = True
            return
        weights.learn(window)
        self._find_middles()
        # A worker is taken to go through its state once between two waits. One that sleeps has timed no probe.
        passes = max(self._usage.turns / layout.size, 1.0) if books.speeds.machines else 0.0
        denser = min(int(np.bincount(layout.seat_hosts).max()), self._machine_cores) > self._fixed
        bytes_per_s = passes * self._state_bytes / self._work_s()
        refitted = books.crowding.expect(self._state_bytes / self._fixed, bytes_per_s, denser)
        if refitted or self._forecast.is_stale(weights):
            self._recalibrate()
        self._look |= not self.even and self._balancer.worth_a_look(layout)

    def _recalibrate(self) -> None:
        """Brings all that is derived from the calibrations, the weights and the map up to date."""
        books, layout = self._books, self._layout
        books.shadow.correct(books.crowding, self._fixed)
        if books.weights.seen:
            self._forecast.update(books.weights, books.crowding, self._limits)
        if layout is not None:
            self._at_home = self._is_home(layout.owners)
            self._find_speeds(layout)
            self._crowded = books.crowding.factor(layout.size, self._fixed)
            self._crowding_error = books.crowding.error(layout.size, self._fixed)
            self._best_share = self._forecast.share(layout.size)

    def _find_middles(self) -> None:
        weights = self._books.weights
        self._middle_blocks = middle_blocks(weights.settled() if weights.seen else weights.mean, self._first_blocks)

    def _find_speeds(self, layout: Layout) -> None:
        """A fixed-size run waits for the slowest of its machines, which is a typical one if it needs only one.

        The slowest of n machines is slower than a typical one by about log(n) times their spread. So the job's machines
        keep that part of their differences which makes the slowest of them stand for the fixed-size run's slowest.
        """
        books, names = self._books, layout.names
        speeds = 1 / books.slowness(names)
        self._slow_machines = [names[at] for at in np.flatnonzero(speeds * books.speeds.slowdown <= 1 / WORTH_LEAVING)]
        needed = math.ceil(self._fixed / self._machine_cores)
        kept = math.log(needed) / math.log(len(names)) if needed < len(names) else 1.0
        factors, felt = speeds[layout.hosts], (books.speeds.relative(names) ** kept)[layout.hosts[self._middle_blocks]]
        self._speeds = np.array([factors, factors * felt], np.float32) if abs(speeds - 1).max() > 1e-6 else None

    def _is_home(self, owners: NDArray[np.int32]) -> bool:
        return np.array_equal(np.flatnonzero(np.diff(owners)) + 1, self._first_blocks[1:])

    def _work_s(self) -> float:
        last = self._books.recent[-2:]
        return (last[0][0] + last[-1][0]) / 2 if last else 0.0

    def _prices(self) -> Prices:
        books, size = self._books, self._layout.size if self._layout else self._fixed
        times_s = books.iteration_s.mean, self._work_s() + TINY_S, books.overhead_s.mean
        return Prices(*times_s, self._state_bytes / size, lambda blocks: self._pause_s(blocks, size))

    def _pause_s(self, blocks: float, workers: int) -> float:
        return self._books.pauses.expected_s(blocks, self._state_bytes / self._blocks, workers)
