"""A job's checkpoints, as they lie in the checkpoint store.

    jobs/<id>/state/<iteration>-<term>-<nonce>     blocks' states and variables, or the result, or a manifest
    jobs/<id>/constant/...                         constant data: written once, and named by every later manifest
    jobs/<id>/output/...                           emitted output, and the chain of indexes that publishes it

A manifest is indexed by block, so a job of any size can restore it. Nothing is read without checking its checksum,
which is kept by whatever points to it, and in the end by the controller's record. Blocks' states can be recomputed
from an earlier checkpoint, and are stored once. Everything else is stored twice.

Format 2 added the second copies, the `spares` of the chain of indexes, parts of arrays, and values and states that
are stored in chunks. A checkpoint of format 1 is one of format 2 that has none of these. Format 3 added
each block's variables, which lie beside its state. A block that has none saved is restored as it is built.
"""

import secrets
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import groupby
from typing import Literal

import msgspec
from msgspec import Struct

from ebbtide.job import values
from ebbtide.job.output import Emitted
from ebbtide.job.tiles import ReadBytes, bytes_reader
from ebbtide.protocol.jobs import CheckpointRef
from ebbtide.store.blobs import Blobs, BlobsError, Buffer, MissingBlobError, Objects, StoreFullError
from ebbtide.store.chunks import CHUNK_BYTES, ChunkReader, Span, in_background
from ebbtide.store.redundancy import COPY_SUFFIX, get_checked, put_twice
from ebbtide.store.redundancy import DamagedError as DamagedError

FORMAT = 3
READ_BYTES = 32 << 20  # neighbouring pieces are fetched together, up to about this much
SPARE_LINKS = 3  # so many indexes in a row can be lost without losing the way to those before them
_ENTRY_BYTES = 64  # about what an extent adds to the two compressed copies of a manifest

Kind = Literal["state", "variables", "constant", "output", "result"]
_FOLDERS: dict[Kind, str] = {
    "state": "state",
    "variables": "state",
    "result": "state",
    "constant": "constant",
    "output": "output",
}


class Piece(Struct, frozen=True, array_like=True):
    """One block's state, variables or constant data, the result, or a list of `Emitted`: copied, and not yet stored."""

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
    span: Span | None = None  # if it lies in chunks with parity, and not in the one object `key`


class _Versioned(Struct):
    format: int


class OutputIndex(Struct, frozen=True):
    """The output that one checkpoint added. Chaining these keeps a manifest small however long the job runs."""

    extents: list[Extent]
    earlier: Extent | None
    spares: list[Extent] = []  # the few indexes before `earlier`, newest first, in case that one is lost


class Manifest(Struct, frozen=True):
    """All that one checkpoint consists of."""

    format: int
    iteration: int
    term: int
    extents: list[Extent]  # each block's state, variables and any constant data, and at the end the result
    output: Extent | None  # the newest `OutputIndex`
    gauge: bytes  # the shadow clock, so that a rollback counts no work twice
    spares: list[Extent] = []  # the few indexes before `output`, newest first, in case that one is lost

    @property
    def states(self) -> list[Extent]:
        """In the order of their blocks."""
        return sorted((extent for extent in self.extents if extent.kind == "state"), key=lambda extent: extent.block)

    @property
    def blocks(self) -> list[Extent]:
        """The states and the variables."""
        return [extent for extent in self.extents if extent.kind in ("state", "variables")]

    @property
    def size_bytes(self) -> int:
        """About how much of the store is freed when a later checkpoint replaces this one."""
        return sum(extent.length + _ENTRY_BYTES for extent in self.blocks)

    @property
    def digest(self) -> str:
        return values.digest([extent.checksum for extent in self.states])

    @property
    def output_links(self) -> bytes:
        """All that is needed to read the checkpoint's output once the rest of it is gone."""
        return msgspec.msgpack.encode([self.output, *self.spares]) if self.output else b""

    def find(self, kind: Kind, block: int = 0) -> Extent:
        for extent in self.extents:
            if (extent.kind, extent.block) == (kind, block):
                return extent
        raise LookupError(f"the checkpoint of iteration {self.iteration} holds no {kind} for block {block}")


