"""The calls with which one block sends to another. `api.Group` documents them.

When a message travels depends on where the ranks are, so the job must not be able to tell. An `Isend` therefore sends
a copy of its array, and the array of an `Irecv` changes only during its `Wait`.
"""

import struct
from collections.abc import Hashable, Iterable, Mapping
from functools import lru_cache, partial
from typing import Any

import msgspec
import numpy as np
from numpy.lib.array_utils import byte_bounds

from ebbtide.job import buffers, values
from ebbtide.job.api import ANY_SOURCE, PROC_NULL, Array, Group, JobError, Peer, Request
from ebbtide.job.buffers import Layout
from ebbtide.job.values import Buffer
from ebbtide.rank.hook import Hook
from ebbtide.rank.wire import ARRAY, EXCHANGED, MAX_TAG, VALUE, Wire

Address = tuple[int, int]  # a rank in the group, and a tag of the wire
SHORT_BYTES = 60 << 10  # a longer value is not copied again: its arrays live in the message

_COMPLETE = Request()
_CELLS = struct.Struct("3q")  # an array's first address, its end and its size, as the C packs them
_decode_layout = lru_cache(maxsize=256)(msgspec.msgpack.Decoder(Layout).decode)


@lru_cache(maxsize=256)
def _label_in_c_order(dtype: np.dtype[Any]) -> bytes:
    return msgspec.msgpack.encode(Layout(buffers.type_name(dtype)))


class _Send(Request):
    """An `Isend` whose message could not all leave at once."""

    __slots__ = ("_hook", "_peer", "_wire")

    def __init__(self, hook: Hook, wire: Wire, peer: int) -> None:
        self._hook, self._wire, self._peer = hook, wire, peer

    def Wait(self) -> None:
        self._hook.admit()
        self._wire.let_go([self._peer])


class _Receive(Request, msgspec.Struct, eq=False):
    """An `Irecv`. It takes its message in its `Wait`, or in that of a later receive with the same source and tag."""

    group: "PointToPoint"
    address: Address
    array: "Array | None"  # None once it is filled
    cells: Hashable
    message: tuple[bytes, Buffer] | None = None

    def Wait(self) -> None:
        group, array = self.group, self.array
        if array is None:
            return
        group._hook.admit()
        group._hook.filling.remove(self.cells)
        self.array = None
        if message := self.message:
            self.message = None
            group._place(*message, array, self.address[0])
        else:
            group._receive_array(array, self.address, self)


def _room_in(array: Array, label: bytes, size: int) -> memoryview | None:
    """The array's own memory, if a long message can go straight there."""
    sent, own = _decode_layout(label), buffers.layout_of(array)
    is_alike = array.flags.forc and (sent.dtype, sent.order, size) == (own.dtype, own.order, array.nbytes)
    return buffers.bytes_of(buffers.as_it_travels(array)) if is_alike else None


