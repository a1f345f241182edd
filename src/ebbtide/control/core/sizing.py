"""What size one job wants: its policy's wish or the operator's pin, and what has stood in the way."""

from ebbtide.control.core.diary import Diary
from ebbtide.policy.base import Situation, Wish
from ebbtide.policy.load import Load
from ebbtide.policy.registry import make_policy
from ebbtide.pool.plan import Wait
from ebbtide.protocol.jobs import JobSpec

DECIDE_EVERY_S = 0.75  # policy seconds: under a heartbeat, so that a report that comes a little early still counts
_FIRST_RETRY_S = 1.0
_LONGEST_RETRY_S = 60.0


class Sizing:
    def __init__(self, spec: JobSpec) -> None:
        self.policy = make_policy(spec.policy, spec.policy_options)
        self.load: Load | None = None
        self.wish: Wish | None = None
        self.wait: Wait | None = None  # from the allocator's last pass
        self.decided_at = 0.0
        self.lag_s = 0.0  # the job's time outside its iterations
        self.declined: str | None = None
        self.retry_at = 0.0
        self._declines = 0

    def decide(self, now: float, load: Load, situation: Situation, diary: Diary | None) -> None:
        """`diary` is None while the size is pinned: the policy then only keeps its averages warm."""
        self.decided_at, self.load, self.lag_s = now, load, situation.elapsed_s - load.wall_s
        # Should the policy raise, the job keeps its size.
        before, self.wish = self.wish, None
        self.wish = wish = self.policy.decide(load, situation)
        if diary and wish.size != situation.size and (before is None or before.size != wish.size):
            kind = "grow" if wish.size > situation.size else "shrink"
            diary.decide(now, kind, f"wants {wish.size} workers, has {situation.size}: {wish.reason}")

    def settle(self, now: float, declined: str | None) -> None:
        self.declined = declined
        self._declines = 0 if declined is None else min(self._declines + 1, 30)
        # The first retry is immediate, as one dead newcomer says nothing about the next.
        delay_s = min(_FIRST_RETRY_S * 2 ** (self._declines - 2), _LONGEST_RETRY_S) if self._declines > 1 else 0.0
        self.retry_at = now + delay_s
