"""Brings a program's files back, so that the directory in which it was given ends as after `mpiexec`.

One rule protects the user's own work: only the very version that was shipped is ever replaced or removed.
Each name of the job's copy stands for one real path, so no link that was shipped is followed.
"""

import copy
import errno
import filecmp
import os
import secrets
import stat
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from msgspec import structs

from ebbtide.base.userfiles import copy_access, overwrite
from ebbtide.client.own_output import output_files
from ebbtide.directory.shipped import SHIPPED_AT
from ebbtide.job.loading.ignoring import UNLESS_SPELT
from ebbtide.job.loading.shipping import OTHER_NAMES
from ebbtide.job.loading.whole_folder import plan_folder
from ebbtide.rank.intentions import MODULE_MARK
from ebbtide.snapshot.setup import JOB_FOLDER, Withheld
from ebbtide.snapshot.stand_in import MISSED
from ebbtide.store.chunks import CHUNK_BYTES, ChunkReader, in_background
from ebbtide.store.redundancy import DamagedError
from ebbtide.store.trees import ELSEWHERE, TEMPORARY, Entry, SavedTree, versions_by_path

_MOST_MISSED = 20  # that are named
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
        self.above = set(plan.above)
        self.withheld = {path: _version(path) for path in plan.withheld}
        self.outputs = set[Path]()  # what is still to be written there would be lost if they were replaced

    def is_as_shipped(self, path: Path) -> bool:
        is_unchanged = path not in self.outputs and self.versions.get(path) == _version(path)
        return is_unchanged and os.path.realpath(path.parent) == str(path.parent)

    def update(self, reader: ChunkReader, trees: Sequence[SavedTree], job: str, has_completed: bool = True) -> Outcome:
        (known := copy.copy(self)).outputs = output_files()
        if trees and (start := Path(trees[0].start)) != Path(f"_{self.root}") and not start.is_relative_to(SHIPPED_AT):
            known.versions, known.withheld = {}, {}  # the job was given another directory
        return _Update(known, reader, trees, job).run(has_completed) if trees else Outcome()


