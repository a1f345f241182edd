"""Watches the calls of `malloc` and `free` that the job's libraries make as they load, and during a build.

C code may leave a pointer as it is after `free`. Were the memory behind it given to someone else, that would be taken
for the block's, and a restore would write over it. So until the build's memory has been followed, `free` only shrinks.

C code may also disguise a pointer, or keep it outside its allocation. So the allocations are listed as they are made.
Someone else may free one unseen, so each ends with a mark, where its next owner would write.

What a build allocates is cleared, or the old pointers in the bytes that it never writes would be followed.
"""

import ctypes
import itertools
import os
import re
import sys
from collections.abc import Container, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import cache
from pathlib import Path

from ebbtide.job.ranks import elf, fortran, heap, own_memory, thunks
from ebbtide.job.ranks.heap import Span, libc, word_at
from ebbtide.job.ranks.thunks import Log, Operand, Recipe, Record

MOST_FREES = 50_000  # each may keep a mapping, and Linux allows a process 65,530
MOST_ALLOCATIONS = 4_000_000  # at different addresses
TOO_MANY = "more allocations than can be watched, so some may not be found"
_ALLOCATES = re.compile(r"(?!_Z|__cxa|_?Py(?!Mem)).*alloc", re.IGNORECASE)
_CPP_RUNTIME = re.compile(r"lib(std)?c\+\+")
_SYMBOL_VALUE_AT = 8  # in an `Elf64_Sym`

_SHRINK = Recipe("realloc", Operand.FIRST, Operand.ZERO)
# The names that begin with _Z are C++'s `delete`, `new[]` and `new`.
_NEW = "_Znwm"  # containers use it, and keep plain pointers, so it is listed only as a library loads
_DELETES = [
    f"_Zd{form}Pv{sized}{aligned}" for form in "la" for sized in ("", "m") for aligned in ("", "St11align_val_t")
]
_RECIPES = {
    **dict.fromkeys(("free", *_DELETES), _SHRINK),
    **dict.fromkeys(("malloc", _NEW, "_Znam", "_ZnamRKSt9nothrow_t"), Recipe("malloc", Operand.ZERO, Operand.FIRST)),
    **dict.fromkeys(("memalign", "aligned_alloc"), Recipe("memalign", Operand.FIRST, Operand.SECOND)),
    "_ZnamSt11align_val_t": Recipe("memalign", Operand.SECOND, Operand.FIRST),
    "posix_memalign": Recipe("memalign", Operand.SECOND, Operand.THIRD, place=Operand.FIRST),
    "calloc": Recipe("calloc", Operand.ONE, Operand.SECOND, Operand.FIRST),
    "realloc": Recipe("realloc", Operand.FIRST, Operand.SECOND),
}
# Python keeps small allocations in pools, where they could not be followed. It can free what `malloc` has made.
_POOLED = {"PyMem_Malloc": _RECIPES["malloc"], "PyMem_Calloc": _RECIPES["calloc"]}
if not (sys.flags.dev_mode or "debug" in os.environ.get("PYTHONMALLOC", "") or hasattr(sys, "gettotalrefcount")):
    _RECIPES |= _POOLED

_names: dict[int, str] = {}  # of the function that each thunk stands for
_slots: dict[int, str] = {}  # and of that which each diverted word in a table of imports is for
_exported: set[int] = set()  # the thunks that any library may have been linked to
_own_code: dict[str, list[Span]] = {}  # of the job's libraries, by path
_unwatched: list[str] = []  # the paths of those that allocate in some way that is not listed
_numbers = itertools.count()
_watching: list["AllocatorCalls"] = []


