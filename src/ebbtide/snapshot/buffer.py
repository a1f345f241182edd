"""Memory for an image's pages. Finding fresh pages takes the kernel longer than the copy, so it is done ahead.

A page keeps its slot from one copy to the next, so one that the rank has not written is neither copied nor hashed.
The buffers of a worker's ranks can begin as private maps of one sample, and then share the pages that stay equal to it.
"""

import mmap
import os
import threading
import weakref
from collections.abc import Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from ebbtide.base import linux
from ebbtide.base.memory import fresh_bytes
from ebbtide.snapshot import runs, stub
from ebbtide.snapshot.image import HASH, PAGE_BYTES, Image, KnownHashes, Numbers
from ebbtide.snapshot.pages import OwnPages, Plan
from ebbtide.snapshot.ptrace import syscall
from ebbtide.snapshot.runs import NOWHERE
from ebbtide.snapshot.sample import Sample
from ebbtide.snapshot.write_watch import WriteWatch

_SPARE_BYTES = 1 << 20
_MAP_FIXED = 0x10


class Memory(Struct):
    """The pages that are to be saved of one frozen process."""

    own: OwnPages
    ranges: list[tuple[int, int]]  # in which they were sought
    watch: WriteWatch | None
    period: object  # the watch's, when they were found
    relatives: list[int] = []  # the places of its parent and its elder sibling among the rank's processes


