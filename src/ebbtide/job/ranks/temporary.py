"""Gives each block a temporary folder within the worker's. What has changed in it since the build travels."""

import ctypes
import os
import posix
import secrets
import shutil
import stat
import tempfile
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

from ebbtide.job.ranks import room, sqlite_locks, writers
from ebbtide.job.ranks.context import FOLDER_SUFFIX_BYTES, Context, process

# A mode, contents and a time; or where a symbolic link points; or None for what has been removed. The contents are
# None if they are the build's, and a path for a hard link. Formats 1 and 2 had no time.
Entry = tuple[Any, ...] | str | None

_libc = ctypes.CDLL(None)
workers_folder = tempfile._gettempdir  # type: ignore[attr-defined]


def is_temporary(path: str) -> bool:
    """Whether the path is in the worker's own temporary folder, and so ends with the worker."""
    return "TMPDIR" in os.environ and path.startswith(f"{workers_folder()}/")


@cache
def _redirect() -> None:
    """`tempfile` and `os.environ` name the current block's folder in place of the worker's, at no cost to a switch.

    For compiled code and child programs, C's environment gets a string whose end a switch writes over.
    """

    def for_block(value: str) -> str:
        return process.current.temporary if value and value == process.current.temporary.rpartition("/")[0] else value

    vars(tempfile)["_gettempdir"] = lambda: for_block(workers_folder())
    vars(os.environ)["decodevalue"] = lambda value: for_block(os.fsdecode(value))
    start, put = os.fsencode(f"TMPDIR={workers_folder()}"), os.putenv
    variable = ctypes.create_string_buffer(start, len(start) + FOLDER_SUFFIX_BYTES + 1)
    process.folder_suffix = memoryview(variable).cast("B")[len(start) : -1]

    def putenv(name: Any, value: Any) -> None:
        put(name, value)
        if os.fsencode(name) + b"=" + os.fsencode(value) == start:
            _libc.putenv(variable)

    vars(os)["putenv"] = putenv
    if os.environb.get(b"TMPDIR") == os.fsencode(workers_folder()):
        _libc.putenv(variable)


def give_folder(context: Context) -> None:
    _redirect()
    context.folder_suffix = f"/{secrets.token_urlsafe(FOLDER_SUFFIX_BYTES)}".encode()[:FOLDER_SUFFIX_BYTES]
    context.temporary = folder = workers_folder() + context.folder_suffix.decode()
    with suppress(PermissionError):  # a warm-up may not make it, and `os.mkdir` would count as a write of the job's
        posix.mkdir(folder)


def remove_empty(folders: list[str]) -> bool:
    """Returns whether all are gone."""
    for folder in folders:
        with suppress(OSError):  # the job has left files in it
            os.rmdir(folder)
    return not any(map(os.path.exists, folders))


def read(folder: str) -> dict[str, Entry]:
    with suppress(OSError):  # the folder is nearly always empty, and this is ten times quicker than a search
        if not folder or not os.listdir(folder):
            return {}
    writers.flush(writers.open_descriptors(folder).keys())
    with sqlite_locks.kept(folder):
        return _entries_in(folder)


def _entries_in(folder: str) -> dict[str, Entry]:
    found: dict[str, Entry] = {}
    first_names: dict[int, str] = {}
    for parent, folders, files in os.walk(folder):
        for path in (os.path.join(parent, name) for name in sorted(folders + files)):
            with suppress(FileNotFoundError):  # a program that the job has started may still be at work
                status = os.lstat(path)
                if stat.S_ISLNK(mode := status.st_mode):
                    first = first_names.setdefault(status.st_ino, path)
                    found[path] = os.readlink(path) if first == path else (mode, first)
                elif stat.S_ISDIR(mode):
                    found[path] = mode, b"", status.st_mtime_ns
                elif stat.S_ISREG(mode):
                    first = first_names.setdefault(status.st_ino, path)
                    found[path] = mode, Path(path).read_bytes() if first == path else first, status.st_mtime_ns
    return found


def checksums(folder: str) -> dict[str, int]:
    return {path: hash(_without_time(entry)) for path, entry in read(folder).items()}


