"""Files that a job writes outside its directory. They are the user's, so they are neither stored nor moved.

A checkpoint has only each one's *state*: its mode, size and time. A rollback undoes later changes in place, if this
machine sees the file and only the job has changed it. A file that is not in its state after a rollback or a move is
*stale*: `status` names it, and the job stops before it reads it.

Each interval of the journal has a folder for each path:

    was             the state before the first change
    piece.<n>       old bytes, as in a tree's journal; all of them, if the name is removed
    by.<worker>     the state after that worker's last call, and whether a call is under way
    renamed         the file has come from another name, or gone to one
    foreign         it must be left alone: something else has changed it, or it cannot be read, or has several names
    linked          it has several names
"""

import fcntl
import os
import secrets
import stat
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
import xxhash
from msgspec import Struct, structs

from ebbtide.base.folders import remove_tree
from ebbtide.directory.attempts import FENCED, JOURNAL, taking_over
from ebbtide.directory.building import set_attributes
from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.directory.journal import (
    decode_entry,
    fenced_if_missing,
    flush_file,
    intervals_in,
    pieces_between,
    publish,
    read_piece,
)
from ebbtide.snapshot.file_events import END
from ebbtide.snapshot.view import is_direct
from ebbtide.store.trees import PIECE_BYTES, Entry

_BUSY, _IDLE = b"+", b"-"
_CALL_NS = 10**9  # a change this soon after a killed rank was last known to be in a call is taken to be that call's
_RENEW_EVERY_S = 0.2

Point = tuple[int, int]  # an attempt, and an interval of its journal


class Carried(Struct, frozen=True):
    """What a moving rank knows of files elsewhere."""

    began_from: Point
    states: list[Entry]  # of all that the job has written, as the rank's old machine sees them
    own: list[bytes]  # those that the rank has written itself
    stale: dict[bytes, bool]


def state_of(path: bytes) -> Entry:
    if _is_below_a_link(path):
        return Entry(path)
    try:
        found = os.lstat(path)
        if stat.S_ISREG(found.st_mode):
            return Entry(path, found.st_mode, found.st_size, found.st_mtime_ns, inode=found.st_ino)
        return Entry(path, found.st_mode, target=os.readlink(path) if stat.S_ISLNK(found.st_mode) else b"")
    except OSError:
        return Entry(path)


def _is_below_a_link(path: bytes) -> bool:
    """Paths are recorded with their links resolved, so such a path now leads to another name's file."""
    folder = os.fsdecode(os.path.dirname(path))
    return not is_direct(folder, follow=True) and os.path.realpath(folder) != folder  # the first is much faster


def _digest(state: Entry) -> bytes:
    """Leaves out the inode, so that a user can put a copy in the file's place."""
    return xxhash.xxh3_128_digest(msgspec.msgpack.encode(structs.replace(state, inode=0)))


