"""Notes which block opens which file of the working directory, and how, so that the file can go with that block.

Python's own calls, h5py and sqlite3 are seen as they are made, and a thread's are put down to the block that made it.
Once the job loads compiled code of its own or starts a program, the kernel reports all other openings, and they are put
down to the block that was running.
"""

import copy
import fcntl
import itertools
import mmap
import os
import sys
import threading
import traceback
from collections import defaultdict
from collections.abc import Callable, Collection, Container, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from time import perf_counter
from typing import Any
from weakref import WeakKeyDictionary

from ebbtide.base import linux
from ebbtide.base.other_writers import may_have_writer
from ebbtide.job.loading.import_hooks import after_import
from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.process.position import tracker
from ebbtide.job.ranks import absences, hdf5_openings, hiding, removals, sharing, sqlite_locks, unseen_access, writers
from ebbtide.job.ranks.background import is_building
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.emptied_files import STARTS
from ebbtide.runtime.worker.file_events import FileEvents, Seen
from ebbtide.runtime.worker.map_stamps import MapStamps
from ebbtide.runtime.worker.missed_files import MissedFiles
from ebbtide.store.files import Writing

_RENAMES = frozenset({"os.rename", "os.link", "os.symlink"})  # the second argument is the new path
_REMOVALS = frozenset({"os.remove", "os.rmdir"})
_CHANGES = frozenset({"os.truncate", "os.chmod", "os.utime"})
_LISTINGS = frozenset({"os.listdir", "os.scandir"})
_HDF5 = hdf5_openings.EVENT
_EVENTS = frozenset({"open", _HDF5, "sqlite3.connect", "mmap.__new__", "os.mkdir"}) | _RENAMES | _REMOVALS | _CHANGES
_LOADS = frozenset({"ctypes.dlopen", "import"})
_THREADS = frozenset({"_thread.start_new_thread", "_thread.start_joinable_thread"})
_WATCHED = _EVENTS | STARTS | _LOADS | _THREADS | _LISTINGS
_WRITING_MODULES = frozenset({"_cffi_backend", "netCDF4", "tables"})
_WRITES = os.O_WRONLY | os.O_RDWR
_REPLACES, _ADDS = os.O_WRONLY | os.O_TRUNC, os.O_RDWR | os.O_APPEND
_BRIEF_S = 5e-6  # a block that has run for less has opened nothing, so the kernel is not asked


@dataclass
class _Use:
    """What is known of one path."""

    certain: set[int] = field(default_factory=set)  # the users that were seen to open it
    inferred: set[int] = field(default_factory=set)  # those that were running when the kernel reported an opening
    writers: set[int] = field(default_factory=set)  # those that have written it since their builds
    readers: set[int] = field(default_factory=set)  # and those that have read it since
    finders: set[int] = field(default_factory=set)  # those whose `setup` has found it there, as it still is
    writing: Writing = "built"
    emptied_by: int | None = None  # if no other user has written to it since
    size: int | None = None  # when the kernel last reported a write
    only_grows: bool = True  # with each write that only the kernel has seen
    is_seen: bool = False  # Python has opened it for writing, and the kernel's reports have not been read since
    is_hdf5: bool = False
    may_be_read: bool = False  # Python has opened it in a way that allows that


