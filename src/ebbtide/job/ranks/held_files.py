"""Follows the files that a build has left open, which a hook may then rename, remove or close.

The next build opens them again under their first names. So the same is done to them there, before the block's files get
their contents back. A file whose name each build draws anew is renamed too.
"""

import fcntl
import hashlib
import io
import logging
import os
import pickle
import shutil
import stat
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass
from logging.handlers import BaseRotatingHandler
from pathlib import Path
from typing import Any
from weakref import WeakValueDictionary

from ebbtide.job.ranks import objects, pages, removals, renaming, reopening, room, sqlite_settings, writers
from ebbtide.job.ranks.losses import LostError
from ebbtide.job.ranks.temporary import is_temporary

Key = str | tuple[str, int]  # the variable that holds the file, or else its first name and its place among its like
Place = str | int  # a file's name, or its inode if it has none

_STREAMS: Any = (io.IOBase, tempfile._TemporaryFileWrapper)
_COMMITS = slice(8, 12)  # where the index of a write-ahead log counts them: https://sqlite.org/walformat.html
unnamed: dict[int, str] = {}  # by its saved inode: a path to each file with no name that the current restore has made


@dataclass
class _Held:
    descriptor: int
    name: str
    status: os.stat_result
    variable: str | None
    had_name: bool

    @property
    def link(self) -> str:
        return f"/proc/self/fd/{self.descriptor}"

    @property
    def is_open(self) -> bool:
        with suppress(OSError):
            return os.path.samestat(os.fstat(self.descriptor), self.status)
        return False

    @property
    def flags(self) -> int:
        return fcntl.fcntl(self.descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND)


_holders: WeakValueDictionary[int, _Held] = WeakValueDictionary()  # the last build's file under each descriptor


def place_of(descriptor: int) -> Place:
    """The kernel knows a file only by the name that it was opened by, though another link to it may be left."""
    name, status = os.readlink(f"/proc/self/fd/{descriptor}"), os.fstat(descriptor)
    if not name.endswith(" (deleted)") or os.path.exists(name):
        return name
    for folder in Path(name).parents if status.st_nlink else ():
        if not removals.is_workers(f"{folder}/"):
            return name.removesuffix(" (deleted)")
        for path in removals.under(str(folder)):
            if removals.version_of(path)[:1] == (status.st_ino,):
                return path
    return status.st_ino


def _descriptor_of(handle: Any) -> int | None:
    with suppress(Exception):  # it is closed, or has none
        if issubclass(type(handle), _STREAMS):
            return None if isinstance(handle, tempfile.SpooledTemporaryFile) else int(handle.fileno())
        if issubclass(type(handle), logging.FileHandler):
            return int(handle.stream.fileno())
        if _is_hdf5(handle):
            return int(handle.id.get_vfd_handle())
    return None


def _log_elsewhere(handle: Any) -> str:
    """The path of a rotating handler's file there. Its block may have rotated it while this build ran."""
    if not issubclass(type(handle), BaseRotatingHandler):
        return ""
    return "" if removals.is_workers(path := os.path.realpath(handle.baseFilename)) else path


def _is_hdf5(handle: Any) -> bool:
    return "h5py" in sys.modules and issubclass(type(handle), sys.modules["h5py"].File)


def is_netcdf(handle: Any) -> bool:
    return "netCDF4" in sys.modules and type(handle) is sys.modules["netCDF4"].Dataset


def _checksum(dataset: Any) -> bytes:
    """Of a netCDF file that is open for writing. Its library cannot be given other contents, as HDF5 can."""
    with writers.own_work():
        if not writers.descriptors_of(path := os.path.realpath(dataset.filepath())):
            return b""
        dataset.sync()
        with open(path, "rb") as file:
            return hashlib.file_digest(file, "blake2b").digest()


