"""What goes on around a rank while it is saved: the time of day, other holders of its files, and a change of cores."""

import asyncio
import os
import signal
import sys

import pytest

from ebbtide.snapshot.errors import Unsavable
from ebbtide.snapshot.setup import Mode
from tests.snapshot.rig import Run

PRELUDE = """
import os, resource, signal, time
def gate():
    print("ready", flush=True)
    while not os.path.exists(os.environ["GATE"]):
        time.sleep(0.01)
"""


def python(code, **setup):
    return Run(sys.executable, "-c", PRELUDE + code, **setup)


async def test_a_timer_for_a_time_of_day_keeps_that_time_through_a_suspension(states):
    async with Run(states, "timers_for_a_time_of_day") as run:
        await run.until_printed()
        saved = await run.save()
        await asyncio.sleep(1.5)
        await run.restore(*saved)
        assert await run.finish() == "right"


async def test_a_limit_on_processor_time_counts_the_time_before_a_move():
    code = """
resource.setrlimit(resource.RLIMIT_CPU, (2, 3))
signal.signal(signal.SIGXCPU, lambda *_: print("warned at", int(time.process_time()), flush=True))
while time.process_time() < 1.5: pass
gate()
while time.process_time() < 4.2: sum(range(100_000))
"""
    async with python(code) as run:
        await run.until_printed()
        await run.move()
        (run.folder / "gate").touch()
        await run.until_printed(b"warned at 2")
        assert (await run.rank.ended).status == -signal.SIGKILL and run.rank.has_killed_itself


async def test_a_thread_that_binds_itself_to_a_core_from_before_a_move_stays_on_its_workers():
    code = (
        "old = os.sched_getaffinity(0); gate(); os.sched_setaffinity(os.getpid(), old); print(os.sched_getaffinity(0))"
    )
    first, second, *_ = os.sched_getaffinity(0)
    async with python(code, cores=frozenset([first])) as run:
        await run.until_printed()
        run.settings["cores"] = frozenset([second])
        await run.move()
        assert await run.finish() == str({second})


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
async def test_a_program_that_has_been_replaced_can_still_start_itself(mode):
    inner = 'rm sh; cp /bin/false sh; echo ready; until [ -e $GATE ]; do :; done; /proc/$$/exe -c "ls /ebbtide-rank"'
    async with Run("/bin/sh", "-c", f"cp /bin/sh .; exec ./sh -c '{inner}'", mode=mode) as run:
        await run.until_printed()
        await run.move()
        await run.move()
        assert (await run.finish()).split() == ["job", "shm", "tmp"]


@pytest.mark.parametrize("mode", ["r", "r+"])
async def test_a_rank_is_not_saved_while_an_outside_process_can_write_its_removed_file(tmp_path, mode):
    (path := tmp_path / "mailbox").touch()
    with path.open("w") as file:
        outsider = await asyncio.create_subprocess_exec("cat", stdin=asyncio.subprocess.PIPE, stdout=file)
    async with python(f"file = open('{path}', '{mode}'); os.unlink(file.name); gate(); print(file.read())") as run:
        await run.until_printed()
        with pytest.raises(Unsavable, match=r"shares a deleted file.*mailbox"):
            await run.move()
        await outsider.communicate(b"new")
        await run.move()
        assert await run.finish() == "new"
