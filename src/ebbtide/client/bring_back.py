"""Brings a program's files back, so that the directory in which it was given ends as after `mpiexec`.

One rule protects the user's own work: only the very version that was shipped is ever replaced or removed.
"""

import errno
import filecmp
import os
import secrets
import stat
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from msgspec import structs

from ebbtide.job.loading.whole_folder import plan_folder
from ebbtide.snapshot.setup import JOB_FOLDER
from ebbtide.store.chunks import CHUNK_BYTES, ChunkReader, in_background
from ebbtide.store.redundancy import DamagedError
from ebbtide.store.trees import ELSEWHERE, Entry, SavedTree, versions_by_path

_Version = tuple[int, ...]


@dataclass
class Outcome:
    """Where the directory differs from what `mpiexec` would have left, in sentences."""

    remarks: list[str] = field(default_factory=list)  # above all, on local files that were kept
    failures: list[str] = field(default_factory=list)


class ShippedFolder:
    """Notes the version of each file that goes with a program. Make it before submitting the program."""

    def __init__(self, directory: str | Path = ".", include: Sequence[str] = ()) -> None:
        self.root = Path(directory).resolve()
        plan = plan_folder(self.root, include)
        self.versions = {path: _version(path) for path in (*plan.files, *plan.links)}
        self.followed_links = {path for path in plan.files if path.is_symlink()}

    def is_as_shipped(self, path: Path) -> bool:
        return self.versions.get(path) == _version(path)

    def update(self, reader: ChunkReader, trees: Sequence[SavedTree], job: str) -> Outcome:
        return _Update(self, reader, trees, job).run() if trees else Outcome()


def _version(path: Path) -> _Version:
    """Empty if there is no such file. A folder's contents have versions of their own."""
    try:
        found = path.lstat()
    except (FileNotFoundError, NotADirectoryError):
        return ()
    contents = () if stat.S_ISDIR(found.st_mode) else (found.st_size, found.st_mtime_ns)
    return found.st_mode, found.st_ino, *contents


