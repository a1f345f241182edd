"""A worker serves its links only between hooks, and a handoff must not need a great many of those."""

import time

import ebbtide
from tests.conftest import eventually


class Plodder(ebbtide.Job):
    """One block, which never waits for another."""

    blocks = 1

    def setup(self, block):
        return {"x": 0}

    def step(self, block, state):
        time.sleep(4)
        return False


def test_a_worker_with_long_steps_leaves_a_drained_machine_within_a_few_of_them(start_cluster):
    client = start_cluster(speed=10, cloud={"boot_s": [1, 3]}).client()
    job = client.submit(Plodder, {}, workers=1, policy="fixed").id
    eventually(lambda: client.job(job).state == "running", 90)
    client.drain(client.seats(job)[0].machine)
    eventually(lambda: len(tasks := client.seats(job)) == 4 and all(task.pid for task in tasks), 90)
    began = client.job(job).iteration
    (move,) = eventually(lambda: client.resizes(job), 120)
    assert move.iteration - began <= 5
