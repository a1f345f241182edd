"""The size that one job's policy recommends, and what has kept the job from getting it."""

from ebbtide.autoscale.policy import MachinesLoad, Recommendation, Situation
from ebbtide.autoscale.registry import make_policy
from ebbtide.control.core.job_log import JobLog
from ebbtide.job.spec import JobSpec
from ebbtide.model.load import Load
from ebbtide.scheduler.plan import Wait

_DECIDE_EVERY_S = 0.75  # policy seconds: under a heartbeat, so that a report that comes a little early still counts
_FIRST_RETRY_S = 1.0
_LONGEST_RETRY_S = 60.0


class Sizing:
    """Runs one job's policy, and keeps its last input and output. Nothing here is recorded."""

    def __init__(self, spec: JobSpec) -> None:
        self.policy = make_policy(spec.policy, spec.policy_options, stored=True)
        self.load: Load | None = None
        self.recommendation: Recommendation | None = None
        self.resize_reason: str | None = None  # the policy's, from when it first asked for a size that is yet to come
        self.machines_load: MachinesLoad | None = None  # as the allocator last found it
        self.yields = False  # as in `Directive`
        self.decided_at = 0.0
        self.lag_s = 0.0  # the job's time outside its iterations
        self.wait: Wait | None = None  # why the allocator's last pass did not meet the job's demand
        self.declined: str | None = None  # why the runtime declined the last assignment
        self.is_immovable = False  # as in `JobReport`
        self.ending_s = 0.0  # likewise
        self.retry_at = 0.0  # after declined assignments, the job is given no other until then
        self._declines = 0

    def is_due(self, now: float, load: Load, speed: float, report_interval_s: float) -> bool:
        idle_s = now - self.decided_at
        # A report between heartbeats repeats the last load. Set against a later clock, it would understate the slack.
        return idle_s * speed >= _DECIDE_EVERY_S and (idle_s >= 1.5 * report_interval_s or load != self.load)

    def decide(self, now: float, load: Load, situation: Situation, log: JobLog | None) -> None:
        """`log` is None while the size is pinned: the policy then runs only to keep its averages up to date."""
        self.decided_at, self.load, self.lag_s = now, load, situation.elapsed_s - load.wall_s
        # Should the policy raise, there is no recommendation, and the job keeps its size.
        before, self.recommendation = self.recommendation, None
        self.recommendation = advice = self.policy.decide(load, situation)
        if log is None or advice.size == situation.size:
            self.resize_reason = None
        elif before is None or before.size != advice.size:
            self.resize_reason = advice.reason
            kind = "grow" if advice.size > situation.size else "shrink"
            log.decision(now, kind, f"wants {advice.size} workers, has {situation.size}: {advice.reason}")

    def set_wait(self, wait: Wait | None) -> None:
        self.wait = wait

    def settle(self, now: float, declined: str | None) -> None:
        """The runtime has applied the last assignment, or has declined it for this reason."""
        self.declined = declined
        self._declines = 0 if declined is None else min(self._declines + 1, 30)
        # The first retry is immediate, as one dead newcomer says nothing about the next.
        delay_s = min(_FIRST_RETRY_S * 2 ** (self._declines - 2), _LONGEST_RETRY_S) if self._declines > 1 else 0.0
        self.retry_at = now + delay_s
