"""Compares the installed packages that a job uses with those of the machines that will run it."""

import importlib.metadata
import os
import re
import sys
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

Packages = dict[str, str]  # versions, by name

# Reading the folders' names takes a millisecond, and their contents a hundred times as long.
_METADATA_FOLDER = re.compile(r"([^-]+)-([^-]+?)(-py.*)?\.(dist|egg)-info")


def installed(folders: Sequence[str] = ()) -> Packages:
    return {name: version for name, (version, _) in _metadata_folders(folders).items()}


def providing(modules: Collection[str], folders: Sequence[str] = ()) -> Packages:
    """The installed packages that hold any of these top-level modules."""
    wanted = set(modules) - {"ebbtide"}
    found = _metadata_folders(folders) if wanted else {}
    return {name: version for name, (version, folder) in found.items() if _holds_any(name, folder, wanted)}


def own_release() -> Packages:
    return {"ebbtide": importlib.metadata.version("ebbtide")}


def differences(used: Mapping[str, str], there: Mapping[str, str]) -> str:
    return "; ".join(
        f"{name} is {there[name]}, not {version}" if name in there else f"{name} is missing"
        for name, version in sorted(used.items())
        if there.get(name) != version
    )


def _metadata_folders(folders: Sequence[str]) -> dict[str, tuple[str, Path]]:
    """With no `folders`, it looks in this Python's own."""
    found: dict[str, tuple[str, Path]] = {}
    for folder in filter(None, folders or sys.path):
        with suppress(OSError):
            for match in filter(None, map(_METADATA_FOLDER.fullmatch, os.listdir(folder))):
                found.setdefault(re.sub(r"[_.]+", "-", match[1]).lower(), (match[2], Path(folder, match[0])))
    return found


def _holds_any(name: str, metadata: Path, modules: set[str]) -> bool:
    """An editable package, or one of Debian's, may not list its files. Its own name is then the best that is known."""
    package = importlib.metadata.PathDistribution(metadata)
    if modules & {name.replace("-", "_"), *(package.read_text("top_level.txt") or "").split()}:
        return True
    record = "\n" + (package.read_text("RECORD") or "")
    if not any(f"\n{module}" in record for module in modules):  # far quicker than the pattern
        return False
    return bool(re.search(rf"\n(?:{'|'.join(map(re.escape, sorted(modules)))})[/.][^,]*(?:py|so),", record))
