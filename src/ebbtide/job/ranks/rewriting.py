"""Lets a block that is built again write its files as it first did, without losing what they have come to hold.

A build may open a log with "w" and write its header, and steps then add to it. It may as well write an input deck and
read it back. So a later build must read what it has written, and yet leave a file that it finds as it was.

A file in the worker's copy of the job's folder is really written, and gets its old contents back when the build ends.
Any other may be in use by the block's old owner, so the build writes and reads a stand-in. If it could reach the real
file unseen, that is written over without being emptied, and Python reads a copy.
"""

import fcntl
import filecmp
import os
import shutil
import stat
import tempfile
import threading
import time
from collections.abc import Callable, Container, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any

from ebbtide.base import linux
from ebbtide.job.api import JobError
from ebbtide.job.ranks import absences, remade, removals, reopening, unseen_access, writers
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.stand_ins import COMPRESSED, StandIns, begins_with
from ebbtide.job.ranks.temporary import is_temporary

_WRITES = os.O_WRONLY | os.O_RDWR
_real_open, _real_os_open = open, os.open
_current = threading.local()
_folder: list[str] = []  # of the job's files, once that is known
_CLOCK_TICK_NS = 20_000_000  # by which the time of a file may lag
_builds = [0]
_is_first_build = [False]  # which is discarded if its constructor asks for its block's number
_written_by_builds: dict[str, tuple[tuple[int, ...], int]] = {}  # as the last left it, and how many have written it
left_open_by_once: set[str] = set()  # on another worker, and not opened here yet
_linked: set[str] = set()  # the shipped files that other processes share
_shipped_modes: dict[str, int] = {}
_shipped: dict[str, tuple[int, ...]] = {}


def _version(path: str | Path) -> tuple[int, ...]:
    return _version_in(os.stat(path))


def _version_in(status: os.stat_result) -> tuple[int, ...]:
    return status.st_size, status.st_mtime_ns, status.st_ino


def _files_in(folder: str) -> Iterator[tuple[str, os.stat_result]]:
    """Only regular ones, since reading a named pipe may never end."""
    for parent, _, names in os.walk(folder):
        for path in (os.path.join(parent, name) for name in names if not name.endswith(".pyc")):
            with suppress(OSError):  # a link to nothing
                if stat.S_ISREG((status := os.stat(path)).st_mode):
                    yield path, status


def note_shipped(folder: str) -> None:
    """A file that is still as it was shipped holds nothing that the job has written."""
    _shipped.clear()
    _linked.clear()
    _folder[:], _is_first_build[0] = [folder], True
    absences.top = absences.top if absences.originals else folder[:-1]
    for parent, _, names in os.walk(folder):
        for path in (os.path.join(parent, name) for name in names):
            with suppress(OSError):  # a link to nothing
                _shipped[path], _shipped_modes[path] = _version(path), os.stat(path).st_mode
                if os.lstat(path).st_nlink > 1:
                    _linked.add(path)


def note_first_build() -> None:
    _is_first_build[0] = True


def reset_shipped_modes() -> None:
    """Undoes what a discarded build has done to them. No block has run yet."""
    for path in _shipped.keys() - _linked:
        with suppress(OSError):  # that build has removed it
            if os.stat(path).st_mode != _shipped_modes[path]:
                os.chmod(path, _shipped_modes[path])


def is_shared(path: str) -> bool:
    """Whether it is a shipped file that the machine's other workers may have links to."""
    return path in _linked


def unshare(path: Any) -> None:
    """The job is about to write to the file. If the machine's other workers share it, this one gets a copy."""
    if _linked and not isinstance(path, int) and (real := os.path.realpath(os.fsdecode(path))) in _linked:
        with suppress(FileNotFoundError):
            if _version(real) == _shipped[real]:
                _linked.remove(real)
                os.replace(shutil.copy2(real, f"{real}.copy"), real)
                _shipped[real] = _version(real)


def refuse_changed_links() -> None:
    for path in _linked:
        with suppress(FileNotFoundError):
            if (version := _version(path)) != _shipped[path] and version[2] == _shipped[path][2]:
                raise JobError(
                    f"the shipped file {shipped_name(path)} has been changed in place by compiled code or a program, "
                    "but it is large, so a machine's workers share it. Copy it first, and change the copy"
                )


def shipped_name(path: str) -> str | None:
    return os.path.relpath(path, _folder[0]) if path in _shipped else None


def is_as_shipped(path: str) -> bool:
    with suppress(OSError):
        return _version(path) == _shipped.get(path)
    return False


def is_new(path: str) -> bool:
    """Whether the job has made the file while it ran in this process."""
    return path not in _shipped and (is_temporary(path) or path.startswith(f"{absences.top or None}/"))


