"""The worker's state machine: events in, actions out.

    IDLE ──Go──> COMPUTING ──a block goes on──> BETWEEN ──Go──> COMPUTING, or IDLE once it owns nothing
                     └──all vote to stop──> ASKING ──Proceed──> BETWEEN
                                               └──SaveFinalStates, then Finish──> COMPUTING (the result) ──> ENDED

All that changes at a boundary happens in `_enter`, in this order: order the copies for a checkpoint, take up the new
epoch, send away the blocks that leave, start the iteration. Blocks that are still being copied, or still on their way,
join in one by one. Only a block's own code changes its state, so a copy made before that runs is of the boundary.

The clock only times work. No decision depends on it.
"""

from collections import defaultdict
from collections.abc import Callable
from enum import Enum, auto

import msgspec

from ebbtide.job import collectives, values
from ebbtide.job.api import Job, JobError
from ebbtide.job.collectives import Contribution
from ebbtide.job.engine import SLICE_S, Engine, Stage
from ebbtide.job.fiber import LARGE_BYTES
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Fetch, Note, Send, Store, WorkerAction
from ebbtide.runtime.relay import FEW_COLLECTIVES, Relay, deed, spread
from ebbtide.runtime.worker import copies
from ebbtide.runtime.worker.cargo import Cargo
from ebbtide.store.checkpoint import Extent, Piece

DESCRIBE_EVERY = 32  # iterations between accounts of the blocks' partners and sizes


class State(Enum):
    IDLE = auto()
    COMPUTING = auto()
    BETWEEN = auto()
    ASKING = auto()
    ENDED = auto()


