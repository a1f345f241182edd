"""The baselines of real jobs whose fixed-size time is known. A busy host can only lower them."""

import asyncio
import os
import signal
import sys

import pytest

from ebbtide.base import linux
from ebbtide.client.submission import JobConfig, prepare
from tests.campaign.programs import PROGRAM
from tests.launcher.test_machine import machine  # noqa: F401

ITERATIONS, BLOCK_S = 6, 0.3


def over_truth(job):
    return (job.load.baseline_s - job.load.setup_s) / (ITERATIONS * BLOCK_S)


@pytest.mark.parametrize("helper", [None, "thread", "child"])
async def test_time_in_which_another_process_had_the_core_is_lost_and_earns_no_slack(machine, helper):  # noqa: F811
    await machine.boot(1)
    params = {"blocks": 2, "iterations": ITERATIONS, "block_s": BLOCK_S, "helper": helper}
    job = machine.submit("shrunk", 1, None, params, fixed=2)
    await machine.result("shrunk")
    assert 0.85 < over_truth(job) < 1.15


async def test_a_machine_that_stands_still_earns_no_slack(machine):  # noqa: F811
    await machine.boot(1)
    params = {"blocks": 1, "iterations": ITERATIONS, "block_s": BLOCK_S}
    job = machine.submit("paused", 1, None, params)
    await machine.advance(job, 1)
    family = list(linux.with_descendants(machine.task(job.workers[0]).pid))
    for number, wait_s in (signal.SIGSTOP, 0.8), (signal.SIGCONT, 0):
        for pid in family:
            os.kill(pid, number)
        await asyncio.sleep(wait_s)
    await machine.result("paused")
    assert over_truth(job) < 1.15


async def test_blocks_that_would_share_a_rank_count_their_imports_once(machine):  # noqa: F811
    await machine.boot(1)
    slow = "import time; until = time.thread_time() + 0.5\nwhile time.thread_time() < until: pass"
    job = machine.submit("imports", 1, None, target=machine.write_probe("imports", "pass", slow, 4), blocks=4)
    await machine.until(lambda: job.load.setup_s)
    assert 0.45 < job.load.setup_s < 1.5


async def test_a_programs_sleeps_are_not_computing_even_in_the_round_in_which_it_exits(machine):  # noqa: F811
    await machine.boot(1)
    command = [sys.executable, PROGRAM.name, "35", "64", "1", "0.1"]
    made = prepare(JobConfig(command=command, workers=4, directory=str(PROGRAM.parent), name="naps"))
    job = machine.launch(made.spec, made.code, 1, None, environment=made.environment.variables)
    await machine.until(lambda: job.saved and job.saved.final)
    machine.audit_cores()
