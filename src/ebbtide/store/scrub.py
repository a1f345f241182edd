"""Reads every copy of a job's data, and writes again any that is lost or damaged. See journal/scrubbing.md.

An ordinary read stops at the first good copy, so it would find a lost second copy only once the first is lost too.
Nothing is written here unless it has passed the checksums that the job's manifests hold.
"""

import mmap
import tempfile
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial

import numpy as np
from msgspec import msgpack

from ebbtide.job import values
from ebbtide.job.spec import CheckpointRef
from ebbtide.store.blobs import COPY_SUFFIX, MARKS, Blobs, BlobsError, Buffer, MissingBlobError, StoreFullError
from ebbtide.store.bundle import large_files_of
from ebbtide.store.checkpoint_reader import READ_BYTES, CheckpointReader
from ebbtide.store.chunks import CHUNK_BYTES, PAGE_BYTES, STRIPE_CHUNKS, Span, page_checksums, referenced
from ebbtide.store.image_index import decode_index
from ebbtide.store.manifest import Extent, OutputIndex, Shelf
from ebbtide.store.marks import holds
from ebbtide.store.printed import spooled_spans
from ebbtide.store.redundancy import DamagedError, is_intact_document, original
from ebbtide.store.trees import SavedTree, spans_of

KEPT_FREE = 0.1  # of the store, for running jobs, before any state of an earlier release gets its second copy


