"""Stops a job before it repeats a change outside its directory of which no notice is left.

That can happen to work which an earlier release did, or which was done after the backup from which the cluster comes.
Only the span of time in which the job may have done it is known. So the job may read a file that was last changed
in that span, or write it anew, but it may not build on what the file holds.
"""

import os
import stat
from collections.abc import Iterable, Sequence
from contextlib import suppress

from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.directory.evidence import state_of
from ebbtide.directory.first_makers import FirstMakers, Maker
from ebbtide.snapshot.file_events import FileEvent, Read, Remove, Rename, Write

_READ = b"\0read"  # no name begins so


class Unnoted:
    """One worker's part. Its calls block."""

    def __init__(self, spans: Sequence[tuple[float, float]], first_makers: FirstMakers) -> None:
        self.spans = spans
        self._readers = first_makers  # so that all the job's workers know which of these files have been read
        self._told: set[str] = set()
        self._cleared: set[str] = set()

    def clear(self, paths: Iterable[bytes]) -> None:
        """The checkpoint has these files' states, which show any later change."""
        self._cleared.update(map(os.fsdecode, paths) if self.spans else ())

    def before(self, event: FileEvent) -> None:
        match event:
            case Read(path, opened=True) if path not in self._told and self._is_in_doubt(path):
                self._readers.of(_READ + os.fsencode(path), Maker(0, 0))
                self._told.add(path)
            case Write(path, _, start, end, unlinked=False) if start < end and path not in self._cleared:
                if (is_anew := event.cuts and not start) or state_of(os.fsencode(path)).size:
                    self._before_change(path, is_anew)
                self._cleared.add(path)
            case Rename(old, new):
                self._before_change(old, is_anew=True)
                self._before_change(new, is_anew=True)
            case Remove(path):
                self._before_change(path, is_anew=True)

    def _before_change(self, path: str, is_anew: bool) -> None:
        if self._is_in_doubt(path) and (not is_anew or self._readers.of(_READ + os.fsencode(path))):
            raise CannotKeepFiles(
                f"{path!r} was changed before the cluster was restored or upgraded, perhaps by work that the job "
                "now does again. Put that file back, or `touch` it if it is right, and resume the job"
            )
        self._cleared.add(path)

    def _is_in_doubt(self, path: str) -> bool:
        with suppress(OSError):
            if path not in self._cleared and ((found := os.stat(path)).st_size or stat.S_ISREG(found.st_mode)):
                return any(since < found.st_mtime < until for since, until in self.spans)
        return False
