"""Notes which block opens which file of the working directory, so that the file can go with that block.

Python's own calls, h5py and sqlite3 are seen as they are made, and a thread's are put down to the block that made it.
Once the job loads compiled code of its own or starts a program, the kernel reports all other openings, and they are put
down to the block that was running.
"""

import itertools
import os
import sys
import threading
from collections import Counter, defaultdict
from collections.abc import Collection, Container, Iterator
from contextlib import contextmanager, suppress
from functools import wraps
from time import perf_counter
from typing import Any
from weakref import WeakKeyDictionary

from ebbtide.job.loading.import_hooks import after_import
from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.process.position import tracker
from ebbtide.job.ranks.background import is_building
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.objects import LostError
from ebbtide.runtime.worker.file_events import FileEvents

_RENAMES = frozenset({"os.rename", "os.link", "os.symlink"})  # the second argument is the new path
_EVENTS = frozenset({"open", "sqlite3.connect", "os.mkdir", "os.remove", "os.listdir", "os.scandir"}) | _RENAMES
_STARTS = frozenset({"subprocess.Popen", "os.system", "os.posix_spawn", "os.fork"})
_LOADS = frozenset({"ctypes.dlopen", "import"})
_THREADS = frozenset({"_thread.start_new_thread", "_thread.start_joinable_thread"})
_WATCHED = _EVENTS | _STARTS | _LOADS | _THREADS
_WRITING_MODULES = frozenset({"_cffi_backend", "netCDF4", "tables"})
_WRITES = os.O_WRONLY | os.O_RDWR
_BRIEF_S = 5e-6  # a block that has run for less has opened nothing, so the kernel is not asked