class AllocatorCalls:
    """Those of one build, or of one load."""

    def __init__(self) -> None:
        self.held: list[int] = []  # what it has freed
        self.made: dict[int, Record] = {}  # what it has allocated and not freed, by address, in the order of the calls
        self.frees_left, self.allocations_left = MOST_FREES, MOST_ALLOCATIONS
        self.has_gaps = False
        self._reallocated: set[int] = set()  # the addresses that it has given to `realloc`, which may free them
        self.earlier: heap.Census | None = None  # for a load: the heap before it
        self.number = next(_numbers) % own_memory.MOST_OWNERS + 1
        self.thread = 0  # the one on which it runs

    @contextmanager
    def watching(self) -> Iterator[None]:
        with _logs_closed():
            _watching.append(self)
        try:
            yield
        finally:
            with _logs_closed():
                _watching.remove(self)

    def note(self, allocations: list[Record], frees: list[Record]) -> None:
        self.allocations_left -= len(allocations)
        self.frees_left -= len(frees)
        for one in allocations:
            if _names.get(one.thunk) == "realloc":
                self.made.pop(one.first_argument, None)
                self._reallocated.add(one.first_argument)
            self.made.pop(one.start, None)
            if _names.get(one.thunk) in _POOLED:  # which is freed unseen
                self.has_gaps = True
            else:
                self.made[one.start] = one
        for one in frees:
            self.made.pop(one.start, None)
            self.held.append(one.start)

    def allocations(self, paths: Iterable[str] = ()) -> dict[int, int]:
        """The sizes of those that are still the job's, by address. With `paths`, only what those libraries made."""
        is_own = heap.overlap_test(span for path in paths or _own_code for span in _own_code[path])
        memory, sizes = heap.Heap(), {}
        for thunk, _, size, caller, *_, start in self.made.values():
            is_wanted = (not paths and thunk not in _exported) or is_own(caller, caller + 1)
            is_wanted &= bool(paths) or not self.is_from_new(start)
            if (
                is_wanted
                and own_memory.size_of(start) in (None, size)
                and is_marked(start, size)
                and not memory.is_cached(start)
            ):
                sizes[start] = size
        return sizes

    def is_from_new(self, start: int) -> bool:
        return _names[self.made[start].thunk] == _NEW

    def is_another_threads(self, start: int) -> bool:
        """If so, its place among the allocations can differ the next time."""
        return self.made[start].thread != self.thread

    def lists_all(self) -> bool:
        return not (self.has_gaps or _unwatched or self.has_overflowed())

    def has_overflowed(self) -> bool:
        """If so, nothing shows that no pointer has been hidden since."""
        return self.allocations_left <= 0

    def may_dangle(self, address: int) -> bool:
        """Whether the job's code has freed what was there, and it may have been given to someone else."""
        return (self.frees_left <= 0 or address in self._reallocated) and own_memory.was_freed(address)

    def release(self, pointed_to: Container[int]) -> None:
        for address in self.held:
            if address not in pointed_to:
                libc.free(address)
        self.held.clear()


def is_watching() -> bool:
    return bool(_watching)


def allocated() -> set[int]:
    """The addresses of what the running build, if there is one, has allocated so far."""
    with _logs_closed():
        return set(_watching[-1].made if _watching else ())


def disown_all_but(own: Container[int]) -> None:
    """The running build has allocated the rest for all blocks, so other builds will not have it."""
    with _logs_closed():
        for calls in _watching[-1:]:
            calls.made = {start: one for start, one in calls.made.items() if start in own}
            calls.has_gaps = True


def whole_words(size: int) -> int:
    return (size + 7) & -8


def is_marked(start: int, size: int) -> bool:
    at = whole_words(size)
    return (heap.size_at(start) or 0) >= at + thunks.MARK_BYTES and word_at(start + at) == thunks.MARK


@cache
def _logs() -> tuple[Log, Log]:
    return Log(MOST_ALLOCATIONS), Log(MOST_FREES)


@cache
def _closed_log() -> Log:
    return Log(1)


@contextmanager
def _logs_closed() -> Iterator[None]:
    """Gives the calls so far to whoever has watched them, and the later ones to whoever watches afterwards."""
    if _names and _watching:
        _watching[-1].note(*(log.close() for log in _logs()))
        if _logs()[1].is_over_budget():
            _watching[-1].frees_left = 0
    try:
        yield
    finally:
        own_memory.run_clock(bool(_watching), thread := thunks.this_thread() if _names else 0)
        if _names and _watching:
            calls = _watching[-1]
            calls.thread = thread
            for log, room in zip(_logs(), (calls.allocations_left, calls.frees_left), strict=True):
                log.open(room)


@cache
def _thunk(name: str, real: int, is_exported: bool) -> int:
    frees = _RECIPES[name] is _SHRINK
    log = _closed_log() if name == _NEW and not is_exported else _logs()[frees]
    with _logs_closed():
        _names[thunk := thunks.recording(real, _RECIPES[name], log, own_memory.ANYONE * is_exported)] = name
    if is_exported:
        _exported.add(thunk)
    return thunks.forgetting(thunk) if frees or name == "realloc" else thunk


