"""A worker's working directory: the files that the job has written there, and those that come and go with blocks.

The blocks of a worker share the directory. A file goes with the last of its users to leave, and is put in place after
that block has been built again, so that the build finds what the first build found. Nothing that the job wrote is ever
overwritten by another worker's version: one of the two is *set aside*, where it is still stored under its name.
"""

import itertools
import os
import shutil
import stat
import time
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from msgspec import structs

from ebbtide.base.other_writers import may_have_writer
from ebbtide.job.api import JobError
from ebbtide.job.engine.core import HeldBlock
from ebbtide.job.ranks import writers
from ebbtide.protocol.files import MOST_UNOWNED, BlockFiles, CarriedFile, LeftBehind, choose_carried, newest_unowned
from ebbtide.runtime.worker import open_files
from ebbtide.runtime.worker.file_copies import FileCopier, FileCopy, Source, checksum_of, version_of
from ebbtide.runtime.worker.file_users import FileUsers, lost
from ebbtide.store.files import StoredFile

ABOVE = "_parent"  # stands for ".." in the name of a file that lies above the working directory
# Within a worker's own folder. The shipped files lie some levels down, so that `../results` is stored too.
WALKED_FOLDER = "work"
CODE_FOLDER = f"{WALKED_FOLDER}/_/_/_/code"

Held = Mapping[int, HeldBlock]
Build = Callable[[int], HeldBlock]


class Files:
    """What a worker's state machine asks of its working directory. This base class stands for none."""

    def copy(self, held: Held, closing: bool = False) -> FileCopy | None:
        """The files as they are now, or None if there never were any. With `closing`, the job will not run again."""
        return None

    def take(self, leaving: Held, staying: Held) -> dict[int, BlockFiles]:
        """Closes the blocks that are leaving, and removes the files that go with them."""
        for one in leaving.values():
            one.rank.close()
        return {}

    def receive(self, files: BlockFiles, built: Mapping[int, HeldBlock | None], build: Build, held: Held) -> Held:
        """Puts the files of arriving blocks in place, and builds each block that is not built. Raises JobError."""
        return {block: one or build(block) for block, one in built.items()}


@dataclass(frozen=True)
class _Found:
    path: str
    mode: int
    size: int
    modified_ns: int
    in_use: bool


