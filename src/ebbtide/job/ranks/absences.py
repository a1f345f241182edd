"""The paths in a worker's folder that another worker may have too, and which of them the job has removed here.

Each worker has the shipped files, and each build makes its files again. So a removal must be remembered, or the file
would come back.
"""

import os
import shutil
from contextlib import suppress

top = ""  # the folder within which the job's files are stored
originals: dict[str, str] = {}  # by its path in the worker's folder: the machine's copy of each shipped file and folder
expected: set[str] = set()  # shipped, made by a build, or copied to or from another worker
once_absent: set[str] = set()  # if such a path is back, it is no longer what was shipped
left_behind: dict[int, dict[str, tuple[int, ...]]] = {}  # by departed block: what it alone had used, with versions
redrawn: set[str] = set()  # made by a rebuild, in place of a file to which the first build gave another name
excused: set[str] = set()  # absent, though no hook of a block that is here has removed them


def note_shipped(shipped: str, folder: str) -> None:
    for parent, folders, files in os.walk(shipped):
        folders[:] = [name for name in folders if name != "__pycache__"]
        for path in (os.path.join(parent, name) for name in (*folders, *files)):
            if os.path.lexists(copy := folder + path.removeprefix(shipped)):
                originals[copy] = path
    expected.update(originals)


def absent() -> set[str]:
    found = {path for path in expected if not os.path.lexists(path)}
    once_absent.update(found)
    excused.intersection_update(found)
    return found


def removed() -> set[str]:
    """By hooks."""
    return absent() - excused


def bring_back(path: str) -> bool:
    """Returns whether the file or folder is now as it was shipped."""
    with suppress(OSError):  # a file has the name of its folder
        os.mkdir(path) if os.path.isdir(originals[path]) else shutil.copy(originals[path], path)
        return True
    return False
