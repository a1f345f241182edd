"""Decides whether a job makes fast copies, how often, and where each rank goes. See journal/fast-copies.md.

A copy is a checkpoint whose ranks go to keepers. In a job on few machines each rank goes whole to its own machine and
to another. In a wider one the copy is *coded*: each machine gets a shard of each rank. The controller may lend a job
the machines that it lacks for that. See journal/coded-copies.md.

The copy's output, files and manifest go to the store, where no reader sees them until a saved checkpoint follows. The
copy counts once the controller has recorded it. Only then may the next begin, so keepers need room for two.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol.control import CopyPlan, CopyRef, Directive
from ebbtide.protocol.peer import HOLDERS, KeepOrder
from ebbtide.store.manifest import KeptRank

LOST_WORK_S = 25.0  # the most that a crash should lose, besides the wait for a boundary
MOST_SHARE = 0.02  # of a worker's core. Copies that would take more are further apart, and a crash then loses more
MOST_CODED_SHARE = 0.03  # the same for coded copies
# A job's saves and copies are as far apart as keeps its measured standstills within this share of its time, up to so
# many times the least gap.
STANDSTILL_SHARE, MOST_GAPS = 0.014, 10
NETWORK_SHARE = 1 / 3  # of the time, for which copies may be on their way
LARGE_STATE_BYTES = 64 << 20  # for each worker at the fixed size. Saving this much that often would cost too much
COVERED_GAPS = 2.5  # a save is put off while the recorded copy is no older than this many of the gaps between copies
FEWEST_CODED = 9  # machines. A code takes twice the processor time, and on fewer whole ranks outlast most waves too
MOST_SHARDS = 20  # each costs a worker a connection. A job on more machines is coded in groups
PARITY_SHARE = 3 / 8  # of the shards, so a group outlasts three in four of the waves that take a third of all machines
WIDE_SHARDS = 16  # a job that may use other machines makes its own up to so many
WAVES_PARITY_SHARE = 1 / 2  # once such waves do come. It takes the room of whole ranks, and outlasts 19 in 20
SHUNNED_COPIES = 8  # a keeper that has refused a shard is left out of so many coded copies
_MOST_SPEEDUP = 5  # by which a cluster that is sped up raises `MOST_SHARE`
_MOST_DOUBLINGS = 3


def best_gap_s(cost_s: float, between_failures_s: float) -> float:
    """Young's interval, at which checkpoints and the work that failures undo take the least time together."""
    return math.sqrt(2 * cost_s * between_failures_s)


@dataclass
class Standstills:
    """Measures the time that a job loses to each save or copy. See journal/bill-on-separate-machines.md.

    That is far more than a worker's processor time where many workers have one core, or where links are slow. A job in
    lockstep also stands still whenever any one of its cores is sending the copy.
    """

    _losing_s: float | None = None  # to the one that is under way
    _lost_s: tuple[float, ...] = (0.0,)  # to each of the last three. The least counts, as with a copy's other costs

    @property
    def affordable_gap_s(self) -> float:
        return min(self._lost_s) / STANDSTILL_SHARE

    def begin(self) -> None:
        self._losing_s = self._losing_s or 0.0

    def end_round(self, extra_s: float, goes_on: bool) -> None:
        """`extra_s` is the round's overhead beyond the usual. With `goes_on`, the next round's counts too."""
        if self._losing_s is not None:
            self._losing_s += extra_s
            if not goes_on:
                self._lost_s, self._losing_s = (*self._lost_s[-2:], self._losing_s), None


