"""The links from one seat to the other seats of its term."""

import contextlib
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial

import msgspec

from ebbtide.net.handshake import only
from ebbtide.net.link import Link, dial, serve
from ebbtide.protocol.peer import PeerMessage, Place, Slice
from ebbtide.runtime.seat import Seat
from ebbtide.runtime.slices import Joiner, sliced

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[PeerMessage]).decode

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
        self.on_room: Callable[[], None] | None = None  # called when `has_room` may have become true for some seat

    async def listen(self) -> None:
        identity = self._seat.ticket.identity
        await serve(self._seat.listener, identity, target=self._name, secret_for=only(identity), on_link=self._accept)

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
        if not self._outbox:
            return
        outbox, self._outbox = self._outbox, defaultdict(list)
        for seat, messages in outbox.items():
            if not (link := self._link(seat)):
                continue
            if len(messages) > 1 and sum(map(len, messages)) < SLICE_BYTES:
                link.send(_encode([*map(msgspec.Raw, messages)]))
            else:
                for message in messages:
                    link.send(b"\x91" + message)

    def send_now(self, seat: int, message: PeerMessage) -> None:
        """Sends ahead of what is queued, if there is a link. It needs no running event loop."""
        if link := self._links.get(seat):
            link.send(_encode([message]))

    def has_room(self, seat: int) -> bool:
        """Whether a message for the seat would leave at once."""
        link = self._link(seat)
        return link is not None and link.has_room

    def _link(self, seat: int) -> Link | None:
        link = self._links.get(seat)
        if link is None and seat not in self._lost:
            place, identity = self.places[seat], self._seat.ticket.identity
            link = self._links[seat] = dial(
                place.address,
                identity,
                server=identity.name,
                target=target_name(self._seat.order.term, seat),
                label=self._name,
                on_frame=partial(self._receive, seat),
                on_close=partial(self._close, seat),
                on_open=partial(self._opened, seat),
                machine_local=place.machine == self._seat.machine,
            )
            link.on_room = self.on_room
        return link

    def _accept(self, link: Link) -> None:
        term, _, number = link.label.partition("/")
        if term != str(self._seat.order.term) or (seat := int(number)) in self._lost:
            link.close()
            return
        link.on_frame, link.on_close = partial(self._receive, seat), partial(self._close, seat)
        link.on_room = self.on_room
        if self._links.setdefault(seat, link) is link:
            self._opened(seat)

    def _opened(self, seat: int) -> None:
        self._open.add(seat)
        self._on_connected(seat)

    def _receive(self, seat: int, frame: bytes) -> None:
        messages = _decode(frame)
        if type(piece := messages[0]) is not Slice:
            self._on_messages(seat, messages)
        elif whole := self._joiner.add(seat, piece):
            self._on_messages(seat, [whole])

    def _close(self, seat: int, cause: str) -> None:
        if seat not in self._lost:
            self._lost.add(seat)
            self._open.discard(seat)
            self._joiner.forget(seat)
            with contextlib.suppress(KeyError):
                self._links.pop(seat).close()
            self._on_lost(seat, cause)
