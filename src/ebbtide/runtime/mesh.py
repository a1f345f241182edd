"""The links from one task to the other tasks of its attempt, and the slicing of messages that are too long for them."""

import asyncio
import contextlib
import math
import select
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial

import msgspec

from ebbtide.base.linux import name_file_limit
from ebbtide.protocol.peer import Notice, PeerMessage, Place, Slice
from ebbtide.runtime.context import TaskContext
from ebbtide.transport.handshake import only
from ebbtide.transport.link import DialledLink, Link, Server
from ebbtide.transport.sockets import UNANSWERED_S

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[PeerMessage]).decode

_MOST_EVENTS = 64
# A longer message is cut up, and a link is given no more while it holds this much that the kernel has not taken.
SLICE_BYTES = 4 << 20
CHECK_EVERY_S = 2.0  # whether the other end of each link can still be reached
LEAST_UNANSWERED_S = 4.0
_LATE_S = 0.25
# A handshake or a transfer may have to wait while the other task computes, or waits for a core or the store. A task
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
        on_lost: Callable[[int, str], None],
        on_room: Callable[[], None] = lambda: None,
        stall_s: float = math.inf,
    ) -> None:
        """`on_room` is called when `has_room` may have become true for some task.

        A machine that does not answer is given up well within the job's `stall_s`, so that the job is not blamed.
        """
        self.places: dict[int, Place] = {}
        self._context = context
        self._on_messages, self._on_connected, self._on_lost = on_messages, on_connected, on_lost
        self._name = target_name(context.order.term, context.order.task)
        self._server: Server | None = None
        self._links: dict[int, Link] = {}
        self._open: set[int] = set()
        self._lost: set[int] = set()
        self._outbox: dict[int, Outgoing] = {}
        self._dialled_s: dict[int, float] = {}  # how long each link that is not open yet has waited
        self._unanswered_s = min(max(stall_s / 2, LEAST_UNANSWERED_S), UNANSWERED_S)
        self._joiner = Joiner()
        self._loop = asyncio.get_running_loop()
        self._poller, self._polled = select.epoll(), dict[int, tuple[int, Link]]()  # task and link, by descriptor
        self._take: Callable[[int, PeerMessage], bool] | None = None  # set during a `pull`
        # Events that a `pull` has deferred to the event loop, in order.
        self._deferred: deque[Callable[[], None]] = deque()
        self._congested: set[int] = set()  # tasks whose link may hold bytes that the kernel has not taken
        self._unpulled = False  # a link has data that only the event loop can read
        self._on_room = on_room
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
        for task, link in {*self._links.items(), *self._polled.values()}:
            link.check_answered(within_s, had_to_connect=dialled_s.get(task, 0.0) >= within_s)

    @property
    def is_connecting(self) -> bool:
        """Whether a link that either end has dialled has yet to open."""
        return len(self._links) > len(self._open) or bool(self._server and self._server.has_callers)

    def received_bytes(self, but_from: int) -> int:
        """All that has come from the other tasks, parts of messages included."""
        return sum(link.received_bytes for task, link in self._polled.values() if task != but_from)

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
            self.post_encoded(task, encoded)

    def post_encoded(self, task: int, encoded: bytes) -> None:
        if task not in self._outbox:
            self._outbox[task] = Outgoing(SLICE_BYTES)
        self._outbox[task].add(encoded)

    def flush(self) -> None:
        """Whatever a link has no room for stays queued here: the event loop breaks a link that holds 2 GiB unsent."""
        self._unpulled = False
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
            if link and not link.has_room:
                self._congested.add(task)

    def _found_room(self) -> None:
        if self._outbox:
            self._loop.call_soon(self.flush)
        self._on_room()

    def send_now(self, task: int, encoded: bytes) -> None:
        """Sends at once if nothing is queued for the task, and otherwise queues. It needs no running event loop."""
        link = self._links[task] if task in self._open else None
        if link is None or task in self._outbox or len(encoded) > SLICE_BYTES or link.backlog >= SLICE_BYTES:
            self.post_encoded(task, encoded)
            return
        link.send(b"\x91" + encoded)  # 0x91 begins a msgpack array of one item
        if not link.has_room:
            self._congested.add(task)

    def pull(self, take: Callable[[int, PeerMessage], bool]) -> bool:
        """Reads the links directly, since a turn of the event loop is slow. Returns whether any had data.

        Each message is offered to `take`. Those that it refuses, and all other events, are deferred to the loop.
        """
        events, self._unpulled = self._poller.poll(0, _MOST_EVENTS), False
        if not events:
            return False
        self._take = take
        try:
            for descriptor, _ in events:
                if not (descriptor in self._polled and self._polled[descriptor][1].pull()):
                    self._unpulled = True
        finally:
            self._take = None
        return not self._unpulled

    @property
    def needs_loop(self) -> bool:
        """Whether something waits for `flush` and a turn of the event loop."""
        if self._congested:
            self._congested = {task for task in self._congested if task in self._open and not self.has_room(task)}
        return bool(self._outbox or self._deferred or self._congested or self._unpulled)

    def has_room(self, task: int) -> bool:
        """Whether a message for the task would leave at once."""
        link = self._link(task)
        return link is not None and link.has_room and task not in self._outbox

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
            self._watch(task, link)
            return
        if dialled := self._links.get(task):  # its handshake might have to wait until this task has computed
            dialled.give_way_to(link)
        self._links[task] = link
        self._opened(task)
        self._found_room()

    def _watch(self, task: int, link: Link) -> None:
        if link.descriptor in self._polled:
            self._unwatch(link.descriptor)
        self._polled[link.descriptor] = task, link
        self._poller.register(link.descriptor, select.EPOLLIN)

    def _unwatch(self, descriptor: int) -> None:
        del self._polled[descriptor]
        with contextlib.suppress(OSError):  # its socket is closed already
            self._poller.unregister(descriptor)

    def _opened(self, task: int) -> None:
        self._open.add(task)
        self._watch(task, self._links[task])
        self._on_connected(task)

    def _receive(self, task: int, frame: bytes) -> None:
        messages = _decode(frame)
        if Slice in map(type, messages):
            joined = (self._joiner.add(task, one) if type(one) is Slice else one for one in messages)
            messages = [message for message in joined if message is not None]
        if take := self._take:
            messages = [message for message in messages if not take(task, message)]
        if messages:
            self._in_order(partial(self._on_messages, task, messages))

    def _in_order(self, event: Callable[[], None]) -> None:
        """Handles the event after all earlier ones: now, or from the event loop if this is during a `pull`."""
        self._deferred.append(event)
        if self._take:
            self._loop.call_soon(self._catch_up)
        else:
            self._catch_up()

    def _catch_up(self) -> None:
        while self._deferred:
            self._deferred.popleft()()

    def _close(self, task: int, cause: str) -> None:
        if task not in self._lost:
            self._lost.add(task)
            self._open.discard(task)
            self._joiner.forget(task)
            with contextlib.suppress(KeyError):
                self._links.pop(task).close()
            for descriptor in [descriptor for descriptor, (other, _) in self._polled.items() if other == task]:
                self._unwatch(descriptor)
            self._in_order(partial(self._on_lost, task, name_file_limit(cause)))