class Worker:
    def __init__(
        self, job: Job, seat: int, clock: Callable[[], float], queued: Callable[[], float] = lambda: 0.0
    ) -> None:
        self.seat = seat
        self.state = State.IDLE
        self.iteration = peer.SETUP  # under way, or the last one finished
        self.epoch: peer.Epoch | None = None
        self._queued = queued
        self._out: list[WorkerAction] = []
        self._engine = Engine(job, clock)
        self._cargo = Cargo(self._engine, self._out, clock)
        self._coordinator = -1
        self._relay = Relay(job.blocks)
        self._owners: list[int] = []
        self._places: dict[int, peer.Place] = {}
        # Blocks that send large letters to another machine. They go first, so that those travel while the rest compute.
        self._outposts: set[int] = set()
        self._mine: list[int] = []
        self._named: dict[int, peer.Go] = {}
        self._early: defaultdict[int, list[peer.Letters | peer.Contribute]] = defaultdict(list)
        self._sent = self._received = 0
        self._describe_at = self._posted_bytes = 0
        self._restoring: dict[int, object] = {}  # constants that wait for their block's state
        self._snapshot: copies.Snapshot | None = None
        self._new_constants = False  # the states that it restores come from another job
        self._final = False
        self._copy_s = 0.0

    @property
    def runnable(self) -> bool:
        return self.state is State.COMPUTING and self._engine.runnable

    @property
    def collectives(self) -> int:
        """How many this iteration has completed."""
        return self._engine.collectives

    def take_actions(self) -> list[WorkerAction]:
        actions = self._out[:]
        self._out.clear()
        return actions

    def compute(self, for_s: float = SLICE_S) -> None:
        """Runs user code for about this long, or for one stretch; and only briefly while blocks are awaited."""
        try:
            self._engine.run(SLICE_S if self._cargo.awaiting else for_s)
            self._post_letters()
            if contribution := self._engine.take_contribution():
                self._contribute(contribution)
            elif self._engine.finished:
                self._finish_round()
        except JobError as error:
            self.fail(str(error))

    def on_message(self, sender: int, message: peer.PeerMessage) -> None:
        if self.state is State.ENDED and not isinstance(message, peer.Acknowledge):
            return
        try:
            match message:
                case peer.Letters() | peer.Contribute():
                    self._on_traffic(message)
                case peer.Resolve():
                    self._resolve(message)
                case peer.Go():
                    self._named[message.iteration] = message
                    self._advance()
                case peer.Proceed():
                    self.state = State.BETWEEN
                    self._advance()
                case peer.Parcel(head=peer.Move() as head):
                    self._cargo.receive(sender, head, message.body)
                    if self.state is State.COMPUTING:
                        self._cargo.unpack(self.iteration)
                case peer.Parcel(head=peer.Stock() as head):
                    self._cargo.stock(head, message.body)
                case peer.Acknowledge():
                    self._cargo.acknowledged(sender, message, self._coordinator)
                case peer.Prepare():
                    if self.epoch is None:
                        self._coordinator = sender
                    self._places |= message.places
                    self._cargo.prepare(sender, message)
                case peer.SaveFinalStates():
                    self._copy(message.iteration, message.save, self._owners)
                case peer.Finish():
                    self._out.append(Note("finishing", {"iteration": message.iteration}))
                    self._final, self._copy_s = True, 0.0
                    self._snapshot = copies.Snapshot(message.iteration, message.save, [], 1)
                    self._relay.stand_alone()  # a worker that has ended could relay nothing
                    self._begin(Stage.RESULT, message.iteration, copying=False)
                case peer.Probe():
                    self._on_probe(sender, message)
        except JobError as error:
            self.fail(str(error))

    def state_sizes(self) -> list[int]:
        """What a checkpoint would copy."""
        return [self._cargo.size(block) for block in self._mine]

    def on_reserved(self, plan: int) -> None:
        self._cargo.reserved(plan)

    def on_connected(self, seat: int) -> None:
        self._cargo.connected(seat)

    def on_link_lost(self, seat: int, cause: str) -> None:
        """Only the coordinator knows whether that seat still mattered."""
        if seat != self._coordinator:
            self._tell(peer.Lost(seat, cause))

    def on_copied(self, piece: Piece, cpu_s: float) -> None:
        if piece.kind == "state":
            self._copy_s += cpu_s
            self._engine.release(piece.block)
        self._collect([piece])

    def on_stored(self, iteration: int, extents: list[Extent], cpu_s: float) -> None:
        self._tell(peer.Part(iteration, extents, [], self._copy_s + cpu_s))

    def on_store_delayed(self, cause: str) -> None:
        self._tell(peer.SaveDelayed(cause))

    def on_fetched(self, piece: Piece) -> None:
        try:
            if piece.kind == "constant":
                self._restoring[piece.block] = values.loads(piece.data)
            elif self.state is not State.ENDED:
                if self._new_constants:
                    self._restoring[piece.block] = self._engine.new_constant(piece.block)
                self._engine.stock(piece.block, self._restoring.pop(piece.block, None))
                self._engine.adopt(piece.block, values.loads(piece.data), [])
        except JobError as error:
            self.fail(str(error))

    def on_damaged(self, cause: str) -> None:
        self.state = State.ENDED
        self._tell(peer.Damaged(cause))

    def fail(self, cause: str) -> None:
        self.state = State.ENDED
        self._tell(peer.Failed(cause))

    def close(self) -> None:
        self._engine.close()

    def _advance(self) -> None:
        if self.state is State.IDLE and self._named:
            self._enter(self._named.pop(min(self._named)))
        elif self.state is State.BETWEEN and self.iteration + 1 in self._named:
            self._enter(self._named.pop(self.iteration + 1))

    def _enter(self, go: peer.Go) -> None:
        if go.save and self._mine:
            self._copy(go.iteration, go.save, go.new.owners if go.new else self._owners)
        if go.new:
            self._take_up(go.new)
        assert self.epoch and self.epoch.number == go.epoch, "every change of epoch is named to each of its members"
        if go.restore is not None:
            self._new_constants = go.new_constants
            keys = sorted({extent.key for extent in go.restore if extent.kind == "state"})
            self._out.append(Note("restoring", {"iteration": go.iteration, "blocks": self._mine, "keys": keys}))
            if not go.pieces:
                self._out.append(Fetch(go.restore))
        if self._mine:
            if go.stopped:
                self.state = State.ASKING
            else:
                self._begin(Stage.SETUP if go.iteration == peer.SETUP else Stage.STEP, go.iteration, bool(go.save))
            for piece in sorted(go.pieces, key=lambda piece: piece.kind != "constant"):
                self.on_fetched(piece)
        else:
            self.state = State.IDLE
            self._advance()

    def _take_up(self, epoch: peer.Epoch) -> None:
        leaving = {block: epoch.owners[block] for block in self._mine if epoch.owners[block] != self.seat}
        if epoch.coordinator != self._coordinator or not self._mine:
            self._describe_at = 0
        self.epoch, self._owners, self._coordinator = epoch, epoch.owners, epoch.coordinator
        self._mine = [block for block, seat in enumerate(epoch.owners) if seat == self.seat]
        self._relay.take_up(epoch, self.seat)
        view = values.checksum([msgspec.msgpack.encode(epoch.owners)])
        self._out.append(
            Note("enter", {"epoch": epoch.number, "first": epoch.first, "map": view, "blocks": self._mine})
        )
        self._cargo.give(epoch.first, leaving)

    def _begin(self, stage: Stage, iteration: int, copying: bool) -> None:
        self.state, self.iteration = State.COMPUTING, iteration
        self._sent = self._received = self._posted_bytes = 0
        self._engine.begin(stage, iteration, self._mine, first=self._outposts, withhold=copying)
        self._outposts = set()
        self._cargo.unpack(iteration)
        for message in self._early.pop(iteration, ()):
            self._on_traffic(message)

    def _on_traffic(self, message: peer.Letters | peer.Contribute) -> None:
        if self.state is State.IDLE or message.iteration > self.iteration:
            self._early[message.iteration].append(message)
        elif isinstance(message, peer.Letters):
            self._on_letters(message)
        elif message.iteration < self.iteration or self.state is not State.COMPUTING:
            raise self._unjoined(message.contribution)
        else:
            self._received += 1
            if message.turn is None:
                self._contribute(message.contribution)
            else:
                self._tally(message.turn, message.contribution)

    def _contribute(self, contribution: Contribution) -> None:
        relay, turn = self._relay, self._engine.collectives
        if not (whole := relay.add(contribution)):
            return
        if relay.above is not None:
            self._out.append(Send([relay.above], peer.Contribute(self.iteration, whole)))
            self._sent += 1
        elif relay.fellows is None or turn < FEW_COLLECTIVES:
            self._tell(peer.Contribute(self.iteration, whole))
        else:
            self._out.append(Send(relay.fellows, peer.Contribute(self.iteration, whole, turn)))
            self._sent += len(relay.fellows)
            self._tally(turn, whole)

    def _tally(self, turn: int, branch: Contribution) -> None:
        if verdict := self._relay.tally(turn, branch):
            self._resolve(peer.Resolve(self.iteration, verdict))

    def _resolve(self, message: peer.Resolve) -> None:
        if below := self._relay.below:
            assert self.epoch
            for seats, verdict in spread(message.verdict, below, self.epoch):
                self._out.append(Send(seats, peer.Resolve(message.iteration, verdict)))
            self._sent += len(below)
        self._received += self._relay.above is not None
        self._engine.resolve(message.verdict)

    def _unjoined(self, made: Contribution) -> JobError:
        return collectives.mismatch(
            made.iteration, made.block, deed(made), self._mine[0], "returned without calling it"
        )

    def _on_letters(self, message: peer.Letters) -> None:
        if message.iteration < self.iteration:
            source, destination, _ = message.letters[0]
            raise JobError(
                f"block {source} sent block {destination} a message in iteration {message.iteration}, "
                "which it never received: the blocks' exchanges do not match"
            )
        assert self.epoch and message.epoch == self.epoch.number, "an iteration has one epoch"
        self._received += 1
        for source, destination, payload in message.letters:
            self._engine.deliver(source, destination, payload)

    def _post_letters(self) -> None:
        if letters := self._engine.take_letters():
            assert self.epoch
            by_seat = defaultdict(list)
            for letter in letters:
                by_seat[self._owners[letter[1]]].append(letter)
            for seat, batch in by_seat.items():
                self._out.append(Send([seat], peer.Letters(self.iteration, self.epoch.number, batch)))
                if self._places[seat].machine != self._places[self.seat].machine:
                    self._outposts.update(source for source, _, payload in batch if len(payload) > LARGE_BYTES)
            self._sent += len(by_seat)
            if self.iteration >= self._describe_at:
                self._posted_bytes += sum(len(payload) for *_, payload in letters)

    def _finish_round(self) -> None:
        assert self.epoch
        engine = self._engine
        if unanswered := self._relay.unanswered:
            raise self._unjoined(unanswered)
        if self._final:
            self.state = State.ENDED
            self._tell(peer.Done(self.iteration, self.epoch.number, True, b"", self._sent, self._received))
            self._collect([] if engine.result is None else [Piece("result", 0, memoryview(engine.result))])
            return
        partners, sizes, edge_bytes = None, None, 0
        if self.iteration >= self._describe_at:
            partners, sizes = engine.partners(), self._cargo.measure(self._mine)
            edges = sum(self._owners[other] != self.seat for others in partners.values() for other in others)
            edge_bytes = self._posted_bytes // max(edges, 1)
            self._describe_at = self.iteration + DESCRIBE_EVERY
        stop = self.iteration != peer.SETUP and engine.all_stop
        timings = engine.timings().T.tobytes()
        self._out.append(Note("computed", {"iteration": self.iteration, "epoch": self.epoch.number}))
        measures = self._sent, self._received, partners, sizes, edge_bytes, self._queued()
        self._tell(peer.Done(self.iteration, self.epoch.number, stop, timings, *measures))
        # One block that goes on proves that the job does, so only a worker with none has to ask.
        self.state = State.ASKING if stop else State.BETWEEN
        self._advance()

    def _copy(self, iteration: int, order: peer.SaveOrder, owners: list[int]) -> None:
        """In the order in which the blocks will run. Those that leave come last: sending only reads them."""
        held = self._engine.held
        blocks = sorted(self._mine, key=lambda block: (owners[block] != self.seat, block not in self._outposts))
        copy = copies.order_copy(held, blocks, order.constants, sum(self.state_sizes()))
        self._snapshot = copies.Snapshot(iteration, order, copies.take_outputs(held), len(copy.originals))
        self._copy_s = 0.0
        self._out += Note("copied", {"iteration": iteration, "blocks": self._mine}), copy

    def _collect(self, pieces: list[Piece]) -> None:
        snapshot = self._snapshot
        assert snapshot
        snapshot.pieces += pieces
        snapshot.awaited -= 1
        if snapshot.awaited:
            return
        self._snapshot = None
        if sum(piece.data.nbytes for piece in snapshot.pieces) <= snapshot.order.inline_bytes:
            self._tell(peer.Part(snapshot.iteration, [], snapshot.pieces, self._copy_s))
        else:
            self._out.append(Store(snapshot.iteration, snapshot.pieces))

    def _on_probe(self, sender: int, probe: peer.Probe) -> None:
        here = self.state is State.COMPUTING and self.iteration == probe.iteration
        if here and not self._engine.runnable and not self._engine.expecting:
            blocked = peer.Blocked(probe.wave, self._sent, self._received, self._engine.waiting()[:4])
            self._out.append(Send([sender], blocked))

    def _tell(self, message: peer.PeerMessage) -> None:
        if self._coordinator >= 0:
            self._out.append(Send([self._coordinator], message))
