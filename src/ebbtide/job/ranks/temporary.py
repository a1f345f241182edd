"""Gives each block a temporary folder within the worker's. What has changed in it since the build travels."""

import os
import posix
import secrets
import tempfile
from contextlib import suppress
from functools import cache
from pathlib import Path

from ebbtide.job.ranks.context import process

Entry = (
    tuple[int, bytes] | str | None
)  # a file's mode and contents, or where a link points; None if it has been removed

_workers_folder = tempfile._gettempdir  # type: ignore[attr-defined]


def is_temporary(path: str) -> bool:
    """Whether the path is in the worker's own temporary folder, and so ends with the worker."""
    return "TMPDIR" in os.environ and path.startswith(f"{_workers_folder()}/")


@cache
def _redirect() -> None:
    """`tempfile` and `os.environ` name the current block's folder in place of the worker's, at no cost to a switch."""

    def for_block(value: str) -> str:
        return process.current.temporary if value and value == process.current.temporary.rpartition("/")[0] else value

    vars(tempfile)["_gettempdir"] = lambda: for_block(_workers_folder())
    vars(os.environ)["decodevalue"] = lambda value: for_block(os.fsdecode(value))


def new_folder() -> str:
    """Empty in a process that has no supervisor to remove it."""
    if "TMPDIR" not in os.environ:
        return ""
    _redirect()
    folder = f"{_workers_folder()}/{secrets.token_urlsafe(6)}"
    with suppress(PermissionError):  # a warm-up may not make it, and `os.mkdir` would count as a write of the job's
        posix.mkdir(folder)
    return folder


def read(folder: str) -> dict[str, Entry]:
    """A folder within it is listed with no contents."""
    found: dict[str, Entry] = {}
    with suppress(OSError):  # the folder is nearly always empty, and this is ten times quicker than a search
        if folder and not os.listdir(folder):
            return found
    for path in Path(folder).rglob("*") if folder else ():
        with suppress(FileNotFoundError):  # a program that the job has started may still be at work
            if path.is_symlink():
                found[str(path)] = os.readlink(path)
            elif path.is_file() or path.is_dir():
                found[str(path)] = path.stat().st_mode, path.read_bytes() if path.is_file() else b""
    return found


def checksums(folder: str) -> dict[str, int]:
    return {path: hash(entry) for path, entry in read(folder).items()}


def changes(folder: str, first: dict[str, int]) -> dict[str, Entry]:
    now = dict.fromkeys(first) | read(folder)
    return {path: entry for path, entry in now.items() if hash(entry) != first.get(path)}


def write(entries: dict[str, Entry]) -> None:
    """Files are written in place, since the new build may have opened or mapped them."""
    for path, entry in entries.items():
        if type(entry) is not tuple:
            with suppress(OSError):  # it is absent, or is a folder
                os.unlink(path)
        if type(entry) is str:
            os.symlink(entry, path)
        elif type(entry) is tuple and not os.path.isdir(path):
            os.makedirs(os.path.dirname(path), exist_ok=True)
            with open(os.open(path, os.O_WRONLY | os.O_CREAT), "wb") as file:
                file.truncate(file.write(entry[1]))
            os.chmod(path, entry[0])
