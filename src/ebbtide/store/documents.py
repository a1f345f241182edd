"""Small values in the checkpoint store that carry their own checksum, and are stored twice (format 1).

An object is 32 characters of checksum, and then the compressed MessagePack of the pair [format, value].
"""

import contextlib
import zlib
from collections.abc import Iterator
from typing import TypeVar

import msgspec

from ebbtide.job import values
from ebbtide.store.blobs import Blobs, BlobsError, MissingBlobError, Objects
from ebbtide.store.redundancy import COPY_SUFFIX, DamagedError, put_twice

FORMAT = 1
_CHECKSUM_CHARS = 32

T = TypeVar("T")


def original(key: str) -> str:
    """The key of a value, given that of either copy."""
    return key.removesuffix(COPY_SUFFIX)


def write_document(objects: Objects, key: str, value: object) -> int:
    """Returns the bytes that both copies take."""
    body = zlib.compress(msgspec.msgpack.encode((FORMAT, value)), 1)
    put_twice(objects, key, [values.checksum([body]).encode(), body])
    return 2 * (_CHECKSUM_CHARS + len(body))


class Documents:
    """Reads and writes such values. Calls block, and may come from any thread."""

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
            checksum, body = data[:_CHECKSUM_CHARS], data[_CHECKSUM_CHARS:]
            if checksum == values.checksum([body]).encode():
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
