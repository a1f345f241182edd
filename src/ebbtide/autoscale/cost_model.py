"""The model behind `adaptive`: what a job would cost in each configuration that it could take.

A *configuration* is a number of workers, and whether they share cores with other jobs. Its *load* is the time that an
iteration would take with no wait for a core, over the time that it may take. Its *cost* is the cores that must be paid
for while the job just stays on time:

    whole cores     workers x load
    shared cores    cores used x (1 + WORKER_WASTE x workers / fixed size + QUEUE_WASTE / (1 - load) - FILLER_GAIN)

A job on shared cores pays only for its computing, and for the cores that must stand idle so that it is not kept waiting
too long. The more of its time it can afford to wait, the fewer those are, so a job that scales well gets more workers.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.autoscale.policy import LEAST_SHARE, PEAK_MEMORY, Situation
from ebbtide.model.load import Load

Floats = NDArray[np.float64]

WORKER_WASTE = 0.01  # each worker adds a process, messages and memory
QUEUE_WASTE = 0.01  # idle cores that keep waits short, which grow as the load nears 1
FILLER_GAIN = 0.06  # a job that shares also fills cores that others leave idle
LEAST_WAIT = 0.05  # of its allowed time, which even the most urgent job spends waiting for shared cores
WAIT_S = 0.004  # is added to each wait for other workers, once they are on other machines or must get a core
MOST_WAITS_A_SECOND = 6.0  # a job whose workers wait for each other more often gains nothing from further machines
NETWORK_BYTES_PER_S = 3e8  # what one core can encrypt and send, and receive and decrypt
LATENESS_PRICE = 4.0  # to a job that is behind, 1% of time is worth this many percent of its fixed size
SETTLED = 8  # samples at a size, before its overhead is believed
RETRY_S = 1200.0  # a kind of configuration that proved slow is tried again after this long
MOST_CORES = 1.25  # times its fixed size


class Rates:
    """Moving averages of what a job's running totals gain in a second."""

    def __init__(self, memory_s: float) -> None:
        self._memory_s = memory_s
        self.wall_s = self.allowed_s = self.used_s = self.core_wait_s = 0.0
        self.work_s = self.waits = 0.0  # of an iteration: its parallel work, and how often a worker waits for others

    def add(self, before: Load, load: Load, stretch: float) -> None:
        wall_s = load.wall_s - before.wall_s
        kept = math.exp(-wall_s / self._memory_s)
        self.wall_s = kept * self.wall_s + wall_s
        self.allowed_s = kept * self.allowed_s + stretch * max(load.baseline_s - before.baseline_s, 0.0)
        self.used_s = kept * self.used_s + load.used_s - before.used_s
        self.core_wait_s = kept * self.core_wait_s + load.core_wait_s - before.core_wait_s
        self.work_s += (load.work_s - self.work_s) * wall_s / self.wall_s
        if load.turn_s and load.size:
            self.waits += ((load.work_s + load.serial_s) / load.turn_s / load.size - self.waits) * wall_s / self.wall_s

    @property
    def used(self) -> float:
        """The cores that the job uses, at the pace that it must keep."""
        return self.used_s / self.allowed_s


class Configuration(NamedTuple):
    """A number of workers, and whether they share cores with other jobs."""

    workers: int
    shared: bool


class Overheads:
    """An iteration's overhead, as last measured in each kind of configuration.

    The kinds are whole cores up to the fixed size, more whole cores than that, and shared cores. The last two may put a
    job on more machines, and only trying them shows what that costs.
    """

    def __init__(self) -> None:
        self._seen: dict[str, tuple[float, int, float]] = {}  # when, at what size, and the overhead

    def measure(self, load: Load, situation: Situation) -> None:
        now, is_grown = situation.now, load.size > situation.limits.workers
        self._seen = {kind: seen for kind, seen in self._seen.items() if kind == "whole" or now - seen[0] < RETRY_S}
        if load.settled >= SETTLED and load.size == situation.size:
            kind = "shared" if situation.claim else "grown" if is_grown else "whole"
            self._seen[kind] = now, load.size, load.overhead_s

    def predict_s(self, kind: str, workers: Floats, load: Load, waits: float) -> Floats:
        """More workers are assumed to communicate more, but fewer are not trusted to communicate less."""
        _, size, overhead_s = self._seen.get(kind) or self._seen.get("whole") or (0.0, load.size, load.overhead_s)
        predicted_s: Floats = overhead_s * np.sqrt(np.maximum(workers / size, 1))
        if kind != "whole" and kind not in self._seen:
            predicted_s += WAIT_S * waits
        return predicted_s


