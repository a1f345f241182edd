"""Runs the core's work in short slices, so that API requests and the leader's heartbeat are never long delayed."""

import asyncio
import logging
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import TypeVar

from ebbtide.base.work import Work

_SLICE_S = 0.002
_MORE_FOR_WAITING = 0.005  # a slice grows by this share of the time waited, so that API calls cannot starve the work
_LONGEST_SLICE_S = 0.05
_TURNS_A_CALL = 6  # turns of the event loop from accepting an HTTP connection to answering it

T = TypeVar("T")
Apply = Callable[[Callable[[float], None]], Awaitable[None]]  # `LeaderTerm.apply`
log = logging.getLogger(__name__)
_timer = time.perf_counter


async def in_slices(work: Work[T]) -> T:
    """Runs a generator of work to its end, and lets the event loop run between slices."""
    began_at, ends_at = _timer(), _slice_end(0.0)
    try:
        while True:
            next(work)
            if _timer() >= ends_at:
                await _give_way(ends_at)
                ends_at = _slice_end(_timer() - began_at)
    except StopIteration as stop:
        result: T = stop.value
        return result


class Inbox:
    """Two queues of calls, which take turns, a slice at a time. No call is made while someone else holds `lock`.

    A request needs several calls in a row. In one queue with the reports, it would wait out their backlog for each.
    """

    def __init__(self, clock: Callable[[], float]) -> None:
        self.lock = asyncio.Lock()
        self.gives_way = False  # set while something else needs many quick turns of the event loop
        self._clock = clock
        self._reports: deque[tuple[float, Callable[[], object]]] = deque()
        self._requests: deque[tuple[float, Callable[[], object]]] = deque()
        self._posted = asyncio.Event()

    @property
    def waiting_since(self) -> float:
        """When the oldest queued call was posted, or infinity if there is none."""
        return min((calls[0][0] for calls in (self._reports, self._requests) if calls), default=math.inf)

    @property
    def behind_s(self) -> float:
        return max(0.0, self._clock() - self.waiting_since)

    def post(self, call: Callable[[], object], is_request: bool = False) -> None:
        self._posted.set()
        (self._requests if is_request else self._reports).append((self._clock(), call))

    async def run(self) -> None:
        calls, others = self._reports, self._requests
        while True:
            await self._posted.wait()
            async with self.lock:
                ends_at = _slice_end(0.0 if self.gives_way else self.behind_s)
                while calls or others:
                    if others:
                        calls, others = others, calls
                    try:
                        calls.popleft()[1]()
                    except Exception:
                        log.exception("an event could not be handled")
                    if _timer() >= ends_at:
                        break
            if calls or others:
                await _give_way(ends_at)
            else:
                self._posted.clear()


def _slice_end(waited_s: float) -> float:
    return _timer() + min(_SLICE_S + waited_s * _MORE_FOR_WAITING, _LONGEST_SLICE_S)


async def _give_way(ended_at: float) -> None:
    """Yields to the event loop for one turn, or for several after work that overran its slice."""
    for _ in range(min(1 + int((_timer() - ended_at) / _SLICE_S), _TURNS_A_CALL)):
        await asyncio.sleep(0)
