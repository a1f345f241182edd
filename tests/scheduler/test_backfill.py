"""Backfill delays no job that is ahead: random queues, against a plain queue that lets nobody pass."""

import math
import random
from collections import Counter
from dataclasses import dataclass

import pytest

from ebbtide.job.spec import Limits
from ebbtide.scheduler.admit import admit
from ebbtide.scheduler.plan import Demand, Ground, Stage, Turn


@dataclass(frozen=True)
class Drawn:
    cores: int
    arrives: int
    takes: int  # which admission sees only if the job `is_limited`
    is_limited: bool
    is_preemptible: bool


def demand(number: int, cores: int, running: bool = False, **turn) -> Demand:
    stage, members = (Stage.RUNNING, {"m": cores}) if running else (Stage.NEW, {})
    return Demand(str(number), Limits(cores, 1, 64), stage, 0.0, cores, members, turn=Turn(place=number, **turn))


def ends_in_strict_order(jobs: list[Drawn], quota: int) -> list[int]:
    ends, now = [], 0
    for job in jobs:
        now = max(now, job.arrives)
        while job.cores + sum(other.cores for other, end in zip(jobs, ends, strict=False) if end > now) > quota:
            now += 1
        ends.append(now + job.takes)
    return ends


def ends_with_backfill(jobs: list[Drawn], quota: int, seen: Counter) -> list[int]:
    left, running, ends, now = [job.takes for job in jobs], set(), {}, 0

    def stated(n: int) -> Demand:
        job = jobs[n]
        yielding = {"is_preemptible": True, "may_borrow": True, "yields_to": 0} if job.is_preemptible else {}
        return demand(n, job.cores, n in running, limit_s=left[n] if job.is_limited else math.inf, **yielding)

    while len(ends) < len(jobs):
        queue, _ = admit([stated(n) for n, job in enumerate(jobs) if job.arrives <= now and left[n]], quota)
        running = {int(d.job) for d in queue.admitted if d.job not in queue.preempted}
        seen.update([*queue.backfilled.values(), *["preempted"] * len(queue.preempted)])
        assert sum(jobs[n].cores for n in running) <= quota
        if queue.preempted:  # saving takes no time here
            continue
        now += 1
        for n in running:
            left[n] -= 1
        ends |= {n: now for n in running if not left[n]}
    return [ends[n] for n in range(len(jobs))]


@pytest.mark.parametrize(("limited", "preemptible"), [(0, 0), (0.7, 0), (0, 0.4), (0.6, 0.3)])
def test_no_job_ends_later_than_if_none_could_pass(limited: float, preemptible: float) -> None:
    seen, sooner = Counter(), 0
    for seed in range(250):
        draw = random.Random(seed)
        quota = draw.choice([12, 16, 31, 64])
        sizes = [1, 2, *(draw.randint(2, quota) for _ in range(3))]
        jobs = [
            Drawn(draw.choice(sizes), at, draw.randint(1, 12), draw.random() < limited, draw.random() < preemptible)
            for at in sorted(draw.randrange(15) for _ in range(14))
        ]
        strict, ends = ends_in_strict_order(jobs, quota), ends_with_backfill(jobs, quota, seen)
        assert all(end <= latest for end, latest in zip(ends, strict, strict=True)), seed
        sooner += ends != strict
    assert sooner > 100 and seen[Ground.SPARE]
    assert (bool(seen[Ground.TIME_LIMIT]), bool(seen["preempted"])) == (limited > 0, preemptible > 0)


def test_cores_that_the_waiting_job_will_not_need_are_used_and_no_others() -> None:
    queue, _ = admit([demand(0, 8, True), demand(1, 8), demand(2, 3), demand(3, 2), demand(4, 1)], 12)
    assert queue.backfilled == {"2": Ground.SPARE, "4": Ground.SPARE}
    queue, _ = admit([demand(0, 4, True), demand(1, 4, True), demand(2, 8), demand(3, 1)], 12)
    assert not queue.backfilled


def test_a_time_limit_must_leave_time_to_save_and_is_no_use_behind_a_job_without_one() -> None:
    for ends_s, passes in (400, True), (399, False), (math.inf, False):
        jobs = [demand(0, 8, True, limit_s=ends_s), demand(1, 12), demand(2, 2, limit_s=100, stopping_s=300)]
        assert bool(admit(jobs, 12)[0].backfilled) == passes


def test_no_job_is_preempted_in_vain() -> None:
    running = [demand(0, 4, True), demand(2, 6, True, yields_to=0), demand(3, 2, True, yields_to=0)]
    preempted = [sorted(admit([*running, demand(1, cores)], 12)[0].preempted) for cores in (2, 6, 8, 9)]
    assert preempted == [["3"], ["2"], ["2", "3"], []]
