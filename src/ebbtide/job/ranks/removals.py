"""Keeps a build from removing files that it has not made, such as the output of blocks that are running.

In the worker's copy of the job's folder they are really removed, and come back when the build ends. Any other file may
be in use on another worker, so a rebuild is only told that it is gone. A program cannot be told so, but what it does to
the paths in its command line is noticed.
"""

import ctypes
import errno
import itertools
import os
import posix
import re
import secrets
import shutil
import sqlite3
import stat
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache, partial, update_wrapper, wraps
from typing import Any

from ebbtide.job.ranks import absences, exclusive, remade, reopening, scripts, writers
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.remade import status_of
from ebbtide.job.ranks.stand_ins import COMPRESSED
from ebbtide.job.ranks.temporary import is_temporary

Version = tuple[int, ...]

_MOST_WATCHED = 10_000  # of the files in the folders that a command line names
_CLEARING = frozenset({"rm", "mv", "-delete", "--delete", "clean"})
_SEPARATORS = re.compile(r"""[\s;&|<>()='"`]+""")
_libc = ctypes.CDLL(None)  # whose calls are not guarded
_current = threading.local()
_folders_made: dict[str, int] = {}  # by builds in this process, each with the number of its block


def current() -> "Removals | None":
    removals: Removals | None = getattr(_current, "removals", None)
    return removals


def name_of(path: Any, dir_fd: int | None = None) -> str:
    """Its whole path, with all links followed but for the last. Empty if it has none."""
    with suppress(OSError, TypeError, ValueError):
        start = "" if dir_fd is None else os.readlink(f"/proc/self/fd/{dir_fd}")
        folder, name = os.path.split(os.path.join(start, os.fsdecode(path)).rstrip("/"))
        return os.path.normpath(os.path.join(os.path.realpath(folder), name))
    return ""


def is_workers(path: str) -> bool:
    """Whether the path lies in a folder that no other process has."""
    return path.startswith(f"{absences.top}/") or is_temporary(path)


def place_beside(path: str) -> str:
    """An unused name on the same file system as one of the worker's files, in a folder that the job leaves alone."""
    folder = absences.top if path.startswith(f"{absences.top}/") else process.current.temporary
    return f"{folder}/.lifted-{secrets.token_hex(8)}"


def under(folder: str) -> Iterator[str]:
    """Each folder comes before what it holds."""
    for parent, folders, files in os.walk(folder):
        folders[:] = [name for name in folders if name != "__pycache__"]
        yield from (os.path.join(parent, name) for name in (*folders, *files))


def version_of(path: str) -> Version:
    if not (status := status_of(path)):
        return ()
    return (status.st_ino,) if stat.S_ISDIR(status.st_mode) else (status.st_ino, status.st_size, status.st_mtime_ns)


def _error(number: int, path: str) -> OSError:
    return OSError(number, os.strerror(number), path)


def is_hidden(path: Any, dir_fd: int | None = None) -> bool:
    """Whether a hook must not find it. See `remade`."""
    if not remade.gone_names or isinstance(path, int) or current():
        return False
    if os.path.basename(os.fsdecode(path).rstrip("/")) not in remade.gone_names:
        return False
    name = name_of(path, dir_fd)
    return any(one.hides(name) for one in remade.followed())


def refuse_hidden(path: Any, dir_fd: int | None = None) -> None:
    if is_hidden(path, dir_fd):
        raise _error(errno.ENOENT, os.fspath(path))


