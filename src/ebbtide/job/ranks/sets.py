"""Gives a copy of a set the order of the original, now and after any later change.

That order depends on the set's history: on the size of its hash table, on the slots that removed members have left, and
on where `pop` last stopped. Python has no call for these, so they are copied as memory; see CPython's `setobject.h`.
"""

import ctypes
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.ranks.context import memory_at

_FILL, _MASK, _TABLE, _FINGER, _SMALL_TABLE = 0, 2, 3, 5, 6  # words of a set, after the head of every object
_SMALL_SLOTS = 8
_REMOVED = -1  # the hash in a slot whose member has been removed
_DUMMY = ctypes.c_void_p.in_dll(ctypes.pythonapi, "_PySet_Dummy").value or 0  # and the member there
_allocate = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_size_t)(("PyMem_Malloc", ctypes.pythonapi))
_free = ctypes.PYFUNCTYPE(None, ctypes.c_void_p)(("PyMem_Free", ctypes.pythonapi))


def _words(address: int, count: int) -> NDArray[np.int64]:
    return np.frombuffer(memory_at(address, 8 * count), np.int64)


def _table(head: NDArray[np.int64]) -> NDArray[np.int64]:
    """A row for each slot: the address of its member, and the member's hash."""
    return _words(int(head[_TABLE]), 2 * (int(head[_MASK]) + 1)).reshape(-1, 2)


def is_hashed_by_address(member: Any) -> bool:
    cls: Any = type(member)
    if cls is tuple:
        return any(map(is_hashed_by_address, member))
    return member is not None and cls.__hash__ is object.__hash__


class _Ordered:
    """A copy of a set whose members are hashed by address, so that no table can give them the original's order.

    It yields the members that it came with in their old order, and then any others.
    """

    _order: list[Any]

    def take_order(self: Any, members: list[Any]) -> None:
        self._order = members
        if isinstance(self, set):
            self.update(members)

    def __iter__(self: Any) -> Iterator[Any]:
        held = dict.fromkeys((set if isinstance(self, set) else frozenset).__iter__(self))
        order = self._order = list(dict.fromkeys([*filter(held.__contains__, getattr(self, "_order", ())), *held]))
        return iter(order)


class OrderedSet(_Ordered, set[Any]):
    """Pickles name this class and the next."""

    def pop(self) -> Any:
        while getattr(self, "_order", None):
            if (member := self._order.pop(0)) in self:
                self.remove(member)
                return member
        return super().pop()


class OrderedFrozenSet(_Ordered, frozenset[Any]):
    pass


def order_of(original: Any) -> tuple[Any, ...]:
    """The other arguments of `reorder`."""
    head = _words(id(original) + object.__basicsize__, _SMALL_TABLE)
    table = _table(head)
    filled = np.flatnonzero(table[:, 0])
    return list(original), len(table), filled.tobytes(), table[filled, 1].tobytes(), int(head[_FINGER])


def reorder(copy: Any, members: list[Any], slots: int, places: bytes, marks: bytes, finger: int) -> None:
    """Does nothing if the members have other hashes now."""
    filled, hashes = np.frombuffer(places, np.int64), np.frombuffer(marks, np.int64)
    held, used = {member: id(member) for member in copy}, hashes != _REMOVED
    if len(copy) != len(members) or held.keys() != set(members) or list(map(hash, members)) != hashes[used].tolist():
        return
    table = np.zeros((slots, 2), np.int64)
    table[filled, 0], table[filled, 1] = _DUMMY, hashes
    table[filled[used], 0] = [held[member] for member in members]
    head = _words(id(copy) + object.__basicsize__, _SMALL_TABLE)
    small, former = head.ctypes.data + 8 * _SMALL_TABLE, int(head[_TABLE])
    address = small if slots == _SMALL_SLOTS else _allocate(table.nbytes)
    if not address:
        raise MemoryError
    _words(address, table.size)[:] = table.ravel()
    head[[_FILL, _MASK, _TABLE, _FINGER]] = len(filled), slots - 1, address, finger
    if former != small:
        _free(former)
