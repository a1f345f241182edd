"""A job's checkpoints, as they lie in the checkpoint store (format 1).

    jobs/<id>/state/<iteration>-<term>-<nonce>     blocks' states and the result, end to end; also manifests
    jobs/<id>/constant/...                         constant data: written once, and named by every later manifest
    jobs/<id>/output/...                           emitted output, and the chain of indexes that publishes it

A manifest is indexed by block, so a job of any size can restore it. Nothing is read without checking its checksum,
which is kept by whatever points to it, and in the end by the controller's record.
"""

import secrets
import zlib
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import Literal

import msgspec
from msgspec import Struct

from ebbtide.job import values
from ebbtide.job.engine import Emitted
from ebbtide.protocol.jobs import CheckpointRef
from ebbtide.store.blobs import Blobs, Buffer, MissingBlobError

FORMAT = 1
READ_BYTES = 32 << 20  # neighbouring pieces are fetched together, up to about this much

Kind = Literal["state", "constant", "output", "result"]
_FOLDERS: dict[Kind, str] = {"state": "state", "result": "state", "constant": "constant", "output": "output"}


class DamagedError(Exception):
    """Something that a checkpoint names is missing, or fails its checksum."""


class Piece(Struct, frozen=True, array_like=True):
    """One block's state or constant data, the result, or a list of `Emitted`: copied, and not yet stored."""

    kind: Kind
    block: int
    data: memoryview


class Extent(Struct, frozen=True, array_like=True):
    """Where a stored piece lies."""

    kind: Kind
    block: int
    key: str
    offset: int
    length: int
    checksum: str


class _Versioned(Struct):
    format: int


class OutputIndex(Struct, frozen=True):
    """The output that one checkpoint added. Chaining these keeps a manifest small however long the job runs."""

    extents: list[Extent]
    earlier: Extent | None


class Manifest(Struct, frozen=True):
    format: int
    iteration: int
    term: int
    extents: list[Extent]  # every block's state, the constant data of those that have any, and at the end the result
    output: Extent | None  # the newest `OutputIndex`
    gauge: bytes  # the shadow clock, so that a rollback counts no work twice

    @property
    def digest(self) -> str:
        states = sorted((extent for extent in self.extents if extent.kind == "state"), key=lambda extent: extent.block)
        return values.digest([extent.checksum for extent in states])


class Draft(Struct, frozen=True):
    """All that the workers have handed in for one checkpoint."""

    iteration: int
    term: int
    pieces: list[Piece]
    extents: list[Extent]
    base: Manifest | None  # the checkpoint that this run has come from
    gauge: bytes
    final: bool


