"""Watches the calls of `malloc` and `free` that the job's libraries make during a build.

C code may leave a pointer as it is after `free`. Were the memory behind it given to someone else, that would be taken
for the block's, and a restore would write over it. So until the build's memory has been followed, `free` only shrinks.

C code may also disguise a pointer, or keep it outside its allocation. So the allocations are listed as they are made.

The calls come to Python, and a thread would wait for ever there if the library's caller had kept the GIL. So nothing is
watched while a library's own threads may run.
"""

import ctypes
import re
from collections.abc import Callable, Container, Iterator, Mapping
from contextlib import contextmanager
from ctypes import CFUNCTYPE, c_size_t
from typing import Any

from ebbtide.job.ranks import c_threads, fortran, heap
from ebbtide.job.ranks.heap import libc, set_word, view, word_at

MOST_FREES, MOST_ALLOCATIONS = 20_000, 40_000  # after that a build runs at full speed again
_LEAST_BYTES = 24
# Someone else may free an allocation unseen. So each ends with a mark, where its next owner would write.
_MARK, _MARK_BYTES = 0xEBB7_1DE0_A110_CA7E, 24
_PARALLEL_REGION = re.compile(r"GOMP_parallel(?!.*_(start|end)$)")
_ALLOCATES = re.compile(r"(?!_Z|__cxa|_?Py(?!Mem)).*alloc", re.IGNORECASE)
_Forwarded = CFUNCTYPE(c_size_t, *[c_size_t] * 9)  # none takes more, and none a float

_frees: dict[int, Any] = {}  # by the place where a library keeps a function's address: what is called instead
_allocators: dict[int, Any] = {}
_diverted: dict[int, int] = {}  # those places, with what they held
_threaded: list[str] = []  # the paths of the libraries that can start threads
_unwatched: list[str] = []  # and of those that allocate in some way that is not listed
_building: list["AllocatorCalls"] = []


class AllocatorCalls:
    """Those of one build."""

    def __init__(self) -> None:
        self.held: list[int] = []  # what it has freed
        self.sizes: dict[int, int] = {}  # of what it has allocated and not freed, by address, in the order of the calls
        self.frees_left, self.allocations_left = MOST_FREES, MOST_ALLOCATIONS
        self.is_paused = self.has_gaps = False

    @contextmanager
    def watching(self) -> Iterator[None]:
        _building.append(self)
        self.is_paused = any(c_threads.may_run(path) for path in _threaded)
        _divert()
        try:
            yield
        finally:
            _building.remove(self)
            _divert()

    def allocations(self) -> dict[int, int]:
        """The sizes of those that are still the libraries', by address."""
        sizes = self.sizes.items() if self.frees_left > 0 else ()
        memory = heap.Heap()
        return {start: size for start, size in sizes if _is_marked(start, size) and not memory.is_cached(start)}

    def lists_all(self) -> bool:
        return not (self.has_gaps or _unwatched)

    def release(self, pointed_to: Container[int]) -> None:
        for address in self.held:
            if address not in pointed_to:
                libc.free(address)
        self.held.clear()


def allocated() -> set[int]:
    """The addresses of what the running build, if there is one, has allocated so far."""
    return set(_building[-1].sizes if _building else ())


def disown_all_but(own: Container[int]) -> None:
    """The running build has allocated the rest for all blocks, so other builds will not have it."""
    for calls in _building[-1:]:
        calls.sizes = {start: size for start, size in calls.sizes.items() if start in own}
        calls.has_gaps = True


def _divert() -> None:
    """Makes the libraries call this module for as much as the running build, if there is one, still watches."""
    while _diverted:
        set_word(*_diverted.popitem())
    if _building:
        calls = _building[-1]
        watches = calls.frees_left > 0 and not calls.is_paused
        lists = watches and calls.allocations_left > 0
        calls.has_gaps |= not lists
        for slot, function in ((_frees if watches else {}) | (_allocators if lists else {})).items():
            _diverted[slot] = word_at(slot)
            set_word(slot, ctypes.cast(function, ctypes.c_void_p).value or 0)


def _free(address: int) -> None:
    if not _building or _building[-1].frees_left <= 0:  # the library has kept this function's address
        libc.free(address)
    elif address:
        calls = _building[-1]
        calls.sizes.pop(address, None)
        calls.held.append(kept := libc.realloc(address, _LEAST_BYTES))
        view(kept, _LEAST_BYTES)[:] = bytes(_LEAST_BYTES)
        _count_free(calls)


