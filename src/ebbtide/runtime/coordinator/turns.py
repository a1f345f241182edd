"""A job's side of taking turns at the checkpoint store. `control/core/store_turns.py` is the controller's.

A job captures its ranks for a periodic save only once it has a turn, so what it stores is new however long it waited.
It iterates and makes fast copies meanwhile. With no controller, it waits as long as it did for its last turn, so a
fleet keeps its pace and does not fall on the store all at once.
"""

import math
from dataclasses import dataclass

from ebbtide.protocol.control import StoredSave, StoreUse

ASK_AHEAD_S = 1.0  # so that a turn which is free arrives before the save is due
LIBRARY_BYTES = 32 << 20  # is counted for an attempt's first save, which may have to store or check the job's libraries


@dataclass
class Turns:
    """An attempt's saves are numbered from 1, and a turn is for one number."""

    granted: int | None = None  # as `Directive.turn`
    waited_s: float = 0.0  # for the turn of the next save
    last_wait_s: float = 0.0  # and for that of the last
    _begun: int = 0
    _asked_at: float = math.inf
    _takes_its_own: bool = False  # no controller is there to grant one
    _last: StoredSave | None = None
    _stored_at: float = 0.0
    _next_bytes: int | None = None

    @property
    def has_turn(self) -> bool:
        return self.granted is None or self.granted > self._begun or self._takes_its_own

    @property
    def waits(self) -> bool:
        return self._asked_at < math.inf and not self.has_turn

    def ask(self, now: float, wants_turn: bool, has_controller: bool) -> None:
        self._asked_at = min(self._asked_at, now) if wants_turn else math.inf
        if self.waits:
            self.waited_s = now - self._asked_at
        self._takes_its_own = not has_controller and now - self._asked_at >= self.last_wait_s

    def begin(self) -> None:
        """Any save uses up the turn, even one that needed none."""
        self._begun, self.last_wait_s, self.waited_s = self._begun + 1, self.waited_s, 0.0
        self._asked_at, self._takes_its_own = math.inf, False

    def stored(self, now: float, size_bytes: int, took_s: float) -> None:
        self._last = StoredSave(self._begun, size_bytes + (0 if self._last else LIBRARY_BYTES), took_s)
        self._stored_at, self._next_bytes = now, size_bytes

    def use(self, now: float, state_bytes: int, began_at: float | None) -> StoreUse:
        """`began_at` is for the save that is under way, if there is one."""
        size_bytes = state_bytes + LIBRARY_BYTES if self._next_bytes is None else self._next_bytes
        storing_s, since_last_s = None if began_at is None else now - began_at, now - self._stored_at
        wants_turn = self._asked_at < math.inf
        return StoreUse(self._begun, size_bytes, wants_turn, storing_s, self._last, since_last_s if self._last else 0.0)
