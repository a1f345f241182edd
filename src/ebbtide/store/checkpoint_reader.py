"""Reads checkpoints.

Every read is verified. An extent holds its piece's checksum, and the controller's record holds the manifest's. An
object of up to one chunk is stored twice, and a larger one in chunks with parity, so one damaged object loses nothing.
"""

import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial

import msgspec
from msgspec import Struct

from ebbtide.job import values
from ebbtide.job.output import Emitted
from ebbtide.job.spec import CheckpointRef
from ebbtide.job.tiles import ReadBytes, bytes_reader
from ebbtide.store.blobs import BlobsError, Buffer, MissingBlobError, Objects
from ebbtide.store.chunks import CHUNK_BYTES, ChunkReader, covering, in_background
from ebbtide.store.manifest import FORMAT, Extent, Manifest, OutputIndex, Piece, name_of
from ebbtide.store.redundancy import (
    DamagedError,
    from_either_copy,
    get_checked,
    get_unchecked,
    verify,
)

READ_BYTES = 32 << 20  # adjacent pieces are fetched in one request, up to about this size


class _Versioned(Struct):
    format: int


class OutputBatch(Struct, frozen=True):
    """The output that one checkpoint added, all of it from iterations `first` to `last`."""

    first: int
    last: int
    extents: list[Extent]
    lost: str | None = None  # why the index of this batch cannot be read


class CheckpointReader:
    """Reads checkpoints. Calls block, and raise `BlobsError` when trying again may help."""

    def __init__(self, objects: Objects) -> None:
        self._objects = objects
        self.chunks = ChunkReader(objects)

    def manifest(self, ref: CheckpointRef) -> Manifest:
        data = zlib.decompress(get_checked(self._objects, ref.key, ref.checksum))
        found = msgspec.msgpack.decode(data, type=_Versioned).format
        if not 1 <= found <= FORMAT:
            raise ValueError(f"checkpoint {ref.key} has format {found}, and this Ebbtide reads formats 1 to {FORMAT}")
        return msgspec.msgpack.decode(data, type=Manifest)

    def reopen(self, ref: CheckpointRef, most_bytes: int) -> tuple[Manifest, list[Piece]]:
        """Returns the manifest, and also all its pieces if they are intact and take at most `most_bytes` together."""
        manifest = self.manifest(ref)
        small = sum(extent.length for extent in manifest.extents) <= most_bytes
        with suppress(DamagedError):  # the workers will find and report the damage when they read their blocks
            return manifest, list(self.read(manifest.extents)) if small else []
        return manifest, []

    def read(self, extents: Sequence[Extent]) -> Iterator[Piece]:
        """Yields the pieces in storage order. One that is damaged in a combined request is read again by itself."""
        for run in _runs(extents):
            start, data = run[0].offset, memoryview(b"")
            if spans := [extent.span for extent in run if extent.span]:
                data = self.chunks.read(covering(spans))
            elif len(run) > 1:
                with suppress(MissingBlobError, BlobsError):
                    data = memoryview(self._objects.get(run[0].key, start, run[-1].offset + run[-1].length - start))
            for extent in run:
                part = data[extent.offset - start :][: extent.length].toreadonly()
                intact = extent.span or values.checksum([part]) == extent.checksum
                yield Piece(extent.kind, extent.block, part if intact else self.piece(extent))

    def piece(self, extent: Extent) -> memoryview:
        if extent.span:
            return self.chunks.read(extent.span).toreadonly()
        return get_checked(self._objects, extent.key, extent.checksum, extent.offset, extent.length)

    def ranges_of(self, extent: Extent) -> ReadBytes:
        """Checks a piece of any size in bounded memory, and returns a call that reads it by offset and length."""
        if extent.span:
            return partial(self.chunks.read, extent.span)
        if extent.length <= READ_BYTES:
            return bytes_reader(self.piece(extent))

        def check(copy: str) -> ReadBytes:
            read = partial(self._read_range, copy, extent.offset)
            verify(copy, in_background(partial(read, *chunk) for chunk in _in_chunks(extent)), extent.checksum)
            return read

        return from_either_copy(extent.key, check)

    def copy_state(self, extent: Extent, write: Callable[[Buffer], object]) -> None:
        """Passes a block's state to `write` chunk by chunk. `DamagedError` may be raised after bad data was passed."""
        read = self.ranges_of(extent)

        def written() -> Iterator[Buffer]:
            for chunk in _in_chunks(extent):
                write(data := read(*chunk))
                yield data

        verify(extent.key, written(), extent.checksum)

    def _read_range(self, key: str, start: int, offset: int, length: int) -> Buffer:
        return get_unchecked(self._objects, key, start + offset, length)

    def batches(self, output_links: bytes, since: int = -1) -> Iterator[OutputBatch]:
        """The batches of output that a checkpoint publishes, newest first, as far back as iteration `since`."""
        links = msgspec.msgpack.decode(output_links, type=list[Extent]) if output_links else []
        while links and (last := name_of(links[0].key)[0]) >= since:
            try:
                index = msgspec.msgpack.decode(zlib.decompress(self.piece(links[0])), type=OutputIndex)
                extents, lost, links = index.extents, None, [index.earlier, *index.spares] if index.earlier else []
            except DamagedError as error:
                extents, lost, links = [], str(error), links[1:]
            yield OutputBatch(name_of(links[0].key)[0] if links else -1, last, extents, lost)

    def records(self, extent: Extent) -> list[Emitted]:
        """What one worker added to a batch of output."""
        return msgspec.msgpack.decode(self.piece(extent), type=list[Emitted])


def _in_chunks(extent: Extent) -> Iterator[tuple[int, int]]:
    """The offset within the piece and the length of each read."""
    return ((start, min(CHUNK_BYTES, extent.length - start)) for start in range(0, extent.length, CHUNK_BYTES))


def _runs(extents: Sequence[Extent]) -> Iterator[list[Extent]]:
    """Groups extents that are adjacent in one object, so that each group takes one request."""
    run: list[Extent] = []
    for extent in sorted(extents, key=lambda extent: (extent.key, extent.offset, extent.length)):
        if run:
            last = run[-1]
            follows = extent.key == last.key and extent.offset in (last.offset, last.offset + last.length)
            if not follows or extent.offset - run[0].offset >= READ_BYTES:
                yield run
                run = []
        run.append(extent)
    if run:
        yield run
