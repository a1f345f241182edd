"""Summarises all that a hook produced: what it sent and emitted, what it returned, and the state that it left.

Values are split into small *leaves*, so that a timing in one entry of a state does not hide a difference in the next.
"""

from collections.abc import Iterable, Mapping
from types import SimpleNamespace
from typing import Any

import numpy as np
from msgspec import Struct

from ebbtide.job import values
from ebbtide.job.api import JobError

MOST_KEYS = 256  # a larger dict is one leaf
MOST_ITEMS = 16  # so is a longer list or array
SAMPLES = 16
SEPARATOR = "\0"  # between the parts of a leaf's path
SENT = "the value sent"  # in the path of whatever reaches another block unchanged
_TEXT_CHARS = 80

Number = bool | int | float


class Leaf(Struct, array_like=True, gc=False):
    text: str  # equal for equal values, and fit to show
    sample: tuple[float, ...] = ()  # some of its numbers; none for a lone integer
    array: bool = False  # it stands for a whole array
    container: bool = False  # the text gives only its keys or its length, and its items are leaves of their own


class Reading(Struct, array_like=True):
    """What a play did to a number outside the state."""

    place: tuple[str, ...]
    before: Number | None
    after: Number
    gaps: list[int]  # for each comparison of an integer: how much larger it would have had to be, to tip it


class Outcome(Struct):
    """What one run of a hook produced, in the order in which it did."""

    leaves: dict[str, Leaf] = {}
    stopped: str | None = None  # why the hook did not reach its end
    changed: list[tuple[str, ...]] = []  # in the last outcome of a batch: the residue that the batch has left
    readings: list[Reading] = []  # of the places that the recording watches
    # Only a repeat with a distorted clock finds out the following.
    read_outside: bool = False  # it read a file that has changed since, asked about its process, or ran a program
    drew_entropy: bool = False  # it asked the system for random bytes
    generators: list[int] = []  # the final states of the generators outside the state that it drew from

    def add(self, path: str, value: Any, whole_arrays: bool = False) -> None:
        """Adds the leaves of a value. Small arrays are split into their elements, unless `whole_arrays` is set."""
        kind = type(value)
        if kind is float:
            self.leaves[path] = Leaf(repr(value), (value,))
        elif value is None or kind is bool or (kind is int and value.bit_length() < 200):
            self.leaves[path] = Leaf(repr(value))
        elif kind is str and len(value) <= _TEXT_CHARS:
            self.leaves[path] = Leaf(ascii(value))
        elif isinstance(value, np.ndarray | np.generic):
            self._add_array(path, np.asarray(value), whole_arrays)
        elif isinstance(value, SimpleNamespace):
            self.add(path, vars(value), whole_arrays)
        elif isinstance(value, Mapping) and len(value) <= MOST_KEYS:
            self._add_items(path, f"a dict with the keys {list(value)!a}", value.items(), whole_arrays)
        elif isinstance(value, list | tuple) and len(value) <= MOST_ITEMS:
            self._add_items(path, f"a sequence of {len(value)}", enumerate(value), whole_arrays)
        else:
            self.leaves[path] = Leaf(f"a {kind.__name__} with the checksum {_checksum(value)}")

    def _add_items(self, path: str, text: str, items: Iterable[tuple[Any, Any]], whole_arrays: bool) -> None:
        self.leaves[path] = Leaf(text, container=True)
        if path.count(SEPARATOR) < values.MAX_DEPTH:
            for key, item in items:
                self.add(f"{path}{SEPARATOR}[{key!a}]", item, whole_arrays)

    def _add_array(self, path: str, array: Any, whole: bool) -> None:
        numeric = array.dtype.kind in "biuf" and array.itemsize <= 8
        if numeric and not array.ndim:
            self.add(path, array.item())
        elif numeric and array.size <= MOST_ITEMS and not whole:
            self._add_items(path, f"an array of shape {array.shape}", enumerate(array.ravel().tolist()), whole)
        else:
            sample = array.flat[:: array.size // SAMPLES | 1].real if numeric or array.dtype.char in "FD" else ()
            self.leaves[path] = Leaf(f"an array with the checksum {_checksum(array)}", tuple(map(float, sample)), True)


def _checksum(value: Any) -> str:
    try:
        return values.checksum(values.dump_parts(value))[:16]
    except JobError:
        return "of a value that cannot be sent"  # the call that it was passed to says so
