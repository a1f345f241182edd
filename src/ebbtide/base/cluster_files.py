"""The names of what Ebbtide keeps in a cluster's directory, and how to recognise those files, which hold secrets."""

import json
import os
import re
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Any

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
_DEPLOYMENT = re.compile(r"ebbtide-[0-9a-f]{12}")  # names its folders on shared file systems, and its store's marks
_HISTORY = re.compile(r"[a-z]+-[0-9a-f]{16}\.jsonl")
_OF_A_STORE = (".drafts", "archive", "jobs", "owners", "uploads")


class ClusterFiles:
    """Tells a cluster's files from those of the project in `home`, by whatever link they are reached.

    All of a cluster's directory, store and shared folder counts, unless the project itself lies there. So does a file
    of any name that has a token or a cloud's key, and a history.
    """

    def __init__(self, home: Path) -> None:
        self._home = home.resolve()
        self._own_names: dict[Path, tuple[str, ...] | None] = {}
        self.key_files: set[Path] = set()  # those for etcd, which the cluster files that were asked about have named

    def is_clear(self, folder: Path) -> bool:
        """Whether a file in this real folder, which has been asked about, can be a cluster's only by its contents."""
        return all(self._own_names.get(one, ()) is None for one in (folder, *folder.parents))

    def __contains__(self, path: Path) -> bool:
        real = path.resolve()
        for folder in real.parents if real.is_file() else (real, *real.parents):
            if folder not in self._own_names:
                self._own_names[folder] = _own_names(folder)
                self._note_key_file(_at(_json(folder / RECORD), "config"), folder)
            if (names := self._own_names[folder]) is not None and (
                not self._home.is_relative_to(folder) or any(real.is_relative_to(folder / name) for name in names)
            ):
                return True
        if _HISTORY.fullmatch(real.name) and real.is_file():
            with open(real, "rb") as file:
                return b'"role":' in file.readline(_MOST_BYTES)
        contents = _small_contents(real)
        if b"secret_key" in contents or b"key_file" in contents:
            with suppress(ValueError, RecursionError):
                self._note_key_file(config := tomllib.loads(contents.decode("utf-8-sig")), path.parent)
                return bool(_at(config, "stores", "s3", "secret_key") or _at(config, "cloud", "ec2", "secret_key"))
        kinds = ("addresses", "token"), ("master",), ("config", "ports")
        return b'"format"' in contents and any(_has_keys(real, "format", *keys) for keys in kinds)

    def _note_key_file(self, config: Any, folder: Path) -> None:
        if isinstance(name := _at(config, "stores", "etcd", "key_file"), str):
            self.key_files.add(Path(os.path.realpath(folder / os.path.expanduser(name))))


def may_be_clusters(path: str, contents: bytes) -> bool:
    """A quick test for a file in a folder that `is_clear`. If it is false, `ClusterFiles` does not hold the file."""
    return path.endswith(".jsonl") or b"secret_key" in contents or b"key_file" in contents or b'"format"' in contents


def _own_names(folder: Path) -> tuple[str, ...] | None:
    """What a cluster keeps in this folder. None if the folder is no cluster's."""
    if _is_cluster(folder):
        return OURS + _OF_A_STORE * _is_store(folder)
    return _OF_A_STORE if _is_store(folder) else () if _DEPLOYMENT.fullmatch(folder.name) else None


def _is_store(folder: Path) -> bool:
    with suppress(OSError):
        return any(map(_DEPLOYMENT.match, os.listdir(folder / "owners")))
    return False


def _is_cluster(folder: Path) -> bool:
    """A host that only serves a part of a cluster has its services, and nothing else."""
    if os.path.isfile(folder / RECORD) and _has_keys(folder / AUTHORITY, "master", "format"):
        return True
    with suppress(OSError):
        manifests = (folder / SERVICES).glob(f"*/{SERVICE_MANIFEST}")
        return any(_has_keys(manifest, "kind", "deployment", "module", "format") for manifest in manifests)
    return False


def _has_keys(path: Path, *keys: str) -> bool:
    return isinstance(contents := _json(path), dict) and contents.keys() >= set(keys)


def _json(path: Path) -> Any:
    with suppress(ValueError, RecursionError):
        return json.loads(_small_contents(path))


def _small_contents(path: Path) -> bytes:
    with suppress(OSError):
        if path.is_file() and path.stat().st_size < _MOST_BYTES:
            return path.read_bytes()
    return b""


def _at(table: Any, *keys: str) -> Any:
    for key in keys:
        table = table.get(key) if isinstance(table, dict) else None
    return table
