"""The static variables of the job's own compiled libraries: C's `static`, and Fortran's `SAVE`, `COMMON` and modules.

Each block has its own contents for them, and for the thread-local variables of the thread that runs blocks.
The words that have changed since the block was built travel with it, and so do those of the heap memory that the build
allocated and that static variables or the job's handles point to. A word that has come to hold an address cannot.
"""

import ctypes
import mmap
import os
import re
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from types import ModuleType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.api import JobError
from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.ranks.context import Context, Region, memory_at, process
from ebbtide.job.ranks.objects import Fingerprint

Words = NDArray[np.uint64]
Patch = tuple[NDArray[np.uint8], Words] | str  # which words have changed, as bits, and their values; or why not

MOST_ALLOCATIONS = 10_000  # that are followed from one block's pointers
_SECTION = np.dtype("u4,u4,u8,u8,u8,u8,u4,u4,u8,u8")  # Elf64_Shdr
_SYMBOL = np.dtype("u4,u1,u1,u2,u8,u8")  # Elf64_Sym
_SYMBOL_TABLE, _OBJECT, _THREAD_LOCAL, _TLS_MODULE = 2, 1, 6, 9
_SECTIONS = {_OBJECT: (b".data", b".bss", b".ldata", b".lbss"), _THREAD_LOCAL: (b".tdata", b".tbss")}
# The bookkeeping of the C runtime and of binding generators belongs to the process. Cython's `__pyx_v_` are the user's.
_GENERATED = re.compile(
    r"completed\.|__dso_handle|__[pP]yx_(?!v_)|_cffi|.*(pybind11|nanobind|moduledef|f2py|PyArray_API)"
)
_SYSTEM_FOLDERS = ("/usr/", "/lib/", "/lib64/", f"{sys.prefix}/lib/", f"{sys.base_prefix}/lib/")
_STDIO_MAGIC = 0xFBAD  # in the flags of a C `FILE`, which belongs to its process

_mincore = ctypes.CDLL(None).mincore
_mincore.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_char_p
_sbrk = ctypes.CDLL(None).sbrk
_sbrk.argtypes, _sbrk.restype = [ctypes.c_ssize_t], ctypes.c_size_t
_tls_address = ctypes.CDLL(None)["__tls_get_addr"]
_tls_address.restype = ctypes.c_size_t
_seen: set[str] = set()
_scratch: set[str] = set()
_cython_globals: dict[str, dict[str, int] | None] = {}  # addresses, by library and symbol; None if it is stripped
_module_marks: dict[str, tuple[ModuleType, dict[str, bytes]]] = {}


@dataclass
class Library(Region):
    """The static and thread-local variables of one of the job's compiled libraries."""

    symbols: list[tuple[int, str]]  # by the word at which each begins, in the parts laid end to end
    first: bytes  # the parts as they were when it had just been loaded

    def name_at(self, word: int) -> str:
        names = [name for start, name in self.symbols if start <= word]
        return f"the static variable {names[-1]} of {self.name}" if names else f"a static variable of {self.name}"


def scratch_library(path: str | os.PathLike[str]) -> None:
    """Declare that a compiled library keeps nothing that a later call depends on. Only the file's name counts."""
    _scratch.add(name := os.path.basename(path))
    process.swapped[:] = [region for region in process.swapped if region.name != name]


def libraries() -> list[Library]:
    return [region for region in process.swapped if isinstance(region, Library)]


def is_address(value: int) -> bool:
    """Whether this process has memory there."""
    return 1 << 16 <= value < 1 << 56 and not _mincore(value & -mmap.PAGESIZE, 1, ctypes.create_string_buffer(1))


def could_be_own(path: str) -> bool:
    return is_users_file(path) and (not path.startswith(_SYSTEM_FOLDERS) or "-packages/" in path)


@lru_cache(maxsize=1)
def _loaded_libraries(code_size: bytes) -> dict[str, int]:
    """The base address of each, by its path. Listing them takes 2 ms, so it is repeated only if `code_size` changes."""
    mappings = [line.split(maxsplit=5) for line in Path("/proc/self/maps").read_text().splitlines() if ".so" in line]
    return {one[-1]: int(one[0].partition("-")[0], 16) for one in reversed(mappings)}  # the first mapping is the base


def find_libraries(is_own: Callable[[str], bool], just_loaded: bool = False) -> None:
    """Gives each block its own static variables in those of the loaded libraries that are the job's."""
    code_size = Path("/proc/self/status").read_bytes().partition(b"VmLib:")[2].partition(b"\n")[0]
    if just_loaded or not code_size:
        _loaded_libraries.cache_clear()
    for path, base in _loaded_libraries(code_size).items():
        name = os.path.basename(path)
        if path not in _seen and name not in _scratch and is_own(path):
            _seen.add(path)
            with suppress(OSError):  # it has been deleted since it was loaded
                _add_library(name + "'" * (name in process.regions), base, path)


