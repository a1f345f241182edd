"""Finds all the names that a file has in a rank's own tree, since a change under one of them shows under each."""

import os
from collections import defaultdict
from contextlib import suppress
from functools import cached_property

from ebbtide.directory.journal import names_below

_FEW = 16


class HardLinks:
    """Paths are absolute. The tree is searched once, and only if the rank uses a file that has several names."""

    def __init__(self, tree: str) -> None:
        self._tree, self.given = tree, defaultdict[tuple[str, int], set[str]](set)

    @cached_property
    def _names(self) -> defaultdict[int, set[str]]:
        """By inode. Some may have gone since, or be about to come."""
        names = defaultdict[int, set[str]](set)
        for path in (self._tree + below for below in names_below(self._tree)):
            if inode := _linked_inode(path):
                names[inode].add(path)
        return names

    def add(self, old: str, new: str, is_a_link: bool) -> None:
        """The file is about to get the `new` name, by a link or a rename."""
        with suppress(OSError):
            if (found := os.lstat(old)).st_nlink + is_a_link > 1 and not os.path.isdir(old):
                if len(names := self._names[found.st_ino]) > 2 * found.st_nlink + _FEW:
                    names.intersection_update(self.names_of(old))
                names.update((old, new))

    def count(self, path: str) -> int:
        with suppress(OSError):
            return os.lstat(path).st_nlink
        return 0

    def names_of(self, path: str, purpose: str = "") -> set[str]:
        """Of a file with many names, each other name comes only once for one `purpose`, until `given` is cleared."""
        names = self._names[inode].copy() if (inode := _linked_inode(path)) else set()
        if inode and purpose and len(names) > _FEW:
            names -= self.given[purpose, inode]
            self.given[purpose, inode] |= names
        return {path, *(name for name in names if _linked_inode(name) == inode)}


def _linked_inode(path: str) -> int | None:
    with suppress(OSError):
        return found.st_ino if (found := os.lstat(path)).st_nlink > 1 and not os.path.isdir(path) else None
    return None
