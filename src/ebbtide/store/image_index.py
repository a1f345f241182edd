"""The stored description of one rank's image (format 1). It is a checkpoint's piece of the kind "image"."""

import zlib

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from ebbtide.snapshot.image import MappedFile
from ebbtide.store.blobs import Buffer
from ebbtide.store.chunks import Span

FORMAT = 1

# One row for each page of the image: the hash of its contents, which stream holds it, and as which page.
PAGE_ROW = np.dtype([("hash", "V16"), ("stream", "<i2"), ("page", "<u4")])
NOT_STORED = -1  # the stream of a page that is all zeros, or lies wholly within the block's state


class _Versioned(Struct):
    format: int


class ImageIndex(Struct, frozen=True):
    """Where each part of an image is stored."""

    format: int
    head: bytes
    record: bytes
    streams: list[Span]
    table: bytes  # an array of `PAGE_ROW`
    files: list[tuple[MappedFile, Span]]
    from_state: list[tuple[int, int, int]]  # offset in the pages, offset in the block's stored state, and length

    @property
    def rows(self) -> NDArray[np.void]:
        return np.frombuffer(self.table, PAGE_ROW)

    @property
    def spans(self) -> list[Span]:
        """All that a restore may read, apart from the block's state."""
        return [*self.streams, *(span for _, span in self.files)]

    def encode(self) -> bytes:
        return zlib.compress(msgspec.msgpack.encode(self), zlib.Z_NO_COMPRESSION)  # it is mostly hashes


def decode_index(data: Buffer) -> ImageIndex:
    data = zlib.decompress(data)
    if (found := msgspec.msgpack.decode(data, type=_Versioned).format) != FORMAT:
        raise ValueError(f"a rank's image has format {found}, and this Ebbtide reads format {FORMAT}")
    return msgspec.msgpack.decode(data, type=ImageIndex)
