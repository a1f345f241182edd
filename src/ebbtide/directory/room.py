"""Notices that a rank's write has failed on a full disk, since many programs would run on with a hole in their output.

A quota does not show in the free space, and may be lifted again, so the result of every change is heard.
"""

import errno
import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

from ebbtide.base.diskspace import lacks_room
from ebbtide.directory.errors import DiskFull
from ebbtide.directory.journal import names_below

_AMPLE_BYTES = 1 << 30
_SLACK_BYTES = 64 << 20
_AMPLE_FILES = 10_000
_LOOK_EVERY_S = 0.1


def check_result(path: str, is_trial: bool, result: int) -> None:
    """`is_trial` says that the call only asks for room, on a disk that has plenty: a program may try how much it gets.

    Any other call's ENOSPC counts whatever the free space, since a neighbour can fill a disk for only an instant.
    """
    if result == -errno.EDQUOT or (result == -errno.ENOSPC and not is_trial):
        raise DiskFull(path)


def is_filled_by_others(folder: Path) -> bool:
    """Whether the folder holds at most a quarter of what is on its disk."""
    sizes = {}
    for name in names_below(str(folder)):
        with suppress(OSError):  # the ranks run on
            status = os.lstat(f"{folder}{name}")
            sizes[status.st_ino] = 512 * status.st_blocks
    return 4 * sum(sizes.values()) <= shutil.disk_usage(folder).used


class Room:
    """The free space of the disk that holds one folder."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._free_bytes, self._next_look = 0, 0.0
        self._was_used = False

    def is_tight(self, size_bytes: int) -> bool:
        """Whether a call that is about to take this much might fail."""
        if (now := time.monotonic()) >= self._next_look:
            usage, self._next_look = os.statvfs(self._folder), now + _LOOK_EVERY_S
            lacks_files = usage.f_files and usage.f_favail < _AMPLE_FILES
            self._free_bytes = 0 if lacks_files else usage.f_bavail * usage.f_frsize
        self._free_bytes -= size_bytes
        self._was_used = True
        return self._free_bytes < _AMPLE_BYTES

    def lacks(self, size_bytes: int) -> bool:
        """Leaves some slack for the machine's other ranks."""
        return shutil.disk_usage(self._folder).free < size_bytes + _SLACK_BYTES

    def check_quota(self) -> None:
        """A file system may report a quota only when a file is closed, so it is also tried before anything is saved."""
        if self._was_used and lacks_room(self._folder):
            raise DiskFull(self._folder)
        self._was_used = False
