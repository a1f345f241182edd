"""One job in virtual time, around the real gauge and a real policy.

It stands in for the coordinator and the workers: block timings come from the workload, and communication, moves,
checkpoints and restores are charged at a price list. It knows nothing of other jobs or of where machines come from.
"""

import copy
import math
import random
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.base import Policy, Situation, Wish
from ebbtide.policy.gauge import Gauge
from ebbtide.protocol.control import SAVE_EVERY_S
from ebbtide.runtime.coordinator.saving import COPY_SHARE
from ebbtide.workload.costs import Costs
from ebbtide.workload.format import Job
from ebbtide.workload.report import Resize
from ebbtide.workload.synthetic import EXCHANGES, partners_of

LEAD_ITERATIONS = 2  # the coordinator has named the iteration after the one under way, so a change comes after that
TIMED_PART = 0.5  # of a wait for a core lengthens the blocks; replayed jobs make up for the rest


@dataclass(frozen=True)
class Charges:
    """What the live runtime costs a job. `benchmarks/charges.py` measures these, and docs/workloads.md says on what."""

    iteration_s: float = 0.0031  # overhead of an iteration, with the next three
    worker_s: float = 0.0001  # for each worker
    block_s: float = 0.00012  # for each block of the mean worker
    exchange_s: float = 0.00005  # for each exchange of each of those blocks
    pause_s: float = 0.008  # of a change, plus the most that one worker sends or receives at the next rate
    move_bytes_per_s: float = 4e9
    checkpoint_s: float = 0.005  # plus a worker's state at the next rate
    copy_bytes_per_s: float = 2e9
    restore_s: float = 0.48  # from the grant to the first iteration, plus a worker's state at the next rate
    restore_bytes_per_s: float = 5e8
    save_every_s: float = SAVE_EVERY_S
    # On rough hosts the overheads and pauses above are medians, and these are the deviations of their logarithms.
    machine_sigma: float = 0.0  # for life: a job feels its worst machine
    iteration_sigma: float = 0.0
    pause_sigma: float = 0.0
    queued_part: float = 0.0  # workers also wait for a core, for this part of the overhead


@dataclass
class _Change:
    workers: dict[int, str]
    owners: NDArray[np.int32]
    iteration: int  # the first under the new map


