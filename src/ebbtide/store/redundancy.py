"""Stores an object twice, and reads whichever copy passes its checksum.

This protects what cannot be recomputed and is small enough to read at once: manifests, output, constant data and code.
`chunks.py` protects larger data.

Whatever points to an object usually keeps its checksum. A document (format 1) carries its own: it is 32 characters of
checksum, and then the compressed MessagePack of the pair [format, value].
"""

import contextlib
import zlib
from collections.abc import Iterator, Sequence
from typing import TypeVar

import msgspec

from ebbtide.job.values import checksum
from ebbtide.store.blobs import Blobs, BlobsError, Buffer, MissingBlobError, Objects

COPY_SUFFIX = ".copy"
FILES_SUFFIX = ".files/"  # the large files that belong to a code bundle lie under its key plus this

FORMAT = 1  # of documents
_CHECKSUM_CHARS = 32

T = TypeVar("T")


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


def original(key: str) -> str:
    """The key of an object, given that of either copy."""
    return key.removesuffix(COPY_SUFFIX)


def write_document(objects: Objects, key: str, value: object) -> int:
    """Returns the bytes that both copies take."""
    body = zlib.compress(msgspec.msgpack.encode((FORMAT, value)), 1)
    put_twice(objects, key, [checksum([body]).encode(), body])
    return 2 * (_CHECKSUM_CHARS + len(body))


class Documents:
    """Reads and writes documents. Calls block, and may come from any thread."""

    def __init__(self, blobs: Blobs) -> None:
        self.blobs = blobs
        self.written: list[str] = []

    def write(self, key: str, value: object) -> int:
        self.written += [key, key + COPY_SUFFIX]
        return write_document(self.blobs, key, value)

    def read(self, key: str, kind: type[T]) -> T:
        """Raises `DamagedError` only if neither copy is whole."""
        for copy in (key, key + COPY_SUFFIX):
            try:
                data = memoryview(self.blobs.get(copy))
            except MissingBlobError:
                continue
            body = data[_CHECKSUM_CHARS:]
            if data[:_CHECKSUM_CHARS] == checksum([body]).encode():
                found, value = msgspec.msgpack.decode(zlib.decompress(body), type=tuple[int, msgspec.Raw])
                if found != FORMAT:
                    raise ValueError(f"{key} has format {found}, and this Ebbtide reads format {FORMAT}")
                return msgspec.msgpack.decode(value, type=kind)
        raise DamagedError(f"both copies of {key} are missing or fail their checksum")


@contextlib.contextmanager
def all_or_none(blobs: Blobs) -> Iterator[Documents]:
    """After an error, deletes what was written, so that failed attempts cannot use up the last of the space."""
    documents = Documents(blobs)
    try:
        yield documents
    except Exception:
        with contextlib.suppress(BlobsError):
            blobs.delete(documents.written)
        raise