def _count_free(calls: AllocatorCalls) -> None:
    calls.frees_left -= 1
    if not calls.frees_left:
        _divert()


def _mark_at(size: int) -> int:
    return (size + 7) & -8


def _is_marked(start: int, size: int) -> bool:
    return (heap.size_at(start) or 0) >= _mark_at(size) + _MARK_BYTES and word_at(start + _mark_at(size)) == _MARK


def _listed(allocate: Callable[[int], int], size: int) -> int:
    if not (start := allocate(_mark_at(min(size, heap.END)) + _MARK_BYTES)):
        return 0
    view(start + _mark_at(size), _MARK_BYTES)[:] = bytes(_MARK_BYTES)
    if _building and (calls := _building[-1]).allocations_left > 0:
        set_word(start + _mark_at(size), _MARK)
        calls.sizes.pop(start, None)
        calls.sizes[start] = size
        calls.allocations_left -= 1
        if not calls.allocations_left:
            _divert()
    return start


def _realloc(address: int, size: int) -> int:
    if address and not size:
        _free(address)
        return 0
    if _building:
        _building[-1].sizes.pop(address, None)
    return _listed(lambda padded: libc.realloc(address, padded), size)


def _memalign(alignment: int, size: int) -> int:
    return _listed(lambda padded: libc.memalign(alignment, padded), size)


def _posix_memalign(place: int, alignment: int, size: int) -> int:
    if alignment >= 8 and alignment.bit_count() == 1 and (start := _memalign(alignment, size)):
        set_word(place, start)
        return 0
    return int(libc.posix_memalign(*map(c_size_t, (place, alignment, size))))  # which says what is wrong


def _calloc(count: int, size: int) -> int:
    return _listed(lambda padded: libc.calloc(1, padded), count * size)


def _c_function(function: Callable[..., int]) -> Any:
    return CFUNCTYPE(c_size_t, *[c_size_t] * function.__code__.co_argcount)(function)


# The names that begin with _Z are C++'s `delete` and `new[]`. Containers, which use `new`, keep plain pointers.
_FREES = dict.fromkeys(("free", "_ZdlPv", "_ZdlPvm", "_ZdaPv", "_ZdaPvm"), CFUNCTYPE(None, c_size_t)(_free))
_ALLOCATORS = {
    **dict.fromkeys(("malloc", "_Znam"), _c_function(lambda size: _listed(libc.malloc, size))),
    **dict.fromkeys(("memalign", "aligned_alloc"), _c_function(_memalign)),
    "posix_memalign": _c_function(_posix_memalign),
    "calloc": _c_function(_calloc),
    "realloc": _c_function(_realloc),
}


def _pausing(function: Any, resumes: bool) -> Any:
    """Stands for a function that starts threads. `resumes` says that they are done when it returns."""
    forwarded = ctypes.cast(function, _Forwarded)

    def call(*arguments: int) -> int:
        calls = _building[-1] if _building else AllocatorCalls()
        calls.is_paused = True
        _divert()
        result: int = forwarded(*arguments)
        calls.is_paused = not resumes
        _count_free(calls)
        _divert()
        return result

    return _Forwarded(call)


def note_unwatched(path: str) -> None:
    _unwatched.append(path)


def add_library(path: str, base: int, imports: Mapping[str, list[int]], watched_frees: Container[str]) -> None:
    frees = {name: _FREES[name] for name in imports.keys() & _FREES.keys() if name in watched_frees}
    allocators = {name: _ALLOCATORS[name] for name in imports.keys() & _ALLOCATORS.keys()}
    if any(map(_ALLOCATES.match, imports.keys() - allocators.keys())):
        note_unwatched(path)
    for name in imports:
        starts_threads = c_threads.is_start(name)
        if (starts_threads or _PARALLEL_REGION.match(name)) and hasattr(library := fortran.open_loaded(path), name):
            frees[name] = _pausing(library[name], resumes=not starts_threads)
    for table, functions in ((_frees, frees), (_allocators, allocators)):
        for name, function in functions.items():
            table |= dict.fromkeys(heap.writable_slots(base, imports[name]), function)
    if any(map(c_threads.is_start, imports)):
        _threaded.append(path)
        if _building and c_threads.may_run(path):
            _building[-1].is_paused = True
    _divert()
