"""Undoes what a job's older attempts did outside its directory, newest interval first."""

import fcntl
import os
import stat
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import structs

from ebbtide.base.folders import remove_tree
from ebbtide.directory.evidence import Call, is_below_a_link, state_of
from ebbtide.directory.journal import decode_entry, names_below
from ebbtide.directory.records import KeptTime, Record
from ebbtide.directory.twins import Twins
from ebbtide.store.trees import Entry


class Undoing:
    """One worker's pass over the fenced journals. It waits up to `patience_s` for their workers to end."""

    def __init__(self, patience_s: float) -> None:
        self.refused: dict[bytes, Record] = {}  # the earliest record of each path that is not as it was before that
        self.unsafe: set[bytes] = set()  # a paused worker's rank may yet change these
        self._spent = defaultdict[bytes, list[Record]](list)  # records that leave nothing to undo here
        self._left = defaultdict[bytes, list[Record]](list)  # and those that could not be undone
        self._intervals: list[Path] = []
        self._twins = Twins()
        self._deadline = time.monotonic() + patience_s

    def undo(self, interval: Path) -> None:
        self._intervals.append(interval)
        paths = sorted(decode_entry(was.read_bytes()).path for was in interval.glob("*/was"))
        records = [record for path in paths if not (record := Record(interval, path)).has("settled")]
        self.unsafe.update(record.path for record in records if self._may_yet_change(record))
        renamed = {record.path: record for record in records if record.has("renamed")}
        # A renamed file leaves its new name only once it is back under its old one, so renames are undone together.
        if not (is_blocked := not all(map(self._may_undo, renamed.values()))):
            for record in renamed.values():  # the proof of one rests on others, which go as they are undone
                record.before_undoing(is_vague=True)
            _find_owners(renamed)
            _rename_back(renamed)
        returning = {path for path in renamed if not os.path.lexists(path)}
        for record in _in_order_of_undoing(records):
            if not (is_blocked and record.path in renamed) and self._try(record):
                self.refused.pop(record.path, None)
                continue
            is_blocked |= record.path in returning
            self._left[record.path].append(record)
            self.refused[record.path] = record
            if record.is_as_it_was() and not record.has("linked") and record.path not in self.unsafe:
                del self.refused[record.path]
        _put_times_back(interval, set(paths))

    def has_seen_the_last_of(self, path: bytes) -> bool:
        """Whether the journals show that the undone work has left no file of this name, on whatever host."""
        records = [Record(interval, path) for interval in self._intervals]
        with suppress(FileNotFoundError):  # another worker has just begun to change it
            notes = [note for record in records for note in record.notes().values()]
            is_left = any(note.calls or (note.state and note.state.mode) for note in notes)
            return any(record.undone.exists() for record in records) and not is_left
        return False

    def has_records_of(self, path: bytes) -> bool:
        return path in self._spent or path in self._left

    def retire(self, path: bytes) -> None:
        """Once the file changes, the next worker would take its older records for ones that have yet to be undone."""
        for record in self._spent.pop(path, ()):
            with suppress(FileNotFoundError):  # a record counts only while it has this file
                (record.folder / "was").unlink()
            remove_tree(record.folder)
        for record in self._left.pop(path, ()):
            with suppress(FileNotFoundError):  # a worker on another machine has undone it
                record.mark("settled")

    def _may_undo(self, record: Record) -> bool:
        if record.path in self.unsafe or not record.may_undo():
            return False
        is_parted = record.has("linked") and not 0 < record.was().inode == state_of(record.path).inode
        return not is_parted or bool(self._twin_of(record))

    def _twin_of(self, record: Record) -> bytes | None:
        is_gone = record.has("linked") and 0 < record.was().inode != state_of(record.path).inode
        return self._twins.find(record.was()) if is_gone else None

    def _try(self, record: Record) -> bool:
        with suppress(OSError):
            if self._may_undo(record):
                has_changed = record.undo(self._twin_of(record))
                record.undone.touch()
                self._spent[record.path].append(record)
                if has_changed:
                    self.retire(record.path)
                return True
        return False

    def _may_yet_change(self, record: Record) -> bool:
        busy = (worker for worker, note in record.notes().items() if note.calls or record.has("mapped"))
        for worker in busy:
            while is_locked(record.folder.parents[2] / f"by.{worker}"):
                if time.monotonic() >= self._deadline:
                    return True
                time.sleep(0.02)
        return False


def _put_times_back(interval: Path, changed: set[bytes]) -> None:
    for record in interval.glob("*.time"):
        with suppress(OSError, msgspec.DecodeError):
            kept = msgspec.msgpack.decode(record.read_bytes(), type=KeptTime)
            record.unlink()
            has_no_contents = stat.S_IFMT(state_of(kept.path).mode) in (stat.S_IFDIR, stat.S_IFLNK)
            if has_no_contents and (kept.is_the_jobs or kept.path in changed):
                os.utime(kept.path, ns=(kept.modified_ns, kept.modified_ns), follow_symlinks=False)


def _find_owners(records: dict[bytes, Record]) -> None:
    """Earlier releases kept no owners, and their renamed files return as copies. A folder is known by a file in it."""
    names = {state_of(path).inode: path for path in records}
    for old, record in records.items():
        new = names.get(record.was().inode or -1, b"")
        while old in records and new in records:
            records[old].keep_access(new)
            old, new = os.path.dirname(old), os.path.dirname(new)


def _rename_back(records: dict[bytes, Record]) -> None:
    """A file that returns by a rename keeps all that a copy might lose. The records put right whatever this leaves."""
    origins = [(origin, record.path) for record in records.values() for origin in record.folder.glob("from.*")]
    for origin, new in sorted(origins, key=lambda pair: pair[0].name, reverse=True):
        old = origin.read_bytes()
        origin.unlink()
        pairs = [(new + below, old + below) for below in map(os.fsencode, ["", *names_below(os.fsdecode(new))])]
        is_known = all(path in records for pair in pairs for path in pair)
        has_come = state_of(new).mode and os.lstat(new).st_ino == int(origin.suffix[1:])
        if is_known and has_come and not is_below_a_link(old):
            for source, target in pairs:
                records[source].before_undoing(Call(leaves=Entry(source)))
                records[target].before_undoing(Call(structs.replace(state_of(source), path=target)), is_vague=True)
            with suppress(OSError):
                os.rename(new, old)


def _in_order_of_undoing(records: list[Record]) -> Iterator[Record]:
    """They are sorted by path. Each is undone before the next is chosen.

    What has gone returns first, if its folder is there. Then what is there is put back, contents before their folder.
    Last come the contents of folders whose places a file or link had taken.
    """
    present, waiting = [], []
    for record in records:
        if (state := state_of(record.path)).inode and not record.was().mode and os.lstat(record.path).st_nlink > 1:
            yield record  # a new hard link, whose proof would not outlast the undo of its file
        elif state.mode:
            present.append(record)
        elif stat.S_ISDIR(state_of(os.path.dirname(record.path)).mode):
            yield record
        else:
            waiting.append(record)
    yield from reversed(present)
    yield from waiting


def is_locked(path: Path) -> bool:
    """Whether the worker that has made this file is alive."""
    with suppress(FileNotFoundError), open(path, "rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False
