"""Memory for an image's pages. Finding fresh pages takes the kernel longer than the copy, so it is done ahead."""

import ctypes
import mmap
import threading
from contextlib import suppress

_HUGE_PAGE_BYTES = 2 << 20
_MADV_HUGEPAGE = 14


class Buffer:
    """Holds the pages of one image at a time. The next copy into it overwrites them."""

    def __init__(self) -> None:
        self._memory = memoryview(bytearray())
        self._growing = threading.Lock()

    def __len__(self) -> int:
        return len(self._memory)

    def reserve(self, size: int) -> memoryview:
        """The first `size` bytes. If the buffer must grow, it takes some room to spare, and touches every page."""
        with self._growing:  # a pause can begin while another thread still touches pages, by writing zeros
            if size > len(self._memory):
                room = (size + size // 16) // _HUGE_PAGE_BYTES * _HUGE_PAGE_BYTES + _HUGE_PAGE_BYTES
                memory = mmap.mmap(-1, room, mmap.MAP_PRIVATE)
                with suppress(OSError):  # a kernel may have no huge pages
                    memory.madvise(_MADV_HUGEPAGE)
                self._memory = memoryview(memory)
                ctypes.memset(ctypes.addressof(ctypes.c_char.from_buffer(memory)), 0, room)  # which releases the GIL
            return self._memory[:size]
