"""Has Python say what its calls on files are for, where the tracer would have to assume the worst.

In private mode, a rank that lists a folder needs every file that other ranks have written there, and one that asks for
the length of a common log needs all its parts. The job then needs a shared file system. But an import needs only
modules, `glob` needs only the names that match, `open` has no use for the length that it asks for, and h5py has none
for the old file that it opens before it writes one anew.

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
    from collections.abc import Callable, Iterator
    from typing import Any

IMPORT_FLAG = os.O_APPEND  # it means nothing for a folder, and the tracer sees it among the descriptor's flags
# A lookup of this name, followed by a pattern, says that the next listing of its folder is only for the matches.
PATTERN_MARK = ".ebbtide-matching-"
# The same before a file's name says that HDF5 writes the file anew. It opens any old one first, and locks the new one.
HDF5_MARK = ".ebbtide-hdf5-"
# Before a module's name it says that an import seeks the module in that folder, which Python may have listed long ago.
MODULE_MARK = ".ebbtide-module-"
# And this, that no folder has had it, so that any folder of that name would have served as a namespace package.
NAMESPACE_MARK = ".ebbtide-namespace-"
MARKS = PATTERN_MARK, HDF5_MARK, MODULE_MARK, NAMESPACE_MARK
_LONGEST_NAME_BYTES = 255


def declare_intentions(on_open_to_write: Callable[[Any], None] = lambda stream: None) -> None:
    builtins.open = io.open = functools.update_wrapper(_Open(on_open_to_write), io.open, updated=())
    # Only the importer gets another `listdir`, since `pickle` looks for that of `os` in `posix`.
    vars(sys.modules[FileFinder.__module__])["_os"] = _OsWith(_marked_listing)
    _change_importer(FileFinder, PathFinder)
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
        if "r" in mode and "+" not in mode:
            return self.__wrapped__(file, mode, *args, **options)
        set_opening = _opening_switch()
        set_opening(options.get("opener") is None)  # an opener is the job's own code, so its questions count
        try:
            stream = self.__wrapped__(file, mode, *args, **options)
        finally:
            set_opening(False)
        self._on_open_to_write(stream)
        return stream

    def __reduce__(self) -> str:
        return "open"


@functools.lru_cache(1)
def _opening_switch() -> Callable[[bool], object]:
    """See `fabric/c/lengths.c`. Without the switch, opening a common log counts as needing it, which is safe."""
    try:
        import ctypes

        return ctypes.pythonapi.ebbtide_opening
    except (ImportError, AttributeError):
        return bool


class _OsWith:
    """The module `os`, with another `listdir`."""

    def __init__(self, listdir: Callable[[str], list[str]]) -> None:
        self.listdir = listdir

    def __getattr__(self, name: str) -> object:
        return getattr(os, name)


def _possible_modules(path: str) -> list[str]:
    """`pkgutil` asks about each name that it is given, which for a common log would count as reading it."""
    return _marked_listing(path, lambda entry: entry.name.endswith((".py", ".pyc", ".so")) or not entry.is_file())


def _marked_listing(path: str = ".", is_wanted: Callable[[os.DirEntry[str]], bool] = bool) -> list[str]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | IMPORT_FLAG)
    try:
        return [entry.name for entry in os.scandir(descriptor) if is_wanted(entry)]
    finally:
        os.close(descriptor)


def _announced(matches: Iterator[Any], root: Any, whole_pattern: Any) -> Iterator[Any]:
    """Only a pattern whose wildcards are all in its last name takes exactly one listing, of a known folder."""
    above, pattern = os.path.split(os.fsdecode(whole_pattern))
    folder, name = os.path.join(os.fsdecode(root or "."), above), PATTERN_MARK + pattern
    is_simple = set(pattern) & set("*?[") and not set(above) & set("*?[") and "**" not in pattern
    # The slash at the end tells `snapshot/missed_files.py` that a listing is wanted, even if the folder is missing.
    if is_simple and len(os.fsencode(name)) <= _LONGEST_NAME_BYTES and os.path.isdir(os.path.join(folder, "")):
        os.path.lexists(os.path.join(folder, name))
    yield from matches


def _change_importer(file_finder: Any, path_finder: Any) -> None:
    in_folder, on_path = file_finder.find_spec, path_finder.find_spec.__func__
    library = os.path.dirname(functools.__file__)

    def announce(mark: str, folder: object, module: str) -> None:
        if isinstance(folder, str) and not folder.startswith(library) and "/site-packages" not in folder:
            os.path.lexists(os.path.join(folder, mark + module.rpartition(".")[2]))

    def find_in_folder(self: Any, fullname: str, target: Any = None) -> Any:
        announce(MODULE_MARK, self.path, fullname)
        return in_folder(self, fullname, target)

    def find_on_path(cls: Any, fullname: str, path: Any = None, target: Any = None) -> Any:
        spec = on_path(cls, fullname, path, target)
        if not (spec and spec.origin):
            for folder in sys.path if path is None else path:
                announce(NAMESPACE_MARK, folder, fullname)
        return spec

    file_finder.find_spec, path_finder.find_spec = find_in_folder, classmethod(find_on_path)


def _change_glob(glob: Any) -> None:
    plain = glob.iglob

    @functools.wraps(plain)
    def iglob(pathname: Any, **options: Any) -> Any:
        matches = plain(pathname, **options)
        return _announced(matches, options.get("root_dir"), pathname) if options.get("dir_fd") is None else matches

    glob.iglob = iglob


def _change_pathlib(pathlib: Any) -> None:
    plain = pathlib.Path.glob

    @functools.wraps(plain)
    def glob(self: Any, pattern: Any, **options: Any) -> Any:
        # From Python 3.13 on, the call itself makes the listing, so it must wait for the announcement.
        matches = (match for folder in [self] for match in plain(folder, pattern))
        return plain(self, pattern, **options) if options else _announced(matches, self, pattern)

    pathlib.Path.glob = glob


def _change_h5py(files: Any) -> None:
    plain = files.make_fid

    @functools.wraps(plain)
    def make_fid(name: Any, mode: str, userblock_size: Any, fapl: Any, *args: Any, **options: Any) -> Any:
        if mode == "w" and fapl.get_driver() == files.h5fd.SEC2:  # with MPI's driver, ranks do write one file
            folder, last = os.path.split(os.fsdecode(name))
            os.path.lexists(os.path.join(folder, HDF5_MARK + last))
        return plain(name, mode, userblock_size, fapl, *args, **options)

    files.make_fid = make_fid


_CHANGES: dict[str, Callable[[Any], None]] = {
    "glob": _change_glob,
    "pathlib": _change_pathlib,
    "h5py._hl.files": _change_h5py,
    "importlib.metadata": lambda module: setattr(module, "os", _OsWith(_marked_listing)),
    "pkgutil": lambda module: setattr(module, "os", _OsWith(_possible_modules)),
}


class _ChangingFinder:
    """Changes those modules when they are imported, since importing them all would slow the start of every child."""

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path) if name in _CHANGES else None
        home = "" if name.startswith("h5py.") else os.path.join(os.path.dirname(functools.__file__), *name.split("."))
        if not (spec and spec.origin and spec.origin.startswith(home) and type(spec.loader) is SourceFileLoader):
            return None
        spec.loader = _ChangingLoader(name, spec.origin)
        return spec


class _ChangingLoader(SourceFileLoader):
    def exec_module(self, module: Any) -> None:
        super().exec_module(module)
        _CHANGES[self.name](module)
