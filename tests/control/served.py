"""Controllers that serve real HTTP in the test's own process, with stand-ins for the machines."""

import asyncio
import base64
import contextlib
import secrets
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from ebbtide.control.settings import PoolSettings, Settings
from ebbtide.control.shell.server import serve
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol import api
from tests.control.crowd import TOKEN, Crowd, CrowdProvider, settings_for

SPEC = JobSpec("plume", "job.py:Job", {}, 64, Limits(4, 1, 16), "fixed")
SUBMISSION = {"spec": msgspec.to_builtins(SPEC), "code": base64.b64encode(b"zip").decode()}


class Rig:
    def __init__(self, folder: Path, session: aiohttp.ClientSession) -> None:
        self.settings = settings_for(folder, 2, PoolSettings(4, 8))
        self.crowd = Crowd(self.settings[0].controllers, 4, save_every=2)
        self.provider = CrowdProvider(self.crowd.post, (0.0, 0.1))
        self.session = session
        self.tasks: dict[str, asyncio.Task[None]] = {}
        self.leader = self.settings[0]

    async def start(self, settings: Settings, leading: bool) -> None:
        self.tasks[settings.name] = asyncio.create_task(serve(settings, lambda *_: self.provider))
        await self.await_health(settings, leading)

    async def stop(self, name: str) -> None:
        task = self.tasks.pop(name)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    async def await_health(self, settings: Settings, leading: bool) -> None:
        async with asyncio.timeout(30):
            while True:
                with contextlib.suppress(aiohttp.ClientError):
                    if (await self.ask("GET", "/health", at=settings, token=None))[1]["leading"] == leading:
                        return
                await asyncio.sleep(0.02)

    async def ask(
        self,
        method: str,
        path: str,
        body: object = None,
        *,
        key: str | None = None,
        token: str | None = TOKEN,
        at: Settings | None = None,
    ) -> tuple[int, Any]:
        headers = {api.KEY_HEADER: secrets.token_hex(8) if key is None else key}
        if token is not None:
            headers["Authorization"] = f"Bearer {token}"
        data = body if isinstance(body, bytes) or body is None else msgspec.json.encode(body)
        async with self.session.request(
            method, f"http://{(at or self.leader).api}{path}", data=data, headers=headers
        ) as reply:
            return reply.status, await (reply.json() if reply.content_type == "application/json" else reply.text())

    async def ok(self, method: str, path: str, body: object = None, **options: Any) -> Any:
        status, answer = await self.ask(method, path, body, **options)
        assert status == 200, answer
        return answer

    async def job(self, done: Callable[[Any], bool]) -> Any:
        async with asyncio.timeout(30):
            while not done(status := await self.ok("GET", "/v1/jobs/plume")):
                await asyncio.sleep(0.02)
        return status

    async def running(self) -> Any:
        await self.ok("POST", "/v1/jobs", SUBMISSION, key="first")
        return await self.job(lambda status: status["state"] == "running")


@contextlib.asynccontextmanager
async def serving(folder: Path) -> AsyncIterator[Rig]:
    async with aiohttp.ClientSession() as session:
        rig = Rig(folder, session)
        await rig.start(rig.leader, leading=True)
        try:
            yield rig
        finally:
            rig.crowd.close()
            for name in list(rig.tasks):
                await rig.stop(name)
