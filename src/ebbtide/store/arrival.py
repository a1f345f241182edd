"""Tells whether a checkpoint is in this store, when some of its writers may have had another folder in its place."""

import re
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, partial

from ebbtide.job.spec import CheckpointRef
from ebbtide.store.blobs import Blobs, MissingBlobError
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import Span
from ebbtide.store.manifest import Extent, Manifest, name_of
from ebbtide.store.mapped_files import PACKS, users_of
from ebbtide.store.needs import parts_of_state
from ebbtide.store.presence import Part, are_there
from ebbtide.store.printed import by_checkpoint
from ebbtide.store.redundancy import DamagedError
from ebbtide.store.scrub import spans_in
from ebbtide.store.trees import spans_of


def has_arrived(blobs: Blobs, ref: CheckpointRef, after: CheckpointRef | None) -> bool:
    """Whether the store has all that `ref` needs, and that the recorded checkpoint `after` does not.

    A stream that its own attempt wrote must have every chunk, or a new checkpoint would begin with no redundancy.
    Any other, such as inherited files or shared libraries, need only be readable, since no new save would mend it.
    """
    reader, recorded, older = CheckpointReader(blobs), None, set[str]()
    with suppress(DamagedError):
        recorded = reader.manifest(after) if after else None
        older.update(part.key for part in (_parts(reader, recorded, recorded) if recorded else ()))
    with suppress(DamagedError):
        added = {part for part in _parts(reader, reader.manifest(ref), recorded) if part.key not in older}
        reaches, spans = cache(partial(_reaches, blobs)), (part for part in added if isinstance(part, Span))
        gapped = {span.key for span in spans if not all(reaches(*chunk) for chunk in span.objects().items())}
        return not any(_is_own(blobs, key, ref) for key in gapped) and are_there(reader.chunks, added, reaches)
    return False


def _is_own(blobs: Blobs, stream: str, ref: CheckpointRef) -> bool:
    """Whether the checkpoint's attempt has written this stream. So it has a pack that no other job uses."""
    if stream.startswith(PACKS):
        return users_of(blobs, stream) <= {ref.job}
    return re.fullmatch(rf"jobs/[^/]+/\w+/\d+-{ref.term}-[^/]+", stream) is not None


def _parts(reader: CheckpointReader, manifest: Manifest, recorded: Manifest | None) -> Iterator[Part]:
    """All that the manifest leads to, but of emitted and printed output only what came after `recorded`."""
    output, since = list[Extent](), name_of(recorded.output.key)[0] + 1 if recorded and recorded.output else -1
    for batch in reader.batches(manifest.output_links, since):
        if batch.lost:
            raise DamagedError(batch.lost)
        output += batch.extents
    for printed in by_checkpoint(reader, manifest.printed, recorded.printed if recorded else ()):
        if isinstance(printed, DamagedError):
            raise printed
        output += printed
    yield from (extent.span or extent for extent in output)
    yield from (span for extent in output for span in spans_in(reader, extent))
    yield from parts_of_state(reader, manifest)
    yield from spans_of(reader.chunks, manifest.trees_before_result or [])


def _reaches(blobs: Blobs, key: str, end: int) -> bool:
    """A listing would take longer with each save, since a job's output stays."""
    with suppress(MissingBlobError):
        return not end or len(blobs.get(key, end - 1, 1)) == 1
    return False
