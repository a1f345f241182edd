"""Finds another name of a file elsewhere, so that a rollback can bring back a hard link that the job has removed.

The journal cannot keep a link of its own: it may lie on another disk, and the job would count it.
"""

import os
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from msgspec import structs

from ebbtide.directory.evidence import state_of
from ebbtide.store.trees import Entry

_MOST_LEVELS = 4
_MOST_CPU_S, _LONGEST_S = 2.0, 20.0  # for all the searches of one rollback


class Twins:
    def __init__(self) -> None:
        self._names, self._seen = defaultdict[tuple[int, int], list[bytes]](list), set[bytes]()
        self._until: tuple[float, float] | None = None

    def find(self, was: Entry) -> bytes | None:
        """A name under which that very file is still in that state. It looks below the nearest folders first."""
        above = [bytes(folder) for folder in Path(os.fsdecode(was.path)).parents if os.path.isdir(folder)]
        device = os.stat(above[0]).st_dev
        for top in above[:-1][:_MOST_LEVELS]:
            self._walk([top], device)
            for name in self._names[device, was.inode]:
                if structs.replace(state_of(name), path=was.path) == was:
                    return name
        return None

    def _walk(self, folders: list[bytes], device: int) -> None:
        self._until = self._until or (time.thread_time() + _MOST_CPU_S, time.monotonic() + _LONGEST_S)
        while folders and time.thread_time() < self._until[0] and time.monotonic() < self._until[1]:
            with suppress(OSError):
                if (folder := folders.pop()) not in self._seen and os.stat(folder).st_dev == device:
                    self._seen.add(folder)
                    for entry in list(os.scandir(folder)):
                        is_folder = entry.is_dir(follow_symlinks=False)
                        (folders if is_folder else self._names[device, entry.inode()]).append(entry.path)
