"""Has the kernel note which pages a process writes, so that a copy can skip the rest. See journal/changed-pages.md.

Pages are protected through a `userfaultfd` in its asynchronous mode. The kernel itself lifts the protection at the
first write, whoever makes it, so the process never waits for its tracer. A page that is still protected therefore has
the contents that it had when it was protected. Any other page counts as changed, as all do on a host without this.
"""

import array
import fcntl
import io
import os
import struct
from collections.abc import Iterable
from contextlib import suppress

import numpy as np

from ebbtide.base import linux
from ebbtide.snapshot import limits, remapping, seccomp, x86_64
from ebbtide.snapshot.ptrace import Task

# Protection costs a fault for each page that is then written, and most of those are written before every copy.
PROTECT_EVERY_COPIES = 8
OLDEST_KERNEL = 6, 13  # before this, `mremap` left the protection of pages in disorder
CAN_SCAN = limits.kernel_version() >= (6, 7)

_HUGE_PAGE_BYTES = 2 << 20
_USER_MODE_ONLY = 1  # which needs no privilege
_API, _REGISTER, _SET_PROTECTION, _PAGEMAP_SCAN = 0xC018AA3F, 0xC020AA00, 0xC018AA06, 0xC0606610  # for `ioctl`
_API_VERSION, _FEATURE_WP_ASYNC, _MODE_WP, _WP_MATCHING = 0xAA, 1 << 15, 2, 1
_IS_WATCHED, _IS_WRITTEN, _IS_FILE, _IS_PRESENT, _IS_SWAPPED, _IS_ZERO, _IS_HUGE = 1, 2, 4, 8, 16, 32, 64
_SCAN_BYTES, _REGIONS_AT_ONCE = 96, 512


class WriteWatch:
    """Watches one process, until that ends or calls `exec`. The process itself keeps no descriptor for this."""

    def __init__(self, task: Task) -> None:
        """The task must be able to make calls for the tracer."""
        self.period = object()  # a new object each time that pages are protected
        self._copies = 0
        self._file: io.FileIO | None = None
        if limits.kernel_version() >= OLDEST_KERNEL:
            with suppress(OSError):  # as in Docker
                file = _open_userfaultfd(task)
                seccomp.stop_once_thawed(task, dict.fromkeys(remapping.CALLS, seccomp.ALWAYS))
                self._file = file

    def after_copy(self, pid: int, ranges: Iterable[tuple[int, int]]) -> None:
        """Now and then, protects the pages in these mappings.

        The whole rank must be frozen: a read from a disk that is under way could write to a page without a fault.
        """
        self._copies += 1
        if not self._file or self._copies % PROTECT_EVERY_COPIES != 1:
            return
        self.period = object()
        try:
            for start, end in ranges:
                fcntl.ioctl(self._file, _REGISTER, struct.pack("3Q8x", start, end - start, _MODE_WP))
                fcntl.ioctl(self._file, _SET_PROTECTION, struct.pack("3Q", start, end - start, 0))  # see `unwritten`
            # A write would split a protected huge page, and the program would run more slowly from then on.
            _scan(pid, _IS_WATCHED | _IS_PRESENT, _IS_FILE | _IS_HUGE, _WP_MATCHING)
        except OSError:
            self.close()

    def unwritten(self, pid: int) -> list[tuple[int, int]]:
        """The start and end of each stretch of pages that has stayed protected throughout the period.

        A page's own flag does not suffice. If `mremap` joins a mapping to a watched one, the kernel ceases to watch
        both, and leaves that flag on the other's pages for good.
        """
        return _scan(pid, _IS_WATCHED | _IS_PRESENT, _IS_FILE | _IS_WRITTEN) if self._file else []

    def drop_markers(self, pid: int) -> bool:
        """Returns whether there were any.

        A protected page of a file's private map leaves a marker when it is discarded, as when the file is shortened.
        The kernel shows that as a swapped page. Lifting the protection removes it, and leaves a true one as it is.
        """
        if not (file := self._file):
            return False
        for start, end in (found := _scan(pid, _IS_WATCHED | _IS_SWAPPED, _IS_WRITTEN)):
            with suppress(ValueError):  # the watch has ended while another thread was taking a sample
                fcntl.ioctl(file, _SET_PROTECTION, struct.pack("3Q", start, end - start, 0))
        return bool(found)

    def close(self) -> None:
        if self._file:
            self._file.close()
        self._file = None


def only_read(pid: int, start: int, end: int) -> list[tuple[int, int]]:
    """The stretches that show the kernel's page of zeros, as far as it can tell."""
    return _scan(pid, _IS_PRESENT | _IS_ZERO, 0, start=start, end=end) if CAN_SCAN else []


def has_huge_pages(pid: int, start: int, end: int) -> bool:
    """Only where the kernel `CAN_SCAN`."""
    return end - start >= _HUGE_PAGE_BYTES and bool(_scan(pid, _IS_PRESENT | _IS_HUGE, 0, start=start, end=end))


def _scan(
    pid: int, wanted: int, unwanted: int, action: int = 0, start: int = 0, end: int = x86_64.ADDRESS_SPACE_END
) -> list[tuple[int, int]]:
    """Finds the pages that are in all the wanted categories and in none of the others."""
    found, regions = list[tuple[int, int]](), np.empty((_REGIONS_AT_ONCE, 3), np.int64)
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pagemap:
        while start < end:
            where = start, end, 0, regions.ctypes.data, len(regions), 0
            request = array.array("Q", [_SCAN_BYTES, action, *where, unwanted, wanted | unwanted, 0, _IS_PRESENT])
            count = fcntl.ioctl(pagemap, _PAGEMAP_SCAN, request)
            found += zip(*regions[:count, :2].T.tolist(), strict=True)
            start = found[-1][1] if count == len(regions) else end
    return found


def _open_userfaultfd(task: Task) -> io.FileIO:
    """Only the process itself can make one for its memory."""
    theirs = task.call("userfaultfd", os.O_CLOEXEC | _USER_MODE_ONLY)
    try:
        with io.FileIO(linux.pidfd_open(task.pid)) as process:
            file = io.FileIO(linux.pidfd_getfd(process.fileno(), theirs))
    finally:
        task.call("close", theirs)
    try:
        fcntl.ioctl(file, _API, struct.pack("2Q8x", _API_VERSION, _FEATURE_WP_ASYNC))
    except OSError:
        file.close()
        raise
    return file
