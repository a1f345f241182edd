"""Marks the listings of folders that Python makes in search of modules and packages.

A job's folder is on `sys.path`, so Python lists it at many imports. A rank that lists a folder needs every file
that other ranks have written there, and the job then needs a shared file system. A marked listing needs only modules.
"""

import importlib.metadata
import os
import pkgutil
import posix
from collections.abc import Callable

IMPORT_FLAG = os.O_APPEND  # it means nothing for a folder, and the tracer sees it among the descriptor's flags


def mark_listings_by_imports() -> None:
    # The importer looks this function up in `posix` at each call, whereas `os.listdir` is bound already.
    posix.listdir = _marked_listing  # type: ignore[assignment]
    vars(importlib.metadata)["os"] = _OsWith(_marked_listing)
    vars(pkgutil)["os"] = _OsWith(_possible_modules)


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
