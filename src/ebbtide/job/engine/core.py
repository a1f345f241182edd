"""Runs one worker's blocks, each on a greenlet, so that a job's calls can block while the other blocks go on.

The engine does no I/O. Its owner calls `begin`, and then, until `finished`: calls `run` while `runnable`, sends on what
`take_outbox` and `take_contribution` give, and passes in what arrives with `deliver` and `resolve`.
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
from numpy.typing import NDArray

from ebbtide.job.api import Job, JobError
from ebbtide.job.engine import alltoall, collectives
from ebbtide.job.engine.collectives import WORLD, CollectiveResult, Contribution
from ebbtide.job.engine.fiber import Fiber, OutgoingMessage, SharedState
from ebbtide.job.engine.local_group import LocalGroup
from ebbtide.job.engine.mailbox import ALLTOALL, KIND_MASK, SOURCE_MASK
from ebbtide.job.engine.rendezvous import RendezvousMessage
from ebbtide.job.frozen import thawed
from ebbtide.job.output import ArrayPart, Emitted
from ebbtide.job.process.position import BLOCK, tracker
from ebbtide.job.ranks import c_settings, constants, losses, mpi_memory
from ebbtide.job.ranks.rank import Rank, Ranks
from ebbtide.job.spec import Variables
from ebbtide.job.values import Parts, dump_state, dumps

SLICE_S = 0.001
MAX_PHASES = 64


class Stage(Enum):
    """Which of the job's hooks the blocks are to run."""

    SETUP = "setup"
    STEP = "step"
    RESULT = "result"


@dataclass
class HeldBlock:
    """All that a worker holds of one block between iterations."""

    state: Any
    constant: Any  # as it is stored and sent
    cache: Any
    outputs: list[Emitted]
    rank: Rank
    own_constant: Any = None  # as the job sees it
    was_saved: bool = False  # on this worker

    def save_variables(self) -> Parts:
        self.was_saved = True
        return self.rank.save(self.state, self.cache)

    @property
    def readable_state(self) -> Any:
        """The state, or a copy of it if it lies in memory that the blocks take turns with."""
        return self.rank.make_readable(self.state)


def _vote(stop: object) -> bool:
    """Accepts only a flag from `step`. A new state or a residual is true too, and would silently end the job early."""
    if isinstance(stop, int | np.integer | np.bool_) and stop in (0, 1):
        return bool(stop)
    raise JobError(
        f"`step` returned a value of type {type(stop).__name__}. Return True to stop, and False or None to go on; "
        "change `state` in place"
    )


