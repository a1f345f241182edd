"""The memory that all the keepers of a machine may take together. See journal/coded-copies.md.

A keeper needs room for two copies only until the newer is recorded. It may then give the older one's memory back, or
keep it for the next copy. Programs come first: keepers leave a reserve free, and `shortage` defends that.
"""

import math
import threading
from collections import deque
from collections.abc import Callable
from statistics import fmean

ROOM_SHARE = 0.6  # of a machine's memory
RESERVE_SHARE, LEAST_RESERVE_BYTES = 1 / 16, 128 << 20  # with less than this available, memory is short
AMPLE_SHARE = 1 / 8  # up to this share, nothing is given back between copies
SLOW_S_PER_BYTE = 0.25e-3 / 2**20  # huge pages take a sixth of this, but several times it if a VM has lent them away
TIMED_ARRIVALS = 32  # whose mean counts, since any one may have met warm pages or a hiccup


class KeeperError(Exception):
    """A keeper cannot take or give a rank."""


class Room:
    """Calls may come from any thread."""

    def __init__(
        self,
        most_bytes: int,
        ample_bytes: float = math.inf,
        available: Callable[[], float] = lambda: math.inf,
        reserve_bytes: float = 0,
    ) -> None:
        """`available` gives how much more the machine's programs could take, as things are."""
        self.most_bytes, self.ample_bytes, self.used_bytes = most_bytes, ample_bytes, 0
        self._reserve_bytes = reserve_bytes
        self._arriving_bytes = 0  # of the used ones. The kernel may not count them yet
        self._available, self._lock = available, threading.Lock()
        self._has_refused = False
        self._fresh_s_per_byte = deque([0.0], TIMED_ARRIVALS)

    @property
    def spare_bytes(self) -> float:
        """What is available beyond the reserve. Negative in a shortage."""
        return self._available() - self._reserve_bytes

    @property
    def is_short(self) -> bool:
        """Whether to give memory back between copies. Where fresh pages are slow, only a real shortage is worth it."""
        is_crowded = self._has_refused or self.spare_bytes < self.used_bytes
        is_slow = fmean(self._fresh_s_per_byte.copy()) > SLOW_S_PER_BYTE
        return is_crowded or (self.used_bytes > self.ample_bytes and not is_slow)

    def note_fresh(self, size: int, took_s: float) -> None:
        self._fresh_s_per_byte.append(took_s / size)

    def take(self, more_bytes: int) -> None:
        """Leaves half as much again as the reserve, or the least growth of a program would cost the copy."""
        with self._lock:
            is_full = more_bytes and self.used_bytes + more_bytes > self.most_bytes
            wanted_bytes = self._arriving_bytes + more_bytes + self._reserve_bytes / 2 if more_bytes else 0
            if is_full or wanted_bytes >= self.spare_bytes:
                self._has_refused, full = True, f"its room for copies, {self.most_bytes >> 20} MiB, is full"
                raise KeeperError(full if is_full else "its programs leave too little memory for copies")
            self.used_bytes += more_bytes
            self._arriving_bytes += more_bytes

    def note_arrived(self, size: int) -> None:
        """Follows each `take`, once those bytes have been written or given up."""
        with self._lock:
            self._arriving_bytes -= size

    def give_back(self, size: int) -> None:
        with self._lock:
            self.used_bytes -= size
            self._has_refused &= self.used_bytes > 0
