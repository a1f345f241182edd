"""Lists the files that a rank may share with others though they have no name. `base/shared_files.py` compares them."""

import os
import stat
from collections.abc import Iterator
from contextlib import suppress

from ebbtide.base.lookups import unless_gone
from ebbtide.base.shared_files import HeldFile
from ebbtide.base.unsaved import as_pattern
from ebbtide.snapshot import file_identity, procfs
from ebbtide.snapshot.setup import JOB_FOLDER
from ebbtide.snapshot.tree import Tree


def describe(tree: Tree, path: str, inode: procfs.Inode, may_write: bool, is_copied: bool) -> HeldFile | None:
    """For a path of the host's. None if no other rank can have reached it.

    A file server's device has another number on each host, but the job's folder lies on one file system.
    """
    mount = tree.view.mount_of(path)
    if not tree.view.is_watched(path) or mount not in (None, JOB_FOLDER) or (mount and tree.setup.has_own_job_folder):
        return None
    key = f"{inode[1]}" if mount else f"{file_identity.this_boot()} {inode[0]} {inode[1]}"
    return HeldFile(tree.setup.number, key, as_pattern(tree.view.inside(path)), may_write, is_copied)


def of_a_rank_that_stays(tree: Tree) -> list[HeldFile]:
    """For a rank that is not captured. It need not be frozen."""
    found = set[HeldFile | None]()
    for pid in tree.pids():
        with suppress(FileNotFoundError, ProcessLookupError):
            for path, inode, may_write in (*_open_in(tree, pid), *_mapped_in(tree, pid)):
                found.add(describe(tree, path, inode, may_write, is_copied=False))
    return [one for one in found if one]


def _may_be_deleted(tree: Tree, path: str) -> bool:
    """This host need not know that another has removed a name."""
    return path.endswith(procfs.DELETED) or tree.view.remote.covers(path)


def _open_in(tree: Tree, pid: int) -> Iterator[tuple[str, procfs.Inode, bool]]:
    for number in map(int, os.listdir(f"/proc/{pid}/fd")):
        with unless_gone():
            if (name := os.readlink(link := f"/proc/{pid}/fd/{number}")).startswith("/"):
                path, status = tree.view.from_kernel(name), os.stat(link)
                if _may_be_deleted(tree, path) or stat.S_ISFIFO(status.st_mode):
                    yield path, procfs.inode(status), bool(procfs.position_and_flags(pid, number)[1] & os.O_ACCMODE)


def _mapped_in(tree: Tree, pid: int) -> Iterator[tuple[str, procfs.Inode, bool]]:
    """Any shared map counts as one that may be made writable, since only the slow `smaps` says otherwise."""
    for area in procfs.areas_of_files(pid, lambda name: _may_be_deleted(tree, tree.view.from_kernel(name))):
        yield tree.view.from_kernel(area.name), area.inode, area.permissions[3] == "s"
