"""What workers tell each other in a collective call.

Each worker that holds blocks of the group makes one `Contribution`. Contributions are merged, in any grouping, until
one covers every block, and `conclude` turns that one into the `CollectiveResult`. The runtime decides which worker
sends what to which. Large values do not travel here: the blocks send them to each other as ordinary messages.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import Any, cast

import numpy as np
from msgspec import Struct

from ebbtide.job.api import JobError
from ebbtide.job.api import when as when
from ebbtide.job.reductions import REDUCTIONS, reduce
from ebbtide.job.spec import MAX_BLOCKS
from ebbtide.job.values import dumps, loads

BROADCAST, GATHER, ALLGATHER, SCATTER = "broadcast", "gather", "allgather", "scatter"
MOST_REDUCED_BYTES = 1 << 32  # the limit of msgpack
WORLD = 0  # the number of the group of all blocks

# Floats and tuples of floats travel bare, since most reductions are of those. Every other value is encoded.
Wire = float | tuple[float, ...] | bytes


class Call(Struct, array_like=True, frozen=True, gc=False):
    """What all blocks of a collective must agree on."""

    name: str  # the name of a reduction, or else of the method that was called
    root: int = 0
    buffer: str = ""  # the size and type of the array, in the calls that fill one

    def __str__(self) -> str:
        if self.name in REDUCTIONS:
            return f'Allreduce({self.buffer}, "{self.name}")' if self.buffer else f'allreduce("{self.name}")'
        details = [self.buffer] if self.buffer else []
        if self.name in (BROADCAST, GATHER, SCATTER, "Bcast"):
            details.append(f"root={self.root}")
        return f"{self.name}({', '.join(details)})" if details else self.name


@lru_cache(maxsize=1024)
def call_on(name: str, root: int, dtype: str, size: int) -> Call:
    """A call that fills an array of this type and size."""
    return Call(name, root, f"{size} of {dtype}")


class Contribution(Struct, array_like=True, gc=False):
    """The part that some blocks have in one collective call."""

    call: Call
    iteration: int
    group: int
    turn: int  # how many collectives the group has completed in this iteration
    size: int  # how many blocks the group has
    block: int  # one of the blocks that it covers, to name in errors
    count: int  # how many it covers
    keys: tuple[int, ...]  # tree nodes in a reduction, else the blocks' numbers in the group
    values: list[Wire]
    boxed: int = 0  # bit i is set if bare float i was a numpy.float64 in some block, so that the answer is one too
    latest_s: float = 0.0  # the critical-path clock of the worker that joined last


class CollectiveResult(Struct, array_like=True, gc=False):
    """The result of one collective call, as every worker of the group receives it."""

    group: int
    values: list[Wire]  # the result of a reduction; else the values that were passed, in block order
    boxed: int = 0
    latest_s: float = 0.0

    def reduced(self) -> Any:
        """The result of a reduction, as a copy that the caller may change."""
        value, boxed = self.values[0], self.boxed
        if isinstance(value, bytes):
            return loads(value)
        if not boxed:
            return value
        if isinstance(value, tuple):
            return tuple([np.float64(item) if boxed >> at & 1 else item for at, item in enumerate(value)])
        return np.float64(value)


def group_number(context: int, first_block: int) -> int:
    """Names a group that `Split` made. No block is in two groups of one context, so the name is unique."""
    return context * MAX_BLOCKS + first_block


def mismatch(iteration: int, block: int, call: Call, other: int, other_call: Call | None) -> JobError:
    """The error for two blocks that made different calls. `other_call` is None if that block made no call at all."""
    action = f"called {other_call}" if other_call else "returned without calling it"
    return JobError(
        f"mismatched collectives in {when(iteration)}: block {block} called {call}, but block {other} {action}. "
        "Every block must make the same collective calls in the same order"
    )


def _wire(value: Any) -> Wire:
    kind = type(value)
    bare = kind is float or (kind is tuple and set(map(type, value)) == {float})
    if bare:
        return cast(Wire, value)
    if len(encoded := dumps(value)) >= MOST_REDUCED_BYTES:
        raise JobError(f"a value to reduce must be under {MOST_REDUCED_BYTES >> 30} GiB: reduce it in parts")
    return encoded


def _reduced(call: Call, iteration: int, size: int, nodes: tuple[int, ...], values: list[Any]) -> tuple[Any, Any]:
    try:
        nodes, values = reduce(call.name, size, nodes, values)
    except (ArithmeticError, TypeError, ValueError) as error:
        raise JobError(f"{call} failed in {when(iteration)}: {error}") from None
    for at, value in enumerate(values):
        if type(value) is not float:
            values[at] = _wire(value)
    return nodes, values


def pack(
    call: Call, iteration: int, size: int, ranks: Sequence[int], nodes: tuple[int, ...], offers: list[Any]
) -> tuple[tuple[int, ...], list[Wire]]:
    """The keys and values of one worker's contribution. Its blocks offer operands, or else encoded values or None."""
    if call.name in REDUCTIONS:
        return _reduced(call, iteration, size, nodes, offers)
    keys = tuple([rank for rank, offer in zip(ranks, offers, strict=True) if offer is not None])
    return keys, [offer for offer in offers if offer is not None]


def merge(parts: Sequence[Contribution]) -> Contribution:
    """One contribution that covers the blocks of all these. Raises JobError if their calls differ."""
    first = parts[0]
    if len(parts) == 1:
        return first
    call, count, boxed, latest_s = first.call, 0, 0, 0.0
    keys: tuple[int, ...] = ()
    values: list[Any] = []
    for part in parts:
        if part.call != call:
            raise mismatch(first.iteration, first.block, call, part.block, part.call)
        keys += part.keys
        values += part.values
        count += part.count
        boxed |= part.boxed
        if part.latest_s > latest_s:
            latest_s = part.latest_s
    if call.name in REDUCTIONS:
        operands = values  # decoded in place
        for at, value in enumerate(values):
            if type(value) is bytes:
                operands[at] = loads(value)
        keys, values = _reduced(call, first.iteration, first.size, keys, operands)
    return Contribution(
        call, first.iteration, first.group, first.turn, first.size, first.block, count, keys, values, boxed, latest_s
    )


def conclude(whole: Contribution) -> CollectiveResult:
    """The result, from a contribution that covers every block of its group."""
    values = whole.values
    if whole.count != whole.size or (whole.call.name in REDUCTIONS and whole.keys != (1,)):
        raise RuntimeError("the contributions to a collective did not cover each block once")
    if len(values) > 1:
        values = [value for _, value in sorted(zip(whole.keys, values, strict=True))]
    return CollectiveResult(whole.group, values, whole.boxed, whole.latest_s)


class Collector:
    """Completes the collective calls of engines that are all in one process."""

    def __init__(self, blocks: int) -> None:
        self._blocks = blocks
        self._parts: dict[int, list[Contribution]] = {}  # by group

    def add(self, contribution: Contribution) -> CollectiveResult | None:
        """Return the result once every block of the group has contributed."""
        parts = self._parts.setdefault(contribution.group, [])
        parts.append(contribution)
        if sum(part.count for part in parts) < (self._blocks if contribution.group == WORLD else contribution.size):
            return None
        return conclude(merge(self._parts.pop(contribution.group)))
