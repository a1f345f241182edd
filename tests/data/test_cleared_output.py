"""A constructor that clears the output folder does not take the output of the blocks that its worker has."""

import glob
import os
import time

import pytest

import ebbtide
from tests.data import drawn_files
from tests.data.test_drawn_files import disturb


class Clears(ebbtide.Job):
    blocks = 4

    def __init__(self, until, how):
        self.until = until
        drawn_files.PREPARATIONS[how]("out")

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
            return block.gather((len(glob.glob(f"out/{block.index}-*")), len(log.readlines())))


@pytest.mark.parametrize("how", ["files", "folder", "shell"])
def test_arriving_blocks_leave_the_output_of_the_others(shared_cluster, tmp_path, how):
    with shared_cluster.client() as client:
        job = client.submit(Clears, {"until": str(tmp_path / "until"), "how": how}, workers=2, policy="fixed").id
        try:
            disturb(client, job, (1, 3, 2))
        finally:
            (tmp_path / "until").touch()
        status = client.wait(job, 100)
        assert (status.state, status.rollbacks) == ("completed", 0), status.error
        assert client.result(job) == [(status.iteration, status.iteration)] * 4
        assert len(client.files(job)) == 4 * status.iteration + 4