def current() -> "Rewrites | None":
    rewrites: Rewrites | None = getattr(_current, "rewrites", None)
    return rewrites


def flags_of(mode: str) -> int:
    """Those with which Python's `open` and C's `fopen` open a file."""
    flags = os.O_RDWR if "+" in mode else os.O_RDONLY if "r" in mode else os.O_WRONLY
    for letter, flag in (("w", os.O_TRUNC), ("a", os.O_APPEND), ("x", os.O_EXCL)):
        flags |= os.O_CREAT | flag if letter in mode else 0
    return flags


def open_for_build(path: Any, flags: int, mode: int = 0o666) -> int | None:
    """As `os.open`, if a build needs something other than that call. Every opening by the job passes here."""
    if not isinstance(path, str | bytes | os.PathLike):
        return None
    if flags & _WRITES:
        unshare(path)
    build = removals.current()
    if not (flags & os.O_CREAT and (build.again if build else remade.followed())):
        return _open(path, flags, mode)
    if removals.is_workers(name := removals.name_of(path)):
        return _open(path, flags, mode)
    if build:
        with remade.turn(name):
            return _open(path, flags, mode)
    with remade.creating(name) as must_be_made:
        return _real_os_open(path, flags, mode) if must_be_made else _open(path, flags, mode)


def _open(path: Any, flags: int, mode: int) -> int | None:
    removals.refuse_hidden(path)
    if (
        flags & os.O_CREAT
        and (build := removals.current())
        and build.creates(removals.name_of(path), bool(flags & os.O_EXCL))
    ):
        flags = flags & ~os.O_EXCL | os.O_TRUNC
        if not (rewrites := current()):
            return _real_os_open(path, flags, mode)
        rewrites.paths.add(os.path.realpath(os.fsdecode(path)))
    if flags & _WRITES and (rewrites := current()):
        rewrites.protect(path, only_maps=True)
    if not flags & os.O_EXCL and (rewrites := current()) and rewrites.concerns(path, flags):
        return rewrites.open(path, flags, mode)
    if flags & os.O_CREAT and build and not (build.making or os.path.lexists(path)):  # it may have just been removed
        build.creates(removals.name_of(path))
    if flags & os.O_CREAT and build and build.making:
        try:
            descriptor = _real_os_open(path, flags | os.O_EXCL, mode)
        except FileExistsError:  # a program or another host has just made it
            build.note_found()
            return _open(path, flags, mode)
        build.note_made()
        return descriptor
    return None


def watch() -> None:
    """Called once, before the job's code."""

    def truncate(_: object, path: Any, length: int) -> bool:
        return not (rewrites := current()) or rewrites.truncates(path, length)

    def lock(*_: Any) -> None:
        if rewrites := current():
            rewrites.stand_ins.leave()

    for owner, name, allows in (
        (os, "truncate", truncate),
        (os, "ftruncate", truncate),
        (fcntl, "flock", lock),
        (fcntl, "lockf", lock),
    ):
        removals.guard(owner, name, allows)


@contextmanager
def going_on_in_once() -> Iterator[None]:
    """A hook's call of `once` is made again in each worker, and must not empty the file that has come with a block."""
    if current() or not left_open_by_once:
        yield
        return
    with closing(rewrites := Rewrites(f"{absences.top}/", only=left_open_by_once)), rewrites.in_force():
        yield
    left_open_by_once.difference_update(rewrites.paths)
    for descriptor in (one for path in rewrites.paths for one in writers.descriptors_of(path)):
        if not writers.hdf5_files([descriptor]):
            os.lseek(descriptor, 0, os.SEEK_END)


