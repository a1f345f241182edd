"""The machines as one pass of the allocator finds them, and why a job has to wait for them."""

import heapq
import math
from collections import Counter
from collections.abc import Container, Iterable, Mapping, Sequence, Set
from functools import cached_property

from ebbtide.scheduler.fit import pack
from ebbtide.scheduler.ledger import WARNED_REASON, Ledger
from ebbtide.scheduler.ledger_records import Machine, State
from ebbtide.scheduler.plan import ROUNDING, Cause, Demand, Stage, Wait
from ebbtide.scheduler.sizes import Sizes
from ebbtide.scheduler.small_hosts import SmallHosts
from ebbtide.scheduler.tenant import Tenant

SOON_PART = 0.15  # of the machines old enough to be up, about this part comes within a few seconds
SLOW_MEMORY_S = 120.0  # a machine is avoided for this long after the last complaint
SLOW_PATIENCE_S = 30.0  # and replaced once complaints have lasted this long
MOST_AVOIDED_PART = 0.1  # when more machines than this look slow, the fault is not theirs
LEAVING_S, LEAVING_PAUSES = 45.0, 3.0  # the part of a notice that is kept for a move
GIVE_UP_S = 30.0  # this long before a preemption, workers that have nowhere to go are given up
# Either comes sooner if iterations are long. The ranks move at the second boundary, or at the third after a save, and
# a coordinator that has yet to leave takes as many again. See journal/spot-notices.md.
HANDOFF_S, HANDOFF_ITERATIONS = 15.0, 3
BARRED_REASON = "a job keeps failing there"


class SlowMachineReports:
    """Remembers which machines jobs have found slow."""

    def __init__(self) -> None:
        self._complaints: dict[str, tuple[float, float]] = {}  # the first and the latest

    def update(self, now: float, demands: Sequence[Demand], up: Mapping[str, Machine]) -> dict[str, bool]:
        """The machines to keep work from, and for each whether it is worth a replacement."""
        for machine in _found_slow(demands):
            self._complaints[machine] = (self._complaints.get(machine, (now, now))[0], now)
        self._complaints = {m: at for m, at in self._complaints.items() if m in up and now - at[1] < SLOW_MEMORY_S}
        if len(self._complaints) > max(2, MOST_AVOIDED_PART * len(up)):
            return {}
        return {machine: last - first >= SLOW_PATIENCE_S for machine, (first, last) in self._complaints.items()}


def _found_slow(demands: Sequence[Demand]) -> set[str]:
    """A job that shares has few blocks on each machine, and can mistake their work for the machine's speed.

    So half of the jobs that share a machine must agree. A job with whole cores is believed by itself.
    """
    sharers = [demand for demand in demands if demand.need and len(demand.members) > 1]
    votes = Counter(machine for demand in sharers for machine in demand.avoid)
    voters = Counter(machine for demand in sharers for machine in votes.keys() & demand.members.keys())
    agreed = {machine for machine, count in votes.items() if 2 * count >= voters[machine]}
    return agreed.union(*(d.avoid for d in demands if not d.anchored and not (d.need and len(d.members) > 1)))


def _handoff_s(machine: str, demand: Demand) -> float:
    return HANDOFF_S + HANDOFF_ITERATIONS * demand.iteration_s * (2 if demand.coordinator == machine else 1)


def slots_of(machines: Iterable[Machine]) -> int:
    return sum(machine.slots for machine in machines)


