"""Stops a job before it makes a path in its folders that is too long for the journal and for a restore.

A rank can go to any depth by relative paths. But Ebbtide names a file by its whole path on the host, which is longer
than the rank's own, differs from host to host, and may not exceed the kernel's limit.
"""

import os

from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.path_calls import NamedPath, makes_a_name
from ebbtide.snapshot.tree import Tree

LONGEST_PATH_BYTES = 3500  # as the rank sees it; the rest of the kernel's limit is for the host's folder
_KERNELS_LIMIT_BYTES, _LONGEST_NAME_BYTES = 4095, 255


def check(tree: Tree, name: str, arguments: tuple[int, ...], paths: list[NamedPath]) -> None:
    """Raises `CannotGoOn`, unless the call would fail anyway."""
    if not (paths and makes_a_name(name, arguments) and tree.view.mount_of((new := paths[-1]).host)):
        return
    size = len(path := os.fsencode(tree.view.inside(new.host)))
    if name.startswith("rename") and len(os.fsencode(new.host)) > len(os.fsencode(paths[0].host)):
        size += _longest_below(os.fsencode(paths[0].host))
    if size <= LONGEST_PATH_BYTES:
        return
    if len(os.fsencode(new.text)) <= _KERNELS_LIMIT_BYTES and max(map(len, path.split(b"/"))) <= _LONGEST_NAME_BYTES:
        raise CannotGoOn(
            f"rank {tree.setup.number} would make a path of {size} bytes, and none of over {LONGEST_PATH_BYTES} can be "
            f"saved. It begins with {os.fsdecode(path)[:100]!r}"
        )


def _longest_below(folder: bytes) -> int:
    """The most bytes that a name in it, at any depth, adds to its path."""
    walk = () if os.path.islink(folder) else os.walk(folder)
    sizes = (len(parent) + 1 + len(name) for parent, folders, files in walk for name in folders + files)
    return max(sizes, default=len(folder)) - len(folder)
