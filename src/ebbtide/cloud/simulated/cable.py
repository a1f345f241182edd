"""The network of a simulated machine, which the cloud can cut off from all other machines without any privileges.

The file that the environment names holds one byte. While the byte is nonzero, the machine's processes neither send to
other machines nor hear from them. Their traffic is held, as TCP would hold it, and flows again once the byte is zero.
"""

import asyncio
import mmap
import os
import signal
import socket
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar, cast

from ebbtide.base.linux import with_descendants
from ebbtide.transport.link import Link
from ebbtide.transport.network import Network
from ebbtide.transport.stream import Stream

FILE_VARIABLE = "EBBTIDE_CABLE"
POLL_S = 0.05

T = TypeVar("T")


def set_cut(path: Path, cut: bool) -> None:
    """Writes in place, since the machine's processes have mapped the file."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(bytes([cut]))


class Cable(Network):
    """What a simulated machine's agent is told to use as its network."""

    def __init__(self) -> None:
        with open(os.environ[FILE_VARIABLE], "rb") as file:
            self._cut = mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_READ)
        self._holds_ranks = False

    async def dial_link(self, link: Link, host: str, port: int) -> None:
        if not link.crosses_machines:
            return await super().dial_link(link, host, port)
        while self._cut[0]:
            await asyncio.sleep(POLL_S)
        await asyncio.get_running_loop().create_connection(lambda: _HeldConnection(link, self._cut), host, port)

    def accept_link(self, link: Link) -> asyncio.Protocol:
        return _HeldConnection(link, self._cut)

    def dial_stream(self, address: tuple[str, int], timeout_s: float, machine_local: bool) -> Stream:
        _wait_while(self._cut, not machine_local)
        return _HeldStream(socket.create_connection(address, timeout_s), not machine_local, self._cut)

    def accept_stream(self, connection: socket.socket) -> Stream:
        return _HeldStream(connection, False, self._cut)

    def call_store(self, request: Callable[[], T]) -> T:
        _wait_while(self._cut, True)
        return request()

    def holds_ranks(self, span_machines: bool) -> bool:
        """The ranks' sockets are out of reach, so the ranks themselves are stopped. Other machines see the same."""
        if self._holds_ranks != (holds := bool(self._cut[0]) and (span_machines or self._holds_ranks)):
            self._holds_ranks = holds
            for pid in list(with_descendants(os.getpid()))[1:]:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGSTOP if holds else signal.SIGCONT)
        return holds


def _wait_while(cut: mmap.mmap, crosses_machines: bool) -> None:
    while cut[0] and crosses_machines:
        time.sleep(POLL_S)


class _HeldStream(Stream):
    """Blocks its thread while the cable is cut."""

    def __init__(self, connection: socket.socket, crosses_machines: bool, cut: mmap.mmap) -> None:
        super().__init__(connection, crosses_machines)
        self._cut = cut

    def greet(self, frame: bytes) -> None:
        _wait_while(self._cut, self.crosses_machines)
        super().greet(frame)

    def write(self, views: list[memoryview]) -> None:
        _wait_while(self._cut, self.crosses_machines)
        super().write(views)

    def read_payload(self) -> tuple[bytes, memoryview]:
        payload = super().read_payload()
        _wait_while(self._cut, self.crosses_machines)
        return payload


class _HeldConnection(asyncio.Protocol):
    """Stands between a link and its socket: it is the event loop's protocol, and the link's transport.

    While the cable is cut, the events of both directions wait in one queue, so that they keep their order.
    """

    def __init__(self, link: Link, cut: mmap.mmap) -> None:
        self._link, self._cut = link, cut
        self._loop = asyncio.get_running_loop()
        self._held: deque[Callable[[], object]] = deque()
        self._held_bytes = 0  # that the link has written

    # What the event loop calls.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = real = cast(asyncio.Transport, transport)
        self.is_closing, self.get_extra_info = real.is_closing, real.get_extra_info
        self.set_write_buffer_limits = real.set_write_buffer_limits
        self._link.connection_made(cast(asyncio.Transport, self))

    def data_received(self, data: bytes) -> None:
        if self._held or self._cut[0]:
            self._pass_on(self._link.data_received, data)
        else:
            self._link.data_received(data)

    def eof_received(self) -> bool:
        self._pass_on(self._link.eof_received)
        return True

    def connection_lost(self, exc: Exception | None) -> None:
        self._pass_on(self._link.connection_lost, exc)

    def resume_writing(self) -> None:
        self._link.resume_writing()

    # What the link calls.

    def write(self, data: bytes) -> None:
        if self._held or self._cut[0]:
            self._held_bytes += len(data)
            self._pass_on(self._transmit, data)
        else:
            self._transport.write(data)

    def close(self) -> None:
        self._pass_on(self._transport.close)

    def abort(self) -> None:
        self._pass_on(self._transport.abort)

    def get_write_buffer_size(self) -> int:
        return self._held_bytes + self._transport.get_write_buffer_size()

    def _transmit(self, data: bytes) -> None:
        self._held_bytes -= len(data)
        if not self._transport.is_closing():
            self._transport.write(data)

    def _is_cut(self) -> bool:
        return bool(self._cut[0]) and self._link.crosses_machines

    def _pass_on(self, event: Callable[..., object], *arguments: object) -> None:
        if not self._held:
            if not self._is_cut():
                event(*arguments)
                return
            self._loop.call_later(POLL_S, self._release)
        self._held.append(partial(event, *arguments))

    def _release(self) -> None:
        # Each event stays first in line while it runs, so that whatever it sends queues behind older traffic.
        try:
            while self._held and not self._is_cut():
                try:
                    self._held[0]()
                finally:
                    self._held.popleft()
        finally:
            if self._held:
                self._loop.call_later(POLL_S, self._release)
        self._link.resume_writing()
