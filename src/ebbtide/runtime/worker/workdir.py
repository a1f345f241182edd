"""A worker's working directory: the files that the job has written there, and those that come and go with blocks.

The blocks of a worker share the directory. A block takes all its files along, and they are put in place after it has
been built again, so that the build finds what the first build found. Of a file that blocks which stay use too, it takes
a copy, unless they append to it. Nothing that the job wrote is ever overwritten by another worker's version: one of the
two is *set aside*, where it is still stored under its name. A block that lacks its version [misses](missed_files) it.
"""

import itertools
import os
import shutil
import stat
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from pathlib import Path

from msgspec import structs

from ebbtide.base.diskspace import lacks_room
from ebbtide.base.other_writers import may_have_writer
from ebbtide.job.api import JobError
from ebbtide.job.engine.core import HeldBlock
from ebbtide.job.ranks import (
    absences,
    dropped_records,
    emptied_files,
    remade,
    removals,
    reopening,
    rewriting,
    room,
    sqlite_locks,
    writers,
)
from ebbtide.job.ranks.background import is_building
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.losses import LostError
from ebbtide.job.ranks.sources import uses_positions
from ebbtide.job.spec import ORIGIN_TERM
from ebbtide.protocol.files import CarriedFile, Share, folders_by_name
from ebbtide.runtime.worker import missed_files, open_files, timed_names
from ebbtide.runtime.worker.appenders import Appenders
from ebbtide.runtime.worker.built_files import BuiltFiles
from ebbtide.runtime.worker.carried_files import Packer, Unpacker, remove
from ebbtide.runtime.worker.file_copies import FileCopier, FileCopy, Source, checksum_of, older_checksum_of, version_of
from ebbtide.runtime.worker.file_users import FileUsers
from ebbtide.runtime.worker.inherited_files import Descent, InheritedFiles, is_inherited
from ebbtide.runtime.worker.map_stamps import MapStamps
from ebbtide.store.files import ABOVE, AS_SET_UP, EMPTIED, FROM_SETUP, StoredFile, Writing

# Within a worker's own folder. The shipped files lie some levels down, so that `../results` is stored too.
WALKED_FOLDER = "work"
CODE_FOLDER = f"{WALKED_FOLDER}/_/_/_/code"
_FILLING_SHARE = 0.25  # a job that has this much of a full disk may fill any other too
_LOOKING_SHARE = 0.01  # of a worker's time, at most, goes to the files that builds have written elsewhere

Held = Mapping[int, HeldBlock]
Build = Callable[[int], HeldBlock]
Variables = Mapping[int, memoryview | None]  # as they were saved, by block
Identity = tuple[int, ...]


class Files:
    """What a worker's state machine asks of its working directory. This base class stands for none."""

    def copy(self, held: Held, closing: bool = False) -> FileCopy | None:
        """The files as they are now, or None if there never were any. With `closing`, the job will not run again."""
        return None

    def take(self, leaving: Held, staying: Held) -> dict[int, list[CarriedFile]]:
        """Closes the blocks that are leaving, and removes the files that go with them."""
        for one in leaving.values():
            one.rank.close()
        return {}

    def receive(
        self,
        files: list[CarriedFile],
        built: Mapping[int, HeldBlock | None],
        build: Build,
        held: Held,
        saved: Variables,
    ) -> Held:
        """Puts the files of arriving blocks in place, and builds each block that is not built. Raises JobError."""
        return {block: one or build(block) for block, one in built.items()}

    def note_inherited(self, block: int, state: memoryview, variables: memoryview | None) -> None:
        """The block is about to arrive from another job, which has saved these."""

    def loss_behind(self, error: JobError) -> str | None:
        """As `loss`, once a hook has failed. h5py calls an object that its file lacks an invalid identifier."""
        if reopening.lacking_objects and "identifier" in str(error):
            return missed_files.explain(min(reopening.lacking_objects))
        return self.loss()

    def blame_disk(self) -> None:
        """Raises OSError, which counts against the machine, if others have filled its disk, and a flush has failed."""

    def note_set_up(self) -> None:
        """The blocks have all run `setup`."""

    def note_move(self) -> None:
        """Some of the job's blocks move at this boundary, so other workers may have built any of them."""

    def loss(self) -> str | None:
        """Why the blocks cannot go on, if one has read a file that is not as it had left it."""
        return None


