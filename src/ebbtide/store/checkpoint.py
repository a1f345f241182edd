"""Reads and writes a job's checkpoints in the checkpoint store.

    jobs/<id>/state/<iteration>-<attempt>-<nonce>  blocks' states, variables or images, or the result, or a manifest
    jobs/<id>/constant/...                         constant data: written once, and named by every later manifest
    jobs/<id>/output/...                           emitted and printed output, and the indexes that list them
    jobs/<id>/written/...                          streams that checkpoints share: see `trees.py` and `images.py`

The field `term` holds the number of the job's attempt. A *piece* is one block's data of one kind, an *extent*
says where a piece is stored, and a *manifest* lists the extents of one checkpoint. The manifest is indexed by block, so
a job can restore it on any number of workers.

Every read is verified. An extent holds its piece's checksum, and the controller's record holds the manifest's. An
object of up to one chunk is stored twice, and a larger one in chunks with parity, so one damaged object loses nothing.

Format 2 added the second copies, the `spares` in the chain of indexes, parts of arrays, and values stored in chunks.
Format 3 added each block's variables, which are stored beside its state; a block without saved variables keeps those
that it was constructed with. Format 4 added the job's files, and the second copy or parity of the states. Format 5
added ranks' images and trees. A checkpoint of an older format reads as one that lacks these additions.
"""

import math
import re
import secrets
import zlib
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, groupby
from typing import Literal

import msgspec
from msgspec import Struct

from ebbtide.arithmetic.libraries import unused_by_both
from ebbtide.job import values
from ebbtide.job.output import Emitted
from ebbtide.job.spec import CheckpointRef
from ebbtide.job.tiles import ReadBytes, bytes_reader
from ebbtide.store.blobs import COPY_SUFFIX, Blobs, BlobsError, Buffer, MissingBlobError, Objects, StoreFullError
from ebbtide.store.chunks import CHUNK_BYTES, ChunkReader, Span, covering, in_background, put_chunked, with_parity
from ebbtide.store.image_index import decode_index
from ebbtide.store.legacy.files import Version
from ebbtide.store.redundancy import (
    DamagedError,
    from_either_copy,
    get_checked,
    get_unchecked,
    put_twice,
    undoing_writes,
    verify,
)
from ebbtide.store.trees import SavedTree, spans_of, streams_of_trees

FORMAT = 5
_FIRST_WITH_IMAGES = 5
READ_BYTES = 32 << 20  # adjacent pieces are fetched in one request, up to about this size
SPARE_LINKS = 3  # this many consecutive output indexes can be lost without breaking the chain
SHELF_EXTENTS = 32  # once a manifest has this many on its shelves of one height, an index takes their place
_NAME = re.compile(r"\d+-\d+-.+")  # as `_new_name` makes them
_ENTRY_BYTES = 64  # about what an extent adds to the two compressed copies of a manifest

Kind = Literal["state", "variables", "image", "constant", "output", "printed", "position", "result"]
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


class Piece(Struct, frozen=True, array_like=True):
    """Data in memory: one block's state, variables or constant data, the job's result, or a list of `Emitted`."""

    kind: Kind
    block: int
    data: memoryview


class Extent(Struct, frozen=True, array_like=True):
    """Where a piece is stored, and its checksum."""

    kind: Kind
    block: int
    key: str
    offset: int
    length: int
    checksum: str
    span: Span | None = None  # set if the piece is stored in chunks with parity, not in the single object `key`
    streams: tuple[tuple[str, int], ...] = ()  # the key and size of each shared stream that the piece refers to


class KeptRank(Struct, frozen=True, array_like=True):
    """One rank of a fast copy, which lies in the memory of some machines and not in the store."""

    rank: int
    stamp: tuple[int, int]  # the copy's attempt and iteration
    task: int  # its worker
    holders: list[str]
    body_bytes: int
    checksum: str
    is_image: bool  # or else it is only its state


class _Versioned(Struct):
    format: int


class OutputIndex(Struct, frozen=True):
    """The output that one checkpoint added. Chaining these keeps a manifest small however long the job runs."""

    extents: list[Extent]
    earlier: Extent | None
    spares: list[Extent] = []  # the few indexes before `earlier`, newest first, in case that one is lost


class Shelf(Struct, frozen=True, array_like=True):
    """Printed output: at height 0 the pieces of one checkpoint, and above that one index of lower shelves.

    Unlike a chain, such a tree can be read from its start, with many requests at once. See `printed.py`.
    """

    height: int
    extents: list[Extent]


