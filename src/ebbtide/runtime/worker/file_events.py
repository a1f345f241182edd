"""Has the kernel report which files under a folder are opened, by whatever code and by whichever process."""

import os
import select
import struct
from collections.abc import Iterator
from contextlib import suppress
from enum import Enum, auto

from ebbtide.base import linux

# Of inotify. _CLOSED is of a file that was open for writing.
_ACCESSED, _MODIFIED, _CLOSED, _CLOSED_READ_ONLY = 0x01, 0x02, 0x08, 0x10
_OPENED, _MOVED_TO, _CREATED, _IS_FOLDER = 0x20, 0x80, 0x100, 0x4000_0000
_EVENT = struct.Struct("iIII")
_READ_BYTES = 1 << 16


class Seen(Enum):
    OPENED = auto()
    WRITTEN = auto()  # it has been created
    CLOSED = auto()  # by a writer, which may be the garbage of a block that has left
    # The rest are reported only after `watch_contents`.
    OPENED_TO_READ = auto()
    READ = auto()
    CHANGED = auto()


_OF_CONTENTS = {_ACCESSED: Seen.READ, _MODIFIED: Seen.CHANGED, _CLOSED_READ_ONLY: Seen.OPENED_TO_READ}


class FileEvents:
    """The constructor raises OSError if the user has no inotify instance left."""

    def __init__(self, root: str) -> None:
        self._descriptor = linux.inotify_init()
        self._folders: dict[int, str] = {}
        self._files: dict[int, str] = {}
        self._poller = select.poll()
        self._poller.register(self._descriptor, select.POLLIN)
        self._watch(root)

    def watch_contents(self, path: str, changes: bool) -> None:
        with suppress(OSError):  # it has been removed, or the user has no watch left
            mask = _ACCESSED | _CLOSED_READ_ONLY | _MODIFIED * changes
            self._files[linux.inotify_add_watch(self._descriptor, path, mask)] = path

    def take(self) -> Iterator[tuple[str, Seen]]:
        """What has happened since the last call. A new folder counts as written, and so does all that it holds."""
        while self._poller.poll(0):
            data, at = os.read(self._descriptor, _READ_BYTES), 0
            while at < len(data):
                watch, mask, _, length = _EVENT.unpack_from(data, at)
                at += _EVENT.size + length
                name = os.fsdecode(data[at - length : at].rstrip(b"\0"))
                if watch in self._files and mask in _OF_CONTENTS:
                    yield self._files[watch], _OF_CONTENTS[mask]
                if not name or watch not in self._folders or name == "__pycache__":
                    continue
                path = os.path.join(self._folders[watch], name)
                if not mask & _IS_FOLDER:
                    yield path, Seen.OPENED if mask & _OPENED else Seen.CLOSED if mask & _CLOSED else Seen.WRITTEN
                elif mask & (_CREATED | _MOVED_TO):
                    yield from ((new, Seen.WRITTEN) for new in self._watch(path))

    def _watch(self, top: str) -> list[str]:
        found = []
        for folder, subfolders, _ in os.walk(top):
            subfolders[:] = [name for name in subfolders if name != "__pycache__"]
            with suppress(OSError):  # it has been removed, or the user has no watch left
                mask = _CLOSED | _OPENED | _MOVED_TO | _CREATED
                self._folders[linux.inotify_add_watch(self._descriptor, folder, mask)] = folder
                found += [folder, *(entry.path for entry in os.scandir(folder) if entry.is_file())]
        return found