class _Update:
    def __init__(self, folder: ShippedFolder, reader: ChunkReader, trees: Sequence[SavedTree], job: str) -> None:
        self._folder, self._reader, self._start, self._job = folder, reader, trees[0].start, job
        self._outcome = Outcome()
        self._entries = self._listing(trees)
        self._folders: dict[Path, Path] = {}  # where each of the job's folders has been put
        self._made: set[Path] = set()  # those that were not there before
        self._hard_links: dict[int, Path] = {}  # by the job's inode number

    def run(self) -> Outcome:
        paths = sorted(self._entries)
        folders = [path for path in paths if stat.S_ISDIR(self._entries[path].mode)]
        self._each(self._clear, paths[::-1])
        self._each(self._make_folder, folders)
        self._each(self._place, sorted({path for path in paths if self._entries[path].mode} - {*folders}))
        self._each(self._set_mode, folders[::-1])  # last, since a folder may be read-only
        return self._outcome

    def _listing(self, trees: Sequence[SavedTree]) -> dict[Path, Entry]:
        """With no shared file system each rank has had a tree of its own, so one name may have several versions."""
        listings = {tree.rank: tree.results(self._reader) for tree in trees if tree.rank != ELSEWHERE}
        versions = {self._local(os.fsdecode(path)): found for path, found in versions_by_path(listings).items()}
        entries, inodes = dict[Path, Entry](), dict[tuple[int, int], int]()
        for path, (first, *others) in versions.items():
            for rank, entry in first, *(other for other in others if stat.S_ISREG(other[1].mode)):
                name = path
                while name in entries or (name != path and name in versions):
                    name = name.with_stem(f"{name.stem}.rank-{rank}")
                entries[name] = structs.replace(entry, inode=inodes.setdefault((rank, entry.inode), len(inodes)))
            if name != path:
                self._outcome.remarks.append(
                    f"several ranks wrote {self._shown(path)}, each in its own directory; "
                    f"the other parts are beside it, such as {self._shown(name)}"
                )
        return {path: entry for path, entry in entries.items() if not self._folder.root.is_relative_to(path)}

    def _each(self, step: Callable[[Path, Entry], None], paths: list[Path]) -> None:
        for path in paths:
            try:
                step(path, self._entries[path])
            except (OSError, DamagedError) as error:
                cause = error.strerror if isinstance(error, OSError) else error
                self._outcome.failures.append(f"{self._shown(path)} could not be brought back: {cause}")

    def _clear(self, path: Path, entry: Entry) -> None:
        """Removes what the job has removed, or has turned from a folder into a file or the other way round."""
        if not os.path.lexists(path) or (entry.mode and stat.S_ISDIR(entry.mode) == self._is_folder(path)):
            return
        links = self._folder.followed_links.intersection(path.parents) & self._entries.keys()
        if any(not stat.S_ISDIR(self._entries[link].mode) for link in links):
            return  # the job had a folder in place of this link, and `rm -r` of a link spares what it leads to
        if not self._folder.is_as_shipped(path):
            if not entry.mode:
                self._keep(path, "the job removed it")
        elif path.is_symlink() or not path.is_dir():
            path.unlink()
        elif not any(path.iterdir()):
            path.rmdir()
        elif not entry.mode:
            self._outcome.remarks.append(f"kept {self._shown(path)}, which holds other files; the job removed it")

    def _make_folder(self, path: Path, entry: Entry) -> None:
        place = self._place_for(path)
        if os.path.lexists(place) and not place.is_dir():
            place = self._beside(place)
        if not place.is_dir():
            place.mkdir(parents=True)
            self._made.add(path)
        self._folders[path] = place

    def _set_mode(self, path: Path, entry: Entry) -> None:
        if path in self._made or self._folder.is_as_shipped(path):
            self._folders.get(path, path).chmod(stat.S_IMODE(entry.mode))

    def _place(self, path: Path, entry: Entry) -> None:
        """The file appears whole or not at all, and what it replaces is looked at only just before."""
        place = self._place_for(path)
        place.parent.mkdir(parents=True, exist_ok=True)
        draft = place.with_name(f".ebbtide-{secrets.token_hex(6)}.partial")
        try:
            self._write(draft, entry, replaces=os.path.lexists(place))
            if os.path.lexists(place) and not self._may_replace(place):
                if _are_alike(draft, place):
                    return
                place = self._beside(place)
            draft.replace(place)
            self._hard_links.setdefault(entry.inode, place)
        finally:
            draft.unlink(missing_ok=True)

    def _write(self, draft: Path, entry: Entry, replaces: bool) -> None:
        if stat.S_ISLNK(entry.mode):
            target = os.fsdecode(entry.target)
            is_in_copy = target.startswith(f"{JOB_FOLDER}/")
            return draft.symlink_to(self._local(target.removeprefix(f"{JOB_FOLDER}/")) if is_in_copy else target)
        if stat.S_ISCHR(entry.mode) or stat.S_ISBLK(entry.mode):
            raise OSError(errno.EPERM, "it is a device")
        if not stat.S_ISREG(entry.mode):
            return os.mknod(draft, entry.mode)
        if entry.inode in self._hard_links:
            with suppress(OSError):  # some file systems have no hard links
                return draft.hardlink_to(self._hard_links[entry.inode])
        spans = (span for start in range(0, entry.size, CHUNK_BYTES) for span in entry.part(start, CHUNK_BYTES))
        reads = [partial(self._reader.read, span) for span in spans]
        with open(draft, "xb") as file:
            os.fchmod(file.fileno(), stat.S_IMODE(entry.mode))
            file.writelines(in_background(reads) if reads[1:] else [read() for read in reads])
            if replaces:  # or a power cut could take both versions
                file.flush()
                os.fsync(file.fileno())
        return os.utime(draft, ns=(entry.modified_ns, entry.modified_ns))

    def _may_replace(self, path: Path) -> bool:
        """The job had a file in place of a followed link, so nothing tells if it wrote through it or replaced it."""
        return self._folder.is_as_shipped(path) and not (self._is_folder(path) or path in self._folder.followed_links)

    def _is_folder(self, path: Path) -> bool:
        """As the job saw it."""
        return path.is_dir() and (not path.is_symlink() or path in self._folder.followed_links)

    def _place_for(self, path: Path) -> Path:
        return self._folders.get(path.parent, path.parent) / path.name

    def _beside(self, path: Path) -> Path:
        """Keeps the local file, and returns a free name for the job's."""
        other = path
        while os.path.lexists(other) or other in self._entries:
            other = other.with_name(f"{other.name}.{self._job}")
        self._keep(path, f"the job's version is {self._shown(other)}")
        return other

    def _keep(self, path: Path, consequence: str) -> None:
        if path not in self._folder.versions:
            why = "was not shipped"
        elif not self._folder.is_as_shipped(path):
            why = "has changed since it was shipped"
        else:
            why = "is a link out of the directory" if path.is_symlink() else "holds other files"
        self._outcome.remarks.append(f"kept {self._shown(path)}, which {why}; {consequence}")

    def _local(self, path_in_tree: str) -> Path:
        return Path(os.path.normpath(self._folder.root / os.path.relpath(f"/{path_in_tree}", f"/{self._start}")))

    def _shown(self, path: Path) -> str:
        return os.fsencode(os.path.relpath(path, self._folder.root)).decode(errors="backslashreplace")


def _are_alike(one: Path, other: Path) -> bool:
    if one.is_symlink():
        return other.is_symlink() and one.readlink() == other.readlink()
    return other.exists() and filecmp.cmp(one, other, shallow=False)
