"""Before an attempt is ended, finds any checkpoint that it stored while no controller was listening."""

import math

from ebbtide.control.core.job_parts import Store
from ebbtide.control.core.outbox import Adopt, Outbox
from ebbtide.control.core.store_requests import Failed
from ebbtide.job.spec import CheckpointRef

CURRENT_REPORTS = 3  # a coordinator that has missed this many reports may have saved more than the controller knows
RETRY_S = 1.0
_MOST_CLOCK_RATIO = 1.1  # generous, so that the dates soon catch up if a machine's clock has stood still
PATIENCE_S = 60.0  # if a search fails for this long in a store that is up, the job goes on without it


class ReportDates:
    """Tells when one coordinator's reports were made. A paused leader or a cut link may have held them up."""

    def __init__(self) -> None:
        self._made_at, self._dated = 0.0, math.inf

    def date(self, now: float, made_at: float | None) -> float:
        """Turns a time of the coordinator's clock into one of the leader's, by the report that came most promptly."""
        if made_at is None:
            return now
        self._dated = min(now, self._dated + (made_at - self._made_at) * _MOST_CLOCK_RATIO)
        self._made_at = made_at
        return self._dated


class CheckpointSearch:
    """One job's search of the checkpoint store, which is skipped while the coordinator's reports are up to date."""

    def __init__(self, job: str, outbox: Outbox, store: Store) -> None:
        self._job, self._store = job, store
        self._outbox = outbox
        self._current_until = -math.inf
        self._request: Adopt | None = None
        self._is_answered = False
        self.failed: Failed | None = None  # if the last try has
        self._retry_at = self._began_at = self._store_up_since = math.inf

    @property
    def is_under_way(self) -> bool:
        return self._request is not None and not self._is_answered

    @property
    def found_store_down(self) -> bool:
        return self.failed is not None and self.failed.is_down

    def began_long_ago(self, now: float) -> bool:
        return self._request is not None and now - self._began_at > 2 * RETRY_S

    def is_slow(self, now: float) -> bool:
        return self.is_under_way and self.began_long_ago(now)

    def is_current(self, now: float) -> bool:
        """Whether the coordinator has just said that it has no checkpoint beyond those that it has reported."""
        return now < self._current_until

    def begin_attempt(self) -> None:
        """A coordinator gets its first directive only once it has reported, so until then it can store nothing."""
        self._current_until = math.inf

    def heard(self, now: float, interval_s: float, has_newer: bool | None) -> None:
        """A coordinator has reported. `has_newer` is None if it is not in charge, and so cannot say."""
        until = -math.inf if has_newer else now + CURRENT_REPORTS * interval_s
        self._current_until = min(until, self._current_until) if has_newer is None else until

    def may_end_attempt(self, now: float, attempt: int, newest: CheckpointRef | None) -> bool:
        """Starts a search if one is needed, and is false until it is over. `newest` is the newest recorded one."""
        if self._request is None and not self.is_current(now):
            self._request = Adopt(self._job, attempt, newest, self._store.has_twin)
            self._began_at = self._store_up_since = now
            self._outbox.request(self._request)
        return not self.is_under_way

    def answered(self, now: float, request: Adopt, failed: Failed | None, is_stopping: bool) -> None:
        """A store that is down is waited for, since a new attempt would need it too. Only a stop does not wait."""
        if request == self._request:
            self.failed = failed
            if failed and failed.is_down:
                self._store_up_since = now
            waited_s = now - (self._began_at if is_stopping else self._store_up_since)
            self._is_answered = failed is None or waited_s >= PATIENCE_S
            self._retry_at = math.inf if self._is_answered else now + RETRY_S

    def is_retry_due(self, now: float) -> bool:
        return now >= self._retry_at

    def retry_if_due(self, now: float) -> None:
        if self._request is not None and self.is_retry_due(now):
            self._retry_at = math.inf
            self._outbox.request(self._request)

    def forget(self) -> None:
        """Drops the search, because the attempt has ended, or goes on after all and may store more."""
        self._request, self.failed, self._is_answered, self._retry_at = None, None, False, math.inf
