"""Marks the listings of folders that Python makes in search of modules and packages.

A job's folder is on `sys.path`, so Python lists it at many imports. A rank that lists a folder needs every file
that other ranks have written there, and the job then needs a shared file system. A marked listing needs only modules.
"""

import importlib.metadata
import os
import posix

IMPORT_FLAG = os.O_APPEND  # it means nothing for a folder, and the tracer sees it among the descriptor's flags


def mark_listings_by_imports() -> None:
    # The importer looks this function up in `posix` at each call, whereas `os.listdir` is bound already.
    posix.listdir = _marked_listing  # type: ignore[assignment]
    folder = importlib.metadata.FastPath  # type: ignore[attr-defined]
    unmarked = folder.children  # which also reads zip files
    folder.children = lambda self: _marked_listing(self.root) if os.path.isdir(self.root) else unmarked(self)


def _marked_listing(path: str = ".") -> list[str]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY | IMPORT_FLAG)
    try:
        return os.listdir(descriptor)
    finally:
        os.close(descriptor)