class Rewrites:
    """The files that one build has found, and opened to write from their start. `folder` is the worker's own."""

    def __init__(self, folder: str = "", only: Container[str] | None = None) -> None:
        self._only = only  # if it keeps no others
        self.paths: set[str] = set()
        self.set_aside: set[str] = set()  # no other block may run until these have their contents back
        self._folder, self._began_ns = folder, time.time_ns()
        self._mapped = writers.mapped(folder[:-1]) if folder and only is None else set()  # by earlier builds
        self._stand_ins: dict[str, str] = {}  # of HDF5 files
        self.stand_ins = StandIns()
        self._found = {path: _version_in(status) for path, status in _files_in(folder)}
        self._hdf5_made: set[tuple[str, str]] = set()  # the objects that it has created in files that it found
        self._emptied: set[str] = set()  # or would have been, had they not been kept
        self._written: dict[str, Callable[[], str]] = {}  # each makes a copy of just what the build has written
        self._hdf5_calls: dict[str, list[Callable[[Any], object]]] = {}  # that were left out, by file
        self._at_end = ExitStack()

    @contextmanager
    def in_force(self) -> Iterator[None]:
        _current.rewrites = self
        try:
            yield
        finally:
            _current.rewrites, _is_first_build[0] = None, False

    def protect_others(self, lent: Container[str]) -> None:
        """Compiled code and programs cannot be watched. So what they wrote in earlier builds is set aside."""
        opened = set(writers.open_descriptors(self._folder[:-1]).values())
        for path, (version, builds) in _written_by_builds.items():
            with suppress(OSError):
                if path not in lent and builds >= min(_builds[0], 2) and (path in opened or _version(path) != version):
                    self._set_aside(path)

    def protect(self, path: Any, only_maps: bool = False) -> None:
        """The build may write over what the hooks have written in the file."""
        real = os.path.realpath(os.fsdecode(path))
        if self._is_local(real) and (real in self._mapped or not only_maps) and os.path.isfile(real):
            self._set_aside(real)

    def note_written(self) -> None:
        """The build has ended, and no other block has run meanwhile."""
        _builds[0] += 1
        for path, status in _files_in(self._folder):
            version, (last, builds) = _version_in(status), _written_by_builds.get(path, ((), 0))
            is_too_soon_to_tell = version == last and status.st_ctime_ns > self._began_ns - _CLOCK_TICK_NS
            if (version != self._found.get(path) or is_too_soon_to_tell) and path not in self._emptied:
                _written_by_builds[path] = version, builds + 1
        self._found.clear()

    def close(self) -> None:
        """The build has ended."""
        self.set_aside.clear()
        self._written.clear()
        self._hdf5_calls.clear()
        with writers.own_work():
            self._at_end.close()
            self.stand_ins.leave()

    def keeps(self, path: Any) -> bool:
        """Whether emptying the file would lose something."""
        with suppress(OSError, TypeError):
            real = os.path.realpath(os.fsdecode(path))
            is_first = real not in self._emptied and not ((build := removals.current()) and real in build.made)
            self._emptied.add(real)
            if real in self.paths or (
                is_first
                and (self._only is None or real in self._only)
                and os.path.isfile(real)
                and (version := _version(real))[0]
                and version != _shipped.get(real)
                and (self._is_local(real) or not is_temporary(real))
            ):
                self.paths.add(real)
                return True
        return False

    def keeps_end(self, descriptor: int, size: int) -> bool:
        """Whether to leave the file as long as it is. Fortran cuts a file off behind each record that it writes."""
        real = os.readlink(f"/proc/self/fd/{descriptor}")
        if size >= os.fstat(descriptor).st_size or self._is_local(real) or not self.keeps(real):
            return False
        self._written[real] = lambda: self._copy(real, size)
        return True

    def _is_local(self, real: str) -> bool:
        return bool(self._folder) and real.startswith(self._folder)

    def concerns(self, path: Any, flags: int) -> bool:
        real = os.path.realpath(os.fsdecode(path))
        if flags & os.O_TRUNC:
            if not self._only and (build := removals.current()) and build.must_stay(real) and os.path.isfile(real):
                self.paths.add(real)  # even if it is empty, as it is while its block writes it anew
            return self.keeps(path) or real in self.stand_ins
        if flags & os.O_APPEND and flags & os.O_WRONLY and not self._only and not removals.is_workers(real):
            if flags & os.O_CREAT and not os.path.lexists(real) and _is_first_build[0] and process.current.asked_rank:
                os.close(_real_os_open(real, flags, 0o666))
                self.stand_ins.path(real)
            elif os.path.isfile(real) and not ((build := removals.current()) and real in build.made):
                self.paths.add(real)
                return True
        return real in self._written or real in self.stand_ins

    def replaces(self, source: str, target: str) -> bool:
        """Returns whether to rename a file that the build has made over one elsewhere that it has found."""
        if not (stat.S_ISREG(os.lstat(source).st_mode) and os.path.isfile(target)):
            return True
        writers.flush(descriptors := writers.descriptors_of(source))
        is_bound = descriptors and reopening.is_database_or_hdf5(source)
        if is_bound or source in writers.mapped(os.path.dirname(source)):
            return True
        if unseen_access.by_compiled_code() and not begins_with(target, source):
            return True
        self.paths.add(target)
        self.stand_ins.take(source, target)
        return False

    def truncates(self, path: Any, length: int) -> bool:
        """Returns whether to make the call."""
        if isinstance(path, int):
            return not self.keeps_end(path, length)
        unshare(path)
        if not self.keeps(path):
            return True
        self.protect(path)
        with _real_open(path, "rb") as file:
            return not self.keeps_end(file.fileno(), length)

    def open(self, path: Any, flags: int, mode: int = 0o666) -> int:
        """As `os.open`, for a file that it `concerns`."""
        real = os.path.realpath(os.fsdecode(path))
        if real in self.stand_ins and flags & os.O_RDWR:  # it may be mapped
            self.stand_ins.write_through()
        elif real in self.stand_ins or (flags & os.O_APPEND and flags & os.O_WRONLY and not self._is_local(real)):
            if real not in self.stand_ins and real in self._written:
                shutil.copyfile(self._written[real](), self.stand_ins.path(real, "over"))
            return _real_os_open(self.stand_ins.path(real), flags & ~os.O_EXCL, mode)
        if not flags & os.O_TRUNC:
            return _real_os_open(real if flags & _WRITES else self._written[real](), flags, mode)
        if self._is_local(real):
            self._set_aside(real)
            return _real_os_open(real, flags, mode)
        is_seen = flags & os.O_WRONLY and not unseen_access.by_compiled_code()
        if is_seen or real.endswith(COMPRESSED) or flags & os.O_APPEND:
            return _real_os_open(self.stand_ins.path(real, "over"), flags & ~os.O_EXCL, mode)
        descriptor = _real_os_open(real, flags & ~(os.O_TRUNC | os.O_EXCL), mode)
        self._at_end.callback(os.close, twin := os.dup(descriptor))  # which shares its position
        self._written[real] = lambda: self._copy(f"/proc/self/fd/{twin}", os.lseek(twin, 0, os.SEEK_CUR))
        return descriptor

    def _copy(self, path: str, size: int | None = None) -> str:
        """The name of a copy that lasts until the build ends."""
        self._at_end.callback(os.close, descriptor := linux.memfd_create("rewritten"))
        with _real_open(path, "rb") as source, _real_open(descriptor, "wb", closefd=False) as copy:
            shutil.copyfileobj(source, copy)
            copy.truncate(size)
        return f"/proc/self/fd/{descriptor}"

    def _set_aside(self, real: str) -> None:
        if real not in self.set_aside:
            self.set_aside.add(real)
            with writers.own_work():
                writers.flush(writers.descriptors_of(real))
                self._at_end.callback(_put_back, real, self._copy(real), os.stat(real))

    def stand_in(self, path: Any, is_new: bool) -> Any:
        """A worker's first build passes for block 0's, and must not lock the file that block 0 has elsewhere."""
        real = os.path.realpath(path)
        if (
            is_new
            and _is_first_build[0]
            and process.current.asked_rank
            and not (self._is_local(real) or is_temporary(real))
        ):
            self._stand_ins.setdefault(real, os.path.join(tempfile.mkdtemp(), os.path.basename(real)))
        return self._stand_ins.get(real, path)

    def leave_out(self, path: str, call: Callable[[Any], object]) -> None:
        """The build's call has not been made on the HDF5 file. `call` makes it on the file that it is given."""
        self._hdf5_calls.setdefault(os.path.realpath(path), []).append(call)

    def note_created(self, path: str, name: str) -> None:
        self._hdf5_made.add((os.path.realpath(path), name))

    def must_not_change(self, path: str, name: str) -> bool:
        """Whether the HDF5 object holds what hooks may have written, and nothing would put that back."""
        real = os.path.realpath(path)
        return real in self.paths and not self._is_local(real) and (real, name) not in self._hdf5_made

    def hdf5_as_written(self, path: Any, open_file: Callable[[str, str], Any]) -> Any:
        """The name of a file that has the objects as the build would have created them."""
        if not isinstance(path, str | os.PathLike) or not (calls := self._hdf5_calls.get(os.path.realpath(path))):
            return path
        folder = self._at_end.enter_context(tempfile.TemporaryDirectory())
        with open_file(copy := shutil.copy(path, folder), "r+") as file:
            for repeat in calls:
                repeat(file)
        return copy


def _put_back(path: str, copy: str, status: os.stat_result) -> None:
    """In place, since the build may have left the file open."""
    writers.flush(descriptors := writers.descriptors_of(path))
    if not (os.path.isfile(path) and _is_equal(path, copy)):
        os.makedirs(os.path.dirname(path), exist_ok=True)
        reopening.put_copy(path, copy)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    for descriptor in descriptors if path.endswith(COMPRESSED) else ():
        os.lseek(descriptor, 0, os.SEEK_END)


def _is_equal(path: str, other: str) -> bool:
    filecmp.clear_cache()
    return filecmp.cmp(path, other, shallow=False)
