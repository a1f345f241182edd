"""Finds the paths that a system call names."""

import os
import socket
import struct

from msgspec import Struct

from ebbtide.snapshot.ptrace import Task, as_int
from ebbtide.snapshot.view import AT_CWD, View

_AT_SYMLINK_NOFOLLOW, _AT_SYMLINK_FOLLOW = 0x100, 0x400
_IN_DONT_FOLLOW = 0x2000000
_ADDRESS_BYTES = 110
_LOOKING = "stat", "lstat", "newfstatat", "access", "faccessat", "readlink"  # how the names of such calls begin
_MAKING = "mkdir", "mknod", "symlink", "link", "rename", "bind"  # how the names of such calls begin
UNIX_FAMILY = struct.pack("H", socket.AF_UNIX)


class _Place(Struct, frozen=True):
    argument: int
    follows: bool  # a symbolic link at the path's end
    after_folder: bool = False  # the argument before it is the descriptor at which a relative path begins
    flags: int | None = None  # the argument that can turn `follows` round
    is_entry: bool = False  # the call makes or removes this name in its folder, so not even a slash leads beyond it


def _entry(argument: int, after_folder: bool = False) -> _Place:
    return _Place(argument, False, after_folder, is_entry=True)


_PLACES = {
    name: places
    for names, places in {
        "open creat stat access execve chdir statfs getxattr listxattr truncate chmod chown utime utimes": [
            _Place(0, True)
        ],
        "lstat readlink lgetxattr llistxattr lchown": [_Place(0, False)],
        "mkdir mknod unlink rmdir": [_entry(0)],
        "inotify_add_watch connect": [_Place(1, True)],
        "symlink bind": [_entry(1)],
        "link": [_Place(0, False), _entry(1)],
        "rename": [_entry(0), _entry(1)],
        "openat faccessat fchmodat futimesat": [_Place(1, True, True)],
        "readlinkat": [_Place(1, False, True)],
        "mkdirat mknodat unlinkat": [_entry(1, True)],
        "statx": [_Place(1, True, True, 2)],
        "newfstatat faccessat2 fchmodat2 utimensat": [_Place(1, True, True, 3)],
        "execveat fchownat": [_Place(1, True, True, 4)],
        "symlinkat": [_entry(2, True)],
        "linkat": [_Place(1, False, True, 4), _entry(3, True)],
        "renameat renameat2": [_entry(1, True), _entry(3, True)],
    }.items()
    for name in names.split()
}
PATH_CALLS = list(_PLACES)


class NamedPath(Struct):
    argument: int
    text: str  # as the program gave it; empty if the call is about a descriptor
    host: str
    needs_namespaces: bool  # without them, the kernel would not arrive at `host`
    is_redirected: bool  # into the job's copy or out of it, so the kernel would not arrive there even with them
    links: list[str] = []  # the symbolic links on the way


def open_flags(name: str, arguments: tuple[int, ...]) -> int | None:
    if name == "creat":
        return os.O_WRONLY | os.O_CREAT | os.O_TRUNC
    return as_int(arguments[1 if name == "open" else 2]) if name in ("open", "openat") else None


def makes_a_name(name: str, arguments: tuple[int, ...]) -> bool:
    """Whether the call may make or replace its last path."""
    return name.startswith(_MAKING) or bool((open_flags(name, arguments) or 0) & os.O_CREAT)


def _only_reads(name: str, arguments: tuple[int, ...]) -> bool:
    flags = open_flags(name, arguments)
    return name.startswith(_LOOKING) if flags is None else not flags & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC)


def named_paths(view: View, task: Task, name: str, arguments: tuple[int, ...]) -> list[NamedPath]:
    found, may_be_stale = [], view.remote.has_any and _only_reads(name, arguments)
    for place in _PLACES.get(name, ()):
        address = arguments[place.argument]
        if name in ("bind", "connect"):
            if not (text := _socket_path(task, address, as_int(arguments[2]))):
                break
        else:
            text = task.read_string(address) if address else ""
        if not text and name in ("newfstatat", "statx"):  # it is `fstat`, which is too common to look further into
            break
        follows = _follows_last_link(place, name, arguments, text)
        folder = as_int(arguments[place.argument - 1]) if place.after_folder else AT_CWD
        links = list[str]()
        host, differs, is_redirected = view.resolve(task, folder, text, follows, links.append, may_be_stale)
        found.append(NamedPath(place.argument, text, host, differs or is_redirected, is_redirected, links))
    return found


def _follows_last_link(place: _Place, name: str, arguments: tuple[int, ...], text: str) -> bool:
    """As in path_resolution(7), where a slash after a link overrides the call's wish not to follow it."""
    flags = open_flags(name, arguments) or 0
    if place.is_entry or flags & (os.O_CREAT | os.O_EXCL | os.O_PATH) == os.O_CREAT | os.O_EXCL:
        return False
    if text.endswith("/"):
        return True
    if place.flags and arguments[place.flags] & (_AT_SYMLINK_NOFOLLOW if place.follows else _AT_SYMLINK_FOLLOW):
        return not place.follows
    if name == "inotify_add_watch":
        return not arguments[2] & _IN_DONT_FOLLOW
    return place.follows and not flags & os.O_NOFOLLOW


def _socket_path(task: Task, address: int, size: int) -> str:
    raw = task.read(address, size) if 0 < size <= _ADDRESS_BYTES else b""
    return os.fsdecode(raw[2:].partition(b"\0")[0]) if raw.startswith(UNIX_FAMILY) else ""
