"""A restored process that polls its CPU time soon ceases to stop at the tracer, and still reads it rightly."""

import asyncio
import subprocess

from tests.snapshot.rig import Run, from_another_kernel

POLLER = r"""
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PROCESS_USAGE, THREAD_USAGE, PROCESS_CLOCK, THREAD_CLOCK, RAW_CLOCK, WAYS };
static volatile int is_over;

static long now(int way) {
    struct timespec time;
    struct rusage used;
    if (way >= PROCESS_CLOCK) return clock_gettime(way, &time), time.tv_sec * 1000000 + time.tv_nsec / 1000;
    getrusage(way, &used);
    return (used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1000000 + used.ru_utime.tv_usec + used.ru_stime.tv_usec;
}

static int polling_stops(void) {
    static __thread long last[WAYS];
    struct rusage before, after;
    getrusage(RUSAGE_THREAD, &before);
    for (int turn = 0; turn < 200 * WAYS; turn++) {
        long reading = now(turn % WAYS);
        if (reading < last[turn % WAYS]) printf("clock %d went back\n", turn % WAYS), exit(1);
        last[turn % WAYS] = reading;
    }
    getrusage(RUSAGE_THREAD, &after);
    return after.ru_nvcsw - before.ru_nvcsw > 100;
}

static void* is_young(void* unused) { return (void*)(long)(now(THREAD_CLOCK) + now(THREAD_USAGE) < 100000); }

static void* keep_polling(void* unused) {
    while (!is_over) polling_stops();
    return (void*)now(THREAD_CLOCK);
}

int main(void) {
    int status;
    long answer;
    pthread_t other, late;
    while (clock() < CLOCKS_PER_SEC / 5) continue;
    pthread_create(&other, 0, keep_polling, 0), puts("ready"), fflush(stdout);
    while (access(getenv("GATE"), F_OK)) polling_stops();
    while (polling_stops()) continue;
    if (!fork()) _exit(now(PROCESS_CLOCK) + now(PROCESS_USAGE) > 100000 || !is_young(0));
    if (wait(&status), status) puts("a child has its parent's past"), exit(1);
    pthread_create(&late, 0, is_young, 0), pthread_join(late, (void**)&answer);
    if (!answer) puts("old thread"), exit(1);
    if (!vfork()) _exit(0);
    wait(&status), polling_stops(), is_over = 1, pthread_join(other, (void**)&answer);
    if (labs(now(PROCESS_CLOCK) - now(THREAD_CLOCK) - answer) > 100000) puts("added twice"), exit(1);
    if (labs(now(PROCESS_CLOCK) - now(PROCESS_USAGE)) > 100000 || getrusage(0, 0) != -1) puts("wrong usage"), exit(1);
    puts("right");
}
"""


async def moved_while_polling(program):
    async with Run(program) as run, asyncio.timeout(60):
        await run.until_printed()
        for turn in range(8):
            await (run.move(from_another_kernel) if turn == 4 else run.move())
            await asyncio.sleep(0.01 * turn)
        return await run.finish()


def test_polled_cpu_times_are_soon_no_longer_traced_and_never_go_back(host, public):
    subprocess.run(
        ["cc", "-O1", "-w", "-pthread", "-xc", "-", "-o", public / "poller"], input=POLLER, text=True, check=True
    )
    assert host.run(moved_while_polling, str(public / "poller")) == "right"


STEPPER = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

static long stops(void) {
    struct rusage used;
    return getrusage(RUSAGE_SELF, &used), used.ru_nvcsw;
}

int main(void) {
    puts("ready"), fflush(stdout);
    while (access(getenv("GATE"), F_OK)) usleep(1000);
    for (int step = 0; step < 200; step++) {
        clock();
        for (volatile long work = 0, value = 3; work < 2000000; work++) value = value * value * value + 1;
    }
    long before = stops();
    for (int step = 0; step < 50; step++) clock();
    puts(stops() - before < 50 ? "passes" : "stops");
}
"""


async def moved_before_stepping(program):
    async with Run(program) as run:
        await run.until_printed()
        await run.move()
        return await run.finish()


def test_so_is_a_cpu_time_that_is_read_every_few_milliseconds(host, public):
    subprocess.run(["cc", "-w", "-xc", "-", "-o", public / "stepper"], input=STEPPER, text=True, check=True)
    assert host.run(moved_before_stepping, str(public / "stepper")) == "passes"
