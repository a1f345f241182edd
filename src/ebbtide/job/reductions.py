"""The arithmetic of reductions.

Floating-point addition is not associative, so a reduction follows one binary tree over the block numbers, whoever
holds the blocks and whatever arrives first: neighbours are combined in pairs, then the pairs, and so on.
"""

import operator
from collections.abc import Callable
from functools import partial
from itertools import chain
from typing import Any

import numpy as np

from ebbtide.job.api import Array, JobError
from ebbtide.job.casting import fits

# For each reduction, how it combines two of Python's numbers, and two of NumPy's. A NaN always wins min and max.
REDUCTIONS: dict[str, tuple[Callable[[Any, Any], Any], np.ufunc]] = {
    "sum": (operator.add, np.add),
    "prod": (operator.mul, np.multiply),
    "min": (lambda a, b: a if a <= b or a != a else b, np.minimum),
    "max": (lambda a, b: a if a >= b or a != a else b, np.maximum),
    "all": (lambda a, b: bool(a and b), np.logical_and),
    "any": (lambda a, b: bool(a or b), np.logical_or),
}
_NUMBERS = frozenset({float, int, bool, complex})
_LOGICAL = "all", "any"


def operand(value: Any, op: str) -> Any:
    """A checked copy of a value to reduce, in the very form that it would have after crossing the wire."""
    kind = type(value)
    if kind in _NUMBERS:
        return bool(value) if op in _LOGICAL else value
    if (kind is np.ndarray or isinstance(value, np.generic)) and value.dtype.kind in "biufc":
        if op in _LOGICAL:  # here, since a group of one block combines nothing
            return value.astype(bool, order="C")
        if value.dtype.kind == "b" and op in ("sum", "prod"):  # NumPy would give True + True = True
            return value.astype(np.int64, order="C")
        return value.copy("C") if kind is np.ndarray else value
    if kind is tuple or isinstance(value, list):
        items = [operand(item, op) for item in value]
        return tuple(items) if kind is tuple else items
    if isinstance(value, dict):
        return {key: operand(item, op) for key, item in value.items()}
    what = f"an array of {value.dtype}" if kind is np.ndarray else f"a {kind.__qualname__}"
    raise JobError(f"allreduce takes numbers, numeric arrays, and tuples, lists or dicts of them, not {what}")


def _outline(value: Any) -> str:
    if isinstance(value, dict):
        return f"a dict with keys {sorted(map(repr, value))}"
    if isinstance(value, tuple | list):
        return f"a {type(value).__name__} of {len(value)}"
    shape = getattr(value, "shape", ())
    return f"an array of shape {shape}" if shape else "a number"


def _combine(op: str, left: Any, right: Any) -> Any:
    kind = type(left)
    plain, ufunc = REDUCTIONS[op]
    if kind in _NUMBERS and type(right) in _NUMBERS:
        combined = plain(left, right)
        for one in (left, right) if type(combined) in (float, complex) and op in ("sum", "prod") else ():
            if type(one) is int and float(one) != one:  # Python compares the two exactly
                raise ValueError("one block gave an int, and another a float, so integers would be rounded")
        return combined
    if kind is tuple or kind is list:
        if type(right) is kind and len(left) == len(right):
            return kind(map(partial(_combine, op), left, right))
    elif kind is dict:
        if type(right) is dict and left.keys() == right.keys():
            return {key: _combine(op, item, right[key]) for key, item in left.items()}
    elif type(right) not in (tuple, list, dict) and getattr(left, "shape", ()) == getattr(right, "shape", ()):
        # A numpy.float64 travels as Python's float, which NumPy would round to the other operand's precision.
        left, right = (np.asarray(one)[()] if type(one) in (float, complex) else one for one in (left, right))
        with np.errstate(all="ignore"):  # or a warning would depend on which process does this step
            combined = ufunc(left, right)
        if op not in _LOGICAL:
            _refuse_rounding(op, np.asarray(left), np.asarray(right), combined)
        return combined
    raise ValueError(f"one block gave {_outline(left)}, and another {_outline(right)}")


def _refuse_rounding(op: str, left: Array, right: Array, combined: Array) -> None:
    """NumPy promotes int64 to float64 beside a float or a uint64, though that does not hold every integer."""
    for one in (left, right):
        if one.dtype.kind not in "iu" or one.dtype == combined.dtype:
            continue
        if not fits(one[one.astype(combined.dtype) == combined] if op in ("min", "max") else one, combined.dtype):
            raise ValueError(f"one block gave {left.dtype}, and another {right.dtype}, so integers would be rounded")


def _cannot_round(kinds: set[type]) -> bool:
    """Whether these are Python's numbers, among which no integer meets a float."""
    return kinds <= _NUMBERS and (int not in kinds or kinds <= {int, bool})


def _in_pairs(combine: Callable[[Any, Any], Any], values: list[Any]) -> Any:
    span = 1
    while span < len(values):
        for left in range(0, len(values) - span, 2 * span):
            values[left] = combine(values[left], values[left + span])
        span *= 2
    return values[0]


def reduce_all(op: str, values: list[Any]) -> Any:
    """Combine the values of all blocks, or of neighbouring subtrees of one height, using up the list."""
    plain, ufunc = REDUCTIONS[op]
    kinds = set(map(type, values))
    if _cannot_round(kinds):
        return _in_pairs(plain, values)
    if kinds == {np.ndarray} and len({(value.shape, value.dtype) for value in values}) == 1 and values[0].ndim:
        with np.errstate(all="ignore"):
            return _in_pairs(ufunc, values)
    if kinds == {tuple} and len(set(map(len, values))) == 1 and _cannot_round(set(map(type, chain(*values)))):
        return _in_pairs(lambda left, right: tuple(map(plain, left, right)), values)
    return _in_pairs(partial(_combine, op), values)