def _add_library(name: str, base: int, path: str) -> None:
    if not (elf := Path(path).read_bytes()).startswith(b"\x7fELF\x02"):
        return
    statics = _variables(elf, _OBJECT)
    if b"cython_runtime" in elf:  # it counts its references to Python's objects, so none may be duplicated
        globals_ = {symbol: base + at for at, _, symbol in statics if symbol.startswith("__pyx_v_")}
        _cython_globals[name] = globals_ if all(symbol for _, _, symbol in statics) else None
        statics = [one for one in statics if one[2] and not _addresses(_words(memory_at((base + one[0]) & -8, 8)))]
    static_spans, local_spans = _spans(statics), _spans(_variables(elf, _THREAD_LOCAL))
    symbols, words = [], 0
    for start, end, names in (*static_spans, *local_spans):
        symbols += [(words + (at - start) // 8, symbol) for at, symbol in names if symbol]
        words += (end - start) // 8
    parts = [memory_at(base + start, end - start) for start, end, _ in static_spans]

    module = (ctypes.c_size_t * 2)()  # its number, for finding a thread's copy of its variables
    if local_spans:
        ctypes.CDLL(None).dlinfo(ctypes.c_void_p(ctypes.CDLL(path, os.RTLD_NOLOAD)._handle), _TLS_MODULE, module)

    def follow_thread() -> None:
        parts[len(static_spans) :] = [memory_at(_tls_address(module) + at, end - at) for at, end, _ in local_spans]

    if words:
        follow_thread()
        process.thread_followers.append(follow_thread)
        first = [part.tobytes() for part in parts]
        if threading.get_ident() != process.thread:  # this thread's memory will not outlast it
            parts[len(static_spans) :] = [memoryview(bytearray(one)) for one in first[len(static_spans) :]]
        library: Library = Library(name, parts, lambda: library.write(first), symbols, b"".join(first))
        process.add(library)
        if restore := process.current.on_load.pop(name, None):
            restore(library)


def _variables(elf: bytes, kind: int) -> list[tuple[int, int, str]]:
    """The offset, size and name of each variable of this kind. A stripped library has whole sections, with no names."""
    count, names_at = np.frombuffer(elf, np.uint16, 2, 0x3C).tolist()
    sections = np.frombuffer(elf, _SECTION, count, int.from_bytes(elf[0x28:0x30], sys.byteorder)).tolist()

    def text(table: int, offset: int) -> bytes:
        start = sections[table][4] + offset
        return elf[start : elf.index(0, start)]

    data = {at: one for at, one in enumerate(sections) if text(names_at, one[0]) in _SECTIONS[kind]}
    origin = min((one[3] for one in data.values() if kind == _THREAD_LOCAL), default=0)
    variables = [(one[3] - origin, one[5], "") for one in data.values()]
    for _, table_kind, _, _, offset, size, strings, *_ in sections:
        if table_kind == _SYMBOL_TABLE:
            symbols = np.frombuffer(elf, _SYMBOL, size // _SYMBOL.itemsize, offset).tolist()
            variables = [
                (address, length, text(strings, name).decode(errors="replace"))
                for name, info, _, section, address, length in symbols
                if info & 0xF == kind and section in data and length
            ]
    return sorted(one for one in variables if not _GENERATED.match(one[2]))


def _spans(variables: list[tuple[int, int, str]]) -> list[list[Any]]:
    """The start and end of each run of whole words that holds variables, and the offsets and names of those."""
    spans: list[list[Any]] = []
    for at, size, name in variables:
        if not spans or at & -8 > spans[-1][1]:
            spans.append([at & -8, 0, []])
        spans[-1][1] = max(spans[-1][1], (at + size + 7) & -8)
        spans[-1][2].append((at, name))
    return spans


def _words(data: bytes | memoryview) -> Words:
    return np.frombuffer(data, np.uint64)


def is_pointer(value: int) -> bool:
    """Low addresses, which Python's heap has on some systems, count only if `malloc` gave them out."""
    return is_address(value) if value >= 1 << 32 else _allocation(value) is not None


def _addresses(words: Words) -> list[int]:
    """The places of the words that point into this process's memory."""
    high = (words >= 1 << 32) & (words < 1 << 48) & (words % 4 == 0)
    low = (words >= 1 << 24) & (words < _sbrk(0)) & (words % 16 == 0) if _sbrk(0) < 1 << 32 else False
    return [at for at in np.flatnonzero(high | low).tolist() if is_pointer(int(words[at]))]


def _allocation(address: int) -> memoryview | None:
    """The memory that glibc's `malloc` has handed out at this address, judging by the header before it."""
    if address % 16 or not is_address(address - 16) or not is_address(address):
        return None
    before, header = _words(memory_at(address - 16, 16)).tolist()
    size, mapped = header & -8, header & 2
    if not 32 <= size < 1 << 40 or (size % 16 and not mapped) or not is_address(address + size - 24):
        return None
    if mapped:
        in_use = (address - 16 - before) % mmap.PAGESIZE == 0 == (size + before) % mmap.PAGESIZE
    else:
        in_use = is_address(address + size - 8) and memory_at(address + size - 8, 1)[0] & 1
    memory = memory_at(address, size - (16 if mapped else 8))
    return memory if in_use and int.from_bytes(memory[2:4], sys.byteorder) != _STDIO_MAGIC else None


class NativeVariables:
    """One block's static variables and heap memory. Its context must be the current one in every call."""

    def __init__(self, context: Context, handles: dict[str, int], arrays: set[int]) -> None:
        """`handles` are the addresses that the job's variables hold. `arrays` are those that Python code carries."""
        self._context = context
        self._first = {library.name: b"".join(library.read()) for library in libraries()}
        self._heap: dict[str, int] = {}
        pointers = list(handles.items()) if _seen - _scratch else []
        for library in libraries():
            words = _words(self._first[library.name])
            pointers += [(f"{library.name_at(at)} (word {at})", int(words[at])) for at in _addresses(words)]
        known = set(arrays)
        for holder, address in pointers:  # the list grows meanwhile
            if address not in known and len(self._heap) < MOST_ALLOCATIONS and (memory := _allocation(address)):
                known.add(address)
                self._heap[holder], self._first[holder] = address, memory.tobytes()
                pointers += [(f"{holder}->{at}", int(_words(memory)[at])) for at in _addresses(_words(memory))]

    def save(self) -> dict[str, Patch]:
        refuse_changed_modules()
        patches = {}
        for library in libraries():
            first = self._first.get(library.name, library.first)
            patches[library.name] = _difference(first, b"".join(library.read()), library.name_at)
        for holder, address in self._heap.items():
            if (memory := _allocation(address)) and len(memory) == len(self._first[holder]):
                patches[holder] = _difference(self._first[holder], memory, lambda _: f"the memory behind {holder}")  # noqa: B023
        return {name: patch for name, patch in patches.items() if patch}

    def restore(self, patches: dict[str, Patch]) -> None:
        loaded = {library.name: library for library in libraries()}
        for name, patch in patches.items():
            if isinstance(patch, str):
                raise JobError(patch)
            if name in self._heap:
                _apply(name, patch, [memory_at(self._heap[name], len(self._first[name]))])
            elif name in loaded:
                _apply(name, patch, loaded[name].parts)
            elif name not in _scratch:
                self._context.on_load[name] = lambda one, patch=patch: _apply(one.name, patch, one.parts)  # type: ignore[misc]


def _difference(first: bytes, now: bytes | memoryview, name_at: Callable[[int], str]) -> Patch | None:
    changed = _words(first) != _words(now)
    words = _words(now)[changed]
    if addresses := _addresses(words):
        return (
            f"{name_at(int(np.flatnonzero(changed)[addresses[0]]))} holds an address that was set after the block was "
            "built, and that means nothing in another process. Allocate in the constructor or the cache hook. If no "
            "later call depends on the library's variables, say so with `ebbtide.scratch_library(path)`"
        )
    return (np.packbits(changed), words) if words.size else None


def _apply(name: str, patch: Patch, parts: list[memoryview]) -> None:
    assert not isinstance(patch, str)
    packed, words = patch
    image = _words(b"".join(parts)).copy()
    places = np.flatnonzero(np.unpackbits(packed))
    if places[-1] >= len(image):
        raise JobError(f"the compiled variables of {name} have another size here than where they were saved")
    image[places], start = words, 0
    for part in parts:
        part[:] = image.data.cast("B")[start : start + len(part)]
        start += len(part)


def watch_module(module: ModuleType, afresh: bool = False) -> None:
    """Python loads a compiled module only once, so the blocks share its globals."""
    if afresh or module.__name__ not in _module_marks:
        _module_marks[module.__name__] = module, _marks_of(module)


def refuse_changed_modules() -> None:
    for module, first in _module_marks.values():
        if (name := os.path.basename(str(module.__file__))) not in _scratch:
            if _cython_globals.get(name, {}) is None:
                raise JobError(
                    f"the symbols of the Cython module {module.__name__} have been stripped, hiding its variables. "
                    f'Build it with them. If it keeps nothing, say so with `ebbtide.scratch_library("{name}")`'
                )
            for variable, _ in _marks_of(module).items() - first.items():
                raise JobError(
                    f"the global {variable} of the compiled module {module.__name__} has changed, but the blocks of a "
                    "worker share it. Keep it on an object, or in a C variable. If no later call depends on it, say "
                    f'so with `ebbtide.scratch_library("{name}")`'
                )


def _points_to_object(address: int) -> bool:
    """An object's second word points to its class, and that of the class to `type`."""
    for _ in range(2):
        address = int(_words(memory_at(address, 8))[0]) + 8
        if address % 8 or not is_address(address):
            return False
    return int(_words(memory_at(address, 8))[0]) == id(type)


def _marks_of(module: ModuleType) -> dict[str, bytes]:
    data = {name: value for name, value in vars(module).items() if name[:2] != "__" and not callable(value)}
    for symbol, address in (_cython_globals.get(os.path.basename(str(module.__file__))) or {}).items():
        if _points_to_object(address):
            data[re.sub(rf"^__pyx_v_.*?{module.__name__.rpartition('.')[2]}_", "", symbol)] = (
                ctypes.py_object.from_address(address).value
            )
    return {name: Fingerprint([value], ()).digest for name, value in data.items()}
