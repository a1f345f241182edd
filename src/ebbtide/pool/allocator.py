"""The allocator: one pass decides for every job which slots it gets, and how many machines come and go.

In order of rank: recoveries; workers on machines that are draining; new jobs, as far as machines on their way would
not start them in time; growth, least slack first; the other new jobs; then moves that empty or dodge a machine.
A job that cannot be served keeps the free slots from those behind it, so that small requests cannot starve it.
A job sees only the free slots of machines with its own arithmetic; `matching` says which that is.
"""

import bisect
import functools
import math
from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec

from ebbtide.arithmetic.fingerprint import Fingerprint
from ebbtide.pool.fleet import LEAST_STEP, Departures, Handoffs, SlowMachines, spare_slots, spares_a_machine
from ebbtide.pool.ledger import Ledger
from ebbtide.pool.machines import State
from ebbtide.pool.matching import Matching
from ebbtide.pool.placement import FreeSlots, give_up
from ebbtide.pool.plan import Cause, Demand, Grant, Plan, Stage, Wait
from ebbtide.pool.shares import within_capacity, within_quota
from ebbtide.work import Work, finish

START_LEAD_S = 8.0  # a new job counts on machines launched up to this long after its submission
STUCK_S = 60.0  # slots that a handoff has not freed in this long are no longer counted on
WORTH_A_MACHINE = 0.75  # growth that a job can do without must fill more than this part of a new machine
LAST_CALL_S = 30.0  # before a preemption, workers that have nowhere to go are given up
SOON_PART = 0.15  # of the machines old enough to be up, about this part comes within a few seconds


class Allocator:
    """It remembers only what steadies its choices, so a new one may take over at any pass."""

    def __init__(self) -> None:
        self.slow = SlowMachines()
        self.departures = Departures()
        self.handoffs = Handoffs()
        self.matching = Matching()
        self.planned_at = math.inf

    def plan(self, now: float, ledger: Ledger, demands: Sequence[Demand]) -> Plan:
        return finish(self.planning(now, ledger, demands))

    def planning(self, now: float, ledger: Ledger, demands: Sequence[Demand]) -> Work[Plan]:
        """`plan`, in slices. Nothing that it reads may change between them."""
        plan = yield from _Pass(self, now, ledger, demands).run()
        self.planned_at = now
        return plan


