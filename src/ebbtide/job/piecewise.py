"""Hashes arrays and plain values of any size, with no copy of more than a piece. See `fingerprints`."""

import ctypes
import marshal
import mmap
from collections.abc import Iterator
from operator import length_hint
from typing import Any

import numpy as np

PIECE_BYTES = 256 << 10
_PIECE_ITEMS = 4096


def marshalled(value: Any) -> bytes:
    return marshal.dumps(value, 2)  # later versions show which objects are held twice


def pieces_of_plain(value: Any) -> Iterator[bytes]:
    """Of a number, a text, bytes, or a list or tuple of such."""
    if type(value) in (list, tuple):
        yield b"%d" % len(value)
        for start in range(0, len(value) or 1, _PIECE_ITEMS):
            items = value[start : start + _PIECE_ITEMS]
            if {str, bytes}.isdisjoint(map(type, items)) or sum(map(length_hint, items)) <= PIECE_BYTES:
                yield marshalled(items)
            else:
                yield from (piece for item in items for piece in pieces_of_plain(item))
    elif type(value) in (str, bytes) and len(value) > PIECE_BYTES:
        yield from pieces_of_sequence(value, type(value))
    else:
        yield marshalled(value)


def pieces_of_sequence(value: Any, builtin: Any) -> Iterator[bytes]:
    """Of a text or a sequence of bytes or numbers. Only the methods of its class `builtin` are called."""
    yield b"%d" % (length := builtin.__len__(value))
    for start in range(0, length, PIECE_BYTES):
        yield marshalled(builtin.__getitem__(value, slice(start, start + PIECE_BYTES)))


def without_repeats(array: np.ndarray) -> np.ndarray:
    """Undoes a broadcast."""
    if 0 not in array.strides:
        return array
    return array[tuple(slice(None if stride else 1) for stride in array.strides)]


def _span(array: np.ndarray) -> tuple[int, int]:
    """The lowest address of its cells, and the bytes from there to the end of the highest."""
    reaches = [(length - 1) * stride for length, stride in zip(array.shape, array.strides, strict=True)]
    return array.ctypes.data + sum(min(reach, 0) for reach in reaches), sum(map(abs, reaches)) + array.itemsize


def overlaps_itself(array: np.ndarray) -> bool:
    """As sliding windows do, which can have far more cells than there is memory."""
    return not array.flags.forc and _span(array)[1] < array.nbytes


def pieces_of_array(array: np.ndarray) -> Iterator[Any]:
    """Of an array that holds no objects."""
    if not array.nbytes:
        return
    if array.flags.forc:
        yield array.ravel("A").view(np.uint8).data
    elif overlaps_itself(array):
        lowest, size = _span(array)
        yield marshalled(array.strides)
        yield np.ctypeslib.as_array(ctypes.cast(lowest, ctypes.POINTER(ctypes.c_uint8)), [size]).data
    elif array.nbytes <= PIECE_BYTES:
        yield array.tobytes()
    else:
        axis = next(axis for axis, length in enumerate(array.shape) if length > 1)
        for half in np.array_split(array, 2, axis):
            yield from pieces_of_array(half)


def owner(one: Any) -> object:
    """The object that has allocated an array's memory."""
    while True:
        if issubclass(type(one), np.ndarray):
            base = vars(np.ndarray)["base"].__get__(one)
        elif type(one) is memoryview:
            base = one.obj
        else:
            base = one.base if type(one).__name__ == "DummyArray" else None  # that of `as_strided`
        if base is None:
            return one
        one = base


def is_in_a_read_only_map(array: np.ndarray) -> bool:
    return type(memory := owner(array)) is mmap.mmap and memoryview(memory).readonly
