"""No call that blocks can tell that the rank was stopped, saved or moved."""

import asyncio
import subprocess
import sys
import time
from contextlib import suppress

import pytest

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


@pytest.mark.alone
async def test_a_move_does_not_lengthen_a_usleep():
    code = """
import ctypes, time
usleep, began = ctypes.CDLL(None).usleep, time.monotonic()
print("ready", flush=True)
usleep(6_000_000)
print(time.monotonic() - began)
"""
    async with Run(sys.executable, "-c", code) as run:
        await run.until_printed()
        await asyncio.sleep(2)
        await run.move()
        assert float(await run.finish()) < 7.5
