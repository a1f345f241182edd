"""Measures what a worker uses of its machine in each iteration, and how fast its core runs, for `peer.Done`."""

import contextlib
import os
from collections.abc import Callable
from time import perf_counter, process_time, thread_time

import numpy as np
from msgspec import structs

from ebbtide.base import linux
from ebbtide.launcher.cores.probe import PROBE_EVERY_S, Probe
from ebbtide.launcher.cores.turns import Turns
from ebbtide.protocol.peer import Done

READ_PROC_EVERY_S = 1.0  # memory and child processes are read from /proc, which costs too much for every iteration


class Queueing:
    """Measures how long the kernel has run other processes on the worker's core while blocks were running.

    The kernel's figure includes the wait after each wake-up, so it is capped by the blocks' time off the core.
    """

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


class Usage:
    """Adds to each `Done` the core time, the waits for cores, the memory and the core's speed."""

    def __init__(self, turns: Turns, queueing: Queueing, machine_cores: int) -> None:
        self._turns, self._queueing, self._machine_cores = turns, queueing, machine_cores
        self._statm = os.open("/proc/self/statm", os.O_RDONLY)
        self._probe, self._probed_at = Probe(), 0.0
        self._read_proc_at, self._children_s = 0.0, linux.children_cpu_s()
        self._helpers_s = process_time() - thread_time() + self._children_s

    def complete(self, done: Done) -> tuple[Done, list[tuple[float, float]]]:
        """Fills in the usage since the last call. Also returns when the worker had a core, for the history."""
        done = self._add_speed(done)
        held_s, waited_s, turns, spans = self._turns.account(done.iteration)
        memory_bytes = 0
        if (now := perf_counter()) - self._read_proc_at > READ_PROC_EVERY_S:
            self._read_proc_at, self._children_s = now, linux.children_cpu_s()
            _, resident, shared, *_ = map(int, os.pread(self._statm, 128, 0).split())
            memory_bytes = (resident - shared) * os.sysconf("SC_PAGE_SIZE")
        before_s = self._helpers_s
        self._helpers_s = max(process_time() - thread_time() + self._children_s, before_s)
        used_s = held_s + self._helpers_s - before_s
        return structs.replace(done, used_s=used_s, core_wait_s=waited_s, turns=turns, memory_bytes=memory_bytes), spans

    def _add_speed(self, done: Done) -> Done:
        """Adds nothing if the blocks mostly slept, since sleep takes as long on a slow or busy core as on any."""
        (queued_s, slept_s), now = self._queueing.take(), perf_counter()
        if 2 * slept_s >= np.frombuffer(done.timings, np.float32).sum() - queued_s:
            return done
        probe_s = 0.0
        if now - self._probed_at > PROBE_EVERY_S:
            self._probed_at, probe_s = now, self._probe.time_s()
        return structs.replace(done, queued_s=queued_s, probe_s=probe_s, machine_cores=self._machine_cores)
