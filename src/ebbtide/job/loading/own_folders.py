"""Checks the folders that `--own` names. They are shipped under their real paths, beside the job's own folder, so the
job's tree has them, and they are saved, rolled back and returned with it.
"""

import os
from collections.abc import Sequence
from pathlib import Path

from ebbtide.base.cluster_files import ClusterFiles
from ebbtide.job.api import JobError

# Ranks always see the machine's own files there. See `snapshot/stand_in.py`.
MACHINES = "usr", "lib", "lib64", "bin", "sbin", "etc", "proc", "sys", "dev"


def as_typed(folders: Sequence[str]) -> list[Path]:
    """Absolute paths that still lead through their links, which are shipped too. Raises `JobError`."""
    paths = list(map(typed_path, folders))
    for folder, path in zip(folders, paths, strict=True):
        if why := _why_not(folder, path):
            raise JobError(f"the job cannot own {folder!r}: {why}")
    return paths


def typed_path(folder: str) -> Path:
    here = os.environ.get("PWD", "")
    here = here if os.path.isabs(here) and os.path.realpath(here) == os.getcwd() else os.getcwd()
    return Path(here, os.path.expanduser(folder))


def real_paths(folders: Sequence[Path]) -> list[Path]:
    """Without those that lie in another of them."""
    real = {folder.resolve() for folder in folders}
    return sorted(folder for folder in real if real.isdisjoint(folder.parents))


def _why_not(folder: str, path: Path) -> str | None:
    if not folder or "\0" in folder or str(path) != str(path).encode(errors="replace").decode():
        return "that is not a path in UTF-8"
    if not os.path.exists(path):
        return "there is no such folder; make it first"
    if not path.is_dir():
        return "it is not a folder; name the folder that holds it"
    if (real := path.resolve()) == Path("/") or real.parts[1] in MACHINES:
        return "it belongs to each machine's system"
    if real in ClusterFiles(Path("/")):
        return "it belongs to a cluster, whose files hold its secrets"
    if not os.access(real, os.R_OK | os.W_OK | os.X_OK):
        return "you may not read and change it, so its files could not go or come back"
    return None
