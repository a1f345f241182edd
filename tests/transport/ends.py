"""The two ends of a link, with what each has seen."""

import asyncio
import functools

import uvloop

from ebbtide.transport import link, sockets
from ebbtide.transport.network import Network


def on_uvloop(test):
    """The loop that the product runs on, whose transports differ from asyncio's."""

    @functools.wraps(test)
    def run(*args, **kwargs):
        async def in_time():
            async with asyncio.timeout(50):
                await test(*args, **kwargs)

        uvloop.run(in_time())

    return run


async def until(condition):
    while not condition():
        await asyncio.sleep(0.002)


class End:
    def __init__(self, network=None):
        self.network = network or Network()
        self.frames, self.closes, self.link = [], [], None

    def dial(self, address, identity, server="controller", target="controller", **options):
        self.link = link.DialledLink(
            address,
            identity,
            self.network,
            server=server,
            target=target,
            label="a label",
            on_frame=self.frames.append,
            on_close=self.closes.append,
            **options,
        )
        return self

    async def serve(self, host, identity, secret_for, target="controller", **options):
        listener = sockets.listen(host)
        self.address = sockets.address_of(listener)
        self.server = link.Server(
            listener, identity, self.network, target=target, secret_for=secret_for, on_link=self._accept, **options
        )
        return self

    def _accept(self, new):
        self.link, new.on_frame, new.on_close = new, self.frames.append, self.closes.append


async def controller(host, authority, network=None, **options):
    return await End(network).serve(host, authority.issue("controller"), authority.secret_for, **options)
