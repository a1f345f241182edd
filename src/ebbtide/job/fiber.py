"""A block at work on a greenlet, and the few steps that all of its calls are made of.

A call notes on the worker's `Board` what it sends and what it waits for, and switches to the engine's greenlet.
"""

import weakref
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from heapq import heappop, heappush
from typing import Any, NoReturn, cast

import numpy as np
from greenlet import getcurrent, greenlet

from ebbtide.job import collectives
from ebbtide.job.api import Array, Block, Group, JobError
from ebbtide.job.calls import Calls
from ebbtide.job.collectives import Call, Verdict
from ebbtide.job.ideal import IdealClock
from ebbtide.job.loans import Lent, Spans
from ebbtide.job.mailbox import CONTEXT_SHIFT, SOURCE_MASK, Lending, Mailbox, Pending, Receive, describe
from ebbtide.job.ranks.context import Context
from ebbtide.job.teams import Team
from ebbtide.job.values import as_received, encoded_if_under

LARGE_BYTES = 16 << 10  # a message over this size is slow to travel between machines
LEND_BYTES = 64 << 10  # from this size on, the round trip of a loan costs less than the copies that it saves

Letter = tuple[int, int, bytes | Lent]  # the message's key, the destination block, and the payload


@dataclass(slots=True)
class Board:
    """What the blocks of one worker share with their engine."""

    emit: Callable[[int, Any], None]
    clock: Callable[[], float]
    hub: greenlet = field(default_factory=getcurrent)  # where the engine runs
    fibers: dict[int, "Fiber"] = field(default_factory=dict)  # by block
    owners: Sequence[int] = ()  # for each block of the job, a number that stands for its worker
    in_result: bool = False  # the blocks are in the `result` hook
    ready: list[tuple[int, int]] = field(default_factory=list)  # a heap of (calls made, slot)
    letters: list[Letter] = field(default_factory=list)  # for blocks on other workers
    urgent: bool = False  # a letter of this iteration is slow to travel, or goes one way and so may feed a pipeline
    sent_s: list[float] = field(default_factory=list)  # for each letter, the ideal clock when it was sent
    borrowing: list[Mailbox] = field(default_factory=list)
    claims: dict[int, tuple[int, "weakref.ref[Array]"]] = field(default_factory=dict)  # see `Fiber.claim`
    teams: dict[int, Team] = field(default_factory=dict)  # by the number of their group
    gathered: list[Team] = field(default_factory=list)  # those whose blocks have all entered a collective
    seconds: list[float] = field(default_factory=list)  # by slot, the job's own time in the current phase
    counted_s: float = 0.0  # how much of `ideal.own_s` has been added to some block's seconds
    # Two shortcuts that the engine's owner may offer, which save a switch to the engine and back. The first sends a
    # letter at once, if it can. The second sends what is posted and takes in what arrives, until some block is ready.
    # Each returns whether it succeeded.
    send_now: Callable[[int, int, bytes | memoryview], bool] = lambda key, destination, payload: False
    attend: Callable[[], bool] = lambda: False
    resumed: float = 0.0  # when the job's own code last began to run
    ideal: IdealClock = field(default_factory=IdealClock)


