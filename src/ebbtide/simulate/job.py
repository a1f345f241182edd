"""One job in virtual time, around the real gauge and a real policy.

It stands in for the coordinator and the workers: block timings come from the workload, and communication, moves,
checkpoints and restores are charged at a price list. It knows nothing of other jobs or of where machines come from.
"""

import copy
import math
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.base import Policy, Situation, Wish
from ebbtide.policy.gauge import Gauge
from ebbtide.workload.costs import Costs
from ebbtide.workload.format import Job
from ebbtide.workload.report import Resize


@dataclass(frozen=True)
class Charges:
    """What the live runtime costs a job."""

    iteration_s: float = 0.002  # overhead of an iteration, with the next two
    worker_s: float = 0.00004  # for each worker
    block_s: float = 0.00003  # for each block of the mean worker
    pause_s: float = 0.015  # of a change, plus the time to copy the most that one worker sends or receives
    copy_bytes_per_s: float = 4e9
    lead_iterations: int = 3  # from a decision to the first iteration under it
    checkpoint_every_s: float = 15.0  # unless that would take more than the next
    checkpoint_part: float = 0.01
    restore_s: float = 0.4
    restore_bytes_per_s: float = 5e8  # for each worker


@dataclass
class _Change:
    workers: dict[int, str]
    owners: NDArray[np.int32]
    iteration: int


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
        self._saved: tuple[int, bytes | None] = (0, None)
        self._slow: dict[str, float] = {}
        self._change: _Change | None = None
        self._ends_s = math.inf  # when the iteration under way does
        self._begun_s = self._save_at_s = 0.0
        self._restore()

    @property
    def changing(self) -> bool:
        return self._change is not None and self._change.workers is not self.members

    @property
    def holding(self) -> dict[int, str]:
        """Members and newcomers."""
        return self.members | self._change.workers if self._change else self.members

    @property
    def next_s(self) -> float:
        """When the iteration under way ends; infinity if there is none."""
        return self._ends_s

    def assign(self, now: float, workers: Mapping[int, str]) -> None:
        """Starts or restarts the job on these seats, or has it move to them a few iterations on."""
        if self.finished_s is not None:
            return
        owners = self.gauge.plan(workers)
        if self.members:
            moves = workers != self.members
            self._change = (
                _Change(dict(workers), owners, self.iteration + self.charges.lead_iterations) if moves else None
            )
            return
        self._place(dict(workers), owners)
        restore_s = 0.0
        if self.started_s is None:
            self.started_s = now
        else:
            restore_s = self.charges.restore_s + self._bytes_a_worker() / self.charges.restore_bytes_per_s
        self._save_at_s = now + self.charges.checkpoint_every_s
        self._begin(now + restore_s, 0.0, disturbed=True)

    def advance(self, until: float) -> None:
        """Runs the iterations that end by then."""
        while (now := self._ends_s) <= until:
            self.gauge.observe(now - self._begun_s, self._timings, self._disturbed)
            self.worker_s += (now - self._begun_s) * len(self.members)
            self.iteration += 1
            if self.iteration == self.job.iterations:
                self.finished_s, self._ends_s, self._change = now, math.inf, None
                return
            extra_s = self._save(now) if now >= self._save_at_s else 0.0
            if self._change is None:
                if (owners := self.gauge.rebalance()) is not None:
                    self._change = _Change(self.members, owners, self.iteration + self.charges.lead_iterations - 1)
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
        self.gauge = Gauge(self.job.blocks, self._limits, saved)
        self.gauge.even = not self.policy.rebalances
        self.gauge.describe({}, dict.fromkeys(range(self.job.blocks), self.job.block_bytes))

    def _bytes_a_worker(self) -> float:
        return self.job.blocks * self.job.block_bytes / len(self.members)

    def _save(self, now: float) -> float:
        cost_s = self._bytes_a_worker() / self.charges.copy_bytes_per_s
        self._saved = (self.iteration, self.gauge.snapshot())
        self._save_at_s = now + max(self.charges.checkpoint_every_s, cost_s / self.charges.checkpoint_part)
        return cost_s

    def _switch(self, now: float, change: _Change) -> float:
        moved = change.owners != self._owners
        most = np.unique(np.concatenate([self._owners[moved], change.owners[moved]]), return_counts=True)[1]
        pause_s = self.charges.pause_s + int(most.max(initial=0)) * self.job.block_bytes / self.charges.copy_bytes_per_s
        self.resizes.append(Resize(now, self.iteration, len(self.members), len(change.workers), pause_s))
        self._change = None
        self._place(change.workers, change.owners)
        self.gauge.moved(pause_s, int(moved.sum()))
        return pause_s

    def _place(self, workers: dict[int, str], owners: NDArray[np.int32]) -> None:
        charges, size = self.charges, len(workers)
        self.members, self._owners = workers, owners
        self._ranks = np.unique(owners, return_inverse=True)[1]
        self._overhead_s = charges.iteration_s + charges.worker_s * size + charges.block_s * self.job.blocks / size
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
        compute_s = float(np.maximum.reduce(np.bincount(self._ranks, timings[0]))) + float(timings[1, 0])
        self._timings, self._disturbed = timings, disturbed
        self._begun_s, self._ends_s = now, now + compute_s + self._overhead_s + extra_s
