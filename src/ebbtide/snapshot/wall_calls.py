"""What the tracer does about the wall. The kernel refuses, and the tracer sees that no job runs on with a refusal.

A program may take a file that it cannot read for an absent one, and go on to another answer. So a call that fails for
the rank, and would have worked for its worker, stops the job and names the path.
"""

import ctypes
import errno
import os
from fnmatch import fnmatchcase
from functools import partial

from ebbtide.base.unsaved import USUAL
from ebbtide.snapshot import procfs
from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.path_calls import NamedPath, open_flags
from ebbtide.snapshot.ptrace import Task, syscall
from ebbtide.snapshot.setup import is_within
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.view import AT_CWD
from ebbtide.snapshot.wall import Wall
from ebbtide.snapshot.x86_64 import Registers

_AT_SYMLINK_NOFOLLOW = 0x100
_STAT_BYTES, _STATX_BYTES = 144, 256
_READS = "open", "exec", "chdir", "connect", "inotify_add_watch", "statfs"  # how the names of those calls begin
_QUESTIONS = "stat", "readlink", "access", "xattr"  # parts of such calls' names
_IN_TMP = [pattern for pattern in USUAL if pattern.startswith("/tmp/")]


def on_call(tree: Tree, task: Task, name: str, arguments: tuple[int, ...], path: NamedPath) -> None:
    host, flags, wall = path.host, open_flags(name, arguments) or 0, tree.setup.wall
    if not wall or tree.view.mount_of(host) or not path.text or host.startswith(("/proc/", "/sys/")):
        return
    if at_home := _at_home(tree, wall, host, flags):
        path.host, path.needs_namespaces, path.is_redirected = at_home, True, True
    elif os.path.lexists(host):
        if not tree.plain and (place := wall.place_of(host)) and _has_been_replaced(tree, place):
            raise CannotGoOn(f"{place} was replaced while rank {tree.setup.number} ran. Resume the job")
        task.at_return.append(partial(_judge, tree, wall, task, name, arguments, path))


def check_held(tree: Tree, path: str) -> None:
    """For a path of the host's that a saved rank has open. An earlier release, or another host, may have let it."""
    if (wall := tree.setup.wall) and not is_inside(tree, path):
        raise _refusal(tree, wall, path)


def to_list(tree: Tree, folder: str) -> bool:
    """Whether the tracer must list this folder of the host's, since the rank's root has only some of its names."""
    if not (wall := tree.setup.wall) or is_within(folder, "/proc"):
        return False
    if not is_inside(tree, folder) and os.access(folder, os.R_OK):
        raise _refusal(tree, wall, folder)
    return folder in wall.passages


def is_inside(tree: Tree, path: str) -> bool:
    if not (wall := tree.setup.wall):
        return True
    is_own = tree.view.mount_of(path) or any(is_within(path, own) for own in tree.setup.writable)
    return bool(is_own or wall.place_of(path) or wall.passages.get(path))


def _refusal(tree: Tree, wall: Wall, path: str) -> CannotGoOn:
    """`path` is the host's."""
    start = f"rank {tree.setup.number} would read {path}"
    if wall.hides(path):
        return CannotGoOn(f"{start}, which the cluster hides from all jobs but its operators'")
    if wall.passages.get(path):
        return CannotGoOn(f"{start}. With no namespaces, only operators' jobs can list a folder above a closed one")
    return CannotGoOn(
        f"{start}, which was not open to every user of the host when the rank began there, and the job is not an "
        "operator's. Ship it with the job; or have it opened to all, or listed in `isolation.readable`, and resume"
    )


def _at_home(tree: Tree, wall: Wall, host: str, flags: int) -> str | None:
    """The rank's own stand-in for what is the cluster user's, or what other jobs would share."""
    for real, name in wall.personal.items():
        if is_within(host, real) and not wall.place_of(host):
            return f"{tree.view.home}/{name}{host.removeprefix(real)}"
    if flags & os.O_TMPFILE == os.O_TMPFILE and host in ("/tmp", "/var/tmp"):  # C's `tmpfile` ignores TMPDIR
        return f"{tree.view.home}/tmp"
    return tree.view.home + host if any(fnmatchcase(host, one) for one in _IN_TMP) else None


def _has_been_replaced(tree: Tree, place: str) -> bool:
    """The rank's mount would still show the old file or folder."""
    return procfs.inode(os.lstat(place)) != procfs.inode(os.lstat(f"/proc/{tree.init.tid}/root{place}"))


def _judge(
    tree: Tree, wall: Wall, task: Task, name: str, arguments: tuple[int, ...], path: NamedPath, after: Registers
) -> None:
    """That a private file is there, and how large it is, is no secret. Programs ask that of every folder on a PATH."""
    host, later = path.host, arguments[path.argument + 1 :]
    if after.result not in (-errno.EACCES, -errno.ENOENT) or not os.path.lexists(host):
        return
    is_question = not name.startswith(_READS) and any(word in name for word in _QUESTIONS)
    asked = later[0] & (os.R_OK | os.X_OK) if "access" in name else os.X_OK if name.startswith("exec") else os.F_OK
    if is_question and not (asked or wall.hides(os.path.dirname(host))):
        _answer(task, name, os.fsencode(host), later, after)
    elif (is_question or name.startswith(_READS)) and os.access(host, os.R_OK if name.startswith("open") else asked):
        raise _refusal(tree, wall, host)


def _answer(task: Task, name: str, host: bytes, later: tuple[int, ...], after: Registers) -> None:
    """Makes the call in the rank's place. `later` are its arguments after the path."""
    found = ctypes.create_string_buffer(4096)
    try:
        if "access" in name:
            after.result = -errno.EACCES if later[0] & os.W_OK else 0
        elif "xattr" in name:
            after.result = 0 if "list" in name else -errno.ENODATA
        elif name.startswith("readlink"):
            after.result = syscall("readlink", host, found, min(later[1], len(found)))
            task.write(later[0], found.raw[: after.result])
        elif name == "statx":
            after.result = syscall("statx", AT_CWD, host, _AT_SYMLINK_NOFOLLOW, later[1], found)
            task.write(later[2], found.raw[:_STATX_BYTES])
        else:
            after.result = syscall("lstat", host, found)
            task.write(later[0], found.raw[:_STAT_BYTES])
    except OSError as error:
        after.result = -(error.errno or errno.EIO)
