"""Matches the messages that reach a block with the receives that it has started.

A message's key packs the source block, the kind of call, the type of its elements, the tag and the group into one
integer. As in MPI, messages are matched in the order in which they were sent, by all of that but the type.

The key says all about an array of plain numbers in C order. Any other array follows a message that holds its `Layout`.
"""

from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
from msgspec import Struct

from ebbtide.job.api import Array, JobError, Request
from ebbtide.job.buffers import Layout, as_it_travels, bytes_of, in_memory_order, place, to_fill
from ebbtide.job.engine.rendezvous import OnRead, RendezvousMessage, Spans, SpanWriter
from ebbtide.job.values import loads, stays_put

if TYPE_CHECKING:
    from ebbtide.job.engine.fiber import Fiber

SOURCE_MASK, KIND_MASK = 0xFFFF, 7 << 16
# The kinds of message. The first three carry encoded values, the next two the bare bytes of arrays.
EXCHANGED, VALUE, COLLECTED, BYTES, ALLTOALL, LAYOUT = (kind << 16 for kind in (0, 1, 2, 4, 5, 6))
ELEMENT_SHIFT, TAG_SHIFT, CONTEXT_SHIFT = 19, 24, 50
MAX_TAG, MAX_CONTEXT = (1 << 26) - 1, (1 << 14) - 1
MATCH_MASK = ~((1 << TAG_SHIFT) - (1 << ELEMENT_SHIFT))

# The types of an array's elements, by NumPy's number for them. Some types have two numbers, as int64 has.
_TYPE_NAMES = {np.dtype(code).num: np.dtype(code).name for code in np.typecodes["All"]}
_ELEMENTS = ["", *sorted(set(_TYPE_NAMES.values()))]
ELEMENT_KEYS = {number: _ELEMENTS.index(name) << ELEMENT_SHIFT for number, name in _TYPE_NAMES.items()}
# The same, for the types that their number says all about. It says nothing of a byte order, unit, length or field.
PLAIN_KEYS = {dtype: ELEMENT_KEYS[dtype.num] for dtype in map(np.dtype, "?bBhHiIlLqQefdgFDG")}

_RECEIVED_BY = {EXCHANGED: "exchange", VALUE: "recv", COLLECTED: "a collective", BYTES: "Recv", ALLTOALL: "Alltoall"}


def _element(key: int) -> str:
    return _ELEMENTS[key % (1 << TAG_SHIFT) >> ELEMENT_SHIFT]


def describe(key: int) -> tuple[str, str]:
    """The call that receives messages with this key; and their source, with their tag and type if they have one."""
    tag, element = key >> TAG_SHIFT & MAX_TAG, _element(key)
    source = f"block {key & SOURCE_MASK}" + f" with tag {tag}" * bool(tag) + f" ({element})" * bool(element)
    return _RECEIVED_BY[key & KIND_MASK], source


_decode_layout = msgspec.msgpack.Decoder(Layout).decode

SENT = Request()  # for a send that needs its buffer no longer, or a call that had no partner


class Pending(Struct, Request, eq=False):
    """A request that a block can wait for. An instance of this class itself is a zero-copy send."""

    fiber: "Fiber"
    done: bool = False
    awaited: bool = False

    def finish(self) -> None:
        self.done = True
        if self.awaited:
            self.fiber.wake()

    def Wait(self) -> None:
        if not self.done:
            self.fiber.enter()
            self.fiber.wait((self,))
            self.fiber.leave()


