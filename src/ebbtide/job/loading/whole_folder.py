"""Chooses the files that go with an MPI program: its whole directory, since a solver that misses its input deck may
silently use a default.

The bundle has each file once, under its real path, and each link with its own text. So links and `..` lead in the copy
where they lead here.
"""

import os
import stat
from collections.abc import Iterator, Sequence
from pathlib import Path

from ebbtide.base.cluster_files import ClusterFiles
from ebbtide.base.text import size_text
from ebbtide.job.api import JobError
from ebbtide.job.loading.ignoring import CREDENTIALS, IGNORE_FILE, UNLESS_SPELT, IgnoreFile, holds_secret
from ebbtide.job.loading.project import Plan

MOST_BYTES, MOST_FILES = 1 << 30, 20_000  # apart from those that `include` names
HELD_PREFIX = "ebbtide-array-"  # of the folder of `HeldFiles`. TMPDIR may lie in the directory
_MOST_LINKS = 40  # that Linux follows in one path

_Name = tuple[str, ...]  # the parts of a path from the directory, which may lead through links


def plan_folder(root: Path, include: Sequence[str] = ()) -> Plan:
    """`include` names files, folders or patterns that go whatever the ignore file and the limits say."""
    walk = _Walk(root)
    named = {path: name for pattern in include for path, name in walk.named(pattern)}
    others: dict[Path, tuple[_Name, int]] = {}
    size = 0
    for path, name in walk.unnamed():
        if path not in named and path not in others and path != root:
            others[path] = name, _size(path)
            size += others[path][1]
            if size > MOST_BYTES or len(others) > MOST_FILES:
                raise _too_much(root, list(others.values()))
    paths = {root, *(path for path in (*named, *others) if path not in walk.private.key_files)}
    folders = {folder for parent in {path.parent for path in paths} for folder in (parent, *parent.parents)}
    above = {folder for folder in folders - paths if paths.isdisjoint(folder.parents)}
    links = {path: os.readlink(path) for path in paths if path.is_symlink()}
    names = named | {path: name for path, (name, _) in others.items()}
    unspelt = paths - links.keys() - {way_to(root / pattern)[-1] for pattern in include}
    secret = (path for path in unspelt if holds_secret(path, names.get(path, ())))
    withheld = sorted(path for path in secret if walk.ignore_file.ignores(names[path], False, is_secret=True))
    files = sorted((paths | folders).difference(above, links, withheld))
    size = sum(map(_size, files))
    return Plan(Path("/"), root, "", files, size, links, keeps_times=True, above=sorted(above), withheld=withheld)


def way_to(path: Path) -> list[Path]:
    """The real paths of the links that an absolute path leads through, and last that of its end."""
    at, links, left = Path("/"), list[Path](), list(reversed(path.parts))
    while left and len(links) <= _MOST_LINKS:
        part = left.pop()
        step = at.parent if part == ".." else Path("/") if part.startswith("/") else at / part
        if os.path.islink(step) and not _is_the_kernels(step):
            links.append(step)
            left += reversed(step.readlink().parts)
        else:
            at = step
    return [*links, at]


def _is_the_kernels(path: Path) -> bool:
    return path.parts[1:2] in (("proc",), ("sys",), ("dev",)) and path.parts[1:3] != ("dev", "shm")


def _size(path: Path) -> int:
    return found.st_size if stat.S_ISREG((found := path.lstat()).st_mode) else 0


def _too_much(root: Path, sizes: list[tuple[_Name, int]]) -> JobError:
    by_count, totals = len(sizes) > MOST_FILES, dict[str, int]()
    for (top, *_), size in sizes:
        totals[top] = totals.get(top, 0) + (1 if by_count else size)
    limit = f"{MOST_FILES:,} files" if by_count else size_text(MOST_BYTES)
    return JobError(
        f"a program's whole directory goes with it, and {root} holds over {limit}, much of it in "
        f"{max(totals, key=totals.__getitem__)}. List what the program does not need in {IGNORE_FILE}, and name large "
        "inputs with --include"
    )


class _Walk:
    """Lists the real paths of what is in a directory, and of what its links lead to outside it."""

    def __init__(self, root: Path) -> None:
        self._root, self.private, self.ignore_file = root, ClusterFiles(root), IgnoreFile(root)
        self._followed: set[Path] = set()
        self._spelt: _Name | None = None  # the parts of the pattern that is being listed, if one is

    def unnamed(self) -> Iterator[tuple[Path, _Name]]:
        self._followed, self._spelt = set(), None
        return self._below(self._root, ())

    def named(self, pattern: str) -> Iterator[tuple[Path, _Name]]:
        self._followed, self._spelt = set(), Path(pattern).parts
        for found in self._matches(pattern):
            name = found.relative_to(self._root).parts
            if not UNLESS_SPELT.intersection(name).difference(self._spelt):
                *links, folder = way_to(found.parent)
                yield from ((link, name) for link in links)
                yield from self._below(Path(os.path.normpath(folder / found.name)), name)

    def _matches(self, pattern: str) -> list[Path]:
        path = Path(os.path.abspath(self._root / pattern))
        if not path.is_relative_to(self._root):
            raise JobError(f"cannot ship {pattern}: it is outside {self._root}. A link to it from there is followed")
        path = self._root / pattern if (self._root / pattern).is_relative_to(self._root) else path
        if path.exists() and path in self.private:
            raise JobError(f"cannot ship {pattern}: it belongs to a cluster, whose files hold its secrets")
        if found := [path] if path.exists() else [*self._root.glob(str(path.relative_to(self._root)))]:
            return found
        raise JobError(f"cannot ship {pattern}: nothing in {self._root} matches it")

    def _below(self, path: Path, name: _Name) -> Iterator[tuple[Path, _Name]]:
        """`path` leads through no link, but may be one."""
        own_parts = Path(os.path.relpath(path, self._root)).parts
        is_unasked_secret = name != self._spelt and CREDENTIALS.intersection(own_parts).difference(name)
        if is_unasked_secret or (os.path.exists(path) and path in self.private):
            return
        yield path, name
        if path.is_symlink():
            yield from self._behind(path, name)
        elif path.is_dir():
            for child in sorted(path.iterdir()):
                if not self._leaves_out(child, (*name, child.name)):
                    yield from self._below(child, (*name, child.name))
        elif not path.is_file():
            raise JobError(f"cannot ship {path}: it is a pipe, a socket or a device; list it in {IGNORE_FILE}")

    def _leaves_out(self, path: Path, name: _Name) -> bool:
        if (is_held := path.name.startswith(HELD_PREFIX)) or self._spelt is not None:
            return is_held or path.name in UNLESS_SPELT
        return self.ignore_file.ignores(name, os.path.isdir(path)) or os.path.exists(path / "pyvenv.cfg")

    def _behind(self, link: Path, name: _Name) -> Iterator[tuple[Path, _Name]]:
        """What lies in the directory goes or stays by its own name, unless a pattern has asked for the link."""
        if link in self._followed:
            return
        self._followed.add(link)
        *links, end = way_to(link)
        wanted = [path for path in (*links, end) if self._spelt is not None or not path.is_relative_to(self._root)]
        yield from ((path, name) for path in links if path in wanted)
        if end in wanted and os.path.exists(link) and not _is_the_kernels(end):
            if end in self._root.parents:
                raise JobError(f"cannot ship {link}: it leads to a folder that holds it; list it in {IGNORE_FILE}")
            yield from self._below(end, name) if end != self._root else ()
