"""Matches the messages that reach a block with the receives that it has started.

A message is matched by its key, which packs the source block, the kind of call, the type of its elements, the tag and
the group into one integer. Messages with one key are matched in the order in which they were sent.

The key says all about an array of plain numbers in C order. Any other array follows a message that holds its `Layout`.
"""

from typing import TYPE_CHECKING, Any

import msgspec
import numpy as np
from msgspec import Struct

from ebbtide.job.api import JobError, Request
from ebbtide.job.arrays import Layout, in_memory_order, place
from ebbtide.job.loans import Filler, Loan, OnRead, Spans
from ebbtide.job.values import loads

if TYPE_CHECKING:
    from ebbtide.job.fiber import Fiber

SOURCE_MASK, KIND_MASK = 0xFFFF, 7 << 16
# The kinds of message. The first three carry encoded values, the next two the bare bytes of arrays.
EXCHANGED, VALUE, COLLECTED, BYTES, TILES, LAYOUT = (kind << 16 for kind in (0, 1, 2, 4, 5, 6))
ELEMENT_SHIFT, TAG_SHIFT, CONTEXT_SHIFT = 19, 24, 50
MAX_TAG, MAX_CONTEXT = (1 << 26) - 1, (1 << 14) - 1
SPOT_CHECKS = 128  # the bytes of a lent array that are compared, to see whether the job has changed it

# The types of an array's elements, by NumPy's number for them. Some types have two numbers, as int64 has.
_TYPE_NAMES = {np.dtype(code).num: np.dtype(code).name for code in np.typecodes["All"]}
_ELEMENTS = ["", *sorted(set(_TYPE_NAMES.values()))]
ELEMENT_KEYS = {number: _ELEMENTS.index(name) << ELEMENT_SHIFT for number, name in _TYPE_NAMES.items()}
# The same, for the types that their number says all about. It says nothing of a byte order, unit, length or field.
PLAIN_KEYS = {dtype: ELEMENT_KEYS[dtype.num] for dtype in map(np.dtype, "?bBhHiIlLqQefdgFDG")}

_RECEIVED_BY = {EXCHANGED: "exchange", VALUE: "recv", COLLECTED: "a collective", BYTES: "Recv", TILES: "Alltoall"}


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
    """Something that a block can wait for. By itself it is a loan that the block has made."""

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


