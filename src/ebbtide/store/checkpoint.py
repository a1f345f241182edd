"""Writes and deletes a job's checkpoints in the checkpoint store. `manifest` has their format.

jobs/<id>/state/<iteration>-<attempt>-<nonce>  blocks' states, variables or images, or the result, or a manifest
jobs/<id>/constant/...                         constant data: written once, and named by every later manifest
jobs/<id>/output/...                           emitted and printed output, and the indexes that list them
jobs/<id>/written/...                          streams that checkpoints share: see `trees.py` and `images.py`
"""

import math
import re
import secrets
import zlib
from collections.abc import Sequence
from contextlib import suppress
from itertools import groupby

import msgspec
from msgspec import Struct

from ebbtide.arithmetic.libraries import unused_by_both
from ebbtide.job import values
from ebbtide.job.spec import CheckpointRef
from ebbtide.store.blobs import Blobs, StoreFullError
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import CHUNK_BYTES, Span, put_if_room
from ebbtide.store.manifest import (
    FIRST_WITH_IMAGES,
    FORMAT,
    Extent,
    KeptRank,
    Kind,
    Manifest,
    OutputIndex,
    Piece,
    Shelf,
    name_of,
)
from ebbtide.store.redundancy import (
    DamagedError,
    put_twice,
    undoing_writes,
)
from ebbtide.store.trees import SavedTree

SPARE_LINKS = 3  # this many consecutive output indexes can be lost without breaking the chain
SHELF_EXTENTS = 32  # once a manifest has this many on its shelves of one height, an index takes their place
_NAME = re.compile(r"\d+-\d+-.+")  # as `_new_name` makes them

_FOLDERS: dict[Kind, str] = {
    "state": "state",
    "variables": "state",
    "image": "state",
    "result": "state",
    "constant": "constant",
    "output": "output",
    "printed": "output",
    "position": "state",  # how far a rank has printed
}
_WRITTEN = "written"


class Draft(Struct, frozen=True):
    """A checkpoint that is ready to commit: the extents that workers have stored, and the pieces still to store."""

    iteration: int
    term: int
    pieces: list[Piece]
    extents: list[Extent]
    base: Manifest | None  # the previous checkpoint, whose constant data and output this one carries forward
    gauge: bytes
    final: bool
    stopped: bool = False  # every block has voted to stop, and only the result is still to be computed
    unused_libraries: tuple[str, ...] = ()  # by the workers of this attempt
    trees: list[SavedTree] = []
    program_digest: str = ""
    kept: list[KeptRank] = []
    mapped: dict[str, Span] = {}


