"""Memory that is made ready an iteration before it is needed."""

import contextlib
import mmap
import threading
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

LEAST_BYTES = 1 << 20
MARGIN_BYTES = 4096  # for a parcel's header, and for a state whose small values vary in length


class Buffers:
    """Touching fresh memory costs more than filling it, so a thread does that while the iteration before computes."""

    def __init__(self) -> None:
        self._ready: dict[int, list[NDArray[np.uint8]]] = {}  # by the iteration at whose start they are needed
        self._lock = threading.Lock()

    def reserve(self, iteration: int, sizes: Sequence[int]) -> None:
        """Also drops what went unused. Blocks may still be arriving for the iteration before this one."""
        large = [size + MARGIN_BYTES for size in sizes if size >= LEAST_BYTES]
        if large or self._ready:
            with self._lock:
                self._ready = {at: ready for at, ready in self._ready.items() if at == iteration - 1}
                if large:
                    self._ready[iteration] = []
                    threading.Thread(target=self._touch, args=(iteration, large), name="buffers", daemon=True).start()

    def take(self, size: int) -> NDArray[np.uint8]:
        """Uninitialised, and the caller's to keep. Any thread may call this."""
        if size >= LEAST_BYTES:
            with self._lock:
                for ready in self._ready.values():
                    for at, buffer in enumerate(ready):
                        if 0 <= len(buffer) - size <= 2 * MARGIN_BYTES:
                            return ready.pop(at)[:size]
        return np.empty(size, np.uint8)

    def _touch(self, iteration: int, sizes: list[int]) -> None:
        for size in sizes:
            # Not malloc, which would keep the memory after the block has moved on or the copy is stored.
            pages = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
            with contextlib.suppress(OSError):  # the kernel has no huge pages
                pages.madvise(mmap.MADV_HUGEPAGE)
            buffer = np.frombuffer(pages, np.uint8)
            buffer[:: mmap.PAGESIZE] = 0
            with self._lock:
                if iteration not in self._ready:
                    return
                self._ready[iteration].append(buffer)
