"""Memory for an image's pages. Finding fresh pages takes the kernel longer than the copy, so it is done ahead."""

import threading

from ebbtide.base.memory import fresh_bytes

_SPARE_BYTES = 1 << 20


class Buffer:
    """Holds the pages of one image at a time. The next copy into it overwrites them."""

    def __init__(self) -> None:
        self._memory = fresh_bytes(0)
        self._growing = threading.Lock()

    def __len__(self) -> int:
        return len(self._memory)

    def reserve(self, size: int) -> memoryview:
        """The first `size` bytes. If the buffer must grow, it takes some room to spare, and touches every page."""
        with self._growing:  # a pause can begin while another thread still gets the memory
            if size > len(self._memory):
                self._memory = fresh_bytes(0)  # first, so that both sizes are never held at once
                self._memory = fresh_bytes(size + size // 16 + _SPARE_BYTES)
            return self._memory[:size]
