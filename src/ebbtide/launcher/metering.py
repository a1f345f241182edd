"""Measures what a worker's ranks use, and whether they get anywhere.

Processor time is read from the ranks' own clocks, and never from the worker's account of its children. So each second
is counted once.
"""

from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from os import getpid
from time import perf_counter

from ebbtide.base import linux
from ebbtide.fabric.events import Counters
from ebbtide.fabric.formats import RING_BYTES
from ebbtide.job.process.position import Position
from ebbtide.launcher.cores.probe import PROBE_EVERY_S, Probe
from ebbtide.launcher.cores.worker_core import WorkerCore
from ebbtide.launcher.interface import Activity, Usage
from ebbtide.launcher.resident import Resident

READ_MEMORY_EVERY_S = 1.0
BLOCKED_S = 0.5  # a rank counts as blocked once it has waited in vain for this long


@dataclass
class _Account:
    """One rank's use of this worker."""

    counters: Counters  # at the end of the last round
    clocks: dict[int, float] = field(default_factory=dict)  # of its processes, as last read
    cpu_s: float = 0.0
    cpu_at_round_s: float = 0.0
    cpu_at_activity_s: float = 0.0
    memory_bytes: int = 0
    partners: list[int] = field(default_factory=list)


class Meter:
    def __init__(self, residents: Mapping[int, Resident], machine_cores: int) -> None:
        """`residents` is kept current by its owner."""
        self._residents, self._machine_cores = residents, machine_cores
        self._accounts: dict[int, _Account] = {}
        self._cpu_s = self._busy_s = self._probed_at = self._read_memory_at = 0.0
        self._probe = Probe()

    def add(self, resident: Resident) -> None:
        self._accounts[resident.rank] = _Account(resident.ports.fabric.counters())
        self._read_memory_at = 0.0

    def cpu_s(self) -> float:
        """All that ranks have used on this worker. What a process uses after the last reading of its life is missed."""
        for rank, resident in self._residents.items():
            account, clocks = self._accounts[rank], {}
            for pid in resident.pids():
                with suppress(OSError):
                    clocks[pid] = linux.process_cpu_s(pid)
            used_s = sum(clock_s - account.clocks.get(pid, 0.0) for pid, clock_s in clocks.items())
            account.clocks = clocks
            account.cpu_s += used_s
            self._cpu_s += used_s
        return self._cpu_s

    def usage(self, iteration: int, core: WorkerCore) -> Usage:
        use, now = core.account(iteration), perf_counter()
        timings, sent_bytes, waits, ideal_s = {}, 0, 0, 0.0
        for rank, resident in self._residents.items():
            account, port = self._accounts[rank], resident.ports.fabric
            before, account.counters = account.counters, port.counters()
            polled_s = account.counters.wait_cpu_s - before.wait_cpu_s
            timings[rank] = [max(account.cpu_s - account.cpu_at_round_s - polled_s, 0.0)]
            account.cpu_at_round_s, account.partners = account.cpu_s, port.take_partners() or account.partners
            elsewhere = [partner for partner in account.partners if partner not in self._residents]
            sent = account.counters.bytes_sent - before.bytes_sent
            sent_bytes += sent * len(elsewhere) // len(account.partners) if account.partners else sent
            waits = max(waits, account.counters.waits - before.waits)
            ideal_s = max(ideal_s, account.counters.clock_s)
            if resident.hooks and (finished := resident.hooks.finished):
                timings[rank] = finished.seconds
        work_s = sum(map(sum, timings.values()))
        if core.only_sleeps:
            used_s, on_core_s = use.held_s, use.slept_s
        else:  # a worker with a whole core keeps it through its ranks' waits, which other jobs could have had
            used_s, on_core_s = work_s if core.is_whole else use.held_s + use.borrowed_s, work_s - use.borrowed_s
        memory_bytes = self._read_memory() if now - self._read_memory_at > READ_MEMORY_EVERY_S else 0
        probe_s = 0.0
        if not core.only_sleeps and now - self._probed_at > PROBE_EVERY_S:
            self._probed_at, probe_s = now, self._probe.time_s()
        return Usage(
            timings,
            sizes={rank: self._accounts[rank].memory_bytes for rank in self._residents},
            partners={rank: self._accounts[rank].partners for rank in self._residents},
            ideal_s=ideal_s,
            probe_s=probe_s,
            machine_cores=0 if core.only_sleeps else self._machine_cores,
            used_s=used_s,
            core_wait_s=use.waited_s,
            turns=use.turns if core.only_sleeps else max(waits, 1),
            sent_bytes=sent_bytes,
            memory_bytes=memory_bytes,
            spans=use.spans,
            on_core_s=max(on_core_s, 0.0),
        )

    def activity(self) -> Activity:
        self.cpu_s()
        counters = {rank: resident.ports.fabric.counters() for rank, resident in self._residents.items()}
        for rank, resident in self._residents.items():
            account = self._accounts[rank]
            self._busy_s += (account.cpu_s - account.cpu_at_activity_s) * resident.is_computing
            account.cpu_at_activity_s = account.cpu_s
        active = [resident for resident in self._residents.values() if resident.is_active]
        are_blocked = all(counters[resident.rank].idle_s >= BLOCKED_S for resident in active)
        waits = sorted(_wait_of(resident, counters[resident.rank]) for resident in active) if are_blocked else []
        sent = sum(counts.messages_sent for counts in counters.values())
        received = sum(counts.messages_taken for counts in counters.values())
        return Activity(sent, received, self._busy_s, [words for *_, words in waits])

    def positions(self) -> list[Position]:
        """Where a Python job's ranks are, of those that wait neither for another rank nor for a core."""
        running = (resident.hooks for resident in self._residents.values() if resident.is_computing)
        return [position for hooks in running if hooks and not hooks.is_sleeping and (position := hooks.position)]

    def _read_memory(self) -> int:
        """The worker's own memory includes the buffers. Pages that ranks share count for each, as after a move."""
        self._read_memory_at = perf_counter()
        for rank, resident in self._residents.items():
            self._accounts[rank].memory_bytes = sum(map(linux.private_bytes, resident.pids())) + RING_BYTES
        return linux.private_bytes(getpid()) + sum(self._accounts[rank].memory_bytes for rank in self._residents)


def _wait_of(resident: Resident, counters: Counters) -> tuple[bool, int, str]:
    """Ranks in a collective are seldom the cause of a deadlock, and so sort last."""
    rank = resident.rank
    if resident.hooks and (waiting := resident.hooks.waiting):
        return waiting.collective, rank, f"block {rank} waits in {waiting.call}"
    awaited = f" for rank {counters.awaited}" if counters.awaited >= 0 else ""
    return False, rank, f"{'block' if resident.hooks else 'rank'} {rank} waits in MPI{awaited}"