@dataclass
class Copies:
    """The schedule of one attempt's copies, and the newest that it has offered. `Checkpointer` collects their parts."""

    speed: float = 1.0
    plan: CopyPlan = field(default_factory=CopyPlan)
    offered: CopyRef | None = None  # the newest that any report has named
    standstills: Standstills = field(default_factory=Standstills)
    is_store_slow: bool = False
    began_at: float = -math.inf
    _offer_began_at: float = -math.inf
    _has_large_state: bool = False
    _saved_iteration: int = -1
    _lasted: frozenset[str] = frozenset()  # the lasting keepers when the last copy began
    _failures: int = 0  # copies in a row that too few keepers took
    _refusal: str = ""  # why, for the last of those
    _shunned: dict[str, int] = field(default_factory=dict)  # by machine, for how many more copies
    # The least of the last three counts. The first two copies must find fresh memory, which later ones reuse.
    _cpu_s: tuple[float, ...] = (0.0,)
    _took_s: tuple[float, ...] = (0.0,)

    @property
    def is_wanted(self) -> bool:
        return self._has_large_state or self.is_store_slow

    @property
    def trouble(self) -> str | None:
        """Why a job that needs copies gets none."""
        if not self.is_wanted:
            return None
        return (self._refusal or None) if self.is_on else "no second machine is there to hold one"

    @property
    def are_refused(self) -> bool:
        return self._failures > 1

    @property
    def is_on(self) -> bool:
        return self.is_wanted and len(self.plan.keepers) >= HOLDERS

    @property
    def offer(self) -> CopyRef | None:
        offered = self.offered
        is_open = offered and offered != self.plan.recorded and offered.ref.iteration > self._saved_iteration
        return offered if is_open else None

    @property
    def may_keep(self) -> bool:
        """Keepers drop all but the recorded copy for a new one, so it must be certain which that is."""
        return self.is_on and self.offer is None

    @property
    def cpu_s(self) -> float:
        return min(self._cpu_s)

    @property
    def took_s(self) -> float:
        return min(self._took_s)

    @property
    def least_gap_s(self) -> float:
        return self.plan.every_s / self.speed

    @property
    def standstill_gap_s(self) -> float:
        """The least gap between saves, and between copies, at which the job can afford to stand still for them."""
        return min(self.standstills.affordable_gap_s / min(self.speed, _MOST_SPEEDUP), MOST_GAPS * self.least_gap_s)

    @property
    def gap_s(self) -> float:
        longest_s = LOST_WORK_S / self.speed - self.took_s
        best_s = best_gap_s(self.cpu_s, self.plan.between_failures_s) if self.cpu_s else longest_s
        share = MOST_CODED_SHARE if self.offered and self.offered.spares > 1 else MOST_SHARE
        cheap_s = self.cpu_s / share / min(self.speed, _MOST_SPEEDUP)
        affordable_s = max(cheap_s, self.standstill_gap_s, self.took_s / NETWORK_SHARE)
        return max(min(best_s, longest_s), self.least_gap_s, affordable_s)

    @property
    def due_at(self) -> float:
        """A copy that needs a holder that is going is replaced at once, unless the last try had the same keepers.

        It is also replaced sooner if that holder is only silent.
        """
        recorded, lasting, gap_s = self.plan.recorded, self.plan.lasting, self.gap_s
        is_exposed = recorded and lasting and recorded.is_exposed(lasting)
        if is_exposed and self.plan.going and lasting != self._lasted:
            gap_s = 0.0
        elif is_exposed and not self._failures:
            gap_s = max(self.least_gap_s, gap_s / 2)
        return self.began_at + gap_s * 2.0 ** min(max(self._failures - 1, 0), _MOST_DOUBLINGS)

    @property
    def covers_until(self) -> float:
        """Until then a crash would lose little, though nothing were saved."""
        is_sound = self.may_keep and not self.is_thinned
        return self._offer_began_at + COVERED_GAPS * self.gap_s if is_sound else -math.inf

    @property
    def is_thinned(self) -> bool:
        """Whether so many holders have dropped the recorded copy that it is lost, or might not outlast a machine."""
        return self.plan.recorded is not None and len(self.plan.emptied) >= self.plan.recorded.spares

    def needs_save(self, machines: Iterable[str], saved: int) -> bool:
        """Whether work is only in a copy that is thinned, or that is losing a holder with none to take its place.

        For that, the job on `machines` has left a holder that is going, and no two machines could take a new copy.
        """
        plan = self.plan
        if not plan.recorded or plan.recorded.ref.iteration <= saved:
            return False
        return self.is_thinned or (bool(plan.going.difference(machines)) and len(plan.lasting) < HOLDERS)

    def follow(self, directive: Directive) -> None:
        self.plan, self._saved_iteration = directive.copies, directive.saved.iteration if directive.saved else -1

    def judge_state(self, worker_bytes: float) -> None:
        self._has_large_state = worker_bytes >= LARGE_STATE_BYTES

    def judge_store(self, gap_s: float) -> None:
        """The store takes a checkpoint of this job once in `gap_s` at most."""
        self.is_store_slow = gap_s > max(LOST_WORK_S, self.least_gap_s)

    def begin(
        self, now: float, machines: Mapping[int, str], keeps: bool, is_saved: bool, with_mapped: bool
    ) -> dict[int, KeepOrder]:
        """Returns what to tell each worker, given its machine. With no keepers, the step only leads to a save."""
        plan, recorded, self.began_at = self.plan, self.plan.recorded, now
        stamp, self._lasted = recorded.stamp if recorded else None, plan.lasting
        self.standstills.begin()
        sound = sorted(plan.lasting.intersection(machines.values()).difference(self._shunned))
        if plan.width != "own":  # the present holders come first, since they have the pages that have not changed
            holders, others = recorded.holders if recorded else (), plan.lasting.difference(sound, self._shunned)
            lent = sorted(others, key=lambda one: (one not in holders, one))[: max(WIDE_SHARDS - len(sound), 0)]
            sound = sorted(sound + lent)
        is_coded = len(sound) >= FEWEST_CODED
        sound.sort(key=lambda machine: plan.spot.get(machine, ""))  # so that each group has its share of each offer
        chosen = choose_groups(machines, sound) if is_coded else choose_keepers(machines, plan.lasting, plan.spot)
        addresses = plan.keepers if keeps and self.may_keep else {}
        with_mapped &= bool(addresses)
        orders = {}
        for task, some in chosen.items():
            keepers = {one: addresses[one] for one in some if one in addresses}
            shards = data_shards(len(keepers), plan.width == "waves") if is_coded and keepers else 1
            orders[task] = KeepOrder(keepers, stamp, is_saved, with_mapped, shards)
        return orders

    def committed(
        self, ref: CheckpointRef, kept: Sequence[KeptRank], refusals: Mapping[str, str], cpu_s: float, took_s: float
    ) -> bool:
        """Offers the copy, if it would outlast any one machine. Otherwise the recorded one is worth more."""
        self._shunned = {machine: left - 1 for machine, left in self._shunned.items() if left > 1}
        self._shunned |= dict.fromkeys(refusals, SHUNNED_COPIES)
        if (spares := min(len(rank.holders) - rank.data_shards for rank in kept)) < 1:
            causes = (f"{machine} has refused the last, since {cause}" for machine, cause in refusals.items())
            self._failures, self._refusal = self._failures + 1, min(causes, default="too few machines will last")
            return False
        holders = tuple(sorted({machine for rank in kept for machine in rank.holders}))
        self.offered = CopyRef(ref, holders, took_s, spares)
        self._offer_began_at, self._failures, self._refusal = self.began_at, 0, ""
        self._cpu_s, self._took_s = (*self._cpu_s[-2:], cpu_s), (*self._took_s[-2:], took_s)
        return True

    def sources(self, machine: str, kept: Sequence[KeptRank]) -> dict[str, str]:
        """The keepers that a worker on `machine` asks for these ranks: its own first, and those in doubt last.

        Each machine begins elsewhere in the order of names, so that all keepers send at once.
        """
        holders = {holder for rank in kept for holder in rank.holders} & self.plan.keepers.keys()
        in_order = sorted(
            holders, key=lambda holder: (holder != machine, holder not in self.plan.lasting, holder < machine, holder)
        )
        return {holder: self.plan.keepers[holder] for holder in in_order}


