"""What a job's ranks have printed, in the checkpoint store.

Each worker adds one piece to a checkpoint, and the manifest's shelves list the pieces of all checkpoints so far. A job
that fails takes no further checkpoint, so each worker stores the rest by itself, and names it in a document:

    jobs/<id>/unsaved/<attempt>-<task>

A worker whose ranks print much *spools* it: it stores the records at once, and its piece only refers to them.
"""

import heapq
import re
import zlib
from collections.abc import Container, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import count, groupby

from msgspec import msgpack, structs

from ebbtide.job.printed import SPOOLED, Printout, in_order
from ebbtide.store.blobs import Blobs, Objects
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import ChunkReader, Span, as_reference, in_background, put_chunked, referenced
from ebbtide.store.manifest import Extent, Piece, Shelf
from ebbtide.store.redundancy import DamagedError, original, read_document, write_document

_UNSAVED = re.compile(r".*/(\d+)-\d+")


def as_pieces(printouts: list[Printout]) -> list[Piece]:
    return [Piece("printed", printouts[0].rank, memoryview(msgpack.encode(printouts)))] if printouts else []


def spool(objects: Objects, key: str, printouts: list[Printout]) -> list[Printout]:
    """Stores the records, and returns one for each rank to take their place."""
    by_rank = [list(own) for _, own in groupby(sorted(printouts, key=lambda one: one.rank), lambda one: one.rank)]
    parts = [msgpack.encode(own) for own in by_rank]
    span, offset, references = put_chunked(objects, key, parts), 0, []
    for (first, *_), part in zip(by_rank, parts, strict=True):
        data, offset = as_reference(span.part(offset, len(part))), offset + len(part)
        references.append(structs.replace(first, stream=SPOOLED, offset=0, data=data))
    return references


def spooled_spans(piece: memoryview) -> list[Span | None]:
    return [referenced(one.data) for one in msgpack.decode(piece, type=list[Printout]) if one.stream == SPOOLED]


def store_unsaved(blobs: Blobs, job: str, iteration: int, attempt: int, task: int, pieces: Sequence[Piece]) -> None:
    """Stores what one worker's ranks printed after their last checkpoint. `iteration` is the one under way."""
    if pieces:
        # Named as of a later checkpoint, so that the next attempt deletes the pieces with all else that it rolls back.
        extents = CheckpointStore(blobs, job).store(iteration + 1, attempt, pieces)
        write_document(blobs, f"jobs/{job}/unsaved/{attempt}-{task}", extents)


def find_unsaved(blobs: Blobs, job: str) -> list[Extent]:
    """What the workers of the last attempt to call `store_unsaved` have stored."""
    keys = {original(key) for key in blobs.keys(f"jobs/{job}/unsaved/")}
    attempts = {key: int(name[1]) for key in keys if (name := _UNSAVED.fullmatch(key))}
    last = max(attempts.values(), default=0)

    def read(key: str) -> list[Extent]:
        with suppress(DamagedError):  # the lines that were shown live remain, and mark the gap
            return read_document(blobs, key, list[Extent])
        return []

    found = in_background(partial(read, key) for key, attempt in attempts.items() if attempt == last)
    return [extent for extents in found for extent in extents]


def read_printed(
    reader: CheckpointReader, shelves: Sequence[Shelf], but: Container[Shelf] = ()
) -> Iterator[Printout | DamagedError]:
    """All that the shelves hold, in the order of printing, `but` for shelves that were read before.

    An error stands in the place of what is damaged beyond repair.
    """

    def load(extent: Extent) -> list[Printout] | DamagedError:
        try:
            return msgpack.decode(reader.piece(extent), type=list[Printout])
        except DamagedError as error:
            return error

    def load_all(extents: list[Extent] | DamagedError) -> list[list[Printout] | DamagedError]:
        return [extents] if isinstance(extents, DamagedError) else [load(extent) for extent in extents]

    for pieces in in_background(partial(load_all, extents) for extents in by_checkpoint(reader, shelves, but)):
        yield from (piece for piece in pieces if isinstance(piece, DamagedError))
        printouts = in_order(one for piece in pieces if isinstance(piece, list) for one in piece)
        yield from _with_spooled(reader.chunks, printouts)


def _with_spooled(reader: ChunkReader, printouts: list[Printout]) -> Iterator[Printout | DamagedError]:
    """Reads each spooled list only when its turn comes, since all of them may not fit in memory."""
    numbers = count()
    waiting = [(one.at, one.offset, next(numbers), one) for one in printouts]
    while waiting:
        if (printout := heapq.heappop(waiting)[-1]).stream != SPOOLED or not (span := referenced(printout.data)):
            yield printout
            continue
        try:
            for one in msgpack.decode(reader.read(span), type=list[Printout]):
                heapq.heappush(waiting, (one.at, one.offset, next(numbers), one))
        except DamagedError as error:
            yield error


def by_checkpoint(
    reader: CheckpointReader, shelves: Sequence[Shelf], but: Container[Shelf]
) -> Iterator[list[Extent] | DamagedError]:
    for shelf in shelves:
        if shelf in but:
            continue
        if not shelf.height:
            yield shelf.extents
            continue
        try:
            below = msgpack.decode(zlib.decompress(reader.piece(shelf.extents[0])), type=list[Shelf])
        except DamagedError as error:
            yield error
        else:
            yield from by_checkpoint(reader, below, but)
