"""The model behind `adaptive`: what a job would cost in each configuration that it could take.

A *configuration* is a number of workers, and whether they share cores with other jobs. Its *load* is the time that an
iteration would take with no wait for a core, over the time that it may take. Its *cost* is the cores that must be paid
for while the job just stays on time:

    whole cores     workers x load
    shared cores    cores used x (1 + WORKER_WASTE x workers / fixed size + QUEUE_WASTE / (1 - load) - FILLER_GAIN)

A job on shared cores pays only for its computing, and for the cores that must stand idle so that it is not kept waiting
too long. The more of its time it can afford to wait, the fewer those are, so a job that scales well gets more workers.

A job that shares is spread over machines, unless its messages would then cost too much. Then it stays *together*: it
keeps its machines and at most its fixed size, and lends its waits to the jobs that are spread.

On machines that differ in speed, every job stays together at its fixed size, since it would wait for the slowest.
"""

import math
from enum import IntEnum
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.autoscale.policy import LEAST_SHARE, PEAK_MEMORY, Situation
from ebbtide.model.load import Load

Floats = NDArray[np.float64]

WORKER_WASTE = 0.005  # each worker adds a process and memory, besides its measured overhead
QUEUE_WASTE = 0.01  # idle cores that keep waits short, which grow as the load nears 1
FILLER_GAIN = 0.06  # a job that is spread also fills cores that others leave idle
LEAST_WAIT = 0.05  # of its allowed time, which even the most urgent job spends waiting for shared cores
DEAR_SHARING = 1.4  # times its time on whole cores is what a job may take on shared ones, whatever was forecast
OUTRUNS = 0.9  # a job that is forecast to take only this part of that time wins lost time back
POLL_S, WAKE_S = 0.0002, 0.00002  # of each wait: the start is no use to other jobs, and the end comes late
# A job is spread or grown only if crossing the network at each wait takes less than this part of its time. More workers
# cannot make up for more: at each wait, the job also queues for a core on the fullest of its machines.
MOST_CROSSING = 0.012
NETWORK_BYTES_PER_S = 3e8  # what one core can encrypt and send, and receive and decrypt
LATENESS_PRICE = 4.0  # to a job that is behind, 1% of time is worth this many percent of its fixed size
SETTLED = 8  # samples at a size, before its overhead is believed
RETRY_S = 1200.0  # a kind of configuration that proved slow is tried again after this long
MOST_CORES = 1.25  # times its fixed size
MOST_WIDTH = 2.25  # the same, for workers that share


class Rates:
    """Moving averages of what a job's running totals gain in a second."""

    def __init__(self, memory_s: float) -> None:
        self._memory_s = memory_s
        self.wall_s = self.allowed_s = self.used_s = self.computed_s = self.core_wait_s = 0.0
        self.nominal_s = 0.0  # `computed_s`, at the speed for which the baseline is estimated
        self.work_s = self.waits = 0.0  # of an iteration: its parallel work, and how often a worker waits for others

    def add(self, before: Load, load: Load, stretch: float) -> None:
        wall_s = load.wall_s - before.wall_s
        kept = math.exp(-wall_s / self._memory_s)
        self.wall_s = kept * self.wall_s + wall_s
        self.allowed_s = kept * self.allowed_s + stretch * max(load.baseline_s - before.baseline_s, 0.0)
        self.used_s = kept * self.used_s + load.used_s - before.used_s
        is_steady = load.size == before.size  # or else it is not known how many workers `busy_s` stands for
        computed_s = (load.busy_s - before.busy_s) * load.size if is_steady else load.used_s - before.used_s
        self.computed_s = kept * self.computed_s + computed_s
        self.nominal_s = kept * self.nominal_s + (load.iterations - before.iterations) * (load.work_s + load.serial_s)
        self.core_wait_s = kept * self.core_wait_s + load.core_wait_s - before.core_wait_s
        self.work_s += (load.work_s - self.work_s) * wall_s / self.wall_s
        if load.turn_s and load.size:
            self.waits += ((load.work_s + load.serial_s) / load.turn_s / load.size - self.waits) * wall_s / self.wall_s

    @property
    def used(self) -> float:
        """The cores that the job uses, at the pace that it must keep."""
        return self.used_s / self.allowed_s

    @property
    def slowness(self) -> float:
        """Of the job's machines, beside those of its baseline."""
        return max(self.computed_s / self.nominal_s, 1.0) if self.nominal_s > 0 else 1.0

    @property
    def unproductive(self) -> float:
        """The part of `used` that goes on polling, sending and the runtime itself."""
        return max(self.used_s - self.computed_s, 0.0) / self.allowed_s


