"""Memory that processes of one machine share.

The memory is a file with no name, which other processes open through `/proc`. The kernel frees it when all of them have
closed it or died, so it cannot leak.
"""

import mmap
import os
import weakref

from ebbtide.base import linux


class SharedMemory:
    """New memory, filled with zeros. While this object lives, `name` and `descriptor` let other processes find it."""

    def __init__(self, purpose: str, nbytes: int) -> None:
        self.name = f"ebbtide-{purpose}-{os.urandom(16).hex()}"
        self.descriptor = linux.memfd_create(self.name)
        weakref.finalize(self, os.close, self.descriptor)
        os.ftruncate(self.descriptor, nbytes)
        self.memory = mmap.mmap(self.descriptor, 0)


def open_shared(pid: int, descriptor: int, name: str) -> mmap.mmap:
    """Raises OSError unless process `pid` has that memory open as `descriptor`."""
    # Find out what the file is before opening it for use, since the number may be another process's by now.
    handle = os.open(f"/proc/{pid}/fd/{descriptor}", os.O_PATH)
    try:
        if os.readlink(f"/proc/self/fd/{handle}") != f"/memfd:{name} (deleted)":
            raise FileNotFoundError(f"process {pid} does not hold {name}")
        with open(f"/proc/self/fd/{handle}", "r+b", buffering=0) as file:
            return mmap.mmap(file.fileno(), 0)
    finally:
        os.close(handle)
