"""The links from one task to the other tasks of its attempt, and the slicing of messages that are too long for them."""

import asyncio
import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial

import msgspec

from ebbtide.base.linux import name_file_limit
from ebbtide.base.trouble import Kind, Trouble
from ebbtide.protocol.peer import Notice, PeerMessage, Place, Slice
from ebbtide.runtime.context import TaskContext
from ebbtide.transport.handshake import only
from ebbtide.transport.link import DialledLink, Link, Server
from ebbtide.transport.sockets import patience_s

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[PeerMessage]).decode

# A longer message is cut up, and a link is given no more while it holds this much that the kernel has not taken.
SLICE_BYTES = 4 << 20
CHECK_EVERY_S = 2.0  # whether the other end of each link can still be reached
_LATE_S = 0.25
# A handshake or a transfer may have to wait while the other task is paused, or its machine is overloaded. A task
# that is gone or out of reach is found out much sooner, by its link.
PATIENCE_S = 86_400.0
AGENT = "agent"  # stands for a task's number in the label of a link from an agent
BUSY_AGENT = "busy-agent"  # the same, from an agent that sees a worker of the job computing
PREEMPTED_AGENT = "preempted-agent"  # the same, from an agent that sends a `Notice`

_decode_one = msgspec.msgpack.Decoder(PeerMessage).decode


def _sliced(encoded: bytes, most_bytes: int) -> Iterator[bytes]:
    view = memoryview(encoded)
    for start in range(0, len(view), most_bytes):
        yield _encode(Slice(view[start : start + most_bytes], start + most_bytes >= len(view)))


class Outgoing:
    """Encoded messages that wait for one task. A long one is sliced as it leaves, so that all its readers share it."""

    def __init__(self, slice_bytes: int) -> None:
        self._slice_bytes = slice_bytes
        self._messages: deque[bytes] = deque()
        self._slices: Iterator[bytes] = iter(())
        self._next: bytes | None = None

    def __bool__(self) -> bool:
        return self._next is not None

    def add(self, encoded: bytes) -> None:
        self._messages.append(encoded)
        if self._next is None:
            self._advance()

    def peek(self) -> bytes:
        assert self._next is not None
        return self._next

    def pop(self) -> bytes:
        taken = self.peek()
        self._advance()
        return taken

    def _advance(self) -> None:
        self._next = next(self._slices, None)
        if self._next is None and self._messages:
            self._next = self._messages.popleft()
            if len(self._next) > self._slice_bytes:
                self._slices = _sliced(self._next, self._slice_bytes)
                self._next = next(self._slices)


class Joiner:
    """Joins `peer.Slice` messages again. Slices from one sender must arrive in order."""

    def __init__(self) -> None:
        self._joined: defaultdict[int, bytearray] = defaultdict(bytearray)

    def add(self, task: int, piece: Slice) -> PeerMessage | None:
        """Returns the message, once it is whole."""
        self._joined[task] += piece.data
        return _decode_one(self._joined.pop(task)) if piece.last else None

    def forget(self, task: int) -> None:
        self._joined.pop(task, None)


def target_name(attempt: int, task: int | str) -> str:
    """The name that a dialler must ask for, so that a link never reaches another attempt or a reused port."""
    return f"{attempt}/{task}"


