"""Lets a thread go on appending to a file without a stop. GNU Fortran writes its text in pieces of 4 KiB.

The message library wraps `write` (fabric/c/writes.c), and *asks* for a lease with each call that stops. If the call
writes at the end of a file of the job's, the watcher is told that all bytes from there on may change. The tracer then
puts a *lease* in the thread's memory: the file, and the position that the call has left. While a descriptor has both,
the library marks its writes so that they pass the filter. If one of those fails, it is made again through the tracer.

A thread loses its leases at its next stop for anything but a `write`. So none outlasts a freeze, a seek or a signal.
The thread may have checked its lease already. Each marked call therefore carries a *gate*, an empty piece whose length
the tracer makes negative, and the kernel then refuses the call whole. See journal/appends-without-a-stop.md.
"""

import fcntl
import os
import struct

from ebbtide.base import file_systems
from ebbtide.snapshot import unchanged_files
from ebbtide.snapshot.procfs import Inode
from ebbtide.snapshot.ptrace import Task, as_int
from ebbtide.snapshot.seccomp import ALWAYS, Test, When, has_any
from ebbtide.snapshot.setup import is_within
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import STUB_MARK

# The library's record for each thread. The first field is the gate's length, and the leases follow it.
_GATE_AT, _GATE, _LEASE, _LEASES = 24, struct.Struct("q"), struct.Struct("4Q"), 8
_OPEN, _CLOSED = _GATE.pack(0), _GATE.pack(-1) + bytes(_LEASES * _LEASE.size)
_STOPS: dict[str, When] = {
    "pwritev2": [[Test(0, [STUB_MARK], negated=True, half=1)]],
    "fcntl": [[Test(1, [fcntl.F_SETFL]), has_any(2, os.O_APPEND)]],  # the watcher must hear of writes with that flag
    **dict.fromkeys(["execve", "execveat"], ALWAYS),  # within these, a thread may not stop until the tracer has acted
}


def stops(tree: Tree) -> dict[str, When]:
    """Replaces the rule that `pwritev2` always stops."""
    return _STOPS if _allows(tree) else {}


def _allows(tree: Tree) -> bool:
    return tree.setup.may_lease_appends and unchanged_files.allows_marks(tree)


def is_due(tree: Tree, task: Task, arguments: tuple[int, ...], path: str) -> bool:
    """Whether a `write` at the end of this file is to get a lease.

    A network file system may report a failure only once, and at a later write, so that no retry would show it.
    """
    is_asked_for = arguments[0] >> 32 == unchanged_files.ASKS and _allows(tree)
    would_stop = tree.has_timeouts or task.refusal  # by another filter
    is_own = is_within(path, tree.view.job_folder)
    return is_asked_for and is_own and not (would_stop or task.shares_writes) and file_systems.is_local(path)


def lease_at_return(task: Task, arguments: tuple[int, ...], inode: Inode, start: int) -> None:
    def lease(written: int) -> None:
        if task.writes_to == inode and not task.shares_writes:  # or another task's call has come meanwhile
            task.gate_at, slot = arguments[3] + _GATE_AT, as_int(arguments[0]) % _LEASES
            task.leases[slot] = inode
            task.write(task.gate_at + _GATE.size + slot * _LEASE.size, _LEASE.pack(task.id, *inode, start + written))
            task.write(task.gate_at, _OPEN)

    task.if_it_succeeds(lease)


def withdraw(task: Task) -> None:
    """The task is stopped."""
    if task.leases:
        task.leases.clear()
        task.write(task.gate_at, _CLOSED)


def recall(tree: Tree, task: Task, inode: Inode) -> list[Task]:
    """The other tasks that have a lease on this file. Each loses it at its next stop, and never gets another."""
    holders = [other for other in tree.tasks.values() if other is not task and inode in other.leases.values()]
    for holder in holders:
        holder.shares_writes = True
    return holders
