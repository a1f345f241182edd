"""Notes the files above the job's directory that a rank has sought in vain, on a machine that does not see the user's.
Likewise those in /dev/shm, where no rank sees them.

Only the submitter can tell whether those exist. So each is noted as a link in the job's tree, where it is saved and
rolled back with the rest, and the return reads the notes.
"""

import os
from collections.abc import Collection
from contextlib import suppress
from functools import partial
from pathlib import Path

import xxhash

from ebbtide.snapshot.file_events import Create
from ebbtide.snapshot.path_calls import NamedPath, open_flags
from ebbtide.snapshot.setup import is_within
from ebbtide.snapshot.stand_in import MISSED, StandIn
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.view import SHARED_MEMORY

_LOOKUPS = ("stat", "lstat", "newfstatat", "statx", "access", "faccessat", "faccessat2", "open", "openat", "chdir")
_REMOVALS = "unlink", "rmdir", "rename"  # how the names of those calls begin
_NO_PATH = "/dev/null/none"  # the text of a note that the return is to pass over
_LONGEST_NOTE = 1000  # XFS allows a link no more
_MOST_IN_SHARED_MEMORY = 16  # notes of names that the machine lacks too
_BY_AN_IMPORT = os.O_APPEND  # the `IMPORT_FLAG` of `rank/intentions.py`


def note(tree: Tree, name: str, arguments: tuple[int, ...], paths: list[NamedPath]) -> None:
    stand_in, flags = tree.setup.stand_in, open_flags(name, arguments) or 0
    if stand_in and stand_in.above and name.startswith(_REMOVALS) and is_within(paths[0].host, stand_in.real_copy):
        own = paths[0].host.removeprefix(stand_in.real_copy)
        if os.path.lexists(own) and os.path.lexists(paths[0].host) and not os.path.lexists(stand_in.shipped + own):
            _make_link(tree, stand_in.grave(own), _NO_PATH)
    if not (stand_in and paths and name in _LOOKUPS) or flags & os.O_CREAT:
        return
    if path := stand_in.missed(host := paths[0].host):
        _write(tree, stand_in, path)
    elif stand_in.above and is_within(host, tree.view.mounts[SHARED_MEMORY]) and not os.path.lexists(host):
        _note_shared_memory(tree, stand_in, tree.view.inside(host))
    is_to_list = flags & (os.O_DIRECTORY | os.O_PATH | _BY_AN_IMPORT) == os.O_DIRECTORY or paths[0].text.endswith("/")
    if is_to_list and stand_in.listed_too(host) and not os.path.lexists(host):
        note_listing(tree, stand_in, host, ())


def _note_shared_memory(tree: Tree, stand_in: StandIn, path: str) -> None:
    """A rank has a /dev/shm of its own, so it misses what the user has staged there. Libraries try random names too."""
    is_staged_here = not tree.setup.wall and os.path.lexists(path)
    if is_staged_here or len(tree.missed_in_memory) < _MOST_IN_SHARED_MEMORY:
        tree.missed_in_memory.add(path)
        _write(tree, stand_in, path)


def is_an_import(tree: Tree, stand_in: StandIn, pid: int, folder: str, flags: int) -> bool:
    """Whether Python lists the folder for its modules. Each that it seeks there in vain is noted by name.

    A Python that has not run `rank/intentions.py` marks no listing, so its first of a folder with code is taken as one.
    """
    if flags & _BY_AN_IMPORT:
        stand_in.imported_from.add((pid, ""))
        return True
    if stand_in.imported_from & {(pid, ""), (pid, folder)} or not stand_in.listed_too(folder):
        return False
    stand_in.imported_from.add((pid, folder))
    return "python" in os.path.basename(tree.view.read_proc_link(f"/proc/{pid}/exe")) and any(Path(folder).glob("*.py"))


def note_listing(tree: Tree, stand_in: StandIn, folder: str, names: Collection[str]) -> None:
    """For a folder above the shipped files. The note has its path, two slashes, and the names that the rank saw."""
    if is_within(folder, stand_in.real_copy):
        stand_in.reached.update(f"{folder.removeprefix(stand_in.real_copy)}/{name}" for name in {*names} - {".", ".."})
    if not os.path.lexists(stand_in.directory):
        text = os.fsencode(f"{folder.removeprefix(stand_in.real_copy)}//{'/'.join(sorted(names))}")
        _write(tree, stand_in, os.fsdecode(text[:_LONGEST_NOTE]))


def _write(tree: Tree, stand_in: StandIn, text: str) -> None:
    link = f"{stand_in.real_copy}/{MISSED}{tree.setup.number}-{xxhash.xxh3_64_hexdigest(os.fsencode(text))}"
    _make_link(tree, link, text)


def _make_link(tree: Tree, link: str, text: str) -> None:
    with suppress(OSError):
        if not os.path.lexists(link):
            tree.act(Create(link), partial(os.symlink, text))
