"""What a worker writes down about its calls on a file elsewhere, to prove later that the file's bytes are the job's.

A worker notes the file's state after each call. That leaves two gaps: a rank may be killed within a call, and somebody
else may write during one. So before each call the worker also notes what the call is about to leave: the state of the
name, or the checksums of the bytes that it writes. See `pages.py` for those.
"""

import heapq
import os
import stat
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from typing import BinaryIO

import msgspec
import xxhash
from msgspec import Struct

from ebbtide.directory.pages import by_page
from ebbtide.snapshot.file_events import END
from ebbtide.snapshot.view import is_direct
from ebbtide.store.trees import PIECE_BYTES, Entry

_BUSY, _IDLE = b"+", b"-"
_HEAD_BYTES, _LENGTH_BYTES = 17, 4

Data = Callable[[], Iterable[bytes]]


def state_of(path: bytes) -> Entry:
    if is_below_a_link(path):
        return Entry(path)
    try:
        found = os.lstat(path)
        if stat.S_ISREG(found.st_mode):
            return Entry(path, found.st_mode, found.st_size, found.st_mtime_ns, inode=found.st_ino)
        return Entry(path, found.st_mode, target=os.readlink(path) if stat.S_ISLNK(found.st_mode) else b"")
    except OSError:
        return Entry(path)


def is_below_a_link(path: bytes) -> bool:
    """Paths are recorded with their links resolved, so such a path now leads to another name's file."""
    folder = os.fsdecode(os.path.dirname(path))
    return not is_direct(folder, follow=True) and os.path.realpath(folder) != folder  # the first is much faster


def digest(state: Entry) -> bytes:
    """Leaves out the inode, so that a user can put a copy in the file's place. The padding is part of the format."""
    fields = state.path, state.mode, state.size, state.modified_ns, state.target, 0, b"", (), 0, False, None
    return xxhash.xxh3_128_digest(msgspec.msgpack.encode(fields))


class Call(Struct, array_like=True, eq=False):
    """What a call that is under way may do to one name."""

    leaves: Entry | None = None  # the name gets just this state, by a removal or a rename
    makes: int = 0  # or it becomes an empty thing of this type, as `stat.S_IFMT` gives it
    sets_attributes: bool = False
    overwrites: bool = False
    appends: list[tuple[int, bytes]] = []  # the length and checksum of each page's share of the bytes
    start: int = 0  # they land here, unless another append comes first

    def may_leave(self, state: Entry) -> bool:
        if self.leaves:
            return digest(self.leaves) == digest(state)
        return bool(self.makes) and stat.S_IFMT(state.mode) == self.makes and not state.size


class Note(Struct, array_like=True):
    """One worker's account of one path, in one interval."""

    left: bytes = b""  # the digest of the state that it saw last
    state: Entry | None = None  # that state
    calls: list[Call] = []  # under way
    is_vague: bool = False  # the file has got bytes whose checksums the worker does not know
    has_overlapped: bool = False  # two of its calls were under way at once
    was_overtaken: bool = False  # the file has grown by more than one of its appends, during that call
    only_appends: bool = True
    appended_bytes: int = 0  # and by how much its other calls have made the file longer
    appended_from: int = END
    rewritten_to: int = 0  # the greatest size at which those other calls have found or left the job's file

    def see(self, state: Entry) -> None:
        self.left, self.state = digest(state), state

    def encode(self) -> bytes:
        body = msgspec.msgpack.encode(self)
        return (_BUSY if self.calls else _IDLE) + self.left + len(body).to_bytes(_LENGTH_BYTES) + body

    @staticmethod
    def decode(data: bytes) -> "Note":
        """A note that is half written, or comes from an earlier release, has only its head."""
        length = int.from_bytes(data[_HEAD_BYTES:][:_LENGTH_BYTES])
        with suppress(msgspec.DecodeError):
            return msgspec.msgpack.decode(data[_HEAD_BYTES + _LENGTH_BYTES :][:length], type=Note)
        calls = [] if data[:1] == _IDLE else [Call(overwrites=True)]
        return Note(data[1:_HEAD_BYTES], calls=calls, is_vague=True, only_appends=False)


def read_between(file: BinaryIO, start: int, end: int) -> Iterator[bytes]:
    while start < end and (part := os.pread(file.fileno(), min(end - start, PIECE_BYTES), start)):
        start += len(part)
        yield part


def appending(size: int, data: Data) -> Call:
    return Call(appends=[(len(share), xxhash.xxh3_64_digest(share)) for share in by_page(size, data())], start=size)


def accounts_for(notes: Collection[Note], file: BinaryIO, growth: int) -> bool:
    """Whether the workers' appends add up to this many bytes, with or without each of those that were under way."""
    rests = {growth - sum(note.appended_bytes for note in notes)}
    for note in notes:
        for shares in (call.appends for call in note.calls):
            cut_short = _matching_bytes(shares, file, note.state.size) if note.state else 0
            lengths = 0, cut_short, sum(length for length, _ in shares)
            rests = {rest - length for rest in rests for length in lengths if length <= rest}
    return 0 in rests


def find_appends(calls: Iterable[tuple[Call, int]], file: BinaryIO, ends: set[int]) -> Iterator[tuple[int, int]]:
    """The ranges that hold the bytes of these appends, each of which comes with a size that it has not gone beyond.

    An append begins where it meant to, or where another write `ends`.
    """
    waiting, present = sorted(calls, key=lambda one: -one[0].start), list[tuple[Call, int]]()
    starts = sorted(known := ends | {call.start for call, _ in waiting})
    while starts:
        start = heapq.heappop(starts)
        while waiting and waiting[-1][0].start <= start:
            present.append(waiting.pop())
        present = [(call, size) for call, size in present if size > start]
        for end in {start + _matching_bytes(call.appends, file, start) for call, _ in present} - {start}:
            yield start, end
            if end not in known:
                known.add(end)
                heapq.heappush(starts, end)


def _matching_bytes(shares: list[tuple[int, bytes]], file: BinaryIO, start: int) -> int:
    matched = 0
    for length, checksum in shares:
        if xxhash.xxh3_64_digest(os.pread(file.fileno(), length, start + matched)) != checksum:
            break
        matched += length
    return matched
