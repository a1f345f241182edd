"""Tells a rank's watcher how it uses names in the folders that `mpiexec` would share among a host's ranks."""

import os

from ebbtide.snapshot.file_events import NodeAct, OnNode
from ebbtide.snapshot.path_calls import NamedPath, open_flags
from ebbtide.snapshot.setup import is_within
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.view import SHARED_MEMORY

_OPEN_MPIS_SESSION = "$TMPDIR/ompi."  # MPI itself knows that each rank is a node
_ACTS: dict[str, tuple[NodeAct, ...]] = {  # one for each path of the call
    **dict.fromkeys(["mkdir", "mkdirat", "symlink", "symlinkat", "mknod", "mknodat", "bind"], ("makes",)),
    **dict.fromkeys(["link", "linkat"], ("looks", "makes")),
    **dict.fromkeys(["unlink", "unlinkat", "rmdir"], ("removes",)),
    **dict.fromkeys(["rename", "renameat", "renameat2"], ("removes", "writes anew")),
}


def tell(tree: Tree, call: str, arguments: tuple[int, ...], paths: list[NamedPath]) -> None:
    for index, path in enumerate(paths):
        if path.text and (name := _common_name(tree, path.host)) and not name.startswith(_OPEN_MPIS_SESSION):
            if (flags := open_flags(call, arguments)) is not None:
                act = _act_of_open(flags)
            else:
                act = _ACTS[call][index] if call in _ACTS else "looks"
            if act == "removes" and len(paths) == 2:  # the contents live on under the new name
                tree.tell_on_node(OnNode(path.host, name, "looks"))
            tree.tell_on_node(OnNode(path.host, name, act))


def tell_listing(tree: Tree, folder: str) -> None:
    """To open a folder is not to list it: LLVM's OpenMP opens /dev/shm only to see that it is there."""
    if (name := _common_name(tree, folder)) and not name.startswith(_OPEN_MPIS_SESSION):
        tree.tell_on_node(OnNode(folder, name, "lists"))


def _common_name(tree: Tree, path: str) -> str | None:
    for name, folder in (SHARED_MEMORY, tree.view.mounts[SHARED_MEMORY]), ("$TMPDIR", tree.setup.temporary):
        if folder and is_within(path, folder):
            return name + path[len(folder) :]
    return None


def _act_of_open(flags: int) -> NodeAct:
    if not flags & os.O_CREAT:
        return "looks"
    if flags & (os.O_EXCL | os.O_TRUNC):
        return "makes" if flags & os.O_EXCL else "writes anew"
    return "appends" if flags & os.O_ACCMODE == os.O_WRONLY else "updates"
