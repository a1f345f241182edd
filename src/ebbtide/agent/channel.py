"""The messages between the agent and its processes. Each process has a socket pair of its own."""

import socket

import msgspec
from msgspec import Struct

from ebbtide.job.printed import Printout
from ebbtide.job.process.supervisor import Ended, Stopped
from ebbtide.launcher.cores.table import Cores
from ebbtide.protocol.control import LaunchSpec, TaskOrder

MAX_MESSAGE_BYTES = 8192


class Preload(Struct, frozen=True):
    """The agent's first message to a base."""

    task_entry: str


class Fork(Struct, frozen=True):
    """Asks for a fork. The child's channel, its output pipe and a file (`JobSettings` or a crash record) come along."""

    order: TaskOrder | None = None
    folder: str = ""  # a task's own, which does not exist yet


class JobSettings(Struct, frozen=True):
    """What one job's processes are told. It passes through the base unread, so no other job inherits it."""

    launch: LaunchSpec
    folder: str  # for the shipped files
    machine: str
    host: str
    controllers: list[str]
    history: str | None
    cores: Cores
    network: str  # as in the agent's settings
    lifeline: int = -1  # the inherited descriptor of `lifeline.create`
    store_file: str | None = None  # see `runtime.store_settings`
    isolation_obstacle: str = ""  # as in the agent's settings
    software: str | None = None  # the host's folder for the job's environment


class Announce(Struct, frozen=True, tag=True):
    """A process's first message. A task sends it before it starts any rank."""

    pid: int
    supervisor: int = 0  # the pid of a task's supervisor
    folders: list[str] = []  # which the supervisor removes at the task's end, if it lives to see that


class Listening(Struct, frozen=True, tag=True):
    """The task accepts links."""

    port: int


class Ready(Struct, frozen=True, tag=True):
    """A base or a template can take `Fork` requests."""


class Serving(Struct, frozen=True, tag=True):
    """The task's job is making progress, so the machine's lease should be renewed."""


class Coordinated(Struct, frozen=True, tag=True):
    """Where a worker's coordinator listens, from now on."""

    address: str
    task: int


class StoreCalled(Struct, frozen=True, tag=True):
    """A call to the checkpoint store has ended. A task reports only failures, and the first success after them."""

    trouble: str | None


class Printed(Struct, frozen=True, tag=True):
    """What a worker's ranks have printed, for the live log."""

    printouts: list[Printout]


class Crashed(Struct, frozen=True, tag=True):
    """The process is about to exit with an uncaught error."""

    error: str


ChildMessage = Announce | Listening | Stopped | Ended | Ready | Serving | Coordinated | StoreCalled | Printed | Crashed

child_decoder: msgspec.msgpack.Decoder[ChildMessage] = msgspec.msgpack.Decoder(ChildMessage)


def pair() -> tuple[socket.socket, socket.socket]:
    return socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)


def tell(channel: socket.socket, message: Struct, flags: int = 0) -> None:
    channel.send(msgspec.msgpack.encode(message), flags)
