"""A worker serves its links only between hooks, and a handoff must not need a great many of those."""

import time

import ebbtide
from ebbtide.base.history import History
from tests.campaign.injector import Injector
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
    cluster = start_cluster(speed=10, cloud={"boot_s": [1, 3]})
    client = cluster.client()
    job = client.submit(Plodder, {}, workers=1, policy="fixed").id
    eventually(lambda: client.job(job).state == "running", 90)
    client.drain(client.seats(job)[0].machine)
    recorded = Injector(cluster, History("injector", cluster.history)).recorded
    move = eventually(lambda: recorded("coordinator", "change"), 120)[0]
    assert move["iteration"] - move["began"] <= 4  # counted from when the new worker listens
    assert not recorded("coordinator", "declined")  # which would have begun the count again