class CostModel:
    """The load and cost of every configuration, as arrays: row 0 for whole cores, row 1 for shared; a column a size."""

    def __init__(self, load: Load, situation: Situation, overheads: Overheads, trend: Rates, lend: bool):
        limits, work_s, used = situation.limits, trend.work_s, trend.used
        self.workers = workers = np.frombuffer(load.curve.sizes, "<u2").astype(np.float64)
        shares = np.frombuffer(load.curve.shares, "<f4") * load.miss
        allowed_s = limits.stretch * max(load.serial_s + load.credit_s + work_s * load.fixed_share, 1e-9)
        computing = (load.serial_s + work_s * shares) / allowed_s
        whole_s, grown_s, shared_s = (
            overheads.predict_s(kind, workers, load, trend.waits) for kind in ("whole", "grown", "shared")
        )
        whole = computing + np.where(workers > limits.workers, grown_s, whole_s) / allowed_s
        # A job that shares is spread over machines. If it is not yet, its messages will cost more than they do now.
        network = load.sent_bytes / NETWORK_BYTES_PER_S / allowed_s if situation.claim is None else 0.0
        shared = computing + shared_s / allowed_s + network / workers
        waste = WORKER_WASTE * workers / limits.workers + QUEUE_WASTE / np.maximum(1 - shared, QUEUE_WASTE)
        waste -= FILLER_GAIN
        tied_up = workers * least_share(load, situation, workers)
        self.loads: Floats = np.stack([whole, shared + LEAST_WAIT])
        self.costs: Floats = np.stack([workers * whole, np.maximum((used + network) * (1 + waste), tied_up)])
        fits = (workers >= situation.memory_floor(load)) & (workers <= limits.max_workers)
        may_spread = situation.claim is not None or trend.waits <= MOST_WAITS_A_SECOND * allowed_s
        # A job that has grown is judged by its measured overhead. Its rate of waits may hover round the limit.
        may_grow = may_spread or situation.asked > limits.workers
        most = max(math.ceil(MOST_CORES * limits.workers) if may_grow else limits.workers, situation.memory_floor(load))
        self._fixed = self.at(Configuration(limits.workers, False))
        self.possible = np.stack([fits & (workers <= most), fits & (lend and may_spread)])

    def at(self, config: Configuration) -> tuple[int, int]:
        """The row and column of a configuration."""
        return int(config.shared), min(int(self.workers.searchsorted(config.workers)), len(self.workers) - 1)

    def prices(self, most_load: float, least_workers: float) -> Floats:
        """Each cost, plus a charge for load beyond `most_load`. It is infinite where the job cannot run."""
        size = self.workers[self._fixed[1]]
        lateness = LATENESS_PRICE * size * np.maximum(self.loads / most_load - 1, 0)
        return np.where(self.possible & (self.workers >= min(least_workers, size)), self.costs + lateness, np.inf)

    def slow(self, most_load: float) -> NDArray[np.bool_]:
        """Which configurations are both beyond this load, and slower than the fixed size."""
        slow: NDArray[np.bool_] = self.loads > max(most_load, self.loads[self._fixed])
        return slow

    def cheapest(self, prices: Floats) -> Configuration:
        row, column = divmod(int(prices.argmin()), len(self.workers))
        return Configuration(int(self.workers[column]), bool(row))


def least_share(load: Load, situation: Situation, workers: float | Floats) -> Floats:
    """The part of a slot that each of this many workers ties up with its memory."""
    ranks_bytes = PEAK_MEMORY * load.whole_bytes
    own_bytes = max(load.worker_bytes - ranks_bytes / load.size, 0.0)
    needed = (own_bytes + ranks_bytes / np.asarray(workers)) / (situation.slot_memory_bytes or np.inf)
    share: Floats = np.clip(needed, LEAST_SHARE, 1.0)
    return share
