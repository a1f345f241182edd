"""Shows a rank a secret that was not shipped as a plain file, and stops the rank if it needs the contents.

The job's tree has a dangling link in its place, so a read that no tracer sees fails too. The link's text holds the
file's size and mode, and its time is the file's. Calls are led to a *likeness* in the rank's home, which has those.
"""

import os
import secrets
import stat
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec import structs

from ebbtide.base.beneath import in_pinned_folder, pinned
from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.file_events import Create, Rename, SetAttributes
from ebbtide.snapshot.path_calls import NamedPath, open_flags
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.setup import Withheld, is_within
from ebbtide.snapshot.tree import Tree

_LIKENESSES = "withheld-files"  # has each by the path of its link
_NEED_CONTENTS = "rename", "link", "execve", "truncate"  # how the names of those calls begin
_SET_ATTRIBUTES = "chmod", "fchmod", "utime", "futime"


def at(link: str) -> Withheld | None:
    with suppress(OSError):
        return Withheld.parse(os.readlink(link))
    return None


def on_path(tree: Tree, task: Task, name: str, arguments: tuple[int, ...], path: NamedPath) -> None:
    is_followed = path.links and Withheld.parse(tree.view.inside(path.host))
    link = path.links[-1] if is_followed else _link_of(tree, path.host) or path.host
    if not (secret := is_within(link, tree.view.job_folder) and at(link)) or name.startswith("unlink"):
        return
    if is_followed and tree.view.inside(path.host) != os.path.normpath(os.readlink(link)):
        return  # the path goes on below the file, so the kernel finds nothing
    opens = (flags := open_flags(name, arguments)) is not None and not flags & (os.O_PATH | os.O_DIRECTORY | os.O_EXCL)
    if name.startswith(_NEED_CONTENTS) or (opens and not (flags or 0) & (os.O_WRONLY | os.O_TRUNC)):
        raise CannotGoOn(secret.on_need())
    shown = Path(tree.view.home, _LIKENESSES + tree.view.inside(link))
    if opens and (flags or 0) & os.O_TRUNC:
        _replace(tree, link, partial(os.mknod, mode=stat.S_IFREG | 0o600))
        tree.act(SetAttributes(link), partial(os.chmod, mode=secret.mode))
        shown = Path(link)
    elif path.text:
        _make_likeness(tree, shown, secret, os.lstat(link).st_mtime_ns)
    if path.text:
        path.host, path.needs_namespaces, path.is_redirected = str(shown), True, True
    if name.startswith(_SET_ATTRIBUTES):
        on_descriptor(tree, task, name, str(shown))


def on_descriptor(tree: Tree, task: Task, name: str, path: str) -> None:
    """A rank may open a likeness to write, as `touch` does, but may change only its attributes."""
    if (link := _link_of(tree, path)) and (secret := at(link)):
        if name.startswith(_SET_ATTRIBUTES):
            task.if_it_succeeds(lambda _: _take_attributes(tree, link, secret, os.stat(path)))
        elif name not in ("fchown", "flock", "fcntl", "statx"):
            raise CannotGoOn(secret.on_need())


def _make_likeness(tree: Tree, shown: Path, secret: Withheld, changed_ns: int) -> None:
    for step in (step for step in (*reversed(shown.parents), shown) if not os.path.lexists(step)):
        with in_pinned_folder(str(step)) as name:
            os.mknod(name) if step == shown else os.mkdir(name)
            tree.give(name, follow=False)
    with pinned(str(shown)) as file:
        os.chmod(file, 0o600)
        os.truncate(file, secret.size)
        os.chmod(file, secret.mode)
        os.utime(file, ns=(changed_ns, changed_ns))


def _link_of(tree: Tree, likeness: str) -> str:
    folder = f"{tree.view.home}/{_LIKENESSES}"
    return tree.view.outside(likeness.removeprefix(folder)) if is_within(likeness, folder) else ""


def _replace(tree: Tree, link: str, make: Callable[[str], object]) -> None:
    """In one step, since other ranks may be looking at it."""
    tree.act(Create(draft := f"{os.path.dirname(link)}/.{secrets.token_hex(8)}"), make)
    tree.act(Rename(draft, link), os.rename)


def _take_attributes(tree: Tree, link: str, secret: Withheld, status: os.stat_result) -> None:
    if (mode := stat.S_IMODE(status.st_mode)) != secret.mode:
        _replace(tree, link, partial(os.symlink, structs.replace(secret, mode=mode).text))
    tree.act(SetAttributes(link), partial(os.utime, ns=(status.st_mtime_ns,) * 2))
