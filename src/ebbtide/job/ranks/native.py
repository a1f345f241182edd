"""The job's own compiled libraries, and their static variables: C's `static`, Fortran's `SAVE`, `COMMON` and modules.

Each block has its own contents for them, for the thread-local variables of the thread that runs blocks, and for the
memory that a library allocates as it is loaded. `native_variables` saves and restores all that.
"""

import ctypes
import os
import re
import sys
import threading
import weakref
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache, lru_cache, partial
from pathlib import Path
from types import ModuleType
from typing import Any

import numpy as np
from xxhash import xxh3_64_hexdigest

from ebbtide.job.api import JobError
from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.ranks import (
    allocator_calls,
    c_files,
    c_mappings,
    c_pools,
    c_positions,
    c_runtime,
    c_settings,
    c_threads,
    compiled_mpi,
    elf,
    fortran,
    heap,
    loaded_memory,
    openmp,
    pybind11_calls,
    symbols,
)
from ebbtide.job.ranks.allocations import Allocations, Root
from ebbtide.job.ranks.allocator_calls import TOO_MANY, AllocatorCalls
from ebbtide.job.ranks.context import Context, Region, memory_at, process
from ebbtide.job.ranks.elf import Variable
from ebbtide.job.ranks.heap import Heap, Span, words_of
from ebbtide.job.ranks.heap import is_address as is_address
from ebbtide.job.ranks.heap import is_pointer as is_pointer
from ebbtide.job.ranks.loaded_memory import Pinned
from ebbtide.job.ranks.objects import is_compiled

_TLS_MODULE = 9
_STATE_SIZE_AT = object.__basicsize__ + 40  # in a `PyModuleDef`
_SYSTEM_FOLDERS = ("/usr/", "/lib/", "/lib64/", f"{sys.prefix}/lib/", f"{sys.base_prefix}/lib/")
_RUNTIMES = re.compile(r"lib(gfortran|stdc\+\+|c\+\+|gcc_s|quadmath|gomp|i?omp|.*blas|lapack|mkl|mpi|hdf5|python|z\b)")

_tls_address = ctypes.CDLL(None)["__tls_get_addr"]
_tls_address.restype = ctypes.c_size_t
_module_definition, _module_state = (
    ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.py_object)((f"PyModule_Get{name}", ctypes.pythonapi))
    for name in ("Def", "State")
)
_seen: set[str] = set()
_scratch: set[str] = set()
_callers_modules: list[ModuleType] = []  # kept, since their states are swapped
# For each block that was restored before some library was loaded: what finishes that.
awaited: weakref.WeakKeyDictionary[Context, weakref.WeakMethod[Callable[[], None]]] = weakref.WeakKeyDictionary()


