"""The client of Garage's admin API shares its costly calls, and never gives an answer from before the question."""

import asyncio

import pytest

from ebbtide.store.servers.garage.admin import Admin, GarageError


class ScriptedAdmin(Admin):
    """Each call waits in `calls` until the test answers it."""

    def __init__(self) -> None:
        super().__init__("unused", "token")
        self.calls: asyncio.Queue[asyncio.Future[int]] = asyncio.Queue()

    async def call(self, name: str) -> bytes:
        self.calls.put_nowait(version := asyncio.Future())
        return b'{"layoutVersion": %d, "nodes": []}' % await version


def test_those_who_ask_during_a_call_share_the_next_one():
    async def story():
        async with asyncio.timeout(30), (admin := ScriptedAdmin()).session:
            early = asyncio.create_task(admin.cluster())
            first = await admin.calls.get()
            quitter, *late = (asyncio.create_task(admin.cluster()) for _ in range(20))
            await asyncio.sleep(0)
            quitter.cancel()
            first.set_result(1)
            (await admin.calls.get()).set_result(2)
            assert [one.layout_version for one in await asyncio.gather(early, *late)] == [1] + [2] * 19
            assert admin.calls.empty()

    asyncio.run(story())


def test_a_failure_reaches_all_who_share_the_call_and_nobody_later():
    async def story():
        async with asyncio.timeout(30), (admin := ScriptedAdmin()).session:
            callers = [asyncio.create_task(admin.cluster()) for _ in range(3)]
            call = await admin.calls.get()
            later = asyncio.create_task(admin.cluster())
            call.set_exception(GarageError("paused"))
            for caller in callers:
                with pytest.raises(GarageError):
                    await caller
            (await admin.calls.get()).set_result(1)
            assert (await later).layout_version == 1

    asyncio.run(story())
