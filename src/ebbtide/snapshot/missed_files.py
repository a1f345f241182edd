"""Notes the files above the job's directory that a rank has sought in vain, on a machine that does not see the user's.

Only the submitter can tell whether those exist. So each is noted as a link in the job's tree, where it is saved and
rolled back with the rest, and the return reads the notes.
"""

import os
from contextlib import suppress
from functools import partial

import xxhash

from ebbtide.snapshot.file_events import Create
from ebbtide.snapshot.path_calls import NamedPath, open_flags
from ebbtide.snapshot.stand_in import MISSED
from ebbtide.snapshot.tree import Tree

_LOOKUPS = ("open", "openat", "stat", "lstat", "newfstatat", "statx", "access", "faccessat", "faccessat2", "chdir")


def note(tree: Tree, name: str, arguments: tuple[int, ...], paths: list[NamedPath]) -> None:
    stand_in = tree.setup.stand_in
    if not (stand_in and paths and name in _LOOKUPS) or (open_flags(name, arguments) or 0) & os.O_CREAT:
        return
    if path := stand_in.missed(paths[0].host):
        link = f"{stand_in.real_copy}/{MISSED}{tree.setup.number}-{xxhash.xxh3_64_hexdigest(os.fsencode(path))}"
        with suppress(OSError):
            if not os.path.lexists(link):
                tree.act(Create(link), partial(os.symlink, path, link))
