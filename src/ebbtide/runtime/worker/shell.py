"""Runs a worker's state machine on sockets."""

import threading
import time

import msgspec

from ebbtide.base.history import History
from ebbtide.job.api import JobError
from ebbtide.job.process.position import tracker
from ebbtide.job.ranks.rank import Ranks
from ebbtide.launcher.cores.table import CoreTable
from ebbtide.launcher.cores.turns import Turns
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Action, Copy, Fetch, FetchFiles, Note, Send, SendPayload, Store, StoreFiles, Stream
from ebbtide.runtime.bulk_channel import BulkChannel
from ebbtide.runtime.context import TaskContext
from ebbtide.runtime.lease_renewal import LeaseRenewal
from ebbtide.runtime.shell import Shell
from ebbtide.runtime.store_io import BackgroundStore, store_waits
from ebbtide.runtime.warmup.barrier import WarmUpBarrier
from ebbtide.runtime.worker import copies
from ebbtide.runtime.worker.builder import Builder
from ebbtide.runtime.worker.core import Host, Worker
from ebbtide.runtime.worker.driver import Driver
from ebbtide.runtime.worker.file_copies import FileCopy
from ebbtide.runtime.worker.shared_memory import SharedMemoryTransport
from ebbtide.runtime.worker.spool import OutputSpool
from ebbtide.runtime.worker.usage import Queueing, Usage
from ebbtide.runtime.worker.workdir import Files
from ebbtide.store.checkpoint import CheckpointStore, Extent


