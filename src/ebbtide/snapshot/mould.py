"""A mould is a process that has a sample's mappings and pages, and runs none of its code. See journal/moulds.md.

A restore forks it, and then changes only what differs. The ranks that come of one mould share the rest of its memory.
"""

import bisect
import os
import signal
import socket
import threading
from collections.abc import Mapping as Table
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

from msgspec.structs import replace

from ebbtide.base import linux
from ebbtide.snapshot import enclosure, known_files, restore_memory, stub, x86_64
from ebbtide.snapshot.head import KnownFile, Mapping, Stored
from ebbtide.snapshot.ptrace import Stops, Task
from ebbtide.snapshot.sample import Sample, is_ordinary
from ebbtide.snapshot.table import Clone

# Plain memory is mapped this much wider, so that a rank's longer heap still lies within one of the mould's mappings.
# Adding to it later would leave two, and `mremap` fails across those.
_MARGIN_BYTES = 16 << 20
_LOWEST_ADDRESS = 1 << 20
_VDSO_AT = x86_64.SPARE_VDSO_AT - (2 << 20)


class Mould:
    """Any thread may use it. If its process is missing or is killed, ranks are restored without, only more slowly."""

    def __init__(self, sample: Sample, stand_ins: Table[Stored, str]) -> None:
        self.sample, self._files = sample, _files(sample.layout.stored, stand_ins)
        self._mappings = _widened(sample.layout.mappings)
        self._starts = [mapping.start for mapping in self._mappings]
        self._lock, self._closing, self._pid = threading.Lock(), ExitStack(), 0
        self._channel, theirs = socket.socketpair()
        self._closing.enter_context(self._channel)
        # The thread that makes a process could take its stops from a later tracer, so that thread ends at once.
        with theirs, ThreadPoolExecutor(1) as thread, suppress(OSError, MemoryError):
            self._pid = thread.submit(self._build, theirs).result()

    def fork(self, stops: Stops, channel: socket.socket) -> Task | None:
        """As `enclosure.spawn_empty`, but the process has the mould's memory."""
        with self._lock:
            pid, self._pid = self._pid, 0
            if not pid:
                return None
            try:
                (task := Task(pid, stops)).seize()
            except ProcessLookupError:
                return None
            child = stub.spawn(task, Clone.PARENT)
            enclosure.hand_over(child, self._channel, {1: channel.fileno()})
            child.call("dup2", 1, 0)
            self._pid = _release(task)
            return child

    def provides(self, mappings: list[Mapping], stored: list[KnownFile], stand_ins: Table[Stored, str]) -> set[int]:
        """The starts of those of a saved process's mappings that lie within a like one of the mould's."""
        files, found = _files(stored, stand_ins), set()
        for wanted in filter(is_ordinary, mappings if self._mappings else ()):
            own = self._mappings[bisect.bisect_right(self._starts, wanted.start) - 1]
            if isinstance(own.source, Stored) and isinstance(wanted.source, Stored):
                is_aligned = own.offset - own.start == wanted.offset - wanted.start
                is_alike = is_aligned and self._files[own.source.index] == files[wanted.source.index]
            else:
                is_alike = own.source is wanted.source
            if is_alike and own.permissions == wanted.permissions and own.start <= wanted.start < wanted.end <= own.end:
                found.add(wanted.start)
        return found

    def close(self) -> None:
        """Ends the process. The ranks that came of it run on."""
        with self._lock, self._closing:
            self._pid = 0

    def _build(self, channel: socket.socket) -> int:
        stops, sample = Stops(), self.sample
        try:
            task = enclosure.spawn_for_restores(stops, channel)
        finally:  # one that is killed before it is traced must be waited for too
            for pid in stops.living:
                self._closing.callback(_end, linux.pidfd_open(pid))
        stub.plant(task)
        stub.run(task, [("dup2", 0, 1), ("close", 0)])  # files are opened as descriptor 0
        restore_memory.clear(task, [], _VDSO_AT)
        paths: dict[object, bytes] = {Stored(index): path for index, (path, _) in enumerate(self._files)}
        pages = restore_memory.Pages(sample.numbers, sample.slots, sample.pages)
        restore_memory.fill(task, self._mappings, set(), [pages], paths)
        for file, (path, _) in zip(sample.layout.stored, self._files, strict=True):
            if not known_files.is_here(replace(file, path=path)):
                raise FileNotFoundError(f"{os.fsdecode(path)} has just been replaced")
        task.call("dup2", 1, 0)
        return _release(task)


def _files(stored: list[KnownFile], stand_ins: Table[Stored, str]) -> list[tuple[bytes, str]]:
    """This host's path for each, and its hash."""
    return [(os.fsencode(stand_ins.get(Stored(index), file.path)), file.sha256) for index, file in enumerate(stored)]


def _widened(mappings: list[Mapping]) -> list[Mapping]:
    """Without their advice, which each rank gives for itself."""
    found: list[Mapping] = []
    limits_above = [*(mapping.start for mapping in mappings), x86_64.ADDRESS_SPACE_END][1:]
    for mapping, above in zip(mappings, limits_above, strict=True):
        start, end = mapping.start, mapping.end
        if _is_plain_memory(mapping):
            start = max(start - _MARGIN_BYTES, found[-1].end if found else min(start, _LOWEST_ADDRESS))
            end = min(end + _MARGIN_BYTES, above)
            if found and found[-1].end == start and _is_plain_memory(found[-1]):
                start = found.pop().start
        found.append(replace(mapping, start=start, end=end, flags="nr"))
    return found


def _is_plain_memory(mapping: Mapping) -> bool:
    return mapping.source is None and mapping.permissions == "rw-p"


def _release(task: Task) -> int:
    """Stops tracing the mould, so that another thread can. It ends with its worker, which closes its channel."""
    stub.begin(task, [("read", 0, stub.DATA_AT, 1), ("exit", 0)])
    task.detach()
    return task.tid


def _end(pidfd: int) -> None:
    with suppress(ProcessLookupError, ChildProcessError):
        linux.pidfd_send_signal(pidfd, signal.SIGKILL)
        os.waitid(os.P_PIDFD, pidfd, os.WEXITED)
    os.close(pidfd)
