"""Files that a job uses outside its directory. They are the user's, so they are neither saved nor moved.

A checkpoint has only each one's *state*: its mode, size and time. A rollback undoes later changes in place, if this
machine sees the file and only the job has changed it. A file that is not in its state after a rollback or a move is
*stale*: `status` names it, and the job stops before it reads it.

    announce ──> before_change ──> check_lease ──> the rank's call ──> what `before_change` has returned

The first and third may wait for the store, so they are called without the worker's lock.
"""

import fcntl
import os
import secrets
import stat
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import xxhash
from msgspec import Struct, structs

from ebbtide.base.folders import remove_tree
from ebbtide.base.job_ids import plain_id
from ebbtide.directory.attempts import FENCED, JOURNAL, taking_over
from ebbtide.directory.errors import CannotKeepFiles, Fenced
from ebbtide.directory.evidence import Call, Note, appending, digest, is_below_a_link, read_between, state_of
from ebbtide.directory.journal import decode_entry, fenced_if_missing, flush_file, intervals_in, publish
from ebbtide.directory.notices import Notices
from ebbtide.directory.pages import PAGE_BYTES, logs_of, read_page
from ebbtide.directory.putting_back import (
    contents_of,
    is_same_version,
    make_file,
    put_beside,
    set_access,
    sync_with_folders,
    take_back,
)
from ebbtide.directory.records import Record
from ebbtide.directory.undoing import Undoing, is_locked
from ebbtide.snapshot import known_files
from ebbtide.snapshot.file_events import END, Write
from ebbtide.snapshot.sources import LARGEST_HASHED_INPUT_BYTES
from ebbtide.store.removed_files import Point, RemovedFile
from ebbtide.store.trees import Entry

_PATIENCE_LEASES = 5  # for a worker of an older attempt to end, if its rank was in the middle of a call
_ORIGIN = "began_from"  # beside an attempt's journal
_STALE, _RENEWED = -1, -2  # in place of a size, in a checkpoint

After = Callable[[int], None]  # gets the result of the rank's call


class Carried(Struct, frozen=True):
    """What a moving rank knows of files elsewhere."""

    began_from: Point
    states: list[Entry]  # of all that the job has written or the rank holds, as the rank's old machine sees them
    own: list[bytes]  # those that the rank has written itself
    stale: dict[bytes, bool]
    ceded: set[bytes] = set()
    renewed: set[bytes] = set()
    listed_in: dict[bytes, int] = {}


