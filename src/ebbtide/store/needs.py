"""The one list of what a job needs from the checkpoint store in order to run. See journal/what-a-job-needs.md."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress

from msgspec import Struct

from ebbtide.job.spec import CheckpointRef
from ebbtide.store import environments
from ebbtide.store.blobs import Blobs
from ebbtide.store.bundle import large_files_of
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import Span
from ebbtide.store.edits import read_edit
from ebbtide.store.manifest import Manifest
from ebbtide.store.presence import Part, are_there, sizes_by_listing
from ebbtide.store.redundancy import DamagedError
from ebbtide.store.scrub import spans_in
from ebbtide.store.trees import SavedTree, spans_of


class Needs(Struct, frozen=True):
    """All that a job's records name, and that its next attempt would read."""

    job: str  # its full id
    code_key: str
    code_checksum: str
    environment: str | None = None  # its hash
    first_files: SavedTree | None = None
    checkpoint: CheckpointRef | None = None
    edits: dict[int, str] = {}  # their names, by their numbers


class Lack(Struct, frozen=True):
    """The first of a job's needs that the store does not have."""

    what: str  # for the job's owner
    edit: int | None = None  # its number, if it is an edit. Then the store has all that is no edit


def find_lack(blobs: Blobs, needs: Needs) -> Lack | None:
    """What is there but damaged is no lack: no wait would mend it, and the next attempt names it."""
    reader, reaches = CheckpointReader(blobs), sizes_by_listing(blobs)

    def lacks(parts: Callable[[], Iterable[Part]]) -> bool:
        try:
            return not are_there(reader.chunks, parts(), reaches)
        except DamagedError as error:
            return error.is_missing

    if lacks(lambda: large_files_of(blobs, needs.code_key, needs.code_checksum)):
        return Lack("its code")
    if needs.environment:
        packs = environments.packs_of(blobs, needs.environment)
        if not any(environments.is_there(blobs, pack) for pack in packs):
            return Lack("its environment")
    tree, ref = needs.first_files, needs.checkpoint
    if tree and lacks(lambda: spans_of(reader.chunks, [tree])):
        return Lack("the files that it starts from")
    if ref and lacks(lambda: parts_of_state(reader, reader.manifest(ref))):
        return Lack("its checkpoint")
    for number, name in needs.edits.items():
        if lacks(lambda: [file.stored for file in read_edit(blobs, needs.job, name) if file.stored]):  # noqa: B023
            return Lack(f"edit {number}", number)
    return None


def can_restore(blobs: Blobs, ref: CheckpointRef) -> bool:
    """Whether the checkpoint is there, and then also passes its checksums."""
    reader = CheckpointReader(blobs)
    with suppress(DamagedError):
        parts = set(parts_of_state(reader, reader.manifest(ref)))
        if are_there(reader.chunks, parts, sizes_by_listing(blobs)):
            for part in parts:
                if isinstance(part, Span):
                    deque(reader.chunks.stream(part), 0)
                else:
                    reader.ranges_of(part)
            return True
    return False


def parts_of_state(reader: CheckpointReader, manifest: Manifest) -> Iterator[Part]:
    """All that a restore reads: the ranks, the files that they map, and the job's files."""
    yield from (extent.span or extent for extent in manifest.extents)
    yield from (span for extent in manifest.extents for span in spans_in(reader, extent))
    yield from (span for file in manifest.files for span in file.spans)
    yield from spans_of(reader.chunks, manifest.trees)
