"""Runs a worker's state machine on sockets."""

import threading
import time
from functools import partial

from ebbtide.history import History
from ebbtide.job.api import JobError
from ebbtide.job.position import tracker
from ebbtide.job.ranks.rank import Ranks
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Action, Copy, Fetch, Note, Reserve, Send, Ship, Store, StoreFiles, Stream
from ebbtide.runtime.core_table import CoreTable
from ebbtide.runtime.errands import Errands
from ebbtide.runtime.patience import PatientStore
from ebbtide.runtime.seat import Seat
from ebbtide.runtime.shell import Shell
from ebbtide.runtime.warmup.gate import Gate
from ebbtide.runtime.worker import copies
from ebbtide.runtime.worker.buffers import Buffers
from ebbtide.runtime.worker.builder import Builder
from ebbtide.runtime.worker.core import Worker
from ebbtide.runtime.worker.driver import Driver
from ebbtide.runtime.worker.freight import Freight
from ebbtide.runtime.worker.neighbours import Neighbours
from ebbtide.runtime.worker.queueing import Queueing
from ebbtide.runtime.worker.rehearsal import rehearse
from ebbtide.runtime.worker.spool import OutputSpool
from ebbtide.runtime.worker.turns import Turns
from ebbtide.runtime.worker.usage import Usage
from ebbtide.runtime.worker.vouching import Vouching
from ebbtide.store.checkpoint import Extent, Piece, Shelf


