"""The `FILE`s that a block's C memory leads to: their positions, and copies of those that are only read."""

import ctypes
import os
import stat
import weakref
from contextlib import suppress

from ebbtide.job.ranks import heap, writers
from ebbtide.job.ranks.heap import libc
from ebbtide.job.ranks.losses import LostError

_BUFFER_AT, _DESCRIPTOR_AT = 56, 112  # in glibc's `FILE`
_BUFFER_BYTES = 4096

libc.ftell.argtypes, libc.ftell.restype = [ctypes.c_size_t], ctypes.c_long
libc.fseek.argtypes = ctypes.c_size_t, ctypes.c_long, ctypes.c_int
libc.fileno.argtypes = [ctypes.c_size_t]
libc.setvbuf.argtypes = ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int, ctypes.c_size_t
libc.fopen.restype = ctypes.c_size_t


class Stream:
    """A `FILE` as it was at one time."""

    def __init__(self, file: int) -> None:
        self._file, self.position, self._path = file, int(libc.ftell(file)), b""
        self.is_nameless = nameless_contents(libc.fileno(file), most_bytes=0) is not None
        if self.position >= 0 and not libc["__fwritable"](ctypes.c_size_t(file)):
            with suppress(OSError):
                self._path = os.readlink(b"/proc/self/fd/%d" % libc.fileno(file))

    @property
    def has_more_to_read(self) -> bool:
        return os.path.isfile(self._path) and self.position < os.path.getsize(self._path)

    def copy(self, owner: object) -> int:
        """A stream that is open for as long as `owner` lives.

        One that is being written stays shared, so that no block writes over another's lines.
        """
        if not os.path.isfile(self._path):
            return self._file
        if not (file := int(libc.fopen(self._path, b"re"))):
            raise OSError(f"cannot open {os.fsdecode(self._path)} again for each block")
        libc.setvbuf(file, buffer := libc.malloc(_BUFFER_BYTES), 0, _BUFFER_BYTES)
        os.lseek(libc.fileno(file), self.position, os.SEEK_SET)
        weakref.finalize(owner, _close_descriptor, file, buffer).atexit = False
        return file


def _close_descriptor(file: int, buffer: int) -> None:
    """The library may have closed the stream, and then it has that buffer no more. Or it may be about to."""
    if heap.is_file(file, heap.size_at(file) or 0) and heap.word_at(file + _BUFFER_AT) == buffer:
        descriptor = ctypes.c_int.from_address(file + _DESCRIPTOR_AT)
        libc.close(descriptor.value)
        descriptor.value = -1


def nameless_contents(descriptor: int, most_bytes: int = -1) -> bytes | None:
    """None unless it is a file with no name, as from `tmpfile`, which can travel only with its descriptor."""
    with suppress(OSError):
        status, path = os.fstat(descriptor), f"/proc/self/fd/{descriptor}"
        if stat.S_ISREG(status.st_mode) and not status.st_nlink and not os.readlink(path).startswith("/memfd:"):
            with open(path, "rb") as file:
                return file.read(most_bytes)
    return None


def position_of(file: int, first: int) -> int | tuple[int, bytes] | None:
    """Of a C `FILE`: None if it has not moved, and -1 for a pipe that has been read.

    A nameless file's comes with its contents.
    """
    if (position := libc.ftell(file)) < 0:
        return -1 if libc["__freadable"](ctypes.c_size_t(file)) and libc["__fbufsize"](ctypes.c_size_t(file)) else None
    if libc["__fwriting"](ctypes.c_size_t(file)):
        writers.flush_c(file)
    if libc["__fwritable"](ctypes.c_size_t(file)) and (contents := nameless_contents(libc.fileno(file))) is not None:
        return position, contents
    return None if position == first else position


def set_position(file: int, position: int | tuple[int, bytes], holder: str, inherits: str | None) -> None:
    if isinstance(position, tuple):
        position, contents = position
        writers.flush_c(file)
        with open(f"/proc/self/fd/{libc.fileno(file)}", "r+b") as target:
            target.truncate(target.write(contents))
    if position < 0:
        raise LostError(f"{holder} leads to a pipe that has been read, and that cannot be wound forward")
    if not libc["__fwritable"](ctypes.c_size_t(file)):
        _seek(file, position)
    elif not inherits:
        writers.flush_c(file)
        if os.fstat(libc.fileno(file)).st_size < position:
            raise LostError(f"{holder} leads to a file that was emptied when its block was built again")
        _seek(file, position)


def _seek(file: int, position: int) -> None:
    """C++'s streams use only the descriptor of their `FILE`, which must then neither read ahead nor note a position."""
    if heap.word_at(file + _BUFFER_AT):
        libc.fseek(file, position, os.SEEK_SET)
    else:
        os.lseek(libc.fileno(file), position, os.SEEK_SET)
