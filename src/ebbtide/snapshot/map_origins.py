"""Tells through which open file each mapping was made, which the kernel does not show.

A mapping keeps its open file alive, and with it that file's `flock` or `F_OFD_SETLK` locks. So an open file that is
mapped or locked gets a mark, which follows it through `dup` and `fork`. The mark is its `F_SETSIG` number, which has no
effect without a lease or `O_ASYNC`.
"""

import fcntl
import mmap
import os
import re
import stat
from contextlib import suppress

from ebbtide.snapshot import fuse_locks, procfs, remapping, seccomp
from ebbtide.snapshot.errors import Unsavable
from ebbtide.snapshot.fuse_locks import F_OFD_SETLK, F_OFD_SETLKW, Request
from ebbtide.snapshot.head import Process
from ebbtide.snapshot.procfs import Area, Inode
from ebbtide.snapshot.ptrace import MapOrigin, Mark, Task, as_int, failed
from ebbtide.snapshot.seccomp import ALWAYS, Test, When
from ebbtide.snapshot.table import Refusal
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import Registers

_MARKS = range(1, 65)
_LOCK_OF_THE_OPEN_FILE = re.compile(r"^lock:\s+\d+: (FLOCK|OFDLCK) ", re.M)

STOPS: dict[str, When] = {
    "mmap": [[Test(3, [0], mmap.MAP_ANONYMOUS | mmap.MAP_DENYWRITE)]],  # only the loader gives the second flag
    "flock": ALWAYS,
    "fcntl": [[Test(1, [F_OFD_SETLK, F_OFD_SETLKW])]],
}


def on_call(tree: Tree, task: Task, name: str, registers: Registers) -> bool:
    """Returns whether the call has been put off, so that the task will make it again."""
    arguments = registers.arguments
    if tree.fuse_locks.on_call(task, name, registers):
        return True
    if name == "mremap":
        task.if_it_succeeds(lambda goal: _follow_remap(task, arguments[0], goal, goal + arguments[2]))
    if not seccomp.holds(STOPS.get(name, ()), arguments):
        return False
    descriptor = as_int(arguments[4 if name == "mmap" else 0])
    inode = procfs.inode(status := os.stat(f"/proc/{task.tid}/fd/{descriptor}"))
    request = tree.fuse_locks.request(task, name, arguments)

    def note(after: Registers) -> None:
        with suppress(OSError), task.borrowed_at(after):  # another thread may have closed the descriptor
            mark = mark_of(task, descriptor, inode) or _new_mark(tree, task, descriptor)
            if request and not failed(after.result):
                tree.fuse_locks.note_of_open_file(mark, request)
            _note_locks(tree, task, descriptor, mark)
            if name == "mmap" and not failed(after.result):
                _add(task, MapOrigin(after.result, after.result + arguments[1], mark))

    is_the_systems = name == "mmap" and task.descriptor_name(descriptor).startswith(procfs.SYSTEMS_FILES)
    if not stat.S_ISREG(status.st_mode) or inode in tree.given or is_the_systems:
        return False
    if name == "mmap" and seccomp.stop_from_now_on(task, registers, remapping.CALLS):
        return True
    task.at_return.append(note)
    return False


def _follow_remap(task: Task, old: int, start: int, end: int) -> None:
    """The mapping's file is not known here. An entry under another file's number does no harm."""
    for origins in list(task.process.map_origins.values()):
        mark = _mark_at(origins, old)
        if mark[1] or any(origin.start < end and start < origin.end for origin in origins):
            _add(task, MapOrigin(start, end, mark))


def recall(tree: Tree, processes: list[Process], leaders: dict[int, Task]) -> None:
    """Marks the open files of restored processes, which are given by their ids."""
    holders = {each.file: (leaders[process.id], each.number) for process in processes for each in process.descriptors}
    marks = _recall_fuse_locks(tree, processes, leaders)
    for process in processes:
        for mapping in process.mappings:
            if (file := mapping.open_file) is not None:
                if file not in marks:
                    marks[file] = _new_mark(tree, *holders[file])
                    _note_locks(tree, *holders[file], marks[file])
                _add(leaders[process.id], MapOrigin(mapping.start, mapping.end, marks[file]))


