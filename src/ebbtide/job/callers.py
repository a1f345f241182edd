"""Tells the user's code from Python's, from installed packages' and from Ebbtide's own."""

import functools
import re
import sys
import sysconfig
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from types import FrameType

_LIBRARY_FOLDERS = tuple(f"{sysconfig.get_path(name)}/" for name in ("stdlib", "platstdlib", "purelib", "platlib"))
_EBBTIDE = f"{Path(__file__).parents[1]}/"
_REPEATS = f"{_EBBTIDE}runtime/repeats/"  # whose wrappers stand between the job and the functions that it calls


def _own_installations() -> Iterator[str]:
    """The modules and packages that pip has installed from a folder, a file or a repository, not from an index."""
    for folder in (folder for folder in sys.path if folder.endswith(("/site-packages", "/dist-packages"))):
        for origin in Path(folder).glob("*.dist-info/direct_url.json"):  # see PEP 610
            with suppress(OSError):
                if origin.with_name("INSTALLER").read_text().strip() != "conda":  # whose packages all name a folder
                    tops = re.findall(
                        r"^[A-Za-z_]\w*(?:/|\.py\b|\.[\w.-]*so\b)", origin.with_name("RECORD").read_text(), re.M
                    )
                    yield from (f"{folder}/{top}" for top in tops if not top.startswith("__"))


_OWN_INSTALLATIONS = tuple({*_own_installations()} - {_EBBTIDE})


@functools.lru_cache(maxsize=4096)
def is_users_file(file: str) -> bool:
    """A solver that the user has installed is theirs too."""
    if file.startswith(_OWN_INSTALLATIONS):
        return True
    return not file.startswith((*_LIBRARY_FOLDERS, _EBBTIDE, "<")) and "/site-packages/" not in file


def called_by_job(levels: int = 1) -> bool:
    """Whether the job's own code called the function that asks, from so many levels up."""
    return is_users_file(sys._getframe(levels + 1).f_code.co_filename)


def serves_job() -> bool:
    """Whether the running code works for the job, and not for Ebbtide or for the import of an installed package."""
    frame: FrameType | None = sys._getframe(1)
    while frame and not is_users_file(file := frame.f_code.co_filename):
        if frame.f_code.co_name == "<module>" or (
            file.startswith(_EBBTIDE) and not file.startswith((_REPEATS, __file__))
        ):
            return False
        frame = frame.f_back
    return True
