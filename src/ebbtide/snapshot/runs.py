"""Says which page of an image belongs at each address of a process.

A page's *number* is its address over the size of a page. Arrays of numbers are always in rising order, and each goes
with an array of slots. A *run* is a stretch in which both rise by one: its first number, its first slot and its length.
"""

import numpy as np
from numpy.typing import NDArray

from ebbtide.snapshot.image import PAGE_BYTES, Numbers

NOWHERE = -1  # in place of a slot or an index

Mask = NDArray[np.bool_]


def join(numbers: Numbers, slots: Numbers) -> Numbers:
    """The runs, one in each row. Neighbours that are both `NOWHERE` form a run too."""
    steps = np.diff(slots, prepend=NOWHERE)
    follows = np.where(slots - steps == NOWHERE, steps == 0, steps == 1) & (np.diff(numbers, prepend=-2) == 1)
    firsts = np.flatnonzero(~follows)
    return np.column_stack([numbers[firsts], slots[firsts], np.diff(firsts, append=len(numbers))])


def split(encoded: bytes) -> tuple[Numbers, Numbers]:
    """The numbers and slots, given the bytes of what `join` returned."""
    numbers, slots, lengths = decode(encoded).T
    within = np.arange(lengths.sum()) - np.repeat(np.cumsum(lengths) - lengths, lengths)
    firsts = np.repeat(slots, lengths)
    return np.repeat(numbers, lengths) + within, np.where(firsts == NOWHERE, NOWHERE, firsts + within)


def decode(encoded: bytes) -> Numbers:
    return np.frombuffer(encoded, np.int64).reshape(-1, 3)


def look_up(wanted: Numbers, numbers: Numbers, values: Numbers) -> Numbers:
    """The value that goes with each wanted number, or `NOWHERE` if it is not among `numbers`."""
    if not len(numbers):
        return np.full(len(wanted), NOWHERE)
    places = np.searchsorted(numbers[:-1], wanted)
    return np.where(numbers[places] == wanted, values[places], NOWHERE)


def count_within(numbers: Numbers, ranges: list[tuple[int, int]]) -> Numbers:
    """How many of the pages lie between each start and end address."""
    return np.diff(np.searchsorted(numbers, _bounds(ranges)))[::2]


def are_within(numbers: Numbers, ranges: list[tuple[int, int]]) -> Mask:
    """Whether each page lies in one of the ranges, which are in order."""
    return (np.searchsorted(_bounds(ranges), numbers, side="right") % 2).astype(bool)


def _bounds(ranges: list[tuple[int, int]]) -> Numbers:
    return np.array(ranges, np.int64).ravel() // PAGE_BYTES
