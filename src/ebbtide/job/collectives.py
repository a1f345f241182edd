"""Collective calls: each worker sends one `Contribution`, and a `Collector` answers all with one `Verdict`.

Floating-point addition is not associative, so a reduction follows one binary tree over the block numbers, whoever
holds the blocks and whatever arrives first. A worker combines the subtrees that it holds whole; the collector does
the rest. Nodes are numbered as in a heap: the root is 1, and block i is the leaf `width + i`.
"""

import operator
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any

import numpy as np
from msgspec import Struct

from ebbtide.job.api import JobError
from ebbtide.job.values import dumps, loads

BROADCAST, GATHER, ALLGATHER = "broadcast", "gather", "allgather"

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


class Contribution(Struct, array_like=True, gc=False):
    """One worker's part in one collective call."""

    call: str  # a key of REDUCTIONS, or BROADCAST, GATHER or ALLGATHER
    root: int
    iteration: int
    block: int  # one of the blocks that it speaks for, to name in errors
    count: int  # how many it speaks for
    keys: list[int]  # tree nodes in a reduction, else blocks
    values: list[float | bytes]  # a float travels bare, since most reductions are of one
    boxed: bool = False  # some bare float was a numpy.float64, so the answer is one too


class Verdict(Struct, array_like=True, gc=False):
    """The outcome of one collective call."""

    payload: float | bytes | list[bytes] | None
    boxed: bool = False
    only_for: int | None = None  # the block that alone needs the payload

    def hollow(self) -> "Verdict":
        """The copy for workers that do not hold block `only_for`."""
        return Verdict(None, False, self.only_for)

    def value_for(self, block: int) -> Any:
        """What the call returns in this block: a copy of its own."""
        payload = self.payload
        if type(payload) is float:
            return np.float64(payload) if self.boxed else payload
        if type(payload) is bytes:
            return loads(payload)
        if type(payload) is list and self.only_for in (None, block):
            return [loads(item) for item in payload]
        return None


def describe(call: str, root: int) -> str:
    if call in REDUCTIONS:
        return f'allreduce("{call}")'
    return call if call == ALLGATHER else f"{call}(root={root})"


def when(iteration: int) -> str:
    return "setup" if iteration < 0 else f"iteration {iteration}"


def mismatch(iteration: int, block: int, deed: str, other: int, other_deed: str) -> JobError:
    return JobError(
        f"mismatched collectives in {when(iteration)}: block {block} {deed}, but block {other} {other_deed}. "
        "Every block must make the same collective calls in the same order"
    )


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
        with np.errstate(all="ignore"):  # or a warning would depend on which process does this step
            return ufunc(left, right)
    raise ValueError(f"one block gave {_outline(left)}, and another {_outline(right)}")


class Tree:
    """The part of one reduction that is known so far: the values of its largest complete subtrees."""

    def __init__(self, blocks: int) -> None:
        self.width = 1 << (blocks - 1).bit_length()
        self.known: dict[int, Any] = {}
        self._childless = set()  # right siblings that lie wholly beyond the last block
        last = self.width + blocks - 1
        while last > 1:
            if not last & 1:
                self._childless.add(last + 1)
            last >>= 1

    def add(self, op: str, iteration: int, nodes: Iterable[int], values: Iterable[Any]) -> None:
        known, childless, plain = self.known, self._childless, REDUCTIONS[op][0]
        try:
            for node, value in zip(nodes, values, strict=True):
                if type(value) is bytes:
                    value = loads(value)
                while True:
                    sibling = node ^ 1
                    if sibling in known:
                        other = known.pop(sibling)
                        if node & 1:
                            value, other = other, value
                        bare = type(value) is float and type(other) is float
                        value = plain(value, other) if bare else _combine(op, value, other)
                    elif sibling not in childless:
                        break
                    node >>= 1
                known[node] = value
        except (ArithmeticError, TypeError, ValueError) as error:
            raise JobError(f"{describe(op, 0)} failed in {when(iteration)}: {error}") from None

    def drain(self) -> tuple[list[int], list[float | bytes]]:
        known, self.known = self.known, {}
        return list(known), [value if type(value) is float else dumps(value) for value in known.values()]


def contribute(
    tree: Tree, call: str, root: int, iteration: int, blocks: Sequence[int], values: list[Any], boxed: bool
) -> Contribution:
    """Pack what one worker's blocks passed: operands for a reduction, else encoded values."""
    if call in REDUCTIONS:
        width = tree.width
        tree.add(call, iteration, [width + block for block in blocks], values)
        keys, values = tree.drain()
    else:
        keys = [block for block, value in zip(blocks, values, strict=True) if value is not None]
        values = [value for value in values if value is not None]
    return Contribution(call, root, iteration, blocks[0], len(blocks), keys, values, boxed)


class Collector:
    """Completes one collective call at a time."""

    def __init__(self, blocks: int) -> None:
        self._blocks = blocks
        self._tree = Tree(blocks)
        self._gathered: dict[int, Any] = {}
        self._count = 0
        self._boxed = False
        self.pending: Contribution | None = None  # the first contribution to the call under way

    def add(self, contribution: Contribution) -> Verdict | None:
        """Return the verdict once every block has been heard."""
        first, call = self.pending, contribution.call
        if first is None:
            self.pending = first = contribution
        elif call != first.call or contribution.root != first.root:
            raise mismatch(
                first.iteration,
                first.block,
                f"called {describe(first.call, first.root)}",
                contribution.block,
                f"called {describe(call, contribution.root)}",
            )
        if call in REDUCTIONS:
            self._tree.add(call, first.iteration, contribution.keys, contribution.values)
            self._boxed |= contribution.boxed
        else:
            self._gathered.update(zip(contribution.keys, contribution.values, strict=True))
        self._count += contribution.count
        return self._conclude(first) if self._count >= self._blocks else None

    def _conclude(self, first: Contribution) -> Verdict:
        gathered, boxed = self._gathered, self._boxed
        self.pending, self._gathered, self._count, self._boxed = None, {}, 0, False
        if first.call in REDUCTIONS:
            nodes, values = self._tree.drain()
            if nodes != [1]:
                raise RuntimeError("the contributions to a reduction did not cover each block once")
            return Verdict(values[0], boxed)
        if first.call == BROADCAST:
            return Verdict(gathered[first.root])
        payload = [gathered[block] for block in range(self._blocks)]
        return Verdict(payload, only_for=first.root if first.call == GATHER else None)
