"""Renames between a rank's temporary folder, its job's folder and the rest of the host, by copying.

They may lie on one file system on one host and on three on the next, and a program that renames a draft from TMPDIR
works on its author's computer. Where a copy could be told from the original, the call fails with EXDEV on every host.
So does a hard link. `mv` and `ln a b || cp a b` then make the name in another way, but many programs never look at the
result. So such a failure is remembered until the rank tries to make that name again, and is reported at its end.
A rank that opens the name meanwhile, as if the call had worked, is stopped.
"""

import errno
import fcntl
import glob
import os
import secrets
import shutil
import signal
import stat
from collections.abc import Iterator
from contextlib import suppress
from functools import partial

from ebbtide.base.beneath import in_pinned_folder, pinned
from ebbtide.base.unsaved import as_pattern
from ebbtide.snapshot import procfs
from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.file_calls import at_home
from ebbtide.snapshot.file_events import Create, Remove, Rename, SetAttributes
from ebbtide.snapshot.path_calls import NamedPath, makes_a_name, open_flags
from ebbtide.snapshot.ptrace import as_int
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import Registers

_RENAME_NOREPLACE = 1


def on_call(tree: Tree, name: str, arguments: tuple[int, ...], paths: list[NamedPath]) -> int | None:
    """At each call that names a path. Returns its result if it crosses, whatever the host's mode and file systems."""
    if tree.failed_crossings and paths:
        _follow_up(tree, name, arguments, tree.view.inside(paths[-1].host))
    if len(paths) < 2 or paths[0].host.startswith("/proc/"):
        return None
    old, new = paths[0].host, paths[1].host
    if tree.view.mount_of(old) == tree.view.mount_of(new):
        return None
    flags, is_rename = as_int(arguments[4]) if name == "renameat2" else 0, name.startswith("rename")
    if not os.path.lexists(old):
        return -errno.ENOENT
    if os.path.lexists(new) and (flags & _RENAME_NOREPLACE or not is_rename):
        tree.last_taken_name = old, new
        return -errno.EEXIST
    result = _rename(tree, old, new) if is_rename and not flags else -errno.EXDEV
    if result == -errno.EXDEV and os.path.isdir(os.path.dirname(new)):
        tree.confine(Rename(old, new) if is_rename else Create(new))
        goal = _goal(tree, old, new)
        tree.failed_crossings[tree.view.inside(goal)] = _describe_failure(tree, is_rename, old, goal)
    return result


def after_linking_a_descriptor(tree: Tree, new: str, after: Registers) -> None:
    """The file has no path to judge by, so the kernel's result counts."""
    if after.result == -errno.EXDEV:
        goal = tree.view.inside(new)
        tree.failed_crossings[goal] = f"could not link a nameless file as {as_pattern(goal)}. Make it in that folder"


def _follow_up(tree: Tree, name: str, arguments: tuple[int, ...], path: str) -> None:
    if not (failure := tree.failed_crossings.get(path)):
        return
    if _uses_contents(name, arguments):
        raise CannotGoOn(f"rank {tree.setup.number} {failure}")
    if _makes_up(name, arguments):
        del tree.failed_crossings[path]


def _uses_contents(name: str, arguments: tuple[int, ...]) -> bool:
    """Whether the call runs its path, or opens it to read or add to what is there."""
    if (flags := open_flags(name, arguments)) is None:
        return name.startswith("execve")
    if flags & (os.O_TRUNC | os.O_EXCL | os.O_PATH | os.O_DIRECTORY):
        return False
    return flags & os.O_ACCMODE != os.O_WRONLY or bool(flags & os.O_APPEND)


def _makes_up(name: str, arguments: tuple[int, ...]) -> bool:
    """Whether the call makes or writes its last path. Or it removes that, as a program does that only tried a link."""
    writes = (open_flags(name, arguments) or 0) & os.O_ACCMODE
    return bool(writes) or makes_a_name(name, arguments) or name.startswith("unlink")


def _goal(tree: Tree, old: str, new: str) -> str:
    """If `ln -f` finds its name taken, it makes the link under a draft's name beside that."""
    source, taken = tree.last_taken_name
    return taken if source == old and os.path.dirname(taken) == os.path.dirname(new) else new


def _describe_failure(tree: Tree, is_rename: bool, old: str, new: str) -> str:
    """Completes a sentence about the rank."""
    old, new = (as_pattern(tree.view.inside(path)) for path in (old, new))
    if is_rename:
        return f"could not rename {old} to {new}, which is like another file system. Close the file first, or copy it"
    return f"could not link {old} as {new}, which is like another file system. Copy it, or make a symbolic link"


def _rename(tree: Tree, old: str, new: str) -> int:
    """Returns the call's result."""
    draft = f"{os.path.dirname(new)}/.{secrets.token_hex(8)}"
    try:
        if not _can_be_copied(tree, old):
            return -errno.EXDEV
        tree.confine(Rename(old, new))
        tree.check_own(old, new)
        try:
            for path in _walk(old):
                _copy(tree, path, draft + path[len(old) :])
            tree.act(Rename(draft, new), os.rename)
            _remove(tree, old)
        finally:
            if os.path.lexists(draft):
                _remove(tree, draft)
            tree.tell(at_home(tree, [old, new], with_contents=True, is_done=True))
    except OSError as error:
        return -(error.errno or errno.EIO)
    return 0


def is_open(path: str) -> bool:
    """Whether any process may have the file open or mapped. The kernel grants a lease only if none has."""
    if not os.path.isfile(path):
        return False
    try:
        with open(path, "rb") as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # an open in this instant would otherwise send SIGIO
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError:
        return True
    return False


def _walk(path: str) -> Iterator[str]:
    """A folder comes before its contents."""
    yield path
    for name in os.listdir(path) if stat.S_ISDIR(os.lstat(path).st_mode) else ():
        yield from _walk(f"{path}/{name}")


def _can_be_copied(tree: Tree, top: str) -> bool:
    held = set()
    for pid in tree.pids():
        for link in (f"/proc/{pid}/cwd", *glob.glob(f"/proc/{pid}/fd/*")):
            with suppress(OSError):  # it has just been closed
                held.add(procfs.inode(os.stat(link)))
    for path in _walk(top):
        status = os.lstat(path)
        is_plain = stat.S_ISLNK(status.st_mode) or (stat.S_ISREG(status.st_mode) and not is_open(path))
        is_alone = stat.S_ISDIR(status.st_mode) or (is_plain and status.st_nlink == 1)
        if not is_alone or procfs.inode(status) in held or not os.access(os.path.dirname(path), os.W_OK):
            return False
    return True


def _copy(tree: Tree, old: str, new: str) -> None:
    with pinned(old) as source, in_pinned_folder(old) as name:
        if stat.S_ISDIR((status := os.stat(source)).st_mode):
            tree.act(Create(new, folder=True), os.mkdir)
            tree.act(SetAttributes(new), partial(shutil.copymode, source))
            return
        if stat.S_ISLNK(status.st_mode):
            tree.act(Create(new), partial(os.symlink, os.readlink(name)))
            tree.act(SetAttributes(new), partial(os.utime, ns=(status.st_atime_ns, status.st_mtime_ns)))
        else:
            tree.act(Create(new), partial(_copy_file, source))


def _copy_file(source: str, name: str) -> None:
    with open(name, "xb") as new:
        shutil.copy2(source, f"/proc/self/fd/{new.fileno()}")


def _remove(tree: Tree, top: str) -> None:
    for path in reversed(list(_walk(top))):
        tree.act(Remove(path), os.rmdir if stat.S_ISDIR(os.lstat(path).st_mode) else os.unlink)
