"""The files that a job was submitted with, from which each of its trees begins."""

import os
import shutil
from contextlib import suppress
from functools import cached_property
from pathlib import Path

from ebbtide.directory.journal import names_below
from ebbtide.snapshot import procfs

SHIPPED_AT = Path("_/_/_/code")  # they lie four levels down, so that `../results` is in the tree too
_MOST_COPIED_BYTES = 4 << 20


class Shipped:
    """A machine's unpacked copy of the job's bundle.

    A rank's own tree *borrows* large files, as hard links, or a machine would hold a copy for each of its ranks.
    """

    def __init__(self, folder: Path) -> None:
        self._folder = folder.resolve()
        self.lent: set[procfs.Inode] = set()

    @cached_property
    def paths(self) -> dict[bytes, Path]:
        """For each path of a new tree, the file or folder that it is made from."""
        folder = str(self._folder)
        levels = dict.fromkeys(map(os.fsencode, (SHIPPED_AT, *SHIPPED_AT.parents)), self._folder)
        return levels | {os.fsencode(f"{SHIPPED_AT}{name}"): Path(folder + name) for name in names_below(folder)}

    def place(self, path: bytes, destination: Path, borrow: bool) -> None:
        found = (source := self.paths[path]).lstat()
        if borrow and found.st_size > _MOST_COPIED_BYTES and found.st_dev == destination.parent.stat().st_dev:
            self.lent.add(procfs.inode(found))
            os.link(source, destination)
        else:
            shutil.copy2(source, destination, follow_symlinks=False)

    def is_borrowed(self, path: str) -> bool:
        """If so, the file must be replaced with a copy before anything changes it."""
        with suppress(OSError):
            return bool(self.lent) and procfs.inode(os.lstat(path)) in self.lent
        return False

    def differences(self, tree: Path) -> list[bytes]:
        """The paths that may differ in a tree whose changes nobody was told of."""
        found = {os.fsencode(name[1:]): os.lstat(f"{tree}{name}") for name in names_below(str(tree))}
        times = {path: source.lstat().st_mtime_ns for path, source in self.paths.items()}
        same = {path for path, status in found.items() if status.st_mtime_ns == times.get(path)}
        return sorted((found.keys() | self.paths.keys()) - same)