class Removals:
    """What one build has made and removed. `again` says that its block has run before."""

    def __init__(self, folder: str, is_as_shipped: Callable[[str], bool], again: bool) -> None:
        self.made: set[str] = set()
        self.written: set[str] = set()  # outside the temporary folder, whether or not they were there before
        self.order: dict[str, int] = {}  # in which it was first seen to write those
        self.spared: set[str] = set()  # all that the build was told are gone
        self.changed: set[str] = set()  # see `changed_since`
        self.replaces: Callable[[str, str], bool] = lambda *_: True  # whether to rename a file over one that must stay
        self.before_program: Callable[[], None] = lambda: None
        self.has_given_way = False  # so other blocks may have made files meanwhile
        self._folder, self.again, self._began_ns = folder, again, time.time_ns()
        self._is_as_shipped = is_as_shipped
        self._found = set(under(folder))
        self._shipped = {
            one for one in self._found & absences.originals.keys() if os.path.isdir(one) or is_as_shipped(one)
        }
        self._gone: set[str] = set()  # spared, and not made again since
        self._held: dict[str, str] = {}  # by path: a link to the file, or nothing for a folder
        self._links = f"{os.path.dirname(folder[:-1])}/.held-{secrets.token_hex(8)}"  # the folder of those
        self._opened: set[str] = set()  # when the first of them was made
        self._leftovers: set[str] = set()  # of a discarded build, which come back only if this one makes none
        self._named: dict[str, int] = {}  # the size of each file elsewhere that a program may have reached
        self.has_started_program = False
        self._built: dict[str, Version] = {}  # what it has written, as it left it
        self._new: set[str] = set()  # all that it has added to the worker's folder, by whatever means
        self._removed = absences.removed()
        self._lent: dict[str, Version] = {}  # the shipped files that are back only for this build
        self._taken: set[str] = set()  # what it was seen to remove or rename
        self._remade: set[str] = set()  # elsewhere: absent until this build made them, or marked by another
        self._first_names: list[str] | None = None
        self._announced: set[str] = set()  # those that it has marked as needed
        self.making = ""  # the one of those that the current call is about to make
        self.elsewhere = remade.BuiltElsewhere()
        self.endangered: dict[str, bool] = {}  # elsewhere, by its scripts

    @contextmanager
    def in_force(self) -> Iterator[None]:
        _current.removals = self
        try:
            yield
        finally:
            _current.removals = None

    @property
    def has_ended(self) -> bool:
        return not self._found

    @property
    def holds_files(self) -> bool:
        """Whether other blocks must wait until the build has ended, since they may miss a file."""
        return bool(self._lent) or any(reversed(self._held.values()))

    def _is_local(self, path: str) -> bool:
        return path.startswith(self._folder)

    def must_stay(self, path: str) -> bool:
        if not (self.again and path) or path in self.made or self._is_local(path) or is_temporary(path):
            return False
        return bool(status := status_of(path)) and stat.S_IFMT(status.st_mode) in (stat.S_IFREG, stat.S_IFDIR)  # type: ignore[union-attr]

    def creates(self, path: str, must_be_new: bool = False) -> bool:
        """The build opens the path to write, or makes it. Returns True if it is there, though it seems absent."""
        is_first, self.making = path not in self.written, ""
        if self._is_local(path) or (path and not is_temporary(path)):
            self.written.add(path)
            self.order.setdefault(path, len(self.order))
        is_hidden = path in self._gone
        self._gone.discard(path)
        if path and not os.path.lexists(path):
            self.made.add(path)
            self.making = path if self.again and not is_workers(path) else ""
        elif path and not is_workers(path):
            is_hidden = is_hidden or (must_be_new and is_first and exclusive.passes_over(path, self.again))
            if remade.take(path):
                self._remade.add(path)
                self._announced.add(path)
        return is_hidden

    def sets_times(self, path: str) -> None:
        self.making = path if path in self._announced else ""

    def note_made(self) -> None:
        if self.making:
            remade.mark_needed(self.making)
            self._announced.add(self.making)
            self.making = ""

    def note_found(self) -> None:
        """What it was about to make is there after all."""
        self.made.discard(self.making)
        self.making = ""

    def makes_folder(self, path: str) -> bool:
        """Returns whether to make it. A block that comes back finds the folders that it made here before."""
        if self._is_local(path) and not os.path.lexists(path):
            _folders_made[path] = process.current.index
        is_own = path not in self.written and _folders_made.get(path) == process.current.index
        return not ((self.creates(path, must_be_new=True) or is_own) and os.path.isdir(path))

    def removes(self, path: str, is_folder: bool) -> bool:
        """Returns whether to remove it. Raises OSError as the call would."""
        if not self.must_stay(path):
            self.hold([path])
            self._taken.add(path)
            return True
        if path in self._gone:
            raise _error(errno.ENOENT, path)
        if is_folder != stat.S_ISDIR(os.lstat(path).st_mode):
            return True  # which fails
        inside = [os.path.join(path, name) for name in os.listdir(path)] if is_folder else []
        if inside and self._gone.isdisjoint(inside):  # its writer may have added to one that the build has cleared
            raise _error(errno.ENOTEMPTY, path)
        self._spare([path])
        return False

    def renames(self, source: str, target: str) -> bool:
        """Returns whether to rename it. A file that has just changed may be one that a program has made."""
        if self.must_stay(source) and not (self.has_started_program and os.lstat(source).st_ctime_ns > self._began_ns):
            self._spare([source, *under(source)])
            return False
        if self.must_stay(target):
            if not self.replaces(source, target):
                self.creates(target)
                return False
            self._watch(target)
        self._taken.update(moved := [source, *(under(source) if self._is_local(source) else ())])
        self.hold([target, *moved])
        self.creates(target)
        return True

    def _spare(self, paths: list[str]) -> None:
        self.spared.update(paths)
        self._gone.update(paths)

    def shows(self, path: str) -> None:
        """Code that cannot be told that the file is gone is about to open it, so it is removed after all."""
        if path in self._gone and os.path.isfile(path):
            self._watch(path)
            posix.unlink(path)
            self._gone.remove(path)

    def starts_program(self, words: Iterable[Any], folder: Any = None, environment: Any = None) -> None:
        self.has_started_program = True
        self.before_program()
        self.hold(under(self._folder))
        texts = [os.fsdecode(word) for word in words]
        variables = {os.fsdecode(key): os.fsdecode(value) for key, value in (environment or os.environ).items()}
        with writers.own_work():
            patterns = scripts.endangered(texts, name_of(folder or "."), variables)
        self.endangered |= {pattern: removes for pattern, removes in patterns.items() if not is_workers(pattern)}
        parts = {*texts, *(part for text in texts for part in _SEPARATORS.split(text))}
        clears = not _CLEARING.isdisjoint(map(os.path.basename, parts))
        for word in parts:
            word = os.path.expanduser(os.path.expandvars(re.sub(r"[^/]*[*?].*", "", word)))
            if word.strip("/") and (path := name_of(os.path.join(os.fsdecode(folder or ""), word))):
                self.shows(path)
                if not (os.path.lexists(path) or self._is_local(path)):
                    self.made.add(path)
                elif not is_workers(path) and remade.take(path):
                    self._remade.add(path)
                if clears or not os.path.isdir(path):  # in a folder, files may come and go for other reasons
                    self._watch(path)

    def _watch(self, top: str) -> None:
        if self.must_stay(top) and not self._folder.startswith(f"{top}/"):
            for path in (top, *itertools.islice(under(top), _MOST_WATCHED)):
                if path not in self.made and (status := status_of(path)) and stat.S_ISREG(status.st_mode):
                    self._named.setdefault(path, status.st_size)

    def destroyed(self) -> list[str]:
        """The files elsewhere that have shrunk or gone since a program was given their names. Each is named once."""
        named, self._named = self._named, {}
        return [path for path, size in named.items() if not (now := status_of(path)) or now.st_size < size]

    def hold(self, paths: Iterable[str]) -> None:
        """Those that the build has found in the worker's folder will be there when it has ended."""
        if new := [path for path in paths if self._is_found(path) and path not in self._held]:
            with writers.own_work():
                self._opened = self._opened or writers.in_use()  # no other block has run since
                for path in new:
                    with suppress(OSError):  # a warm-up may write nothing, and removes nothing
                        self._hold(path, path in self._opened)

    def _is_found(self, path: str) -> bool:
        is_found = path in self._found or (self.has_given_way and self._is_local(path) and path not in self.made)
        is_shipped = self._is_as_shipped(path) or (path in self._shipped and not self.has_given_way)
        return is_found and not is_shipped

    def _hold(self, path: str, is_open: bool) -> None:
        if stat.S_ISDIR(os.lstat(path).st_mode):
            self._held[path] = ""
            return
        _libc.mkdir(os.fsencode(self._links), 0o700)
        link = f"{self._links}/{len(self._held)}"
        # The kernel would call an open file deleted for good, so the name by which it was opened is kept.
        _link(link, path) if is_open and _rename(path, link) else _link(path, link)
        if os.path.lexists(link):
            self._held[path] = link

    def clear_away(self, leftovers: dict[str, Version]) -> None:
        """Removes what a discarded build of this block has made, so that this one can make it."""
        opened = set(writers.open_descriptors(self._folder[:-1]).values()) - writers.only_abandoned(self._folder[:-1])
        for path in sorted(leftovers, reverse=True):
            if path not in opened and version_of(path) == leftovers[path]:
                self.hold([path])
                self._leftovers.add(path)
                _libc.remove(os.fsencode(path))

    def lend_shipped(self) -> None:
        """The build finds every shipped file, as the first did, even one that the job has removed or taken away."""
        if missing := sorted(absences.absent() & absences.originals.keys()):
            with writers.own_work():
                self._lent = {path: version_of(path) for path in missing if absences.bring_back(path)}
            self.made.update(self._lent)

    def leftovers(self) -> list[str]:
        """All in the worker's folder that is not as it was shipped."""
        old = self._shipped | self._found
        return [
            one for one in under(self._folder) if not (self._is_as_shipped(one) or (one in old and os.path.isdir(one)))
        ]

    @property
    def has_written_elsewhere(self) -> bool:
        return not all(map(self._is_local, self.written))

    def local_names(self) -> list[str]:
        """Of the files that the block's first build has written in the worker's folder."""
        if self._first_names is None:
            paths = (path for path in self._new | self.written if self._is_local(path) and os.path.isfile(path))
            self._first_names = sorted(path.removeprefix(self._folder) for path in paths)
        return self._first_names

    def note_first_names(self, names: list[str]) -> None:
        """If this build has not written one of those, it has drawn another name for it."""
        first, self._first_names = {self._folder + name for name in names}, names
        suffixes = {os.path.splitext(path)[1] for path in first - self._new - self.written}
        absences.redrawn.update(path for path in self._new - first if os.path.splitext(path)[1] in suffixes)
        absences.redrawn -= first

    def added(self) -> dict[str, Version]:
        """To the worker's folder."""
        return {path: version_of(path) for path in self._new}

    def is_own(self, path: str) -> bool:
        """Whether nothing is lost if the file is replaced, but what this build has written."""
        return path in self._new or self._is_as_shipped(path) or not os.path.isfile(path)

    def mark_remade(self) -> set[str]:
        """Returns all the paths elsewhere that the build has written."""
        paths = {path for path in self.written | self.made | self._remade if not is_workers(path)}
        if new := paths & (self.made | self._remade) if self.again else set():
            with writers.own_work():
                opened = writers.open_descriptors("").items()
                writers.flush([one for one, path in opened if path in new and not path.endswith(COMPRESSED)])
                remade.mark(new, if_needed=self._announced)
        return paths

    def note_built(self) -> None:
        self.local_names()
        self.elsewhere = remade.BuiltElsewhere(self.mark_remade())
        if not self.again:
            self.elsewhere.follow({})
        self._built = {path: version for path in sorted(self.written) if (version := version_of(path))}

    def removed_since(self) -> list[str]:
        """The names of what the build wrote, and the next one will, but which a hook has removed or renamed."""
        return [path.removeprefix(self._folder) for path in self._built if not os.path.lexists(path)]

    def changed_since(self) -> list[str]:
        """The files elsewhere that the build wrote, and that are no longer as one of the block's builds left them."""
        elsewhere = (path for path in self._built if not self._is_local(path))
        self.changed.update(path for path in elsewhere if version_of(path) != self._built[path])
        return sorted(self.changed)

    def remove_again(self, names: list[str]) -> None:
        for path in (os.path.join(self._folder, name) for name in reversed(names)):
            with remade.turn(path):
                if path in self.made and self._is_as_made(path):
                    _libc.remove(os.fsencode(path))

    def _is_as_made(self, path: str) -> bool:
        """Elsewhere, a block that is already in its next step may have put its own file there."""
        if version_of(path) == self._built.get(path):
            return True
        if self._is_local(path) or not (status := status_of(path)):
            return False
        with suppress(OSError):  # it has just gone
            is_librarys = stat.S_ISREG(status.st_mode) and reopening.is_database_or_hdf5(path)  # closing writes to it
            return is_librarys or remade.is_remade(status)
        return False

    def close(self) -> None:
        """The build has ended."""
        held, found, self._held, self._found = self._held, self._found, {}, set()
        if not found:
            return
        with writers.own_work():
            if held:
                self._bring_all_back(held)
            self._settle_absences(found, held)

    def _settle_absences(self, found: set[str], held: dict[str, str]) -> None:
        """What was absent before the build is so again, unless the build has it open."""
        present = set(under(self._folder))
        self._new = present - (found - self._leftovers)
        absences.expected.update(self._new, self.written & present)
        if self.has_given_way:  # so the rest may be the work of other blocks' hooks
            self._new &= self.made
        lent, self._lent = self._lent, {}
        unwanted = {path for path, version in lent.items() if version_of(path) == version and path not in held}
        unwanted |= self._removed & self._new if self.again else set()
        for path in sorted(unwanted and unwanted - writers.in_use(), reverse=True):
            _libc.remove(os.fsencode(path))
        absences.once_absent.update(found - present)
        absences.excused.update(unwanted & self._leftovers)
        absences.excused.update((found - present) & self._taken if self.has_given_way else found - present)

    def _bring_all_back(self, held: dict[str, str]) -> None:
        opened, missing = writers.in_use(), {}
        for path, link in held.items():
            if not (link and _is_same_file(path, link)):
                missing[path] = link
            elif link in opened:
                _libc.unlink(os.fsencode(path))
                _rename(link, path)
        if self.again and any(missing.values()):
            self._remove_new_names(held)
        for path, link in sorted(missing.items()):
            self._bring_back(path, link)
        for path in (*filter(None, held.values()), self._links):
            _libc.remove(os.fsencode(path))

    def _remove_new_names(self, held: dict[str, str]) -> None:
        inodes = {status.st_ino for link in held.values() if (status := status_of(link))}
        for path in under(self._folder):
            if path not in held and (status := status_of(path)) and status.st_ino in inodes and status.st_nlink > 1:
                _libc.unlink(os.fsencode(path))

    def _bring_back(self, path: str, link: str) -> None:
        """A first build keeps what it has put in the file's place, and may give the file another name."""
        for end in (*(match.start() for match in re.finditer("/", path)), *([] if link else [len(path)])):
            if end >= len(self._folder):
                _libc.mkdir(os.fsencode(path[:end]), 0o777)
        if (
            not link
            or (path in self._leftovers and path in self._lent)
            or ((not self.again or path in self._leftovers) and (os.path.lexists(path) or os.lstat(link).st_nlink > 1))
        ):
            return
        self.made.discard(path)
        descriptors, opened, old = writers.descriptors_of(path), writers.descriptors_of(link), os.lstat(link)
        must_stay = (descriptors and not opened) or path in writers.mapped(os.path.dirname(path))
        if must_stay and stat.S_ISREG(old.st_mode):  # the build goes on using the file that it has put there
            reopening.put_copy(path, link)
            os.utime(path, ns=(old.st_atime_ns, old.st_mtime_ns))
            return
        writers.flush(descriptors)
        _rename(link, path)
        for descriptor in descriptors if opened else ():
            os.dup2(opened[0], descriptor, inheritable=False)


