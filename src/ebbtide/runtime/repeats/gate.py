"""Ties repeats to a worker. It holds back the two messages that would let a block's hidden state be lost unnoticed.

`Ready` lets blocks leave. It waits until the required repeats are judged, and until the newcomers that will take those
blocks have warmed up. `Part` completes a checkpoint, and the last ones complete the job. It waits for the same repeats.
The job iterates on meanwhile. If hidden state is found, the worker fails the job and neither message is ever sent.
"""

import asyncio
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial

import msgspec

from ebbtide.job.engine import Engine, Stage
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Note, Send, Ship
from ebbtide.runtime.repeats import warmup
from ebbtide.runtime.repeats.claims import WIDE_WORKERS, Claimant
from ebbtide.runtime.repeats.examiner import Examiner
from ebbtide.runtime.repeats.inspector import Inspector
from ebbtide.runtime.repeats.recording import Recording, Sample
from ebbtide.runtime.repeats.schedule import Schedule
from ebbtide.runtime.seat import Seat
from ebbtide.runtime.worker.cargo import BULK_BYTES

LONGEST_CHECKPOINT_HOLD_S = 5.0  # except at the job's end
DEADLINE_FACTOR = 3  # the coordinator is asked to allow this many times what warming up and repeating should take
ASK_AGAIN_S = 5.0
SETTLING_S = 2.0  # a shorter wait is within any deadline

_decode_recordings = msgspec.msgpack.Decoder(list[Recording]).decode


