"""Records what the builds have put in each file of the working directory, before hooks change it.

The record goes with the file. A job that starts from this one can so tell its build's changes from the hooks'.
"""

import errno
import mmap
import os
import re
import stat
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from typing import BinaryIO, NamedTuple

from msgspec import Struct, msgpack
from xxhash import xxh3_64

from ebbtide.job.ranks import sources, sqlite_locks, unflushed, writers
from ebbtide.job.ranks.context import process
from ebbtide.runtime.worker import file_parts, time_stamps
from ebbtide.runtime.worker.carried_files import PIECE_BYTES
from ebbtide.runtime.worker.file_parts import HDF5, SQLITE, Outline
from ebbtide.store.files import StoredFile

JobStamp = tuple[str, str]  # hashes of a job's code and of its parameters

START = -1  # stands for the block of a piece that was not appended
_HEAD_BYTES = 16
# How much of one file is read for parts, and for checksums after the first, since every block's build may write it.
_MOST_PARSED_BYTES, _MOST_HASHED_BYTES = 16 << 20, 256 << 20


class Piece(Struct, frozen=True, array_like=True):
    """Bytes that one build has written. If they were still in a buffer, they may have landed beyond their `offset`."""

    offset: int
    size: int
    head: bytes
    checksum: bytes

    def place_in(self, file: BinaryIO, may_be_later: bool, taken: Iterable[int] = ()) -> int | None:
        """Where the file has it, other than at the offsets that are `taken`."""
        size, at = os.fstat(file.fileno()).st_size, self.offset
        while 0 <= at <= size - self.size:
            if (not self.size or at not in taken) and piece_of(file, at, at + self.size).checksum == self.checksum:
                return at
            if not may_be_later:
                break
            with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as contents:
                at = contents.find(self.head, at + 1)
        return None


class Built(Struct, array_like=True):
    """The record of one file."""

    pieces: dict[int, Piece]  # by the block that has appended each
    outline: Outline | None = None
    is_replaced: bool = False  # a hook has begun the file anew
    may_be_read: bool = False
    inputs: bytes = b""  # a hash of the build's code, and of the shipped files that it has read
    job: JobStamp = ("", "")

    @staticmethod
    def of(entry: StoredFile) -> "Built | None":
        return msgpack.decode(entry.built, type=Built) if entry.built else None


def piece_of(file: BinaryIO, start: int, end: int, more: bytes = b"") -> Piece:
    """Of the file's bytes between the offsets, followed by `more`. Holes are not read."""
    digest = xxh3_64(seed=(size := end - start + len(more)))

    def read(at: int, count: int) -> bytes:
        stored = os.pread(file.fileno(), max(min(count, end - at), 0), at)
        return stored + more[max(at - end, 0) :][: count - len(stored)]

    for at in range(start, start + size, PIECE_BYTES):
        if (more or _has_data(file, at)) and (data := read(at, PIECE_BYTES)) != bytes(len(data)):
            digest.update(b"%d:" % (at - start))
            digest.update(data)
    return Piece(start, size, read(start, _HEAD_BYTES), digest.digest())


def _has_data(file: BinaryIO, at: int) -> bool:
    try:
        return os.lseek(file.fileno(), at, os.SEEK_DATA) < at + PIECE_BYTES
    except OSError as error:
        return error.errno != errno.ENXIO


def _version(status: os.stat_result) -> tuple[int, int]:
    return status.st_size, status.st_mtime_ns


def _inputs_of(shipped: list[str]) -> bytes:
    """Of the current build. A large file counts by its size and its beginning."""
    digest = xxh3_64(sources.digest_of_build(tuple(sources.trees(process.current.modules.values()))))
    for path in sorted(shipped):
        if os.path.isfile(path) and not path.endswith(".py"):
            with open(path, "rb") as file:
                digest.update(b"%d %b" % (os.path.getsize(path), file.read(PIECE_BYTES)))
    return digest.digest()


def is_librarys(path: str) -> bool:
    """Whether its bytes mean something only as a whole."""
    return file_parts.head_of(path).startswith((HDF5, SQLITE))


class _Opening(NamedTuple):
    """How a build found a file that it was about to write."""

    is_as_built: bool = True
    is_new: bool = True  # or emptied
    end: int | None = None  # if it appends
    outline: Outline | None = None  # if hooks had written it


