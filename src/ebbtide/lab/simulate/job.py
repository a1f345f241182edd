"""One job in virtual time. It stands in for the coordinator, the workers and the performance model.

Each second it tells `Machines` what it needs, and then runs at the pace that it is given. Starts, handoffs and saves
are pauses, charged at a price list. It knows its true fixed-size time, and reports that with the error in `Charges`.
"""

import copy
import math
import random
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from ebbtide.autoscale.priority import CountedSlack
from ebbtide.lab.simulate.charges import Charges
from ebbtide.lab.simulate.machines import Layout, Machines, Need, Pace
from ebbtide.lab.simulate.ranks import Numbers, Ranks
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import Job
from ebbtide.lab.workload.report import JobOutcome, Resize
from ebbtide.model.load import Curve, Load
from ebbtide.protocol.control import SAVE_SHARE
from ebbtide.runtime.coordinator.checkpointer import (
    COPY_SHARE,
    IMAGES_SHARE,
    STORE_SHARE,
    THRIFTY_INTERVALS,
)

CALIBRATION = 8  # iterations
NOTICE = 2  # iterations end between a grant and its handoff
REVIEW_S = 20.0  # the coordinator looks for a better map this long after a change, and this often if a hot spot drifts
WORTH_REBALANCING = 1.05  # the present map's time, over a better one's
WORTH_LEAVING = 1.5  # a machine's slowness
PROBE_S = 1e-4  # at a speed of 1


@dataclass(slots=True)
class Totals:
    """Over the whole iterations so far. A rollback takes them back to the last save's."""

    iterations: int = 0
    fixed_s: float = 0.0  # the true fixed-size time
    wall_s: float = 0.0
    lost_s: float = 0.0
    busy_s: float = 0.0
    used_s: float = 0.0
    core_wait_s: float = 0.0


