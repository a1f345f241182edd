"""Ties warming up to a worker. One that gives blocks to newcomers holds back its `Ready` until they have warmed up."""

import sys
import time
from collections.abc import Callable
from functools import partial

import msgspec

from ebbtide import linux
from ebbtide.job import values
from ebbtide.job.engine import Engine, Stage
from ebbtide.job.ranks import sharing
from ebbtide.job.ranks.rank import ProgramRanks
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Note, Send, Ship
from ebbtide.runtime.seat import Seat
from ebbtide.runtime.warmup import tape
from ebbtide.runtime.warmup.replay import Recording, warm_up
from ebbtide.runtime.worker.builder import Builder
from ebbtide.runtime.worker.cargo import BULK_BYTES, DEADLINE_FACTOR

SLOW_FIRST_STEP_S = 0.2  # a first iteration that takes this much longer than the next makes warming up worthwhile
SLOW_LATER_S = 1.0  # so does a setup this long, which may have compiled the kernels, or one later iteration
_COMPILERS = ("numba", "jax", "torch", "taichi", "warp", "cffi", "pyfftw", "devito", "pystencils")


class FirstCalls:
    """Estimates, from the time that a worker's own hooks took, what a newcomer would spend on its first calls."""

    def __init__(self) -> None:
        self.slow_s = 0.0
        self._steps = 0
        self._last_s = 0.0

    @property
    def known(self) -> bool:
        return self._steps >= 2 or (self._steps == 1 and self._last_s < SLOW_FIRST_STEP_S)

    def observe(self, stage: Stage, busy_s: float) -> None:
        if stage is Stage.SETUP:
            prepared = bool(sharing.results) or not sys.modules.keys().isdisjoint(_COMPILERS)
            excess_s, least_s = busy_s * prepared, SLOW_LATER_S
        elif self._steps == 1:
            excess_s, least_s = self._last_s - 1.1 * busy_s, SLOW_FIRST_STEP_S
        else:
            excess_s, least_s = self._last_s - 5 * busy_s, SLOW_LATER_S
        if excess_s > least_s:
            self.slow_s = max(self.slow_s, excess_s)
        if stage is Stage.STEP:
            self._steps, self._last_s = self._steps + 1, busy_s


class Gate:
    """The worker's shell passes it the start and end of each round, and the messages that come and go."""

    def __init__(self, seat: Seat, engine: Engine, builder: Builder, do: Callable[[Send | Ship | Note], None]) -> None:
        """`do` carries out an action of the gate's own."""
        self._seat, self._engine, self._builder, self._do = seat, engine, builder, do
        self._first_calls = FirstCalls()
        self._ready: Send | None = None
        self._began = False
        self._plan, self._coordinator = 0, -1
        self._cold: dict[int, int] = {}  # newcomers that may need warming up, each with a block that it takes
        self._recordings: dict[int, Recording] = {}  # of this iteration, by newcomer
        self._warming: set[int] = set()

    def on_round(self, moment: str) -> None:
        engine, first_calls = self._engine, self._first_calls
        if moment == "begin":
            self._began = True
            if self._cold and first_calls.known and engine.stage is Stage.STEP:
                cold, self._cold = self._cold, {}
                # A pool of processes that a library started on the confined thread would stay confined.
                if first_calls.slow_s and not any(linux.children()):
                    self._recordings = {
                        seat: self._record(block) for seat, block in cold.items() if block in engine.held
                    }
                    self._warming = set(self._recordings)
                    self._ask_for_time()
        else:
            first_calls.observe(engine.stage, float(engine.timings().sum()))
            while self._recordings:
                seat, recording = self._recordings.popitem()
                tape.detach(engine.held[recording.block].rank.block)
                body = msgspec.msgpack.encode(recording)
                self._do(Ship(seat, peer.WarmUp(self._plan, first_calls.slow_s), [body], len(body) > BULK_BYTES))
            if first_calls.known and not first_calls.slow_s:
                self._cold = {}
        self._release()

    def on_message(self, sender: int, message: peer.PeerMessage) -> bool:
        """Returns whether the message was meant for the gate alone."""
        match message:
            case peer.Parcel(head=peer.WarmUp() as head):
                self._builder.run_whole(partial(self._warm_up, sender, head, message.body))
                return True
            case peer.Warmed():
                if message.plan == self._plan:
                    self._warming.discard(sender)
                    self._release()
                return True
            case peer.Prepare():
                self._plan, self._coordinator, self._ready, self._warming = message.plan, sender, None, set()
                # A member is introduced only to newcomers.
                cold = {seat: block for block, seat in message.gives.items() if seat in message.places}
                self._cold = cold if self._first_calls.slow_s or not self._first_calls.known else {}
            case peer.SaveFinalStates() | peer.Finish():
                self._ready, self._cold = None, {}
        return False

    def holds(self, send: Send) -> bool:
        """Takes a `Ready` that has to wait, and sends it later."""
        if held := type(send.message) is peer.Ready and bool(self._cold or self._warming):
            self._ready = send
        return held

    def _release(self) -> None:
        if self._ready and not self._cold and not self._warming:
            ready, self._ready = self._ready, None
            self._do(ready)

    def _ask_for_time(self) -> None:
        expected_s = self._first_calls.slow_s + self._engine.ranks.build_s
        self._do(Send([self._coordinator], peer.Delayed(self._plan, DEADLINE_FACTOR * expected_s)))

    def _record(self, block: int) -> Recording:
        held, recorder = self._engine.held[block], tape.Recorder()
        saved = (b"".join(parts) for parts in (values.dump_parts(held.state), held.save_variables()))
        tape.attach(held.rank.block, recorder)
        return Recording(
            block, self._engine.iteration, values.dumps(held.constant), next(saved), next(saved), recorder.replies
        )

    def _warm_up(self, giver: int, head: peer.WarmUp, body: memoryview) -> None:
        ranks, warm = self._engine.ranks, self._began or self._first_calls.slow_s
        self._first_calls.slow_s = max(self._first_calls.slow_s, head.slow_s)  # its own first step will now be quick
        if not warm and isinstance(ranks, ProgramRanks):
            began_s = time.perf_counter()
            stopped = warm_up(ranks, self._seat, msgspec.msgpack.decode(body, type=Recording))
            self._do(Note("warmed", {"seconds": time.perf_counter() - began_s, "stopped": stopped}))
        self._do(Send([giver], peer.Warmed(head.plan)))
