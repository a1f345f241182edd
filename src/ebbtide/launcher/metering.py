"""Measures what a worker's ranks use, and whether they get anywhere.

Processor time is read from the ranks' own clocks, and never from the worker's account of its children. So each second
is counted once.
"""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from os import getpid
from time import clock_getres, perf_counter
from typing import NamedTuple

from ebbtide.base import linux
from ebbtide.base.beat import until_random_beat
from ebbtide.fabric.events import Counters
from ebbtide.fabric.formats import RING_BYTES
from ebbtide.fabric.waiting_threads import is_stuck
from ebbtide.job.process.position import Position
from ebbtide.launcher.cores.floating import Reading
from ebbtide.launcher.cores.probe import Probe
from ebbtide.launcher.cores.table import CoreTable
from ebbtide.launcher.cores.worker_core import CoreUse, WorkerCore
from ebbtide.launcher.interface import Activity, Usage
from ebbtide.launcher.own_time import OwnTime
from ebbtide.launcher.resident import Resident

READ_MEMORY_EVERY_S = 1.0
SAMPLE_EVERY_S = 0.1  # on average: a fixed interval could fall in step with the job
# Samples thin out while they find no rank asleep. See journal/worker-cpu.md.
LONGEST_SAMPLE_GAP_S, MISSED_SHARE = 1.0, 0.01
PROBES_IN_A_ROW, PROBE_TURN_S = 8, 0.001  # workers sample together, but a probe must find the other cores at work
POLLING_SHARE = 0.5  # a rank that spends this much of its processor time in fruitless polls is not computing
ONE_TURN_S = 0.001  # the last turn of a loop of polls and sleeps is counted as a poll only at the next
TICK_S = clock_getres(6)  # of CLOCK_MONOTONIC_COARSE. Another process's processor clock lags by up to this as it runs
BUSY_SHARE = 0.02  # of a core. While one thread waits in MPI, others that use less only keep watch
BLOCKED_S = 0.5  # a rank counts as blocked once it has waited in vain for this long


@dataclass
class _Account:
    """One rank's use of this worker."""

    counters: Counters  # at the end of the last round
    own_time: OwnTime
    clocks: dict[int, float] = field(default_factory=dict)  # of its processes, as last read
    cpu_s: float = 0.0
    cpu_at_round_s: float = 0.0
    active_at_round_s: float = 0.0
    cpu_at_activity_s: float = 0.0
    polled_at_activity_s: float = 0.0
    active_at_activity_s: float = 0.0
    memory_bytes: int = 0
    partners: list[int] = field(default_factory=list)


class _Round(NamedTuple):
    """What one rank has done in a round."""

    timings: list[float]
    used_s: float  # processor time, outside waits
    clock_s: float  # since the rank began
    waits: int
    sent_bytes: int  # to other workers, estimated from how many of its partners are there
    use: tuple[float, float]  # as in `Usage.uses`


