"""A program that gets nowhere is named, and gives up its machines. One that only looks so runs on."""

import sys

from tests.conftest import eventually

PRELUDE = "import time\nfrom mpi4py import MPI\nworld = MPI.COMM_WORLD\n"


def outcome_of(lines, start_cluster, folder):
    with start_cluster(speed=30, tuning={"max_rollbacks": 2}).client() as client:
        job = client.run([sys.executable, "-c", PRELUDE + lines], 2, directory=folder, stall_s=5, policy="fixed").id
        status = client.wait(job, 240)
        eventually(lambda: not client.machines())
        return status


def test_a_loop_of_polls_fails_though_each_attempt_saves_another_round(start_cluster, tmp_path):
    lines = "if world.rank: world.Barrier()\nwhile not world.iprobe(): time.sleep(0.01)"
    status = outcome_of(lines, start_cluster, tmp_path)
    assert status.state == "failed" and "poll MPI in vain" in status.error


def test_computing_between_polls_is_progress(start_cluster, tmp_path):
    lines = "end = time.time() + 15\nwhile not world.iprobe() and time.time() < end: sum(range(2000))"
    status = outcome_of(lines, start_cluster, tmp_path)
    assert (status.state, status.rollbacks) == ("completed", 0)