class Lending(Request):
    """An `Isend` whose array is lent, not copied. What arrives would depend on timing if the job changed the array."""

    def __init__(self, loan: Pending, data: memoryview, dest: object) -> None:
        self._loan, self._dest = loan, dest
        self._spots = data[:: len(data) // SPOT_CHECKS | 1]
        self._seen = self._spots.tobytes()
        loan.fiber.lendings.add(self)

    def Wait(self) -> None:
        lendings = self._loan.fiber.lendings
        if self in lendings:
            lendings.remove(self)
            self._loan.Wait()
            if self._spots.tobytes() != self._seen:
                raise JobError(f"the array of an Isend to block {self._dest} was changed before its Wait")


class Receive(Pending):
    """A receive of a value (if `target` is None), or of bytes into `target`."""

    key: int = 0
    target: memoryview | Spans | None = None
    array: Any = None  # the caller's. Holding it keeps its id from being reused
    elements: Any = None  # the array that `target` is the bytes of, unless `array` holds plain numbers in C order
    layout: Layout | None = None  # of the array that was sent, if the key does not say all about it
    value: Any = None  # of a receive of bytes: None, or the size of a message that did not fit
    open: bool = True  # `Wait` has not been called
    arrival_s: float = 0.0  # these two are for the ideal clock, if the message comes from another worker
    copy_s: float = 0.0

    def filled(self, copy_s: float) -> None:
        self.copy_s = copy_s
        self.finish()

    def take(self) -> Any:
        """The block goes on with the message, which has arrived."""
        if self.arrival_s:
            self.fiber.board.ideal.receive(self.arrival_s, self.copy_s)
        return self.value

    def fill(self, payload: Any, arrival_s: float) -> None:
        target, kind, self.arrival_s = self.target, type(payload), arrival_s
        if type(target) is memoryview and (kind is bytes or kind is memoryview) and len(payload) == len(target):
            target[:] = payload
        elif target is None:
            if kind is _Parked:
                payload.decode_into(self)
                return
            self.value = payload
        elif kind is Layout:
            self.layout = payload
            self.fiber.mailbox.start(self, first=True)
            return
        elif (size := len(payload) if kind is bytes else payload.nbytes) != target.nbytes and (
            size > target.nbytes or (self.elements is not None and not self.array.flags.forc)
        ):
            self.value = size
            if kind not in (bytes, memoryview, _Parked):
                _Parked(payload)  # the sender waits until its loan has been read
        elif kind is not bytes and kind is not memoryview:
            payload.read_into(target if isinstance(target, Spans) else Spans([target]), self.filled)
            return
        elif isinstance(target, Spans):
            Filler(target).write(payload)
        else:
            target[:size] = payload
        self.done = True
        if self.awaited:
            self.fiber.wake()

    def Wait(self) -> None:
        if not self.open:
            return
        fiber = self.fiber
        if not self.done or self.arrival_s or fiber.board.letters:  # otherwise reading the clock would be most of it
            fiber.enter()
            if not self.done or fiber.board.letters:
                fiber.wait((self,))
            self.take()
            fiber.leave()
        self.open = False
        fiber.open_receives -= 1
        fiber.filling.discard(id(self.array))
        if self.value is not None or self.layout or self.elements is not None:
            fiber.enter()
            self._conclude()
            fiber.leave()

    def _conclude(self) -> None:
        assert self.target is not None
        sent = self.layout or Layout(_element(self.key))
        try:
            filled_in_place = in_memory_order(sent, self.array) or self.array.flags.c_contiguous
        except JobError as error:
            raise JobError(f"in the message from block {self.key & SOURCE_MASK}, {error}") from None
        if self.value is not None:
            source = describe(self.key)[1]
            raise JobError(f"the message from {source} has {self.value} bytes, but the array has {self.target.nbytes}")
        if not filled_in_place:
            place(sent, self.elements, self.array)


class _Parked(Loan):
    """A loan that is read into memory of the receiver's own before its receive has started."""

    def __init__(self, loan: Loan) -> None:
        self.nbytes, self.data = loan.nbytes, np.empty(loan.nbytes, np.uint8).data
        self._copy_s: float | None = None
        self._then: OnRead | None = None
        loan.read_into(Spans([self.data]), self._arrived)

    def _arrived(self, copy_s: float) -> None:
        self._copy_s = copy_s
        if self._then:
            self.when_ready(self._then)

    def when_ready(self, then: OnRead) -> None:
        if self._copy_s is None:
            self._then = then
        else:
            self._then = None  # it leads back here, and a cycle would keep the memory
            then(self._copy_s)

    def read_into(self, target: Spans, then: OnRead) -> None:
        def copy(copy_s: float) -> None:
            Filler(target).write(self.data)
            then(copy_s)

        self.when_ready(copy)

    def decode_into(self, receive: Receive) -> None:
        def decode(copy_s: float) -> None:
            receive.value = loads(self.data)
            receive.filled(copy_s)

        self.when_ready(decode)


class Mailbox:
    """One block's messages that have no receive yet, and its receives that have no message yet."""

    __slots__ = ("arrived", "borrowing", "started")

    def __init__(self, borrowing: list["Mailbox"]) -> None:
        self.arrived: dict[int, list[tuple[Any, float]]] = {}
        self.started: dict[int, list[Receive]] = {}
        self.borrowing = borrowing  # the worker's mailboxes that may hold a loan, for which its sender waits

    def put(self, key: int, payload: Any, arrival_s: float = 0.0) -> None:
        """Take in a decoded value, or a loan, or bytes. A memoryview need be valid only during this call."""
        receives = self.started.pop(key, None)
        if receives is not None:
            receive = receives.pop(0)
            if receives:
                self.started[key] = receives
            receive.fill(payload, arrival_s)
            return
        if key & KIND_MASK == LAYOUT:  # it joins the queue of the array's bytes, just ahead of them
            return self.put(key - LAYOUT + BYTES, _decode_layout(payload))
        if type(payload) is memoryview:
            payload = payload.tobytes()
        elif type(payload) is not bytes and key & KIND_MASK == BYTES and self not in self.borrowing:
            self.borrowing.append(self)
        if key in self.arrived:
            self.arrived[key].append((payload, arrival_s))
        else:
            self.arrived[key] = [(payload, arrival_s)]

    def put_encoded(self, key: int, payload: bytes | Loan, arrival_s: float = 0.0) -> None:
        """Take in a message as it travels between workers."""
        if key & BYTES:
            self.put(key, payload, arrival_s)
        else:  # the memory that a large value is read into becomes the value's own
            self.put(key, loads(payload) if isinstance(payload, bytes) else _Parked(payload), arrival_s)

    def start(self, receive: Receive, first: bool = False) -> None:
        key = receive.key
        messages = self.arrived.pop(key, None)
        if messages is not None:
            payload, arrival_s = messages.pop(0)
            if messages:
                self.arrived[key] = messages
            receive.fill(payload, arrival_s)
        elif key in self.started:
            self.started[key].insert(0 if first else len(self.started[key]), receive)
        else:
            self.started[key] = [receive]

    def return_loans(self) -> None:
        """Copy the loans that no receive has claimed, so that their senders can go on."""
        for key, messages in self.arrived.items():
            if key & KIND_MASK == BYTES:
                self.arrived[key] = [
                    (payload if type(payload) in (bytes, _Parked, Layout) else _Parked(payload), arrival_s)
                    for payload, arrival_s in messages
                ]
