"""The calls with which one block sends to another. `api.Group` documents them."""

from collections.abc import Iterable, Mapping, Sequence
from heapq import heappush
from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np

from ebbtide.job.api import ANY_SOURCE, PROC_NULL, Array, Group, JobError, Peer, Request
from ebbtide.job.buffers import as_it_travels, bytes_of, checked, layout_of, writable
from ebbtide.job.engine.mailbox import (
    BYTES,
    ELEMENT_KEYS,
    EXCHANGED,
    LAYOUT,
    MAX_TAG,
    PLAIN_KEYS,
    SENT,
    TAG_SHIFT,
    VALUE,
    Pending,
    receive_into,
)
from ebbtide.job.engine.nonblocking import DeferredIrecv, copy_to_send
from ebbtide.job.values import stays_put

if TYPE_CHECKING:
    from ebbtide.job.engine.fiber import Fiber

_SMALL_BYTES = 8 << 10  # for a smaller array, making a memoryview takes longer than copying it


class PointToPoint(Group):
    """The point-to-point calls of a group. `CollectiveCalls` adds the rest."""

    __slots__ = ()

    if TYPE_CHECKING:  # the slots are in the concrete classes, because `Block` has slots too

        def __setattr__(self, name: str, value: Any) -> None: ...

    _fiber: "Fiber"
    _members: Sequence[int]  # the job's blocks that make up the group, in its order
    _channel: int  # the group's part of a message's key

    def _rank(self, number: Any) -> int:
        if not isinstance(number, int | np.integer) or not 0 <= number < self.count:
            whose = "group's" if self._channel else "job's"
            raise JobError(f"{number!r} is not a block: this {whose} blocks are 0 to {self.count - 1}")
        return int(number)

    def _block(self, peer: Any) -> int | None:
        """The job's block that has this number in the group, or None for no block."""
        if type(peer) is int and 0 <= peer < self.count:
            return self._members[peer]
        if peer is None or (isinstance(peer, int | np.integer) and peer == PROC_NULL):
            return None
        if type(peer) is int and peer == ANY_SOURCE:
            raise JobError("name the block: with any source, the answer would depend on the number of workers")
        return self._members[self._rank(peer)]

    def _key(self, kind: int, tag: Any) -> int:
        """A message's key, but for its source."""
        if not (type(tag) is int or isinstance(tag, np.integer)) or not 0 <= tag <= MAX_TAG:
            raise JobError(f"a tag is an int from 0 to {MAX_TAG}, not {tag!r}")
        return self._channel | int(tag) << TAG_SHIFT | kind

    def exchange(self, outgoing: Mapping[int, Any], sources: Iterable[int] | None = None) -> dict[int, Any]:
        fiber = self._fiber
        fiber.enter()
        members, count, channel = self._members, self.count, self._channel | EXCHANGED
        key, mutual = channel | fiber.index, sources is None
        requests: list[Pending] = []
        for partner, value in outgoing.items():
            if type(partner) is not int or not 0 <= partner < count:
                partner = self._rank(partner)
            # Zero-copy only if the partner sends back, and so is about to receive. Another might delay this block.
            if send := fiber.send_value(members[partner], key, value, mutual):
                requests.append(send)
        wanted = outgoing
        if sources is not None:
            wanted, fiber.shared.urgent = dict.fromkeys(map(self._rank, sources)), True
        receives = [fiber.receive(channel | members[source]) for source in wanted]
        fiber.wait(requests + receives if requests else receives, always=True)
        received = dict(zip(wanted, [receive.take() for receive in receives], strict=True))
        fiber.leave()
        return received

    def send(self, obj: Any, dest: Peer, tag: int = 0) -> None:
        self.sendrecv(obj, dest, tag, source=None)

    def recv(self, buf: None = None, source: Peer = ANY_SOURCE, tag: int = 0) -> Any:
        return self.sendrecv(None, None, 0, buf, source, tag)

    def sendrecv(
        self,
        sendobj: Any,
        dest: Peer,
        sendtag: int = 0,
        recvbuf: None = None,
        source: Peer = ANY_SOURCE,
        recvtag: int = 0,
    ) -> Any:
        fiber = self._fiber
        fiber.enter()
        if recvbuf is not None:
            raise JobError("this call takes no buffer: pass the block as source=, or use Recv to fill an array")
        origin = self._block(source)
        if (destination := self._block(dest)) is not None:
            fiber.send_value(destination, self._key(VALUE, sendtag) | fiber.index, sendobj, False)
            fiber.shared.urgent = True
        receives = [] if origin is None else [fiber.receive(self._key(VALUE, recvtag) | origin)]
        fiber.wait(receives)
        fiber.leave()
        return receives[0].take() if receives else None

    def _start_send(self, buf: Array, dest: Peer, tag: int, copy: bool = False) -> Request:
        fiber = self._fiber
        if type(dest) is int and type(tag) is int and 0 <= dest < self.count and 0 <= tag <= MAX_TAG:
            destination, key = self._members[dest], self._channel | tag << TAG_SHIFT | BYTES
        elif (block := self._block(dest)) is None:
            return SENT
        else:
            destination, key = block, self._key(BYTES, tag)
        if type(buf) is np.ndarray and (element := PLAIN_KEYS.get(buf.dtype)) and (buf.ndim < 2 or buf.flags.carray):
            key |= element | fiber.index
            if buf.nbytes < _SMALL_BYTES:
                fiber.send_bytes(destination, key, buf.tobytes())
                return SENT
        else:
            buf = checked(buf)
            key |= ELEMENT_KEYS.get(buf.dtype.num, 0) | fiber.index
        if buf.dtype not in PLAIN_KEYS or (buf.ndim > 1 and not buf.flags.c_contiguous):
            fiber.send_bytes(destination, key | LAYOUT, memoryview(msgspec.msgpack.encode(layout_of(buf))))
            buf = as_it_travels(buf)
        data = bytes_of(buf)
        if data and (copy or not stays_put(data)) and buf.flags.c_contiguous:  # or `bytes_of` has made a copy
            data = copy_to_send(data)
        send = fiber.send_bytes(destination, key, data)
        if send is None:
            return SENT
        fiber.claim(buf)
        return send

    def _receive_key(self, source: Peer, tag: int) -> int | None:
        """The key of an array's message, but for its type. None if there is no such block."""
        if type(source) is int and type(tag) is int and 0 <= source < self.count and 0 <= tag <= MAX_TAG:
            return self._channel | tag << TAG_SHIFT | BYTES | self._members[source]
        return None if (origin := self._block(source)) is None else self._key(BYTES, tag) | origin

    def Isend(self, buf: Array, dest: Peer, tag: int = 0) -> Request:
        fiber = self._fiber
        fiber.enter()
        request, shared = self._start_send(buf, dest, tag, copy=True), fiber.shared
        if shared.outbox and not shared.ready:
            # The message must travel while this block computes, since the worker has no other block to run meanwhile.
            heappush(shared.ready, (fiber.calls, fiber.slot))
            fiber.suspend()
        fiber.leave()
        return request

    def Irecv(self, buf: Array, source: Peer = ANY_SOURCE, tag: int = 0) -> Request:
        fiber = self._fiber
        fiber.enter()
        request = SENT
        if (key := self._receive_key(source, tag)) is not None:
            fiber.requests.add(request := DeferredIrecv(fiber, key, writable(buf)))
        fiber.leave()
        return request

    def Send(self, buf: Array, dest: Peer, tag: int = 0) -> None:
        self._fiber.shared.urgent = True
        self.Sendrecv(buf, dest, tag, source=None)

    def Recv(self, buf: Array, source: Peer = ANY_SOURCE, tag: int = 0) -> None:
        self.Sendrecv(buf, None, 0, buf, source, tag)

    def Sendrecv(
        self,
        sendbuf: Array,
        dest: Peer,
        sendtag: int = 0,
        recvbuf: "Array | None" = None,
        source: Peer = ANY_SOURCE,
        recvtag: int = 0,
    ) -> None:
        fiber = self._fiber
        if (key := self._receive_key(source, recvtag)) is not None:
            recvbuf = writable(recvbuf)
            if fiber.requests.by_address:
                fiber.requests.make_way(key, recvbuf)
        fiber.enter()
        receive: Request
        if key is None or recvbuf is None:
            receive, send = SENT, self._start_send(sendbuf, dest, sendtag)
        elif dest is not None and np.may_share_memory(sendbuf, recvbuf):
            send = self._start_send(sendbuf, dest, sendtag, copy=True)  # first, since a receive may fill it at once
            receive = receive_into(fiber, key, recvbuf)
        else:
            receive, send = receive_into(fiber, key, recvbuf), self._start_send(sendbuf, dest, sendtag)
        fiber.wait([request for request in (receive, send) if isinstance(request, Pending)])
        fiber.leave()
        receive.Wait()
