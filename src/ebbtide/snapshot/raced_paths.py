"""Makes a call change the very file that the watcher hears of, though its path may come to mean another.

The tracer resolves a path, and the kernel then resolves it again. Meanwhile another rank may repoint a link or rename a
file, and another thread may change the working directory or replace a descriptor. So:

- Bytes are destroyed only through a descriptor. The tracer takes O_TRUNC out of an open, and empties the file that was
  really opened. It also cuts a file in place of `truncate`.
- A call that changes the job's tree through a symbolic link is given the resolved path.
- A change of the working directory or of a descriptor takes turns with the calls of the process's other threads.
"""

import errno
import os
import resource
import stat
from contextlib import suppress

from ebbtide.base.beneath import held, pinned
from ebbtide.snapshot import fence, procfs
from ebbtide.snapshot.file_events import END, Write
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.snapshot.path_calls import NamedPath, open_flags
from ebbtide.snapshot.ptrace import Task, as_int, call_error, failed
from ebbtide.snapshot.seccomp import ALWAYS
from ebbtide.snapshot.setup import is_within
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.view import is_special
from ebbtide.snapshot.x86_64 import CALL_NUMBERS, Registers

_CHANGES_FOLDER, _REPLACES_DESCRIPTOR = ("chdir", "fchdir"), ("dup2", "dup3")
STOPS = dict.fromkeys([*_CHANGES_FOLDER, *_REPLACES_DESCRIPTOR], ALWAYS)
_OPENS = [str(CALL_NUMBERS[name]) for name in ("open", "openat", "creat")]  # as /proc shows them
_MAKES_ANEW = os.O_CREAT | os.O_EXCL


def take_turn(tree: Tree, task: Task, name: str, arguments: tuple[int, ...]) -> None:
    """Comes before the tracer looks at a call. One of `STOPS` never overlaps another thread's call that it affects."""
    process, task.arguments_under_way = task.process, arguments
    if (changer := tree.tasks.get(process.changing_thread)) and changer is not task and changer.arguments_under_way:
        changer.finish_call(task)
    process.changing_thread = 0
    if name in STOPS and (others := [other for other in tree.threads(task.pid) if other is not task]):
        for other in others:
            if _is_affected(other, name, arguments):
                other.finish_call(task)
        process.changing_thread = task.tid
        task.at_return.append(lambda _: None)  # so that it stops once the change is made


def _is_affected(other: Task, name: str, arguments: tuple[int, ...]) -> bool:
    """Whether another thread may be about to make a call whose meaning this one of `STOPS` would change."""
    if name in _CHANGES_FOLDER:
        return bool(other.arguments_under_way and other.at_return) and not _waits_in_an_open(other)
    return bool(other.leases) or as_int(arguments[1]) in map(as_int, other.arguments_under_way)


def _waits_in_an_open(other: Task) -> bool:
    """As for a named pipe's other end. It has taken its folder, and would take the new one if it were interrupted."""
    with suppress(FileNotFoundError, ProcessLookupError):
        number = procfs.read(f"/proc/{other.tid}/syscall").partition(" ")[0]
        return number in _OPENS and other.status()["State"].startswith("S")
    return False


def give_resolved(tree: Tree, paths: list[NamedPath]) -> None:
    """Has the kernel follow no link of its own, in a call that may change something."""
    for path in paths:
        can_be_named = not is_special(path.host) or is_within(path.host, tree.view.job_folder)
        means_the_same = os.path.basename(path.text.rstrip("/")) != ".." and len(os.fsencode(path.host)) < PAGE_BYTES
        if path.links and _touches_the_tree(tree, path) and can_be_named and means_the_same:
            path.needs_namespaces = path.is_redirected = True


