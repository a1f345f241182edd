"""Decides which names stay behind when a job is shipped."""

import ctypes
import os
import re
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from ebbtide.job.api import JobError
from ebbtide.job.environment import looks_secret

IGNORE_FILE = ".ebbtideignore"
CREDENTIALS = frozenset(
    {".ssh", ".aws", ".azure", ".kube", ".gnupg", ".netrc", ".git-credentials", ".pgpass", ".pypirc", ".vault-token"}
)
# No wildcard or folder brings these along. A pattern must spell the name, as `!.git` does.
UNLESS_SPELT = CREDENTIALS | {".git", ".hg", ".svn", "__pycache__"}

_fnmatch = ctypes.CDLL(None).fnmatch  # Python's own knows neither backslashes nor classes such as [[:digit:]]
_WITHOUT_LAST_SPACES = re.compile(r"(?: *(?:\\.|[^ ]))*")
_STARS_AFTER_TEXT = re.compile(rb"([^*?[\\]*[^*?[\\/])(\*\*+(?:/.*)?)")
_PRIVATE_KEY = re.compile(r"PRIVATE KEY( BLOCK)?-----(\s|\\[rn])+\w|^PuTTY-User-Key-File")
_SETTING = re.compile(r"""\b([\w-]{1,99})["']?[ \t]*[=:][ \t]*["']?([^\s"'{]*)""")
# Settings that are no credentials: a number, a switch, a list, a variable, or a word such as that of `SORT_KEY=energy`.
_HARMLESS = re.compile(
    r"[\w-]+=((-?\d{1,3}(\.\d*)?(e[-+]?\d\d?)?|true|false|yes|no|on|off|null|none|read|write)[,;}]*|\[.*|\$(?-i:[A-Z_]*))"
    r"|(?!.*(api|access|secret|private))\w+_key=[a-z_]{1,12}",
    re.IGNORECASE,
)


class _Line(NamedTuple):
    parts: list[bytes]  # the pattern, split at its slashes
    is_anchored: bool
    only_folders: bool
    takes_back: bool
    text: str

    def matches(self, parts: list[bytes], as_older_git: bool) -> bool:
        """Before 2.52, git took the plain start off a pattern such as `da**/x`, and let the stars match any folders."""
        if not self.is_anchored:
            return bool(_fnmatch(self.parts[0], parts[-1], 0) == 0)
        if as_older_git and (found := _STARS_AFTER_TEXT.fullmatch(b"/".join(self.parts))):
            path, (start, rest) = b"/".join(parts), found.groups()
            return path.startswith(start) and _matches(rest.split(b"/"), path.removeprefix(start).split(b"/"))
        return _matches(self.parts, parts)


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

    def ignores(self, name: Sequence[str], is_folder: bool, is_secret: bool = False) -> bool:
        """`name` has the parts of a path from the file's folder. The caller has asked about the folders above it."""
        parts, must_be_spelt = [os.fsencode(part) for part in name], is_secret or name[-1] in UNLESS_SPELT
        lines = [line for line in self._last_first if is_folder or not line.only_folders]
        lines = [line for line in lines if not (must_be_spelt and line.takes_back and line.parts[-1] != parts[-1])]
        gits = {False, any("**" in line.text for line in lines)}
        answers = {
            next((not one.takes_back for one in lines if one.matches(parts, git)), must_be_spelt) for git in gits
        }
        if len(answers) > 1:
            text = next(line.text for line in lines if line.matches(parts, True) != line.matches(parts, False))
            raise JobError(
                f"versions of git differ on whether {'/'.join(name)} matches `{text}` in {IGNORE_FILE}. "
                "Write `*` for a part of one name, or `*/**` for any folders too"
            )
        return answers.pop()


def holds_secret(path: Path, name: Sequence[str]) -> bool:
    """Whether the file has a private key or, if it is hidden or called *.env, a setting that looks secret."""
    text = ""
    with suppress(OSError):
        if path.is_file() and path.stat().st_size < 1 << 16:
            text = path.read_text("utf-8", "replace")
    parts = name if path.suffix in ("", ".json", ".yml", ".yaml", ".toml", ".ini", ".cfg", ".conf") else name[-1:]
    has_settings = any(part.startswith(".") or part.endswith(".env") for part in parts if part != "..")
    settings = _SETTING.findall(text) if has_settings else []
    has_one = any(looks_secret(key, value) and not _HARMLESS.fullmatch(f"{key}={value}") for key, value in settings)
    return has_one or bool(_PRIVATE_KEY.search(text))


def _parse(line: str) -> _Line:
    pattern = _WITHOUT_LAST_SPACES.findall(line)[0].removeprefix("!")
    body = os.fsencode(pattern.removesuffix("/"))
    parts = re.sub(rb"(\\[^/])|\\(?=/)", rb"\1", body.removeprefix(b"/")).split(b"/")  # an escaped slash is a slash
    return _Line(parts, b"/" in body, pattern.endswith("/"), line.startswith("!"), line)


def _matches(pattern: list[bytes], parts: list[bytes]) -> bool:
    if not (pattern and parts):
        return pattern == parts
    first, *rest = pattern
    if len(first) > 1 and not first.strip(b"*"):  # any number of folders, or at the end, anything below
        return not rest or any(_matches(rest, parts[skipped:]) for skipped in range(len(parts)))
    return _fnmatch(first, parts[0], 0) == 0 and _matches(rest, parts[1:])
