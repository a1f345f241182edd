"""Stores data of any size in bounded memory, so that any range of it can be read, checked and repaired.

A stream of bytes is cut into chunks, each an object of its own:

    KEY.0, KEY.1, ...      chunks of `CHUNK_BYTES`; the last may be shorter
    KEY.p0, KEY.p1, ...    for each stripe of `STRIPE_CHUNKS` chunks, the XOR of those chunks

Each page of `PAGE_BYTES` has a checksum, which is kept in the `Span` that points to it. A page that is damaged or
missing is rebuilt from the same page of the other objects of its stripe. So the parity of a single chunk is a plain
second copy, and a long stream survives the loss of any one object in each stripe for an eighth more space.
The three sizes are part of the stored format. See journal/bulk-data.md for the measurements behind them.
"""

import io
import mmap
import operator
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import lru_cache, partial
from types import TracebackType
from typing import Any, Self, TypeVar

import msgspec
import numpy as np
import xxhash
from msgspec import Struct
from numpy.typing import NDArray

from ebbtide.base.memory import in_groups
from ebbtide.store.blobs import UPLOADS_AT_ONCE, Blobs, BlobsError, Buffer, MissingBlobError, Objects, StoreFullError
from ebbtide.store.progress import Progress
from ebbtide.store.redundancy import DamagedError

PAGE_BYTES = 256 << 10
CHUNK_BYTES = 8 << 20
STRIPE_CHUNKS = 8
TRANSFERS_AT_ONCE = 6
INLINE_VALUE_BYTES = 2 << 10  # a smaller value stays in its checkpoint, since a reference to a chunk would save little
_SUM_BYTES = 8
_CACHED_PAGES = 256
_REFERENCE = b"\0"  # an encoded value begins with its version, which is never 0

T = TypeVar("T")
Spares = list[NDArray[np.uint8]]  # buffers of one chunk each


