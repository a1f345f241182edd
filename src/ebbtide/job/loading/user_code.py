"""Tells the user's code from Python's, from installed packages' and from Ebbtide's own."""

import functools
import re
import sys
import sysconfig
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

_LIBRARY_FOLDERS = tuple(f"{sysconfig.get_path(name)}/" for name in ("stdlib", "platstdlib", "purelib", "platlib"))
_EBBTIDE = f"{Path(__file__).parents[2]}/"


def _origins() -> Iterator[Path]:
    """See PEP 610."""
    for folder in (folder for folder in sys.path if folder.endswith(("/site-packages", "/dist-packages"))):
        yield from Path(folder).glob("*.dist-info/direct_url.json")


def _own_installations() -> Iterator[str]:
    """The modules and packages that pip has installed from a folder, a file or a repository, not from an index."""
    for origin in _origins():
        with suppress(OSError):
            if origin.with_name("INSTALLER").read_text().strip() != "conda":  # whose packages all name a folder
                record = origin.with_name("RECORD").read_text()
                tops = re.findall(r"^[A-Za-z_]\w*(?:/|\.py\b|\.[\w.-]*so\b)", record, re.M)
                yield from (f"{origin.parents[1]}/{top}" for top in tops if not top.startswith("__"))


_OWN_INSTALLATIONS = tuple({*_own_installations()} - {_EBBTIDE})


@functools.lru_cache(maxsize=4096)
def is_users_file(file: str) -> bool:
    """A solver that the user has installed is theirs too."""
    if file.startswith(_OWN_INSTALLATIONS):
        return True
    return (
        not file.startswith((*_LIBRARY_FOLDERS, _EBBTIDE, "<"))
        and "/site-packages/" not in file
        and "/dist-packages/" not in file
    )
