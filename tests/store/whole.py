"""A strict check of a stored checkpoint: unlike a reader, it makes up for no missing chunk by its parity."""

from collections import deque
from contextlib import suppress
from itertools import chain

from ebbtide.store.blobs import COPY_SUFFIX
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import Span
from ebbtide.store.needs import parts_of_state
from ebbtide.store.presence import sizes_by_listing
from ebbtide.store.redundancy import DamagedError


def is_all_there(blobs, ref):
    """Whether the checkpoint's pieces and files have their full lengths, and are intact."""
    with suppress(DamagedError):
        reader, reaches = CheckpointReader(blobs), sizes_by_listing(blobs)
        parts = set(parts_of_state(reader, reader.manifest(ref)))
        spans = [part for part in parts if isinstance(part, Span)]
        plain = parts.difference(spans)
        needed = [(extent.key, extent.offset + extent.length) for extent in plain]
        needed += [chunk for span in spans for chunk in span.objects().items()]
        if all(reaches(key, end) or reaches(key + COPY_SUFFIX, end) for key, end in needed):
            deque(chain(map(reader.ranges_of, plain), *map(reader.chunks.stream, spans)), 0)
            return True
    return False
