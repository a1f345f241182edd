"""Tells a resumed job which of the user's files have come from the ending that the resumption has undone.

A rank reaches the machine's own files above its directory, and among the ignored ones. If the machine sees the user's
folder, it would take those later files for ones that had been there before. But then it sees this list too.
"""

import os
import stat
from contextlib import suppress
from pathlib import Path

from ebbtide.client.sync import disk
from ebbtide.client.sync.listing import Listing, is_placeholder
from ebbtide.client.sync.own_folder import make_notes_folder
from ebbtide.job.loading.ignoring import IGNORE_FILE
from ebbtide.snapshot.stand_in import later_names


def note(root: Path, job: str, listing: Listing) -> None:
    """Call it before the files are brought."""
    has_ignored = (root / IGNORE_FILE).exists()
    paths = [
        os.path.normpath(os.path.join(bytes(root), name))
        for name, entry in listing.entries.items()
        if (has_ignored or name.startswith(b"../"))
        and not (entry.shipped and stat.S_ISDIR(entry.shipped[0]))
        and not (is_placeholder(entry) and entry.target == name)
    ]
    if paths and listing.is_in_place:
        with_the_notes, with_the_kept = later_names(str(root), job)
        (file := with_the_notes if make_notes_folder(root) else with_the_kept).parent.mkdir(exist_ok=True)
        file.write_bytes(b"\0".join(paths))
        disk.flush_all([file, file.parent])


def forget(root: Path, job: str) -> None:
    """For when the folder has no such file any longer."""
    for file in later_names(str(root), job):
        with suppress(OSError):
            file.unlink()
            file.parent.rmdir()
