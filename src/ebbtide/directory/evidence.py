"""What a worker writes down about its calls on a file elsewhere, to prove later that the file's bytes are the job's.

A worker notes the file's state after each call. That leaves two gaps: a rank may be killed within a call, and somebody
else may write during one. So before each call the worker also notes what the call is about to leave: the checksums of
the pages that it writes, or of the bytes that it appends.
"""

import os
import stat
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from typing import BinaryIO

import msgspec
import xxhash
from msgspec import Struct

from ebbtide.snapshot.file_events import END
from ebbtide.snapshot.view import is_direct
from ebbtide.store.trees import Entry

PAGE_BYTES = 4096  # a kill cuts a write short only at a multiple of this in the file
SUM_BYTES = 8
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


def page_sum(offset: int, page: bytes) -> bytes:
    """A page keeps its checksum when the file grows past it and leaves a hole. All empty pages have the same."""
    page = page.rstrip(b"\0")
    return xxhash.xxh3_64_digest(page, offset if page else 0)


def page_sums(offset: int, data: bytes) -> list[bytes]:
    return [page_sum(offset + at, data[at : at + PAGE_BYTES]) for at in range(0, len(data), PAGE_BYTES)]


def sums_at(file: BinaryIO, *offsets: int) -> bytes:
    """The present checksums of the pages in which these offsets lie."""
    starts = {offset - offset % PAGE_BYTES for offset in offsets}
    return b"".join(page_sum(start, os.pread(file.fileno(), PAGE_BYTES, start)) for start in starts)


def sums_after_write(file: BinaryIO, start: int, data: Data) -> tuple[bytes, int]:
    """The checksums that the written pages are about to have, and the offset at which the write ends."""
    sums, end = bytearray(), start
    for share in _by_page(start, data):
        page, skipped = share, end % PAGE_BYTES
        if len(share) < PAGE_BYTES:
            old = os.pread(file.fileno(), PAGE_BYTES, end - skipped).ljust(PAGE_BYTES, b"\0")
            page = old[:skipped] + share + old[skipped + len(share) :]
        sums += page_sum(end - skipped, page)
        end += len(share)
    return bytes(sums), end


def sum_after_cut(file: BinaryIO, size: int) -> bytes:
    start = size - size % PAGE_BYTES
    return page_sum(start, os.pread(file.fileno(), size - start, start))


def appending(size: int, data: Data) -> Call:
    return Call(appends=[(len(share), xxhash.xxh3_64_digest(share)) for share in _by_page(size, data)])


def accounts_for(notes: Collection[Note], file: BinaryIO, growth: int) -> bool:
    """Whether the workers' appends add up to this many bytes, with or without each of those that were under way."""
    rests = {growth - sum(note.appended_bytes for note in notes)}
    for note in notes:
        for shares in (call.appends for call in note.calls):
            cut_short = _matching_bytes(shares, file, note.state.size) if note.state else 0
            lengths = 0, cut_short, sum(length for length, _ in shares)
            rests = {rest - length for rest in rests for length in lengths if length <= rest}
    return 0 in rests


def is_tail_of(calls: Sequence[Call], file: BinaryIO, start: int, size: int) -> bool:
    """Whether some of these appends, in some order, whole or cut short, have written all from `start` on."""
    waiting = [call.appends for call in calls]
    while start < size and waiting:
        length, shares = max((_matching_bytes(shares, file, start), shares) for shares in waiting)
        start += length
        waiting.remove(shares)
    return start == size


def _matching_bytes(shares: list[tuple[int, bytes]], file: BinaryIO, start: int) -> int:
    matched = 0
    for length, checksum in shares:
        if xxhash.xxh3_64_digest(os.pread(file.fileno(), length, start + matched)) != checksum:
            break
        matched += length
    return matched


def _by_page(start: int, data: Data) -> Iterator[bytes]:
    """Splits what is written at `start` where the file's pages end."""
    rest, wanted = b"", PAGE_BYTES - start % PAGE_BYTES
    for part in data():
        rest, at = rest + part, 0
        while len(rest) - at >= wanted:
            yield rest[at : at + wanted]
            at, wanted = at + wanted, PAGE_BYTES
        rest = rest[at:]
    if rest:
        yield rest
