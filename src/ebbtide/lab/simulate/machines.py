"""How fast jobs run on machines that they share. It works with averages over a second, and not with single events.

A job's *part* is its ranks on one machine. An iteration's parallel phase ends when the slowest part's does, and the
serial phase follows on one core. A part with whole cores has them to itself. A sharing part, while it is runnable,
competes with what the machine's other parts use on average: each of those keeps its use, or its share by weight if that
is less. No rank runs on more than one core. Each job's use depends on the others', so a few rounds settle them.
"""

import random
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.autoscale.priority import HALVING_S, IDLE_BELOW, MOST_HALVINGS, MOST_HALVINGS_WITHOUT_SLACK, PLENTY_S
from ebbtide.lab.simulate.charges import Charges

Floats = NDArray[np.float64]

ROUNDS = 4  # each second, starting from the last second's answer
LEAST_CORES = 0.01  # are left to sharing jobs, on a machine whose cores are all kept whole
IDLE_WEIGHT = 0.01  # of a job that runs in idle time, beside its machine's heaviest

PART = np.dtype(
    [
        ("machine", np.int64),
        ("workers", np.float64),
        ("ranks", np.float64),
        ("work", np.float64),  # its share of the job's parallel work, on average
        ("most_work", np.float64),  # the same, raised by the noise that makes one of the job's parts the slowest
        ("longest", np.float64),  # the share of its longest rank, or with whole cores of its busiest worker
        ("serial", np.float64),  # 1 if the serial phase runs here
    ]
)


class Layout(NamedTuple):
    """Where a job runs. It is replaced, and never changed."""

    parts: NDArray[np.void]
    shares: bool
    serial_s: float
    latency_s: float  # of an iteration, in which no rank computes
    waits: float  # in an iteration
    crowding: float  # its parallel work takes this much longer where other jobs keep all the shared cores busy


class Need(NamedTuple):
    """What a job wants of the coming second."""

    work_s: float  # the parallel work of its present iteration, at a speed of 1
    slack_s: float
    running: float  # the part of the second for which it is not paused
    slowdown: float  # `Pace.slowdown` of the last second


class Pace(NamedTuple):
    """What a job gets: an iteration takes `rest_s + per_work * work_s`."""

    rest_s: float
    per_work: float
    slowdown: float  # that time, over the time with no other job on its machines
    cost: float  # the core-seconds that a second of its work takes


class Machines:
    """The speeds and measured load of all machines that have come up. Each has a number, which is never reused."""

    def __init__(self, cores: int, charges: Charges, seed: int) -> None:
        self.numbers: dict[str, int] = {}
        self.speeds: Floats = np.zeros(0)  # 1 on average
        self.slowness: Floats = np.zeros(0)  # by which a fault divides the speed
        self.core_s: Floats = np.zeros(0)  # the two running totals that an agent reports
        self.idle_s: Floats = np.zeros(0)
        self._cores, self._charges, self._seed = cores, charges, seed
        self._arrangement = _Arrangement([], 0)

    def number(self, machine: str) -> int:
        if machine not in self.numbers:
            self.numbers[machine], spread = len(self.numbers), self._charges.speed_spread
            speed = (1 + spread * random.Random(f"{self._seed}/{machine}/speed").random()) / (1 + spread / 2)
            self.speeds, self.slowness = np.append(self.speeds, speed), np.append(self.slowness, 1.0)
            self.core_s, self.idle_s = np.append(self.core_s, 0.0), np.append(self.idle_s, 0.0)
        return self.numbers[machine]

    def speed(self, number: int) -> float:
        return float(self.speeds[number] / self.slowness[number])

    def run(self, seconds: float, layouts: Sequence[Layout], needs: Sequence[Need]) -> list[Pace]:
        """Divides the machines among these jobs for so long, and adds to the machines' totals."""
        arranged, count = self._arrangement, len(self.numbers)
        if not arranged.is_of(layouts, count):
            arranged = self._arrangement = _Arrangement(layouts, count)
        shared_cores = np.maximum(self._cores - arranged.whole_cores, 0.0)
        paces, used = self._divide(arranged, shared_cores, needs) if layouts else ([], np.zeros(count))
        self.core_s += seconds * self._cores
        self.idle_s += seconds * np.maximum(shared_cores - used, 0.0)
        return paces

    def _divide(self, on: "_Arrangement", shared_cores: Floats, needs: Sequence[Need]) -> tuple[list[Pace], Floats]:
        """The jobs' paces, and the shared cores that are in use on each machine."""
        charges, job, machine = self._charges, on.job, on.machine
        work_s, slack_s, running, slowdown = np.array(needs).T
        speed = (self.speeds / self.slowness)[machine]
        usable = np.maximum(shared_cores * (1 - charges.least_idle * on.is_contested), LEAST_CORES)
        cores = np.where(on.shares, usable[machine], on.workers)
        weights = on.weights(slack_s)
        computing_s = on.work * work_s[job] + on.serial_s

        def times(available: Floats, crowded: Floats | float) -> tuple[Floats, Floats]:
            parallel = (
                (1 + on.crowding * crowded)
                / speed
                * np.maximum(on.longest, on.most_work / np.minimum(available, on.ranks))
            )
            serial_s = (1 + charges.crowding * crowded) / speed * on.serial_s / np.minimum(available, 1.0)
            return on.latency_s + on.largest(serial_s), on.largest(parallel)

        cost, available = 1 / speed, cores
        rest_s, per_work = times(available, 0.0)
        alone_s = rest_s + per_work * work_s
        rate = running / (alone_s * slowdown)  # iterations a second
        for _ in range(ROUNDS if len(on.rival) else 0):
            theirs = (computing_s * cost * rate[job])[on.rival]
            crowded = np.minimum(on.over_rivals(theirs) / cores, 1.0)
            for _ in range(2):  # Newton's method: a rival that wants more than its share by weight gets that share
                is_content = theirs < available[on.subject] * weights
                left = cores - on.over_rivals(theirs * is_content)
                available = np.maximum(left / (1 + on.over_rivals(weights * ~is_content)), 1e-6)
            cost = (1 + on.crowding * crowded) / speed
            rest_s, per_work = times(available, crowded)
            rest_s += on.waits * charges.shared_wait_s * on.largest(crowded)
            rate = (rate + running / (rest_s + per_work * work_s)) / 2

        # The rounds may not have settled, and no machine must do more than it can.
        period_s = np.maximum(running / np.maximum(rate, 1e-12), alone_s) if len(on.rival) else alone_s
        use = computing_s * cost * on.shares * (running / period_s)[job]
        excess = on.largest(np.maximum(on.by_machine(use) / usable, 1.0)[machine] ** on.shares)
        scale = period_s * excess / (rest_s + per_work * work_s)
        mean_cost = np.add.reduceat(on.work * cost, on.firsts)
        slowdown = np.where(running > 0, period_s * excess / alone_s, slowdown)
        rows = np.stack([rest_s * scale, per_work * scale, slowdown, mean_cost], axis=1)
        return list(map(Pace._make, rows.tolist())), on.by_machine(use / excess[job])


