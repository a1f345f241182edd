"""The memory that all the keepers of a machine may take together. See journal/coded-copies.md.

A keeper needs room for two copies only until the newer is recorded. It may then give the older one's memory back, or
keep it for the next copy. The kernel can take any of it at any time, rather than run out.
"""

import math
import threading
from collections import deque
from collections.abc import Callable
from statistics import fmean

ROOM_SHARE = 0.6  # of a machine's memory
AMPLE_SHARE = 1 / 8  # up to this share, nothing is given back between copies
SLOW_S_PER_BYTE = 0.25e-3 / 2**20  # huge pages take a sixth of this, but several times it if a VM has lent them away
TIMED_ARRIVALS = 32  # whose mean counts, since any one may have met warm pages or a hiccup


class KeeperError(Exception):
    """A keeper cannot take or give a rank."""


class Room:
    """Calls may come from any thread."""

    def __init__(
        self, most_bytes: int, ample_bytes: float = math.inf, available: Callable[[], float] = lambda: math.inf
    ) -> None:
        """`available` gives the bytes that the kernel could free. Those of keepers are among them."""
        self.most_bytes, self.ample_bytes, self.used_bytes = most_bytes, ample_bytes, 0
        self._available, self._lock = available, threading.Lock()
        self._has_refused = False
        self._fresh_s_per_byte = deque([0.0], TIMED_ARRIVALS)

    @property
    def is_short(self) -> bool:
        """Whether to give memory back between copies. Where fresh pages are slow, only a real shortage is worth it."""
        is_crowded = self._has_refused or self._available() < 2 * self.used_bytes
        is_slow = fmean(self._fresh_s_per_byte.copy()) > SLOW_S_PER_BYTE
        return is_crowded or (self.used_bytes > self.ample_bytes and not is_slow)

    def note_fresh(self, size: int, took_s: float) -> None:
        self._fresh_s_per_byte.append(took_s / size)

    def take(self, more_bytes: int) -> None:
        with self._lock:
            is_full = more_bytes and self.used_bytes + more_bytes > self.most_bytes
            if is_full or self.used_bytes + more_bytes > self._available():
                self._has_refused, full = True, f"its room for copies, {self.most_bytes >> 20} MiB, is full"
                raise KeeperError(full if is_full else "its programs leave too little memory for copies")
            self.used_bytes += more_bytes

    def give_back(self, size: int) -> None:
        with self._lock:
            self.used_bytes -= size
            self._has_refused &= self.used_bytes > 0
