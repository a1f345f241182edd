"""Decides which names stay behind when a job is shipped."""

import ctypes
import os
import re
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from ebbtide.job.api import JobError

IGNORE_FILE = ".ebbtideignore"
CREDENTIALS = frozenset(
    {".ssh", ".aws", ".azure", ".kube", ".gnupg", ".netrc", ".git-credentials", ".pgpass", ".pypirc", ".vault-token"}
)
# No wildcard or folder brings these along. A pattern must spell the name, as `!.git` does.
UNLESS_SPELT = CREDENTIALS | {".git", ".hg", ".svn", "__pycache__"}

_fnmatch = ctypes.CDLL(None).fnmatch  # Python's own knows neither backslashes nor classes such as [[:digit:]]
_WITHOUT_LAST_SPACES = re.compile(r"(?: *(?:\\.|[^ ]))*")


class _Line(NamedTuple):
    parts: list[bytes]  # the pattern, split at its slashes
    is_anchored: bool
    only_folders: bool
    takes_back: bool


class IgnoreFile:
    """Reads the lines as git does. Each is matched against one whole name, and the last that matches decides."""

    def __init__(self, folder: Path) -> None:
        path = folder / IGNORE_FILE
        try:
            text = path.read_text("utf-8-sig") if os.path.lexists(path) else ""
        except (OSError, ValueError) as error:
            raise JobError(f"cannot read {path}: {error}") from None
        if "\0" in text:
            raise JobError(f"cannot read {path}: it holds NUL characters, as UTF-16 does; save it as UTF-8")
        self._last_first = [_parse(line) for line in reversed(text.split("\n")) if line and line[0] != "#"]

    def ignores(self, name: Sequence[str], is_folder: bool) -> bool:
        """`name` has the parts of a path from the file's folder. The caller has asked about the folders above it."""
        parts, must_be_spelt = [os.fsencode(part) for part in name], name[-1] in UNLESS_SPELT
        for line in self._last_first:
            if (line.only_folders and not is_folder) or (
                must_be_spelt and line.takes_back and line.parts[-1] != parts[-1]
            ):
                continue
            if _matches(line.parts, parts) if line.is_anchored else _fnmatch(line.parts[0], parts[-1], 0) == 0:
                return not line.takes_back
        return must_be_spelt


def _parse(line: str) -> _Line:
    pattern = _WITHOUT_LAST_SPACES.findall(line)[0].removeprefix("!")
    body = os.fsencode(pattern.removesuffix("/"))
    return _Line(body.removeprefix(b"/").split(b"/"), b"/" in body, pattern.endswith("/"), line.startswith("!"))


def _matches(pattern: list[bytes], parts: list[bytes]) -> bool:
    if not (pattern and parts):
        return pattern == parts
    first, *rest = pattern
    if len(first) > 1 and not first.strip(b"*"):  # any number of folders, or at the end, anything below
        return not rest or any(_matches(rest, parts[skipped:]) for skipped in range(len(parts)))
    return _fnmatch(first, parts[0], 0) == 0 and _matches(rest, parts[1:])
