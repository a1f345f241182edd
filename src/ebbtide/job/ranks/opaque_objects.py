"""Shows that a library's object from `ebbtide.once` has not changed, though `pickle` refuses it.

The next build's object then does as well. Its fields are compared, and all the C memory that they lead to.
"""

import gc
import weakref
from typing import Any

from xxhash import xxh3_128_digest

from ebbtide.job.ranks import heap
from ebbtide.job.ranks.allocations import Allocations
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.objects import Fingerprint

_MOST_OBJECTS = 32  # in one value, since each takes a walk of the heap

_watched: weakref.WeakKeyDictionary[Context, dict[int, "_Memory"]] = weakref.WeakKeyDictionary()


def _fields_of(obj: Any) -> bytes:
    return heap.view(id(obj), type(obj).__basicsize__ & -8)[8:].tobytes()  # less the count of references


class _Memory:
    def __init__(self, obj: Any) -> None:
        self._fields, memory = _fields_of(obj), heap.Heap()
        held = {id(type(obj)), *map(id, gc.get_referents(obj))}
        pointers = {one for _, one in heap.candidates_in(self._fields) if one not in held and memory.is_anonymous(one)}
        found = Allocations({("", "", one): one for one in pointers})
        self._is_whole = sum(one.holder < 0 for one in found.pointers) == len(pointers)
        self._is_whole &= not (found.streams or found.unknown or type(obj).__itemsize__)
        self._first = [(at, len(one), xxh3_128_digest(one)) for at, one in zip(found.starts, found.first, strict=True)]

    def is_unchanged(self, obj: Any) -> bool:
        if not self._is_whole or self._fields != _fields_of(obj):
            return False
        return all(
            heap.size_at(at) == size and xxh3_128_digest(heap.view(at, size)) == one for at, size, one in self._first
        )


def watch(value: Any) -> None:
    """Notes such objects in a value that the current block's build has just computed."""
    found = Fingerprint([value], process.current.modules).opaque_parts
    if len(found) <= _MOST_OBJECTS:
        _watched.setdefault(process.current, {}).update({id(one): _Memory(one) for one in found})


def are_unchanged(parts: list[Any]) -> bool:
    watched = _watched.get(process.current, {})
    return bool(parts) and all(id(one) in watched and watched[id(one)].is_unchanged(one) for one in parts)