class CheckpointStore(CheckpointReader):
    """One job's part of the checkpoint store. `folder`, which ends in a slash, confines it to a subfolder."""

    def __init__(self, blobs: Blobs, job: str, folder: str = "") -> None:
        super().__init__(blobs)
        self.blobs, self.job = blobs, job
        self._root = f"jobs/{job}/{folder}"

    def new_key(self, kind: Kind, iteration: int, attempt: int) -> str:
        return _new_key(self._root, kind, iteration, attempt)

    def store(self, iteration: int, attempt: int, pieces: Sequence[Piece]) -> list[Extent]:
        """Writes one object for each kind of piece, but puts states and variables together."""
        with undoing_writes(self.blobs, on=StoreFullError) as blobs:
            return self._put_pieces(blobs, iteration, attempt, pieces)

    def commit(self, draft: Draft) -> tuple[CheckpointRef, Manifest]:
        """Stores the rest of a checkpoint, the manifest last. It counts as saved once the controller records it."""
        with undoing_writes(self.blobs, on=StoreFullError) as blobs:
            stored = [*draft.extents, *self._put_pieces(blobs, draft.iteration, draft.term, draft.pieces)]
            extents = [extent for extent in stored if extent.kind not in ("output", "printed")]
            output, spares = (draft.base.output, draft.base.spares) if draft.base else (None, [])
            unused = draft.unused_libraries
            if draft.base:
                unused = unused_by_both(unused, draft.base.unused_libraries)
                extents += [extent for extent in draft.base.extents if extent.kind == "constant"]
            if emitted := [extent for extent in stored if extent.kind == "output"]:
                index = OutputIndex(emitted, output, spares)
                spares = [output, *spares][:SPARE_LINKS] if output else []
                # What the job's `result` wrote counts as the output of one more iteration.
                output = self._put_index(blobs, draft.iteration + draft.final, draft.term, "output", index)
            contents = extents, output, draft.gauge, spares, unused
            manifest = Manifest(FORMAT, draft.iteration, draft.term, *contents)
            earlier = draft.base.trees if draft.final and draft.base and draft.base.states else None
            shelves = self._shelve(blobs, draft, [extent for extent in stored if extent.kind == "printed"])
            manifest = msgspec.structs.replace(
                manifest,
                trees=draft.trees,
                trees_before_result=earlier,
                printed=shelves,
                program_digest=draft.program_digest,
                kept=draft.kept,
                mapped=draft.mapped,
            )
            where = self._put_index(blobs, draft.iteration, draft.term, "state", manifest)
        facts = draft.final, draft.stopped, False, manifest.size_bytes, unused
        return CheckpointRef(draft.iteration, draft.term, where.key, where.checksum, *facts), manifest

    def obsolete(self, keep_from: int) -> list[str]:
        """The keys of the states and manifests of iterations before `keep_from`, whether or not they were committed."""
        return [key for key in self._keys("state") if name_of(key)[0] < keep_from]

    def left_by_images(self, readable: Sequence[CheckpointRef]) -> list[str]:
        """The keys that only ranks' images need, for a job that can never run again.

        `readable` are all its checkpoints. If one cannot be read, nothing shows what that one needs, so all stays.
        """
        needed = {ref.key for ref in readable}
        for ref in readable:
            try:
                manifest = self.manifest(ref).without_images
            except (DamagedError, ValueError, zlib.error):
                return []
            if manifest.format < FIRST_WITH_IMAGES:  # it may have files that it does not list
                return []
            needed |= manifest.streams | {extent.key for extent in manifest.extents}
        keys = *self._keys("state"), *self._keys_in(_WRITTEN)
        return [key for key in keys if needed.isdisjoint((key, key.rpartition(".")[0]))]

    def sweep(self, keep_from: int, attempt: int, held: Sequence[CheckpointRef] = ()) -> None:
        """Spares later attempts' keys. The sweeper may have been paused, and the job may have gone back since."""
        spared, keys = {ref.iteration for ref in held}, self.obsolete(keep_from)
        self._delete([key for key in keys if name_of(key)[0] not in spared and name_of(key)[1] <= attempt])

    def new_files_key(self, iteration: int, attempt: int) -> str:
        return f"{self._root}{_WRITTEN}/{_new_name(iteration, attempt)}"

    def base_key(self, iteration: int, attempt: int) -> str:
        """Where the workers of one checkpoint find the image that theirs build on."""
        return f"{self._root}{_FOLDERS['image']}/{iteration:012d}-{attempt}-base"

    def sweep_files(self, oldest: Manifest, own_only: bool = False, held: Sequence[CheckpointRef] = ()) -> None:
        self._delete(self.replaced_streams(oldest, own_only, held))

    def replaced_streams(self, oldest: Manifest, own_only: bool, held: Sequence[CheckpointRef]) -> list[str]:
        """The keys of earlier streams that the oldest kept checkpoint does not list. No later one lists them.

        With `own_only` it spares those of earlier attempts, which a checkpoint that was given up may list.
        """
        if oldest.format < FIRST_WITH_IMAGES:  # it may have files that it does not list
            return []
        listed, keys = oldest.streams, self._keys_in(_WRITTEN)
        for ref in held:
            with suppress(DamagedError):  # it was deleted before it was held
                listed |= self.manifest(ref).streams
        attempts = range(oldest.term if own_only else 0, oldest.term + 1)
        earlier = [key for key in keys if name_of(key)[0] < oldest.iteration and name_of(key)[1] in attempts]
        return [key for key in earlier if key.rpartition(".")[0] not in listed]

    def discard(self, iteration: int, attempt: int) -> None:
        """Deletes the states and manifests of one checkpoint. Its constant data and output stay."""
        self._delete([key for key in self._keys("state") if name_of(key) == (iteration, attempt)])

    def discard_files(self, ref: CheckpointRef, before: CheckpointRef, after: CheckpointRef) -> None:
        """Deletes the streams that a checkpoint lists, and that the kept ones on either side cannot."""
        unlisted = self.manifest(ref).streams - self.manifest(after).streams
        keys = (key for key in (self._keys_in(_WRITTEN) if unlisted else ()) if name_of(key)[0] > before.iteration)
        self._delete([key for key in keys if key.rpartition(".")[0] in unlisted])

    def discard_rolled_back(self, attempt: int, restored: CheckpointRef | None) -> None:
        """Deletes what attempts before `attempt` stored after `restored`, the checkpoint that it began from.

        No later manifest can refer to those objects.
        """
        kept = restored.iteration + restored.final if restored else -1
        keys = [*self._keys("state"), *self._keys("output"), *([] if restored else self._keys("constant"))]
        keys += self._keys_in(_WRITTEN)
        self._delete([key for key in keys if name_of(key)[0] > kept and name_of(key)[1] < attempt])

    def erase(self) -> None:
        self.blobs.delete(self.blobs.keys(self._root))

    def _keys(self, kind: Kind) -> list[str]:
        return self._keys_in(_FOLDERS[kind])

    def _keys_in(self, folder: str) -> list[str]:
        """Passes over whatever another program has left there."""
        keys = self.blobs.keys(f"{self._root}{folder}/")
        return [key for key in keys if _NAME.fullmatch(key.rpartition("/")[2])]

    def _delete(self, keys: list[str]) -> None:
        if keys:
            self.blobs.delete(keys)

    def _put_pieces(self, blobs: Blobs, iteration: int, attempt: int, pieces: Sequence[Piece]) -> list[Extent]:
        ordered = sorted(pieces, key=lambda piece: (piece.kind, piece.block))
        extents = []
        for _, group in groupby(ordered, key=lambda piece: piece.kind.replace("variables", "state")):
            extents += self._put_object(blobs, iteration, attempt, list(group), CHUNK_BYTES)
        return extents

    def _shelve(self, blobs: Blobs, draft: Draft, printed: list[Extent]) -> list[Shelf]:
        """The shelves of the previous checkpoint, with this one's pieces added."""
        shelves = (draft.base.printed if draft.base else []) + ([Shelf(0, printed)] if printed else [])
        while shelves:
            lowest = [shelf for shelf in shelves if shelf.height == shelves[-1].height]
            if sum(len(shelf.extents) for shelf in lowest) < SHELF_EXTENTS:
                break
            index = self._put_index(blobs, draft.iteration + draft.final, draft.term, "printed", lowest)
            shelves[-len(lowest) :] = [Shelf(lowest[0].height + 1, [index])]
        return shelves

    def _put_index(self, blobs: Blobs, iteration: int, attempt: int, kind: Kind, index: object) -> Extent:
        data = zlib.compress(msgspec.msgpack.encode(index), 1)
        return self._put_object(blobs, iteration, attempt, [Piece(kind, 0, memoryview(data))], math.inf)[0]

    def _put_object(
        self, blobs: Blobs, iteration: int, attempt: int, pieces: list[Piece], most_bytes: float
    ) -> list[Extent]:
        """Pieces that take more than `most_bytes` together are stored in chunks."""
        key, end, extents, parts = self.new_key(pieces[0].kind, iteration, attempt), 0, [], []
        variables_at: dict[str, int] = {}  # by checksum: blocks often have equal variables, and those are stored once
        for piece in pieces:
            length, checksum = piece.data.nbytes, values.checksum([piece.data])
            offset = variables_at.setdefault(checksum, end) if piece.kind == "variables" else end
            extents.append(Extent(piece.kind, piece.block, key, offset, length, checksum))
            if offset == end:
                parts.append(piece.data)
                end += length
        if end <= most_bytes:
            put_twice(blobs, key, parts)
            return extents
        span = put_if_room(blobs, key, parts)
        return [msgspec.structs.replace(extent, span=span.part(extent.offset, extent.length)) for extent in extents]


def output_key(job: str, iteration: int, attempt: int) -> str:
    """A key for output that is stored before the checkpoint that will list it, which is of `iteration` or later."""
    return _new_key(f"jobs/{job}/", "output", iteration, attempt)


def _new_key(root: str, kind: Kind, iteration: int, attempt: int) -> str:
    return f"{root}{_FOLDERS[kind]}/{_new_name(iteration, attempt)}"


def _new_name(iteration: int, attempt: int) -> str:
    return f"{iteration:012d}-{attempt}-{secrets.token_hex(8)}"
