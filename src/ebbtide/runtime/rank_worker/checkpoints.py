"""Stores a worker's part of a checkpoint, and fetches it. Calls block, and may be repeated after a `BlobsError`."""

import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from ebbtide.launcher.interface import RankCopy, Restore
from ebbtide.protocol import peer
from ebbtide.runtime.actions import FetchRanks, StorePart
from ebbtide.store.checkpoint import CheckpointReader, CheckpointStore, Extent, Piece
from ebbtide.store.images import ImageWriter, SavedRank, StoredImage

Retry = Callable[[Callable[[], None]], None]


class PartWriter:
    """Stores one worker's parts, checkpoint after checkpoint."""

    def __init__(self, attempt: int) -> None:
        self._attempt, self._images = attempt, ImageWriter(attempt)

    def store(self, checkpoints: CheckpointStore, part: StorePart) -> peer.Part:
        """Returns the message for the coordinator. Small pieces go in it, and are stored with other workers'."""
        began, extents, pieces = time.thread_time(), [], list(part.pieces)
        whole = {copy.rank: copy.saved for copy in part.copies if copy.saved}
        if whole:
            extents = self._images.store(checkpoints, part.iteration, whole, part.order.previous, makes_base=0 in whole)
        for copy in part.copies:
            pieces += [] if copy.state is None else [Piece("state", copy.rank, copy.state)]
            pieces += [] if copy.variables is None else [Piece("variables", copy.rank, copy.variables)]
        if sum(piece.data.nbytes for piece in pieces) > part.order.inline_bytes:
            extents, pieces = extents + checkpoints.store(part.iteration, self._attempt, pieces), []
        cpu_s, files_began = part.copy_s + time.thread_time() - began, time.monotonic()
        trees = []
        for boundary in part.files:
            trees = boundary.store(checkpoints)
        files_s = time.monotonic() - files_began
        return peer.Part(part.iteration, extents, pieces, cpu_s, files_s=files_s, trees=trees)


def fetch(reader: CheckpointReader, wanted: FetchRanks, retry: Retry) -> Restore:
    """`retry` repeats a later read until the store answers: that of a mapped file which this machine lacks."""
    go, by_rank = wanted.go, defaultdict[int, list[Extent]](list)
    assert go.restore is not None
    for extent in go.restore:
        by_rank[extent.block].append(extent)
    if wanted.uses_images:
        return Restore(
            [_read_whole(StoredImage(reader, by_rank[rank], rank), rank, retry) for rank in wanted.ranks],
            go.trees,
            shares_files=go.shares_files,
        )
    pieces = go.pieces or reader.read([extent for extent in go.restore if extent.kind != "image"])
    data = {(piece.kind, piece.block): piece.data for piece in pieces}
    copies = [
        RankCopy(
            rank,
            state=data["state", rank],
            variables=data.get(("variables", rank)),
            constant=data.get(("constant", rank)),
        )
        for rank in wanted.ranks
    ]
    return Restore(copies, go.trees, is_inherited=go.new_constants, shares_files=go.shares_files)


def _read_whole(stored: StoredImage, rank: int, retry: Retry) -> RankCopy:
    def copy_file(sha256: str, destination: Path) -> None:
        retry(lambda: stored.copy_file(sha256, destination))

    return RankCopy(rank, SavedRank(stored.read(), record=stored.record), copy_file=copy_file)
