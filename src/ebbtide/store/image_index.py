"""The stored description of one rank's image (format 2). It is a checkpoint's piece of the kind "image".

In format 1 nothing was compressed, a stream held only pages, and each row of the table had its page's hash.
"""

import zlib

import msgspec
from msgspec import Struct

from ebbtide.snapshot.image import MappedFile
from ebbtide.store.blobs import Buffer
from ebbtide.store.chunks import Span

FORMAT = 2


class _Versioned(Struct):
    format: int


class Layout(Struct, frozen=True, array_like=True):
    """What a stream holds. See `page_streams.py`."""

    pages: int  # 0 for a stream of format 1, which does not end with its hashes
    frames: list[int]  # the length of each, if they are compressed


class ImageIndex(Struct, frozen=True):
    """Where each part of an image is stored."""

    format: int
    head: bytes  # compressed
    record: bytes
    streams: list[Span]
    table: bytes  # compressed: for each page of the image, which stream holds it, and as which page
    files: list[tuple[MappedFile, Span]]
    from_state: list[tuple[int, int, int]]  # offset in the pages, offset in the block's stored state, and length
    layouts: list[Layout] = []  # of the streams

    @property
    def spans(self) -> list[Span]:
        """All that a restore may read, apart from the block's state."""
        return [*self.streams, *(span for _, span in self.files)]

    def encode(self) -> bytes:
        return zlib.compress(msgspec.msgpack.encode(self), zlib.Z_NO_COMPRESSION)  # so format 1's readers can name it


def decode_index(data: Buffer) -> ImageIndex:
    data = zlib.decompress(data)
    if not 1 <= (found := msgspec.msgpack.decode(data, type=_Versioned).format) <= FORMAT:
        raise ValueError(f"a rank's image has format {found}, and this Ebbtide reads formats up to {FORMAT}")
    return msgspec.msgpack.decode(data, type=ImageIndex)
