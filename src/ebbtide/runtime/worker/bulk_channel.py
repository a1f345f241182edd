"""Sends large payloads, such as a block's state, on connections of their own that threads serve."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from functools import partial

import msgspec

from ebbtide.base.trouble import Trouble
from ebbtide.protocol.peer import BulkPort, Payload, PayloadHead, PeerMessage
from ebbtide.runtime.actions import SendPayload
from ebbtide.runtime.context import TaskContext
from ebbtide.runtime.mesh import PATIENCE_S, Mesh, target_name
from ebbtide.transport.bulk import BulkListener, BulkSender
from ebbtide.transport.sockets import join_address, split_address

_decode_head = msgspec.msgpack.Decoder(tuple[int, PayloadHead]).decode


class BulkChannel:
    """One worker's bulk connections. It listens only once a peer asks, since most jobs move nothing large."""

    def __init__(
        self,
        context: TaskContext,
        mesh: Mesh,
        on_messages: Callable[[int, list[PeerMessage]], None],
        on_lost: Callable[[int, Trouble], None],
    ) -> None:
        self._context, self._mesh, self._on_messages, self._on_lost = context, mesh, on_messages, on_lost
        self._loop = asyncio.get_running_loop()
        self._listener: BulkListener | None = None
        self._senders: dict[int, BulkSender] = {}
        self._waiting: defaultdict[int, list[SendPayload]] = defaultdict(list)

    def send(self, payload: SendPayload) -> None:
        if sender := self._senders.get(payload.task):
            sender.send(self._header(payload.head), payload.parts)
            return
        if payload.task not in self._waiting:
            self._mesh.post([payload.task], BulkPort(0))
        self._waiting[payload.task].append(payload)

    def on_port(self, peer: int, port: int) -> None:
        """Handles a `BulkPort`. Port 0 asks for this worker's port, and any other is the peer's answer."""
        order, identity = self._context.order, self._context.launch.identity
        if not port:
            if self._listener is None:
                host = self._context.listener.getsockname()[0]
                name = target_name(order.term, order.task)
                network = self._context.network
                self._listener = BulkListener(host, identity, network, name, self._arrived, stall_s=PATIENCE_S)
            self._mesh.post([peer], BulkPort(self._listener.port))
            return
        place = self._mesh.places[peer]
        self._senders[peer] = BulkSender(
            join_address(split_address(place.address)[0], port),
            identity,
            self._context.network,
            target_name(order.term, peer),
            partial(self._broke, peer),
            machine_local=place.machine == self._context.machine,
            stall_s=PATIENCE_S,
        )
        for payload in self._waiting.pop(peer, ()):
            self.send(payload)

    def forget(self, peer: int) -> None:
        self._waiting.pop(peer, None)
        if sender := self._senders.pop(peer, None):
            sender.close()

    def _header(self, head: object) -> bytes:
        return msgspec.msgpack.encode((self._context.order.task, head))

    def _arrived(self, header: bytes, body: memoryview) -> None:
        sender, head = _decode_head(header)
        payload: list[PeerMessage] = [Payload(head, body)]
        self._loop.call_soon_threadsafe(self._on_messages, sender, payload)

    def _broke(self, peer: int, cause: str) -> None:
        self._loop.call_soon_threadsafe(self._on_lost, peer, Trouble(f"sending a block failed: {cause}"))
