"""An owner's requests that leave a job's state as it is: pins, limits and sharing."""

from ebbtide.control.core.job import Job
from ebbtide.job.spec import Limits
from ebbtide.protocol.api import Permission


def pin(job: Job, now: float, workers: int, request: str) -> None:
    """Overrides the policy. `request` is the idempotency key of the scaling request."""
    job.record.pinned, job.record.request, job.record.pin_waits = workers, request, False
    job.log.decision(now, "request", f"pinned at {workers} workers")


def settle_pin(job: Job, granted: bool) -> None:
    """The newest scaling request has its outcome. If that is a refusal, the pin from before it holds again."""
    record = job.record
    if record.pinned != record.granted_pin:
        record.pinned = record.granted_pin = record.pinned if granted else record.granted_pin
        job.save()


def unpin(job: Job, now: float) -> None:
    job.record.pinned = job.record.granted_pin = None
    job.log.decision(now, "request", "unpinned: its policy chooses its size again")


def share(job: Job, now: float, user: str, allow: Permission | None) -> None:
    others = {name: permission for name, permission in job.shared_with.items() if name != user}
    job.record.shared_with = others | {user: allow} if allow else others
    job.log.decision(now, "share", f"{user} may {allow} it" if allow else f"it is no longer shared with {user}")


def set_limits(job: Job, now: float, limits: Limits) -> None:
    job.record.limits = limits
    if not limits.min_workers <= (job.record.granted_pin or 0) <= limits.max_workers:
        job.record.granted_pin = None
    text = f"{limits.min_workers} to {limits.max_workers} workers, and a stretch of {limits.stretch:g}"
    text += "" if limits.max_time_s is None else f"; at most {limits.max_time_s:g} s"
    text += "" if limits.max_cost is None else f"; at most {limits.max_cost:g} machine-minutes"
    text += f"; priority {limits.priority}" if limits.priority else ""
    job.log.decision(now, "request", f"its limits are now {text}")
