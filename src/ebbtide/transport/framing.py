"""Cuts a stream of bytes into frames, each of which is preceded by its length."""

import struct
from collections.abc import Iterator

LENGTH = struct.Struct("<I")


class FramingError(Exception):
    """The bytes that arrived cannot be frames from a correct sender."""


class Framer:
    """Reassembles frames of up to `most_bytes`. It copies only those that span several reads, and those once."""

    def __init__(self, most_bytes: int) -> None:
        self._most_bytes = most_bytes
        self._pieces: list[memoryview] = []  # the start of a length or of a frame
        self._missing = LENGTH.size
        self._in_frame = False

    def set_limit(self, most_bytes: int) -> None:
        """Applies from the next frame on."""
        self._most_bytes = most_bytes

    def split(self, data: bytes) -> Iterator[bytes | memoryview]:
        """The frames that these bytes complete."""
        view, start, total = memoryview(data), 0, len(data)
        while (end := start + self._missing) <= total:
            whole: bytes | memoryview = view[start:end]
            if self._pieces:
                whole, self._pieces = b"".join([*self._pieces, whole]), []
            start = end
            if self._in_frame:
                self._in_frame, self._missing = False, LENGTH.size
                yield whole
            else:
                self._in_frame, (self._missing,) = True, LENGTH.unpack(whole)
                if self._missing > self._most_bytes:
                    raise FramingError(f"a frame of {self._missing} bytes is over the limit of {self._most_bytes}")
        if start < total:
            self._pieces.append(view[start:])
            self._missing = end - total
