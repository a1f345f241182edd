"""Unsaved paths: those outside its directory that a job may change, and that no rollback or move follows.

Each is absolute, and stands for all that lies below it too. Any of its names may be a shell pattern.
"""

import os
from collections.abc import Iterable, Sequence
from fnmatch import fnmatchcase

# What a cluster adds to each job's own. CP2K's matrix library and MPICH's launcher use /tmp, whatever TMPDIR says.
# Matplotlib makes its folder of settings whenever it is imported.
USUAL = ("~/.cache/*", "~/.config/matplotlib", "/tmp/.libxsmm.*", "/tmp/hydra_hwloc_xmlfile_*")
_MOST_BYTES = 3000  # of one job's, which must fit a request to resume it, and the order of each of its tasks


def overlaps(unsaved: str, path: str) -> bool:
    """Whether the unsaved path covers this absolute one, or lies below it."""
    pairs = zip(_names(unsaved), _names(path), strict=False)
    return all(name == pattern or fnmatchcase(name, pattern) for pattern, name in pairs)


def covers(unsaved: str, path: str) -> bool:
    return len(_names(unsaved)) <= len(_names(path)) and overlaps(unsaved, path)


def as_pattern(path: str) -> str:
    """The path as it can be shown and typed. A question mark stands for each character that cannot be."""
    return "".join(letter if letter.isprintable() else "?" for letter in path)


def absolute(given: str | os.PathLike[str] | Iterable[str | os.PathLike[str]], base: str = "") -> list[str]:
    """`~/` stays, since it means the home on each rank's host. An empty path stays too, for `check` to refuse."""
    paths = [os.fspath(one) for one in ([given] if isinstance(given, str | os.PathLike) else given)]
    return [path if path.startswith("~/") or not path else os.path.abspath(os.path.join(base, path)) for path in paths]


def on_this_host(unsaved: Iterable[str]) -> list[str]:
    """The same paths, as the tracer here sees them: with `~` and links resolved. A link stands for its target too."""
    paths = list(map(os.path.expanduser, unsaved))
    links = [os.path.join(os.path.realpath(folder), name) for folder, name in map(os.path.split, paths)]
    return list(dict.fromkeys([*links, *map(os.path.realpath, paths)]))


def check(unsaved: Sequence[str], cluster_folders: Iterable[str] = ()) -> None:
    """Raises `ValueError`, with a sentence for the user."""
    if len(os.fsencode("".join(unsaved))) > _MOST_BYTES:
        raise ValueError(f"the unsaved paths take over {_MOST_BYTES} bytes; name their folder, or use a pattern")
    for path in unsaved:
        if not path.startswith(("/", "~/")) or ".." in _names(path) or not path.isprintable():
            raise ValueError(f"an unsaved path must be absolute and printable, with no `..`, unlike {path!r:.200}")
        if folder := next((one for one in cluster_folders if overlaps(path, one)), None):
            raise ValueError(f"{path} cannot be unsaved, since the cluster keeps its own files in {folder}")


def _names(path: str) -> list[str]:
    return [name for name in path.split("/") if name not in ("", ".")]
