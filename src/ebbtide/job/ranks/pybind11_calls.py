"""Lets several blocks be inside calls of a pybind11 module at once, as they are when its callback communicates.

pybind11 keeps each thread's calls in a list on the stack, and ends the process unless they return in order. So each
block gets its own head of that list. Version 3 has it in a thread-local variable, and version 2 under a thread's key.
"""

import ctypes
import threading
import weakref
from collections.abc import Callable
from functools import cache

from ebbtide.job.ranks import elf, heap
from ebbtide.job.ranks.context import Context, Region, process
from ebbtide.job.ranks.heap import libc

_CLASS = "loader_life_support"
_MOST_KEYS = 48  # that are searched. The lowest free one is handed out, and a process has few


def add_library(file: elf.Elf, thread_locals: Callable[[], int]) -> None:
    if _CLASS.encode() in file.data:
        offsets = [one.offset for one in file.variables(elf.THREAD_LOCAL) if _CLASS in one.name]
        _heads().variables += [(thread_locals, offset) for offset in offsets]
        if not offsets:
            _heads().keys = range(_MOST_KEYS)


@cache
def _heads() -> "_Heads":
    process.add(heads := _Heads())
    return heads


class _Heads(Region):
    """Its image is empty, since no call is under way when a block is saved."""

    def __init__(self) -> None:
        super().__init__("pybind11.calls", [memoryview(b"")], lambda: self.write([]))
        self.variables: list[tuple[Callable[[], int], int]] = []
        self.keys = range(0)
        self._own: weakref.WeakKeyDictionary[Context, tuple[dict[int, int], dict[int, int]]]
        self._own = weakref.WeakKeyDictionary()  # the heads that are set, by address and by key
        self._in_place: tuple[dict[int, int], dict[int, int]] = {}, {}

    def read(self) -> list[bytes]:
        if threading.get_ident() == process.thread:
            places, stack = [start() + offset for start, offset in self.variables], _stack_of(process.thread)
            by_key = {key: head for key in self.keys if (head := libc.pthread_getspecific(key)) in stack}
            by_address = {place: head for place in places if (head := heap.word_at(place))}
            self._own[process.current] = self._in_place = by_address, by_key
        return []

    def write(self, image: list[bytes]) -> None:
        if threading.get_ident() == process.thread:
            former, self._in_place = self._in_place, self._own.get(process.current, ({}, {}))
            for place, head in (dict.fromkeys(former[0], 0) | self._in_place[0]).items():
                heap.set_word(place, head)
            for key, head in (dict.fromkeys(former[1], 0) | self._in_place[1]).items():
                libc.pthread_setspecific(key, ctypes.c_size_t(head))


@cache
def _stack_of(thread: int) -> range:
    attributes, start, size = ctypes.create_string_buffer(128), ctypes.c_size_t(), ctypes.c_size_t()
    libc.pthread_getattr_np(ctypes.c_size_t(thread), attributes)
    libc.pthread_attr_getstack(attributes, ctypes.byref(start), ctypes.byref(size))
    libc.pthread_attr_destroy(attributes)
    return range(start.value, start.value + size.value)
