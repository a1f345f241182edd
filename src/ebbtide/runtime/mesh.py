"""The links from one seat to the other seats of its term."""

import asyncio
import contextlib
import select
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from functools import partial

import msgspec

from ebbtide.net.handshake import only
from ebbtide.net.link import DialledLink, Link, Server
from ebbtide.protocol.peer import PeerMessage, Place, Slice
from ebbtide.runtime.seat import Seat
from ebbtide.runtime.slices import Joiner, sliced

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[PeerMessage]).decode

_MOST_EVENTS = 64
SLICE_BYTES = 64 << 20  # a longer message is cut up, since a link limits its frames


def target_name(term: int, seat: int) -> str:
    """A dialler's proof is bound to this, so a link never reaches another term, or a seat that has reused a port."""
    return f"{term}/{seat}"


class Mesh:
    """Either end may dial. Each end sends on the first link that it had, so order holds even if both do.

    A seat whose link has broken is never dialled again: what was in flight is unknown.
    """

    def __init__(
        self,
        seat: Seat,
        on_messages: Callable[[int, list[PeerMessage]], None],
        on_connected: Callable[[int], None],
        on_lost: Callable[[int, str], None],
    ) -> None:
        self.places: dict[int, Place] = {}
        self._seat = seat
        self._on_messages, self._on_connected, self._on_lost = on_messages, on_connected, on_lost
        self._name = target_name(seat.order.term, seat.order.seat)
        self._links: dict[int, Link] = {}
        self._open: set[int] = set()
        self._lost: set[int] = set()
        self._outbox: defaultdict[int, list[bytes]] = defaultdict(list)
        self._joiner = Joiner()
        self._loop = asyncio.get_running_loop()
        self._poller, self._polled = select.epoll(), dict[int, tuple[int, Link]]()  # seat and link, by descriptor
        self._take: Callable[[int, PeerMessage], bool] | None = None  # set during a `pull`
        self._put_off: deque[Callable[[], None]] = deque()  # what a `pull` found for the event loop, in order
        self._congested: set[int] = set()  # seats whose link may hold bytes that the kernel has not taken
        self._unpulled = False
        self.on_room: Callable[[], None] | None = None  # called when `has_room` may have become true for some seat

    async def listen(self) -> None:
        identity = self._seat.ticket.identity
        Server(
            self._seat.listener,
            identity,
            target=self._name,
            secret_for=only(identity),
            on_link=self._accept,
            large_records=True,
        )

    def connect(self, seats: Iterable[int]) -> list[int]:
        """Returns those that are connected already."""
        for seat in seats:
            self._link(seat)
        return [seat for seat in seats if seat in self._open]

    def post(self, seats: Iterable[int], message: PeerMessage) -> None:
        """Queues the message until `flush`, so that all for one seat take one system call."""
        encoded = _encode(message)
        for seat in seats:
            self.post_encoded(seat, encoded)

    def post_encoded(self, seat: int, encoded: bytes) -> None:
        self._outbox[seat] += sliced(encoded, SLICE_BYTES)

    def flush(self) -> None:
        self._unpulled = False
        if not self._outbox:
            return
        outbox, self._outbox = self._outbox, defaultdict(list)
        for seat, messages in outbox.items():
            if not (link := self._link(seat)):
                continue
            if len(messages) > 1 and sum(map(len, messages)) < SLICE_BYTES:
                link.send(_encode([*map(msgspec.Raw, messages)]))
            else:
                self._send_singly(seat, link, messages)
            if not link.has_room:
                self._congested.add(seat)

    def _send_singly(self, seat: int, link: Link, messages: list[bytes]) -> None:
        for at, message in enumerate(messages):
            # A full slice waits for the one before it, because the event loop breaks a link that holds 2 GiB unsent.
            if len(message) > SLICE_BYTES and not link.has_room:
                self._outbox[seat] = messages[at:]
                return
            link.send(b"\x91" + message)

    def _found_room(self) -> None:
        if self._outbox:
            self._loop.call_soon(self.flush)
        if self.on_room:
            self.on_room()

    def send_now(self, seat: int, encoded: bytes) -> None:
        """Sends at once if nothing is queued for the seat, and else posts. It needs no running event loop."""
        if seat not in self._open or seat in self._outbox or len(encoded) > SLICE_BYTES:
            self.post_encoded(seat, encoded)
            return
        link = self._links[seat]
        link.send(b"\x91" + encoded)
        if not link.has_room:
            self._congested.add(seat)

    def pull(self, take: Callable[[int, PeerMessage], bool]) -> bool:
        """Reads the links with no turn of the event loop, which need not be running. Returns whether any had news.

        Each message is offered to `take`. Those that it refuses, and all other events, wait for the loop.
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
            self._congested = {seat for seat in self._congested if seat in self._open and not self.has_room(seat)}
        return bool(self._outbox or self._put_off or self._congested or self._unpulled)

    def has_room(self, seat: int) -> bool:
        """Whether a message for the seat would leave at once."""
        link = self._link(seat)
        return link is not None and link.has_room and seat not in self._outbox

    def _link(self, seat: int) -> Link | None:
        link = self._links.get(seat)
        if link is None and seat not in self._lost:
            place, identity = self.places[seat], self._seat.ticket.identity
            link = self._links[seat] = DialledLink(
                place.address,
                identity,
                server=identity.name,
                target=target_name(self._seat.order.term, seat),
                label=self._name,
                on_frame=partial(self._receive, seat),
                on_close=partial(self._close, seat),
                on_open=partial(self._opened, seat),
                machine_local=place.machine == self._seat.machine,
                large_records=True,
            )
            link.on_room = self._found_room
        return link

    def _accept(self, link: Link) -> None:
        term, _, number = link.label.partition("/")
        if term != str(self._seat.order.term) or (seat := int(number)) in self._lost:
            link.close()
            return
        link.on_frame, link.on_close = partial(self._receive, seat), partial(self._close, seat)
        link.on_room = self._found_room
        if self._links.setdefault(seat, link) is link:
            self._opened(seat)
        else:
            self._watch(seat, link)

    def _watch(self, seat: int, link: Link) -> None:
        if link.descriptor in self._polled:
            self._unwatch(link.descriptor)
        self._polled[link.descriptor] = seat, link
        self._poller.register(link.descriptor, select.EPOLLIN)

    def _unwatch(self, descriptor: int) -> None:
        del self._polled[descriptor]
        with contextlib.suppress(OSError):  # its socket is closed already
            self._poller.unregister(descriptor)

    def _opened(self, seat: int) -> None:
        self._open.add(seat)
        self._watch(seat, self._links[seat])
        self._on_connected(seat)

    def _receive(self, seat: int, frame: bytes) -> None:
        messages = _decode(frame)
        if type(piece := messages[0]) is Slice:
            messages = [whole] if (whole := self._joiner.add(seat, piece)) else []
        if take := self._take:
            messages = [message for message in messages if not take(seat, message)]
        if messages:
            self._in_order(partial(self._on_messages, seat, messages))

    def _in_order(self, event: Callable[[], None]) -> None:
        """Handles the event after all earlier ones: now, or from the event loop if this is during a `pull`."""
        self._put_off.append(event)
        if self._take:
            self._loop.call_soon(self._catch_up)
        else:
            self._catch_up()

    def _catch_up(self) -> None:
        while self._put_off:
            self._put_off.popleft()()

    def _close(self, seat: int, cause: str) -> None:
        if seat not in self._lost:
            self._lost.add(seat)
            self._open.discard(seat)
            self._joiner.forget(seat)
            with contextlib.suppress(KeyError):
                self._links.pop(seat).close()
            for descriptor in [descriptor for descriptor, (other, _) in self._polled.items() if other == seat]:
                self._unwatch(descriptor)
            self._in_order(partial(self._on_lost, seat, cause))
