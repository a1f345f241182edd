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
_CROWDED_AFTER_S = 1.0
_LULL_S = 0.5


class Lobby:
    def __init__(self) -> None:
        self._waiting: dict[Callable[[], None], None] = {}
        self._serving = False
        self._queue_since, self._queue_at = math.inf, -math.inf

    @property
    def crowded(self) -> bool:
        """Whether the kernel's queue has long not been empty. The lobby may be, if most callers have given up."""
        return monotonic() - self._queue_at < _LULL_S and self._queue_at - self._queue_since >= _CROWDED_AFTER_S

    def room(self) -> int:
        """Ask when callers wait in the kernel's queue."""
        self._queue_at = monotonic()
        self._queue_since = min(self._queue_since, self._queue_at)
        return min(_SEATS - len(self._waiting), _ENTRIES_A_TURN)

    def queue_emptied(self) -> None:
        self._queue_since = math.inf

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