class Shelf:
    """One job's part of the checkpoint store. Calls block, and raise `BlobsError` when trying again may help."""

    def __init__(self, blobs: Blobs, job: str) -> None:
        self._blobs = blobs
        self._root = f"jobs/{job}/"

    def store(self, iteration: int, term: int, pieces: Sequence[Piece]) -> list[Extent]:
        """Writes at most one object to each folder."""
        extents = []
        ordered = sorted(pieces, key=lambda piece: (_FOLDERS[piece.kind], piece.block))
        for folder, grouped in groupby(ordered, key=lambda piece: _FOLDERS[piece.kind]):
            group, offset = list(grouped), 0
            key = f"{self._root}{folder}/{iteration:012d}-{term}-{secrets.token_hex(8)}"
            for piece in group:
                length = piece.data.nbytes
                extents.append(Extent(piece.kind, piece.block, key, offset, length, values.checksum([piece.data])))
                offset += length
            self._blobs.put(key, [piece.data for piece in group])
        return extents

    def commit(self, draft: Draft) -> tuple[CheckpointRef, Manifest]:
        """Stores the rest of a checkpoint, its manifest last. It is saved only once the controller records it."""
        stored = [*draft.extents, *self.store(draft.iteration, draft.term, draft.pieces)]
        extents = [extent for extent in stored if extent.kind != "output"]
        output = None
        if draft.base:
            extents += [extent for extent in draft.base.extents if extent.kind == "constant"]
            output = draft.base.output
        if emitted := [extent for extent in stored if extent.kind == "output"]:
            output = self._store_index(draft, "output", OutputIndex(emitted, output))
        manifest = Manifest(FORMAT, draft.iteration, draft.term, extents, output, draft.gauge)
        where = self._store_index(draft, "state", manifest)
        return CheckpointRef(draft.iteration, draft.term, where.key, where.checksum, draft.final), manifest

    def manifest(self, ref: CheckpointRef) -> Manifest:
        data = zlib.decompress(_verified(self._get(ref.key), ref.key, ref.checksum))
        found = msgspec.msgpack.decode(data, type=_Versioned).format
        if found != FORMAT:
            raise ValueError(f"checkpoint {ref.key} has format {found}, and this Ebbtide reads format {FORMAT}")
        return msgspec.msgpack.decode(data, type=Manifest)

    def reopen(self, ref: CheckpointRef, most_bytes: int) -> tuple[Manifest, list[Piece]]:
        """A manifest; and all its pieces as well, if they come to no more than this."""
        manifest = self.manifest(ref)
        small = sum(extent.length for extent in manifest.extents) <= most_bytes
        return manifest, list(self.read(manifest.extents)) if small else []

    def read(self, extents: Sequence[Extent]) -> Iterator[Piece]:
        for run in _runs(extents):
            start = run[0].offset
            data = self._get(run[0].key, start, run[-1].offset + run[-1].length - start)
            for extent in run:
                part = data[extent.offset - start :][: extent.length]
                yield Piece(extent.kind, extent.block, _verified(part, extent.key, extent.checksum))

    def result(self, ref: CheckpointRef) -> bytes:
        return bytes(self._piece(ref, "result", 0))

    def state(self, ref: CheckpointRef, block: int) -> Buffer:
        return self._piece(ref, "state", block)

    def outputs(self, ref: CheckpointRef) -> list[Emitted]:
        """All that the checkpoint publishes: by iteration, then by block, then in the order emitted."""
        emitted: list[Emitted] = []
        where = self.manifest(ref).output
        while where:
            (piece,) = self.read([where])
            index = msgspec.msgpack.decode(zlib.decompress(piece.data), type=OutputIndex)
            for piece in self.read(index.extents):
                emitted += msgspec.msgpack.decode(piece.data, type=list[Emitted])
            where = index.earlier
        return sorted(emitted, key=lambda record: (record.iteration, record.block))

    def sweep(self, keep_from: int) -> None:
        """Deletes the checkpoints of strictly earlier iterations, finished or not. Constant data and output stay."""
        folder = f"{self._root}state/"
        keys = self._blobs.keys(folder)
        if old := [key for key in keys if int(key.removeprefix(folder).partition("-")[0]) < keep_from]:
            self._blobs.delete(old)

    def erase(self) -> None:
        self._blobs.delete(self._blobs.keys(self._root))

    def _store_index(self, draft: Draft, kind: Kind, index: Struct) -> Extent:
        data = zlib.compress(msgspec.msgpack.encode(index), 1)
        return self.store(draft.iteration, draft.term, [Piece(kind, 0, memoryview(data))])[0]

    def _piece(self, ref: CheckpointRef, kind: Kind, block: int) -> memoryview:
        extents = self.manifest(ref).extents
        for piece in self.read([extent for extent in extents if (extent.kind, extent.block) == (kind, block)]):
            return piece.data
        raise LookupError(f"the checkpoint of iteration {ref.iteration} holds no {kind} for block {block}")

    def _get(self, key: str, offset: int = 0, length: int | None = None) -> memoryview:
        try:
            return memoryview(self._blobs.get(key, offset, length)).toreadonly()
        except MissingBlobError as error:
            raise DamagedError(f"{key} is missing or cut short") from error


def _verified(data: memoryview, key: str, checksum: str) -> memoryview:
    if values.checksum([data]) != checksum:
        raise DamagedError(f"{key} fails its checksum")
    return data


def _runs(extents: Sequence[Extent]) -> Iterator[list[Extent]]:
    run: list[Extent] = []
    for extent in sorted(extents, key=lambda extent: (extent.key, extent.offset)):
        if run:
            follows = (extent.key, extent.offset) == (run[-1].key, run[-1].offset + run[-1].length)
            if not follows or extent.offset - run[0].offset >= READ_BYTES:
                yield run
                run = []
        run.append(extent)
    if run:
        yield run
