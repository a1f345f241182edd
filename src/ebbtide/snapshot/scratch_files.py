"""Tells which removed files no other rank can hold, on a file system such as Lustre where nothing shows that.

They are the files that the rank has made in its own TMPDIR, and never linked or renamed. Before another rank reaches a
file there, it leaves a mark beside the folder, which is saved with the job. From then on, none of them counts.
"""

import os
from contextlib import suppress

from ebbtide.base import file_systems
from ebbtide.snapshot.file_events import Create
from ebbtide.snapshot.path_calls import NamedPath, open_flags
from ebbtide.snapshot.setup import is_within
from ebbtide.snapshot.tree import Removal, Tree

_VISITED = ".visited"


def on_call(tree: Tree, name: str, arguments: tuple[int, ...], paths: list[NamedPath]) -> None:
    own, flags = tree.setup.temporary, open_flags(name, arguments)
    if not own or tree.setup.has_own_job_folder or (flags is None and len(paths) < 2):
        return
    of_all = os.path.dirname(own) + "/"
    for path in (path.host for path in paths if path.host.startswith(of_all)):
        rank, _, rest = path.removeprefix(of_all).partition("/")
        if not is_within(path, own):
            mark = f"{of_all}{rank}{_VISITED}"
            if rest and not os.path.lexists(mark) and file_systems.shares_deleted_files(path):
                with suppress(FileExistsError):
                    tree.act(Create(mark, folder=True), os.mkdir)
        elif flags is None:
            tree.made_in_temporary -= {made for made in tree.made_in_temporary if is_within(made, path)}
        elif flags & os.O_CREAT and not os.path.lexists(path):
            tree.made_in_temporary.add(path)


def may_be_held_on_another_host(tree: Tree, path: str, removal: Removal | None) -> bool:
    if tree.setup.has_own_job_folder and tree.view.mount_of(path):
        return False
    tree.view.remote.refresh(f"{tree.setup.temporary}{_VISITED}")
    is_scratch = removal and removal.was_made_in_temporary and not os.path.exists(f"{tree.setup.temporary}{_VISITED}")
    return not is_scratch and file_systems.shares_deleted_files(path)