class Mesh:
    """One task's links, which are dialled on first use.

    Either end may dial. Each end sends on the first link that opened, so order holds even if both do. A task whose link
    has broken is never dialled again, since it is unknown which messages were lost.
    """

    def __init__(
        self,
        context: TaskContext,
        on_messages: Callable[[int, list[PeerMessage]], None],
        on_connected: Callable[[int], None],
        on_lost: Callable[[int, Trouble], None],
        stall_s: float = math.inf,
    ) -> None:
        self.places: dict[int, Place] = {}
        self._context = context
        self._on_messages, self._on_connected, self._on_lost = on_messages, on_connected, on_lost
        self._name = target_name(context.order.term, context.order.task)
        self._server: Server | None = None
        self._links: dict[int, Link] = {}
        self._second_links: dict[int, Link] = {}  # on which the other end sends, if both ends have dialled
        self._open: set[int] = set()
        self._lost: set[int] = set()
        self._outbox: dict[int, Outgoing] = {}
        self._dialled_s: dict[int, float] = {}  # how long each link that is not open yet has waited
        self._unanswered_s = patience_s(stall_s)
        self._joiner = Joiner()
        self._loop = asyncio.get_running_loop()
        # Takes a link on which an agent asks about the job, and whether that agent sees the job computing.
        self.on_agent: Callable[[Link, bool], None] = lambda link, _: link.close()
        self.on_notice: Callable[[Notice], None] = lambda notice: None

    async def listen(self) -> None:
        identity = self._context.launch.identity
        self._server = Server(
            self._context.listener,
            identity,
            self._context.network,
            target=self._name,
            secret_for=only(identity),
            on_link=self._accept,
            handshake_s=PATIENCE_S,
            large_records=True,
        )
        self._check_links(self._loop.time())

    def _check_links(self, due_at: float) -> None:
        """Connecting takes several turns of the event loop, so time in which that was busy does not count."""
        now = self._loop.time()
        self._loop.call_later(CHECK_EVERY_S, self._check_links, now + CHECK_EVERY_S)
        passed_s = CHECK_EVERY_S if now - due_at < _LATE_S else 0.0
        dialled_s = {task: self._dialled_s.get(task, -passed_s) + passed_s for task in self._links.keys() - self._open}
        self._dialled_s, within_s = dialled_s, self._unanswered_s
        for task, link in [*self._links.items(), *self._second_links.items()]:
            link.check_answered(within_s, had_to_connect=dialled_s.get(task, 0.0) >= within_s)

    def add_places(self, places: Mapping[int, Place]) -> None:
        self.places |= places

    def connect(self, tasks: Iterable[int]) -> list[int]:
        """Dials the tasks, and returns those that are connected already."""
        for task in tasks:
            self._link(task)
        return [task for task in tasks if task in self._open]

    def post(self, tasks: Iterable[int], message: PeerMessage) -> None:
        """Queues the message until `flush`, so that all for one task take one system call."""
        encoded = _encode(message)
        for task in tasks:
            if task not in self._outbox:
                self._outbox[task] = Outgoing(SLICE_BYTES)
            self._outbox[task].add(encoded)

    def flush(self) -> None:
        """Whatever a link has no room for stays queued here: the event loop breaks a link that holds 2 GiB unsent."""
        for task, outgoing in list(self._outbox.items()):
            link = self._link(task)
            while link and outgoing and link.backlog < SLICE_BYTES:
                batch = [outgoing.pop()]
                size = len(batch[0])
                while outgoing and (size := size + len(outgoing.peek())) < SLICE_BYTES:
                    batch.append(outgoing.pop())
                link.send(_encode([*map(msgspec.Raw, batch)]))
            if not (link and outgoing):
                del self._outbox[task]

    def _found_room(self) -> None:
        if self._outbox:
            self._loop.call_soon(self.flush)

    def _link(self, task: int) -> Link | None:
        link = self._links.get(task)
        if link is None and task not in self._lost:
            place, identity = self.places[task], self._context.launch.identity
            link = self._links[task] = DialledLink(
                place.address,
                identity,
                self._context.network,
                server=identity.name,
                target=target_name(self._context.order.term, task),
                label=self._name,
                on_frame=partial(self._receive, task),
                on_close=partial(self._close, task),
                on_open=partial(self._opened, task),
                machine_local=place.machine == self._context.machine,
                large_records=True,
            )
            link.on_room = self._found_room
        return link

    def _accept(self, link: Link) -> None:
        attempt, _, number = link.label.partition("/")
        if attempt == str(self._context.order.term) and number in (AGENT, BUSY_AGENT):
            self.on_agent(link, number == BUSY_AGENT)
            return
        if attempt == str(self._context.order.term) and number == PREEMPTED_AGENT:
            link.on_frame = lambda frame: self.on_notice(msgspec.msgpack.decode(frame, type=Notice))
            return  # the agent closes the link
        if attempt != str(self._context.order.term) or (task := int(number)) in self._lost:
            link.close()
            return
        link.on_frame, link.on_close = partial(self._receive, task), partial(self._close, task)
        link.on_room = self._found_room
        if task in self._open:
            self._second_links[task] = link
            return
        if dialled := self._links.get(task):  # its handshake might have to wait until this task has computed
            dialled.give_way_to(link)
        self._links[task] = link
        self._opened(task)
        self._found_room()

    def _opened(self, task: int) -> None:
        self._open.add(task)
        self._on_connected(task)

    def _receive(self, task: int, frame: bytes) -> None:
        messages = _decode(frame)
        if Slice in map(type, messages):
            joined = (self._joiner.add(task, one) if type(one) is Slice else one for one in messages)
            messages = [message for message in joined if message is not None]
        if messages:
            self._on_messages(task, messages)

    def _close(self, task: int, cause: str) -> None:
        if task not in self._lost:
            self._lost.add(task)
            self._open.discard(task)
            self._joiner.forget(task)
            closed = [link for links in (self._links, self._second_links) if (link := links.pop(task, None))]
            for link in closed:
                link.close()
            kind = Kind.UNREACHABLE if any(link.is_unreachable for link in closed) else None
            self._on_lost(task, Trouble(name_file_limit(cause), kind))
