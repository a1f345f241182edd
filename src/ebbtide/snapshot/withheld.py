"""Shows a rank a file that was not shipped as a plain file, and stops the rank if it needs the contents.

The job's tree has a *placeholder* for it. That is a dangling link, so a read that no tracer sees fails too. The link's
text holds the file's size and mode, and its time is the file's. Calls are led to a *likeness* in the rank's home, which
has those. A rank may remove, rename or replace a placeholder, and a sync does the same to the user's file.
"""

import os
import secrets
import shlex
import stat
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec import structs

from ebbtide.base.beneath import in_pinned_folder, pinned
from ebbtide.base.continuing import LOCAL_JOB
from ebbtide.base.job_ids import plain_id
from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.file_events import Create, Rename, SetAttributes
from ebbtide.snapshot.path_calls import NamedPath, open_flags
from ebbtide.snapshot.ptrace import Task, as_int
from ebbtide.snapshot.setup import HOME, Withheld, is_within
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import CALL_NUMBERS, Registers

_LIKENESSES = "withheld-files"  # has each by the path of its link
_NEED_CONTENTS = "link", "execve", "truncate"  # how the names of those calls begin
_LOOKS = "stat", "lstat", "newfstatat", "access", "faccessat", "execve"
_SET_ATTRIBUTES = "chmod", "fchmod", "utime", "futime"


def at(link: str) -> Withheld | None:
    with suppress(OSError):
        return Withheld.parse(os.readlink(link))
    return None


def on_path(tree: Tree, task: Task, name: str, registers: Registers, paths: list[NamedPath]) -> None:
    if name.startswith("rename") and paths[1:]:
        return _check_rename(tree, paths[0].host, paths[1].host)
    path, arguments = paths[0], registers.arguments
    if name.startswith(("mkdir", "symlink")) or _makes_a_git_file(name, arguments, path.host):
        _check_not_left_out(tree, path.host)
    is_followed = path.links and Withheld.parse(tree.view.inside(path.host))
    link = path.links[-1] if is_followed else _link_of(tree, path.host) or path.host
    if not (file := is_within(link, tree.view.job_folder) and at(link)) or name.startswith("unlink"):
        return
    if is_followed and tree.view.inside(path.host) != os.path.normpath(os.readlink(link)):
        return  # the path goes on below the file, so the kernel finds nothing
    opens = (flags := open_flags(name, arguments)) is not None and not flags & (os.O_PATH | os.O_DIRECTORY | os.O_EXCL)
    is_read = name.startswith(_LOOKS) or (flags is not None and not flags & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC))
    if is_read and _means_the_machines_own(tree, path, link, file):
        _check_not_from_later(tree, file)
        path.host, path.needs_namespaces, path.is_redirected = file.path, True, True
        return None
    if opens and is_read:
        _allow_only_a_close(task, name, registers, partial(_need, tree, link, file))
    elif name.startswith(_NEED_CONTENTS) or (opens and not (flags or 0) & (os.O_WRONLY | os.O_TRUNC)):
        raise _need(tree, link, file)
    shown = Path(tree.view.home, _LIKENESSES + tree.view.inside(link))
    if opens and (flags or 0) & os.O_TRUNC:
        _replace(tree, link, partial(os.mknod, mode=stat.S_IFREG | 0o600))
        tree.act(SetAttributes(link), partial(os.chmod, mode=file.mode))
        shown = Path(link)
    elif path.text:
        _make_likeness(tree, shown, file, os.lstat(link).st_mtime_ns)
    if path.text:
        path.host, path.needs_namespaces, path.is_redirected = str(shown), True, True
    if name.startswith(_SET_ATTRIBUTES):
        on_descriptor(tree, task, name, str(shown))


def on_descriptor(tree: Tree, task: Task, name: str, path: str) -> None:
    """A rank may open a likeness to write, as `touch` does, but may change only its attributes."""
    if (link := _link_of(tree, path)) and (file := at(link)):
        if name.startswith(_SET_ATTRIBUTES):
            task.if_it_succeeds(lambda _: _take_attributes(tree, link, file, os.stat(path)))
        elif name not in ("fchown", "flock", "fcntl", "statx"):
            raise _need(tree, link, file)


def _need(tree: Tree, link: str, file: Withheld) -> CannotGoOn:
    """The job resumes from its last save, to which the user's folder has been brought. A rename may be in that."""
    job, stand_in = tree.setup.job, tree.setup.stand_in
    cause, now = file.on_need(job), link.removeprefix(stand_in.real_copy) if stand_in and stand_in.above else file.path
    if now != file.path and job not in ("", LOCAL_JOB):
        command = shlex.join(["ebbtide", "put", plain_id(job), now])
        cause += f".\nThe job has renamed it. If yours has been renamed too, use `{command}` instead"
    return CannotGoOn(cause)


