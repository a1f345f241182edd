"""Workers under a real agent: their cores, their measurements, and what they leave."""

import os
import signal
import statistics
from pathlib import Path

import pytest
from msgspec import structs

import ebbtide
from ebbtide.base import linux
from ebbtide.lab.workload import synthetic
from tests.agent.rig import is_running
from tests.cores.jobs import Busy
from tests.cores.rig import SharedMachine

JOBS = Path(__file__).with_name("jobs.py")
SYNTHETIC = f"{synthetic.__file__}:Synthetic"
MIB = 1 << 20


class Machine(SharedMachine):
    def _order(self, more):
        for name, launch in self.launch_specs.items():
            self.launch_specs[name] = structs.replace(launch, spec=structs.replace(launch.spec))
        super()._order(more)


@pytest.fixture
async def machine(tmp_path):
    machine = Machine(tmp_path)
    yield machine
    machine.close()


def sleeper(work_s, iterations):
    sizes = {"workers": 4, "min_workers": 1, "max_workers": 4, "iterations": iterations, "blocks": 4, "serial_s": 0}
    job = {"name": "j", "kind": "stencil", "submit_s": 0, "block_bytes": 4096, "work_s": [[0, work_s]], **sizes}
    return {"params": {"job": job, "seed": 1, "speed": 1.0}, "target": SYNTHETIC, "blocks": 4}


def walls_s(machine, job):
    return [event["wall_s"] for event in machine.events("iteration", job)]


async def test_shrinking_a_job_that_sleeps_is_not_free(machine):
    await machine.boot(5)
    machine.submit("wide", 4, None, **sleeper(0.8, 5))
    machine.submit("narrow", 1, None, **sleeper(0.8, 5))
    assert await machine.result("wide") == await machine.result("narrow")
    assert sum(event["work_s"] for event in machine.events("computed", "narrow")) >= 5 * 0.8 - 0.1
    narrow_s, wide_s = (statistics.median(walls_s(machine, job)) for job in ("narrow", "wide"))
    assert narrow_s > 0.75 and wide_s < narrow_s / 2
    machine.audit_cores()


async def test_sleeping_jobs_that_share_a_core_take_turns_on_it(machine):
    await machine.boot(1)
    for name in "ab":
        machine.submit(name, 2, 0.5, **sleeper(0.2, 8))
    assert await machine.result("a") == await machine.result("b")
    assert sum(event["work_s"] for event in machine.events("computed")) >= 2 * 8 * 0.2 - 0.2
    machine.audit_cores()


@pytest.mark.parametrize("claims", [(0.6, 0.6, 0.6), (None, 0.5, 0.5), (None, None, None)], ids=str)
async def test_computing_jobs_share_cores_and_never_deadlock_even_if_whole_cores_do_not_fit(machine, claims):
    await machine.boot(2)
    for number, claim in enumerate(claims):
        machine.submit(f"j{number}", 1 if any(claims) and not claim else 2, claim, {"blocks": 4, "iterations": 60})
    right = ebbtide.run(Busy, blocks=4, iterations=60, block_s=0).result
    assert [await machine.result(name) for name in machine.jobs] == [right] * 3
    machine.audit_cores()


async def test_time_is_counted_once_and_memory_for_each_rank(machine):
    await machine.boot(2)
    job = machine.submit("busy", 2, None, {"blocks": 6, "iterations": 20, "block_s": 0.02})
    await machine.result("busy")
    assert job.load.used_s == pytest.approx(job.load.iterations * 6 * 0.02, rel=0.15)
    assert 6 * 10 * MIB < job.load.overhead_bytes < 6 * 50 * MIB and job.load.state_bytes < 6 * 3 * MIB
    assert job.load.worker_bytes > job.load.whole_bytes / 2


async def test_only_what_a_rank_has_allocated_since_its_start_counts_as_state(machine):
    await machine.boot(2)
    params = {"blocks": 3, "iterations": 5, "megabytes": 40}
    job = machine.submit("large", 2, None, params, target=f"{JOBS}:Until")
    await machine.result("large")
    assert job.load.state_bytes == pytest.approx(3 * 40 * MIB, rel=0.15)


async def test_ranks_stay_on_their_workers_core_and_get_nothing_else_of_it(machine):
    await machine.boot(2, cpus=(cpus := sorted(os.sched_getaffinity(0))[-2:]))
    machine.submit("look", 2, None, target=f"{JOBS}:Surroundings", blocks=4)
    seen = await machine.result("look")
    assert sorted(rank["cpus"] for rank in seen) == [cpus[:1]] * 2 + [cpus[1:]] * 2
    assert machine.launch_specs["look"].identity.secret not in repr(seen)
    assert not [file for rank in seen for file in rank["files"] if str(machine.folder) in file or "cores" in file]


async def test_on_a_full_machine_a_workers_threads_stay_on_its_own_core(machine):
    await machine.boot(2, cpus=(cpus := sorted(os.sched_getaffinity(0))[-2:]))
    job = machine.submit("busy", 2, None, {"blocks": 2})
    await machine.advance(job, 3)

    def cpus_of(task):
        return sorted(os.sched_getaffinity(machine.task(task).pid))

    await machine.until(lambda: sorted(map(cpus_of, job.workers)) == [cpus[:1], cpus[1:]])


async def test_a_stall_names_its_block_and_iteration(machine):
    await machine.boot(2)
    job = machine.submit("hang", 2, None, {"kind": "hang"}, target=f"{JOBS}:Mishap", blocks=4, stall_s=8.0)
    await machine.until(lambda: job.report.broken)
    machine.cancel("hang")
    await machine.until(lambda: "in block 2, iteration 3" in "".join(machine.logs.values()))


async def test_a_crash_names_its_block_and_iteration(machine):
    await machine.boot(2)
    job = machine.submit("crash", 2, None, {"kind": "crash"}, target=f"{JOBS}:Mishap", blocks=4)
    broken = await machine.until(lambda: job.report.broken)
    assert "killed by SIGABRT in block 2, iteration 3" in broken.cause and broken.blame == "job"


@pytest.mark.parametrize("victim", ["worker", "agent", "rank"])
async def test_no_process_or_folder_outlives_a_kill(machine, victim):
    await machine.boot(1)
    job = machine.submit("busy", 1, None, {"blocks": 2, "helper": "child"})
    await machine.advance(job, 1)
    worker, *family = linux.with_descendants(machine.task(job.workers[0]).pid)
    ranks = [pid for pid in family if os.path.lexists(f"/proc/{pid}/fd/902")]
    (scratch,) = {home.parent for home in machine.folder.glob("machine/jobs/*/process-*/home-*")}
    os.kill({"worker": worker, "agent": machine.agent.pid, "rank": ranks[0]}[victim], signal.SIGKILL)
    if victim == "rank":
        broken = await machine.until(lambda: job.report.broken)
        assert "killed" in broken.cause and broken.blame == "kill"
        machine.cancel("busy")
    await machine.until(lambda: not any(map(is_running, [worker, *family])) and not scratch.exists())


async def test_time_that_a_block_sleeps_by_itself_counts_towards_its_fixed_size_time_and_uses_no_core(machine):
    await machine.boot(2)
    job = machine.submit("naps", 2, None, {"blocks": 2, "iterations": 15, "block_s": 0.2, "helper": "sleep"})
    await machine.result("naps")
    assert 0.6 * job.load.wall_s < job.load.baseline_s - job.load.setup_s <= job.load.wall_s
    assert job.load.used_s < 0.2 * job.load.wall_s
