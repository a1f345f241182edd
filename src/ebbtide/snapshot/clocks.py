"""A rank's monotonic and boot clocks go on from where its image left them, whatever the uptime of its new host."""

import os
import struct
import time
from collections.abc import Mapping

from msgspec import Struct

MONOTONIC, BOOT = 1, 7
TICK_NS = 10**9 // os.sysconf("SC_CLK_TCK")
MONOTONIC_KINDS = 1, 4, 6  # plain, raw and coarse, which share one offset
SHIFTED = (*MONOTONIC_KINDS, BOOT)


class Offsets(Struct, frozen=True):
    """What is added to the worker's clocks to give the rank's."""

    monotonic_ns: int = 0
    boot_ns: int = 0

    @classmethod
    def continuing(cls, readings_ns: Mapping[int, int]) -> "Offsets":
        """The kinds of monotonic clock drift apart differently on each host, and none of them may go back."""
        behind = {clock: then - time.clock_gettime_ns(clock) for clock, then in readings_ns.items()}
        boot_ns = behind[BOOT] + -behind[BOOT] % TICK_NS  # whole ticks, so that the tracer knows what /proc shows
        return cls(max(behind[clock] for clock in MONOTONIC_KINDS), boot_ns)

    def of(self, clock: int) -> int:
        return self.monotonic_ns if clock in MONOTONIC_KINDS else self.boot_ns if clock == BOOT else 0

    def now_ns(self, clock: int = MONOTONIC) -> int:
        return time.clock_gettime_ns(clock) + self.of(clock)


def timespec(nanoseconds: int) -> bytes:
    return struct.pack("2q", *divmod(nanoseconds, 10**9))


def nanoseconds(packed: bytes) -> int:
    seconds, rest = struct.unpack("2q", packed)
    return int(seconds * 10**9 + rest)


def rearmed(timer: bytes) -> bytes:
    """An interval and the time left. A periodic timer reads as run out until the program has taken its last tick."""
    interval, left = timer[:16], timer[16:]
    return timer if any(left) else interval * 2
