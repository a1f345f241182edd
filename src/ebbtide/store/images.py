"""Stores ranks' images, each page and each mapped file once, and reads them back. See journal/storing-images.md.

    jobs/<id>/written/<iteration>-<attempt>-<nonce>   a stream: one worker's new pages, or its new mapped files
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
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import compress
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
from ebbtide.store.image_index import FORMAT, NOT_STORED, PAGE_ROW, ImageIndex, decode_index
from ebbtide.store.manifest import Extent, Piece
from ebbtide.store.mapped_files import PACKS, store_for_all_jobs, store_for_one_job
from ebbtide.store.marks import holds
from ebbtide.store.redundancy import DamagedError, Steps, read_document, undoing_writes, write_document

# A stream stays in the store while any image uses one page of it. So a worker stores pages again, rather than keep
# more than this many earlier streams, or streams that are this many times as large as its images.
MOST_STREAMS, MOST_KEPT = 16, 2
EMPTY_PROGRAM_BYTES = 32 << 20  # with room for an interpreter
BASE_WAIT_S = 60.0  # a worker that has no base by then stores all its pages and files itself, which costs only space
_MOST_BASE_WAITS, _LONGEST_GAP_S = 10, 5.0

_ZEROS = xxhash.xxh3_128_digest(bytes(PAGE_BYTES))

_Rows = NDArray[np.void]  # of `PAGE_ROW`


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
        self._shared = Steps()

    def share_files(self, checkpoints: CheckpointStore, files: Mapping[str, MappedFile]) -> dict[str, Span]:
        """Stores them for all jobs, or reads through what another job has stored, but only once for each set."""
        share = partial(store_for_all_jobs, checkpoints.blobs, checkpoints.job, files.values())
        return self._shared.once("".join(sorted(files)), share)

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
            with undoing_writes(checkpoints.blobs, on=StoreFullError) as blobs:
                own = store_for_one_job(blobs, new_key(), [one for one in mapped.values() if one.sha256 not in files])
                tables, streams = _store_pages(blobs, new_key(), list(ranks.values()), known)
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
    hashes = np.full(len(skipped), _ZEROS, PAGE_ROW["hash"])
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
    blobs: Blobs, key: str, ranks: Sequence[SavedRank], known: Sequence[ImageIndex]
) -> tuple[list[_Rows], list[Span]]:
    """Stores the pages that the known images lack. Returns each rank's rows, and the streams that those number."""
    streams = list({span.key: span for index in known for span in index.streams}.values())
    numbers = {span.key: number for number, span in enumerate(streams)}
    earlier = [np.array([(_ZEROS, NOT_STORED, 0)], PAGE_ROW)]
    earlier += [_renumbered(index.rows, [numbers[span.key] for span in index.streams]) for index in known]
    hashes = np.frombuffer(b"".join(map(_hashes, ranks)), PAGE_ROW["hash"])
    own = np.zeros(len(hashes), PAGE_ROW)
    own["hash"], own["stream"] = hashes, len(streams)
    rows = np.concatenate([*earlier, own])
    # A page's source is the one row that says where all the pages with its contents are stored.
    sources = first_equal(rows["hash"])[len(rows) - len(own) :]
    np.minimum.at(first_users := np.full(len(rows), len(own)), sources, np.arange(len(own)))
    first_users = first_users[wanted := np.flatnonzero(first_users < len(own))]
    kept = _worth_keeping(streams, rows["stream"][wanted])
    new = np.sort(first_users[~np.isin(rows["stream"][wanted], [NOT_STORED, *kept])])
    rows["stream"][sources[new]], rows["page"][sources[new]] = len(streams), np.arange(len(new))
    tables, parts, start = [], [], 0
    for rank in ranks:
        end = start + len(rank.image.pages) // PAGE_BYTES
        parts += _gathered(rank.image.pages, new[(start <= new) & (new < end)] - start)
        tables.append(rows.take(sources[start:end]))
        start = end
    return tables, [*streams, put_if_room(blobs, key, parts)]


def _worth_keeping(streams: Sequence[Span], wanted: NDArray[np.integer]) -> list[int]:
    """The streams of which most is still wanted. `wanted` has the number of each wanted page's stream."""
    used = np.bincount(wanted[wanted != NOT_STORED], minlength=len(streams)).tolist()
    kept, room = list[int](), MOST_KEPT * sum(used) * PAGE_BYTES
    for number in sorted(range(len(streams)), key=lambda number: used[number] / streams[number].length, reverse=True):
        if streams[number].length <= room and len(kept) < MOST_STREAMS:
            kept.append(number)
            room -= streams[number].length
    return kept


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
        return [_as_pages(pages).take(slots, axis=0).ravel().data]
    return [pages[first * PAGE_BYTES : end * PAGE_BYTES] for first, end in runs_of(slots)]


