"""Stops a Python job whose blocks write one name, unless its owner has said whether they mean one file.

Earlier releases began such a job with a directory for each block, so blocks could use one name for their scratch files.
In one directory they would overwrite each other's. This check can go in the release after this one.
"""

import os
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import xxhash

from ebbtide.base.continuing import go_on_with
from ebbtide.base.lookups import Lookups, unless_gone
from ebbtide.base.unsaved import as_pattern
from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.directory.journal import make_common_folder
from ebbtide.snapshot.file_events import END, Create, FileEvent, Remove, Rename, Write

_SEVERAL = "+"


class Writers:
    """One block's part. Each name that is written gets a link in `notes`, to the number of its first writer.

    Blocks may all append to one log. Then none may overwrite, replace or remove it.
    """

    def __init__(self, notes: Path, job: str, block: int, cwd: str) -> None:
        self._lookups = Lookups(notes.parent)
        make_common_folder(notes, self._lookups)
        self._notes, self._job, self._block, self._cwd = notes, job, block, cwd
        self._noted: set[str] = set()  # the names that this block has written since it last opened them

    def before(self, event: FileEvent) -> list[Callable[[int], None]]:
        """Returns what is to be done with the call's result."""
        match event:
            case Create(path, empties=True):  # a write, since another block may make and fill the file first
                self._noted.discard(path)
                self._note(path)
                self._noted.discard(path)  # another block may remove the note before the file is there
                self._check(path)
                return [partial(self._after_emptying, path)]
            case Create(path) | Write(path, _, 0, 0):  # an open, before which another block may have removed the note
                self._noted.discard(path)
            case Write(path, _, start, end, append, unlinked=False) if start < end:
                if end == END:
                    self._noted.discard(path)
                self._note(path)
                if not append:
                    self._check(path)
                    if (start, end) == (0, END):
                        return [partial(self._after_emptying, path)]
            case Rename(old, new):
                self._check(old)
                self._noted.discard(new)
                self._note(new)
                self._check(new)
                return [partial(self._forget, old)]
            case Remove(path):
                self._check(path)
                return [partial(self._forget, path)]
        return []

    def _after_emptying(self, path: str, result: int) -> None:
        """Another block may have appended to the file between the check and the call."""
        if result < 0:
            self._forget(path, result)
        else:
            self._check(path)

    def _forget(self, path: str, result: int) -> None:
        """A name that is gone is free for any block, and a job that makes millions leaves no note of each."""
        if not os.path.lexists(path):
            self._noted.discard(path)
            self._lookups.refresh(self._note_of(path))
            with unless_gone():
                os.unlink(self._note_of(path))

    def _note(self, path: str) -> None:
        if path not in self._noted:
            with suppress(FileExistsError):
                os.symlink(str(self._block), self._note_of(path))
            with unless_gone():  # another block has just removed the name, or the tree is gone
                first = int(os.readlink(self._note_of(path)))
                self._noted.add(path)
                if first != self._block:
                    with suppress(FileExistsError):
                        os.symlink(f"{first} and {self._block}", self._note_of(path) + _SEVERAL)

    def _check(self, path: str) -> None:
        self._lookups.refresh(self._note_of(path) + _SEVERAL)
        with suppress(FileNotFoundError):
            blocks, name = os.readlink(self._note_of(path) + _SEVERAL), as_pattern(os.path.relpath(path, self._cwd))
            raise CannotKeepFiles(
                f"blocks {blocks} both write {name!r}. If each means a file of its own, "
                f"{go_on_with(self._job, '--folders', 'each')}.\n"
                f"If they mean one file, as under mpiexec, {go_on_with(self._job, '--folders', 'one')}"
            )

    def _note_of(self, path: str) -> str:
        return f"{self._notes}/{xxhash.xxh3_128_hexdigest(os.fsencode(os.path.relpath(path, self._cwd)))}"
