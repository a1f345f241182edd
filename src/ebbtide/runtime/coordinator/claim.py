"""Works out the priority that a job's workers have for shared cores, from its claim and its slack."""

from msgspec import structs

from ebbtide.policy.gauge import Gauge
from ebbtide.policy.priority import ClaimClock, Priority
from ebbtide.protocol.control import Directive
from ebbtide.protocol.peer import Go
from ebbtide.runtime.coordinator.rounds import Round


class JobClaim:
    """Takes and gives real seconds. Its `ClaimClock` runs in policy seconds, of which `speed` make a real one."""

    def __init__(self, speed: float, eligible_at: float) -> None:
        self.directive: Directive | None = None
        self._speed, self._clock = speed, ClaimClock(eligible_at * speed)

    def charge(self, now: float, ended: Round) -> None:
        if self.directive and self.directive.claim:
            used_s = sum(done.used_s for done in ended.dones.values())
            self._clock.charge(now * self._speed, used_s * self._speed, self.directive.claim)

    def eligible_s(self, now: float) -> float:
        return self._clock.priority(now * self._speed, 0.0).eligible_s / self._speed

    def share(self, workers: int) -> float:
        """The part of a core that each worker is guaranteed."""
        return self.directive.claim / workers if self.directive and self.directive.claim else 1.0

    def stamp(self, go: Go, now: float, gauge: Gauge, workers: int) -> Go:
        """Adds the job's priority, unless its workers keep whole cores."""
        directive, speed = self.directive, self._speed
        if directive is None or directive.claim is None:
            return go
        load = gauge.load()
        slack_s = directive.limits.stretch * load.shadow_s - load.wall_s - directive.lag_s
        policy = self._clock.priority(now * speed, slack_s)
        priority = Priority(float(policy.due_s) / speed, policy.eligible_s / speed)
        return structs.replace(go, priority=priority, share=self.share(workers))
