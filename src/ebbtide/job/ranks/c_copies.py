"""Gives each block of `ebbtide.run` its own copy of the C memory that the caller's import and constructor have made."""

import array
import ctypes
import os
import sys
import weakref
from collections.abc import Callable, Container, Iterable
from contextlib import AbstractContextManager
from itertools import compress
from types import ModuleType
from typing import Any

import numpy as np

from ebbtide.job.loading.user_code import is_own_installation
from ebbtide.job.ranks import c_callbacks, c_pools, c_positions, fortran, heap, library_loads, native, patches
from ebbtide.job.ranks.allocations import Allocations, Root
from ebbtide.job.ranks.allocator_calls import AllocatorCalls
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.heap import words_of
from ebbtide.job.ranks.objects import CTYPES

Memo = dict[int, Any]
Images = dict[str, list[bytes]]

_kept: weakref.WeakKeyDictionary[Context, list[Any]] = weakref.WeakKeyDictionary()  # or their streams would be closed


def is_pointer(obj: Any) -> bool:
    return issubclass(type(obj), ctypes.c_void_p | ctypes._Pointer) and obj._b_base_ is None


def new_pointer(cls: Any, address: int) -> Any:
    return cls.from_buffer_copy(address.to_bytes(8, sys.byteorder))


def owns_memory(obj: Any) -> bool:
    """A callback counts, since C keeps its address as it might an array's."""
    if c_callbacks.function_of(obj) is not None:
        return True
    if issubclass(type(obj), np.ndarray):
        return bool(obj.flags.owndata and obj.size)
    is_c_data = issubclass(type(obj), CTYPES) and obj._b_needsfree_ and not is_pointer(obj)
    return bool(is_c_data and ctypes.sizeof(obj)) or (issubclass(type(obj), bytearray | array.array) and len(obj) > 0)


def _span(obj: Any) -> heap.Span:
    if c_callbacks.function_of(obj) is not None:
        return (address := c_callbacks.address_of(obj)), address
    if issubclass(type(obj), CTYPES):
        return ctypes.addressof(obj), ctypes.addressof(obj) + ctypes.sizeof(obj)
    return heap.span_of(obj)


def find_libraries(modules: Iterable[ModuleType], opened: Container[str] = ()) -> None:
    """Those that the caller has loaded from the folders of its modules, and those in `opened`."""
    folders = {os.path.dirname(os.path.realpath(file)) for one in modules if (file := vars(one).get("__file__"))}
    native.find_libraries(
        lambda path: (
            is_own_installation(path)
            or (native.could_be_own(path) and (path in opened or os.path.dirname(path) in folders))
        )
    )


def _snapshot(handles: dict[Root, int], buffers: Iterable[Any]) -> native.Snapshot:
    return native.Snapshot({one: one.image() for one in native.libraries()}, handles, map(_span, buffers))


def _roots(addresses: Iterable[int]) -> dict[Root, int]:
    return {("", "", address): address for address in sorted(addresses) if native.has_libraries()}


def held_callbacks(addresses: Iterable[int], buffers: Iterable[Any]) -> list[Any]:
    """Those that the caller's static variables, or the memory behind them and `addresses`, point to."""
    if not native.has_libraries() or not (callbacks := c_callbacks.everywhere()):
        return []
    snapshot = _snapshot(_roots(addresses), buffers)
    words = words_of(b"".join([*snapshot.images.values(), *snapshot.allocations.first]))
    are_held = np.isin(np.array([c_callbacks.address_of(one) for one in callbacks], np.uint64), words)
    return list(compress(callbacks, are_held))


def _shallow() -> Allocations:
    """The memory that static variables point straight to."""
    images = {one: one.image() for one in native.libraries()}
    return native.Snapshot(images, {}, (), deep=False).allocations


