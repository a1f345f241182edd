"""Keeps the names of one file of the job's one file here, with those of its names that were not shipped."""

import os
import stat
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from ebbtide.client.sync import contents
from ebbtide.client.sync.contents import Read, status
from ebbtide.client.sync.folder import Folder
from ebbtide.client.sync.listing import shown
from ebbtide.client.sync.notes import Look, look_of, version_of
from ebbtide.store.histories import Growth
from ebbtide.store.trees import Entry

LINKED = b"/"  # before the name of one of `Listing.linked`, in the notes


class HardLinks:
    def __init__(self, folder: Folder, read: Read) -> None:
        self._folder, self._read = folder, read
        self._twins: dict[tuple[int, Look], Path] = {}  # by the job's inode, a file to link its further names to
        self.anchors = ExitStack()  # removes the names that exist only for that

    def twin(self, entry: Entry) -> Path | None:
        return self._twins.get((entry.inode, look_of(entry)))

    def offer(self, entry: Entry, path: Path) -> None:
        self._twins.setdefault((entry.inode, look_of(entry)), path)

    def leave_appends(self) -> None:
        """An append goes into the user's very file, so its names which were not shipped follow by themselves."""
        listing = self._folder.listing
        names = Counter(entry.inode for entry in listing.entries.values()) if listing.linked else Counter()
        for name, linked in list(listing.linked.items()):
            entry = listing.entries.get(name)
            if not entry or entry.inode != linked.inode or names[entry.inode] > 1 or name in listing.put:
                continue
            history = entry.known_history
            has_grown = history.is_shipped_file and history.growth == Growth.APPENDED and entry.size > history.start
            if has_grown and not self._folder.notes[LINKED + name].version:  # or `change_linked` has work to undo
                del listing.linked[name]
                listing.appended.add(name)

    def find(self, name: bytes, entry: Entry) -> None:
        """For a name that is not due, of a file that has another which is."""
        path = (folder := self._folder).path(name)
        if folder.is_plain(name) and (found := status(path)) and contents.made_of(path, found, [look_of(entry)]):
            self.offer(entry, path)

    def change_linked(self, first_name: bytes, entry: Entry) -> None:
        """Writes into the shipped file itself, so that its names which were not shipped follow."""
        note = (folder := self._folder).notes[key := LINKED + first_name]
        names = [name for name, one in folder.notes.by_name.items() if one.version and one.inode == note.inode]
        for name in (name for name in [*names, first_name] if name != key and folder.is_plain(name)):
            found = status(path := folder.path(name))
            if found and (found.st_ino == note.inode if note.version else folder.is_as_the_job_knew_it(name, found)):
                break
        else:
            return folder.outcome.remarks.append(f"the other hard links of {shown(first_name)} are left as they were")
        anchor = path.with_name(f"{folder.draft_name}.{entry.inode}")
        folder.open(path.parent)
        self.anchors.callback(anchor.unlink, missing_ok=True)
        anchor.unlink(missing_ok=True)
        if not (is_alike := contents.made_of(path, found, [look := look_of(entry)])):
            contents.make_draft(anchor, entry, numbers := contents.pieces_to_write(entry), self._read)
            if not contents.made_of(path, found, note.own):
                folder.keep(name, as_copy=True)
            folder.notes.update(key, synced=None, own=(*note.own[-1:], look), version=version_of(found))
            shipped = folder.listing.entries.get(name, Entry(name)).shipped
            folder.notes.update(name, synced=None, own=(look,), version=version_of(found), shipped=shipped)
            if not os.access(path, os.W_OK):
                path.chmod(found.st_mode | stat.S_IWUSR)
            contents.write_in_place(path, found, anchor, entry, numbers)
            anchor.unlink()
        contents.set_attributes(path, entry)
        folder.must_flush(path, key)
        folder.done(key, entry, bool(note.own) or not is_alike, found)
        anchor.hardlink_to(path)  # since the job may have replaced or removed that name
        return self.offer(entry, anchor)
