"""A trial: small frames between the workers of one machine, through shared memory. It relies on x86's ordering."""

import mmap
import os
import struct
import threading

from ebbtide import linux

SIZE = 1 << 18
LARGEST = SIZE // 8
_AWAKE, _READ, _WRITTEN, _DATA = 0, 8, 16, 256  # three words on cache lines of their own, and where the bytes start
_ENTRY = struct.Struct("<II")  # its length, and how many frames had gone by socket before it
_fence = threading.Lock()


class Ring:
    """One reader, which makes it, and one writer."""

    def __init__(self, path: str | None = None) -> None:
        descriptor = os.open(path, os.O_RDWR) if path else linux.memfd_create("ring")
        os.ftruncate(descriptor, _DATA + SIZE + LARGEST + 16)
        self.path = f"/proc/{os.getpid()}/fd/{descriptor}"
        self._map = mmap.mmap(descriptor, 0)
        self.words = memoryview(self._map).cast("Q")
        self.by_socket = 0

    def put(self, frame: bytes) -> bool:
        words, size = self.words, len(frame)
        at = words[_WRITTEN]
        if not words[_AWAKE] or size > LARGEST or at - words[_READ] > SIZE // 2:
            return False
        start = _DATA + at % SIZE
        self._map[start : start + 8 + size] = _ENTRY.pack(size, self.by_socket) + frame
        words[_WRITTEN] = at + 8 + size
        return True

    @property
    def awake(self) -> bool:
        with _fence:
            return bool(self.words[_AWAKE])

    def wake(self, awake: bool) -> None:
        with _fence:
            self.words[_AWAKE] = awake

    def get(self) -> bytes | None:
        words = self.words
        at = words[_READ]
        if at == words[_WRITTEN]:
            return None
        start = _DATA + at % SIZE
        size, after = _ENTRY.unpack_from(self._map, start)
        if after > self.by_socket:
            return None
        frame = self._map[start + 8 : start + 8 + size]
        words[_READ] = at + 8 + size
        return frame
