"""A running block, and the few steps that all of its calls are made of.

Each block runs on a greenlet of its own, which this module calls a *fiber*. A call notes in the worker's `SharedState`
what it sends and what it waits for, and then switches to the engine's greenlet.
"""

import weakref
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from heapq import heappop, heappush
from typing import Any, NoReturn, cast

import numpy as np
from greenlet import getcurrent, greenlet

from ebbtide.job.api import Array, Block, Group, JobError
from ebbtide.job.engine import collectives
from ebbtide.job.engine.claims import Claims
from ebbtide.job.engine.collective_calls import CollectiveCalls
from ebbtide.job.engine.collectives import Call, CollectiveResult
from ebbtide.job.engine.critical_path import CriticalPathClock
from ebbtide.job.engine.local_group import LocalGroup
from ebbtide.job.engine.mailbox import CONTEXT_SHIFT, SOURCE_MASK, Mailbox, Pending, Receive, describe
from ebbtide.job.engine.nonblocking import OpenRequests
from ebbtide.job.engine.rendezvous import Spans, ZeroCopySend
from ebbtide.job.ranks.context import Context
from ebbtide.job.values import as_received, encoded_if_under

LARGE_BYTES = 16 << 10  # a message over this size is slow to travel between machines
RENDEZVOUS_BYTES = 64 << 10  # from this size on, a rendezvous costs less than the copies that it saves

OutgoingMessage = tuple[int, int, bytes | ZeroCopySend]  # the message's key, the destination block, and the payload


@dataclass(slots=True)
class SharedState:
    """What the blocks of one worker share with their engine."""

    emit: Callable[[int, Any], None]
    clock: Callable[[], float]
    hub: greenlet = field(default_factory=getcurrent)  # where the engine runs
    fibers: dict[int, "Fiber"] = field(default_factory=dict)  # by block
    owners: Sequence[int] = ()  # for each block of the job, a number that stands for its worker
    in_result: bool = False  # the blocks are in the `result` hook
    ready: list[tuple[int, int]] = field(default_factory=list)  # a heap of (calls made, slot)
    outbox: list[OutgoingMessage] = field(default_factory=list)  # for blocks on other workers
    urgent: bool = False  # a message of this iteration is slow to travel, or is one-way and may feed a pipeline
    sent_s: list[float] = field(default_factory=list)  # the critical-path clock when each of those was sent
    unmatched: list[Mailbox] = field(default_factory=list)  # mailboxes that may hold a rendezvous with no receive
    claims: Claims = field(default_factory=Claims)  # see `Fiber.claim`
    local_groups: dict[int, LocalGroup] = field(default_factory=dict)  # by the number of their group
    gathered: list[LocalGroup] = field(default_factory=list)  # those whose blocks have all entered a collective
    seconds: list[float] = field(default_factory=list)  # by slot, the job's own time in the current phase
    counted_s: float = 0.0  # how much of `critical_path.own_s` has been added to some block's seconds
    # Two shortcuts that the engine's owner may offer, which save a switch to the engine and back. The first sends a
    # message at once, if it can. The second sends the outbox and takes in what arrives, until some block is ready.
    # Each returns whether it succeeded.
    send_now: Callable[[int, int, bytes | memoryview], bool] = lambda key, destination, payload: False
    progress: Callable[[], bool] = lambda: False
    resumed: float = 0.0  # when the job's own code last began to run
    critical_path: CriticalPathClock = field(default_factory=CriticalPathClock)


class IsolatedBlock(Block):
    """What the `constant` and `cache` hooks get. They may run while no other block does, so it cannot communicate."""

    def __init__(self, index: int, count: int, constant: Any) -> None:
        self.index, self.count, self.iteration, self.constant, self.cache = index, count, -1, constant, None

    def _refuse(self, *_args: Any, **_kwargs: Any) -> NoReturn:
        raise JobError("the constant and cache hooks cannot communicate or emit; do that in setup")

    exchange = send = recv = sendrecv = Isend = Irecv = Send = Recv = Sendrecv = emit = _refuse
    allreduce = Allreduce = broadcast = Bcast = gather = allgather = scatter = alltoall = Alltoall = _refuse
    Barrier = Split = _refuse