def _is_closed(handle: Any) -> bool:
    if is_netcdf(handle):
        return not handle.isopen()
    with suppress(ValueError):  # a stream has been detached
        return handle.closed is True if issubclass(type(handle), _STREAMS) else _is_hdf5(handle) and not handle
    return False


class HeldFiles:
    """One block's. `descriptors` are those that its build has opened, and `handles` are by variable.

    `order` numbers the files as the build has made them. Unlike their descriptors, that is the same in each build.
    """

    def __init__(self, descriptors: Collection[int], handles: Mapping[str, Any], order: Mapping[str, int]) -> None:
        shared = {_descriptor_of(one) for one in objects.shared.values()}
        variables = {_descriptor_of(one): path for path, one in sorted(handles.items(), reverse=True)}
        self._open = {path for path, one in handles.items() if _descriptor_of(one) not in (None, *shared)}
        self._open |= {
            path for path, one in handles.items() if is_netcdf(one) and one.isopen() and id(one) not in objects.shared
        }
        self._netcdf = {path: _checksum(handles[path]) for path in self._open if is_netcdf(handles[path])}
        self._loss = ""
        self._closed: set[str] = set()
        self._held: list[_Held] = []
        self._has_followed = False
        self._unnamed: dict[int, str] = {}
        for descriptor in sorted(set(descriptors) - shared):
            with suppress(OSError):  # it has been closed
                name, status = os.readlink(f"/proc/self/fd/{descriptor}"), os.fstat(descriptor)
                is_file = stat.S_ISREG(status.st_mode) and not name.startswith(("/memfd:", "/dev/", "/proc/"))
                if is_file and name not in writers.opened_for_all:
                    name = place if isinstance(place := place_of(descriptor), str) else name
                    name = _log_elsewhere(handles.get(variables.get(descriptor, ""))) or name
                    self._held.append(_Held(descriptor, name, status, variables.get(descriptor), status.st_nlink > 0))
        self._order = order
        self._held.sort(key=lambda one: order.get(one.name, len(order)))
        for one in self._held:  # a new file often gets both the number and the inode of one that is closed and removed
            if (former := _holders.get(one.descriptor)) and former.descriptor == one.descriptor:
                former.descriptor = -1
            _holders[one.descriptor] = one
        self._mapped = writers.mapped("") if self._held else set()
        heads = {one.name: _head(one) for one in self._held if one.flags == os.O_RDWR}
        self._commits = {name: head[_COMMITS] for name, head in heads.items() if name.endswith("-shm")}
        self._databases = {name: head for name, head in heads.items() if head.startswith(reopening.DATABASE_OR_HDF5)}

    def _by_key(self) -> dict[Key, _Held]:
        found, counts = dict[Key, _Held](), Counter[str]()
        for one in self._held:
            if not one.is_open:
                one.descriptor = reopening.hdf5_descriptors.get(one.status.st_ino, one.descriptor)
            counts[one.name] += not one.variable
            found[one.variable or (one.name, counts[one.name])] = one
        return {key: one for key, one in found.items() if one.is_open and key not in self._closed}

    def save(self, handles: Mapping[str, Any], folders: Mapping[str, str]) -> bytes:
        for (
            one
        ) in self._held:  # another block's new log may have got both the descriptor and the inode of a rotated one
            handle = handles.get(one.variable or "")
            if issubclass(type(handle), logging.FileHandler) and _descriptor_of(handle) != one.descriptor:
                one.descriptor = -1
        self._closed |= {path for path in self._open & handles.keys() if _is_closed(handles[path])}
        self._closed |= {one.variable for one in self._held if one.variable} - self._by_key().keys() - handles.keys()
        places, contents = dict[Key, tuple[Place, bool]](), dict[int, bytes]()
        idle = self._idle_databases()
        for key, one in self._by_key().items():
            place = place_of(one.descriptor)
            has_moved = place != one.name and (one.had_name or _is_map_alone(one))
            is_table = self._is_sqlite(one) and _head(one) == self._databases[one.name]
            is_table = one.name in idle or (is_table and not os.path.exists(f"{one.name}-wal"))
            if has_moved or (self._may_be_drawn(one) and not is_table):
                places[key] = place, place != one.name and os.path.lexists(one.name)
                if isinstance(place, int):
                    writers.flush([one.descriptor] * (one.flags != os.O_RDONLY))
                    contents[place] = Path(one.link).read_bytes()
        for path in (self._netcdf.keys() & handles.keys()) - self._closed if not self._loss else ():
            if _checksum(handles[path]) != self._netcdf[path]:
                self._loss = f"{path} holds an open netCDF file that hooks have written. Open it in each step instead"
        if not (places or self._closed or self._loss):
            return b""
        return pickle.dumps((sorted(self._closed), places, contents, renaming.hidden(folders), self._loss))

    def _idle_databases(self) -> set[str]:
        """Those with a write-ahead log to which nothing was committed since the build. A lone one moves anyway."""
        if not self._commits or sum(map(self._is_sqlite, self._held)) < 2:
            return set()
        indexes = (one for one in self._held if one.name in self._commits and one.is_open)
        return {one.name.removesuffix("-shm") for one in indexes if _head(one)[_COMMITS] == self._commits[one.name]}

    def _is_sqlite(self, one: _Held) -> bool:
        return not one.variable and one.name in self._databases and not writers.hdf5_files([one.descriptor])

    def _may_be_drawn(self, one: _Held) -> bool:
        """Whether the block must get this very file back, if its next build opens one of another name."""
        is_data = one.name in self._mapped or self._is_sqlite(one)
        if one.name.endswith("-shm") and one.name[:-4] in self._databases:
            return False
        if is_temporary(one.name):
            return self._is_sqlite(one) and one.had_name
        return bool(one.variable or is_data) and one.flags != os.O_RDONLY

    def _matches(self, saved: Collection[Key]) -> dict[Key, _Held]:
        """A file that no variable holds, and that has another name now, is known by its suffix and its order."""
        found = self._by_key()
        old = [key for key in saved if key not in found and not isinstance(key, str)]
        new = [one for key, one in found.items() if key not in saved and not one.variable and self._may_be_drawn(one)]
        for key in old:
            alike = [one for one in new if _kind_of(one.name) == _kind_of(key[0])]
            peers = [other for other in old if _kind_of(other[0]) == _kind_of(key[0])]
            has_database = any(map(self._is_sqlite, alike))  # of which only those that have changed are saved
            is_ordered = all(one.name in self._order for one in alike)
            if len(alike) == len(peers) and (len(alike) == 1 or (is_ordered and not has_database)):
                found[key] = alike[peers.index(key)]
            elif has_database and not is_temporary(key[0]):
                raise _drawn_database(key)
        return found

    def follow(
        self, saved: bytes, handles: Mapping[str, Any], folders: Mapping[str, str], is_own: Callable[[str], bool]
    ) -> None:
        """Does what the hooks had done. `is_own` tells that a file holds nothing but what this build has written."""
        if self._has_followed:
            return
        self._has_followed = True
        if not (saved or any(map(_is_replaced, self._held))):
            return
        closed, places, contents, old_folders, loss = pickle.loads(saved) if saved else ([], {}, {}, {}, "")
        if loss:
            raise LostError(loss)
        self._close([handles[path] for path in self._open.intersection(closed) & handles.keys()])
        self._closed.update(closed)
        places = dict(renaming.Renaming(old_folders, folders).in_state(list(places.items())))
        matches, replaced = self._matches(places), filter(_is_replaced, self._held)
        by_inode: dict[int, tuple[Place, bool]] = {one.status.st_ino: (one.name, False) for one in replaced}
        for key, (place, name_stays) in places.items():
            is_on_other_host = isinstance(place, str) and not (removals.is_workers(place) or os.path.exists(place))
            if (one := matches.get(key)) and place != one.name and not is_on_other_host:
                if not self._is_sqlite(one) or key[0] == one.name:
                    by_inode[one.status.st_ino] = place, name_stays
                elif not self._reconnect(one, place, is_own) and not is_temporary(one.name):
                    raise _drawn_database(key)
        moves = [
            (one, *by_inode[one.status.st_ino]) for one in self._by_key().values() if one.status.st_ino in by_inode
        ]
        self._unnamed = {place: one.link for one, place, _ in moves if isinstance(place, int)}
        drawn = {one.name for key, one in matches.items() if not isinstance(key, str) and key[0] != one.name}
        _Mover({one.descriptor for one, *_ in moves}, contents, is_own, drawn).move(moves)

    def _reconnect(self, one: _Held, place: Place, is_own: Callable[[str], bool]) -> bool:
        """SQLite refuses to write to a file that is renamed while it is open. Returns False if nothing can be done."""
        connections, is_local = sqlite_settings.connections_to(one.name), removals.is_workers(one.name)
        if isinstance(place, int) or sum(other.name == one.name for other in self._held) != 1:
            return False
        if len(connections) != 1 or (is_local and not (is_own(one.name) and is_own(place))):
            return False
        with sqlite_settings.reconnected(connections, place):
            if is_local:
                os.makedirs(os.path.dirname(place), exist_ok=True)
                os.rename(one.name, place)
        self._held = [other for other in self._held if not other.name.startswith(f"{one.name}-")]
        one.descriptor, one.status = max(writers.descriptors_of(place)), os.stat(place)
        return True

    def share_unnamed(self) -> None:
        """A hook may have opened the same files."""
        unnamed.clear()
        unnamed.update(self._unnamed)

    def _close(self, handles: list[Any]) -> None:
        descriptors = set(map(_descriptor_of, handles))
        for one in self._held:  # nothing would undo what closing writes to a file elsewhere
            if one.descriptor in descriptors and not (removals.is_workers(one.name) or _is_bound(one)):
                with tempfile.TemporaryFile() as nowhere:
                    os.dup2(nowhere.fileno(), one.descriptor, inheritable=False)
        for handle in sorted(handles, key=writers.layer_of):
            handle.close()


