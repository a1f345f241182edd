"""Keeps a job that has had somebody else's work within the folders that its owner has named.

An owner's own job may change what lies round its directory, as under `mpiexec`. But whoever has given a job a file, an
edit or input may have chosen all that it does. So the rest of such a job's files come as a stranger's do, to `_parent`.
"""

import os
import stat
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from msgspec import structs

from ebbtide.client.sync.listing import Listing, is_placeholder
from ebbtide.client.sync.outcome import some
from ebbtide.store.files import ABOVE
from ebbtide.store.histories import Growth, History
from ebbtide.store.trees import Entry

_ON_OUTSIDE = f"the job has had somebody else's work, so it does not change {{}} here; what it wrote is in {ABOVE}"
_ON_LINKED = "the job has had somebody else's work, so the other hard links of {} are left as they were"
_SET_IDS = stat.S_ISUID | stat.S_ISGID


def confined(listing: Listing, root: Path, own: Sequence[str]) -> Listing:
    """`root` is the job's directory, and `own` has the real paths of its `--own` folders."""
    folders = [root, *map(Path, own)]

    def is_inside(name: bytes) -> bool:
        path = Path(os.path.normpath(root / os.fsdecode(name)))
        return any(map(path.is_relative_to, folders))

    def place(name: bytes) -> bytes:
        parts = (ABOVE.encode() if part == b".." else part for part in name.split(b"/"))
        return name if is_inside(name) else b"/".join(parts)

    entries = dict[bytes, Entry]()
    for name, entry in listing.entries.items():
        if is_placeholder(entry) and not (is_inside(name) and is_inside(entry.target)):
            continue  # it would move a file of the user's from or to outside
        if is_inside(name):
            origin = entry.origin if is_inside(entry.origin) else b""
            entries.setdefault(name, structs.replace(_without_set_ids(entry), origin=origin))
        elif entry.mode:
            entries[place(name)] = _as_new(entry)
    outside = sorted(
        name for name, entry in listing.entries.items() if not (is_inside(name) or stat.S_ISDIR(entry.mode))
    )
    linked = sorted(filter(is_inside, listing.linked))  # nothing shows where their other names lie
    remarks = [text.format(some(names)) for text, names in ((_ON_OUTSIDE, outside), (_ON_LINKED, linked)) if names]
    return replace(
        listing,
        entries=entries,
        linked={},
        parts={place(name): place(part) for name, part in listing.parts.items()},
        put=set(filter(is_inside, listing.put)),
        appended=set(filter(is_inside, listing.appended)),
        remarks=[*listing.remarks, *remarks],
    )


def _without_set_ids(entry: Entry) -> Entry:
    """A folder's bit only hands its group on."""
    return entry if stat.S_ISDIR(entry.mode) else structs.replace(entry, mode=entry.mode & ~_SET_IDS)


def _as_new(entry: Entry) -> Entry:
    history = History(entry.known_history.mark, Growth.REWRITTEN)
    return structs.replace(_without_set_ids(entry), origin=b"", shipped=(), history=history)