class BuiltFiles:
    """A worker's records. `is_as_built` tells that no hook has written a file. A user is one build of a block."""

    def __init__(self, is_as_built: Callable[[str], bool], job: JobStamp) -> None:
        self._job = job
        self.records: dict[str, Built] = {}
        self._is_as_built = is_as_built
        self._openings: defaultdict[int, dict[str, _Opening]] = defaultdict(dict)
        self._finished: set[int] = set()  # the users whose builds have ended
        self._versions: dict[str, tuple[int, int]] = {}  # of each file when it was last recorded
        self._inputs: dict[int, bytes] = {}  # by block
        self._parsed, self._hashed = Counter[str](), Counter[str]()

    def note_writing(self, path: str, user: int, flags: int) -> None:
        """The user is about to open the file."""
        if user in self._finished:
            if record := self.records.get(path):
                record.is_replaced |= bool(flags & os.O_TRUNC) or not os.path.exists(path)
            return
        if path in self._openings[user] and not flags & os.O_TRUNC:
            return
        size = os.path.getsize(path) if os.path.isfile(path) else None
        first = self._openings[user].get(path) or _Opening(size is None or self._is_as_built(path))
        is_new, outline = size is None or bool(flags & os.O_TRUNC), None
        if not (first.is_as_built or is_new) and (old := self.records.get(path)) and old.outline:
            with writers.own_work(), sqlite_locks.logs_kept():
                outline = self._outline(path)
        end = (size or 0) if flags & os.O_APPEND and not flags & os.O_TRUNC else None
        self._openings[user][path] = _Opening(first.is_as_built, is_new, end, outline)

    def note_built(
        self, user: int, block: int, again: bool, used: Mapping[str, os.stat_result], shipped: list[str]
    ) -> None:
        """The build may have written the files that it has `used` by means that are not seen. It has read `shipped`."""
        self._finished.add(user)
        if used:
            time_stamps.draws_uuids = sources.may_name(process.current.modules.values(), re.compile("uuid4"))
        openings = self._openings.pop(user, {})
        changed = (path for path, status in used.items() if self._versions.get(path) != _version(status))
        for path, opening in ({path: _Opening() for path in changed if self._is_as_built(path)} | openings).items():
            if opening.is_as_built or not again:  # or the file has got back what the hooks had written
                self._record(path, block, opening)
                if record := self.records.get(path):
                    record.inputs = self._inputs.get(block) or self._inputs.setdefault(block, _inputs_of(shipped))

    def _record(self, path: str, block: int, opening: _Opening) -> None:
        old = self.records.pop(path, None)
        if opening.is_new:  # so the build has done as much work itself
            del self._parsed[path], self._hashed[path]
        with suppress(OSError):  # it has been removed
            if not stat.S_ISREG((status := os.lstat(path)).st_mode) or self._hashed[path] > _MOST_HASHED_BYTES:
                return
            start = None if is_librarys(path) else opening.end
            more = unflushed.end_of(path)
            with open(path, "rb") as file:
                piece = piece_of(file, min(start or 0, status.st_size), status.st_size, more)
            self._hashed[path] += piece.size
            self._versions[path] = _version(status)
            if start is not None:
                self.records[path] = record = old if old and not opening.is_new else Built({})
                record.pieces.setdefault(block, piece)
                record.outline = None
            elif opening.is_new or opening.is_as_built:
                self.records[path] = Built({START: piece}, None if more else self._outline(path))
            elif old and old.outline and opening.outline and (outline := self._outline(path)):
                outline = file_parts.with_changes(old.outline, opening.outline, outline)
                self.records[path] = old if outline is old.outline else Built({}, outline)
            elif old and old.pieces == {START: piece}:
                self.records[path] = old

    def _outline(self, path: str) -> Outline | None:
        with suppress(*file_parts.ERRORS):
            size, has_arrays = os.path.getsize(path), file_parts.head_of(path).startswith(HDF5)
            self._parsed[path] += min(size, _MOST_PARSED_BYTES // 4) if has_arrays else size  # those are only hashed
            if self._parsed[path] <= _MOST_PARSED_BYTES:
                with file_parts.parts_of(path) as whole:
                    return whole.outline() if whole and whole.is_quick_to_hash() else None
        return None

    def adopt(self, path: str, entry: StoredFile) -> None:
        """The file has got the contents that came with this entry."""
        old = self.records.pop(path, None)
        if record := Built.of(entry):
            self.records[path] = record
        elif entry.writing == "built":
            self._record(path, START, _Opening())
            if old and path in self.records:
                self.records[path].inputs = old.inputs

    def encode(self, path: str, may_be_read: bool) -> bytes:
        if not (record := self.records.get(path)):
            return b""
        record.may_be_read, record.job = record.may_be_read or may_be_read, self._job
        return msgpack.encode(record)
