"""Lays what another job has made, changed and removed over the shipped files of a job that has `--files-from`.

The result is the listing from which the job's first tree is built, so those files come back with the job's own. The two
jobs were shipped at different times. So the other job's version replaces only its own, the one that it was shipped
with, or one that the chain has made since. At any other version the job stops and does not choose. Files' times come
from several hosts' clocks, and order nothing.
"""

import os
import stat

from msgspec import structs

from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.directory.merging import entries_of
from ebbtide.directory.saving import as_shipped, shipped_digest
from ebbtide.directory.shipped import Shipped
from ebbtide.store.chunks import ChunkReader
from ebbtide.store.given import Given, Version
from ebbtide.store.histories import History
from ebbtide.store.trees import Entry, SavedTree


def first_entries(reader: ChunkReader, tree: SavedTree, start: str, shipped: Shipped) -> list[Entry]:
    top, is_same_folder, entries = os.fsencode(start), tree.start == start, dict[bytes, Entry]()
    for entry in entries_of(reader, tree, start, shipped) if tree.start else ():
        if (top + b"/").startswith(entry.path + b"/"):
            continue
        was = as_shipped(shipped, entry.path)
        digest = shipped_digest(shipped, entry.path)
        ours = Version(was[0], was[1], was[2], digest) if was else None
        if not entry.mode and not (is_same_folder and _removal_stands(entry, ours)):
            continue
        if ours and not stat.S_ISDIR(ours.mode) and not _is_known_to(entry, ours):
            raise _conflict(entry.path, top)
        given, history = _first_given(entry, ours), _first_history(entry, digest)
        entry = structs.replace(entry, history=history, given=given, writers=())
        entries[entry.path] = structs.replace(entry, shipped=was, shipped_digest=digest, origin=b"", is_appended=False)
    # A folder stays, or is made, if anything is to be in it. It takes the time of that, so each attempt builds alike.
    present = [path for path in shipped.paths if path not in entries] + [
        one.path for one in entries.values() if one.mode
    ]
    for path in sorted(present, reverse=True):
        while folder := os.path.dirname(path):
            above = entries.get(folder)
            if not (above and above.mode) and folder not in shipped.paths:
                entries[folder] = Entry(folder, stat.S_IFDIR | 0o755, 0, entries[path].modified_ns).as_given()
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
    return History.begun_with(entry.size) if digest == entry.digest else entry.known_history.handed_on(entry.size)


def _first_given(entry: Entry, ours: Version | None) -> Given:
    """Once the user's folder has one of the chain's versions, an earlier one there would be the user's own choice."""
    versions = [*entry.given_versions, entry.version]
    newest_fetched = max((at for at, one in enumerate(versions) if ours and _are_alike(one, ours)), default=0)
    return Given.after(versions[newest_fetched:], entry.version)


def _removal_stands(entry: Entry, ours: Version | None) -> bool:
    """Whether a removal is handed on. That of a file which the chain has made is, even if we were not shipped with the
    file, since the user may yet fetch it. But further down the chain it takes only that very file, and no new one.
    """
    if ours is None:
        return bool(entry.given) and not entry.shipped
    if entry.shipped or not entry.is_as_given:
        return True
    return any(_are_alike(one, ours) and one.modified_ns == ours.modified_ns for one in entry.given_versions)


def _is_known_to(entry: Entry, ours: Version) -> bool:
    """Whether the other job began or ended with our version, or an earlier job of its chain did."""
    known = [*entry.given_versions, entry.version]
    if entry.shipped:
        mode, size, modified_ns = entry.shipped
        known.append(Version(mode, size, modified_ns, entry.shipped_digest))
    return any(_are_alike(one, ours) for one in known)


def _are_alike(one: Version, other: Version) -> bool:
    """Where no contents are known, as of a placeholder, a version's size and time name it."""
    if one.digest and other.digest:
        return one.digest == other.digest
    return bool(one.mode) and (one.size, one.modified_ns) == (other.size, other.modified_ns)


def _is_folder(shipped: Shipped, path: bytes) -> bool:
    return stat.S_ISDIR(shipped.paths[path].lstat().st_mode)


def _conflict(path: bytes, top: bytes) -> CannotKeepFiles:
    name = os.fsdecode(os.path.relpath(b"/" + path, b"/" + top))
    return CannotKeepFiles(
        f"the job of --files-from has changed {name!r}, and so have you: it neither began nor ended with your version. "
        "To use that job's version, fetch its files or move yours away, and submit again. "
        "To use yours, fetch that job's files, restore yours, and submit without --files-from"
    )
