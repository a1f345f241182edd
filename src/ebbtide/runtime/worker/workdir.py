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
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from ebbtide.base.other_writers import may_have_writer
from ebbtide.job.api import JobError
from ebbtide.job.engine.core import HeldBlock
from ebbtide.job.ranks import writers
from ebbtide.protocol.files import MOST_UNOWNED, BlockFiles, CarriedFile, LeftBehind, choose_carried, newest_unowned
from ebbtide.runtime.worker import open_files
from ebbtide.runtime.worker.file_copies import FileCopier, FileCopy, Source, version_of
from ebbtide.runtime.worker.file_users import FileUsers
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
        written = dict(self._written())
        if not (written or self._had_files):
            return None
        self._had_files, blocks = True, self._blocks_by_user(held)
        endings, sources = open_files.endings(self._root), []
        for path, status in written.items():
            users, ending = self.users.of(path), endings.get(path, [])
            its_blocks = sorted(blocks[user] for user in users if user in blocks)
            if not its_blocks and stat.S_ISDIR(status.st_mode):
                continue
            stray = self.users.is_certain(path) and not (its_blocks or path in opened or path in self._left)
            in_use = path in opened or self.users.reopened(path)
            entry = self._entry(path, status, its_blocks if ending is not None else [], in_use, stray)
            sources.append(Source(path, entry, version_of(status), path in opened, ending or []))
        for place, path in self._aside.items():
            sources.append(Source(place, self._entry(path, status := os.stat(place)), version_of(status)))
        looked_s = time.thread_time() - began
        copy = self.copier.copy(sources)
        copy.cpu_s += looked_s
        return copy

    def take(self, leaving: Held, staying: Held) -> dict[int, BlockFiles]:
        were_open = self._opened()
        super().take(leaving, staying)
        writers.settle(self._root, final=False)
        with self.users.handling_files(were_open):
            return self._take(leaving, staying, were_open)

    def _take(self, leaving: Held, staying: Held, were_open: set[str]) -> dict[int, BlockFiles]:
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
            for path in self.users.paths(user):
                self.users.remove(path, user)
                if (file := found.get(path)) is None:
                    continue
                is_shared = stat.S_ISREG(file.mode) and not self.users.of(path).isdisjoint(remaining)
                (kept if is_shared or path in unfinished else free).append(file)
            chosen, rest = choose_carried(free)
            carried = [self._pick_up(file, block) for file in chosen]
            self._left.update(file.path for file in (*kept, *rest))
            behind = dict.fromkeys(unowned_paths, False) | self.users.behind.pop(user, {})
            behind |= {file.path: False for file in kept} | {file.path: True for file in rest}
            own, others = ([self._relative(path) for path in behind if behind[path] is it] for it in (True, False))
            taken[block] = BlockFiles(carried, {block: LeftBehind(own, others[-MOST_UNOWNED:])} if behind else {})
        return taken

    def receive(self, files: BlockFiles, built: Mapping[int, HeldBlock | None], build: Build, held: Held) -> Held:
        with self.users.handling_files(self._opened() if files.carried else ()):
            return self._receive(files, built, build, held)

    def _receive(self, files: BlockFiles, built: Mapping[int, HeldBlock | None], build: Build, held: Held) -> Held:
        self._had_files |= bool(files.carried or files.behind)
        blocks = {block: one or _try_build(build, block, bool(files.carried)) for block, one in built.items()}
        if files.carried:
            writers.settle(self._root, final=False)
            stateful = open_files.stateful(self._root)
            first = [file for file in files.carried if self._absolute(file.path) in stateful or None in blocks.values()]
            # A writer that keeps state must find its file when it opens it, so its block is built once more.
            for block in {block for file in first for block in file.blocks}:
                if one := blocks[block]:
                    one.rank.close()
                blocks[block] = None
            placed = self._place(first, held)
            blocks = {block: one or build(block) for block, one in blocks.items()}
            writers.settle(self._root, final=False)
            stateful = open_files.stateful(self._root)
            again = [file for file in placed if self._absolute(file.path) not in stateful]
            done = {file.path for file in first}
            placed += self._place([file for file in files.carried if file.path not in done], held)
            for file in again:  # the build may have written in it what the first build wrote
                self._write(self._absolute(file.path), file)
        else:
            placed = []
        arrived = {block: one for block, one in blocks.items() if one}
        numbers = {block: self.users.number(one.rank.context) for block, one in arrived.items()}
        for file in placed:
            self.users.add(self._absolute(file.path), [numbers[block] for block in file.blocks], 2 * file.in_use)
        for block, behind in files.behind.items():
            paths = dict.fromkeys(behind.unowned, False) | dict.fromkeys(behind.own, True)
            self.users.leave_behind(numbers[block], {self._absolute(path): own for path, own in paths.items()})
        return arrived

    def _pick_up(self, file: _Found, block: int) -> CarriedFile:
        data = b""
        if stat.S_ISREG(file.mode):
            os.chmod(file.path, stat.S_IMODE(file.mode) | stat.S_IRUSR)
            data = Path(file.path).read_bytes()
            if may_have_writer(file.path):  # whatever holds it may write on
                self._given[file.path] = _identity(os.stat(file.path))
            else:
                os.unlink(file.path)
            self.users.forget(file.path)
            self._left.discard(file.path)
        facts = file.mode, file.modified_ns, file.in_use
        return CarriedFile(self._relative(file.path), *facts, [block], memoryview(data))

    def _place(self, files: Iterable[CarriedFile], held: Held) -> list[CarriedFile]:
        """Returns those that got their place. A file that the blocks here are using keeps it."""
        placed, here = [], self._blocks_by_user(held)
        for file in files:
            path = self._absolute(file.path)
            status = _status(path)
            is_written = status is not None and stat.S_ISREG(status.st_mode) and self._is_written(path, status)
            if is_written and self.users.of(path).isdisjoint(here):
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
        if (status := _status(path)) and stat.S_ISREG(status.st_mode) and status.st_nlink > 1:
            os.unlink(path)  # other workers share this shipped file
        elif status and stat.S_ISREG(status.st_mode):
            os.chmod(path, stat.S_IMODE(status.st_mode) | stat.S_IWUSR)
        with open(os.open(path, os.O_WRONLY | os.O_CREAT), "wb") as destination:
            destination.truncate(destination.write(file.data))
        os.chmod(path, stat.S_IMODE(file.mode))
        os.utime(path, ns=(file.modified_ns, file.modified_ns))

    def _blocks_by_user(self, held: Held) -> dict[int, int]:
        return {self.users.number(one.rank.context): block for block, one in held.items()}

    def _opened(self) -> set[str]:
        return set(writers.open_descriptors(self._root).values())

    def _walk(self) -> Iterator[tuple[str, os.stat_result]]:
        """Each folder and regular file."""
        for folder, subfolders, names in os.walk(self._root):
            subfolders[:] = [name for name in subfolders if name != "__pycache__"]
            for name in (*subfolders, *names):
                status = _status(path := os.path.join(folder, name))
                if status and (stat.S_ISREG(status.st_mode) or stat.S_ISDIR(status.st_mode)):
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


def _status(path: str) -> os.stat_result | None:
    with suppress(OSError):  # it is absent, or has just been deleted
        return os.lstat(path)
    return None


def _size(status: os.stat_result) -> int:
    return status.st_size if stat.S_ISREG(status.st_mode) else 0


def _identity(status: os.stat_result) -> tuple[int, int, int]:
    """Changes when a file is written or replaced, but not when a link to it is made, or a folder gains a file."""
    return (status.st_size, status.st_mtime_ns, status.st_ino) if stat.S_ISREG(status.st_mode) else (-1, 0, 0)