class Draft(Struct, frozen=True):
    """All that the workers have handed in for one checkpoint."""

    iteration: int
    term: int
    pieces: list[Piece]
    extents: list[Extent]
    base: Manifest | None  # the checkpoint that this run has come from
    gauge: bytes
    final: bool
    stopped: bool = False  # every block has voted to stop, and only the result is still to be computed
    unsaved_files: bool = False  # as in `CheckpointRef`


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
        """A manifest; and all its pieces as well, if they are intact and come to no more than this."""
        manifest = self.manifest(ref)
        small = sum(extent.length for extent in manifest.extents) <= most_bytes
        with suppress(DamagedError):  # the workers will meet it too, and by then the caller has the manifest
            return manifest, list(self.read(manifest.extents)) if small else []
        return manifest, []

    def read(self, extents: Sequence[Extent]) -> Iterator[Piece]:
        for run in _runs(extents):
            start, data = run[0].offset, memoryview(b"")
            if len(run) > 1 and run[0].span is None:
                with suppress(MissingBlobError):
                    data = memoryview(self._objects.get(run[0].key, start, run[-1].offset + run[-1].length - start))
            for extent in run:
                part = data[extent.offset - start :][: extent.length].toreadonly()
                intact = values.checksum([part]) == extent.checksum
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
        for key in (extent.key, extent.key + COPY_SUFFIX):
            read = partial(self._read_range, key, extent.offset)
            reads = (partial(read, *chunk) for chunk in _in_chunks(extent))
            with suppress(DamagedError):
                if values.checksum(in_background(reads)) == extent.checksum:
                    return read
        raise DamagedError(f"{extent.key} is missing or fails its checksum, and has no intact copy")

    def copy_state(self, extent: Extent, write: Callable[[Buffer], object]) -> None:
        """Passes a block's state to `write`, one chunk at a time. Damage is raised only after it has been written."""
        read = self.ranges_of(extent) if extent.span else partial(self._read_range, extent.key, extent.offset)

        def written() -> Iterator[Buffer]:
            for chunk in _in_chunks(extent):
                write(data := read(*chunk))
                yield data

        if values.checksum(written()) != extent.checksum:
            raise DamagedError(f"{extent.key} fails its checksum")

    def _read_range(self, key: str, start: int, offset: int, length: int) -> Buffer:
        try:
            return self._objects.get(key, start + offset, length)
        except MissingBlobError:
            raise DamagedError(f"{key} is missing or cut short") from None

    def batches(self, output_links: bytes, since: int = -1) -> Iterator[OutputBatch]:
        """The batches of output that a checkpoint publishes, newest first, as far back as iteration `since`."""
        links = msgspec.msgpack.decode(output_links, type=list[Extent]) if output_links else []
        while links and (last := _name_of(links[0].key)[0]) >= since:
            try:
                index = msgspec.msgpack.decode(zlib.decompress(self.piece(links[0])), type=OutputIndex)
                extents, lost, links = index.extents, None, [index.earlier, *index.spares] if index.earlier else []
            except DamagedError as error:
                extents, lost, links = [], str(error), links[1:]
            yield OutputBatch(_name_of(links[0].key)[0] if links else -1, last, extents, lost)

    def records(self, extent: Extent) -> list[Emitted]:
        """What one worker added to a batch of output."""
        return msgspec.msgpack.decode(self.piece(extent), type=list[Emitted])


