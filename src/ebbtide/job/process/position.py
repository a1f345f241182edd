"""Records which block and iteration the job's own code is working on, so that a crash or a stall can be placed.

A worker keeps the record in memory that it shares with its agent. The agent can therefore read it even if the worker
has died or hangs.
"""

import struct
import time
from typing import NamedTuple

ACTIVITIES = ("", "load", "setup", "step", "result")  # the empty one means that none of the job's code runs
_RECORD = struct.Struct("4qd")
RECORD_BYTES = _RECORD.size


class Position(NamedTuple):
    """What a worker is doing in the job's code."""

    block: int
    iteration: int
    activity: str
    waits: bool = False  # for the checkpoint store, which is no stall of the job's
    unpaused_s: float = 0.0  # a clock that stops while the worker waits for a core; 0 if it has never had to

    @classmethod
    def decode(cls, record: bytes) -> "Position | None":
        """Returns None if the job's code is not running, or if faulty native code has overwritten the record."""
        block, iteration, code, waits, unpaused_s = _RECORD.unpack(record)
        return cls(block, iteration, ACTIVITIES[code], waits > 0, unpaused_s) if 0 < code < len(ACTIVITIES) else None

    def __str__(self) -> str:
        if self.activity == "load":
            return "the job's import or constructor"
        during = f"iteration {self.iteration}" if self.activity == "step" else f"its {self.activity} hook"
        return f"block {self.block}, {during}"


class Tracker:
    """Writes this process's record."""

    clock = staticmethod(time.perf_counter)  # the file of a replay that an earlier release has stored calls this

    def __init__(self) -> None:
        self.record_in(memoryview(bytearray(RECORD_BYTES)))

    def record_in(self, memory: memoryview) -> None:
        self._memory = memory

    def show(self, position: Position | None) -> None:
        block, iteration, activity, waits, unpaused_s = position or Position(-1, -1, "")
        self._memory[:] = _RECORD.pack(block, iteration, ACTIVITIES.index(activity), waits, unpaused_s)


tracker = Tracker()