class PointToPoint(Group):
    """The point-to-point calls of a group. `Collectives` adds the rest."""

    def __init__(self, hook: Hook, wire: Wire) -> None:
        self._hook, self._wire = hook, wire
        self._untaken: dict[Address, list[_Receive]] = {}  # in the order of the calls, in which messages are matched
        self.index, self.count = wire.comm.rank, wire.comm.size

    def _rank(self, number: Any) -> int:
        if not isinstance(number, int | np.integer) or not 0 <= number < self.count:
            whose = "job's" if self._wire.is_world else "group's"
            raise JobError(f"{number!r} is not a block: this {whose} blocks are 0 to {self.count - 1}")
        return int(number)

    def _address(self, peer: Any, tag: Any, kind: int) -> Address | None:
        """None stands for no block."""
        if type(peer) is type(tag) is int and 0 <= peer < self.count and 0 <= tag <= MAX_TAG:
            return peer, kind + tag
        if peer is None or (isinstance(peer, int | np.integer) and peer == PROC_NULL):
            return None
        if type(peer) is int and peer == ANY_SOURCE:
            raise JobError("name the block: with any source, the answer would depend on the number of workers")
        if not (type(tag) is int or isinstance(tag, np.integer)) or not 0 <= tag <= MAX_TAG:
            raise JobError(f"a tag is an int from 0 to {MAX_TAG}, not {tag!r}")
        return self._rank(peer), kind + int(tag)

    def _send_values(self, outgoing: Iterable[tuple[int, Any]], tag: int, name: str = "message") -> None:
        for peer, value in outgoing:
            self._wire.post(b"", values.dumps(value, name), peer, tag)

    def _receive_value(self, peer: int, tag: int) -> Any:
        _, body = self._wire.take(peer, tag)
        return values.loads(bytes(body) if len(body) <= SHORT_BYTES else body)

    def exchange(self, outgoing: Mapping[int, Any], sources: Iterable[int] | None = None) -> dict[int, Any]:
        self._hook.admit()
        partners = list(map(self._rank, outgoing))
        self._send_values(zip(partners, outgoing.values(), strict=True), EXCHANGED)
        wanted = outgoing if sources is None else dict.fromkeys(map(self._rank, sources))
        received = {source: self._receive_value(source, EXCHANGED) for source in wanted}
        self._wire.let_go(partners)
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
        self._hook.admit()
        if recvbuf is not None:
            raise JobError("this call takes no buffer: pass the block as source=, or use Recv to fill an array")
        origin, destination = self._address(source, recvtag, VALUE), self._address(dest, sendtag, VALUE)
        if destination:
            self._send_values([(destination[0], sendobj)], destination[1])
        received = self._receive_value(*origin) if origin else None
        self._wire.let_go(destination[:1] if destination else ())
        return received

    def _send_array(self, array: Array, address: Address, copy: bool) -> bool:
        """Returns whether a part has yet to leave."""
        peer, tag = address
        if type(array) is not np.ndarray or array.dtype.hasobject:
            array = buffers.checked(array)
        if array.ndim < 2 or array.flags.c_contiguous:
            label = _label_in_c_order(array.dtype)
        else:
            label, array = msgspec.msgpack.encode(buffers.layout_of(array)), buffers.as_it_travels(array)
        return self._wire.post(label, np.ascontiguousarray(array), peer, tag, copy)

    def _receive_array(self, array: Array, address: Address, request: _Receive | None = None) -> None:
        peer, tag = address
        queue = self._untaken.pop(address, None)
        while queue and (earlier := queue.pop(0)) is not request:
            earlier.message = self._wire.take(peer, tag)
        if queue:
            self._untaken[address] = queue
        if not self._wire.calls.take_plain(peer, tag, array):
            label, body = self._wire.take(peer, tag, partial(_room_in, array))
            if isinstance(body, bytes) or not np.may_share_memory(body, array):
                self._place(label, body, array, peer)

    def _place(self, label: bytes, body: Buffer, array: Array, peer: int) -> None:
        size = len(body)
        sent, source = _decode_layout(label), self._wire.members[peer]
        try:
            as_in_memory = buffers.in_memory_order(sent, array) or array.flags.c_contiguous
        except JobError as error:
            raise JobError(f"in the message from block {source}, {error}") from None
        if size > array.nbytes or (size < array.nbytes and not as_in_memory):
            raise JobError(f"the message from block {source} has {size} bytes, but the array has {array.nbytes}")
        if as_in_memory:
            buffers.bytes_of(buffers.as_it_travels(array))[:size] = body
        else:
            buffers.place(sent, np.frombuffer(body, array.dtype), array)

    def _free_cells(self, array: Array) -> Hashable:
        """The array's key in `Hook.filling`. Arrays may overlap in part, as two edges do at a corner."""
        cells = _CELLS.pack(*byte_bounds(array), array.nbytes) if array.nbytes else object()
        if cells in self._hook.filling:
            raise JobError("two receives fill the same array at once: Wait for the first before you start the second")
        return cells

    def Isend(self, buf: Array, dest: Peer, tag: int = 0) -> Request:
        if (is_left_over := self._wire.calls.post_plain(dest, tag, buf)) is None:
            self._hook.admit()
            if destination := self._address(dest, tag, ARRAY):
                is_left_over = self._send_array(buf, destination, True)
        if not is_left_over:
            return _COMPLETE
        self._wire.note_unsent(peer := self._rank(dest))
        return _Send(self._hook, self._wire, peer)

    def Irecv(self, buf: Array, source: Peer = ANY_SOURCE, tag: int = 0) -> Request:
        origin: Any = source, tag
        cells: Hashable = self._wire.calls.plain_cells(source, tag, buf)
        if not cells or cells in self._hook.filling:
            self._hook.admit()
            if not (origin := self._address(source, tag, ARRAY)):
                return _COMPLETE
            cells = self._free_cells(buf := buffers.writable(buf))
        self._hook.filling.add(cells)
        self._untaken.setdefault(origin, []).append(receive := _Receive(self, origin, buf, cells))
        return receive

    def Send(self, buf: Array, dest: Peer, tag: int = 0) -> None:
        self.Sendrecv(buf, dest, tag, None, None)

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
        self._hook.admit()
        origin, destination = self._address(source, recvtag, ARRAY), self._address(dest, sendtag, ARRAY)
        target = buffers.writable(recvbuf) if origin else None
        if destination:
            is_overwritten = target is not None and np.may_share_memory(sendbuf, target)
            self._send_array(sendbuf, destination, is_overwritten)
        if origin and target is not None:
            if self._hook.filling:
                self._free_cells(target)
            self._receive_array(target, origin)
        self._wire.let_go(destination[:1] if destination else ())