class _Mover:
    """Brings open files to other places. If that would disturb another block, it opens the other place instead."""

    def __init__(
        self, descriptors: set[int], contents: Mapping[int, bytes], is_own: Callable[[str], bool], drawn: set[str]
    ) -> None:
        """`drawn` are the names of this build's files that the last build named otherwise."""
        descriptors |= writers.abandoned("").keys()
        self._others = {name for one, name in writers.open_descriptors("").items() if one not in descriptors}
        self._contents, self._is_unused, self._drawn = contents, is_own, drawn
        self._made: dict[Place, str] = {}  # a path to each file that is in its place

    def _is_own(self, path: str) -> bool:
        return path not in self._others and removals.is_workers(path) and (is_temporary(path) or self._is_unused(path))

    def move(self, moves: list[tuple[_Held, Place, bool]]) -> None:
        """Files may have swapped names, so all give theirs up first."""
        lifted: dict[int, str] = {}
        for one, place, name_stays in moves:
            is_free = isinstance(place, int) or self._is_own(place)
            if is_free and one.status.st_ino not in lifted and os.path.exists(one.name) and self._is_own(one.name):
                os.rename(one.name, lifted.setdefault(one.status.st_ino, removals.place_beside(one.name)))
                if name_stays:
                    shutil.copy2(one.link, one.name)
        for one, place, _ in moves:
            if path := lifted.pop(one.status.st_ino, None):
                self._set_down(path, place)
                self._made[place] = one.link
            elif place not in self._made or not os.path.samefile(self._made[place], one.link):
                self._open_instead(one, place)

    def _fill(self, path: str, inode: int) -> None:
        room.patiently(reopening.overwrite, path, io.BytesIO(self._contents[inode]))

    def _set_down(self, path: str, place: Place) -> None:
        if isinstance(place, int):
            if Path(path).read_bytes() != self._contents[place]:  # other workers may share a shipped file
                reopening.put(path, lambda target: self._fill(target, place))
            os.unlink(path)
            return
        self._clear_way(place)
        if os.path.exists(place) and os.path.samefile(path, place):  # so `rename` would do nothing
            os.unlink(place)
        if os.path.exists(place) and is_temporary(place):  # where only what differs from the build is restored
            reopening.put_copy(path, place)
        os.rename(path, place)

    def _open_instead(self, one: _Held, place: Place) -> None:
        if isinstance(place, int) and not one.had_name and not reopening.is_database_or_hdf5(one.link):
            self._fill(one.link, place)
            return
        if isinstance(place, str) and not removals.is_workers(place) and writers.hdf5_files([one.descriptor]):
            reopening.point_hdf5_at(one.descriptor, place)
            one.status = os.stat(place)
            return
        is_alone = one.name not in self._others and not reopening.is_database_or_hdf5(one.link)
        if isinstance(place, str) and one.name in self._drawn and not removals.is_workers(place) and is_alone:
            pages.map_instead(one.name, place)
        if _is_bound(one):
            raise LostError(f"the file {one.name} was renamed or removed while open, and is not the block's alone")
        writers.flush([one.descriptor] * (one.flags != os.O_RDONLY))
        with tempfile.NamedTemporaryFile() as new:
            if isinstance(place, int):
                self._fill(new.name, place)
            elif removals.is_workers(place) and not os.path.isfile(place):
                self._clear_way(place)
                shutil.copy2(one.link, place)
            path = self._made.get(place) or (new.name if isinstance(place, int) else place)
            reopening.point_at(one.descriptor, path)
        one.status, self._made[place] = os.fstat(one.descriptor), one.link

    def _clear_way(self, path: str) -> None:
        """For a regular file. A hook may have put a folder in the place of a file of the build's, or the reverse."""
        for folder in reversed(Path(path).parents):
            if removals.is_workers(str(folder)) and (folder.is_symlink() or not folder.is_dir()):
                folder.unlink(missing_ok=True)
                folder.mkdir()
        if os.path.islink(path):
            os.unlink(path)
        elif os.path.isdir(path):
            (shutil.rmtree if all(map(self._is_own, removals.under(path))) else os.rmdir)(path)


