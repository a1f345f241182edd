"""Gives the keepers' memory to the machine's programs when those need it. See journal/copies-in-a-shortage.md.

The kernel cannot be left to do that. It takes pages that are marked `MADV_FREE` as readily as old pages of its cache,
so reading a large file would cost every copy, and nobody would hear of it.
"""

import os
import threading
import time

from ebbtide.copies.keeper import Keeper
from ebbtide.copies.room import Room

_FILL_BYTES_A_CORE_S = 8 << 30  # about as fast as a program can touch fresh memory
_LEAST_GAP_S, _MOST_GAP_S = 0.005, 0.25


def relieve(room: Room, keepers: list[Keeper]) -> None:
    """In a shortage, spare memory goes first. Then jobs' copies go, the largest first, until the shortage is over."""
    for step in Keeper.give_back_spare, Keeper.drop_copies:
        for keeper in sorted(keepers, key=lambda keeper: -keeper.used_bytes):
            if keeper.used_bytes and room.spare_bytes < 0:
                step(keeper)


class ShortageWatch:
    """While there are keepers, a thread looks at the machine's memory again before programs could have used it up."""

    def __init__(self, room: Room) -> None:
        self._room, self._keepers = room, list[Keeper]()
        self._lock, self._is_running = threading.Lock(), False

    def follow(self, keepers: list[Keeper]) -> None:
        with self._lock:
            self._keepers = keepers
            if keepers and not self._is_running:
                threading.Thread(target=self._run, name="watch-memory", daemon=True).start()
                self._is_running = True

    def _run(self) -> None:
        fill_bytes_a_s = _FILL_BYTES_A_CORE_S * len(os.sched_getaffinity(0))
        while keepers := self._keepers_or_end():
            gap_s = _MOST_GAP_S
            try:
                if self._room.used_bytes:
                    gap_s = (spare_bytes := self._room.spare_bytes) / fill_bytes_a_s
                    if spare_bytes < 0:
                        relieve(self._room, keepers)
            except (OSError, MemoryError):  # the agent is out of descriptors or memory itself, perhaps only briefly
                gap_s = _LEAST_GAP_S
            time.sleep(min(max(gap_s, _LEAST_GAP_S), _MOST_GAP_S))

    def _keepers_or_end(self) -> list[Keeper]:
        with self._lock:
            self._is_running = bool(self._keepers)
            return self._keepers