def data_shards(shards: int, has_waves: bool = False) -> int:
    return shards - math.ceil((WAVES_PARITY_SHARE if has_waves else PARITY_SHARE) * shards)


def choose_groups(machines: Mapping[int, str], sound: list[str]) -> dict[int, list[str]]:
    """For each worker of a coded copy, the machines that take its shards. Workers share out evenly among the groups."""
    count = math.ceil(len(sound) / MOST_SHARDS)
    return {task: sound[task % count :: count] for task in machines}


def choose_keepers(
    machines: Mapping[int, str], lasting: frozenset[str], spot: Mapping[str, str] = {}
) -> dict[int, list[str]]:
    """For each worker: its own machine, a partner, and a reserve in case one of those fails.

    An own machine that will not last is only the reserve. The partner is of another `spot` offer, if any is.
    """
    sizes = Counter(machine for machine in machines.values() if machine in lasting)
    ring = sorted(sizes, key=lambda machine: (-sizes[machine].bit_length(), machine))  # which few moves change
    partners, others, chosen = _partners(ring, sizes), sorted(lasting.difference(ring)), {}
    for task, own in machines.items():
        choices = partners.get(own, ring)
        first = ring.index(choices[task % len(choices)]) if choices else 0
        some = [machine for machine in [*ring[first:], *ring[:first], *others] if machine != own]
        chosen[task] = (
            _apart([own, *some], ring, spot)[: HOLDERS + 1]
            if own in lasting
            else [*_apart(some, ring, spot)[:HOLDERS], own]
        )
    return chosen


