"""A worker's calls to keepers. Each blocks, takes a connection of its own, and fails with `KeeperError`.

Put ──> Reply, with the numbers of the pages that the keeper lacks ──> those pages, and `END` ──> Reply
Get ──> Reply, with the rank's bytes

The keeper on the worker's own machine first reads what it can straight from the worker's memory, and so lacks less.
"""

from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Protocol

import msgspec
import numpy as np
from msgspec import Struct, structs

from ebbtide.copies.keeper import Get, KeeperError, Put, ranges_of
from ebbtide.transport.identity import Identity
from ebbtide.transport.network import Network
from ebbtide.transport.sockets import split_address
from ebbtide.transport.stream import Stream, framed

STALL_S = 4.0  # a keeper that moves no byte for this long is passed over
END = b"."  # shows that the worker has lived, and left its pages unchanged, while the keeper read them


class Reply(Struct, frozen=True, array_like=True):
    refusal: str = ""
    cpu_s: float = 0.0  # that the keeper has spent on the call


class Keepers(Protocol):
    """The keepers of one job, each named by its machine and its address."""

    def put(self, machine: str, address: str, put: Put, pages: memoryview) -> float:
        """Returns the keeper's processor time."""

    def get(self, machine: str, address: str, wanted: Get) -> memoryview: ...


def target_name(machine: str) -> str:
    return f"keeper on {machine}"


class RemoteKeepers:
    """Implements `Keepers`, for a worker on `machine`."""

    def __init__(self, identity: Identity, network: Network, machine: str) -> None:
        self._identity, self._network, self._machine = identity, network, machine

    def put(self, machine: str, address: str, put: Put, pages: memoryview) -> float:
        put = structs.replace(put, pages_at=np.frombuffer(pages, np.uint8).ctypes.data)
        with self._asking(machine, address, put) as stream:
            stream.write([*ranges_of(pages, np.frombuffer(_read_reply(stream)[1], np.intp)), memoryview(END)])
            return _read_reply(stream)[0].cpu_s

    def get(self, machine: str, address: str, wanted: Get) -> memoryview:
        with self._asking(machine, address, wanted) as stream:
            return _read_reply(stream)[1]

    @contextmanager
    def _asking(self, machine: str, address: str, request: Put | Get) -> Iterator[Stream]:
        try:
            stream = self._network.dial_stream(split_address(address), STALL_S, machine == self._machine)
            with closing(stream):
                stream.introduce(self._identity, target_name(machine), STALL_S)
                stream.write(framed(msgspec.msgpack.encode(request), []))
                yield stream
        except (BlockingIOError, TimeoutError):
            raise KeeperError(f"it did not answer for {STALL_S:g} s") from None
        except OSError as error:
            raise KeeperError(str(error)) from None


def _read_reply(stream: Stream) -> tuple[Reply, memoryview]:
    header, body = stream.read_payload()
    if (reply := msgspec.msgpack.decode(header, type=Reply)).refusal:
        raise KeeperError(reply.refusal)
    return reply, body
