"""A restored process that polls its CPU clock soon ceases to stop at the tracer, and still reads it rightly."""

import asyncio
import subprocess
from contextlib import suppress

from ebbtide.snapshot.errors import SnapshotError
from tests.snapshot.rig import Run

POLLER = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static long now(clockid_t which) {
    struct timespec time;
    clock_gettime(which, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

static int polling_stops(void) {
    static long cpu, monotonic;
    struct rusage before, after;
    getrusage(RUSAGE_SELF, &before);
    for (int turn = 0; turn < 200; turn++) {
        long next_cpu = now(CLOCK_PROCESS_CPUTIME_ID), next_monotonic = now(CLOCK_MONOTONIC);
        if (next_cpu < cpu || next_monotonic < monotonic) puts("a clock went back"), exit(1);
        cpu = next_cpu, monotonic = next_monotonic;
    }
    getrusage(RUSAGE_SELF, &after);
    return after.ru_nvcsw - before.ru_nvcsw > 100;
}

int main(void) {
    int status;
    while (clock() < CLOCKS_PER_SEC / 5) continue;
    puts("ready"), fflush(stdout);
    while (!polling_stops()) continue;
    while (polling_stops()) continue;
    if (!fork()) _exit(clock() > CLOCKS_PER_SEC / 10);
    if (wait(&status), status) puts("a child has its parent's past"), exit(1);
    if (!vfork()) _exit(0);
    wait(&status), polling_stops();
    if (labs(now(CLOCK_PROCESS_CPUTIME_ID) - now(CLOCK_THREAD_CPUTIME_ID)) > 100000000) puts("added twice"), exit(1);
    puts("right");
}
"""


async def moved_and_then_saved(program):
    async with Run(program) as run, asyncio.timeout(60):
        await run.until_printed()
        await run.move()
        while not run.rank.ended.done():
            await asyncio.sleep(0.1)
            with suppress(SnapshotError):  # it may be ending
                await run.checkpoint()
        return await run.finish()


def test_a_polled_cpu_clock_is_no_longer_traced_after_the_next_freeze(host, public):
    subprocess.run(["cc", "-O1", "-xc", "-", "-o", public / "poller"], input=POLLER, text=True, check=True)
    assert host.run(moved_and_then_saved, str(public / "poller")) == "right"