class Receive(Pending):
    """A receive of a value (if `target` is None), or of bytes into `target`."""

    key: int = 0
    target: memoryview | Spans | None = None
    array: Any = None  # the caller's array
    elements: Any = None  # the array that `target` is the bytes of, unless that is `array` and holds plain numbers
    layout: Layout | None = None  # of the array that was sent, if the key does not say all about it
    value: Any = None  # of a receive of bytes: None, or the size of a message that did not fit
    sent_key: int = 0  # the message's, which differs from `key` if it has another type
    size: int | None = None  # of a message of bytes, unless it is known to fill the target
    open: bool = True  # `Wait` has not been called
    arrival_s: float = 0.0  # these two are for the critical-path clock, if another worker sent the message
    copy_s: float = 0.0

    def filled(self, copy_s: float) -> None:
        self.copy_s = copy_s
        self.finish()

    def take(self) -> Any:
        """The block goes on with the message, which has arrived."""
        if self.arrival_s:
            self.fiber.shared.critical_path.receive(self.arrival_s, self.copy_s)
        return self.value

    def fill(self, key: int, payload: Any, arrival_s: float) -> None:
        target, kind, self.sent_key, self.arrival_s = self.target, type(payload), key, arrival_s
        if type(target) is memoryview and (kind is bytes or kind is memoryview) and len(payload) == len(target):
            target[:] = payload
        elif target is None:
            if kind is _Buffered:
                payload.decode_into(self)
                return
            self.value = payload
        elif kind is Layout:
            self.layout = payload
            self.fiber.mailbox.start(self, first=True)
            return
        else:
            return self._fill_bytes(target, payload)
        self.done = True
        if self.awaited:
            self.fiber.wake()

    def _fill_bytes(self, target: memoryview | Spans, payload: Any) -> None:
        kind = type(payload)
        size = self.size = len(payload) if kind is bytes else payload.nbytes
        if size > target.nbytes or (size < target.nbytes and self.elements is not None and not self.array.flags.forc):
            self.value = size
            if kind not in (bytes, memoryview, _Buffered):
                _Buffered(payload)  # the sender waits until its message has been read
        elif kind is not bytes and kind is not memoryview:
            payload.read_into(target if isinstance(target, Spans) else Spans([target]), self.filled)
            return
        elif isinstance(target, Spans):
            SpanWriter(target).write(payload)
        else:
            target[:size] = payload
        self.finish()

    def Wait(self) -> None:
        if not self.open:
            return
        fiber = self.fiber
        if not self.done or self.arrival_s or fiber.shared.outbox:  # otherwise reading the clock would be most of it
            fiber.enter()
            if not self.done or fiber.shared.outbox:
                fiber.wait((self,))
            self.take()
            fiber.leave()
        self.open = False
        if self.value is not None or self.layout or self.elements is not None or self.sent_key != self.key:
            fiber.enter()
            self._conclude()
            fiber.leave()

    def _conclude(self) -> None:
        assert isinstance(self.target, memoryview)
        sent = self.layout or Layout(_element(self.sent_key))
        try:
            as_in_memory = in_memory_order(sent, self.array) or self.array.flags.c_contiguous
        except JobError as error:
            raise JobError(f"in the message from block {self.key & SOURCE_MASK}, {error}") from None
        if self.value is not None:
            source = describe(self.key)[1]
            raise JobError(f"the message from {source} has {self.value} bytes, but the array has {self.target.nbytes}")
        if not as_in_memory:
            place(sent, self.elements, self.array)
        elif self.elements is not None and not np.may_share_memory(self.elements, self.array):
            bytes_of(as_it_travels(self.array))[: self.size] = self.target[: self.size]


def receive_into(fiber: "Fiber", key: int, array: Array, stand_in: bool = False) -> Receive:
    """Starts a receive, whose `key` lacks the type. With `stand_in`, only its `Wait` changes the array."""
    if not stand_in and array.flags.carray and (element := PLAIN_KEYS.get(array.dtype)) and stays_put(array):
        receive = Receive(fiber, False, False, key | element, bytes_of(array), array)
    else:
        in_order = as_it_travels(array)
        elements = np.empty(in_order.shape, array.dtype) if stand_in else to_fill(in_order)
        key |= ELEMENT_KEYS.get(array.dtype.num, 0)
        receive = Receive(fiber, False, False, key, bytes_of(elements), array, elements)
    fiber.claim(array)
    fiber.mailbox.start(receive)
    return receive