def _allow_only_a_close(task: Task, name: str, registers: Registers, stop: Callable[[], CannotGoOn]) -> None:
    """C programs open a file to see whether it exists. Reads do not stop, so the thread's very next call must close it.

    The descriptor is one that cannot be read, in case another thread tries meanwhile.
    """

    def check(descriptor: int, call: Registers) -> None:
        if (call.number, as_int(call.arguments[0])) != (CALL_NUMBERS["close"], descriptor):
            raise stop()

    def watch(descriptor: int) -> None:
        task.at_next_call = partial(check, descriptor)

    task.change_arguments(registers, {1 if name == "open" else 2: os.O_PATH | os.O_CLOEXEC})
    task.if_it_succeeds(watch)


def _makes_a_git_file(name: str, arguments: tuple[int, ...], path: str) -> bool:
    """In a work tree or a submodule, `.git` is a file that names the repository."""
    return path.endswith("/.git") and bool((open_flags(name, arguments) or 0) & os.O_CREAT)


def _check_not_left_out(tree: Tree, folder: str) -> None:
    """A repository or an environment has no placeholder. If the job made its own, a sync would mix the two."""
    if (stand_in := tree.setup.stand_in) and (path := stand_in.left_out_at(folder)) and not os.path.lexists(folder):
        raise CannotGoOn(
            f"the job would make {path}, which you have already, but which was not shipped. Submit the job again with "
            f"`--include {shlex.quote(os.path.relpath(path, stand_in.directory))}`, or with yours moved away"
        )


def _check_rename(tree: Tree, old: str, new: str) -> None:
    """Within the job's tree a placeholder is renamed like any link. Nothing stands for what an unlisted folder has."""
    if os.path.isdir(old) or os.path.islink(old):
        _check_not_left_out(tree, new)
    if not (is_within(old, tree.view.job_folder) and (stand_in := tree.setup.stand_in)):
        return
    if (file := at(old)) and not is_within(new, tree.view.job_folder):
        raise _need(tree, old, file)
    own = old.removeprefix(stand_in.real_copy)
    if folder := next((folder for folder in stand_in.above if is_within(folder, own)), None):
        raise CannotGoOn(
            f"the job would rename {folder}, which was not shipped and has too many files for placeholders. "
            "Rename or remove it here, and submit the job again"
        )


def _means_the_machines_own(tree: Tree, path: NamedPath, link: str, file: Withheld) -> bool:
    """An absolute path or a link is how a user reaches a large ignored input on a file system that the machines see."""
    is_absolute = path.text.startswith("/") and not is_within(path.text, HOME)
    has_stayed = tree.setup.stand_in and link == tree.setup.stand_in.real_copy + file.path
    is_asked_for = file.why == "ignored" and (is_absolute or any(one != link for one in path.links))
    is_there = os.path.isfile(file.path) or (tree.setup.stand_in and tree.setup.stand_in.is_from_later(file.path))
    return bool(is_asked_for and has_stayed and is_there)


def _check_not_from_later(tree: Tree, file: Withheld) -> None:
    if (stand_in := tree.setup.stand_in) and stand_in.is_from_later(file.path):
        fetch = shlex.join(["ebbtide", "result", plain_id(tree.setup.job), "--files", stand_in.directory])
        raise CannotGoOn(
            f"the job needs {file.path} as it was, but that was changed when the job last stopped. "
            f"Take the change back with `{fetch}`, and resume the job"
        )


def _make_likeness(tree: Tree, shown: Path, file: Withheld, changed_ns: int) -> None:
    for step in (step for step in (*reversed(shown.parents), shown) if not os.path.lexists(step)):
        with in_pinned_folder(str(step)) as name:
            os.mknod(name) if step == shown else os.mkdir(name)
            tree.give(name, follow=False)
    with pinned(str(shown)) as likeness:
        os.chmod(likeness, 0o600)
        os.truncate(likeness, file.size)
        os.chmod(likeness, file.mode)
        os.utime(likeness, ns=(changed_ns, changed_ns))


def _link_of(tree: Tree, likeness: str) -> str:
    folder = f"{tree.view.home}/{_LIKENESSES}"
    return tree.view.outside(likeness.removeprefix(folder)) if is_within(likeness, folder) else ""


def _replace(
    tree: Tree, link: str, make: Callable[[str], object], set_time: Callable[[str], object] | None = None
) -> None:
    """In one step, since other ranks may be looking at it."""
    tree.act(Create(draft := f"{os.path.dirname(link)}/.{secrets.token_hex(8)}"), make)
    if set_time:
        tree.act(SetAttributes(draft), set_time)
    tree.act(Rename(draft, link), os.rename)


def _take_attributes(tree: Tree, link: str, file: Withheld, status: os.stat_result) -> None:
    set_time = partial(os.utime, ns=(status.st_mtime_ns,) * 2)
    if (mode := stat.S_IMODE(status.st_mode)) != file.mode:
        _replace(tree, link, partial(os.symlink, structs.replace(file, mode=mode).text), set_time)
    else:
        tree.act(SetAttributes(link), set_time)
