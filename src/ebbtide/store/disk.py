"""Files that survive a power loss."""

import os
import uuid
from collections.abc import Iterable
from pathlib import Path

from ebbtide.store.blobs import Buffer


def sync(path: Path) -> None:
    """Flush a file, or the names in a folder."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_new(path: Path, parts: Iterable[Buffer]) -> None:
    """Create a file that only its owner can read, and flush its contents (not yet its name)."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.writelines(parts)
        file.flush()
        os.fsync(file.fileno())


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
