"""What the agent and its processes tell each other, each over a socket pair of its own."""

import socket

import msgspec
from msgspec import Struct

from ebbtide.job.keeper import Ended, Stopped
from ebbtide.protocol.control import SeatOrder, Ticket
from ebbtide.runtime.core_table import Cores

MAX_MESSAGE_BYTES = 8192


class Preload(Struct, frozen=True):
    """The agent's first message to a base."""

    seat_entry: str


class Fork(Struct, frozen=True):
    """Comes with the new process's channel, its output pipe and a file: a template's `Brief` or a seat's record."""

    order: SeatOrder | None = None
    folder: str = ""  # a seat's own, which does not exist yet


class Brief(Struct, frozen=True):
    """All that one job's processes are told. It passes through the base unread, so no other job inherits it."""

    ticket: Ticket
    folder: str  # for the shipped files
    machine: str
    host: str
    controllers: list[str]
    history: str | None
    cores: Cores


class Announce(Struct, frozen=True, tag=True):
    """A process's first message. A seat sends it before it runs any of the job's code."""

    pid: int
    keeper: int = 0  # the pid of a seat's keeper
    folders: list[str] = []  # which the keeper removes at the seat's end, if it lives to see that


class Listening(Struct, frozen=True, tag=True):
    """The seat has loaded the job, or knows why it cannot, and accepts links."""

    port: int


class Ready(Struct, frozen=True, tag=True):
    pass


class Serving(Struct, frozen=True, tag=True):
    pass


class Crashed(Struct, frozen=True, tag=True):
    error: str


News = Announce | Listening | Stopped | Ended | Ready | Serving | Crashed

news_decoder: msgspec.msgpack.Decoder[News] = msgspec.msgpack.Decoder(News)


def pair() -> tuple[socket.socket, socket.socket]:
    return socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)


def tell(channel: socket.socket, message: Struct, flags: int = 0) -> None:
    channel.send(msgspec.msgpack.encode(message), flags)
