"""A saved rank, as those who carry and store it see it."""

import numpy as np
import xxhash
from msgspec import Struct
from numpy.typing import NDArray

PAGE_BYTES = 4096
HASH = np.dtype("V16")

Numbers = NDArray[np.int64]


class MappedFile(Struct, frozen=True, array_like=True):
    """A program, library or other file outside the job's directory, whose exact bytes an image needs."""

    path: str  # where those bytes are on this host
    sha256: str
    size: int


class KnownHashes:
    """The hashes of an image's pages, as far as they have been computed. Each row is the two halves of one."""

    def __init__(self, count: int) -> None:
        self.halves = np.zeros((count, 2), np.uint64)  # a row with a zero is unknown, or is just being written

    def __eq__(self, other: object) -> bool:
        """Images are equal whatever has been computed of them."""
        return other is None or isinstance(other, KnownHashes)


class Image(Struct, frozen=True):
    """All that is needed to restore one rank.

    Pages are stored and sent by their contents, so they may lie in any order, and in another order in the next image.
    A page's place in that order is its *slot*.
    """

    head: bytes  # describes the rank, and refers to `pages` by offset and to `files` by hash
    pages: memoryview  # memory and other bulky contents, in runs that are each padded to whole pages
    files: list[MappedFile]
    known: KnownHashes | None = None

    def hashes(self, slots: Numbers) -> NDArray[np.void]:
        """The `HASH` of each of these pages. One that the rank's previous image had unchanged is not read again."""
        halves = (self.known or KnownHashes(len(self.pages) // PAGE_BYTES)).halves
        unknown = slots[((halves[:, 0] == 0) | (halves[:, 1] == 0))[slots]]
        whole = halves.view(HASH)[:, 0]
        whole[unknown] = hash_pages(self.pages, unknown)
        return whole.take(slots)


def hash_pages(pages: memoryview, slots: Numbers) -> NDArray[np.void]:
    digests = [xxhash.xxh3_128_digest(pages[at : at + PAGE_BYTES]) for at in (slots * PAGE_BYTES).tolist()]
    return np.frombuffer(b"".join(digests), HASH)
