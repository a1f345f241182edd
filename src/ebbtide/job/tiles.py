"""Arrays that are too large to hold, and are read a region at a time from wherever their parts lie."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import product
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.api import JobError
from ebbtide.job.casting import cast_exactly, common_dtype
from ebbtide.job.numerics import build_dtype
from ebbtide.job.output import Placement
from ebbtide.job.values import Buffer

SLAB_BYTES = 8 << 20

Box = tuple[range, ...]  # the indices on each axis
ReadBytes = Callable[[int, int], Buffer]  # takes an offset and a length


def bytes_reader(data: Buffer) -> ReadBytes:
    return lambda offset, length: memoryview(data)[offset : offset + length]


def whole(shape: Sequence[int]) -> Box:
    return tuple(map(range, shape))


def shape_of(box: Box) -> tuple[int, ...]:
    return tuple(map(len, box))


def as_slices(box: Box) -> tuple[slice, ...]:
    return tuple(slice(axis.start, axis.stop, axis.step) for axis in box)


def view(array: NDArray[Any], slices: Iterable[slice]) -> NDArray[Any]:
    """Unlike plain indexing, this gives a view of an array with no axes too."""
    index: Any = (*slices, ...)
    part: NDArray[Any] = array[index]
    return part


def slabs(shape: Sequence[int], itemsize: int, box: Box) -> Iterator[Box]:
    """Covers `box` with boxes, in order, that are each one run of at most `SLAB_BYTES` in a C-ordered array."""
    if 0 in shape_of(box):
        return
    if not shape:
        yield ()
        return
    row_bytes = [math.prod(shape[axis + 1 :]) * itemsize for axis in range(len(shape))]
    axis = next((axis for axis, size in enumerate(row_bytes) if size <= SLAB_BYTES), len(shape) - 1)
    rows = max(1, SLAB_BYTES // max(1, row_bytes[axis]) // box[axis].step)
    for leading in product(*box[:axis]):
        for first in range(0, len(box[axis]), rows):
            run = box[axis][first : first + rows]
            yield *(range(at, at + 1) for at in leading), range(run[0], run[-1] + 1), *whole(shape[axis + 1 :])


@dataclass(frozen=True, slots=True)
class Tile:
    """A rectangular part of an array, whose elements lie in C order from `offset` in what `read` reads."""

    box: Box
    dtype: np.dtype[Any]
    read: ReadBytes
    offset: int = 0

    def load(self, slab: Box) -> NDArray[Any]:
        """`slab` is one of `slabs`, counted from the tile's corner."""
        first = 0
        for axis, length in zip(slab, shape_of(self.box), strict=True):
            first = first * length + axis.start
        size = self.dtype.itemsize
        data = self.read(self.offset + first * size, math.prod(shape_of(slab)) * size)
        return np.ndarray(shape_of(slab), self.dtype, data)


