"""Stops a Python job whose blocks write one name, unless its owner has said whether they mean one file.

Earlier releases began such a job with a directory for each block, so blocks could use one name for their scratch files.
In one directory they would overwrite each other's. This check can go in the release after this one.
"""

import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import xxhash

from ebbtide.base.continuing import go_on_with
from ebbtide.base.folders import remove_tree
from ebbtide.base.lookups import Lookups, unless_gone
from ebbtide.base.unsaved import as_pattern
from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.directory.journal import Journal, fenced_if_missing, intervals_in, make_common_folder
from ebbtide.snapshot.file_events import END, Create, FileEvent, Remove, Rename, Write
from ebbtide.store.trees import Entry

_SEVERAL = "+"
_KEPT = "writer."  # begins the name of a note that an interval of the journal keeps
_BEFORE_THE_ATTEMPT = -1  # in place of an interval


class _Note(NamedTuple):
    """The text of a link."""

    interval: int  # of the journal, in which the note was made
    blocks: tuple[int, ...]

    def write(self, link: str) -> None:
        """Only the first note of a name counts."""
        with suppress(FileExistsError):
            os.symlink(" ".join(map(str, (self.interval, *self.blocks))), link)

    @classmethod
    def read(cls, link: str) -> "_Note | None":
        with unless_gone():
            interval, *blocks = map(int, os.readlink(link).split())
            return cls(interval, tuple(blocks))
        return None


class WritersNotes:
    """The links beside a shared tree that say who has written each name: one for the first block, and one for two.

    A checkpoint stores them in its listing as they were at its boundary, though the blocks run on. So each says when it
    was made, and one that goes is moved into the journal.
    """

    def __init__(self, journal: Path) -> None:
        self._journal, self.folder, self.lookups = journal, journal.parent / "writers", Lookups(journal.parent)

    def link_of(self, path: bytes) -> str:
        """`path` is from the top of the tree."""
        return f"{self.folder}/{xxhash.xxh3_128_hexdigest(path)}"

    def restore(self, entries: Iterable[Entry]) -> None:
        """For the worker that builds the tree."""
        remove_tree(self.folder)
        make_common_folder(self.folder, self.lookups)
        for entry in (entry for entry in entries if entry.writers):
            _Note(_BEFORE_THE_ATTEMPT, entry.writers[:1]).write(self.link_of(entry.path))
            if len(entry.writers) > 1:
                _Note(_BEFORE_THE_ATTEMPT, entry.writers).write(self.link_of(entry.path) + _SEVERAL)

    def at(self, interval: int, paths: Iterable[bytes]) -> dict[bytes, tuple[int, ...]]:
        """The writers of each of these names when the interval began."""
        if not self.lookups.exists(self.folder):
            return {}
        writers, unexplained = {}, {}
        for path in paths:
            link = self.link_of(path)
            if blocks := self._before(interval, link + _SEVERAL) or self._before(interval, link):
                writers[path] = blocks
            else:
                unexplained[_KEPT + os.path.basename(link)] = path
        # The journal comes last, so that a note which moves there meanwhile is not missed.
        for folder in (self._journal / str(one) for one in intervals_in(self._journal) if one >= interval):
            with fenced_if_missing():
                kept = unexplained.keys() & os.listdir(folder) if unexplained else set()
            for name in kept:
                if blocks := self._before(interval, f"{folder}/{name}"):
                    writers[unexplained[name]] = blocks
        return writers

    def forget(self, link: str, interval: int) -> None:
        with unless_gone():
            if self._before(interval, link):
                os.rename(link, f"{self._journal}/{interval}/{_KEPT}{os.path.basename(link)}")
            else:
                os.unlink(link)

    def _before(self, interval: int, link: str) -> tuple[int, ...]:
        self.lookups.refresh(link)
        note = _Note.read(link)
        return note.blocks if note and note.interval < interval else ()


class Writers:
    """One block's part. It notes each name that the block writes, and stops the block from spoiling another's work.

    Blocks may all append to one log. Then none may overwrite, replace or remove it.
    """

    def __init__(self, journal: Journal, job: str, block: int, cwd: str) -> None:
        self._journal, self._notes = journal, WritersNotes(journal.folder)
        make_common_folder(self._notes.folder, self._notes.lookups)
        self._job, self._block, self._cwd = job, block, cwd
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
            self._notes.forget(self._note_of(path), self._journal.interval)

    def _note(self, path: str) -> None:
        if path not in self._noted:
            link, interval = self._note_of(path), self._journal.interval
            _Note(interval, (self._block,)).write(link)
            if first := _Note.read(link):  # or else another block has just removed the name, or the tree is gone
                self._noted.add(path)
                if first.blocks != (self._block,):
                    with unless_gone():
                        _Note(interval, (*first.blocks, self._block)).write(link + _SEVERAL)

    def _check(self, path: str) -> None:
        self._notes.lookups.refresh(link := self._note_of(path) + _SEVERAL)
        if several := _Note.read(link):
            blocks, name = " and ".join(map(str, several.blocks)), as_pattern(os.path.relpath(path, self._cwd))
            raise CannotKeepFiles(
                f"blocks {blocks} both write {name!r}. If each means a file of its own, "
                f"{go_on_with(self._job, '--folders', 'each')}.\n"
                f"If they mean one file, as under mpiexec, {go_on_with(self._job, '--folders', 'one')}"
            )

    def _note_of(self, path: str) -> str:
        return self._notes.link_of(self._journal.relative(path))
