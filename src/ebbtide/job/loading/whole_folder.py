"""Chooses the files that go with an MPI program: its whole directory, since a solver that misses its input deck may
silently use a default."""

import os
from collections.abc import Iterator, Sequence
from pathlib import Path

from pathspec import GitIgnoreSpec

from ebbtide.base.cluster_files import ClusterFiles
from ebbtide.base.text import size_text
from ebbtide.job.api import JobError
from ebbtide.job.loading.project import Plan

IGNORE_FILE = ".ebbtideignore"
MOST_BYTES, MOST_FILES = 1 << 30, 20_000  # apart from those that `include` names
# These come before the lines of the ignore file, where `!.git` takes one back.
IGNORED = (".git", ".hg", ".svn", "__pycache__", ".ssh", ".aws", ".gnupg", ".netrc")


def plan_folder(root: Path, include: Sequence[str] = ()) -> Plan:
    """`include` names files, folders or patterns that go whatever the ignore file and the limits say."""
    walk = _Walk(root)
    named = {path for pattern in include for found in walk.matches(pattern) for path in walk.paths(found, every=True)}
    others: dict[Path, int] = {}
    size = 0
    for path in walk.paths(root, every=False):
        if path not in named and path != root:
            others[path] = walk.size(path)
            size += others[path]
            if size > MOST_BYTES or len(others) > MOST_FILES:
                raise _too_much(root, others)
    files = sorted({*named, *others} - walk.links.keys() - {root})
    return Plan(root, root, "", files, size + sum(map(walk.size, named)), walk.links, keeps_times=True)


def _too_much(root: Path, sizes: dict[Path, int]) -> JobError:
    by_count, totals = len(sizes) > MOST_FILES, dict[str, int]()
    for path, size in sizes.items():
        top = path.relative_to(root).parts[0]
        totals[top] = totals.get(top, 0) + (1 if by_count else size)
    limit = f"{MOST_FILES:,} files" if by_count else size_text(MOST_BYTES)
    return JobError(
        f"a program's whole directory goes with it, and {root} holds over {limit}, much of it in "
        f"{max(totals, key=totals.__getitem__)}. List what the program does not need in {IGNORE_FILE}, and name large "
        "inputs with --include"
    )


class _Walk:
    """Lists a directory. A link to another place in it stays a link, and one that leads out of it is followed."""

    def __init__(self, root: Path) -> None:
        self.links: dict[Path, str] = {}
        self._root, self._private = root, ClusterFiles(root)
        listed = root / IGNORE_FILE
        try:
            lines = listed.read_text("utf-8-sig").splitlines() if listed.exists() else []
            self._ignored = GitIgnoreSpec.from_lines([*IGNORED, *lines])
        except ValueError as error:
            raise JobError(f"cannot read {listed}: {error}") from None

    def matches(self, pattern: str) -> list[Path]:
        path = Path(os.path.abspath(self._root / pattern))
        if not path.is_relative_to(self._root):
            raise JobError(f"cannot ship {pattern}: it is outside {self._root}. A link to it from there is followed")
        if path.exists() and path in self._private:
            raise JobError(f"cannot ship {pattern}: it belongs to a cluster, whose files hold its secrets")
        if found := [path] if path.exists() else [*self._root.glob(str(path.relative_to(self._root)))]:
            return found
        raise JobError(f"cannot ship {pattern}: nothing in {self._root} matches it")

    def paths(self, path: Path, every: bool, above: tuple[Path, ...] = ()) -> Iterator[Path]:
        """`above` holds the real paths of the folders that lead here."""
        real, is_folder = Path(os.path.realpath(path)), path.is_dir()
        if path != self._root and not every:
            name = path.relative_to(self._root).as_posix()
            if self._ignored.match_file(name + "/" * is_folder) or (is_folder and (path / "pyvenv.cfg").exists()):
                return
        if path.exists() and path in self._private:
            return
        if path != self._root and path.is_symlink() and real.is_relative_to(self._root):
            self.links[path] = os.path.relpath(real, path.parent)
            yield path
        elif path.is_symlink() and not path.exists():
            self.links[path] = os.readlink(path)
            yield path
        elif is_folder:
            if any(folder.is_relative_to(real) for folder in above):
                raise JobError(f"cannot ship {path}: it leads to a folder that holds it; list it in {IGNORE_FILE}")
            yield path
            for child in path.iterdir():
                yield from self.paths(child, every, (*above, real))
        elif path.is_file():
            yield path
        else:
            raise JobError(f"cannot ship {path}: it is a pipe, a socket or a device; list it in {IGNORE_FILE}")

    def size(self, path: Path) -> int:
        return path.stat().st_size if path not in self.links and path.is_file() else 0