class Gate:
    """The worker's shell passes it the start and end of each round, and the messages that come and go."""

    def __init__(
        self,
        seat: Seat,
        engine: Engine,
        fail: Callable[[str], None],
        do: Callable[[Send | Ship | Note], None],
        act: Callable[[], None],
    ) -> None:
        """`do` carries out an action of the gate's own. `act` lets the shell catch up, after an event not its own."""
        self._seat, self._engine, self._fail, self._do, self._act = seat, engine, fail, do, act
        self._loop = asyncio.get_running_loop()
        self._schedule = Schedule(seat.load_s)
        later: Callable[..., object] = self._loop.call_soon_threadsafe
        self._claimant = Claimant(seat.order.seat, partial(later, self._claim))
        self._examiner = Examiner(seat, self._schedule, self._claimant, later, self._on_judged)
        self._inspector = Inspector(engine, self._schedule, self._examiner, seat.scratch)
        self._first_calls = warmup.FirstCalls()
        self._ready: Send | None = None
        self._parts: list[Send] = []
        self._finishing = self._failed = self._began = False
        self._plan, self._coordinator = 0, -1
        self._held_at = self._asked_at = 0.0
        self._gives = False
        self._cold: dict[int, list[int]] = {}  # newcomers that may need warming up, with the blocks that they take
        self._warming: set[int] = set()

    def on_round(self, moment: str) -> None:
        inspector, engine = self._inspector, self._engine
        if moment == "begin":
            self._began = True
            if self._cold and self._first_calls.known:
                self._record_for_newcomers()
            inspector.begin_round()
            return
        samples = inspector.end_round()
        self._first_calls.observe(engine.stage, float(engine.timings().sum()), bool(self._schedule.residue.shared))
        if engine.stage is Stage.RESULT:
            self._do(Note("inspected", {"seconds": inspector.spent_s}))
        if inspector.also_record and engine.stage is Stage.STEP:
            self._offer(samples)
        if self._ready or self._parts:
            self._release()
        if self._ready and self._examiner.owes and time.perf_counter() - self._asked_at > ASK_AGAIN_S:
            self._ask_for_time(ASK_AGAIN_S)  # a difference takes several processes, each with a time limit of its own

    def on_message(self, sender: int, message: peer.PeerMessage) -> bool:
        """Returns whether the message was meant for the gate alone."""
        match message:
            case peer.Parcel(head=peer.WarmUp() as head):
                self._warm_up(sender, head, message.body)
                return True
            case peer.Warmed():
                if message.plan == self._plan:
                    self._warming.discard(sender)
                    self._release()
                return True
            case peer.ClaimAnswer():
                self._claimant.hear(message)
                return True
            case peer.Go(new=peer.Epoch() as epoch):
                self._coordinator, self._schedule.wide = epoch.coordinator, len(set(epoch.owners)) > WIDE_WORKERS
            case peer.Prepare():
                self._prepare(message)
            case peer.SaveFinalStates() | peer.Finish():
                self._finishing, self._ready, self._cold, self._inspector.also_record = True, None, {}, ()
                self._inspector.flush(final=True)
        return False

    def holds(self, send: Send) -> bool:
        """Takes a `Ready` or a `Part` that has to wait, and sends it later."""
        message = send.message
        if isinstance(message, peer.Ready):
            self._gives, held = False, self._gives and self._keeps_blocks()
            if not held:
                return False
            self._ready = send
        elif isinstance(message, peer.Part) and self._keeps_checkpoint():
            self._parts.append(send)
            self._held_at = time.perf_counter()
            if not self._finishing:
                self._loop.call_later(LONGEST_CHECKPOINT_HOLD_S, self._give_up_holding, send)
        else:
            return False
        self._examiner.hurry.set()
        return True

    def _keeps_blocks(self) -> bool:
        unjudged = self._examiner.busy or self._schedule.owes or not self._first_calls.known
        return self._failed or unjudged or bool(self._cold or self._warming)

    def _keeps_checkpoint(self) -> bool:
        if self._failed or self._finishing:
            return self._failed or self._examiner.busy
        return (self._schedule.cheap or self._schedule.fleeting) and self._examiner.owes

    def _release(self) -> None:
        if self._ready and not self._keeps_blocks():
            self._do(self._ready)
            self._ready = None
        while self._parts and not self._keeps_checkpoint():
            self._do(self._parts.pop(0))
            self._do(
                Note("checkpoint_held", {"seconds": time.perf_counter() - self._held_at, "final": self._finishing})
            )
        if not self._ready and not self._parts:
            self._examiner.hurry.clear()

    def _give_up_holding(self, part: Send) -> None:
        """The job may have ended with a repeat still owed, which the worker learns only after this checkpoint."""
        if self._failed or not any(held is part for held in self._parts):
            return
        if self._schedule.fleeting and self._examiner.judging:
            self._loop.call_later(LONGEST_CHECKPOINT_HOLD_S, self._give_up_holding, part)
        else:
            self._parts.clear()
            self._do(part)
            self._release()
            self._act()

    def _claim(self, claim: peer.Claim) -> None:
        self._do(Send([self._coordinator], claim))
        self._act()

    def _on_judged(self, facts: dict[str, object]) -> None:
        self._do(Note("repeated", facts))
        if self._examiner.failure and not self._failed:
            self._failed = True
            self._fail(self._examiner.failure)
        self._release()
        self._act()

    # The side of a worker that gives blocks away.

    def _prepare(self, order: peer.Prepare) -> None:
        inspector, first_calls = self._inspector, self._first_calls
        self._schedule.joined |= bool(order.takes) and not self._began
        self._plan, self._gives = order.plan, bool(order.gives)
        self._ready, self._warming, inspector.also_record = None, set(), ()
        cold = defaultdict(list)
        for block, seat in order.gives.items():
            if seat in order.places:  # a member is introduced only to newcomers
                cold[seat].append(block)
        self._cold = cold if first_calls.slow_s or not first_calls.known else {}
        if order.gives:
            inspector.flush(final=False)
            if self._keeps_blocks():
                self._ask_for_time()

    def _ask_for_time(self, at_least_s: float = 0.0) -> None:
        self._asked_at = time.perf_counter()
        expected_s = max(self._first_calls.slow_s * bool(self._cold) + self._schedule.checking_s, at_least_s)
        if expected_s > SETTLING_S:
            self._do(Send([self._coordinator], peer.Delayed(self._plan, DEADLINE_FACTOR * expected_s)))

    def _record_for_newcomers(self) -> None:
        if not self._first_calls.slow_s:
            self._cold = {}
            return
        blocks = [block for taken in self._cold.values() for block in taken]
        self._inspector.also_record = blocks[:1] if self._schedule.large else blocks
        self._ask_for_time()

    def _offer(self, samples: list[Sample]) -> None:
        """Sends each newcomer the recordings of its own blocks, or else any one."""
        samples = [one for one in samples if one.recording.block in self._inspector.also_record]
        cold, self._cold, self._inspector.also_record = self._cold, {}, ()
        head = peer.WarmUp(self._plan, self._first_calls.slow_s, any(one.wrote for one in samples))
        if not samples or (head.writes and warmup.has_pools()):  # a pool begun on a confined thread would stay confined
            return
        self._warming = set(cold)

        def pack() -> None:
            for seat, blocks in cold.items():
                chosen = [one for one in samples if one.recording.block in blocks] or samples[:1]
                body = msgspec.msgpack.encode([one.portable() for one in chosen])
                self._loop.call_soon_threadsafe(self._ship, Ship(seat, head, [body], len(body) > BULK_BYTES))

        threading.Thread(target=pack, name="repeat", daemon=True).start()

    def _ship(self, parcel: Ship) -> None:
        if parcel.seat in self._warming:
            self._do(parcel)
            self._act()

    # The side of a newcomer.

    def _warm_up(self, giver: int, head: peer.WarmUp, body: memoryview) -> None:
        self._first_calls.slow_s = max(self._first_calls.slow_s, head.slow_s)  # its own first step will now be quick
        if not self._began:
            began_s, began_cpu_s = time.perf_counter(), time.process_time()
            stopped = warmup.warm_up(self._engine.job, self._seat, _decode_recordings(body), head.writes)
            self._schedule.spent_on_first_calls(time.process_time() - began_cpu_s)
            self._do(Note("warmed", {"seconds": time.perf_counter() - began_s, "stopped": stopped}))
        self._do(Send([giver], peer.Warmed(head.plan)))