class Fiber:
    """One block on a greenlet of its own. The job's code reaches it through `block`, and through groups."""

    def __init__(self, shared: SharedState, index: int, count: int, serve: Callable[["Fiber"], None]) -> None:
        self.shared, self.index = shared, index
        self.greenlet = greenlet(lambda: serve(self))
        self.mailbox = Mailbox(shared.unmatched)
        self.block = LiveBlock(self, index, count)
        self.context: Context | None = None  # to enter before it runs
        self.slot = 0  # its place among the owned blocks
        self.awaited: Sequence[Pending] = ()
        self.missing = 0  # how many of those are not done
        self.local_group: LocalGroup | None = None  # the group in whose collective it waits

    def reset(self, world: LocalGroup) -> None:
        """Called before each hook, with the worker's part of the group of all blocks."""
        self.block._local_group = world
        self.calls = 0
        self.sent: set[int] = set()  # the blocks that it has sent to
        self.unread_sends: deque[Pending] = deque()  # zero-copy sends, whose memory is still in use
        self.requests = OpenRequests()
        self.contexts = 0  # the highest number that `Split` has given to a group of this block
        self.groups: list[Subgroup] = []

    def enter(self) -> None:
        """Begins a call. The time until `leave` is not the job's own."""
        if getcurrent() is not self.greenlet:
            raise JobError(f"block {self.index} can be used only by the hook that it was passed to, on the same thread")
        shared = self.shared
        shared.critical_path.own_s += shared.clock() - shared.resumed

    def leave(self) -> None:
        shared = self.shared
        shared.resumed = shared.clock()

    def wait(self, requests: Sequence[Pending], always: bool = False) -> None:
        """Returns when all are done. If the outbox has messages it yields in any case, so that they leave at once."""
        missing = 0
        for request in requests:
            if not request.done:
                request.awaited = True
                missing += 1
        shared = self.shared
        if missing or always or shared.outbox:
            self.calls += 1
            self.awaited, self.missing = requests, missing
            if not missing:
                heappush(shared.ready, (self.calls, self.slot))
            self.suspend()
            self.awaited = ()

    def count_time(self) -> None:
        shared = self.shared
        own_s = shared.critical_path.own_s
        shared.seconds[self.slot] += own_s - shared.counted_s
        shared.counted_s = own_s

    def suspend(self) -> None:
        """Return when this block is next in the queue of those that are ready."""
        self.count_time()
        shared, slot = self.shared, self.slot
        ready = shared.ready
        if (not ready or ready[0][1] == slot) and shared.progress() and ready[0][1] == slot:
            heappop(ready)
        else:
            shared.hub.switch()

    def wake(self) -> None:
        """One of the requests that it waits for is done."""
        self.missing -= 1
        if not self.missing:
            heappush(self.shared.ready, (self.calls, self.slot))

    def claim(self, array: Array) -> None:
        """Notes an array that a call uses while other blocks run. No other block may use its memory in a call."""
        claims, key = self.shared.claims, id(array if array.base is None else array.base)
        block, used = claims.get(key, (self.index, None))
        if block != self.index and used and array.flags.writeable and np.shares_memory(array, used()):
            raise JobError(
                f"blocks {block} and {self.index} pass the same array to a call, so each would overwrite the other's. "
                "Does an installed package or `ebbtide.once` hold it? Make one for each block, in the constructor"
            )
        claims[key] = self.index, weakref.ref(array)

    def receive(self, key: int, target: memoryview | Spans | None = None) -> Receive:
        receive = Receive(self, False, False, key, target)
        self.mailbox.start(receive)
        return receive

    def send_bytes(self, destination: int, key: int, data: bytes | memoryview) -> Pending | None:
        """Sends bare bytes. If a request is returned, the bytes must stay unchanged until it is done."""
        shared, size = self.shared, len(data)
        self.sent.add(destination)
        if size >= RENDEZVOUS_BYTES:
            return self.send_zero_copy(destination, key, Spans([memoryview(data)]))
        if destination in shared.fibers:
            shared.fibers[destination].mailbox.put(key, data)
        elif shared.outbox or not shared.send_now(key, destination, data):
            self._post(key, destination, bytes(data), size)
        return None

    def send_value(self, destination: int, key: int, value: Any, zero_copy: bool) -> Pending | None:
        """Sends a value. With `zero_copy` it may return a request, and the value must not change until that is done."""
        shared = self.shared
        self.sent.add(destination)
        if destination in shared.fibers:
            shared.fibers[destination].mailbox.put(key, as_received(value, "message"))
        elif isinstance(encoded := encoded_if_under(RENDEZVOUS_BYTES, value, "message"), bytes):
            if shared.outbox or not shared.send_now(key, destination, encoded):
                self._post(key, destination, encoded, len(encoded))
        else:
            # A value counts as copied when it is sent. Another block here might reuse its memory, if a library owns it.
            zero_copy = zero_copy and len(shared.fibers) == 1
            send = self.send_zero_copy(destination, key, Spans(encoded if zero_copy else [b"".join(encoded)]))
            return send if zero_copy else None
        return None

    def send_zero_copy(self, destination: int, key: int, spans: Spans) -> Pending:
        """Starts a rendezvous. The request is done once the receiver has read the spans."""
        shared, send = self.shared, Pending(self)
        while self.unread_sends and self.unread_sends[0].done:
            self.unread_sends.popleft()
        self.unread_sends.append(send)
        if destination in shared.fibers:
            shared.fibers[destination].mailbox.put_encoded(key, ZeroCopySend(spans, send.finish))
        else:
            self._post(key, destination, ZeroCopySend(spans, send.finish), spans.nbytes)
        return send

    def _post(self, key: int, destination: int, payload: bytes | ZeroCopySend, size: int) -> None:
        shared = self.shared
        shared.outbox.append((key, destination, payload))
        shared.sent_s.append(shared.critical_path.send())
        if size > LARGE_BYTES:
            shared.urgent = True

    def collect(self, local_group: LocalGroup, call: Call, offer: Any = None) -> CollectiveResult:
        """Take part in a collective. The offer is an operand of a reduction, or else an encoded value or None."""
        self.calls += 1
        self.local_group = local_group
        if local_group.offer(self.index, call, offer):
            self.shared.gathered.append(local_group)
        self.suspend()
        return local_group.result

    def group(self, context: int, members: Sequence[int]) -> Group:
        """A group of these blocks. No other group of this block has the same `context`."""
        shared, number = self.shared, collectives.group_number(context, members[0])
        if number not in shared.local_groups:
            shared.local_groups[number] = LocalGroup(number, members, shared.fibers)
        self.groups.append(Subgroup(self, shared.local_groups[number], context))
        return self.groups[-1]

    def conclude(self) -> None:
        """Called when a hook has returned."""
        self.enter()
        if unfinished := len(self.requests.by_address):
            raise JobError(f"it returned without a Wait for {unfinished} of the requests that Irecv gave it")
        if self.unread_sends:
            self.wait(self.unread_sends)
        for group in self.groups:
            group.expire()
        self.count_time()

    def waiting(self) -> str | None:
        """What it waits for, to explain a deadlock."""
        if self.local_group:
            return f"block {self.index} waits in {self.local_group.describe()}"
        keys = sorted(one.key for one in self.awaited if isinstance(one, Receive) and not one.done)
        if keys:
            sources = ", ".join(describe(key)[1] for key in keys)
            waits = f"block {self.index} waits in {describe(keys[0])[0]} for {sources}"
            # A message that has come from the awaited block, and does not match, is most likely the mistake.
            unmatched = [key for key in self.mailbox.arrived if key & SOURCE_MASK == keys[0] & SOURCE_MASK]
            return waits + (", but has a message for {} from {}".format(*describe(unmatched[0])) if unmatched else "")
        return f"block {self.index} waits until its message has been taken" if self.missing else None


class LiveBlock(CollectiveCalls, Block):
    """The block that `setup`, `step` and `result` get."""

    __slots__ = CollectiveCalls.SLOTS

    def __init__(self, fiber: Fiber, index: int, count: int) -> None:
        self._fiber, self.index, self.count = fiber, index, count
        self._members, self._channel = range(count), 0

    def emit(self, value: Any) -> None:
        fiber = self._fiber
        fiber.enter()
        fiber.shared.emit(self.index, value)
        fiber.leave()


class _Expired:
    """Takes the place of the fiber in a group whose hook has returned."""

    def __getattr__(self, name: str) -> NoReturn:
        raise JobError("a group lasts only until the hook that made it returns: call Split again in each step")


class Subgroup(CollectiveCalls):
    """The group of blocks that `Split` returns."""

    __slots__ = CollectiveCalls.SLOTS

    def __init__(self, fiber: Fiber, local_group: LocalGroup, context: int) -> None:
        self._fiber, self._local_group, self._members = fiber, local_group, local_group.members
        self.index, self.count = local_group.ranks[local_group.places[fiber.index]], len(local_group.members)
        self._channel = context << CONTEXT_SHIFT

    def expire(self) -> None:
        self._fiber = cast(Fiber, _Expired())
