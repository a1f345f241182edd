"""Stops a job that tries to make a shared map of an input writable.

The fence gives a rank an input read-only though it has opened it to write. `mprotect` on a shared map of it then fails,
and would hide the cause. Programs call `mprotect` often, so it stops only in a process that has made such a map.
"""

import errno
import mmap
import os

from ebbtide.snapshot import fence, procfs, seccomp
from ebbtide.snapshot.file_events import END, Write
from ebbtide.snapshot.ptrace import Task, as_int
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import Registers


def on_call(tree: Tree, task: Task, name: str, registers: Registers) -> bool:
    """Returns whether the call has been put off, so that the task will make it again."""
    arguments = registers.arguments
    if name == "mprotect" and arguments[2] & mmap.PROT_WRITE:
        task.at_return.append(lambda after: _check(tree, task, arguments[0], arguments[0] + arguments[1], after))
    if name != "mmap" or arguments[3] & (mmap.MAP_SHARED | mmap.MAP_ANONYMOUS) != mmap.MAP_SHARED:
        return False
    flags = procfs.position_and_flags(task.tid, as_int(arguments[4]))[1]
    if flags & os.O_ACCMODE or not flags & fence.MEANT_TO_WRITE:
        return False
    tree.has_disguised_maps = True
    return seccomp.stop_from_now_on(task, registers, ["mprotect"])


def _check(tree: Tree, task: Task, start: int, end: int, after: Registers) -> None:
    for area in procfs.areas(task.tid) if after.result == -errno.EACCES else ():
        if area.start < end and start < area.end and area.permissions[3] == "s" and "mw" not in area.flags:
            tree.confine(Write(path := tree.view.from_kernel(area.name), path, 0, END))
