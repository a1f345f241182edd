"""Finds which arrays share memory by their addresses, since a view that compiled code makes has no `base` to tell."""

import ctypes
from bisect import bisect_right
from collections.abc import Container, Iterable
from functools import cached_property
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import byte_bounds

from ebbtide.job.ranks import compiled_modules, late_memory, objects, own_memory
from ebbtide.job.ranks.context import memory_at
from ebbtide.job.ranks.inventory import Inventory, pointers_in
from ebbtide.job.ranks.objects import Array, Kind


class Span(NamedTuple):
    """A range of addresses, and either the array that covers it or the name under which it travels as native memory."""

    start: int
    end: int
    holder: Any


def array_at(start: int, end: int) -> Array:
    return np.frombuffer(memory_at(start, end - start), np.uint8)


def _span_around(spans: list[Span], low: int, high: int) -> Span | None:
    at = bisect_right(spans, low, key=lambda span: span.start)
    return spans[at - 1] if at and high <= spans[at - 1].end else None


class Memories:
    """The memory of the arrays that one save meets. `hosts` is what `overlaps` found in an earlier pass."""

    def __init__(self, built: Inventory, hosts: list[Span]) -> None:
        self._built, self._hosts = built, hosts
        self._roots: dict[int, Array] = {}
        self._native_arrays: dict[Any, Array] = {}
        self.native_names: dict[int, Any] = {}  # by the id of an array that covers native memory

    @cached_property
    def _native(self) -> list[Span]:
        spans = [Span(*bounds, name) for name, bounds in self._built.native_spans().items()]
        return sorted(spans, key=lambda span: span.start)

    def native_span(self, root: Array) -> Span | None:
        """The static variables or the allocation, of the job's compiled code, in which the array lies."""
        return None if root.flags.owndata else _span_around(self._native, *byte_bounds(root))

    def points_into_another(self, obj: Any) -> bool:
        """Whether it is a compiled object that lies in memory which travels for another, as a copy would not."""
        if not compiled_modules.has_compiled_modules() or not compiled_modules.is_compiled_class(type(obj)):
            return False
        spans = [span for one in pointers_in(obj).values() if (span := _span_around(self._native, one, one + 1))]
        is_new = id(obj) not in self._built.items
        return any(
            one.holder[0] == late_memory.NAME
            or (is_new and own_memory.size_of(one.start) and own_memory.owner_of(one.start))
            for one in spans
        )

    def root_of(self, array: Array) -> Array:
        """The array that covers all the memory of which this one is a view."""
        root = objects.root_of(array)
        if not root.size or root.dtype.hasobject:
            return root
        self._roots[id(root)] = root
        item = self._built.items.get(id(root))
        if root.flags.owndata or (item and item.kind is Kind.HANDLE):
            return root
        if span := self.native_span(root):
            if item:
                return root
            if span.holder not in self._native_arrays:
                self._native_arrays[span.holder] = covering = array_at(span.start, span.end)
                self.native_names[id(covering)] = span.holder
            return self._native_arrays[span.holder] if id(root) not in self.native_names else root
        if not (host := _span_around(self._hosts, *byte_bounds(root))):
            return root
        is_built_whole = item and self._is_built(host.holder)  # then the next build makes them overlap too
        return root if is_built_whole else host.holder

    def _is_built(self, host: Array) -> bool:
        owner = objects.owner_of(host)
        return id(host) in self._built.items or bool(owner and id(owner[0]) in self._built.items)

    def overlaps(self, met: Iterable[Any]) -> list[Span]:
        """An array to cover each group of roots that share memory. `met` has all the objects that the save has met."""
        if all(root.flags.owndata for root in self._roots.values()):
            return []
        roots = {id(one): one for one in self._built.arrays()} | self._roots
        buffers = [np.frombuffer(one, np.uint8) for one in met if objects.owns_buffer(one)]
        groups: list[tuple[list[int], list[Array]]] = []
        for root in sorted((*roots.values(), *buffers), key=byte_bounds):
            low, high = byte_bounds(root)
            if not groups or low >= groups[-1][0][1]:
                groups.append(([low, high], []))
            groups[-1][0][1] = max(groups[-1][0][1], high)
            groups[-1][1].append(root)
        shared = [(bounds, members) for bounds, members in groups if self._needs_host(members)]
        return [Span(low, high, self._host(low, high, members)) for (low, high), members in shared]

    def _needs_host(self, members: list[Array]) -> bool:
        foreign = [one for one in members if not one.flags.owndata and not objects.owner_of(one)]
        if len(members) == 1:
            return bool(foreign) and not objects.is_flat(members[0]) and not self.native_span(members[0])
        return any(not self.native_span(one) for one in foreign)

    def _host(self, low: int, high: int, members: list[Array]) -> Array:
        whole = [one for one in members if byte_bounds(one) == (low, high) and objects.is_flat(one)]
        items = self._built.items
        whole.sort(key=lambda one: (not one.flags.owndata, not objects.owner_of(one), id(one) not in items))
        return whole[0] if whole else array_at(low, high)


def owners_of(dicts: Container[int], met: Iterable[Any], own: Container[str]) -> dict[int, Any]:
    """By the id of its `__dict__`: each object whose `__dict__` is one of these dicts, which a variable holds."""
    holders = (one for one in met if type(one) is ModuleType or objects.has_only_attributes(one))
    found = {key: one for one in holders if (key := id(objects.attributes_of(one))) in dicts}
    return {key: one for key, one in found.items() if objects.kind_of(one, own) is Kind.MUTABLE}


def borrowed_by(obj: Any) -> Array | None:
    """The memory of ctypes data that lies within something else, such as a structure's field or an array."""
    if not issubclass(type(obj), objects.CTYPES) or obj._b_needsfree_ or not ctypes.sizeof(obj):
        return None
    return array_at(start := ctypes.addressof(obj), start + ctypes.sizeof(obj))


def data_over(cls: Any, memory: Array) -> Any:
    """The reverse of `borrowed_by`. Pickles name this function."""
    return cls.from_buffer(memory)
