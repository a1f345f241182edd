"""Work and memory that the blocks of a process share: `once`, equal large arrays, and equal Numba kernels."""

import ctypes
import dis
import marshal
import mmap
import os
import re
from collections.abc import Callable, Container
from contextlib import suppress
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any, TypeVar

import numpy as np

from ebbtide.base import linux
from ebbtide.job.frozen import freeze
from ebbtide.job.ranks import objects
from ebbtide.job.ranks.context import add_numba_generators, process
from ebbtide.job.ranks.objects import Array, Fingerprint

T = TypeVar("T")

LEAST_SHARED_BYTES = 1 << 20
_MOST_FROZEN_BYTES = 10**6  # Numba's limit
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


def share_pages(root: Array, checksum: bytes) -> None:
    """Makes the array's pages copy-on-write pages of a file in memory, which all arrays with this checksum share."""
    data = objects.bytes_of(root)
    skip = -data.ctypes.data % mmap.PAGESIZE
    pages = data[skip:][: (len(data) - skip) // mmap.PAGESIZE * mmap.PAGESIZE]
    if len(pages) < LEAST_SHARED_BYTES or not root.flags.owndata or not pages.any():  # zeros will be written over
        return
    if (checksum, skip) not in _page_files:
        with open(linux.memfd_create("shared"), "wb") as file:
            file.write(pages.data)
            _page_files[checksum, skip] = os.dup(file.fileno())
    protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | _MAP_FIXED
    _mmap(pages.ctypes.data, len(pages), protection, flags, _page_files[checksum, skip], 0)


def names_in(code: CodeType) -> set[str]:
    return set(code.co_names).union(*(names_in(one) for one in code.co_consts if isinstance(one, CodeType)))


def _globals_in(code: CodeType) -> set[str]:
    loaded = {one.argval for one in dis.get_instructions(code) if one.opname == "LOAD_GLOBAL"}
    return loaded.union(*(_globals_in(one) for one in code.co_consts if isinstance(one, CodeType)))


class Inputs:
    """All that a function can read besides its arguments: its code, and the values of the globals that it names."""

    def __init__(self, function: Any, own: Container[str]) -> None:
        self.names: set[str] = set()  # that its code uses, and that of the user's functions that it names
        self.packages: set[str] = set()  # of the libraries that it names
        self.globals: dict[str, Any] = {}  # the data that it reads, by qualified name
        self._own, self._seen = own, set[int]()
        described = Fingerprint(self._describe(function, set()), own)
        self.digest = described.digest if described.savable else None

    def _describe(self, value: Any, names: set[str], path: str = "") -> Any:
        options = getattr(value, "targetoptions", None) if hasattr(type(value), "compile") else None
        function = value.py_func if options is not None else getattr(value, "memoized", value)
        is_own_function = isinstance(function, FunctionType) and (options or function.__module__ in self._own)
        if not is_own_function and not (isinstance(value, ModuleType) and value.__name__ in self._own):
            home = value.__name__ if isinstance(value, ModuleType) else getattr(value, "__module__", None)
            self.packages.add(str(home or type(value).__module__))
            if isinstance(value, type) and home in self._own:
                return id(value)  # each block has its own class, and so its own instances
            self.globals |= {path: value} if path else {}
            return value
        if (key := id(value) + hash(frozenset(names)) * isinstance(value, ModuleType)) in self._seen:
            return None
        self._seen.add(key)
        if isinstance(value, ModuleType):
            return self._describe_globals(vars(value), names, names)
        names = names_in(function.__code__)
        self.names |= names
        self.packages |= {one.argval for one in dis.get_instructions(function) if one.opname == "IMPORT_NAME"}
        used = [one for cell in objects.parts(function) for one in objects.entries(cell).values()]
        settings = repr((options, value.locals)) if options is not None else None
        inner = [self._describe(one, names) for one in (*used, objects.entries(function))]
        inner += self._describe_globals(function.__globals__, _globals_in(function.__code__), names)
        return marshal.dumps(function.__code__, 2), settings, inner

    def _describe_globals(self, space: dict[str, Any], read: set[str], names: set[str]) -> list[Any]:
        home = space.get("__name__")
        return [(one, self._describe(space[one], names, f"{home}.{one}")) for one in sorted(read & space.keys())]

    def frozen(self) -> dict[str, bytes]:
        """A hash of each global that Numba copies into a kernel. It reads a large or strided array where it lies."""
        checksums = {
            name: Fingerprint([one], self._own)
            for name, one in self.globals.items()
            if not isinstance(one, np.ndarray) or (one.flags.forc and one.nbytes <= _MOST_FROZEN_BYTES)
        }
        return {name: checksum.digest for name, checksum in checksums.items() if checksum.savable}


def adapt_numba(numba: Any) -> None:
    """A kernel is compiled once in each process, unless its code or a global that Numba would freeze differs.

    A kernel's `frozen` says what it froze for each signature. That travels, since a block that moves compiles again.
    """
    add_numba_generators()
    dispatcher = numba.core.dispatcher.Dispatcher
    compile_afresh, recompile = dispatcher.compile, dispatcher.recompile

    def compile_once(self: Any, signature: Any) -> Any:
        key, frozen = None, {}
        with suppress(Exception):
            if "objmode" not in (inputs := Inputs(self, process.current.modules)).names:
                key, frozen = inputs.digest and (inputs.digest, str(signature)), inputs.frozen()
        is_new = tuple(numba.core.sigutils.normalize_signature(signature)[0]) not in self.overloads
        if is_new and process.current.index >= 0 and not self.targetoptions.get("forceobj"):
            types = re.sub(r"[0-9a-f]{8,}", "", str(signature))  # less the addresses of classes and functions
            for name, _ in vars(self).setdefault("frozen", {}).setdefault(types, frozen).items() - frozen.items():
                raise objects.LostError(
                    f"{name} has changed since Numba compiled {self.__name__}, which went on using the old value. "
                    "A move or a restore loses that value. Pass it as an argument, or set it only in the constructor"
                )
        if key and (done := _kernels.get(key)) and tuple(done.signature.args) not in self.overloads:
            self.add_overload(done)
            return done.entry_point
        entry = compile_afresh(self, signature)
        for done in self.overloads.values():
            if key and done.entry_point is entry and not done.objectmode and not done.library.has_dynamic_globals:
                _kernels[key] = done
        return entry

    def freeze_again(self: Any) -> None:
        self.frozen = {}
        recompile(self)

    dispatcher.compile, dispatcher.recompile = compile_once, freeze_again
