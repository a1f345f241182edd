"""Lets a repeated `stat` of an unchanged file pass without a stop. OpenFOAM asks about each dictionary in every step.

The message library wraps `stat` (fabric/c/unchanged_files.c). When a name comes again, it *asks* whether this answer
has needed the tracer. If not, it remembers the file's device, inode and `ctime`. From then on it makes the call with a
mark that *passes* the filter, and takes the kernel's answer if that is about the same version of the same file. Any
other answer is thrown away, and the call is made again through the tracer.

Only the job's own files qualify, and only by a path with no link. `identities` has noted such a file, and no path that
the tracer would lead elsewhere arrives at it.
"""

import time

from ebbtide.snapshot import clocks
from ebbtide.snapshot.path_calls import NamedPath
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.seccomp import Test, When
from ebbtide.snapshot.setup import JOB_FOLDER
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import STUB_MARK, Registers

ASKS, _NEEDS_NO_TRACER = 0x6562623F, 1  # the marks are the high half of the first argument
_STATUS_BYTES, _CHANGED_AT = 120, 104  # as far as the end of `ctime`
_SETTLED_NS = 10**9  # a file that has changed since could give way to another with the same inode and `ctime`


def stops(tree: Tree) -> dict[str, When]:
    """Replaces the rule that `newfstatat` always stops."""
    return {"newfstatat": [[Test(0, [STUB_MARK], negated=True, half=1)]]} if allows_marks(tree) else {}


def allows_marks(tree: Tree) -> bool:
    """Without namespaces every path is rewritten, and an isolated rank must not look past the tracer.

    On a file server the tracer must refresh each name.
    """
    return not (tree.plain or tree.setup.wall or tree.view.remote.has_job_folder)


def on_call(tree: Tree, task: Task, arguments: tuple[int, ...], path: NamedPath) -> None:
    """At a `newfstatat`, once all that may correct its answer is in `task.at_return`."""
    is_own = not (path.links or path.is_redirected) and tree.view.mount_of(path.host) == JOB_FOLDER
    if not (arguments[0] >> 32 == ASKS and is_own and allows_marks(tree)):
        return
    kernels = b""

    def read_answer(_: int) -> None:
        nonlocal kernels
        kernels = task.read(arguments[2], _STATUS_BYTES)

    def vouch(after: Registers) -> None:
        is_settled = kernels and clocks.nanoseconds(kernels[_CHANGED_AT:]) < time.time_ns() - _SETTLED_NS
        if is_settled and task.read(arguments[2], _STATUS_BYTES) == kernels:
            after.result = _NEEDS_NO_TRACER

    task.if_it_succeeds(read_answer)  # which runs before the corrections
    task.at_return.insert(0, vouch)  # and this after them