class Alone(Block):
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

    def __init__(self, board: Board, index: int, count: int, serve: Callable[["Fiber"], None]) -> None:
        self.board, self.index = board, index
        self.greenlet = greenlet(lambda: serve(self))
        self.mailbox = Mailbox(board.borrowing)
        self.block = LiveBlock(self, index, count)
        self.context: Context | None = None  # to enter before it runs
        self.slot = 0  # its place among the owned blocks
        self.awaited: Sequence[Pending] = ()
        self.missing = 0  # how many of those are not done
        self.team: Team | None = None  # the one in whose collective it waits

    def reset(self, world: Team) -> None:
        """Called before each hook, with the worker's part of the group of all blocks."""
        self.block._team = world
        self.calls = 0
        self.sent: set[int] = set()  # the blocks that it has sent to
        self.loans: deque[Pending] = deque()
        self.open_receives = 0  # started by `Irecv`, and not yet waited for
        self.filling: set[int] = set()  # the ids of the arrays of those receives
        self.lendings: set[Lending] = set()  # started by `Isend`, and not yet waited for
        self.contexts = 0  # the highest number that `Split` has given to a group of this block
        self.groups: list[Subgroup] = []

    def enter(self) -> None:
        """Begins a call. The time until `leave` is not the job's own."""
        if getcurrent() is not self.greenlet:
            raise JobError(f"block {self.index} can be used only by the hook that it was passed to, on the same thread")
        board = self.board
        board.ideal.own_s += board.clock() - board.resumed

    def leave(self) -> None:
        board = self.board
        board.resumed = board.clock()

    def wait(self, requests: Sequence[Pending], always: bool = False) -> None:
        """Return when all are done. If letters wait, it yields in any case, so that they leave before it computes."""
        missing = 0
        for request in requests:
            if not request.done:
                request.awaited = True
                missing += 1
        board = self.board
        if missing or always or board.letters:
            self.calls += 1
            self.awaited, self.missing = requests, missing
            if not missing:
                heappush(board.ready, (self.calls, self.slot))
            self.suspend()
            self.awaited = ()

    def count_time(self) -> None:
        board = self.board
        own_s = board.ideal.own_s
        board.seconds[self.slot] += own_s - board.counted_s
        board.counted_s = own_s

    def suspend(self) -> None:
        """Return when this block is next in the queue of those that are ready."""
        self.count_time()
        board, slot = self.board, self.slot
        ready = board.ready
        if (not ready or ready[0][1] == slot) and board.attend() and ready[0][1] == slot:
            heappop(ready)
        else:
            board.hub.switch()

    def wake(self) -> None:
        """One of the requests that it waits for is done."""
        self.missing -= 1
        if not self.missing:
            heappush(self.board.ready, (self.calls, self.slot))

    def claim(self, array: Array) -> None:
        """Notes an array that a call uses while other blocks run. No other block may use its memory in a call."""
        claims, key = self.board.claims, id(array if array.base is None else array.base)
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
        """Send bare bytes. Returns the loan, if they must stay unchanged until that is done."""
        board, size = self.board, len(data)
        self.sent.add(destination)
        if size >= LEND_BYTES:
            return self.lend(destination, key, Spans([memoryview(data)]))
        if destination in board.fibers:
            board.fibers[destination].mailbox.put(key, data)
        elif board.letters or not board.send_now(key, destination, data):
            self._post(key, destination, bytes(data), size)
        return None

    def send_value(self, destination: int, key: int, value: Any, lend: bool) -> Pending | None:
        """Send a value. Only with `lend` may it return a loan; the value must stay unchanged until that is done."""
        board = self.board
        self.sent.add(destination)
        if destination in board.fibers:
            board.fibers[destination].mailbox.put(key, as_received(value, "message"))
        elif isinstance(encoded := encoded_if_under(LEND_BYTES, value, "message"), bytes):
            if board.letters or not board.send_now(key, destination, encoded):
                self._post(key, destination, encoded, len(encoded))
        else:
            # A value counts as copied when it is sent. Another block here might reuse its memory, if a library owns it.
            lend = lend and len(board.fibers) == 1
            loan = self.lend(destination, key, Spans(encoded if lend else [b"".join(encoded)]))
            return loan if lend else None
        return None

    def lend(self, destination: int, key: int, spans: Spans) -> Pending:
        board, loan = self.board, Pending(self)
        while self.loans and self.loans[0].done:
            self.loans.popleft()
        self.loans.append(loan)
        if destination in board.fibers:
            board.fibers[destination].mailbox.put_encoded(key, Lent(spans, loan.finish))
        else:
            self._post(key, destination, Lent(spans, loan.finish), spans.nbytes)
        return loan

    def _post(self, key: int, destination: int, payload: bytes | Lent, size: int) -> None:
        board = self.board
        board.letters.append((key, destination, payload))
        board.sent_s.append(board.ideal.send())
        if size > LARGE_BYTES:
            board.urgent = True

    def collect(self, team: Team, call: Call, offer: Any = None) -> Verdict:
        """Take part in a collective. The offer is an operand of a reduction, or else an encoded value or None."""
        self.calls += 1
        self.team = team
        if team.offer(self.index, call, offer):
            self.board.gathered.append(team)
        self.suspend()
        return team.verdict

    def group(self, context: int, members: Sequence[int]) -> Group:
        """A group of these blocks. No other group of this block has the same `context`."""
        board, number = self.board, collectives.group_number(context, members[0])
        if number not in board.teams:
            board.teams[number] = Team(number, members, board.fibers)
        self.groups.append(Subgroup(self, board.teams[number], context))
        return self.groups[-1]

    def conclude(self) -> None:
        """Called when a hook has returned."""
        while self.lendings:
            next(iter(self.lendings)).Wait()
        self.enter()
        if self.open_receives:
            raise JobError(f"it returned without a Wait for {self.open_receives} of the requests that Irecv gave it")
        if self.loans:
            self.wait(self.loans)
        for group in self.groups:
            group.expire()
        self.count_time()

    def waiting(self) -> str | None:
        """What it waits for, to explain a deadlock."""
        if self.team:
            return f"block {self.index} waits in {self.team.describe()}"
        keys = sorted(one.key for one in self.awaited if isinstance(one, Receive) and not one.done)
        if keys:
            sources = ", ".join(describe(key)[1] for key in keys)
            waits = f"block {self.index} waits in {describe(keys[0])[0]} for {sources}"
            # A message that has come from the awaited block, and does not match, is most likely the mistake.
            unmatched = [key for key in self.mailbox.arrived if key & SOURCE_MASK == keys[0] & SOURCE_MASK]
            return waits + (", but has a message for {} from {}".format(*describe(unmatched[0])) if unmatched else "")
        return f"block {self.index} waits until its message has been taken" if self.missing else None


class LiveBlock(Calls, Block):
    """The block that `setup`, `step` and `result` get."""

    __slots__ = Calls.SLOTS

    def __init__(self, fiber: Fiber, index: int, count: int) -> None:
        self._fiber, self.index, self.count = fiber, index, count
        self._members, self._channel = range(count), 0

    def emit(self, value: Any) -> None:
        fiber = self._fiber
        fiber.enter()
        fiber.board.emit(self.index, value)
        fiber.leave()


class _Expired:
    def __getattr__(self, name: str) -> NoReturn:
        raise JobError("a group lasts only until the hook that made it returns: call Split again in each step")


class Subgroup(Calls):
    """What `Split` returns."""

    __slots__ = Calls.SLOTS

    def __init__(self, fiber: Fiber, team: Team, context: int) -> None:
        self._fiber, self._team, self._members = fiber, team, team.members
        self.index, self.count = team.ranks[team.places[fiber.index]], len(team.members)
        self._channel = context << CONTEXT_SHIFT

    def expire(self) -> None:
        self._fiber = cast(Fiber, _Expired())
