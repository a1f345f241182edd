"""Files that survive a power loss."""

import contextlib
import fcntl
import mmap
import os
import uuid
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from ebbtide.store.blobs import Buffer

DIRECT_BYTES = 4 << 20  # the size of one write that bypasses the page cache (O_DIRECT)


def sync(path: Path) -> None:
    """Flush a file, or the names in a folder."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_new(path: Path, parts: Sequence[Buffer]) -> None:
    """Create a file that only its owner can read, and flush its contents (not yet its name)."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        large = sum(memoryview(part).nbytes for part in parts) >= DIRECT_BYTES
        file.writelines([_write_direct(file.fileno(), parts)] if large else parts)
        file.flush()
        os.fsync(file.fileno())


def _write_direct(descriptor: int, parts: Sequence[Buffer]) -> memoryview:
    """Writes with O_DIRECT, and returns the tail, which is too short for that and is left to the caller.

    A checkpoint is seldom read, and filling the page cache with it can take more CPU than all the rest of saving it.
    """
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    with contextlib.suppress(OSError):  # not every file system supports O_DIRECT
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT)
    aligned, filled = np.frombuffer(mmap.mmap(-1, DIRECT_BYTES, mmap.MAP_PRIVATE), np.uint8), 0
    for part in parts:
        rest = np.frombuffer(part, np.uint8)
        while not filled and len(rest) >= DIRECT_BYTES and rest.ctypes.data % mmap.PAGESIZE == 0:  # needs no copy
            rest = rest[os.write(descriptor, rest.data[: len(rest) - len(rest) % DIRECT_BYTES]) :]
        while count := min(len(rest), DIRECT_BYTES - filled):
            aligned[filled : filled + count] = rest[:count]
            rest, filled = rest[count:], filled + count
            if filled == DIRECT_BYTES:
                while filled:
                    filled -= os.write(descriptor, aligned.data[-filled:])
    fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
    return aligned.data[:filled]


def replace(path: Path, content: bytes) -> None:
    """After a crash the file holds either its old contents or the new."""
    draft = path.with_name(f".{path.name}.{uuid.uuid4().hex}")
    write_new(draft, [content])
    draft.rename(path)
    sync(path.parent)


def make_folder(path: Path) -> None:
    """Like `mkdir -p`, durably."""
    if not path.parent.is_dir():
        make_folder(path.parent)
    path.mkdir(mode=0o700, exist_ok=True)
    sync(path.parent)
