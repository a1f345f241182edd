"""Finds where a cluster's data really lies on this host, since an operator may link any part of it to another disk."""

import json
import math
import os
from contextlib import suppress
from pathlib import Path

from ebbtide.base.cluster_files import CHECKPOINTS, RECORDS, SERVICES

_STORE_MEMBERS = "etcd-", "garage-"  # how their folders' names begin


def service_folders(services: Path, depth: float = math.inf) -> list[Path]:
    """The real path of each service's folder, of each store member's data, and of what is linked within that."""
    found = []
    for folder in sorted(services.glob("*/")):
        found.append(folder.resolve())
        if folder.name.startswith(_STORE_MEMBERS):
            with suppress(FileNotFoundError):  # `up` is still writing the folder
                data = json.loads((folder / "settings.json").read_bytes()).get("data", "data")
                found += with_linked_folders(folder / data, depth)
    return found


def with_linked_folders(top: Path, depth: float = math.inf) -> list[Path]:
    """The real paths of a store's folder, and of each folder that a link at most `depth` levels below it leads to."""
    found, ahead = {top.resolve()}, [(str(top), 1)]
    while ahead:
        folder, level = ahead.pop()
        with suppress(FileNotFoundError, NotADirectoryError, PermissionError), os.scandir(folder) as entries:
            for entry in filter(os.DirEntry.is_dir, entries):
                if entry.is_symlink():
                    if (real := Path(entry.path).resolve()) in found:
                        continue
                    found.add(real)
                if level < depth:
                    ahead.append((entry.path, level + 1))
    return sorted(found)


def linked_from(own_path: Path) -> list[Path]:
    """The further folders to hide with one of a cluster's own. It reads no level at which a store has many names."""
    if own_path.name == SERVICES:
        with suppress(PermissionError):  # then nothing that runs as this user can read the members' folders either
            return service_folders(own_path, depth=2)
    return with_linked_folders(own_path, depth=1) if own_path.name in (CHECKPOINTS, RECORDS) else []
