"""Runs a coordinator's state machine on sockets."""

import contextlib
import time
from collections.abc import Callable, Iterable
from typing import Concatenate, ParamSpec

import msgspec

from ebbtide.base.history import History
from ebbtide.base.trouble import Trouble
from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol import peer
from ebbtide.protocol.control import HEARTBEAT_S, Directive
from ebbtide.runtime.actions import (
    Action,
    Commit,
    DiscardRolledBack,
    FetchManifest,
    Send,
    SendReport,
    Sweep,
    WriteMarker,
)
from ebbtide.runtime.context import TaskContext
from ebbtide.runtime.coordinator.core import Coordinator
from ebbtide.runtime.mesh import target_name
from ebbtide.runtime.shell import Shell
from ebbtide.runtime.store_io import BackgroundStore
from ebbtide.store import markers
from ebbtide.store.blobs import BlobsError
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.legacy.manifests import with_older_files
from ebbtide.store.manifest import Manifest, Piece
from ebbtide.store.redundancy import DamagedError
from ebbtide.transport.link import Link
from ebbtide.transport.sockets import address_of
from ebbtide.transport.uplink import Uplink

P = ParamSpec("P")

_now = time.monotonic
_decode_directive = msgspec.msgpack.Decoder(Directive).decode


def _timed(handler: Callable[Concatenate[float, P], None]) -> Callable[P, None]:
    """Supplies the handler's `now` when it is called."""
    return lambda *args, **kwargs: handler(_now(), *args, **kwargs)


class CoordinatorShell(Shell):
    """Feeds `Coordinator` its messages, directives and the time, and carries out its actions."""

    _core: Coordinator

    def __init__(self, context: TaskContext, history: History) -> None:
        super().__init__(context, history)
        order, launch = context.order, context.launch
        self._core = core = Coordinator(order, launch.spec, launch.speed, _now())
        self._store_io = BackgroundStore(
            context, _timed(core.on_store_delayed), _timed(core.on_damaged), core.on_store_advanced, self._act
        )
        label = target_name(order.term, order.task)
        self._uplink = Uplink(
            context.controllers, launch.identity, context.network, label, self._on_directive, self._on_uplink
        )
        self._introduced: set[int] = set()
        self.mesh.on_agent, self.mesh.on_notice = self._answer_agent, _timed(self._core.on_notice)
        context.coordinated_by(address_of(context.listener), order.task)
        self._loop.call_later(HEARTBEAT_S, self._tick)
        if context.code_failure:
            self._core.fail(_now(), context.code_failure)

    def _tick(self) -> None:
        self._loop.call_later(HEARTBEAT_S, self._tick)
        self._core.tick(_now())
        if self._core.serving:
            self._context.serving()
        self._act()

    def _answer_agent(self, link: Link, computes: bool) -> None:
        if computes:
            self._core.on_computing()
        link.send(msgspec.msgpack.encode(self._core.served(_now())))
        link.close()

    def _introduce(self, tasks: Iterable[int]) -> None:
        if strangers := set(tasks) - self._introduced:
            self._introduced |= strangers
            self.mesh.post(strangers, peer.Introduce(address_of(self._context.listener)))

    def _send(self, action: Send) -> None:
        if type(action.message) is peer.Prepare:
            self._introduce(action.tasks)
        super()._send(action)

    def _on_connected(self, task: int) -> None:
        self._introduce([task])
        super()._on_connected(task)

    def _on_uplink(self) -> None:
        self._core.on_uplink(_now())
        self._act()

    def _on_directive(self, frame: bytes) -> None:
        directive = _decode_directive(frame)
        self._uplink.report_every = directive.report_every
        self._core.on_directive(_now(), directive)
        self._act()

    def _on_messages(self, sender: int, messages: list[peer.PeerMessage]) -> None:
        now = _now()
        for message in messages:
            if type(message) is not peer.Introduce:
                self._core.on_message(now, sender, message)
        self._act()

    def _on_lost(self, task: int, cause: Trouble) -> None:
        self._core.on_link_lost(_now(), task, cause)
        self._act()

    def _perform(self, action: Action) -> None:
        core, io, order = self._core, self._store_io, self._context.order
        match action:
            case SendReport():
                self._uplink.send(msgspec.msgpack.encode(action.report))
            case FetchManifest(ref, most_bytes):
                io.start(lambda store: io.answer(_timed(core.on_manifest), *_reopen(store, ref, most_bytes)))
            case Commit(draft):
                io.upload(id(draft), lambda store: io.answer(_timed(core.on_committed), *store.commit(draft)), None)
            case WriteMarker(ref, replaced, offer):
                io.start(
                    lambda store: io.answer(
                        core.on_marker_written, markers.announce(store.blobs, order.job, ref, replaced, offer)
                    )
                )
            case Sweep():
                self._history.note("sweep", keep_from=action.keep_from)
                self._delete(lambda store: store.sweep(action.keep_from, order.term, action.held))
                if oldest := action.oldest:
                    own_only = action.own_files_only
                    self._delete(lambda store: store.sweep_files(store.manifest(oldest), own_only, action.held))
            case DiscardRolledBack():
                self._delete(lambda store: store.discard_rolled_back(order.term, action.restored))

    def _delete(self, deletion: Callable[[CheckpointStore], None]) -> None:
        def delete(checkpoints: CheckpointStore) -> None:
            with contextlib.suppress(BlobsError, DamagedError):  # the next sweep takes what this one leaves
                deletion(checkpoints)

        self._store_io.start(delete)


def _reopen(store: CheckpointStore, ref: CheckpointRef, most_bytes: int) -> tuple[Manifest, list[Piece]]:
    manifest, pieces = store.reopen(ref, most_bytes)
    return with_older_files(store.blobs, ref, manifest), pieces
