"""Tells a resumed job which of the user's files have come from the ending that the resumption has undone.

A rank reaches the machine's own files above its directory, and among the ignored ones. If the machine sees the user's
folder, it would take those later files for ones that had been there before. But then it sees this list too.
"""

import os
import stat
from contextlib import suppress
from pathlib import Path

from ebbtide.client.sync.listing import Listing, is_placeholder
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
        (file := later_names(str(root), job)[-1]).parent.mkdir(exist_ok=True)
        file.write_bytes(b"\0".join(paths))


def forget(root: Path, job: str) -> None:
    """For when the folder has no such file any longer."""
    with suppress(OSError):
        (file := later_names(str(root), job)[-1]).unlink()
        file.parent.rmdir()
