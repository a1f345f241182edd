"""Keeps a name for a file that an edit replaces while ranks hold it.

Fortran opens every file to write. Ranks that can write one deleted file cannot be saved, since each would come back
with a copy of its own. A file that still has a name in the tree is saved and restored as one file, like any other.
"""

import os
import secrets
import stat
from contextlib import suppress

from ebbtide.base.beneath import pinned
from ebbtide.base.lookups import Lookups
from ebbtide.snapshot.crossing import is_open

_PREFIX = "replaced-"
# A file server does not tell whether another host holds a file, so there each is kept for good, up to these limits.
_MOST_FILES, _MOST_BYTES = 1000, 256 << 20


class ReplacedFiles:
    """Chooses the names in `folder`. No rank of the job runs meanwhile."""

    def __init__(self, folder: str, lookups: Lookups) -> None:
        self._folder, self._is_remote = folder, lookups.is_remote
        self._kept = [path for path in lookups.walk(folder) if os.path.basename(path).startswith(_PREFIX)]
        self._kept_bytes = sum(os.lstat(path).st_size for path in self._kept)

    def unneeded(self) -> list[str]:
        """The names of those that no rank holds any more."""
        return [] if self._is_remote else [path for path in self._kept if not _is_held(path)]

    def name_for(self, path: str) -> str | None:
        """None if the file that is about to be replaced needs no other name, or can have none."""
        with suppress(FileNotFoundError):
            if stat.S_ISREG((status := os.lstat(path)).st_mode) and status.st_nlink == 1:
                has_room = len(self._kept) < _MOST_FILES and self._kept_bytes + status.st_size <= _MOST_BYTES
                if has_room if self._is_remote else _is_held(path):
                    self._kept.append(f"{self._folder}/{_PREFIX}{secrets.token_hex(8)}")
                    self._kept_bytes += status.st_size
                    return self._kept[-1]
        return None


def _is_held(path: str) -> bool:
    with pinned(path) as file:
        return is_open(file)
