"""How jobs whose ranks are processes end, fail, and refuse to be saved, on a real cluster."""

import os
import signal
import sys
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import ebbtide
from ebbtide.base import linux
from ebbtide.cluster import shutdown
from tests.conftest import eventually
from tests.live import swell

PROGRAM = """
import os, sys, time
from mpi4py import MPI
world = MPI.COMM_WORLD
print("hello from", world.rank, flush=True)
open(f"part-{world.rank}", "w").write("written")
world.Barrier()
if world.rank == 1:
    exec(sys.argv[1])
world.Barrier()
"""


@pytest.fixture(scope="module")
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


def run(client, folder, on_rank_1):
    return client.run([sys.executable, "-c", PROGRAM, on_rank_1], 3, directory=folder, policy="fixed").id


def submit(client, name, workers=2, **params):
    return client.submit(f"{swell.__file__}:{name}", params, workers=workers, policy="fixed").id


def printed(client, job):
    return b"".join(line.data for line in client.logs(job, saved=True) if line.rank is not None).decode().splitlines()


@pytest.mark.parametrize(
    ("on_rank_1", "status", "cause"),
    [
        ("world.Abort(7)", 7, "MPI_Abort"),
        ("os._exit(3)", 3, "rank 1 exited with status 3, without calling MPI_Finalize"),
        ("os.abort()", 6, "SIGABRT"),
        ("world.Barrier(); sys.exit(5)", 5, "rank 1 exited with status 5"),
        ("world.recv(source=2)", 124, "rank 1 waits in MPI"),
    ],
)
def test_a_program_that_fails_gives_its_status_and_keeps_its_output_and_files(
    client, tmp_path, on_rank_1, status, cause
):
    job = client.wait(run(client, tmp_path, on_rank_1), 120)
    assert (job.state, job.exit_status, job.rollbacks) == ("failed", status, 0)
    assert cause in job.error
    assert client.files(job.id) == {f"part-{rank}": 7 for rank in range(3)}
    assert set(printed(client, job.id)) >= {f"hello from {rank}" for rank in range(3)}
    assert f"ebbtide resume {job.id}" in job.how_to_resume


def kill_the_doomed_rank(client, job):
    """Kills the job's process of that name, if it has one now. Returns the job's status once it has ended."""
    for worker in (seat.pid for seat in client.seats(job) if (seat.role, seat.state) == ("worker", "member")):
        with suppress(FileNotFoundError, ProcessLookupError):  # a process has ended meanwhile
            for pid in linux.with_descendants(worker):
                if Path(f"/proc/{pid}/comm").read_text() == "doomed\n":
                    os.kill(pid, signal.SIGKILL)
    return status if (status := client.job(job)).state in ("failed", "completed") else None


def test_a_rank_that_is_always_killed_fails_its_job_in_the_end(start_cluster, tmp_path):
    with start_cluster(speed=100, tuning={"max_rollbacks": 1}).client() as client:
        doomed = run(client, tmp_path, "open('/proc/self/comm', 'wb', 0).write(b'doomed'); time.sleep(600)")
        job = eventually(lambda: kill_the_doomed_rank(client, doomed), 120)
    assert (job.state, job.exit_status) == ("failed", None)
    assert job.term > 1 and "rank 1 was killed" in job.error


def test_a_python_job_that_raises_keeps_all_that_its_blocks_printed(client):
    job = client.wait(submit(client, "Doomed", steps=100), 120)
    assert job.state == "failed" and "the mesh is inside out" in job.error
    lines = [line.rstrip(". ") for line in printed(client, job.id) if " is at " in line]
    assert sorted(lines) == sorted(f"block {block} is at {step}" for block in range(4) for step in range(101))


def test_large_output_and_a_large_result_are_kept(client):
    job = client.wait(submit(client, "Prolific", workers=1, steps=3), 120)
    found = [(iteration, block, *np.unique(value)) for iteration, block, value in client.outputs(job.id)]
    assert found == [(iteration, block, block + iteration / 8) for iteration in range(3) for block in range(4)]
    assert np.array_equal(client.result(job.id), np.arange(5 << 20))


def test_a_job_that_cannot_be_saved_is_not_stopped_unasked(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(shutdown, "UNSAVABLE_S", 1.0)
    (pace := tmp_path / "pace").symlink_to("skewed")
    with cluster.client() as client:
        job = submit(client, "Tethered", steps=1000, pace=str(pace))
        eventually(lambda: client.job(job).iteration > 1)
        client.suspend(job)
        eventually(lambda: client.job(job).state == "running")
        status = client.job(job)
        assert status.saved is None and status.reason == status.unsavable
        assert all(words in status.reason for words in ("rank 2", "socket", "would lose all its work"))
        with pytest.raises(shutdown.UnsavableError, match=f"{job}: it cannot be saved"):
            cluster.down()
        os.unlink(pace)
        assert eventually(lambda: client.job(job).state == "suspended") and client.job(job).saved > status.iteration
        client.resume(job)
        assert client.wait(job, 120).rollbacks == 0
        assert client.digest(job) == ebbtide.run(swell.Swell, 1000).digest


CHATTY = """
import time, ebbtide
class Job(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {}
    def step(self, block, state):
        for line in range(0 if block.index else 8):
            print("line", line, flush=True)
            time.sleep(0.001)
        block.allreduce(0)
        if block.index: raise ValueError("diverged")
        time.sleep(100)
"""


def test_a_failure_keeps_the_lines_that_another_workers_rank_has_only_just_printed(client, tmp_path):
    """That rank's stream is resting between two reads."""
    (tmp_path / "chatty.py").write_text(CHATTY)
    for _ in range(3):
        job = client.wait(client.submit(f"{tmp_path}/chatty.py:Job", workers=2).id, 200)
        printed = b"".join(line.data for line in client.logs(job.id) if line.rank == 0)
        assert (job.state, printed) == ("failed", b"".join(b"line %d\n" % line for line in range(8)))
