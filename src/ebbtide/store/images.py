"""Stores ranks' images, each page and each mapped file once, and reads them back. See journal/storing-images.md.

    jobs/<id>/written/<iteration>-<attempt>-<nonce>   a stream: some of one worker's new pages, or its new mapped files
    jobs/<id>/state/<iteration>-<attempt>-base        the index of one image, which the other workers build on

A page is known by the hash of its contents, and a mapped file by its SHA-256. An image refers only to streams of its
own checkpoint, and to those that the checkpoint before it refers to. So once a manifest omits a stream, no later one
needs it, which is the rule by which `CheckpointStore.sweep_files` deletes streams. The files of a job's first base are
the exception: all jobs share those, as `mapped_files.py` says.

A Python block's `state` is stored as a piece of its own, which clients read like any other. The image leaves those
bytes out, and a restore puts them back.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import accumulate, compress, starmap
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xxhash
from msgspec import Struct, structs
from numpy.typing import NDArray

from ebbtide.base.linux import return_free_heap
from ebbtide.base.memory import fresh_bytes
from ebbtide.job import values
from ebbtide.snapshot.image import HASH, PAGE_BYTES, Image, KnownHashes, MappedFile, Numbers
from ebbtide.store import shared_chunks
from ebbtide.store.blobs import Blobs, Buffer, StoreFullError
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import CHUNK_BYTES, Span, in_background, put_if_room
from ebbtide.store.image_index import FORMAT, ImageIndex, Layout, decode_index
from ebbtide.store.manifest import Extent, Piece
from ebbtide.store.mapped_files import PACKS, store_for_all_jobs, store_for_one_job
from ebbtide.store.marks import holds
from ebbtide.store.page_streams import (
    FRAME_PAGES,
    as_pages,
    group_pages,
    pack,
    read_hashes,
    read_pages,
    unpack,
    worth_keeping,
    would_pack_well,
    write_stream,
)
from ebbtide.store.redundancy import DamagedError, Steps, read_document, undoing_writes, write_document

EMPTY_PROGRAM_BYTES = 32 << 20  # with room for an interpreter
BASE_WAIT_S = 60.0  # a worker that has no base by then stores all its pages and files itself, which costs only space
_MOST_BASE_WAITS, _LONGEST_GAP_S = 10, 5.0

_ZEROS = xxhash.xxh3_128_digest(bytes(PAGE_BYTES))

# For each page of an image: which stream holds it, and as which page.
_ROW = np.dtype([("stream", "<i2"), ("page", "<u4")])
_ROW_OF_FORMAT_1 = np.dtype([("hash", HASH), *_ROW.descr])
NOT_STORED = -1  # the stream of a page that is all zeros, or lies wholly within the block's state

_Rows = NDArray[np.void]  # of `_ROW`


class _Stream(NamedTuple):
    """A stream of pages that is in the store."""

    span: Span
    layout: Layout
    hashes: NDArray[np.void]


class SavedRank(Struct, frozen=True):
    """A rank at a boundary."""

    image: Image
    # A Python block's encoded state, part by part: the bytes themselves, or their offset and length in `image.pages`.
    state: Sequence[bytes | tuple[int, int]] | None = None
    record: bytes = b""  # what its worker knows of it. A rank that has ended has only this, and an empty image.

    @property
    def state_bytes(self) -> int:
        """A program's state is taken to be all its memory, beyond what any MPI rank has."""
        if self.state is None:
            return max(len(self.image.pages) - EMPTY_PROGRAM_BYTES, 0)
        return sum(len(part) if isinstance(part, bytes) else part[1] for part in self.state)


