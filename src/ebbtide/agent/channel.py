"""What the agent and its processes tell each other, each over a socket pair of its own."""

import socket

import msgspec
from msgspec import Struct

from ebbtide.protocol.control import SeatOrder, Ticket

MAX_MESSAGE_BYTES = 8192


class Preload(Struct, frozen=True):
    """The agent's first message to a base."""

    seat_entry: str


class Fork(Struct, frozen=True):
    """Comes with the new process's channel and output pipe, and for a template with a file that holds its `Brief`."""

    order: SeatOrder | None = None


class Brief(Struct, frozen=True):
    """All that one job's processes are told. It passes through the base unread, so no other job inherits it."""

    ticket: Ticket
    failure: str | None
    folder: str
    machine: str
    host: str
    controllers: list[str]
    history: str | None


class Announce(Struct, frozen=True, tag=True):
    pid: int
    port: int = 0


class Loading(Struct, frozen=True, tag=True):
    """The template is about to run the job's own code."""


class Ready(Struct, frozen=True, tag=True):
    pass


class Serving(Struct, frozen=True, tag=True):
    pass


class Crashed(Struct, frozen=True, tag=True):
    error: str


News = Announce | Loading | Ready | Serving | Crashed

news_decoder: msgspec.msgpack.Decoder[News] = msgspec.msgpack.Decoder(News)


def pair() -> tuple[socket.socket, socket.socket]:
    return socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)


def tell(channel: socket.socket, message: Struct, flags: int = 0) -> None:
    channel.send(msgspec.msgpack.encode(message), flags)