class Manifest(Struct, frozen=True):
    """The table of contents of one checkpoint."""

    format: int
    iteration: int
    term: int
    extents: list[Extent]  # each block's state, variables and any constant data, and at the end the result
    output: Extent | None  # the newest `OutputIndex`
    gauge: bytes  # the performance model's state, so that after a rollback no work is counted twice
    spares: list[Extent] = []  # the few indexes before `output`, newest first, in case that one is lost
    unused_libraries: tuple[str, ...] = ()  # optional libraries that had no part in this state or any earlier one
    files: list[Version] = []  # up to 0.5.0, all that the job had written in its workers' directories
    files_before_result: list[Version] | None = None  # of a final checkpoint, unless they are the same
    trees: list[SavedTree] = []  # the job's files
    trees_before_result: list[SavedTree] | None = None  # of a final checkpoint
    printed: list[Shelf] = []  # all that its ranks had printed, oldest first
    program_digest: str = ""  # in a program's final checkpoint: of its files and its standard output
    kept: list[KeptRank] = []  # in a fast copy, in place of states and images
    mapped: dict[str, Span] = {}  # in a fast copy, by hash: files that its ranks map, until a saved image lists them

    @property
    def trees_of_states(self) -> list[SavedTree]:
        return self.trees if self.trees_before_result is None else self.trees_before_result

    @property
    def files_of_states(self) -> list[Version]:
        """The files as they were when the states were saved, which is before the job's `result` runs."""
        return self.files if self.files_before_result is None else self.files_before_result

    @property
    def states(self) -> list[Extent]:
        """The extents of the blocks' states, in block order."""
        return sorted((extent for extent in self.extents if extent.kind == "state"), key=lambda extent: extent.block)

    @property
    def blocks(self) -> list[Extent]:
        """The extents of the blocks' states, variables and images."""
        return [extent for extent in self.extents if extent.kind in ("state", "variables", "image")]

    @property
    def without_images(self) -> "Manifest":
        """What is kept of it once the job can never run again."""
        return msgspec.structs.replace(self, extents=[extent for extent in self.extents if extent.kind != "image"])

    @property
    def streams(self) -> set[str]:
        """The keys of the shared streams that it needs. The next checkpoint needs no earlier ones but these."""
        of_images = {key for extent in self.extents for key, _ in extent.streams}
        of_trees = streams_of_trees([*self.trees, *self.trees_of_states])
        return of_images | of_trees | {span.key for file in self.files + self.files_of_states for span in file.spans}

    @property
    def size_bytes(self) -> int:
        """About how much of the store is freed when a later checkpoint replaces this one."""
        ends: dict[str, int] = {}
        for extent in self.blocks:
            ends[extent.key] = max(ends.get(extent.key, 0), extent.offset + extent.length)
            ends |= {key: size for key, size in extent.streams if _name_of(key) == (self.iteration, self.term)}
        stored = map(with_parity, ends.values()) if self.format >= 4 else ends.values()
        return sum(stored) + _ENTRY_BYTES * len(self.blocks)

    @property
    def digest(self) -> str:
        return self.program_digest or values.digest([extent.checksum for extent in self.states])

    @property
    def is_stateless(self) -> bool:
        """Whether a Python job keeps nothing in `state`, so that its digest says nothing of its answer."""
        nothings: list[object] = [None, {}, [], ()]
        empty = {values.checksum(values.dump_state(nothing)) for nothing in nothings}
        return bool(states := self.states) and all(extent.checksum in empty for extent in states)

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
        return [key for key in self._keys("state") if _name_of(key)[0] < keep_from]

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
            if manifest.format < _FIRST_WITH_IMAGES:  # it may have files that it does not list
                return []
            needed |= manifest.streams | {extent.key for extent in manifest.extents}
        keys = *self._keys("state"), *self._keys_in(_WRITTEN)
        return [key for key in keys if needed.isdisjoint((key, key.rpartition(".")[0]))]

    def sweep(self, keep_from: int, held: Sequence[CheckpointRef] = ()) -> None:
        spared = {ref.iteration for ref in held}
        self._delete([key for key in self.obsolete(keep_from) if _name_of(key)[0] not in spared])

    def new_files_key(self, iteration: int, attempt: int) -> str:
        return f"{self._root}{_WRITTEN}/{_new_name(iteration, attempt)}"

    def base_key(self, iteration: int, attempt: int) -> str:
        """Where the workers of one checkpoint find the image that theirs build on."""
        return f"{self._root}{_FOLDERS['image']}/{iteration:012d}-{attempt}-base"

    def sweep_files(self, oldest: Manifest, own_only: bool = False, held: Sequence[CheckpointRef] = ()) -> None:
        """Deletes earlier streams that the oldest kept checkpoint does not list. No later one lists them.

        With `own_only` it spares those of earlier attempts, which a checkpoint that was given up may list.
        """
        listed, keys = oldest.streams, self._keys_in(_WRITTEN)
        for ref in held:
            with suppress(DamagedError):  # it was deleted before it was held
                listed |= self.manifest(ref).streams
        attempts = range(oldest.term if own_only else 0, oldest.term + 1)
        earlier = [key for key in keys if _name_of(key)[0] < oldest.iteration and _name_of(key)[1] in attempts]
        self._delete([key for key in earlier if key.rpartition(".")[0] not in listed])

    def discard(self, iteration: int, attempt: int) -> None:
        """Deletes the states and manifests of one checkpoint. Its constant data and output stay."""
        self._delete([key for key in self._keys("state") if _name_of(key) == (iteration, attempt)])

    def discard_files(self, ref: CheckpointRef, before: CheckpointRef, after: CheckpointRef) -> None:
        """Deletes the streams that a checkpoint lists, and that the kept ones on either side cannot."""
        unlisted = self.manifest(ref).streams - self.manifest(after).streams
        keys = (key for key in (self._keys_in(_WRITTEN) if unlisted else ()) if _name_of(key)[0] > before.iteration)
        self._delete([key for key in keys if key.rpartition(".")[0] in unlisted])

    def discard_rolled_back(self, attempt: int, restored: CheckpointRef | None) -> None:
        """Deletes what attempts before `attempt` stored after `restored`, the checkpoint that it began from.

        No later manifest can refer to those objects.
        """
        kept = restored.iteration + restored.final if restored else -1
        keys = [*self._keys("state"), *self._keys("output"), *([] if restored else self._keys("constant"))]
        keys += self._keys_in(_WRITTEN)
        self._delete([key for key in keys if _name_of(key)[0] > kept and _name_of(key)[1] < attempt])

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
        span = put_chunked(blobs, key, parts)
        return [msgspec.structs.replace(extent, span=span.part(extent.offset, extent.length)) for extent in extents]


