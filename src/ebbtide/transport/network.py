"""The one way by which an agent or a task reaches another machine. It is passed to everything that connects."""

import asyncio
import socket
from collections.abc import Callable
from typing import TYPE_CHECKING, TypeVar

from ebbtide.transport.stream import Stream

if TYPE_CHECKING:
    from ebbtide.transport.link import Link

T = TypeVar("T")


class Network:
    """The operating system's own network. An agent's settings may name a subclass in its place."""

    async def dial_link(self, link: "Link", host: str, port: int) -> None:
        await asyncio.get_running_loop().create_connection(lambda: link, host, port)

    def accept_link(self, link: "Link") -> asyncio.Protocol:
        """The protocol to give to the event loop, for a connection that has come in."""
        return link

    def dial_stream(self, address: tuple[str, int], timeout_s: float, machine_local: bool) -> Stream:
        return Stream(socket.create_connection(address, timeout_s), not machine_local)

    def accept_stream(self, connection: socket.socket) -> Stream:
        return Stream(connection)

    def call_store(self, request: Callable[[], T]) -> T:
        """Makes a blocking request to the checkpoint store, whose client opens its own connections."""
        return request()

    def holds_ranks(self, span_machines: bool) -> bool:
        """Ranks open their own links too. A worker asks now and then whether this network keeps its ranks waiting.

        `span_machines` says whether they may be sending to other machines.
        """
        return False
