"""Known issues of moving ranks that are processes."""

import subprocess

import pytest

from tests.control.world import World
from tests.launcher.test_hosts import AS_A_USER, Host
from tests.snapshot.rig import Run

POLLER = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

int main(void) {
    struct rusage before, after;
    puts("ready"), fflush(stdout);
    while (access(getenv("GATE"), F_OK)) getrusage(RUSAGE_SELF, &before);
    getrusage(RUSAGE_SELF, &before);
    for (int turn = 0; turn < 1000; turn++) getrusage(RUSAGE_SELF, &after);
    printf("%ld\n", after.ru_nvcsw - before.ru_nvcsw);
}
"""


async def stops_after_a_move(program):
    async with Run(program) as run:
        await run.until_printed()
        await run.move()
        await run.checkpoint()
        return int(await run.finish())


@pytest.mark.xfail(reason="the tracer adds the earlier CPU time to each reading", raises=AssertionError, strict=True)
def test_a_restored_rank_polls_getrusage_without_stopping(tmp_path):
    subprocess.run(["cc", "-xc", "-", "-o", tmp_path / "poller"], input=POLLER, text=True, check=True)
    assert Host(True, {}, AS_A_USER).run(stops_after_a_move, str(tmp_path / "poller")) < 100


@pytest.mark.xfail(reason="the controller takes each refusal for a passing one", raises=AssertionError, strict=True)
def test_a_job_whose_ranks_cannot_move_ceases_to_get_newcomers():
    world = World()
    job = world.start(2)
    coordinator = world.coordinator(job)
    coordinator.unsavable = coordinator.decline = "rank 1 has a socket"
    world.scale(job, 16)
    world.run(200)
    declined = coordinator.settled
    world.run(130)
    assert coordinator.settled == declined
