"""The worker's state machine: events go in, and actions come out.

    IDLE ──Go──> COMPUTING ──a block goes on──> BETWEEN ──Go──> COMPUTING, or IDLE once it owns nothing
                     └──all vote to stop──> ASKING ──Proceed──> BETWEEN
                                               └──SaveFinalStates, then Finish──> COMPUTING (the result) ──> ENDED

All that changes at a boundary happens in `_enter`, in this order: order the copies for a checkpoint, begin the new
epoch, send away the blocks that leave, and start the iteration. Blocks that are still being copied, or still on their
way, start later, one by one. Only a block's own code changes its state, so a copy that is made before the block runs
shows the state at the boundary.

The clock only times work. No decision depends on it.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from functools import partial

import msgspec

from ebbtide.arithmetic.libraries import imports
from ebbtide.job import values
from ebbtide.job.api import Job, JobError
from ebbtide.job.engine.collectives import CollectiveResult, Contribution
from ebbtide.job.engine.core import SLICE_S, Engine, HeldBlock, Stage
from ebbtide.job.ranks.rank import Ranks
from ebbtide.job.spec import Variables
from ebbtide.protocol import peer
from ebbtide.protocol.files import CarriedFile
from ebbtide.runtime.actions import Fetch, FetchFiles, Note, Send, Store, StoreFiles, WorkerAction
from ebbtide.runtime.worker import copies
from ebbtide.runtime.worker.file_copies import FileCopy
from ebbtide.runtime.worker.migration import Migration
from ebbtide.runtime.worker.traffic import Traffic, TrafficMessage
from ebbtide.runtime.worker.workdir import Files
from ebbtide.store.checkpoint import Extent, Piece
from ebbtide.store.files import StoredFile

DESCRIBE_EVERY = 32  # iterations between reports of the blocks' partners and sizes


class State(Enum):
    """Where a worker is in the diagram above."""

    IDLE = auto()
    COMPUTING = auto()
    BETWEEN = auto()
    ASKING = auto()
    ENDED = auto()


@dataclass(frozen=True)
class Host:
    """What a worker needs from the process that it runs in. The defaults suit a worker with no machine of its own."""

    load_s: float = 0.0  # how long the job took to import and construct, as it would have under MPI
    round_began: Callable[[], None] = lambda: None
    round_ended: Callable[[], None] = lambda: None
    files: Files = field(default_factory=Files)  # its working directory
    store_files_now: Callable[[FileCopy, int], None] = lambda copy, iteration: None  # and waits for that
    # Fills in what the worker has used of its machine, and also returns the spans in which it had a core.
    add_usage: Callable[[peer.Done], tuple[peer.Done, Sequence[object]]] = lambda done: (done, ())
    schedule_build: Callable[[Callable[[], None]], None] = lambda build: build()  # for a block that is to move here
    received_bytes: Callable[[int], int] = lambda but_from: 0  # from all tasks but this one


class Worker:
    """Runs the blocks that it owns through each iteration, and moves and copies them at the boundaries."""

    def __init__(
        self,
        ranks: Ranks | Job,
        task: int,
        clock: Callable[[], float],
        host: Host = Host(),
        inherits: Variables = "changed",
    ) -> None:
        """`inherits` says which variables the blocks take over, if they start from another job's checkpoint."""
        self.task = task
        self.state = State.IDLE
        self.iteration = peer.SETUP  # under way, or the last one finished
        self.epoch: peer.Epoch | None = None
        self._host, self._inherits = host, inherits
        self._out: list[WorkerAction] = []
        self.engine = Engine(ranks, clock)
        self._migration = Migration(self.engine, self._out, clock, self.fail, host.schedule_build, host.files)
        self._coordinator = -1
        self._owners: list[int] = []
        self._places: dict[int, peer.Place] = {}
        self.traffic = Traffic(task, self.engine, self._out, clock, self.on_link_lost)
        self._mine: list[int] = []  # the blocks that it owns in this epoch
        self._scheduled: dict[int, peer.Go] = {}  # by iteration, until it enters them
        self._early: defaultdict[int, list[tuple[int, TrafficMessage]]] = defaultdict(list)
        self._describe_at = 0
        self._restoring: dict[tuple[str, int], memoryview] = {}  # pieces of blocks that are not restored yet
        self._awaits_files = False
        self._restored_files: list[CarriedFile] | None = None  # once they are fetched
        self._snapshot: copies.Snapshot | None = None
        self._uploading: copies.Snapshot | None = None
        self._given_up: int | None = None  # the iteration of the last checkpoint that was given up
        self._file_copy: FileCopy | None = None  # for the checkpoint in progress
        self._stored_files: tuple[list[StoredFile], float] = [], 0.0  # and their entries, with the seconds they took
        self._left_files: dict[int, FileCopy] = {}  # by the boundary at which its last block left
        self._new_constants = False  # the states that it restores come from another job
        self._final = False
        self._copy_s = 0.0

    @property
    def runnable(self) -> bool:
        return self.state is State.COMPUTING and (self.engine.runnable or bool(self.traffic.due_reads))

    @property
    def waits(self) -> int:
        """How often one of its blocks has waited for others in this iteration."""
        return self.engine.waits

    def take_actions(self) -> list[WorkerAction]:
        actions = self._out[:]
        self._out.clear()
        return actions

    def compute(self, for_s: float = SLICE_S) -> None:
        """Runs blocks for about `for_s`, or until one block yields; and only briefly while a move is in progress."""
        try:
            if self.traffic.due_reads:
                self.traffic.read()
                return
            self.engine.run(min(SLICE_S, for_s) if self._migration.awaiting else for_s)
            if self.state is State.COMPUTING:  # unless `progress` has found an error meanwhile
                self.traffic.send()
                if self.engine.finished:
                    self._finish_round()
        except JobError as error:
            self.fail(error)

    def progress(self, poll: Callable[[], bool]) -> bool:
        """Moves messages on the greenlet of a block that must wait. Returns True once some block is ready to run.

        `poll` passes traffic to `on_traffic`, or returns False to give up. This also gives up if actions are due.
        """
        traffic, shared, out = self.traffic, self.engine.shared, self._out
        try:
            if shared.outbox or shared.gathered:
                traffic.send()
            while not out:
                if traffic.due_reads:
                    traffic.read()
                elif shared.ready:
                    return True
                elif shared.unmatched or not poll():
                    break
        except JobError as error:
            self.fail(error)
        return False

    def on_traffic(self, sender: int, message: TrafficMessage) -> None:
        try:
            if self.state is State.COMPUTING and message.iteration == self.iteration:
                self.traffic.receive(sender, message)
            elif self.state is State.IDLE or message.iteration > self.iteration:
                self._early[message.iteration].append((sender, message))
            elif self.state is not State.ENDED or (self._final and self.engine.finished):
                raise self.traffic.too_late(message)
        except JobError as error:
            self.fail(error)

    def on_table(self, outcome: CollectiveResult | Contribution | None) -> None:
        """Takes the outcome of a round of the shared-memory allreduce."""
        try:
            if outcome is not None and self.state is State.COMPUTING:
                self.traffic.on_table(outcome)
        except JobError as error:
            self.fail(error)

    def on_message(self, sender: int, message: peer.PeerMessage) -> None:
        if isinstance(message, TrafficMessage):
            self.on_traffic(sender, message)
            return
        if self.state is State.ENDED and not isinstance(message, peer.Acknowledge):
            return
        try:
            match message:
                case peer.Go():
                    self._scheduled[message.iteration] = message
                    self._advance()
                case peer.Proceed():
                    self.state = State.BETWEEN
                    self._advance()
                case peer.Payload(head=peer.Move() as head):
                    self._migration.receive(sender, head, message.body)
                    if self.state is State.COMPUTING:
                        self._migration.unpack(self.iteration)
                case peer.Payload(head=peer.Prefetch() as head):
                    self._migration.prefetch(head, message.body)
                case peer.Acknowledge():
                    if cleared := self._migration.acknowledged(sender, message):
                        self._report_cleared(cleared)
                case peer.Prepare():
                    if self.epoch is None:
                        self._coordinator = sender
                    self._places |= message.places
                    self._migration.prepare(sender, message)
                case peer.SaveStates() | peer.SaveFinalStates():
                    self._copy(message.iteration, message.save, self._owners)
                case peer.GiveUpSave():
                    self._given_up = message.iteration
                    if self._uploading and self._uploading.iteration == message.iteration:
                        self._store_part(self._uploading, *self._stored_files)
                case peer.Finish():
                    self._out.append(Note("finishing", {"iteration": message.iteration}))
                    self._final, self._copy_s = True, 0.0
                    self._snapshot = copies.Snapshot(message.iteration, message.save, [], 1)
                    self._begin(Stage.RESULT, message.iteration, copying=False)
                case peer.Probe():
                    self._on_probe(sender, message)
        except JobError as error:
            self.fail(error)

    def state_sizes(self) -> list[int]:
        """The size of each state that a checkpoint would copy."""
        return [self._migration.size(block) for block in self._mine]

    def on_connected(self, task: int) -> None:
        self._migration.connected(task)

    def on_link_lost(self, task: int, cause: str) -> None:
        """Tells the coordinator, since only it knows whether that task was still needed."""
        if task != self._coordinator:
            self._tell_coordinator(peer.Lost(task, cause))

    def on_copied(self, piece: Piece, cpu_s: float) -> None:
        self._copy_s += cpu_s * (piece.kind != "constant")
        if piece.kind == "state":
            self.engine.release(piece.block)
        was_at_rest = self._copies_at_rest
        self._collect([piece])
        try:
            if was_at_rest:
                self._advance()
        except JobError as error:
            self.fail(error)

    def on_stored(self, iteration: int, extents: list[Extent], cpu_s: float) -> None:
        if self._uploading and self._uploading.iteration == iteration:  # an upload that was given up may yet end
            self._uploading = None
            self._tell_coordinator(self._part(iteration, extents, [], cpu_s))

    def _part(self, iteration: int, extents: list[Extent], pieces: list[Piece], store_s: float = 0.0) -> peer.Part:
        return peer.Part(iteration, extents, pieces, self._copy_s + store_s, imports.unused(), *self._stored_files)

    def on_store_delayed(self, cause: str) -> None:
        self._tell_coordinator(peer.SaveDelayed(cause))

    def on_fetched(self, piece: Piece) -> None:
        self._restoring[piece.kind, piece.block] = piece.data
        if piece.kind == "state" and not self._awaits_files:
            self._restore([piece.block], [])
        else:
            self._restore_with_files()

    def on_files_fetched(self, files: list[CarriedFile]) -> None:
        """Takes the files that `FetchFiles` named, with their contents."""
        self._restored_files = files
        self._restore_with_files()

    def _restore_with_files(self) -> None:
        """Blocks may share files, so with any to restore, none runs until all are built."""
        if (files := self._restored_files) and all(("state", block) in self._restoring for block in self._mine):
            self._awaits_files, self._restored_files = False, None
            self._restore(self._mine, files)

    def _restore(self, blocks: list[int], files: list[CarriedFile]) -> None:
        if self.state is State.ENDED:
            return
        engine, pieces = self.engine, self._restoring
        constants = {block: pieces.pop(("constant", block), None) for block in blocks}

        def build(block: int) -> HeldBlock:
            constant = constants[block]
            return engine.build(block, constant and values.loads_apart(constant), self._new_constants)

        saved = {} if self._new_constants else {block: pieces.get(("variables", block)) for block in blocks}
        for block in blocks if self._new_constants and any(file.entry.blocks for file in files) else ():
            self._host.files.note_inherited(block, pieces["state", block], pieces.get(("variables", block)))
        try:
            arrived = self._host.files.receive(files, dict.fromkeys(blocks), build, engine.held, saved)
            saved.clear()
            for block, held in arrived.items():
                state, variables = (
                    values.loads_apart(pieces.pop(("state", block))),
                    pieces.pop(("variables", block), None),
                )
                engine.adopt(held, state, variables, inherits=self._inherits if self._new_constants else None)
        except JobError as error:
            self.fail(error)

    def on_damaged(self, cause: str) -> None:
        self.state = State.ENDED
        self._tell_coordinator(peer.Damaged(cause))

    def fail(self, error: JobError) -> None:
        self._host.files.blame_disk()
        self.state = State.ENDED
        self._tell_coordinator(
            peer.Failed(str(error), self.engine.loss_behind(error) or self._host.files.loss_behind(error))
        )

    def close(self) -> None:
        self.engine.close()

    def _advance(self) -> None:
        if self.state is State.IDLE and self._scheduled:
            self._enter(self._scheduled.pop(min(self._scheduled)))
        elif self.state is State.BETWEEN and self.iteration + 1 in self._scheduled and not self._copies_at_rest:
            self._enter(self._scheduled.pop(self.iteration + 1))

    @property
    def _copies_at_rest(self) -> bool:
        """Whether the blocks are being copied at a boundary that they have yet to cross."""
        return self._snapshot is not None and self._snapshot.iteration > self.iteration

    def _enter(self, go: peer.Go) -> None:
        """Crosses a boundary: copies blocks if a checkpoint is ordered, changes epoch, and starts the round."""
        if go.new:
            self._host.files.note_move()
        if go.save and self._mine:
            self._copy(go.iteration, go.save, go.new.owners if go.new else self._owners)
        if go.new:
            self._begin_epoch(go.new)
        assert self.epoch and self.epoch.number == go.epoch, "every member is told of every new epoch"
        if go.restore is not None:
            self._new_constants = go.new_constants
            keys = sorted({extent.key for extent in go.restore if extent.kind == "state"})
            self._out.append(Note("restoring", {"iteration": go.iteration, "blocks": self._mine, "keys": keys}))
            self._awaits_files = bool(go.files)
            if go.files:
                self._out.append(FetchFiles(go.files))
            if not go.pieces:
                self._out.append(Fetch(go.restore))
        if self._mine:
            if go.stopped:
                self.state = State.ASKING
            else:
                self._begin(Stage.SETUP if go.iteration == peer.SETUP else Stage.STEP, go.iteration, bool(go.save))
            for piece in sorted(go.pieces, key=lambda piece: piece.kind == "state"):
                self.on_fetched(piece)
        else:
            self.state = State.IDLE
            self._advance()

    def _begin_epoch(self, epoch: peer.Epoch) -> None:
        leaving = {block: epoch.owners[block] for block in self._mine if epoch.owners[block] != self.task}
        if epoch.coordinator != self._coordinator or not self._mine:
            self._describe_at = 0
        self.epoch, self._owners, self._coordinator = epoch, epoch.owners, epoch.coordinator
        self._mine = [block for block, task in enumerate(epoch.owners) if task == self.task]
        self.engine.shared.owners = epoch.owners
        self.traffic.begin_epoch(epoch, self._places)
        view = values.checksum([msgspec.msgpack.encode(epoch.owners)])
        self._out.append(
            Note("enter", {"epoch": epoch.number, "first": epoch.first, "map": view, "blocks": self._mine})
        )
        self._migration.give(epoch.first, leaving)
        if leaving and not self._mine and (files := self._host.files.copy({})):
            self._left_files[epoch.first] = files
            if files.needs_originals:
                self._host.store_files_now(files, epoch.first)

    def _begin(self, stage: Stage, iteration: int, copying: bool) -> None:
        self.state, self.iteration = State.COMPUTING, iteration
        self.engine.begin(stage, iteration, self._mine, first=self.traffic.remote_senders, withhold=copying)
        self.traffic.begin(iteration)
        if stage is Stage.SETUP:
            self.engine.critical_path.lag_s += self._host.load_s
        self._host.round_began()
        self._migration.unpack(iteration)
        for sender, message in self._early.pop(iteration, ()):
            self.on_traffic(sender, message)

    def _finish_round(self) -> None:
        assert self.epoch
        if loss := self._host.files.loss():
            raise JobError(loss)
        if self.iteration == peer.SETUP:
            self._host.files.note_set_up()
        self._host.round_ended()
        engine, traffic = self.engine, self.traffic
        traffic.end()
        done = partial(
            peer.Done,
            self.iteration,
            self.epoch.number,
            sent=traffic.sent,
            received=traffic.received,
            ideal_s=engine.critical_path.now_s,
            sent_bytes=traffic.posted_bytes,
        )
        if self._final:
            self.state = State.ENDED
            self._tell_coordinator(done(True, b""))
            result = [] if engine.result is None else [Piece("result", 0, memoryview(engine.result))]
            self._copy_files(closing=True)
            self._collect([*copies.take_outputs(engine.held), *result])
            return
        partners, sizes, edge_bytes = None, None, 0
        if self.iteration >= self._describe_at:
            partners, sizes = engine.partners(), self._migration.measure(self._mine)
            edges = sum(self._owners[other] != self.task for others in partners.values() for other in others)
            edge_bytes = traffic.posted_bytes // max(edges, 1)
            self._describe_at = self.iteration + DESCRIBE_EVERY
        stop = self.iteration != peer.SETUP and engine.all_stop
        timings = engine.timings()
        report, spans = self._host.add_usage(
            done(stop, timings.T.tobytes(), partners=partners, sizes=sizes, edge_bytes=edge_bytes)
        )
        on_core = {"spans": spans, "work_s": round(sum(timings.ravel().tolist()), 6)}
        self._out.append(Note("computed", {"iteration": self.iteration, "epoch": self.epoch.number, **on_core}))
        self._tell_coordinator(report)
        # If any block votes to go on, the job does. So only a worker whose blocks all vote to stop waits for an answer.
        self.state = State.ASKING if stop else State.BETWEEN
        self._advance()

    def _copy(self, iteration: int, order: peer.SaveOrder, owners: list[int]) -> None:
        """Orders the copies in the order in which the blocks will run. Departing ones come last: sending only reads."""
        held = self.engine.held
        blocks = sorted(
            self._mine, key=lambda block: (owners[block] != self.task, block not in self.traffic.remote_senders)
        )
        copy = copies.order_copy(held, blocks, order.constants, sum(self.state_sizes()))
        self._snapshot = copies.Snapshot(iteration, order, copies.take_outputs(held), len(copy.originals))
        self._copy_s = copy.cpu_s
        self._copy_files(closing=False)
        self._out += [Note("copied", {"iteration": iteration, "blocks": self._mine}), copy]

    def _copy_files(self, closing: bool) -> None:
        self._file_copy = self._host.files.copy(self.engine.held, closing)
        self._copy_s += self._file_copy.cpu_s if self._file_copy else 0.0
        if self._file_copy and self._file_copy.needs_originals and not closing:
            assert self._snapshot
            self._host.store_files_now(self._file_copy, self._snapshot.iteration)

    def _collect(self, pieces: list[Piece]) -> None:
        snapshot = self._snapshot
        assert snapshot
        snapshot.pieces += pieces
        snapshot.awaited -= 1
        if snapshot.awaited:
            return
        self._snapshot, file_copy, self._file_copy = None, self._file_copy, None
        if file_copy:
            self._out.append(StoreFiles(snapshot.iteration, file_copy, partial(self._store_part, snapshot)))
        else:
            self._store_part(snapshot, [], 0.0)

    def _store_part(self, snapshot: copies.Snapshot, files: list[StoredFile], files_s: float) -> None:
        self._stored_files, self._uploading = (files, files_s), None
        if snapshot.iteration == self._given_up:
            snapshot.pieces = [piece for piece in snapshot.pieces if piece.kind in peer.ONE_TIME_KINDS]
        if sum(piece.data.nbytes for piece in snapshot.pieces) <= snapshot.order.inline_bytes:
            self._tell_coordinator(self._part(snapshot.iteration, [], snapshot.pieces))
        else:
            self._uploading = snapshot
            self._out.append(Store(snapshot.iteration, snapshot.pieces))

    def _report_cleared(self, cleared: peer.Cleared) -> None:
        """A worker with no block left first stores the files that stay with it, since it may then be released."""

        def report(files: list[StoredFile], _: float) -> None:
            self._tell_coordinator(msgspec.structs.replace(cleared, files=files))

        if file_copy := self._left_files.pop(cleared.iteration, None):
            self._out.append(StoreFiles(cleared.iteration, file_copy, report))
        else:
            self._tell_coordinator(cleared)

    def _on_probe(self, sender: int, probe: peer.Probe) -> None:
        working = self.runnable or self.traffic.table_is_full
        if working or self.state is not State.COMPUTING or self.iteration != probe.iteration:
            self._out.append(Send([sender], peer.Listening(probe.probe_id, working)))
        elif not self.engine.expecting:
            counts, waits = (self.traffic.sent, self.traffic.received), self.engine.waiting()[:4]
            blocked = peer.Blocked(probe.probe_id, *counts, waits, self._host.received_bytes(sender))
            self._out.append(Send([sender], blocked))

    def _tell_coordinator(self, message: peer.PeerMessage) -> None:
        if self._coordinator >= 0:
            self._out.append(Send([self._coordinator], message))