class TiledArray:
    """An array made of tiles. Cells that no tile covers are zero, and a later tile hides an earlier one."""

    def __init__(self, shape: Sequence[int], dtype: np.dtype[Any], tiles: Sequence[Tile]) -> None:
        self.shape, self.dtype, self._tiles = tuple(shape), dtype, tiles
        bounds = [[(axis.start, axis.stop) for axis in tile.box] for tile in tiles]
        self._bounds = np.array(bounds, np.int64).reshape(len(tiles), len(self.shape), 2)

    @classmethod
    def stored_whole(cls, shape: Sequence[int], dtype: np.dtype[Any], read: ReadBytes, offset: int = 0) -> Self:
        return cls(shape, dtype, [Tile(whole(shape), dtype, read, offset)])

    @classmethod
    def from_parts(cls, iteration: int, parts: Sequence[tuple[Placement, ReadBytes, int]]) -> Self:
        """Joins what blocks wrote. Each part comes with a way to read its encoded value, and that value's length."""
        first, tiles = parts[0][0], []
        for part, read, length in parts:
            if part.shape != first.shape:
                raise JobError(
                    f"in iteration {iteration}, blocks gave {part.name} the shapes {first.shape} and {part.shape}"
                )
            box, dtype = tuple(map(range, part.start, part.stop)), build_dtype(part.dtype)
            # An encoded array ends with its elements.
            tiles.append(Tile(box, dtype, read, length - math.prod(shape_of(box)) * dtype.itemsize))
        tiles = [tile for tile in tiles if all(tile.box)] or tiles[:1]  # an empty part has no say in the dtype
        return cls(first.shape, common_dtype(tile.dtype for tile in tiles), tiles)

    def read(self, box: Box, dtype: np.dtype[Any] | None = None) -> NDArray[Any]:
        """A new array with the cells of `box`, whose steps are positive. Raises JobError if any would be rounded."""
        array = np.zeros(shape_of(box), self.dtype if dtype is None else dtype)
        for tile in self._touching(box):
            wanted = tuple(map(_clip, box, tile.box))
            target = view(array, map(_positions, box, tile.box))
            for slab in slabs(shape_of(tile.box), tile.dtype.itemsize, wanted):
                picked = tuple(map(_clip, wanted, slab))
                cells = view(tile.load(slab), as_slices(picked))
                view(target, map(_positions, wanted, slab))[...] = cast_exactly(cells, array.dtype)
        return array

    def read_slab(self, slab: Box) -> NDArray[Any]:
        """As `read`, for one of this array's `slabs`. What it returns may be read-only, which often spares a copy."""
        tiles = self._touching(slab)
        if len(tiles) == 1 and tiles[0].dtype == self.dtype:
            inside = tuple(map(_clip, slab, tiles[0].box))
            if shape_of(inside) == shape_of(slab):
                return tiles[0].load(inside)
        return self.read(slab)

    def __getitem__(self, index: Any) -> Any:
        return read_index(self.shape, index, self._read_region)

    def _read_region(self, box: Box) -> NDArray[Any]:
        """If the whole array's dtype would round some cells, the region can still be had in that of its own tiles."""
        try:
            return self.read(box)
        except JobError:
            return self.read(box, common_dtype(tile.dtype for tile in self._touching(box)))

    def _touching(self, box: Box) -> list[Tile]:
        starts, stops = [axis.start for axis in box], [axis.stop for axis in box]
        overlaps = (self._bounds[..., 0] < stops) & (self._bounds[..., 1] > starts)
        return [self._tiles[number] for number in np.flatnonzero(overlaps.all(axis=1)).tolist()]


def read_index(shape: Sequence[int], index: Any, read: Callable[[Box], NDArray[Any]]) -> Any:
    """Indexes as NumPy does, with integers, rising slices and `...`, an array from which `read` reads boxes."""
    items = list(index) if isinstance(index, tuple) else [index]
    gap = next((at for at, item in enumerate(items) if item is Ellipsis), len(items))
    before, after = items[:gap], items[gap + 1 :]
    if len(before + after) > len(shape):
        raise IndexError(f"too many indices for an array of shape {tuple(shape)}: {index}")
    items = before + [slice(None)] * (len(shape) - len(before + after)) + after
    box = []
    for item, length in zip(items, shape, strict=True):
        if isinstance(item, slice) and (item.step is None or item.step > 0):
            box.append(range(length)[item])
        elif isinstance(item, int | np.integer) and not isinstance(item, bool):
            if not -length <= item < length:
                raise IndexError(f"index {item} is out of bounds for an axis of length {length}")
            box.append(range(item % length, item % length + 1))
        else:
            raise IndexError(f"a stored array takes only integers, rising slices and one ... as indices, not {item!r}")
    return read(tuple(box))[tuple(slice(None) if isinstance(item, slice) else 0 for item in items)]


def _positions(axis: range, within: range) -> slice:
    """Which of the indices of `axis` lie in `within`."""
    first, end = (len(range(axis.start, limit, axis.step)) for limit in (within.start, within.stop))
    return slice(first, end)


def _clip(axis: range, within: range) -> range:
    """The indices of `axis` that lie in `within`, counted from its start."""
    kept = axis[_positions(axis, within)]
    return range(kept.start - within.start, kept.stop - within.start, kept.step)
