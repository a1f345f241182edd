"""Tells whether a file outside a rank's folders has the bytes that it had on another host.

A machine's workers are forked from one process that has imported this file, so they share one table of hashes.
"""

import hashlib
import io
import math
import mmap
import os
import threading
import time
from contextlib import suppress

import xxhash

from ebbtide.base.beneath import pinned
from ebbtide.snapshot.head import FileVersion, KnownFile
from ebbtide.snapshot.image import MappedFile

_SLOTS, _DIGEST_BYTES, _SLOT_BYTES = 1 << 16, 32, 48
_AWAITED_BYTES_PER_S = 250e6  # a worker that hashes more slowly than this may have been stopped or killed
_SETTLED_NS = 3 * 10**9  # a file that has changed more recently could change again, and keep its times
_PIECE_BYTES = 1 << 20
SOON_S, _UNASKED_S = 10.0, 120.0

_machines_hashes = mmap.mmap(-1, _SLOTS * _SLOT_BYTES)
_hashes: dict[FileVersion, str] = {}
_kept_open: dict[FileVersion, int] = {}
_wanted_until: dict[FileVersion, float] = {}
_keeping = threading.Lock()
_hashing: dict[FileVersion, threading.Lock] = {}  # a worker's ranks ask for the same files at the same time


def version(status: os.stat_result) -> FileVersion:
    return FileVersion(status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)


def sha256(path: str, expected: FileVersion) -> str:
    _wanted_until[expected] = math.inf
    return _hash(path, expected)


def sha256_if_soon(path: str, expected: FileVersion) -> str:
    """Empty while a large file is still being hashed. That pauses if no save has asked for a while."""
    _wanted_until[expected] = max(_wanted_until.get(expected, 0), time.monotonic() + _UNASKED_S)
    if expected not in _hashes and not _hashing.setdefault(expected, threading.Lock()).locked():
        (thread := threading.Thread(target=_try_to_hash, args=(path, expected), daemon=True)).start()
        thread.join(SOON_S)
    return _hashes.get(expected, "")


def _try_to_hash(path: str, expected: FileVersion) -> None:
    with suppress(OSError):
        _hash(path, expected)


def _hash(path: str, expected: FileVersion) -> str:
    if expected not in _hashes:
        with _hashing.setdefault(expected, threading.Lock()), open(_open(path, expected), "rb") as file:
            if expected not in _hashes:
                _hashes[expected] = _digest(file, expected).hex()
    return _hashes[expected]


def _digest(file: io.BufferedReader, found: FileVersion) -> bytes:
    """The table has no lock, which a stopped worker might hold. A checksum shows a slot that is torn or another's."""

    def entry(digest: bytes) -> bytes:
        return digest + xxhash.xxh3_128_digest(repr(found).encode() + digest)

    at = hash(found) % _SLOTS * _SLOT_BYTES
    slot, under_way = slice(at, at + _SLOT_BYTES), entry(b"").ljust(_SLOT_BYTES)
    deadline = time.monotonic() + found.size / _AWAITED_BYTES_PER_S
    while (known := _machines_hashes[slot]) == under_way and time.monotonic() < deadline:
        time.sleep(0.001)
    if known == entry(known[:_DIGEST_BYTES]):
        return known[:_DIGEST_BYTES]
    if is_settled := time.time_ns() - found.changed_ns > _SETTLED_NS:
        _machines_hashes[slot] = under_way
    hashed = hashlib.sha256()
    while piece := file.read(_PIECE_BYTES):
        hashed.update(piece)
        while time.monotonic() > _wanted_until[found]:
            time.sleep(0.5)
    digest = hashed.digest()
    if is_settled and version(os.fstat(file.fileno())) == found:
        _machines_hashes[slot] = entry(digest)
    return digest


def keep(path: str, expected: FileVersion) -> MappedFile:
    """Keeps the file open, so that it can still be stored if it is replaced a moment later."""
    if expected not in _kept_open:
        with _keeping, pinned(path) as file:
            _kept_open[expected] = _kept_open.get(expected) or _open(file, expected)
    return MappedFile(f"/proc/{os.getpid()}/fd/{_kept_open[expected]}", sha256(path, expected), expected.size)


def is_here(file: KnownFile) -> bool:
    path = os.fsdecode(file.path)
    try:
        here = version(os.stat(path))
        if not file.sha256:
            is_untouched = here.changed_ns == file.version.changed_ns or not file.must_be_untouched
            return is_untouched and (here.size, here.modified_ns) == (file.version.size, file.version.modified_ns)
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
