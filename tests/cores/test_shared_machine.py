"""Real jobs on a real machine that holds more workers than cores."""

import asyncio
import contextlib
import os
import signal
import subprocess
from pathlib import Path

import pytest

import ebbtide
from ebbtide.lab.workload import synthetic
from tests.agent.rig import is_running
from tests.cores.jobs import Busy
from tests.cores.rig import SharedMachine
from tests.cores.test_dedicated import ranks_of

RELAXED = -1e4  # a lag that puts a job's deadline far behind its neighbours'


@pytest.fixture
async def machine(tmp_path):
    machine = SharedMachine(tmp_path)
    await machine.boot(2)
    yield machine
    machine.close()


def right(iterations):
    return ebbtide.run(Busy, iterations=iterations, block_s=0).result


@pytest.mark.parametrize("claims", [(0.6, 0.6, 0.6), (None, 0.5, 0.5), (None, None, None)], ids=str)
@pytest.mark.story
async def test_jobs_share_cores_and_never_deadlock_even_if_whole_cores_do_not_fit(machine, claims):
    for number, claim in enumerate(claims):
        machine.submit(f"j{number}", 4 if claim else 1 if any(claims) else 3, claim, {"iterations": 60})
    assert [await machine.result(name) for name in machine.jobs] == [right(60)] * 3
    machine.audit_cores()


async def test_sleeping_jobs_never_deadlock_if_their_whole_cores_do_not_fit(machine):
    for name in ("a", "b"):
        machine.submit(name, 3, None, {"iterations": 20, "helper": "spend"})
    assert [await machine.result(name) for name in machine.jobs] == [right(20)] * 2
    machine.audit_cores()


async def test_a_job_switches_between_whole_and_shared_cores_as_it_runs(machine):
    switching = machine.submit("switching", 1, None, {"helper": "spend"}, lag_s=RELAXED)
    neighbour = machine.submit("neighbour", 4, 1.0, {"helper": "spend", "block_s": 0.01})
    for claim in (None, 0.2, None, 0.2):
        switching.claim, neighbour.claim = claim, 2 - (claim or 1)
        await machine.advance(neighbour, 1)
        await machine.until(lambda serial=switching.report.serial: switching.report.serial > serial + 1)
        await machine.advance(switching, 3)
        before = switching.load
        await machine.until(lambda before=before: switching.load.wall_s > before.wall_s)
        assert (switching.load.core_wait_s > before.core_wait_s) == (claim is not None)
    machine.audit_cores()


async def test_of_two_replays_the_one_with_less_slack_has_the_cores(machine):
    relaxed = machine.submit("relaxed", 2, 1.0, {"helper": "spend", "block_s": 0.02}, RELAXED)
    await machine.advance(relaxed, 3)
    await machine.advance(urgent := machine.submit("urgent", 2, 1.0, {"helper": "spend", "block_s": 0.2}), 3)
    before = relaxed.load.core_wait_s, urgent.load.core_wait_s
    await machine.advance(urgent, 3)
    machine.cancel("urgent")
    await machine.advance(relaxed, 3)
    assert relaxed.load.core_wait_s - before[0] > 2 * (urgent.load.core_wait_s - before[1])
    machine.audit_cores()


async def test_floating_ranks_use_no_more_of_the_host_than_their_machine_has_cores(tmp_path):
    with contextlib.closing(SharedMachine(tmp_path)) as machine:
        await machine.boot(1)
        job = machine.submit("job", 1, 1.0, {"blocks": 4, "slow_from": 1, "slow_s": 1e3})
        await machine.advance(job, 1)
        assert len({cpu for pid in ranks_of(machine, job) for cpu in os.sched_getaffinity(pid)}) == 1


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=lambda fault: fault.name)
async def test_a_job_that_makes_way_for_a_floating_worker_finishes_when_that_is_killed_or_stopped(machine, fault):
    victim = machine.submit("victim", 2, 1.98, {"blocks": 2, "slow_from": 1, "slow_s": 1e3})
    await machine.advance(victim, 1)
    await machine.advance(machine.submit("job", 1, 0.02, {"iterations": 20}, RELAXED), 1)
    for pid in [machine.task(task).pid for task in victim.workers]:
        os.kill(pid, fault)
    assert await machine.result("job") == right(20)


async def test_a_job_that_finds_every_core_kept_whole_still_gives_its_result(machine):
    await machine.advance(machine.submit("whole", 2, None, {"helper": "sleep", "block_s": 0.1}), 1)
    machine.submit("job", 1, 0.02, {"blocks": 1, "iterations": 3, "block_s": 0.05})
    assert await machine.result("job") == ebbtide.run(Busy, 1, 3, 0).result


