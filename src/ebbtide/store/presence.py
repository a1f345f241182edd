"""The one test that stored data *is there*: it can be read, from itself, from its second copy, or by its parity."""

from collections.abc import Callable, Iterable
from functools import cache

from ebbtide.store.blobs import COPY_SUFFIX, Blobs
from ebbtide.store.chunks import ChunkReader, Span
from ebbtide.store.manifest import Extent
from ebbtide.store.redundancy import DamagedError

Part = Extent | Span  # a range of an object that is stored twice, or of a stream that has parity
Reaches = Callable[[str, int], bool]  # whether the store has the object with this key, with at least so many bytes


def are_there(reader: ChunkReader, parts: Iterable[Part], reaches: Reaches) -> bool:
    """Goes by the objects' sizes. It reads only where a chunk is missing, to see whether the parity makes up for it."""
    for part in parts:
        if isinstance(part, Extent):
            end = part.offset + part.length
            if not (reaches(part.key, end) or reaches(part.key + COPY_SUFFIX, end)):
                return False
            continue
        for in_chunk in part.by_chunk():
            if not all(reaches(key, size) for key, size in in_chunk.objects().items()):
                try:
                    reader.read(in_chunk)
                except DamagedError:
                    return False
    return True


def sizes_by_listing(blobs: Blobs) -> Reaches:
    """Lists each folder once."""
    sizes_in = cache(blobs.sizes)
    return lambda key, size: sizes_in(key.rpartition("/")[0] + "/").get(key, -1) >= size
