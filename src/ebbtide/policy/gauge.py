"""Turns a job's block timings into its load, its shadow clock and its partition maps.

It lives in the coordinator, has no clock, and counts in policy seconds. Each iteration costs it a few array passes.
The dearer work, such as learning the blocks' weights, is done once every few iterations, or at once on a surprise.
"""

import math
import statistics
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.balance import Balancer, Pauses
from ebbtide.policy.crowding import Crowding
from ebbtide.policy.layout import Layout
from ebbtide.policy.load import Load
from ebbtide.policy.machines import Machines
from ebbtide.policy.partition import first_blocks
from ebbtide.policy.phases import Phases
from ebbtide.policy.scaling import Forecast
from ebbtide.policy.shadow import Shadow
from ebbtide.policy.weights import Weights
from ebbtide.protocol.jobs import Limits

VERSION = 1
WINDOW = 8  # iterations between two lessons, unless something happens
FIRST_WINDOW = 3
MOST_DISTURBED = 3  # in a row; after that, disturbed is how this job runs
SURPRISE_SIGMAS = 3.0
STALL = 3.0  # times the usual share of the slowest fixed-size worker
TINY_S = 1e-9


@dataclass
class Average:
    """A moving average that starts as a plain mean, with the mean distance of the samples from it."""

    memory: int
    mean: float = 0.0
    spread: float = 0.0
    count: int = 0

    def add(self, sample: float) -> None:
        self.count += 1
        gain = 1 / (self.count if self.count < self.memory else self.memory)
        if self.count > 1:
            self.spread += (abs(sample - self.mean) - self.spread) * gain
        self.mean += (sample - self.mean) * gain

    @property
    def error(self) -> float:
        """The standard error of the mean."""
        return 1.25 * self.spread / math.sqrt(min(self.count, 2 * self.memory) or 1)

    def surprised_by(self, sample: float) -> bool:
        return self.count > 1 and abs(sample - self.mean) > SURPRISE_SIGMAS * 1.25 * self.spread + 0.02 * self.mean


@dataclass
class Books:
    """All that outlives a coordinator."""

    weights: Weights
    shadow: Shadow = field(default_factory=Shadow)
    crowding: Crowding = field(default_factory=Crowding)
    machines: Machines = field(default_factory=Machines)
    pauses: Pauses = field(default_factory=Pauses)
    wall_s: float = 0.0
    busy_s: float = 0.0
    samples: int = 0
    worked_s: float = 0.0
    longest_s: float = 0.0
    recent: list[tuple[float, float]] = field(default_factory=list)  # the last few iterations' work and serial time
    iteration_s: Average = field(default_factory=lambda: Average(4))
    serial_s: Average = field(default_factory=lambda: Average(24))
    overhead_s: Average = field(default_factory=lambda: Average(16))
    fixed_share: Average = field(default_factory=lambda: Average(32))
    fixed_jitter: Average = field(default_factory=lambda: Average(200))
    miss: Average = field(default_factory=lambda: Average(96))
    stalled: set[int] = field(default_factory=set)  # blocks that have once taken far too long
    version: int = VERSION


def _decode_array(kind: type, raw: Any) -> NDArray[np.float64]:
    return np.frombuffer(raw, dtype="<f8").copy()