class WorkerShell(Shell):
    """Assembles a worker's parts, feeds `Worker` its messages, and carries out its actions."""

    _core: Worker

    def __init__(self, context: TaskContext, ranks: Ranks, history: History) -> None:
        super().__init__(context, history)
        cores, workdir = context.cores, context.workdir
        self._turns = turns = Turns(CoreTable(cores, history), context.order.job, context.launch.speed, self._wake)
        tracker.clock, queueing = turns.clock, Queueing(turns.clock)
        builder = Builder(lambda: bool(self._core.engine.held), self._act)
        host = Host(
            load_s=context.load_s,
            round_began=lambda: self._warm_up.round_began(),
            round_ended=lambda: self._warm_up.round_ended(),
            files=workdir or Files(),
            store_files_now=self._store_files_now,
            add_usage=Usage(turns, queueing, cores.count).complete,
            schedule_build=builder.run,
            received_bytes=lambda but_from: self._transport.received_bytes(but_from),
        )
        self._core = core = Worker(ranks, context.order.task, turns.clock, host, context.launch.spec.variables)
        self._warm_up: WarmUpBarrier = WarmUpBarrier(context, core.engine, builder, self._carry_out_for_warm_up)
        self._store_io = BackgroundStore(context, core.on_store_delayed, core.on_damaged, self._act)
        core.engine.critical_path.machine_cores = cores.count
        core.engine.encode_output = OutputSpool(context, core.engine, self._store_io.delayed, self._act).encode
        self._buffers = copies.CopyBuffers()
        self._bulk = BulkChannel(context, self.mesh, self._on_messages, self._on_lost)
        self._transport: SharedMemoryTransport = SharedMemoryTransport(self.mesh, context.machine)
        self._transport.attach(core)
        self._lease_renewal = LeaseRenewal(context.serving, time.perf_counter())
        self._coordinators: dict[int, str] = {}  # their addresses
        store_waits.report_to(self._report_store_wait)
        self._driver: Driver = Driver(
            core, self._transport, turns, queueing, super()._act, self._lease_renewal.computed, self._is_connecting
        )

    def _is_connecting(self) -> bool:
        return self.mesh.is_connecting or self._bulk.awaits_port

    def _on_messages(self, sender: int, messages: list[peer.PeerMessage]) -> None:
        for message in messages:
            if type(message) is peer.BulkPort:
                self._bulk.on_port(sender, message.port)
                continue
            if type(message) is peer.Introduce:
                self._coordinators[sender] = message.address
                continue
            if self._transport.on_message(sender, message) or self._warm_up.on_message(sender, message):
                continue
            if type(message) is peer.Go:
                self._on_go(message)
            elif type(message) is peer.PaceUpload:
                self._store_io.upload_rate.set_priority(message.priority)
            elif type(message) is peer.GiveUpSave:
                self._store_io.cancel_upload()
            if (type(message) is peer.Go or type(message) is peer.Probe) and message.serving:
                self._lease_renewal.heard(time.perf_counter())
            self._core.on_message(sender, message)
        self._act()

    def _on_go(self, go: peer.Go) -> None:
        self._turns.prioritise(go.priority, go.share)
        if go.new and (address := self._coordinators.get(go.new.coordinator)):
            self._context.coordinated_by(address, go.new.coordinator)
        if go.save or go.save_soon:
            self._buffers.reserve(self._core.state_sizes())

    def _report_store_wait(self) -> None:
        """May be called within the job's code, where the event loop does not run."""
        if self._core.epoch:
            self.mesh.send_now(self._core.epoch.coordinator, msgspec.msgpack.encode(peer.AwaitsStore()))
            if cause := self._store_io.awaited_trouble:
                self.mesh.send_now(self._core.epoch.coordinator, msgspec.msgpack.encode(peer.SaveDelayed(cause)))

    def _on_lost(self, task: int, cause: str) -> None:
        self._bulk.forget(task)
        self._transport.forget(task)
        self._core.on_link_lost(task, cause)
        self._act()

    def _on_copy_failed(self, error: Exception) -> None:
        if not isinstance(error, JobError):
            raise error
        self._core.fail(error)

    def _send(self, action: Send) -> None:
        if not self._warm_up.holds(action):
            super()._send(action)

    def _carry_out_for_warm_up(self, action: Send | SendPayload | Note) -> None:
        if isinstance(action, Note):
            self._history.note(action.event, **action.facts)
        elif isinstance(action, Send):
            super()._send(action)
        else:
            self._perform(action)

    def _perform(self, action: Action) -> None:
        match action:
            case Stream():
                self._driver.add_stream(action)
            case SendPayload(bulk=True):
                self._bulk.send(action)
            case SendPayload():
                self.mesh.post([action.task], peer.Payload(action.head, memoryview(b"".join(action.parts))))
            case Copy(bulk=True):
                threading.Thread(target=self._copy, args=(action,), name="copy", daemon=True).start()
            case Copy():
                try:
                    for piece, cpu_s in copies.carry_out(action, self._buffers.allocate):
                        self._core.on_copied(piece, cpu_s)
                except JobError as error:
                    self._core.fail(error)
            case Store():
                self._store(action)
            case StoreFiles():
                self._store_files(action)
            case Fetch():
                self._fetch(action.extents)
            case FetchFiles():
                self._fetch_files(action)

    def _wake(self) -> None:
        self._driver.schedule()

    def _act(self) -> None:
        super()._act()
        self._driver.schedule()

    def _copy(self, action: Copy) -> None:
        try:
            for piece, cpu_s in copies.carry_out(action, self._buffers.allocate):
                self._store_io.answer(self._core.on_copied, piece, cpu_s)
        except Exception as error:
            self._store_io.answer(self._on_copy_failed, error)

    def _store(self, action: Store) -> None:
        def store(checkpoints: CheckpointStore) -> None:
            began = time.thread_time()
            extents = checkpoints.store(action.iteration, self._context.order.term, action.pieces)
            self._store_io.answer(self._core.on_stored, action.iteration, extents, time.thread_time() - began)

        self._store_io.upload(store, sum(piece.data.nbytes for piece in action.pieces))

    def _store_files(self, action: StoreFiles) -> None:
        workdir, order, io, began = self._context.workdir, self._context.order, self._store_io, time.monotonic()
        assert workdir

        def store(checkpoints: CheckpointStore) -> None:
            key = checkpoints.new_files_key(action.iteration, order.term)
            files = workdir.copier.store(action.copy, io.retrying_store(), key, order.task, order.term)
            io.answer(action.then, files, time.monotonic() - began + action.copy.copy_s)

        io.start(store)

    def _store_files_now(self, copy: FileCopy, iteration: int) -> None:
        workdir, order, io, began = self._context.workdir, self._context.order, self._store_io, time.monotonic()
        assert workdir

        def store(checkpoints: CheckpointStore) -> None:
            key = checkpoints.new_files_key(iteration, order.term)
            workdir.copier.store(copy, io.retrying_store(), key, order.task, order.term)

        with workdir.locks_kept():
            io.wait_for(store)
        copy.copy_s += time.monotonic() - began

    def _fetch_files(self, action: FetchFiles) -> None:
        workdir, io = self._context.workdir, self._store_io
        assert workdir

        def fetch(_: CheckpointStore) -> None:
            files = workdir.copier.fetch(io.retrying_store().chunk_reader(), action.files)
            io.answer(self._core.on_files_fetched, files)

        io.start(fetch, blocks_wait=True)

    def _fetch(self, extents: list[Extent]) -> None:
        unread = {(extent.kind, extent.block): extent for extent in extents}

        def fetch(checkpoints: CheckpointStore) -> None:
            for kind in ("constant", "variables", "state"):
                for piece in checkpoints.read([extent for extent in unread.values() if extent.kind == kind]):
                    del unread[piece.kind, piece.block]
                    self._store_io.answer(self._core.on_fetched, piece)

        self._store_io.start(fetch, blocks_wait=True)
