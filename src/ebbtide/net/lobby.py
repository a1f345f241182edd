"""Where callers wait for their handshake, at a listener that has other things to do.

One is served in each turn of the event loop, so handshakes get all of an idle loop and little of a busy one. A caller
that gives up while it waits costs next to nothing, so a long queue is never spent on greeting the departed.
"""

import asyncio
import math
from collections.abc import Callable
from time import monotonic

_SEATS = 32  # further callers wait in the kernel
_ENTRIES_A_TURN = 8
_CROWDED_AFTER_S = 1.0  # of being full, with no lull
_LULL_S = 0.5


class Lobby:
    def __init__(self) -> None:
        self._waiting: dict[Callable[[], None], None] = {}
        self._serving = False
        self._full_since = self._full_at = -math.inf

    @property
    def crowded(self) -> bool:
        """Whether a new caller may have to wait for long."""
        return monotonic() - self._full_at < _LULL_S and self._full_at - self._full_since >= _CROWDED_AFTER_S

    def room(self) -> int:
        """For an acceptor that has callers to take."""
        room = _SEATS - len(self._waiting)
        if room < _ENTRIES_A_TURN:
            before, self._full_at = self._full_at, monotonic()
            if self._full_at - before >= _LULL_S:
                self._full_since = self._full_at
        return min(room, _ENTRIES_A_TURN)

    def enter(self, serve: Callable[[], None]) -> None:
        self._waiting[serve] = None
        self._go_on()

    def leave(self, serve: Callable[[], None]) -> None:
        self._waiting.pop(serve, None)

    def _go_on(self) -> None:
        if self._waiting and not self._serving:
            self._serving = True
            asyncio.get_running_loop().call_soon(self._serve_one)

    def _serve_one(self) -> None:
        self._serving = False
        if serve := next(iter(self._waiting), None):
            self.leave(serve)
            self._go_on()
            serve()