class _Record:
    """What one interval has of one path."""

    def __init__(self, interval: Path, path: bytes) -> None:
        self.path, self.folder = path, interval / xxhash.xxh3_128_hexdigest(path)

    def was(self) -> Entry:
        return decode_entry((self.folder / "was").read_bytes())

    def notes(self) -> dict[Path, bytes]:
        return {note: note.read_bytes() for note in self.folder.glob("by.*")}

    def explains_the_file(self) -> bool:
        """Whether the job may have put the file in its present state. Other workers may be writing it meanwhile."""
        state, notes = state_of(self.path), self.notes().values()
        is_noted = any(note[:1] != _IDLE or note[1:] == _digest(state) for note in notes)
        return is_noted or state != state_of(self.path)

    def may_undo(self) -> bool:
        """Whether this machine finds the file just as the job has left it, or as it was."""
        state, notes = state_of(self.path), self.notes()
        busy = [note for note, text in notes.items() if text[:1] == _BUSY]
        if any(_is_locked(self.folder.parents[2] / note.name) for note in busy):
            (self.folder / "foreign").touch()  # the worker is only paused, so its rank's call may yet run
        if (self.folder / "foreign").exists():
            return False
        if _digest(state) in (_digest(self.was()), *(text[1:] for text in notes.values())):
            return True
        first, lasts = (self.folder / "was").stat().st_mtime_ns, [note.stat().st_mtime_ns for note in busy]
        return any(not state.mode or first <= os.lstat(self.path).st_ctime_ns < at + _CALL_NS for at in lasts)

    def undo(self) -> bool:
        """False if there is nothing to undo here. The record then stays, since it may be of another machine's file."""
        was, state = self.was(), state_of(self.path)
        if was == state and not any(self.folder.glob("piece.*")):
            return False
        if _is_below_a_link(self.path):
            raise NotADirectoryError(self.path)
        (self.folder / "by.undo").write_bytes(_BUSY)
        self._put_back(was, state)
        return True

    def _put_back(self, was: Entry, state: Entry) -> None:
        path = Path(os.fsdecode(self.path))
        is_same_file = (stat.S_IFMT(was.mode), was.target, was.inode) == (
            stat.S_IFMT(state.mode),
            state.target,
            state.inode,
        )
        is_whole = all((self.folder / f"piece.{number}").exists() for number in pieces_between(0, was.size))
        if state.mode and is_whole and not is_same_file:
            path.rmdir() if stat.S_ISDIR(state.mode) else path.unlink()
        if stat.S_ISDIR(was.mode):
            path.mkdir(parents=True, exist_ok=True)
            path.chmod(stat.S_IMODE(was.mode))
        elif was.mode:
            path.parent.mkdir(parents=True, exist_ok=True)
        if stat.S_ISLNK(was.mode) and not is_same_file:
            os.symlink(was.target, path)
        if stat.S_ISREG(was.mode):
            with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                for piece in self.folder.glob("piece.*"):
                    (self.folder / "by.undo").touch()  # so that the next attempt can finish an undo that is cut short
                    file.seek(int(piece.suffix[1:]) * PIECE_BYTES)
                    file.write(piece.read_bytes())
                file.truncate(was.size)
            set_attributes(was, path)


