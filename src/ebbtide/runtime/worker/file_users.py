"""Notes which block opens which file of the working directory, so that the file can go with that block.

Only Python's own calls on the main thread, h5py and sqlite3 are seen. A file that only compiled code, another thread or
a child program has opened has no user, and stays where it is.
"""

import itertools
import os
import sys
import threading
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any
from weakref import WeakKeyDictionary

from ebbtide.job.loading.import_hooks import after_import
from ebbtide.job.process.position import tracker
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.objects import LostError

_EVENTS = frozenset({"open", "sqlite3.connect", "os.mkdir", "os.rename", "os.remove", "os.listdir", "os.scandir"})


class FileUsers:
    """The users of each path under `root`. A user is one build of a block, and is known by a number."""

    def __init__(self, root: str) -> None:
        self._root = f"{root}/"
        self._users: defaultdict[str, set[int]] = defaultdict(set)
        self._opens: Counter[str] = Counter()
        self._numbers: WeakKeyDictionary[Context, int] = WeakKeyDictionary()
        self._counter = itertools.count()
        # By user, the files that it has left on other workers, and whether each is known to be its own.
        self.behind: dict[int, dict[str, bool]] = {}

    def watch(self) -> None:
        """Begins to watch this process, for good."""
        main = threading.get_ident()

        def on_event(event: str, args: tuple[Any, ...]) -> None:
            if event in _EVENTS and tracker.in_job and threading.get_ident() == main:
                self._on_event(event, args)

        sys.addaudithook(on_event)
        after_import("h5py", _audit_hdf5)

    def number(self, context: Context | None) -> int:
        if context is None:
            return -1
        if context not in self._numbers:
            self._numbers[context] = next(self._counter)
        return self._numbers[context]

    def of(self, path: str) -> set[int]:
        return self._users.get(path, set())

    def paths(self, user: int) -> list[str]:
        return [path for path, users in self._users.items() if user in users]

    def reopened(self, path: str) -> bool:
        return self._opens[path] > 1

    def add(self, path: str, users: Iterable[int], opens: int) -> None:
        self._users[path].update(users)
        self._opens[path] += opens

    def forget(self, path: str) -> None:
        self._users.pop(path, None)
        del self._opens[path]

    def _on_event(self, event: str, args: tuple[Any, ...]) -> None:
        if (path := self._within(args[0] if args[0] is not None else ".")) is None:
            return
        user = self.number(process.current)
        behind = self.behind.get(user, {})
        if event in ("os.listdir", "os.scandir"):
            if behind and not sys._getframe(2).f_code.co_filename.startswith("<frozen importlib"):
                self._need(one for one, own in behind.items() if own and os.path.dirname(one) == path)
            return
        if path in behind and event != "os.mkdir":
            if event != "open" or not args[2] & os.O_CREAT:
                self._need([path])
            if event == "open" and args[2] & os.O_TRUNC:
                del behind[path]
        if event == "os.remove":
            return
        if event == "os.rename" and (path := self._within(args[1])) is None:
            return
        self.add(path, [user], opens=1)
        while (path := os.path.dirname(path)).startswith(self._root) and user not in self._users[path]:
            self._users[path].add(user)

    def _within(self, name: object) -> str | None:
        if not isinstance(name, str | bytes | os.PathLike):
            return None
        try:
            path = os.path.abspath(os.fsdecode(name))
        except OSError:  # the job has removed its current folder
            return None
        return path if path.startswith(self._root) and "/__pycache__" not in path else None

    @staticmethod
    def _need(paths: Iterable[str]) -> None:
        for path in paths:
            if not os.path.lexists(path):
                raise LostError(
                    f"the file {os.path.relpath(path)} did not come with its block at a move or a restore. "
                    "Keep data that the job reads back in `state`"
                )


def _audit_hdf5(h5py: Any) -> None:
    """HDF5 opens its files in C, so Python raises no event of its own."""
    initialize = h5py.File.__init__

    def open_file(file: Any, name: Any, mode: str = "r", *args: Any, **options: Any) -> None:
        flags = os.O_RDONLY if mode in ("r", "r+") else os.O_CREAT | (os.O_TRUNC if mode == "w" else 0)
        sys.audit("open", name, mode, flags)
        initialize(file, name, mode, *args, **options)

    h5py.File.__init__ = open_file
