"""What one machine holds of one job's fast copies. Calls may come from any thread.

A page is known by the hash of its contents, and lies in a *slot* of the keeper's memory. Pages that have not changed
since the last copy, or that ranks have in common, take one slot and are sent once.
"""

import mmap
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from ebbtide.snapshot.image import HASH, PAGE_BYTES, Numbers, hash_pages
from ebbtide.store.images import first_equal, runs_of

ROOM_SHARE = 0.25  # of a machine's memory
CHECK_EVERY = 61  # each copy checks one in this many of the pages that it may build on, and the next checks others
_PROBED_WORDS = range(0, PAGE_BYTES // 8, 73)  # and every page that has zeros in all these words
_NO_SLOTS = np.zeros(0, np.intp)

Stamp = tuple[int, int]  # names a copy: its attempt, and its iteration
Hashes = NDArray[np.void]


class KeeperError(Exception):
    """A keeper cannot take or give a rank."""


class Put(Struct, frozen=True, array_like=True, tag=True):
    """Asks a keeper to hold one rank of a copy."""

    stamp: Stamp
    rank: int
    task: int
    recorded: Stamp | None  # the copy that a rollback would go to. No other older one is needed
    hashes: bytes  # of its pages
    tail: bytes  # what follows those
    pages_at: int = 0  # their address in the task's process


class Get(Struct, frozen=True, array_like=True, tag=True):
    stamp: Stamp
    rank: int


@dataclass(frozen=True, eq=False)
class Arrival:
    """What a keeper still needs for a `Put`."""

    lacking: Numbers  # those of the rank's pages that must be sent, in order
    slots: Numbers  # where they go


def ranges_of(pages: memoryview, numbers: Numbers) -> list[memoryview]:
    """These pages in this order, in as few pieces as may be."""
    return [pages[first * PAGE_BYTES : end * PAGE_BYTES] for first, end in runs_of(numbers)]


class Room:
    """The memory that all the keepers of a machine may take together."""

    def __init__(self, most_bytes: int) -> None:
        self.most_bytes, self.used_bytes = most_bytes, 0
        self._lock = threading.Lock()

    def count(self, more_bytes: int) -> None:
        with self._lock:
            if more_bytes > 0 and self.used_bytes + more_bytes > self.most_bytes:
                raise KeeperError(f"its room for copies, {self.most_bytes >> 20} MiB, is full")
            self.used_bytes += more_bytes


class _Index:
    """Finds some slots by half of their hashes, which sorts far more quickly than the whole."""

    def __init__(self, hashes: Hashes, slots: Numbers) -> None:
        order = np.argsort(keys := _halves(hashes)[slots, 0])
        self._keys, self._slots = keys[order], slots[order]

    def candidates(self, keys: NDArray[np.uint64]) -> Numbers:
        order, slots = np.argsort(keys), np.empty(len(keys), np.intp)  # a search in order stays in the cache
        slots[order] = self._slots.take(np.searchsorted(self._keys, keys[order]), mode="clip")
        return slots


class Keeper:
    """Holds ranks of two copies at most: the recorded one, and the newest."""

    def __init__(self, room: Room) -> None:
        self._room, self._lock = room, threading.Lock()
        most_slots = room.most_bytes // PAGE_BYTES + 1
        self._memory = mmap.mmap(-1, most_slots * PAGE_BYTES, mmap.MAP_PRIVATE)
        self.pages, self._hashes = memoryview(self._memory), np.zeros(most_slots, HASH)
        self._advise(mmap.MADV_HUGEPAGE, 0, most_slots)
        self._end, self._free = 0, _NO_SLOTS  # the slots from `_end` on take no memory
        self._held: dict[tuple[Stamp, int], tuple[Numbers, bytes]] = {}  # each rank's slots and tail
        self._arriving: set[Arrival] = set()
        self._newest: Stamp = (0, 0)
        self._of_recorded: _Index | None = None
        self._of_task: dict[int, _Index] = {}  # the last rank that each worker has given to the newest copy
        self._is_closed = False

    def get(self, wanted: Get) -> list[memoryview]:
        if (found := self._held.get((wanted.stamp, wanted.rank))) is None:
            raise KeeperError("it does not have that copy")
        return [*ranges_of(self.pages, found[0]), memoryview(found[1])]

    @contextmanager
    def receiving(self, put: Put) -> Iterator[Arrival]:
        """The block fills the arrival's slots of `pages`. If it raises, the keeper has nothing of the rank."""
        with self._lock:
            self._check_wanted(put)
            if put.stamp > self._newest:
                self._begin_copy(put.stamp, put.recorded)
            slots, arrival = self._find_slots(put)
            self._arriving.add(arrival)
        try:
            yield arrival
            if len(arrival.slots):  # the kernel takes such pages back rather than run out of memory
                self._advise(mmap.MADV_FREE, int(arrival.slots[0]), int(arrival.slots[-1]) + 1)
            with self._lock:
                self._check_wanted(put)
                self._held[put.stamp, put.rank] = slots, put.tail
                if len(slots):
                    self._of_task[put.task] = _Index(self._hashes, slots)
        finally:
            with self._lock:
                self._arriving.remove(arrival)

    def close(self) -> None:
        with self._lock:
            self._is_closed, self._held = True, {}
            self._shrink(0)

    def _check_wanted(self, put: Put) -> None:
        if self._is_closed or put.stamp < self._newest:
            raise KeeperError("the job has gone past that copy")

    def _begin_copy(self, stamp: Stamp, recorded: Stamp | None) -> None:
        self._held = {name: held for name, held in self._held.items() if name[0] == recorded}
        is_used = np.zeros(self._end, bool)
        for slots, _ in self._held.values():
            is_used[slots] = True
        kept = np.flatnonzero(is_used)
        # A new attempt may have met damage here, so it builds on nothing.
        may_build = len(kept) and stamp[0] == self._newest[0] and self._seems_intact(kept, stamp[1])
        self._newest, self._of_recorded, self._of_task = stamp, _Index(self._hashes, kept) if may_build else None, {}
        for arrival in self._arriving:  # a worker that was paused may yet write to these
            is_used[arrival.slots] = True
        if self._end > 3 * len(kept):
            self._shrink(int(np.flatnonzero(is_used).max(initial=-1)) + 1)
        self._free = np.flatnonzero(~is_used[: self._end])

    def _seems_intact(self, slots: Numbers, iteration: int) -> bool:
        """Pages that the kernel has taken back read as zeros, and would otherwise pass from copy to copy."""
        sample = slots[np.random.default_rng(iteration).integers(min(CHECK_EVERY, len(slots))) :: CHECK_EVERY]
        words, zeroed = np.frombuffer(self.pages, np.uint64).reshape(-1, PAGE_BYTES // 8), slots
        for word in _PROBED_WORDS:
            zeroed = zeroed[words[zeroed, word] == 0]
        sample = np.union1d(sample, zeroed)
        return hash_pages(self.pages, sample).tobytes() == self._hashes[sample].tobytes()

    def _find_slots(self, put: Put) -> tuple[Numbers, Arrival]:
        hashes = np.frombuffer(put.hashes, HASH)
        firsts = first_equal(hashes) if len(hashes) else _NO_SLOTS
        lacking = np.flatnonzero(firsts == np.arange(len(hashes)))
        slots = np.zeros(len(hashes), np.intp)
        for index in filter(None, (self._of_recorded, self._of_task.get(put.task))):
            wanted = _halves(hashes.take(lacking))
            slots[lacking] = index.candidates(wanted[:, 0])
            lacking = lacking[(_halves(self._hashes.take(slots[lacking])) != wanted).any(axis=1)]
        slots[lacking] = new = self._take_slots(len(lacking))
        self._hashes[new] = hashes.take(lacking)
        return slots[firsts], Arrival(lacking, new)

    def _take_slots(self, count: int) -> Numbers:
        fresh = max(count - len(self._free), 0)
        self._room.count(fresh * PAGE_BYTES)
        slots = np.concatenate([self._free[:count], np.arange(self._end, self._end + fresh)])
        self._free, self._end = self._free[count:], self._end + fresh
        return slots

    def _shrink(self, end: int) -> None:
        self._advise(mmap.MADV_DONTNEED, end, self._end)
        self._room.count((end - self._end) * PAGE_BYTES)
        self._end = end

    def _advise(self, advice: int, first: int, end: int) -> None:
        with suppress(OSError):  # a kernel may have no huge pages, and locked memory cannot be freed
            self._memory.madvise(advice, first * PAGE_BYTES, (end - first) * PAGE_BYTES)


def _halves(hashes: Hashes) -> NDArray[np.uint64]:
    return hashes.view(np.uint64).reshape(-1, 2)