def is_all_there(blobs: Blobs, ref: CheckpointRef) -> bool:
    """Whether the checkpoint's pieces and files are intact. They are read only once all have their full lengths."""
    with suppress(DamagedError):
        manifest = (reader := CheckpointReader(blobs)).manifest(ref)
        spans = [extent.span for extent in manifest.extents if extent.span]
        spans += [span for file in manifest.files for span in file.spans]
        spans += spans_of(reader.chunks, manifest.trees)
        images = reader.read([extent for extent in manifest.extents if extent.kind == "image"])
        spans += {span for image in images for span in decode_index(image.data).spans}
        if _have_full_lengths(blobs, plain := [extent for extent in manifest.extents if not extent.span], spans):
            deque(chain(map(reader.ranges_of, plain), *map(reader.chunks.stream, spans)), 0)
            return True
    return False


def _have_full_lengths(blobs: Blobs, extents: list[Extent], spans: list[Span]) -> bool:
    needed = [(extent.key, extent.offset + extent.length) for extent in extents]
    needed += [chunk for span in spans for chunk in span.objects().items()]
    sizes = {
        key: size for folder in {_folder_of(key) for key, _ in needed} for key, size in blobs.sizes(folder).items()
    }
    return all(max(sizes.get(key, -1), sizes.get(key + COPY_SUFFIX, -1)) >= size for key, size in needed)


def _folder_of(key: str) -> str:
    return key.rpartition("/")[0] + "/"


def output_key(job: str, iteration: int, attempt: int) -> str:
    """A key for output that is stored before the checkpoint that will list it, which is of `iteration` or later."""
    return _new_key(f"jobs/{job}/", "output", iteration, attempt)


def _new_key(root: str, kind: Kind, iteration: int, attempt: int) -> str:
    return f"{root}{_FOLDERS[kind]}/{_new_name(iteration, attempt)}"


def _new_name(iteration: int, attempt: int) -> str:
    return f"{iteration:012d}-{attempt}-{secrets.token_hex(8)}"


def _name_of(key: str) -> tuple[int, int]:
    """The iteration and the attempt in a key that `_new_key` made."""
    iteration, attempt, _ = key.rpartition("/")[2].split("-", 2)
    return int(iteration), int(attempt)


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