class WorkingDirectory(Files):
    """A worker's copy of the shipped files. Create it before the job's code runs, to tell later what that wrote."""

    def __init__(self, scratch: Path, entry: str) -> None:
        self._scratch = scratch.resolve()
        self._root, self._start = self._scratch / WALKED_FOLDER, (self._scratch / CODE_FOLDER / entry).parent
        self._shipped = {path: _identity(status) for path, status in self._walk()}
        self.users = FileUsers(str(self._root))
        self.copier = FileCopier(self._scratch)
        self._left: set[str] = set()  # written by blocks that have left
        self._given: dict[str, tuple[int, int, int]] = {}  # gone with a block but still open, and stored if they change
        self._aside: dict[str, str] = {}  # where each version that is set aside is, and where it was
        self._numbers = itertools.count()
        self._had_files = False

    def copy(self, held: Held, closing: bool = False) -> FileCopy | None:
        began = time.thread_time()
        writers.settle(self._root, closing)
        with self.users.handling_files(opened := self._opened()):
            return self._copy(held, opened, began)

    def _copy(self, held: Held, opened: set[str], began: float) -> FileCopy | None:
        torn = open_files.settle_databases(self._root) if opened else set()
        written = dict(self._written())
        if not (written or self._had_files):
            return None
        self._had_files, blocks = True, self._blocks_by_user(held)
        endings, mapped, sources = open_files.endings(self._root), open_files.mapped(self._root), []
        for path, status in written.items():
            users, ending = self.users.sharers(path), endings.get(path, [])
            its_blocks = sorted(blocks[user] for user in users if user in blocks)
            if not its_blocks and stat.S_ISDIR(status.st_mode):
                continue
            stray = self.users.is_certain(path) and not (its_blocks or path in opened or path in self._left)
            in_use = path in opened or self.users.reopened(path)
            entry = self._entry(path, status, its_blocks if ending is not None else [], in_use, stray)
            entry = structs.replace(
                entry,
                by_build=bool(users) and not self.users.is_written_since_builds(path),
                is_rest=self.users.is_behind(path),
                is_vital=path in mapped or path in torn,
                is_torn=path in torn,
            )
            target = self._target(path) if stat.S_ISLNK(status.st_mode) else b""
            sources.append(Source(path, entry, version_of(status), path in opened, ending or [], target))
        for place, path in self._aside.items():
            sources.append(Source(place, self._entry(path, status := os.stat(place)), version_of(status)))
        looked_s = time.thread_time() - began
        copy = self.copier.copy(sources)
        copy.cpu_s += looked_s
        return copy

    def take(self, leaving: Held, staying: Held) -> dict[int, BlockFiles]:
        with self.users.handling_files(were_open := self._opened()):
            torn = open_files.settle_databases(self._root) if were_open else set()
            vital = open_files.mapped(self._root) | torn
        super().take(leaving, staying)
        writers.settle(self._root, final=False)
        with self.users.handling_files(were_open):
            checksums = {path: "" if path in torn else checksum_of(path) for path in vital if self.users.of(path)}
            return self._take(leaving, staying, were_open, checksums)

    def _take(self, leaving: Held, staying: Held, were_open: set[str], vital: dict[str, str]) -> dict[int, BlockFiles]:
        unfinished, found = open_files.stateful(self._root), {}
        for path, status in self._written():
            in_use = path in were_open or self.users.reopened(path)
            found[path] = _Found(path, status.st_mode, _size(status), status.st_mtime_ns, in_use)
        unowned = [file for path, file in found.items() if stat.S_ISREG(file.mode) and not self.users.of(path)]
        unowned_paths = [file.path for file in newest_unowned(unowned)]
        remaining, taken = self._blocks_by_user({**staying, **leaving}), {}
        for block, one in leaving.items():
            user = self.users.number(one.rank.context)
            remaining.pop(user, None)
            free, kept = list[_Found](), list[_Found]()
            paths = self.users.paths(user)
            needs = {self._relative(path): vital[path] for path in vital.keys() & paths}
            for path in paths:
                sharers = set(self.users.sharers(path))
                self.users.remove(path, user)
                if (file := found.get(path)) is None or user not in sharers:
                    continue
                is_shared = not stat.S_ISDIR(file.mode) and not sharers.isdisjoint(remaining)
                (kept if is_shared or path in unfinished else free).append(file)
            chosen, rest = choose_carried(free)
            carried = [self._pick_up(file, block, remaining) for file in chosen]
            self._left.update(file.path for file in (*kept, *rest))
            behind = dict.fromkeys(unowned_paths, False) | self.users.behind.pop(user, {})
            behind |= {file.path: False for file in kept} | {file.path: True for file in rest}
            own, others = ([self._relative(path) for path in behind if behind[path] is it] for it in (True, False))
            taken[block] = BlockFiles(
                carried, {block: LeftBehind(own, others[-MOST_UNOWNED:], needs)} if behind or needs else {}
            )
        return taken

    def receive(self, files: BlockFiles, built: Mapping[int, HeldBlock | None], build: Build, held: Held) -> Held:
        with self.users.handling_files(self._opened() if files.carried else ()):
            return self._receive(files, built, build, held)

    def _receive(self, files: BlockFiles, built: Mapping[int, HeldBlock | None], build: Build, held: Held) -> Held:
        self._had_files |= bool(files.carried or files.behind)
        blocks = {block: one or _try_build(build, block, bool(files.carried)) for block, one in built.items()}
        placed = self._put_in_place(files.carried, blocks, build, held) if files.carried else []
        arrived = {block: one for block, one in blocks.items() if one}
        descriptors = {descriptor for one in arrived.values() for descriptor in one.rank.descriptors}
        unsure = open_files.write_on_at_end(self._root, descriptors)
        numbers = {block: self.users.number(one.rank.context) for block, one in arrived.items()}
        for file in placed:
            path = self._absolute(file.path)
            self.users.add(path, [numbers[block] for block in file.blocks], 2 * file.in_use, not file.by_build)
            if path in unsure and file.data:
                self._write(self._place_aside(path), file)  # its writer may begin again at the start
        for block, behind in files.behind.items():
            paths = dict.fromkeys(behind.unowned, False) | dict.fromkeys(behind.own, True)
            self.users.leave_behind(numbers[block], {self._absolute(path): own for path, own in paths.items()})
            for relative, wanted in behind.vital.items():
                if not _status(path := self._absolute(relative)) or checksum_of(path) != wanted:
                    raise _lost(path)
        return arrived

    def _put_in_place(
        self, files: list[CarriedFile], blocks: dict[int, HeldBlock | None], build: Build, held: Held
    ) -> list[CarriedFile]:
        """A block is built once more, in `blocks`, if it has failed for want of its files, or must find one of them."""
        writers.settle(self._root, final=False)
        needed, has_failed = open_files.must_be_found(self._root), None in blocks.values()
        first = [file for file in files if has_failed or self._absolute(file.path) in needed]
        users = self._blocks_by_user({block: one for block, one in blocks.items() if one})
        again = {users[user] for file in first for user in self.users.of(self._absolute(file.path)) & users.keys()}
        for block in again:
            if one := blocks[block]:
                one.rank.close()
            blocks[block] = None
        placed = self._place(first, held)
        with ExitStack() as stack:  # the files are held, so that a new one cannot get the same inode
            found = {
                path: os.fstat(stack.enter_context(open(path, "rb")).fileno())
                for path in needed & {self._absolute(file.path) for file in placed}
            }
            try:
                blocks.update({block: one or build(block) for block, one in blocks.items()})
            except JobError:
                if has_failed or not found:
                    raise
                raise _lost(min(found)) from lost(min(found))
            for path, before in found.items():
                if not (status := _status(path)) or not os.path.samestat(status, before):
                    raise _lost(path)
        writers.settle(self._root, final=False)
        needed, done = open_files.must_be_found(self._root), {file.path for file in first}
        for file in placed:  # the build may have written in it what the first build wrote
            if self._absolute(file.path) not in needed:
                self._write(self._absolute(file.path), file)
        return placed + self._place([file for file in files if file.path not in done], held)

    def _pick_up(self, file: _Found, block: int, remaining: Container[int]) -> CarriedFile:
        data, by_build = b"", not self.users.is_written_since_builds(file.path)
        if stat.S_ISLNK(file.mode):
            data = self._target(file.path)
            os.unlink(file.path)
        elif stat.S_ISREG(file.mode):
            os.chmod(file.path, stat.S_IMODE(file.mode) | stat.S_IRUSR)
            data = Path(file.path).read_bytes()
            if may_have_writer(file.path) or any(user in remaining for user in self.users.of(file.path)):
                self._given[file.path] = _identity(os.stat(file.path))
            else:
                os.unlink(file.path)
                self.users.forget(file.path)
            self._left.discard(file.path)
        facts = file.mode, file.modified_ns, file.in_use
        return CarriedFile(self._relative(file.path), *facts, [block], memoryview(data), by_build)

    def _target(self, link: str) -> bytes:
        """Another worker's folder has another path."""
        target = os.readlink(link)
        inside = target.startswith(f"{self._root}/")
        return os.fsencode(os.path.relpath(target, os.path.dirname(link)) if inside else target)

    def _place(self, files: Iterable[CarriedFile], held: Held) -> list[CarriedFile]:
        """Returns those that got their place. A file that the blocks here are using keeps it."""
        placed, here, opened = [], self._blocks_by_user(held), self._opened()
        for file in files:
            path = self._absolute(file.path)
            status = _status(path)
            is_written = status is not None and stat.S_ISREG(status.st_mode) and self._is_written(path, status)
            is_as_built = not (self.users.is_written_since_builds(path) or path in opened or file.by_build)
            if is_written and (is_as_built or self.users.sharers(path).isdisjoint(here)):
                if path in self._left or not self.users.is_certain(path):
                    shutil.copy2(path, self._place_aside(path))
                is_written = False
            with suppress(NotADirectoryError, IsADirectoryError, FileExistsError):  # a file and a folder of one name
                if not is_written:
                    self._write(path, file)
                    self._left.discard(path)
                    self._given.pop(path, None)
                    placed.append(file)
                    continue
            if stat.S_ISREG(file.mode):
                self._write(self._place_aside(path), file)
        return placed

    def _place_aside(self, path: str) -> str:
        place = str(self._scratch / f"aside-{next(self._numbers)}")
        self._aside[place], self._had_files = path, True
        return place

    @staticmethod
    def _write(path: str, file: CarriedFile) -> None:
        """Writes in place, since the build may have opened or mapped the file."""
        os.makedirs(path if stat.S_ISDIR(file.mode) else os.path.dirname(path), exist_ok=True)
        if stat.S_ISDIR(file.mode):
            return
        status = _status(path)
        # Other workers share a shipped file that has several links.
        if status and not (stat.S_ISREG(status.st_mode) and stat.S_ISREG(file.mode) and status.st_nlink == 1):
            os.unlink(path)
        elif status:
            os.chmod(path, stat.S_IMODE(status.st_mode) | stat.S_IWUSR)
        if stat.S_ISLNK(file.mode):
            os.symlink(bytes(file.data), os.fsencode(path))
            return
        with open(os.open(path, os.O_WRONLY | os.O_CREAT), "wb") as destination:
            destination.truncate(destination.write(file.data))
        os.chmod(path, stat.S_IMODE(file.mode))
        os.utime(path, ns=(file.modified_ns, file.modified_ns))

    def _blocks_by_user(self, held: Held) -> dict[int, int]:
        return {self.users.number(one.rank.context): block for block, one in held.items()}

    def _opened(self) -> set[str]:
        return {*writers.open_descriptors(self._root).values(), *open_files.mapped(self._root)}

    def _walk(self) -> Iterator[tuple[str, os.stat_result]]:
        """Each folder, symbolic link and regular file."""
        for folder, subfolders, names in os.walk(self._root):
            subfolders[:] = [name for name in subfolders if name != "__pycache__"]
            for name in (*subfolders, *names):
                status = _status(path := os.path.join(folder, name))
                if status and stat.S_IFMT(status.st_mode) in (stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK):
                    yield path, status

    def _written(self) -> Iterator[tuple[str, os.stat_result]]:
        return ((path, status) for path, status in self._walk() if self._is_written(path, status))

    def _is_written(self, path: str, status: os.stat_result) -> bool:
        return _identity(status) not in (self._shipped.get(path), self._given.get(path))

    def _entry(
        self, path: str, status: os.stat_result, blocks: Iterable[int] = (), in_use: bool = False, stray: bool = False
    ) -> StoredFile:
        relative = self._relative(path)
        parts = (ABOVE.encode() if part == b".." else part for part in relative.split(b"/"))
        name = b"/".join(parts).decode(errors="backslashreplace")
        return StoredFile(name, 0, 0, status.st_mtime_ns, "", [], relative, status.st_mode, [*blocks], in_use, stray)

    def _relative(self, path: str) -> bytes:
        start = f"{self._start}/"
        return os.fsencode(path.removeprefix(start) if path.startswith(start) else os.path.relpath(path, start))

    def _absolute(self, path: bytes) -> str:
        return os.path.normpath(os.path.join(self._start, os.fsdecode(path)))


def _try_build(build: Build, block: int, brings_files: bool) -> HeldBlock | None:
    """None if the build may have failed for want of the block's files."""
    try:
        return build(block)
    except JobError as error:
        if brings_files and isinstance(error.__cause__, OSError):
            return None
        raise


def _lost(path: str) -> JobError:
    error = JobError(str(cause := lost(path)))
    error.__cause__ = cause
    return error


def _status(path: str) -> os.stat_result | None:
    with suppress(OSError):  # it is absent, or has just been deleted
        return os.lstat(path)
    return None


def _size(status: os.stat_result) -> int:
    return status.st_size if stat.S_ISREG(status.st_mode) else 0


def _identity(status: os.stat_result) -> tuple[int, int, int]:
    """Changes when a file is written or replaced, but not when a link to it is made, or a folder gains a file."""
    return (status.st_size, status.st_mtime_ns, status.st_ino) if not stat.S_ISDIR(status.st_mode) else (-1, 0, 0)
