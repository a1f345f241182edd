"""Notices that a block reads a file of which it has left a part on another worker.

A file that several blocks append to cannot go with one of them, and two versions of one name cannot lie in one folder.
The block then *misses* that file. It may go on writing to it, but what it would read is not what it had, so reading
counts as a loss, and the job starts again at a fixed size.
"""

import os
import sys
from collections import defaultdict
from collections.abc import Callable, Collection
from functools import wraps
from typing import Any

from ebbtide.job.loading.import_hooks import after_import
from ebbtide.job.ranks import losses

_HDF5_READS = {
    "Dataset": ("__getitem__", "read_direct"),
    "Group": ("__iter__", "__reversed__", "__len__", "visit", "visititems"),
    "AttributeManager": ("__getitem__", "__iter__", "__len__"),
}
_HDF5_EXTENTS = ("shape", "size", "nbytes", "len", "__len__")


class MissedFiles:
    """The users that miss each path. `running` gives the user whose hook is running, if any."""

    def __init__(self, running: Callable[[], int | None]) -> None:
        self.users: defaultdict[str, set[int]] = defaultdict(set)
        self._running, self._watches_hdf5 = running, False
        self._read: str | None = None
        self._not_found: dict[int, str] = {}  # by user: the HDF5 file in which it has just looked for a name in vain

    def add(self, path: str, users: Collection[int]) -> None:
        self.users[path].update(users)
        if not self._watches_hdf5:
            self._watches_hdf5 = True
            after_import("h5py", self._watch_hdf5)

    def has(self, path: str | None, user: int | None) -> bool:
        return user in self.users.get(path or "", ())

    def note_read(self, path: str) -> None:
        self._read = self._read or path

    def refuse(self, path: str) -> None:
        """Stops the running hook."""
        self.note_read(path)
        losses.raise_in_job(explain(path))

    def loss(self) -> str | None:
        """Call it between rounds, or once a hook has failed."""
        path = self._read or next(iter(self._not_found.values()), None)
        return path and explain(path)

    def _watch_hdf5(self, h5py: Any) -> None:
        """HDF5 reads its file in order to write to it, so the kernel's reports say nothing."""

        def missed(held: Any) -> str | None:
            if (user := self._running()) is None or not any(user in users for users in self.users.values()):
                return None
            identifier = held._id
            path = os.path.realpath(os.fsdecode(h5py.h5f.get_name(identifier))) if identifier else None
            return path if self.has(path, user) else None

        def wrap(cls: Any, name: str, after: Callable[[str, Any], None]) -> None:
            method = getattr(cls, name)

            @wraps(method)
            def call(held: Any, *args: Any, **options: Any) -> Any:
                if (path := missed(held)) is None:
                    return method(held, *args, **options)
                try:
                    returned = method(held, *args, **options)
                except (KeyError, IndexError):
                    self.refuse(path)
                after(path, returned)
                return returned

            setattr(cls, name, call)

        def watch_extent(name: str) -> None:
            """The length of a dataset that can grow is a part of its contents. h5py itself reads it to write."""
            original = getattr(h5py.Dataset, name)
            read = getattr(original, "fget", original)

            def call(held: Any) -> Any:
                is_own_use = sys._getframe(1).f_globals.get("__name__", "").startswith("h5py.")
                if not is_own_use and (path := missed(held)) and held.chunks and held.maxshape != held.id.shape:
                    self.refuse(path)
                return read(held)

            setattr(h5py.Dataset, name, call if read is original else property(call))

        def looked(path: str, found: bool) -> None:
            """To look for a name and then create it is only to write."""
            if not found:
                self._not_found[self._running() or 0] = path

        for kind, names in _HDF5_READS.items():
            for name in names:
                wrap(getattr(h5py, kind), name, lambda path, _: self.refuse(path))
        wrap(h5py.Group, "__getitem__", lambda *_: None)
        wrap(h5py.Group, "__contains__", looked)
        for name in _HDF5_EXTENTS:
            watch_extent(name)
        for name in ("create_dataset", "create_group", "__setitem__"):
            wrap(h5py.Group, name, lambda *_: self._forget_search())

    def _forget_search(self) -> None:
        self._not_found.pop(self._running() or 0, None)


def explain(path: str) -> str:
    return (
        f"the file {os.path.basename(path)} did not come with its block, as it was, at a move or a restore. "
        "Keep data that the job reads back in `state`, or in a file that no other block writes"
    )