class WorkingDirectory(Files):
    """A worker's copy of the shipped files. Create it before the job's code runs, to tell later what that wrote."""

    def __init__(self, scratch: Path, entry: str, descent: Descent) -> None:
        self._scratch = scratch.resolve()
        self._root, self._start = self._scratch / WALKED_FOLDER, (self._scratch / CODE_FOLDER / entry).parent
        self._shipped = {path: _identity(status) for path, status in self._walk()}
        self._maps = MapStamps(self._scratch)
        self.users = FileUsers(str(self._root), self._maps)
        self.copier = FileCopier(self._scratch)
        self._unpacker = Unpacker(self._scratch)
        self._as_built = open_files.AsBuilt(self._root)
        self.users.held_since_build = self._as_built
        self._built = BuiltFiles(self._is_as_built, descent.job)
        self.users.before_writing = self._before_writing
        self._others_folders = defaultdict[int, dict[str, StoredFile]](dict)  # by each block that has not used them
        self._descent = descent
        self._inherited = InheritedFiles(self._scratch, self._built, descent)
        self._inherited_values: dict[int, timed_names.Saved] = {}
        self._left: set[str] = set()  # written by blocks that have left
        self._given: dict[str, Identity] = {}  # gone with a block but still open, and stored if they change
        self._aside: dict[str, StoredFile] = {}  # by where each version that is set aside is
        self._copied: defaultdict[str, set[str]] = defaultdict(set)  # the checksums that a file had when it was copied
        self._copied_ns: dict[str, int] = {}  # and the latest of its times
        self._replaced_ns: dict[str, int] = {}  # when a hook last began each file anew, or gave another its name
        self._as_set_up: dict[str, Identity] = {}  # the closed files that `setup` has written whole, as it left them
        self._appenders = Appenders()
        self._had_contents: set[str] = set()  # when a hook opened them to write
        self._behind: defaultdict[int, dict[str, Identity]] = defaultdict(dict)  # by block: its own, and still here
        self._renamed: dict[str, int | None] = {}  # the inodes of arriving builds' open files, by their new names
        self._first_names: dict[int, bytes] = {}  # by inode, of the files that had several when last listed
        self._stamps: dict[str, CarriedFile] = {}  # by name, those of the maps that are arriving
        self._modes: dict[str, tuple[int, int]] = {}  # of folders, each with its `mode_ns`
        self._usual_mode = status.st_mode if (status := _status(str(self._root))) else 0
        self._numbers = itertools.count()
        self._had_files = False
        self._emptied: str | None = None
        self._look_at = 0.0

    def watch(self, shipped: Path) -> None:
        """Begins to watch this process, for good. `shipped` is the machine's copy of the job's files."""
        absences.top = str(self._root)
        absences.note_shipped(str(shipped), str(self._scratch / CODE_FOLDER))
        self.users.watch()
        dropped_records.watch(str(self._root))
        writers.around_build, writers.after_build = self._building, self._note_built
        writers.have_others_filled_disk = self._have_others_filled_disk

    def locks_kept(self) -> AbstractContextManager[None]:
        """Surrounds any reading of the job's files."""
        return sqlite_locks.kept(self._root)

    def _before_writing(self, path: str, user: int, flags: int) -> None:
        unused, folder = self._others_folders[process.current.index], os.path.dirname(path)
        unused.pop(path, None)
        if unused.pop(folder, None) and not os.path.lexists(folder):
            with writers.own_work(), suppress(OSError):  # a file has the name of a folder above it
                os.makedirs(folder)
        if flags & os.O_APPEND:
            (self._appenders.note_start if is_building() else self._appenders.add)(path, user)
        if not is_building():
            self._as_set_up.pop(path, None)
            if flags & os.O_TRUNC:
                self._replaced_ns[path] = time.time_ns()
            if path not in self._had_contents and (status := _status(path)) and status.st_size:
                self._had_contents.add(path)
        elif flags & os.O_TRUNC and self._is_given(path) and path not in self._opened():
            self.users.forget_writing(path)
        self._built.note_writing(path, user, flags)

    def _is_given(self, path: str) -> bool:
        """Whether it is still as its block has left it, and has no other name."""
        status = _status(path) if path in self._given else None
        return status is not None and status.st_nlink == 1 and _identity(status) == self._given[path]

    def _is_as_built(self, path: str) -> bool:
        """Stores through an earlier build's map leave no trace."""
        has_changed = any(self._as_built.has_changed(one, False) for one in (path, f"{path}-wal"))
        return self.users.writing(path) == "built" and not has_changed and path not in self._maps

    def _note_built(self, block: int, again: bool) -> None:
        with writers.own_work(), sqlite_locks.logs_kept():
            used = self.users.used_by(user := self.users.number(process.current))
            written = {path: status for path in used if (status := _status(path)) and self._is_written(path, status)}
            self._built.note_built(user, block, again, written, [path for path in used if path not in written])

    @contextmanager
    def _building(self) -> Iterator[None]:
        with self.users.building(), self._as_built.building():
            yield
        if mapped := open_files.mapped(self._root):
            with writers.own_work():
                self._maps.note_built(mapped)

    def blame_disk(self) -> None:
        for error, by_others in writers.failures:
            if by_others:
                raise error

    def _have_others_filled_disk(self) -> bool:
        if not lacks_room(self._scratch):
            return False
        statuses = map(_status, removals.under(str(self._scratch.parent)))  # of all the job's tasks here
        own = sum(one.st_blocks * 512 for one in statuses if one)
        return own < _FILLING_SHARE * shutil.disk_usage(self._scratch).used

    def note_set_up(self) -> None:
        with writers.own_work():
            self._maps.note_set_up()
            paths = self.users.written_whole()
            for path in paths and paths - self._opened():
                if (status := _status(path)) and stat.S_ISREG(status.st_mode):
                    self._as_set_up[path] = _identity(status)
                    self._copied[path].add(FROM_SETUP)  # other workers may have written the same name
                    absences.expected.add(path)
                    self.users.share_with_finders(path)

    def note_move(self) -> None:
        self._look_elsewhere()
        emptied_files.look()
        self._emptied = emptied_files.loss_at_move()

    def loss(self) -> str | None:
        if time.monotonic() >= self._look_at:
            self._look_elsewhere()
        emptied_files.look()
        return self._emptied or self.users.loss()

    def _look_elsewhere(self) -> None:
        began = time.monotonic()
        emptied_files.search()
        for built in remade.followed():
            built.sweep()
        self._look_at = began + (time.monotonic() - began) / _LOOKING_SHARE

    def copy(self, held: Held, closing: bool = False) -> FileCopy | None:
        began = time.thread_time()
        writers.settle(self._root, closing)
        dropped_records.settle()
        writers.refuse_failed_flush()
        with self.locks_kept(), self.users.handling_files(opened := self._opened()):
            return self._copy(held, opened, began)

    def _copy(self, held: Held, opened: set[str], began: float) -> FileCopy | None:
        torn = self._torn() if opened else set()
        written = dict(self._written())
        self._replaced_ns = {path: ns for path, ns in self._replaced_ns.items() if path in written}
        self._had_contents.intersection_update(written)
        gone = self._removals(self._blocks_by_user(held))
        if not (written or gone or self._had_files):
            return None
        self._had_files, survey, sources = True, self._survey(written, held, torn), list[Source]()
        endings = open_files.endings(self._root)
        for path, status in written.items():
            entry, ending = self._describe(path, status, survey), endings.get(path, [])
            if not entry.blocks and stat.S_ISDIR(status.st_mode):
                continue
            if ending is None:  # no writer could go on with the copy
                entry = structs.replace(entry, is_unfinished=True)
            entry, stamps = self._with_stamps(path, entry)
            sources += (Source(place, one, version_of(os.stat(place)), one.is_vital) for place, one in stamps)
            target = self._target(path) if stat.S_ISLNK(status.st_mode) else b""
            sources.append(Source(path, entry, version_of(status), path in opened, ending or [], target))
        sources += (Source(place, entry, version_of(os.stat(place))) for place, entry in self._aside.items())
        sources += (Source(path, entry, (0, 0, 0, 0)) for path, entry in gone.items())
        looked_s = time.thread_time() - began
        copy = self.copier.copy(sources)
        copy.cpu_s += looked_s
        return copy

    def _with_stamps(
        self, path: str, entry: StoredFile, share: Share = "own"
    ) -> tuple[StoredFile, list[tuple[str, StoredFile]]]:
        """If the file is a map that has stamps: its entry with their name, and where they are with their own entry."""
        may_be_map = stat.S_ISREG(entry.mode) and not entry.is_torn and share != "name" and entry.writing != "appended"
        if not may_be_map or not (stamped := self._maps.refresh(path, len(entry.blocks) > 1, share == "copy")):
            return entry, []
        entry = structs.replace(
            entry, stamps=stamped.name, has_base=not stamped.has_stamps, is_map_as_built=self._maps.is_as_built(path)
        )
        return entry, [
            (stamped.stored, structs.replace(entry, is_stamps=True, origins=sorted(stamped.origins), supersedes=[]))
        ]

    def _torn(self) -> set[str]:
        """The open files that no other process could go on with."""
        return open_files.settle_databases(self._root) | open_files.held_by_compiled_hooks(self._root, self._as_built)

    def _survey(self, written: Mapping[str, os.stat_result], held: Held, torn: set[str]) -> open_files.Survey:
        """Also gives all blocks the files whose users cannot be told."""
        blocks = self._blocks_by_user(held)
        descriptors = {block: one.rank.descriptors for block, one in held.items()}
        survey = open_files.Survey(self._root, blocks, descriptors, torn)
        for path, status in written.items():
            if path in survey.opened and path in writers.opened_for_all:
                self.users.share(path, blocks)
            elif not (stat.S_ISDIR(status.st_mode) or self.users.of(path) or path in self._left):
                self.users.ask_kernel()
                self.users.share(path, blocks, is_written=True)
            elif len(users := self.users.sharers(path) & blocks.keys()) > 1 and self._may_go_whole(path, survey, held):
                only = self._appenders.only_one(path, {user: descriptors[blocks[user]] for user in users})
                if only is not None and not self.users.missed.has(path, only) and open_files.is_plain(path, status):
                    survey.appenders[path] = blocks[only]
        return survey

    def _may_go_whole(self, path: str, survey: open_files.Survey, held: Held) -> bool:
        """Whether it is a log whose length may matter to the job, and to which no program may be adding."""
        is_log = self._writing(path, survey) == "appended" and path not in survey.torn
        return is_log and not self.users.may_have_programs and _uses_positions(held)

    def _describe(self, path: str, status: os.stat_result, survey: open_files.Survey) -> StoredFile:
        users, missing = self.users.sharers(path), self.users.missed.users.get(path, ())
        blocks = sorted(survey.blocks[user] for user in users if user in survey.blocks)
        is_open = path in survey.opened and path not in survey.mapped  # a map outlasts a build that is discarded
        by_build, writing = bool(users) and self.users.writing(path) == "built", self._writing(path, survey)
        is_emptied = not status.st_size and path in self._had_contents and writing in ("whole", "in_place")
        return structs.replace(
            entry := self._entry(path, status),
            blocks=sorted(blocks, key=lambda block: block != survey.appenders.get(path)),
            built=b"" if writing == "built" else self._built.encode(path, self.users.may_be_read(path)),
            stray=(self.users.is_certain(path) or by_build) and not (blocks or is_open or path in self._left),
            by_build=by_build,
            writing=writing,
            is_redrawn=path in absences.redrawn and by_build and writing == "built",
            mode_ns=self._mode_ns(path, status) if stat.S_ISDIR(status.st_mode) else self._replaced_ns.get(path, 0),
            is_vital=path in survey.mapped or path in survey.torn,
            is_torn=path in survey.torn,
            by_once=path in rewriting.left_open_by_once or (path in survey.opened and path in writers.opened_for_all),
            missed_by=sorted(survey.blocks[user] for user in missing if user in survey.blocks),
            supersedes=sorted({*entry.supersedes, *self._copied.get(path, ()), *[EMPTIED] * is_emptied}),
            positions=survey.positions.get(path, {}),
            linked_to=self._first_names.get(status.st_ino, b""),
        )

    def _mode_ns(self, folder: str, status: os.stat_result) -> int:
        """When its mode was changed, on this worker or another, or 0 if it has the usual one."""
        usual = self._shipped.get(folder, (self._usual_mode,))[0]
        if (known := self._modes.get(folder, (usual, 0)))[0] != status.st_mode:
            known = self._modes[folder] = status.st_mode, max(status.st_ctime_ns, known[1] + 1)
        return known[1]

    def _writing(self, path: str, survey: open_files.Survey) -> Writing:
        seen = self.users.writing(path)
        if path in survey.mapped or (seen == "built" and self._maps.has_changed_since_build(path)):
            return "in_place"
        if seen == "built" and not self._as_built.has_changed(path, path in survey.opened):
            return "built"
        if path in survey.opened and path not in survey.appended and seen != "appended":
            return "in_place"
        return "appended" if path in survey.opened or seen == "built" else seen

    def take(self, leaving: Held, staying: Held) -> dict[int, list[CarriedFile]]:
        if self._opened():
            writers.settle(self._root, final=False)
        with self.locks_kept(), self.users.handling_files(were_open := self._opened()):
            torn = self._torn() if were_open else set()
            survey = self._survey(dict(self._written()), {**staying, **leaving}, torn)
            entries = {path: self._describe(path, status, survey) for path, status in self._written()}
            for path, entry in entries.items():
                if entry.is_vital:
                    entries[path] = structs.replace(entry, checksum=checksum_of(path))
            gone = self._removals(survey.blocks)
            folders = [entry for entry in entries.values() if entry.blocks and stat.S_ISDIR(entry.mode)]
        super().take(leaving, staying)
        writers.settle(self._root, final=False)
        dropped_records.settle()
        writers.refuse_failed_flush()
        with self.locks_kept(), self.users.handling_files(were_open):
            by_block = defaultdict[int, list[tuple[str, StoredFile]]](list)
            for path, status in self._written():  # closing may have changed them, and made others
                entry = entries.get(path) or self._describe(path, status, survey)
                for block in entry.blocks:
                    by_block[block].append((path, structs.replace(entry, modified_ns=status.st_mtime_ns)))
            taken = self._take(by_block, leaving, survey)
        for block, files in taken.items():
            files += folders_by_name([*folders, *self._others_folders.pop(block, {}).values()], [block])
        for entry in gone.values():
            for block in leaving.keys() & entry.blocks:
                taken[block].append(CarriedFile(entry).for_blocks([block]))
        absences.excused |= absences.absent() - {path for path, one in gone.items() if staying.keys() & one.blocks}
        return taken

    def _take(
        self, by_block: Mapping[int, list[tuple[str, StoredFile]]], leaving: Held, survey: open_files.Survey
    ) -> dict[int, list[CarriedFile]]:
        unfinished, packer, taken = open_files.must_be_found(self._root), Packer(self._scratch), {}
        remaining, handed_over = dict(survey.blocks), set[str]()
        for block, one in leaving.items():
            remaining.pop(user := self.users.number(one.rank.context), None)
            self.users.remove(user)
            self._appenders.remove(user)
            staying, taken[block] = set(remaining.values()), list[CarriedFile]()
            for path, entry in by_block.get(block, ()):
                share: Share = "own" if staying.isdisjoint(entry.blocks) else "copy"
                if stat.S_ISREG(entry.mode) and (share == "copy" or path in unfinished):
                    self._left.add(path)
                    if entry.writing == "built":
                        continue
                    share = "name" if entry.writing == "appended" or path in unfinished else "copy"
                if share == "name" and survey.appenders.get(path) == block:
                    handed_over.add(path)
                    taken[block].append(self._hand_over(path, CarriedFile(entry).for_blocks([block]), packer))
                    continue
                share = "name" if path in handed_over else share
                entry, stamps = self._with_stamps(path, entry, share)
                taken[block] += (packer.take(CarriedFile(one), place, remove=False) for place, one in stamps)
                self._maps.note_sent(path)
                file = CarriedFile(entry, share).for_blocks([block])
                taken[block].append(
                    self._pick_up(path, file, packer, not remaining.keys().isdisjoint(self.users.of(path)))
                )
                if share == "own" and (status := _status(path)):
                    self._behind[block][path] = _identity(status)
                    if remaining.keys().isdisjoint(self.users.of(path)):
                        absences.left_behind.setdefault(block, {})[path] = removals.version_of(path)
        return taken

    def _hand_over(self, path: str, file: CarriedFile, packer: Packer) -> CarriedFile:
        """A log goes with the one block that writes it. Its other users keep an empty file, which they miss."""
        file = packer.take(file, path, remove=False)
        os.truncate(path, 0)
        self._had_contents.discard(path)
        self._built.records.pop(path, None)
        self.users.miss(path, self.users.of(path))
        return file

    def _pick_up(self, path: str, file: CarriedFile, packer: Packer, is_used: bool) -> CarriedFile:
        entry = file.entry
        if stat.S_ISLNK(entry.mode):
            file = structs.replace(file, data=self._target(path))
            if file.share == "own":
                os.unlink(path)
        elif stat.S_ISREG(entry.mode) and file.share == "copy":
            entry = structs.replace(
                entry, checksum=(now := checksum_of(path)), supersedes=sorted({now, *entry.supersedes})
            )
            self._note_copied(path, entry)
            file = packer.take(structs.replace(file, entry=entry), path, remove=False)
        elif stat.S_ISREG(entry.mode) and file.share == "own":
            self._left.discard(path)
            self._copied.pop(path, None)
            self._had_contents.discard(path)
            has_writer = may_have_writer(path) and path not in writers.only_abandoned(self._root)
            file = packer.take(file, path, remove=not (is_used or has_writer))
            if status := _status(path):
                self._given[path] = _identity(status)
                self._maps.note_left_behind(path)
            else:
                self.users.forget(path)
                self._maps.note_gone(path)
        return file

    def _target(self, link: str) -> bytes:
        """Another worker's folder has another path."""
        target = os.readlink(link)
        inside = target.startswith(f"{self._root}/")
        return os.fsencode(os.path.relpath(target, os.path.dirname(link)) if inside else target)

    def receive(
        self,
        files: list[CarriedFile],
        built: Mapping[int, HeldBlock | None],
        build: Build,
        held: Held,
        saved: Variables,
    ) -> Held:
        def is_own(path: str) -> bool:
            is_used = path in self._left or not self.users.sharers(path).isdisjoint(self._blocks_by_user(held))
            return not (is_used and os.path.isfile(path) and self._is_written(path, os.lstat(path)))

        def followed(block: int, one: HeldBlock | None = None) -> HeldBlock:
            one = one or room.patiently(build, block)
            if variables := saved.get(block):
                before = {path: _inode(path) for path in paths[block]}
                one.rank.follow_files(variables, is_own)
                self._renamed |= {path: now for path in before if (now := _inode(path)) != before[path]}
            return one

        self._renamed, paths = {}, defaultdict[int, list[str]](list)
        for file in files:
            for block in file.entry.blocks:
                paths[block].append(self._path(file))
        for file in (file for file in files if file.is_folders_name):
            for block in file.entry.missed_by:
                self._others_folders[block][self._path(file)] = file.entry
        files = [file for file in files if not file.is_folders_name]
        reopening.growths.clear()
        reopening.new_paths.clear()
        self._remove_left_behind(built, {self._path(file) for file in files if not file.entry.is_removal}, held)
        if not files:
            return super().receive(files, built, lambda block: room.patiently(build, block), held, saved)
        arriving = {descriptor for one in built.values() if one for descriptor in one.rank.descriptors}
        with sqlite_locks.logs_kept(but=arriving), self.users.handling_files(self._opened()):
            built = {block: one and followed(block, one) for block, one in built.items()}
            return self._receive(files, built, followed, held)

    def _remove_left_behind(self, returning: Iterable[int], brought: set[str], held: Held) -> None:
        """A block that comes back may have removed what it had left here."""
        here = self._blocks_by_user(held)
        for block in returning:
            absences.left_behind.pop(block, None)
            for path, identity in sorted(self._behind.pop(block, {}).items(), reverse=True):
                is_as_left = (status := _status(path)) and (
                    _identity(status) == identity or stat.S_ISDIR(status.st_mode)
                )
                if path not in brought and is_as_left and self.users.sharers(path).isdisjoint(here):
                    remove(path)

    def _apply_removals(self, gone: list[CarriedFile], held: Held, arriving: Held) -> None:
        """What the blocks here have written or hold open stays, and so does what departed blocks have left."""
        here, opened = self._blocks_by_user(held), writers.in_use() if gone else set()
        bringers = self._blocks_by_user(arriving)
        for file in sorted(gone, key=self._path, reverse=True):
            absences.expected.add(path := self._path(file))
            absences.excused.discard(path)
            absences.once_absent.add(path)
            if removals.name_of(path) != path or not (status := _status(path)):
                continue
            if path in opened and (self.users.of(path) - bringers.keys() or reopening.is_databases_log(path)):
                continue
            is_used = not self.users.sharers(path).isdisjoint(here)
            if (is_used or path in self._left) and self._is_written(path, status):
                is_as_built = self.users.writing(path) == "built" and not self._as_built.has_changed(path, False)
                entry = structs.replace(self._entry(path, status), checksum=_checksum(path) or "")
                if not (is_as_built or file.entry.removes(entry)):
                    continue
            remove(path)

    def _removals(self, blocks: Mapping[int, int]) -> dict[str, StoredFile]:
        """An entry for each path that hooks have removed, and that would otherwise come back. `blocks` is by user."""
        found = {}
        for path in sorted(absences.removed()):
            self._note_removed(path)
            self.users.share(path, (), is_written=True)
            removers = self.users.removers.get(path, set()) & blocks.keys()
            users = self.users.of(path) | removers if removers else blocks
            entry = self._named(path, 0, self._copied_ns.get(path, 0))
            its, copies = sorted(blocks[one] for one in users if one in blocks), sorted(self._copied.get(path, ()))
            found[path] = structs.replace(entry, blocks=its, by_build=True, supersedes=copies)
        return {path: entry for path, entry in found.items() if entry.blocks}

    def _note_removed(self, path: str) -> None:
        """The next file of this name is newer than the removal, even if a rename brings an old one back."""
        self._replaced_ns[path] = self._copied_ns.get(path, 0) + 1
        self._as_set_up.pop(path, None)

    def _note_copied(self, path: str, entry: StoredFile) -> None:
        self._copied[path].update({*entry.supersedes} - {EMPTIED, AS_SET_UP})
        self._copied_ns[path] = max(entry.written_ns, self._copied_ns.get(path, 0))
        absences.expected.add(path)

    def _link(self, placed: list[CarriedFile]) -> None:
        """Makes one file again of those that were hard links to one."""
        groups = defaultdict[bytes, list[str]](list)
        for file in placed:
            if file.entry.linked_to:
                groups[file.entry.linked_to].append(self._path(file))
        opened = writers.in_use() if groups else set()
        for paths in groups.values():
            first, *others = sorted(paths, key=lambda path: path not in opened)
            for path in others:
                if not os.path.samestat(os.lstat(first), os.lstat(path)) and _contents(first) == _contents(path):
                    os.unlink(path)
                    os.link(first, path, follow_symlinks=False)

    def _receive(
        self, files: list[CarriedFile], built: Mapping[int, HeldBlock | None], build: Build, held: Held
    ) -> Held:
        """Of several versions of one path, the first has the best claim to its place."""
        self._had_files, self._stamps = True, {file.entry.stamps: file for file in files if file.entry.is_stamps}
        gone, gone_here = [file for file in files if file.entry.is_removal], self._removals(self._blocks_by_user(held))
        files = [file for file in files if not (file.entry.is_stamps or file.entry.is_removal)]
        files = [one for one in files if not ((entry := gone_here.get(self._path(one))) and entry.removes(one.entry))]
        blocks = {block: one or _try_build(build, block) for block, one in built.items()}
        files = self._under_new_names(files, {block: one for block, one in blocks.items() if one})
        files = [one for file in files if (one := self._joined_with_build(file, blocks))]
        in_order = sorted(reversed(files), key=lambda file: file.entry.mode_ns * stat.S_ISDIR(file.entry.mode))
        first = {file.entry.path: file for file in in_order if file.share != "name"}
        placed = self._put_in_place([*first.values()], gone, blocks, build, held)
        arrived = {block: one for block, one in blocks.items() if one}
        numbers = {block: self.users.number(one.rank.context) for block, one in arrived.items()}
        for file in placed:
            self._note_arrival(file, numbers)
        for file in gone:
            self.users.removers[self._path(file)].update(numbers[block] for block in file.entry.blocks)
            self._note_copied(path := self._path(file), file.entry)
            if not os.path.lexists(path):
                self._note_removed(path)
        self._link(placed)
        done, survey = set(map(id, placed)), self._survey({}, {**held, **arrived}, set())
        merged = {id(file) for file in placed if file.entry.stamps in self._stamps}
        for file in files:
            if id(file) not in done and (not file.entry.is_older or self._misses_older(file, survey, numbers)):
                if file.entry.is_older and _uses_positions(arrived):
                    raise _lost(self._path(file))
                if self._merge(file):
                    merged.add(id(file))
                self._note_arrival(file if id(file) in merged else self._join(file, survey), numbers)
        unsure = open_files.find_positions(
            self._root,
            {block: one.rank.descriptors for block, one in arrived.items()},
            {(self._path(file), block): at for file in files for block, at in file.entry.positions.items()},
        )
        for path, user in itertools.product(survey.appended & set(map(self._path, files)), numbers.values()):
            self._appenders.note_start(path, user)
        for file in placed:
            if (path := self._path(file)) in unsure and os.path.getsize(path):
                shutil.copy2(path, self._place_aside(file.entry))  # its writer may begin again at the start
        for file in (*files, *self._stamps.values()):
            self._unpacker.discard(file)
        self._stamps = {}
        for file in (file for file in files if file.entry.is_vital and id(file) not in merged):
            if file.entry.is_torn or _checksum(self._path(file)) != file.entry.checksum:
                raise _lost(self._path(file))
        return arrived

    def note_inherited(self, block: int, state: memoryview, variables: memoryview | None) -> None:
        self._inherited_values[block] = state, variables

    def _under_new_names(self, files: list[CarriedFile], blocks: Held) -> list[CarriedFile]:
        saved, self._inherited_values = self._inherited_values, {}
        if not saved:
            return files
        used = {block: self.users.used_by(user) for user, block in self._blocks_by_user(blocks).items()}
        names = {block: [os.fsdecode(self._relative(path)) for path in paths] for block, paths in used.items()}
        files = timed_names.renamed(files, blocks, names, saved, self._descent.choice)
        for file in files:
            if file.entry.name != os.fsdecode(file.entry.path):
                reopening.new_paths[str(self._start / file.entry.name)] = self._path(file)
        return files

    def _joined_with_build(self, file: CarriedFile, blocks: Mapping[int, HeldBlock | None]) -> CarriedFile | None:
        """None if the build's version stays. Raises JobError if the user must choose."""
        status = _status(path := self._path(file)) if is_inherited(file) and file.share != "name" else None
        if not status or not stat.S_ISREG(status.st_mode) or not self._is_written(path, status):
            return file
        return self._inherited.join(file, path, [one.rank for one in blocks.values() if one])

    def _merge(self, file: CarriedFile) -> bool:
        """Returns whether it is a map, and the version that is here now has all that its blocks wrote."""
        if stamps := self._stamps.get(file.entry.stamps):
            with self._unpacker.open(file) as contents, self._unpacker.open(stamps) as opened:
                if self._maps.merge(self._path(file), contents, opened, stamps.entry):
                    return True
        if file.entry.is_vital:
            self._maps.forget(self._path(file))
        return False

    def _misses_older(self, file: CarriedFile, survey: open_files.Survey, numbers: Mapping[int, int]) -> bool:
        """Of a file that release 0.4.0 stored, or of the folder if it had not stored all."""
        entry, path = file.entry, self._path(file)
        if stat.S_ISDIR(entry.mode):
            self.users.doubts_all = True
            for opened in survey.opened:
                self.users.miss(opened, numbers.values())
            if survey.mapped:
                raise _lost(min(survey.mapped))
            return False
        if (status := _status(path)) and stat.S_ISREG(status.st_mode):
            if older_checksum_of(path) == entry.checksum:  # the build has made it again
                return False
            if path in survey.mapped:
                raise _lost(path)
            is_from_build = status.st_size and self._is_written(path, status) and path not in survey.opened
            if is_from_build and entry.term == ORIGIN_TERM:  # new parameters may be all that has changed it
                self.users.doubted.add(path)
                return False
        return True

    def _note_arrival(self, file: CarriedFile, numbers: Mapping[int, int]) -> None:
        entry, path = file.entry, self._path(file)
        self.users.add(path, [numbers[block] for block in entry.blocks], "built" if entry.by_build else entry.writing)
        if entry.writing != "built":
            self._as_built.note_changed(path)
            if AS_SET_UP not in entry.supersedes:
                self._as_set_up.pop(path, None)
        for block in entry.blocks[:1] if entry.writing == "appended" else ():
            if block not in entry.missed_by:
                self._appenders.add(path, numbers[block])
        if entry.by_once and path not in writers.opened_for_all:
            rewriting.left_open_by_once.add(path)
        if entry.supersedes:
            self._note_copied(path, entry)
        absences.excused.discard(path)
        (absences.redrawn.add if entry.is_redrawn else absences.redrawn.discard)(path)
        if stat.S_ISDIR(entry.mode):
            absences.once_absent.add(path)
        if entry.missed_by:
            self.users.miss(path, [numbers[block] for block in entry.missed_by])

    def _put_in_place(
        self,
        files: list[CarriedFile],
        gone: list[CarriedFile],
        blocks: dict[int, HeldBlock | None],
        build: Build,
        held: Held,
    ) -> list[CarriedFile]:
        """A block is built once more, in `blocks`, if it has failed for want of its files, or must find one of them."""
        writers.settle(self._root, final=False)
        needed, has_failed = open_files.must_be_found(self._root), None in blocks.values()
        first = [file for file in files if has_failed or self._path(file) in needed]
        users = self._blocks_by_user({block: one for block, one in blocks.items() if one})
        again = {users[user] for file in first for user in self.users.of(self._path(file)) & users.keys()}
        for block in again:
            if one := blocks[block]:
                one.rank.close()
            blocks[block] = None
        placed = self._place(first, held, is_last_use=False)
        with ExitStack() as stack:  # the files are held, so that a new one cannot get the same inode
            found = {
                path: os.fstat(stack.enter_context(open(path, "rb")).fileno())
                for path in needed & set(map(self._path, placed))
            }
            try:
                blocks.update({block: one or build(block) for block, one in blocks.items()})
            except JobError:
                if has_failed or not found:
                    raise
                raise _lost(min(found)) from LostError(missed_files.explain(min(found)))
            for path, before in found.items():
                if not (status := _status(path)) or not os.path.samestat(status, before):
                    raise _lost(path)
        writers.settle(self._root, final=False)
        brought, arriving = set(map(self._path, files)), {block: one for block, one in blocks.items() if one}
        self._apply_removals([file for file in gone if self._path(file) not in brought], held, arriving)
        needed, done = open_files.must_be_found(self._root), set(map(id, first))
        for file in placed:  # the build may have written in it what the first build wrote
            if self._path(file) not in needed:
                self._write(file)
        return placed + self._place([file for file in files if id(file) not in done], held)

    def _place(self, files: Iterable[CarriedFile], held: Held, is_last_use: bool = True) -> list[CarriedFile]:
        """Returns those that got their place. A file that the blocks here are using keeps it."""
        placed, here, opened = [], self._blocks_by_user(held), self._opened()
        for file in sorted(files, key=self._path):
            path = self._path(file)
            status = _status(path)
            if stat.S_ISDIR(file.entry.mode):
                file = self._with_newer_mode(file, status if not self.users.of(path).isdisjoint(here) else None)
            if status is not None and stat.S_ISREG(status.st_mode) and self._is_written(path, status):
                is_as_built = self.users.writing(path) == "built" and not (path in opened or file.entry.by_build)
                if not (is_as_built or self.users.sharers(path).isdisjoint(here)):
                    continue
                is_builds = self.users.is_certain(path) or self.users.writing(path) == "built"
                if (path in self._left or not is_builds) and self._renamed.get(path) != status.st_ino:
                    writing: Writing = "built" if self._is_as_built(path) else "whole"
                    shutil.copy2(path, self._place_aside(structs.replace(self._entry(path, status), writing=writing)))
            with suppress(NotADirectoryError, IsADirectoryError, FileExistsError):  # a file and a folder of one name
                self._write(file, is_last_use)
                placed.append(file)
        return placed

    def _with_newer_mode(self, folder: CarriedFile, used: os.stat_result | None) -> CarriedFile:
        """`used` is the status of what has its name, if the blocks here use that."""
        path, entry = self._path(folder), folder.entry
        if used and stat.S_ISDIR(used.st_mode) and (own_ns := self._mode_ns(path, used)) > entry.mode_ns:
            entry = structs.replace(entry, mode=used.st_mode, mode_ns=own_ns)
        self._modes[path] = entry.mode, entry.mode_ns
        return structs.replace(folder, entry=entry)

    def _join(self, file: CarriedFile, survey: open_files.Survey) -> CarriedFile:
        """Deals with a file that has not got its place. Returns it, with the blocks that now miss it."""
        entry, path, size = file.entry, self._path(file), self._unpacker.size(file)
        status = _status(path)
        if file.share == "name" and (not status or _identity(status) == self._given.get(path)):
            with suppress(OSError):  # a file has the name of its folder
                self._write(file)  # an empty file, whose reading can be seen
        if file.share == "name" or not stat.S_ISREG(entry.mode):
            return file
        if status and stat.S_ISREG(status.st_mode):
            here = self._writing(path, survey)
            if here == "built" != entry.writing and size and not open_files.is_compressed(path):
                self._write(file)
                return file
            may_compare = "appended" not in (here, entry.writing) or not (size and status.st_size)
            may_compare |= size > status.st_size and self._as_set_up.get(path) == _identity(status)
            if may_compare and not self._is_cut(file, status, here) and self._unpacker.agrees_with(file, path):
                if size > status.st_size:
                    self._write(file)
                elif size == status.st_size and entry.writing != "built":  # it stands for the newer of the two
                    self._replaced_ns[path] = max(entry.written_ns, self._replaced_ns.get(path, 0))
                return file
            if _checksum(path) in entry.supersedes and entry.written_ns > self._entry(path, status).written_ns:
                self._write(file)
                return file
            if here == entry.writing == "in_place":  # or a stream that keeps its position would leave a hole
                self._unpacker.lengthen(path, file)
        if file.share == "own" and size:
            self._unpacker.write(self._place_aside(entry), file)
        missed_by = entry.missed_by if entry.writing == "built" else entry.blocks
        return structs.replace(file, entry=structs.replace(entry, missed_by=missed_by, supersedes=[]))

    def _is_cut(self, file: CarriedFile, status: os.stat_result, here: Writing) -> bool:
        """Whether a hook may have made the shorter of two versions from the longer. `status` is of the one here."""
        written_ns = self._entry(self._path(file), status).written_ns
        versions = (
            (status.st_size, written_ns, here),
            (self._unpacker.size(file), file.entry.written_ns, file.entry.writing),
        )
        (short, short_ns, how), (long, long_ns, others_how) = sorted(versions)
        return short < long and how in ("whole", "in_place") and (short_ns >= long_ns or others_how == "built")

    def _write(self, file: CarriedFile, is_last_use: bool = True) -> None:
        self._unpacker.write(path := self._path(file), file, is_last_use)
        if stamps := self._stamps.get(file.entry.stamps):
            with self._unpacker.open(stamps) as opened:
                self._maps.adopt(path, opened, stamps.entry, has_copies=file.entry.has_copies)
        elif file.entry.is_vital or path in self._maps:
            self._maps.forget(path)
        self._replaced_ns[path] = file.entry.mode_ns
        if AS_SET_UP in file.entry.supersedes:
            self._as_set_up[path] = _identity(os.lstat(path))
        (self._had_contents.add if EMPTIED in file.entry.supersedes else self._had_contents.discard)(path)
        self._left.discard(path)
        self._given.pop(path, None)
        self._built.adopt(path, file.entry)
        if file.entry.writing == "built":
            self._as_built.note_placed(path)
        for descriptor in writers.descriptors_of(path) if path in writers.opened_for_all else ():
            open_files.go_to_end(descriptor, path)

    def _place_aside(self, entry: StoredFile) -> str:
        place = str(self._scratch / f"aside-{next(self._numbers)}")
        kept = StoredFile(entry.name, 0, 0, entry.modified_ns, "", [], entry.path, entry.mode, mode_ns=entry.mode_ns)
        writing: Writing = "built" if entry.writing == "built" else "whole"
        self._aside[place], self._had_files = structs.replace(kept, supersedes=entry.supersedes, writing=writing), True
        return place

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
        self._first_names = {}
        for path, status in self._walk():
            if not stat.S_ISDIR(status.st_mode) and status.st_nlink > 1 and not rewriting.is_shared(path):
                self._first_names.setdefault(status.st_ino, self._relative(path))
                self._shipped.pop(path, None)
            if self._is_written(path, status) and not open_files.is_databases_own(path, status):
                yield path, status

    def _is_written(self, path: str, status: os.stat_result) -> bool:
        shipped = None if path in absences.once_absent else self._shipped.get(path)
        return _identity(status) not in (shipped, self._given.get(path))

    def _entry(self, path: str, status: os.stat_result) -> StoredFile:
        entry = self._named(path, status.st_mode, status.st_mtime_ns)
        marks = [AS_SET_UP] if self._as_set_up.get(path) == _identity(status) else []
        return structs.replace(entry, mode_ns=self._replaced_ns.get(path, 0), supersedes=marks)

    def _named(self, path: str, mode: int, modified_ns: int) -> StoredFile:
        relative = self._relative(path)
        parts = (ABOVE.encode() if part == b".." else part for part in relative.split(b"/"))
        name = b"/".join(parts).decode(errors="backslashreplace")
        return StoredFile(name, 0, 0, modified_ns, "", [], relative, mode)

    def _relative(self, path: str) -> bytes:
        start = f"{self._start}/"
        return os.fsencode(path.removeprefix(start) if path.startswith(start) else os.path.relpath(path, start))

    def _path(self, file: CarriedFile) -> str:
        return os.path.normpath(os.path.join(self._start, os.fsdecode(file.entry.path)))