class Elsewhere:
    """One worker's part. `on_first_change` gets a file's state before this worker first changes it."""

    def __init__(self, parent: Path, attempt: int, began_from: Point, on_first_change: Callable[[Entry], None]) -> None:
        """Undoes what older attempts did from `began_from` on."""
        self._began_from, self._on_first_change = began_from, on_first_change
        self._journal, self._note = parent / str(attempt) / JOURNAL, f"by.{secrets.token_hex(8)}"
        self.stale: dict[bytes, bool] = {}  # with whether the job may still append to the file, or write it anew
        self._paths = defaultdict[int, set[bytes]](set)  # by rank, those that it has changed
        self._was_there: dict[bytes, bool] = {}  # before this worker first changed it
        self._left: dict[bytes, Entry] = {}  # the state in which this worker has left each path in this interval
        self._unflushed: set[bytes] = set()
        self._listed: set[bytes] = set()
        self._under_way = Counter[bytes]()
        self._mapped: set[bytes] = set()  # in this interval; such a map counts as a call that is under way
        self._spent = defaultdict[bytes, list[_Record]](list)  # older attempts' records that leave nothing to undo here
        with taking_over(parent, attempt) as older:
            for number in reversed(older):
                self._undo(parent / str(number) / FENCED, number)
            self._journal.mkdir(exist_ok=True)
        # It lists the paths that this worker knows of. The lock on it shows that the worker is alive.
        self._list = self._journal.with_name(self._note).open("wb", buffering=0)
        fcntl.flock(self._list, fcntl.LOCK_EX)
        self._interval = self._journal
        self.turn(0)
        self._closed = threading.Event()
        self._renewer = threading.Thread(target=self._renew_notes, name="elsewhere", daemon=True)

    def _undo(self, journal: Path, attempt: int) -> None:
        for interval in (one for one in reversed(intervals_in(journal)) if (attempt, one) >= self._began_from):
            paths = [decode_entry(was.read_bytes()).path for was in journal.glob(f"{interval}/*/was")]
            records = [_Record(journal / str(interval), path) for path in sorted(paths)]
            renamed = [record for record in records if (record.folder / "renamed").exists()]
            # A renamed file leaves its new name only once it is back under its old one, so renames are undone together.
            blocked = [] if all(record.may_undo() for record in renamed) else renamed
            returning = [record for record in renamed if not os.path.lexists(record.path)]
            for record in _in_order_of_undoing(records):
                with suppress(OSError):
                    if record not in blocked and record.may_undo():
                        self._spent[record.path].append(record)
                        if record.undo():
                            self._remove_spent(record.path)
                        continue
                blocked = renamed if record in returning else blocked
                if not stat.S_ISDIR((was := record.was()).mode) or was != state_of(record.path):
                    self._mark_stale(was, is_plain=not (record.folder / "linked").exists())

    def _mark_stale(self, wanted: Entry, is_plain: bool = True) -> None:
        """A write does what the job means only if the name is, and should be, that of a plain file or of nothing."""
        is_plain &= all(not one.mode or stat.S_ISREG(one.mode) for one in (wanted, state_of(wanted.path)))
        self.stale[wanted.path] = self.stale.get(wanted.path, True) and is_plain and not _has_several_names(wanted.path)

    def _remove_spent(self, path: bytes) -> None:
        """Once the file changes, the next worker would take such a record for one that has yet to be undone."""
        for record in self._spent.pop(path):
            remove_tree(record.folder)

    def expect(self, states: Iterable[Entry], excuses: Callable[[Entry], bool] = lambda state: False) -> None:
        """The job relies on these states."""
        for state in sorted(states, key=lambda state: state.path):
            self._add_to_list(state.path)
            if stat.S_ISDIR(state.mode) and not _is_below_a_link(state.path):
                with suppress(OSError):
                    os.makedirs(state.path, stat.S_IMODE(state.mode), exist_ok=True)
                if stat.S_ISDIR(state_of(state.path).mode):
                    continue
            if _digest(state_of(state.path)) != _digest(state) and not excuses(state):
                self._mark_stale(state)

    def assign(self, rank: int, paths: Iterable[bytes]) -> None:
        """From now on these files' states are saved with the rank."""
        self._paths[rank].update(paths)

    def receive(self, rank: int, carried: Carried) -> None:
        def has_been_written_since(state: Entry) -> bool:
            is_namesake = state.path in self._paths[rank] and state_of(state.path).inode != state.inode
            return not is_namesake and _Record(self._interval, state.path).explains_the_file()

        self.assign(rank, carried.own)
        self.expect(carried.states, has_been_written_since)
        for path, is_plain in carried.stale.items():
            self._mark_stale(Entry(path), is_plain)

    def _add_to_list(self, path: bytes) -> None:
        if path not in self._listed:
            self._listed.add(path)
            self._list.write(path + b"\0")

    def before_change(self, rank: int, path: bytes, start: int = 0, end: int = END) -> Callable[[], None]:
        """By default the whole file is about to go. Returns what to call when the rank's call has run."""
        record, state = _Record(self._interval, path), state_of(path)
        if path in self._spent:
            with taking_over(self._journal.parents[1], int(self._journal.parent.name)):
                self._remove_spent(path)
        if not self._renewer.ident:
            self._renewer.start()
        if path not in self._was_there:
            self._on_first_change(state)
            self._add_to_list(path)
            self._was_there[path] = bool(state.mode)
        self._paths[rank].add(path)
        self._unflushed.add(path)
        with fenced_if_missing():
            if path not in self._left:
                record.folder.mkdir(exist_ok=True)
                publish(record.folder / "was", msgspec.msgpack.encode(state), durably=True)
                if _has_several_names(path):  # records are kept by name, so an undo could part the names or mix states
                    (record.folder / "foreign").touch()
                    (record.folder / "linked").touch()
            was = record.was()
            if state != self._left.get(path, was) and not record.explains_the_file():
                (record.folder / "foreign").touch()
            for number in pieces_between(start, min(end, was.size, state.size)):
                if not os.access(path, os.R_OK):
                    (record.folder / "foreign").touch()
                elif not (piece := record.folder / f"piece.{number}").exists():
                    publish(piece, read_piece(os.fsdecode(path), number), durably=True)
        self._write_note(record, +1)
        return lambda: self._write_note(record, -1)

    def before_stores(self, rank: int, path: bytes) -> None:
        """The file is mapped, so it may change at any moment for the rest of the interval."""
        self._mapped.add(path)
        self.before_change(rank, path)()

    def note_rename(self, *paths: bytes) -> None:
        """One file is about to pass from one of these names to the other, or to have both."""
        for path in paths:
            (_Record(self._interval, path).folder / "renamed").touch()
        if self._mapped.intersection(paths):
            self._mapped.update(paths)

    def _renew_notes(self) -> None:
        """A note's time tells until when the job may have changed the file."""
        while not self._closed.wait(_RENEW_EVERY_S):
            for path in self._mapped.union(self._under_way):
                with suppress(OSError):  # the interval is new, or has been fenced
                    os.utime(_Record(self._interval, path).folder / self._note)

    def _write_note(self, record: _Record, calls: int) -> None:
        self._under_way += Counter({record.path: calls})  # which drops a count of 0
        is_busy = record.path in self._under_way or record.path in self._mapped
        self._left[record.path] = state = state_of(record.path)
        with (
            fenced_if_missing(),
            open(os.open(record.folder / self._note, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as note,
        ):
            note.write((_BUSY if is_busy else _IDLE) + _digest(state))

    def before_read(self, path: bytes) -> None:
        if path in self.stale:
            raise CannotKeepFiles(
                f"the job needs {os.fsdecode(path)!r}, which lies outside its directory and could not follow a move or "
                "a rollback. Write it in the working directory, or in TMPDIR"
            )

    def before_folder_goes(self, path: bytes) -> None:
        """Once the folder is renamed or removed, nothing would show that it had lacked a file."""
        for name in self.stale:
            if name.startswith(path + b"/"):
                self.before_read(name)

    def flush(self) -> None:
        while self._unflushed:
            flush_file(os.fsdecode(self._unflushed.pop()))

    def turn(self, interval: int) -> None:
        if self._interval != (folder := self._journal / str(interval)):
            with fenced_if_missing():
                folder.mkdir(exist_ok=True)
            self._interval, self._left, self._mapped = folder, {}, set()

    def states(self) -> list[Entry]:
        """As they were when the present interval began. Other workers' ranks may have run on since then."""
        states = []
        for path in sorted(set[bytes]().union(*self._paths.values())):
            state = state_of(path)
            with suppress(FileNotFoundError):
                state = _Record(self._interval, path).was()
            if state.mode or self._was_there.get(path, True):
                states.append(state)
            else:  # it was a temporary file
                del self._was_there[path]
                for paths in self._paths.values():
                    paths.discard(path)
        # No file is ever in such a state.
        return states + [Entry(path, 0 if self.stale[path] else stat.S_IFLNK, -1) for path in sorted(self.stale)]

    def carried(self, rank: int) -> Carried:
        """The rank may read what any other has written."""
        paths = {path for one in self._journal.parent.glob("by.*") for path in one.read_bytes().split(b"\0")[:-1]}
        return Carried(self._began_from, list(map(state_of, paths)), list(self._paths[rank]), dict(self.stale))

    def drop(self, rank: int) -> None:
        self._paths.pop(rank, None)

    def forget_before(self, interval: int) -> None:
        for number in [number for number in intervals_in(self._journal) if number <= interval][:-1]:
            remove_tree(self._journal / str(number))

    def close(self) -> None:
        self._closed.set()
        self._list.close()


def _in_order_of_undoing(records: list[_Record]) -> Iterator[_Record]:
    """They are sorted by path. Each is undone before the next is chosen.

    What has gone returns first, if its folder is there. Then what is there is put back, contents before their folder.
    Last come the contents of folders whose places a file or link had taken.
    """
    present, waiting = [], []
    for record in records:
        if state_of(record.path).mode:
            present.append(record)
        elif stat.S_ISDIR(state_of(os.path.dirname(record.path)).mode):
            yield record
        else:
            waiting.append(record)
    yield from reversed(present)
    yield from waiting


def _has_several_names(path: bytes) -> bool:
    with suppress(OSError):
        return not stat.S_ISDIR((found := os.lstat(path)).st_mode) and found.st_nlink > 1
    return False


def _is_locked(path: Path) -> bool:
    with open(path, "ab") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False
