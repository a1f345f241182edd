"""Finds out whether another rank of the job holds a deleted file or a named pipe, on this host.

Other jobs' ranks are not searched: a host may have a thousand, and the job would stand still meanwhile. A job's workers
know nothing of each other's processes, so each tracer's thread is named after its job. Only for a file outside the
rank's folders, which anyone may have opened, are all the processes searched.
"""

import functools
import os
import re
import threading
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress

import xxhash

from ebbtide.snapshot import procfs
from ebbtide.snapshot.procfs import Inode
from ebbtide.snapshot.ptrace import syscall
from ebbtide.snapshot.table import Prctl

_TRACER = re.compile(rb"\nTracerPid:\s+(\d+)")


def name_tracer(job: str) -> None:
    """Names the calling thread. A name holds 15 bytes, and two jobs with one name only cost each other time."""
    syscall("prctl", Prctl.SET_NAME, f"tracer-{xxhash.xxh32_hexdigest(job.encode())}".encode())


class Holders:
    """What the job's processes hold. A tracer reads it once for a capture, as a rank may hold many deleted files."""

    def __init__(self, of_the_whole_host: bool) -> None:
        self._others: set[int] = set()  # the processes of other tracers
        self._maps: dict[int, str] = {}
        self._descriptors = defaultdict[Inode, list[tuple[int, int]]](list)
        for pid, tracer in _processes(of_the_whole_host):
            if tracer != threading.get_native_id():
                self._others.add(pid)
            with suppress(OSError):  # it is another user's, or has ended
                self._maps[pid] = procfs.read(f"/proc/{pid}/maps")
                for number in os.listdir(folder := f"/proc/{pid}/fd"):
                    with suppress(FileNotFoundError):
                        self._descriptors[procfs.inode(os.stat(f"{folder}/{number}"))].append((pid, int(number)))

    def share(self, inode: Inode) -> bool:
        """Whether a process of another tracer holds the file, and any holder can write it. Each would get a copy."""
        holds: list[tuple[int, bool]] = []
        for pid, number in self._descriptors[inode]:
            with suppress(OSError):
                holds.append((pid, bool(procfs.position_and_flags(pid, number)[1] & os.O_ACCMODE)))
        for pid in (pid for pid, text in self._maps.items() if f" {inode[1]} " in text):
            with suppress(OSError):
                shared = (area for area in procfs.areas(pid) if area.inode == inode and area.permissions[3] == "s")
                holds += [(pid, "mw" in area.flags) for area in shared]
        return any(pid in self._others for pid, _ in holds) and any(writes for _, writes in holds)


def _processes(of_the_whole_host: bool) -> Iterator[tuple[int, int]]:
    """Each with its tracer. The calling thread must be one of the job's tracers."""
    own_name = procfs.read("/proc/thread-self/comm")

    @functools.cache
    def may_be_the_jobs(tracer: int) -> bool:
        with suppress(OSError):  # /proc may hide a worker
            return procfs.read(f"/proc/{tracer}/comm") == own_name
        return True

    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):  # it has ended
            tracer = int(found[1]) if (found := _TRACER.search(procfs.read_bytes(f"/proc/{pid}/status"))) else 0
            if int(pid) != os.getpid() and (of_the_whole_host or (tracer and may_be_the_jobs(tracer))):
                yield int(pid), tracer