def _head(one: _Held) -> bytes:
    """A SQLite database counts its changes there, unless it has a write-ahead log."""
    with writers.own_work(), suppress(OSError):  # it was opened with O_DIRECT
        return os.pread(one.descriptor, 100, 0)
    return b""


def _is_replaced(one: _Held) -> bool:
    """Whether the block has put another file under its name, while it ran on elsewhere after this build."""
    if removals.is_workers(one.name) or not one.is_open or one.flags == os.O_RDONLY:
        return False
    return removals.version_of(one.name)[:1] not in ((), (one.status.st_ino,))


def _drawn_database(key: Key) -> LostError:
    return LostError(f"each build opens a database of another name than {os.path.basename(key[0])}")


def _kind_of(name: str) -> tuple[str, bool]:
    return Path(name).suffix, is_temporary(name)


def _is_map_alone(one: _Held) -> bool:
    """Whether a memory map may be all that is left of a file that the build has removed."""
    return not one.variable and "/#" not in one.name and one.name in writers.mapped("")


def _is_bound(one: _Held) -> bool:
    """Whether its user would not notice that the descriptor has come to stand for another file."""
    maps = os.fsdecode(Path("/proc/self/maps").read_bytes())
    return reopening.is_database_or_hdf5(one.link) or f" {os.readlink(one.link)}\n" in maps