class Span(Struct, frozen=True, array_like=True):
    """A range of a stored stream, with all that is needed to read, check and repair it."""

    key: str
    stream_bytes: int
    offset: int
    length: int
    checksums: bytes  # of each page that the range touches

    def part(self, start: int, length: int) -> "Span":
        """The `length` bytes from `start`, counted from the beginning of this span."""
        offset, skipped = self.offset + start, self.offset // PAGE_BYTES
        first, end = offset // PAGE_BYTES - skipped, -(-(offset + length) // PAGE_BYTES) - skipped
        return Span(self.key, self.stream_bytes, offset, length, self.checksums[first * _SUM_BYTES : end * _SUM_BYTES])

    @property
    def is_well_formed(self) -> bool:
        """For a span that a client has sent."""
        pages = -(-(self.offset + self.length) // PAGE_BYTES) - self.offset // PAGE_BYTES
        is_within = 0 <= self.offset < self.offset + self.length <= self.stream_bytes
        return is_within and len(self.checksums) == pages * _SUM_BYTES

    def objects(self) -> dict[str, int]:
        """The key and size of each chunk that holds a part of the span."""
        chunks = range(self.offset // CHUNK_BYTES, -(-(self.offset + self.length) // CHUNK_BYTES))
        return {f"{self.key}.{chunk}": min(CHUNK_BYTES, self.stream_bytes - chunk * CHUNK_BYTES) for chunk in chunks}

    def checksums_by_page(self) -> dict[int, bytes]:
        """Pages are numbered from the start of the stream."""
        checksums = (self.checksums[at : at + _SUM_BYTES] for at in range(0, len(self.checksums), _SUM_BYTES))
        return dict(enumerate(checksums, self.offset // PAGE_BYTES))

    def by_chunk(self) -> Iterator["Span"]:
        """Cuts the span wherever a new chunk begins."""
        start = 0
        while start < self.length:
            length = min(self.length - start, CHUNK_BYTES - (self.offset + start) % CHUNK_BYTES)
            yield self.part(start, length)
            start += length


def with_parity(size: int) -> int:
    """How much a stream of this many bytes takes in the store."""
    stripes, rest = divmod(size, STRIPE_CHUNKS * CHUNK_BYTES)
    return size + stripes * CHUNK_BYTES + min(rest, CHUNK_BYTES)


def covering(spans: Sequence[Span]) -> Span:
    """One span for these spans of one stream, which are in order and have no gap between them."""
    first, checksums = spans[0], b""
    for span in spans:
        known = len(checksums) - (span.offset // PAGE_BYTES - first.offset // PAGE_BYTES) * _SUM_BYTES
        checksums += span.checksums[known:]
    length = max(span.offset + span.length for span in spans) - first.offset
    return Span(first.key, first.stream_bytes, first.offset, length, checksums)


def put_chunked(objects: Objects, key: str, parts: Sequence[Buffer]) -> Span:
    """Stores the parts end to end. They are in memory already, so unlike `ChunkWriter` it copies none of them."""
    checksums, size, storing = bytearray(), 0, deque[Future[None]]()
    with ThreadPoolExecutor(UPLOADS_AT_ONCE) as threads:

        def store(name: str, data: Sequence[Buffer]) -> None:
            if len(storing) >= UPLOADS_AT_ONCE:
                storing.popleft().result()
            storing.append(threads.submit(objects.put, f"{key}.{name}", data))

        chunks = list(in_groups(parts, CHUNK_BYTES))
        for first in range(0, len(chunks), STRIPE_CHUNKS):
            parity = np.zeros(sum(map(len, chunks[first])), np.uint8)
            for number, chunk in enumerate(chunks[first : first + STRIPE_CHUNKS], first):
                store(str(number), chunk)
                at = 0
                for view in chunk:
                    parity[at : at + len(view)] ^= np.frombuffer(view, np.uint8)
                    at += len(view)
                for page in in_groups(chunk, PAGE_BYTES):
                    checksums += page_checksums(page[0] if len(page) == 1 else memoryview(b"".join(page)))
                size += at
            store(f"p{first // STRIPE_CHUNKS}", [parity.data])
        for stored in storing:
            stored.result()
    return Span(key, size, 0, size, bytes(checksums))


def put_if_room(blobs: Blobs, key: str, parts: Sequence[Buffer]) -> Span:
    """As `put_chunked`. Garage frees what is taken back only minutes later, so a long stream must first fit."""
    size = with_parity(sum(memoryview(part).nbytes for part in parts))
    space = blobs.space() if size > 4 * CHUNK_BYTES else None
    if space and space.writable_bytes is not None and size > space.writable_bytes:
        raise StoreFullError(f"it has no room for {size >> 20} MiB")
    if size > 2 * CHUNK_BYTES and isinstance(progress := getattr(blobs, "progress", None), Progress):
        key = progress.key_for(key, parts)
    return put_chunked(blobs, key, parts)


def as_reference(span: Span) -> bytes:
    """The bytes that a checkpoint holds in place of an encoded value that is already stored in chunks."""
    return _REFERENCE + msgspec.msgpack.encode(span)


def referenced(value: Buffer) -> Span | None:
    """The span that an `as_reference` value points to, or None if these bytes are the value itself."""
    return msgspec.msgpack.decode(value[1:], type=Span) if value[:1] == _REFERENCE else None


def in_background(calls: Iterable[Callable[[], T]]) -> Iterator[T]:
    """Yields the results of the calls in order, while the next few calls run in threads."""
    running: deque[Future[T]] = deque()
    with ThreadPoolExecutor(TRANSFERS_AT_ONCE) as threads:
        for call in calls:
            running.append(threads.submit(call))
            if len(running) > TRANSFERS_AT_ONCE:
                yield running.popleft().result()
        while running:
            yield running.popleft().result()


class ChunkWriter:
    """A file that can only be written, from start to end. After its `with` block, `span` points to all that it stored.

    Threads store full chunks while the caller fills the next. At most `TRANSFERS_AT_ONCE` + 2 chunks are in memory.
    """

    span: Span

    def __init__(self, objects: Objects, key: str, spares: Spares | None = None) -> None:
        """Writers that follow one another may share `spares`, since fresh memory costs more than filling it."""
        self._objects, self._key, self._spares = objects, key, [] if spares is None else spares
        self._threads = ThreadPoolExecutor(TRANSFERS_AT_ONCE)
        self._storing: deque[tuple[Future[bytes], NDArray[np.uint8]]] = deque()
        self._checksums = bytearray()
        self._chunk, self._filled = self._free_buffer(), 0
        self._parity, self._parity_bytes = self._free_buffer(), 0
        self._chunks = self.written = 0

    def write(self, data: Buffer, /) -> int:
        rest = np.frombuffer(data, np.uint8)
        size = len(rest)
        while len(rest):
            room = self._room()
            count = min(len(rest), len(room))
            room[:count] = rest[:count]
            self._filled, rest = self._filled + count, rest[count:]
        self.written += size
        return size

    def write_from(self, file: io.RawIOBase, size: int) -> None:
        """Copies `size` bytes from the file, or as many as it has."""
        end = self.written + size
        while self.written < end:
            count = file.readinto(self._room().data[: end - self.written])
            if not count:
                return
            self._filled, self.written = self._filled + count, self.written + count

    def flush(self) -> None:
        """Does nothing, since only whole chunks can be stored. `zipfile` calls it."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: BaseException | None, trace: TracebackType | None) -> None:
        with self._threads:
            if error is None:
                if self._filled:
                    self._end_chunk(last=True)
                while self._storing:
                    self._spares.append(self._await_oldest())
                self._spares += self._chunk, self._parity
                self.span = Span(self._key, self.written, 0, self.written, bytes(self._checksums))

    def _room(self) -> NDArray[np.uint8]:
        if self._filled == CHUNK_BYTES:
            self._end_chunk(last=False)
        return self._chunk[self._filled :]

    def _end_chunk(self, last: bool) -> None:
        stripe, place = divmod(self._chunks, STRIPE_CHUNKS)
        chunk, parity = self._chunk[: self._filled], self._parity[: self._filled]
        if place:
            np.bitwise_xor(parity, chunk, out=parity)
        else:
            parity[:], self._parity_bytes = chunk, self._filled
        self._store(f"{self._key}.{self._chunks}", self._chunk, self._filled, summed=True)
        self._chunk, self._filled, self._chunks = self._free_buffer(), 0, self._chunks + 1
        if last or place == STRIPE_CHUNKS - 1:
            self._store(f"{self._key}.p{stripe}", self._parity, self._parity_bytes, summed=False)
            self._parity = self._free_buffer()

    def _store(self, key: str, buffer: NDArray[np.uint8], length: int, summed: bool) -> None:
        def store() -> bytes:
            data = buffer.data[:length]
            self._objects.put(key, [data])
            return page_checksums(data) if summed else b""

        self._storing.append((self._threads.submit(store), buffer))

    def _free_buffer(self) -> NDArray[np.uint8]:
        if len(self._storing) >= TRANSFERS_AT_ONCE or (self._storing and self._storing[0][0].done()):
            return self._await_oldest()
        if self._spares:
            return self._spares.pop(0)
        return np.frombuffer(mmap.mmap(-1, CHUNK_BYTES, mmap.MAP_PRIVATE), np.uint8)

    def _await_oldest(self) -> NDArray[np.uint8]:
        stored, buffer = self._storing.popleft()
        self._checksums += stored.result()
        return buffer


class ChunkReader:
    """Reads spans, from any thread. Raises `DamagedError` only for a page that its stripe cannot rebuild.

    `retry` makes the call that reads one chunk or its parity, and may repeat it while the store is down.
    """

    def __init__(
        self, objects: Objects, retry: Callable[[Callable[[], memoryview]], memoryview] = operator.call
    ) -> None:
        self._objects, self._retry = objects, retry
        # Many small values share a page, and are usually read one after another.
        self._cached_pages = lru_cache(_CACHED_PAGES)(self._checked_pages)

    def read(self, span: Span, start: int = 0, length: int | None = None) -> memoryview:
        """The bytes of the span, or of a part of it."""
        span = span.part(start, span.length - start if length is None else length)
        if span.offset % CHUNK_BYTES + span.length <= CHUNK_BYTES:
            return self._read_in_chunk(span)
        whole, at = np.empty(span.length, np.uint8).data, 0
        for data in self.stream(span):
            whole[at : at + len(data)] = data
            at += len(data)
        return whole

    def stream(self, span: Span) -> Iterator[memoryview]:
        """The bytes of the span, a chunk at a time."""
        return in_background(partial(self._read_in_chunk, part) for part in span.by_chunk())

    def _read_in_chunk(self, span: Span) -> memoryview:
        if not span.length:
            return memoryview(b"")
        skipped = span.offset % PAGE_BYTES
        start = span.offset - skipped
        length = min(len(span.checksums) // _SUM_BYTES * PAGE_BYTES, span.stream_bytes - start)
        fetch = self._cached_pages if length <= PAGE_BYTES else self._checked_pages
        pages = Span(span.key, span.stream_bytes, start, length, span.checksums)
        return self._retry(partial(fetch, pages))[skipped : skipped + span.length]

    def _checked_pages(self, pages: Span) -> memoryview:
        """`pages` is a run of whole pages within one chunk."""
        (chunk, offset), is_missing = divmod(pages.offset, CHUNK_BYTES), True
        try:
            with suppress(MissingBlobError):
                data = memoryview(self._objects.get(f"{pages.key}.{chunk}", offset, pages.length)).toreadonly()
                if page_checksums(data) == pages.checksums:
                    return data
                is_missing = False
        except BlobsError:  # it may be this one object that cannot be read
            with suppress(DamagedError):
                return self._rebuild(pages, is_missing)
            raise
        if pages.length <= PAGE_BYTES:
            return self._rebuild(pages, is_missing)
        starts = range(0, pages.length, PAGE_BYTES)
        return memoryview(
            b"".join(self._checked_pages(pages.part(at, min(PAGE_BYTES, pages.length - at))) for at in starts)
        )

    def _rebuild(self, page: Span, is_missing: bool) -> memoryview:
        chunk, offset = divmod(page.offset, CHUNK_BYTES)
        stripe = chunk // STRIPE_CHUNKS
        lengths = {f"p{stripe}": page.length}
        for other in {*range(stripe * STRIPE_CHUNKS, (stripe + 1) * STRIPE_CHUNKS)} - {chunk}:
            lengths[str(other)] = min(page.length, page.stream_bytes - other * CHUNK_BYTES - offset)
        rebuilt = np.zeros(page.length, np.uint8)
        with suppress(MissingBlobError):
            for name, length in lengths.items():
                if length > 0:
                    rebuilt[:length] ^= np.frombuffer(self._objects.get(f"{page.key}.{name}", offset, length), np.uint8)
            if page_checksums(rebuilt.data) == page.checksums:
                return rebuilt.data.toreadonly()
        fault = "missing or cut short" if is_missing else "damaged"
        cause = f"{page.key}.{chunk} is {fault} near byte {offset}, and its parity cannot rebuild it"
        raise DamagedError(cause, is_missing)


class SpanFile(io.RawIOBase):
    """A span as a readable, seekable file. Wrap it in an `io.BufferedReader` with a large buffer."""

    def __init__(self, reader: ChunkReader, span: Span) -> None:
        self._reader, self._span, self._position = reader, span, 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        self._position = max(0, offset + (0, self._position, self._span.length)[whence])
        return self._position

    def readinto(self, buffer: Any, /) -> int:
        count = max(0, min(len(buffer), self._span.length - self._position))
        buffer[:count] = self._reader.read(self._span, self._position, count)
        self._position += count
        return count


def page_checksums(data: memoryview) -> bytes:
    return b"".join(xxhash.xxh3_64_digest(data[at : at + PAGE_BYTES]) for at in range(0, len(data), PAGE_BYTES))
