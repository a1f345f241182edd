"""Lists what stands in a bundle for the names that `.ebbtideignore` leaves out.

A job can then remove, rename or replace such a file as it would here, and is stopped by name if it needs the contents.
"""

import os
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path

from ebbtide.base.cluster_files import ClusterFiles
from ebbtide.job.loading.ignoring import UNLESS_SPELT

MOST_IN_FOLDERS = 5000  # names in all the ignored folders together, since each costs the job's start a new file


def list_ignored(tops: Iterable[Path], private: ClusterFiles) -> tuple[list[Path], list[Path]]:
    """Returns these paths with all that lies below them; and the folders that hold too much for that, or are closed.

    A rank sees one of the latter as it does a folder above its directory: see `snapshot/stand_in.py`.
    """
    listed, unlisted, room = list[Path](), list[Path](), MOST_IN_FOLDERS
    for top in (top for top in tops if _may_be_known(top, private)):
        listed.append(top)
        try:
            below = list(islice(_below(top, private), room + 1))
        except OSError:
            below = [top] * (room + 1)
        if len(below) > room:
            unlisted.append(top)
        else:
            listed += below
            room -= len(below)
    return listed, unlisted


def _below(path: Path, private: ClusterFiles) -> Iterator[Path]:
    if path.is_dir() and not path.is_symlink():
        with os.scandir(path) as entries:
            for child in (path / entry.name for entry in entries):
                if _may_be_known(child, private):
                    yield child
                    yield from _below(child, private)


def _may_be_known(path: Path, private: ClusterFiles) -> bool:
    """Not credentials, a repository, an environment or a cluster. Nor can a bundle have a name that is not UTF-8."""
    if path.name in UNLESS_SPELT or path.name != path.name.encode(errors="replace").decode():
        return False
    return not (os.path.isdir(path) and (os.path.exists(path / "pyvenv.cfg") or path in private))
