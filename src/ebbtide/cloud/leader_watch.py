"""Tells the reaper whether a controller leads, and which machines it has heard, from the controllers' `/health`."""

import asyncio
import math
import time
from collections.abc import Sequence

import aiohttp
import msgspec

from ebbtide.protocol.api import Health, machine_digest
from ebbtide.transport.identity import client_context

STEADY_S = 10.0  # a leader that dies sooner may never get to end a machine
_CALL_TIMEOUT_S = 2.0


class LeaderWatch:
    """Remembers when a steady leader was last seen, and what any leader last said. It has no I/O and no clock."""

    def __init__(self) -> None:
        self._led_at = math.inf  # until a controller's host has answered, the way there may be blocked for good
        self._came_up: set[str] = set()
        self._leader: int | None = None
        self._leader_since = 0.0

    def answered(self, now: float, health: Health | None) -> None:
        """`health` is None if the host said that no controller listens."""
        self._led_at = min(self._led_at, now)
        if health is None or not health.leading:
            return
        self._came_up = set(health.came_up)
        if health.leader != self._leader:
            self._leader, self._leader_since = health.leader, now
        if now - self._leader_since >= STEADY_S:
            self._led_at = now

    def unled_s(self, now: float) -> float:
        return max(now - self._led_at, 0.0)

    def came_up(self, machine: str) -> bool:
        return machine_digest(machine) in self._came_up


async def keep_watching(watch: LeaderWatch, controllers: Sequence[str], ca_pem: str | None, every_s: float) -> None:
    async def ask(address: str) -> None:
        while True:
            try:
                async with session.get(f"{address}/health?machines") as reply:
                    health = msgspec.json.decode(await reply.read(), type=Health)
                watch.answered(time.monotonic(), health)
            except aiohttp.ClientConnectorError as error:
                if isinstance(error.os_error, ConnectionRefusedError):
                    watch.answered(time.monotonic(), None)
            except (aiohttp.ClientError, OSError, msgspec.DecodeError):
                pass
            await asyncio.sleep(every_s)

    connector = aiohttp.TCPConnector(ssl=client_context(ca_pem) if ca_pem else True, force_close=True)
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(_CALL_TIMEOUT_S)) as session:
        await asyncio.gather(*map(ask, controllers))
