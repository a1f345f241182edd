"""When the allocator makes a pass, which jobs it sees, and how its plan is carried out."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from contextlib import AbstractContextManager

from msgspec import structs

from ebbtide.base.work import Work, each
from ebbtide.control.core.failure_detector import SWAMPED_PACE_S, FailureDetector
from ebbtide.control.core.job import Job
from ebbtide.control.core.job_events import allocation
from ebbtide.control.core.keepers import Keepers
from ebbtide.control.core.machines import Machines
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.queue_order import RecentUse, awaits_cores, in_order, tell_places, turn_of
from ebbtide.control.core.users import Users
from ebbtide.scheduler.admit import beyond_owner_quota
from ebbtide.scheduler.allocator import Allocator
from ebbtide.scheduler.ledger_records import State
from ebbtide.scheduler.plan import Cause, Demand, Plan, Wait

_HOSTS_ARE_THE_QUOTA = "the quota counts only usable hosts, which `ebbtide hosts` lists"
_LOOKAHEAD = 400  # queued jobs that a pass sees, beyond those that the last pass admitted
_DEEP = 1000  # with more jobs out of a pass's sight, the whole queue is put in order apart from passes,
_DEEP_PACE_S = 5.0  # and only this often, or when the jobs in sight have all been admitted
_PLANNING_SHARE = 0.1  # of one core, for passes that no recovery waits for
_STRAINED_SHARE = 0.25  # if passes would otherwise come less often than once a second
_HURRIED_SHARE = 0.4  # while jobs on machines that must be emptied wait for their turn
_BEHIND_PACE_S = 3.0  # between passes while reports or callers queue, since grants add to both
_JUST_BOOTED_S = 5.0  # a job that has waited for a machine starts within this long of its coming up


class Planner:
    """Gives the allocator every job's demand, and passes its plan on to the jobs and the ledger."""

    def __init__(
        self,
        jobs: Mapping[str, Job],
        machines: Machines,
        keepers: Keepers,
        users: Users,
        use: RecentUse,
        outbox: Outbox,
        detector: FailureDetector,
        speed: float,
        tick_s: float,
        changing: Callable[[float, Job], AbstractContextManager[None]],
    ) -> None:
        """`changing` surrounds a change to a job that the rest of the core must follow."""
        self.passes = 0
        self.pending = True  # a pass has been requested since the last step
        self._is_urgent = True  # a recovery waits for the next pass
        self._pace_s = 0.0  # the least time between passes that are not urgent
        self._jobs = jobs
        self._machines = machines
        self._keepers = keepers
        self._users = users
        self._use = use
        self._changing = changing
        self._outbox = outbox
        self._detector = detector
        self._speed = speed
        self._idle_every_s = 1 / speed - tick_s / 2
        self._allocator = Allocator()
        self._planned_at = detector.began_at  # of the last pass that was not only for recoveries
        self._owed = True  # a requested pass has yet to be made
        self._is_hurried = False
        self._queue_depth = _LOOKAHEAD
        self._front: list[Job] | None = None  # the jobs that passes see, if those are not all
        self._ordered: list[Job] = []  # those of them that held or wanted cores when they were chosen
        self._unexplained: list[Job] = []  # out of sight, and yet to be told why they wait
        self._has_unseen = self._is_deep = False
        self._order_at = 0.0

    def front(self) -> Iterable[Job]:
        """The unfinished jobs, less those deep in the queue, which have no tasks and nothing to do."""
        return self._jobs.values() if self._front is None else (job for job in self._front if not job.ended)

    def request_pass(self, urgent: bool = False) -> None:
        self.pending = True
        self._is_urgent |= urgent

    def set_pass_time(self, cpu_s: float) -> None:
        """The driver, which has the clock, says what the last pass cost. Costly passes are made less often."""
        self._pace_s = min(cpu_s / _PLANNING_SHARE, max(1.0, cpu_s / _STRAINED_SHARE))
        if self._is_hurried:
            self._pace_s = cpu_s / _HURRIED_SHARE

    def stepping(self, now: float) -> Work[None]:
        """Makes a pass if one is due. A pass that has to wait is made at a later tick."""
        self._owed, self.pending = self._owed or self.pending, False
        if self._detector.settling(now):
            return
        is_swamped = self._detector.is_swamped(now)
        if self._is_deep and now >= self._order_at and not (self._is_urgent or is_swamped):
            yield from self._order_queue(now)
            return
        every_s = _BEHIND_PACE_S if self._detector.is_behind(now) else 0.0 if self._owed else self._idle_every_s
        is_put_off = is_swamped and now - self._planned_at < SWAMPED_PACE_S
        if is_put_off and not self._machines.ledger.by_state[State.DRAINING]:
            if self._is_urgent and (self.passes or any(job.record.state == "recovering" for job in self.front())):
                yield from self.plan(now, only_recoveries=True)
        elif self._is_urgent or now - self._planned_at >= max(every_s, self._pace_s):
            self._planned_at, self._owed = now, False
            yield from self.plan(now)

    def _order_queue(self, now: float) -> Work[list[Job]]:
        """Gives each queued job its place, and chooses the jobs that passes see. Returns those in their order."""
        self._use.update(now, self.front())
        order = yield from in_order(self._jobs.values(), self._use.cores)
        queued = [job for job in order if job.record.state == "queued"]
        yield from tell_places(queued, self._use.cores)
        oldest_at = math.inf  # of the submissions that wait ahead
        for job in order:
            if awaits_cores(job):
                oldest_at = min(oldest_at, job.submitted.submitted_at)
            elif job.record.backfill and oldest_at > (job.record.term_began_at or now):
                allocation.end_backfill(job)
        held = yield from self._hold_for_owners(now, queued)
        unseen = [job for job in queued if job not in held][self._queue_depth :]
        hidden = held.union(unseen)
        self._has_unseen, self._unexplained = bool(unseen), list(filter(_lacks_reason, unseen))
        self._front = [job for job in self._jobs.values() if job not in hidden] if hidden else None
        self._is_deep, self._order_at = len(hidden) > _DEEP, now + _DEEP_PACE_S
        self._ordered = [job for job in order if job not in hidden]
        return self._ordered

    def plan(self, now: float, only_recoveries: bool = False) -> Work[None]:
        self._is_urgent = False
        self.passes += 1
        plan = None
        if self._is_deep:
            self._use.update(now, self.front())
            order = yield from in_order((job for job in self._ordered if not job.ended), self._use.cores)
        else:
            order = yield from self._order_queue(now)
        places = {job: place for place, job in enumerate(order)}
        seen = [job for job in self.front() if job in places or not self._is_deep]
        waiting = sum(job.record.state == "queued" for job in order)
        # One job's error stops the whole pass, since a pass that overlooked a job's tasks would give their slots away.
        with self._outbox.containing("the allocator"):
            demands = yield from each(lambda job: self._demand(now, job, places), seen)
            ledger, at, times = self._machines.ledger, now * self._speed, dict(self._machines.times)
            plan = yield from self._allocator.planning(at, ledger, list(filter(None, demands)), only_recoveries, times)
        if plan is not None:
            blocked = sum(wait.cause is Cause.ADMISSION for wait in plan.waits)
            self._queue_depth = waiting - blocked + _LOOKAHEAD
            self._is_hurried = plan.is_urgent
            self._owed |= plan.is_urgent
            if self._has_unseen and not blocked:
                self._owed, self._order_at = True, now
            unlike = plan.release if any(wait.cause is Cause.ARITHMETIC for wait in plan.waits) else ()
            barred = (machine for d in demands if d for machine in d.barred if machine in ledger.reachable)
            self._machines.pass_over(now, [*barred, *unlike])
            yield from self._carry_out(now, plan, seen)
            while blocked and self._unexplained and not only_recoveries:
                reason = f"the quota is reserved, and it is behind over {blocked - 1} waiting jobs"
                if (job := self._unexplained.pop()).record.state == "queued":
                    allocation.set_wait(job, now, Wait(job.id, Cause.ADMISSION, job.record.limits.workers, reason))
                yield

    def _demand(self, now: float, job: Job, places: Mapping[Job, int]) -> Demand | None:
        if demand := allocation.demand(job, now):
            demand.owner_quota = self._users.quota(job.owner)
            demand.turn = turn_of(now, job, places[job])
            demand.busy |= self._keepers.awaits_holder(job)
        return demand

    def _hold_for_owners(self, now: float, queued: list[Job]) -> Work[set[Job]]:
        """The queued jobs that their owners' quotas could not admit even if nothing ran. Each is told so.

        The pass leaves them out, so one owner's long queue neither slows it nor hides the jobs behind that queue.
        """
        held, ahead = set(), Counter[str]()
        for job in queued:
            if (quota := self._users.quota(job.owner)) is None:
                continue
            need, last = job.fixed_cores, job.sizing.wait
            if need > quota.cores:
                wait = beyond_owner_quota(job.id, need, quota)
            elif ahead[job.owner] >= quota.cores:
                wait = Wait(job.id, Cause.OWNER_ADMISSION, need, f"jobs ahead of it wait for all of {quota}")
            else:
                is_passed_over = (last and last.refused) or job.room.wait or job.work.owes_search
                ahead[job.owner] += 0 if is_passed_over else need
                continue
            held.add(job)
            if wait != last:
                allocation.set_wait(job, now, wait)
            yield
        return held

    def _carry_out(self, now: float, plan: Plan, seen: list[Job]) -> Work[None]:
        # A job that begins to share frees whole cores, which a grant to another job may take.
        needs = plan.needs | {grant.job: grant.need for grant in plan.grants if self._jobs[grant.job].size}
        lending = {name: need for name, need in needs.items() if need and not self._jobs[name].tasks.record.need}
        yield from self._set_needs(now, lending)
        if plan.grants or plan.needs:
            self._outbox.seal()  # or a commit cut short could record a core's new holder and not its freeing
        for grant in plan.grants:
            job = self._jobs[grant.job]
            with self._outbox.containing(f"job {job.id}"), job.transaction(now):
                if job.record.launched_at is None:
                    new_since, known = (now - _JUST_BOOTED_S) * job.context.speed, self._machines.ledger.machines
                    job.record.found_machines_up = all(known[m].since < new_since for m in grant.workers if m in known)
                allocation.grant(job, now, grant, plan.backfilled.get(job.id))
            yield
        for name, other in plan.preempted.items():
            with self._changing(now, self._jobs[name]):
                allocation.preempt(self._jobs[name], now, other)
            yield
        yield from self._set_needs(now, {name: need for name, need in plan.needs.items() if name not in lending})
        for name, load in plan.loads.items():
            self._jobs[name].sizing.machines_load = load
        waits: dict[str, Wait] = {wait.job: wait for wait in reversed(plan.waits)}
        for wait in list(waits.values()) if self._machines.hosts else ():
            if wait.cause in (Cause.TOO_LARGE, Cause.ADMISSION, Cause.QUOTA):
                waits[wait.job] = structs.replace(wait, reason=f"{wait.reason}; {_HOSTS_ARE_THE_QUOTA}")
        for job in seen:
            allocation.set_wait(job, now, waits.get(job.id))
            if job.sizing.yields != (job.id in plan.yielding):
                job.sizing.yields = job.id in plan.yielding
                self._outbox.resend_directives([job.id])
            if job.id in waits:
                yield
        self._keepers.spare_holders(now, plan)
        for job in seen:
            if holder := self._keepers.saver_for(job):
                plan.release.pop(holder, None)
                with self._changing(now, job):
                    allocation.save_copy(job, now, holder)
        self._machines.carry_out(now, plan)

    def _set_needs(self, now: float, needs: Mapping[str, float | None]) -> Work[None]:
        for name, need in needs.items():
            with self._jobs[name].copied(now):
                allocation.set_need(self._jobs[name], now, need)
            yield


def _lacks_reason(job: Job) -> bool:
    """For a job that no pass sees, and that its owner's quota does not hold, or holds no longer."""
    return job.sizing.wait is None or job.sizing.wait.cause not in (Cause.ADMISSION, Cause.TOO_LARGE)
