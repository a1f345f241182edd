"""What a worker has used of its machine in each iteration, as `peer.Done` reports it."""

import os
from pathlib import Path
from time import perf_counter, process_time, thread_time

from msgspec import structs

from ebbtide import linux
from ebbtide.protocol.peer import Done
from ebbtide.runtime.worker.turns import Turns

SURVEY_EVERY_S = 1.0  # memory and child processes are read from /proc, which costs too much for every iteration


class Usage:
    def __init__(self, turns: Turns) -> None:
        self._turns = turns
        self._surveyed_at, self._children_s = 0.0, linux.descendants_cpu_s(os.getpid())
        self._helpers_s = process_time() - thread_time() + self._children_s

    def complete(self, done: Done) -> tuple[Done, list[tuple[float, float]]]:
        """Fills in the usage since the last call. Also returns when the worker had a core, for the history."""
        held_s, waited_s, turns, spans = self._turns.account(done.iteration)
        memory_bytes = 0
        if (now := perf_counter()) - self._surveyed_at > SURVEY_EVERY_S:
            self._surveyed_at, self._children_s = now, linux.descendants_cpu_s(os.getpid())
            _, resident, shared, *_ = map(int, Path("/proc/self/statm").read_bytes().split())
            memory_bytes = (resident - shared) * os.sysconf("SC_PAGE_SIZE")
        before_s = self._helpers_s
        self._helpers_s = max(process_time() - thread_time() + self._children_s, before_s)
        used_s = held_s + self._helpers_s - before_s
        return structs.replace(done, used_s=used_s, core_wait_s=waited_s, turns=turns, memory_bytes=memory_bytes), spans
