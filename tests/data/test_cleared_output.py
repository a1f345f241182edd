"""A constructor that clears the output folder takes no output when blocks move."""

import os
import time

import pytest

import ebbtide
from tests.data.rig import complete


class Clears(ebbtide.Job):
    blocks = 4

    def __init__(self, until, how):
        self.until = until
        from mpi4py import MPI

        from tests.data.drawn_files import PREPARATIONS

        if MPI.COMM_WORLD.size > 1:  # submitting runs the constructor too
            PREPARATIONS[how]("out")

    def setup(self, block):
        self.log = open(f"out/log-{block.index}", "w")  # noqa: SIM115
        return {}

    def step(self, block, state):
        time.sleep(0.03)
        print(block.iteration, file=self.log)
        with open(f"out/{block.index}-{block.iteration}", "w") as file:
            file.write("snapshot")
        return block.allreduce(os.path.exists(self.until), "max")

    def result(self, block, state):
        self.log.close()
        with open(f"out/log-{block.index}") as log:
            found = sum(os.path.exists(f"out/{block.index}-{step}") for step in range(block.iteration))
            return block.gather((found, len(log.readlines())))


@pytest.mark.parametrize("mode", ["private"], indirect=True)
@pytest.mark.parametrize("how", ["files", "folder", "shell"])
def test_arriving_blocks_leave_the_output_of_the_others(in_mode, tmp_path, how):
    params = {"until": str(tmp_path / "until"), "how": how}
    job = in_mode.submit(Clears, params, workers=2, policy="fixed").id
    steps = complete(in_mode, job, tmp_path / "until", (1, 3, 2)).iteration
    assert in_mode.result(job) == [(steps, steps)] * 4
    assert len(in_mode.files(job)) == 4 * steps + 4
