"""Real solvers on real processes: resized, killed, and compared bit for bit with one process."""

import os
import signal
from functools import partial
from pathlib import Path

import pytest

import ebbtide
from ebbtide.cluster.processes import marked
from tests.conftest import eventually
from tests.live import paced
from tests.live.patience import unless_hung

JOBS = Path(paced.__file__)
EXAMPLES = {
    "heat:Heat": {"size": 128, "iterations": 250},
    "relax:Relax": {"size": 64, "moves": 200, "sweeps": 1},
    "cg:ConjugateGradients": {"size": 64, "inner": 1},
    "integrate:Integrate": {"cases": 128, "iterations": 250, "frequency": 2.0, "swing": 4.0},
}


@pytest.fixture
def brake(tmp_path):
    path = tmp_path / "brake"
    path.touch()
    return path


def scale(client, job, workers):
    request = client.wait_scaled(job, client.scale(job, workers).key, 120)
    assert request.state == "granted", request


def members(client, job, role="worker"):
    return [task for task in client.seats(job) if task.role == role and task.state == "member"]


def assert_same_bits(client, job, expected):
    status = client.wait(job, 200)
    assert status.state == "completed", status.error
    answer = client.answer(job)
    assert (answer.digest, answer.iterations) == (expected.digest, expected.iterations)
    assert client.result(job) == expected.result
    assert repr(client.outputs(job)) == repr([(one.iteration, one.block, one.value) for one in expected.outputs])
    return status


@pytest.mark.parametrize("example", EXAMPLES)
@pytest.mark.heavy
def test_every_example_gives_the_same_bits_through_growth_shrinking_and_a_kill(example, start_cluster, brake):
    """Growing, shrinking and growing again all work for everything that we ship."""
    params = {"example": example, "params": EXAMPLES[example], "brake": str(brake)}
    cluster = start_cluster(cloud={"slots_per_machine": 32})
    until = partial(unless_hung, lambda: [process.pid for process in marked(cluster.name)])
    with cluster.client() as client:
        fixed = client.submit(f"{JOBS}:Paced", {**params, "brake": ""}, workers=8, policy="fixed").id
        expected = ebbtide.run(paced.Paced, **{**params, "brake": ""})
        assert assert_same_bits(client, fixed, expected).resizes == 0

        job = client.submit(f"{JOBS}:Paced", params, workers=8, max_workers=120, policy="balanced").id
        until(lambda: client.job(job).iteration)
        for workers in (120, 8, 13):
            scale(client, job, workers)
        assert until(lambda: client.job(job).saved)
        assert client.job(job).rollbacks == 0
        victim, *_ = until(lambda: members(client, job)[3:])  # while it is being packed, all are joining or leaving
        os.kill(victim.pid, signal.SIGKILL)
        until(lambda: client.job(job).rollbacks)
        brake.unlink()

        assert assert_same_bits(client, job, expected).rollbacks == 1
        sizes = [(one.from_workers, one.to_workers) for one in client.resizes(job)]
        assert [pair for pair in sizes if pair[0] != pair[1]][:3] == [(8, 120), (120, 8), (8, 13)]


def test_large_blocks_are_saved_as_they_were_at_the_boundary(client):
    job = client.submit(f"{JOBS}:Restless", {"iterations": 5}, workers=2, policy="fixed").id
    assert_same_bits(client, job, ebbtide.run(paced.Restless, 5))


def test_a_large_block_that_cannot_be_copied_fails_the_job_with_the_cause(client):
    job = client.submit(f"{JOBS}:Restless", {"iterations": 5, "uncopyable": True}, workers=2, policy="fixed").id
    status = client.wait(job, 60)
    assert (status.state, status.rollbacks) == ("failed", 0)
    assert "block 5 cannot be moved or saved after iteration 4: state['steps'] is a set" in status.error


def test_large_blocks_move_and_are_restored_whole(client, brake):
    job = client.submit(f"{JOBS}:Bulky", {"brake": str(brake)}, workers=2, policy="fixed").id
    eventually(lambda: client.job(job).iteration)
    for workers in (6, 3):
        scale(client, job, workers)
    eventually(lambda: client.job(job).saved)
    os.kill(members(client, job)[0].pid, signal.SIGKILL)
    brake.unlink()
    assert assert_same_bits(client, job, ebbtide.run(paced.Bulky, "")).rollbacks == 1


@pytest.mark.story
def test_no_iteration_waits_for_a_boot(start_cluster, brake):
    params = {"example": "heat:Heat", "params": {"size": 32, "blocks": 16, "iterations": 10_000}, "brake": str(brake)}
    with start_cluster(cloud={"boot_s": [8, 8]}).client() as client:
        job = client.submit(f"{JOBS}:Paced", params, workers=4, policy="fixed").id
        eventually(lambda: client.job(job).iteration)
        key = client.scale(job, 8).key
        asked_at = client.job(job).iteration
        eventually(lambda: client.job(job).iteration > asked_at + 4)
        assert client.wait_scaled(job, key, 0).state == "queued"
        assert client.wait_scaled(job, key, 60).state == "granted"
        assert client.job(job).rollbacks == 0


@pytest.mark.parametrize(
    ("fault", "cause"),
    [
        ("raise", "ValueError: the mesh is inside out"),
        ("unsendable", "['log']"),
        ("mismatch", "mismatched collectives"),
        ("deadlock", "block 5 waits in exchange for block 0"),
        ("segfault", "SIGABRT"),
    ],
)
def test_a_faulty_job_fails_with_its_cause_and_harms_no_other(fault, cause, start_cluster, brake):
    params = {"example": "heat:Heat", "params": {"size": 32, "blocks": 8, "iterations": 300}, "brake": str(brake)}
    with start_cluster(speed=30).client() as client:
        bystander = client.submit(f"{JOBS}:Paced", params, workers=2, policy="fixed").id
        job = client.submit(f"{JOBS}:Faulty", {"fault": fault}, workers=4, policy="fixed").id
        status = client.wait(job, 60)
        assert status.state == "failed"
        assert cause in status.error
        assert client.seats(job) == []
        brake.unlink()
        expected = ebbtide.run(paced.Paced, **params)
        assert assert_same_bits(client, bystander, expected).rollbacks == 0
        eventually(lambda: not client.machines())