class Supply:
    """What the ledger offers to one pass: the cores that are up or on their way, and the machines to avoid."""

    def __init__(
        self,
        now: float,
        ledger: Ledger,
        sizes: Sizes,
        jobs: Sequence[Demand],
        slow: dict[str, bool],
        freeing: float,
        retried: Set[str],
    ):
        """`freeing` is what handoffs are about to give up. Jobs have gone back to the barred machines in `retried`."""
        self.now, self.ledger, self.freeing, self._retried = now, ledger, freeing, retried
        self.sizes, self.quota, self.quota_slots = sizes, ledger.settings.quota, sizes.quota_slots
        self.slots = sizes.smallest  # stands for "one machine" in rules of thumb
        self.up, self.draining = ledger.by_state[State.UP], ledger.by_state[State.DRAINING]
        self.drained = {id: machine for id, machine in self.draining.items() if not machine.preempted}
        self.booting = [machine for machine in ledger.by_state[State.BOOTING].values() if not machine.overdue]
        self.in_queue = sorted(ledger.by_state[State.QUEUED].values(), key=lambda machine: machine.launched_at)
        self.booting_slots = slots_of(self.booting)
        is_cloud = ledger.settings.offers is None
        asked_for = ledger.slots_by_offer(()).total() if is_cloud else sizes.slots_of_next(ledger.unanswered)
        self.coming = self.booting_slots + slots_of(self.in_queue) + asked_for
        shortest_boot_s = min(ledger.totals.boots_s, default=0.0)
        due = slots_of(machine for machine in self.booting if now - machine.launched_at >= shortest_boot_s)
        self.coming_soon = freeing + due * SOON_PART
        self.may_gain_room = freeing > 0 or len(ledger.reachable) < len(self.up)  # with no machine added
        self.obstacle = ledger.obstacle(now)

        self.barred = {machine for d in jobs for machine in d.barred if machine in self.up}
        self.slow = slow | dict.fromkeys(self.barred, True)  # true if it is to be replaced
        self.last_resort = set(self.slow).union(self.drained, *(d.suspects for d in jobs))
        self._asked_for, self._offers = sizes.untaken[: ledger.unanswered], sizes.untaken[ledger.unanswered :]
        self.small_hosts = self._find_small_hosts(jobs)
        if self.obstacle is None and self.small_hosts.are_useless(self._offers):
            self.obstacle = Cause.CAPACITY, f"no free host has {self.small_hosts.narrowest} slots"
        self.is_full = self.obstacle is not None or ledger.held >= self.quota  # no machine can be added
        if self.is_full and not (self.slow and self._has_replacement(jobs)):
            # A slow machine is better than none. But one that is of no use must go before its replacement can come.
            self.slow = dict.fromkeys(() if self.obstacle else self._barred_in_vain(jobs), True)
        self.cores = sum(machine.slots for machine in self.up.values() if not self.slow.get(machine.id))
        # In a shortage, new jobs come before growth only while every job could have its fixed size.
        wanted, promised = sum(d.cores for d in jobs), sum(d.fixed_cores for d in jobs if d.size)
        self.short = ledger.obstacle(now) is not None and wanted > self.cores + self.coming
        self.starts_first = not self.short or promised <= self.cores + self.coming
        self._lent = {d.job: lent for d in jobs if d.size and (lent := d.granted - d.reserved) > ROUNDING}
        self._lent_in_all = sum(self._lent.values())
        self._largest_loans = heapq.nlargest(2, self._lent, key=self._lent.__getitem__)

    def _find_small_hosts(self, jobs: Sequence[Demand]) -> SmallHosts:
        if self.ledger.settings.offers is None or all(demand.width == 1 for demand in jobs):
            return SmallHosts((), {}, (), 0)
        sound = {id: machine for id, machine in self.up.items() if not self.slow.get(id)}
        coming = [*self._asked_for, *(machine.slots for machine in self.booting)]
        return SmallHosts(jobs, sound, coming, self.ledger.settings.min_spare_slots)

    def rooms(self, used: Mapping[str, float]) -> Counter[int]:
        """The machines that are up or on their way, counted by the whole slots that they have beside those `used`."""
        machines = (*self.up.values(), *self.booting, *self.in_queue)
        asked_for = self._asked_for or [self.sizes.slots_of_next(1)] * self.ledger.unanswered
        return Counter([*(int(m.slots - used.get(m.id, 0.0) + ROUNDING) for m in machines), *asked_for])

    def is_too_small_for(self, workers: int, width: int) -> bool:
        """Whether these wide workers would not fit though every machine were empty, and the cloud gives no more."""
        return width > 1 and bool(self.obstacle) and pack(self._empty_rooms.copy(), width, workers) > 0

    @cached_property
    def _empty_rooms(self) -> Counter[int]:
        return self.rooms({})

    def has_only_hosts_below(self, slots: int) -> bool:
        """Whether further hosts can be had, but none with so many slots."""
        return not self.is_full and 0 < max(self._offers, default=0) < slots

    def machines_for(self, slots: float, served: Container[str]) -> int:
        """How many machines to launch for so many missing slots. It is at least one, if any would be of use."""
        count = max(self.sizes.machines_for(slots, skipping=self.ledger.unanswered), 1)
        return self.small_hosts.to_take(self._offers, count, served)

    def _has_replacement(self, jobs: Sequence[Demand]) -> bool:
        """Whether a sound machine is booting or empty, with which all jobs could do without the slow ones."""
        sound = [*self.booting, *(machine for machine in self.up.values() if machine.id not in self.slow)]
        unused = {machine.id for machine in sound}.difference(*(d.held for d in jobs))
        return bool(unused) and sum(d.cores for d in jobs) <= sum(machine.slots or self.slots for machine in sound)

    def _barred_in_vain(self, jobs: Sequence[Demand]) -> list[str]:
        """The machines that stand empty, because a job that lacks cores has barred them.

        A job with no workers tries such a machine once more rather than wait for a boot, unless an own host is free.
        """
        may_wait = (d for d in jobs if d.stage is Stage.RUNNING or self._offers or self._retried & {*d.barred})
        lacking = (d for d in may_wait if d.granted < d.cores - ROUNDING)
        used = ({*d.held, d.stage is Stage.RUNNING and d.coordinator, *d.other_coordinators} for d in jobs)
        barred = self.barred.intersection(machine for d in lacking for machine in d.barred)
        return sorted(barred and barred.difference(*used))

    def usable(self) -> list[Machine]:
        """The machines that are up and in touch, those with the most paid time left first."""
        reachable, period_s = self.ledger.reachable, self.ledger.settings.billing_s
        machines = [machine for machine in self.up.values() if machine.id in reachable]
        return sorted(machines, key=lambda machine: (self.now - machine.launched_at) % period_s)

    def avoided(self) -> dict[str, str]:
        """The machines that jobs should leave whatever it saves, each with the reason."""
        slow = {m: BARRED_REASON if m in self.barred else "that machine is slow" for m in self.slow}
        return slow | {name: machine.reason for name, machine in self.draining.items()}

    def notice_left_s(self, machine: str) -> float:
        known = self.draining.get(machine)
        if not (known and known.preempted):
            return math.inf
        return (known.ends_at or known.since + self.ledger.settings.notice_s) - self.now

    def may_await_replacement(self, machine: str, demand: Demand) -> bool:
        """Whether workers stay on a machine that the cloud wants back, since squeezing them in slows other jobs."""
        known = self.draining[machine]
        leaving_s = max(LEAVING_S, _handoff_s(machine, demand)) + LEAVING_PAUSES * demand.pause_s
        has_time = self.notice_left_s(machine) > leaving_s
        return has_time and (known.preempted or known.reason == WARNED_REASON) and bool(self.coming or not self.is_full)

    def has_time_to_go_ahead(self, machine: str, demand: Demand) -> bool:
        """Whether a coordinator can leave a preempted machine by itself, and its workers still do so afterwards."""
        return max(GIVE_UP_S, _handoff_s(machine, demand)) < self.notice_left_s(machine) < math.inf

    def is_last_chance(self, machine: str, demand: Demand) -> bool:
        """Whether a job must begin to leave a preempted machine now, even with fewer workers.

        A long run on fewer workers can cost more time than a rollback to the last save, so it takes slack.
        """
        early_s = _handoff_s(machine, demand) if demand.slack_s >= self.ledger.settings.notice_s else 0.0
        return self.notice_left_s(machine) <= max(GIVE_UP_S, early_s)

    def explain(self, tenant: Tenant, size: int, missing: float, ahead: float, free: float, what: str) -> Wait:
        """Why a job that wants `size` workers waits for `missing` cores, behind jobs that wait for `ahead` cores."""
        demand, obstacle, held, quota = tenant.demand, self.obstacle, self.ledger.held, self.quota
        numbers = f"{missing:.4g} slots {what or f'for {size} workers'}; {free:.4g} are free"
        numbers += f", {self.coming} are on their way"
        if demand.width > 1:
            numbers += f"; each worker needs {demand.width} free slots on one machine"
        if barred := [machine for machine in demand.barred if machine in self.up]:
            numbers += f"; it does not use {', '.join(barred[:3])}, where it keeps failing"
        if ahead:
            numbers += f", and jobs ahead wait for {ahead:.4g}"
        rejected = obstacle is not None and obstacle[0] is Cause.CLOUD_ERROR
        lacking = ahead + missing - free - self.freeing - (self.booting_slots if rejected else self.coming)
        share = f"its share is {tenant.cores:.4g} of the {demand.cores:.4g} slots that it wants"
        if demand.cores > self.quota_slots and not what:
            slots = size * demand.width
            cause, reason = (
                Cause.TOO_LARGE,
                f"it wants {slots} slots, and the whole quota has {self.quota_slots}",
            )
        elif not missing and obstacle and self.short:
            cause, reason = obstacle[0], f"{obstacle[1]}; {share}"
        elif not missing:
            cause = Cause.QUOTA
            reason = f"the quota of {quota} machines is in use, or reserved for jobs' fixed sizes; {share}"
        elif obstacle and (lacking > 0 or (demand.width > 1 and not self.coming and not self.freeing)):
            cause, reason = obstacle[0], f"{obstacle[1]}; it needs {numbers}"
        elif lacking > self.sizes.slots_of_next(max(0, quota - held)) or (
            held >= quota and not self.coming and not self.freeing
        ):
            cause, reason = Cause.QUOTA, f"{held} machines of a quota of {quota} are held; it needs {numbers}"
            reason += self._explain_loans(demand)
        else:
            cause, reason = Cause.BOOTING, "; ".join([f"it needs {numbers}", *self.ledger.errors.describe(self.now)])
            if self.in_queue and ahead + missing - free - self.freeing > self.booting_slots:
                cause, reason = Cause.CLOUD_QUEUE, f"machine {self.in_queue[0].id} {self.in_queue[0].reason}; {reason}"
        return Wait(demand.job, cause, size, reason)

    def _explain_loans(self, waiting: Demand) -> str:
        lent, most = self._lent, next((job for job in self._largest_loans if job != waiting.job), None)
        if most is None:
            return ""
        total = self._lent_in_all - lent.get(waiting.job, 0.0)
        return (
            f"; running jobs hold {total:.4g} slots beyond their fixed sizes ({most} has {lent[most]:.4g})"
            ", which are not taken back, so it waits for those to come free"
        )
