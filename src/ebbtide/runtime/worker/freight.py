"""Carries a worker's large parcels, on connections of their own."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from functools import partial

import msgspec

from ebbtide.net.bulk import Allocate, BulkListener, BulkSender
from ebbtide.net.sockets import join_address, split_address
from ebbtide.protocol.peer import BulkPort, Move, Parcel, PeerMessage, Stock, WarmUp
from ebbtide.runtime.actions import Ship
from ebbtide.runtime.mesh import Mesh, target_name
from ebbtide.runtime.seat import Seat

_decode_head = msgspec.msgpack.Decoder(tuple[int, Stock | Move | WarmUp]).decode


class Freight:
    """Listens only once a peer asks where to send, since most jobs never move anything large."""

    def __init__(
        self,
        seat: Seat,
        mesh: Mesh,
        allocate: Allocate,
        on_messages: Callable[[int, list[PeerMessage]], None],
        on_lost: Callable[[int, str], None],
    ) -> None:
        self._seat, self._mesh, self._on_messages, self._on_lost = seat, mesh, on_messages, on_lost
        self._allocate = allocate
        self._loop = asyncio.get_running_loop()
        self._listener: BulkListener | None = None
        self._senders: dict[int, BulkSender] = {}
        self._waiting: defaultdict[int, list[Ship]] = defaultdict(list)

    def ship(self, parcel: Ship) -> None:
        if sender := self._senders.get(parcel.seat):
            sender.send(msgspec.msgpack.encode((self._seat.order.seat, parcel.head)), parcel.parts)
            return
        if parcel.seat not in self._waiting:
            self._mesh.post([parcel.seat], BulkPort(0))
        self._waiting[parcel.seat].append(parcel)

    def on_port(self, peer: int, port: int) -> None:
        order, identity = self._seat.order, self._seat.ticket.identity
        if not port:
            if self._listener is None:
                host = self._seat.listener.getsockname()[0]
                name = target_name(order.term, order.seat)
                self._listener = BulkListener(host, identity, name, self._arrived, self._allocate)
            self._mesh.post([peer], BulkPort(self._listener.port))
            return
        place = self._mesh.places[peer]
        self._senders[peer] = BulkSender(
            join_address(split_address(place.address)[0], port),
            identity,
            target_name(order.term, peer),
            partial(self._broke, peer),
            machine_local=place.machine == self._seat.machine,
        )
        for parcel in self._waiting.pop(peer):
            self.ship(parcel)

    def forget(self, peer: int) -> None:
        if sender := self._senders.pop(peer, None):
            sender.close()

    def _arrived(self, header: bytes, body: memoryview) -> None:
        sender, head = _decode_head(header)
        parcel: list[PeerMessage] = [Parcel(head, body)]
        self._loop.call_soon_threadsafe(self._on_messages, sender, parcel)

    def _broke(self, peer: int, cause: str) -> None:
        self._loop.call_soon_threadsafe(self._on_lost, peer, f"sending a block failed: {cause}")