@dataclass(eq=False)
class Library(Region):
    """The static and thread-local variables of one of the job's compiled libraries. Its `name` is its path.

    Its *image* is its parts laid end to end.
    """

    variables: list[Variable]  # by their offsets in the image
    signature: str  # the same for libraries whose images have the same layout
    imports: frozenset[str]
    load: "Load"
    other_roots: dict[Root, int]  # in the variables that are not the user's
    pinned: dict[int, Pinned] = field(default_factory=dict)  # by part
    has_freed_pinned: bool = False
    pools: c_pools.Pools | None = None
    threads_parts: Callable[[], list[memoryview]] | None = None  # gives those of the thread that calls it
    team: openmp.Team | None = None
    random_table: c_runtime.RandomTable | None = None

    def __eq__(self, other: object) -> bool:
        return self is other

    def __hash__(self) -> int:
        return id(self)

    @property
    def file_name(self) -> str:
        return os.path.basename(self.name)

    @property
    def starts_threads(self) -> bool:
        return any(map(c_threads.is_start, self.imports))

    def pin(self, allocations: list[Pinned]) -> None:
        """Makes them a part of the image."""
        offset = sum(map(len, self.parts))
        for one in allocations:
            self.pinned[len(self.parts)] = one
            self.variables.append(Variable(offset, one.size, one.name))
            self.parts.append(heap.view(one.start, allocator_calls.whole_words(one.size)))
            offset += len(self.parts[-1])
        self.signature = xxh3_64_hexdigest(repr((self.signature, self.variables)).encode())

    def _prepare_read(self) -> None:
        if self.pools:
            self.pools.leave()
        if self.random_table:
            self.random_table.note()
        if not self.pinned:
            return
        memory = Heap()
        for at in [at for at, one in self.pinned.items() if one.is_freed(memory)]:
            self.parts[at], self.has_freed_pinned = memoryview(bytearray(len(self.parts[at]))), True
            del self.pinned[at]

    def read(self) -> list[bytes]:
        self._prepare_read()
        return super().read()

    def image(self) -> bytes:
        self._prepare_read()
        return b"".join(self.parts)

    def write(self, image: list[bytes]) -> None:
        if self.random_table:
            with self.random_table.replacing():
                super().write(image)
        else:
            super().write(image)
        if self.pools:
            self.pools.enter()

    def split(self, image: bytes) -> list[bytes]:
        ends = np.cumsum([len(part) for part in self.parts]).tolist()
        return [image[end - len(part) : end] for part, end in zip(self.parts, ends, strict=True)]

    def variable_at(self, byte: int) -> Variable:
        return self.variables[max(bisect_right(self.variables, (byte + 1,)) - 1, 0)]

    def first_words(self) -> list[int]:
        """The place in the image of each variable's first word."""
        return [one.offset // 8 for one in self.variables]

    def roots(self, image: bytes, key: str) -> dict[Root, int]:
        """The words that may be pointers, by their bytes in the image. `key` stands for the library."""
        roots: dict[Root, int] = {}
        for byte in (8 * heap.candidates(words_of(image), self.first_words())).tolist():
            offset, _, name = self.variable_at(byte)
            roots.setdefault((key, name, byte - offset), byte)
        return roots


class Load:
    """The libraries that one call has loaded, with their images and the memory behind them as they were just then."""

    def __init__(self) -> None:
        self.images: dict[Library, bytes] = {}
        self.loader: weakref.ref[Context] = weakref.ref(process.current)
        self._shares: weakref.WeakKeyDictionary[Context, tuple[dict[Library, bytes], Allocations]]
        self._shares = weakref.WeakKeyDictionary()

    def follow(self, others: list[Span], calls: AllocatorCalls) -> None:
        if calls.has_overflowed():
            raise JobError(
                f"as it loaded, {next(iter(self.images)).file_name} made {TOO_MANY}, and blocks would share those. If "
                "no later call depends on the library's variables, say so with `ebbtide.scratch_library(path)`"
            )
        roots = {root: value for one in self.images for root, value in one.other_roots.items()}
        self._first = Snapshot(self.images, {}, others)
        for one in (one for one in self.images if one.starts_threads and self._first.leaves_out_memory_of(one, others)):
            print(
                f"ebbtide: blocks share the memory of the threads that {one.file_name} has started as it loaded, so no "
                "result may depend on what earlier calls left there",
                file=sys.stderr,
            )
        roots |= zip(self._first.allocations.roots, self._first.allocations.values, strict=True)
        paths = [one.name for one in self.images] if len(self._first.places) == len(self.images) else []
        if paths and (
            sizes := loaded_memory.pin(roots, set(self._first.allocations.starts), self._first.others, calls, paths)
        ):
            (library := next(iter(self.images))).pin(sizes)
            self.images[library] = library.image()
            self._first = Snapshot(self.images, {}, others)
        calls.release(set(self._first.allocations.starts))
        self._shares[process.current] = self.images, self._first.allocations

    def share_of(self, context: Context) -> tuple[dict[Library, bytes], Allocations]:
        """What the libraries would have been in a process of the context's own."""
        if context not in self._shares:
            self._shares[context] = (copy := self._first.copy()).fill()
            c_positions.start_at(context, copy.token)
        return self._shares[context]


class Snapshot:
    """The images of some libraries, and the memory that they and some handles lead to, for making copies of them."""

    def __init__(
        self, images: dict[Library, bytes], handles: dict[Root, int], others: Iterable[Span], deep: bool = True
    ) -> None:
        self.images, self.token = images, c_positions.token()
        # A running thread goes on using the memory that it holds, so that cannot be copied.
        held = {one: c_threads.held_words(one.name) if one.starts_threads else [] for one in images}
        others, words = list(others), [word for its in held.values() for word in its or ()]
        others += [span for _, span in Allocations({("", "", word): word for word in words}, others).spans()]
        self.places = {one: one.roots(image, one.name) for one, image in images.items() if held[one] is not None}
        roots = {
            root: int(words_of(images[one])[at // 8]) for one in self.places for root, at in self.places[one].items()
        }
        self.others, self.allocations = others, Allocations(roots | handles, others, deep)

    def leaves_out_memory_of(self, library: Library, others: list[Span]) -> bool:
        """Whether a static variable points to what a thread holds. `others` are those that it was made with."""
        is_held, words = heap.overlap_test(self.others[len(others) :]), words_of(self.images[library])
        if library not in self.places:
            return True
        return any(is_held(word := int(words[at // 8]), word + 1) for at in self.places[library].values())

    def copy(self) -> "SnapshotCopy":
        return SnapshotCopy(self)


class SnapshotCopy:
    """Its `values` say at once what each root is to hold, and its `token` where `strtok` is to go on."""

    def __init__(self, original: Snapshot) -> None:
        self._original, self._copy = original, original.allocations.copy()
        self.values, self.token = self._copy.values, original.token and self._copy.counterpart(original.token)

    def fill(self, moved: Callable[[bytes], bytes] = bytes) -> tuple[dict[Library, bytes], Allocations]:
        images, self.token = {}, int(words_of(moved(np.uint64(self.token).tobytes()))[0])
        for library, image in self._original.images.items():
            first, words = words_of(image), words_of(moved(image)).copy()
            for root, byte in self._original.places.get(library, {}).items():
                if self.values[root] != first[byte // 8]:
                    words[byte // 8] = self.values[root]
            images[library] = words.tobytes()
        return images, self._copy.fill(moved)


def scratch_library(path: str | os.PathLike[str]) -> None:
    """Declare that a compiled library keeps nothing that a later call depends on. Only the file's name counts."""
    _scratch.add(name := os.path.basename(path))
    process.swapped[:] = [one for one in process.swapped if not (isinstance(one, Library) and one.file_name == name)]


def is_known(path: str) -> bool:
    return path in _seen


def is_scratch(path: str) -> bool:
    return os.path.basename(path) in _scratch


def libraries() -> list[Library]:
    return [region for region in process.swapped if isinstance(region, Library)]


def has_libraries() -> bool:
    """Whether the job has any that may keep something, if only behind a handle."""
    return not all(map(is_scratch, _seen))


@cache
def generator_of(path: str) -> str:
    """The mark of the tool that has made a compiled module, if any has."""
    with suppress(OSError):
        data = Path(path).read_bytes()
        return next((mark for mark in ("cython_runtime", "nanobind", "pybind11") if mark.encode() in data), "")
    return "unknown"


def state_of(module: ModuleType) -> Span | None:
    """The memory that `PyModule_GetState` gives a compiled module, in whole words, unless a generator keeps it."""
    if generator_of(str(module.__file__)):
        return None
    definition, start = _module_definition(module), _module_state(module)
    size = ctypes.c_ssize_t.from_address(definition + _STATE_SIZE_AT).value if definition and start else 0
    return (start, start + (size + 7 & -8)) if size > 0 else None


def could_be_own(path: str) -> bool:
    return is_users_file(path) and (not path.startswith(_SYSTEM_FOLDERS) or "-packages/" in path)


@lru_cache(maxsize=1)
def _loaded_libraries(code_size: bytes) -> dict[str, int]:
    """The base address of each, by its path. Listing them takes 2 ms, so it is repeated only if `code_size` changes."""
    mappings = [line.split(maxsplit=5) for line in Path("/proc/self/maps").read_text().splitlines() if " /" in line]
    code = {one[-1] for one in mappings if "x" in one[1]}
    starts = [one for one in mappings if one[-1] in code and not int(one[2], 16)]
    return {one[-1]: int(one[0].partition("-")[0], 16) for one in reversed(starts)}  # the first mapping is the base


def loaded_libraries(afresh: bool = False) -> dict[str, int]:
    code_size = Path("/proc/self/status").read_bytes().partition(b"VmLib:")[2].partition(b"\n")[0]
    if afresh or not code_size:
        _loaded_libraries.cache_clear()
    return _loaded_libraries(code_size)


def came_with(path: str, loaded: str) -> bool:
    """Whether a library that was loaded along with one of the job's is the job's too."""
    in_folder = path.startswith(f"{os.path.dirname(loaded)}/")
    return path == loaded or (in_folder and could_be_own(path) and not _RUNTIMES.match(os.path.basename(path)))


def find_libraries(
    is_own: Callable[[str], bool],
    just_loaded: bool = False,
    module: ModuleType | None = None,
    calls: AllocatorCalls | None = None,
) -> None:
    """Gives each block its own static variables in those of the loaded libraries that are the job's."""
    load, memory, known = Load(), Heap(), len(_seen)
    for path, base in sorted(loaded_libraries(just_loaded).items()):
        if path not in _seen and not is_scratch(path) and is_own(path):
            if not process.regions:  # a constructor runs in the caller's process, and no job has yet
                process._set_up()
            with suppress(OSError):  # it has been deleted since it was loaded
                if (data := Path(path).read_bytes()).startswith(b"\x7fELF\x02"):
                    _seen.add(path)
                    _add_library(path, base, elf.Elf(data), load, memory)
    guard_installed()
    if load.images:
        arrays = [one for one in vars(module or ModuleType("")).values() if type(one) is np.ndarray]
        load.follow(list(map(heap.span_of, arrays)), calls or AllocatorCalls())
        for library in load.images:
            process.add(library)
    if len(_seen) > known:
        for library in libraries():
            if library.threads_parts and not library.team:
                library.team = openmp.team_of(library.name, library.threads_parts)
        former = process.current
        for context, restore in list(awaited.items()):
            if (method := restore()) and (context is former or threading.get_ident() == process.thread):
                context.enter()
                try:
                    method()
                finally:
                    former.enter()


def guard_installed() -> None:
    if "mpi4py.MPI" in sys.modules:  # or the job has no communicator to pass
        compiled_mpi.add_installed({path: base for path, base in loaded_libraries().items() if not could_be_own(path)})


def _add_library(path: str, base: int, file: elf.Elf, load: Load, memory: Heap) -> None:
    imports, is_module = file.imports(), b"PyInit_" in file.data
    is_runtime = _RUNTIMES.match(os.path.basename(path))
    generator = fortran.add_library(path, base, imports)
    c_runtime.add_exceptions(path, imports)
    pybind11_calls.add_library(file, partial(thread_locals_of, path))
    openmp.add_library(path, base, imports, bool(is_runtime))
    compiled_mpi.add_library(path, base, imports)
    for name in imports.keys() & c_settings.ENVIRONMENT_CALLS.keys():
        heap.divert(base, imports[name], c_settings.ENVIRONMENT_CALLS[name])
    if not is_runtime:
        c_files.add_library(base, imports)
        c_positions.add_library(base, imports)
    allocator_calls.add_library(path, base, imports)
    c_mappings.add_library(base, imports)
    statics, later = symbols.statics(path, base, file, memory)
    if is_module and process.current.index < 0:  # the blocks of `ebbtide.run` share their caller's module object
        _callers_modules.extend(modules := {one for one in sys.modules.copy().values() if _is_module_at(path, one)})
        later += [
            Variable(start - base, end - start, "module state") for start, end in filter(None, map(state_of, modules))
        ]
        later.sort()
    thread_locals, later_locals = symbols.thread_locals(file)
    # Formats 1 and 2 had none of the later ones, and name words by their places.
    groups = _spans(statics), _spans(thread_locals) + _spans(later_locals), _spans(later)
    variables, counts, size = [], dict[str, int](), 0
    for start, end, members in (span for group in groups for span in group):
        for at, length, name in members:
            counts[name] = counts.get(name, 0) + 1
            variables.append(Variable(size + at - start, length, name + "'" * (counts[name] - 1)))
        size += end - start
    chooses_table = not imports.keys().isdisjoint(("initstate", "setstate"))
    search_table = None if is_runtime else c_runtime.search_table_of(path, imports)
    if not (size or chooses_table or generator or search_table):
        return
    caches = list(filter(symbols.is_generated, statics))
    parts = [part for start, end, _ in groups[0] for part in _without(caches, base, start, end)]
    local_parts = slice(len(parts), len(parts) + len(groups[1]))
    parts += [memory_at(base + start, end - start) for start, end, _ in groups[1] + groups[2]]

    def own_parts() -> list[memoryview]:
        return [memory_at(thread_locals_of(path) + at, end - at) for at, end, _ in groups[1]]

    def follow_thread() -> None:
        parts[local_parts] = own_parts()

    def reset() -> None:
        library.write(library.split(load.share_of(process.current)[0][library]))

    follow_thread()
    process.thread_followers.append(follow_thread)
    if threading.get_ident() != (process.thread or threading.main_thread().ident):  # its memory will not outlast it
        parts[local_parts] = [memoryview(bytearray(one)) for one in parts[local_parts]]
    signature = xxh3_64_hexdigest(repr(variables).encode() if all(one.name for one in statics) else file.data)
    others = _spans(sorted(set(file.variables(elf.OBJECT)) - {*statics, *later}))
    words = words_of(b"".join(heap.view(base + start, end - start) for start, end, _ in others))
    other_roots = {("", "", word): word for word in words[heap.candidates(words)].tolist()}
    library: Library = Library(path, parts, reset, variables, signature, frozenset(imports), load, other_roots)
    if c_pools.may_have_any(imports) and groups[0]:
        library.pools = c_pools.Pools(path, base, imports, [memory_at(base + at, end - at) for at, end, _ in groups[0]])
    if (groups[1] or generator) and not is_runtime:
        library.threads_parts = lambda: own_parts() + ([generator()] if generator else [])
    if chooses_table:
        library.random_table = c_runtime.RandomTable(base)
        parts.append(library.random_table.choice)
        variables.append(Variable(size, len(parts[-1]), "<the table of `random`>"))
    if search_table:
        variables.append(Variable(sum(map(len, parts)), len(search_table), "<the table of `hsearch`>"))
        parts.append(search_table)
    if not parts:  # it has only its threads' generators
        parts.append(memoryview(bytearray(8)))
    load.images[library] = library.image()


def _without(left_out: list[Variable], base: int, start: int, end: int) -> Iterator[memoryview]:
    """A span of the library, with spare memory in place of those variables, so that the others keep their offsets."""
    for offset, size, _ in left_out:
        if start <= offset < end:
            yield from [memory_at(base + start, offset - start)] * (offset > start)
            yield memoryview(bytearray(size))
            start = offset + size
    yield from [memory_at(base + start, end - start)] * (end > start)


def _is_module_at(path: str, module: Any) -> bool:
    return type(module) is ModuleType and is_compiled(module) and os.path.realpath(str(module.__file__)) == path


def thread_locals_of(path: str) -> int:
    """The address of this thread's copy of a loaded library's thread-local variables."""
    return int(_tls_address(_tls_module(path)))


@cache
def _tls_module(path: str) -> Any:
    module = (ctypes.c_size_t * 2)()  # its number, and an offset
    heap.libc.dlinfo(ctypes.c_void_p(fortran.open_loaded(path)._handle), _TLS_MODULE, module)
    return module


def _spans(variables: list[Variable]) -> list[list[Any]]:
    """The start and end of each run of whole words that holds variables, and those variables."""
    spans: list[list[Any]] = []
    for variable in variables:
        if not spans or variable.offset & -8 > spans[-1][1]:
            spans.append([variable.offset & -8, variable.offset, []])
        spans[-1][1] = max(spans[-1][1], (variable.offset + variable.size + 7) & -8)
        spans[-1][2].append(variable)
    return spans
