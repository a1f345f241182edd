"""What a worker has used of its machine in each iteration, as `peer.Done` reports it."""

import os
from time import perf_counter, process_time, thread_time

import numpy as np
from msgspec import structs

from ebbtide import linux
from ebbtide.protocol.peer import Done
from ebbtide.runtime.worker.probe import Probe
from ebbtide.runtime.worker.queueing import Queueing
from ebbtide.runtime.worker.turns import Turns

SURVEY_EVERY_S = 1.0  # memory and child processes are read from /proc, which costs too much for every iteration
PROBE_EVERY_S = 0.2


class Usage:
    def __init__(self, turns: Turns, queueing: Queueing, machine_cores: int) -> None:
        self._turns, self._queueing, self._machine_cores = turns, queueing, machine_cores
        self._statm = os.open("/proc/self/statm", os.O_RDONLY)
        self._probe, self._probed_at = Probe(), 0.0
        self._surveyed_at, self._children_s = 0.0, linux.children_cpu_s()
        self._helpers_s = process_time() - thread_time() + self._children_s

    def complete(self, done: Done) -> tuple[Done, list[tuple[float, float]]]:
        """Fills in the usage since the last call. Also returns when the worker had a core, for the history."""
        done = self._add_speed(done)
        held_s, waited_s, turns, spans = self._turns.account(done.iteration)
        memory_bytes = 0
        if (now := perf_counter()) - self._surveyed_at > SURVEY_EVERY_S:
            self._surveyed_at, self._children_s = now, linux.children_cpu_s()
            _, resident, shared, *_ = map(int, os.pread(self._statm, 128, 0).split())
            memory_bytes = (resident - shared) * os.sysconf("SC_PAGE_SIZE")
        before_s = self._helpers_s
        self._helpers_s = max(process_time() - thread_time() + self._children_s, before_s)
        used_s = held_s + self._helpers_s - before_s
        return structs.replace(done, used_s=used_s, core_wait_s=waited_s, turns=turns, memory_bytes=memory_bytes), spans

    def _add_speed(self, done: Done) -> Done:
        """Blocks that mostly sleep, or wait for something else, take as long on a slow or a busy core as on any."""
        (queued_s, slept_s), now = self._queueing.take(), perf_counter()
        if 2 * slept_s >= np.frombuffer(done.timings, np.float32).sum() - queued_s:
            return done
        probe_s = 0.0
        if now - self._probed_at > PROBE_EVERY_S:
            self._probed_at, probe_s = now, self._probe.time_s()
        return structs.replace(done, queued_s=queued_s, probe_s=probe_s, machine_cores=self._machine_cores)
