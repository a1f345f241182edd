"""Puts what a sync has written on the disk, so that it outlasts a power cut."""

import errno
import os
import stat
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

_AT_ONCE = 32  # flushes, which a file system's journal then commits together
_NOTHING_THERE = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP)
_CANNOT_FLUSH = (errno.EINVAL, errno.ENOSYS, errno.EOPNOTSUPP)  # as some file systems say of a folder


def flush(path: Path) -> None:
    """Flushes a file or a folder. Any other kind of name is flushed with the folder that holds it."""
    try:
        if stat.S_IFMT(path.lstat().st_mode) not in (stat.S_IFREG, stat.S_IFDIR):
            return
        descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    except OSError as error:
        if error.errno not in (*_NOTHING_THERE, *_CANNOT_FLUSH):
            raise


def flush_all(paths: Collection[Path]) -> dict[Path, OSError]:
    """Returns the failures. One `syncfs` would wait for all that other programs have written too."""
    failures, listed = dict[Path, OSError](), list(paths)

    def flush_share(first: int) -> None:
        for path in listed[first::_AT_ONCE]:
            try:
                flush(path)
            except OSError as error:
                failures[path] = error

    with ThreadPoolExecutor(_AT_ONCE) as threads:
        list(threads.map(flush_share, range(min(_AT_ONCE, len(listed)))))
    if closed := [path for path, error in failures.items() if isinstance(error, PermissionError)]:
        os.sync()  # the only way to flush a file that its owner may not read
    return {path: error for path, error in failures.items() if path not in closed}


def make_folders(folder: Path) -> None:
    missing = [one for one in (folder, *folder.parents) if not one.exists()]
    folder.mkdir(parents=True, exist_ok=True)
    flush_all([one.parent for one in missing])


def replace(path: Path, data: bytes) -> None:
    """For sync's own files. The caller has the lock that guards this one."""
    with open(draft := path.with_name(f"{path.name}.draft"), "wb", opener=open_private) as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    flush(path.parent)


def open_private(path: str, flags: int) -> int:
    """An `opener` for sync's own files."""
    return os.open(path, flags | os.O_NOFOLLOW, 0o600)


def is_named(descriptor: int, path: Path) -> bool:
    with suppress(FileNotFoundError):
        return os.path.samestat(os.fstat(descriptor), path.lstat())
    return False
