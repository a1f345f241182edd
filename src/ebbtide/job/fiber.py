"""The calls that a block makes. Each notes on a board what it waits for, and switches to the engine's greenlet."""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from heapq import heappush
from typing import Any, NoReturn

import numpy as np
from greenlet import getcurrent, greenlet

from ebbtide.job import collectives
from ebbtide.job.api import Block, JobError, Op
from ebbtide.job.collectives import ALLGATHER, BROADCAST, GATHER, REDUCTIONS, Verdict
from ebbtide.job.values import as_received, dumps

LARGE_BYTES = 16 << 10


@dataclass(slots=True)
class Board:
    """What the blocks of one worker share with their engine."""

    emit: Callable[[int, bytes], None]
    hub: greenlet = field(default_factory=getcurrent)  # where the engine runs
    fibers: dict[int, "Fiber"] = field(default_factory=dict)  # by block
    ready: list[tuple[int, int]] = field(default_factory=list)  # a heap of (calls made, slot)
    letters: list[tuple[int, int, bytes]] = field(default_factory=list)  # for blocks on other workers
    urgent: bool = False  # a letter of this iteration is slow to travel, or goes one way and so may feed a pipeline
    offers: list[Any] = field(default_factory=list)  # by slot, what was passed to the collective under way
    offered: int = 0
    boxed: bool = False  # some offer was a numpy.float64
    verdict: Verdict = field(default_factory=lambda: Verdict(None))


class Alone(Block):
    """What the `constant` and `cache` hooks get. They may run while no other block does, so it cannot communicate."""

    def __init__(self, index: int, count: int, constant: Any) -> None:
        self.index, self.count, self.iteration, self.constant, self.cache = index, count, -1, constant, None

    def _refuse(self, *_args: Any, **_kwargs: Any) -> NoReturn:
        raise JobError("the constant and cache hooks cannot communicate or emit; do that in setup")

    exchange = allreduce = broadcast = gather = allgather = emit = _refuse


class Fiber(Block):
    """A block at work, on a greenlet of its own."""

    __slots__ = ("board", "calls", "greenlet", "mail", "missing", "offer", "sent", "slot", "unread")

    def __init__(self, board: Board, index: int, count: int, serve: Callable[["Fiber"], None]) -> None:
        self.board, self.index, self.count = board, index, count
        self.greenlet = greenlet(lambda: serve(self))
        self.slot = 0  # its place among the owned blocks
        self.calls = 0
        self.mail: defaultdict[int, deque[Any]] = defaultdict(deque)
        self.unread = 0
        self.missing: set[int] = set()  # the sources that its exchange still waits for
        self.sent: set[int] = set()
        self.offer: tuple[str, int] | None = None  # the collective that it waits in: call and root

    def post(self, source: int, value: Any) -> None:
        self.mail[source].append(value)
        self.unread += 1
        missing = self.missing
        if source in missing:
            missing.remove(source)
            if not missing:
                heappush(self.board.ready, (self.calls, self.slot))

    def _peer(self, number: Any) -> int:
        if not isinstance(number, int | np.integer) or not 0 <= number < self.count:
            raise JobError(f"{number!r} is not a block: this job's blocks are 0 to {self.count - 1}")
        return int(number)

    def _misplaced(self) -> NoReturn:
        raise JobError(f"block {self.index} can be used only by the hook that it was passed to, on the same thread")

    def exchange(self, outgoing: Mapping[int, Any], sources: Iterable[int] | None = None) -> dict[int, Any]:
        if getcurrent() is not self.greenlet:
            self._misplaced()
        board, index, count, mail = self.board, self.index, self.count, self.mail
        fibers = board.fibers
        payload, encoded = b"", None
        for partner, value in outgoing.items():
            if type(partner) is not int or not 0 <= partner < count:
                partner = self._peer(partner)
            if partner in fibers:
                fibers[partner].post(index, as_received(value, "message"))
            else:
                if value is not encoded or not payload:  # one value for several partners is encoded once
                    payload, encoded = dumps(value, "message"), value
                board.letters.append((index, partner, payload))
                if len(payload) > LARGE_BYTES:
                    board.urgent = True
        self.sent.update(outgoing)
        wanted = outgoing
        if sources is not None:
            wanted, board.urgent = dict.fromkeys(map(self._peer, sources)), True
        self.calls += 1
        self.missing = {source for source in wanted if not mail[source]}
        if not self.missing:  # it yields all the same, so that its letters leave before it computes on
            heappush(board.ready, (self.calls, self.slot))
        board.hub.switch()
        self.unread -= len(wanted)
        return {source: mail[source].popleft() for source in wanted}

    def _collective(self, call: str, root: int, value: Any) -> Any:
        if getcurrent() is not self.greenlet:
            self._misplaced()
        board = self.board
        self.calls += 1
        self.offer = call, root
        board.offers[self.slot] = value
        board.offered += 1
        board.hub.switch()
        return board.verdict.value_for(self.index)

    def allreduce(self, value: Any, op: Op = "sum") -> Any:
        if op not in REDUCTIONS:
            raise JobError(f"{op!r} is not a reduction: choose from {', '.join(REDUCTIONS)}")
        if type(value) is np.float64:
            value, self.board.boxed = float(value), True
        elif type(value) is not float:
            value = collectives.operand(value, op)
        return self._collective(op, 0, value)

    def broadcast(self, value: Any = None, root: int = 0) -> Any:
        root = self._peer(root)
        return self._collective(BROADCAST, root, dumps(value) if root == self.index else None)

    def gather(self, value: Any, root: int = 0) -> list[Any] | None:
        values: list[Any] | None = self._collective(GATHER, self._peer(root), dumps(value))
        return values

    def allgather(self, value: Any) -> list[Any]:
        values: list[Any] = self._collective(ALLGATHER, 0, dumps(value))
        return values

    def emit(self, value: Any) -> None:
        if getcurrent() is not self.greenlet:
            self._misplaced()
        self.board.emit(self.index, dumps(value, "output"))