class Mode(IntEnum):
    """How a job's workers get their cores. It is the row of the cost model's arrays."""

    WHOLE = 0
    SPREAD = 1  # they share, with a few on each of many machines
    TOGETHER = 2  # they share, on as few machines as with whole cores


Kind = Mode | Literal["grown"]
Added = tuple[float | Floats, float | Floats]  # seconds of an iteration, and cores


class Configuration(NamedTuple):
    """A number of workers, and how they get their cores."""

    workers: int
    mode: Mode


class Overhead(NamedTuple):
    """What a kind of configuration costs beyond the job's own computing."""

    seconds: float  # of an iteration
    cores: float
    size: int
    measured_at: float


class Overheads:
    """The overhead that was last measured in each kind of configuration.

    The kinds are the modes, and "grown": more whole cores than the fixed size. That and spreading may put a job on more
    machines, and only trying them shows what it costs.
    """

    def __init__(self) -> None:
        self._seen: dict[Kind, Overhead] = {}

    def measure(self, load: Load, situation: Situation, mode: Mode, recent: Rates) -> None:
        now = situation.now
        kept = (kind for kind, seen in self._seen.items() if kind is Mode.WHOLE or now - seen.measured_at < RETRY_S)
        self._seen = {kind: self._seen[kind] for kind in kept}
        if load.settled >= SETTLED and load.size == situation.size and (mode is Mode.WHOLE) == (not situation.claim):
            kind: Kind = "grown" if mode is Mode.WHOLE and load.size > situation.limits.workers else mode
            self._seen[kind] = Overhead(load.overhead_s, recent.unproductive, load.size, now)

    def predict(self, kind: Kind, workers: Floats, present: Overhead, added: Added) -> tuple[Floats, Floats]:
        """The seconds and cores at each size. A kind that is untried is expected to cost `added` more than whole cores.

        More workers are assumed to communicate more, but fewer are not trusted to communicate less.
        """
        known = self._seen.get(kind) or self._seen.get(Mode.WHOLE) or present
        growth = np.sqrt(np.maximum(workers / known.size, 1))
        more_s, more_cores = (0.0, 0.0) if kind in self._seen else added
        return known.seconds * growth + more_s, known.cores * growth + more_cores


