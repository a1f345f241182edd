"""Records which block and iteration the job's own code is working on, so that a crash or a stall can be placed.

A worker keeps the record in memory that it shares with its agent. The agent can therefore read it after the worker has
died, or while native code holds the worker's interpreter.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

ACTIVITIES = ("", "load", "setup", "step", "result", "cache")  # the empty one means that Ebbtide's own code runs
RECORD_BYTES = 32
BLOCK, _ITERATION, _ACTIVITY, _WAITS = range(4)
_CODES = {activity: code for code, activity in enumerate(ACTIVITIES)}


class Position(NamedTuple):
    """What a worker is doing in the job's code."""

    block: int
    iteration: int
    activity: str
    waits: bool = False  # for the checkpoint store, which is no stall of the job's

    @classmethod
    def decode(cls, record: bytes) -> "Position | None":
        """Returns None if the job's code is not running, or if faulty native code has overwritten the record."""
        block, iteration, code, waits = memoryview(record).cast("q")
        return cls(block, iteration, ACTIVITIES[code], waits > 0) if 0 < code < len(ACTIVITIES) else None

    def __str__(self) -> str:
        if self.activity == "load":
            return "the job's import or constructor"
        during = f"iteration {self.iteration}" if self.activity == "step" else f"its {self.activity} hook"
        return f"block {self.block}, {during}"


class Tracker:
    """Is told whenever this process enters or leaves the job's code. The engine sets `words[BLOCK]` at each switch."""

    def __init__(self) -> None:
        self.on_enter: Callable[[], object] = lambda: None
        self.on_leave: Callable[[], object] = lambda: None
        self.clock: Callable[[], float] = time.perf_counter  # a worker's stands still while it is suspended
        self._depth = 0  # over 1 while a step calls `ebbtide.run` on some other job
        self.record_in(memoryview(bytearray(RECORD_BYTES)))

    @property
    def in_job(self) -> bool:
        return self._depth > 0

    @property
    def in_hook(self) -> bool:
        """Whether a round is running, and not a build or a restore between rounds."""
        return self.in_job and ACTIVITIES[self.words[_ACTIVITY]] not in ("load", "cache")

    @property
    def iteration(self) -> int:
        """Of the hook that is running. It is -1 in `setup`."""
        return self.words[_ITERATION]

    def record_in(self, memory: memoryview) -> None:
        self.words = memory.cast("q")

    def show(self, position: Position | None) -> None:
        """Records where another process is: a rank of this worker."""
        block, iteration, activity, waits = position or Position(-1, -1, "")
        words = self.words
        words[BLOCK], words[_ITERATION], words[_ACTIVITY], words[_WAITS] = block, iteration, _CODES[activity], waits

    def enter(self, activity: str, iteration: int = -1, block: int = -1) -> None:
        self._depth += 1
        if self._depth == 1:
            words = self.words
            words[BLOCK], words[_ITERATION], words[_ACTIVITY] = block, iteration, _CODES[activity]
            self.on_enter()

    def leave(self) -> None:
        self._depth -= 1
        if not self._depth:
            self.words[_ACTIVITY] = 0
            self.on_leave()

    @contextmanager
    def waiting(self) -> Iterator[None]:
        """The job's code has asked for something that the checkpoint store must first give or take."""
        self.words[_WAITS] += 1
        try:
            yield
        finally:
            self.words[_WAITS] -= 1

    @contextmanager
    def paused(self) -> Iterator[None]:
        """The job's code is left where it stands, and other code of the job may run meanwhile."""
        depth, (block, iteration, code, _), self._depth = self._depth, self.words, 1
        self.leave()
        yield
        self.enter(ACTIVITIES[code], iteration, block)
        self._depth = depth


tracker = Tracker()
