"""A simulated slow machine, under a job whose work is sleeps, as in a replay."""

import asyncio

import pytest

from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cloud.simulated.messages import SlowMachine
from tests.conftest import eventually
from tests.cores.jobs import Busy


def test_a_slow_machine_does_not_raise_the_baseline_of_a_job_that_sleeps(start_cluster):
    cluster = start_cluster(speed=1, cloud={"boot_s": [0, 0]})

    async def slow_down(machine):
        cloud = SimulatedProvider(cluster.provider, cluster.name)
        assert await cloud.strike(SlowMachine(machine, 600, 3))
        await cloud.close()

    with cluster.client() as client:
        job = client.submit(Busy, {"blocks": 2, "block_s": 0.1, "helper": "spend"}, workers=2, policy="fixed").id
        eventually(lambda: client.job(job).iteration > 15)
        for machine in {task.machine for task in client.seats(job)}:
            asyncio.run(slow_down(machine))
        last = client.job(job).iteration + 40
        status = eventually(lambda: (now := client.job(job)).iteration > last and now, 120)
        assert status.shadow_s / status.iteration == pytest.approx(0.1, rel=0.4)  # over 0.2 if it counted as work
