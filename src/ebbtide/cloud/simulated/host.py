"""`python -m ebbtide.cloud.simulated.host SETTINGS.json`: lends this host to a simulated cloud.

While the cloud cannot be reached, its machines run on and it keeps dialling. They end with this process.
"""

import asyncio
import contextlib
import logging
import random
import secrets
import socket
from pathlib import Path

import aiohttp
import msgspec

from ebbtide.base.service import ServiceError, run_service
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.simulated.client import open_session, server_name
from ebbtide.cloud.simulated.messages import Outbox
from ebbtide.cloud.simulated.runner import MachineRunner, divide_cpus
from ebbtide.cloud.simulated.settings import HostSettings
from ebbtide.transport import handshake

log = logging.getLogger(__name__)

DIAL_TIMEOUT_S = 30.0
FIRST_RETRY_S = 0.2
LONGEST_RETRY_S = 5.0


class Host:
    """Keeps a WebSocket to the cloud, and passes its messages to this host's `MachineRunner`."""

    def __init__(self, settings: HostSettings) -> None:
        self._settings = settings
        self._cpu_sets = divide_cpus(settings.machines, settings.slots_per_machine, settings.own_cores)
        room = len(self._cpu_sets) or settings.machines
        sign_up = {"name": settings.name or socket.gethostname(), "incarnation": secrets.token_hex(8)}
        try:
            self._sign_up = msgspec.convert({**sign_up, "room": room, "link_version": handshake.VERSION}, m.SignUp)
        except msgspec.ValidationError as error:
            raise ServiceError(f"this host cannot sign up as {sign_up['name']!r}: {error}") from None
        self._runner: MachineRunner | None = None  # made on the first connection, which tells the host its own address

    async def run(self) -> None:
        cloud, retry_s = self._settings.cloud, FIRST_RETRY_S
        async with open_session(cloud) as session:
            try:
                while True:
                    try:
                        dial = session.ws_connect(
                            "/link", heartbeat=m.HEARTBEAT_S, server_hostname=server_name(cloud), max_msg_size=64 << 20
                        )
                        # Python 3.11's wait_for would swallow a cancellation that comes just as its call ends.
                        async with asyncio.timeout(DIAL_TIMEOUT_S):
                            link = await dial
                    except (aiohttp.ClientError, TimeoutError) as error:
                        if isinstance(error, aiohttp.WSServerHandshakeError) and error.status == 401:
                            raise ServiceError(f"the cloud at {cloud.url} does not accept this host's token") from None
                        log.warning("cannot reach the cloud at %s: %s", cloud.url, str(error) or "timed out")
                    else:
                        await self._serve(link)
                        retry_s = FIRST_RETRY_S
                    # Spread out, or a thousand hosts would all come back in the same instant.
                    await asyncio.sleep(retry_s * random.uniform(0.5, 1.5))
                    retry_s = min(2 * retry_s, LONGEST_RETRY_S)
            finally:
                if self._runner:
                    await self._runner.close()

    async def _serve(self, link: aiohttp.ClientWebSocketResponse) -> None:
        if (own := link.get_extra_info("sockname")) is None:
            return  # it has closed already
        if self._runner is None:
            directory = Path(self._settings.directory)
            history = Path(self._settings.history) if self._settings.history else None
            address, is_dedicated = self._settings.address or own[0], self._settings.own_cores
            self._runner = MachineRunner(directory, address, history, self._cpu_sets, is_dedicated)
        async with Outbox(link) as outbox:
            outbox.put(self._sign_up)
            self._runner.report_to(outbox.put)
            try:
                self._runner.report()
                async for frame in link:
                    if frame.type is not aiohttp.WSMsgType.BINARY:
                        break
                    self._runner.handle(msgspec.msgpack.decode(frame.data, type=m.ToHost))
            finally:
                self._runner.report_to(None)
        if link.close_code == m.REPLACED:
            raise ServiceError(f"another host has signed up as {self._sign_up.name!r}: give each its own `name`")
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(1.0):
                await link.close()


async def serve(settings: HostSettings) -> None:
    await Host(settings).run()


if __name__ == "__main__":
    run_service(HostSettings, serve)
