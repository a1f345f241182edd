"""Runs one worker's blocks, each on a greenlet, so that a job's calls can block while the other blocks go on.

The engine does no I/O. Its owner calls `begin`, and then, until `finished`: `run` while `runnable`, send on what
`take_letters` and `take_contribution` give, and pass in what arrives with `deliver` and `resolve`.
After a JobError the engine is good only for `close`.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from enum import Enum
from heapq import heappop, heappush
from typing import Any, NoReturn

import numpy as np
from greenlet import getcurrent, greenlet
from msgspec import Struct
from numpy.typing import NDArray

from ebbtide.job import collectives
from ebbtide.job.api import Block, Job, JobError, Op, count_blocks
from ebbtide.job.collectives import ALLGATHER, BROADCAST, GATHER, REDUCTIONS, Contribution, Verdict
from ebbtide.job.frozen import freeze
from ebbtide.job.values import dump_parts, dump_state, dumps, loads

SLICE_S = 0.001  # how long `run` keeps starting blocks before its owner may look at the network again
MAX_PHASES = 64


class Stage(Enum):
    SETUP = "setup"
    STEP = "step"
    RESULT = "result"


class Emitted(Struct, array_like=True):
    iteration: int
    block: int
    value: bytes


@dataclass
class Held:
    """A block at rest."""

    state: Any
    constant: Any
    cache: Any
    outputs: list[Emitted]


class _Alone(Block):
    """What the `constant` and `cache` hooks get. They may run while no other block does, so it cannot communicate."""

    def __init__(self, index: int, count: int, constant: Any) -> None:
        self.index, self.count, self.iteration, self.constant, self.cache = index, count, -1, constant, None

    def _refuse(self, *_args: Any, **_kwargs: Any) -> NoReturn:
        raise JobError("the constant and cache hooks cannot communicate or emit; do that in setup")

    exchange = allreduce = broadcast = gather = allgather = emit = _refuse


class _Fiber(Block):
    """A block at work. Its calls note what they wait for, and switch to the engine."""

    __slots__ = ("calls", "engine", "greenlet", "held", "mail", "missing", "offer", "sent", "slot", "unread")

    def __init__(self, engine: "Engine", index: int) -> None:
        self.engine, self.index, self.count = engine, index, engine.blocks
        self.greenlet = greenlet(self._serve)
        self.slot = 0  # its place among the owned blocks
        self.calls = 0
        self.held: Held | None = None
        self.mail: defaultdict[int, deque[bytes]] = defaultdict(deque)
        self.unread = 0
        self.missing: set[int] = set()  # the sources that its exchange still waits for
        self.sent: set[int] = set()
        self.offer: tuple[str, int] | None = None  # the collective that it waits in: call and root

    def _serve(self) -> None:
        # One greenlet serves all of a block's iterations, since starting one costs several switches.
        engine = self.engine
        while True:
            try:
                self._perform()
            except BaseException as error:
                where = "result" if engine._stage is Stage.RESULT else collectives.when(engine._iteration)
                engine._failure = JobError.caused_by(error, f"block {self.index} failed in {where}")
                return
            self.held = self.constant = self.cache = None  # a block that moves away must leave no memory behind
            engine._done.append(self.index)
            engine._hub.switch()

    def _perform(self) -> None:
        engine, job = self.engine, self.engine.job
        if engine._stage is Stage.SETUP:
            # Both are passed through the codec, so that they start out as they would be after any move.
            constant = job.constant(_Alone(self.index, self.count, None))
            held = engine._furnish(self.index, loads(bytearray().join(dump_parts(constant, "constant"))))
            del constant
        else:
            held = engine.held[self.index]
        self.held, self.constant, self.cache, self.iteration = held, held.constant, held.cache, engine._iteration
        if engine._stage is Stage.STEP:
            if not job.step(self, held.state):
                engine.all_stop = False
        elif engine._stage is Stage.SETUP:
            held.state = loads(bytearray().join(dump_state(job.setup(self))))
            engine.held[self.index] = held
        else:
            result = job.result(self, held.state)
            if self.index == 0:
                engine.result = dumps(result, "result")

    def post(self, source: int, payload: bytes) -> None:
        self.mail[source].append(payload)
        self.unread += 1
        missing = self.missing
        if source in missing:
            missing.remove(source)
            if not missing:
                heappush(self.engine._ready, (self.calls, self.slot))

    def _peer(self, number: Any) -> int:
        if not isinstance(number, int | np.integer) or not 0 <= number < self.count:
            raise JobError(f"{number!r} is not a block: this job's blocks are 0 to {self.count - 1}")
        return int(number)

    def _misplaced(self) -> NoReturn:
        raise JobError(f"block {self.index} can be used only by the hook that it was passed to, on the same thread")

    def exchange(self, outgoing: Mapping[int, Any], sources: Iterable[int] | None = None) -> dict[int, Any]:
        if getcurrent() is not self.greenlet:
            self._misplaced()
        engine, index, count, mail = self.engine, self.index, self.count, self.mail
        fibers = engine._fibers
        for partner, value in outgoing.items():
            if type(partner) is not int or not 0 <= partner < count:
                partner = self._peer(partner)
            if partner in fibers:
                fibers[partner].post(index, dumps(value, "message"))
            else:
                engine._letters.append((index, partner, dumps(value, "message")))
        self.sent.update(outgoing)
        wanted = outgoing if sources is None else dict.fromkeys(map(self._peer, sources))
        self.calls += 1
        self.missing = {source for source in wanted if not mail[source]}
        if not self.missing:  # it yields all the same, so that its letters leave before it computes on
            heappush(engine._ready, (self.calls, self.slot))
        engine._hub.switch()
        self.unread -= len(wanted)
        return {source: loads(mail[source].popleft()) for source in wanted}

    def _collective(self, call: str, root: int, value: Any) -> Any:
        if getcurrent() is not self.greenlet:
            self._misplaced()
        engine = self.engine
        self.calls += 1
        self.offer = call, root
        engine._offers[self.slot] = value
        engine._offered += 1
        engine._hub.switch()
        return engine._verdict.value_for(self.index)

    def allreduce(self, value: Any, op: Op = "sum") -> Any:
        if op not in REDUCTIONS:
            raise JobError(f"{op!r} is not a reduction: choose from {', '.join(REDUCTIONS)}")
        if type(value) is np.float64:
            value, self.engine._boxed = float(value), True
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
        if self.held is None or getcurrent() is not self.greenlet:
            self._misplaced()
        if self.engine._stage is Stage.RESULT:
            raise JobError("the result hook cannot emit; return the value instead")
        self.held.outputs.append(Emitted(self.engine._iteration, self.index, dumps(value, "output")))


class Engine:
    def __init__(self, job: Job, clock: Callable[[], float]) -> None:
        self.job = job
        self.blocks = count_blocks(job)
        self.held: dict[int, Held] = {}
        self.finished = True
        self.all_stop = False  # every owned block's step returned true; meaningful once finished
        self.collectives = 0
        self.result: bytes | None = None
        self._clock = clock
        self._tree = collectives.Tree(self.blocks)
        self._stocked: dict[int, Held] = {}
        self._stage, self._iteration = Stage.SETUP, -1
        self._owned: list[int] = []
        self._fibers: dict[int, _Fiber] = {}
        self._slots: list[_Fiber] = []
        self._absent: set[int] = set()  # owned, but still on their way here
        self._ready: list[tuple[int, int]] = []  # a heap of (calls made, slot)
        self._done: list[int] = []
        self._letters: list[tuple[int, int, bytes]] = []
        self._offers: list[Any] = []
        self._offered = 0
        self._boxed = False
        self._verdict = Verdict(None)
        self._seconds: list[list[float]] = []
        self._hub = getcurrent()
        self._failure: JobError | None = None

    def begin(self, stage: Stage, iteration: int, owned: Sequence[int]) -> None:
        """Start a stage. SETUP creates the blocks; otherwise those not yet held start when they are adopted."""
        if not self.finished:
            raise RuntimeError(f"{collectives.when(self._iteration)} has not finished")
        if list(owned) != self._owned:
            self._own([int(index) for index in owned])
        self._stage, self._iteration = stage, -1 if stage is Stage.SETUP else iteration
        self.finished, self.all_stop, self.collectives, self.result = not self._slots, True, 0, None
        self._done = []
        self._seconds = [[0.0] * len(self._slots)]
        for fiber in self._slots:
            fiber.calls = 0
            fiber.sent.clear()
            if stage is Stage.SETUP or fiber.index in self.held:
                self._ready.append((0, fiber.slot))
            else:
                self._absent.add(fiber.index)

    def _own(self, owned: list[int]) -> None:
        former = self._fibers
        self._owned, self._offers = owned, [None] * len(owned)
        self._fibers = {index: former.pop(index, None) or _Fiber(self, index) for index in owned}
        self._slots = list(self._fibers.values())
        for slot, fiber in enumerate(self._slots):
            fiber.slot = slot
        for fiber in former.values():
            fiber.greenlet.throw()  # the collector cannot free a suspended greenlet that is part of a cycle

    def close(self) -> None:
        """Unwind every block, finished or not."""
        self._hub = getcurrent()
        self._own([])
        self._ready.clear()

    def _furnish(self, index: int, constant: Any) -> Held:
        constant = freeze(constant)
        return Held(None, constant, self.job.cache(_Alone(index, self.blocks, constant)), [])

    def stock(self, index: int, constant: Any) -> None:
        """Ahead of a move or a restore: keep the block's decoded constant, and build its cache."""
        try:
            self._stocked[index] = self._furnish(index, constant)
        except BaseException as error:
            raise JobError.caused_by(error, f"block {index} failed to rebuild its cache") from error

    def unstock(self) -> None:
        """Forget the stocked blocks that never came."""
        self._stocked.clear()

    def adopt(self, index: int, state: Any, outputs: Iterable[Emitted]) -> None:
        """A stocked block arrives, before or after the `begin` that first owns it."""
        held = self.held[index] = self._stocked.pop(index)
        held.state, held.outputs = state, list(outputs)
        if index in self._absent:
            self._absent.remove(index)
            heappush(self._ready, (0, self._fibers[index].slot))

    def remove(self, index: int) -> Held:
        """Give up a block, between iterations."""
        return self.held.pop(index)

    @property
    def runnable(self) -> bool:
        return bool(self._ready)

    def run(self) -> None:
        """Run blocks for about a millisecond, those that are furthest behind first.

        It returns early when letters wait and the next block is a call ahead, so that edges leave before the
        long computation that follows an exchange.
        """
        ready, slots, clock = self._ready, self._slots, self._clock
        if not ready:
            return
        self._hub = getcurrent()
        seconds = self._seconds[self.collectives % MAX_PHASES]
        started = clock()
        deadline = started + SLICE_S
        while True:
            calls, slot = heappop(ready)
            slots[slot].greenlet.switch()
            now = clock()
            seconds[slot] += now - started
            started = now
            if self._failure is not None:
                raise self._failure
            if not ready or now >= deadline or (self._letters and ready[0][0] > calls):
                break
        if len(self._done) == len(slots):
            self._finish()

    def _finish(self) -> None:
        self.finished = True
        for fiber in self._slots:
            if fiber.unread:
                raise self._unreceived(min(source for source, box in fiber.mail.items() if box), fiber.index)

    def _unreceived(self, source: int, destination: int) -> JobError:
        return JobError(
            f"in {collectives.when(self._iteration)}, block {source} sent a message "
            f"that block {destination} never received"
        )

    def take_letters(self) -> list[tuple[int, int, bytes]]:
        """(source, destination, payload) for blocks on other workers, in the order sent."""
        letters, self._letters = self._letters, []
        return letters

    def deliver(self, source: int, destination: int, payload: bytes) -> None:
        """Take in a letter of the current iteration."""
        if self.finished:
            raise self._unreceived(source, destination)
        self._fibers[destination].post(source, payload)

    def take_contribution(self) -> Contribution | None:
        """This worker's part in a collective: given once, when every owned block waits in it."""
        slots = self._slots
        if not self._offered or (self._offered < len(slots) and not self._done):
            return None
        offer = slots[0].offer
        for fiber in slots:
            if fiber.offer != offer:
                raise self._mismatch()
        assert offer is not None
        offers, boxed = self._offers, self._boxed
        self._offers, self._offered, self._boxed = [None] * len(slots), 0, False
        return collectives.contribute(self._tree, *offer, self._iteration, self._owned, offers, boxed)

    def _mismatch(self) -> JobError:
        deeds = {f"called {collectives.describe(*fiber.offer)}": fiber.index for fiber in self._slots if fiber.offer}
        if self._done:
            deeds["returned without calling it"] = self._done[0]
        (deed, block), *_, (other_deed, other) = deeds.items()
        return collectives.mismatch(self._iteration, block, deed, other, other_deed)

    def resolve(self, verdict: Verdict) -> None:
        """End the collective that was contributed to."""
        self._verdict = verdict
        self.collectives += 1
        if self.collectives < MAX_PHASES:
            self._seconds.append([0.0] * len(self._slots))
        for fiber in self._slots:
            fiber.offer = None
            heappush(self._ready, (fiber.calls, fiber.slot))

    def timings(self) -> NDArray[np.float32]:
        """Seconds in the job's code, by [phase, owned block]. Each collective ends a phase; p is in row p % 64."""
        return np.array(self._seconds, np.float32)

    def partners(self) -> dict[int, list[int]]:
        """Whom each block sent to in this iteration."""
        return {fiber.index: sorted(map(int, fiber.sent)) for fiber in self._slots}

    def waiting(self) -> list[str]:
        """What each stopped block waits for, to explain a deadlock."""
        lines = []
        for fiber in self._slots:
            if fiber.index in self._absent:
                lines.append(f"block {fiber.index} has not arrived")
            elif fiber.missing:
                sources = ", ".join(f"block {source}" for source in sorted(fiber.missing))
                lines.append(f"block {fiber.index} waits in exchange for {sources}")
            elif fiber.offer:
                lines.append(f"block {fiber.index} waits in {collectives.describe(*fiber.offer)}")
        return lines