class ConstructorsEffects:
    """The C memory as it was before a constructor ran. Call `conclude` just after it has."""

    def __init__(self, modules: Iterable[ModuleType], objects: Iterable[Any]) -> None:
        library_loads.watch()
        find_libraries(modules)
        self.before = _snapshot({}, [one for one in objects if owns_memory(one)])
        self.calls = AllocatorCalls()
        self.teams_before = {one: one.team.images() for one in native.libraries() if one.team}
        self._scratch_files = fortran.units_of(process.current).scratch_files().keys()
        self.pools_before = c_pools.started_outside()

    def watching(self) -> AbstractContextManager[None]:
        return self.calls.watching()

    def conclude(self) -> None:
        self.calls.release(set(_shallow().starts))
        self.after = {one: one.image() for one in native.libraries()}
        has_scratch_file = fortran.units_of(process.current).scratch_files().keys() != self._scratch_files
        self.cannot_be_copied = has_scratch_file or c_pools.started_outside() != self.pools_before
        self.cannot_be_copied |= self.calls.has_overflowed()
        self._checksum = hash(tuple(_shallow().first))

    def later_changes(self) -> dict[native.Library, patches.Patch] | None:
        """What the caller has since done to static variables. None if that cannot be done again."""
        if self.after.keys() != set(native.libraries()) or self._checksum != hash(tuple(_shallow().first)):
            return None
        changes = {one: patches.between(words_of(image), words_of(one.image())) for one, image in self.after.items()}
        return None if any(heap.addresses(patch[1]) for patch in changes.values()) else changes


class CallersMemory:
    """The caller's static variables, and what they and `addresses` lead to.

    `buffers` are Python's objects of which each block gets a copy, by their places in a pickle's memo. `views` are
    the arrays that do not own their memory.
    """

    def __init__(self, addresses: Iterable[int], buffers: Memo, shared: Iterable[Any], views: Iterable[Any]) -> None:
        self._views = [_span(one) for one in views]
        self._spans = sorted((*_span(one), at) for at, one in buffers.items())
        self._handles = _roots(addresses)
        self._snapshot = _snapshot(self._handles, [*buffers.values(), *shared])

    def misses_memory_of(self, constructor: ConstructorsEffects) -> bool:
        """Whether a copy would share its threads, a file with no name, or memory to which no plain pointer leads."""
        if constructor.cannot_be_copied or self._snapshot.allocations.has_nameless_file():
            return True
        reached, is_viewed = set(self._snapshot.allocations.starts), heap.overlap_test(self._views)
        sizes = constructor.calls.allocations().items()
        return any(start not in reached and not is_viewed(start, start + size) for start, size in sizes)

    def copy(
        self, context: Context, undone: ConstructorsEffects | None
    ) -> tuple[dict[int, int], Callable[[Memo], Images]]:
        """The new value of each address, and what gives the new static variables once Python's objects are copied.

        With `undone`, they are as that constructor found them.
        """
        copy = self._snapshot.copy() if self._handles or not undone else None
        earlier = undone.before.copy() if undone else None
        _kept[context] = [copy, earlier]
        for library in native.libraries():
            if undone and library.team:
                library.team.start_from(context, undone.teams_before.get(library, {}))
        c_pools.share(context, undone.pools_before if undone else c_pools.started_outside())

        def images_for(memo: Memo) -> Images:
            starts, ends = np.array([(0, 0), *(span[:2] for span in self._spans)], np.uint64).T
            new_starts = np.array([0, *(_span(memo[at])[0] for _, _, at in self._spans)], np.uint64)

            def moved(data: bytes) -> bytes:
                words = words_of(data)
                at = np.searchsorted(starts, words, "right") - 1
                return np.where(words <= ends[at], words - starts[at] + new_starts[at], words).tobytes()

            for pointer in filter(is_pointer, memo.values()):
                memory = heap.view(ctypes.addressof(pointer), 8)
                memory[:] = moved(memory.tobytes())
            images = copy.fill(moved)[0] if copy else {}
            if earlier:  # a library that it loaded has no image, and so starts afresh
                images = earlier.fill(moved)[0]
            if used := earlier or copy:
                c_positions.start_at(context, used.token)
            return {library.name: library.split(image) for library, image in images.items()}

        return {address: copy.values[root] for root, address in self._handles.items() if copy}, images_for