class ImageWriter:
    """Stores one worker's images, checkpoint after checkpoint. A call blocks, and may be repeated after an error."""

    def __init__(self, attempt: int, base_suffix: str = "") -> None:
        """`base_suffix` tells a further try at saving one boundary from the first, since no key is written twice."""
        self._attempt, self._base_suffix = attempt, base_suffix
        self._indexes: dict[str, ImageIndex] = {}  # those last stored, by their checksums, to save reading them
        self._streams: dict[str, _Stream] = {}  # and the streams that those use, by their keys
        self._shared = Steps()

    def share_files(
        self, checkpoints: CheckpointStore, files: Mapping[str, MappedFile], checks: bool = True
    ) -> dict[str, Span]:
        """Stores them for all jobs, or joins what another job has stored, but only once for each set.

        A fast copy has no turn at the store, so it leaves the check of those stored files to the first save.
        """
        share = partial(store_for_all_jobs, checkpoints.blobs, checkpoints.job, files.values(), checks)
        return self._shared.once(f"{checks} {sorted(files)}", share)

    def store(
        self,
        checkpoints: CheckpointStore,
        iteration: int,
        ranks: Mapping[int, SavedRank],
        previous: Iterable[Extent],
        makes_base: bool,
        steps: Steps | None = None,
    ) -> list[Extent]:
        """Returns the extents of the ranks' images and states.

        `previous` must come from the manifest that this checkpoint will follow. The extents of `ranks` are enough.
        `makes_base` is true for exactly one worker of each checkpoint, which must call even if it has no image.
        A repeat must have the same `steps`.
        """
        known = [index for extent in previous if extent.block in ranks for index in self._index(checkpoints, extent)]
        mapped = {file.sha256: file for rank in ranks.values() for file in rank.image.files}
        # Ranks that have loaded something new have much in common that is not stored yet: the files, and their data.
        has_loaded = bool(mapped.keys() - _files_of(known).keys())
        base_key = checkpoints.base_key(iteration, self._attempt) + self._base_suffix
        if has_loaded and not makes_base:
            known += _await_base(checkpoints.blobs, base_key, place=max(ranks) // len(ranks))
        new_key, files = partial(checkpoints.new_files_key, iteration, self._attempt), _files_of(known)
        if makes_base and not known:  # files that are mapped later may come and go, so they stay the job's own
            files = self.share_files(checkpoints, mapped)

        def store_pages() -> dict[int, ImageIndex]:
            earlier = self._read_streams(checkpoints, known)
            with undoing_writes(checkpoints.blobs, on=StoreFullError) as blobs:
                own = store_for_one_job(blobs, new_key(), [one for one in mapped.values() if one.sha256 not in files])
                tables, streams = _store_pages(blobs, new_key, list(ranks.values()), earlier)
            self._streams = {stream.span.key: stream for stream in streams}
            rows = dict(zip(ranks, tables, strict=True))
            return {block: _index_of(rank, rows[block], streams, files | own) for block, rank in ranks.items()}

        def store_pieces() -> list[Extent]:
            with undoing_writes(checkpoints.blobs, on=StoreFullError) as blobs:
                return self._store_pieces(checkpoints, blobs, iteration, ranks, indexes)

        steps = steps or Steps()
        indexes = steps.once("pages", store_pages)
        if makes_base:  # before the states, which on a busy store would outlast the other workers' patience
            base = list(indexes.values())[:1] if has_loaded else []
            steps.once("base", partial(write_document, checkpoints.blobs, base_key, base))
        extents = steps.once("states", store_pieces)
        self._indexes = {extent.checksum: indexes[extent.block] for extent in extents if extent.kind == "image"}
        self._shared = Steps()  # if a later save has nothing to build on, the store may have lost these files too
        return extents

    def _index(self, reader: CheckpointReader, extent: Extent) -> list[ImageIndex]:
        with suppress(DamagedError):  # the rank is then stored whole
            if extent.kind == "image":
                return [self._indexes.get(extent.checksum) or decode_index(reader.piece(extent))]
        return []

    def _read_streams(self, reader: CheckpointReader, indexes: Iterable[ImageIndex]) -> list[_Stream]:
        """Those that the images use, but for any whose hashes are lost. Nothing builds on streams of format 1."""

        def read(span: Span, layout: Layout) -> _Stream | None:
            with suppress(DamagedError):
                return self._streams.get(span.key) or _Stream(span, layout, read_hashes(reader.chunks, span, layout))
            return None

        layouts = {
            span: layout for index in indexes for span, layout in zip(index.streams, index.layouts, strict=False)
        }
        return list(filter(None, starmap(read, layouts.items())))

    def _store_pieces(
        self,
        checkpoints: CheckpointStore,
        blobs: Blobs,
        iteration: int,
        ranks: Mapping[int, SavedRank],
        indexes: Mapping[int, ImageIndex],
    ) -> list[Extent]:
        pieces = [Piece("image", block, memoryview(index.encode())) for block, index in indexes.items()]
        extents = []
        for block, rank in ranks.items():
            if rank.state is None:
                continue
            parts: list[Buffer] = [
                part if isinstance(part, bytes) else rank.image.pages[part[0] :][: part[1]] for part in rank.state
            ]
            if sum(map(len, parts)) <= CHUNK_BYTES:
                pieces.append(Piece("state", block, memoryview(b"".join(parts))))
            else:  # joining the parts would take as much memory again
                span = put_if_room(blobs, checkpoints.new_key("state", iteration, self._attempt), parts)
                extents.append(Extent("state", block, span.key, 0, span.length, values.checksum(parts), span))
        for extent in checkpoints.store(iteration, self._attempt, pieces):
            spans = indexes[extent.block].spans if extent.kind == "image" else []
            own = {(span.key, span.stream_bytes) for span in spans if not span.key.startswith(PACKS)}
            extents.append(structs.replace(extent, streams=tuple(own)))
        return extents


def _await_base(blobs: Blobs, key: str, place: int) -> list[ImageIndex]:
    """`place` is about how many of the job's workers come before this one.

    Later ones ask less often and give up later. Otherwise a wide job's questions would hold up the base, and then each
    worker would send its own libraries to a store that was too slow for one set.
    """
    began, patience_s = time.monotonic(), BASE_WAIT_S * min(max(place, 1), _MOST_BASE_WAITS)
    while (waited_s := time.monotonic() - began) < patience_s:
        with suppress(DamagedError):
            if holds(blobs, key):  # which takes a third of the requests of a read that fails
                return read_document(blobs, key, list[ImageIndex])
        time.sleep(min((0.02 + waited_s / 8) * max(place, 1), _LONGEST_GAP_S))
    return []


def _files_of(indexes: Iterable[ImageIndex]) -> dict[str, Span]:
    return {file.sha256: span for index in indexes for file, span in index.files}


def _state_ranges(rank: SavedRank) -> Iterator[tuple[int, int, int]]:
    """The whole pages that the block's state covers, as in `ImageIndex.from_state`."""
    position = 0
    for part in rank.state or ():
        if isinstance(part, bytes):
            position += len(part)
            continue
        offset, length = part
        start, end = offset + -offset % PAGE_BYTES, offset + length - (offset + length) % PAGE_BYTES
        if start < end:
            yield start, position + start - offset, end - start
        position += length


def _hashes(rank: SavedRank) -> bytes:
    """Of each page, end to end. A page that the state covers counts as zeros."""
    pages, skipped = rank.image.pages, np.zeros(len(rank.image.pages) // PAGE_BYTES, bool)
    assert len(pages) % PAGE_BYTES == 0
    for start, _, length in _state_ranges(rank):
        skipped[start // PAGE_BYTES : (start + length) // PAGE_BYTES] = True
    hashes = np.full(len(skipped), _ZEROS, HASH)
    hashes[~skipped] = rank.image.hashes(np.flatnonzero(~skipped))
    return hashes.tobytes()


def first_equal(hashes: NDArray[np.void]) -> NDArray[np.intp]:
    """For each row, the first with the same hash.

    Sorting is by half of the hash, which is far quicker. A row whose other half then differs is equal only to itself.
    """
    low, high = np.ascontiguousarray(hashes).view(np.uint64).reshape(-1, 2).T
    order = np.argsort(low)
    starts = np.flatnonzero(np.r_[True, np.diff(low[order]) != 0])
    firsts = np.empty_like(order)
    firsts[order] = np.repeat(np.minimum.reduceat(order, starts), np.diff(starts, append=len(order)))
    return np.where(high[firsts] == high, firsts, np.arange(len(hashes)))


def _store_pages(
    blobs: Blobs, new_key: Callable[[], str], ranks: Sequence[SavedRank], streams: Sequence[_Stream]
) -> tuple[list[_Rows], list[_Stream]]:
    """Stores the pages that these streams lack. Returns each rank's rows, and the streams that those number."""
    own = np.frombuffer(b"".join(map(_hashes, ranks)), HASH)
    counts = [1, *(len(stream.hashes) for stream in streams), len(own)]
    rows = np.zeros(sum(counts), _ROW)
    rows["stream"] = np.repeat([NOT_STORED, *range(len(streams) + 1)], counts)
    rows["page"] = np.concatenate([np.arange(count) for count in counts])
    hashes = np.concatenate([np.frombuffer(_ZEROS, HASH), *(stream.hashes for stream in streams), own])
    # A page's source is the one row that says where all the pages with its contents are stored.
    sources = first_equal(hashes)[len(rows) - len(own) :]
    np.minimum.at(first_users := np.full(len(rows), len(own)), sources, np.arange(len(own)))
    first_users = first_users[wanted := np.flatnonzero(first_users < len(own))]
    used = np.bincount(rows["stream"][wanted[wanted > 0]], minlength=len(streams) + 1).tolist()
    kept = worth_keeping([stream.span for stream in streams], used[:-1], sum(used))
    new = np.sort(first_users[~np.isin(rows["stream"][wanted], [NOT_STORED, *kept])])
    memory, written = _Memory(ranks), list(streams)
    packs_well = np.concatenate([would_pack_well(pages, slots) for pages, slots in memory.by_rank(new)])
    for number, group in enumerate(group_pages(packs_well, is_old=rows["stream"][sources[new]] < len(streams))):
        if len(slots := new[group]):
            rows["stream"][sources[slots]], rows["page"][sources[slots]] = len(written), np.arange(len(slots))
            frames = (memory.gathered(slots[at : at + FRAME_PAGES]) for at in range(0, len(slots), FRAME_PAGES))
            written.append(_Stream(*write_stream(blobs, new_key(), frames, own[slots], packs=not number), own[slots]))
    return np.split(rows.take(sources), memory.ends[:-1]), written


class _Memory:
    """The pages of a worker's ranks, numbered end to end."""

    def __init__(self, ranks: Sequence[SavedRank]) -> None:
        self._pages = [rank.image.pages for rank in ranks]
        self.ends = list(accumulate(len(pages) // PAGE_BYTES for pages in self._pages))

    def by_rank(self, numbers: Numbers) -> Iterator[tuple[memoryview, Numbers]]:
        for pages, start, end in zip(self._pages, [0, *self.ends], self.ends, strict=False):
            yield pages, numbers[(start <= numbers) & (numbers < end)] - start

    def gathered(self, numbers: Numbers) -> list[memoryview]:
        return [part for pages, slots in self.by_rank(numbers) if len(slots) for part in _gathered(pages, slots)]


def _renumbered(rows: _Rows, numbers: Sequence[int]) -> _Rows:
    """A copy in which stream i has become `numbers[i]`."""
    rows = rows.copy()
    rows["stream"] = np.array([*numbers, NOT_STORED])[rows["stream"]]  # as an index, NOT_STORED is the last item
    return rows


def runs_of(numbers: NDArray[np.integer]) -> Iterable[tuple[int, int]]:
    """The start and the end of each run of consecutive numbers."""
    if not len(numbers):
        return []
    gaps = np.flatnonzero(np.diff(numbers) != 1)
    return zip(numbers[np.r_[0, gaps + 1]].tolist(), (numbers[np.r_[gaps, -1]] + 1).tolist(), strict=True)


def _gathered(pages: memoryview, slots: Numbers) -> list[memoryview]:
    """These pages, end to end. Copying them is quicker than storing many short runs, if it takes little memory."""
    if len(slots) * PAGE_BYTES <= CHUNK_BYTES // 2:
        return [as_pages(pages).take(slots, axis=0).ravel().data]
    return [pages[first * PAGE_BYTES : end * PAGE_BYTES] for first, end in runs_of(slots)]


def _index_of(rank: SavedRank, rows: _Rows, streams: Sequence[_Stream], files: Mapping[str, Span]) -> ImageIndex:
    used = np.isin(np.arange(len(streams)), rows["stream"])
    rows = _renumbered(rows, (np.cumsum(used) - 1).tolist())
    rows["page"] = np.diff(rows["page"], prepend=np.uint32(0))  # most pages follow one another
    return ImageIndex(
        FORMAT,
        pack(rank.image.head),
        rank.record,
        [stream.span for stream in compress(streams, used)],
        pack(rows.tobytes()),
        [(file, files[file.sha256]) for file in rank.image.files],
        list(_state_ranges(rank)),
        [stream.layout for stream in compress(streams, used)],
    )


def _unpacked(index: ImageIndex) -> tuple[bytes, _Rows, list[Layout]]:
    """The image's head, its rows and the layouts of its streams."""
    if index.format == 1:
        return index.head, np.frombuffer(index.table, _ROW_OF_FORMAT_1), [Layout(0, [])] * len(index.streams)
    rows = np.frombuffer(unpack(index.table), _ROW).copy()
    rows["page"] = rows["page"].cumsum(dtype=np.uint32)
    return unpack(index.head), rows, index.layouts


class StoredImage:
    """One block's image in a checkpoint. Calls block, and raise `DamagedError` unless every byte is right."""

    def __init__(self, reader: CheckpointReader, extents: Iterable[Extent], block: int) -> None:
        self._reader, self._extents = reader, {extent.kind: extent for extent in extents if extent.block == block}
        self._index = decode_index(reader.piece(self._extents["image"]))
        self._head, self._rows, layouts = _unpacked(self._index)
        self._layouts, self.record = dict(zip(self._index.streams, layouts, strict=True)), self._index.record

    def read(self) -> Image:
        """The paths of its files are those of the host that saved it. `copy_file` gives any that this host lacks."""
        return self.read_together([self])[0]

    @staticmethod
    def read_together(images: Sequence["StoredImage"], shared: Path | None = None) -> list[Image]:
        """Images of one checkpoint. What several of them need is fetched once.

        An image's first stream is the job's base. Workers that name the same `shared` folder fetch that once in all.
        """
        bases = {one for image in images for one in image._index.streams[:1]}

        def read_part(stream: Span, part: Span) -> memoryview:
            chunks = images[0]._reader.chunks
            if shared and stream in bases and stream.length <= shared_chunks.MOST_BYTES:
                return shared_chunks.read_shared(chunks, shared, stream, part)
            return chunks.read(part)

        def read(stream: Span, group: Sequence[_Need]) -> tuple[int, NDArray[np.uint8]]:
            first, last = int(min(need.places[0] for need in group)), int(max(need.places[-1] for need in group))
            return first, read_pages(partial(read_part, stream), stream, layouts[stream], first, last + 1)

        flats = [fresh_bytes(len(image._rows) * PAGE_BYTES) for image in images]
        layouts = {one: layout for image in images for one, layout in image._layouts.items()}
        needs = defaultdict[tuple[Span, int], list[_Need]](list)  # by stream and frame
        for image, flat in zip(images, flats, strict=True):
            for number, stream in enumerate(image._index.streams):
                for frame, slots in _by_frame(image._rows, number):
                    needs[stream, frame].append(_Need(flat, slots, image._rows["page"][slots]))
        contents = in_background(partial(read, stream, group) for (stream, _), group in needs.items())
        for group, (first, pages) in zip(needs.values(), contents, strict=True):
            for flat, slots, places in group:
                as_pages(flat)[slots] = pages[places - first]
            del pages
        whole = [image._complete(flat) for image, flat in zip(images, flats, strict=True)]
        return_free_heap()
        return whole

    def _complete(self, flat: memoryview) -> Image:
        if self._index.from_state:
            self._put_back_state(flat)
        return Image(self._head, flat, [file for file, _ in self._index.files], KnownHashes(len(self._rows)))

    def _put_back_state(self, pages: memoryview) -> None:
        read = self._reader.ranges_of(self._extents["state"])
        parts = [
            (start + done, position + done, min(CHUNK_BYTES, length - done))
            for start, position, length in self._index.from_state
            for done in range(0, length, CHUNK_BYTES)
        ]
        contents = in_background(partial(read, position, length) for _, position, length in parts)
        for (start, _, length), data in zip(parts, contents, strict=True):
            pages[start : start + length] = data

    def copy_file(self, sha256: str, destination: Path) -> None:
        """Writes out a file that the image maps. After an error the destination may hold a part of it."""
        with destination.open("wb") as file:
            file.writelines(self._reader.chunks.stream(_files_of([self._index])[sha256]))


class _Need(NamedTuple):
    """The pages that one image takes from one frame of a stream."""

    flat: memoryview
    slots: Numbers  # in the image
    places: Numbers  # in the stream, in rising order


def _by_frame(rows: _Rows, stream: int) -> Iterator[tuple[int, Numbers]]:
    """Each frame of the stream that an image uses, with the slots of the pages that it holds."""
    slots = np.flatnonzero(rows["stream"] == stream)
    slots = slots[np.argsort(rows["page"][slots], kind="stable")]
    frames, firsts = np.unique(rows["page"][slots] // FRAME_PAGES, return_index=True)
    return zip(frames.tolist(), np.split(slots, firsts[1:]), strict=True)