def _without_time(entry: Entry) -> Entry:
    return entry[:2] if type(entry) is tuple else entry


def _is_link(entry: Entry) -> bool:
    return type(entry) is tuple and type(entry[1]) is str


def changes(folder: str, first: dict[str, int]) -> dict[str, Entry]:
    """Of a file that is as it was built, only the time is listed."""
    found: dict[str, Entry] = {}
    for path, entry in (dict.fromkeys(first) | read(folder)).items():
        if hash(_without_time(entry)) != first.get(path) or _is_link(entry):
            found[path] = entry
        elif type(entry) is tuple and stat.S_ISREG(entry[0]):
            found[path] = entry[0], None, entry[2]
    return found


def write(entries: dict[str, Entry]) -> None:
    """Files are written in place, since the new build may have opened or mapped them."""
    room.patiently(_write, entries)


def _write(entries: dict[str, Entry]) -> None:
    for path, entry in entries.items():
        kind = stat.S_IFMT(entry[0]) if type(entry) is tuple else None
        with suppress(OSError):  # it is absent
            if (now := stat.S_IFMT(os.lstat(path).st_mode)) != kind:
                shutil.rmtree(path) if now == stat.S_IFDIR else os.unlink(path)
    _regroup(entries)
    for path, entry in sorted(entries.items(), key=lambda item: _is_link(item[1])):
        if type(entry) is str:
            os.makedirs(os.path.dirname(path), exist_ok=True)
            os.symlink(entry, path)
        elif type(entry) is tuple and entry[1] is not None:
            _write_one(path, entry[0], entry[1])
    for path, entry in reversed(entries.items()):
        # The build may have drawn its name at random.
        if type(entry) is tuple and not stat.S_ISLNK(entry[0]) and os.path.exists(path):
            os.chmod(path, entry[0])
            if len(entry) > 2:
                os.utime(path, ns=(entry[2], entry[2]))


def _regroup(entries: dict[str, Entry]) -> None:
    """Joins and parts the build's files as the hooks did with hard links. One that is open stays the same file."""
    groups: dict[str, list[str]] = {}
    for path, entry in entries.items():
        if type(entry) is tuple and stat.S_ISREG(entry[0]) and os.path.exists(path):
            groups.setdefault(entry[1] if _is_link(entry) else path, []).append(path)
    if all(paths == [first] and os.stat(first).st_nlink == 1 for first, paths in groups.items()):
        return
    opened, taken = writers.in_use(), set[int]()
    for first, paths in sorted(groups.items(), key=lambda group: opened.isdisjoint(group[1])):
        kept = min(paths, key=lambda path: (path not in opened, path != first))
        if os.stat(kept).st_ino in taken:
            os.replace(shutil.copy2(kept, f"{kept}.parted"), kept)
        taken.add(os.stat(kept).st_ino)
        if first in paths and not os.path.samefile(first, kept):
            _write_one(kept, os.stat(first).st_mode, Path(first).read_bytes())
        _link(kept, first)


def _link(source: str, path: str) -> None:
    if os.path.lexists(source) and not (os.path.lexists(path) and os.path.samestat(os.lstat(source), os.lstat(path))):
        remove([path])
        os.makedirs(os.path.dirname(path), exist_ok=True)
        os.link(source, path, follow_symlinks=False)


def _write_one(path: str, mode: int, contents: bytes | str) -> None:
    os.makedirs(path if stat.S_ISDIR(mode) else os.path.dirname(path), exist_ok=True)
    if isinstance(contents, str):
        _link(contents, path)
    elif stat.S_ISREG(mode):
        if os.path.exists(path):
            os.chmod(path, mode | stat.S_IWUSR)
        with open(os.open(path, os.O_WRONLY | os.O_CREAT), "wb") as file:
            file.truncate(file.write(contents))


def changed_paths(entries: dict[str, Entry]) -> list[str]:
    return [path for path, entry in entries.items() if type(entry) is not tuple or entry[1] is not None]


def remove(paths: list[str]) -> None:
    for path in paths:
        with suppress(OSError):  # it is absent, or is a folder
            os.unlink(path)
