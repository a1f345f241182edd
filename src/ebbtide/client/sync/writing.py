"""Gives a name the job's whole version, in the way that the job did.

The same file in the job is the same file here, so whoever has it open sees it change. A new file is a new file, which
takes the name in one step, so whoever reads the old one gets all of that. Neither begins until all of it is here.
"""

import errno
import os
import stat
import tempfile
from enum import Enum, auto
from pathlib import Path
from typing import NamedTuple

from ebbtide.client.sync import contents
from ebbtide.client.sync.contents import Read, status
from ebbtide.client.sync.folder import Folder
from ebbtide.client.sync.notes import Look, version_of
from ebbtide.store.trees import Entry


class Present(NamedTuple):
    """What has the name now."""

    found: os.stat_result | None
    own: Look | None  # if it is sync's own copy
    is_alike: bool  # it has the job's contents already

    @property
    def must_be_kept(self) -> bool:
        return bool(self.found) and not (self.own or self.is_alike)


class Way(Enum):
    PATCH = auto()  # write the pieces that sync's own copy lacks
    OVERWRITE = auto()  # copy the user's file aside, and write all of the job's into it
    RENAME = auto()  # make a new file, unless that could not get the old one's owner


class Writing:
    def __init__(self, folder: Folder, name: bytes, entry: Entry, present: Present, twin: Path | None) -> None:
        """`twin` is a file of which this name is to be a hard link."""
        self._folder, self._name, self._entry, self._present, self._twin = folder, name, entry, present, twin
        self._path = folder.path(name)
        self._is_folder_closed = not folder.open(self._path.parent)
        self._draft = (Path(tempfile.gettempdir()) if self._is_folder_closed else self._path.parent) / folder.draft_name

    def run(self, read: Read) -> os.stat_result | None:
        """Returns the file that has the name now. None if it was to be patched, and has changed meanwhile."""
        try:
            if (way := self._choose()) is Way.PATCH:
                return self._patch(read)
            own = self._present.own
            read = contents.reading_beside(self._path, own.contents, read) if own and self._is_regular() else read
            if self._twin and contents.link(self._twin, self._draft):
                return self._rename()
            contents.make_draft(self._draft, self._entry, contents.pieces_to_write(self._entry), read)
            has_owner = contents.set_attributes(self._draft, self._entry, self._folder.model(self._name, self._entry))
            must_stay = (self._is_folder_closed or not has_owner) and self._can_be_written()
            if (way is Way.OVERWRITE or must_stay) and self._overwrite():
                return self._present.found
            return self._rename()
        finally:
            self._draft.unlink(missing_ok=True)

    def _choose(self) -> Way:
        history = self._entry.known_history
        has_its_mark = bool(history.mark) and history.mark == self._folder.notes[self._name].mark
        if not self._can_be_written():
            return Way.RENAME
        if self._present.own:
            return Way.PATCH if has_its_mark or history.is_shipped_file else Way.RENAME
        return Way.OVERWRITE if history.is_shipped_file else Way.RENAME

    def _is_regular(self) -> bool:
        found = self._present.found
        return bool(found and stat.S_ISREG(found.st_mode) and stat.S_ISREG(self._entry.mode))

    def _can_be_written(self) -> bool:
        """Not if that would change another name too, or a program that is running."""
        found = self._present.found
        if not (found and self._is_regular() and (found.st_nlink == 1 or self._is_folder_closed)) or self._twin:
            return False
        try:
            os.close(os.open(self._path, os.O_RDWR | os.O_NOFOLLOW | os.O_NONBLOCK))
        except OSError as error:
            if error.errno == errno.EROFS:
                raise
            return False
        return True

    def _is_unchanged(self) -> bool:
        found, now = self._present.found, status(self._path)
        return bool(found and now and version_of(now) == version_of(found))

    def _patch(self, read: Read) -> os.stat_result | None:
        found, own = self._present.found, self._present.own
        assert found and own
        contents.make_draft(
            self._draft, self._entry, numbers := contents.pieces_to_write(self._entry, own.contents), read
        )
        if not self._is_unchanged():
            return None
        contents.write_in_place(self._path, found, self._draft, self._entry, numbers)
        return found

    def _overwrite(self) -> bool:
        """False if somebody is writing to the file, so that only a rename can keep all of that."""
        assert self._present.found
        if self._present.must_be_kept and self._is_unchanged():
            self._folder.keep(self._name, as_copy=True)
        if not self._is_unchanged():
            return False
        self._draft.chmod(stat.S_IRUSR)
        numbers = contents.pieces_to_write(self._entry)
        contents.write_in_place(self._path, self._present.found, self._draft, self._entry, numbers)
        return True

    def _rename(self) -> os.stat_result:
        made, found = self._draft.lstat(), self._present.found
        if found and not stat.S_ISDIR(found.st_mode) and not self._present.must_be_kept and self._is_unchanged():
            self._draft.replace(self._path)
        else:
            while not contents.name_anew(self._draft, self._path):  # another job's sync may want the name too
                self._folder.clear(self._name)
        return made
