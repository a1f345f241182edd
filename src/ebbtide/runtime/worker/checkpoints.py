"""Stores a worker's part of a checkpoint, and fetches it. Calls block, and may be repeated after a `BlobsError`."""

import time
from collections import defaultdict
from collections.abc import Callable, Collection
from functools import reduce
from pathlib import Path

import msgspec

from ebbtide.arithmetic.libraries import OPTIONAL, unused_by_both
from ebbtide.job import values
from ebbtide.launcher.interface import RankCopy, Restore
from ebbtide.protocol import peer
from ebbtide.runtime.actions import FetchRanks, StorePart
from ebbtide.store.checkpoint import CheckpointReader, CheckpointStore, Extent, Piece
from ebbtide.store.chunks import ChunkReader
from ebbtide.store.images import ImageWriter, SavedRank, StoredImage
from ebbtide.store.trees import ELSEWHERE, SavedTree

Retry = Callable[[Callable[[], None]], None]


class PartWriter:
    """Stores one worker's parts, checkpoint after checkpoint."""

    def __init__(self, attempt: int) -> None:
        self._attempt, self._images = attempt, ImageWriter(attempt)

    def store(self, checkpoints: CheckpointStore, part: StorePart) -> peer.Part:
        """Returns the message for the coordinator. Small pieces go in it, and are stored with other workers'."""
        began, extents, pieces = time.thread_time(), [], list(part.pieces)
        began_at = time.monotonic()
        whole = {copy.rank: copy.saved for copy in part.copies if copy.saved}
        if whole:
            extents = self._images.store(checkpoints, part.iteration, whole, part.order.previous, makes_base=0 in whole)
        for copy in part.copies:
            pieces += [] if copy.state is None else [Piece("state", copy.rank, copy.state)]
            pieces += [] if copy.variables is None else [Piece("variables", copy.rank, copy.variables)]
        if sum(piece.data.nbytes for piece in pieces) > part.order.inline_bytes:
            extents, pieces = extents + checkpoints.store(part.iteration, self._attempt, pieces), []
        cpu_s, files_began = part.copy_s + time.thread_time() - began, time.monotonic()
        if whole and not part.order.previous:  # a job's first images bring its libraries, which no later ones repeat
            cpu_s, files_began = 0.0, began_at
        trees = []
        for boundary in part.files:
            trees = boundary.store(checkpoints)
        files_s = time.monotonic() - files_began
        digests = []
        if part.printed is not None:
            digests = [f"output {rank} {checksum}" for rank, checksum in part.printed.items()]
            digests += [f"tree {one.rank} {_digest(one, checkpoints.chunks)}" for one in trees if one.rank != ELSEWHERE]
        share = _state_share(whole.values())
        unused = reduce(unused_by_both, (copy.unused_libraries for copy in part.copies), tuple(OPTIONAL))
        return peer.Part(part.iteration, extents, pieces, cpu_s, unused, files_s, trees, digests, share)


def _state_share(ranks: Collection[SavedRank]) -> float:
    whole_bytes = sum(len(rank.image.pages) for rank in ranks)
    return min(sum(rank.state_bytes for rank in ranks) / whole_bytes, 1.0) if whole_bytes else 1.0


def _digest(tree: SavedTree, reader: ChunkReader) -> str:
    """Of the names and contents, and not of the times or of where the contents are stored."""
    entries = sorted((one.path, one.mode, one.target, one.checksums) for one in tree.results(reader))
    return values.checksum([msgspec.msgpack.encode(entries)])


def fetch(reader: CheckpointReader, wanted: FetchRanks, retry: Retry) -> tuple[Restore, dict[int, memoryview]]:
    """Also returns how far each rank had printed.

    `retry` repeats a later read until the store answers: that of a mapped file which this machine lacks.
    """
    go, by_rank = wanted.go, defaultdict[int, list[Extent]](list)
    assert go.restore is not None
    for extent in go.restore:
        by_rank[extent.block].append(extent)
    kinds = ("position",) if wanted.uses_images else ("position", "state", "variables", "constant")
    pieces = go.pieces or reader.read([extent for extent in go.restore if extent.kind in kinds])
    data = {(piece.kind, piece.block): piece.data for piece in pieces}
    copies = [
        _read_whole(StoredImage(reader, by_rank[rank], rank), rank, retry)
        if wanted.uses_images
        else RankCopy(rank, None, data["state", rank], data.get(("variables", rank)), data.get(("constant", rank)))
        for rank in wanted.ranks
    ]
    positions = {rank: piece for (kind, rank), piece in data.items() if kind == "position" and not go.new_constants}
    return Restore(copies, go.trees, go.new_constants, go.shares_files), positions


def _read_whole(stored: StoredImage, rank: int, retry: Retry) -> RankCopy:
    def copy_file(sha256: str, destination: Path) -> None:
        retry(lambda: stored.copy_file(sha256, destination))

    return RankCopy(rank, SavedRank(stored.read(), record=stored.record), copy_file=copy_file)