class FileUsers:
    """The users of each path under `root`. A user is one build of a block, and is known by a number."""

    def __init__(self, root: str) -> None:
        self._root = f"{root}/"
        self._users: defaultdict[str, set[int]] = defaultdict(set)
        self._writers: defaultdict[str, set[int]] = defaultdict(set)  # those that have written it since their builds
        self._readers: defaultdict[str, set[int]] = defaultdict(set)  # and those that have read it since
        self._opens: Counter[str] = Counter()
        self._events: FileEvents | None = None
        self._has_asked_kernel = self._is_own_work = False
        self._switched_at = 0.0
        self._inferred: defaultdict[str, set[int]] = defaultdict(set)  # users, from the kernel's reports
        self._held_open: Container[str] = ()
        self._numbers: WeakKeyDictionary[Context, int] = WeakKeyDictionary()
        self._threads: WeakKeyDictionary[threading.Thread, int] = WeakKeyDictionary()
        self._counter = itertools.count()
        # By user, the files that it has left on other workers, and whether each is known to be its own.
        self.behind: dict[int, dict[str, bool]] = {}
        self._watches_stat = False

    def watch(self) -> None:
        """Begins to watch this process, for good."""
        main = threading.get_ident()

        def on_event(event: str, args: tuple[Any, ...]) -> None:
            if event not in _WATCHED:
                return
            if threading.get_ident() != main:
                self._on_event_in_thread(event, args)
            elif not tracker.in_job or self._is_own_work:
                return
            elif event in _EVENTS:
                self._on_event(event, args)
            elif event in _THREADS:
                self._note_thread(args[0], self.number(process.current))
            elif not self._has_asked_kernel and (event in _STARTS or _may_open_files(event, args)):
                self._ask_kernel()

        sys.addaudithook(on_event)
        after_import("h5py", _audit_hdf5)

    def number(self, context: Context | None) -> int:
        if context is None:
            return -1
        if context not in self._numbers:
            self._numbers[context] = next(self._counter)
        return self._numbers[context]

    def of(self, path: str) -> set[int]:
        """Compiled code that holds a file open would not find its place in it again, so that file has no user."""
        return self._users.get(path) or (self._inferred.get(path, set()) if path not in self._held_open else set())

    def is_certain(self, path: str) -> bool:
        """Whether it has users that were seen to open it, and not only to be running when it was opened."""
        return bool(self._users.get(path))

    def sharers(self, path: str) -> set[int]:
        """Its users, less those that have only closed it in their builds while another has written it since."""
        writers = self._writers.get(path, set()) & self.of(path)
        return (
            writers | (self._readers.get(path, set()) & self.of(path))
            if writers and path not in self._held_open
            else self.of(path)
        )

    def is_written_since_builds(self, path: str) -> bool:
        return path in self._writers

    def is_behind(self, path: str) -> bool:
        return any(self.behind.get(user, {}).get(path) for user in self.of(path))

    def remove(self, path: str, user: int) -> None:
        for users in (self._users, self._inferred):
            users.get(path, set()).discard(user)

    @contextmanager
    def handling_files(self, held_open: Container[str]) -> Iterator[None]:
        """Surrounds Ebbtide's own work in the folder, which is put down to no block."""
        self._catch_up()
        self._held_open, process.before_switch = held_open, None
        try:
            yield
        finally:
            if self._events:
                self._catch_up(discard=True)
                process.before_switch = self._before_switch

    def paths(self, user: int) -> list[str]:
        return [path for path in {*self._users, *self._inferred} if user in self.of(path)]

    def reopened(self, path: str) -> bool:
        return self._opens[path] > 1

    def add(self, path: str, users: Collection[int], opens: int, as_writers: bool) -> None:
        self._users[path].update(users)
        self._opens[path] += opens
        if as_writers:
            self._writers[path].update(users)

    def forget(self, path: str) -> None:
        for users in (self._users, self._inferred, self._writers, self._readers):
            users.pop(path, None)
        del self._opens[path]

    def _ask_kernel(self) -> None:
        self._has_asked_kernel = True
        try:
            self._is_own_work = True
            self._events = FileEvents(self._root.removesuffix("/"))
        except OSError as error:
            what = "files that compiled code or programs open will not move with their blocks"
            print(f"ebbtide: {what}: {error.strerror} (fs.inotify.max_user_instances)", file=sys.stderr)
        else:
            process.before_switch = self._before_switch
        finally:
            self._is_own_work = False

    def _before_switch(self) -> None:
        before, self._switched_at = self._switched_at, perf_counter()
        if self._switched_at - before > _BRIEF_S:
            self._catch_up()

    def _catch_up(self, discard: bool = False) -> None:
        self._is_own_work = True
        for path, written in self._events.take() if self._events else ():
            if not discard and process.current.index >= 0:
                self._infer(path, self.number(process.current), written and not is_building(), opens=not written)
        self._is_own_work = False

    def _infer(self, path: str, user: int, writes: bool, opens: int = 1) -> None:
        if writes and user in self._users.get(path, {user}):
            self._writers[path].add(user)
        if self._users.get(path):
            return
        self._opens[path] += opens
        while path.startswith(self._root) and user not in self._inferred[path]:
            self._inferred[path].add(user)
            path = os.path.dirname(path)

    def _note_thread(self, function: object, user: int) -> None:
        if isinstance(thread := getattr(function, "__self__", None), threading.Thread):
            self._threads[thread] = user

    def _on_event_in_thread(self, event: str, args: tuple[Any, ...]) -> None:
        """Several blocks may share the thread, so its user is only inferred."""
        if (user := self._threads.get(threading.current_thread())) is None:
            return
        if event in _THREADS:
            self._note_thread(args[0], user)
        elif event in ("open", "os.mkdir", "os.rename") and (path := self._within(args[event == "os.rename"])):
            self._infer(path, user, writes=event != "open" or bool(args[2] & _WRITES))

    def leave_behind(self, user: int, paths: dict[str, bool]) -> None:
        self.behind[user] = paths
        if any(paths.values()) and not self._watches_stat:
            self._watches_stat = True
            self._watch_stat()

    def _watch_stat(self) -> None:
        """`os.path.exists` and its like raise no audit event."""
        real_stat = os.stat

        @wraps(real_stat)
        def stat(path: Any, **options: Any) -> os.stat_result:
            within = self._within(path) if tracker.in_job and not (self._is_own_work or is_building()) else None
            if within and self.behind.get(self.number(process.current), {}).get(within):
                raise lost(within)
            return real_stat(path, **options)

        for supported in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
            supported.add(stat)
        vars(os)["stat"] = stat

    def _on_event(self, event: str, args: tuple[Any, ...]) -> None:
        user, path = self.number(process.current), self._within(args[0] if args[0] is not None else ".")
        if path and event != "os.symlink" and (behind := self.behind.get(user)):
            self._check_behind(behind, event, path, args[2] if event == "open" else 0)
        if event in _RENAMES:
            former, path = path, self._within(args[1])
            if former and path and os.path.isdir(former):
                self._rename_folder(former, path)
            self.behind.get(user, {}).pop(path or "", None)
        if path is None or event in ("os.remove", "os.listdir", "os.scandir"):
            return
        flags = args[2] if event == "open" else os.O_RDWR
        self.add(path, [user], 2 if flags & os.O_APPEND else 1, bool(flags & _WRITES) and not is_building())
        if not (flags & _WRITES or is_building()):
            self._readers[path].add(user)
        while (path := os.path.dirname(path)).startswith(self._root) and user not in self._users[path]:
            self._users[path].add(user)

    def _check_behind(self, behind: dict[str, bool], event: str, path: str, flags: int) -> None:
        """Raises LostError if the call would show that a file has not come along."""
        if event in ("os.listdir", "os.scandir"):
            missing = [one for one, own in behind.items() if own and os.path.dirname(one) == path]
            if missing and not sys._getframe(3).f_code.co_filename.startswith("<frozen importlib"):
                raise lost(missing[0])
        elif event == "os.rename" and (inside := [one for one in behind if one.startswith(f"{path}/") and behind[one]]):
            raise lost(inside[0])
        elif path not in behind or event == "os.mkdir":
            return
        elif event == "os.remove" or flags & os.O_TRUNC:
            del behind[path]
            if event == "os.remove" and not os.path.lexists(path):  # so that there is something to remove
                with suppress(OSError):
                    os.mknod(path)
        elif not flags & os.O_WRONLY if behind[path] else not (flags & os.O_CREAT or os.path.lexists(path)):
            raise lost(path)  # appending shows nothing, and a shared file may have a version here

    def _rename_folder(self, former: str, path: str) -> None:
        for users in (self._users, self._inferred, self._writers, self._readers):
            for inside in [one for one in users if one.startswith(f"{former}/")]:
                users[path + inside.removeprefix(former)] = users.pop(inside)
                del self._opens[inside]

    def _within(self, name: object) -> str | None:
        if not isinstance(name, str | bytes | os.PathLike):
            return None
        try:
            path = os.path.abspath(os.fsdecode(name))
        except OSError:  # the job has removed its current folder
            return None
        return path if path.startswith(self._root) and "/__pycache__" not in path else None


def lost(path: str) -> LostError:
    return LostError(
        f"the file {os.path.basename(path)} did not come with its block, as it was, at a move or a restore. "
        "Keep data that the job reads back in `state`"
    )


def _may_open_files(event: str, args: tuple[Any, ...]) -> bool:
    """Whether what is being loaded is compiled code of the user's, or a library that is known to write files."""
    if event == "import":
        return args[0] in _WRITING_MODULES or (bool(args[1]) and is_users_file(args[1]))
    return not args[0] or "/" not in (name := os.fsdecode(args[0])) or is_users_file(os.path.abspath(name))


def _audit_hdf5(h5py: Any) -> None:
    """HDF5 opens its files in C, so Python raises no event of its own."""
    initialize = h5py.File.__init__

    def open_file(file: Any, name: Any, mode: str = "r", *args: Any, **options: Any) -> None:
        flags = os.O_RDONLY if mode in ("r", "r+") else os.O_CREAT | (os.O_TRUNC if mode == "w" else 0)
        sys.audit("open", name, mode, flags)
        initialize(file, name, mode, *args, **options)

    h5py.File.__init__ = open_file
