"""Lets a block that is built again write its files as it first did, without losing what they have come to hold.

A build may open a log with "w" and write its header, and steps then add to it. It may as well write an input deck and
read it back. So a later build must read what it has written, and yet leave a file that it finds as it was.

A file in the worker's copy of the job's folder is really written, and gets its old contents back when the build ends.
Any other may be in use by the block's old owner. It is written over without being emptied, and Python reads a copy.
"""

import filecmp
import os
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from ebbtide.base import linux
from ebbtide.job.api import JobError
from ebbtide.job.ranks import removals, reopening, writers
from ebbtide.job.ranks.temporary import is_temporary

_COMPRESSED = (".gz", ".bz2", ".xz")  # such a stream cannot be written over, but another may follow it
_WRITES = os.O_WRONLY | os.O_RDWR
_real_open, _real_os_open = open, os.open
_current = threading.local()
_folder: list[str] = []  # of the job's files, once that is known
_CLOCK_TICK_NS = 20_000_000  # by which the time of a file may lag
_builds = [0]
_written_by_builds: dict[str, tuple[tuple[int, ...], int]] = {}  # as the last left it, and how many have written it
_linked: set[str] = set()  # the shipped files that other processes share
_shipped: dict[str, tuple[int, ...]] = {}


def _version(path: str | Path) -> tuple[int, ...]:
    return (status := os.stat(path)).st_size, status.st_mtime_ns, status.st_ino


def note_shipped(folder: str) -> None:
    """A file that is still as it was shipped holds nothing that the job has written."""
    _shipped.clear()
    _linked.clear()
    _folder[:] = [folder]
    for parent, _, names in os.walk(folder):
        for path in (os.path.join(parent, name) for name in names):
            with suppress(OSError):  # a link to nothing
                _shipped[path] = _version(path)
                if os.lstat(path).st_nlink > 1:
                    _linked.add(path)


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
    return path not in _shipped and (is_temporary(path) or path.startswith(tuple(_folder)))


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
    if flags & os.O_CREAT and (build := removals.current()) and build.creates(removals.name_of(path)):
        flags = flags & ~os.O_EXCL | os.O_TRUNC
        if rewrites := current():
            rewrites.paths.add(os.path.realpath(os.fsdecode(path)))
    if not flags & os.O_EXCL and (rewrites := current()) and rewrites.concerns(path, bool(flags & os.O_TRUNC)):
        return rewrites.open(path, flags, mode)
    return None


