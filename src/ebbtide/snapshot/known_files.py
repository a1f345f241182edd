"""Tells whether a file outside a rank's folders has the bytes that it had on another host."""

import hashlib
import os
import threading

from ebbtide.snapshot.head import FileVersion, KnownFile
from ebbtide.snapshot.image import MappedFile

_hashes: dict[FileVersion, str] = {}
_kept_open: dict[FileVersion, int] = {}
_hashing = threading.Lock()  # a worker's ranks ask for the same files at the same time


def version(status: os.stat_result) -> FileVersion:
    return FileVersion(status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)


def sha256(path: str, expected: FileVersion) -> str:
    if expected not in _hashes:
        with _hashing, open(_open(path, expected), "rb") as file:
            if expected not in _hashes:
                _hashes[expected] = hashlib.file_digest(file, "sha256").hexdigest()
    return _hashes[expected]


def keep(path: str, expected: FileVersion) -> MappedFile:
    """Keeps the file open, so that it can still be stored if it is replaced a moment later."""
    if expected not in _kept_open:
        with _hashing:
            _kept_open[expected] = _kept_open.get(expected) or _open(path, expected)
    return MappedFile(f"/proc/{os.getpid()}/fd/{_kept_open[expected]}", sha256(path, expected), expected.size)


def is_here(file: KnownFile) -> bool:
    path = os.fsdecode(file.path)
    try:
        here = version(os.stat(path))
        if not file.sha256:
            return (here.size, here.modified_ns) == (file.version.size, file.version.modified_ns)
        if here == file.version:  # the same host, file server or machine image
            _hashes.setdefault(here, file.sha256)
        return here.size == file.version.size and sha256(path, here) == file.sha256
    except OSError:
        return False


def _open(path: str, expected: FileVersion) -> int:
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    if version(os.fstat(descriptor)) != expected:
        os.close(descriptor)
        raise FileNotFoundError(f"{path} has just been changed")
    return descriptor
