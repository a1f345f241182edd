"""Runs one worker's blocks, each on a greenlet, so that a job's calls can block while the other blocks go on.

The engine does no I/O. Its owner calls `begin`, and then, until `finished`: `run` while `runnable`, send on what
`take_letters` and `take_contribution` give, and pass in what arrives with `deliver` and `resolve`.
After a JobError the engine is good only for `close`.
"""

import sys
from collections.abc import Callable, Container, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum
from heapq import heappop, heappush
from typing import Any

import numpy as np
from greenlet import GreenletExit, getcurrent
from msgspec import Struct
from numpy.typing import NDArray

from ebbtide.job import collectives
from ebbtide.job.api import Job, JobError, count_blocks
from ebbtide.job.collectives import Contribution, Verdict
from ebbtide.job.fiber import Alone, Board, Fiber
from ebbtide.job.frozen import freeze
from ebbtide.job.values import dump_parts, dump_state, dumps, loads, reloaded

SLICE_S = 0.001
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


def _vote(stop: object) -> bool:
    """A new state or a residual is true as well, and would end the job after one iteration with a wrong answer."""
    if isinstance(stop, int | np.integer | np.bool_) and stop in (0, 1):
        return bool(stop)
    raise JobError(
        f"`step` returned a value of type {type(stop).__name__}. Return True to stop, and False or None to go on; "
        "change `state` in place"
    )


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
        self._slots: list[Fiber] = []
        self._absent: set[int] = set()  # owned, but still on their way here
        self._withheld: dict[int, tuple[int, int]] = {}  # here, but not to run yet; with their places in the queue
        self._done: list[int] = []
        self._seconds: list[list[float]] = []
        self._board = Board(self._emit)
        self._outer_hook = sys.unraisablehook
        self._failure: JobError | None = None

    def begin(
        self, stage: Stage, iteration: int, owned: Sequence[int], first: Container[int] = (), withhold: bool = False
    ) -> None:
        """Start a stage, `first` ahead of the rest. SETUP creates blocks; others not yet held start when adopted.

        With `withhold`, those that are held start only when released.
        """
        if not self.finished:
            raise RuntimeError(f"{collectives.when(self._iteration)} has not finished")
        if list(owned) != self._owned:
            self._own([int(index) for index in owned])
        self._stage, self._iteration = stage, -1 if stage is Stage.SETUP else iteration
        self.finished, self.all_stop, self.collectives, self.result = not self._slots, True, 0, None
        self._done, self._board.urgent = [], False
        self._seconds = [[0.0] * len(self._slots)]
        for fiber in self._slots:
            fiber.calls = 0
            fiber.sent.clear()
            turn = -(fiber.index in first), fiber.slot
            if stage is not Stage.SETUP and fiber.index not in self.held:
                self._absent.add(fiber.index)
            elif withhold:
                self._withheld[fiber.index] = turn
            else:
                heappush(self._board.ready, turn)

    def release(self, index: int) -> None:
        """Lets the block start, if it is withheld."""
        if turn := self._withheld.pop(index, None):
            heappush(self._board.ready, turn)

    def _own(self, owned: list[int]) -> None:
        board = self._board
        former = board.fibers
        self._slots = [
            former.pop(index) if index in former else Fiber(board, index, self.blocks, self._serve) for index in owned
        ]
        for slot, fiber in enumerate(self._slots):
            fiber.slot = slot
        self._owned, board.offers = owned, [None] * len(owned)
        board.fibers = dict(zip(owned, self._slots, strict=True))
        for fiber in former.values():
            fiber.greenlet.throw()  # the collector cannot free a suspended greenlet that is part of a cycle

    def close(self) -> None:
        """Unwind every block, finished or not."""
        self._enter()
        try:
            self._own([])
        finally:
            sys.unraisablehook = self._outer_hook
        self._board.ready.clear()

    def _enter(self) -> None:
        self._board.hub = getcurrent()
        self._outer_hook, sys.unraisablehook = sys.unraisablehook, self._on_unraisable

    def _on_unraisable(self, event: "sys.UnraisableHookArgs") -> None:
        # ctypes and cffi only print what a callback raises, and let the C code go on with a made-up return value.
        # No exception can cross its frames, so the block is left where it stands and never resumed.
        running, hub, message = getcurrent(), self._board.hub, event.err_msg or ""
        if event.exc_value and running.parent is hub and ("ctypes callback" in message or "cffi callback" in message):
            for fiber in self._slots:
                if fiber.greenlet is running:
                    self._fail(fiber, event.exc_value)
            while True:
                with suppress(GreenletExit):
                    self._board.hub.switch()
        self._outer_hook(event)

    def _fail(self, fiber: Fiber, error: BaseException) -> None:
        where = "result" if self._stage is Stage.RESULT else collectives.when(self._iteration)
        self._failure = JobError.caused_by(error, f"block {fiber.index} failed in {where}", fiber.index)

    def _serve(self, fiber: Fiber) -> None:
        # One greenlet serves all of a block's iterations, since starting one costs as much as several switches.
        while True:
            try:
                self._perform(fiber)
            except BaseException as error:
                self._fail(fiber, error)
                return
            fiber.constant = fiber.cache = None  # a block that moves away must leave no memory behind
            self._done.append(fiber.index)
            self._board.hub.switch()

    def _perform(self, fiber: Fiber) -> None:
        job, index = self.job, fiber.index
        if self._stage is Stage.SETUP:
            self.held[index] = self._furnish(index, self._make_constant(index))
        held = self.held[index]
        fiber.constant, fiber.cache, fiber.iteration = held.constant, held.cache, self._iteration
        if self._stage is Stage.STEP:
            stop = job.step(fiber, held.state)
            if stop is None or stop is False or not _vote(stop):
                self.all_stop = False
        elif self._stage is Stage.SETUP:
            held.state = reloaded(dump_state(job.setup(fiber)))
        else:
            result = job.result(fiber, held.state)
            if index == 0:
                self.result = dumps(result, "result")

    def _emit(self, index: int, value: bytes) -> None:
        if self._stage is Stage.RESULT:
            raise JobError("the result hook cannot emit; return the value instead")
        self.held[index].outputs.append(Emitted(self._iteration, index, value))

    def _make_constant(self, index: int) -> Any:
        """Constant and state pass through the codec, so that they start out as they would be after any move."""
        return reloaded(dump_parts(self.job.constant(Alone(index, self.blocks, None)), "constant"))

    def new_constant(self, index: int) -> Any:
        """For a block whose state comes from another job, and which is therefore never set up."""
        try:
            return self._make_constant(index)
        except BaseException as error:
            raise JobError.caused_by(error, f"block {index} failed in constant", index) from error

    def _furnish(self, index: int, constant: Any) -> Held:
        constant = freeze(constant)
        return Held(None, constant, self.job.cache(Alone(index, self.blocks, constant)), [])

    def stock(self, index: int, constant: Any) -> None:
        """Ahead of a move or a restore: keep the block's decoded constant, and build its cache."""
        try:
            self._stocked[index] = self._furnish(index, constant)
        except BaseException as error:
            raise JobError.caused_by(error, f"block {index} failed to rebuild its cache", index) from error

    def unstock(self) -> None:
        """Forget the stocked blocks that never came."""
        self._stocked.clear()

    def adopt(self, index: int, state: Any, outputs: Iterable[Emitted]) -> None:
        """A stocked block arrives, before or after the `begin` that first owns it."""
        held = self.held[index] = self._stocked.pop(index)
        held.state, held.outputs = state, list(outputs)
        if index in self._absent:
            self._absent.remove(index)
            heappush(self._board.ready, (-1, self._board.fibers[index].slot))  # its neighbours have been waiting

    def remove(self, index: int) -> Held:
        """Give up a block, between iterations."""
        return self.held.pop(index)

    @property
    def runnable(self) -> bool:
        return bool(self._board.ready)

    @property
    def expecting(self) -> bool:
        """Some owned block has not arrived, or is withheld."""
        return bool(self._absent or self._withheld)

    def run(self, for_s: float = SLICE_S) -> None:
        """Start blocks for this long, those that are furthest behind first.

        It returns early when letters wait and the next block is a call ahead, so that edges leave before the
        long computation that follows an exchange. After an urgent letter, `for_s` is at most `SLICE_S`.
        """
        board, slots, clock = self._board, self._slots, self._clock
        ready = board.ready
        if not ready:
            return
        seconds = self._seconds[self.collectives % MAX_PHASES]
        started = clock()
        deadline, soon = started + for_s, started + SLICE_S
        self._enter()
        try:
            while True:
                calls, slot = heappop(ready)
                slots[slot].greenlet.switch()
                now = clock()
                seconds[slot] += now - started
                started = now
                if self._failure is not None:
                    raise self._failure
                if not ready or now >= (soon if board.urgent else deadline) or (board.letters and ready[0][0] > calls):
                    break
        finally:
            sys.unraisablehook = self._outer_hook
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
        letters, self._board.letters = self._board.letters, []
        return letters

    def deliver(self, source: int, destination: int, payload: bytes) -> None:
        """Take in a letter of the current iteration."""
        if self.finished:
            raise self._unreceived(source, destination)
        self._board.fibers[destination].post(source, loads(payload))

    def take_contribution(self) -> Contribution | None:
        """This worker's part in a collective: given once, when every owned block waits in it."""
        board, slots = self._board, self._slots
        if not board.offered or (board.offered < len(slots) and not self._done):
            return None
        offer = slots[0].offer
        for fiber in slots:
            if fiber.offer != offer:
                raise self._mismatch()
        assert offer is not None
        offers, boxed = board.offers, board.boxed
        board.offers, board.offered, board.boxed = [None] * len(slots), 0, False
        return collectives.contribute(self._tree, *offer, self._iteration, self._owned, offers, boxed)

    def _mismatch(self) -> JobError:
        deeds = {f"called {collectives.describe(*fiber.offer)}": fiber.index for fiber in self._slots if fiber.offer}
        if self._done:
            deeds["returned without calling it"] = self._done[0]
        (deed, block), *_, (other_deed, other) = deeds.items()
        return collectives.mismatch(self._iteration, block, deed, other, other_deed)

    def resolve(self, verdict: Verdict) -> None:
        """End the collective that was contributed to."""
        self._board.verdict = verdict
        self.collectives += 1
        if self.collectives < MAX_PHASES:
            self._seconds.append([0.0] * len(self._slots))
        for fiber in self._slots:
            fiber.offer = None
            heappush(self._board.ready, (fiber.calls, fiber.slot))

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
