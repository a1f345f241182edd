"""Settles the files that a rank holds on a file server, at the two ends of a save or a move.

A rank is saved with the names of its open files and maps, and another host reads their contents. But a rank elsewhere
may have renamed or replaced one, and this host may be keeping back what has been written to it.
"""

import mmap
import os
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from ebbtide.base.lookups import unless_gone
from ebbtide.snapshot import procfs, restorable, stub
from ebbtide.snapshot.head import Head
from ebbtide.snapshot.tree import Tree


class _Held(NamedTuple):
    path: str  # this host's, as /proc shows it
    inode: procfs.Inode
    is_written: bool


def settle(tree: Tree) -> list[str]:
    """No rank runs. Makes the tree know each held file's present name. Returns those of the files that need a flush."""
    remote, written = tree.view.remote, []
    held = {one for pid in tree.pids() for one in _held_by(tree, pid)}
    removed = {one.inode[1] for one in tree.removals.values() if one.was_the_last_name}
    remote.refresh_ways(*(one.path for one in held))
    for path, inode, is_written in held:
        if remote.is_stale(path, inode[1]):
            if not (names := tree.links_to(inode)) and inode[1] not in removed:
                names = list(filter(None, [remote.find(path, inode[1])]))
            if not names:
                continue
            tree.note_link(path := names[0], path)
        if is_written:
            written.append(path)
    return written


def before_restore(tree: Tree, head: Head) -> None:
    """This host may remember any of the image's names from before the rank changed them on another."""
    if not (view := tree.view).remote.has_any:
        return
    opened = {name for name, _ in restorable.named_files(head)}
    others = [*(process.cwd for process in head.processes), *(pipe.path for pipe in head.pipes.values())]
    paths = {name: view.outside(os.fsdecode(name)) for name in [*opened, *others, *head.seen_inodes, *head.hard_links]}
    view.remote.refresh_ways(*paths.values())
    for name in opened:
        view.remote.refresh_contents(paths[name])


def release_mapped_pages(tree: Tree) -> None:
    """For a frozen rank, before a move. Another rank may arrive that has written to a file which this one maps.

    The host could not drop its old pages of that file while they are mapped. The rank gets them back as it uses them.
    """
    view = tree.view
    for pid in tree.pids():
        shared = [area for area in procfs.areas(pid) if area.permissions[3] == "s"]
        if areas := [area for area in shared if view.remote.may_keep_old_pages(view.from_kernel(area.name))]:
            with (task := tree.tasks[pid]).borrowed():
                stub.plant(task)
                for area in areas:
                    task.call("madvise", area.start, area.end - area.start, mmap.MADV_DONTNEED)


def _held_by(tree: Tree, pid: int) -> Iterator[_Held]:
    """Those on a file server. A rank that is saved only as its state is not frozen, so any of them may go meanwhile."""
    view = tree.view
    with suppress(FileNotFoundError, ProcessLookupError):
        for number in map(int, os.listdir(f"/proc/{pid}/fd")):
            with unless_gone():
                if view.remote.covers(path := view.from_kernel(os.readlink(link := f"/proc/{pid}/fd/{number}"))):
                    view.remote.refresh_file(path, link)
                    if (status := os.stat(link)).st_nlink:
                        flags = procfs.position_and_flags(pid, number)[1]
                        yield _Held(path, procfs.inode(status), is_written=bool(flags & os.O_ACCMODE))
        for area in procfs.areas(pid):
            if view.remote.covers(path := view.from_kernel(area.name)):
                yield _Held(path, area.inode, is_written=area.permissions[3] == "s" and "mw" in area.flags)
