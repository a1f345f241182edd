"""Opens a path in a job's folders without following any link.

A worker may do more than its ranks. A rank can put a link in place of a folder at any moment, even after the worker has
looked, so the worker holds what it has found open, and uses it by its name in /proc.
"""

import errno
import os
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

from ebbtide.base import linux


def pinned(path: str, root: str = "") -> AbstractContextManager[str]:
    """A name that leads to this very file, folder or link, and no further. Raises `OSError` for a link on the way.

    `root` is the folder at which the path begins, if that is not this process's own root.
    """
    if not root:
        return _named(linux.open_without_links(path))
    with held(root) as folder:
        return _named(linux.open_without_links(f".{path}", int(os.path.basename(folder))))


def beneath(folder: str | os.PathLike[str], name: str) -> AbstractContextManager[str]:
    """As `pinned`, for a name that a job has chosen. Raises `OSError` if it would lead out of the folder."""
    if os.path.isabs(name) or ".." in name.split("/"):
        raise OSError(errno.EXDEV, "it is not within the job's files", name)
    return pinned(f"/{name}", os.fspath(folder))


def held(link: str) -> AbstractContextManager[str]:
    """The same for a rank's descriptor in /proc, which another of its threads may give to another file."""
    return _named(os.open(link, os.O_PATH))


@contextmanager
def in_pinned_folder(path: str) -> Iterator[str]:
    """For making, removing or renaming a name. The call must follow no link at its path's end."""
    folder, name = os.path.split(path)
    with pinned(folder) as handle:
        yield f"{handle}/{name}"


@contextmanager
def _named(descriptor: int) -> Iterator[str]:
    try:
        yield f"/proc/self/fd/{descriptor}"
    finally:
        os.close(descriptor)
