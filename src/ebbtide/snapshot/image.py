"""A saved rank, as those who carry and store it see it."""

from msgspec import Struct

PAGE_BYTES = 4096


class MappedFile(Struct, frozen=True, array_like=True):
    """A program, library or other file outside the job's directory, whose exact bytes an image needs."""

    path: str  # where those bytes are on this host
    sha256: str
    size: int


class Image(Struct, frozen=True):
    """All that is needed to restore one rank.

    Pages are stored and sent by their contents, so they may lie in any order, and in another order in the next image.
    """

    head: bytes  # describes the rank, and refers to `pages` by offset and to `files` by hash
    pages: memoryview  # memory and other bulky contents, in runs that are each padded to whole pages
    files: list[MappedFile]
