"""A worker's calls to keepers. Each blocks, has a connection to itself, and fails with `KeeperError`.

Put ──> Reply, with the numbers of the pages that the keeper lacks ──> those pages, and `END` ──> Reply
Get ──> Reply, with the tail ──> the pages

The keeper on the worker's own machine first reads what it can straight from the worker's memory, and so lacks less.
"""

import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Protocol

import msgspec
import numpy as np
from msgspec import Struct

from ebbtide.copies.keeper import Get, Put
from ebbtide.copies.room import KeeperError
from ebbtide.snapshot.image import Numbers
from ebbtide.transport.identity import Identity
from ebbtide.transport.network import Network
from ebbtide.transport.sockets import split_address
from ebbtide.transport.stream import Stream, framed

STALL_S = 4.0  # a keeper that moves no byte for this long is passed over
END = b"."  # shows that the worker has lived, and left its pages unchanged, while the keeper read them


class SilentKeeperError(KeeperError):
    """A keeper has not answered. Its machine may only be busy."""


class Reply(Struct, frozen=True, array_like=True):
    refusal: str = ""
    cpu_s: float = 0.0  # that the keeper has spent on the call
    is_short: bool = False  # its machine has no memory to spare between copies


ReadPages = Callable[[Numbers], Iterable[list[memoryview]]]


class Keepers(Protocol):
    """The keepers of one job, each named by its machine and its address."""

    def put(self, machine: str, address: str, put: Put, read: ReadPages) -> Reply: ...

    def get(self, machine: str, address: str, wanted: Get, pages: Sequence[memoryview]) -> bytes:
        """Fills `pages`, and returns the tail."""


def target_name(machine: str) -> str:
    return f"keeper on {machine}"


class RemoteKeepers:
    """Implements `Keepers`, for a worker on `machine`."""

    def __init__(self, identity: Identity, network: Network, machine: str) -> None:
        self._identity, self._network, self._machine = identity, network, machine
        self._idle: dict[tuple[str, str], tuple[Stream, float]] = {}  # by machine and address, each with its last use
        self._lock = threading.Lock()

    def put(self, machine: str, address: str, put: Put, read: ReadPages) -> Reply:
        with self._asking(machine, address, put) as stream:
            for some in read(np.frombuffer(_read_reply(stream)[1], np.intp)):
                stream.write(some)
            stream.write([memoryview(END)])
            return _read_reply(stream)[0]

    def get(self, machine: str, address: str, wanted: Get, pages: Sequence[memoryview]) -> bytes:
        with self._asking(machine, address, wanted) as stream:
            tail = bytes(_read_reply(stream)[1])
            for gap in pages:
                stream.read_into(gap)
            return tail

    @contextmanager
    def _asking(self, machine: str, address: str, request: Put | Get) -> Iterator[Stream]:
        """The next rank reuses the connection, since each round trip of a handshake waits for a busy core."""
        try:
            question = framed(msgspec.msgpack.encode(request), [])
        except ValueError as error:
            raise KeeperError(f"the rank is too large for a copy: {error}") from None
        try:
            idle = self._take_idle(machine, address)
            stream = idle or self._network.dial_stream(split_address(address), STALL_S, machine == self._machine)
            with ExitStack() as on_failure:
                on_failure.callback(stream.close)
                if not idle:
                    stream.introduce(self._identity, target_name(machine), STALL_S)
                stream.write(question)
                yield stream
                with self._lock:
                    if self._idle.setdefault((machine, address), (stream, time.monotonic()))[0] is stream:
                        on_failure.pop_all()
        except (BlockingIOError, TimeoutError):
            raise SilentKeeperError(f"it did not answer for {STALL_S:g} s") from None
        except OSError as error:
            raise KeeperError(str(error)) from None

    def _take_idle(self, machine: str, address: str) -> Stream | None:
        """Closes those that a keeper, which waits twice as long, will soon give up."""
        with self._lock:
            for key in [key for key, (_, used_at) in self._idle.items() if time.monotonic() - used_at > STALL_S]:
                self._idle.pop(key)[0].close()
            return self._idle.pop((machine, address), (None, 0.0))[0]


def _read_reply(stream: Stream) -> tuple[Reply, memoryview]:
    header, body = stream.read_payload()
    if (reply := msgspec.msgpack.decode(header, type=Reply)).refusal:
        raise KeeperError(reply.refusal)
    return reply, body