class CostModel:
    """The load and cost of every configuration, as arrays with a row for each mode and a column for each size."""

    def __init__(self, load: Load, situation: Situation, overheads: Overheads, trend: Rates) -> None:
        limits, work_s = situation.limits, trend.work_s
        self.workers = workers = np.frombuffer(load.curve.sizes, "<u2").astype(np.float64)
        shares = np.frombuffer(load.curve.shares, "<f4") * load.miss
        allowed_s = limits.stretch * max(load.serial_s + load.credit_s + work_s * load.fixed_share, 1e-9)
        computing = (load.serial_s + work_s * shares) / allowed_s
        self.least_load = float(computing.min())  # with all the cores that it could use
        self._busy_part = trend.used / limits.workers  # the least load on as many cores as at fixed size
        present = Overhead(load.overhead_s, trend.unproductive, load.size, situation.now)
        tied_up = workers * least_share(load, situation, workers)

        def shared(mode: Mode, added: Added) -> tuple[Floats, Floats]:
            seconds, cores = overheads.predict(mode, workers, present, added)
            loads, used = computing + seconds / allowed_s, trend.used - present.cores + cores
            waste = WORKER_WASTE * workers / limits.workers + QUEUE_WASTE / np.maximum(1 - loads, QUEUE_WASTE)
            waste -= FILLER_GAIN * (mode is Mode.SPREAD or situation.is_uneven)
            return loads + LEAST_WAIT * (mode is Mode.SPREAD), np.maximum(used * (1 + waste), tied_up)

        crossing_s, waking_s = trend.waits * situation.round_trip_s / 2, trend.waits * WAKE_S
        polling, sending_s = workers * trend.waits * POLL_S / allowed_s, load.sent_bytes / NETWORK_BYTES_PER_S
        whole_s, _ = overheads.predict(Mode.WHOLE, workers, present, (0.0, 0.0))
        grown_s, _ = overheads.predict("grown", workers, present, (crossing_s, 0.0))
        whole = computing + np.where(workers > limits.workers, grown_s, whole_s) / allowed_s
        spread = shared(Mode.SPREAD, (waking_s + crossing_s + sending_s / workers, polling + sending_s / allowed_s))
        rows = (whole, workers * whole), spread, shared(Mode.TOGETHER, (waking_s, polling))
        self.loads: Floats = np.stack([loads for loads, _ in rows])
        self.costs: Floats = np.stack([costs for _, costs in rows])
        least = situation.memory_floor(load)
        fits = (workers >= least) & (workers <= limits.max_workers)
        # Its rate of waits may hover round the limit, so a job that has grown keeps its size for twice as many.
        self.may_cross = may_cross = crossing_s <= MOST_CROSSING * allowed_s * (1 + (situation.asked > limits.workers))
        most_whole = math.ceil(MOST_CORES * limits.workers) if may_cross else limits.workers
        most_spread = max(MOST_WIDTH * limits.workers, least) if may_cross else 0
        most = max(most_whole, least), most_spread, limits.workers
        self.possible = np.stack([fits & (workers <= size) for size in most])
        if situation.is_uneven:
            is_own_size = workers == workers[self.at(Configuration(max(limits.workers, least), Mode.WHOLE))[1]]
            self.possible = np.stack([is_own_size & is_allowed for is_allowed in (True, False, True)])
        self._is_grown = (workers > max(limits.workers, least)) & (not situation.is_uneven)
        self._fixed = self.at(Configuration(limits.workers, Mode.WHOLE))

    def sharing_risk(self, has_failed: bool) -> float:
        """The slack that the job would lose each second if sharing proved dear. None, if more workers outrun that."""
        fixed, best = self.loads[self._fixed], np.where(self.possible, self.loads, np.inf)[Mode.SPREAD :].min()
        outruns = max(best, self._busy_part) <= OUTRUNS * fixed and not has_failed
        return 0.0 if outruns else max(1 - 1 / float(DEAR_SHARING * fixed), 0.0)

    def allow(self, sharing: bool, growing: bool) -> None:
        """Rules out the shared modes, or more whole cores than the fixed size."""
        self.possible[Mode.SPREAD :] &= sharing
        self.possible[Mode.WHOLE] &= growing | ~self._is_grown

    def at(self, config: Configuration) -> tuple[int, int]:
        """The row and column of a configuration."""
        return config.mode, min(int(self.workers.searchsorted(config.workers)), len(self.workers) - 1)

    def prices(self, most_load: float, least_workers: float) -> Floats:
        """Each cost, plus a charge for load beyond `most_load`. It is infinite where the job cannot run."""
        size = self.workers[self._fixed[1]]
        lateness = LATENESS_PRICE * size * np.maximum(self.loads / most_load - 1, 0)
        return np.where(self.possible & (self.workers >= min(least_workers, size)), self.costs + lateness, np.inf)

    def slow(self, most_load: float) -> NDArray[np.bool_]:
        """Which configurations are both beyond this load, and slower than the fixed size."""
        slow: NDArray[np.bool_] = self.loads > max(most_load, self.loads[self._fixed])
        return slow

    def better_shared_mode(self, workers: int, most_load: float) -> Mode:
        prices = self.prices(most_load, 0.0)
        return min(Mode.SPREAD, Mode.TOGETHER, key=lambda mode: prices[self.at(Configuration(workers, mode))])

    def cheapest(self, prices: Floats) -> Configuration:
        row, column = divmod(int(prices.argmin()), len(self.workers))
        return Configuration(int(self.workers[column]), Mode(row))


def least_share(load: Load, situation: Situation, workers: float | Floats) -> Floats:
    """The part of a slot that each of this many workers ties up with its memory."""
    ranks_bytes = PEAK_MEMORY * max(load.whole_bytes, situation.reserved_bytes)
    own_bytes = max(load.worker_bytes - ranks_bytes / load.size, 0.0)
    needed = (own_bytes + ranks_bytes / np.asarray(workers)) / (situation.slot_memory_bytes or np.inf)
    share: Floats = np.clip(needed, LEAST_SHARE, 1.0)
    return share
