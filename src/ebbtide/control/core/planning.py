"""When the allocator makes a pass, and how much of its plan one batch carries out."""

import math
from collections.abc import Mapping

from ebbtide.control.core.hearing import Hearing
from ebbtide.control.core.job import Job
from ebbtide.control.core.machines import Machines
from ebbtide.control.core.outbox import Outbox
from ebbtide.pool.allocator import Allocator
from ebbtide.pool.plan import Grant, Wait
from ebbtide.work import Work, each

_SEATS_A_PASS = 8000  # no report is read while they are granted and ordered
_SEATS_A_JOB = 4  # with many jobs a pass is dear in itself, and must get more done
_BEHIND_PACE_S = 3.0  # between passes while reports or callers queue, since grants add to both


class Planner:
    def __init__(
        self, jobs: Mapping[str, Job], machines: Machines, outbox: Outbox, hearing: Hearing, speed: float, tick_s: float
    ) -> None:
        self.passes = 0
        self.pace_s = 0.0  # the least time between passes that no recovery waits for
        self.stirred = True  # something has changed that the allocator should hear of soon
        self.urgent = True  # a recovery waits
        self._jobs = jobs
        self._machines = machines
        self._outbox = outbox
        self._hearing = hearing
        self._speed = speed
        self._idle_every_s = 1 / speed - tick_s / 2
        self._allocator = Allocator()
        self._planned_at = 0.0
        self._owed = True

    def is_due(self, now: float) -> bool:
        """A pass that has to wait is made at a later tick."""
        self._owed, self.stirred = self._owed or self.stirred, False
        if self._hearing.settling(now):
            return False
        every_s = _BEHIND_PACE_S if self._hearing.is_behind(now) else 0.0 if self._owed else self._idle_every_s
        return self.urgent or now - self._planned_at >= max(every_s, self.pace_s)

    def plan(self, now: float) -> Work[None]:
        self._planned_at, self._owed, self.urgent = now, False, False
        self.passes += 1
        ledger, at = self._machines.ledger, now * self._speed
        # Not contained, since a pass that overlooked one job's seats would give their slots away.
        demands = yield from each(lambda job: job.demand(now), self._jobs.values())
        plan = yield from self._allocator.planning(at, ledger, list(filter(None, demands)))
        cuts = {name: claim for name, claim in plan.claims.items() if self._is_cut(name, claim)}
        yield from self._set_claims(now, cuts)
        for grant in plan.grants:  # a job that begins to share frees whole cores, which an earlier grant may take
            job = self._jobs[grant.job]
            if grant.claim is not None and job.seating.record.claim is None and job.size:
                job.seating.set_claim(now, float(job.size))
        if plan.grants or plan.claims:
            self._outbox.seal()  # or a commit cut short could record a core's new holder and not its freeing
        # A claim may have been raised into cores that a grant frees, so it waits if any grant has to.
        if (yield from self._grant(now, plan.grants)):
            yield from self._set_claims(now, {name: claim for name, claim in plan.claims.items() if name not in cuts})
        waits: dict[str, Wait] = {wait.job: wait for wait in reversed(plan.waits)}
        for job in self._jobs.values():
            wait = job.sizing.wait = waits.get(job.id)
            if wait is not None:
                job.diary.decide(now, f"wait: {wait.cause.value}", wait.reason)
                yield
        self._machines.carry_out(now, plan)
        self._machines.stirred = True

    def _is_cut(self, name: str, claim: float | None) -> bool:
        return claim is not None and claim < (self._jobs[name].seating.record.claim or math.inf)

    def _set_claims(self, now: float, claims: dict[str, float | None]) -> Work[None]:
        for name, claim in claims.items():
            with self._outbox.containing(f"job {name}"):
                self._jobs[name].set_claim(now, claim)
            yield

    def _grant(self, now: float, grants: list[Grant]) -> Work[bool]:
        """As far down the ranks as one batch allows. Returns whether that was all; the rest are offered again."""
        seats_left = max(_SEATS_A_PASS, _SEATS_A_JOB * len(self._jobs))
        for grant in grants:
            job = self._jobs[grant.job]
            if seats_left <= 0 and job.record.state != "recovering":
                self._owed = True
                continue
            seats_left -= grant.size
            with self._outbox.containing(f"job {job.id}"):
                job.grant(now, grant)
            yield
        return not self._owed