def _index_of(rank: SavedRank, rows: _Rows, streams: Sequence[Span], files: Mapping[str, Span]) -> ImageIndex:
    used = np.isin(np.arange(len(streams)), rows["stream"])
    return ImageIndex(
        FORMAT,
        rank.image.head,
        rank.record,
        list(compress(streams, used)),
        _renumbered(rows, (np.cumsum(used) - 1).tolist()).tobytes(),
        [(file, files[file.sha256]) for file in rank.image.files],
        list(_state_ranges(rank)),
    )


class StoredImage:
    """One block's image in a checkpoint. Calls block, and raise `DamagedError` unless every byte is right."""

    def __init__(self, reader: CheckpointReader, extents: Iterable[Extent], block: int) -> None:
        self._reader, self._extents = reader, {extent.kind: extent for extent in extents if extent.block == block}
        self._index = decode_index(reader.piece(self._extents["image"]))
        self.record = self._index.record

    def read(self) -> Image:
        """The paths of its files are those of the host that saved it. `copy_file` gives any that this host lacks."""
        return self.read_together([self])[0]

    @staticmethod
    def read_together(images: Sequence["StoredImage"], shared: Path | None = None) -> list[Image]:
        """Images of one checkpoint. What several of them need is fetched once.

        An image's first stream is the job's base. Workers that name the same `shared` folder fetch that once in all.
        """
        bases = {one for image in images for one in image._index.streams[:1]}

        def read(stream: Span, part: Span) -> memoryview:
            chunks = images[0]._reader.chunks
            if shared and stream in bases and stream.length <= shared_chunks.MOST_BYTES:
                return shared_chunks.read_shared(chunks, shared, stream, part)
            return chunks.read(part)

        tables = [image._index.rows for image in images]
        flats = [fresh_bytes(len(rows) * PAGE_BYTES) for rows in tables]
        needs = defaultdict[tuple[Span, int], list[_Need]](list)  # by stream and chunk
        for image, rows, flat in zip(images, tables, flats, strict=True):
            for number, stream in enumerate(image._index.streams):
                for chunk, slots in _by_chunk(rows, number):
                    needs[stream, chunk].append(_Need(flat, slots, rows["page"][slots]))
        parts = [_covering(stream, group) for (stream, _), group in needs.items()]
        contents = in_background(partial(read, stream, part) for (stream, _), part in zip(needs, parts, strict=True))
        for part, group, data in zip(parts, needs.values(), contents, strict=True):
            for flat, slots, places in group:
                _as_pages(flat)[slots] = _as_pages(data)[places - part.offset // PAGE_BYTES]
            del data
        whole = [image._complete(flat) for image, flat in zip(images, flats, strict=True)]
        return_free_heap()
        return whole

    def _complete(self, flat: memoryview) -> Image:
        index, rows = self._index, self._index.rows
        if index.from_state:
            self._put_back_state(flat)
        (known := KnownHashes(len(rows))).halves.view(HASH)[:, 0] = rows["hash"]
        known.halves[rows["stream"] == NOT_STORED] = 0  # those that the state covers are not zeros
        return Image(index.head, flat, [file for file, _ in index.files], known)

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
    """The pages that one image takes from one chunk of a stream."""

    flat: memoryview
    slots: Numbers  # in the image
    places: Numbers  # in the stream, in rising order


def _by_chunk(rows: _Rows, stream: int) -> Iterator[tuple[int, Numbers]]:
    """Each chunk of the stream that an image uses, with the slots of the pages that it holds."""
    slots = np.flatnonzero(rows["stream"] == stream)
    slots = slots[np.argsort(rows["page"][slots], kind="stable")]
    chunks, firsts = np.unique(rows["page"][slots] // (CHUNK_BYTES // PAGE_BYTES), return_index=True)
    return zip(chunks.tolist(), np.split(slots, firsts[1:]), strict=True)


def _covering(stream: Span, needs: Sequence[_Need]) -> Span:
    first, last = int(min(need.places[0] for need in needs)), int(max(need.places[-1] for need in needs))
    return stream.part(first * PAGE_BYTES, (last + 1 - first) * PAGE_BYTES)


def _as_pages(data: memoryview) -> NDArray[np.uint8]:
    return np.frombuffer(data, np.uint8).reshape(-1, PAGE_BYTES)
