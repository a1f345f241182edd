"""Real jobs under real-time priorities. These can starve other processes, so the suite leaves this file out.

taskset -c 2,3 pytest tests/cores/dedicated.py
"""

import os
import time

import pytest

from ebbtide.base import linux, real_time
from ebbtide.launcher.resident import KEEPER
from tests.cores.rig import SharedMachine
from tests.cores.test_shared_machine import RELAXED, right

CPUS = sorted(os.sched_getaffinity(0))[:2]


@pytest.fixture
async def machine(tmp_path):
    assert real_time.is_allowed(), f"this needs root, or `ulimit -r {real_time.AGENT}`"
    machine = SharedMachine(tmp_path)
    await machine.boot(2, cpus=CPUS, dedicated=True)
    yield machine
    machine.close()


def ranks_of(machine, job):
    family = (pid for task in job.workers for pid in linux.with_descendants(machine.task(task).pid))
    return [pid for pid in family if KEEPER in map(linux.thread_name, linux.threads(pid))]


def priority(thread):
    return os.sched_getparam(thread).sched_priority


async def hog(machine, claim):
    """Sixteen ranks with no slack, whose steps never end."""
    job = machine.submit("hog", 2, claim, {"blocks": 16, "slow_from": 1, "slow_s": 1e3}, lag_s=100)
    await machine.advance(job, 1)
    return job


async def test_beside_a_hog_a_job_is_moved_and_saved_and_ends_right(machine):
    await hog(machine, 1.0)
    job = machine.submit("job", 2, 1.0, {"iterations": 500}, RELAXED)
    await machine.advance(job, 5)
    machine.move("job", 3)
    await machine.until(lambda: job.report.settled == 2)
    assert (job.report.declined, sorted(job.report.members)) == (None, job.workers)
    await machine.advance(job, 5)
    assert all(0 < priority(pid) <= real_time.HELD_RANK for pid in ranks_of(machine, job))
    assert await machine.result("job") == right(500)
    assert not job.report.unsavable


async def test_a_hog_starves_neither_the_agent_nor_a_job_within_its_claim(machine):
    greedy = await hog(machine, 0.5)
    job = machine.submit("job", 2, 1.5, {"block_s": 0.02}, RELAXED)
    await machine.advance(job, 5)
    assert await machine.cores_used(job, 5) > 1.2
    gaps_s = []
    for _ in range(3):
        began, serial = time.monotonic(), machine.report.serial
        await machine.until(lambda serial=serial: machine.report.serial > serial)
        gaps_s.append(time.monotonic() - began)
    assert max(gaps_s) < 2.5
    worker = machine.task(greedy.workers[0]).pid
    for rank in ranks_of(machine, greedy):
        (keeper,) = (thread for thread in linux.threads(rank) if linux.thread_name(thread) == KEEPER)
        assert 0 < priority(rank) < priority(keeper) < min(map(priority, linux.threads(worker)))
    assert priority(worker) < priority(machine.task(greedy.coordinator).pid) == priority(machine.agent.pid)


async def test_a_whole_core_is_left_alone(machine):
    greedy = await hog(machine, 1.0)
    job = machine.submit("whole", 1, None, {"blocks": 1, "block_s": 0.1})
    await machine.advance(job, 5)
    (own,) = map(os.sched_getaffinity, ranks_of(machine, job))
    assert {frozenset(os.sched_getaffinity(pid)) for pid in ranks_of(machine, greedy)} == {frozenset(CPUS) - own}
    assert await machine.cores_used(job, 3) > 0.9
