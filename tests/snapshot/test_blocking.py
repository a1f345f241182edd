"""No call that blocks can tell that the rank was stopped, saved or moved."""

import asyncio
import subprocess
import sys
import time
from contextlib import suppress

import pytest

from ebbtide.snapshot import interrupted
from ebbtide.snapshot.errors import Unsavable
from ebbtide.snapshot.setup import Mode
from tests.docs.pages import ROOT
from tests.snapshot import blocking
from tests.snapshot.rig import Run


@pytest.mark.parametrize(
    ("cases", "act", "mode"),
    [
        ("savable", "checkpoint", Mode.NAMESPACES),
        ("savable", "move", Mode.NAMESPACES),
        ("savable", "move", Mode.PLAIN),
        ("unsavable", "checkpoint", Mode.NAMESPACES),
    ],
)
async def test_each_call_on_each_kind_of_descriptor_ends_as_in_a_plain_process(cases, act, mode, tmp_path):
    argv, saves = [sys.executable, blocking.__file__, cases], 0
    plain = await asyncio.create_subprocess_exec(*argv, env={"GATE": "/", "TMPDIR": tmp_path}, stdout=subprocess.PIPE)
    async with Run(*argv, mode=mode) as run, asyncio.timeout(50):
        await run.until_printed()
        last = time.monotonic() + blocking.TIMEOUT_S * 0.85
        await asyncio.sleep(blocking.TIMEOUT_S / 2)  # so that a timeout that begins again is late
        while time.monotonic() < last or (cases == "savable" and saves < 2):
            with suppress(Unsavable):
                await getattr(run, act)()
                saves += 1
            await asyncio.sleep(0.05)
        found, expected = await run.finish(), (await plain.communicate())[0].decode()
    assert found.splitlines() == expected.splitlines()[1:]
    assert bool(saves) == (cases == "savable")


async def test_the_filter_for_timeouts_overwrites_no_rewritten_argument(monkeypatch):
    """The filter is added while other threads run, and the kernel may have yet to read their paths and deadlines."""
    heed_timeouts, seen = interrupted.heed_timeouts, []

    def rewritten(tree):
        return [task.read(task.scratch, 64) for task in tree.tasks.values() if task.scratch]

    def heed_and_compare(tree, task):
        before = rewritten(tree)
        heed_timeouts(tree, task)
        if task.process.heeds_timeouts:
            seen.append((before, rewritten(tree)))

    monkeypatch.setattr(interrupted, "heed_timeouts", heed_and_compare)
    code = """
import os, socket, struct
os.stat(os.getcwd())
socket.socket(socket.AF_UNIX).setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("2q", 1, 0))
"""
    async with Run(sys.executable, "-c", code, mode=Mode.PLAIN) as run:
        await run.finish()
    before, after = seen[0]
    assert before and after == before


async def test_a_terminals_timeout_ends_though_stops_come_more_often():
    code = "from tests.snapshot import blocking; print(blocking.terminal_read(0, 10), flush=True)"
    async with Run(sys.executable, "-c", code, env={"PYTHONPATH": str(ROOT)}) as run, asyncio.timeout(50):
        while not run.output:
            await run.rank.freeze()
            run.rank.thaw()
            await asyncio.sleep(0.1)
        assert await run.finish() == "b''"


@pytest.mark.parametrize("act", ["checkpoint", "move"])
async def test_mremap_moves_memory_from_before_a_save_together_with_memory_from_after_it(holdings, act):
    async with Run(*holdings, "remapped") as run:
        await run.until_printed()
        await getattr(run, act)()
        assert await run.finish() == "right"


async def test_a_move_does_not_lengthen_a_usleep():
    """On a busy host the move itself may outlast the sleep, which must then end with the move."""
    code = """
import ctypes, time
usleep, began = ctypes.CDLL(None).usleep, time.time()
print("ready", flush=True)
usleep(6_000_000)
print(began, time.time())
"""
    async with Run(sys.executable, "-c", code) as run:
        await run.until_printed()
        await asyncio.sleep(2)
        await run.move()
        moved = time.time()
        began, ended = map(float, (await run.finish()).split())
    assert began + 6 <= ended < max(began + 6, moved) + 1.5