def _recall_fuse_locks(tree: Tree, processes: list[Process], leaders: dict[int, Task]) -> dict[int, Mark]:
    """Notes those that the restore has taken. Returns the marks that it has given, by the index of the open file."""
    marks: dict[int, Mark] = {}
    for task, each in ((leaders[process.id], each) for process in processes for each in process.descriptors):
        for lock in each.locks if each.locks and tree.fuse_locks.follows(task, each.number) else ():
            request = Request(lock, unlocks=False)
            if lock.kind == "POSIX":
                inode = procfs.inode(os.stat(f"/proc/{task.tid}/fd/{each.number}"))
                fuse_locks.note_posix(task, each.number, inode, request)
                seccomp.stop_once_thawed(task, dict.fromkeys(fuse_locks.CLOSING_CALLS, ALWAYS))
            else:
                marks[each.file] = mark = marks.get(each.file) or _new_mark(tree, task, each.number)
                tree.fuse_locks.note_of_open_file(mark, request)
                tree.locked.add(mark)
    return marks


def mark_of(task: Task, descriptor: int, inode: Inode) -> Mark | None:
    return (inode, number) if (number := task.call("fcntl", descriptor, fcntl.F_GETSIG)) else None


def _add(task: Task, new: MapOrigin) -> None:
    origins, ((_, file), _) = task.process.map_origins, new.mark
    kept = (old for old in origins.get(file, ()) if old.start < new.start or old.end > new.end)
    origins[file] = *kept, new


def _new_mark(tree: Tree, task: Task, descriptor: int) -> Mark:
    """The numbers go round, so that one comes again as late as can be, and not while a mapping is known to have it."""
    inode = procfs.inode(os.stat(f"/proc/{task.tid}/fd/{descriptor}"))
    taken = {origin.mark for pid in tree.pids() for origin in tree.tasks[pid].process.map_origins.get(inode[1], ())}
    locks = tree.fuse_locks.of_open_files
    if all((inode, each) in locks or (inode, each) in taken for each in _MARKS):
        _forget_closed_files(tree, task, inode, taken)
    taken |= locks.keys()
    last = tree.last_marks.get(inode, 0)
    number = tree.last_marks[inode] = min(_MARKS, key=lambda each: ((inode, each) in taken, each <= last))
    task.call("fcntl", descriptor, fcntl.F_SETSIG, number)
    return inode, number


def _forget_closed_files(tree: Tree, task: Task, inode: Inode, mapped: set[Mark]) -> None:
    """Frees the marks of open files that had a lock on FUSE when they were closed. Only this process can be asked."""
    locks, in_use = tree.fuse_locks.of_open_files, set[Mark | None](mapped)
    if not (marks := {mark for mark in locks if mark[0] == inode}):
        return
    in_use.update(mark_of(task, descriptor, inode) for descriptor in fuse_locks.descriptors_of(task, inode))
    others = (tree.tasks[pid] for pid in tree.pids() if pid != task.pid)
    if marks <= in_use or any(fuse_locks.descriptors_of(other, inode) for other in others):
        tree.refusal = tree.refusal or (f"over {len(_MARKS)} locks on one file of a FUSE mount", Refusal.DESCRIPTOR)
    for mark in marks - in_use:
        del locks[mark]
        tree.locked.discard(mark)


def _note_locks(tree: Tree, task: Task, descriptor: int, mark: Mark) -> None:
    tree.locked.discard(mark)
    shown = procfs.read(f"/proc/{task.tid}/fdinfo/{descriptor}")
    if _LOCK_OF_THE_OPEN_FILE.search(shown) or mark in tree.fuse_locks.of_open_files:
        tree.locked.add(mark)


def open_file_of(tree: Tree, pid: int, area: Area, marked: dict[Mark, int]) -> int | None:
    """Which of the open files that have descriptors a mapping was made through. They are given by their marks."""
    mark = _mark_at(tree.tasks[pid].process.map_origins[area.inode[1]], area.start)
    if mark in tree.locked and mark not in marked:
        path = tree.view.inside(tree.view.from_kernel(area.name))
        raise Unsavable(f"that of {path} holds the lock of a closed descriptor", Refusal.MAPPING)
    return marked.get(mark)


def _mark_at(origins: tuple[MapOrigin, ...], address: int) -> Mark:
    """Its number is 0 for a mapping whose open file has no mark."""
    covering = (origin.mark for origin in reversed(origins) if origin.start <= address < origin.end)
    return next(covering, (origins[0].mark[0], 0))
