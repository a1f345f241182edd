"""One job in virtual time, around the real performance model and a real policy.

It stands in for the coordinator and the workers. It schedules iterations a little ahead, with block timings from the
workload, and with communication, moves, checkpoints and restores charged at a price list. `Cores` runs them, and the
job is then told how long each took. It knows nothing of other jobs or of where machines come from.
"""

import copy
import random
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.autoscale.policy import Policy, Recommendation, Situation
from ebbtide.lab.simulate.cores import HEADER, WORKER
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import Job
from ebbtide.lab.workload.report import Resize
from ebbtide.lab.workload.synthetic import EXCHANGES, ROWS, partners_of
from ebbtide.model.performance import PerformanceModel, Usage
from ebbtide.protocol.control import SAVE_EVERY_S
from ebbtide.runtime.coordinator.checkpointer import (
    COPY_SHARE,
    IMAGES_SHARE,
    STORE_SHARE,
    THRIFTY_INTERVALS,
    WANTED_SHARE,
)

LEAD_S = 2.0  # of iterations are scheduled beyond the one under way, so that `Cores` never waits for the next
SLOT_MEMORY_BYTES = 2 << 30
LINK_BYTES_PER_S = 10e9 / 8


@dataclass(frozen=True)
class Charges:
    """What the live runtime costs a job. See journal/measurements.md and journal/fleet-of-processes.md."""

    iteration_s: float = 0.0031  # of each worker's core in an iteration, with the next two
    block_s: float = 0.00012  # for each of its ranks
    exchange_s: float = 0.00005  # for each exchange of each of those ranks
    worker_s: float = 0.0001  # of an iteration's latency, for each worker
    exchanges: Mapping[str, int] = field(default_factory=EXCHANGES.copy)  # in an iteration, by the kind of job
    round_trip_s: float = 0.0001  # between machines. A job that is on several loses half of it at each wait.
    is_uneven: bool = False  # policies are told that the machines differ in speed, though they run alike
    rank_bytes: int = 13 << 20  # of each rank's image, beside its state
    start_s: float = 0.4  # from the grant to the first iteration, plus the next for each of a worker's ranks
    start_rank_s: float = 0.06
    pause_s: float = 0.03  # of a change, plus the next two for the ranks of the worker that sends or receives most
    move_rank_s: float = 0.04
    move_bytes_per_s: float = 1e9
    checkpoint_s: float = 0.02  # plus the next for each of a worker's ranks, and their state at the rate after that
    copy_rank_s: float = 0.015
    copy_bytes_per_s: float = 2e9
    restore_bytes_per_s: float = 5e8  # of a worker's images, which a start after a crash takes besides
    store_bytes_per_s: float = 3e8  # at which a job's state is saved
    save_every_s: float = SAVE_EVERY_S
    # On rough hosts the overheads and pauses above are medians, and these are the deviations of their logarithms.
    machine_sigma: float = 0.0  # for life: a job feels its worst machine
    iteration_sigma: float = 0.0
    pause_sigma: float = 0.0


class Placed:
    """A partition map, with all that follows from it worked out once."""

    def __init__(
        self, job: "VirtualJob", tasks: Mapping[int, str], numbers: Mapping[str, int], owners: NDArray[np.int32]
    ):
        """`numbers` are those by which `Cores` knows the machines."""
        charges, spec, order = job.charges, job.job, np.array(sorted(tasks, key=lambda task: (tasks[task], task)))
        self.tasks, self.numbers, self.owners = dict(tasks), numbers, owners
        self.machines = [tasks[task] for task in order.tolist()]
        by_number = np.argsort(order)
        self.ranks = by_number[np.searchsorted(order[by_number], owners)]
        self.blocks = np.bincount(self.ranks, minlength=len(order))
        by_machine = {machine: job.roughness(machine) for machine in set(self.machines)}
        block_s = (charges.block_s + charges.exchange_s * job.exchanges) * job.ranks_per_block
        self.own_s = (charges.iteration_s + self.blocks * block_s) * [by_machine[m] for m in self.machines]
        self.roughness = max(by_machine.values())
        self.workers = np.zeros(len(order), WORKER)
        self.workers["machine"] = [numbers[machine] for machine in self.machines]
        sender, receiver = self.ranks[job.edges]
        edge_bytes = EXCHANGES[spec.kind] * spec.block_bytes / ROWS
        crossing = self.workers["machine"][sender] != self.workers["machine"][receiver]
        self.workers["link_s"] = np.bincount(sender, crossing, len(order)) * edge_bytes / LINK_BYTES_PER_S
        self.link_s = float(self.workers["link_s"].max())
        self.latency_s = (job.exchanges + 1) * charges.round_trip_s / 2 * (len(by_machine) > 1)
        self.sent_bytes = int((sender != receiver).sum() * edge_bytes)