def _is_same_file(path: str, link: str) -> bool:
    return bool(status := status_of(path)) and os.path.samestat(status, os.lstat(link))  # type: ignore[arg-type]


def _rename(source: str, target: str) -> bool:
    return not _libc.rename(os.fsencode(source), os.fsencode(target))


def _link(source: str, target: str) -> None:
    if _libc.link(os.fsencode(source), os.fsencode(target)) and os.path.isdir(os.path.dirname(target)):
        shutil.copy2(source, target, follow_symlinks=False)


class _Function(partial[Any]):
    """Like a built-in function, it is pickled by its name, and does not become a method when a class keeps it."""

    def __reduce__(self) -> Any:
        return vars(self)["__name__"]


def guard(owner: Any, name: str, allows: Callable[..., object], notes: Callable[..., None] | None = None) -> None:
    """A build's call of the function is left out if `allows` returns False. `notes` is told of the other calls."""
    real = getattr(owner, name)

    def call(*args: Any, **options: Any) -> Any:
        is_left_out = (removals := current()) and allows(removals, *args, **options) is False
        if notes and not removals and remade.followed():
            notes(*args, **options)
        returned = None if is_left_out else real(*args, **options)
        if removals:
            removals.note_made()
        return returned

    replace(owner, name, call)


def replace(owner: Any, name: str, call: Callable[..., Any]) -> None:
    real = getattr(owner, name)
    if isinstance(owner, type):
        setattr(owner, name, wraps(real)(call))
        return
    setattr(owner, name, function := update_wrapper(_Function(call), real))
    function.__module__ = owner.__name__
    for functions in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks, os.supports_effective_ids):
        if real in functions:
            functions.add(function)


