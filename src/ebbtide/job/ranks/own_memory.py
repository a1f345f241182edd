"""Tells which allocations the job's own compiled code has made or freed, at any time.

`thunks` enters each call in a table of fixed size. A later call may take an earlier one's slot, so it can forget.
"""

import mmap
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.ranks import heap

SLOTS = 1 << 22  # each has a start and a size. The machine code has this number too, and those in `_slot_of`
MOST_OWNERS = (1 << 20) - 2
ANYONE = MOST_OWNERS + 1  # for a call as a library loads, or by one that came with it, which all blocks may share
_SPARE_BYTES, _LEAST_MAPPED = 96, 100_000  # what a mark and `malloc` may add to a size, unless it gets a mapping
PER_OWNER = 1 << 44  # an owner's number is kept above the size

threaded: list[str] = []  # the job's libraries that have threads, whose allocations have no order


@cache
def table() -> int:
    """Before it lie the build's thread and the clock. After it, each slot has four bytes for its allocation's time."""
    return heap.lasting_memory(32 + 20 * SLOTS) + 32


def clock() -> int:
    """The address of a word that counts allocations during builds, and is 0 at other times."""
    return table() - 8


def run_clock(runs: bool, thread: int) -> None:
    last = clock() - 8
    heap.set_word(last - 8, thread)
    heap.set_word(last, heap.word_at(clock()) or heap.word_at(last) or 1)
    heap.set_word(clock(), heap.word_at(last) * runs)


def sizes_and_times(starts: list[int]) -> tuple[NDArray[np.int64], NDArray[np.uint32]]:
    """Of allocations that a build has made. A time is odd if that was on a thread other than the build's."""
    slots, words = (_slot_of(np.array(starts, np.int64)) - table()) // 16, heap.words_of(heap.view(table(), 20 * SLOTS))
    return words[2 * slots + 1].astype(np.int64) % PER_OWNER, words[2 * SLOTS :].view(np.uint32)[slots]


def places_in_order(sizes: NDArray[np.int64], times: NDArray[np.uint32]) -> NDArray[np.int64]:
    """For allocations of one build: how many of them have the same size, and were made before each."""
    order, places = np.lexsort((times, sizes)), np.empty(len(sizes), np.int64)
    places[order] = np.arange(len(sizes)) - np.searchsorted(sizes[order], sizes[order])
    return places


def _slot_of(start: Any) -> Any:
    """Neighbours get neighbouring slots, and the heaps of threads, which are aligned alike, get different ones."""
    return table() + ((start >> 5) + (start >> 26) * 40503) % SLOTS * 16


def size_of(start: int) -> int | None:
    """The size that the job's code asked for. It is 0 if that code has freed the allocation, and None if not known."""
    slot = _slot_of(start)
    return heap.word_at(slot + 8) % PER_OWNER if heap.word_at(slot) == start else None


def was_freed(address: int) -> bool:
    """Whether the last that the job's code has done within the same 32 bytes was to free an allocation."""
    slot = _slot_of(address)
    return heap.word_at(slot) >> 5 == address >> 5 and not heap.word_at(slot + 8) % PER_OWNER


def note(start: int, size: int) -> None:
    heap.set_word(slot := _slot_of(start), start)
    heap.set_word(slot + 8, size)


def owner_of(start: int) -> int:
    """For an allocation that is in the table. 0 if no build has claimed it."""
    return heap.word_at(_slot_of(start) + 8) // PER_OWNER


def is_own(start: int, room: int) -> bool:
    """Whether the job's own code has made the allocation of `room` bytes that is there now."""
    if not (size := size_of(start)) or owner_of(start) == ANYONE:
        return False
    return 0 <= room - size < (_SPARE_BYTES if size < _LEAST_MAPPED else 2 * mmap.PAGESIZE)


def claim(start: int, room: int, owner: int) -> int:
    """Gives an allocation to a build, unless another has it. Returns which has it, or 0 unless it `is_own`."""
    if not is_own(start, room):
        return 0
    if not owner_of(start):
        note(start, (size_of(start) or 0) + owner * PER_OWNER)
    return owner_of(start)
