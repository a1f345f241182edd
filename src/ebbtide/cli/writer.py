"""The process that writes an attached job's output, and records how far each stream has got.

A write and its record are two steps. They are taken here, in a session of their own, so that a command which is killed
never stops between them. The script imports nothing of Ebbtide's, and so starts at once.

The writer itself may die too, with its control group or its computer. So it also keeps two files beside the records:

    .writing    the write that is under way, and where in a regular file it begins
    .flushed    a copy of the records that is on the disk, as is the output that it tells of; renewed each second
"""

import os
import select
import stat
import struct
import sys
import time
from contextlib import suppress

# The descriptor to write to, the place of the stream's record, the attempt, the offset, and the length of what follows.
ORDER = struct.Struct("<iqqqq")
RECORD = struct.Struct("<qq")  # an attempt, and the offset up to which the stream has been written
_WRITING = struct.Struct("<qqqQqq")  # a record's place and its next value; a file's inode, and the range to be written
_FLUSHED = struct.Struct("<36sQqQq")  # the id of this boot, and the inode and size of each output. The records follow
_OUTPUTS = (1, 2)
_FLUSH_EVERY_S = 1.0
_ANY_STREAM = -1


def write_some(descriptor: int, data: memoryview) -> int:
    try:
        return os.write(descriptor, data)
    except BlockingIOError:  # another process that shares the pipe has made it non-blocking
        select.select([], [descriptor], [])
        return 0


def recover(records: int, path: str) -> list[str]:
    """Makes the records tell of no output that is lost. Returns the arguments for `serve`'s `Unrecorded` ranges."""
    sizes, unrecorded, is_cut = dict(map(_inode_and_size, _OUTPUTS)), list[tuple[int, ...]](), False
    with suppress(OSError, struct.error), open(f"{path}.writing", "rb") as file:
        place, attempt, offset, inode, start, end = _WRITING.unpack(file.read())
        is_recorded = os.pread(records, RECORD.size, place) == RECORD.pack(attempt, offset)
        if inode and inode in sizes:
            is_cut = sizes[inode] < (end if is_recorded else start)
            unrecorded = [] if is_recorded else [(inode, start, min(end, sizes[inode]), place)]
    with suppress(OSError, struct.error), open(f"{path}.flushed", "rb") as file:
        boot, *outputs = _FLUSHED.unpack(file.read(_FLUSHED.size))
        if is_cut or boot != _boot():
            flushed, flushed_sizes = file.read(), dict(zip(outputs[::2], outputs[1::2], strict=True))
            os.pwrite(records, flushed, 0)
            os.ftruncate(records, len(flushed))
            same = [inode for inode in flushed_sizes if inode and inode in sizes]
            is_whole = not os.path.exists(f"{path}.writing")  # as when a writer has ended in order
            unrecorded = [] if is_whole else [(one, flushed_sizes[one], sizes[one], _ANY_STREAM) for one in same]
    return [",".join(map(str, one)) for one in unrecorded]


class Unrecorded:
    """A range of an output file that an earlier writer may have filled, with the bytes that are due next."""

    def __init__(self, argument: str) -> None:
        self.inode, self.start, self.end, self.place = map(int, argument.split(","))

    def take(self, descriptor: int, place: int, data: memoryview) -> int:
        """How many of these bytes the file has already. From the first that differ, it is taken to have none."""
        if self.start >= self.end or self.place not in (place, _ANY_STREAM):
            return 0
        there = b""
        with suppress(OSError), open(f"/proc/self/fd/{descriptor}", "rb") as file:
            there = os.pread(file.fileno(), min(len(data), self.end - self.start), self.start)
        is_alike = bool(there) and data[: len(there)] == there
        self.start = self.start + len(there) if is_alike else self.end
        return len(there) if is_alike else 0


def serve(records: int, path: str, unrecorded: list[Unrecorded]) -> None:
    """Takes orders from its standard input, which is a socket, and answers each with an error number or 0."""
    writing, flush_at = -1, 0.0
    with suppress(OSError):  # a full home must not stop the output
        writing = os.open(f"{path}.writing", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
    while True:
        if flush_at < float("inf") and not _has_order_before(flush_at):
            _flush(records, path, unrecorded)
            flush_at = float("inf")
        if len(head := sys.stdin.buffer.read(ORDER.size)) < ORDER.size:
            return
        descriptor, place, attempt, offset, length = ORDER.unpack(head)
        if len(data := memoryview(sys.stdin.buffer.read(length))) < length:
            return
        (inode, size), number = _inode_and_size(descriptor), 0
        written = sum(one.take(descriptor, place, data) for one in unrecorded if one.inode == inode)
        with suppress(OSError):
            start = size - written
            os.pwrite(writing, _WRITING.pack(place, attempt, offset + length, inode, start, start + length), 0)
        try:
            while written < length:
                written += write_some(descriptor, data[written:])
        except OSError as error:
            number = error.errno or 1
        with suppress(OSError):
            if written:
                os.pwrite(records, RECORD.pack(attempt, offset + written), place)
            if number:
                os.ftruncate(writing, 0)
        os.write(0, bytes([number]))
        flush_at = min(flush_at, time.monotonic() + _FLUSH_EVERY_S)


def _has_order_before(deadline: float) -> bool:
    """No order can wait in the buffer, since each is sent only once the last has been answered."""
    left_s = deadline - time.monotonic()
    return left_s > 0 and bool(select.select([0], [], [], left_s)[0])


def _flush(records: int, path: str, unrecorded: list[Unrecorded]) -> None:
    with suppress(OSError):
        outputs = list[int]()
        for descriptor, (inode, size) in zip(_OUTPUTS, map(_inode_and_size, _OUTPUTS), strict=True):
            if inode:
                os.fsync(descriptor)
            outputs += (
                inode,
                min([size, *(one.start for one in unrecorded if one.inode == inode and one.start < one.end)]),
            )
        with open(os.open(draft := f"{path}.draft", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
            file.write(_FLUSHED.pack(_boot(), *outputs) + os.pread(records, os.fstat(records).st_size, 0))
            file.flush()
            os.fsync(file.fileno())
        os.replace(draft, f"{path}.flushed")


def _inode_and_size(descriptor: int) -> tuple[int, int]:
    """Zeros, unless it is a regular file."""
    with suppress(OSError):
        if stat.S_ISREG((found := os.fstat(descriptor)).st_mode):
            return found.st_ino, found.st_size
    return 0, 0


def _boot() -> bytes:
    with open("/proc/sys/kernel/random/boot_id", "rb") as file:
        return file.read(36)


def main(records: str, path: str, *arguments: str) -> None:
    unrecorded = list(map(Unrecorded, arguments))
    with suppress(ConnectionError):  # the command has died
        serve(int(records), path, unrecorded)
    _flush(int(records), path, unrecorded)
    with suppress(OSError):
        os.unlink(f"{path}.writing")


if __name__ == "__main__":
    main(*sys.argv[1:])