def _apart(keepers: list[str], ring: list[str], spot: Mapping[str, str]) -> list[str]:
    """If the first two are of one offer, another moves up. That offer's machines share out evenly among the others."""
    offer = spot.get(keepers[0]) if len(keepers) > 1 else None
    if not (offer and offer == spot.get(keepers[1]) and (unlike := sorted(m for m in keepers if spot.get(m) != offer))):
        return keepers
    alike = [machine for machine in (*ring, keepers[0]) if spot.get(machine) == offer]
    return list(dict.fromkeys([keepers[0], unlike[alike.index(keepers[0]) % len(unlike)], *keepers]))


def _partners(ring: list[str], sizes: Mapping[str, int]) -> dict[str, list[str]]:
    """The loss of any two partners takes the copy, so each machine has as few as keep the load about even.

    A machine with half of the workers is the partner of all others. Otherwise they make pairs, or a ring of three.
    """
    if len(ring) < 2:
        return {}
    if 2 * sizes[largest := max(ring, key=sizes.__getitem__)] >= sum(map(sizes.__getitem__, ring)):
        smaller = [machine for machine in ring if machine != largest]
        return {largest: smaller} | {machine: [largest] for machine in smaller}
    if len(ring) == 3:
        return {ring[place - 1]: [machine] for place, machine in enumerate(ring)}
    return {ring[0]: [ring[1]], ring[1]: [ring[0]]} | _partners(ring[2:], sizes)


def near_their_copies(
    planned: NDArray[np.int32], machines: Mapping[int, str], kept: Sequence[KeptRank]
) -> NDArray[np.int32]:
    """Gives each worker's ranks to a worker on a machine that holds them, where there is one.

    A job that has its old size keeps its old groups of ranks. Otherwise the groups are those of `planned`.
    """
    if kept[0].data_shards > 1:  # no machine has more of a rank than another
        return planned
    has_old_size = len({rank.task for rank in kept}) == len(machines)
    groups = defaultdict[int, list[KeptRank]](list)
    for rank in kept:
        groups[rank.task if has_old_size else int(planned[rank.rank])].append(rank)
    held = Counter[tuple[int, str]]()
    for group, ranks in groups.items():
        for rank in ranks:  # its first holder counts double, or it might take the place of its partner's own ranks
            held.update((group, machine) for machine in [rank.holders[0], *rank.holders])
    free = defaultdict[str, list[int]](list)
    for task, machine in sorted(machines.items(), reverse=True):
        free[machine].append(task)
    chosen: dict[int, int] = {}
    for group, machine in sorted(held, key=lambda pair: -held[pair] / len(groups[pair[0]])):
        if group not in chosen and free[machine]:
            chosen[group] = free[machine].pop()
    chosen |= zip(sorted(groups.keys() - chosen), sorted(machines.keys() - chosen.values()), strict=True)
    owners = planned.copy()
    for group, ranks in groups.items():
        owners[[rank.rank for rank in ranks]] = chosen[group]
    return owners