class _Scheduled(NamedTuple):
    """An iteration that is under way, or soon will be."""

    placed: Placed
    timings: NDArray[np.float32]
    alone_s: float  # its time if it waits for no core
    used_s: float
    saves: bool
    pause_s: float  # if it is the first under its map


class VirtualJob:
    """One simulated job's coordinator and workers, with its real policy. `number` is its place in the workload."""

    def __init__(self, job: Job, seed: int, policy: Policy, charges: Charges | None = None, number: int = 0) -> None:
        self.job, self.charges = job, charges or Charges()
        self.exchanges = self.charges.exchanges[job.kind]
        self.ranks_per_block = job.ranks() / job.blocks  # as in a replay, ranks are paid for and blocks are not
        self._empty_bytes = round(self.charges.rank_bytes * self.ranks_per_block)  # for each block
        self.iteration = 0  # whole iterations done
        self.started_s: float | None = None
        self.finished_s: float | None = None
        self.rollbacks = 0
        self.resizes: list[Resize] = []
        self.used_s = 0.0
        self.policy, self._unused_policy = policy, copy.deepcopy(policy)
        self._number, self._attempt = number, 0
        self._costs = Costs(job, seed)
        self._seed, self._noise = seed, random.Random(f"{seed}/{job.name}/charges")
        self._partners = dict(enumerate(partners_of(job, seed)))
        pairs = [(block, other) for block, others in self._partners.items() for other in others]
        self.edges = np.array(pairs, np.int64).reshape(-1, 2).T
        self._saved: tuple[int, bytes | None] = (0, None)
        self._slow: dict[str, float] = {}
        self._save_at_s = self._deadline = 0.0
        self._restore()

    def _restore(self) -> None:
        self.iteration, saved = self._saved
        self._scheduled: deque[_Scheduled] = deque()
        # The maps of the last iteration that ended, of the last that was scheduled, and of the next if that differs.
        self._running: Placed | None = None
        self._newest: Placed | None = None
        self._next: Placed | None = None
        self._settled_at = 0  # the controller hears that its assignment is carried out once this many are done
        self.model = PerformanceModel(self.job.blocks, self.job.limits, saved)
        self.model.configure(self.job.limits, self.policy.rebalances)
        sizes = dict.fromkeys(range(self.job.blocks), self.job.block_bytes + self._empty_bytes)
        self.model.describe(self._partners, sizes, self._empty_bytes)

    @property
    def changing(self) -> bool:
        """Whether the controller still waits for its last assignment."""
        return self.iteration < self._settled_at

    @property
    def size(self) -> int:
        return len(self._running.tasks) if self._running else 0

    def assign(
        self, attempt: int, tasks: Mapping[int, str], numbers: Mapping[str, int], new_coordinator: bool = False
    ) -> None:
        """Starts or restarts the job on these tasks, or has it move to them a few iterations on."""
        self._attempt, moves = attempt, self._newest is not None and tasks != self._newest.tasks
        if self._newest is None or moves:
            self._next = Placed(self, tasks, numbers, self.model.plan(tasks))
        # Blocks move in the course of the next iteration, and a new coordinator takes over at the boundary after.
        if self._newest is not None and (moves or new_coordinator):
            self._settled_at = self.iteration + len(self._scheduled) + 1 + (moves and new_coordinator)

    def schedule_iterations(self, now: float) -> bytes:
        """The next few, for `Cores.push`."""
        packed, scheduled = [], self._scheduled
        ahead_s = sum(one.alone_s for one in scheduled) - (scheduled[0].alone_s if scheduled else 0.0)
        while (
            (self._newest or self._next) and ahead_s < LEAD_S and self.iteration + len(scheduled) < self.job.iterations
        ):
            packed.append(self._schedule(now))
            ahead_s += scheduled[-1].alone_s if len(scheduled) > 1 else 0.0
        return b"".join(packed)

    def ended(self, began_s: float, ended_s: float, shared: bool) -> None:
        """Takes the oldest iteration that it has scheduled."""
        one, before, wall_s = self._scheduled.popleft(), self._running, ended_s - began_s
        placed = self._running = one.placed
        if placed is not before:
            self.model.place(placed.owners, placed.tasks)
        if placed is not before and before is not None:
            self.resizes.append(Resize(began_s, self.iteration, len(before.tasks), self.size, one.pause_s))
            self.model.moved(one.pause_s, int((placed.owners != before.owners).sum()))
        if one.saves:
            self._saved = (self.iteration, self.model.snapshot())
        wait_s = max(wall_s - one.alone_s, 0.0) if shared else 0.0
        usage = Usage(one.used_s, wait_s, self.size * (self.exchanges + 1), placed.sent_bytes)
        self.model.observe(wall_s, one.timings, one.saves or placed is not before, usage=usage)
        self.started_s = began_s if self.started_s is None else self.started_s
        self.iteration += 1
        self.used_s += one.used_s
        if self.iteration == self.job.iterations:
            self.finished_s = ended_s
        is_settled = placed is self._newest and not (self._next or self.changing)
        if is_settled and (owners := self.model.rebalance()) is not None:
            self._next = Placed(self, placed.tasks, placed.numbers, owners)

    def decide(self, now: float, asked: int, boot_s: float, claim: float | None) -> Recommendation:
        elapsed_s = 0.0 if self.started_s is None else now - self.started_s
        limits, load, size = self.job.limits, self.model.load(), self.size or asked
        pool = boot_s, SLOT_MEMORY_BYTES, claim, self.charges.round_trip_s
        uneven = self.charges.is_uneven
        situation = Situation(now, elapsed_s, limits, size, asked, *pool, is_uneven=uneven, has_idle_priority=uneven)
        self._deadline = now - elapsed_s + limits.stretch * load.baseline_s
        return self.policy.decide(load, situation)

    def crash(self) -> None:
        """Loses the members, and all since the last checkpoint. Nothing runs until the next `assign`."""
        self.rollbacks += self._newest is not None
        self._restore()

    def slow(self, machine: str, factor: float) -> None:
        """From the next iteration that is scheduled. A factor of 1 ends it."""
        self._slow = {name: slow for name, slow in (self._slow | {machine: factor}).items() if slow != 1}

    def reset_policy(self) -> None:
        """The controller has restarted, and the policy with it."""
        self.policy = copy.deepcopy(self._unused_policy)

    def roughness(self, machine: str) -> float:
        sigma = self.charges.machine_sigma
        return random.Random(f"{self._seed}/{machine}/charges").lognormvariate(0, sigma) if sigma else 1.0

    def _schedule(self, now: float) -> bytes:
        job, charges, before = self.job, self.charges, self._newest
        placed = self._next or before
        assert placed is not None
        self._newest, self._next, size = placed, None, len(placed.machines)
        worker_bytes, pause_s, extra_s = job.blocks * job.block_bytes / size, 0.0, 0.0
        ranks, image_bytes = job.ranks() / size, job.block_bytes + self._empty_bytes
        if before is None:
            self._save_at_s = now + charges.save_every_s
            extra_s = charges.start_s + ranks * charges.start_rank_s
            self.model.started(extra_s)
            extra_s += job.blocks / size * image_bytes / charges.restore_bytes_per_s if self.rollbacks else 0.0
        elif placed is not before:
            moved = placed.owners != before.owners
            most = np.unique(np.concatenate([before.owners[moved], placed.owners[moved]]), return_counts=True)[1]
            block_s = charges.move_rank_s * self.ranks_per_block + image_bytes / charges.move_bytes_per_s
            pause_s = charges.pause_s + int(most.max(initial=0)) * block_s
            extra_s = pause_s = pause_s * placed.roughness * self._noise.lognormvariate(0, charges.pause_sigma)
        if saves := now >= self._save_at_s:
            copy_s = worker_bytes / charges.copy_bytes_per_s
            images_s, store_s = copy_s + ranks * charges.copy_rank_s, worker_bytes * size / charges.store_bytes_per_s
            gaps_s = charges.save_every_s, copy_s / COPY_SHARE, images_s / IMAGES_SHARE, store_s / STORE_SHARE
            thrifty_s = min(images_s / WANTED_SHARE, THRIFTY_INTERVALS * charges.save_every_s)
            self._save_at_s = now + max(*gaps_s, thrifty_s)
            extra_s += charges.checkpoint_s + images_s

        timings = np.zeros((2, job.blocks), dtype=np.float32)
        timings[0] = self._costs.blocks(self.iteration + len(self._scheduled))
        timings[1, 0] = job.serial_s
        if self._slow:
            timings *= np.array([self._slow.get(machine, 1.0) for machine in placed.machines], np.float32)[placed.ranks]
        noise = self._noise.lognormvariate(0, charges.iteration_sigma) if charges.iteration_sigma else 1.0
        latency_s = charges.worker_s * size * placed.roughness * noise + placed.latency_s
        workers, serial_s = placed.workers, float(timings[1, 0])
        workers["work_s"] = work_s = np.bincount(placed.ranks, timings[0]) + placed.own_s * noise
        workers["block_s"] = work_s / placed.blocks
        alone_s = float(np.maximum.reduce(work_s)) + placed.link_s + serial_s + latency_s + extra_s
        used_s = float(np.add.reduce(work_s)) + serial_s
        deadline = (self._deadline or now) + sum(one.alone_s for one in self._scheduled)
        self._scheduled.append(_Scheduled(placed, timings, alone_s, used_s, saves, pause_s))
        header = HEADER.pack(
            self._number, self._attempt, size, placed.ranks[0], serial_s, latency_s + extra_s, deadline
        )
        return header + workers.tobytes()
