"""Proves cheaply that a block's variables are as they were when last saved, so that the saved bytes can be used again.

A snapshot lists every object that the variables lead to, with what saving reads from that object. The variables are
unchanged if each of those readings gives the very same objects again. The proof may fail for variables that have not
changed, which costs only a new save, but it never holds for variables that have. So there is no snapshot of variables
that hold an object of a kind that this module does not know how to read.
"""

import enum
import gc
import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from operator import is_
from pathlib import PurePath
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np

from ebbtide.job.api import Block
from ebbtide.job.ranks import inventory, objects, resources, sets
from ebbtide.job.ranks.inventory import Inventory
from ebbtide.job.ranks.objects import Array, Kind
from ebbtide.job.ranks.saving import LEAST_ADDRESS, ids_in_state, state_parts
from ebbtide.job.values import Parts

MOST_BYTES, MOST_OBJECTS = 64 << 10, 20_000  # to remember more would take too much memory
_IMMUTABLE = frozenset({type(None), bool, int, float, complex, bytes, range, CodeType})
_WRAPPERS = (property, classmethod, staticmethod)  # they cannot be pickled, and hold nothing but references
_COMPARED_BY_VALUE = (int, str, bytes)  # a reading may make these anew. Equal floats may differ, as 0.0 and -0.0 do.

Reader = Callable[[Any], list[Any]]


class _UnreadableError(Exception):
    """The variables hold an object whose changes a snapshot could miss."""


class LastSave:
    """A block's variables as they were last saved, if they were small, and the snapshot that shows them to be current.

    `roots` are the objects from which the variables are reached. The block's context must be the current one.
    """

    def __init__(self, built: Inventory) -> None:
        self._built, self._data = built, b""
        self._snapshot: _Snapshot | None = None
        self._tried = False  # to take a snapshot of what gave `_data`

    def if_current(self, roots: list[Any], state: Any) -> bytes | None:
        with suppress(Exception):  # a new save will meet the same error, and say where
            if self._snapshot and self._snapshot.holds(roots, state):
                return self._data
        return None

    def replace(self, parts: Parts, roots: list[Any] | None) -> None:
        """Notes a new save. There are no `roots` if it depended on more than the objects that they lead to.

        Variables that always change would never gain by a snapshot. So after the first save, one is taken only when two
        saves in a row have been equal.
        """
        before, self._snapshot = self._data, None
        self._data = b"".join(parts) if roots and sum(map(len, parts)) <= MOST_BYTES else b""
        self._tried &= self._data == before
        if roots and self._data and before in (b"", self._data) and not self._tried:
            self._tried = True
            with suppress(Exception):
                self._snapshot, self._tried = _Snapshot(self._built, roots), False


