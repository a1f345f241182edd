"""Finds a process's pages, and copies them out of it and into it. See `runs` for numbers and slots."""

import bisect
import errno
import io
import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from typing import IO

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from ebbtide.base import linux
from ebbtide.base.closed_files import read_range
from ebbtide.snapshot import runs
from ebbtide.snapshot.head import Span
from ebbtide.snapshot.image import HASH, PAGE_BYTES, Numbers, hash_pages
from ebbtide.snapshot.ptrace import syscall
from ebbtide.snapshot.runs import Mask
from ebbtide.snapshot.write_watch import WriteWatch, only_read

WORTH_SEARCHING_BYTES = 1 << 20  # for holes
_MOST_RUNS, _MOST_PAGES = 1024, 1 << 18  # in one call
_HASHED_AT_ONCE = 256  # so many pages stay in the processor's cache
# Bits in the top byte of a page's entry in /proc/PID/pagemap.
_EXCLUSIVE, _OF_A_FILE, _SWAPPED = 1, 0x20, 0x40  # the one above these says that it is in memory


class Unreadable(OSError):
    """Some pages could not be read. All the others have been."""


class OwnPages(Struct, frozen=True):
    """Pages of private mappings of which a process has a copy of its own."""

    pid: int
    numbers: Numbers
    are_exclusive: Mask  # not shared with another process since a fork
    are_unwritten: Mask  # see `write_watch`

    @classmethod
    def find(cls, pid: int, ranges: list[tuple[int, int]], watch: WriteWatch | None = None) -> "OwnPages":
        """Between these start and end addresses, which are in order."""
        numbers, flags = [np.zeros(0, np.int64)], [np.zeros(0, np.uint8)]
        with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pagemap:
            for start, end in merged(ranges):
                for first in range(start // PAGE_BYTES, last := end // PAGE_BYTES, _MOST_PAGES):
                    entries = os.pread(pagemap.fileno(), 8 * min(last - first, _MOST_PAGES), 8 * first)
                    tops = np.frombuffer(entries, np.uint8)[7::8]
                    found = np.flatnonzero(tops >= _SWAPPED)
                    numbers.append(found + first)
                    flags.append(tops[found])
        found, tops = np.concatenate(numbers), np.concatenate(flags)
        if watch and (tops & _SWAPPED).any() and watch.drop_markers(pid):
            return cls.find(pid, ranges, watch)
        are_unwritten = runs.are_within(found, watch.unwritten(pid) if watch else [])
        are_own = (tops & _OF_A_FILE == 0) & ~runs.are_within(
            found, only_read(pid, ranges[0][0], ranges[-1][1]) if ranges else []
        )
        return cls(pid, found, tops & _EXCLUSIVE != 0, are_unwritten).only(are_own)

    def only(self, chosen: Mask | Numbers | slice) -> "OwnPages":
        return OwnPages(self.pid, self.numbers[chosen], self.are_exclusive[chosen], self.are_unwritten[chosen])

    def read(self, slots: Numbers, pages: memoryview) -> None:
        """The quicker way to read makes the kernel give the process its own copy of each page that it has shared."""
        is_shared = np.count_nonzero(self.are_exclusive) < len(slots) * 3 // 4
        (_read_protected if is_shared else _read_memory)(self.pid, self.numbers, slots, pages)

    def hashes(self) -> NDArray[np.void]:
        """Without memory for a copy of them all."""
        scratch, found = memoryview(bytearray(_HASHED_AT_ONCE * PAGE_BYTES)), np.zeros(len(self.numbers), HASH)
        for first in range(0, len(found), _HASHED_AT_ONCE):
            part = self.only(chosen := slice(first, first + _HASHED_AT_ONCE))
            part.read(slots := np.arange(len(part.numbers)), scratch)
            found[chosen] = hash_pages(scratch, slots)
        return found

    def equal(self, other: "OwnPages") -> Mask:
        """Compares each page with the one at the same place in the other's list."""
        scratch, found = np.zeros((2, _HASHED_AT_ONCE, PAGE_BYTES // 8), np.int64), np.zeros(len(self.numbers), bool)
        for first in range(0, len(found), _HASHED_AT_ONCE):
            slots = np.arange(len(found[chosen := slice(first, first + _HASHED_AT_ONCE)]))
            for own, room in zip((self, other), scratch, strict=True):
                own.only(chosen).read(slots, room.data.cast("B"))
            found[chosen] = (scratch[0] == scratch[1]).all(axis=1)[slots]
        return found


def merged(ranges: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
    """Joins those that touch."""
    found: list[tuple[int, int]] = []
    for start, end in ranges:
        found.append((found.pop()[0] if found and found[-1][1] == start else start, end))
    return found


class Plan:
    """Where files' contents will go, at the start of an image's pages. They are copied once the rank proves savable."""

    def __init__(self) -> None:
        self.size = 0
        self._parts: list[tuple[Span, Callable[[memoryview], None]]] = []

    def add_memory(self, pid: int, start: int, end: int) -> Span:
        return self._add(end - start, lambda view: _read_range(pid, start, view))

    def add_present_memory(self, pid: int, start: int, end: int) -> Span:
        """Unlike the rest, this is read at once."""
        _read_range(pid, start, contents := memoryview(bytearray(max(end - start, 0))))
        return self.add_bytes(contents)

    def add_bytes(self, contents: bytes | memoryview) -> Span:
        return self._add(len(contents), lambda view: view.__setitem__(slice(None), contents))

    def add_file(self, path: str, status: os.stat_result) -> dict[int, Span]:
        """Its parts by their offsets, without its holes. The first is at 0, though it may be empty."""
        is_sparse = status.st_size - 512 * status.st_blocks >= WORTH_SEARCHING_BYTES and os.access(path, os.R_OK)
        stretches = {0: 0} | dict(_data_of(path, status.st_size)) if is_sparse else {0: status.st_size}
        return {start: self._add(end - start, partial(_read_file, path, start)) for start, end in stretches.items()}

    def add_open_file(self, pid: int, number: int, size: int) -> dict[int, Span]:
        """As `add_file`, through the process's own descriptor, for a file that cannot be opened again."""
        _read_through(pid, number, memoryview(bytearray(min(size, 1))))  # so that the capture fails, and not the copy
        return {0: self._add(size, partial(_read_through, pid, number))}

    def _add(self, size: int, fill: Callable[[memoryview], None]) -> Span:
        self._parts.append((span := Span(self.size, size), fill))
        self.size += size + -size % PAGE_BYTES
        return span

    def copy(self, pages: memoryview) -> None:
        for span, fill in self._parts:
            fill(within(pages, span))
            end = span.offset + span.size
            pages[end : end + -end % PAGE_BYTES] = bytes(-end % PAGE_BYTES)


def within(pages: memoryview, span: Span) -> memoryview:
    return pages[span.offset : span.offset + span.size]


def write_file(file: IO[bytes], parts: dict[int, Span], size: int, pages: memoryview) -> None:
    for offset, span in parts.items():
        file.seek(offset)
        file.write(within(pages, span))
    file.truncate(size)
    file.flush()


def have_contents(pid: int, start: int, end: int) -> Mask:
    """For each page, whether it is not all zeros."""
    scratch, found = np.zeros((_HASHED_AT_ONCE, PAGE_BYTES // 8), np.int64), []
    for at in range(start, end, scratch.nbytes):
        _read_range(pid, at, (part := scratch[: (end - at) // PAGE_BYTES]).data.cast("B"))
        found.append(part.any(axis=1))
    return np.concatenate(found)


def backed_bytes(pid: int, start: int, end: int) -> int:
    """How much of a mapping lies within its file, in whole pages."""

    def is_beyond(address: int) -> bool:
        try:
            return not os.pread(memory.fileno(), 1, address)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            return True

    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        return PAGE_BYTES * bisect.bisect_left(range(start, end, PAGE_BYTES), True, key=is_beyond)


def write_memory(pid: int, numbers: Numbers, slots: Numbers, pages: memoryview) -> None:
    if not _transfer("process_vm_writev", pid, numbers, slots, pages):
        raise MemoryError("the rank's pages could not all be written")


def read_buffer(pid: int, address: int, numbers: Numbers, slots: Numbers, pages: memoryview) -> bool:
    """Reads pages that are numbered from any `address` on. Returns whether the kernel has given them all."""
    with suppress(OSError):
        return _transfer("process_vm_readv", pid, numbers, slots, pages, address)
    return False


def _read_range(pid: int, start: int, view: memoryview) -> None:
    slots = np.arange(len(view) // PAGE_BYTES)
    _read_memory(pid, slots + start // PAGE_BYTES, slots, view)


def _read_memory(pid: int, numbers: Numbers, slots: Numbers, pages: memoryview) -> None:
    if not read_buffer(pid, 0, numbers, slots, pages):
        _read_protected(pid, numbers, slots, pages)


def _read_protected(pid: int, numbers: Numbers, slots: Numbers, pages: memoryview) -> None:
    """The slower way also reads what the process itself may not."""
    missed = []
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for batch in _batches(numbers, slots):
            for address, offset, size in batch.tolist():
                count = 0
                try:
                    count = os.preadv(memory.fileno(), [pages[offset : offset + size]], address)
                except OSError as error:
                    if error.errno != errno.EIO:
                        raise
                if count < size:
                    missed.append(address + count)
    if missed:
        raise Unreadable(f"its memory at {missed[0]:#x} cannot be read")


def _batches(numbers: Numbers, slots: Numbers) -> Iterator[Numbers]:
    """Runs in bytes, as many at a time as one call takes."""
    for first in range(0, len(numbers), _MOST_PAGES):
        found = runs.join(numbers[first : first + _MOST_PAGES], slots[first : first + _MOST_PAGES]) * PAGE_BYTES
        yield from (found[at : at + _MOST_RUNS] for at in range(0, len(found), _MOST_RUNS))


def _transfer(name: str, pid: int, numbers: Numbers, slots: Numbers, pages: memoryview, origin: int = 0) -> bool:
    """Whether every page has been copied."""
    assert ((slots >= 0) & (slots < len(pages) // PAGE_BYTES)).all(), "the kernel would use the worker's other memory"
    for batch in _batches(numbers, slots):
        here, there = batch[:, 1:] + [np.frombuffer(pages, np.uint8).ctypes.data, 0], batch[:, ::2] + [origin, 0]
        if syscall(name, pid, here.tobytes(), len(batch), there.tobytes(), len(batch)) != batch[:, 2].sum():
            return False
    return True


def _data_of(path: str, size: int) -> Iterator[tuple[int, int]]:
    with open(path, "rb", buffering=0) as file:
        end = 0
        try:
            while (start := file.seek(end, os.SEEK_DATA)) < size:
                yield start, min(end := file.seek(start, os.SEEK_HOLE), size)
        except OSError as error:
            if error.errno != errno.ENXIO:  # only a hole is left
                raise


def _read_through(pid: int, number: int, view: memoryview) -> None:
    """Leaves the descriptor's position alone."""
    with open(linux.pidfd_open(pid), "rb", 0) as process:
        descriptor, done = linux.pidfd_getfd(process.fileno(), number), 0
    try:
        while done < len(view):
            if not (count := os.preadv(descriptor, [view[done:]], done)):
                raise OSError("a removed file has shrunk while the rank stood still")
            done += count
    finally:
        os.close(descriptor)


def _read_file(path: str, offset: int, view: memoryview) -> None:
    is_open = os.access(path, os.R_OK)
    with open(path, "rb") if is_open else io.BytesIO(read_range(path, offset, len(view))) as file:
        file.seek(offset if is_open else 0)
        if file.readinto(view) != len(view):
            raise OSError(f"{os.path.realpath(path)} has shrunk while the rank stood still")
