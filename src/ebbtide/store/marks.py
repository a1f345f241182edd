"""Gives a checkpoint store a deployment's mark. `blobs` says what the mark is for."""

import os
import secrets
from collections.abc import Sequence
from pathlib import Path

from msgspec import structs

from ebbtide.store import directory
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import (
    COPY_SUFFIX,
    MARKS,
    Blobs,
    BlobsSpec,
    DirectorySpec,
    MissingBlobError,
    UnmarkedError,
    mark_keys,
)

_ERASED = ".erased"


def check_mark(blobs: Blobs, owner: str) -> None:
    """Raises `UnmarkedError` unless a store that was opened for `owner` has its mark. Replaces a copy that is lost."""
    for key in mark_keys(owner):
        if not holds(blobs, key):
            blobs.put(key, [key.encode()])


def marked_at(blobs: Blobs, owner: str) -> float:
    """When the store got its mark: when it was new, or as it was copied to this place."""
    return min(map(blobs.arrived_at, mark_keys(owner)))


def terms_in(blobs: Blobs, owner: str) -> dict[str, int]:
    """By key, the counts of the deployment's leaders that the store has."""
    counts = {key: key.removeprefix(f"{MARKS}{owner}.term-") for key in blobs.keys(MARKS)}
    return {key: int(count) for key, count in counts.items() if count.isdecimal()}


def note_term(blobs: Blobs, owner: str, count: int, earlier: Sequence[str]) -> None:
    blobs.put(f"{MARKS}{owner}.term-{count}", [b"led"])
    blobs.delete(earlier)


def mark_if_ours(spec: BlobsSpec, owner: str, named: Sequence[str]) -> None:
    """Marks a store for the first time. If the records name any objects, it must hold one of them."""
    unmarked, copies = open_blobs(structs.replace(spec, owner=None)), [key + COPY_SUFFIX for key in named]
    if not named:
        _write_mark(unmarked, owner)
    elif isinstance(spec, DirectorySpec):  # a backup may have left out the empty folder that opening it needs
        if not any(Path(spec.path, key).exists() for key in (*named, *copies)):
            raise UnmarkedError(spec.path, owner)
        mark_regardless(spec, owner)
    elif any(holds(unmarked, key) for key in (*named, *copies)):
        mark_regardless(spec, owner)
    else:
        raise UnmarkedError(f"the bucket {spec.bucket}", owner)


def mark_regardless(spec: BlobsSpec, owner: str) -> None:
    """Marks whatever is in the store's place, and makes its folder if need be."""
    if isinstance(spec, DirectorySpec):
        directory.create(Path(spec.path))
    _write_mark(open_blobs(structs.replace(spec, owner=None)), owner)


def owners_below(folder: Path) -> set[str]:
    """The deployments that have marked a store in this folder, at any depth."""
    return {name.partition(".")[0] for name in _marks_below(folder)} - {""}


def note_erased(folder: Path, owner: str) -> None:
    """For a store that may outlast its deployment. Raises `BlobsError`."""
    open_blobs(DirectorySpec(str(folder), owner)).put(f"{MARKS}{owner}{_ERASED}", [b"erased"])


def erased_below(folder: Path) -> set[str]:
    """Those of `owners_below` that are known to be gone."""
    return {name.removesuffix(_ERASED) for name in _marks_below(folder) if name.endswith(_ERASED)}


def _marks_below(folder: Path) -> list[str]:
    return [name for path, _, names in os.walk(folder) if f"{path}/".endswith(f"/{MARKS}") for name in names]


def _write_mark(blobs: Blobs, owner: str) -> None:
    for key in mark_keys(owner):
        blobs.put(key, [key.encode()])


def write_probe(blobs: Blobs, job: str) -> None:
    """Writes an empty object in the job's folder, and deletes it. Even a store that is far behind takes that."""
    blobs.put(key := f"jobs/{job}/probe-{secrets.token_hex(8)}", [b""])
    blobs.delete([key])


def holds(blobs: Blobs, key: str) -> bool:
    try:
        blobs.get(key, 0, 1)
    except MissingBlobError:
        return False
    return True
