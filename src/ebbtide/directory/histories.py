"""Works out each file's `History` at a checkpoint, from its history at the base and the journal's records since.

A sync returns an append as an append, a write in place as one, and a new file by a rename. How a file looks cannot tell
these apart, so the listing says what the job did. See journal/runs-that-append-to-one-file.md.
"""

import os
import secrets
import stat
from collections.abc import Iterable, Mapping

from msgspec import structs

from ebbtide.directory.journal import Changes
from ebbtide.directory.shipped import Shipped
from ebbtide.snapshot.file_events import Write
from ebbtide.store.histories import Growth, History
from ebbtide.store.trees import Entry

_REPLACED = History(growth=Growth.REWRITTEN)


def growth_by(write: Write) -> Growth | None:
    """What a write shows of how its file grows. None if it only goes on at the end of what is there."""
    if write.append:
        return Growth.APPENDED if write.start == 0 else None
    is_open_that_empties = write.start == 0 and write.handle == write.path
    if is_open_that_empties or (write.is_copy and write.start == 0) or write.start != os.stat(write.handle).st_size:
        return Growth.REWRITTEN
    return Growth.FILLED if write.start == 0 else None


class Histories:
    """`moved` has the histories of the names that had changed before the tree moved here, which outrank `base`."""

    def __init__(
        self, base: Iterable[Entry], moved: Mapping[bytes, History | None], changes: Changes, shipped: Shipped
    ) -> None:
        self._base, self._moved = {entry.path: entry for entry in base}, moved
        self._changes, self._shipped = changes, shipped
        self._new_mark = 1 + secrets.randbits(62)

    def of(self, entry: Entry) -> History | None:
        """For an entry as the tree has it now. Only a regular file has a history."""
        if not stat.S_ISREG(entry.mode):
            return None
        history = self._at_the_base(entry.path)
        if entry.path in self._changes.first_inodes:  # the name has been made, removed or replaced
            history = History() if history is None else _REPLACED
        history = history or _REPLACED
        growth = min(history.growth, self._changes.growth_of(entry.path))
        if growth == Growth.EMPTY and entry.size:  # its contents came with it, and by no write
            growth = Growth.REWRITTEN
        begun_ns = max(history.begun_ns, self._changes.rewritten_at_ns(entry.path))
        history = structs.replace(history, begun_ns=begun_ns if begun_ns > entry.modified_ns else 0)
        return structs.replace(history, mark=history.mark or self._new_mark, growth=growth)

    def _at_the_base(self, path: bytes) -> History | None:
        """None if nothing had the name then, and it was not shipped either."""
        if path in self._moved:
            return self._moved[path] or (_REPLACED if path in self._shipped.paths else None)
        if entry := self._base.get(path):
            return entry.known_history if stat.S_ISREG(entry.mode) else _REPLACED
        if not (source := self._shipped.paths.get(path)):
            return None
        if not stat.S_ISREG((found := source.lstat()).st_mode):
            return _REPLACED
        return History.begun_with(found.st_size, is_shipped_file=True)