class Meter:
    def __init__(
        self,
        residents: Mapping[int, Resident],
        cores: CoreTable,
        threads: int = 1,
        slowdown: Callable[[], float] = lambda: 1.0,
    ) -> None:
        """`residents` is kept current by its owner. A simulated machine's `slowdown` is a sleeping job's probe."""
        self._residents, self._cores, self._threads, self._slowdown = residents, cores, threads, slowdown
        self._accounts: dict[int, _Account] = {}
        self._cpu_s = self._busy_s = self._read_memory_at = 0.0
        self._cpu_at_round_s = self._unread_s = 0.0
        self._probe = Probe()
        self._awake_s = 0.0  # for how long samples have found no rank asleep, and none has arrived
        self._sample()

    def add(self, resident: Resident) -> None:
        self._accounts[resident.rank] = _Account(resident.ports.fabric.counters(), OwnTime(resident, self._threads))
        self._read_memory_at = self._awake_s = 0.0

    def cpu_s(self) -> float:
        """All that ranks have used on this worker. What a killed process has used since its last reading is missed."""
        for rank, resident in self._residents.items():
            account, clocks = self._accounts[rank], {}
            for pid in resident.pids():
                with suppress(OSError):
                    clocks[pid] = linux.process_cpu_s(pid)
            while resident.final_clocks:
                clocks.setdefault(*resident.final_clocks.pop())
            used_s = sum(clock_s - account.clocks.get(pid, 0.0) for pid, clock_s in clocks.items())
            account.clocks = clocks
            account.cpu_s += used_s
            self._cpu_s += used_s
        return self._cpu_s

    def readings(self) -> dict[int, Reading]:
        self.cpu_s()
        return {
            rank: Reading(
                self._accounts[rank].cpu_s,
                sum(map(linux.queued_s, self._computing_threads(resident))),
                resident.ports.fabric.counters().wait_cpu_s,
            )
            for rank, resident in self._residents.items()
        }

    def usage(self, iteration: int, core: WorkerCore) -> Usage:
        cpu_s = self.cpu_s() - self._cpu_at_round_s  # both readings lie within the round, since programs run on
        use, now = core.account(iteration), perf_counter()
        self._cpu_at_round_s = self._cpu_s
        rounds = {rank: self._end_round(resident) for rank, resident in self._residents.items()}
        timings = {rank: one.timings for rank, one in rounds.items()}
        work_s = sum(map(sum, timings.values()))
        if core.only_sleeps:
            used_s, on_core_s = use.held_s, use.slept_s
        else:  # a worker with a whole core keeps it through its ranks' waits, which other jobs could have had
            used_s = sum(one.used_s for one in rounds.values()) if core.is_whole else use.held_s + use.borrowed_s
            on_core_s = self._within_spans_s(min(work_s, cpu_s / self._threads), use)
        memory_bytes = self._read_memory() if now - self._read_memory_at > READ_MEMORY_EVERY_S else 0
        probe_s = (self._slowdown(),) * 2 if core.only_sleeps else self._probe.take_reading()
        return Usage(
            timings,
            sizes={rank: self._accounts[rank].memory_bytes for rank in self._residents},
            partners={rank: self._accounts[rank].partners for rank in self._residents},
            clock_s=max((one.clock_s for one in rounds.values()), default=0.0),
            probe_s=probe_s,
            core_samples=self._probe.take_core_samples(),
            floats=not core.is_pinned,
            has_neighbours=probe_s is not None and not core.only_sleeps and self._has_neighbours(),
            machine_cores=0 if core.only_sleeps else len(self._cores.holder),
            used_s=used_s,
            core_wait_s=use.waited_s,
            # The ranks that wait more often than that wait for each other too, as the root of a reduction does.
            turns=use.turns if core.only_sleeps else min((one.waits for one in rounds.values()), default=0) or 1,
            sent_bytes=sum(one.sent_bytes for one in rounds.values()),
            memory_bytes=memory_bytes,
            uses={rank: one.use for rank, one in rounds.items()},
            spans=use.spans,
            on_core_s=max(on_core_s, 0.0),
            empty_rank_bytes=RING_BYTES + min((one.empty_bytes for one in self._residents.values()), default=0),
        )

    def activity(self, core_wait_s: float = 0.0) -> Activity:
        self.cpu_s()
        counters = {rank: resident.ports.fabric.counters() for rank, resident in self._residents.items()}
        busy_s = sum(self._take_busy_s(resident, counters[rank]) for rank, resident in self._residents.items())
        self._busy_s += busy_s
        active = [resident for resident in self._residents.values() if resident.is_active]
        are_blocked = not busy_s and all(counters[resident.rank].idle_s >= BLOCKED_S for resident in active)
        are_blocked = are_blocked and all(map(_is_stuck, active))
        waits = sorted(_wait_of(resident, counters[resident.rank]) for resident in active) if are_blocked else []
        sent = sum(counts.messages_sent for counts in counters.values())
        received = sum(counts.messages_taken for counts in counters.values())
        received_bytes = sum(counts.bytes_taken for counts in counters.values())
        programs = max((resident.ports.fabric.generation for resident in self._residents.values()), default=0)
        texts = [words for *_, words in waits]
        return Activity(sent, received, self._busy_s, texts, received_bytes, programs, core_wait_s)

    def positions(self) -> list[Position]:
        """Where a Python job's ranks are, of those that wait neither for another rank nor for a core."""
        running = (resident.hooks for resident in self._residents.values() if resident.is_computing)
        return [position for hooks in running if hooks and not hooks.is_sleeping and (position := hooks.position)]

    def _computing_threads(self, resident: Resident) -> list[int]:
        return resident.process.threads() if resident.process and self._threads > 1 else resident.pids()

    def _take_busy_s(self, resident: Resident, counters: Counters) -> float:
        """The rank's processor time since the last call, unless it has done next to nothing but wait."""
        account, active_s = self._accounts[resident.rank], resident.active_s()
        used_s, passed_s = account.cpu_s - account.cpu_at_activity_s, active_s - account.active_at_activity_s
        in_polls_s = counters.wait_cpu_s - account.polled_at_activity_s
        account.cpu_at_activity_s, account.polled_at_activity_s = account.cpu_s, counters.wait_cpu_s
        account.active_at_activity_s = active_s
        only_polls = in_polls_s and in_polls_s + ONE_TURN_S >= POLLING_SHARE * used_s
        only_watches = counters.idle_s and used_s - in_polls_s < BUSY_SHARE * passed_s + TICK_S
        return used_s if resident.is_active and not only_polls and not only_watches else 0.0

    def _sample(self) -> None:
        """The probe is timed amid the ranks' work, since at a round's end the job's other ranks are often idle."""
        residents = self._residents.values()
        if any(resident.hooks and resident.hooks.has_slept for resident in residents):
            return  # a replay has no use for this, and has hundreds of workers to wake
        for rank in self._residents:
            if self._accounts[rank].own_time.sample(SAMPLE_EVERY_S):  # even after a longer gap, so luck earns no slack
                self._awake_s = 0.0
        if any(resident.is_computing for resident in residents):
            self._probe.sample()
        self._awake_s += (gap_s := sample_gap_s(self._awake_s))
        loop, turn_s = asyncio.get_running_loop(), min(self._residents, default=0) % PROBES_IN_A_ROW * PROBE_TURN_S
        loop.call_later(until_random_beat(loop.time() - turn_s, gap_s), self._sample)

    def _within_spans_s(self, work_s: float, use: CoreUse) -> float:
        """Leaves out what was borrowed, and what was done in the last round's spans but not yet on the clocks then.

        That is at most a tick, and only time that those spans had left over, so no excess can build up unseen. Only a
        running rank's clock lags, so nothing is forgiven where the ranks stood still.
        """
        within_s = work_s - use.borrowed_s - (TICK_S if use.ran_borrowing else self._unread_s)
        self._unread_s = min(max(use.held_s - within_s, 0.0), TICK_S) if use.runs_on else 0.0
        return within_s

    def _has_neighbours(self) -> bool:
        return len({job for pid, job in zip(self._cores.pid, self._cores.job, strict=True) if pid}) > 1

    def _end_round(self, resident: Resident) -> _Round:
        account, port = self._accounts[resident.rank], resident.ports.fabric
        before, account.counters = account.counters, (now := port.counters())
        cpu_s, active_s = account.cpu_s - account.cpu_at_round_s, resident.active_s() - account.active_at_round_s
        spent = account.own_time.end_round(before, now, cpu_s)
        account.cpu_at_round_s, account.active_at_round_s = account.cpu_s, account.active_at_round_s + active_s
        partners = account.partners = port.take_partners() or account.partners
        leaving = sum(other not in self._residents for other in partners) / len(partners) if partners else 1.0
        timings = [spent.computed_s]
        if resident.hooks and (finished := resident.hooks.finished):  # a block times its phases, but not its children
            timings = [seconds + spent.children_s / len(finished.seconds) for seconds in finished.seconds]
        return _Round(
            timings,
            used_s=spent.computed_s + now.library_s - before.library_s,
            clock_s=spent.clock_s,
            waits=now.waits - before.waits,
            sent_bytes=round((now.bytes_sent - before.bytes_sent) * leaving),
            use=(cpu_s - (now.wait_cpu_s - before.wait_cpu_s), active_s - (now.wait_s - before.wait_s)),
        )

    def _read_memory(self) -> int:
        """The worker's own memory includes the buffers. Pages that ranks share count for each, as after a move."""
        self._read_memory_at = perf_counter()
        for rank, resident in self._residents.items():
            self._accounts[rank].memory_bytes = sum(map(linux.private_bytes, resident.pids())) + RING_BYTES
        unreserved = sum(one.unreserved_bytes for one in self._residents.values() if not len(one.buffer))
        own_bytes = linux.private_bytes(getpid()) + unreserved  # the next capture needs that memory again
        return own_bytes + sum(self._accounts[rank].memory_bytes for rank in self._residents)


def sample_gap_s(awake_s: float) -> float:
    """The mean time to the next sample. The sleep that it may miss is at most `MISSED_SHARE` of the time before it."""
    return min(max(MISSED_SHARE * awake_s, SAMPLE_EVERY_S), LONGEST_SAMPLE_GAP_S)


def _is_stuck(resident: Resident) -> bool:
    waiting = resident.hooks.waiting if resident.hooks else None
    return is_stuck(resident.pids(), heeds_sleepers=not waiting or waiting.is_in_mpi)


def _wait_of(resident: Resident, counters: Counters) -> tuple[bool, int, str]:
    """Ranks in a collective are seldom the cause of a deadlock, and so sort last."""
    rank = resident.rank
    if resident.hooks and (waiting := resident.hooks.waiting):
        return waiting.collective, rank, waiting.describe(rank)
    awaited = f" for rank {counters.awaited}" if counters.awaited >= 0 else ""
    return False, rank, f"{'block' if resident.hooks else 'rank'} {rank} waits in MPI{awaited}"
