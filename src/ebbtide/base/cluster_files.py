"""The names of what Ebbtide keeps in a cluster's directory, and how to recognise those files, which hold secrets."""

import json
import os
from contextlib import suppress
from pathlib import Path

SERVICES = "services"
SERVICE_MANIFEST = "service.json"
RECORDS = "records"
CHECKPOINTS = "checkpoints"
ACCESS_FILE = "client.json"
CA_FILE = "ca.pem"
AUTHORITY = "authority.json"
RECORD = "deployment.json"
# The record has this name while the directory is being made or erased. All the others may then be deleted.
UNFINISHED = "deployment.unfinished"
# The record goes last, so that an interrupted erasure can be repeated.
OURS = (SERVICES, RECORDS, CHECKPOINTS, ACCESS_FILE, CA_FILE, AUTHORITY, RECORD, UNFINISHED)

_ACCESS_BYTES = 64 << 10  # no client.json is larger


class ClusterFiles:
    """Tells a cluster's files from those of the project in `home`, by whatever link they are reached.

    All of a cluster's directory counts, unless the project itself lies in it. So does a copy of a client.json.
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
        return _is_access_file(real)


def _is_cluster(folder: Path) -> bool:
    """A host that only serves a part of a cluster has its services, and nothing else."""
    with suppress(OSError):
        if os.path.isfile(folder / RECORD) and os.path.isfile(folder / AUTHORITY):
            return True
        return any((folder / SERVICES).glob(f"*/{SERVICE_MANIFEST}"))
    return False


def _is_access_file(path: Path) -> bool:
    with suppress(OSError, ValueError):
        if path.suffix == ".json" and path.is_file() and path.stat().st_size < _ACCESS_BYTES:
            contents = json.loads(path.read_bytes())
            return isinstance(contents, dict) and contents.keys() >= {"addresses", "token", "format"}
    return False
