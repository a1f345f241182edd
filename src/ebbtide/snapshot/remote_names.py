"""Keeps this host's cache from misleading a rank, where its job's folder or an unsaved path is on a file server.

Ebbtide makes that cache worse than it is under `mpiexec`. The undo journal's links keep a removed file alive, so a
stale name goes on working. Saves look at names that no rank here has used, and a rank that moves meets another host's
cache. So the tracer refreshes each name that a rank's call is about to use: see `base/lookups.py`.

/proc shows a held file under the name that it had when this host last looked, and that needs checking too.
"""

import glob
import itertools
import os
from collections.abc import Iterable

from ebbtide.base.lookups import Lookups, unless_gone
from ebbtide.base.unsaved import overlaps
from ebbtide.snapshot.procfs import DELETED


class RemoteNames:
    """One rank's. Paths are this host's. On local disks nothing here makes a system call."""

    def __init__(self, job_folder: str, unsaved: Iterable[str]) -> None:
        self._job_folder, self._of_job = job_folder, Lookups(job_folder)
        of_unsaved = {pattern: Lookups(_fixed_folder(pattern)) for pattern in unsaved}
        self._of_unsaved = {pattern: lookups for pattern, lookups in of_unsaved.items() if lookups.is_remote}
        self.has_job_folder = self._of_job.is_remote
        self.has_any = self.has_job_folder or bool(self._of_unsaved)

    def covers(self, path: str) -> bool:
        return self._lookups_for(path) is not None

    def refresh(self, path: str) -> None:
        """Only its last name."""
        if lookups := self._lookups_for(path):
            lookups.refresh(path)

    def refresh_ways(self, *paths: str) -> None:
        """Each name on the way to each of them."""
        for lookups in (self._of_job, *self._of_unsaved.values()) if self.has_any else ():
            lookups.refresh_ways(*(path for path in paths if self._lookups_for(path) is lookups))

    def refresh_file(self, path: str, handle: str) -> None:
        """The size of a file that is held open."""
        if lookups := self._lookups_for(path):
            lookups.refresh_file(handle)

    def refresh_contents(self, path: str) -> None:
        """Of a file that is about to be opened or run, once its name has been refreshed."""
        if lookups := self._lookups_for(path):
            lookups.refresh_contents(path)

    def may_keep_old_pages(self, path: str) -> bool:
        return bool((lookups := self._lookups_for(path)) and lookups.keeps_old_pages)

    def is_stale(self, path: str, inode_number: int) -> bool:
        """Whether a held file's name in /proc no longer leads to it, as far as this host has looked."""
        return self.covers(path) and _inode_number(path) != inode_number

    def name_of(self, path: str, link: str, may_be_stale: bool = False) -> str:
        """The present name of what a link in /proc leads to, and shows as `path`. With none, it ends in DELETED.

        For a call that only reads below a folder, the name `may_be_stale`: any that still leads there will do.
        """
        if not (lookups := self._lookups_for(path)) or (may_be_stale and not os.path.isdir(link)):
            return path
        if not may_be_stale:
            self.refresh_ways(path)
        with unless_gone():
            if not self.is_stale(path, number := os.stat(link).st_ino):
                return path
            if not lookups.has_lost_every_name(link) and (found := self.find(path, number)):
                return found
        return as_deleted(path)

    def find(self, path: str, inode_number: int) -> str | None:
        """Another name of the file that /proc shows as `path`. Only the job's folder is searched."""
        others = self._of_job.walk(self._job_folder) if self._of_job.covers(path) else ()
        return next((name for name in others if _inode_number(name) == inode_number), None)

    def _lookups_for(self, path: str) -> Lookups | None:
        if not self.has_any:
            return None
        if self._of_job.covers(path):
            return self._of_job
        unsaved = self._of_unsaved.items()
        return next((lookups for pattern, lookups in unsaved if lookups.covers(path) and overlaps(pattern, path)), None)


def as_deleted(path: str) -> str:
    return path.removesuffix(DELETED) + DELETED


def _fixed_folder(pattern: str) -> str:
    """The innermost folder that holds all that an unsaved path can match."""
    fixed = "/".join(itertools.takewhile(lambda name: not glob.has_magic(name), pattern.split("/"))) or "/"
    return fixed if os.path.isdir(fixed) else os.path.dirname(fixed)


def _inode_number(path: str) -> int | None:
    try:
        return os.lstat(path).st_ino
    except OSError:
        return None
