"""The names of what Ebbtide keeps in a cluster's directory, and how to recognise those files, which hold secrets."""

import json
import os
from contextlib import suppress
from pathlib import Path

SERVICES = "services"
SERVICE_MANIFEST = "service.json"
RECORDS = "records"
CHECKPOINTS = "checkpoints"
JOB_DIRECTORIES = "job-directories"
ACCESS_FILE = "client.json"
JOIN_FILE = "join.json"
CA_FILE = "ca.pem"
AUTHORITY = "authority.json"
RECORD = "deployment.json"
# The record has this name while the directory is being made or erased. All the others may then be deleted.
UNFINISHED = "deployment.unfinished"
# The record goes last, so that an interrupted erasure can be repeated.
OURS = (SERVICES, RECORDS, CHECKPOINTS, JOB_DIRECTORIES, ACCESS_FILE, JOIN_FILE, CA_FILE, AUTHORITY, RECORD, UNFINISHED)

_MOST_BYTES = 64 << 10  # of the files by which a cluster is recognised


class ClusterFiles:
    """Tells a cluster's files from those of the project in `home`, by whatever link they are reached.

    All of a cluster's directory counts, unless the project itself lies in it. So does a copy of a client.json
    or a join.json.
    """

    def __init__(self, home: Path) -> None:
        self._home = home.resolve()
        self._is_cluster: dict[Path, bool] = {}

    def __contains__(self, path: Path) -> bool:
        real = path.resolve()
        for folder in (real, *real.parents):
            if folder not in self._is_cluster:
                self._is_cluster[folder] = _is_cluster(folder)
            if self._is_cluster[folder] and (
                not self._home.is_relative_to(folder) or any(real.is_relative_to(folder / name) for name in OURS)
            ):
                return True
        return real.suffix == ".json" and _has_keys(real, "addresses", "token", "format")


def _is_cluster(folder: Path) -> bool:
    """A host that only serves a part of a cluster has its services, and nothing else."""
    if os.path.isfile(folder / RECORD) and _has_keys(folder / AUTHORITY, "master", "format"):
        return True
    with suppress(OSError):
        manifests = (folder / SERVICES).glob(f"*/{SERVICE_MANIFEST}")
        return any(_has_keys(manifest, "kind", "deployment", "module", "format") for manifest in manifests)
    return False


def _has_keys(path: Path, *keys: str) -> bool:
    with suppress(OSError, ValueError):
        if path.is_file() and path.stat().st_size < _MOST_BYTES:
            contents = json.loads(path.read_bytes())
            return isinstance(contents, dict) and contents.keys() >= set(keys)
    return False