class WorkerShell(Shell):
    """User code runs on the event loop, which gets back to the sockets between two stretches of it."""

    _core: Worker

    def __init__(self, seat: Seat, ranks: Ranks, history: History) -> None:
        super().__init__(seat, history)
        self._for_copies, self._for_arrivals = Buffers(), Buffers()
        self._neighbours = Neighbours(self.mesh, seat.machine)
        self._turns = turns = Turns(CoreTable(seat.cores, history), seat.order.job, seat.ticket.speed)
        self._core = Worker(ranks, seat.order.seat, turns.clock, seat.load_s)
        self._core.engine.ideal.machine_cores, queueing = seat.cores.count, Queueing(turns.clock)
        self._core.add_usage, tracker.clock = Usage(turns, queueing, seat.cores.count).complete, turns.clock
        self._core.inherits = seat.ticket.spec.variables
        builder = Builder(lambda: bool(self._core.engine.held), self._act)
        self._core.build_with(builder.run)
        self._gate = Gate(seat, self._core.engine, builder, self._carry_out_for_gate)
        self._core.watcher = self._gate.on_round
        engine = self._core.engine
        engine.encode_output = OutputSpool(seat, engine, self._on_store_delayed, self._act).encode
        self._freight = Freight(seat, self.mesh, self._for_arrivals.take, self._on_messages, self._on_lost)
        self._errands = Errands(seat, self._on_store_delayed, self._on_damaged)
        self._vouching = Vouching(seat.serving, time.perf_counter())
        if seat.workdir:
            self._core.has_files = seat.workdir.has_files
        self._neighbours.attach(self._core)
        self._driver = Driver(self._core, self._neighbours, turns, queueing, super()._act, self._vouching.computed)
        self.mesh.on_room = turns.wake = self._driver.schedule

    def _on_messages(self, sender: int, messages: list[peer.PeerMessage]) -> None:
        for message in messages:
            if type(message) is peer.BulkPort:
                self._freight.on_port(sender, message.port)
                continue
            if self._neighbours.on_message(sender, message) or self._gate.on_message(sender, message):
                continue
            if type(message) is peer.Go:
                self._on_go(message)
            elif type(message) is peer.Prepare and message.takes and self._core.epoch is None:
                rehearse()
            elif type(message) is peer.Urge:
                self._errands.pace.urgency = message.urgency
            elif type(message) is peer.Probe and message.serving:
                self._vouching.heard(time.perf_counter())
            self._core.on_message(sender, message)
        self._act()

    def _on_go(self, go: peer.Go) -> None:
        self._turns.prioritise(go.priority, go.share)
        self._vouching.heard(time.perf_counter())
        if go.save or go.save_soon:
            self._for_copies.reserve(self._core.state_sizes())
        if not go.moving:
            self._for_arrivals.reserve(())

    def _on_reserved(self, plan: int) -> None:
        self._core.on_reserved(plan)
        self._act()

    def _on_lost(self, seat: int, cause: str) -> None:
        self._freight.forget(seat)
        self._neighbours.forget(seat)
        self._core.on_link_lost(seat, cause)
        self._act()

    def _on_copied(self, piece: Piece, cpu_s: float) -> None:
        self._core.on_copied(piece, cpu_s)
        self._act()

    def _on_copy_failed(self, error: Exception) -> None:
        if not isinstance(error, JobError):
            raise error
        self._core.fail(str(error))
        self._act()

    def _on_stored(self, iteration: int, extents: list[Extent], cpu_s: float) -> None:
        self._core.on_stored(iteration, extents, cpu_s)
        self._act()

    def _on_store_delayed(self, cause: str) -> None:
        self._core.on_store_delayed(cause)
        self._act()

    def _on_fetched(self, piece: Piece) -> None:
        self._core.on_fetched(piece)
        self._act()

    def _on_damaged(self, cause: str) -> None:
        self._core.on_damaged(cause)
        self._act()

    def _send(self, action: Send) -> None:
        if not self._gate.holds(action):
            super()._send(action)

    def _carry_out_for_gate(self, action: Send | Ship | Note) -> None:
        if isinstance(action, Note):
            self._history.note(action.event, **action.facts)
        else:
            super()._send(action) if isinstance(action, Send) else self._perform(action)

    def _perform(self, action: Action) -> None:
        match action:
            case Stream():
                self._driver.streams.append(action)
            case Ship(bulk=True):
                self._freight.ship(action)
            case Ship():
                self.mesh.post([action.seat], peer.Parcel(action.head, memoryview(b"".join(action.parts))))
            case Reserve():
                self._for_arrivals.reserve(action.sizes, partial(self._errands.answer, self._on_reserved, action.plan))
            case Copy(bulk=True):
                threading.Thread(target=self._copy, args=(action,), name="copy", daemon=True).start()
            case Copy():
                try:
                    for piece, cpu_s in copies.carry_out(action, self._for_copies.lend):
                        self._core.on_copied(piece, cpu_s)
                except JobError as error:
                    self._core.fail(str(error))
            case Store():
                self._store(action)
            case StoreFiles():
                self._store_files(action)
            case Fetch():
                self._fetch(action.extents)

    def _act(self) -> None:
        super()._act()
        self._driver.schedule()

    def _copy(self, action: Copy) -> None:
        try:
            for piece, cpu_s in copies.carry_out(action, self._for_copies.lend):
                self._errands.answer(self._on_copied, piece, cpu_s)
        except Exception as error:
            self._errands.answer(self._on_copy_failed, error)

    def _store(self, action: Store) -> None:
        def store(shelf: Shelf) -> None:
            began = time.thread_time()
            extents = shelf.store(action.iteration, self._seat.order.term, action.pieces)
            self._errands.answer(self._on_stored, action.iteration, extents, time.thread_time() - began)

        self._errands.upload(store, sum(piece.data.nbytes for piece in action.pieces))

    def _store_files(self, action: StoreFiles) -> None:
        seat, workdir = self._seat, self._seat.workdir
        assert workdir

        def store(_: Shelf) -> None:
            objects = PatientStore(seat.ticket.blobs, lambda cause: self._errands.answer(self._on_store_delayed, cause))
            workdir.store(objects, seat.order)
            self._errands.answer(self._core.on_files_stored, action.then)
            self._errands.answer(self._act)

        workdir.flush(action.close)
        self._errands.start(store)

    def _fetch(self, extents: list[Extent]) -> None:
        unread = {(extent.kind, extent.block): extent for extent in extents}

        def fetch(shelf: Shelf) -> None:
            for kind in ("constant", "variables", "state"):
                for piece in shelf.read([extent for extent in unread.values() if extent.kind == kind]):
                    del unread[piece.kind, piece.block]
                    self._errands.answer(self._on_fetched, piece)

        self._errands.start(fetch)
