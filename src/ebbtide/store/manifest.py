"""The stored description of a checkpoint.

The field `term` holds the number of the job's attempt. A *piece* is one block's data of one kind, an *extent*
says where a piece is stored, and a *manifest* lists the extents of one checkpoint. The manifest is indexed by block, so
a job can restore it on any number of workers.

Format 2 added the second copies, the `spares` in the chain of indexes, parts of arrays, and values stored in chunks.
Format 3 added each block's variables, which are stored beside its state; a block without saved variables keeps those
that it was constructed with. Format 4 added the job's files, and the second copy or parity of the states. Format 5
added ranks' images and trees. Format 6 added edits and the marks of shipped files to the trees, and lists no files
outside them. A checkpoint of an older format reads as one that lacks these additions.
"""

from typing import Literal

import msgspec
from msgspec import Struct

from ebbtide.job import values
from ebbtide.store.chunks import Span, with_parity
from ebbtide.store.legacy.files import Version
from ebbtide.store.trees import SavedTree, streams_of_trees

FORMAT = 6
FIRST_WITH_IMAGES = 5
_ENTRY_BYTES = 64  # about what an extent adds to the two compressed copies of a manifest
Kind = Literal["state", "variables", "image", "constant", "output", "printed", "position", "result"]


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
    data_shards: int = 1  # as many of the holders can rebuild it: see `copies/code.py`
    shards: list[int] = []  # the one that each holder has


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
    def has_images(self) -> bool:
        return any(extent.kind == "image" for extent in self.extents) or any(rank.is_image for rank in self.kept)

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
            ends |= {key: size for key, size in extent.streams if name_of(key) == (self.iteration, self.term)}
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


def name_of(key: str) -> tuple[int, int]:
    """The iteration and the attempt in the key of a checkpoint's object."""
    iteration, attempt, _ = key.rpartition("/")[2].split("-", 2)
    return int(iteration), int(attempt)
