"""Stores an object twice, and reads whichever copy passes its checksum.

This protects what cannot be recomputed and is small enough to read at once: manifests, output, constant data and code.
`chunks.py` protects larger data.
"""

from collections.abc import Sequence

from ebbtide.job.values import checksum
from ebbtide.store.blobs import Blobs, Buffer, MissingBlobError, Objects

COPY_SUFFIX = ".copy"
FILES_SUFFIX = ".files/"  # the large files that belong to a code bundle lie under its key plus this


class DamagedError(Exception):
    """Stored data is missing or fails its checksum, and no other copy can replace it."""


def put_twice(objects: Objects, key: str, parts: Sequence[Buffer]) -> None:
    objects.put(key + COPY_SUFFIX, parts)
    objects.put(key, parts)


def get_checked(objects: Objects, key: str, expected: str, offset: int = 0, length: int | None = None) -> memoryview:
    """Returns the bytes that have the `expected` checksum, from the object or else from its copy, if it has one."""
    faults = []
    for name in (key, key + COPY_SUFFIX):
        try:
            data = memoryview(objects.get(name, offset, length)).toreadonly()
        except MissingBlobError:
            faults.append("is missing or cut short")
            continue
        if checksum([data]) == expected:
            return data
        faults.append("fails its checksum")
    raise DamagedError(f"{key} {faults[0]}, and has no intact copy")


def delete_with_parts(blobs: Blobs, key: str) -> None:
    """Deletes a code bundle, its copy and its large files."""
    blobs.delete([*blobs.keys(key + FILES_SUFFIX), key + COPY_SUFFIX, key])
