"""Gives each block its own of the attributes that the job sets on a library's module, as in `np.step = 0.5`.

They are then swapped and saved as the builtins are. Watching a module slows every use of it, so it is watched only if
the job's code assigns to an attribute of a name that it has imported.
"""

import builtins
import ctypes
import dis
import gc
import sys
import threading
from collections.abc import Iterator, Mapping
from contextlib import nullcontext
from functools import cache, lru_cache, wraps
from types import CodeType, FrameType, ModuleType
from typing import Any

from ebbtide.job.api import JobError
from ebbtide.job.loading.import_hooks import after_import
from ebbtide.job.loading.small_packages import is_blocks_file, must_be_shared
from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.ranks import global_generator, packages
from ebbtide.job.ranks.context import process

_LOADS = ("LOAD_GLOBAL", "LOAD_NAME", "LOAD_FAST", "LOAD_DEREF")
_STORES = ("STORE_GLOBAL", "STORE_NAME", "STORE_FAST", "STORE_DEREF")


class _Watched(ModuleType):
    def __setattr__(self, name: str, value: Any) -> None:
        _note(self, name)
        super().__setattr__(name, value)

    def __delattr__(self, name: str) -> None:
        _note(self, name)
        super().__delattr__(name)


def _note(module: ModuleType, name: str) -> None:
    by_job = process.current.index >= 0 and is_blocks_file(sys._getframe(2).f_code.co_filename)
    if by_job and (module is not sys or name not in _OWN_TO_SYS):
        process.note_builtin(f"{module.__name__}:{name}")


_OWN_TO_SYS = frozenset(vars(sys))  # Ebbtide itself relies on these, and swaps the streams


def _walk(code: CodeType) -> Iterator[list[dis.Instruction]]:
    yield [one for one in dis.get_instructions(code) if one.opname not in ("EXTENDED_ARG", "PUSH_NULL", "COPY", "SWAP")]
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _walk(inner)


@lru_cache(maxsize=1024)
def assigned_names(code: CodeType) -> frozenset[tuple[str, ...]]:
    """Each `a.b` for which the code has `a.b.c = ...`, `a.b.c += ...` or `setattr(a.b, ...)`."""
    found = set()
    for instructions in _walk(code):
        stored = {one.argval for one in instructions if one.opname in ("STORE_ATTR", "DELETE_ATTR")}
        chain: tuple[str, ...] = ()
        is_argument = False
        for one in instructions:
            if chain and (is_argument or (one.opname.endswith("_ATTR") and one.argval in stored)):
                found.add(chain)
            if one.opname.startswith(_LOADS):
                is_argument = chain in (("setattr",), ("delattr",))
                chain = (one.argval[-1] if type(one.argval) is tuple else one.argval,)
            else:
                chain = (*chain, one.argval) if chain and one.opname == "LOAD_ATTR" else ()
    return frozenset(found)


def watch_named(code: CodeType, names: dict[str, Any]) -> None:
    if names and process.current.index < 0:  # `ebbtide.run` has seen none of the job's imports
        packages.note_code(code)
        for named in (names[name] for name in names.keys() & code.co_names):
            home = named.__name__ if isinstance(named, ModuleType) else getattr(named, "__module__", None)
            packages.note(str(home).partition(".")[0])
    for first, *rest in assigned_names(code):
        module = names.get(first)
        for name in rest:
            module = vars(module).get(name) if isinstance(module, ModuleType) else None
        if type(module) is ModuleType and module is not builtins and sys.modules.get(module.__name__) is module:
            file = str(vars(module).get("__file__", "<none>"))
            if not module.__name__.startswith(("ebbtide", "__")) and (file.endswith(".so") or not is_blocks_file(file)):
                module.__class__ = _Watched


