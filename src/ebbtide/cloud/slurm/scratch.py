"""A machine's folder in its node's TMPDIR. A lock tells the folders of live machines from those of killed ones."""

import contextlib
import fcntl
import os
import socket
import tempfile
from collections.abc import Iterator
from pathlib import Path

from ebbtide.base.folders import remove_tree
from ebbtide.cloud.agent_process import Site

_LOCK = "lock"


@contextlib.contextmanager
def scratch_site() -> Iterator[Site]:
    """Also removes what this user's killed machines have left on this node, which includes their credentials."""
    # Nodes may share a TMPDIR, and yet not see each other's locks.
    prefix = f"ebbtide.{os.getuid()}@{socket.gethostname()}+"
    for old in Path(tempfile.gettempdir()).glob(f"{prefix}*"):
        with contextlib.suppress(OSError):  # it is in use, or another machine is removing it
            if old.lstat().st_uid == os.getuid():
                with open(old / _LOCK, "r+b") as lock:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    _remove(old)
    folder = Path(tempfile.mkdtemp(prefix=prefix))
    with open(folder / "draft", "wb") as held:
        with contextlib.suppress(OSError):  # some file systems have no locks
            fcntl.flock(held, fcntl.LOCK_EX)
            (folder / "draft").rename(folder / _LOCK)  # so that nobody finds it unlocked
        try:
            with contextlib.closing(Site(folder)) as site:
                yield site
        finally:
            _remove(folder)


def _remove(folder: Path) -> None:
    Site(folder).close()  # which removes the tasks' own temporary folders
    remove_tree(folder)
