"""How long this process has stood in the kernel's queue for a core."""

import contextlib
import os


class Queueing:
    def __init__(self) -> None:
        self._file: int | None = None
        self._total_ns = 0
        with contextlib.suppress(FileNotFoundError):  # a kernel built without CONFIG_SCHED_INFO does not count it
            self._file = os.open("/proc/self/schedstat", os.O_RDONLY)
        self.take_s()

    def take_s(self) -> float:
        """Since the last call."""
        if self._file is None:
            return 0.0
        before_ns, self._total_ns = self._total_ns, int(os.pread(self._file, 128, 0).split()[1])
        return (self._total_ns - before_ns) / 1e9
