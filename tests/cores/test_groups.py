"""The control groups of jobs that share a machine: on this kernel, and in folders that stand for others."""

import asyncio
import os
import random
import subprocess
import sys
from contextlib import closing, suppress
from pathlib import Path

import pytest

from ebbtide.base import control_groups, linux
from ebbtide.cloud import kill_on_exit
from tests.agent.rig import is_running
from tests.cores.rig import SharedMachine
from tests.cores.test_dedicated import ranks_of

OWN = control_groups.own_group()
needs_groups = pytest.mark.skipif(OWN is None, reason="it needs the right to make control groups")
ENDLESS = {"slow_from": 1, "slow_s": 1e3}


@pytest.fixture
async def machine(tmp_path):
    with closing(SharedMachine(tmp_path)) as machine:
        await machine.boot(1, cpus=random.sample(list(os.sched_getaffinity(0)), 1))
        yield machine


def groups_of(pids):
    """The groups of Ebbtide's that hold the processes' threads, with None for any thread that is in none."""
    found = {thread: group for group in OWN.glob("ebbtide-*/*/") for thread in control_groups.members(group)}
    return {found.get(thread) for pid in pids for thread in linux.threads(pid)}


async def group_of(machine, job):
    def only():
        groups = groups_of(ranks_of(machine, job))
        return len(groups) == 1 and groups.pop()

    return await machine.until(only)


def busy_daemon():
    for pid in linux.with_descendants(os.getpid()):
        with suppress(OSError):  # it has just ended
            if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0busy-daemon\0"):
                return pid
    return None


@needs_groups
async def test_a_job_is_in_one_group_while_it_shares_and_its_workers_never_are(machine):
    job = machine.submit("job", 2, 1.0, {"blocks": 4})
    await machine.advance(job, 5)
    group = await group_of(machine, job)
    assert groups_of([machine.agent.pid, *(machine.task(task).pid for task in job.workers)]) == {None}
    machine.move("job", 1)
    await machine.until(lambda: job.report.settled == 2 and len(ranks_of(machine, job)) == 4)
    assert await group_of(machine, job) == group
    job.claim = None
    await machine.until(lambda: not group.parent.exists())
    job.claim = 1.0
    assert await group_of(machine, job) == group
    machine.cancel("job")
    await machine.until(lambda: not group.parent.exists())


@needs_groups
async def test_a_daemon_that_has_left_its_parent_is_in_its_jobs_group(machine):
    job = machine.submit("job", 1, 1.0, {"helper": "daemon", "blocks": 1, "block_s": 0.05})
    await machine.advance(job, 1)
    daemon, group = await machine.until(busy_daemon), await group_of(machine, job)
    await machine.until(lambda: groups_of([daemon]) == {group})


@needs_groups
async def test_the_job_with_less_slack_goes_first_though_the_other_has_many_more_ranks(machine):
    """The two are compared, since a busy host takes from both. Left to the kernel, the hog would get eight ninths."""
    hog = machine.submit("hog", 1, 1.0, {"blocks": 8, "block_s": 0.02}, lag_s=-1e4)
    await machine.advance(hog, 3)
    await machine.advance(job := machine.submit("job", 1, 1.0, {"blocks": 1} | ENDLESS), 1)
    await group_of(machine, job)
    await machine.until(lambda serial=machine.report.serial: machine.report.serial > serial + 2)
    of_hog, of_job = await asyncio.gather(machine.cores_used(hog, 3), machine.cores_used(job, 3))
    assert of_hog < 0.6 * of_job
    await machine.advance(hog, 1)


@needs_groups
async def test_the_groups_of_a_killed_agent_go_when_it_starts_again(machine):
    await machine.advance(job := machine.submit("job", 1, 1.0, {"blocks": 1}), 1)
    group, family = await group_of(machine, job), machine.family()
    machine.agent.kill()
    machine.agent.wait()
    await machine.until(lambda: not any(map(is_running, family)) and not control_groups.members(group))
    machine.tasks = []
    machine.agent = subprocess.Popen(machine.agent.args, cwd=Path(__file__).parents[2], start_new_session=True)
    await machine.until(lambda: not group.parent.exists())


@needs_groups
async def test_they_go_when_the_process_that_runs_a_hosts_machines_dies(machine):
    await machine.advance(job := machine.submit("job", 1, 1.0, {"blocks": 1}), 1)
    group = await group_of(machine, job)
    told = f"+{machine.agent.pid} {group.parent.name}\n"
    subprocess.run([sys.executable, "-I", "-S", kill_on_exit.__file__], input=told, text=True, check=True)
    assert not group.parent.exists()


async def test_one_variable_turns_them_off(tmp_path, monkeypatch):
    monkeypatch.setenv(control_groups.OFF_VARIABLE, "1")
    with closing(SharedMachine(tmp_path)) as machine:
        await machine.boot(1)
        await machine.advance(job := machine.submit("job", 1, 1.0, {"blocks": 2, "block_s": 0.05}), 10)
        places = {Path(f"/proc/{pid}/cgroup").read_text() for pid in (os.getpid(), *ranks_of(machine, job))}
        assert len(places) == 1


V1 = "30 2 0:9 {root} {at} rw shared:1 - cgroup cgroup rw,cpu,cpuacct\n"
V2 = "31 2 0:8 {root} {at} rw - cgroup2 cgroup2 rw\n"
CPUSET = "29 2 0:7 / /nowhere rw - cgroup cgroup rw,cpuset\n"


@pytest.mark.parametrize(
    ("groups", "mounts", "root", "controllers", "is_found"),
    [
        ("3:cpuset:/\n2:cpu,cpuacct:/slurm/step\n0::/\n", CPUSET + V1, "/", "", True),
        ("2:cpu,cpuacct:/docker/1/slurm/step\n", V1, "/docker/1", "", True),
        ("2:cpu,cpuacct:/slurm/step\n", V1, "/docker/1", "", False),
        ("0::/slurm/step\n", V2, "/", "cpuset cpu memory", True),
        ("0::/slurm/step\n", V2, "/", "cpuset memory", False),
        ("0::/slurm/../slurm/step\n", V2, "/", "cpu", False),
        ("0::/slurm/step\n", "", "/", "cpu", False),
        ("", V2, "/", "cpu", False),
    ],
)
def test_groups_go_only_beneath_the_agents_own(tmp_path, monkeypatch, groups, mounts, root, controllers, is_found):
    (own := tmp_path / "slurm/step").mkdir(parents=True)
    (own / "cgroup.procs").touch()
    (own / "cgroup.controllers").write_text(controllers)
    for name, text in ("OWN_GROUPS", groups), ("MOUNTS", mounts.format(root=root, at=tmp_path)):
        (tmp_path / name).write_text(text)
        monkeypatch.setattr(control_groups, name, tmp_path / name)
    assert control_groups.own_group() == (own if is_found else None)


def test_under_v2_a_group_is_threaded_before_its_parent_hands_down_the_controller(tmp_path, monkeypatch):
    written = []
    monkeypatch.setattr(control_groups, "_is_v2", lambda group: True)
    monkeypatch.setattr(Path, "write_text", lambda path, text: written.append((str(path.relative_to(tmp_path)), text)))
    control_groups.make(tmp_path / "machine", 20_000)
    assert written == [
        ("machine/cgroup.type", "threaded"),
        ("cgroup.subtree_control", "+cpu"),
        ("machine/cpu.weight", "10000"),
    ]