class _Snapshot:
    """What saving reads from each object that `roots` lead to. Raises `_UnreadableError`."""

    def __init__(self, built: Inventory, roots: list[Any]) -> None:
        self._built, self._roots, self._folders = built, roots, tuple(built.folders.values())
        self._readings: list[tuple[Reader, Any, list[Any]]] = []
        self._ids: set[int] = set()  # of the objects that can change in place, and any ints that could be such ids
        seen, queue = set[int](), list(roots)
        for obj in queue:  # which grows meanwhile, and keeps each object alive so that its id stays its own
            if type(obj) is int and obj >= LEAST_ADDRESS:
                self._ids.add(obj)
            elif type(obj) not in _IMMUTABLE and id(obj) not in seen:
                seen.add(id(obj))
                queue += self._visit(obj)
                if len(queue) > MOST_OBJECTS:
                    raise _UnreadableError

    def holds(self, roots: list[Any], state: Any) -> bool:
        """Whether nothing has changed. A variable that has come to share an object with the state has changed."""
        if not _same(roots, self._roots) or not self._ids.isdisjoint(ids_in_state(list(state_parts(state)))):
            return False
        return all(_same(read(obj), before) for read, obj, before in self._readings)

    def _visit(self, obj: Any) -> Iterable[Any]:
        """Takes the readings of one object, and returns the objects that it leads to."""
        cls, own, item = type(obj), self._built.own, self._built.items.get(id(obj))
        if cls is tuple:
            return tuple(obj)
        if cls is str or issubclass(cls, PurePath):
            return self._read(_folder_exists, obj) if str(obj).startswith(self._folders) else ()
        if cls is list or cls is dict:
            if item and item.kind is Kind.HANDLE:  # it is constant data, or a value of `ebbtide.once`
                self._ids.add(id(obj))
                return ()
            return self._read(inventory.members_of, obj)
        kind = item.kind if item else objects.kind_of(obj, own)
        if kind is Kind.GLOBAL:
            if not issubclass(cls, ModuleType | type | FunctionType):
                self._read(lambda one: [*(objects.global_name(one, own) or ())], obj)
            return ()
        if kind is Kind.HANDLE and issubclass(cls, type):  # a library's class, of which only the name is saved
            return ()
        if issubclass(cls, Block) or (kind is Kind.ATOM and issubclass(cls, np.number | np.bool_ | enum.Enum)):
            return ()
        # A snapshot keeps objects alive, as the inventory does. The job must not be able to tell that of any other.
        if not item and (cls.__weakrefoffset__ or hasattr(cls, "__del__")):
            raise _UnreadableError
        if item and cls in _WRAPPERS:  # of a function in it that the inventory does not list, nothing is saved
            held = self._read(gc.get_referents, obj)
            return [one for one in held if type(one) is not FunctionType or id(one) in self._built.items]
        if kind in (Kind.TUPLE, Kind.OTHER) and (held := self._read(_reduction, obj)):
            return held
        if item and kind is Kind.HANDLE and not (objects.wraps_others(obj) or resources.has_contents(obj, own)):
            self._read(_position, obj)
            return ()
        if item and kind is Kind.ARRAY and cls is np.ndarray and obj.flags.owndata:
            self._read(_array, obj)
            return ()
        if item and kind is Kind.MUTABLE:
            return self._visit_mutable(obj)
        raise _UnreadableError

    def _visit_mutable(self, obj: Any) -> Iterable[Any]:
        cls = type(obj)
        if issubclass(cls, set):
            self._read(_set_layout, obj)
        parts = objects.code_parts(obj)
        if issubclass(cls, type | ModuleType):
            self._read(_namespace, obj)
            return [*_entries(obj), *parts]
        return [*self._read(_entries, obj), *parts]

    def _read(self, read: Reader, obj: Any) -> list[Any]:
        self._ids.add(id(obj))
        self._readings.append((read, obj, reading := read(obj)))
        return reading


def _same(now: list[Any], before: list[Any]) -> bool:
    return len(now) == len(before) and (
        all(map(is_, now, before))
        or all(
            new is old or (type(new) is type(old) and type(new) in _COMPARED_BY_VALUE and new == old)
            for new, old in zip(now, before, strict=True)
        )
    )


def _entries(obj: Any) -> list[Any]:
    entries = objects.entries(obj)
    attributes = [label for label in entries if type(label) is str]
    keys = [label[0] for label in entries if type(label) is tuple and label]
    return [type(obj), len(attributes), *attributes, *keys, *entries.values()]


def _namespace(obj: Any) -> list[Any]:
    """All of a module or class, which is quicker to read than its entries alone."""
    names = vars(obj)
    return [type(obj), *names, *names.values(), *(obj.__bases__ if isinstance(obj, type) else ())]


def _reduction(obj: Any) -> list[Any]:
    """What `pickle` would save. Empty if it would refuse, or would save only a name."""
    reduced = objects.reduce(obj)
    if type(reduced) is not tuple:
        return []
    function, arguments, *rest = reduced
    return [type(obj), function, len(arguments), *arguments, *rest]


def _position(handle: Any) -> list[Any]:
    """This also flushes a file, as saving does."""
    return [*(resources.position_of(handle) or ())]


def _array(array: Array) -> list[Any]:
    contents = inventory.checksum_of(array)
    return [contents, array.dtype, array.dtype.names, array.flags.writeable, *array.shape, *array.strides]


def _set_layout(members: set[Any]) -> list[Any]:
    return [*sets.order_of(members)[1:]]


def _folder_exists(path: str | PurePath) -> list[Any]:
    return [os.path.isdir(path)]
