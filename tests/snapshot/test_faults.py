"""A kill or a stop at any moment gives a typed error or a whole image, and never a hang."""

import asyncio
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import pytest

from ebbtide.base import linux
from ebbtide.snapshot.buffer import Buffer
from ebbtide.snapshot.errors import RankGone, Unsavable
from ebbtide.snapshot.file_events import Reopen
from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.setup import Mode
from ebbtide.snapshot.table import Refusal
from tests.snapshot.rig import Run, is_running


def own_descendants():
    """In a process of `hosts`, these are the processes of its ranks."""
    return list(linux.with_descendants(os.getpid()))[1:]


def send(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


async def count_descriptors(rank):
    """The tracer opens files in /proc for a moment as it serves a stop, so the rank must stand still."""
    await rank.freeze()
    count = len(linux.open_descriptors())
    rank.thaw()
    return count


async def moves_under_fire(states, rounds, seed=0, kind=Run):
    """Each round moves the rank, and hits one of its processes at some moment of that. A failed move rolls back."""
    chance, outcomes = random.Random(seed), Counter()
    case = "children" if this_host().mode is Mode.NAMESPACES else "threads"
    async with kind(states, case) as run:
        await run.until_printed()
        saved, began = await run.checkpoint(), time.monotonic()
        await run.move()
        span_s, descriptors = time.monotonic() - began, await count_descriptors(run.rank)

        async def move():
            nonlocal saved
            saved = await run.save()  # any image that is handed out is relied on from here on
            await run.restore(*saved)

        for _ in range(rounds):
            async with asyncio.timeout(60):
                moving, number = asyncio.create_task(move()), chance.choice([signal.SIGKILL, signal.SIGSTOP])
                await asyncio.sleep(span_s * chance.random() ** 2)
                victims = chance.sample(found := own_descendants(), min(len(found), chance.choice([1, 9])))
                if number == signal.SIGKILL and run.rank:  # a child that dies by itself is the program's own affair
                    victims = [run.rank.pid, *victims]
                send(victims, number)
                try:
                    await moving
                    outcomes[number.name, "moved"] += 1
                except RankGone:
                    assert number == signal.SIGKILL
                    outcomes[number.name, "gone"] += 1
                except Unsavable as refusal:
                    assert (number, refusal.cause) == (signal.SIGSTOP, Refusal.STOPPED), refusal
                    outcomes[number.name, "refused"] += 1
                if number == signal.SIGKILL:
                    await run.restore(*saved)
                else:
                    send(own_descendants(), signal.SIGCONT)
                    while True:
                        with suppress(Unsavable):  # until the tracer has heard of it
                            saved = await run.checkpoint()
                            break
        await run.move()  # as before the first count, since a mould that was killed at its start has no descriptor
        assert await count_descriptors(run.rank) == descriptors
        assert await run.finish() == "right"
    assert not own_descendants()
    return outcomes


def test_a_kill_or_a_stop_at_any_moment_of_a_move_costs_at_most_a_rollback(host, states):
    outcomes = host.run(moves_under_fire, states, 50)
    assert outcomes["SIGKILL", "gone"] and outcomes.total() == 50


class SlowBuffer(Buffer):
    def __init__(self, meanwhile):
        super().__init__()
        self.meanwhile = meanwhile

    def reserve(self, size):
        self.meanwhile()
        return super().reserve(size)


async def test_no_image_comes_of_a_copy_during_which_one_child_is_killed(states):
    async with Run(states, "children") as run:
        await run.until_printed()
        await run.rank.freeze()
        await run.rank.capture()
        child = next(pid for pid in run.rank.pids() if pid != run.rank.pid)
        with pytest.raises(RankGone):
            await run.rank.copy(SlowBuffer(lambda: os.kill(child, signal.SIGKILL)))
        await run.rank.gone


async def test_a_rank_that_is_stopped_while_frozen_stays_stopped_until_it_is_continued(states):
    async with Run(states, "threads") as run:
        await run.until_printed()
        await run.rank.freeze()
        run.rank.signal(signal.SIGSTOP)
        await run.checkpoint()
        with pytest.raises(Unsavable, match="stopped by a signal"):
            await run.checkpoint()
        run.rank.signal(signal.SIGCONT)
        assert await run.finish() == "right"


async def test_a_rank_runs_on_if_there_is_no_memory_for_its_copy(states):
    async with Run(states, "threads") as run:
        await run.until_printed()
        await run.rank.freeze()
        await run.rank.capture()
        with pytest.raises(Unsavable) as refusal:
            await run.rank.copy(SlowBuffer(lambda: Buffer().reserve(1 << 50)))
        run.rank.thaw()
        assert refusal.value.cause is Refusal.UNREADABLE and await run.finish() == "right"


async def test_a_thread_that_does_not_stop_is_refused(monkeypatch):
    """`posix_spawn` cannot be interrupted until its child has opened a named pipe."""
    monkeypatch.setattr("ebbtide.snapshot.tracer.FREEZE_WITHIN_S", 0.1)
    opens = "[(os.POSIX_SPAWN_OPEN, 0, 'begun', os.O_CREAT, 0o600), (os.POSIX_SPAWN_OPEN, 0, 'pipe', 0, 0)]"
    script = f"import os; os.mkfifo('pipe'); os.posix_spawn('/bin/true', ['true'], {{}}, file_actions={opens})"
    async with Run(sys.executable, "-c", script) as run:
        while not os.path.exists(f"{run.setup.job_folder}/begun"):
            await asyncio.sleep(0.01)
        with pytest.raises(Unsavable) as refusal:
            await run.rank.freeze()
        os.close(os.open(f"{run.setup.job_folder}/pipe", os.O_WRONLY))
        assert refusal.value.cause is Refusal.BUSY and await run.finish() == ""


class Obstacle:
    """A watcher that holds up a restore."""

    def __init__(self):
        self.reached, self.cleared = threading.Event(), threading.Event()

    def before_capture(self):
        pass

    def before(self, event):
        if isinstance(event, Reopen):
            self.reached.set()
            assert self.cleared.wait(200)


async def test_other_ranks_are_served_during_a_restore_and_a_cancelled_restore_leaves_nothing(states):
    async with Run(states, "offsets", watcher=(obstacle := Obstacle())) as run:
        await run.until_printed()
        moving = asyncio.create_task(run.move())
        assert await asyncio.to_thread(obstacle.reached.wait, 200)
        async with Run(states, "write_under_signals") as other:
            await other.until_printed()
            await other.move()
            assert await other.finish() == "right"
        assert moving.cancel()
        await asyncio.wait([moving])
        obstacle.cleared.set()
        while os.path.exists(run.setup.home):
            await asyncio.sleep(0.01)


async def test_freezes_and_thaws_take_effect_in_order(states):
    async with Run(states, "shell_commands") as run:
        await run.until_printed()
        for _ in range(200):
            run.rank.thaw()
            await run.rank.freeze()
            assert not any(map(is_running, run.rank.pids()))
        run.rank.thaw()
        assert await run.finish() == "right"


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
async def test_a_rank_that_is_killed_within_a_threads_exec_goes(states, mode):
    for turn in range(30):
        async with Run(states, "exec_by_a_thread", mode=mode) as run:
            await run.until_printed()
            await asyncio.sleep(turn * 1e-4)
            if turn % 2:
                run.rank.signal(signal.SIGKILL)
                await run.rank.gone


WORKER = """
import asyncio, sys
from ebbtide.snapshot.setup import Mode
from tests.snapshot.rig import Run

async def main():
    async with Run("/bin/sleep", 600, mode=Mode(sys.argv[1]), folder=sys.argv[2]):
        print(flush=True)
        await asyncio.sleep(600)

asyncio.run(main())
"""


@pytest.mark.parametrize("mode", Mode)
def test_ranks_die_with_their_worker(mode, tmp_path):
    argv = [sys.executable, "-c", WORKER, mode.value, tmp_path]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, cwd=Path(__file__).parents[2]) as worker:
        worker.stdout.readline()
        _, *pids = linux.with_descendants(worker.pid)
        worker.kill()
    assert pids
    while any(map(is_running, pids)):
        time.sleep(0.01)