class Shelf(CheckpointReader):
    """One job's part of the checkpoint store. With a `folder`, which ends in a slash, it writes and deletes there."""

    def __init__(self, blobs: Blobs, job: str, folder: str = "") -> None:
        super().__init__(blobs)
        self.blobs = blobs
        self._root = f"jobs/{job}/{folder}"

    def new_key(self, kind: Kind, iteration: int, term: int) -> str:
        return _new_key(self._root, kind, iteration, term)

    def store(self, iteration: int, term: int, pieces: Sequence[Piece]) -> list[Extent]:
        """Writes one object for each kind of piece, but puts states and variables together."""
        with self._attempt(iteration, term) as attempt:
            return attempt.store(pieces)

    def commit(self, draft: Draft) -> tuple[CheckpointRef, Manifest]:
        """Stores the rest of a checkpoint, its manifest last. It is saved only once the controller records it."""
        with self._attempt(draft.iteration, draft.term) as attempt:
            stored = [*draft.extents, *attempt.store(draft.pieces)]
            extents = [extent for extent in stored if extent.kind != "output"]
            output, spares = (draft.base.output, draft.base.spares) if draft.base else (None, [])
            if draft.base:
                extents += [extent for extent in draft.base.extents if extent.kind == "constant"]
            if emitted := [extent for extent in stored if extent.kind == "output"]:
                index = OutputIndex(emitted, output, spares)
                spares = [output, *spares][:SPARE_LINKS] if output else []
                # What the job's `result` wrote counts as the output of one more iteration.
                output = attempt.store_index("output", index, draft.iteration + draft.final)
            manifest = Manifest(FORMAT, draft.iteration, draft.term, extents, output, draft.gauge, spares)
            where = attempt.store_index("state", manifest, draft.iteration)
        facts = draft.final, draft.stopped, draft.unsaved_files, manifest.size_bytes
        return CheckpointRef(draft.iteration, draft.term, where.key, where.checksum, *facts), manifest

    def obsolete(self, keep_from: int) -> list[str]:
        """The objects of checkpoints of strictly earlier iterations, finished or not, but for constants and output."""
        return [key for key in self._keys("state") if _name_of(key)[0] < keep_from]

    def sweep(self, keep_from: int) -> None:
        self._delete(self.obsolete(keep_from))

    def discard(self, iteration: int, term: int) -> None:
        """Deletes the states and manifests of one checkpoint. Its constant data and output stay."""
        self._delete([key for key in self._keys("state") if _name_of(key) == (iteration, term)])

    def discard_rolled_back(self, term: int, restored: CheckpointRef | None) -> None:
        """Deletes what earlier terms stored after the checkpoint from which `term` began. Nothing can name it again."""
        kept = restored.iteration + restored.final if restored else -1
        keys = [*self._keys("state"), *self._keys("output"), *([] if restored else self._keys("constant"))]
        self._delete([key for key in keys if _name_of(key)[0] > kept and _name_of(key)[1] < term])

    def erase(self) -> None:
        self.blobs.delete(self.blobs.keys(self._root))

    def _keys(self, kind: Kind) -> list[str]:
        return self.blobs.keys(f"{self._root}{_FOLDERS[kind]}/")

    def _delete(self, keys: list[str]) -> None:
        if keys:
            self.blobs.delete(keys)

    @contextmanager
    def _attempt(self, iteration: int, term: int) -> Iterator["_Attempt"]:
        """An attempt that finds the store full takes back what it wrote, or its retries would use up any room made."""
        attempt = _Attempt(self, iteration, term)
        try:
            yield attempt
        except StoreFullError:
            with suppress(BlobsError):
                self._delete([key + suffix for key in attempt.keys for suffix in ("", COPY_SUFFIX)])
            raise


class _Attempt:
    """One try at writing a part of a checkpoint. It remembers the keys that it has used."""

    def __init__(self, shelf: Shelf, iteration: int, term: int) -> None:
        self._shelf, self._iteration, self._term = shelf, iteration, term
        self.keys: list[str] = []

    def store(self, pieces: Sequence[Piece]) -> list[Extent]:
        ordered = sorted(pieces, key=lambda piece: (piece.kind, piece.block))
        extents = []
        for kind, group in groupby(ordered, key=lambda piece: piece.kind.replace("variables", "state")):
            extents += self._put(list(group), self._iteration, twice=kind != "state")
        return extents

    def store_index(self, kind: Kind, index: Struct, iteration: int) -> Extent:
        data = zlib.compress(msgspec.msgpack.encode(index), 1)
        return self._put([Piece(kind, 0, memoryview(data))], iteration, twice=True)[0]

    def _put(self, pieces: list[Piece], iteration: int, twice: bool) -> list[Extent]:
        key, offset, extents = self._shelf.new_key(pieces[0].kind, iteration, self._term), 0, []
        for piece in pieces:
            length = piece.data.nbytes
            extents.append(Extent(piece.kind, piece.block, key, offset, length, values.checksum([piece.data])))
            offset += length
        self.keys.append(key)
        if twice:
            put_twice(self._shelf.blobs, key, [piece.data for piece in pieces])
        else:
            self._shelf.blobs.put(key, [piece.data for piece in pieces])
        return extents


def output_key(job: str, iteration: int, term: int) -> str:
    """For output that is stored ahead of the checkpoint that publishes it, which is of `iteration` or later."""
    return _new_key(f"jobs/{job}/", "output", iteration, term)


def _new_key(root: str, kind: Kind, iteration: int, term: int) -> str:
    return f"{root}{_FOLDERS[kind]}/{iteration:012d}-{term}-{secrets.token_hex(8)}"


def _name_of(key: str) -> tuple[int, int]:
    """The iteration and the term in a key that `_new_key` made."""
    iteration, term, _ = key.rpartition("/")[2].split("-", 2)
    return int(iteration), int(term)


def _in_chunks(extent: Extent) -> Iterator[tuple[int, int]]:
    """The offset within the piece and the length of each read."""
    return ((start, min(CHUNK_BYTES, extent.length - start)) for start in range(0, extent.length, CHUNK_BYTES))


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
