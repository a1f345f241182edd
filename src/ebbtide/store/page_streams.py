"""The streams that hold ranks' pages: how one is laid out, and which earlier ones a checkpoint builds on.

A stream holds pages end to end, and then the hash of each. In a *packed* stream each frame of pages is compressed. That
is for pages of pointers and small integers, such as an interpreter's, which a worker's ranks change in nearly the same
way. Other pages are mostly floats, and would gain little. See journal/fewer-stored-bytes.md.
"""

from collections.abc import Callable, Iterable, Sequence

import numpy as np
import zstandard
from numpy.typing import NDArray

from ebbtide.snapshot.image import HASH, PAGE_BYTES, Numbers
from ebbtide.store.blobs import Blobs, Buffer
from ebbtide.store.chunks import CHUNK_BYTES, ChunkReader, Span, put_if_room
from ebbtide.store.image_index import Layout

FRAME_PAGES = CHUNK_BYTES // PAGE_BYTES  # a part of the stored format
MOST_PACKED_PAGES = 4096  # for each rank, which bounds the processor time
FEW_PAGES = 256  # are not worth a stream of their own

# A stream stays in the store while any image uses one page of it. So a worker stores pages again, rather than keep a
# stream for less than this share of its size, more than this many, or streams that are this many times its images.
LEAST_USED, MOST_STREAMS, MOST_KEPT = 1 / 4, 16, 2

_TOP_BYTES = slice(7, PAGE_BYTES, 33 * 8)  # of sixteen words, at a stride that no common structure has


def pack(data: Buffer) -> bytes:
    """The window spans a frame, and the table is large enough to find a page of one rank again in the next rank."""
    settings = zstandard.ZstdCompressionParameters.from_level(1, window_log=23, hash_log=17)
    return zstandard.ZstdCompressor(compression_params=settings).compress(data)


def unpack(data: Buffer) -> bytes:
    return zstandard.decompress(data)


def as_pages(data: Buffer) -> NDArray[np.uint8]:
    return np.frombuffer(data, np.uint8).reshape(-1, PAGE_BYTES)


def would_pack_well(pages: memoryview, slots: Numbers) -> NDArray[np.bool_]:
    """For each of these pages. A pointer or a small integer has a top byte of zero."""
    found: NDArray[np.bool_] = (as_pages(pages)[:, _TOP_BYTES][slots] == 0).sum(axis=1) >= 3
    return found & (found.cumsum() <= MOST_PACKED_PAGES)


def write_stream(
    blobs: Blobs, key: str, frames: Iterable[list[memoryview]], hashes: NDArray[np.void], packs: bool
) -> tuple[Span, Layout]:
    """Each frame is `FRAME_PAGES` pages in any number of parts. The last may be shorter."""
    packed = [pack(b"".join(frame)) for frame in frames] if packs else []
    parts: Sequence[Buffer] = packed if packs else [part for frame in frames for part in frame]
    return put_if_room(blobs, key, [*parts, hashes.tobytes()]), Layout(len(hashes), list(map(len, packed)))


def read_hashes(reader: ChunkReader, stream: Span, layout: Layout) -> NDArray[np.void]:
    return np.frombuffer(bytes(reader.read(stream, stream.length - layout.pages * HASH.itemsize)), HASH)


def read_pages(read: Callable[[Span], Buffer], stream: Span, layout: Layout, first: int, end: int) -> NDArray[np.uint8]:
    """The pages from `first` up to `end`, which lie in one frame. `read` is given a part of one chunk at a time."""
    if not layout.frames:
        return as_pages(read(stream.part(first * PAGE_BYTES, (end - first) * PAGE_BYTES)))
    number, skipped = divmod(first, FRAME_PAGES)
    frame = stream.part(sum(layout.frames[:number]), layout.frames[number])
    return as_pages(unpack(b"".join(map(read, frame.by_chunk()))))[skipped:][: end - first]


def worth_keeping(streams: Sequence[Span], used_pages: Sequence[int], live_pages: int) -> list[int]:
    """The numbers of those streams of which enough is still used, by images that have `live_pages` in all."""
    shares = [used * PAGE_BYTES / stream.length for stream, used in zip(streams, used_pages, strict=True)]
    kept, room = list[int](), MOST_KEPT * live_pages * PAGE_BYTES
    for number in sorted(range(len(streams)), key=shares.__getitem__, reverse=True):
        if shares[number] >= LEAST_USED and streams[number].length <= room and len(kept) < MOST_STREAMS:
            kept.append(number)
            room -= streams[number].length
    return kept


def group_pages(packs_well: NDArray[np.bool_], is_old: NDArray[np.bool_]) -> list[NDArray[np.bool_]]:
    """Divides the pages to store among a packed stream, and two plain ones.

    Pages that are stored again, only to free a stream, are likely to last. Among pages that change in every step, they
    would be stored again each time.
    """
    old, fresh = (group & (group.sum() >= FEW_PAGES) for group in (~packs_well & is_old, ~packs_well & ~is_old))
    if fresh.any() and (packs_well & ~is_old).sum() < FEW_PAGES:
        fresh = ~is_old
    return [~(old | fresh), old, fresh]
