"""Has the kernel report which files under a folder are opened, by whatever code and by whichever process."""

import os
import select
import struct
from collections.abc import Iterator
from contextlib import suppress

from ebbtide.base import linux

# Of inotify. _CLOSED is of a file that was open for writing.
_CLOSED, _OPENED, _MOVED_TO, _CREATED, _IS_FOLDER = 0x08, 0x20, 0x80, 0x100, 0x4000_0000
_EVENT = struct.Struct("iIII")
_READ_BYTES = 1 << 16


class FileEvents:
    """The constructor raises OSError if the user has no inotify instance left."""

    def __init__(self, root: str) -> None:
        self._descriptor = linux.inotify_init()
        self._folders: dict[int, str] = {}
        self._poller = select.poll()
        self._poller.register(self._descriptor, select.POLLIN)
        self._watch(root)

    def take(self) -> Iterator[tuple[str, bool]]:
        """The paths that were opened since the last call, new folders included, and whether each was written."""
        while self._poller.poll(0):
            data, at = os.read(self._descriptor, _READ_BYTES), 0
            while at < len(data):
                watch, mask, _, length = _EVENT.unpack_from(data, at)
                at += _EVENT.size + length
                name = os.fsdecode(data[at - length : at].rstrip(b"\0"))
                if not name or watch not in self._folders or name == "__pycache__":
                    continue
                path = os.path.join(self._folders[watch], name)
                if mask & _IS_FOLDER:
                    yield from ((new, True) for new in (self._watch(path) if mask & (_CREATED | _MOVED_TO) else ()))
                else:
                    yield path, not mask & _OPENED

    def _watch(self, top: str) -> list[str]:
        found = []
        for folder, subfolders, _ in os.walk(top):
            subfolders[:] = [name for name in subfolders if name != "__pycache__"]
            with suppress(OSError):  # it has been removed, or the user has no watch left
                mask = _CLOSED | _OPENED | _MOVED_TO | _CREATED
                self._folders[linux.inotify_add_watch(self._descriptor, folder, mask)] = folder
                found += [folder, *(entry.path for entry in os.scandir(folder) if entry.is_file())]
        return found