@cache
def _exports() -> list[tuple[int, int]]:
    """For each function: where its symbol has its offset, and that of the thunk."""
    exports = []
    for library, known in {"libc.so.6": "free", "libstdc++.so.6": "_ZdlPv"}.items():
        if not thunks.ARE_SUPPORTED or not (function := getattr(fortran.open_loaded(library), known, None)):
            continue
        path, base = heap.library_at(thunks.address_of(function))
        for name, symbol in elf.Elf(Path(path).read_bytes()).exports(_RECIPES):
            offset = word_at(place := base + symbol + _SYMBOL_VALUE_AT)
            exports.append((place, (_thunk(name, base + offset, True) - base) % (1 << 64)))
    return exports


@contextmanager
def exported() -> Iterator[None]:
    """A library that is loaded meanwhile is linked to the thunks, so that even its constructors' calls are seen."""
    _clear_in_libc()
    former = [(place, word_at(place)) for place, _ in _exports()]
    heap.overwrite(_exports())
    try:
        yield
    finally:
        heap.overwrite(former)


def keep_for_good(sizes: Mapping[int, int]) -> None:
    """From now on the job's libraries cannot free these allocations, which all blocks use."""

    allocate = ctypes.CFUNCTYPE(*[ctypes.c_size_t] * 2)(_thunk("malloc", thunks.address_of(libc.malloc), False))

    def reallocate(start: int, size: int) -> int:
        if size <= sizes[start]:
            return start if size else 0
        if copy := int(allocate(size)):
            ctypes.memmove(copy, start, sizes[start])
        return copy

    reallocator = ctypes.CFUNCTYPE(*[ctypes.c_size_t] * 3)(reallocate)
    for slot, name in _slots.items():
        if name == "realloc" or _RECIPES[name] is _SHRINK:
            stand_in = reallocator if name == "realloc" else libc.getpagesize  # which does nothing, and needs no GIL
            heap.set_word(slot, thunks.sieve(word_at(slot), stand_in, sizes))


@cache
def _clear_in_libc() -> None:
    """A short text from `strdup` would overwrite only the lower bytes of an old pointer, and pass for one."""
    path, base = heap.library_at(thunks.address_of(libc.strdup))
    if thunks.ARE_SUPPORTED:
        slots = elf.Elf(Path(path).read_bytes()).imports(with_own=True).get("malloc", ())
        heap.divert(base, slots, thunks.clearing_malloc())


@cache
def _add_cpp_runtime(path: str, base: int) -> None:
    """It allocates and frees for the job's strings and streams."""
    imports = elf.Elf(Path(path).read_bytes()).imports(with_own=True)
    heap.divert(base, imports.get("malloc", ()), thunks.clearing_malloc())
    heap.divert(base, imports.get("free", ()), thunks.forgetting(thunks.address_of(libc.free)))
    for name in imports.keys() & {_NEW, "_Znam", "aligned_alloc"}:  # so that `own_memory` does not show them as freed
        real = thunks.address_of(getattr(libc, name, None) or getattr(fortran.open_loaded(path), name))
        heap.divert(base, imports[name], thunks.recording(real, _RECIPES[name], _closed_log(), own_memory.ANYONE))


def add_library(path: str, base: int, imports: Mapping[str, list[int]]) -> None:
    _own_code[path] = [(low, high) for low, high, modes, name in heap.mappings() if name == path and "x" in modes]
    library = fortran.open_loaded(path)  # and so it stays loaded
    _clear_in_libc()
    if any(map(_ALLOCATES.match, imports.keys() - _RECIPES.keys())):
        _unwatched.append(path)
    if thunks.has_threads(imports):
        own_memory.threaded.append(path)
    for name in imports.keys() & {"PyMem_Free", "PyMem_Realloc"}:
        heap.divert(base, imports[name], thunks.forgetting(thunks.address_of(libc[name])))
    for name in imports.keys() & _RECIPES.keys() | {_NEW}:  # it may allocate only through C++'s runtime
        real = thunks.address_of(getattr(libc, name, None) or getattr(library, name, None))
        is_replaced = name.startswith("_Z") and not _CPP_RUNTIME.match(os.path.basename(heap.library_at(real)[0]))
        if real and not is_replaced:
            if name.startswith("_Z"):
                _add_cpp_runtime(*heap.library_at(real))
            if name in imports:
                heap.divert(base, imports[name], _thunk(name, real, False))
                _slots.update(dict.fromkeys(heap.writable_slots(base, imports[name]), name))