class _Arrangement:
    """All jobs' parts as arrays, and every pair of sharing parts on one machine: a subject and its rival."""

    def __init__(self, layouts: Sequence[Layout], machines: int) -> None:
        self._layouts, self._machines = list(layouts), machines
        parts = np.frombuffer(b"".join([layout.parts.tobytes() for layout in layouts]), PART)
        counts = np.array([len(layout.parts) for layout in layouts], np.int64)
        figures = np.array([layout[1:] for layout in layouts]).reshape(-1, len(Layout._fields) - 1)
        shares, serial_s, self.latency_s, self.waits, crowding = figures.T
        self.firsts, self.job = np.cumsum(counts) - counts, np.repeat(np.arange(len(layouts)), counts)
        self.machine, self.workers, self.ranks, self.work, self.most_work, self.longest, serial = (
            parts[name].copy() for name in PART.names or ()
        )
        self.shares, self.serial_s = shares[self.job] > 0, serial * serial_s[self.job]
        self.crowding, self.whole_cores = crowding[self.job], self.by_machine(self.workers * ~self.shares)

        sharing = np.flatnonzero(self.shares)
        sharing = sharing[np.argsort(self.machine[sharing], kind="stable")]
        sharers = np.bincount(self.machine[sharing], minlength=machines)
        self.is_contested = sharers > 1
        beside, first = sharers[self.machine[sharing]], (np.cumsum(sharers) - sharers)[self.machine[sharing]]
        subject = np.repeat(sharing, beside)
        rival = sharing[np.arange(len(subject)) + np.repeat(first - (np.cumsum(beside) - beside), beside)]
        self.subject, self.rival = subject[subject != rival], rival[subject != rival]

    def is_of(self, layouts: Sequence[Layout], machines: int) -> bool:
        is_same_size = machines == self._machines and len(layouts) == len(self._layouts)
        return is_same_size and all(one is other for one, other in zip(layouts, self._layouts, strict=True))

    def weights(self, slack_s: Floats) -> Floats:
        """For each pair, the rival's weight over the subject's. It is the agents' rule, for all machines at once."""
        ease, least = (PLENTY_S / HALVING_S * np.arcsinh(slack_s / PLENTY_S))[self.job], np.full(self._machines, np.inf)
        np.minimum.at(least, self.machine[self.shares], ease[self.shares])
        most = np.minimum(np.maximum(ease, 0) + MOST_HALVINGS_WITHOUT_SLACK, MOST_HALVINGS)
        each, heaviest = 0.5 ** np.clip(ease - least[self.machine], 0, most), np.zeros(self._machines)
        np.maximum.at(heaviest, self.machine, each * self.workers * self.shares)
        weight = np.where(each < IDLE_BELOW, IDLE_WEIGHT * heaviest[self.machine], each * self.workers)
        ratios: Floats = weight[self.rival] / weight[self.subject]
        return ratios

    def largest(self, by_part: Floats) -> Floats:
        """For each job."""
        return np.maximum.reduceat(by_part, self.firsts)

    def by_machine(self, by_part: Floats) -> Floats:
        return np.bincount(self.machine, by_part, self._machines).astype(np.float64, copy=False)

    def over_rivals(self, by_pair: Floats) -> Floats:
        """The sum for each part."""
        return np.bincount(self.subject, by_pair, len(self.job)).astype(np.float64, copy=False)
