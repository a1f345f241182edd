"""What the simulated cloud says to its clients and its hosts. Times are the workload's seconds unless marked."""

import asyncio
import contextlib
from typing import Annotated

import msgspec
from aiohttp import ClientWebSocketResponse, web
from msgspec import Meta, Struct, field

from ebbtide.cloud.simulated.inventory import CloudMachine
from ebbtide.cloud.spec import Wave
from ebbtide.protocol.agent_settings import Bootstrap

Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}\Z")]  # safe in a path and in a URL
Count = Annotated[int, Meta(ge=1, le=100_000)]
Seconds = Annotated[float, Meta(ge=0, le=1e9)]
Capacity = list[tuple[Seconds, Annotated[int, Meta(ge=0)]]]

# Clients: JSON over HTTP.


class Launch(Struct):
    """A request for up to `count` machines."""

    token: Annotated[str, Meta(min_length=1, max_length=64)]
    count: Count
    bootstrap: Bootstrap = field(name="enlistment")
    last: list[str] = []  # machines that were of no use to a job, whose hosts are taken only if no other is free


class Terminate(Struct):
    """A request to end these machines."""

    ids: list[str]


class Terms(Struct):
    """New boot times and capacity. The steps of `capacity` count from the moment of the call."""

    boot_s: tuple[Seconds, Seconds]
    capacity: Capacity
    seed: int


class HostView(Struct):
    """One host that has signed up."""

    name: str
    room: int
    machines: int
    connected: bool


class Status(Struct):
    """The whole cloud at one moment."""

    now_s: float
    origin: float  # the Unix time of its second 0
    speed: float
    slots_per_machine: int
    capacity: int
    held: int
    hosts: list[HostView]  # those that signed up
    warning: str | None = None  # what an operator must mend


class Statement(Struct):
    """Every machine that one deployment has had, with no lag, and the faults that still wait for its calls."""

    now_s: float
    machines: list[CloudMachine]
    boots_to_fail: int
    replies_to_lose: int


class Tagged(Struct, frozen=True, tag_field="what", forbid_unknown_fields=True):
    """A fault that can be injected."""


class KillWorker(Tagged, frozen=True, tag="kill_worker"):
    """Sends SIGKILL to one process of a machine."""

    machine: str
    pid: Annotated[int, Meta(ge=2, le=2**31 - 1)]  # passed over unless it is one of that machine's processes


class KillMachine(Tagged, frozen=True, tag="kill_machine"):
    """The machine's processes and its disk vanish."""

    machine: str


class PauseMachine(Tagged, frozen=True, tag="pause_machine"):
    """Stops all of the machine's processes for a while."""

    machine: str
    for_s: Seconds


class IsolateMachine(Tagged, frozen=True, tag="isolate_machine"):
    """Holds the machine's traffic with other machines and the stores for a while. No connection closes."""

    machine: str
    for_s: Seconds


class SlowMachine(Tagged, frozen=True, tag="slow_machine"):
    """For a while, replayed jobs take `factor` times as long on the machine."""

    machine: str
    for_s: Seconds
    factor: Annotated[float, Meta(gt=0, le=1000)]


class Preempt(Tagged, frozen=True, tag="preempt"):
    """The machine's agent gets notice, and the machine ends `notice_s` later."""

    machine: str
    notice_s: Seconds = 120.0


class Warn(Tagged, frozen=True, tag="warn"):
    """The machine's agent gets an early warning."""

    machine: str


class Reclaim(Tagged, frozen=True, tag="reclaim"):
    """One wave strikes the deployment's spot machines."""

    wave: Wave


class FailBoot(Tagged, frozen=True, tag="fail_boot"):
    """The deployment's next machines are billed, and never come up."""

    count: Count = 1


class LoseReply(Tagged, frozen=True, tag="lose_reply"):
    """The deployment's next launches or terminations are carried out, but their answers are lost."""

    count: Count = 1


class SetCapacity(Tagged, frozen=True, tag="set_capacity"):
    """Sets the cloud's capacity until its next step."""

    machines: Annotated[int, Meta(ge=0)]


MachineFault = KillWorker | KillMachine | PauseMachine | IsolateMachine | SlowMachine | Preempt | Warn
Fault = MachineFault | FailBoot | LoseReply | SetCapacity | Reclaim

# Hosts: MessagePack over a WebSocket. `Wanted` and `Running` state their sender's whole view, and are sent on every
# change and every new connection, so nothing that was lost with an old connection matters.

HISTORY_CHUNK_BYTES = 1 << 20
HEARTBEAT_S = 20.0  # real; a false alarm costs only a new connection
REPLACED = 4000  # the WebSocket's closing code when another host has signed up under this one's name


class SignUp(Struct):
    """A host's first message."""

    name: Name
    incarnation: str
    room: Annotated[int, Meta(ge=0)]
    link_version: int = 0  # that its agents speak. Releases up to 0.5.0 did not say


class Boot(Struct, frozen=True):
    """What a host needs in order to start one machine."""

    id: Name
    slots: Count
    launched_at: float  # Unix time
    bootstrap: Bootstrap = field(name="enlistment")


class Wanted(Struct, tag=True):
    """Run exactly these machines, each at most once."""

    machines: list[Boot]


class Strike(Struct, tag=True):
    """Inject this fault, and answer whether its victim was found."""

    request: int
    fault: MachineFault
    speed: float


class Fetch(Struct, tag=True):
    """A chunk of the host's packed history. Offset 0 packs it afresh."""

    request: int
    offset: int


class Running(Struct, tag=True):
    """A host's report of its machines."""

    present: list[str]  # the machines that have processes, or are about to
    up: list[str]  # those whose agent has started
    ended: dict[str, str]  # wanted machines that are gone, with why
    frozen: list[str] = []  # machines whose every process is stopped


class Answer(Struct, tag=True):
    """A host's answer to a `Strike` or a `Fetch`."""

    request: int
    done: bool
    data: bytes = b""


ToHost = Wanted | Strike | Fetch
FromHost = Running | Answer


class Outbox:
    """Sends on the WebSocket between cloud and host, in order. It never waits, so a stalled host holds nothing up."""

    def __init__(self, socket: web.WebSocketResponse | ClientWebSocketResponse) -> None:
        self._socket = socket
        self._queue: asyncio.Queue[bytes] = asyncio.Queue()  # bounded in time, by the heartbeat

    def put(self, message: object) -> None:
        self._queue.put_nowait(msgspec.msgpack.encode(message))

    async def __aenter__(self) -> "Outbox":
        self._sender = asyncio.create_task(self._send())
        return self

    async def __aexit__(self, *_: object) -> None:
        self._sender.cancel()

    async def _send(self) -> None:
        with contextlib.suppress(ConnectionError):  # the reader sees it too, and ends the link
            while True:
                await self._socket.send_bytes(await self._queue.get())
