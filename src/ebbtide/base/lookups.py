"""Makes this host ask the file server again, whatever it has cached.

The client of a network file system remembers what each name stood for, which names were missing, and each file's size:
NFS for up to a minute. So whoever is about to use a name that another host may have changed *refreshes* it first. On a
local disk all of this does nothing. See journal/files-on-a-network-file-system.md.
"""

import errno
import fcntl
import os
import re
import stat
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import TypeVar

from ebbtide.base import closed_files, file_systems, linux
from ebbtide.base.beneath import pinned

_T = TypeVar("_T")
StrPath = str | os.PathLike[str]

GONE = (errno.ENOENT, errno.ESTALE)  # the second is a file server's answer about a file that another host has removed
RENAMED_BY_NFS = re.compile(r"/\.nfs[0-9a-f]{24}$")  # a deleted file that is still open
_HALF_MADE = (*GONE, errno.EEXIST, errno.ENODATA)
_MOST_VERSIONS = 10_000
_RETRY_PAUSES_S = (0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0)


@contextmanager
def unless_gone() -> Iterator[None]:
    """Passes over a name or a file that is not there."""
    try:
        yield
    except OSError as error:
        if error.errno not in GONE:
            raise


class Lookups:
    """Refreshes the names below one folder, `top`. Paths are absolute, and those elsewhere are passed over."""

    def __init__(self, top: StrPath) -> None:
        self._below = os.path.join(top, "")
        self.is_remote = not file_systems.is_local(self._below)
        self.is_fuse = self.is_remote and file_systems.is_fuse(self._below)
        self.keeps_old_pages = self.is_remote and file_systems.keeps_old_pages(self._below)
        self._versions: dict[int, tuple[int, int, int]] = {}  # by inode, for `refresh_contents`

    def covers(self, path: StrPath) -> bool:
        """Whether the path needs refreshing."""
        return self.is_remote and os.fspath(path).startswith(self._below)

    def refresh(self, path: StrPath) -> None:
        """Only the last name, with its file's size and time.

        A folder can get no hard link, so this call always fails. But it first makes an exclusive lookup, which neither
        NFS nor FUSE answers from its cache. NFS skips that for a missing name, which it trusts until it sees that the
        folder has changed.
        """
        if self.covers(path):
            try:
                os.link("/", path)
            except FileExistsError:
                pass
            except OSError:
                if not self.is_fuse:
                    self.refresh_file(os.path.dirname(path))

    def refresh_ways(self, *paths: StrPath) -> None:
        """Each name on the way from `top` to each of the paths, once."""
        names = set[str]()
        for path in (os.fspath(path) for path in paths if self.covers(path)):
            while path.startswith(self._below) and path not in names:
                names.add(path)
                path = os.path.dirname(path)
        for name in sorted(names):
            self.refresh(name)

    def refresh_file(self, handle: str) -> None:
        """The size and times of a file that is held open. `handle` is its link in /proc."""
        if self.is_remote:
            with suppress(OSError):  # the next use meets the same error
                linux.renew_attributes(handle)

    def refresh_contents(self, path: StrPath) -> None:
        """Drops the cached pages of a file that may have changed, but for mapped ones. Its name has been refreshed."""
        if self.keeps_old_pages and self.covers(path):
            with suppress(OSError), pinned(os.fspath(path)) as handle:
                version = (status := os.stat(handle)).st_size, status.st_mtime_ns, status.st_ctime_ns
                if stat.S_ISREG(status.st_mode) and self._versions.get(status.st_ino) != version:
                    with open(handle, "rb", buffering=0) as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                    if len(self._versions) > _MOST_VERSIONS:
                        self._versions.clear()
                    self._versions[status.st_ino] = version

    def read_range(self, handle: str, offset: int, size: int) -> bytes:
        """Bytes as the server has them, even where a process of this host maps older ones.

        It caches none. NFS widens a write to its whole page if that is cached, which would undo other hosts' writes.
        """
        if not self.keeps_old_pages or not os.access(handle, os.R_OK):
            return closed_files.read_range(handle, offset, size)
        with open(handle, "rb", buffering=0) as file:
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)  # set after the open, it needs no alignment on either
            data = b""
            while len(data) < size and (more := os.pread(file.fileno(), size - len(data), offset + len(data))):
                data += more
            return data

    def has_lost_every_name(self, handle: str) -> bool:
        """Of a file that is held open."""
        self.refresh_file(handle)
        try:
            return not os.stat(handle).st_nlink
        except OSError as error:
            return error.errno in GONE

    def exists(self, path: StrPath) -> bool:
        """For a name that is never removed, so that only a miss is in doubt."""
        if os.access(path, os.F_OK):
            return True
        self.refresh(path)
        return self.is_remote and os.access(path, os.F_OK)

    def read(self, path: StrPath) -> bytes:
        """The contents of a file that is never changed or replaced."""
        if self.is_remote:
            self.exists(path)
        with open(path, "rb") as file:
            return file.read()

    def walk(self, folder: str) -> Iterator[str]:
        """The path of each name in the folder, at any depth, refreshed. Follows no link."""
        for parent, folders, files in () if os.path.islink(folder) else os.walk(folder):
            for path in (f"{parent}/{name}" for name in folders + files):
                self.refresh(path)
                yield path

    def make_folder(self, folder: StrPath) -> None:
        """One that other hosts may be making too. The server chooses its one maker. See `patiently`."""
        with suppress(FileExistsError):
            os.mkdir(folder)
        self.refresh(folder)

    def patiently(self, make: Callable[[], _T]) -> _T:
        """Runs `make`, which makes names that other hosts may be making too, and uses them.

        For a moment a host may find half made what another is making. So `make` is repeated after such an error.
        """
        for pause_s in _RETRY_PAUSES_S if self.is_remote else ():
            try:
                return make()
            except OSError as error:
                if error.errno not in _HALF_MADE:
                    raise
            time.sleep(pause_s)
        return make()
