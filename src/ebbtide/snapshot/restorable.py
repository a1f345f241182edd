"""What a restore needs of the files that an image names, and of its descriptors.

A capture makes the same check as a restore, so that no save is confirmed that even its own host could not restore.
"""

import os
import resource
import stat
from collections.abc import Iterator

from ebbtide.snapshot.errors import Unfit
from ebbtide.snapshot.head import Head, Named, RegularFile
from ebbtide.snapshot.restore_memory import open_flags
from ebbtide.snapshot.tree import Tree

SPARE_DESCRIPTORS = 2  # in each process, besides 0; see `restore_descriptors`
_ACCESS = {os.O_RDONLY: os.R_OK, os.O_WRONLY: os.W_OK}
_LIFTING_TRIES = 1000


def check(tree: Tree, head: Head) -> None:
    """Raises `Unfit`. The rank's folders must be in place."""
    check_descriptors(head)
    for name, flags in named_files(head):
        path = _find(tree, name)
        if not may_open(path, flags) and os.stat(path).st_uid != os.geteuid():
            raise Unfit(f"{os.fsdecode(name)} could not be opened again")
    for name in {process.cwd for process in head.processes}:
        path = _find(tree, name)
        if not os.access(path, os.X_OK) and (tree.plain or os.stat(path).st_uid != os.geteuid()):
            raise Unfit(f"{os.fsdecode(name)} could not be entered again")


def check_descriptors(head: Head) -> None:
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    for process in head.processes:
        numbers = {0, *(each.number for each in process.descriptors)}
        if max(numbers) >= most:
            raise Unfit(f"the rank holds descriptor {max(numbers)}, and this host allows only {most}; see ulimit -Hn")
        if (needed := len(numbers) + SPARE_DESCRIPTORS) > most:
            raise Unfit(f"a restore takes {needed} descriptors, and this host allows only {most}; see ulimit -Hn")


def named_files(head: Head) -> Iterator[tuple[bytes, int]]:
    """Each path that a restore opens, with the flags."""
    opened = [(file.state.source, file.flags) for file in head.open_files if isinstance(file.state, RegularFile)]
    mapped = [(mapping.source, open_flags(mapping)) for process in head.processes for mapping in process.mappings]
    return ((source.path, flags) for source, flags in dict.fromkeys([*opened, *mapped]) if isinstance(source, Named))


def may_open(path: str, flags: int) -> bool:
    return os.access(path, _access(flags))


def open_as_before(path: str, flags: int) -> int:
    """A process keeps its access to a file whose mode now forbids it. So that mode is lifted for a moment.

    Other workers may be doing the same to the file, and each takes away only the bits that it found lacking.
    """
    for _ in range(_LIFTING_TRIES):
        try:
            return os.open(path, flags)
        except PermissionError:
            mode = stat.S_IMODE(os.stat(path).st_mode)
        if lacking := _access(flags) << 6 & ~mode:
            os.chmod(path, mode | lacking)
            try:
                return os.open(path, flags)
            except PermissionError:
                continue
            finally:
                os.chmod(path, mode & stat.S_IMODE(os.stat(path).st_mode))
    return os.open(path, flags)


def _find(tree: Tree, name: bytes) -> str:
    path = tree.view.outside(os.fsdecode(name))
    if tree.goes_with_the_machine(path) or tree.is_hidden(path):
        raise Unfit(f"the rank uses {path}, which only one machine has")
    if not os.path.exists(path):
        raise Unfit(f"the rank uses {os.fsdecode(name)}, which is missing or out of reach")
    return path


def _access(flags: int) -> int:
    return os.F_OK if flags & os.O_PATH else _ACCESS.get(flags & os.O_ACCMODE, os.R_OK | os.W_OK)
