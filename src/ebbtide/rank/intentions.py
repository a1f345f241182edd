"""Has Python say which of its listings and lookups are an import's, for `snapshot/missed_files.py`.

A job that lists a folder above its directory may have missed any of the user's files there. An import needs only the
module that it seeks.

`site/sitecustomize.py` runs this file in every Python that a rank starts. So it imports little and nothing of Ebbtide,
and must work in Python 3.7.
"""

from __future__ import annotations

import builtins
import functools
import io
import os
import sys
from importlib.machinery import FileFinder, ModuleSpec, PathFinder, SourceFileLoader

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

IMPORT_FLAG = os.O_APPEND  # it means nothing for a folder, and the tracer sees it among the descriptor's flags
# A lookup of this and a module's name says that an import seeks it in that folder, which it may have listed long ago.
MODULE_MARK = ".ebbtide-module-"


def declare_intentions(on_open_to_write: Callable[[Any], None] | None = None) -> None:
    if on_open_to_write:
        builtins.open = io.open = functools.update_wrapper(_Open(on_open_to_write), io.open, updated=())
    # Only the importer gets another `listdir`, since `pickle` looks for that of `os` in `posix`.
    vars(sys.modules[FileFinder.__module__])["_os"] = _OsWith(_marked_listing)
    _change_importer(FileFinder)
    for name in _CHANGES.keys() & sys.modules.keys():
        _CHANGES[name](sys.modules[name])
    if _CHANGES.keys() - sys.modules.keys():
        sys.meta_path.insert(0, _ChangingFinder())


class _Open:
    """It is no function, since a function would become a method where a class keeps `open` as an attribute."""

    __wrapped__: Callable[..., Any]

    def __init__(self, on_open_to_write: Callable[[Any], None]) -> None:
        self._on_open_to_write = on_open_to_write

    def __call__(self, file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
        stream = self.__wrapped__(file, mode, *args, **options)
        if "r" not in mode or "+" in mode:
            self._on_open_to_write(stream)
        return stream

    def __reduce__(self) -> str:
        return "open"


class _OsWith:
    """The module `os`, with another `listdir`."""

    def __init__(self, listdir: Callable[[str], list[str]]) -> None:
        self.listdir = listdir

    def __getattr__(self, name: str) -> object:
        return getattr(os, name)


def _possible_modules(path: str) -> list[str]:
    """`pkgutil` asks about each name that it is given, which would count as seeking that file."""
    return _marked_listing(path, lambda entry: entry.name.endswith((".py", ".pyc", ".so")) or not entry.is_file())


def _marked_listing(path: str = ".", is_wanted: Callable[[os.DirEntry[str]], bool] = bool) -> list[str]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | IMPORT_FLAG)
    try:
        return [entry.name for entry in os.scandir(descriptor) if is_wanted(entry)]
    finally:
        os.close(descriptor)


def _change_importer(file_finder: Any) -> None:
    in_folder = file_finder.find_spec
    library = os.path.dirname(functools.__file__)

    def announce(folder: object, module: str) -> None:
        if isinstance(folder, str) and not folder.startswith(library) and "/site-packages" not in folder:
            os.path.lexists(os.path.join(folder, MODULE_MARK + module.rpartition(".")[2]))

    def find_in_folder(self: Any, fullname: str, target: Any = None) -> Any:
        announce(self.path, fullname)
        return in_folder(self, fullname, target)

    file_finder.find_spec = find_in_folder


_CHANGES: dict[str, Callable[[Any], None]] = {
    "importlib.metadata": lambda module: setattr(module, "os", _OsWith(_marked_listing)),
    "pkgutil": lambda module: setattr(module, "os", _OsWith(_possible_modules)),
}


class _ChangingFinder:
    """Changes those modules when they are imported, since importing them all would slow the start of every child."""

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path) if name in _CHANGES else None
        home = os.path.join(os.path.dirname(functools.__file__), *name.split("."))
        if not (spec and spec.origin and spec.origin.startswith(home) and type(spec.loader) is SourceFileLoader):
            return None
        spec.loader = _ChangingLoader(name, spec.origin)
        return spec


class _ChangingLoader(SourceFileLoader):
    def exec_module(self, module: Any) -> None:
        super().exec_module(module)
        _CHANGES[self.name](module)