class Gauge:
    def __init__(self, blocks: int, limits: Limits, saved: bytes | None = None) -> None:
        if saved is None:
            self._books = Books(Weights(np.ones(blocks), np.zeros(blocks)))
        else:
            self._books = msgspec.msgpack.decode(saved, type=Books, dec_hook=_decode_array)
            if self._books.version != VERSION or len(self._books.weights.mean) != blocks:
                raise ValueError(f"the saved gauge is not of version {VERSION} with {blocks} blocks")
        self.even = False  # set when the policy never rebalances
        self._blocks = blocks
        self._balancer = Balancer(self._books.weights, self._books.machines)
        self._forecast = Forecast()
        self._phases = Phases()
        self._bytes = np.zeros(blocks)
        self._state_bytes = 0
        self._layout: Layout | None = None
        self._before: Layout | None = None  # the map before a move, until the blocks that moved have been timed
        self._speeds: NDArray[np.float32] | None = None  # of each block's machine, if any is slow
        self._window: list[NDArray[np.float32]] = []
        self._share = Average(24)
        self._last_fixed_share = self._credit_s = self._best_share = 0.0
        self._crowded, self._crowding_error = 1.0, 0.0
        self._disturbed = self._settled = 0
        self._alert = self._look = False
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
            self._recalibrate()

    def place(self, owners: NDArray[np.int32], machines: Mapping[int, str]) -> None:
        """Sets the seat of each block from the next observed iteration on. `machines` maps seat to machine."""
        before, self._layout = self._layout, Layout(owners, machines)
        self._before = self._before or before
        if before is None or before.size != self._layout.size:
            self._settled, self._share = 0, Average(24)
        self._books.machines.keep([*self._layout.names, *(self._before.names if self._before else ())])
        self._look = False
        self._recalibrate()

    def describe(self, partners: Mapping[int, Sequence[int]], block_bytes: Mapping[int, int]) -> None:
        """Updates part of the neighbour graph and of the sizes of the blocks' state."""
        self._balancer.neighbours.update(partners)
        if block_bytes:
            self._bytes[list(block_bytes)] = list(block_bytes.values())
            total = int(self._bytes.sum())
            if abs(total - self._state_bytes) > self._state_bytes / 50:
                self._state_bytes = total
                self._books.crowding.expect(total / self._fixed)
                self._recalibrate()

    def moved(self, pause_s: float, blocks: int) -> None:
        """Takes the measured cost of a finished change."""
        self._books.pauses.add(float(pause_s), int(blocks))

    def plan(self, workers: Mapping[int, str]) -> NDArray[np.int32]:
        """Owners for these seats, each of which gets at least one block."""
        return self._balancer.plan(self._layout, workers, self.even)

    def rebalance(self) -> NDArray[np.int32] | None:
        """A new map for the same workers, if it would repay the move."""
        if not self._look or self.even or self._layout is None:
            return None
        self._look, books, layout = False, self._books, self._layout
        better = self._balancer.improve(layout, self._best_share)
        if better is None:
            return None
        owners, gain = better
        saved_per_s = gain * min(self._work_s() * self._share.mean / max(books.iteration_s.mean, TINY_S), 1.0)
        pause_s = self._pause_s(int((owners != layout.owners).sum()), layout.size)
        return owners if self._balancer.repays(saved_per_s, pause_s, books.wall_s) else None

    def observe(self, wall_s: float, timings: NDArray[np.float32], disturbed: bool) -> None:
        """Takes one iteration: seconds in user code by [phase, block]. A handoff, copy or restore `disturbed` it."""
        books, layout, phases, wall_s = self._books, self._layout, self._phases, float(wall_s)
        if layout is None:
            raise RuntimeError("the gauge must be told the partition map before the first iteration")
        self._disturbed = self._disturbed + 1 if disturbed else 0
        usable = not 0 < self._disturbed <= MOST_DISTURBED
        if len(timings) != phases.count or not self._window:
            phases.sort_out(timings, self._fixed)
        busiest_s, alone_s = (phases.split @ layout.busiest(timings)).tolist()
        times, work_s, fixed_s, serial_s = self._at_fixed_size(timings)
        books.wall_s += wall_s
        books.busy_s += ((work_s if self._speeds is None else float((phases.parallel @ timings).sum())) + alone_s) / (
            layout.size
        )

        surprised = self._share.surprised_by(busiest_s / work_s)
        if books.weights.seen and self._check_machines(layout, times, work_s, serial_s, surprised, usable):
            self._recalibrate()
            self._alert = True
            times, work_s, fixed_s, serial_s = self._at_fixed_size(timings)
        if books.samples and fixed_s > STALL * books.fixed_share.mean * work_s and self._first_stall(times):
            fixed_s, usable = books.fixed_share.mean * self._work_s() * self._crowded, False

        if usable:
            overhead_s = max(wall_s - busiest_s - alone_s, 0.0)
            self._sample(layout.size, wall_s, overhead_s, work_s, busiest_s, fixed_s, serial_s)
            self._window.append(times)
            # After a surprise, one more iteration tells a change from a hiccup.
            if len(self._window) >= (2 if self._alert else WINDOW if books.weights.seen else FIRST_WINDOW):
                self._learn(layout)
            self._alert |= surprised
        # Communication grows with size, so what it costs now bounds what it could cost at fixed size.
        at_most_s = books.overhead_s.mean * max(self._fixed / layout.size, 1.0)
        self._credit_s = books.shadow.credit_s(fixed_s + serial_s, at_most_s, self._limits.stretch)
        books.shadow.add(layout.size, fixed_s, serial_s + self._credit_s, self._crowded, self._crowding_error)

    def load(self) -> Load:
        books, layout = self._books, self._layout
        size = layout.size if layout else 0
        return Load(
            iterations=books.shadow.iterations,
            size=size,
            shadow_s=books.shadow.total_s,
            doubt_s=books.shadow.doubt_s(books.fixed_jitter.mean),
            wall_s=books.wall_s,
            busy_s=books.busy_s,
            samples=books.samples,
            worked_s=books.worked_s,
            settled=self._settled,
            iteration_s=books.iteration_s.mean,
            longest_s=books.longest_s,
            work_s=self._work_s(),
            serial_s=books.serial_s.mean,
            overhead_s=books.overhead_s.mean,
            credit_s=self._credit_s,
            share=self._share.mean * self._crowded,
            share_error=self._share.error,
            fixed_share=books.fixed_share.mean,
            curve=self._forecast.curve,
            miss=books.miss.mean or 1.0,
            pause_s=self._pause_s(self._blocks / 4, size or self._fixed),
            state_bytes=self._state_bytes,
            slow_machines=books.machines.worth_leaving(layout.names) if layout else [],
        )

    def snapshot(self) -> bytes:
        """To be saved with each checkpoint, or a rollback would count work twice."""
        return msgspec.msgpack.encode(self._books, enc_hook=lambda array: array.astype("<f8").tobytes())

    def _at_fixed_size(self, timings: NDArray[np.float32]) -> tuple[NDArray[np.float32], float, float, float]:
        """On sound machines: each block's parallel time, their sum, and the fixed-size parallel and serial times."""
        if self._speeds is not None:
            timings = timings * self._speeds
        slowest = np.maximum.reduce(np.add.reduceat(timings, self._first_blocks, axis=1), axis=1)
        fixed_s, serial_s = (self._phases.split @ slowest).tolist()
        times = self._phases.parallel @ timings + TINY_S
        return times, float(np.add.reduce(times)), fixed_s, serial_s

    def _check_machines(
        self, layout: Layout, times: NDArray[np.float32], work_s: float, serial_s: float, surprised: bool, usable: bool
    ) -> bool:
        books, weights = self._books, self._books.weights
        if self._before is not None and usable:
            before, self._before, surprised = self._before, None, True
            left = layout.changed_machine(before)
            if books.machines.compare_leavers(times, weights.mean, weights.noise, left, before.hosts, before.names):
                self._window.clear()
                return True
        if len(layout.names) > 1:
            return surprised and books.machines.compare(times, weights.mean, weights.noise, layout.hosts, layout.names)
        if not books.serial_s.surprised_by(serial_s) or min(serial_s, books.serial_s.mean) < TINY_S:
            return False
        usual_work_s, usual_serial_s = map(statistics.median, zip(*books.recent, strict=True))
        ratios = serial_s / (usual_serial_s + TINY_S), work_s / self._crowded / usual_work_s
        return books.machines.compare_serial(layout.names[0], *ratios)

    def _first_stall(self, times: NDArray[np.float32]) -> bool:
        """A frozen process charges its lost time to whichever block it was in. Real work comes back to its block."""
        block = int(times.argmax())
        first = block not in self._books.stalled
        self._books.stalled.add(block)
        return first

    def _sample(
        self,
        size: int,
        wall_s: float,
        overhead_s: float,
        work_s: float,
        busiest_s: float,
        fixed_s: float,
        serial_s: float,
    ) -> None:
        books = self._books
        share, fixed_share = busiest_s / work_s, fixed_s / work_s
        self._share.add(share)
        books.fixed_share.add(fixed_share)
        if self._last_fixed_share:
            change = abs(fixed_share - self._last_fixed_share) / books.fixed_share.mean
            books.fixed_jitter.add(change * math.sqrt(math.pi) / 2)
        self._last_fixed_share = fixed_share
        if self._best_share and books.weights.seen > WINDOW:
            books.miss.add(share / self._best_share)
        if books.overhead_s.count > 2:  # one long wait is a fault, and the slack pays for it
            overhead_s = min(overhead_s, 3 * books.overhead_s.mean + 0.02 * busiest_s)
        books.overhead_s.add(overhead_s)
        if size == self._fixed:
            books.shadow.measure_overhead(overhead_s)
        if books.crowding.learn(size, self._fixed, work_s):
            self._recalibrate()
        books.iteration_s.add(wall_s)
        books.serial_s.add(serial_s)
        books.longest_s = max(books.longest_s, fixed_s + serial_s)
        books.recent = [*books.recent[-4:], (work_s / self._crowded, serial_s)]
        books.worked_s += work_s / self._crowded
        books.samples += 1
        self._settled += 1

    def _learn(self, layout: Layout) -> None:
        books, weights = self._books, self._books.weights
        window = np.array(self._window, dtype=np.float64)
        self._window.clear()
        self._alert = False
        if weights.seen and len(layout.names) > 1:
            # A mild slowdown hides in one iteration's noise, but not in several.
            noise = weights.noise / math.sqrt(len(window))
            if books.machines.compare(window.sum(axis=0), weights.mean, noise, layout.hosts, layout.names):
                self._recalibrate()
                self._look = True
                return
        weights.learn(window)
        if self._forecast.is_stale(weights):
            self._recalibrate()
        self._look |= not self.even and self._balancer.worth_a_look(layout)

    def _recalibrate(self) -> None:
        """Brings all that is derived from the calibrations, the weights and the map up to date."""
        books, layout = self._books, self._layout
        books.shadow.correct(books.crowding, self._fixed)
        if books.weights.seen:
            self._forecast.update(books.weights, books.crowding, self._limits)
        if layout is not None:
            slowness = books.machines.factors(layout.names)
            self._speeds = (1 / slowness).astype(np.float32)[layout.hosts] if slowness.max() > 1 else None
            self._crowded = books.crowding.factor(layout.size, self._fixed)
            self._crowding_error = books.crowding.error(layout.size, self._fixed)
            self._best_share = self._forecast.share(layout.size)

    def _work_s(self) -> float:
        last = self._books.recent[-2:]
        return (last[0][0] + last[-1][0]) / 2 if last else 0.0

    def _pause_s(self, blocks: float, workers: int) -> float:
        return self._books.pauses.expected_s(blocks, self._state_bytes / self._blocks, workers)