class Seed:
    """A running rank's sample, kept in a file for buffers to begin with."""

    def __init__(self, sample: Sample) -> None:
        self.size, self._outline = len(sample.pages), sample.outline
        self._numbers, self._slots = sample.numbers, sample.slots
        self._descriptor = linux.memfd_create("ebbtide-seed")
        weakref.finalize(self, os.close, self._descriptor)
        with open(self._descriptor, "wb", closefd=False) as file:
            file.write(sample.pages)

    def new_memory(self, size: int) -> memoryview:
        memory = fresh_bytes(max(size, self.size + _SPARE_BYTES), self.size)
        address = np.frombuffer(memory, np.uint8).ctypes.data
        if self.size:  # a rank that was sampled in the middle of an exec has given no page
            syscall("mmap", address, self.size, stub.READ_WRITE, mmap.MAP_PRIVATE | _MAP_FIXED, self._descriptor)
        return memory

    def unchanged_slots(self, memory: Memory) -> Numbers:
        """For each page, the slot of new memory that has its present contents, or `NOWHERE`."""
        slots = runs.look_up(memory.own.numbers, self._numbers, self._slots)
        covered = memory.own.only(is_equal := slots != NOWHERE)
        is_equal[is_equal] = self._outline.agrees(covered.numbers, covered.hashes())
        return np.where(is_equal, slots, NOWHERE)

    def known_hashes(self) -> KnownHashes:
        known = KnownHashes(self.size // PAGE_BYTES)
        known.halves[self._slots] = np.frombuffer(self._outline.hashes, np.uint64).reshape(-1, 2)
        return known


class _Held(Struct, frozen=True):
    """What a buffer has of one process."""

    numbers: Numbers
    slots: Numbers


class _Contents(Struct, frozen=True):
    image: Image  # without a head
    processes: dict[object, _Held]  # by the period in which each was copied
    seed: Seed | None = None  # if nothing has been copied yet

    def unchanged_slots(self, memory: Memory) -> Numbers:
        """For each page, the slot that has its present contents, or `NOWHERE`."""
        if (held := self.processes.get(memory.period)) is None:
            return np.full(len(memory.own.numbers), NOWHERE)
        return np.where(memory.own.are_unwritten, runs.look_up(memory.own.numbers, held.numbers, held.slots), NOWHERE)


_NOTHING = _Contents(Image(b"", memoryview(b""), []), {})


def _originals(memories: Sequence[Memory], before: _Contents) -> Numbers:
    """For each page of all the processes, the place of the first that it has been shared with since a fork."""
    starts = np.cumsum([0, *(len(memory.own.numbers) for memory in memories)])
    found = np.arange(starts[-1])
    for memory, start in zip(memories, starts, strict=False):
        unmatched = np.flatnonzero(~memory.own.are_exclusive)
        for index in memory.relatives:
            theirs = np.flatnonzero(~(other := memories[index]).own.are_exclusive)
            theirs = runs.look_up(memory.own.numbers[unmatched], other.own.numbers[theirs], theirs)
            own, theirs = unmatched[theirs != NOWHERE], theirs[theirs != NOWHERE]
            slots = before.unchanged_slots(memory)[own]
            is_equal = (slots != NOWHERE) & (slots == before.unchanged_slots(other)[theirs])
            is_equal[~is_equal] = memory.own.only(own[~is_equal]).equal(other.own.only(theirs[~is_equal]))
            found[start + own[is_equal]] = found[starts[index] + theirs[is_equal]]
            unmatched = np.setdiff1d(unmatched, own[is_equal], assume_unique=True)
    return found


class Buffer:
    """Holds the pages of one image at a time. The next copy into it overwrites them, and nothing else may."""

    def __init__(self) -> None:
        self.seed: Seed | None = None  # for the next time that it grows
        self._memory = fresh_bytes(0)
        self._contents = _NOTHING
        self._growing = threading.Lock()

    def __len__(self) -> int:
        return len(self._memory)

    def reserve(self, size: int) -> memoryview:
        """The first `size` bytes. If the buffer must grow, it takes some room to spare, and touches every page."""
        with self._growing:  # a pause can begin while another thread still gets the memory
            if size > len(self._memory):
                self._memory, self._contents = fresh_bytes(0), _NOTHING  # first, so that both are never held at once
                seed, room = self.seed, size + size // 16 + _SPARE_BYTES
                self._memory = seed.new_memory(room) if seed else fresh_bytes(room)
                if seed:
                    self._contents = _Contents(Image(b"", self._memory, [], seed.known_hashes()), {}, seed)
            return self._memory[:size]

    def fill(self, plan: Plan, memories: Sequence[Memory]) -> tuple[Image, list[Numbers]]:
        """Returns an image without a head or files, and the slots of each process's pages."""
        first, counts = plan.size // PAGE_BYTES, [len(memory.own.numbers) for memory in memories]
        originals = _originals(memories, self._contents)
        is_original = originals == np.arange(len(originals))
        pages = self.reserve((total := first + int(is_original.sum())) * PAGE_BYTES)
        before = self._contents if self._contents.image.pages.obj is pages.obj else _NOTHING
        self._contents = _NOTHING  # in case the copy fails half way

        slots = np.concatenate([before.unchanged_slots(memory) for memory in memories])
        if before.seed:  # for one process only, since its forks would want the same slots
            slots[: counts[0]] = before.seed.unchanged_slots(memories[0])
        stays, is_free, known = (first <= slots) & (slots < total), np.arange(total) >= first, KnownHashes(total)
        if len(memories) > 1:  # pages that had one slot may now each need their own
            candidates, stays = np.flatnonzero(stays & is_original), np.zeros_like(stays)
            stays[candidates[np.unique(slots[candidates], return_index=True)[1]]] = True
        is_free[kept := slots[stays]] = False
        slots[is_read := is_original & ~stays] = np.flatnonzero(is_free)
        if before.image.known:
            known.halves[kept] = before.image.known.halves.take(kept, axis=0)

        plan.copy(pages)
        tables, held = np.split(slots[originals], ends := np.cumsum(counts)[:-1]), {}
        for memory, table, changed in zip(memories, tables, np.split(is_read, ends), strict=True):
            memory.own.only(changed).read(table[changed], pages)
            if memory.watch:
                memory.watch.after_copy(memory.own.pid, memory.ranges)
                held[memory.watch.period] = _Held(memory.own.numbers, table)
        self._contents = _Contents(image := Image(b"", pages, [], known), held)
        return image, tables

    def hashes(self, memory: Memory) -> NDArray[np.void]:
        """Of the process's pages as they are now. It reads only those that have changed since they were copied here."""
        contents = self._contents
        changed = (slots := contents.unchanged_slots(memory)) == NOWHERE
        found = np.zeros(len(slots), HASH)
        found[~changed], found[changed] = contents.image.hashes(slots[~changed]), memory.own.only(changed).hashes()
        return found
