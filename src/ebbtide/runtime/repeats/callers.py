"""Tells the user's code from Python's, from installed packages' and from Ebbtide's own."""

import functools
import sys
import sysconfig
from pathlib import Path
from types import FrameType

_LIBRARY_FOLDERS = tuple(f"{sysconfig.get_path(name)}/" for name in ("stdlib", "platstdlib", "purelib", "platlib"))
_THIS_PACKAGE, _EBBTIDE = (f"{folder}/" for folder in Path(__file__).parents[0:3:2])


@functools.lru_cache(maxsize=4096)
def is_users_file(file: str) -> bool:
    return not file.startswith((*_LIBRARY_FOLDERS, _EBBTIDE, "<")) and "/site-packages/" not in file


def called_by_job(levels: int = 1) -> bool:
    """Whether the job's own code called the function that asks, from so many levels up."""
    return is_users_file(sys._getframe(levels + 1).f_code.co_filename)


def serves_job() -> bool:
    """Whether the running code works for the job, and not for Ebbtide or for the import of an installed package."""
    frame: FrameType | None = sys._getframe(1)
    while frame and not is_users_file(file := frame.f_code.co_filename):
        if frame.f_code.co_name == "<module>" or (file.startswith(_EBBTIDE) and not file.startswith(_THIS_PACKAGE)):
            return False
        frame = frame.f_back
    return True
