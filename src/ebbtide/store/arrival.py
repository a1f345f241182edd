"""Tells whether a checkpoint is in this store, when some of its writers may have had another folder in its place."""

from collections.abc import Iterator
from contextlib import suppress

from ebbtide.job.spec import CheckpointRef
from ebbtide.store.blobs import COPY_SUFFIX, Blobs, MissingBlobError
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import Span
from ebbtide.store.manifest import Extent, Manifest, name_of
from ebbtide.store.printed import by_checkpoint
from ebbtide.store.redundancy import DamagedError
from ebbtide.store.scrub import spans_in
from ebbtide.store.trees import spans_of


def has_arrived(blobs: Blobs, ref: CheckpointRef, after: CheckpointRef | None) -> bool:
    """Whether the store has each object that `ref` needs, and that the recorded checkpoint `after` does not."""
    reader, recorded, older = CheckpointReader(blobs), None, set[str]()
    with suppress(DamagedError):
        recorded = reader.manifest(after) if after else None
        older.update(part.key for part in (_parts(reader, recorded, recorded) if recorded else ()))
    with suppress(DamagedError):
        added = {part for part in _parts(reader, reader.manifest(ref), recorded) if part.key not in older}
        spans = (part for part in added if isinstance(part, Span))
        ends = {(part.key, part.offset + part.length) for part in added if isinstance(part, Extent)}
        ends |= {chunk for span in spans for chunk in span.objects().items()}
        return all(_reaches(blobs, key, end) or _reaches(blobs, key + COPY_SUFFIX, end) for key, end in ends)
    return False


def _parts(reader: CheckpointReader, manifest: Manifest, recorded: Manifest | None) -> Iterator[Extent | Span]:
    """All that the manifest leads to, but of emitted and printed output only what came after `recorded`."""
    extents, since = list(manifest.extents), name_of(recorded.output.key)[0] + 1 if recorded and recorded.output else -1
    for batch in reader.batches(manifest.output_links, since):
        if batch.lost:
            raise DamagedError(batch.lost)
        extents += batch.extents
    for printed in by_checkpoint(reader, manifest.printed, recorded.printed if recorded else ()):
        if isinstance(printed, DamagedError):
            raise printed
        extents += printed
    yield from (extent.span or extent for extent in extents)
    yield from (span for extent in extents for span in spans_in(reader, extent))
    yield from (span for file in manifest.files for span in file.spans)
    yield from spans_of(reader.chunks, [*manifest.trees, *(manifest.trees_before_result or ())])


def _reaches(blobs: Blobs, key: str, end: int) -> bool:
    """A listing would take longer with each save, since a job's output stays."""
    with suppress(MissingBlobError):
        return not end or len(blobs.get(key, end - 1, 1)) == 1
    return False
