"""Memory that is made ready an iteration before it is needed."""

import ctypes
import mmap
import threading
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from ebbtide.net.bulk import fresh_bytes

LEAST_BYTES = 1 << 20
MARGIN_BYTES = 4096  # for a parcel's header, and for a state whose small values vary in length
MADV_POPULATE_WRITE = 23

# Not mmap's own method, which keeps the GIL. Advice that a kernel does not know only leaves the work for later.
_madvise = ctypes.CDLL(None).madvise
_madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int


class Buffers:
    """Getting fresh pages can cost more than filling them, so a thread does it while the iteration before computes.

    That changes no byte, so a buffer can be used before the thread has reached it.
    """

    def __init__(self) -> None:
        self._reserved: dict[int, list[NDArray[np.uint8]]] = {}  # by the iteration at whose start they are needed
        self._lock = threading.Lock()

    def reserve(self, iteration: int, sizes: Sequence[int]) -> None:
        """Also drops what went unused. Blocks may still be arriving for the iteration before this one."""
        fresh = [_mapped(size + MARGIN_BYTES) for size in sizes if size >= LEAST_BYTES]
        if fresh or self._reserved:
            with self._lock:
                self._reserved = {at: kept for at, kept in self._reserved.items() if at == iteration - 1}
                if fresh:
                    self._reserved[iteration] = fresh[:]
                    threading.Thread(target=_populate, args=(fresh,), name="buffers", daemon=True).start()

    def take(self, size: int) -> NDArray[np.uint8]:
        """Uninitialised, and the caller's to keep. Any thread may call this."""
        if size >= LEAST_BYTES:
            with self._lock:
                for reserved in self._reserved.values():
                    for at, buffer in enumerate(reserved):
                        if 0 <= len(buffer) - size <= 2 * MARGIN_BYTES:
                            return reserved.pop(at)[:size]
        return fresh_bytes(size)


def _mapped(size: int) -> NDArray[np.uint8]:
    # Not malloc, which would keep the memory after the block has moved on or the copy is stored.
    return np.frombuffer(mmap.mmap(-1, size, mmap.MAP_PRIVATE), np.uint8)


def _populate(buffers: list[NDArray[np.uint8]]) -> None:
    for buffer in buffers:
        _madvise(buffer.ctypes.data, len(buffer), mmap.MADV_HUGEPAGE)
    for buffer in buffers:
        _madvise(buffer.ctypes.data, len(buffer), MADV_POPULATE_WRITE)
