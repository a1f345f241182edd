"""Holds a handoff back until its new workers have warmed up, by delaying the `Ready` of those that give them blocks."""

import sys
import time
from collections.abc import Callable
from functools import partial

import msgspec

from ebbtide.base import linux
from ebbtide.job import values
from ebbtide.job.engine.core import Engine, Stage
from ebbtide.job.ranks import sharing
from ebbtide.job.ranks.rank import ProgramRanks
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Note, Send, SendPayload
from ebbtide.runtime.context import TaskContext
from ebbtide.runtime.warmup.recording import Recorder, attach, detach
from ebbtide.runtime.warmup.replay import Recording, warm_up
from ebbtide.runtime.worker.builder import Builder
from ebbtide.runtime.worker.migration import BULK_BYTES, DEADLINE_FACTOR

SLOW_FIRST_STEP_S = 0.2  # a first iteration that takes this much longer than the next makes warming up worthwhile
SLOW_LATER_S = 1.0  # so does a setup this long, which may have compiled the kernels, or one later iteration
_COMPILERS = ("numba", "jax", "torch", "taichi", "warp", "cffi", "pyfftw", "devito", "pystencils")


class FirstCalls:
    """Estimates, from the time that this worker's hooks took, what a new worker would spend on its first calls."""

    def __init__(self) -> None:
        self.slow_s = 0.0
        self._steps = 0
        self._last_s = 0.0

    @property
    def known(self) -> bool:
        return self._steps >= 2 or (self._steps == 1 and self._last_s < SLOW_FIRST_STEP_S)

    def expect(self, slow_s: float) -> None:
        self.slow_s = max(self.slow_s, slow_s)

    def observe(self, stage: Stage, busy_s: float) -> None:
        if stage is Stage.SETUP:
            prepared = bool(sharing.results) or not sys.modules.keys().isdisjoint(_COMPILERS)
            excess_s, least_s = busy_s * prepared, SLOW_LATER_S
        elif self._steps == 1:
            excess_s, least_s = self._last_s - 1.1 * busy_s, SLOW_FIRST_STEP_S
        else:
            excess_s, least_s = self._last_s - 5 * busy_s, SLOW_LATER_S
        if excess_s > least_s:
            self.expect(excess_s)
        if stage is Stage.STEP:
            self._steps, self._last_s = self._steps + 1, busy_s


class WarmUpBarrier:
    """Both ends of warming up. The shell shows it each round's start and end, and the messages in and out."""

    def __init__(
        self, context: TaskContext, engine: Engine, builder: Builder, do: Callable[[Send | SendPayload | Note], None]
    ) -> None:
        """`do` carries out an action, which must not be passed to `holds` again."""
        self._context, self._engine, self._builder, self._do = context, engine, builder, do
        self._first_calls = FirstCalls()
        self._ready: Send | None = None
        self._began = False
        self._handoff_id, self._coordinator = 0, -1
        self._cold: dict[int, int] = {}  # new workers that may need warming up, each with a block that it takes
        self._recordings: dict[int, Recording] = {}  # of this iteration, by new worker
        self._warming: set[int] = set()

    def round_began(self) -> None:
        """Starts to record one block's step for each new worker, if warming up is worthwhile."""
        engine, first_calls = self._engine, self._first_calls
        self._began = True
        if self._cold and first_calls.known and engine.stage is Stage.STEP:
            cold, self._cold = self._cold, {}
            # A pool of processes that a library started on the confined thread would stay confined.
            if first_calls.slow_s and not any(linux.children()):
                self._recordings = {task: self._record(block) for task, block in cold.items() if block in engine.held}
                self._warming = set(self._recordings)
                self._ask_for_time()
        self._release()

    def round_ended(self) -> None:
        """Sends any recordings to their new workers."""
        engine, first_calls = self._engine, self._first_calls
        first_calls.observe(engine.stage, float(engine.timings().sum()))
        while self._recordings:
            task, recording = self._recordings.popitem()
            detach(engine.held[recording.block].rank.block)
            body = msgspec.msgpack.encode(recording)
            self._do(
                SendPayload(task, peer.WarmUp(self._handoff_id, first_calls.slow_s), [body], len(body) > BULK_BYTES)
            )
        if first_calls.known and not first_calls.slow_s:
            self._cold = {}
        self._release()

    def on_message(self, sender: int, message: peer.PeerMessage) -> bool:
        """Returns whether the message was meant for this object alone."""
        match message:
            case peer.Payload(head=peer.WarmUp() as head):
                self._builder.run_whole(partial(self._warm_up, sender, head, message.body))
                return True
            case peer.Warmed():
                if message.handoff_id == self._handoff_id:
                    self._warming.discard(sender)
                    self._release()
                return True
            case peer.Prepare():
                self._handoff_id, self._coordinator, self._ready, self._warming = (
                    message.handoff_id,
                    sender,
                    None,
                    set(),
                )
                # `Prepare` gives a member the places of new workers only.
                cold = {task: block for block, task in message.gives.items() if task in message.places}
                self._cold = cold if self._first_calls.slow_s or not self._first_calls.known else {}
            case peer.SaveFinalStates() | peer.Finish():
                self._ready, self._cold = None, {}
        return False

    def holds(self, send: Send) -> bool:
        """Returns whether this is a `Ready` that has to wait. If so, it is kept and sent later."""
        if held := type(send.message) is peer.Ready and bool(self._cold or self._warming):
            self._ready = send
        return held

    def _release(self) -> None:
        if self._ready and not self._cold and not self._warming:
            ready, self._ready = self._ready, None
            self._do(ready)

    def _ask_for_time(self) -> None:
        expected_s = self._first_calls.slow_s + self._engine.ranks.build_s
        self._do(Send([self._coordinator], peer.Delayed(self._handoff_id, DEADLINE_FACTOR * expected_s)))

    def _record(self, block: int) -> Recording:
        held, recorder = self._engine.held[block], Recorder()
        saved = (b"".join(parts) for parts in (values.dump_parts(held.state), held.save_variables()))
        attach(held.rank.block, recorder)
        return Recording(
            block, self._engine.iteration, values.dumps(held.constant), next(saved), next(saved), recorder.replies
        )

    def _warm_up(self, sender: int, head: peer.WarmUp, body: memoryview) -> None:
        ranks, warm = self._engine.ranks, self._began or self._first_calls.slow_s
        self._first_calls.expect(head.slow_s)  # this worker's own first step will be quick, and so will not show it
        if not warm and isinstance(ranks, ProgramRanks):
            began_s = time.perf_counter()
            stopped = warm_up(ranks, self._context, msgspec.msgpack.decode(body, type=Recording))
            self._do(Note("warmed", {"seconds": time.perf_counter() - began_s, "stopped": stopped}))
        self._do(Send([sender], peer.Warmed(head.handoff_id)))
