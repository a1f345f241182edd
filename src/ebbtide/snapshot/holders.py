"""Finds out whether another process of this host holds a deleted file that lay outside the rank's folders.

Which ranks share one in the job's folder is for the coordinator to find: see `sharing`.
"""

import os
import re
import threading
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress

from ebbtide.base.lookups import unless_gone
from ebbtide.snapshot import procfs
from ebbtide.snapshot.procfs import Inode

_TRACER = re.compile(rb"\nTracerPid:\s+(\d+)")


class Holders:
    """What the host's processes hold. A tracer reads it once for a capture, as a rank may hold many deleted files."""

    def __init__(self) -> None:
        self._others: set[int] = set()  # the processes of other tracers
        self._maps: dict[int, str] = {}
        self._descriptors = defaultdict[Inode, list[tuple[int, int]]](list)
        for pid, tracer in _processes():
            if tracer != threading.get_native_id():
                self._others.add(pid)
            with suppress(OSError):  # it is another user's, or has ended
                self._maps[pid] = procfs.read(f"/proc/{pid}/maps")
                for number in os.listdir(folder := f"/proc/{pid}/fd"):
                    with unless_gone():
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


def _processes() -> Iterator[tuple[int, int]]:
    """Each with its tracer."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):  # it has ended
            tracer = int(found[1]) if (found := _TRACER.search(procfs.read_bytes(f"/proc/{pid}/status"))) else 0
            if int(pid) != os.getpid():
                yield int(pid), tracer
