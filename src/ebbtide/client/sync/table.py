"""A user's file to which jobs append, with the *ledger* that says which of its bytes are whose.

Syncs take turns by a lock on the file itself. Each change is in the ledger, and on the disk, before it is made. So
whichever sync comes next, of whichever job, can tell how far a killed one has got.
"""

import errno
import fcntl
import os
import shutil
import struct
import time
import zlib
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec
import psutil
from msgspec import Struct

from ebbtide.base.userfiles import deferring_signals
from ebbtide.client.state import TURN_S, wait_for_lock
from ebbtide.client.sync import disk
from ebbtide.store.trees import PIECE_BYTES

_NO_LOCKS = (errno.ENOLCK, errno.ENOSYS, errno.EOPNOTSUPP)
_WHOLE_FILE = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)  # a `struct flock`
_MOST_LINES = 16  # of a ledger, whose last whole line counts


class Owner(Struct, frozen=True, array_like=True):
    job: str  # empty if a later job of a chain has brought these bytes
    mark: int  # of the file in that job, as in `History`


class Range(Struct, array_like=True, eq=False):
    owner: Owner | None  # None for bytes that are being cut out
    at: int
    length: int
    checksum: int  # their CRC-32
    is_pending: bool = False  # they were about to be written here

    @property
    def end(self) -> int:
        return self.at + self.length


class Cut(Struct, frozen=True, array_like=True):
    at: int
    time_ns: int


class Ledger(Struct):
    ranges: list[Range] = []  # in the order in which they were added
    cuts: list[Cut] = []  # where bytes have been taken out; only those that no later cut lies before
    reordering_at: int | None = None  # from here on the file is being overwritten with its own bytes in another order

    def note_cut(self, at: int) -> None:
        self.cuts = [*(cut for cut in self.cuts if cut.at < at), Cut(at, time.time_ns())]

    def first_cut_since(self, time_ns: int) -> int | None:
        return next((cut.at for cut in self.cuts if cut.time_ns >= time_ns), None)


def read_ledger(file: Path) -> tuple[Ledger, int]:
    """With the number of its lines."""
    lines = file.read_bytes().splitlines() if file.exists() else []
    for line in reversed(lines):
        with suppress(msgspec.DecodeError):
            return msgspec.json.decode(line, type=Ledger), len(lines)
    return Ledger(), 0


