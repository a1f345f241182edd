"""The sleeps of a worker's ranks that stand for computing. They pass one at a time, and only while it has a core."""

from collections import deque
from dataclasses import dataclass

# A longer delay is a freeze, not an oversleep. Catching up on it would hide what a paused machine costs.
MAX_CARRIED_S = 0.25


@dataclass
class _Sleep:
    rank: int
    left_s: float
    held_s: float = 0.0


class Sleeps:
    """A queue with no clock. Timers fire late, so what one sleep has overslept is taken off those that follow."""

    def __init__(self) -> None:
        self._queue: deque[_Sleep] = deque()
        self._overslept_s = 0.0

    def __bool__(self) -> bool:
        return bool(self._queue)

    @property
    def next_s(self) -> float:
        """For how much longer the worker must hold a core until the first sleep ends."""
        return self._queue[0].left_s

    def add(self, rank: int, seconds: float) -> None:
        repaid_s = min(seconds, self._overslept_s)
        self._overslept_s -= repaid_s
        self._queue.append(_Sleep(rank, seconds - repaid_s))

    def advance(self, held_s: float) -> list[tuple[int, float]]:
        """The worker has held a core for this long. Returns each rank whose sleep has ended, with its time on it."""
        ended = []
        while self._queue and self._queue[0].left_s <= held_s:
            ended.append(sleep := self._queue.popleft())
            sleep.held_s += sleep.left_s
            held_s -= sleep.left_s
        if self._queue:
            self._queue[0].left_s -= held_s
            self._queue[0].held_s += held_s
        elif ended:
            ended[-1].held_s += held_s
            self._overslept_s = min(self._overslept_s + held_s, MAX_CARRIED_S)
        return [(sleep.rank, sleep.held_s) for sleep in ended]
