"""The arithmetic of reductions.

Floating-point addition is not associative, so a reduction follows one binary tree over the block numbers, whoever
holds the blocks and whatever arrives first. A worker combines the subtrees that it holds whole, and so does each worker
that merges the results of others. Nodes are numbered as in a heap: the root is 1, and block i is the leaf `width + i`.
"""

import operator
from collections.abc import Callable, Sequence
from functools import lru_cache, partial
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


def operand(value: Any, op: str) -> Any:
    """A checked copy of a value to reduce, in the very form that it would have after crossing the wire."""
    kind = type(value)
    if kind in _NUMBERS:
        return value
    if (kind is np.ndarray or isinstance(value, np.generic)) and value.dtype.kind in "biufc":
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
        return plain(left, right)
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
        if op not in ("all", "any"):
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


def first_leaf(blocks: int) -> int:
    """The node of block 0."""
    return 1 << (blocks - 1).bit_length()


def leaves(ranks: Sequence[int], size: int) -> tuple[int, ...]:
    """The tree nodes of these blocks of a group."""
    return tuple(first_leaf(size) + rank for rank in ranks)


@lru_cache(maxsize=256)
def _schedule(blocks: int, nodes: tuple[int, ...]) -> tuple[list[tuple[int, int]], tuple[int, ...], list[int]]:
    """How to combine these nodes as far as possible, in terms of their positions in `nodes`.

    Returns the steps, each of which combines a right position into a left one; the nodes that remain; and the
    positions that then hold their values.
    """
    childless = set()  # right siblings that lie wholly beyond the last block
    last = first_leaf(blocks) + blocks - 1
    while last > 1:
        if not last & 1:
            childless.add(last + 1)
        last >>= 1
    known: dict[int, int] = {}
    steps = []
    for position, node in enumerate(nodes):
        while (sibling := node ^ 1) in known or sibling in childless:
            if sibling in known:
                steps.append((known.pop(sibling), position) if node & 1 else (position, known.pop(sibling)))
                position = steps[-1][0]
            node >>= 1
        known[node] = position
    return steps, tuple(known), list(known.values())


def subtrees(blocks: int, held: Sequence[int]) -> tuple[int, ...]:
    """The nodes whose values `reduce` returns to the worker that holds these blocks, in that order."""
    return _schedule(blocks, leaves(held, blocks))[1]


def reduce(op: str, blocks: int, nodes: tuple[int, ...], values: list[Any]) -> tuple[tuple[int, ...], list[Any]]:
    """Combine the values of these nodes, using up the list. Returns the largest complete subtrees, and their values."""
    steps, remaining, positions = _schedule(blocks, nodes)
    if not steps:
        return remaining, values
    plain, ufunc = REDUCTIONS[op]
    kinds = set(map(type, values))
    if kinds <= _NUMBERS:
        for left, right in steps:
            values[left] = plain(values[left], values[right])
    elif kinds == {np.ndarray} and len({(value.shape, value.dtype) for value in values}) == 1 and values[0].ndim:
        with np.errstate(all="ignore"):
            for left, right in steps:
                values[left] = ufunc(values[left], values[right])
    elif kinds == {tuple} and len(set(map(len, values))) == 1 and set(map(type, chain(*values))) <= _NUMBERS:
        for left, right in steps:
            values[left] = tuple(map(plain, values[left], values[right]))
    else:
        for left, right in steps:
            values[left] = _combine(op, values[left], values[right])
    return remaining, list(map(values.__getitem__, positions))


@lru_cache(maxsize=256)
def _all_leaves(blocks: int) -> tuple[int, ...]:
    return leaves(range(blocks), blocks)


def reduce_all(op: str, values: list[Any]) -> Any:
    """Combine the values of all blocks, or of neighbouring subtrees of one height, using up the list."""
    return reduce(op, len(values), _all_leaves(len(values)), values)[1][0]
