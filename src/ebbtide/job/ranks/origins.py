"""Hashes how a build has left each variable, to tell whether another job's code or parameters start it differently.

An *origin* has two halves. The *near* one covers what is saved by value with the object, and so counts if the object
is changed in place. The far one adds the objects that were first reached through it, and counts if it is replaced.
"""

import time
from collections.abc import Iterable, Mapping
from datetime import datetime
from enum import Enum
from pathlib import PurePath
from types import FunctionType, ModuleType
from typing import TYPE_CHECKING, Any
from uuid import UUID

import numpy as np
from xxhash import xxh3_64_digest

from ebbtide.job.ranks import objects
from ebbtide.job.ranks.objects import Kind

if TYPE_CHECKING:
    from ebbtide.job.ranks.inventory import Item

NEAR = slice(8)
_YEAR_S = 365 * 86400


def is_time(value: Any) -> bool:
    """Readings of the clock differ between any two builds, whatever their parameters."""
    return type(value) is float and abs(value - time.time()) < _YEAR_S


def _is_new_each_time(value: Any) -> bool:
    if type(value) is datetime:
        return abs(datetime.now(value.tzinfo) - value).days == 0
    return is_time(value) or type(value) is UUID


class Origins:
    """Works on the `items` of one inventory. Paths in its `folders` differ between builds, and are left out."""

    def __init__(self, items: Mapping[int, "Item"], folders: Iterable[str]) -> None:
        self._items, self._folders = items, tuple(folders)

    def note(self, new: list["Item"], inside: Mapping[int, list[Any]]) -> None:
        """`new` is in the order in which they were reached. By id, `inside` has the items in libraries' objects."""
        later: set[int] = set()
        for item in reversed(new):
            if not issubclass(type(item.obj), type | ModuleType) and not _is_new_each_time(item.obj):
                held = [self._items[id(one)] for one in inside.get(id(item.obj), ())]
                near = _hash(self._contents(item, held))
                beyond = [one.origin if id(one.obj) in later else one.checksum for one in held]
                item.origin = near + _hash((beyond, self._code_in(item)))
                later.add(id(item.obj))

    def of(self, value: Any) -> bytes | None:
        """For anything that the build has left in a variable. `...` stands for a variable that it has not set."""
        if value is ...:
            return None
        if item := self._items.get(id(value)):
            return item.origin
        held: list[Item] = []
        return _hash(self._describe(value, held)) + _hash([one.origin for one in held])

    def _contents(self, item: "Item", held: list["Item"]) -> Any:
        if item.first is None:
            members = () if item.checksum else item.members or ()
            return item.checksum, item.layout, item.first_contents, [self._describe(one, held) for one in members]
        if objects.is_generator(item.obj):
            return item.first[()]
        entries = [one for one in item.first.items() if one[0] not in item.kept]
        cells = objects.parts(item.obj) if type(item.obj) is FunctionType else []
        return [self._describe(one, held) for one in (*entries, *cells)]

    @staticmethod
    def _code_in(item: "Item") -> list[str]:
        values = item.obj, *(item.first or {}).values()
        return [one.__name__ for one in values if issubclass(type(one), type | FunctionType | np.ufunc)]

    def _describe(self, value: Any, held: list["Item"]) -> Any:
        """Plain data that is the same in every process. The items that it only refers to are added to `held`."""
        if _is_new_each_time(value):
            return None
        cls = type(value)
        if cls is str or issubclass(cls, PurePath):
            return None if str(value).startswith(self._folders) else str(value)
        if item := self._items.get(id(value)):
            held.append(item)
            if item.kind not in (Kind.ATOM, Kind.TUPLE, Kind.OTHER):
                return None
            return item.origin[NEAR] if item.origin else _hash(self._contents(item, []))
        if cls in objects.SCALARS:
            return hex(value) if cls is int else value  # Python refuses to print a long one in decimal
        if issubclass(cls, np.ndarray):
            root = objects.root_of(value)
            return root is not value and self._describe(root, held), objects.describe_view(value, root)[:4]
        if issubclass(cls, frozenset):
            return sorted(repr(self._describe(one, [])) for one in value)
        if issubclass(cls, tuple | np.random.Generator):
            return [self._describe(one, held) for one in (value if issubclass(cls, tuple) else objects.parts(value))]
        if cls is bytes:
            return xxh3_64_digest(value)
        is_plain = issubclass(cls, np.generic | np.dtype) or cls in (complex, range)
        return repr(value) if is_plain else value.name if issubclass(cls, Enum) else cls.__name__


def _hash(data: Any) -> bytes:
    return xxh3_64_digest(ascii(data).encode())