class Elsewhere:
    """One worker's part."""

    def __init__(self, parent: Path, is_shared: bool, notices: Notices, began_from: Point, is_founder: bool) -> None:
        """Undoes what older attempts did from `began_from` on. A founder is a worker with which the attempt begins."""
        self._began_from, self._notices, self._is_shared = began_from, notices, is_shared
        self.journal, self._worker = parent / str(notices.attempt) / JOURNAL, secrets.token_hex(8)
        self.stale: dict[bytes, bool] = {}  # with whether the job may still append to the file, or write it anew
        self.stale_as: dict[bytes, bytes] = {}  # a key that is the same on workers that have found the same stale file
        self._ceded: set[bytes] = set()  # folders that the job has yet to make again, but that hold others' files
        self._renewed: set[bytes] = set()  # they were stale, and have been written anew
        self._beside: dict[bytes, bytes] = {}  # where the old version of a stale file has been put
        self._paths = defaultdict[int, set[bytes]](set)  # by rank, those that it has changed
        self._held: dict[int, list[Entry]] = {}  # by rank, those that it had open or mapped when it was last captured
        self._was_there: dict[bytes, bool] = {}  # before this worker first changed it
        # A name that the job has made and removed is still listed, until this interval is forgotten. With END it always
        # is, since another host may have the job's version. A checkpoint says that in the entry's `written_in`.
        self._listed_in: dict[bytes, int] = {}
        self._made: set[bytes] = set()  # all that is in these files has come from the job
        self._notes: dict[bytes, Note] = {}  # of this interval
        self._timed: set[bytes] = set()  # in this interval
        self._mapped: set[bytes] = set()  # in this interval
        self._unflushed: set[bytes] = set()
        self._unsynced: set[bytes] = set()  # changed in earlier intervals
        self._listed: set[bytes] = set()
        self._undoing = Undoing(_PATIENCE_LEASES * notices.lease_s)
        with taking_over(parent, notices.attempt) as older:
            # Records that are restored from a backup give out the same numbers again.
            if is_founder and self.journal.exists() and not any(map(is_locked, self.journal.parent.glob("by.*"))):
                raise Fenced
            for attempt in reversed(older):
                self._undo(parent / str(attempt) / FENCED, attempt)
            publish(self.journal.with_name(_ORIGIN), msgspec.msgpack.encode(began_from))
            self.journal.mkdir(exist_ok=True)
            # It lists the paths that this worker knows of. The lock on it shows that the worker is alive.
            self._list = self.journal.with_name(f"by.{self._worker}").open("wb", buffering=0)
            fcntl.flock(self._list, fcntl.LOCK_EX)
            self._settle_refused()
        self._interval = self.journal
        self.turn(0)

    def _undo(self, fenced: Path, attempt: int) -> None:
        """A journal can outlast the restore of a backup. The store then has no notice of its changes.

        Unless it reaches back to where this attempt begins, to undo it would make files of a time that never was.
        """
        intervals = [fenced / str(one) for one in intervals_in(fenced) if (attempt, one) >= self._began_from]
        origin, changed = fenced.with_name(_ORIGIN), [was for one in intervals for was in one.glob("*/was")]
        began_here = not origin.exists() or origin.read_bytes() == msgspec.msgpack.encode(self._began_from)
        reaches_back = attempt == self._began_from[0] or (began_here and (fenced / "0").exists())
        if reaches_back or not changed or self._notices.has_any_of(attempt):
            for interval in reversed(intervals):
                self._undoing.undo(interval)
            return
        for record in (Record(was.parents[1], decode_entry(was.read_bytes()).path) for was in changed):
            state = state_of(record.path)
            if state.inode and state != record.was() and any(note.state == state for note in record.notes().values()):
                self._mark_stale(state)

    def _settle_refused(self) -> None:
        for path, record in sorted(self._undoing.refused.items(), reverse=True):
            if not (record.has("renamed") or record.has("linked")) and self._cede(record.was()):
                continue
            self._mark_stale(record.was(), is_plain=not (record.has("linked") or path in self._undoing.unsafe))
            with suppress(OSError):  # the record stays, and so does the store's copy of a removed file
                job = plain_id(self._notices.job)
                if not record.has("renamed") and (copy := record.offer(job, self._notices.note_copy)):
                    self._tell_of_copy(path, copy)

    def _cede(self, wanted: Entry) -> bool:
        """A folder that the job has made is others' once it holds only their files. Its contents are judged first.

        An empty one is theirs only if the journal has tried to remove it, so that they must have used it meanwhile.
        """
        path = wanted.path
        try:
            if not wanted.mode and stat.S_ISDIR(os.lstat(path).st_mode) and not is_below_a_link(path):
                is_used = any(self._older_records(path, "*")) or os.listdir(path)
                if is_used and not any(one.startswith(path + b"/") for one in self.stale):
                    self._ceded.add(path)
        except OSError as error:  # another job's rollback may have just removed it
            return isinstance(error, FileNotFoundError) and path not in self._undoing.unsafe
        return path in self._ceded

    def _older_records(self, path: bytes, pattern: str) -> Iterator[Path]:
        return self.journal.parents[1].glob(f"*/{FENCED}/*/{Record(self.journal, path).folder.name}{pattern}")

    def takes_back(self, path: bytes) -> bool:
        """Whether this `mkdir` is the first of a ceded folder, and so must succeed as it did before the rollback."""
        with suppress(FileExistsError), fenced_if_missing():
            if path in self._ceded:
                self.journal.with_name(f"made.{xxhash.xxh3_128_hexdigest(path)}").touch(exist_ok=False)
                return os.path.isdir(path)
        return False

    def _tell_of_copy(self, path: bytes, copy: bytes) -> None:
        if self._beside.get(path) != copy:
            self._beside.setdefault(path, copy)
            old, new = os.fsdecode(path), os.fsdecode(copy)
            print(f"ebbtide: {old!r} cannot be put back, so its old version is in {new!r}", file=sys.stderr)

    def _mark_stale(self, wanted: Entry, is_plain: bool = True) -> None:
        """A write does what the job means only if the name is, and should be, that of a plain file or of nothing."""
        is_plain &= all(not one.mode or stat.S_ISREG(one.mode) for one in (wanted, state_of(wanted.path)))
        self.stale_as[wanted.path] = b"\0stale" + digest(state_of(wanted.path))
        self.stale[wanted.path] = self.stale.get(wanted.path, True) and is_plain and not _has_several_names(wanted.path)
        self._renewed.discard(wanted.path)
        self._listed_in[wanted.path] = END

    def begin(self, saved: list[Entry]) -> set[bytes]:
        """Blocks. Compares the files with the checkpoint's states, and with those that the store has from later on.

        Returns the paths that the job has changed, for `assign`.
        """
        renewed = {state.path for state in saved if state.size == _RENEWED}
        states = [state for state in saved if not state.access and (state.size >= 0 or state.path not in renewed)]
        known = {state.path: digest(state) for state in states}
        noticed = self._notices.since(self._began_from, self._is_shared)
        # The notice of a map has the file's checksum too.
        states += [state for state in noticed if known.get(state.path) in (None, state.checksums and digest(state))]
        places = {(state.inode, state.size): state for state in states}  # a file may be renamed before it is removed
        folders = {state.path for state in states if stat.S_ISDIR(state.mode)}
        kept = self._notices.removed_earlier(self._began_from) if states else []
        kept += [(self._began_from, RemovedFile.of(entry)) for entry in saved if entry.access]
        for (attempt, interval), removed in sorted(kept, key=lambda one: one[1].entry.path):
            entry, folder = removed.entry, self.journal.parents[1] / str(attempt) / FENCED / str(interval)
            if stat.S_ISDIR(entry.mode):
                if entry.path in folders and not os.path.lexists(entry.path):
                    with suppress(OSError):  # it will then be stale
                        os.makedirs(entry.path, 0o700)
                        set_access(entry.path, entry.mode, removed.access)
            elif not Record(folder, entry.path).undone.exists():
                self._return(removed, places.get((entry.inode, entry.size), entry))

        def is_excused(state: Entry) -> bool:
            record, found = Record(self._interval, state.path), state_of(state.path)
            if digest(state) in record.equivalents(found) - {digest(found)}:
                return True
            with suppress(FileNotFoundError):  # other workers' ranks may have started already
                if digest(state) in record.equivalents(record.was()):
                    return True
            return state.path not in known and state.path not in self.stale and self._cede(state)

        self._expect(states, is_excused)
        # Records are kept by name, so an undo of one name of a file proves nothing if that of another has failed.
        linked = {one.path: one.inode for one in states if _has_several_names(one.path) or one.path in self.stale}
        spoiled = {inode for path, inode in linked.items() if inode and path in self.stale}
        for path in (path for path in linked.keys() - self.stale.keys() if state_of(path).inode in spoiled):
            self._mark_stale(Entry(path), is_plain=False)
        for state in (state for state in states if state.path not in self.stale):  # or the job would list the copy
            take_back(plain_id(self._notices.job), state, contents_of(state.path), self._notices.has_made)
        changed = [state for state in saved if not state.is_only_held]
        apart = {state.path for state in noticed if not self._undoing.has_seen_the_last_of(state.path)}
        self._keep_listing({state.path: self._began_from[1] for state in changed if state.mode})
        self._keep_listing(dict.fromkeys(apart.union(one.path for one in changed if one.written_in == END), END))
        return apart.union(state.path for state in changed)

    def _keep_listing(self, until: dict[bytes, int]) -> None:
        self._listed_in |= {path: max(interval, self._listed_in.get(path, 0)) for path, interval in until.items()}

    def _return(self, removed: RemovedFile, place: Entry) -> None:
        """Gives the user a removed file from the store: in the `place` where the job expects it, or beside that."""
        entry, maker = removed.entry, self._worker.encode()
        stored = (part for span in entry.spans for part in self._notices.reader.stream(span))
        contents = contents_of(entry.target) if entry.target else stored
        if is_same_version(state_of(place.path), entry) or (entry.target and not os.path.exists(entry.target)):
            return
        try:
            os.makedirs(os.path.dirname(place.path), exist_ok=True)
            if place is not entry and is_same_version(place, entry) and not os.path.lexists(place.path):
                make_file(place.path, place, removed.access, contents, maker)
            else:
                job = plain_id(self._notices.job)
                self._tell_of_copy(
                    entry.path, put_beside(job, entry, removed.access, contents, self._notices.note_copy, maker)
                )
        except OSError as error:
            raise CannotKeepFiles(
                f"{os.fsdecode(entry.path)!r}, which the job removed after its last save, cannot be put back: {error}. "
                "`ebbtide result --files` fetches it"
            ) from None

    def _expect(self, states: list[Entry], excuses: Callable[[Entry], bool]) -> None:
        """The job relies on these states."""
        for state in (states := sorted(states, key=lambda state: state.path)):
            if stat.S_ISDIR(state.mode) and not is_below_a_link(state.path) and not excuses(state):
                with suppress(OSError):
                    os.makedirs(state.path, stat.S_IMODE(state.mode), exist_ok=True)
        for state in reversed(states):
            if not _is_here(state) and not excuses(state):
                self._mark_stale(state)

    def assign(self, rank: int, paths: Iterable[bytes]) -> None:
        """From now on these files' states are saved with the rank."""
        for path in paths:
            self._paths[rank].add(path)
            self._add_to_list(path)

    def hold(self, rank: int, paths: Iterable[bytes]) -> None:
        """Blocks. The rank is being captured with these files open or mapped, so it must find the same ones again."""
        self._held[rank] = [
            structs.replace(state if state.path in self._listed else _with_checksum(state), is_only_held=True)
            for state in map(state_of, paths)
            if stat.S_ISREG(state.mode)
        ]

    def receive(self, rank: int, carried: Carried) -> None:
        def has_been_written_since(state: Entry) -> bool:
            is_namesake = state.path in self._paths[rank] and state_of(state.path).inode != state.inode
            return not is_namesake and Record(self._interval, state.path).explains_the_file(state.inode)

        self.assign(rank, carried.own)
        self._keep_listing(carried.listed_in)
        self._ceded |= carried.ceded
        for path in carried.renewed - self._renewed:
            self.renew(path)
        for state in (state for state in carried.states if not state.is_only_held):
            self._add_to_list(state.path)
        self._expect(carried.states, has_been_written_since)
        for path in carried.stale.keys() - self._renewed:
            self._mark_stale(Entry(path), carried.stale[path])

    def renew(self, path: bytes) -> None:
        """The job writes the file anew, which would have destroyed its old version too."""
        self.stale.pop(path, None)
        self._renewed.add(path)
        for record in (Record(was.parents[1], path) for was in self._older_records(path, "/was")):
            with suppress(FileNotFoundError):  # another worker has retired it
                take_back(plain_id(self._notices.job), record.was(), record.old_pieces(), self._notices.has_made)

    def _add_to_list(self, path: bytes) -> None:
        if path not in self._listed:
            self._listed.add(path)
            self._list.write(path + b"\0")

    def announce(self, path: bytes, is_removed: bool, is_replaced: bool, is_mapped: bool) -> None:
        """Blocks. Tells the store what the journal alone must not be trusted with."""
        is_newly_mapped = is_mapped and path not in self._mapped
        if path in self._was_there and not (is_removed or is_replaced or is_newly_mapped):
            return
        record, interval = Record(self._interval, path), int(self._interval.name)
        state = was = state_of(path)
        with suppress(FileNotFoundError):
            was = record.was()
        if is_newly_mapped and was == state and not record.has("mapped"):
            self._notices.give(interval, structs.replace(was, checksums=_checksum(path)))
        elif path not in self._was_there:
            self._notices.give(interval, was)
        self._was_there.setdefault(path, bool(was.mode))
        is_folder = is_removed and stat.S_ISDIR(state.mode)
        if (is_removed or is_replaced) and (state.size or is_folder) and not _has_several_names(path):
            # The journal keeps a name's first version, which will do for one that the job means to replace.
            has_come = record.has("renamed") or record.has("foreign")
            is_users = (has_come or bool(was.mode)) if is_removed else has_come and state != was
            is_made = path in self._made and not (is_removed and record.has("foreign"))
            if (is_users and not is_made) or not (state == was or record.explains_the_file()):
                self._notices.keep(interval, state)

    def check_lease(self) -> None:
        """Blocks."""
        self._notices.check_lease(has_other_fence=self._is_shared)

    def before_change(self, rank: int, path: bytes, call: Call) -> After:
        """The name is about to be made, removed or replaced, or to get other attributes."""
        with fenced_if_missing():
            record, note, old_size = self._open_record(rank, path, was_missing=call.makes == stat.S_IFDIR)
            for name in {path, os.path.dirname(path)} - self._timed:
                self._timed.add(name)
                if stat.S_IFMT(state_of(name).mode) in (stat.S_IFDIR, stat.S_IFLNK):
                    Record(self._interval, name).keep_time(name in self._listed)
            if call.makes:
                self._made.add(path)
            elif record.was().mode and note.state and note.state.mode:
                record.keep_access()
            if call.leaves:
                record.keep_pieces(0, old_size)
                note.only_appends = False
            return self._begin_call(record, note, call)

    def before_rename(self, rank: int, old: bytes, new: bytes, is_top: bool, old_gets: Entry | None) -> list[After]:
        """One file is about to pass from one name to the other. With no `old_gets` it is to have both."""
        arrives = structs.replace(state_of(old), path=new)
        afters = [self.before_change(rank, old, Call(old_gets)), self.before_change(rank, new, Call(arrives))]
        records = Record(self._interval, old), Record(self._interval, new)
        is_made = old in self._made and not records[0].has("foreign")
        self._made -= {old, new}
        self._made.update([new] if is_made else [])
        with fenced_if_missing():
            is_mapped = any(record.has("mapped") for record in records)
            for record in records:
                record.mark("renamed")
                if is_mapped:
                    record.mark("mapped")
            records[1].log_source(records[0])
            if old_gets and old_gets.mode:
                records[0].log_source(records[1])
            elif not old_gets:  # to remove a second name destroys nothing, and the first name's record has the proof
                self._notes[new].is_vague = True
                records[1].write_note(self._worker, self._notes[new])
        with suppress(FileNotFoundError, NotADirectoryError):
            if is_top and arrives.mode and old_gets and not old_gets.mode:
                publish(records[1].folder / f"from.{time.time_ns()}.{os.lstat(old).st_ino}", old)
        return afters

    def before_write(self, rank: int, write: Write) -> After:
        path, foreseen, ends = os.fsencode(write.path), None, {}
        with fenced_if_missing():
            record, note, old_size = self._open_record(rank, path)
            first = min(write.start, old_size)
            record.keep_pieces(first - first % PAGE_BYTES, 0 if write.append else min(write.end, old_size))
            call = Call(overwrites=not write.append)
            if write.mapped:
                self._mapped.add(path)
                record.mark("mapped")
            elif write.append:
                note.appended_from = min(note.appended_from, write.start)
            elif write.cuts and not write.start:
                self._made.add(path)
            note.only_appends &= write.append
            with suppress(OSError):  # the file cannot be read, or the call will fail over its buffer
                if write.append and write.data:
                    call = appending(write.start, write.data)
                with open(write.handle, "rb", buffering=0) as file:
                    if write.data or write.cuts:
                        data = write.data() if write.data else [bytes(-write.start % PAGE_BYTES)]
                        logs, foreseen = logs_of(write.start, data, partial(read_page, file))
                    else:
                        ends = {at // PAGE_BYTES: read_page(file, at // PAGE_BYTES) for at in (write.start, write.end)}
            if foreseen:
                record.log_write(self._worker, logs)
            finish = self._begin_call(record, note, call)

        def after(result: int) -> None:
            if write.append:
                note.appended_bytes += max(result, 0)
            if result >= 0 and result != foreseen and not (write.cuts or write.mapped):
                self._adopt(record, write.start, write.start + result if result or write.end != END else END, ends)
            finish(result)

        return after

    def _adopt(self, record: Record, start: int, end: int, old_pages: dict[int, bytes]) -> None:
        """A call has just written bytes that could not be known before, so they count as they are found."""
        with suppress(FileNotFoundError, PermissionError), open(record.path, "rb", buffering=0) as file:
            logs, _ = logs_of(start, read_between(file, start, end), lambda number: old_pages.get(number, b""))
            record.log_write(self._worker, logs)

    def _open_record(self, rank: int, path: bytes, was_missing: bool = False) -> tuple[Record, Note, int]:
        """Also returns how many of the file's bytes may still be those that the interval began with."""
        record, state = Record(self._interval, path), state_of(path)
        if self._undoing.has_records_of(path):
            with taking_over(self.journal.parents[1], self._notices.attempt):
                self._undoing.retire(path)
        self.assign(rank, [path])
        self._unflushed.add(path)
        if path not in self._notes:
            record.folder.mkdir(exist_ok=True)
            is_overtaken = was_missing and stat.S_ISDIR(state.mode)  # by a stranger's `mkdir`, so the rank's will fail
            publish(record.folder / "was", msgspec.msgpack.encode(Entry(path) if is_overtaken else state), durably=True)
            if _has_several_names(path):
                record.mark("linked")
            if 0 < state.size <= LARGEST_HASHED_INPUT_BYTES and state == record.was():
                record.keep_checksums(state.size)
        was = record.was()
        note = self._notes.setdefault(path, Note(state=was))
        if state != note.state and not record.explains_the_file():
            record.mark("foreign")
            self._made.discard(path)
        note.see(state)
        return record, note, min(was.size, state.size)

    def _begin_call(self, record: Record, note: Note, call: Call) -> After:
        def finish(result: int) -> None:
            note.calls.remove(call)
            state = state_of(record.path)
            if result >= 0 or not (call.makes or call.leaves):  # or else whatever has the name now is another's
                note.see(state)
            if call.makes and call.overwrites and state.size and result >= 0:
                self._adopt(record, 0, state.size, {})
            if call.overwrites or call.leaves:
                note.appended_bytes += state.size - size
                note.rewritten_to = max(note.rewritten_to, state.size, 0 if is_first else size)
            note.was_overtaken |= bool(call.appends) and state.size != size + max(result, 0)
            with fenced_if_missing():
                if call.appends and 0 < result != state.size - call.start:
                    record.log_late(self._worker, call, state.size if state.size > call.start else END)
                record.write_note(self._worker, note)

        size = note.state.size if note.state else 0
        is_first = not (call.appends or note.rewritten_to) and note.state == record.was()
        note.has_overlapped |= bool(note.calls)
        note.calls.append(call)
        record.write_note(self._worker, note)
        return finish

    def before_read(self, path: bytes) -> None:
        if path in self.stale:
            copy = self._beside.get(path)
            raise CannotKeepFiles(
                f"the job needs {os.fsdecode(path)!r}, which lies outside its directory and could not follow a move or "
                "a rollback. "
                + (f"If nothing in it is others' work, put {os.fsdecode(copy)!r} in its place. " if copy else "")
                + "Write it in the working directory, or in TMPDIR"
            )

    def before_folder_goes(self, path: bytes) -> None:
        """Once the folder is renamed or removed, nothing would show that it had lacked a file."""
        for name in self.stale:
            if name.startswith(path + b"/"):
                self.before_read(name)

    def flush(self) -> None:
        while self._unflushed:
            flush_file(os.fsdecode(self._unflushed.pop()))

    def sync(self, is_moving: bool = False) -> None:
        """Blocks. After a power cut a file could have its new time and its old bytes, and so pass for the saved one."""
        paths = {self._unsynced.pop() for _ in range(len(self._unsynced))} if not is_moving else self._unsynced.copy()
        sync_with_folders(paths.union(self._notes.copy() if is_moving else ()))

    def turn(self, interval: int) -> None:
        if self._interval != (folder := self.journal / str(interval)):
            with fenced_if_missing():
                folder.mkdir(exist_ok=True)
            self._unsynced.update(self._notes)
            self._interval, self._notes, self._mapped, self._timed = folder, {}, set(), set()

    def states(self) -> list[Entry]:
        """As they were when the present interval began. Other workers' ranks may have run on since then."""
        states, changed = [], set[bytes]().union(*self._paths.values())
        for path in sorted(changed):
            state = state_of(path)
            with suppress(FileNotFoundError):
                state = Record(self._interval, path).was()
            if state.mode:
                self._keep_listing({path: int(self._interval.name)})
            if path in self._listed_in or self._was_there.get(path, True):
                states.append(structs.replace(state, written_in=END if self._listed_in.get(path) == END else 0))
            else:  # it was a temporary file
                del self._was_there[path]
                for paths in (*self._paths.values(), self._made):
                    paths.discard(path)
        states += {
            one.path: one for held in list(self._held.values()) for one in held if one.path not in changed
        }.values()
        # No file is ever in such a state.
        states += [Entry(path, 0 if self.stale[path] else stat.S_IFLNK, _STALE) for path in sorted(self.stale)]
        return states + [Entry(path, 0, _RENEWED) for path in sorted(self._renewed & changed)]

    def carried(self, rank: int) -> Carried:
        """The rank may read what any other has written."""
        paths = {path for one in self.journal.parent.glob("by.*") for path in one.read_bytes().split(b"\0")[:-1]}
        states = [*map(state_of, paths), *(state for state in self._held.get(rank, ()) if state.path not in paths)]
        own = list(self._paths[rank])
        stale, listed_in = dict(self.stale), dict(self._listed_in)
        return Carried(self._began_from, states, own, stale, set(self._ceded), set(self._renewed), listed_in)

    def drop(self, rank: int) -> None:
        for path in self._paths.pop(rank, set()).difference(*self._paths.values()):
            self._was_there.pop(path, None)  # its next worker may drop the name, so a return needs a new notice
        self._held.pop(rank, None)

    def forget_before(self, interval: int) -> int:
        """Returns the oldest interval that is kept."""
        for path in [path for path, listed_in in list(self._listed_in.items()) if listed_in < interval]:
            self._listed_in.pop(path, None)
        *old, kept = [number for number in intervals_in(self.journal) if number <= interval] or [0]
        for number in old:
            remove_tree(self.journal / str(number))
        return kept

    def close(self) -> None:
        self._list.close()


def _is_here(wanted: Entry) -> bool:
    found = state_of(wanted.path)
    if stat.S_ISDIR(wanted.mode):
        return stat.S_ISDIR(found.mode)
    if wanted.is_only_held and wanted.checksums:  # each host may have its own copy of an input
        return found.size == wanted.size and _with_checksum(found).checksums == wanted.checksums
    return digest(found) == digest(wanted) and (not wanted.checksums or _checksum(wanted.path) == wanted.checksums)


def _with_checksum(state: Entry) -> Entry:
    """Of an input, which is hashed only once while its times stay the same."""
    with suppress(OSError):
        if stat.S_ISREG(state.mode) and state.size <= LARGEST_HASHED_INPUT_BYTES:
            found = known_files.sha256(os.fsdecode(state.path), known_files.version(os.stat(state.path)))
            return structs.replace(state, checksums=bytes.fromhex(found))
    return state


def _checksum(path: bytes) -> bytes:
    """Of a mapped file, whose times do not show every change."""
    found = xxhash.xxh3_128()
    with suppress(OSError):
        for piece in contents_of(path):
            found.update(piece)
    return found.digest()


def _has_several_names(path: bytes) -> bool:
    with suppress(OSError):
        return not stat.S_ISDIR((found := os.lstat(path)).st_mode) and found.st_nlink > 1
    return False