class Scrub:
    """One pass over one job's data. Name its parts, and then call `finish`. Calls block, and may raise `BlobsError`.

    `rest` is called before each read of a whole object, and may sleep or raise.
    """

    def __init__(self, blobs: Blobs, rest: Callable[[], None] = lambda: None) -> None:
        self.mended: list[str] = []  # the keys that were written again
        self.losses: list[str] = []  # what could not be mended
        self._blobs, self._reader, self._rest = blobs, CheckpointReader(blobs), rest
        self._extents = defaultdict[str, set[Extent]](set)  # by the key of an object that is stored twice
        self._stored_once: set[str] = set()  # those of them that hold states of 0.4.0 or earlier
        self._pages = defaultdict[tuple[str, int], dict[int, bytes]](dict)  # checksums, by a stream's key and size

    def document(self, key: str) -> None:
        self._mend_copies(key, is_intact_document)

    def mark(self, key: str) -> None:
        """An object that counts only by being there."""
        self._mend_copies(key, bool)

    def bundle(self, key: str, checksum: str) -> None:
        with self._noting_loss():
            self.streams(large_files_of(self._blobs, key, checksum))
            self._mend_copies(key, lambda data: values.checksum([data]) == checksum)

    def checkpoint(self, ref: CheckpointRef, with_images: bool = True) -> None:
        with self._noting_loss():
            manifest = self._reader.manifest(ref)
            manifest = manifest if with_images else manifest.without_images
            self._mend_copies(ref.key, lambda data: values.checksum([data]) == ref.checksum)
            self._stored_once.update(extent.key for extent in manifest.blocks if manifest.format < 4)
            self._add_pieces(manifest.extents)
            self.output(manifest.output_links)
            self._add_shelves(manifest.printed)
            self.streams(span for file in (*manifest.files, *manifest.files_of_states) for span in file.spans)
            self.trees([*manifest.trees, *manifest.trees_of_states])

    def trees(self, trees: list[SavedTree]) -> None:
        with self._noting_loss():
            self.streams(tree.listing for tree in trees if isinstance(tree.listing, Span))
            self.streams(spans_of(self._reader.chunks, trees))

    def output(self, output_links: bytes) -> None:
        links = msgpack.decode(output_links, type=list[Extent]) if output_links else []
        while links:
            link = links.pop(0)
            with self._noting_loss():
                index = msgpack.decode(self._read_index(link), type=OutputIndex)
                links = [index.earlier, *index.spares] if index.earlier else []
                self._add_pieces(index.extents)

    def streams(self, spans: Iterable[Span | None]) -> None:
        for span in filter(None, spans):
            self._pages[span.key, span.stream_bytes] |= span.checksums_by_page()

    def finish(self) -> None:
        for key in sorted(self._extents.keys() - self._stored_once):
            self._mend_pieces(key)
        for (key, size), checksums in self._pages.items():
            for stripe in sorted({page * PAGE_BYTES // (STRIPE_CHUNKS * CHUNK_BYTES) for page in checksums}):
                self._mend_stripe(key, size, stripe, checksums)
        for key in sorted(self._extents.keys() & self._stored_once):  # last, since the store may have no room for them
            self._mend_pieces(key)

    @contextmanager
    def _noting_loss(self) -> Iterator[None]:
        try:
            yield
        except DamagedError as error:
            self.losses.append(str(error))

    def _add_shelves(self, shelves: list[Shelf]) -> None:
        for shelf in shelves:
            with self._noting_loss():
                if shelf.height:
                    self._add_shelves(msgpack.decode(self._read_index(shelf.extents[0]), type=list[Shelf]))
                else:
                    self._add_pieces(shelf.extents)

    def _read_index(self, extent: Extent) -> bytes:
        self._rest()
        data = self._reader.piece(extent)
        self._add(extent)
        return zlib.decompress(data)

    def _add_pieces(self, extents: Iterable[Extent]) -> None:
        """Adds each piece, and the streams to which it refers."""
        for extent in extents:
            self._rest()
            with self._noting_loss():
                self.streams(spans_in(self._reader, extent))
                self._add(extent)

    def _add(self, extent: Extent) -> None:
        if extent.span:
            self.streams([extent.span])
        else:
            self._extents[extent.key].add(extent)

    def _get(self, key: str) -> memoryview | None:
        self._rest()
        try:
            return memoryview(self._blobs.get(key))
        except MissingBlobError:
            return None
        except BlobsError:  # as from a bad sector
            self._blobs.keys(MARKS)  # which raises if the whole store is out of reach
            return None

    def _put(self, key: str, data: memoryview) -> None:
        space = self._blobs.space() if key.endswith(COPY_SUFFIX) and original(key) in self._stored_once else None
        if space and space.free_bytes - len(data) < KEPT_FREE * space.total_bytes:
            raise StoreFullError(f"it has no room to spare for a second copy of {original(key)}")
        self.mended.append(key)
        self._blobs.put(key, [data])

    def _mend_copies(self, key: str, is_intact: Callable[[memoryview], bool]) -> None:
        names = key, key + COPY_SUFFIX
        intact = {name: data for name in names if (data := self._get(name)) is not None and is_intact(data)}
        if not intact:
            self.losses.append(f"{key} has no intact copy")
        for name in set(names).difference(intact) if intact else ():
            if holds(self._blobs, *intact):  # or else the job has deleted both since the first was read
                self._put(name, *intact.values())

    def _mend_pieces(self, key: str) -> None:
        """Only old formats have an object too large for memory. Its copy is made in a temporary file."""
        extents, names = self._extents[key], (key, key + COPY_SUFFIX)
        if (size := max(extent.offset + extent.length for extent in extents)) <= READ_BYTES:
            return self._mend_copies(key, partial(_holds, extents))
        if not (intact := [name for name in names if all(self._has_piece(name, extent) for extent in extents)]):
            return self.losses.append(f"{key} has no intact copy")
        for name in set(names).difference(intact):
            with tempfile.TemporaryFile() as file:
                file.writelines(self._stream(intact[0], 0, size))
                file.flush()
                data = memoryview(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ))
            if not _holds(extents, data):
                return self.losses.append(f"{key} has no intact copy")
            self._put(name, data)
        return None

    def _has_piece(self, key: str, extent: Extent) -> bool:
        try:
            return values.checksum(self._stream(key, extent.offset, extent.length)) == extent.checksum
        except MissingBlobError:
            return False

    def _stream(self, key: str, start: int, length: int) -> Iterator[Buffer]:
        for offset in range(0, length, CHUNK_BYTES):
            self._rest()
            yield self._blobs.get(key, start + offset, min(CHUNK_BYTES, length - offset))

    def _mend_stripe(self, key: str, size: int, stripe: int, checksums: dict[int, bytes]) -> None:
        """`checksums` lacks the pages that the job no longer needs."""
        numbers = range(stripe * STRIPE_CHUNKS, min((stripe + 1) * STRIPE_CHUNKS, -(-size // CHUNK_BYTES)))
        lengths = {number: min(CHUNK_BYTES, size - number * CHUNK_BYTES) for number in numbers}

        def pages(number: int) -> list[tuple[int, bytes | None]]:
            starts = range(0, lengths[number], PAGE_BYTES)
            return [(at, checksums.get((number * CHUNK_BYTES + at) // PAGE_BYTES)) for at in starts]

        def is_intact(number: int, data: memoryview) -> bool:
            found = (known in (None, page_checksums(data[at : at + PAGE_BYTES])) for at, known in pages(number))
            return len(data) == lengths[number] and all(found)

        combined, damaged = np.zeros(lengths[numbers[0]], np.uint8), []
        for number in numbers:
            if (data := self._get(f"{key}.{number}")) is not None and is_intact(number, data):
                combined[: len(data)] ^= np.frombuffer(data, np.uint8)
            else:
                damaged.append(number)
        parity = np.frombuffer(self._get(f"{key}.p{stripe}") or b"", np.uint8)
        has_parity = len(parity) == len(combined)
        if not damaged:
            # If a page could not be checked, the fault may lie there, and the parity may be right.
            is_proven = all(known for number in numbers for _, known in pages(number))
            if not has_parity or (is_proven and not np.array_equal(parity, combined)):
                self._put(f"{key}.p{stripe}", combined.data)
            return
        if len(damaged) == 1 and has_parity:
            rebuilt = (combined ^ parity)[: lengths[damaged[0]]].data
            if is_intact(damaged[0], rebuilt):
                self._put(f"{key}.{damaged[0]}", rebuilt)
                return
        self.losses.append(f"{key}.{damaged[0]} is missing or damaged, and its parity cannot rebuild it")


def spans_in(reader: CheckpointReader, extent: Extent) -> Iterable[Span]:
    """The streams to which a piece refers."""
    if extent.kind == "image":
        return decode_index(reader.piece(extent)).spans
    if extent.kind == "output":
        return filter(None, (referenced(record.value) for record in reader.records(extent)))
    if extent.kind == "printed":
        return filter(None, spooled_spans(memoryview(reader.piece(extent))))
    is_small_result = extent.kind == "result" and extent.length <= READ_BYTES
    return filter(None, [referenced(reader.piece(extent))] if is_small_result else [])


def _holds(extents: Iterable[Extent], data: memoryview) -> bool:
    return all(values.checksum([data[one.offset : one.offset + one.length]]) == one.checksum for one in extents)
