"""Lays out an image's pages, and copies them out of processes and into them."""

import array
import bisect
import errno
import itertools
import os
import struct
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress

import numpy as np

from ebbtide.snapshot.head import Span
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.snapshot.ptrace import syscall

Run = tuple[int, int]  # an address and a size

_MOST_RUNS, _MOST_BYTES = 1024, 1 << 30  # in one call
# The top byte of a page's entry in /proc/PID/pagemap: whether it is in memory or swapped, and is not a file's.
_IS_OWN = bytes(bool(top & 0xC0 and not top & 0x20) for top in range(256))
_IS_SHARED = bytes(not top & 1 for top in range(256))  # with another process, since a fork
_PAGES_AHEAD = 512


class Plan:
    """What will go where. Nothing is copied until the whole rank is known to be savable."""

    def __init__(self) -> None:
        self.size = 0
        self._parts: list[tuple[Span, Callable[[memoryview], None]]] = []

    def add_memory(self, pid: int, runs: Sequence[Run], shared_bytes: int = 0) -> Span:
        """The quicker way to read makes the kernel give the process its own copy of each page that it has shared."""
        size = sum(size for _, size in runs)
        read = _read_protected if shared_bytes > size // 4 else _read_memory
        return self._add(size, lambda view: read(pid, runs, view))

    def add_present_memory(self, pid: int, runs: Sequence[Run]) -> Span:
        """Unlike the rest, this is read at once."""
        _read_memory(pid, runs, contents := memoryview(bytearray(sum(size for _, size in runs))))
        return self._add(len(contents), lambda view: view.__setitem__(slice(None), contents))

    def add_file(self, path: str, size: int) -> Span:
        return self._add(size, lambda view: _read_file(path, view))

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


class Pagemap:
    """Reads /proc/PID/pagemap some way ahead, since most mappings are small and lie side by side."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor, self._first, self._own, self._shared = descriptor, 0, b"", b""
        self.shared_bytes = 0  # within the runs found so far

    def own_runs(self, start: int, end: int) -> list[Run]:
        """The pages of a private mapping that the process has a copy of its own of. Ask in rising order."""
        runs = []
        for at in range(start, end, _MOST_BYTES):
            page, count = at // PAGE_BYTES, min(end - at, _MOST_BYTES) // PAGE_BYTES
            if page + count > self._first + len(self._own):
                entries = os.pread(self._descriptor, 8 * max(count, _PAGES_AHEAD), 8 * page)
                tops = entries[7::8]
                self._first, self._own, self._shared = page, tops.translate(_IS_OWN), tops.translate(_IS_SHARED)
            index, last = page - self._first, page - self._first + count
            while (found := self._own.find(1, index, last)) >= 0:
                if (index := self._own.find(0, found, last)) < 0:
                    index = last
                self.shared_bytes += self._shared.count(1, found, index) * PAGE_BYTES
                runs.append(((self._first + found) * PAGE_BYTES, (index - found) * PAGE_BYTES))
        return runs


def whole_runs(start: int, end: int) -> list[Run]:
    return [(at, min(end - at, _MOST_BYTES)) for at in range(start, end, _MOST_BYTES)]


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


def write_memory(pid: int, runs: Sequence[Run], pages: memoryview) -> None:
    for batch, view in _batches(runs, pages):
        if _transfer("process_vm_writev", pid, batch, view) != len(view):
            raise MemoryError("the rank's pages could not all be written")


def _read_memory(pid: int, runs: Sequence[Run], pages: memoryview) -> None:
    for batch, view in _batches(runs, pages):
        done = 0
        with suppress(OSError):
            done = _transfer("process_vm_readv", pid, batch, view)
        if done < len(view):
            _read_protected(pid, batch, view, done)


def _read_protected(pid: int, runs: Sequence[Run], view: memoryview, done: int = 0) -> None:
    """The slower way also reads what the process itself may not. Only a map beyond its file's end cannot be read."""
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        end = 0
        for address, size in runs:
            if (end := end + size) > done:
                count = 0
                try:
                    count = os.preadv(memory.fileno(), [view[end - size : end]], address)
                except OSError as error:
                    if error.errno != errno.EIO:
                        raise
                view[end - size + count : end] = bytes(size - count)


def _batches(runs: Sequence[Run], pages: memoryview) -> Iterator[tuple[Sequence[Run], memoryview]]:
    first = total = 0
    for index, (_, size) in enumerate(runs):
        if index - first == _MOST_RUNS or total + size > _MOST_BYTES:
            yield runs[first:index], pages[:total]
            first, total, pages = index, 0, pages[total:]
        total += size
    if total:
        yield runs[first:], pages[:total]


def _transfer(name: str, pid: int, runs: Sequence[Run], view: memoryview) -> int:
    here = struct.pack("2Q", np.frombuffer(view, np.uint8).ctypes.data, len(view))
    return syscall(name, pid, here, 1, array.array("Q", itertools.chain(*runs)).tobytes(), len(runs))


def _read_file(path: str, view: memoryview) -> None:
    with open(path, "rb") as file:
        if file.readinto(view) != len(view):
            raise OSError(f"{os.path.realpath(path)} has shrunk while the rank stood still")
