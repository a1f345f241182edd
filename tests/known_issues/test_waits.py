"""See journal/bugs/some-waits-begin-again.md."""

import asyncio
import sys

import pytest

from tests.snapshot.rig import Run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tracer does not know when the sleep began")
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