def name_missed(listed: Sequence[Entry], root: Path, start: str) -> list[str]:
    """Names the user's files that the job has sought in vain. Tools look for `.git` in every folder, so not that."""
    sought = set[str]()
    for note in (os.fsdecode(entry.target) for entry in listed if entry.path.startswith(f"_/{MISSED}".encode())):
        path, is_listing, seen = note.partition("//")
        with suppress(OSError):
            path, is_import, module = path.partition(f"/{MODULE_MARK}")
            names = {f"{module}.py", f"{module}/__init__.py"} if is_import else {""}
            names = {*os.listdir(f"{path}/")}.difference(seen.split("/")) if is_listing else names
            sought.update(os.path.relpath(f"/_{path}/{name}", f"/{start}") for name in names)
    sought -= {os.path.relpath(f"/{os.fsdecode(entry.path)}", f"/{start}") for entry in listed if sought}
    missed = sorted(
        name for name in sought if os.path.lexists(root / name) and UNLESS_SPELT.isdisjoint(Path(name).parts)
    )
    return [
        f"the job looked in vain for {os.fsencode(name).decode(errors='backslashreplace')}, which was not shipped, "
        "so its results may be wrong. Put a link to that in the directory"
        for name in missed[:_MOST_MISSED]
    ]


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
        self._outcome, self._has_failed = Outcome(), False
        self._linked: dict[Path, Entry] = {}  # what has become of each shipped file that has unshipped hard links
        self._staged = set[object]()  # of the files in the ranks' TMPDIR, their origins, and their sizes with times
        self._entries = self._listing(trees)
        self._folders: dict[Path, Path] = {}  # where each of the job's folders has been put
        self._made: set[Path] = set()  # those that were not there before
        self._opened: dict[Path, int] = {}  # read-only folders that have been made writable, and their modes
        self._hard_links: dict[int, Path] = {}  # by the job's inode number
        self._origins = self._find_origins()

    def run(self, has_completed: bool) -> Outcome:
        """Nothing is removed until all is in place that can be, so a return that is cut short loses no moved file."""
        if has_completed:
            self._staged.clear()
        if (paths := sorted(self._entries)) and not self._folder.root.exists():
            self._outcome.failures.append(f"{self._folder.root} has been moved or removed; the files go to that name")
        in_the_way = {path for path in paths if self._changes_kind(path, self._entries[path])}
        later = {path for path in paths if in_the_way and not in_the_way.isdisjoint((path, *path.parents))}
        try:
            with ExitStack() as anchors:
                for path, entry in self._linked.items():
                    with self._noting_failure(path):
                        self._change_in_place(path, entry, anchors)
                self._each(self._put, [path for path in paths if path not in later])
            self._each(self._clear, [path for path in paths[::-1] if path in later or not self._has_failed])
            self._each(self._put, sorted(later))
        finally:
            for folder, mode in self._opened.items():
                with suppress(OSError):  # the job has removed it
                    if _is_folder(folder):
                        folder.chmod(mode)
        self._each(self._finish_folder, sorted(self._folders, reverse=True))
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
                    if name in self._folder.versions:  # as the part of an earlier run is, which the job has not touched
                        name = name.with_stem(f"{name.stem}.{self._job}")
                entries[name] = structs.replace(entry, inode=inodes.setdefault((rank, entry.inode), len(inodes)))
            if name != path:
                self._outcome.remarks.append(
                    f"several ranks wrote {self._shown(path)}, each in its own directory; "
                    f"the other parts are beside it, such as {self._shown(name)}"
                )
        prefix, everything = f"_/{OTHER_NAMES}/".encode(), {tree.rank: tree.entries(self._reader) for tree in trees}
        listed = [one for own in everything.values() for one in own]
        for one in (one for one in listed if one.path.startswith(f"{TEMPORARY}/".encode())):
            self._staged |= {one.origin and self._local(os.fsdecode(one.origin)), (one.size, one.modified_ns)}
        self._outcome.failures += name_missed(listed, self._folder.root, self._start)
        linked = {rank: [one for one in own if one.path.startswith(prefix)] for rank, own in everything.items()}
        for other_name, ((rank, entry), *_) in versions_by_path(linked).items():
            path = self._local(os.fsdecode(other_name.replace(prefix, b"_/", 1)))
            self._linked[path] = structs.replace(entry, inode=inodes.setdefault((rank, entry.inode), len(inodes)))
        return {path: entry for path, entry in entries.items() if path not in self._folder.above}

    def _each(self, step: Callable[[Path, Entry], None], paths: list[Path]) -> None:
        for path in paths:
            with self._noting_failure(path):
                step(path, self._entries[path])

    @contextmanager
    def _noting_failure(self, path: Path) -> Iterator[None]:
        try:
            yield
        except (OSError, DamagedError) as error:
            self._has_failed = True
            cause = error.strerror if isinstance(error, OSError) else error
            self._outcome.failures.append(f"{self._shown(path)} could not be brought back: {cause}")

    def _change_in_place(self, path: Path, entry: Entry, anchors: ExitStack) -> None:
        """Writes to the shipped file itself, so that all its names follow. The job's names for it are linked to it."""
        if not (stat.S_ISREG(entry.mode) and self._folder.is_as_shipped(path)):
            return
        self._open(path.parent)
        was, draft = _version(path), _draft_in(path.parent)
        anchors.callback(draft.unlink, missing_ok=True)
        self._write(draft, entry, path)
        if not _are_alike(draft, path):
            if not os.access(path, os.W_OK):
                path.chmod(stat.S_IMODE(was[0]) | stat.S_IWUSR)
            overwrite(path, draft)
        with suppress(PermissionError):
            path.chmod(stat.S_IMODE(entry.mode))
            _set_time(path, entry)
        self._folder.versions |= {name: _version(path) for name, old in self._folder.versions.items() if old == was}
        draft.unlink(missing_ok=True)
        draft.hardlink_to(path)  # since the job may have replaced that name
        self._hard_links[entry.inode] = draft

    def _find_origins(self) -> dict[Path, Path]:
        """The shipped name of each file and folder that the job has moved.

        A listing lacks it if a rank has moved or was not traced. An unchanged file is then known by its size and time.
        """
        gone = {was[2:]: path for path, was in self._folder.versions.items() if was[2:] and path in self._entries}
        origins = {}
        for path, entry in self._entries.items():
            is_untouched = self._folder.versions.get(path, ())[2:] == (looks := (entry.size, entry.modified_ns))
            old = (
                self._local(os.fsdecode(entry.origin))
                if entry.origin
                else path
                if is_untouched
                else gone.get(looks, path)
            )
            if entry.mode and old != path and old in self._folder.versions:
                origins[path] = old
                while path.name == old.name and path != old and old.parent in self._entries:
                    path, old = path.parent, old.parent
                    origins.setdefault(path, old)
        for path in sorted(self._entries.keys() - origins.keys() - self._folder.versions.keys()):
            if path.parent in origins and (old := origins[path.parent] / path.name) in self._entries:
                origins[path] = old
        return origins

    def _changes_kind(self, path: Path, entry: Entry) -> bool:
        """Whether the job has turned a folder into something else, or the other way round."""
        was = self._folder.versions.get(path)
        return bool(was and entry.mode and stat.S_ISDIR(entry.mode) != stat.S_ISDIR(was[0]))

    def _clear(self, path: Path, entry: Entry) -> None:
        if not os.path.lexists(path) or (entry.mode and not self._changes_kind(path, entry)):
            return
        if not (self._folder.is_as_shipped(path) or path in self._opened):
            if not entry.mode:
                self._outcome.remarks.append(self._kept(path, "the job removed it"))
        elif not (entry.mode or _is_folder(path)) and self._is_staged(path):
            self._outcome.remarks.append(f"kept {self._shown(path)}; the job stopped with it in its TMPDIR")
        elif not _is_folder(path):
            self._open(path.parent)
            path.unlink()
        elif not any(path.iterdir()):
            self._open(path.parent)
            path.rmdir()
        elif not entry.mode:
            self._outcome.remarks.append(f"kept {self._shown(path)}, which holds other files; the job removed it")

    def _is_staged(self, path: Path) -> bool:
        """Whether the job has moved the file to its TMPDIR, and not within the directory."""
        return path in self._staged or (_version(path)[2:] in self._staged and path not in self._origins.values())

    def _open(self, folder: Path) -> None:
        """The job may have made a shipped folder writable for a while, or have written to a file in it."""
        if not os.access(folder, os.W_OK) and self._folder.is_as_shipped(folder):
            with suppress(OSError):
                folder.chmod((mode := stat.S_IMODE(folder.stat().st_mode)) | stat.S_IRWXU)
                self._opened[folder] = mode

    def _put(self, path: Path, entry: Entry) -> None:
        if entry.mode:
            place = self._folders.get(path.parent, path.parent) / path.name
            self._open(place.parent)
            place.parent.mkdir(parents=True, exist_ok=True)
            (self._make_folder if stat.S_ISDIR(entry.mode) else self._place)(path, place, entry)

    def _make_folder(self, path: Path, place: Path, entry: Entry) -> None:
        """The job did not know of a link that was left out, so its files go where `mkdir -p` would have put them."""
        if _is_folder(place) or (place.is_dir() and place not in self._folder.versions):
            self._folders[path] = place
            with suppress(OSError):
                is_unshipped = path not in self._folder.versions and UNLESS_SPELT.isdisjoint(path.parts)
                if is_unshipped and any(path / n not in self._entries for n in os.listdir(place)):
                    self._outcome.remarks.append(f"{self._shown(path)}, which was not shipped, still has older files")
            return
        place = self._beside(place) if os.path.lexists(place) else place
        place.mkdir(stat.S_IMODE(entry.mode) | stat.S_IRWXU)
        if (old := self._origins.get(path)) and _version(old)[:1] == (entry.mode,):
            copy_access(old, place)
            place.chmod(stat.S_IMODE(entry.mode) | stat.S_IRWXU)
        self._made.add(path)
        self._folders[path] = place

    def _finish_folder(self, path: Path, entry: Entry) -> None:
        if path in self._made or self._folder.is_as_shipped(path):
            place = self._folders[path]
            if (mode := entry.mode | (place.stat().st_mode & stat.S_ISGID)) != place.stat().st_mode:
                place.chmod(stat.S_IMODE(mode))
            with suppress(PermissionError):  # only its owner may set a time
                _set_time(place, entry)

    def _place(self, path: Path, place: Path, entry: Entry) -> None:
        """The file appears whole or not at all, and what it replaces is looked at only just before."""
        is_secret = self._folder.withheld.get(place) == _version(place)
        if is_secret and (secret := Withheld.parse(os.fsdecode(entry.target))) and secret.path == str(place):
            place.chmod(secret.mode)
            return _set_time(place, entry)
        is_over_a_file = stat.S_ISREG(entry.mode) and _is_file(place)
        is_closed = is_over_a_file and not os.access(place.parent, os.W_OK)
        draft = _draft_in(Path(tempfile.gettempdir()) if is_closed else place.parent)
        try:
            model = next(filter(_is_file, [self._origins.get(path, place), place]), None)
            has_its_owner = self._write(draft, entry, model)
            if os.path.lexists(place) and (_is_folder(place) or not self._folder.is_as_shipped(place)):
                if _are_alike(draft, place):
                    if path in self._folder.versions:  # as when two runs have each appended the same line
                        self._outcome.remarks.append(self._kept(path, "the job's version is the same"))
                    return
                is_unwritten = place in self._folder.outputs and self._folder.versions.get(place) == _version(place)
                if is_over_a_file and is_unwritten:  # later output follows only if the job has written in place
                    if entry.origin and self._local(os.fsdecode(entry.origin)) == place:
                        return overwrite(place, draft)
                    return os.replace(draft, place)
                if is_secret and not os.path.lexists(old := place.with_name(f".{place.name.lstrip('.')}.{self._job}")):
                    place.rename(old)  # the job may have moved its folder, and has had no copy to keep there
                    self._outcome.remarks.append(f"the job replaced {self._shown(place)}; the old one is {old.name}")
                place, is_over_a_file = self._beside(place) if os.path.lexists(place) else place, False
            if is_over_a_file and (is_closed or not has_its_owner) and os.access(place, os.W_OK):
                overwrite(place, draft)
                with suppress(PermissionError):
                    place.chmod(stat.S_IMODE(entry.mode))
                    _set_time(place, entry)
            else:
                draft.replace(place)
            self._hard_links.setdefault(entry.inode, place)
        finally:
            draft.unlink(missing_ok=True)

    def _write(self, draft: Path, entry: Entry, model: Path | None) -> bool:
        """A regular file is open to those who could use `model`. False if it could not get that owner and group."""
        has_its_owner = True
        if stat.S_ISLNK(entry.mode):
            target = os.fsdecode(entry.target)
            if secret := Withheld.parse(target):
                raise OSError(errno.ENOENT, f"it stands for {secret.path}, which was not shipped")
            is_in_copy = target.startswith(f"{JOB_FOLDER}/")
            draft.symlink_to(self._local(target.removeprefix(f"{JOB_FOLDER}/")) if is_in_copy else target)
        elif stat.S_ISCHR(entry.mode) or stat.S_ISBLK(entry.mode):
            raise OSError(errno.EPERM, "it is a device")
        elif not stat.S_ISREG(entry.mode):
            os.mknod(draft, entry.mode)
        elif not self._link(draft, entry):
            spans = (span for start in range(0, entry.size, CHUNK_BYTES) for span in entry.part(start, CHUNK_BYTES))
            reads, mode = [partial(self._reader.read, span) for span in spans], stat.S_IMODE(entry.mode)
            with open(draft, "xb", opener=partial(os.open, mode=0o600)) as file:
                file.writelines(in_background(reads) if reads[1:] else [read() for read in reads])
                file.flush()
                if model:
                    os.fsync(file.fileno())  # or a power cut could take both versions
                    has_its_owner = copy_access(model, draft)
                    if draft.stat().st_gid != model.stat().st_gid:  # another group gets no more than everybody
                        mode &= ~stat.S_IRWXG | (mode & stat.S_IRWXO) << 3
            draft.chmod(mode)
        _set_time(draft, entry)
        return has_its_owner

    def _link(self, draft: Path, entry: Entry) -> bool:
        with suppress(KeyError, OSError):  # some file systems have no hard links
            draft.hardlink_to(self._hard_links[entry.inode])
        return draft.exists()

    def _beside(self, path: Path) -> Path:
        """Keeps the local file, and returns a free name for the job's.

        A script's next step would take an old file that was not shipped for the job's output, so that is a failure.
        """
        other = path
        while os.path.lexists(other) or other in self._entries:
            other = other.with_name(f"{other.name}.{self._job}")
        told = self._outcome.remarks if path in self._folder.versions else self._outcome.failures
        told.append(self._kept(path, f"the job's version is {self._shown(other)}"))
        return other

    def _kept(self, path: Path, consequence: str) -> str:
        if path not in self._folder.versions:
            why = "was not shipped"
        elif path in self._folder.outputs:
            why = "takes this command's output"
        else:
            why = "holds other files" if self._folder.is_as_shipped(path) else "has changed since it was shipped"
        return f"kept {self._shown(path)}, which {why}; {consequence}"

    def _local(self, path_in_tree: str) -> Path:
        return Path(os.path.normpath(self._folder.root / os.path.relpath(f"/{path_in_tree}", f"/{self._start}")))

    def _shown(self, path: Path) -> str:
        return os.fsencode(os.path.relpath(path, self._folder.root)).decode(errors="backslashreplace")


def _draft_in(folder: Path) -> Path:
    return folder / f".ebbtide-{secrets.token_hex(6)}.partial"


def _is_folder(path: Path) -> bool:
    return os.path.isdir(path) and not os.path.islink(path)


def _is_file(path: Path) -> bool:
    return os.path.isfile(path) and not os.path.islink(path)


def _set_time(path: Path, entry: Entry) -> None:
    if entry.modified_ns or stat.S_ISREG(entry.mode):  # earlier releases kept the times of regular files only
        os.utime(path, ns=(entry.modified_ns, entry.modified_ns), follow_symlinks=False)


def _are_alike(one: Path, other: Path) -> bool:
    if one.is_symlink():
        return other.is_symlink() and one.readlink() == other.readlink()
    return other.exists() and filecmp.cmp(one, other, shallow=False)