class _Pass:
    def __init__(self, memory: Allocator, now: float, ledger: Ledger, demands: Sequence[Demand]) -> None:
        self.memory, self.now, self.ledger, self.settings = memory, now, ledger, ledger.settings
        self.slots = self.settings.slots_per_machine
        self.up, self.draining = ledger.by_state[State.UP], ledger.by_state[State.DRAINING]
        self.match = memory.matching.match(now, ledger, demands)
        self.jobs = self.match.jobs
        self.plan = Plan(waits=self.match.waits, spare_slots=spare_slots(self.jobs, self.settings))

        self.used: dict[str, int] = {}  # a machine with only a coordinator is here too, with 0
        self.size: dict[str, int] = {}
        self.freeing = self.stuck = 0  # slots held beyond what their jobs want
        self._count_seats(demands)
        sizes = [self.size[d.job] for d in self.jobs]
        allowed = within_quota(self.jobs, sizes, self.settings.quota, self.slots)
        self.allowed = {d.job: size for d, size in zip(self.jobs, allowed, strict=True)}

        self.slow = memory.slow.update(now, self.jobs, self.up)
        self.slow |= {d.barred: True for d in self.jobs if d.barred is not None and d.barred in self.up}
        self.last_resort = set(self.slow).union(*(d.suspects for d in self.jobs))
        self.obstacle = ledger.obstacle(now)
        if self.obstacle or ledger.held >= self.settings.quota:
            self.slow = {}  # a slow slot is better than none
        self.booting = [m for m in ledger.by_state[State.BOOTING].values() if not m.overdue]
        self.coming = (len(self.booting) + ledger.unanswered) * self.slots
        self.supply = sum(m.slots for m in self.up.values())
        for machine, replace in self.slow.items():
            self.supply -= self.up[machine].slots - (0 if replace else self.used.get(machine, 0))
        self.wanted = sum(allowed) + self.stuck - self.match.hopeless
        self.trimmed: list[Wait] = []
        if not self.obstacle:
            self._spare_a_machine()
        idle = self.match.idle if self.match.mixed else self.supply - self.wanted
        surplus = (idle - self.plan.spare_slots) // self.slots
        memory.departures.update(now, ledger, surplus, self.used, self.jobs, memory.handoffs, self.match.needed)
        self.closed = {*self.draining, *self.slow, *memory.departures.chosen}

        self.short = self.obstacle is not None and self.wanted > self.supply + self.coming
        self.fair = self.allowed
        if self.short:
            coming = len(self.booting) * self.slots
            fair = within_capacity(self.jobs, sizes, allowed, self.supply + coming)
            self.fair = {d.job: size for d, size in zip(self.jobs, fair, strict=True)}
        self.queued = 0  # slots that jobs ahead in this pass wait for
        self.gathered: Counter[Fingerprint] = Counter()  # free slots that are kept for them
        self.granted: set[str] = set()

    def _count_seats(self, demands: Sequence[Demand]) -> None:
        used, handoffs = self.used, self.memory.handoffs
        handoffs.update(self.now, demands)
        for demand in demands:
            held = 0
            for machine, count in demand.held.items():
                used[machine] = used.get(machine, 0) + count
                held += count
            if demand.coordinator is not None and demand.stage is Stage.RUNNING:
                used.setdefault(demand.coordinator, 0)
            for machine in demand.pinned:
                used.setdefault(machine, 0)
            running = demand.stage is Stage.RUNNING
            # While a growth is in flight, its newcomers are as good as members.
            members = sum(demand.members.values()) if running else 0
            self.size[demand.job] = max(members, min(held, demand.size)) if demand.busy else members
            if held <= demand.size:
                continue
            if self.now - handoffs.busy_since.get(demand.job, self.now) <= STUCK_S:
                self.freeing += held - demand.size
            else:
                self.stuck += max(0, sum(count for m, count in demand.held.items() if m in self.up) - demand.size)

    def _spare_a_machine(self) -> None:
        """Trims a growth whose last few slots would take a machine of their own."""
        odd = max(self._missing(), 0) % self.slots
        if 0 < odd <= WORTH_A_MACHINE * self.slots and (found := spares_a_machine(self.jobs, self.size, odd)):
            demand, size = found
            if self.allowed[demand.job] == demand.size:
                self.jobs[self.jobs.index(demand)] = msgspec.structs.replace(demand, size=size)
                self.allowed[demand.job] = size
                self.wanted -= demand.size - size
                reason = f"{size} workers keep it on time; {demand.size} would take a machine for {odd} of its slots"
                self.trimmed = [Wait(demand.job, Cause.NO_SAVING, demand.size, reason)]

    def run(self) -> Work[Plan]:
        yield
        ready = [d for d in self.jobs if not d.busy and d.size]
        recovering = [d for d in ready if d.stage is Stage.RECOVERING]
        new = [d for d in ready if d.stage is Stage.NEW]
        closed, size = self.closed, self.size
        running = [
            d
            for d in ready
            if d.stage is Stage.RUNNING
            and (d.size != size[d.job] or d.coordinator in closed or not closed.isdisjoint(d.members))
        ]
        if recovering:
            self._recover(sorted(recovering, key=_by_slack))
        if new or running:
            self.free = self._free_slots(closed)
            yield
            yield from self._serve(new, sorted(running, key=_by_slack))
        self.plan.waits += self.trimmed
        self._release()
        self._launch()
        return self.plan

    def _free_slots(self, closed: set[str]) -> dict[Fingerprint, FreeSlots]:
        used, reachable = self.used, self.ledger.reachable
        spacious = [
            m for m in self.up.values() if used.get(m.id, 0) < m.slots and m.id in reachable and m.id not in closed
        ]
        sizes: dict[Fingerprint, dict[str, int]] = defaultdict(dict)
        for machine in sorted(spacious, key=lambda m: -self.ledger.paid_s(self.now, m)):
            sizes[machine.arithmetic][machine.id] = machine.slots
        return {kind: FreeSlots(sizes[kind], used, self.last_resort) for kind in {d.arithmetic for d in self.jobs}}

    def _available(self, demand: Demand, even_barred: bool = False) -> int:
        free = self.free[demand.arithmetic]
        barred = 0 if even_barred or demand.barred is None else free.free.get(demand.barred, 0)
        return max(0, free.total - barred - self.gathered[demand.arithmetic])

    def _take(self, demand: Demand, count: int, workers: dict[str, int]) -> None:
        self.free[demand.arithmetic].take(count, workers, demand.barred)

    def _recover(self, demands: list[Demand]) -> None:
        """First the least that each needs to run, so that no job waits while another has more than that."""
        self.free = self._free_slots(set())
        workers: dict[str, dict[str, int]] = {}
        for demand in demands:
            free = self.free[demand.arithmetic]
            if sum(free.claimable(demand.members).values()) >= _least(demand):
                workers[demand.job] = free.claim(demand.members, _least(demand))
        for demand in demands:
            if demand.job in workers:
                continue
            # A barred machine that cannot be replaced is better than none.
            if (least := _least(demand)) <= self._available(demand, even_barred=demand.barred not in self.slow):
                got = workers[demand.job] = self.free[demand.arithmetic].claim(demand.members, least)
                self._take(demand, least - sum(got.values()), got)
            else:
                self._wait(demand, least, least, gather=least)
        served = [d for d in demands if d.job in workers]
        for elsewhere in (False, True):
            for demand in served:
                got = workers[demand.job]
                available = self._available(demand, even_barred=demand.barred in got)
                more = min(max(self.fair[demand.job] - sum(got.values()), 0), available)
                if elsewhere:
                    self._take(demand, more, got)
                    continue
                rest = {m: count - got.get(m, 0) for m, count in demand.members.items()}
                for machine, count in self.free[demand.arithmetic].claim(rest, more).items():
                    got[machine] = got.get(machine, 0) + count
        for demand in served:
            size = sum(workers[demand.job].values())
            self._grant(demand, workers[demand.job], f"recovers on {size} of the {demand.size} workers that it wants")

    def _serve(self, new: list[Demand], running: list[Demand]) -> Work[None]:
        needs = sum(d.size for d in new) + sum(max(0, d.size - self.size[d.job]) for d in running)
        unclaimed = sum(free.total for free in self.free.values()) - self.gathered.total()
        ample = needs + self.plan.spare_slots <= unclaimed and self.closed.isdisjoint(self.used)
        for demand in running:
            size, allowed = self.size[demand.job], self.allowed[demand.job]
            if allowed < size and demand.thrifty and ample:
                reason = (
                    f"it keeps {size} workers and gains slack: giving up {size - allowed} would free no machine yet"
                )
                self.plan.waits.append(Wait(demand.job, Cause.NO_SAVING, demand.size, reason))
            elif allowed < size or self._stranded(demand):
                self._reshape(demand, min(allowed, size))
                yield

        promised = sum(d.limits.workers for d in self.jobs if d.size)
        starts_first = not self.short or promised <= self.supply + self.coming
        later = self._start_urgent(new) if starts_first else new
        for demand in running:
            if demand.size > self.size[demand.job]:
                self._grow(demand)
                yield
        for demand in later:
            if demand.size <= self._available(demand):
                self._start(demand)
            else:
                self._wait(demand, demand.size, demand.size, gather=0 if starts_first else demand.size)
            yield
        for demand in running:
            if demand.job not in self.granted:
                self._reshape(demand, self.size[demand.job])
                yield

    def _start_urgent(self, new: list[Demand]) -> list[Demand]:
        """Starts, or gathers for, the jobs that machines on their way would not start in time. Returns the rest."""
        launches = sorted(m.launched_at for m in self.booting) if new else []
        later, counted_on = [], 0
        for demand in new:
            due_at = demand.submitted_at + START_LEAD_S
            in_time = max(0, bisect.bisect_right(launches, due_at) * self.slots - counted_on)
            if self.now < due_at or in_time >= demand.size:
                later.append(demand)
                counted_on += demand.size
            elif demand.size <= self._available(demand):
                self._start(demand)
            else:
                self._wait(demand, demand.size, demand.size, gather=demand.size - in_time)
                counted_on += in_time
        return later

    def _start(self, demand: Demand) -> None:
        workers: dict[str, int] = {}
        self._take(demand, demand.size, workers)
        self._grant(demand, workers, f"starts with {demand.size} workers: {demand.reason}")

    def _grow(self, demand: Demand) -> None:
        size, allowed = self.size[demand.job], self.allowed[demand.job]
        step = size + math.ceil(size * LEAST_STEP)
        if demand.exact:
            useful = [demand.size] if allowed == demand.size else []
        else:
            parts = demand.sizes or range(step, allowed + 1)
            useful = sorted({part for part in parts if step <= part <= allowed} | ({allowed} & {demand.size}))
            if not useful and allowed >= step:
                useful = [allowed]
        if self.fair[demand.job] <= size and not demand.exact:
            useful = []
        if not useful:
            self._wait(demand, demand.size, 0, gather=0)
            return
        goal = useful[min(bisect.bisect_left(useful, self.fair[demand.job]), len(useful) - 1)]
        fits = [part for part in useful if part <= min(goal, size + self._available(demand))]
        got = size
        if demand.job not in self.granted and fits and (fits[-1] == goal or self._worth_a_step(size, fits[-1], goal)):
            got = fits[-1]
            self._reshape(demand, got)
        if got < demand.size:
            self._wait(demand, demand.size, goal - got, gather=goal - got)

    def _worth_a_step(self, size: int, part: int, goal: int) -> bool:
        """Whether to grow part of the way now, at the price of a second move."""
        return goal - part > self._slots_soon and part - size >= max(size * LEAST_STEP, (goal - size) / 3)

    @functools.cached_property
    def _slots_soon(self) -> float:
        shortest_s = min(self.ledger.totals.boots_s, default=0.0)
        ripe = sum(self.now - m.launched_at >= shortest_s for m in self.booting)
        return self.freeing + ripe * self.slots * SOON_PART

    def _stranded(self, demand: Demand) -> bool:
        return demand.coordinator in self.draining or not self.draining.keys().isdisjoint(demand.members)

    def _reshape(self, demand: Demand, size: int) -> None:
        """Grants `size` workers, and in the same handoff leaves whichever closed machines there is room to leave."""
        before, workers = self.size[demand.job], dict(demand.members)
        reasons = []
        if size < before:
            give_up(workers, before - size, self.closed, self.used)
        elif size > before:
            self._take(demand, size - before, workers)
        if size != before:
            part = "" if size == demand.size else f" (of the {demand.size} that it wants)"
            reasons.append(f"{before} -> {size} workers{part}: {demand.reason}")
        closed = self._closed_to(demand)
        for machine in sorted(closed.intersection(workers), key=lambda m: (m not in self.draining, m)):
            count = workers[machine]
            if count <= self._available(demand):
                del workers[machine]
                self._take(demand, count, workers)
                reasons.append(f"it moves {count} of its workers off {machine}: {self._why_closed(machine)}")
            elif self._last_call(machine) and size - count + self._available(demand) >= demand.limits.min_workers:
                moved = self._available(demand)
                del workers[machine]
                self._take(demand, moved, workers)
                size -= count - moved
                reasons.append(f"it gives up {count - moved} of its workers: {machine} is preempted, with no slot free")
            elif machine in self.draining:
                self._wait(demand, size, count, gather=count, what=f"to leave {machine}")
        if reasons and self.supply >= self.wanted and not (self.gathered.total() or demand.exact or demand.anchored):
            self.free[demand.arithmetic].tidy(workers)
        coordinator = self._coordinator(demand, workers)
        # Alone, it moves only from where no worker must still follow: the job would be busy when their slots come.
        if not reasons and demand.coordinator not in (coordinator, *workers) and demand.coordinator is not None:
            reasons.append(f"its coordinator leaves {demand.coordinator}: {self._why_closed(demand.coordinator)}")
        if reasons:
            self._grant(demand, workers, "; ".join(reasons))

    def _closed_to(self, demand: Demand) -> set[str]:
        return set(self.draining) if demand.anchored else self.closed

    def _last_call(self, machine: str) -> bool:
        known = self.draining.get(machine)
        return bool(known and known.preempted and self.now - known.since >= self.settings.notice_s - LAST_CALL_S)

    def _why_closed(self, machine: str) -> str:
        if machine in self.draining:
            return self.draining[machine].reason
        if machine in self.slow:
            return "a job keeps failing there" if any(d.barred == machine for d in self.jobs) else "it is slow"
        if machine not in self.closed:
            return "no worker of the job is left there"
        return f"{self.supply - self.wanted} slots are idle, so it can be released"

    def _coordinator(self, demand: Demand, workers: dict[str, int]) -> str:
        """It stays among the job's workers: elsewhere it would be one more machine that the job can lose."""
        present = demand.coordinator if demand.stage is Stage.RUNNING else None
        if present in workers and present not in self._closed_to(demand):
            return present
        reachable = self.ledger.reachable
        best = max(workers, key=lambda m: (m in reachable and m not in self.closed, workers[m]))
        return best if present is None or (best in reachable and best not in self.closed) else present

    def _grant(self, demand: Demand, workers: dict[str, int], reason: str) -> None:
        coordinator = self._coordinator(demand, workers)
        self.plan.grants.append(Grant(demand.job, workers, coordinator, reason, demand.arithmetic))
        self.granted.add(demand.job)
        kept = demand.members if demand.stage is Stage.RUNNING else {}
        for machine, count in workers.items():
            self.used[machine] = self.used.get(machine, 0) + max(0, count - kept.get(machine, 0))

    def _wait(self, demand: Demand, size: int, missing: int, gather: int, what: str = "") -> None:
        quota, held = self.settings.quota, self.ledger.held
        self.queued += missing
        free = self.free[demand.arithmetic].total
        numbers = f"{missing} slots {what or f'for {size} workers'}; {free} are free, {self.coming} are on their way"
        if demand.barred in self.up:
            numbers += f"; it does not use {demand.barred}, where it keeps failing"
        if ahead := self.queued - missing:
            numbers += f", and jobs ahead wait for {ahead}"
        rejected = self.obstacle is not None and self.obstacle[0] is Cause.CLOUD_ERROR
        expected = free + self.freeing + (len(self.booting) * self.slots if rejected else self.coming)
        if size > quota * self.slots:
            cause, reason = Cause.TOO_LARGE, f"it wants {size} slots, and the whole quota has {quota * self.slots}"
        elif not missing and self.obstacle and self.short:
            cause = self.obstacle[0]
            reason = f"{self.obstacle[1]}; its even share is {self.fair[demand.job]} of the {size} that it wants"
        elif not missing:
            cause = Cause.QUOTA
            reason = (
                f"the quota of {quota} machines is promised to jobs' fixed sizes or shared out;"
                f" its share is {self.allowed[demand.job]} of the {size} that it wants"
            )
        elif self.queued > expected and self.obstacle:
            cause, reason = self.obstacle[0], f"{self.obstacle[1]}; it needs {numbers}"
        elif self.queued > expected + max(0, quota - held) * self.slots:
            cause, reason = Cause.QUOTA, f"{held} machines of a quota of {quota} are held; it needs {numbers}"
        else:
            cause, reason = Cause.BOOTING, "; ".join([f"it needs {numbers}", *self.ledger.errors.describe(self.now)])
        self.gathered[demand.arithmetic] += gather
        self.plan.waits.append(Wait(demand.job, cause, size, reason))

    def _release(self) -> None:
        release, used, ledger = self.plan.release, self.used, self.ledger
        # If passes come seldom, the next may be too late.
        margin_s = self.settings.release_margin_s + max(0.0, self.now - self.memory.planned_at - 1.0)
        for machine in sorted(self.closed.difference(used).intersection(ledger.reachable)):
            known = ledger.machines[machine]
            if machine in self.draining:
                release[machine] = f"drained: {known.reason}"
            elif (paid_s := ledger.paid_s(self.now, known)) <= margin_s:
                release[machine] = f"empty, with {paid_s:.0f} s paid for: {self._why_closed(machine)}"
        leaving = sum(self.up[m].slots for m in self.memory.departures.chosen)
        surplus = self.supply - leaving + self.coming - self.wanted - self.plan.spare_slots
        if self.match.mixed:
            surplus = min(surplus, self.coming - self.match.missing)
        # While a job waits, any of the machines on their way may be the first to come.
        for booting in self.booting if not self.queued else ():
            if surplus >= self.slots and ledger.paid_s(self.now, booting) <= margin_s:
                release[booting.id] = f"still booting, and no longer needed: {surplus} slots would be idle"
                surplus -= self.slots

    @property
    def _spare_to_buy(self) -> int:
        """Half a machine is bought for nobody's sake but the operator's floor."""
        return max(self.settings.min_spare_slots, self.plan.spare_slots - self.slots // 2)

    def _missing(self) -> int:
        missing = self.wanted + self._spare_to_buy - self.supply
        return (max(missing, self.match.missing) if self.match.mixed else missing) - self.coming

    def _launch(self) -> None:
        spare = self._spare_to_buy
        missing = self._missing()
        self.plan.too_many_coming = self.coming > 0 and missing <= -self.slots
        if missing > 0:
            self.plan.launch = min(math.ceil(missing / self.slots), self.ledger.room(self.now))
            self.plan.launch_reason = (
                f"jobs want {self.wanted} slots and {spare} spare; {self.supply} are up and {self.coming} on their way"
            )
            if self.match.missing:
                self.plan.launch_reason += f"; {self.match.missing} more of the right arithmetic are needed"


def _by_slack(demand: Demand) -> tuple[float, float]:
    return demand.slack_s, demand.submitted_at


def _least(demand: Demand) -> int:
    return min(demand.limits.min_workers, demand.size)