class Table:
    """The open and locked file."""

    def __init__(self, descriptor: int, ledger_file: Path) -> None:
        self.descriptor, self._file = descriptor, ledger_file
        self._reordered = ledger_file.with_name(f"{ledger_file.name}.reordered")
        self.ledger, self._lines = read_ledger(ledger_file)
        self.has_ledger = bool(self._lines)
        if self.ledger.reordering_at is None:
            self._forget_beyond_the_end()

    def _forget_beyond_the_end(self) -> None:
        """What lay there has been cut off, or was never written. No power cut may then bring it back."""
        if len(within := [one for one in self.ledger.ranges if one.at < self.size]) < len(self.ledger.ranges):
            os.fdatasync(self.descriptor)
            self.ledger.ranges = within

    @property
    def size(self) -> int:
        return os.fstat(self.descriptor).st_size

    def read(self, at: int, length: int) -> bytes:
        return b"".join(self._pieces(at, length))

    def range_at(self, owner: Owner | None, at: int, length: int) -> Range:
        checksum = 0
        for piece in self._pieces(at, length):
            checksum = zlib.crc32(piece, checksum)
        return Range(owner, at, length, checksum)

    def is_intact(self, one: Range) -> bool:
        return one.end <= self.size and self.range_at(None, one.at, one.length).checksum == one.checksum

    def has_unowned(self, data: bytes, start: int) -> bool:
        """Whether these bytes lie anywhere from `start` on, outside the ranges that are intact."""
        owned = sorted((one.at, one.end) for one in self.ledger.ranges if self.is_intact(one))
        for gap_end, next_start in *owned, (self.size, self.size):
            for at in range(start, gap_end, PIECE_BYTES):
                if data in self.read(at, min(PIECE_BYTES + len(data), gap_end - at)):
                    return True
            start = max(start, next_start)
        return False

    def set_ranges(self, ranges: Iterable[Range]) -> None:
        self.ledger.ranges = [one for one in ranges if one.length]
        self._record()

    def add(self, owner: Owner, data: bytes) -> None:
        """Appends as any other writer does, since a script's `>>` takes no lock."""
        ranges, rest = self.ledger.ranges, memoryview(data)
        self.set_ranges([*ranges, Range(owner, self.size, len(data), zlib.crc32(data), is_pending=True)])
        with deferring_signals():
            with self._appending():
                while rest:
                    count = os.write(self.descriptor, rest)
                    at, last = os.lseek(self.descriptor, 0, os.SEEK_CUR) - count, ranges[-1] if ranges else None
                    if not (last and (last.owner, last.end, last.is_pending) == (owner, at, False)):
                        ranges.append(last := Range(owner, at, 0, 0))
                    last.length, last.checksum = last.length + count, zlib.crc32(rest[:count], last.checksum)
                    rest = rest[count:]
            os.fdatasync(self.descriptor)
            self.ledger.ranges = ranges
            self._record(must_flush=False)  # the pending range says the same

    def cut(self, ranges: list[Range], spared: int = 0) -> None:
        """Takes these intact ranges out of the file, but for their first `spared` bytes."""
        for one in ranges:
            if (staying := min(spared, one.length)) < one.length:
                place, going = self.ledger.ranges.index(one), one.length - staying
                parts = self.range_at(one.owner, one.at, staying), self.range_at(None, one.at + staying, going)
                self.ledger.ranges[place : place + 1] = parts
            spared -= staying
        self.set_ranges(self.ledger.ranges)
        self.finish_cutting()

    def finish_cutting(self) -> None:
        """Moves what has no owner to the file's end, and then cuts that off. Each step may be repeated."""
        with deferring_signals():
            self._finish_reordering()
            while cuts := sorted((one for one in self.ledger.ranges if not one.owner), key=lambda one: one.at):
                is_intact = self.is_intact(last := cuts[-1])  # or it has been cut off already
                if is_intact and last.end < self.size:
                    self._move_to_end(last)  # only once, since a busy script would always be ahead
                    is_intact = self.is_intact(last)
                if is_intact:
                    self.ledger.note_cut(last.at)
                    self._record()
                    self._cut_off(last)
                os.fdatasync(self.descriptor)
                self.set_ranges(one for one in self.ledger.ranges if one is not last)

    def _cut_off(self, cut: Range) -> None:
        """Spares what a script has appended since the cut was moved to the end."""
        with self._appending(), open(self.descriptor, "ab", closefd=False) as file:
            late = self.read(cut.end, self.size - cut.end)
            os.ftruncate(self.descriptor, cut.at)
            file.write(late)

    @contextmanager
    def _appending(self) -> Iterator[None]:
        fcntl.fcntl(self.descriptor, fcntl.F_SETFL, os.O_APPEND)
        try:
            yield
        finally:
            fcntl.fcntl(self.descriptor, fcntl.F_SETFL, 0)

    def _move_to_end(self, cut: Range) -> None:
        size = self.size
        with open(self._reordered, "wb", opener=disk.open_private) as file:
            file.writelines(self._pieces(cut.end, size - cut.end))
            file.writelines(self._pieces(cut.at, cut.length))
        disk.flush(self._reordered)
        disk.flush(self._reordered.parent)
        for later in (one for one in self.ledger.ranges if one.at >= cut.end):
            later.at -= cut.length
        self.ledger.reordering_at, cut.at = cut.at, size - cut.length
        self._record()
        self._finish_reordering()

    def _finish_reordering(self) -> None:
        if (at := self.ledger.reordering_at) is None:
            return
        with suppress(FileNotFoundError), open(self._reordered, "rb") as source:
            if at + os.fstat(source.fileno()).st_size <= self.size:  # or somebody has begun the file anew
                with open(self.descriptor, "r+b", closefd=False) as file:
                    file.seek(at)
                    shutil.copyfileobj(source, file)
                os.fdatasync(self.descriptor)
        self.ledger.reordering_at = None
        self.ledger.note_cut(at)
        self._forget_beyond_the_end()
        self._record()
        self._reordered.unlink(missing_ok=True)

    def _pieces(self, at: int, length: int) -> Iterator[bytes]:
        for start in range(at, at + length, PIECE_BYTES):
            yield os.pread(self.descriptor, min(PIECE_BYTES, at + length - start), start)

    def _record(self, must_flush: bool = True) -> None:
        line = b"\n" + msgspec.json.encode(self.ledger)
        if not 0 < self._lines < _MOST_LINES:
            disk.replace(self._file, line)
            self._lines = 1
            return
        with open(self._file, "ab", opener=disk.open_private) as file:
            file.write(line)
        self._lines += 1
        if must_flush:
            disk.flush(self._file)


@contextmanager
def opened_table(path: Path, ledger_file: Path) -> Iterator[Table]:
    while True:
        with open(os.open(path, os.O_RDWR | os.O_NOFOLLOW), "rb") as file:
            if not wait_for_lock(partial(_lock, file.fileno()), TURN_S):
                raise OSError(errno.EBUSY, "another process keeps it locked")
            if disk.is_named(file.fileno(), path):
                yield Table(file.fileno(), ledger_file)
                return


def _lock(descriptor: int) -> None:
    """Where a file system has no locks, syncs of one folder still take turns, by `taking_turns`."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        if not _is_locked_by_a_caller(descriptor):
            raise
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, _WHOLE_FILE)  # against other syncs under that same lock
    except OSError as error:
        if error.errno not in _NO_LOCKS:
            raise


def _is_locked_by_a_caller(descriptor: int) -> bool:
    """As in `flock table ebbtide run`, whose lock is held for this very command, and outlasts it."""
    table = os.fstat(descriptor)
    for pid in os.getpid(), *(parent.pid for parent in psutil.Process().parents()):
        with suppress(OSError):
            for number in os.listdir(f"/proc/{pid}/fd"):
                with suppress(OSError):
                    is_another_threads = pid == os.getpid() and not os.get_inheritable(int(number))
                    has_lock = not is_another_threads and "FLOCK" in Path(f"/proc/{pid}/fdinfo/{number}").read_text()
                    if has_lock and os.path.samestat(table, os.stat(f"/proc/{pid}/fd/{number}")):
                        return True
    return False
