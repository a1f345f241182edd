"""Checked reads and redundant writes: an object is stored twice, and a read returns a copy that passes its checksum.

This protects data that cannot be recomputed and is small enough to read at once: manifests, output, constant data and
code. `chunks.py` protects larger data with parity.

An object's checksum is usually kept by whatever points to the object. A *document* (format 2) is an object that carries
its own: 32 characters of checksum, followed by the compressed MessagePack of the pair [format, value].
Format 2 added the owner of an archived job.
"""

import contextlib
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import Any, TypeVar, cast

import msgspec

from ebbtide.base.trouble import Kind, Trouble
from ebbtide.job.values import checksum
from ebbtide.store.blobs import COPY_SUFFIX, Blobs, BlobsError, Buffer, MissingBlobError, Objects, UnmarkedError

FORMAT = 2  # of documents
_CHECKSUM_CHARS = 32

T = TypeVar("T")


class DamagedError(Exception):
    """Stored data is missing or fails its checksum. Unlike after a `BlobsError`, trying again does not help."""

    def __init__(self, cause: str, is_missing: bool = False) -> None:
        super().__init__(cause)
        self.trouble = Trouble(cause, Kind.MISSING if is_missing else None)

    @property
    def is_missing(self) -> bool:
        return self.trouble.kind is Kind.MISSING


def put_twice(objects: Objects, key: str, parts: Sequence[Buffer]) -> None:
    objects.put(key + COPY_SUFFIX, parts)
    objects.put(key, parts)


def original(key: str) -> str:
    """The key of an object, given the key of either copy."""
    return key.removesuffix(COPY_SUFFIX)


def get_unchecked(objects: Objects, key: str, offset: int = 0, length: int | None = None) -> memoryview:
    """Reads from an object that ought to exist, so that its absence is damage. The caller must `verify` the bytes."""
    try:
        return memoryview(objects.get(key, offset, length)).toreadonly()
    except MissingBlobError:
        raise DamagedError(f"{key} is missing or cut short", is_missing=True) from None


def verify(key: str, parts: Iterable[Buffer], expected: str) -> None:
    if checksum(parts) != expected:
        raise DamagedError(f"{key} fails its checksum")


def from_either_copy(key: str, read: Callable[[str], T]) -> T:
    """Calls `read` with the object's key, and again with the second copy's key if the first cannot be read.

    The object is damaged only if both copies are known to be. Otherwise the store's error is raised.
    """
    try:
        return read(key)
    except UnmarkedError:
        raise
    except (DamagedError, BlobsError) as error:
        with contextlib.suppress(DamagedError):
            return read(key + COPY_SUFFIX)
        if isinstance(error, BlobsError):
            raise
        raise DamagedError(f"{error}, and has no intact copy", error.is_missing) from None


def get_checked(objects: Objects, key: str, expected: str, offset: int = 0, length: int | None = None) -> memoryview:
    """Returns the bytes that have the `expected` checksum, from the object or else from its copy, if it has one."""

    def read(copy: str) -> memoryview:
        data = get_unchecked(objects, copy, offset, length)
        verify(copy, [data], expected)
        return data

    return from_either_copy(key, read)


def write_document(objects: Objects, key: str, value: object) -> int:
    """Returns the number of bytes that both copies take."""
    body = zlib.compress(msgspec.msgpack.encode((FORMAT, value)), 1)
    put_twice(objects, key, [checksum([body]).encode(), body])
    return 2 * (_CHECKSUM_CHARS + len(body))


def read_document(objects: Objects, key: str, kind: type[T]) -> T:
    return _decode_document(key, from_either_copy(key, partial(_checked_document, objects)), kind)


def read_and_mend_document(blobs: Blobs, key: str, kind: type[T]) -> T:
    """Also writes the first copy again, if only the second could be read."""
    source, data = from_either_copy(key, lambda copy: (copy, _checked_document(blobs, copy)))
    if source != key:
        with contextlib.suppress(BlobsError):
            blobs.put(key, [data])
            try:
                blobs.get(source, 0, 1)
            except MissingBlobError:  # the first copy was not lost, but deleted, and so was the second since
                blobs.delete([key])
    return _decode_document(key, data, kind)


def is_intact_document(data: memoryview) -> bool:
    return checksum([data[_CHECKSUM_CHARS:]]) == str(data[:_CHECKSUM_CHARS], "latin-1")


def _checked_document(objects: Objects, key: str) -> memoryview:
    data = get_unchecked(objects, key)
    if not is_intact_document(data):
        raise DamagedError(f"{key} fails its checksum")
    return data


def _decode_document(key: str, data: memoryview, kind: type[T]) -> T:
    found, value = msgspec.msgpack.decode(zlib.decompress(data[_CHECKSUM_CHARS:]), type=tuple[int, msgspec.Raw])
    if not 1 <= found <= FORMAT:
        raise ValueError(f"{key} has format {found}, and this Ebbtide reads formats 1 to {FORMAT}")
    return msgspec.msgpack.decode(value, type=kind)


@contextlib.contextmanager
def undoing_writes(blobs: Blobs, on: type[Exception] = Exception) -> Iterator[Blobs]:
    """Yields the store. If the block raises `on`, every object that it wrote is deleted.

    Otherwise each retry on a nearly full store would leave more objects behind, and use up the last of the space.
    """
    tracked = _TrackedBlobs(blobs)
    try:
        yield tracked
    except on:
        with contextlib.suppress(BlobsError):
            blobs.delete(tracked.written)
        raise


class Steps:
    """The finished steps of a call that may be repeated. A step that ran again would store all its objects again."""

    def __init__(self) -> None:
        self._results: dict[str, Any] = {}

    def once(self, name: str, step: Callable[[], T]) -> T:
        if name not in self._results:
            self._results[name] = step()
        return cast(T, self._results[name])


class _TrackedBlobs:
    """A store that remembers the key of every write that was begun through it."""

    def __init__(self, blobs: Blobs) -> None:
        self.written: list[str] = []
        self._blobs = blobs

    def __getattr__(self, name: str) -> Any:
        return getattr(self._blobs, name)

    def put(self, key: str, parts: Sequence[Buffer]) -> None:
        self.written.append(key)
        self._blobs.put(key, parts)