def empties_at_return(tree: Tree, name: str, arguments: tuple[int, ...], path: NamedPath) -> bool:
    """Whether this is an open whose O_TRUNC the tracer is to carry out."""
    flags = open_flags(name, arguments) or 0
    if not flags & os.O_TRUNC or flags & (os.O_PATH | os.O_DIRECTORY) or flags & _MAKES_ANEW == _MAKES_ANEW:
        return False
    is_allowed = flags & os.O_ACCMODE or (os.path.isfile(path.host) and os.access(path.host, os.W_OK))
    return bool(is_allowed) and _touches_the_tree(tree, path) and not fence.is_closed(tree.setup, path.host)


def empty_at_return(tree: Tree, task: Task, name: str, registers: Registers, is_new: bool) -> None:
    """Runs the open without O_TRUNC. `is_new` says that the watcher has heard of a new name.

    A file that the open makes must not be emptied afterwards, since another rank may see it and append at once. So a
    new name is opened with O_EXCL. If another rank has made it first, the program makes its call again.
    """
    number, flags = registers.number, (open_flags(name, registers.arguments) or 0) & ~os.O_TRUNC
    must_make, task.calls_again = is_new and not task.calls_again, False

    def finish(after: Registers) -> None:
        after.number = number
        if must_make and after.result == -errno.EEXIST:
            task.calls_again = True
            after.wind_back(number)
        elif not must_make and not failed(after.result):
            with suppress(FileNotFoundError), held(f"/proc/{task.tid}/fd/{after.result}") as file:
                if os.access(file, os.W_OK) or os.path.getsize(file):  # or else the open has made it, read-only
                    _cut(tree, file, 0)

    task.at_return.insert(0, finish)  # it runs last, so that all others see the call's own result
    flags |= os.O_EXCL if must_make else 0
    if name == "creat":
        registers.number = CALL_NUMBERS["open"]
        task.change_arguments(registers, {1: flags, 2: registers.arguments[1]})
    else:
        task.change_arguments(registers, {1 if name == "open" else 2: flags})


def truncate(tree: Tree, task: Task, registers: Registers, path: NamedPath) -> bool:
    """Makes a `truncate` in the rank's place. False leaves it to the kernel: it fails, or is outside the tree."""
    length, limit = registers.arguments[1], resource.prlimit(task.pid, resource.RLIMIT_FSIZE)[0]
    is_again, task.calls_again = task.calls_again, False
    if length < 0 or 0 <= limit < length or path.text.endswith(("/", "/.")):
        return False
    if not is_within(path.host, tree.view.job_folder):
        return False
    try:
        with pinned(path.host) as file:
            if stat.S_ISLNK(mode := os.stat(file).st_mode):
                raise call_error("truncate", errno.ELOOP)
            if not stat.S_ISREG(mode) or (tree.setup.has_account and not mode & stat.S_IWUSR):
                return False
            _cut(tree, file, length)
        result = 0
    except OSError as error:
        result = -(error.errno or errno.EIO)
    if result == -errno.ELOOP and not is_again:  # a link may have been put on the way since the path was resolved
        task.calls_again = True
        registers.wind_back(registers.number)
    else:
        registers.number, registers.result = -1, result
    task.set_registers(registers)
    return True


def _touches_the_tree(tree: Tree, path: NamedPath) -> bool:
    return any(is_within(name, tree.view.job_folder) for name in (path.host, *path.links))


def _cut(tree: Tree, file: str, length: int) -> None:
    """Tells the watcher of a file that the tracer holds, and then sets its length."""
    status, path = os.stat(file), tree.view.from_kernel(os.readlink(file))
    if not stat.S_ISREG(status.st_mode):
        return
    unlinked = procfs.is_deleted(path, status.st_ino)
    path = path.removesuffix(procfs.DELETED) if unlinked else path
    event = Write(path, file, length, END, unlinked=unlinked)
    tree.confine(event)
    tree.check_own(path)
    with tree.telling(event):
        os.truncate(file, length)
        if not length and not status.st_size:  # O_TRUNC gives even an empty file a new time
            os.utime(file)
