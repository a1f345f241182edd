"""Opens a path in a job's folders without following any link.

A worker may do more than its ranks. A rank can put a link in place of a folder at any moment, even after the worker has
looked, so the worker holds what it has found open, and uses it by its name in /proc.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager

from ebbtide.base import linux


@contextmanager
def pinned(path: str) -> Iterator[str]:
    """A name for this very file or folder, for calls that follow links. Raises `OSError` if the path has one."""
    descriptor = linux.open_without_links(path)
    try:
        yield f"/proc/self/fd/{descriptor}"
    finally:
        os.close(descriptor)


@contextmanager
def in_pinned_folder(path: str) -> Iterator[str]:
    """The same for a name that may be new or a link, and so only for calls that follow no link at their path's end."""
    folder, name = os.path.split(path)
    with pinned(folder) as handle:
        yield f"{handle}/{name}"
