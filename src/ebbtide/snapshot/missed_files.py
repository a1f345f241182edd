"""Notes the files above the job's directory that a rank has sought in vain, on a machine that does not see the user's.

Only the submitter can tell whether those exist. So each is noted as a link in the job's tree, where it is saved and
rolled back with the rest, and the return reads the notes.
A secret that was withheld is known to exist, so a rank that opens one is stopped.
"""

import os
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

import xxhash

from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.file_events import Create
from ebbtide.snapshot.path_calls import NamedPath, open_flags
from ebbtide.snapshot.setup import WITHHELD, is_within, on_withheld
from ebbtide.snapshot.stand_in import MISSED, StandIn
from ebbtide.snapshot.tree import Tree

_LOOKS = ("stat", "lstat", "newfstatat", "statx", "access", "faccessat", "faccessat2")
_LOOKUPS = (*_LOOKS, "open", "openat", "chdir")
_MOVES = ("rename", "renameat", "renameat2", "link", "linkat")
_LONGEST_NOTE = 1000  # XFS allows a link no more


def note(tree: Tree, name: str, arguments: tuple[int, ...], paths: list[NamedPath]) -> None:
    stand_in = tree.setup.stand_in
    secret = tree.view.inside(paths[0].host) if paths else ""
    if paths and name in (*_LOOKUPS, *_MOVES) and is_within(paths[0].host, tree.view.job_folder):
        secret = withheld_at(paths[0].host)  # for a call that follows no link
    if is_within(secret, WITHHELD):
        if name not in (*_LOOKS, "getxattr", "listxattr"):
            raise CannotGoOn(on_withheld(secret))
        # A mere look, as by `ls -L`, finds a file that is not empty. So a program that wants it goes on to open it.
        (shown := Path(tree.view.home, "withheld-file")).write_text("?")
        paths[0].host, paths[0].needs_namespaces, paths[0].is_redirected = str(shown), True, True
    if not (stand_in and paths and name in _LOOKUPS) or (open_flags(name, arguments) or 0) & os.O_CREAT:
        return
    if path := stand_in.missed(paths[0].host):
        _write(tree, stand_in, path)


def withheld_at(path: str) -> str:
    """The text of the link, if it stands for a secret. To a rank it is a plain file, or `tar` would pass it over."""
    with suppress(OSError):
        return text if is_within(text := os.readlink(path), WITHHELD) else ""
    return ""


def note_listing(tree: Tree, pid: int, folder: str, names: Iterable[str]) -> None:
    """For a folder above the shipped files. The note has its path, two slashes, and the names that the rank saw."""
    stand_in = tree.setup.stand_in
    if stand_in and is_within(folder, stand_in.real_copy) and not os.path.lexists(stand_in.directory):
        is_python = "python" in os.path.basename(tree.view.read_proc_link(f"/proc/{pid}/exe"))
        if is_python and (pid, folder) not in stand_in.imported_from and any(Path(folder).glob("*.py")):
            return stand_in.imported_from.add((pid, folder))
        text = os.fsencode(f"{folder.removeprefix(stand_in.real_copy)}//{'/'.join(sorted(names))}")
        _write(tree, stand_in, os.fsdecode(text[:_LONGEST_NOTE]))


def _write(tree: Tree, stand_in: StandIn, text: str) -> None:
    link = f"{stand_in.real_copy}/{MISSED}{tree.setup.number}-{xxhash.xxh3_64_hexdigest(os.fsencode(text))}"
    with suppress(OSError):
        if not os.path.lexists(link):
            tree.act(Create(link), partial(os.symlink, text, link))
