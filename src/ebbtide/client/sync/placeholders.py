"""Moves the user's own files as the job has moved their placeholders, and brings them back after a rollback."""

import errno
import stat

from ebbtide.client.sync import contents
from ebbtide.client.sync.contents import status
from ebbtide.client.sync.folder import Folder
from ebbtide.client.sync.listing import shown
from ebbtide.snapshot.stand_in import KEPT_FOLDER
from ebbtide.store.trees import Entry


def take_out(folder: Folder, name: bytes, entry: Entry) -> None:
    """Keeps the file until its new name is free, since that may be the old name of another such file."""
    if (place := folder.kept.place_of(entry.target)) == name:
        return
    found = status(folder.path(place)) if folder.is_plain(place) else None
    if not found or stat.S_ISDIR(found.st_mode) or folder.own_look(place, found):
        raise OSError(errno.ENOENT, f"it is your earlier {shown(entry.target)}, which is no longer here")
    if not place.startswith(f"{KEPT_FOLDER}/".encode()):
        folder.open(folder.path(place).parent)
        folder.keep(place)


def put_back(folder: Folder, name: bytes, entry: Entry) -> None:
    path, was = folder.path(name), folder.listing.entries.get(entry.target, entry).shipped
    if (place := folder.kept.place_of(entry.target)) != name:
        folder.clear(name)
        folder.notes.update(name, synced=None, own=(), shipped=entry.shipped or (0, 0, 0))
        folder.open(path.parent)
        folder.kept.move(place, name)
        folder.kept.tidy(place)
        folder.outcome.kept = {first: there for first, there in folder.outcome.kept.items() if there != place}
    elif folder.own_look(name, status(path)):
        folder.clear(name)
    elif synced := folder.notes[name].synced:
        was = synced[:3]
    if (found := status(path)) and stat.S_ISREG(found.st_mode):  # only what the job has changed is set
        was = () if name not in folder.listing.entries and found.st_size == entry.size else was  # or has taken back
        mode = found.st_mode if was[:1] == (entry.mode,) else entry.mode
        modified_ns = found.st_mtime_ns if was[2:] == (entry.modified_ns,) else entry.modified_ns
        if (mode, modified_ns) != (found.st_mode, found.st_mtime_ns):
            contents.set_attributes(path, Entry(name, mode, modified_ns=modified_ns))
    folder.done(name, entry, found=status(path))
