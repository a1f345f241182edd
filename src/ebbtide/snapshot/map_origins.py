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

from ebbtide.snapshot import procfs
from ebbtide.snapshot.errors import Unsavable
from ebbtide.snapshot.head import Process
from ebbtide.snapshot.procfs import Area, Inode
from ebbtide.snapshot.ptrace import MapOrigin, Mark, Task, as_int, failed
from ebbtide.snapshot.seccomp import ALWAYS, Test, When
from ebbtide.snapshot.table import Refusal
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import Registers

F_OFD_SETLK, _F_OFD_SETLKW = 37, 38
_MARKS = range(1, 65)
_LOCK_OF_THE_OPEN_FILE = re.compile(r"^lock:\s+\d+: (FLOCK|OFDLCK) ", re.M)
_SYSTEMS_FILES = "/usr/lib/", "/usr/share/", "/etc/"  # every program maps a dozen, such as its locale

STOPS: dict[str, When] = {
    "mmap": [[Test(3, [0], mmap.MAP_ANONYMOUS | mmap.MAP_DENYWRITE)]],  # only the loader gives the second flag
    "flock": ALWAYS,
    "fcntl": [[Test(1, [F_OFD_SETLK, _F_OFD_SETLKW])]],
}


def on_call(tree: Tree, task: Task, name: str, arguments: tuple[int, ...]) -> None:
    descriptor = as_int(arguments[4 if name == "mmap" else 0])
    inode = procfs.inode(status := os.stat(f"/proc/{task.tid}/fd/{descriptor}"))

    def note(after: Registers) -> None:
        with suppress(OSError), task.borrowed_at(after):  # another thread may have closed the descriptor
            mark = mark_of(task, descriptor, inode) or _new_mark(tree, task, descriptor)
            _note_locks(tree, task, descriptor, mark)
            if name == "mmap" and not failed(after.result):
                task.process.map_origins.pop(after.result, None)
                task.process.map_origins[after.result] = MapOrigin(after.result + arguments[1], mark)

    is_the_systems = name == "mmap" and task.descriptor_name(descriptor).startswith(_SYSTEMS_FILES)
    if stat.S_ISREG(status.st_mode) and inode not in tree.given and not is_the_systems:
        task.at_return.append(note)


def recall(tree: Tree, processes: list[Process], leaders: dict[int, Task]) -> None:
    """Marks the open files of restored processes, which are given by their ids."""
    holders = {each.file: (leaders[process.id], each.number) for process in processes for each in process.descriptors}
    marks: dict[int, Mark] = {}
    for process in processes:
        for mapping in process.mappings:
            if (file := mapping.open_file) is not None:
                if file not in marks:
                    marks[file] = _new_mark(tree, *holders[file])
                    _note_locks(tree, *holders[file], marks[file])
                leaders[process.id].process.map_origins[mapping.start] = MapOrigin(mapping.end, marks[file])


def mark_of(task: Task, descriptor: int, inode: Inode) -> Mark | None:
    return (inode, number) if (number := task.call("fcntl", descriptor, fcntl.F_GETSIG)) else None


def _new_mark(tree: Tree, task: Task, descriptor: int) -> Mark:
    """The numbers go round, so that one comes again as late as can be, and not while a mapping is known to have it."""
    inode = procfs.inode(os.stat(f"/proc/{task.tid}/fd/{descriptor}"))
    taken = {origin.mark for pid in tree.pids() for origin in tree.tasks[pid].process.map_origins.values()}
    last = tree.last_marks.get(inode, 0)
    number = tree.last_marks[inode] = min(_MARKS, key=lambda each: ((inode, each) in taken, each <= last))
    task.call("fcntl", descriptor, fcntl.F_SETSIG, number)
    return inode, number


def _note_locks(tree: Tree, task: Task, descriptor: int, mark: Mark) -> None:
    tree.locked.discard(mark)
    if _LOCK_OF_THE_OPEN_FILE.search(procfs.read(f"/proc/{task.tid}/fdinfo/{descriptor}")):
        tree.locked.add(mark)


def open_file_of(tree: Tree, pid: int, area: Area, marked: dict[Mark, int]) -> int | None:
    """Which of the open files that have descriptors a mapping was made through. They are given by their marks."""
    origins = tree.tasks[pid].process.map_origins
    alike = {start: origin for start, origin in origins.items() if origin.mark[0][1] == area.inode[1]}
    in_place = [origin for start, origin in alike.items() if start <= area.start < origin.end]
    marks = {origin.mark for origin in in_place[-1:] or alike.values()}  # `mremap` may have moved it
    if len(marks) == 1 and marks <= marked.keys():
        return marked[marks.pop()]
    if marks & tree.locked:
        path = tree.view.inside(tree.view.from_kernel(area.name))
        raise Unsavable(f"that of {path} holds the lock of a closed descriptor", Refusal.MAPPING)
    return None
