"""A restored process keeps the start time in its `stat` in /proc, by which psutil tells it from a later namesake."""

import os
import re
import tempfile

from ebbtide.snapshot import procfs
from ebbtide.snapshot.clocks import TICK_NS
from ebbtide.snapshot.path_calls import NamedPath
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import Registers

CALLS = "open", "openat"
_FIELD = 22


def of(tree: Tree, pid: int) -> int:
    """In ticks of the rank's boot clock."""
    earlier = pid in tree.tasks and tree.tasks[pid].process.start_ticks
    return earlier or int(procfs.stat(pid)[_FIELD]) + tree.offsets.boot_ns // TICK_NS


def corrected(tree: Tree, pid: int, stat: str) -> str:
    start, _, rest = stat.rpartition(")")
    (fields := rest.split(" "))[_FIELD - 2] = str(of(tree, pid))
    return f"{start}){' '.join(fields)}"


def on_open(tree: Tree, task: Task, registers: Registers, path: NamedPath) -> None:
    """With namespaces. Without them, `plain_ids` makes the copy."""
    found = re.fullmatch(r"/proc/(\d+)/stat", path.host)
    if found and (other := tree.tasks.get(int(found[1]))) and other.process.start_ticks:
        text = corrected(tree, other.tid, procfs.read(f"/proc/{task.tid}/root/proc/{other.id}/stat"))
        name = os.fsencode(tree.view.inside(copy_to_open(tree, task, text))) + b"\0"
        task.write_anywhere(at := registers.below_stack(len(name)), name)
        task.change_arguments(registers, {path.argument: at})


def copy_to_open(tree: Tree, task: Task, text: str) -> str:
    """The path of a file that lasts until the task's present call returns."""
    with tempfile.NamedTemporaryFile(dir=tree.view.home, delete=False) as copy:
        copy.write(os.fsencode(text))
    task.at_return.append(lambda _: os.unlink(copy.name))
    return copy.name