class FileUsers:
    """The users of each path under `root`. A user is one build of a block, and is known by a number."""

    def __init__(self, root: str, maps: MapStamps) -> None:
        self._root, self._maps = f"{root}/", maps
        self._uses: defaultdict[str, _Use] = defaultdict(_Use)
        self._seen: list[_Use] = []
        self.removers: defaultdict[str, set[int]] = defaultdict(set)  # of each path that other workers may have
        self._events: FileEvents | None = None
        self._has_asked_kernel = self._is_own_work = False
        self._may_have_children = self._hooks_start_programs = self._is_handling = False
        self._starter: tuple[removals.Removals, int] | None = None  # the last build to start a program, and its user
        self._threads_start_programs = self._is_ending_build = False
        self._switched_at = 0.0
        self._held_open: Container[str] = ()
        self._numbers: WeakKeyDictionary[Context, int] = WeakKeyDictionary()
        self._threads: WeakKeyDictionary[threading.Thread, int] = WeakKeyDictionary()
        self._counter = itertools.count()
        self.missed = MissedFiles(self._running)
        self.doubted: set[str] = set()  # if hooks change one of these, it had more in it before an older release's save
        self.doubts_all = False
        self._listed: set[str] = set()  # the folders that hooks have listed in this round, if so
        self.held_since_build: Container[str] = ()  # closing one of these does not show that it has been written
        self.before_writing: Callable[[str, int, int], None] = lambda path, user, flags: None

    def watch(self) -> None:
        """Begins to watch this process, for good."""
        main = threading.get_ident()

        def on_event(event: str, args: tuple[Any, ...]) -> None:
            if event not in _WATCHED:
                return
            if event == "ctypes.dlopen" and _is_called_by_user():
                unseen_access.loaded.add(args[0])
            if threading.get_ident() != main:
                self._on_event_in_thread(event, args)
            elif not tracker.in_job or self._is_own_work:
                return
            elif event in _EVENTS:
                self._on_event(event, args)
            elif event in _LISTINGS:
                self._on_listing(args[0])
            elif event in _THREADS:
                self._note_thread(args[0], self.number(process.current))
            elif event in STARTS or (not self._has_asked_kernel and _may_open_files(event, args)):
                if event in STARTS and not _is_within_librarys_import():
                    self._note_start()
                self.ask_kernel()

        sys.addaudithook(on_event)
        writers.own_work, hiding.on_found = self._own_work, self._on_found
        after_import("h5py", hdf5_openings.audit)

    def number(self, context: Context | None) -> int:
        if context is None:
            return -1
        if context not in self._numbers:
            self._numbers[context] = next(self._counter)
        return self._numbers[context]

    def of(self, path: str) -> set[int]:
        use = self._uses.get(path)
        return (use.certain or use.inferred) if use else set()

    def is_certain(self, path: str) -> bool:
        """Whether it has users that were seen to open it, and not only to be running when it was opened."""
        return path in self._uses and bool(self._uses[path].certain)

    def sharers(self, path: str) -> set[int]:
        """Its users, less those that have only closed it in their builds while another has written it since."""
        users = self.of(path)
        if not users or path in self._held_open or users.isdisjoint((use := self._uses[path]).writers):
            return users
        return users & (use.writers | use.readers | use.finders | self.missed.users.get(path, set()))

    def writing(self, path: str) -> Writing:
        """As far as its openings show."""
        return self._uses[path].writing if path in self._uses else "built"

    def written_whole(self) -> set[str]:
        return {path for path, use in self._uses.items() if use.writing == "whole"}

    @property
    def may_have_programs(self) -> bool:
        return self._may_have_children

    def used_by(self, user: int) -> list[str]:
        return [path for path, use in self._uses.items() if user in use.certain or user in use.inferred]

    def may_be_read(self, path: str) -> bool:
        """By Python or a program."""
        return self._hooks_start_programs or (path in self._uses and self._uses[path].may_be_read)

    def remove(self, user: int) -> None:
        for use in self._uses.values():
            use.certain.discard(user)
            use.inferred.discard(user)
        for users in self.missed.users.values():
            users.discard(user)

    @contextmanager
    def handling_files(self, held_open: Container[str]) -> Iterator[None]:
        """Surrounds Ebbtide's own work in the folder, which is put down to no block."""
        self._catch_up()
        self._held_open, process.before_switch, self._is_handling = held_open, None, True
        try:
            yield
        finally:
            self._catch_up(discard=True)
            sqlite_locks.take_again()
            self._is_handling = False
            process.before_switch = self._before_switch if self._events else None

    @contextmanager
    def building(self) -> Iterator[None]:
        """What the kernel has to report of a build is put down to it, and not to a later hook or build."""
        if was_handling := self._is_handling:
            self._catch_up(discard=True)
        self._is_handling = False
        try:
            yield
            self._is_ending_build = True
            self._catch_up()
        finally:
            self._is_handling, self._is_ending_build = was_handling, False

    @contextmanager
    def _own_work(self) -> Iterator[None]:
        """As `handling_files`, in the middle of a build."""
        if self._is_own_work:
            yield
            return
        self._catch_up()
        self._is_own_work = True
        try:
            yield
        finally:
            self._catch_up(discard=True)

    def add(self, path: str, users: Collection[int], writing: Writing) -> None:
        """These users have come with the file."""
        use = self._uses[path]
        use.certain |= {*users, *self.of(path)}
        self._share_folders(path, users, certain=True)
        if writing != "built":
            use.writers.update(users)
            use.writing, use.emptied_by = "appended" if use.writing == "appended" else writing, None

    def share(self, path: str, users: Collection[int], is_written: bool = False) -> None:
        """Any of them may be using the file, in ways that have not been seen."""
        use = self._uses[path]
        (use.certain or use.inferred).update(users)
        self._share_folders(path, users, certain=False)
        if is_written and use.writing == "built":
            use.writing = "whole"

    def miss(self, path: str, users: Collection[int]) -> None:
        self.missed.add(path, users)
        self.ask_kernel()
        self._watch_missed(path)

    def loss(self) -> str | None:
        """Why the blocks cannot go on, if one has read a file that it misses."""
        if not (self.missed.users or self.doubted or self.doubts_all):
            return None
        have_ended = self._may_have_children and not self._threads_start_programs and not _has_programs()
        self._catch_up()
        self._may_have_children &= not have_ended
        listed, self._listed = self._listed, set()
        for path, use in self._uses.items() if listed else ():
            if use.writers and os.path.dirname(path) in listed and os.path.lexists(path):
                return (
                    f"the job lists the folder of {os.path.basename(path)}, whose files an earlier release did not save"
                )
        return self.missed.loss()

    def _on_found(self, name: object) -> None:
        """A `setup` that finds another block's file might have made it otherwise, so it needs the file as much."""
        if self._is_own_work or threading.get_ident() != process.thread or (user := self._running()) is None:
            return
        if tracker.iteration >= 0:
            hiding.on_found = None
            return
        use = self._uses.get(path := self._within(name) or "")
        if use and use.writing == "whole" and self.of(path) and user not in use.finders and _is_called_by_user():
            use.finders.add(user)

    def share_with_finders(self, path: str) -> None:
        self.share(path, self._uses[path].finders)

    def _on_listing(self, folder: object) -> None:
        if self.doubts_all and self._running() is not None and not _is_within_librarys_import():
            self._listed.add(self._within("." if folder is None else folder) or "")

    def forget(self, path: str) -> None:
        self._uses.pop(path, None)
        self.missed.users.pop(path, None)

    def forget_writing(self, path: str) -> None:
        """What hooks had written has left with its block, and a build now writes the file anew."""
        if use := self._uses.get(path):
            use.writing, use.emptied_by = "built", None

    def ask_kernel(self) -> None:
        if self._has_asked_kernel:
            return
        self._has_asked_kernel = True
        try:
            self._is_own_work = True
            self._events = FileEvents(self._root.removesuffix("/"))
        except OSError as error:
            what = "which block opens a file through compiled code or a program cannot be seen"
            print(f"ebbtide: {what}: {error.strerror} (fs.inotify.max_user_instances)", file=sys.stderr)
        else:
            process.before_switch = self._before_switch
        finally:
            self._is_own_work = False

    def _note_start(self) -> None:
        self._may_have_children = True
        if build := removals.current():
            self._starter = build, self.number(process.current)
        else:
            self._hooks_start_programs = True

    def _waiting_build(self) -> int | None:
        """The user whose build has given way while its program runs, if nothing else can be opening files unseen."""
        if not self._starter or self._starter[0].has_ended or is_building() or self._hooks_start_programs:
            return None
        return None if unseen_access.by_compiled_code() else self._starter[1]

    def _running(self) -> int | None:
        return self.number(process.current) if tracker.in_hook and not is_building() else None

    def _before_switch(self) -> None:
        before, self._switched_at = self._switched_at, perf_counter()
        if self._switched_at - before > _BRIEF_S:
            self._catch_up()

    def _catch_up(self, discard: bool = False) -> None:
        self._is_own_work, discard = True, discard or (self._is_handling and not is_building())
        for path, seen in self._events.take() if self._events else ():
            if not discard and process.current.index >= 0:
                self._on_report(path, seen, self.number(process.current))
        self._is_own_work = False
        while self._seen:
            self._seen.pop().is_seen = False

    def _on_report(self, path: str, seen: Seen, user: int) -> None:
        use = self._uses[path]
        if seen is Seen.CHANGED:
            if use.writing == "whole":  # so it is being written anew
                self.missed.users.pop(path, None)
        elif seen in (Seen.READ, Seen.OPENED_TO_READ):
            counts = self.missed.has(path, user) and not is_building() and not (use.is_hdf5 and seen is Seen.READ)
            if counts and self._may_have_read(path, use):
                self.missed.note_read(path)
        elif (builder := self._waiting_build()) is not None and not use.certain:
            self._infer(path, builder)
        else:
            if seen is not Seen.CLOSED:
                self._infer(path, user)
            if seen is not Seen.OPENED and path not in self.held_since_build:
                self._note_unseen_write(path, use, user)

    def _may_have_read(self, path: str, use: _Use) -> bool:
        """The kernel does not say who has read a file, and it may have been `tail` or a backup."""
        is_open = use.may_be_read or unseen_access.is_open_to_read(path)
        return is_open or self._may_have_children or self._threads_start_programs or unseen_access.by_compiled_code()

    def _note_unseen_write(self, path: str, use: _Use, user: int) -> None:
        """Only its size shows whether a program appends to a file."""
        before, use.size = use.size, _size(path)
        self._watch_missed(path)
        is_builds = is_building() or (self._is_ending_build and not (os.path.isfile(path) and may_have_writer(path)))
        if not (is_builds or use.is_seen) and user in self.of(path):
            use.writers.add(user)
            use.finders.clear()
            if before is not None and before != use.size:
                use.only_grows &= before < (use.size or 0)
                use.writing = "appended" if use.only_grows else "whole"
            elif use.writing == "built":
                use.writing = "whole"

    def _watch_missed(self, path: str) -> None:
        if self._events and path in self.missed.users:
            self._events.watch_contents(path, changes=self.writing(path) == "whole")

    def _infer(self, path: str, user: int) -> None:
        if not (use := self._uses[path]).certain and user not in use.inferred:
            use.inferred.add(user)
            self._share_folders(path, [user], certain=False)

    def _share_folders(self, path: str, users: Collection[int], certain: bool) -> None:
        while (path := os.path.dirname(path)).startswith(self._root):
            known = self._uses[path].certain if certain else self._uses[path].inferred
            if known.issuperset(users):
                return
            known.update(users)

    def _note_thread(self, function: object, user: int) -> None:
        if isinstance(thread := getattr(function, "__self__", None), threading.Thread):
            self._threads[thread] = user

    def _on_event_in_thread(self, event: str, args: tuple[Any, ...]) -> None:
        """Several blocks may share the thread, so its user is only inferred."""
        if event in STARTS:
            self._threads_start_programs = True
            self._note_start()
        if (user := self._threads.get(threading.current_thread())) is None:
            return
        if event in _THREADS:
            self._note_thread(args[0], user)
        elif event in ("open", _HDF5, "os.mkdir", "os.rename") and (path := self._within(args[event == "os.rename"])):
            self._infer(path, user)
            if (flags := args[2] if event in ("open", _HDF5) else _REPLACES) & _WRITES:
                self._note_write(path, user, flags)
            elif self.missed.has(path, user):
                self.missed.note_read(path)

    def _on_event(self, event: str, args: tuple[Any, ...]) -> None:
        user, path = self.number(process.current), self._within(args[0])
        if event == "mmap.__new__":
            with suppress(OSError):
                if self.missed.has(path := os.readlink(f"/proc/self/fd/{args[0]}"), self._running()):
                    self.missed.refuse(path)
                self._note_map(path, args[0], args[2])
        elif event in _REMOVALS:
            if self._running() is not None:  # the second argument is a folder's descriptor
                self._note_removal(removals.name_of(args[0], None if args[1] == -1 else args[1]), user)
        elif event in _CHANGES:
            if path and (user not in self.of(path) or self.writing(path) == "built"):
                self._on_opening(path, user, os.O_WRONLY)
        elif event in _RENAMES:
            if target := self._within(args[1]):
                self._on_opening(target, user, _REPLACES)
                if path and event == "os.rename":
                    self._rename(path, target, user)
                elif path and event == "os.link":
                    self._on_opening(path, user, os.O_WRONLY)
        elif path:
            flags = args[2] if event in ("open", _HDF5) else _REPLACES if event == "os.mkdir" else _ADDS
            self._uses[path].is_hdf5 |= event == _HDF5
            if self.missed.has(path, self._running()):
                self._check_opening(path, user, os.O_RDONLY if event == "sqlite3.connect" else flags)
            self._on_opening(path, user, flags)

    def _note_map(self, path: str, descriptor: int, access: int) -> None:
        writes = access in (mmap.ACCESS_DEFAULT, mmap.ACCESS_WRITE) and fcntl.fcntl(descriptor, fcntl.F_GETFL) & _WRITES
        if writes and path not in self._maps and self._within(path) and self._running() is not None:
            with self._own_work():
                self._maps.note_mapped(path)

    def _check_opening(self, path: str, user: int, flags: int) -> None:
        """Of a file that the user misses. The kernel reports no reading of an empty file."""
        if flags & (os.O_WRONLY | os.O_TRUNC | os.O_APPEND):
            return
        self._catch_up()  # a program may have just written it anew
        if self.missed.has(path, user) and not (flags & os.O_RDWR and _size(path)):
            self.missed.refuse(path)

    def _on_opening(self, path: str, user: int, flags: int) -> None:
        if flags & _WRITES:
            self.before_writing(path, user, flags)
        use = self._uses[path]
        use.certain.add(user)
        use.may_be_read |= not flags & os.O_WRONLY
        self._share_folders(path, [user], certain=True)
        if flags & _WRITES and _is_within_once():
            writers.opened_for_all.add(path)
        if not (flags & _WRITES or is_building()):
            use.readers.add(user)
        elif self._running() is not None:
            self._note_write(path, user, flags)

    def _note_write(self, path: str, user: int, flags: int) -> None:
        use = self._uses[path]
        if use.writing == "built" and (self.doubts_all or path in self.doubted):
            if use.readers or flags & (os.O_RDWR | os.O_TRUNC | os.O_EXCL) == os.O_RDWR:
                self.missed.note_read(path)
            if not flags & (os.O_TRUNC | os.O_EXCL):
                self.miss(path, [*self._numbers.values()])
        use.writers.add(user)
        use.finders.clear()
        if not use.is_seen and self._events:
            use.is_seen = True
            self._seen.append(use)
        if flags & (os.O_TRUNC | os.O_EXCL):
            use.writing, use.emptied_by = "whole", user
            self._maps.note_gone(path)
            self.missed.users.pop(path, None)
        elif use.emptied_by != user:
            use.writing = "appended" if flags & os.O_APPEND or use.writing == "appended" else "in_place"
            use.emptied_by = None

    def _note_removal(self, path: str, user: int) -> None:
        self.missed.users.pop(path, None)
        self._maps.note_gone(path)
        if path in absences.expected:
            self.removers[path].add(user)
            if os.path.isdir(path):  # a new one would look the same
                absences.once_absent.add(path)

    def _rename(self, former: str, path: str, user: int) -> None:
        """It is about to be tried, and may fail."""
        inside = [] if os.path.islink(former) else list(removals.under(former))
        for one in inside:
            use = self._uses[path + one.removeprefix(former)] = copy.deepcopy(self._uses[one])
            (use.certain or use.inferred or use.certain).add(user)
            if use.writing == "built" and self._running() is not None:
                use.writing = "whole"
        for one in (former, *inside):
            if users := self.missed.users.pop(one, None):
                self.missed.add(renamed := path + one.removeprefix(former), users)
                self.add(renamed, users, "appended")
            if path != former:
                self._note_removal(one, user)

    def _within(self, name: object) -> str | None:
        if not isinstance(name, str | bytes | os.PathLike):
            return None
        try:
            path = os.path.abspath(os.fsdecode(name))
        except OSError:  # the job has removed its current folder
            return None
        return path if path.startswith(self._root) and "/__pycache__" not in path else None


