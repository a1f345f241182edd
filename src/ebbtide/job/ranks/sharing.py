"""Work and memory that the blocks of a process share: `once`, equal large arrays, and equal Numba kernels."""

import ctypes
import dis
import marshal
import mmap
import os
from collections.abc import Callable, Container
from contextlib import suppress
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any, TypeVar

import numpy as np

from ebbtide import linux
from ebbtide.job.frozen import freeze
from ebbtide.job.ranks import objects
from ebbtide.job.ranks.context import add_numba_generators, process
from ebbtide.job.ranks.objects import Array, Fingerprint

T = TypeVar("T")

LEAST_SHARED_BYTES = 1 << 20
_MAP_FIXED = 0x10
_mmap = ctypes.CDLL(None).mmap
_mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long

results: dict[Any, Any] = {}  # of `once`, and of slow memos
_page_files: dict[tuple[bytes, int], int] = {}
_kernels: dict[Any, Any] = {}


def once(function: Callable[..., T], *args: Any) -> T:
    """`function(*args)`, computed once in each process and shared by its blocks, which must not change it."""
    if process.current.index < 0:  # in the user's own process, whose globals may change from one job to the next
        return _share(freeze(function(*args)))  # type: ignore[no-any-return]
    inner: Any = function.__func__ if isinstance(function, MethodType) else function
    given = [args, getattr(function, "__self__", None), inner]
    if isinstance(inner, FunctionType):
        given += (
            inner.__code__.co_firstlineno,
            inner.__defaults__,
            [objects.entries(one) for one in objects.parts(inner)],
        )
    key = Fingerprint(given, process.current.modules, _by_identity).digest
    if key not in results:
        results[key] = _share(freeze(function(*args)))
    value: T = results[key]
    return value


def _by_identity(obj: Any) -> str | None:
    """A shared value counts by its identity, which saves hashing it."""
    return str(id(obj)) if id(obj) in objects.shared else None


def _share(value: T) -> T:
    if type(value) not in (type(None), bool, int, float):
        objects.shared[id(value)] = value
    if isinstance(value, np.ndarray):
        objects.shared[id(objects.root_of(value))] = objects.root_of(value)
    elif isinstance(value, tuple):
        for item in value[:64]:
            _share(item)
    return value


def share_pages(root: Array, mark: bytes) -> None:
    """Makes the array's pages copy-on-write pages of a file in memory, which all arrays with this mark share."""
    data = objects.bytes_of(root)
    skip = -data.ctypes.data % mmap.PAGESIZE
    pages = data[skip:][: (len(data) - skip) // mmap.PAGESIZE * mmap.PAGESIZE]
    if len(pages) < LEAST_SHARED_BYTES or not root.flags.owndata or not pages.any():  # zeros will be written over
        return
    if (mark, skip) not in _page_files:
        with open(linux.memfd_create("shared"), "wb") as file:
            file.write(pages.data)
            _page_files[mark, skip] = os.dup(file.fileno())
    protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | _MAP_FIXED
    _mmap(pages.ctypes.data, len(pages), protection, flags, _page_files[mark, skip], 0)


def names_in(code: CodeType) -> set[str]:
    return set(code.co_names).union(*(names_in(one) for one in code.co_consts if isinstance(one, CodeType)))


class Inputs:
    """All that a function can read besides its arguments: its code, and the values of the globals that it names."""

    def __init__(self, function: Any, own: Container[str]) -> None:
        self.names: set[str] = set()  # that its code uses, and that of the user's functions that it names
        self.packages: set[str] = set()  # of the libraries that it names
        self._own, self._seen = own, set[int]()
        described = Fingerprint(self._describe(function, set()), own)
        self.digest = described.digest if described.savable else None

    def _describe(self, value: Any, names: set[str]) -> Any:
        options = getattr(value, "targetoptions", None) if hasattr(type(value), "compile") else None
        function = value.py_func if options is not None else getattr(value, "memoized", value)
        is_own_function = isinstance(function, FunctionType) and (options or function.__module__ in self._own)
        if not is_own_function and not (isinstance(value, ModuleType) and value.__name__ in self._own):
            home = value.__name__ if isinstance(value, ModuleType) else getattr(value, "__module__", None)
            self.packages.add(str(home or type(value).__module__))
            if isinstance(value, type) and home in self._own:
                return id(value)  # each block has its own class, and so its own instances
            return value
        if (key := id(value) + hash(frozenset(names)) * isinstance(value, ModuleType)) in self._seen:
            return None
        self._seen.add(key)
        if isinstance(value, ModuleType):
            return [(name, self._describe(vars(value)[name], names)) for name in sorted(names & vars(value).keys())]
        names = names_in(function.__code__)
        self.names |= names
        self.packages |= {one.argval for one in dis.get_instructions(function) if one.opname == "IMPORT_NAME"}
        used = [function.__globals__[name] for name in sorted(names & function.__globals__.keys())]
        used += [one for cell in objects.parts(function) for one in objects.entries(cell).values()]
        settings = repr((options, value.locals)) if options is not None else None
        inner = [self._describe(one, names) for one in (*used, objects.entries(function))]
        return marshal.dumps(function.__code__, 2), settings, inner


def adapt_numba(numba: Any) -> None:
    """A kernel is compiled once in each process, unless its code or a global that Numba would freeze differs."""
    add_numba_generators()
    dispatcher = numba.core.dispatcher.Dispatcher
    compile_afresh = dispatcher.compile

    def compile_once(self: Any, signature: Any) -> Any:
        key = None
        with suppress(Exception):
            inputs = Inputs(self, process.current.modules)
            key = inputs.digest and "objmode" not in inputs.names and (inputs.digest, str(signature))
        if key and (done := _kernels.get(key)) and tuple(done.signature.args) not in self.overloads:
            self.add_overload(done)
            return done.entry_point
        entry = compile_afresh(self, signature)
        for done in self.overloads.values():
            if key and done.entry_point is entry and not done.objectmode and not done.library.has_dynamic_globals:
                _kernels[key] = done
        return entry

    dispatcher.compile = compile_once
