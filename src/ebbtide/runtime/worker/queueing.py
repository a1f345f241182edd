"""How long the kernel has run other processes on the worker's core, in the middle of the worker's blocks."""

import contextlib
import os
from collections.abc import Callable
from time import thread_time


class Queueing:
    """The kernel also counts the waits after each wake-up, so its figure is capped by the blocks' time off the core."""

    def __init__(self, clock: Callable[[], float]) -> None:
        self._off_core_s = 0.0  # while blocks ran
        self._clock = clock
        self._began_s: float | None = None
        self._file: int | None = None
        self._total_ns = 0
        with contextlib.suppress(FileNotFoundError):  # a kernel built without CONFIG_SCHED_INFO does not count it
            self._file = os.open("/proc/self/schedstat", os.O_RDONLY)
        self.take()

    def start(self) -> None:
        """Blocks are about to run."""
        self._began_s = self._clock() - thread_time()

    def stop(self) -> None:
        if self._began_s is not None:
            self._off_core_s += self._clock() - thread_time() - self._began_s
        self._began_s = None

    def yielded(self, for_s: float) -> None:
        """The worker has let another process run while it polled for a message, which no block is timed for."""
        if self._began_s is not None:
            self._off_core_s -= for_s

    def take(self) -> tuple[float, float]:
        """The seconds since the last call for which blocks waited for the kernel, and those for which they slept."""
        self.stop()
        off_core_s, self._off_core_s, before_ns = max(self._off_core_s, 0.0), 0.0, self._total_ns
        if self._file is not None:
            self._total_ns = int(os.pread(self._file, 128, 0).split()[1])
        queued_s = min(off_core_s, (self._total_ns - before_ns) / 1e9)
        return queued_s, off_core_s - queued_s