@lru_cache(maxsize=1024)
def _bound_by_imports(code: CodeType) -> dict[int, list[tuple[str, str]]]:
    """By the offset of each import: the names that it binds, each with the attribute that it takes, if any."""
    found: dict[int, list[tuple[str, str]]] = {}
    bound, taken = None, ""
    for one in dis.get_instructions(code):
        if one.opname == "IMPORT_NAME":
            bound = found[one.offset] = []
        elif one.opname == "IMPORT_FROM":
            taken = one.argval
        elif one.opname in _STORES and bound is not None:
            bound.append((one.argval, taken))
            taken = ""
        elif one.opname not in ("SWAP", "POP_TOP", "EXTENDED_ARG"):
            bound = None
    return found


def replace_members(kind: type, members: Mapping[str, object]) -> None:
    """Reaches every object of a compiled class, however early the job got hold of it.

    Such a class refuses `setattr`, which leaves writing to the dict behind its read-only `__dict__`.
    """
    (namespace,) = gc.get_referents(vars(kind))
    namespace.update(members)
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(kind))


def _adapt_cffi(backend: ModuleType) -> None:
    """cffi keeps one function for each `extern "Python"`. That is made to call an attribute of cffi's own module."""
    real = vars(backend)["FFI"].def_extern

    def def_extern(ffi: Any, name: str | None = None, *args: Any, **options: Any) -> Any:
        def register(function: Any) -> Any:
            modules = (vars(one) for one in sys.modules.copy().values() if type(one) in (ModuleType, _Watched))
            homes = (one["__name__"] for one in modules if one.get("ffi") is ffi and ".so" in str(one.get("__file__")))
            key = f"extern {next(homes, '')} {name or function.__name__}"
            real(ffi, name or function.__name__, *args, **options)(lambda *values: vars(backend)[key](*values))
            if process.current.index >= 0:
                process.note_builtin(f"{backend.__name__}:{key}")
            vars(backend)[key] = function
            return function

        return register

    replace_members(vars(backend)["FFI"], {"def_extern": def_extern})


def _note_importer(package: str, frame: FrameType | None) -> None:
    """A small package cannot be each block's own once a shared module holds it."""
    importer = str(frame.f_globals.get("__name__")).partition(".")[0] if frame else package
    file = frame.f_code.co_filename if frame and frame.f_code.co_name == "<module>" and importer != package else ""
    if package not in sys.modules and threading.get_ident() != process.thread:
        must_be_shared.add(package)
    if "-packages/" not in file or package in sys.stdlib_module_names or is_blocks_file(file):
        return
    must_be_shared.add(package)
    imported = sys.modules.get(package)
    its_file = str(vars(imported).get("__file__", "<none>")) if type(imported) is ModuleType else "<none>"
    if process.current.index >= 0 and is_blocks_file(its_file) and not is_users_file(its_file):
        raise JobError(
            f"each block has its own import of {package}, but the blocks share {importer}, which imports it too. "
            f"Import {importer} first, at the top of the job's file"
        )


@cache
def install() -> None:
    after_import("_cffi_backend", _adapt_cffi)
    global_generator.install()
    real = builtins.__import__

    @wraps(real)
    def watching(name: str, globals: Any = None, locals: Any = None, fromlist: Any = (), level: int = 0) -> Any:
        known = len(sys.modules)
        if not level:
            _note_importer(name.partition(".")[0], sys._getframe().f_back)
        with nullcontext() if level or name in sys.modules else packages.importing(name):
            module = real(name, globals, locals, fromlist, level)
        frame = sys._getframe().f_back if process.current.index >= 0 else None
        if frame and is_blocks_file(frame.f_code.co_filename):
            packages.note_code(frame.f_code)
            if not level and (len(sys.modules) != known or frame.f_code.co_name == "<module>"):
                packages.note(name.partition(".")[0])
            if assigned_names(frame.f_code):
                named = module if fromlist else sys.modules.get(name.rpartition(".")[0])
                bound = _bound_by_imports(frame.f_code).get(frame.f_lasti, ())
                names = {key: getattr(named, "__dict__", {}).get(taken) if taken else module for key, taken in bound}
                watch_named(frame.f_code, names)
        return module

    vars(builtins)["__import__"] = watching