class VirtualJob:
    """Call `assign` for each grant. While `layout` is set, call `need` and then `advance` each second."""

    def __init__(self, job: Job, seed: int, rebalances: bool, charges: Charges, machines: Machines) -> None:
        self.job, self.outcome, self.totals = job, JobOutcome(job.name, job.submit_s), Totals()
        self.layout: Layout | None = None
        self.tasks: dict[int, str] = {}  # that own its ranks
        self.yields = False  # as in `Directive`
        self._slack = CountedSlack()
        self.used_s = 0.0  # core-seconds, with those that rollbacks have wasted
        self._rebalances, self._charges, self._machines = rebalances, charges, machines
        self._ranks, self._work_s = Ranks(job, seed), Costs(job, seed).work_s.tolist()
        self._waits = charges.waits.get(job.name, charges.exchanges[job.kind] + 1)
        self._rank_bytes = job.blocks * job.block_bytes // self._ranks.count + charges.rank_bytes
        self._bias = random.Random(f"{seed}/{job.name}/baseline").lognormvariate(0, charges.baseline_error)
        self._fixed_speed = 0.0  # `mpiexec` would have kept the job's first machines, and waited for the slowest
        self._credit_s = 0.0  # what it would have spent on an iteration's messages
        self._saved, self._shares = Totals(), False
        self._owners = self._ranks.in_order(1)
        self._next: dict[int, str] | None = None
        self._switch_at = self._settled_at = self._resized_at = 0  # iterations
        self._save_at_s = self._review_at_s = math.inf
        self._began_s = self._done = 0.0  # of the iteration under way: when it began, and the part that is done
        self._pause_s = self._paused_s = 0.0  # still to come, and already spent in this iteration
        self._own_s = self._start_s = self._iteration_s = 0.0
        self._pace = Pace(0.0, 0.0, 1.0, 1.0)
        self._probes_s: dict[str, float] = {}
        self._slow_machines: list[str] = []
        sizes = np.arange(job.limits.min_workers, min(job.limits.max_workers, self._ranks.count) + 1)
        self._heaviest = float(self._ranks.shares.max())
        shares = np.array([self._even_share(size) for size in sizes.tolist()])
        self._curve = Curve(sizes.astype("<u2").tobytes(), shares.astype("<f4").tobytes())

    @property
    def changing(self) -> bool:
        """Whether the controller still waits for its last assignment."""
        return self._next is not None or self.totals.iterations < self._settled_at

    def assign(self, now: float, tasks: Mapping[int, str], new_coordinator: bool = False) -> None:
        """Starts or restarts the job on these tasks, or has it move to them a few iterations on."""
        if self.layout is None:
            self._start(now, dict(tasks))
        elif tasks != self.tasks or new_coordinator:
            self._next = dict(tasks) if tasks != self.tasks else None
            self._switch_at = self.totals.iterations + NOTICE
            self._settled_at = self._switch_at + new_coordinator

    def share(self, shares: bool) -> None:
        was, self._shares = self._shares, shares
        if self.layout and shares != was:
            self._lay_out()

    def crash(self) -> None:
        """Loses the members, and all since the last checkpoint. Nothing runs until the next `assign`."""
        self.outcome.rollbacks += self.layout is not None
        self.totals, self.layout, self.tasks, self._next, self._settled_at = copy.copy(self._saved), None, {}, None, 0

    def stall(self, seconds: float) -> None:
        self._pause_s += seconds

    def review_soon(self, now: float) -> None:
        self._review_at_s = min(self._review_at_s, now + REVIEW_S)

    def slack_s(self, now: float) -> float:
        """As its coordinator sends it to the workers."""
        cautious_s = self._bias * self.totals.fixed_s * (1 - self._charges.baseline_doubt)
        limits = self.job.limits
        slack_s = limits.stretch * cautious_s - self.elapsed_s(now)
        busy = self.totals.used_s / max(self.totals.wall_s * limits.workers, 1.0)
        return self._slack.count(slack_s, self.totals.wall_s, busy, limits.has_spare(self._ranks.count), self.yields)

    def elapsed_s(self, now: float) -> float:
        return 0.0 if self.outcome.started_s is None else now - self.outcome.started_s

    def need(self, now: float, seconds: float) -> Need:
        """Makes the handoff or save that is due, and says what the job wants of the coming seconds."""
        if self._next is not None and self.totals.iterations >= self._switch_at:
            tasks, self._next = self._next, None
            self._hand_off(now, tasks, self._even_map(tasks))
        elif now >= self._review_at_s and self._next is None:
            self._review(now)
        if now >= self._save_at_s:
            self._saved = copy.copy(self.totals)
            self._pause_s += self._plan_save(now)
        work_s = self._work_s[self.totals.iterations] + self._own_s
        return Need(work_s, self.slack_s(self._began_s), max(1 - self._pause_s / seconds, 0.0), self._pace.slowdown)

    def advance(self, now: float, seconds: float, pace: Pace) -> None:
        self._pace, paused_s, until, totals = pace, min(self._pause_s, seconds), now + seconds, self.totals
        self._pause_s -= paused_s
        self._paused_s += paused_s
        now += paused_s
        while now < until and totals.iterations < self.job.iterations:
            period_s = pace.rest_s + pace.per_work * (self._work_s[totals.iterations] + self._own_s)
            if now + (1 - self._done) * period_s > until:
                self._done += (until - now) / period_s
                return
            now += (1 - self._done) * period_s
            self._end_iteration(now)

    def load(self) -> Load:
        """What the coordinator would report."""
        job, totals, ranks, size = self.job, self.totals, self._ranks, len(self.tasks)
        recent = self._work_s[max(totals.iterations - 4, 0) : max(totals.iterations, 1)]
        work_s, baseline_s = sum(recent) / len(recent), self._bias * totals.fixed_s
        share = self._pace.per_work / self._pace.slowdown * self._fixed_speed if not self._shares else ranks.fixed_share
        assert self.layout
        return Load(
            iterations=totals.iterations,
            size=size,
            baseline_s=baseline_s,
            doubt_s=self._charges.baseline_doubt * baseline_s,
            wall_s=totals.wall_s,
            lost_s=totals.lost_s,
            busy_s=totals.busy_s,
            used_s=totals.used_s,
            core_wait_s=totals.core_wait_s,
            samples=totals.iterations,
            settled=totals.iterations - self._resized_at,
            iteration_s=self._iteration_s,
            work_s=work_s,
            serial_s=job.serial_s,
            overhead_s=self.layout.latency_s + self._own_s / size,
            credit_s=self._credit_s,
            share=share,
            fixed_share=ranks.fixed_share,
            curve=self._curve,
            miss=share / self._even_share(size),
            pause_s=self._handoff_s(size),
            state_bytes=job.blocks * job.block_bytes,
            overhead_bytes=ranks.count * self._charges.rank_bytes,
            turn_s=(work_s + job.serial_s) / (size * self._waits),
            probes_s=self._probes_s,
            calibrating=totals.iterations < CALIBRATION,
            slow_machines=self._slow_machines,
        )

    def _even_share(self, size: int) -> float:
        """The busiest worker's share of the work under an even map, without noise."""
        return max(math.ceil(self._ranks.count / size) / self._ranks.count, self._heaviest)

    def _end_iteration(self, now: float) -> None:
        job, totals, pace, size = self.job, self.totals, self._pace, len(self.tasks)
        work_s, wall_s = self._work_s[totals.iterations], now - self._began_s
        used_s = (work_s + self._own_s + job.serial_s) * pace.cost
        assert self.layout
        totals.iterations += 1
        totals.fixed_s += (work_s * self._ranks.fixed_share + job.serial_s) / self._fixed_speed + self._credit_s
        totals.wall_s += wall_s
        totals.lost_s += self._paused_s + self.layout.latency_s + self._own_s / size
        totals.busy_s += (work_s + job.serial_s) * pace.cost / size
        totals.used_s += used_s
        totals.core_wait_s += (wall_s - self._paused_s) * (1 - 1 / pace.slowdown)
        self.used_s += used_s
        self._iteration_s, self._began_s, self._done, self._paused_s = wall_s - self._paused_s, now, 0.0, 0.0
        if totals.iterations == job.iterations:
            self.outcome.finished_s, self.outcome.details = now, {"fixed_s": totals.fixed_s}

    def _start(self, now: float, tasks: dict[int, str]) -> None:
        charges, ranks = self._charges, self._ranks.count / len(tasks)
        self._place(tasks, self._ranks.in_order(min(len(tasks), self._ranks.count)))
        self._pause_s = self._start_s = charges.start_s + ranks * charges.start_rank_s
        self._began_s, self._done, self._paused_s, self._save_at_s = now, 0.0, 0.0, now + charges.save_every_s
        self._resized_at = self.totals.iterations
        self.review_soon(now)
        if self.outcome.started_s is None:
            self.outcome.started_s = now
            self._fixed_speed = float(self._machines.speeds[self._numbers(tasks)].min())
            crossing_s = self._waits * charges.round_trip_s / 2 * (len(set(tasks.values())) > 1)
            self._credit_s = crossing_s + (self._waits - 1) * charges.exchange_s
        else:
            self._pause_s += ranks * self._rank_bytes / charges.restore_bytes_per_s

    def _review(self, now: float) -> None:
        """Follows the hot spot, and on whole cores rebalances if that is worth a handoff."""
        drifts = bool(self.job.hot and self.job.hot.drift)
        self._review_at_s = now + REVIEW_S if drifts else math.inf
        if drifts:
            self._ranks.move_hot_spot(self.totals.iterations)
        owners, speeds = self._even_map(self.tasks), self._speeds(self.tasks)
        gain = self._ranks.longest(self._owners, speeds) / self._ranks.longest(owners, speeds)
        if self._rebalances and not self._shares and gain > WORTH_REBALANCING:
            self._hand_off(now, self.tasks, owners)
        else:
            self._lay_out()

    def _hand_off(self, now: float, tasks: dict[int, str], owners: Numbers) -> None:
        pause_s, iteration = self._handoff_s(min(len(tasks), len(self.tasks))), self.totals.iterations
        self.outcome.resizes.append(Resize(now, iteration, len(self.tasks), len(tasks), pause_s))
        self._resized_at = self._resized_at if len(tasks) == len(self.tasks) else iteration
        self._pause_s += pause_s
        self._place(tasks, owners)

    def _handoff_s(self, size: int) -> float:
        charges = self._charges
        rank_s = charges.move_rank_s + self._rank_bytes / charges.move_bytes_per_s
        return charges.pause_s + math.ceil(self._ranks.count / size) * rank_s

    def _plan_save(self, now: float) -> float:
        """Sets the time of the next save as the checkpointer would, and returns the pause of this one."""
        charges, state_bytes, size = self._charges, self.job.blocks * self.job.block_bytes, len(self.tasks)
        copy_s, store_s = state_bytes / size / charges.copy_bytes_per_s, state_bytes / charges.store_bytes_per_s
        images_s = copy_s + self._ranks.count / size * charges.copy_rank_s
        gaps_s = charges.save_every_s, copy_s / COPY_SHARE, images_s / IMAGES_SHARE, store_s / STORE_SHARE
        self._save_at_s = now + max(*gaps_s, min(images_s / SAVE_SHARE, THRIFTY_INTERVALS * charges.save_every_s))
        return charges.checkpoint_s + images_s

    def _numbers(self, tasks: Mapping[int, str]) -> list[int]:
        """The machines of the workers that can own a rank, oldest first."""
        return [self._machines.number(tasks[task]) for task in sorted(tasks)[: self._ranks.count]]

    def _speeds(self, tasks: Mapping[int, str]) -> list[float]:
        """By worker, as the coordinator takes them. On shared cores it leaves uneven machines to the controller."""
        return [1.0 if self._shares else self._machines.speed(number) for number in self._numbers(tasks)]

    def _even_map(self, tasks: Mapping[int, str]) -> Numbers:
        speeds = self._speeds(tasks)
        return self._ranks.dealt(speeds) if self._rebalances else self._ranks.in_order(len(speeds))

    def _place(self, tasks: dict[int, str], owners: Numbers) -> None:
        self.tasks, self._owners = tasks, owners
        self._lay_out()

    def _lay_out(self) -> None:
        charges, machines, size = self._charges, self._machines, len(self.tasks)
        parts = self._ranks.parts(self._owners, self._numbers(self.tasks), self._shares)
        latency_s = charges.worker_s * size + self._waits * charges.round_trip_s / 2 * (len(parts) > 1)
        crowding = charges.crowding + charges.crowding_by_ranks * math.log2(self._ranks.count / self.job.workers)
        self.layout = Layout(parts, self._shares, self.job.serial_s, latency_s, self._waits, crowding)
        rank_s = charges.block_s + charges.exchange_s * (self._waits - 1)
        self._own_s = size * charges.iteration_s + self._ranks.count * rank_s
        numbers = {name: machines.number(name) for name in self.tasks.values()}
        self._probes_s = {name: PROBE_S / machines.speed(n) for name, n in numbers.items()}
        self._slow_machines = [name for name, n in numbers.items() if machines.slowness[n] >= WORTH_LEAVING]
