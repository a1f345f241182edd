"""Lays what another job has made, changed and removed over the shipped files of a job that has `--files-from`.

The result is the listing from which the job's first tree is built, so those files count as the job's own work. The two
jobs were shipped at different times. So the other job's version replaces only the one that it began with, or its own.
At any third version the job stops and does not choose. Files' times come from several hosts' clocks, and order nothing.
"""

import os
import stat

from msgspec import structs

from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.directory.merging import entries_of
from ebbtide.directory.saving import as_shipped, digest_of, shipped_digest
from ebbtide.directory.shipped import Shipped
from ebbtide.store.chunks import ChunkReader
from ebbtide.store.histories import History
from ebbtide.store.trees import Entry, SavedTree


def first_entries(reader: ChunkReader, tree: SavedTree, start: str, shipped: Shipped) -> list[Entry]:
    top, is_same_folder, entries = os.fsencode(start), tree.start == start, dict[bytes, Entry]()
    for entry in entries_of(reader, tree, start, shipped) if tree.start else ():
        ours = as_shipped(shipped, entry.path)
        if (top + b"/").startswith(entry.path + b"/") or not (entry.mode or (ours and is_same_folder)):
            continue
        digest = shipped_digest(shipped, entry.path)
        if ours and not stat.S_ISDIR(ours[0]) and not _is_known_to(entry, ours, digest):
            raise _conflict(entry.path, top)
        entry = structs.replace(entry, history=_first_history(entry, digest))
        entries[entry.path] = structs.replace(entry, shipped=ours, shipped_digest=digest, origin=b"", is_appended=False)
    # A folder stays, or is made, if anything is to be in it. It takes the time of that, so each attempt builds alike.
    present = [path for path in shipped.paths if path not in entries] + [
        one.path for one in entries.values() if one.mode
    ]
    for path in sorted(present, reverse=True):
        while folder := os.path.dirname(path):
            if (above := entries.get(folder)) is None and folder not in shipped.paths:
                entries[folder] = Entry(folder, stat.S_IFDIR | 0o755, 0, entries[path].modified_ns)
            elif above and not above.mode:
                del entries[folder]
            elif not stat.S_ISDIR(above.mode) if above else path in entries and not _is_folder(shipped, folder):
                raise _conflict(folder, top)
            else:
                break
            path = folder
    numbers = dict[object, int]()  # each folder needs a number of its own
    return [
        structs.replace(one, inode=numbers.setdefault(one.inode or path, len(numbers) + 1))
        for path, one in sorted(entries.items())
    ]


def _first_history(entry: Entry, digest: bytes) -> History | None:
    """`digest` is that of our shipped version. If that has what the other job appended, a sync need not bring it."""
    if not stat.S_ISREG(entry.mode):
        return None
    return History.begun_with(entry.size) if digest == digest_of(entry) else entry.known_history.handed_on(entry.size)


def _is_known_to(entry: Entry, ours: tuple[int, ...], digest: bytes) -> bool:
    """Whether the other job began or ended with our version. Where no contents are known, its size and time name it."""
    is_last = digest == digest_of(entry) if digest else ours[1:] == (entry.size, entry.modified_ns)
    is_first = digest == entry.shipped_digest if digest and entry.shipped_digest else ours[1:] == entry.shipped[1:]
    return is_first or is_last


def _is_folder(shipped: Shipped, path: bytes) -> bool:
    return stat.S_ISDIR(shipped.paths[path].lstat().st_mode)


def _conflict(path: bytes, top: bytes) -> CannotKeepFiles:
    name = os.fsdecode(os.path.relpath(b"/" + path, b"/" + top))
    return CannotKeepFiles(
        f"the job of --files-from has changed {name!r}, and so have you: it neither began nor ended with your version. "
        "To use that job's version, fetch its files or move yours away, and submit again. "
        "To use yours, fetch that job's files, restore yours, and submit without --files-from"
    )
