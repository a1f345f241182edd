"""Moves the user's own files as the job has moved their placeholders, and brings them back after a rollback."""

import errno
import stat

from ebbtide.client.sync import contents
from ebbtide.client.sync.contents import status
from ebbtide.client.sync.folder import Folder
from ebbtide.client.sync.listing import shown
from ebbtide.client.sync.notes import Shipped
from ebbtide.store.trees import Entry


def take_out(folder: Folder, name: bytes, entry: Entry) -> None:
    """Keeps the file until its new name is free, since that may be the old name of another such file."""
    if (place := folder.kept.place_of(entry.target)) == name:
        return
    is_kept = folder.kept.holds(place)
    found = status(folder.path(place)) if folder.is_plain(place) else None
    if not found or stat.S_ISDIR(found.st_mode) or folder.own_look(place, found):
        raise OSError(errno.ENOENT, f"it is your earlier {shown(entry.target)}, which is no longer here")
    if not is_kept:
        folder.open(folder.path(place).parent)
        folder.keep(place)


def find_moved(folder: Folder, name: bytes, entry: Entry) -> None:
    """With no notes, only sizes and times can show whether an earlier sync has renamed the file as the job did."""
    if folder.listing.has_all_notes or folder.notes[entry.target].away or entry.target == name:
        return
    shipped = Shipped(*folder.listing.entries.get(entry.target, entry).shipped)

    def is_the_file(where: bytes) -> bool:
        found = status(folder.path(where))
        return bool(
            found and found.st_size == entry.size and found.st_mtime_ns in (entry.modified_ns, shipped.modified_ns)
        )

    if is_the_file(entry.target):
        return
    if not is_the_file(name):
        raise OSError(errno.ENOENT, f"it is your earlier {shown(entry.target)}, and no file here is known to be that")
    folder.kept.note_earlier_move(entry.target, name)


def put_back(folder: Folder, name: bytes, entry: Entry) -> None:
    """Gives the user's file the name that its placeholder has, and whatever mode and time the job has set."""
    path, before = folder.path(name), Shipped(*folder.listing.entries.get(entry.target, entry).shipped)
    if (place := folder.kept.place_of(entry.target)) != name:
        folder.bring_back(place, name, entry.shipped or tuple(Shipped()))
    elif folder.own_look(name, status(path)):
        folder.clear(name)
    elif synced := folder.notes[name].synced:
        before = Shipped(synced.mode, synced.size, synced.modified_ns)
    if (found := status(path)) and stat.S_ISREG(found.st_mode):
        is_undone = name not in folder.listing.entries and found.st_size == entry.size  # so it is to be as shipped
        mode = entry.mode if is_undone or entry.mode != before.mode else found.st_mode
        modified_ns = entry.modified_ns if is_undone or entry.modified_ns != before.modified_ns else found.st_mtime_ns
        if (mode, modified_ns) != (found.st_mode, found.st_mtime_ns):
            contents.set_attributes(path, Entry(name, mode, modified_ns=modified_ns))
    folder.done(name, entry, found=status(path))