def _has_programs() -> bool:
    """Whether one that the job has started may be running. A daemon has become a child of the worker's supervisor."""
    with suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return True
    return [*itertools.islice(linux.with_descendants(os.getppid()), 3)] != [os.getppid(), os.getpid()]


def _is_within_once() -> bool:
    return any(frame.f_code is sharing.once.__code__ for frame, _ in traceback.walk_stack(sys._getframe()))


def _is_called_by_user() -> bool:
    """Of the call that is being audited, which may pass through a few frames of a library."""
    frames = itertools.islice(traceback.walk_stack(sys._getframe(2)), 5)
    return any(is_users_file(frame.f_code.co_filename) for frame, _ in frames)


def _is_within_librarys_import() -> bool:
    """h5py runs `uname` there."""
    codes = (frame.f_code for frame, _ in traceback.walk_stack(sys._getframe()))
    below = itertools.takewhile(lambda code: not is_users_file(code.co_filename), codes)
    return any(code.co_name == "_find_and_load" for code in below)


def _size(path: str) -> int | None:
    with suppress(OSError):  # it has just been removed
        return os.path.getsize(path)
    return None


def _may_open_files(event: str, args: tuple[Any, ...]) -> bool:
    """Whether what is being loaded is compiled code of the user's, or a library that is known to write files."""
    if event == "import":
        return args[0] in _WRITING_MODULES or (bool(args[1]) and is_users_file(args[1]))
    return not args[0] or "/" not in (name := os.fsdecode(args[0])) or is_users_file(os.path.abspath(name))
