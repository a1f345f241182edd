"""Before a term is ended, finds any checkpoint that it stored while no controller was listening."""

import math

from ebbtide.control.core.outbox import Adopt, Outbox
from ebbtide.protocol.jobs import CheckpointRef

CURRENT_BEATS = 3  # a coordinator that has missed this many reports may have saved more than the controller knows
RETRY_S = 1.0
PATIENCE_S = 60.0  # if the store cannot be searched for this long, the job goes on from its recorded checkpoint


class Adoption:
    """One job's search of the checkpoint store, which is skipped while the coordinator's reports are complete."""

    def __init__(self, job: str, outbox: Outbox) -> None:
        self._job = job
        self._outbox = outbox
        self._current_until = -math.inf
        self._search: Adopt | None = None
        self._is_answered = False
        self._retry_at = self._give_up_at = math.inf

    def is_current(self, now: float) -> bool:
        """Whether the coordinator has just said that it has no checkpoint beyond what the controller knows of."""
        return now < self._current_until

    def begin_term(self) -> None:
        """A coordinator gets its first directive only once it has reported, so until then it can store nothing."""
        self._current_until = math.inf

    def heard(self, now: float, beat_s: float, has_newer: bool | None) -> None:
        """A coordinator has reported. `has_newer` is None if it is not in charge, and so cannot say."""
        until = -math.inf if has_newer else now + CURRENT_BEATS * beat_s
        self._current_until = min(until, self._current_until) if has_newer is None else until

    @property
    def is_searching(self) -> bool:
        return self._search is not None and not self._is_answered

    def may_end_term(self, now: float, term: int, newest: CheckpointRef | None) -> bool:
        """If not, a search is under way. `newest` is the job's newest recorded checkpoint."""
        if self._search is None and not self.is_current(now):
            self._search, self._give_up_at = Adopt(self._job, term, newest), now + PATIENCE_S
            self._outbox.batch.chores.append(self._search)
        return not self.is_searching

    def answered(self, now: float, search: Adopt, error: str | None) -> None:
        if search == self._search:
            self._is_answered = error is None or now >= self._give_up_at
            self._retry_at = math.inf if self._is_answered else now + RETRY_S

    def tick(self, now: float) -> bool:
        """Repeats a search that has failed, if it is time to. Returns whether it did."""
        if self._search is None or now < self._retry_at:
            return False
        self._retry_at = math.inf
        self._outbox.batch.chores.append(self._search)
        return True

    def forget_search(self) -> None:
        """The term has ended, or it goes on after all and may store more."""
        self._search, self._is_answered, self._retry_at = None, False, math.inf
