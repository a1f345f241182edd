"""What `ebbtide check` finds, and how it puts that into words."""

from collections.abc import Iterable
from types import SimpleNamespace
from typing import Any

import numpy as np
from msgspec import Struct

from ebbtide.job import values
from ebbtide.job.api import when

DEFAULT_ITERATIONS, DEFAULT_S = 10_000, 20.0  # whichever the plain run reaches first
FIRST_ITERATIONS = 20  # so many are checked however long they take
NOT_REPEATABLE = (
    "Two plain runs differ too, so no move is to blame: look for the clock, or for random numbers that are not seeded."
)


class Difference(Struct, frozen=True):
    """The first place at which the moved run differs from the plain one."""

    block: int | None  # None if no one block is to blame
    iteration: int  # -1 is setup; one past the last is the result
    detail: str


class Report(Struct, frozen=True):
    """What a check has found."""

    ok: bool
    blocks: int
    iterations: int  # how many were the same in both runs
    ended: bool  # the job came to its own end, so nothing was left unchecked
    difference: Difference | None
    advice: list[str]  # likely mistakes that both runs share
    summary: str  # all of the above, for a person


def locate(where: str, plain: Any, moved: Any) -> str:
    """Describe the first place at which two unequal values differ."""
    keys: Iterable[Any] = ()
    if type(plain) is type(moved):
        if isinstance(plain, SimpleNamespace):
            return locate(where, vars(plain), vars(moved))
        if isinstance(plain, dict) and list(plain) == list(moved):
            keys = plain
        elif isinstance(plain, list | tuple) and len(plain) == len(moved):
            keys = range(len(plain))
        elif isinstance(plain, np.ndarray) and (plain.shape, plain.dtype) == (moved.shape, moved.dtype):
            unequal = np.frombuffer(plain.tobytes(), np.uint8) != np.frombuffer(moved.tobytes(), np.uint8)
            if unequal.any():
                place = tuple(map(int, np.unravel_index(unequal.argmax() // plain.itemsize, plain.shape)))
                return locate(f"{where}{list(place)}", plain[place].item(), moved[place].item())
    for key in keys:
        if values.dumps(plain[key]) != values.dumps(moved[key]):
            return locate(f"{where}[{key!r}]", plain[key], moved[key])
    return f"{where} is {plain!r:.200} in the plain run, but {moved!r:.200} in the moved one"


def report(blocks: int, end: int, stopped: bool, difference: Difference | None, hint: str, advice: list[str]) -> Report:
    """The plain run took `end` iterations, and `stopped` by itself. `hint` says what may cause the difference."""
    done = max(0, min(difference.iteration, end)) if difference else end
    if difference is None:
        extent = f"all {done}" if stopped else f"the first {done}"
        summary = f"Same bits, plain and moved, for {blocks} blocks through {extent} iterations."
    else:
        where = "the result" if difference.iteration == end else when(difference.iteration)
        who = "The job" if difference.block is None else f"Block {difference.block}"
        summary = f"{who} differs in {where}: {difference.detail}\n{hint}"
    summary = "\n".join([summary, *(f"Warning: {line}" for line in advice)])
    return Report(difference is None, blocks, done, stopped and done == end, difference, advice, summary)
