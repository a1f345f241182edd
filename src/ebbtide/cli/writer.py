"""The process that writes an attached job's output, and records how far each stream has got.

A write and its record are two steps. They are taken here, in a session of their own, so that a command which is killed
never stops between them. The script imports nothing of Ebbtide's, and so starts at once.
"""

import os
import select
import struct
import sys
from contextlib import suppress

# The descriptor to write to, the place of the stream's record, the attempt, the offset, and the length of what follows.
ORDER = struct.Struct("<iqqqq")
RECORD = struct.Struct("<qq")  # an attempt, and the offset up to which the stream has been written


def write_some(descriptor: int, data: memoryview) -> int:
    try:
        return os.write(descriptor, data)
    except BlockingIOError:  # another process that shares the pipe has made it non-blocking
        select.select([], [descriptor], [])
        return 0


def serve(records: int) -> None:
    """Takes orders from its standard input, which is a socket, and answers each with an error number or 0."""
    while len(head := sys.stdin.buffer.read(ORDER.size)) == ORDER.size:
        descriptor, place, attempt, offset, length = ORDER.unpack(head)
        if len(data := memoryview(sys.stdin.buffer.read(length))) < length:
            return
        written = number = 0
        try:
            while written < length:
                written += write_some(descriptor, data[written:])
        except OSError as error:
            number = error.errno or 1
        if written:
            with suppress(OSError):  # a full home must not stop the output
                os.pwrite(records, RECORD.pack(attempt, offset + written), place)
        os.write(0, bytes([number]))


if __name__ == "__main__":
    with suppress(ConnectionError):  # the command has died
        serve(int(sys.argv[1]))