async def test_a_suspended_replay_sleeps_its_whole_cost_on_a_core_and_is_no_stall(machine):
    spec = {"name": "r", "kind": "sweep", "submit_s": 0, "workers": 2, "min_workers": 1, "max_workers": 2, "blocks": 2}
    spec |= {"iterations": 3, "block_bytes": 64, "work_s": [[0, 0.4]], "serial_s": 0}
    urgent = machine.submit("urgent", 2, 1.8, {"helper": "spend", "block_s": 0.01})
    await machine.advance(urgent, 1)
    params = {"job": spec, "seed": 1, "speed": 1}
    job = machine.submit("replay", 2, 0.2, params, RELAXED, f"{synthetic.__file__}:Synthetic", stall_s=1, blocks=2)
    await machine.result("replay")
    assert job.load.core_wait_s > 1
    steps = [event["work_s"] for event in machine.events("computed", "replay") if event["iteration"] >= 0]
    assert sum(steps) == pytest.approx(1.2, rel=0.1)
    assert job.load.used_s >= 1.19
    machine.audit_cores()


async def test_a_block_that_hangs_on_a_shared_core_is_a_stall(machine):
    await machine.advance(machine.submit("urgent", 2, 1.0, {"helper": "spend", "block_s": 0.01}), 1)
    hung = machine.submit("hung", 2, 1.0, {"blocks": 2, "slow_from": 1, "slow_s": 1e3}, RELAXED, stall_s=2)
    causes = [await machine.ended(task) for task in hung.workers]
    assert any("stalled for 2 s" in cause for cause in causes), causes


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=lambda fault: fault.name)
async def test_others_finish_when_the_holders_of_every_core_are_killed_or_stopped(machine, fault):
    victim = machine.submit("victim", 2, 1.0, {"slow_from": 1, "slow_s": 1e3, "helper": "spend"})
    await machine.until(lambda: machine.events("iteration", "victim"))
    await asyncio.sleep(0.1)
    for task in victim.workers:
        with contextlib.suppress(ProcessLookupError):
            os.kill(machine.task(task).pid, fault)
    for name in ("a", "b"):
        machine.submit(name, 4, 0.5, {"iterations": 40}, lag_s=RELAXED)
    assert [await machine.result(name) for name in ("a", "b")] == [right(40)] * 2
    cause = await machine.ended(victim.workers[0])
    assert ("stayed stopped" if fault == signal.SIGSTOP else "SIGKILL") in cause
    machine.audit_cores()


@pytest.mark.parametrize("claim", [None, 2.0])
async def test_use_is_the_time_on_a_core(machine, claim):
    """One of the two workers has half as much to do, and its wait is not counted."""
    job = machine.submit("job", 2, claim, {"blocks": 3, "iterations": 8, "block_s": 0.1, "helper": "spend"})
    await machine.result("job")
    timed_s = sum(event["work_s"] for event in machine.events("computed", "job") if event["iteration"] >= 0)
    assert job.load.used_s == pytest.approx(timed_s, abs=0.5) and timed_s > 8 * 0.29


@pytest.mark.parametrize("claim", [None, 2.0])
@pytest.mark.parametrize("helper", [None, "thread", "child"])
async def test_use_includes_the_cpu_of_threads_and_children(machine, claim, helper):
    """They share their rank's core. On shared cores a job pays for its turns, which a busy host makes longer."""
    job = machine.submit("job", 2, claim, {"blocks": 3, "iterations": 8, "block_s": 0.1, "helper": helper})
    await machine.result("job")
    spans = [span for event in machine.events("computed", "job") if event["iteration"] >= 0 for span in event["spans"]]
    held_s = sum(end - start for start, end in spans) if claim else 0.0
    assert 0.8 * 8 * 0.3 < job.load.used_s < 1.5 * max(8 * 0.3, held_s)


@pytest.mark.parametrize("helper", ["spend", None], ids=["sleeping", "floating"])
async def test_suspended_workers_end_with_their_agent_and_its_restart_has_every_core(machine, helper):
    machine.submit("endless", 2, 0.2, {"slow_from": 1, "slow_s": 1e3, "helper": helper}, lag_s=RELAXED)
    await machine.until(lambda: machine.events("iteration", "endless"))
    machine.submit("whole", 2, None, {"helper": "spend"})
    await machine.advance(machine.jobs["whole"], 2)  # which has taken both cores
    family, incarnation = machine.family(), machine.report.incarnation
    machine.agent.kill()
    machine.agent.wait()
    await machine.until(lambda: not any(map(is_running, family)))
    machine.tasks = []
    machine.agent = subprocess.Popen(machine.agent.args, cwd=Path(__file__).parents[2], start_new_session=True)
    await machine.until(lambda: machine.report.incarnation != incarnation)
    machine.submit("next", 2, None, {"iterations": 40})
    assert await machine.result("next") == right(40)