class Rewrites:
    """The files that one build has found, and opened to write from their start. `folder` is the worker's own."""

    def __init__(self, folder: str = "") -> None:
        self.paths: set[str] = set()
        self.set_aside: set[str] = set()  # no other block may run until these have their contents back
        self._folder, self._began_ns = folder, time.time_ns()
        self._emptied: set[str] = set()  # or would have been, had they not been kept
        self._written: dict[str, Callable[[], str]] = {}  # each makes a copy of just what the build has written
        self._hdf5_calls: dict[str, list[tuple[str, Callable[[Any], object]]]] = {}  # that were left out, by name
        self._at_end = ExitStack()

    @contextmanager
    def in_force(self) -> Iterator[None]:
        _current.rewrites = self
        try:
            yield
        finally:
            _current.rewrites = None

    def protect_others(self) -> None:
        """Compiled code and programs cannot be watched. So what they wrote in earlier builds is set aside."""
        self._began_ns, opened = time.time_ns(), set(writers.open_descriptors(self._folder[:-1]).values())
        for path, (version, builds) in _written_by_builds.items():
            with suppress(OSError):
                if builds >= min(_builds[0], 2) and (path in opened or _version(path) != version):
                    self._set_aside(path)

    def note_written(self) -> None:
        """The build has ended, and no other block has run meanwhile."""
        _builds[0] += 1
        for parent, _, names in os.walk(self._folder):
            for path in (os.path.join(parent, name) for name in names if not name.endswith(".pyc")):
                with suppress(OSError):
                    is_new = os.stat(path).st_ctime_ns > self._began_ns - _CLOCK_TICK_NS
                    if is_new and path not in self._emptied and _version(path) != _shipped.get(path):
                        _written_by_builds[path] = _version(path), _written_by_builds.get(path, (0, 0))[1] + 1

    def close(self) -> None:
        """The build has ended."""
        self.set_aside.clear()
        self._written.clear()
        self._hdf5_calls.clear()
        self._at_end.close()

    def keeps(self, path: Any) -> bool:
        """Whether emptying the file would lose something."""
        with suppress(OSError, TypeError):
            real = os.path.realpath(os.fsdecode(path))
            is_first = real not in self._emptied and not ((build := removals.current()) and real in build.made)
            self._emptied.add(real)
            if real in self.paths or (
                is_first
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

    def concerns(self, path: Any, empties: bool) -> bool:
        if empties:
            return self.keeps(path)
        return not isinstance(path, int) and os.path.realpath(os.fsdecode(path)) in self._written

    def open(self, path: Any, flags: int, mode: int = 0o666) -> int:
        """As `os.open`, for a file that it `concerns`."""
        real = os.path.realpath(os.fsdecode(path))
        if not flags & os.O_TRUNC:
            return _real_os_open(real if flags & _WRITES else self._written[real](), flags, mode)
        if self._is_local(real):
            self._set_aside(real)
            return _real_os_open(real, flags, mode)
        if real.endswith(_COMPRESSED) or flags & os.O_APPEND:
            descriptor = linux.memfd_create("rewritten")
            self._at_end.callback(_append_to, real, descriptor, os.fstat(descriptor))
        else:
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
            writers.flush(writers.descriptors_of(real))
            self._at_end.callback(_put_back, real, self._copy(real), os.stat(real))

    def leave_out(self, path: str, name: str, create: Callable[[Any], object]) -> None:
        """The HDF5 file has an object of this name already, so the build was given that, and not a new one."""
        self._hdf5_calls.setdefault(os.path.realpath(path), []).append((name, create))

    def hdf5_as_written(self, path: Any, open_file: Callable[[str, str], Any]) -> Any:
        """The name of a file that has the objects as the build would have created them."""
        if not isinstance(path, str | os.PathLike) or not (calls := self._hdf5_calls.get(os.path.realpath(path))):
            return path
        folder = self._at_end.enter_context(tempfile.TemporaryDirectory())
        with open_file(copy := shutil.copy(path, folder), "r+") as file:
            for name, create in calls:
                attributes = dict(file.pop(name).attrs)
                create(file)
                file[name].attrs.update(attributes)
        return copy


def _put_back(path: str, copy: str, status: os.stat_result) -> None:
    """In place, since the build may have left the file open."""
    writers.flush(descriptors := writers.descriptors_of(path))
    if not (os.path.isfile(path) and _is_equal(path, copy)):
        os.makedirs(os.path.dirname(path), exist_ok=True)
        reopening.put_copy(path, copy)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    for descriptor in descriptors if path.endswith(_COMPRESSED) else ():
        os.lseek(descriptor, 0, os.SEEK_END)


def _is_equal(path: str, other: str) -> bool:
    filecmp.clear_cache()
    return filecmp.cmp(path, other, shallow=False)


def _append_to(path: str, descriptor: int, status: os.stat_result) -> None:
    """A compressed or appending stream that the build has left open goes on at the end of the real file."""
    with suppress(OSError):  # the build has closed it
        if os.path.samestat(os.fstat(descriptor), status):
            writers.flush([descriptor])
            os.dup2(real := _real_os_open(path, os.O_WRONLY | os.O_APPEND), descriptor, inheritable=False)
            os.close(real)


def wrap_hdf5(h5py: Any) -> None:
    """A file that is kept is opened to append, and the build finds the datasets and groups that it would create."""
    initialize = h5py.File.__init__

    def open_file(file: Any, name: Any, mode: str = "r", *args: Any, **options: Any) -> None:
        is_hidden = False
        if mode != "r" and isinstance(name, str | bytes | os.PathLike):
            unshare(name)
            is_hidden = bool((build := removals.current()) and build.creates(removals.name_of(name)))
        if (rewrites := current()) and is_hidden:
            rewrites.paths.add(os.path.realpath(os.fsdecode(name)))
            mode = "a"
        elif rewrites and mode in ("w", "a") and rewrites.keeps(name):
            mode = "a"
        elif rewrites and mode == "r":
            name = rewrites.hdf5_as_written(name, h5py.File)
        initialize(file, name, mode, *args, **options)

    def unless_present(create: Callable[..., Any]) -> Callable[..., Any]:
        def create_once(group: Any, name: Any, *args: Any, **options: Any) -> Any:
            rewrites = current()
            if not (rewrites and name and os.path.realpath(group.file.filename) in rewrites.paths and name in group):
                return create(group, name, *args, **options)
            if options.get("data", args[0] if create.__name__ == "__setitem__" else None) is not None:
                at = group[name].name
                rewrites.leave_out(group.file.filename, at, lambda file: create(file, at, *args, **options))
            return group[name]

        return create_once

    h5py.File.__init__ = open_file
    for method in ("create_dataset", "create_group", "__setitem__"):
        setattr(h5py.Group, method, unless_present(getattr(h5py.Group, method)))