class _Buffered(RendezvousMessage):
    """An unexpected message: a rendezvous that is read into the receiver's own memory before its receive starts."""

    def __init__(self, message: RendezvousMessage) -> None:
        self.nbytes, self.data = message.nbytes, np.empty(message.nbytes, np.uint8).data
        self._copy_s: float | None = None
        self._then: OnRead | None = None
        message.read_into(Spans([self.data]), self._arrived)

    def _arrived(self, copy_s: float) -> None:
        self._copy_s = copy_s
        if self._then:
            self.when_ready(self._then)

    def when_ready(self, then: OnRead) -> None:
        if self._copy_s is None:
            self._then = then
        else:
            self._then = None  # the callback refers to this object, and a cycle would keep the memory
            then(self._copy_s)

    def read_into(self, target: Spans, then: OnRead) -> None:
        def copy(copy_s: float) -> None:
            SpanWriter(target).write(self.data)
            then(copy_s)

        self.when_ready(copy)

    def decode_into(self, receive: Receive) -> None:
        def decode(copy_s: float) -> None:
            receive.value = loads(self.data)
            receive.filled(copy_s)

        self.when_ready(decode)


class Mailbox:
    """One block's messages that have no receive yet, and its receives that have no message yet."""

    __slots__ = ("arrived", "started", "unmatched")

    def __init__(self, unmatched: list["Mailbox"]) -> None:
        self.arrived: dict[int, list[tuple[int, Any, float]]] = {}  # by key, less the type; each with its whole key
        self.started: dict[int, list[Receive]] = {}
        self.unmatched = unmatched  # the worker's mailboxes that may hold a rendezvous, whose sender waits

    def put(self, key: int, payload: Any, arrival_s: float = 0.0) -> None:
        """Take in a decoded value, a rendezvous or bytes. A memoryview need be valid only during this call."""
        match = key & MATCH_MASK
        receives = self.started.pop(match, None)
        if receives is not None:
            receive = receives.pop(0)
            if receives:
                self.started[match] = receives
            receive.fill(key, payload, arrival_s)
            return
        if key & KIND_MASK == LAYOUT:  # it joins the queue of the array's bytes, just ahead of them
            return self.put(key - LAYOUT + BYTES, _decode_layout(payload))
        if type(payload) is memoryview:
            payload = payload.tobytes()
        elif type(payload) is not bytes and key & KIND_MASK == BYTES and self not in self.unmatched:
            self.unmatched.append(self)
        self.arrived.setdefault(match, []).append((key, payload, arrival_s))

    def put_encoded(self, key: int, payload: bytes | RendezvousMessage, arrival_s: float = 0.0) -> None:
        """Take in a message as it travels between workers."""
        if key & BYTES:
            self.put(key, payload, arrival_s)
        else:  # the memory that a large value is read into becomes the value's own
            self.put(key, loads(payload) if isinstance(payload, bytes) else _Buffered(payload), arrival_s)

    def start(self, receive: Receive, first: bool = False) -> None:
        key = receive.key & MATCH_MASK
        messages = self.arrived.pop(key, None)
        if messages is not None:
            message = messages.pop(0)
            if messages:
                self.arrived[key] = messages
            receive.fill(*message)
        elif key in self.started:
            self.started[key].insert(0 if first else len(self.started[key]), receive)
        else:
            self.started[key] = [receive]

    def buffer_unmatched(self) -> None:
        """Buffers each rendezvous that no receive has matched, so that their senders can go on."""
        for key, messages in self.arrived.items():
            if key & KIND_MASK == BYTES:
                self.arrived[key] = [
                    (sent, payload if type(payload) in (bytes, _Buffered, Layout) else _Buffered(payload), arrival_s)
                    for sent, payload, arrival_s in messages
                ]
