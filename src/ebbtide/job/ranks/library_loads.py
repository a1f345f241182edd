"""Notices each compiled library as a block loads it, so that every block finds it as a process of its own would."""

import os
import weakref
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from functools import cache, partial
from importlib.machinery import ExtensionFileLoader
from pathlib import Path
from types import ModuleType
from typing import Any

from ebbtide.job.loading.import_hooks import after_import
from ebbtide.job.loading.user_code import is_own_installation
from ebbtide.job.ranks import (
    allocator_calls,
    c_runtime,
    c_settings,
    callable_globals,
    compiled_modules,
    construction,
    elf,
    fortran,
    native,
    rewriting,
    scipy_callbacks,
)
from ebbtide.job.ranks.allocator_calls import AllocatorCalls
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.heap import Census, Heap

# By path: the bits of the floating-point mode that loading it changed, as `-Ofast` makes it do, and their values.
_modes: dict[str, tuple[int, int]] = {}
_loaded: weakref.WeakKeyDictionary[Context, set[str]] = weakref.WeakKeyDictionary()
# By the path of a compiled module that is being imported: the libraries that were loaded before it, and its calls.
_loading: dict[str, tuple[set[str], AllocatorCalls]] = {}
# By path. nanobind would leave its classes out of a second module object, and f2py looks for callbacks in the first.
_made_once: dict[str, ModuleType] = {}


@cache
def watch() -> None:
    process.thread_followers.append(scipy_callbacks.follow_thread)
    for name, opener in (("ctypes", "_dlopen"), ("_cffi_backend", "load_library")):
        after_import(name, partial(_watch_opener, opener))
    create, execute = ExtensionFileLoader.create_module, ExtensionFileLoader.exec_module

    def create_module(loader: ExtensionFileLoader, spec: Any) -> Any:
        if (path := os.path.realpath(loader.path)) in _made_once:
            return _made_once[path]
        with ExitStack() as watches:
            if _is_watched(path):
                _, calls = _loading[path] = set(native.loaded_libraries()), AllocatorCalls()
                watches.enter_context(_first_load(path, calls))
            return _with_mode(path, partial(create, loader, spec), for_all=not native.could_be_own(path))

    def exec_module(loader: ExtensionFileLoader, module: ModuleType) -> None:
        if _made_once.get(path := os.path.realpath(loader.path)) is module:
            return
        if not _is_watched(path):
            execute(loader, module)
            if _is_in_job():
                native.guard_installed()
            return
        before, calls = _loading.pop(path, (set(native.loaded_libraries()), AllocatorCalls()))
        # A plain module is executed in every build. What pybind11 and nanobind allocate here is their own bookkeeping.
        generator = native.generator_of(path)
        if generator == "cython_runtime" and not native.is_known(path) and not native.is_scratch(path):
            imports = elf.Elf(Path(path).read_bytes()).imports()
            allocator_calls.add_library(path, native.loaded_libraries(afresh=True)[path], imports)
        with (calls if generator == "cython_runtime" else AllocatorCalls()).watching() if generator else nullcontext():
            execute(loader, module)
        if generator == "nanobind" or "__f2py_numpy_version__" in vars(module):
            _made_once[path] = module
        _note(path, before, calls, module)
        compiled_modules.watch_module(module)
        callable_globals.give_copies()

    ExtensionFileLoader.create_module = create_module  # type: ignore[method-assign, assignment]
    ExtensionFileLoader.exec_module = exec_module  # type: ignore[method-assign, assignment]


def _is_in_job() -> bool:
    return process.current.index >= 0 or not construction._recording.get()  # which a running constructor clears


def _is_watched(path: str) -> bool:
    return _is_in_job() and native.could_be_own(path)


def _watch_opener(opener: str, module: ModuleType) -> None:
    load = vars(module)[opener]

    def load_and_note(*args: Any) -> Any:
        if not _is_in_job() or not isinstance(args[0], str | Path):
            return load(*args)
        path = os.path.realpath(name) if "/" in (name := os.fspath(args[0])) else name
        before = set(native.loaded_libraries())
        with _first_load(path, calls := AllocatorCalls()):
            loaded = _with_mode(path, partial(load, *args))
        if path not in before or not native.is_known(path):
            _note(path if "/" in path and native.could_be_own(path) else "", before, calls)
        return loaded

    vars(module)[opener] = load_and_note


@contextmanager
def _first_load(path: str, calls: AllocatorCalls) -> Iterator[None]:
    if not native.could_be_own(path) or native.is_known(path) or fortran.open_loaded(path)._handle:
        yield
        return
    c_runtime.find_search_table()  # before the library can make it
    if process.current.index >= 0 and "/" in path and not native.has_libraries():
        Heap().clear_free_memory()
    with allocator_calls.exported(), calls.watching():
        calls.earlier = Census()
        yield


def _note(path: str, before: set[str], calls: AllocatorCalls, module: ModuleType | None = None) -> None:
    """Before the job has called it, or any of its own libraries that came with it."""

    def is_own(one: str) -> bool:
        is_new = one not in before and (is_own_installation(one) or (bool(path) and native.came_with(one, path)))
        return one == path or is_new or (rewriting.shipped_name(one) is not None)

    native.find_libraries(is_own, just_loaded=bool(path), module=module, calls=calls)
    calls.release(())


def _with_mode(path: str, load: Callable[[], Any], for_all: bool = False) -> Any:
    """A library starts up only once in a process. `for_all` says that later blocks will not even ask to load it."""
    before, loaded = c_settings.float_mode(), load()
    if process.current.index < 0:
        return loaded
    if changed := before ^ (now := c_settings.float_mode()):
        _modes[path] = changed, now & changed
        if for_all and (parent := process.current._parent):
            parent.float_mode = parent.float_mode & ~changed | now & changed
    elif path in _modes and path not in _loaded.get(process.current, ()):
        c_settings.set_float_mode(now & ~_modes[path][0] | _modes[path][1])
    _loaded.setdefault(process.current, set()).add(path)
    return loaded
