"""Computes the priority of a job's workers for shared cores.

A job's claim is the number of cores that it is guaranteed. It is eligible while it has used no more than that.
"""

from msgspec import structs

from ebbtide.autoscale.priority import ClaimClock, Priority
from ebbtide.model.performance import PerformanceModel
from ebbtide.model.reference import with_reference
from ebbtide.protocol.control import Directive
from ebbtide.protocol.peer import Go
from ebbtide.runtime.coordinator.rounds import Round


class JobClaim:
    """Charges a job's use of cores against its claim.

    Arguments and results are in real seconds. The `ClaimClock` runs in policy seconds, `speed` to a real one.
    """

    def __init__(self, speed: float, eligible_at: float) -> None:
        self._directive: Directive | None = None
        self._speed, self._clock = speed, ClaimClock(eligible_at * speed)

    def follow(self, directive: Directive) -> None:
        self._directive = directive

    def restore(self, eligible_at: float) -> None:
        """Takes over what the job had used beyond its claim under the previous coordinator."""
        self._clock = ClaimClock(eligible_at * self._speed)

    def charge(self, now: float, ended: Round) -> None:
        if self._directive and self._directive.claim:
            used_s = sum(done.used_s for done in ended.dones.values())
            self._clock.charge(now * self._speed, used_s * self._speed, self._directive.claim)

    def eligible_s(self, now: float) -> float:
        """How long until the job is within its claim again, or 0."""
        return self._clock.priority(now * self._speed, 0.0).eligible_s / self._speed

    def share(self, workers: int) -> float:
        """The part of a core that each worker is guaranteed."""
        return self._directive.claim / workers if self._directive and self._directive.claim else 1.0

    def with_priority(self, go: Go, now: float, model: PerformanceModel, workers: int) -> Go:
        """Adds the job's priority, unless its workers keep whole cores."""
        directive, speed = self._directive, self._speed
        if directive is None or directive.claim is None:
            return go
        load = with_reference(model.load(), directive.limits, speed)
        slack_s = directive.limits.stretch * load.baseline_s - load.wall_s - directive.lag_s
        policy = self._clock.priority(now * speed, slack_s)
        yields = bool(directive.yields and slack_s > 0)  # no controller may be there to end it
        priority = Priority(float(policy.due_s) / speed, policy.eligible_s / speed, yields)
        return structs.replace(go, priority=priority, share=self.share(workers))