class VirtualJob:
    def __init__(self, job: Job, seed: int, policy: Policy, charges: Charges | None = None) -> None:
        self.job, self.charges = job, charges or Charges()
        self.members: dict[int, str] = {}  # seat to machine
        self.iteration = 0  # whole iterations done
        self.started_s: float | None = None
        self.finished_s: float | None = None
        self.rollbacks = 0
        self.resizes: list[Resize] = []
        self.worker_s = 0.0  # members' time, from the first iteration on
        self.policy, self._unused_policy = policy, copy.deepcopy(policy)
        self._limits = job.limits
        self._costs = Costs(job, seed)
        self._seed, self._luck = seed, random.Random(f"{seed}/{job.name}/charges")
        self._partners = dict(enumerate(partners_of(job, seed)))
        self._saved: tuple[int, bytes | None] = (0, None)
        self._slow: dict[str, float] = {}
        self._change: _Change | None = None
        self._settled_at = 0  # the controller hears that its assignment is carried out once this many are done
        self._save_named = False  # a checkpoint, too, is ordered an iteration ahead
        self._ends_s = math.inf  # when the iteration under way does
        self._begun_s = self._save_at_s = 0.0
        self._restore()

    @property
    def changing(self) -> bool:
        """Whether the controller still waits for its last assignment."""
        return self.iteration < self._settled_at

    @property
    def holding(self) -> dict[int, str]:
        """Members and newcomers."""
        return self.members | self._change.workers if self._change else self.members

    @property
    def next_s(self) -> float:
        """When the iteration under way ends; infinity if there is none."""
        return self._ends_s

    def assign(self, now: float, workers: Mapping[int, str], new_coordinator: bool = False) -> None:
        """Starts or restarts the job on these seats, or has it move to them a few iterations on."""
        if self.finished_s is not None:
            return
        if self.members:
            first, moves = self.iteration + LEAD_ITERATIONS, workers != self.members
            self._change = _Change(dict(workers), self.gauge.plan(workers), first) if moves else None
            # Blocks move in the course of that iteration, and a new coordinator takes over at the boundary after.
            self._settled_at = first + moves + (moves and new_coordinator) if moves or new_coordinator else 0
            return
        self._place(dict(workers), self.gauge.plan(workers))
        restore_s = 0.0
        if self.started_s is None:
            self.started_s = now
        else:
            restore_s = self.charges.restore_s + self._bytes_a_worker() / self.charges.restore_bytes_per_s
        self._save_at_s = now + restore_s + self.charges.save_every_s
        self._begin(now + restore_s, 0.0, disturbed=True)

    def advance(self, until: float) -> None:
        """Runs the iterations that end by then."""
        while (now := self._ends_s) <= until:
            self.gauge.observe(now - self._begun_s, self._timings, self._disturbed, self._queued_s)
            self.worker_s += (now - self._begun_s) * len(self.members)
            self.iteration += 1
            if self.iteration == self.job.iterations:
                self.finished_s, self._ends_s, self._change = now, math.inf, None
                return
            extra_s = self._save(now) if self._save_named else 0.0
            self._save_named = now >= self._save_at_s
            if self._change is None:
                if not self.changing and (owners := self.gauge.rebalance()) is not None:
                    self._change = _Change(self.members, owners, self.iteration + LEAD_ITERATIONS)
            elif self.iteration >= self._change.iteration:
                extra_s += self._switch(now, self._change)
            self._begin(now, extra_s, disturbed=extra_s > 0)

    def decide(self, now: float, asked: int, boot_s: float) -> Wish:
        elapsed_s = 0.0 if self.started_s is None else now - self.started_s
        situation = Situation(now, elapsed_s, self._limits, len(self.members) or asked, asked, boot_s)
        return self.policy.decide(self.gauge.load(), situation)

    def crash(self, now: float) -> None:
        """Loses the members, and all since the last checkpoint. Nothing runs until the next `assign`."""
        if self.members and self.finished_s is None:
            self.rollbacks += 1
            self.members, self._change, self._ends_s = {}, None, math.inf
            self._restore()

    def stall(self, now: float, seconds: float) -> None:
        self._ends_s += seconds

    def slow(self, machine: str, factor: float) -> None:
        """From the next iteration on. A factor of 1 ends it."""
        self._slow = {name: slow for name, slow in (self._slow | {machine: factor}).items() if slow != 1}
        if self.members:
            self._find_slow_blocks()

    def forget(self) -> None:
        """The controller has restarted, and the policy with it."""
        self.policy = copy.deepcopy(self._unused_policy)

    def _restore(self) -> None:
        self.iteration, saved = self._saved
        self._settled_at, self._save_named = 0, False
        self.gauge = Gauge(self.job.blocks, self._limits, saved)
        self.gauge.even = not self.policy.rebalances
        self.gauge.describe(self._partners, dict.fromkeys(range(self.job.blocks), self.job.block_bytes))

    def _bytes_a_worker(self) -> float:
        return self.job.blocks * self.job.block_bytes / len(self.members)

    def _save(self, now: float) -> float:
        cost_s = self._bytes_a_worker() / self.charges.copy_bytes_per_s
        self._saved = (self.iteration, self.gauge.snapshot())
        self._save_at_s = now + max(self.charges.save_every_s, cost_s / COPY_SHARE)
        return self.charges.checkpoint_s + cost_s

    def _switch(self, now: float, change: _Change) -> float:
        moved = change.owners != self._owners
        most = np.unique(np.concatenate([self._owners[moved], change.owners[moved]]), return_counts=True)[1]
        pause_s = self.charges.pause_s + int(most.max(initial=0)) * self.job.block_bytes / self.charges.move_bytes_per_s
        pause_s *= self._roughness * self._luck.lognormvariate(0, self.charges.pause_sigma)
        self.resizes.append(Resize(now, self.iteration, len(self.members), len(change.workers), pause_s))
        self._change = None
        self._place(change.workers, change.owners)
        self.gauge.moved(pause_s, int(moved.sum()))
        return pause_s

    def _place(self, workers: dict[int, str], owners: NDArray[np.int32]) -> None:
        charges, size = self.charges, len(workers)
        self.members, self._owners = workers, owners
        self._ranks = np.unique(owners, return_inverse=True)[1]
        block_s = charges.block_s + charges.exchange_s * EXCHANGES[self.job.kind]
        self._overhead_s = charges.iteration_s + charges.worker_s * size + block_s * self.job.blocks / size
        self._roughness = max(_roughness(self._seed, name, charges.machine_sigma) for name in set(workers.values()))
        self._find_slow_blocks()
        self.gauge.place(owners, workers)

    def _find_slow_blocks(self) -> None:
        by_seat = [self._slow.get(self.members[seat], 1.0) for seat in sorted(self.members)] if self._slow else [1.0]
        self._slowness = np.array(by_seat, dtype=np.float32)[self._ranks] if set(by_seat) != {1.0} else None

    def _begin(self, now: float, extra_s: float, disturbed: bool) -> None:
        timings = np.zeros((2, self.job.blocks), dtype=np.float32)
        timings[0] = self._costs.blocks(self.iteration)
        timings[1, 0] = self.job.serial_s
        if self._slowness is not None:
            timings *= self._slowness
        overhead_s = self._overhead_s * self._roughness * self._luck.lognormvariate(0, self.charges.iteration_sigma)
        self._queued_s = self.charges.queued_part * overhead_s
        if self._queued_s:
            timings[0] += TIMED_PART * self._queued_s * len(self.members) / self.job.blocks
        compute_s = float(np.maximum.reduce(np.bincount(self._ranks, timings[0]))) + float(timings[1, 0])
        self._timings, self._disturbed = timings, disturbed
        self._begun_s, self._ends_s = now, now + compute_s + overhead_s + extra_s


def _roughness(seed: int, machine: str, sigma: float) -> float:
    return random.Random(f"{seed}/{machine}/charges").lognormvariate(0, sigma) if sigma else 1.0
