"""Removes folders that a job has written. It may have made some read-only, as `shutil.copytree` does."""

import os
import shutil
import stat
from contextlib import suppress


def make_writable(folder: str | os.PathLike[str]) -> None:
    """Lets a folder's owner list it and empty it, where that is allowed. Follows no link."""
    with suppress(OSError):
        mode = os.lstat(folder).st_mode
        if stat.S_ISDIR(mode) and mode & stat.S_IRWXU != stat.S_IRWXU:
            os.chmod(folder, mode | stat.S_IRWXU)


def remove_tree(root: str | os.PathLike[str]) -> None:
    """Removes as much as it can."""
    make_writable(root)
    for parent, folders, _ in os.walk(root):
        for name in folders:
            make_writable(os.path.join(parent, name))
    shutil.rmtree(root, ignore_errors=True)