@cache
def watch() -> None:
    """Called before the job's code in a process whose blocks may move."""

    def remove(is_folder: bool) -> Callable[..., bool]:
        return lambda removals, path, dir_fd=None: removals.removes(name_of(path, dir_fd), is_folder)

    def rename(removals: Removals, src: Any, dst: Any, src_dir_fd: Any = None, dst_dir_fd: Any = None) -> bool:
        return removals.renames(name_of(src, src_dir_fd), name_of(dst, dst_dir_fd))

    def link(removals: Removals, src: Any, dst: Any, *_: Any, **options: Any) -> bool:
        return not removals.creates(name_of(dst, options.get("dst_dir_fd") or options.get("dir_fd")), must_be_new=True)

    def note_removal(path: Any, dir_fd: int | None = None) -> None:
        remade.note_removal(name_of(path, dir_fd))

    def note_link(src: Any, dst: Any, *_: Any, **options: Any) -> None:
        remade.note_creation(name_of(dst, options.get("dst_dir_fd") or options.get("dir_fd")))

    def note_rename(src: Any, dst: Any, src_dir_fd: Any = None, dst_dir_fd: Any = None) -> None:
        remade.note_removal(name_of(src, src_dir_fd))
        remade.note_creation(name_of(dst, dst_dir_fd))

    def listed(words: Any) -> Any:
        return [words] if isinstance(words, str | bytes | os.PathLike) else words

    def note_start(_: Any, words: Any, *how: Any) -> None:
        if not isinstance(words, Iterator):
            remade.note_command(listed(words))

    def start(removals: Removals, _: Any, words: Any, *how: Any) -> None:
        removals.starts_program(listed(words), how[4], how[5])

    def connect(removals: Removals, database: Any, *_: Any, **__: Any) -> None:
        if database not in ("", ":memory:"):
            removals.shows(path := name_of(database))
            removals.creates(path)

    for name, allows in {"remove": remove(False), "unlink": remove(False), "rmdir": remove(True)}.items():
        guard(os, name, allows, note_removal)
    for name in ("link", "symlink"):
        guard(os, name, link, note_link)
    guard(
        os,
        "utime",
        lambda removals, path, *_, **how: removals.sets_times(name_of(path, how.get("dir_fd"))),
        lambda path, *_, **how: refuse_hidden(path, how.get("dir_fd")),
    )
    guard(os, "rename", rename, note_rename)
    guard(os, "replace", rename, note_rename)
    guard(
        os,
        "mkdir",
        lambda removals, path, mode=0, dir_fd=None: removals.makes_folder(name_of(path, dir_fd)),
        lambda path, mode=0, dir_fd=None: remade.note_creation(name_of(path, dir_fd)),
    )
    guard(
        os,
        "system",
        lambda removals, command: removals.starts_program([command]),
        lambda command: remade.note_command([command]),
    )
    guard(subprocess.Popen, "_execute_child", start, note_start)
    guard(sqlite3, "connect", connect)
