"""Rosters and hosts that run in the test's own event loop, with real agents that find no controller."""

import asyncio
import contextlib

from aiohttp import web
from msgspec import structs

from ebbtide.cloud.hosts import roster, survey
from ebbtide.cloud.hosts.host import Host, Terms, open_site
from ebbtide.cloud.hosts.messages import Invitation
from ebbtide.cloud.hosts.provider import HostsProvider
from ebbtide.cloud.spec import HostsSpec
from tests.cloud.test_simulated import until

TOKEN, HOST_TOKEN = "the-controllers-token", "the-hosts-token"


class Relay:
    """Passes connections on to a port. It can hold all their bytes back, or lose the reply to one request."""

    def __init__(self):
        self.port, self.loses, self.flows = 0, None, asyncio.Event()
        self.flows.set()
        self._writers = []

    async def start(self, stack):
        server = await asyncio.start_server(self._serve, "127.0.0.1")
        stack.callback(server.close)
        stack.callback(self.hang_up)
        self.url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        return self

    def hang_up(self):
        while self._writers:
            self._writers.pop().transport.abort()

    async def _serve(self, reader, writer):
        async def copy(source, sink):
            with contextlib.suppress(ConnectionError):
                while data := await source.read(1 << 16):
                    await self.flows.wait()
                    if sink is writer and is_lost:
                        break
                    if self.loses and data.startswith(self.loses):
                        is_lost.append(True)
                        self.loses = None
                    sink.write(data)
            sink.close()

        is_lost, (far_reader, far_writer) = [], await asyncio.open_connection("127.0.0.1", self.port)
        self._writers += [writer, far_writer]
        await asyncio.gather(copy(reader, far_writer), copy(far_reader, writer))


class Rack:
    """The provider reaches each roster through a relay in `fronts`, and the hosts through one in `backs`."""

    def __init__(self, folder, stack):
        self.folder, self._stack = folder, stack
        self.fronts, self.backs = [], []

    async def start(self, rosters):
        for number in range(rosters):
            self.fronts.append(await Relay().start(self._stack))
            self.backs.append(await Relay().start(self._stack))
            await self.restart_roster(number)
        self.spec = HostsSpec([relay.url for relay in self.fronts], TOKEN)
        self.invitation = Invitation([relay.url for relay in self.backs], HOST_TOKEN, None, {})
        self.provider = HostsProvider(self.spec, "ours")
        self._stack.push_async_callback(self.provider.close)
        return self

    async def restart_roster(self, number, settle_s=0.0):
        application = roster.Roster(roster.Settings("", 0, TOKEN, HOST_TOKEN, settle_s=settle_s)).application()
        runner = web.AppRunner(application, shutdown_timeout=0.01)
        await runner.setup()
        self._stack.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        for relay in self.fronts[number], self.backs[number]:
            relay.port = runner.addresses[0][1]
            relay.hang_up()

    def begin_to_join(self, name, scratch=None, **traits):
        site = self._stack.enter_context(open_site(scratch or self.folder, name))
        host = Host(self.invitation, Terms(name), structs.replace(survey.measure(1, None), **traits), site)
        host.task = asyncio.create_task(host.run())
        self._stack.push_async_callback(asyncio.wait, [host.task])
        self._stack.callback(host.leave, at_once=True)
        return host

    async def join(self, name, scratch=None, **traits):
        host = self.begin_to_join(name, scratch, **traits)
        await self.until(name, lambda entry: entry.is_heard)
        return host

    async def until(self, name, condition):
        async def found():
            return [entry for entry in await self.provider.hosts() if entry.report.name == name and condition(entry)]

        return (await until(found))[0]