class Engine:
    """Takes the blocks of one worker through the setup, an iteration or the result, and passes their messages.

    A block is *owned* if the current iteration expects this worker to run it, and *held* if its data is here.
    """

    def __init__(self, ranks: Ranks | Job, clock: Callable[[], float]) -> None:
        self.ranks = Ranks(ranks) if isinstance(ranks, Job) else ranks
        self.blocks = self.ranks.blocks
        self.held: dict[int, HeldBlock] = {}
        self.finished = True
        self.all_stop = False  # every owned block's step returned true; meaningful once finished
        self.collectives = 0
        self.result: bytes | None = None
        # Encodes a block's output or the result. A worker replaces it, to send large values straight to the store.
        self.encode_output: Callable[[int, Any, str], bytes] = lambda _, value, name: dumps(value, name)
        self._clock, self._interrupted = clock, False
        self.stage, self.iteration = Stage.SETUP, -1
        self.owned: list[int] = []
        self._slots: list[Fiber] = []
        self._absent: set[int] = set()  # owned, but still on their way here
        self._withheld: dict[int, tuple[int, int]] = {}  # here, but not to run yet; with their places in the queue
        self._done: list[int] = []
        self._seconds: list[list[float]] = []
        self.shared = SharedState(self._emit, clock)
        self._world = LocalGroup(WORLD, range(self.blocks), ())
        self.critical_path = self.shared.critical_path
        self._outer_unraisable_hook = sys.unraisablehook
        self._failure: JobError | None = None
        self._got_rendezvous = False  # a large message has come from another worker in this iteration
        self._peers_waited = False

    def begin(
        self, stage: Stage, iteration: int, owned: Sequence[int], first: Container[int] = (), withhold: bool = False
    ) -> None:
        """Start a stage, `first` ahead of the rest. SETUP creates blocks; others not yet held start when adopted.

        With `withhold`, those that are held start only when released.
        """
        if not self.finished:
            raise RuntimeError(f"{collectives.when(self.iteration)} has not finished")
        self._peers_waited, self._got_rendezvous = self._got_rendezvous or len(self.shared.local_groups) > 1, False
        if list(owned) != self.owned:
            self._own([int(index) for index in owned])
        self.stage, self.iteration = stage, -1 if stage is Stage.SETUP else iteration
        self.finished, self.all_stop, self.collectives, self.result = not self._slots, True, 0, None
        self._done, self.shared.urgent, self.shared.in_result = [], False, stage is Stage.RESULT
        self._seconds = [[0.0] * len(self._slots)]
        self.shared.seconds = self._seconds[0]
        self._world.turn, self.shared.local_groups = 0, {WORLD: self._world}
        self.shared.claims.clear()
        for fiber in self._slots:
            fiber.reset(self._world)
            turn = -(fiber.index in first), fiber.slot
            if stage is not Stage.SETUP and fiber.index not in self.held:
                self._absent.add(fiber.index)
            elif withhold:
                self._withheld[fiber.index] = turn
            else:
                heappush(self.shared.ready, turn)

    def release(self, index: int) -> None:
        """Lets the block start, if it is withheld."""
        if turn := self._withheld.pop(index, None):
            heappush(self.shared.ready, turn)

    def _own(self, owned: list[int]) -> None:
        shared = self.shared
        former = shared.fibers
        self._slots = [
            former.pop(index) if index in former else Fiber(shared, index, self.blocks, self._serve) for index in owned
        ]
        for slot, fiber in enumerate(self._slots):
            fiber.slot = slot
        self.owned = owned
        shared.fibers = dict(zip(owned, self._slots, strict=True))
        self._world = LocalGroup(WORLD, range(self.blocks), shared.fibers)
        for fiber in former.values():
            if fiber.context and not self.finished:  # its `finally` clauses are about to run
                fiber.context.enter()
            fiber.greenlet.throw()  # the collector cannot free a suspended greenlet that is part of a cycle

    def close(self) -> None:
        """Unwind every block, finished or not."""
        self._enter()
        try:
            self._own([])
        finally:
            sys.unraisablehook = self._outer_unraisable_hook
        self.shared.ready.clear()

    def _enter(self) -> None:
        self.shared.hub = getcurrent()
        self._outer_unraisable_hook, sys.unraisablehook = sys.unraisablehook, self._on_unraisable

    def _on_unraisable(self, event: "sys.UnraisableHookArgs") -> None:
        # ctypes and cffi only print what a callback raises, and let the C code go on with a made-up return value.
        # No exception can cross its frames, so the block is left where it stands and never resumed.
        running, hub, message = getcurrent(), self.shared.hub, event.err_msg or ""
        if event.exc_value and running.parent is hub and ("ctypes callback" in message or "cffi callback" in message):
            for fiber in self._slots:
                if fiber.greenlet is running:
                    self._fail(fiber, event.exc_value)
            while True:
                with suppress(GreenletExit):
                    self.shared.hub.switch()
        self._outer_unraisable_hook(event)

    def _fail(self, fiber: Fiber, error: BaseException) -> None:
        if isinstance(error, JobError) and error.__cause__ and fiber.index not in self.held:
            self._failure = error  # the import or the constructor has failed, as its text says
            return
        where = "result" if self.stage is Stage.RESULT else collectives.when(self.iteration)
        self._failure = JobError.caused_by(error, f"block {fiber.index} failed in {where}", fiber.index)

    def _serve(self, fiber: Fiber) -> None:
        # One greenlet serves all of a block's iterations, since starting one costs as much as several switches.
        while True:
            try:
                self._perform(fiber)
            except BaseException as error:
                self._fail(fiber, error)
                return
            fiber.block.constant = fiber.block.cache = None  # a block that moves away must leave no memory behind
            self._done.append(fiber.index)
            self.shared.hub.switch()

    def _perform(self, fiber: Fiber) -> None:
        index = fiber.index
        if self.stage is Stage.SETUP:
            rank = self.ranks.build(index, again=False)
            fiber.leave()  # under MPI the ranks would be built side by side, so that is not counted here
            self.held[index] = self._held(rank, constants.build_first(rank))
            self.shared.resumed += rank.overhead_s
        held = self.held[index]
        rank, block = held.rank, held.rank.block
        if fiber.block is not block:
            block._fiber, block._local_group = fiber, fiber.block._local_group
            fiber.block, fiber.context, fiber.greenlet.gr_context = block, rank.context, rank.contextvars
            if rank.context:
                rank.context.enter()
                c_settings.set_float_mode(rank.context.float_mode)
        block.constant, block.cache, block.iteration = held.own_constant, held.cache, self.iteration
        if self.stage is Stage.SETUP:
            returned = rank.job.setup(block)
        else:
            fiber.leave()
            returned = (rank.job.step if self.stage is Stage.STEP else rank.job.result)(block, held.state)
        if self.stage is Stage.RESULT:
            rank.check_result()
        if rank.lost and (used := list(filter(losses.was_used, rank.lost))):  # the job has caught the error
            raise losses.LostError(losses.explanation_of(used[0]))
        if losses.raised and rank.context and rank.context in losses.raised:
            raise losses.LostError(losses.raised[rank.context])
        held.cache = block.cache
        if rank.context:
            rank.context.float_mode = c_settings.float_mode()
        fiber.conclude()
        if self.stage is Stage.STEP:
            if returned is None or returned is False or not _vote(returned):
                self.all_stop = False
        elif self.stage is Stage.SETUP:
            dump_state(returned)  # which refuses what could not be saved
            held.state = thawed(returned)
        elif index == 0:
            self.result = self.encode_output(0, returned, "result")

    def _emit(self, index: int, value: Any) -> None:
        placement = None
        if type(value) is ArrayPart:
            value, placement = value
        elif self.stage is Stage.RESULT:
            raise JobError("the result hook cannot emit; return the value instead")
        encoded = self.encode_output(index, value, "output")
        self.held[index].outputs.append(Emitted(self.iteration, index, encoded, placement))

    def pause(self, index: int) -> None:
        """Called on the block's own greenlet. The other blocks go on, and this one does when it is released."""
        fiber = self.shared.fibers[index]
        self._withheld[index] = fiber.calls, fiber.slot
        fiber.count_time()
        self.shared.hub.switch()

    @staticmethod
    def _held(rank: Rank, built: constants.Built) -> HeldBlock:
        return HeldBlock(None, built.stored, built.cache, [], rank, built.constant)

    def build(self, index: int, constant: Any, new_constant: bool = False) -> HeldBlock:
        """Builds a block for a move or a restore. One whose state comes from another job needs a `new_constant`."""
        tracker.enter("cache", block=index)
        doing = ""
        try:
            rank = self.ranks.build(index, again=not new_constant)
            doing = "in constant or cache" if new_constant else "to rebuild its cache"
            return self._held(
                rank, constants.build_first(rank) if new_constant else constants.build_again(rank, constant)
            )
        except BaseException as error:
            if new_constant or not self.ranks.may_repeat(error):
                if isinstance(error, JobError) and not doing:
                    raise  # the import or the constructor has failed, as its text says
                raise JobError.caused_by(error, f"block {index} failed {doing or 'to be built'}", index) from error
            if doing:
                rank.close()
                del rank
        finally:
            tracker.leave()
        return self.build(index, constant)

    def adopt(
        self,
        held: HeldBlock,
        state: Any,
        variables: memoryview | None,
        outputs: Iterable[Emitted] = (),
        inherits: Variables | None = None,
    ) -> None:
        """A block that has been built arrives, before or after the `begin` that first owns it."""
        index = held.rank.block.index
        held.state, held.outputs = state, list(outputs)
        if variables is None and inherits != "new":
            held.rank.restore_without_variables()
        elif variables:
            tracker.enter("cache", block=index)
            try:
                held.state, held.cache = held.rank.restore(variables, state, held.cache, inherits)
            finally:
                tracker.leave()
        self.held[index] = held
        if index in self._absent:
            self._absent.remove(index)
            heappush(self.shared.ready, (-1, self.shared.fibers[index].slot))  # its neighbours have been waiting

    def loss_behind(self, error: JobError) -> str | None:
        """What a move or a restore has lost, if that may have caused the error."""
        is_older = any(held.rank.is_from_older_release for held in self.held.values())
        if is_older and isinstance(cause := error.__cause__, FileNotFoundError):
            return f"the job may need a file or folder that an earlier release did not save ({cause})"
        return losses.behind(error, [lost for held in self.held.values() for lost in held.rank.lost])

    def remove(self, index: int) -> HeldBlock:
        """Give up a block, between iterations."""
        return self.held.pop(index)

    @property
    def runnable(self) -> bool:
        shared = self.shared
        return bool(shared.ready or shared.gathered or shared.unmatched)

    @property
    def waits(self) -> int:
        """How often the first block has waited for others in this iteration."""
        return self._slots[0].calls if self._slots else 0

    @property
    def peers_waiting(self) -> bool:
        """Whether other workers may wait for this one to take their messages, judging by this iteration and the last.

        They do so after a zero-copy send, or in a collective of a group that leaves other blocks running.
        """
        return self._peers_waited or self._got_rendezvous or len(self.shared.local_groups) > 1

    @property
    def expecting(self) -> bool:
        """Some owned block has not arrived, or is withheld."""
        return bool(self._absent or self._withheld)

    def run(self, for_s: float = SLICE_S) -> None:
        """Start blocks for this long, those that are furthest behind first.

        It returns early when the outbox has messages and the next block is a call ahead, so that they leave before the
        long computation that follows an exchange. After an urgent message, `for_s` is at most `SLICE_S`.
        """
        shared, slots, clock = self.shared, self._slots, self._clock
        ready = shared.ready
        while shared.unmatched and not ready and not shared.gathered:
            # No send may depend on its receive, or a job could deadlock at one size and not at another.
            shared.unmatched.pop().buffer_unmatched()
        if not ready:
            return
        started, gathered, self._interrupted = clock(), shared.gathered, False
        deadline, soon = started + for_s, started + min(for_s, SLICE_S)
        self._enter()
        tracker.enter(self.stage.value, self.iteration)
        position = tracker.words
        try:
            while True:
                calls, slot = heappop(ready)
                fiber = slots[slot]
                position[BLOCK] = fiber.index
                if fiber.context:
                    fiber.context.enter()
                fiber.greenlet.switch()
                if self._failure is not None:
                    raise self._failure
                if not ready or gathered or self._interrupted or (shared.outbox and ready[0][0] > calls):
                    break
                if clock() >= (soon if shared.urgent else deadline):
                    break
        finally:
            tracker.leave()
            sys.unraisablehook = self._outer_unraisable_hook
        if len(self._done) == len(slots):
            self._finish()

    def interrupt(self) -> None:
        """Makes `run` return as soon as the running block yields, even if others are ready."""
        self._interrupted = True

    def _finish(self) -> None:
        self.finished = True
        mpi_memory.unlink_shared_memory()  # a hook may have started MPI
        for fiber in self._slots:
            if fiber.mailbox.arrived:
                raise self._unreceived(min(fiber.mailbox.arrived), fiber.index)
        self.shared.unmatched.clear()

    def _unreceived(self, key: int, destination: int) -> JobError:
        if key & KIND_MASK == ALLTOALL:
            return alltoall.unjoined(self.iteration, key, destination)
        return JobError(
            f"in {collectives.when(self.iteration)}, block {key & SOURCE_MASK} sent a message "
            f"that block {destination} never received"
        )

    def take_outbox(self) -> list[OutgoingMessage]:
        """(key, destination, payload) for blocks on other workers, in the order sent."""
        return self.take_timed_outbox()[0]

    def take_timed_outbox(self) -> tuple[list[OutgoingMessage], list[float]]:
        """As `take_outbox`, with what the critical-path clock read when each message was sent."""
        shared = self.shared
        taken = shared.outbox, shared.sent_s
        shared.outbox, shared.sent_s = [], []
        return taken

    def deliver(self, key: int, destination: int, payload: bytes | RendezvousMessage, arrival_s: float = 0.0) -> None:
        """Takes in a message of the current iteration from another worker."""
        if self.finished:
            raise self._unreceived(key, destination)
        if type(payload) is not bytes:
            self._got_rendezvous = True
        self.shared.fibers[destination].mailbox.put_encoded(key, payload, arrival_s)

    def take_contribution(self) -> Contribution | None:
        """This worker's part in a collective: given once, when every owned block of the group waits in it."""
        shared, world = self.shared, self._world
        if shared.gathered:
            return shared.gathered.pop().contribute(self.iteration, shared.critical_path.now_s)
        if self._done and world.call:
            raise collectives.mismatch(self.iteration, world.caller, world.call, self._done[0], None)
        return None

    def resolve(self, result: CollectiveResult) -> None:
        """End the collective that was contributed to, if this worker has any block in its group."""
        shared = self.shared
        if (local_group := shared.local_groups.get(result.group)) is None:
            return
        local_group.resolve(result)
        if local_group is self._world:
            self.collectives += 1
            if self.collectives < MAX_PHASES:
                self._seconds.append([0.0] * len(self._slots))
            shared.seconds = self._seconds[self.collectives % MAX_PHASES]
        for block in local_group.blocks:
            fiber = shared.fibers[block]
            fiber.local_group = None
            heappush(shared.ready, (fiber.calls, fiber.slot))

    def timings(self) -> NDArray[np.float32]:
        """Seconds in the job's code, by [phase, owned block]. Time within a block's calls is left out.

        Each collective of all blocks ends a phase. Phase p is in row p % 64.
        """
        return np.array(self._seconds, np.float32)

    def partners(self) -> dict[int, list[int]]:
        """Whom each block sent to in this iteration."""
        return {fiber.index: sorted(fiber.sent) for fiber in self._slots}

    def waiting(self) -> list[str]:
        """What each stopped block waits for, to explain a deadlock."""
        lines = []
        for fiber in self._slots:
            if fiber.index in self._absent:
                lines.append(f"block {fiber.index} has not arrived")
            elif line := fiber.waiting():
                lines.append(line)
        return lines
