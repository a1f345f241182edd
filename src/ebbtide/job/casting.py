"""Joins the arrays of blocks whose dtypes differ. Every value stays equal to itself, or the join is refused."""

import warnings
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.api import JobError

_NUMBERS = set("biufc")


def common_dtype(dtypes: Iterable[np.dtype[Any]]) -> np.dtype[Any]:
    """The dtype to which NumPy promotes these. It may not hold all their values: see `cast_exactly`."""
    first, *others = unlike = dict.fromkeys(dtypes)
    try:
        return np.result_type(first, *others) if others else first
    except TypeError:
        raise JobError(f"blocks gave arrays of {' and '.join(map(str, unlike))}, which no one array holds") from None


def fits(array: NDArray[Any], dtype: np.dtype[Any]) -> bool:
    """Whether `dtype` has a value equal to each of the array's."""
    if not array.size or np.can_cast(array.dtype, dtype, "equiv"):
        return True
    if array.dtype.names or dtype.names:
        names = dtype.names or ()
        return array.dtype.names == names and all(
            array.dtype[name].shape == dtype[name].shape and fits(array[name], dtype[name].base) for name in names
        )
    if array.dtype.kind != dtype.kind and not {array.dtype.kind, dtype.kind} <= _NUMBERS:
        return False
    with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"):
        cast = array.astype(dtype)
        # The way back finds rounding. It does not find a wrap-around, as from -1 to 255, which the comparison does.
        same = (cast.astype(array.dtype) == array) & (cast == array)
        return bool((same | ((cast != cast) & (array != array))).all())


def cast_exactly(array: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    if array.dtype == dtype:
        return array
    if not fits(array, dtype):
        raise JobError(
            f"one block's values of {array.dtype} would be changed in an array of {dtype}: "
            "give every block's array the same dtype"
        )
    if not array.size:
        return np.empty(array.shape, dtype)
    return (array if dtype.kind == "c" else array.real).astype(dtype)


def concatenate(pieces: Sequence[NDArray[Any]]) -> NDArray[Any]:
    """As NumPy's, but an empty piece has no say in the dtype."""
    if any(piece.dtype != pieces[0].dtype for piece in pieces):
        dtype = common_dtype([piece.dtype for piece in pieces if piece.size] or [pieces[0].dtype])
        pieces = [cast_exactly(piece, dtype) for piece in pieces]
    return np.concatenate(pieces)
