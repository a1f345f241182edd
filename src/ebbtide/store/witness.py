"""A copy of `OwnerRecord.terms` that no backup has, since it lies in the home of the user who runs the controllers.

If it is higher than the counts in both stores, they have been restored, by whatever means. It may be lost or behind.
"""

import os
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_hexdigest

from ebbtide.store import disk
from ebbtide.store.blobs import BlobsSpec, DirectorySpec


def folder_of(deployment: str) -> Path:
    return Path("/", os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "ebbtide", deployment)


def count_in(path: Path, since: float) -> int:
    """One that was written before the last known restore says nothing new."""
    with suppress(OSError, ValueError):
        return int(path.read_bytes()) if path.stat().st_mtime > since else 0
    return 0


def path_of(deployment: str, store: BlobsSpec) -> Path:
    """A copy of the cluster that runs in another place has a count of its own."""
    place = store.path if isinstance(store, DirectorySpec) else store.bucket
    return folder_of(deployment) / xxh3_64_hexdigest(os.fsencode(place))


def note_count(path: Path, count: int) -> None:
    with suppress(OSError):
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
        disk.replace(path, b"%d" % count)
