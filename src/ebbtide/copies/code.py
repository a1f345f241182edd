"""Cuts a rank's pages into *shards*, any `data_shards` of which give the pages back. See journal/coded-copies.md.

The pages are dealt to the data shards in chunks. One chunk of each is a *stripe*, and a parity shard has one chunk for
each stripe, by a Reed-Solomon code. The last stripe is filled with zeros. With one data shard, each shard is the whole.

The code is Intel's ISA-L, as the wheels of PyECLib hold it. PyECLib's own calls hold the GIL, and return new copies of
all shards at once.
"""

import ctypes
from collections.abc import Iterator, Mapping, Sequence
from functools import cache, cached_property
from importlib import metadata

import numpy as np
import xxhash
from numpy.typing import NDArray

from ebbtide.copies.keeper import PARITY_MARK, ZEROS, Hashes, ranges_of
from ebbtide.snapshot.image import HASH, PAGE_BYTES, Numbers

CHUNK_PAGES = 64  # so that a chunk of parity stays in the core's cache until it is sent

Bytes = NDArray[np.uint8]


def shape_of(page_count: int, data_shards: int) -> tuple[int, int, int]:
    """The number of stripes, the chunks in a stripe, and the bytes in a chunk."""
    if data_shards == 1:
        return 1, 1, page_count * PAGE_BYTES
    chunk_pages = max(min(CHUNK_PAGES, -(-page_count // data_shards)), 1)
    return -(-page_count // (data_shards * chunk_pages)), data_shards, chunk_pages * PAGE_BYTES


class Shards:
    """The shards of one rank. Parity is computed only for the pages that a keeper lacks, as they are sent."""

    def __init__(self, pages: memoryview, hashes: Hashes, data_shards: int) -> None:
        stripes, self._data_shards, chunk_bytes = shape_of(len(hashes), data_shards)
        self._pages, self._chunk_pages = (
            np.frombuffer(pages, np.uint8, len(hashes) * PAGE_BYTES),
            chunk_bytes // PAGE_BYTES,
        )
        padding = np.full(stripes * data_shards * self._chunk_pages - len(hashes), ZEROS)
        self._hashes = np.concatenate([hashes, padding]).reshape(stripes, data_shards, self._chunk_pages)

    def names(self, shard: int) -> bytes:
        """A data page is named by its hash, and a parity page by the hashes of the pages that it is made of."""
        if shard < self._data_shards:
            return self._hashes[:, shard].tobytes()
        halves, is_zero = self._parity_names
        names = (halves ^ np.array([shard, 0], np.uint64)).view(HASH)[:, 0]
        names[is_zero] = ZEROS
        return names.tobytes()

    def read(self, shard: int, numbers: Numbers) -> Iterator[list[memoryview]]:
        """These pages of a shard, a chunk at a time. The next chunk overwrites the last."""
        if not len(numbers):
            return
        stripes, places = np.divmod(numbers, self._chunk_pages)
        starts = np.flatnonzero(np.diff(stripes, prepend=-1)).tolist()
        if is_parity := shard >= self._data_shards:
            combine = _Combiner(_matrix(self._data_shards, [shard]))
            parity = np.empty(self._chunk_pages * PAGE_BYTES, np.uint8)
        for start, end in zip(starts, [*starts[1:], len(numbers)], strict=True):
            stripe = self._stripe(int(stripes[start]))
            if is_parity:
                first = stripe.ctypes.data
                combine(range(first, first + stripe.nbytes, len(parity)), [parity.ctypes.data], len(parity))
            chunk = (parity if is_parity else stripe[shard]).data
            yield [chunk] if end - start == self._chunk_pages else ranges_of(chunk, places[start:end])

    def _stripe(self, number: int) -> Bytes:
        size = self._data_shards * self._chunk_pages * PAGE_BYTES
        stripe = self._pages[number * size :][:size]
        return (stripe if len(stripe) == size else np.pad(stripe, (0, size - len(stripe)))).reshape(
            self._data_shards, -1
        )

    @cached_property
    def _parity_names(self) -> tuple[NDArray[np.uint64], NDArray[np.bool_]]:
        columns = self._hashes.transpose(0, 2, 1).reshape(-1, self._data_shards)
        joined = np.ascontiguousarray(columns).view(f"V{HASH.itemsize * self._data_shards}")[:, 0].tolist()
        halves = np.frombuffer(bytearray().join(map(xxhash.xxh3_128_digest, joined)), np.uint64).reshape(-1, 2)
        halves[:, 1] |= PARITY_MARK
        return halves, (columns == ZEROS).all(axis=1)


def rebuild(stripes: Bytes, shards: Mapping[int, Bytes]) -> None:
    """Fills in the data shards that are not among `shards`, each of which has a row for each of the `stripes`."""
    _, data_shards, chunk_bytes = stripes.shape
    assert len(shards) == data_shards and all(one.shape == stripes[:, 0].shape for one in shards.values())
    if missing := [shard for shard in range(data_shards) if shard not in shards]:
        matrix, inverse = _matrix(data_shards, list(shards)), np.empty((data_shards, data_shards), np.uint8)
        _isal().gf_invert_matrix(matrix.ctypes, inverse.ctypes, data_shards)  # any rows of a Cauchy matrix have one
        combine = _Combiner(inverse[missing])
        sources, results = _addresses(list(shards.values())), _addresses([stripes[:, shard] for shard in missing])
        for chunks, rebuilt in zip(sources, results, strict=True):
            combine(chunks, rebuilt, chunk_bytes)


def _addresses(shards: Sequence[Bytes]) -> list[tuple[int, ...]]:
    """Of each stripe's chunks."""
    return list(
        zip(*([one.ctypes.data + row * one.strides[0] for row in range(len(one))] for one in shards), strict=True)
    )


def _matrix(data_shards: int, shards: list[int]) -> Bytes:
    """For each of these shards, its factors for the data shards."""
    matrix = np.empty((max(data_shards, max(shards) + 1), data_shards), np.uint8)
    _isal().gf_gen_cauchy1_matrix(matrix.ctypes, *matrix.shape)
    return matrix[shards]


class _Combiner:
    """Multiplies chunks by a matrix."""

    def __init__(self, matrix: Bytes) -> None:
        self._rows, self._columns = matrix.shape
        self._tables = ctypes.create_string_buffer(32 * matrix.size)
        _isal().ec_init_tables(self._columns, self._rows, matrix.ctypes, self._tables)

    def __call__(self, sources: Sequence[int], results: Sequence[int], size: int) -> None:
        pointers = (ctypes.c_void_p * self._columns)(*sources), (ctypes.c_void_p * self._rows)(*results)
        _isal().ec_encode_data(size, self._columns, self._rows, self._tables, *pointers)


@cache
def _isal() -> ctypes.CDLL:
    (library,) = (file for file in metadata.files("pyeclib") or () if file.name.startswith("libisal"))
    return ctypes.CDLL(str(library.locate()))
