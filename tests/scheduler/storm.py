"""Random trouble for a pool whose jobs share cores. `python -m tests.scheduler.storm FIRST COUNT` runs many seeds."""

import math
import random
import sys

from ebbtide.scheduler.plan import Cause, Stage
from tests.scheduler.rig import Job, Pool

STORM_S, CALM_S, QUIET_S = 300, 500, 130
LEAST_FILL, MOST_FILL = 0.95, 1.1  # these are not the product's constants, so that tuning it cannot loosen the checks


class Storm:
    """The seed also chooses the machines' size, how tight the quota is, and how many of the jobs share."""

    def __init__(self, seed: int) -> None:
        self.draw = draw = random.Random(seed)
        slots = draw.choice((1, 2, 8, 8, 16))
        self.largest = min(4 * slots, 30)
        self.quota = math.ceil(draw.choice((3, 6, 20)) * self.largest / slots)
        self.sharing_part = draw.choice((0.5, 0.8, 1.0))
        self.pool = Pool(self.quota, seed=seed, slots=slots, boot_s=(10, 30))
        self.mixed = draw.random() < 0.15
        if self.mixed:
            self.pool.delivers = lambda: draw.choice(("x", "x", "x", "y"))

    def play(self) -> None:
        pool = self.pool
        for _ in range(STORM_S):
            self._strike()
            pool.tick()
            assert len(pool.cloud.running) <= self.quota
        pool.inventory.set_capacity(pool.now, self.quota)
        pool.cloud.account.boots_to_fail = 0
        for job in pool.jobs.values():
            job.extra |= {"avoid": [], "suspects": [], "barred": []}
        pool.run(CALM_S)
        if not self.mixed:  # a search for machines of one arithmetic may go on for hours
            self._check_service()
            self._check_quiet()

    def _strike(self) -> None:
        pool, draw = self.pool, self.draw
        job = draw.choice([*pool.jobs.values(), None])
        machine = draw.choice([*sorted(pool.ledger.reachable), None])
        match draw.randrange(60):
            case 0 | 1 | 2 | 3 if len(pool.jobs) < 10:
                workers = draw.randint(1, self.largest)
                job = pool.submit(f"j{pool.now:.0f}", workers, draw.randint(1, workers), slack_s=draw.uniform(-9, 99))
                job.handoff_s, job.least_share = draw.randrange(9), draw.choice((1 / 16, 1 / 16, 0.1, 0.5))
                job.extra |= {"anchored": draw.random() < 0.1, "pause_s": draw.choice((0.0, 0.01, 0.5))}
            case 4 if job:
                del pool.jobs[job.name]
            case 5 if machine:
                pool.kill(machine)
            case 6 if machine:
                pool.ledger.drain(pool.now, machine, "repairs")
            case 7 if machine:
                pool.preempt(machine)
            case 8:
                pool.restart()
            case 9:
                pool.cloud.account.boots_to_fail += 1
            case 10:
                pool.inventory.set_capacity(pool.now, draw.randint(0, self.quota))
            case 11 if job:
                job.extra["avoid"] = list(job.members)[:1]
            case 12 if job and job.size and not job.pending:
                job.declines += 1
            case 26 if job and job.size:
                job.stage, job.pending = Stage.RECOVERING, None
            case 27 if job and job.size and not job.extra["anchored"]:
                job.wants, job.sharing, job.extra["exact"] = job.limits.workers, None, True
            case 28 if job and machine:
                job.extra |= {"suspects": [machine], "barred": draw.choice(([], [machine]))}
            case number if 13 <= number < 26 and job and job.size and not job.extra["anchored"]:
                self._change_demand(job, resize=number < 20)

    def _change_demand(self, job: Job, resize: bool) -> None:
        draw = self.draw
        if resize:
            job.wants = draw.randint(job.limits.min_workers, 2 * job.limits.workers)
        job.sharing, job.extra["exact"] = None, False
        if draw.random() < self.sharing_part:
            cores = job.wants * draw.uniform(job.least_share, 1.0)
            job.share(cores, job.least_share, is_packed=draw.random() < 0.2, has_spare_ranks=draw.random() < 0.7)

    def _check_service(self) -> None:
        """Only the quota keeps a job from what it wants, and no machine is held that the jobs could do without."""
        pool, jobs = self.pool, self.pool.jobs.values()
        admitted = [job for job in jobs if job.size or pool.wait_of(job).cause is Cause.QUOTA]
        for job in jobs:
            wait = pool.wait_of(job)
            if wait is None:
                assert job.size == job.wants and self._has_room(job), f"{job.name} is short, unexplained"
                assert job.sharing or job.need is None, f"{job.name} still shares"
            else:
                assert wait.cause in (Cause.QUOTA, Cause.ADMISSION, Cause.TOO_LARGE), f"still waits: {wait}"
                promised = sum(max(other.limits.workers, other.demand().cores) for other in jobs)
                assert promised > 0.8 * self.quota * pool.slots, f"waits though the quota has room: {wait}"
        enough = math.ceil(sum(job.demand().cores for job in admitted) / LEAST_FILL / pool.slots)
        assert len(pool.cloud.running) <= 1.25 * enough + 1, f"{len(pool.cloud.running)} machines, for {enough}"

    def _has_room(self, job: Job) -> bool:
        """Its machines are hardly overfull on average."""
        planned, slots = self.pool.planned(), self.pool.slots
        fill = sum(count * planned[machine] / slots for machine, count in job.members.items()) / job.size
        return not job.need or fill <= MOST_FILL

    def _check_quiet(self) -> None:
        pool = self.pool
        launched = len(pool.inventory.machines)
        for _ in range(QUIET_S):
            pool.tick()
            assert not pool.plan.grants, f"moves go on: {pool.plan.grants[0].reason}"
            assert not pool.plan.needs, f"records go on changing: {pool.plan.needs}"
        assert len(pool.inventory.machines) == launched, "launches go on"


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    for seed in range(first, first + count):
        storm = Storm(seed)
        try:
            storm.play()
        except Exception as error:
            print(f"seed {seed}, {storm.pool.slots} slots, at {storm.pool.now:.0f} s: {error!r}", flush=True)
