"""Stops a Python job whose blocks write one name, unless its owner has said whether they mean one file.

Earlier releases began such a job with a directory for each block, so blocks could use one name for their scratch files.
In one directory they would overwrite each other's. This check can go in the release after this one.
"""

import os
from contextlib import suppress
from pathlib import Path

import xxhash

from ebbtide.base.continuing import go_on_with
from ebbtide.base.unsaved import as_pattern
from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.snapshot.file_events import FileEvent, Remove, Rename, Write

_SEVERAL = "+"


class Writers:
    """One block's part. Each name that is written gets a link in `notes`, to the number of its first writer.

    Blocks may all append to one log. Then none may overwrite, replace or remove it.
    """

    def __init__(self, notes: Path, job: str, block: int, cwd: str) -> None:
        notes.mkdir(exist_ok=True)
        self._notes, self._job, self._block, self._cwd = notes, job, block, cwd
        self._noted: dict[str, int] = {}  # the first writer of each name that this block has written

    def before(self, event: FileEvent) -> None:
        match event:
            case Write(path, _, start, end, append, unlinked=False) if start < end:
                self._note(path)
                if not append:
                    self._check(path)
            case Rename(old, new):
                self._check(old)
                self._note(new)
                self._check(new)
            case Remove(path):
                self._check(path)

    def _note(self, path: str) -> None:
        if path not in self._noted:
            with suppress(FileExistsError):
                os.symlink(str(self._block), self._note_of(path))
            if (first := self._noted.setdefault(path, int(os.readlink(self._note_of(path))))) != self._block:
                with suppress(FileExistsError):
                    os.symlink(f"{first} and {self._block}", self._note_of(path) + _SEVERAL)

    def _check(self, path: str) -> None:
        with suppress(FileNotFoundError):
            blocks, name = os.readlink(self._note_of(path) + _SEVERAL), as_pattern(os.path.relpath(path, self._cwd))
            raise CannotKeepFiles(
                f"blocks {blocks} both write {name!r}. If each means a file of its own, "
                f"{go_on_with(self._job, '--folders', 'each')}.\n"
                f"If they mean one file, as under mpiexec, {go_on_with(self._job, '--folders', 'one')}"
            )

    def _note_of(self, path: str) -> str:
        return f"{self._notes}/{xxhash.xxh3_128_hexdigest(os.fsencode(os.path.relpath(path, self._cwd)))}"
