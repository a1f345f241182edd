"""The quick way through a folder's *plain* files: small ones that have one name, and no sign of a secret.

A case may have 500,000 of them. So each is opened once, and is known by its path as a text, since a `Path` costs more
than the system calls do. All other names take the walk's full rules.
"""

import os
import stat
from typing import NamedTuple

import xxhash

from ebbtide.base.cluster_files import may_be_clusters
from ebbtide.job.loading.ignoring import MOST_SEARCHED_BYTES, may_hold_key

Version = tuple[int, int, int]  # a file's inode number, size and time


class Seen(NamedTuple):
    """A plain file, as the walk has read it."""

    inode: int
    size: int
    modified_ns: int
    mode: int
    digest: int


def read_small(path: str, most_bytes: int) -> tuple[os.stat_result, bytes | None]:
    """Gives no contents if the file has `most_bytes` or more, is not regular, or is not as long as its status says."""
    file = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        found = os.fstat(file)
        if found.st_size >= most_bytes or not stat.S_ISREG(found.st_mode):
            return found, None
        data = os.read(file, found.st_size + 1)
        return found, data if len(data) == found.st_size else None
    finally:
        os.close(file)


def look_at(path: str) -> Seen | None:
    """None if this regular file is not plain. The caller has seen to it that its name does not suggest settings."""
    try:
        found, data = read_small(path, MOST_SEARCHED_BYTES)
    except OSError:  # which the full rules report
        return None
    if data is None or found.st_nlink != 1 or may_hold_key(data) or may_be_clusters(path, data):
        return None
    return Seen(found.st_ino, found.st_size, found.st_mtime_ns, found.st_mode, xxhash.xxh3_128_intdigest(data))


def version_of(path: str | os.PathLike[str]) -> Version:
    status = os.stat(path)
    return status.st_ino, status.st_size, status.st_mtime_ns
