"""What one machine holds of one job's fast copies. Calls may come from any thread.

A page is named by the hash of its contents, and lies in a *slot* of the keeper's memory. Pages that have not changed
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

from ebbtide.copies.room import KeeperError, Room
from ebbtide.snapshot.image import HASH, PAGE_BYTES, Numbers, hash_pages
from ebbtide.store.images import first_equal, runs_of

CHECK_EVERY = 61  # each copy checks one in this many of the pages that it may build on, and the next checks others
PARITY_MARK = np.uint64(0xFFFF)  # set in the second half of a name that is not its page's hash
ZEROS = hash_pages(memoryview(bytes(PAGE_BYTES)), np.arange(1))[0]  # the name of a page of zeros
_PAGES_AT_ONCE = 256  # that are given back to the kernel
_SLOTS_A_HUGE_PAGE = 512
_DROPPED = "it ran short of memory, and has dropped that copy"
_NO_SLOTS = np.zeros(0, np.intp)

Stamp = tuple[int, int]  # names a copy: its attempt, and its iteration
Hashes = NDArray[np.void]


class Put(Struct, frozen=True, array_like=True, tag=True):
    """Asks a keeper to hold one rank of a copy, or one shard of it."""

    stamp: Stamp
    rank: int
    task: int
    recorded: Stamp | None  # the copy that a rollback would go to. No other older one is needed
    hashes: bytes  # the names of its pages
    tail: bytes  # what follows those
    pages_at: int = 0  # their address in the task's process, if they lie there in order


class Get(Struct, frozen=True, array_like=True, tag=True):
    stamp: Stamp
    rank: int
    pages: int  # that the reader expects


@dataclass(frozen=True, eq=False)
class Arrival:
    """What a keeper still needs for a `Put`."""

    lacking: Numbers  # those of the rank's pages that must be sent, in order
    slots: Numbers  # where they go
    fresh: Numbers  # those of the slots that have no memory yet


def ranges_of(pages: memoryview, numbers: Numbers) -> list[memoryview]:
    """These pages in this order, in as few pieces as may be."""
    return [pages[first * PAGE_BYTES : end * PAGE_BYTES] for first, end in runs_of(numbers)]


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
        self.room, self._lock = room, threading.Lock()
        most_slots = room.most_bytes // PAGE_BYTES + 1
        self._memory = mmap.mmap(-1, most_slots * PAGE_BYTES, mmap.MAP_PRIVATE)
        self.pages, self._hashes = memoryview(self._memory), np.zeros(most_slots, HASH)
        self._advise(mmap.MADV_HUGEPAGE, 0, most_slots)
        self._has_memory = np.zeros(0, bool)  # by slot. No later one has any
        self._free = _NO_SLOTS  # those with memory come first
        self._held: dict[tuple[Stamp, int], tuple[Numbers, bytes]] = {}  # each rank's slots and tail
        self._arriving: set[Arrival] = set()
        self._newest: Stamp = (0, 0)
        self._of_recorded: _Index | None = None
        self._of_task: dict[int, _Index] = {}  # the last rank that each worker has given to the newest copy
        self._is_closed = False
        self.dropped: Stamp | None = None  # a shortage has taken this copy, and all older ones
        self._was_short = False  # of memory, when a copy was last recorded

    @property
    def is_short(self) -> bool:
        """Whether it has given memory back, and will again. The worker then gives back its own."""
        return self._was_short and self.room.is_short

    @property
    def used_bytes(self) -> int:
        return int(np.count_nonzero(self._has_memory)) * PAGE_BYTES

    def get(self, wanted: Get) -> tuple[list[memoryview], bytes]:
        """Returns the pages and the tail."""
        if (found := self._held.get((wanted.stamp, wanted.rank))) is None or len(found[0]) != wanted.pages:
            was_dropped = self.dropped and wanted.stamp <= self.dropped
            raise KeeperError(_DROPPED if was_dropped else "it does not have that copy")
        return ranges_of(self.pages, found[0]), found[1]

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
            with self._lock:
                self._check_wanted(put)
                self._held[put.stamp, put.rank] = slots, put.tail
                if len(slots):
                    self._of_task[put.task] = _Index(self._hashes, slots)
        finally:
            with self._lock:
                self._arriving.remove(arrival)
                self.room.note_arrived(len(arrival.fresh) * PAGE_BYTES)

    def follow(self, recorded: Stamp) -> None:
        """The controller has recorded this copy, so no rollback will need an older one."""
        with self._lock:
            self._was_short = self.room.is_short
            if recorded >= self._newest and not self._arriving:  # or else the next copy drops them
                self._keep_only(recorded)
                if self._was_short:
                    self._give_back(self._free)

    def give_back_spare(self) -> None:
        """Gives back the memory that no copy lies in."""
        with self._lock:
            self._give_back(self._free, shortest=1)

    def drop_copies(self) -> None:
        """Gives back all memory, but that of ranks which are just arriving. The next copy is welcome again."""
        with self._lock:
            self.dropped = self._newest
            self._keep_only(None)
            self._give_back(self._free, shortest=1)

    def close(self) -> None:
        with self._lock:
            self._is_closed, self._held = True, {}
            self._give_back(np.arange(len(self._has_memory)), shortest=1)

    def _check_wanted(self, put: Put) -> None:
        if self._is_closed or put.stamp < self._newest:
            raise KeeperError("the job has gone past that copy")
        if put.stamp == self.dropped:  # its earlier ranks are gone, and so are the pages that this one builds on
            raise KeeperError(_DROPPED)

    def _begin_copy(self, stamp: Stamp, recorded: Stamp | None) -> None:
        kept = self._keep_only(recorded)
        # A new attempt may have met damage here, so it builds on nothing.
        if len(kept) and stamp[0] == self._newest[0] and self._seems_intact(kept, stamp[1]):
            self._of_recorded = _Index(self._hashes, kept)
        self._newest = stamp
        if self._has_memory.sum() > 3 * len(kept):  # the job has moved away, or shrunk
            self._give_back(self._free, shortest=_PAGES_AT_ONCE if len(kept) else 1)

    def _keep_only(self, stamp: Stamp | None) -> Numbers:
        """Returns that copy's slots, and frees the others."""
        self._held = {name: held for name, held in self._held.items() if name[0] == stamp}
        self._of_recorded, self._of_task = None, {}
        is_used = np.zeros(len(self._has_memory), bool)
        for slots, _ in self._held.values():
            is_used[slots] = True
        kept = np.flatnonzero(is_used)
        for arrival in self._arriving:  # a worker that was paused may yet write to these
            is_used[arrival.slots] = True
        self._set_free(np.flatnonzero(~is_used))
        return kept

    def _set_free(self, slots: Numbers) -> None:
        self._free = slots[np.argsort(~self._has_memory[slots], kind="stable")]

    def _seems_intact(self, slots: Numbers, iteration: int) -> bool:
        """Damage would otherwise pass from copy to copy."""
        sample = slots[np.random.default_rng(iteration).integers(min(CHECK_EVERY, len(slots))) :: CHECK_EVERY]
        sample = sample[_halves(self._hashes)[sample, 1] & PARITY_MARK != PARITY_MARK]
        return bool(hash_pages(self.pages, sample).tobytes() == self._hashes[sample].tobytes())

    def _find_slots(self, put: Put) -> tuple[Numbers, Arrival]:
        hashes = np.frombuffer(put.hashes, HASH)
        firsts = first_equal(hashes) if len(hashes) else _NO_SLOTS
        lacking = np.flatnonzero(firsts == np.arange(len(hashes)))
        slots = np.zeros(len(hashes), np.intp)
        for index in filter(None, (self._of_recorded, self._of_task.get(put.task))):
            wanted = _halves(hashes.take(lacking))
            slots[lacking] = index.candidates(wanted[:, 0])
            lacking = lacking[(_halves(self._hashes.take(slots[lacking])) != wanted).any(axis=1)]
        new, fresh = self._take_slots(len(lacking))
        slots[lacking] = new
        self._hashes[new] = hashes.take(lacking)
        return slots[firsts], Arrival(lacking, new, fresh)

    def _take_slots(self, count: int) -> tuple[Numbers, Numbers]:
        """Also returns those that are fresh."""
        reused, end = np.sort(self._free[:count]), len(self._has_memory)
        added = np.arange(end, end + count - len(reused))
        fresh = np.concatenate([reused[~self._has_memory[reused]], added])
        self.room.take(len(fresh) * PAGE_BYTES)
        self._free, self._has_memory = self._free[count:], np.pad(self._has_memory, (0, len(added)))
        self._has_memory[fresh] = True
        return np.concatenate([reused, added]), fresh

    def _give_back(self, slots: Numbers, shortest: int = _PAGES_AT_ONCE) -> None:
        """Short runs keep their memory, since freeing them would split huge pages for little.

        But they do not in a huge page that is nearly free, as where ranks' libraries have turned out to be alike.
        """
        is_nearly_free = np.bincount(slots // _SLOTS_A_HUGE_PAGE) >= _SLOTS_A_HUGE_PAGE * 3 // 4
        for first, end in runs_of(np.sort(slots[self._has_memory[slots]])):
            if end - first >= shortest or is_nearly_free[first // _SLOTS_A_HUGE_PAGE]:
                self._advise(mmap.MADV_DONTNEED, first, end)
                self._has_memory[first:end] = False
                self.room.give_back((end - first) * PAGE_BYTES)
        self._set_free(self._free)

    def _advise(self, advice: int, first: int, end: int) -> None:
        with suppress(OSError):  # a kernel may have no huge pages, and locked memory cannot be freed
            self._memory.madvise(advice, first * PAGE_BYTES, (end - first) * PAGE_BYTES)


def _halves(hashes: Hashes) -> NDArray[np.uint64]:
    return hashes.view(np.uint64).reshape(-1, 2)
