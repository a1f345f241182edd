"""The reaper stops whenever it is told to."""

import asyncio
from types import SimpleNamespace

from ebbtide.cloud import reaper


async def test_a_stop_is_not_lost_if_it_comes_just_as_the_cloud_answers():
    settings, calls = reaper.Settings(None, "ours", every_s=0.01), []

    async def find():
        calls.append(1)
        if len(calls) > 1:
            raise asyncio.CancelledError
        sweep.cancel()
        return []

    sweep = asyncio.create_task(reaper.Reaper(settings, SimpleNamespace())._sweep(find, "", ""))
    await asyncio.wait([sweep])
    assert sweep.cancelled() and len(calls) == 1
