"""Known issues of workers, coordinators and agents."""

import os
import subprocess

import pytest

import ebbtide
from tests.conftest import eventually
from tests.runtime.test_stall_leaks import machines_kept_s


@pytest.mark.xfail(reason="with no controller, a silent step of over 110 s cannot be told from a hang", strict=True)
def test_a_job_with_silent_steps_of_200_s_keeps_its_machines_with_no_controller():
    assert machines_kept_s({now: now == 200 for now in range(1, 201)}, iteration_s=200) > 200


class CountsInAChild(ebbtide.Job):
    """Each block has a shell append to a file of its own, and then count the lines."""

    blocks = 2

    def __init__(self, until):
        self.until = until

    def setup(self, block):
        return {}

    def step(self, block, state):
        name = f"lines-{block.index}"
        lines = subprocess.check_output(f"sleep 0.02; echo >> {name}; wc -l < {name}", shell=True)
        state["missing"] = block.iteration + 1 - int(lines)
        return block.allreduce(os.path.exists(self.until), "max")

    def result(self, block, state):
        return block.allreduce(state["missing"])


@pytest.mark.xfail(reason="nothing says which block a file belongs to that only a child program opens", strict=True)
def test_a_file_of_a_child_program_follows_its_block(client, tmp_path):
    job = client.submit(CountsInAChild, {"until": str(tmp_path / "until")}, workers=1, policy="fixed").id
    try:
        eventually(lambda: client.job(job).iteration > 2)
        client.wait_scaled(job, client.scale(job, 2).key, 60)
    finally:
        (tmp_path / "until").touch()
    client.wait(job, 100)
    assert client.result(job) == 0
