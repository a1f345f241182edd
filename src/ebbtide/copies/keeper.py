"""What one machine holds of one job's fast copies. Calls may come from any thread."""

import mmap
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

import numpy as np
from msgspec import Struct

from ebbtide.job.values import checksum

ROOM_SHARE = 0.25  # of a machine's memory
_SLACK = 1.05  # so that a rank which grows a little fits the memory of its copy before last

Stamp = tuple[int, int]  # names a copy: its attempt, and its iteration


class KeeperError(Exception):
    """A keeper cannot take or give a rank."""


class Put(Struct, frozen=True, array_like=True, tag=True):
    """Asks a keeper to hold one rank of a copy."""

    stamp: Stamp
    rank: int
    size: int
    checksum: str
    recorded: Stamp | None  # the copy that a rollback would go to. No other older one is needed
    base: Stamp | None = None  # if the keeper has the rank in this copy, only `changed` is sent
    changed: list[tuple[int, int]] = []  # where each range begins and ends that differs from the base, in order


class Get(Struct, frozen=True, array_like=True, tag=True):
    stamp: Stamp
    rank: int


@dataclass(frozen=True)
class Arrival:
    """Where the bytes of a `Put` go."""

    has_base: bool
    gaps: list[memoryview]


class Room:
    """The memory that all the keepers of a machine may take together. Its lock covers them too."""

    def __init__(self, most_bytes: int) -> None:
        self.most_bytes, self.used_bytes = most_bytes, 0
        self.lock = threading.Lock()

    def take(self, size: int) -> mmap.mmap:
        if self.used_bytes + size > self.most_bytes:
            raise KeeperError(f"its room for copies, {self.most_bytes >> 20} MiB, is full")
        memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
        with suppress(OSError):  # a kernel may have no huge pages
            memory.madvise(mmap.MADV_HUGEPAGE)
        self.used_bytes += size
        return memory


class Keeper:
    """Holds ranks of two copies at most: the recorded one, and the newest. The next reuses the memory of the third."""

    def __init__(self, room: Room) -> None:
        self._room = room
        self._held: dict[tuple[Stamp, int], tuple[mmap.mmap, int]] = {}  # with the size
        self._spare: list[mmap.mmap] = []
        self._newest: Stamp = (0, 0)
        self._is_closed = False

    def get(self, wanted: Get) -> memoryview:
        if (found := self._find(wanted.stamp, wanted.rank)) is None:
            raise KeeperError("it does not have that copy")
        return found

    @contextmanager
    def receiving(self, put: Put) -> Iterator[Arrival]:
        """The block fills the gaps. If it raises, the keeper has nothing of the rank."""
        memory = self._make_room(put)
        try:
            view = memoryview(memory)[: put.size]
            base = self._find(put.base, put.rank) if put.base else None
            yield Arrival(base is not None, [view] if base is None else [view[start:end] for start, end in put.changed])
            if base is not None:
                _fill_from_base(view, base, put)
            # The kernel takes these pages back rather than run out of memory. They then read as zeros.
            with suppress(OSError):
                memory.madvise(mmap.MADV_FREE)
            with self._room.lock:
                self._check_wanted(put)
                self._held[put.stamp, put.rank] = memory, put.size
        except BaseException:
            with self._room.lock:
                self._room.used_bytes -= len(memory)
            raise

    def close(self) -> None:
        with self._room.lock:
            self._is_closed = True
            self._retire_all(but=None)
            self._free_spare()

    def _find(self, stamp: Stamp, rank: int) -> memoryview | None:
        found = self._held.get((stamp, rank))
        return memoryview(found[0])[: found[1]] if found else None

    def _check_wanted(self, put: Put) -> None:
        if self._is_closed or put.stamp < self._newest or (put.stamp, put.rank) in self._held:
            raise KeeperError("the job has gone past that copy")

    def _make_room(self, put: Put) -> mmap.mmap:
        with self._room.lock:
            self._check_wanted(put)
            if put.stamp > self._newest:
                self._newest = put.stamp
                self._retire_all(but=put.recorded)
            if fitting := [memory for memory in self._spare if put.size <= len(memory) <= 2 * put.size]:
                self._spare.remove(memory := min(fitting, key=len))
                return memory
            if self._room.used_bytes + (size := int(put.size * _SLACK)) > self._room.most_bytes:
                self._free_spare()
            return self._room.take(size)

    def _retire_all(self, but: Stamp | None) -> None:
        self._free_spare()
        self._spare = [self._held.pop(name)[0] for name in list(self._held) if name[0] != but]

    def _free_spare(self) -> None:
        self._room.used_bytes -= sum(map(len, self._spare))
        self._spare = []


def _fill_from_base(view: memoryview, base: memoryview, put: Put) -> None:
    """The result is checked, or damage to the base would pass from copy to copy until one was needed."""
    target, source = np.frombuffer(view, np.uint8), np.frombuffer(base, np.uint8)
    position = 0
    for start, end in [*put.changed, (put.size, put.size)]:
        unchanged = source[position:start]
        target[position : position + len(unchanged)] = unchanged
        position = end
    if checksum([view]) != put.checksum:
        raise KeeperError("the copy before is damaged")