def _try_build(build: Build, block: int) -> HeldBlock | None:
    """None if the build may have failed for want of the block's files."""
    try:
        return build(block)
    except JobError as error:
        if isinstance(error.__cause__, OSError):
            return None
        raise


def _uses_positions(blocks: Held) -> bool:
    return any(uses_positions(one.rank.context.modules.values()) for one in blocks.values() if one.rank.context)


def _lost(path: str) -> JobError:
    error = JobError(str(cause := LostError(missed_files.explain(path))))
    error.__cause__ = cause
    return error


def _status(path: str) -> os.stat_result | None:
    with suppress(OSError):  # it is absent, or has just been deleted
        return os.lstat(path)
    return None


def _inode(path: str) -> int | None:
    return status.st_ino if (status := _status(path)) else None


def _checksum(path: str) -> str | None:
    return checksum_of(path) if os.path.isfile(path) else None


def _contents(path: str) -> Path | str | None:
    """Where a symbolic link points, or a file's checksum."""
    return Path(path).readlink() if os.path.islink(path) else _checksum(path)


def _identity(status: os.stat_result) -> Identity:
    """Changes when a file is written or replaced, but not when a link to it is made, or a folder gains a file."""
    return (
        (status.st_mode,)
        if stat.S_ISDIR(status.st_mode)
        else (status.st_mode, status.st_size, status.st_mtime_ns, status.st_ino)
    )
