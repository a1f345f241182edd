"""A job's log across `restart`, `down` and `up`, on a real cluster."""

import re
import time

import pytest

import ebbtide
from ebbtide.cluster import up
from tests.conftest import eventually


class Talker(ebbtide.Job):
    """Prints about 10 KiB a second: under the limit on the rate, but more than one report holds after a restart."""

    blocks = 2

    def setup(self, block):
        return {}

    def step(self, block, state):
        time.sleep(0.02)
        if block.index == 0:
            print(f"line {block.iteration} " + "." * 200)
        return block.allreduce(0) > 0


def test_restart_and_down_lose_no_line_of_a_running_job(start_cluster):
    cluster = start_cluster()
    with cluster.client() as client:
        job = client.submit(Talker, workers=2, policy="fixed").id
        eventually(lambda: client.job(job).iteration > 100)
        cluster.restart(cluster.services("controller"))
        reached = eventually(lambda: client.job(job).iteration)
        eventually(lambda: client.job(job).iteration > reached + 100)
    cluster.down()
    with up(cluster.config) as again, again.client() as client:
        numbers = list(map(int, re.findall(r"line (\d+) ", "".join(line.text for line in client.logs(job)))))
        assert numbers == list(range(len(numbers)))
        assert len(numbers) >= client.job(job).saved


class LastWords(ebbtide.Job):
    blocks = 2

    def setup(self, block):
        return {}

    def step(self, block, state):
        print(f"last words of {block.index}")
        return True


@pytest.mark.long
def test_the_log_of_a_job_that_has_just_ended_is_whole(client):
    for _ in range(8):
        job = client.submit(LastWords, workers=2, policy="fixed").id
        assert client.wait(job, 100).state == "completed"
        assert "".join(line.text for line in client.logs(job)).count("last words") == 2


class PrintsOn(ebbtide.Job):
    blocks = 2

    def setup(self, block):
        return {}

    def step(self, block, state):
        block.allreduce(0)
        assert block.index == 0
        for number in range(20_000):
            print(f"{number:0900}")


def test_a_block_that_prints_on_while_another_fails_leaves_no_gap(client):
    job = client.submit(PrintsOn, workers=2).id
    assert client.wait(job, 120).state == "failed"
    lines = list(client.logs(job))
    assert not [line.text for line in lines if "missing" in line.text]


class FlushesBeforeAnotherFails(ebbtide.Job):
    """A worker reads quick lines only after a rest, and keeps half a line back until the rest of it comes."""

    blocks = 2

    def setup(self, block):
        return {}

    def step(self, block, state):
        if block.index == 0:
            for number in range(20):
                print(number, flush=True)
                time.sleep(0.001)
            print("half", end="", flush=True)
        block.allreduce(0)
        assert block.index == 0
        block.allreduce(0)


def test_a_failed_jobs_log_has_all_that_another_workers_block_had_flushed(client):
    job = client.submit(FlushesBeforeAnotherFails, workers=2, policy="fixed").id
    assert "AssertionError" in client.wait(job, 120).error
    printed = "".join(line.text for line in client.logs(job, saved=True) if line.rank == 0)
    assert printed.split() == [*map(str, range(20)), "half"]
