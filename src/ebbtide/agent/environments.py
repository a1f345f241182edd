"""Keeps the environments that jobs have shipped, for all the machines of a host, and for later jobs.

    environments/<sha256>/tree/...          the files, by their real paths at the submitter's
    environments/<sha256>/whole-<digest>    says that they are whole, for as long as `_mark_of` gives this name

Each process that uses one has a shared lock on its folder, which keeps it from being evicted.
"""

import fcntl
import os
import tempfile
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import IO

import xxhash

from ebbtide.base.cleaners import make_mark
from ebbtide.base.folders import remove_tree
from ebbtide.job.loading import shipping
from ebbtide.runtime.store_io import RetryingStore
from ebbtide.store import environments
from ebbtide.store.blobs import BlobsError
from ebbtide.store.chunks import Span
from ebbtide.store.mapped_files import INDEX, OPEN
from ebbtide.store.redundancy import DamagedError, read_document

TREE = "tree"
MOST_UNUSED = 4  # that a host keeps when it fetches another
_MARKS = "whole-*"


def hold(folder: Path) -> None:
    """Lasts as long as this process, and those that it forks."""
    folder.parent.mkdir(mode=0o700, exist_ok=True)
    folder.mkdir(exist_ok=True)
    fcntl.flock(os.open(folder, os.O_RDONLY), fcntl.LOCK_SH)
    os.utime(folder)


def mark_in(folder: Path) -> Path:
    """A file that goes if a cleaner takes any of the environment, or if that is fetched anew."""
    return next(folder.glob(_MARKS), folder / _MARKS)


def fetch(store: RetryingStore, folder: Path) -> None:
    """Does nothing if the host has it. Raises as `code.fetch` does."""
    with open(folder / "fetching", "w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        if _mark_of(folder).exists():
            return
        _empty(folder)
        _evict(folder.parent)
        try:
            _download(store, folder)
        except BaseException:
            _empty(folder)
            raise


def unpack(archive: IO[bytes], folder: Path) -> None:
    shipping.unpack(archive, folder / TREE)
    for path in (path for path in _paths_in(folder) if not os.path.islink(path)):  # ranks may have another account
        os.chmod(path, 0o755 if os.stat(path).st_mode & 0o100 else 0o644)
    make_mark(_mark_of(folder), folder / TREE)


def _download(store: RetryingStore, folder: Path) -> None:
    damage = DamagedError("it is not in the checkpoint store", is_missing=True)
    for pack in store.retry(lambda: environments.packs_of(store.blobs, folder.name)):
        with tempfile.TemporaryFile(dir=folder) as archive:
            try:
                span = store.retry(partial(read_document, store, pack + INDEX, Span))
                archive.writelines(environments.checked(store.chunk_reader(), span, folder.name))
            except DamagedError as error:
                damage = error
                with suppress(BlobsError):  # so that the next submission uploads it again
                    store.blobs.delete([pack + OPEN])
                continue
            return unpack(archive, folder)
    raise DamagedError(
        f"the job's environment is lost: {damage}. Submit any job with the same environment, and resume this one",
        damage.is_missing,
    )


def _mark_of(folder: Path) -> Path:
    """The name changes with any file of the tree, and with a reboot, which may have lost what was not yet on disk."""
    digest = xxhash.xxh3_128(Path("/proc/sys/kernel/random/boot_id").read_bytes())
    for path in _paths_in(folder):
        digest.update(b"%b %d\0" % (os.fsencode(path), os.lstat(path).st_ctime_ns))
    return folder / _MARKS.replace("*", digest.hexdigest())


def _paths_in(folder: Path) -> list[str]:
    return sorted(f"{parent}/{name}" for parent, _, names in os.walk(folder / TREE) for name in (".", *names))


def _empty(folder: Path) -> None:
    """The folder itself stays, since others may be waiting for its lock."""
    for mark in folder.glob(_MARKS):
        mark.unlink(missing_ok=True)
    remove_tree(folder / TREE)


def _evict(parent: Path) -> None:
    unused = 0
    for folder in sorted((tree.parent for tree in parent.glob(f"*/{TREE}")), key=os.path.getmtime, reverse=True):
        lock = os.open(folder, os.O_RDONLY)
        with suppress(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if (unused := unused + 1) > MOST_UNUSED:
                _empty(folder)
        os.close(lock)
