"""Memory that is made ready before it is needed."""

import ctypes
import mmap
import threading
import time
import weakref
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from ebbtide.net.bulk import fresh_bytes

LEAST_BYTES = 1 << 20
MARGIN_BYTES = 4096  # for a parcel's header, and for a state whose small values vary in length
STEP_BYTES = 4 << 20  # populated at a time: meanwhile no thread of the process can map or unmap memory
PAUSE_S, SPREAD_S = 0.02, 1.0  # after each step and in all, or a host's workers would take all its cores at once
MADV_POPULATE_WRITE = 23

Bytes = NDArray[np.uint8]

# Not mmap's own method, which keeps the GIL. Advice that a kernel does not know only leaves the work for later.
_madvise = ctypes.CDLL(None).madvise
_madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int


class Buffers:
    """Getting fresh pages can cost many times as much as filling them, so a thread does it while the job iterates.

    That changes no byte, so a buffer can be used before the thread has reached it.
    """

    def __init__(self) -> None:
        self._sizes: list[int] = []
        self._reserved: list[Bytes] = []
        self._lock = threading.Lock()

    def reserve(self, sizes: Sequence[int], on_ready: Callable[[], object] | None = None) -> None:
        """Replaces the last reservation, reusing what fits. `on_ready` is called in another thread."""
        sizes = [size for size in sizes if size >= LEAST_BYTES]
        if sizes == self._sizes and not on_ready:
            return
        with self._lock:
            self._sizes = sizes
            wanted = [_mapped(size + MARGIN_BYTES) if (kept := self._pop(size)) is None else kept for size in sizes]
            self._reserved = wanted[:]
        threading.Thread(target=self._populate, args=(sizes, wanted, on_ready), name="buffers", daemon=True).start()

    def take(self, size: int) -> Bytes:
        """Uninitialised, and the caller's to keep. Any thread may call this."""
        with self._lock:
            buffer = self._pop(size)
        return fresh_bytes(size) if buffer is None else buffer[:size]

    def lend(self, size: int) -> Bytes:
        """As `take`, but the memory is reserved again once nothing refers to it."""
        with self._lock:
            buffer = self._pop(size)
        if buffer is None:
            return fresh_bytes(size)
        loan = np.frombuffer(buffer.data, np.uint8, size)  # not a slice, whose own views would refer past it
        weakref.finalize(loan, self._take_back, buffer)
        return loan

    def _take_back(self, buffer: Bytes) -> None:
        # Without the lock, since a collection can bring any thread here at any moment.
        if len(self._reserved) < len(self._sizes):
            _madvise(buffer.ctypes.data, len(buffer), mmap.MADV_FREE)  # the kernel may have it if memory runs short
            self._reserved.append(buffer)

    def _pop(self, size: int) -> Bytes | None:
        for at, buffer in enumerate(self._reserved):
            if 0 <= len(buffer) - size <= 2 * MARGIN_BYTES:
                return self._reserved.pop(at)
        return None

    def _populate(self, sizes: list[int], buffers: list[Bytes], on_ready: Callable[[], object] | None) -> None:
        steps = [buffer[at : at + STEP_BYTES] for buffer in buffers for at in range(0, len(buffer), STEP_BYTES)]
        for step in steps:
            if self._sizes is not sizes:
                break
            _madvise(step.ctypes.data, len(step), MADV_POPULATE_WRITE)
            time.sleep(min(PAUSE_S, SPREAD_S / len(steps)))
        if on_ready:
            on_ready()


def _mapped(size: int) -> Bytes:
    # Not malloc, which would keep the memory after the block has moved on.
    buffer = np.frombuffer(mmap.mmap(-1, size, mmap.MAP_PRIVATE), np.uint8)
    _madvise(buffer.ctypes.data, size, mmap.MADV_HUGEPAGE)
    return buffer
