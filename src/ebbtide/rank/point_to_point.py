"""The calls with which one block sends to another. `api.Group` documents them.

When a message travels depends on where the ranks are, so the job must not be able to tell. An `Isend` therefore sends
a copy of its array, and the array of an `Irecv` changes only during its `Wait`.
"""

from collections.abc import Hashable, Iterable, Mapping
from functools import lru_cache, partial
from typing import Any

import msgspec
import numpy as np
from numpy.lib.array_utils import byte_bounds

from ebbtide.job import buffers, values
from ebbtide.job.api import ANY_SOURCE, PROC_NULL, Array, Group, JobError, Peer, Request
from ebbtide.job.buffers import Layout
from ebbtide.rank.hook import Hook
from ebbtide.rank.wire import ARRAY, EXCHANGED, MAX_TAG, SHORT_BYTES, VALUE, Sends, Wire

Address = tuple[int, int]  # a rank in the group, and an MPI tag

_COMPLETE = Request()
_decode_layout = lru_cache(maxsize=256)(msgspec.msgpack.Decoder(Layout).decode)


@lru_cache(maxsize=256)
def _label_in_c_order(dtype: np.dtype[Any]) -> bytes:
    return msgspec.msgpack.encode(Layout(buffers.type_name(dtype)))


class _Send(Request):
    """An `Isend` of a long array, which moves only while its sender is in some call."""

    __slots__ = ("_hook", "_sends", "_wire")

    def __init__(self, hook: Hook, wire: Wire, sends: Sends) -> None:
        self._hook, self._wire, self._sends = hook, wire, sends

    def Wait(self) -> None:
        self._hook.admit()
        self._wire.complete(self._sends)


class _Receive(Request):
    """An `Irecv`. It takes its message in its `Wait`, or in that of a later receive with the same source and tag."""

    __slots__ = ("_address", "_array", "_cells", "_group", "message")

    def __init__(self, group: "PointToPoint", address: Address, array: Array, cells: Hashable) -> None:
        self._group, self._address, self._cells = group, address, cells
        self._array: Array | None = array  # None once it is filled
        self.message: tuple[bytes, memoryview] | None = None

    def Wait(self) -> None:
        group, array = self._group, self._array
        if array is None:
            return
        group._hook.admit()
        group._hook.filling.remove(self._cells)
        message, self._array, self.message = self.message, None, None
        if message:
            group._place(*message, array, self._address[0])
        else:
            group._receive_array(array, self._address, self)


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

    def _send_values(self, outgoing: Iterable[tuple[int, Any]], tag: int, name: str = "message") -> Sends:
        sends: Sends = []
        for peer, value in outgoing:
            sends += self._wire.post(b"", values.dumps(value, name), peer, tag) or ()
        return sends

    def _receive_value(self, peer: int, tag: int) -> Any:
        _, body = self._wire.take(peer, tag)
        return values.loads(bytes(body) if len(body) <= SHORT_BYTES else body)

    def exchange(self, outgoing: Mapping[int, Any], sources: Iterable[int] | None = None) -> dict[int, Any]:
        self._hook.admit()
        partners = list(map(self._rank, outgoing))
        sends = self._send_values(zip(partners, outgoing.values(), strict=True), EXCHANGED)
        wanted = outgoing if sources is None else dict.fromkeys(map(self._rank, sources))
        received = {source: self._receive_value(source, EXCHANGED) for source in wanted}
        self._wire.complete(sends)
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
        sends = self._send_values([(destination[0], sendobj)], destination[1]) if destination else None
        received = self._receive_value(*origin) if origin else None
        self._wire.complete(sends)
        return received

    def _send_array(self, array: Array, address: Address, copy: bool) -> Sends | None:
        peer, tag = address
        if type(array) is not np.ndarray or array.dtype.hasobject:
            array = buffers.checked(array)
        if array.ndim < 2 or array.flags.c_contiguous:
            label = _label_in_c_order(array.dtype)
        else:
            label, array = msgspec.msgpack.encode(buffers.layout_of(array)), buffers.as_it_travels(array)
        body = array.tobytes() if copy or array.nbytes <= SHORT_BYTES else buffers.bytes_of(array)
        return self._wire.post(label, body, peer, tag)

    def _receive_array(self, array: Array, address: Address, request: _Receive | None = None) -> None:
        peer, tag = address
        queue = self._untaken.pop(address, None)
        while queue and (earlier := queue.pop(0)) is not request:
            label, body = self._wire.take(peer, tag)
            earlier.message = label, memoryview(bytes(body)) if len(body) <= SHORT_BYTES else body
        if queue:
            self._untaken[address] = queue
        if array.nbytes > SHORT_BYTES:
            label, body = self._wire.take(peer, tag, partial(_room_in, array))
            if np.may_share_memory(body, array):
                return
        else:
            label, body = self._wire.take(peer, tag)
        self._place(label, body, array, peer)

    def _place(self, label: bytes, body: memoryview, array: Array, peer: int) -> None:
        size = len(body)
        if size == array.nbytes and array.flags.c_contiguous and label == _label_in_c_order(array.dtype):
            buffers.bytes_of(array)[:] = body
            return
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
        if not (size := array.nbytes):
            return object()
        if array.flags.forc:  # `byte_bounds` takes ten times as long
            start = self._wire.address_of(array)
            cells = start, start + size, size
        else:
            cells = *byte_bounds(array), size
        if cells in self._hook.filling:
            raise JobError("two receives fill the same array at once: Wait for the first before you start the second")
        return cells

    def Isend(self, buf: Array, dest: Peer, tag: int = 0) -> Request:
        self._hook.admit()
        destination = self._address(dest, tag, ARRAY)
        if destination and (sends := self._send_array(buf, destination, True)):
            self._hook.sends += sends
            return _Send(self._hook, self._wire, sends)
        return _COMPLETE

    def Irecv(self, buf: Array, source: Peer = ANY_SOURCE, tag: int = 0) -> Request:
        self._hook.admit()
        if not (origin := self._address(source, tag, ARRAY)):
            return _COMPLETE
        array = buffers.writable(buf)
        self._hook.filling.add(cells := self._free_cells(array))
        self._untaken.setdefault(origin, []).append(receive := _Receive(self, origin, array, cells))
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
        sends = None
        if destination:
            is_overwritten = target is not None and np.may_share_memory(sendbuf, target)
            sends = self._send_array(sendbuf, destination, is_overwritten)
        if origin and target is not None:
            if self._hook.filling:
                self._free_cells(target)
            self._receive_array(target, origin)
        self._wire.complete(sends)
