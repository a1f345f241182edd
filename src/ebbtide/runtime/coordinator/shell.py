"""Runs a coordinator's state machine on sockets."""

import contextlib
import time
from collections.abc import Callable

import msgspec

from ebbtide.history import History
from ebbtide.net.uplink import Uplink
from ebbtide.protocol import peer
from ebbtide.protocol.control import BEAT_S, Directive
from ebbtide.protocol.jobs import CheckpointRef
from ebbtide.runtime.actions import Action, Announce, Commit, DiscardRolledBack, FetchManifest, Report, Sweep
from ebbtide.runtime.coordinator.core import Coordinator
from ebbtide.runtime.errands import Errands
from ebbtide.runtime.mesh import target_name
from ebbtide.runtime.seat import Seat
from ebbtide.runtime.shell import Shell
from ebbtide.store import offers
from ebbtide.store.blobs import BlobsError
from ebbtide.store.checkpoint import Draft, Manifest, Piece, Shelf

_now = time.monotonic
_decode_directive = msgspec.msgpack.Decoder(Directive).decode


class CoordinatorShell(Shell):
    _core: Coordinator

    def __init__(self, seat: Seat, history: History) -> None:
        super().__init__(seat, history)
        order, ticket = seat.order, seat.ticket
        self._core = Coordinator(order, ticket.spec, ticket.speed, _now())
        self._errands = Errands(seat, self._on_store_delayed, self._on_damaged)
        label = target_name(order.term, order.seat)
        self._uplink = Uplink(seat.controllers, ticket.identity, label, self._on_directive, self._on_uplink)
        self._loop.call_later(BEAT_S, self._tick)
        if isinstance(seat.ranks, str):
            self._fail(seat.ranks)

    def _tick(self) -> None:
        self._loop.call_later(BEAT_S, self._tick)
        self._core.tick(_now())
        if self._core.serving:
            self._seat.serving()
        self._act()

    def _on_uplink(self) -> None:
        self._core.on_uplink(_now())
        self._act()

    def _on_directive(self, frame: bytes) -> None:
        directive = _decode_directive(frame)
        self._uplink.beats = directive.beats
        self._core.on_directive(_now(), directive)
        self._act()

    def _on_messages(self, sender: int, messages: list[peer.PeerMessage]) -> None:
        now = _now()
        for message in messages:
            self._core.on_message(now, sender, message)
        self._act()

    def _on_lost(self, seat: int, cause: str) -> None:
        self._core.on_link_lost(_now(), seat, cause)
        self._act()

    def _on_manifest(self, manifest: Manifest, pieces: list[Piece]) -> None:
        self._core.on_manifest(_now(), manifest, pieces)
        self._act()

    def _on_committed(self, ref: CheckpointRef, manifest: Manifest) -> None:
        self._core.on_committed(_now(), ref, manifest)
        self._act()

    def _on_store_delayed(self, cause: str) -> None:
        self._core.on_store_delayed(_now(), cause)
        self._act()

    def _on_damaged(self, cause: str) -> None:
        self._core.on_damaged(_now(), cause)
        self._act()

    def _fail(self, cause: str) -> None:
        self._core.fail(_now(), cause)

    def _perform(self, action: Action) -> None:
        match action:
            case Report():
                self._uplink.send(msgspec.msgpack.encode(action.report))
            case FetchManifest():
                self._fetch_manifest(action)
            case Commit():
                self._commit(action.draft)
            case Announce():
                self._announce(action)
            case Sweep():
                self._history.note("sweep", keep_from=action.keep_from)
                self._delete(lambda shelf: shelf.sweep(action.keep_from))
            case DiscardRolledBack():
                self._delete(lambda shelf: shelf.discard_rolled_back(self._seat.order.term, action.restored))

    def _fetch_manifest(self, order: FetchManifest) -> None:
        self._errands.start(
            lambda shelf: self._errands.answer(self._on_manifest, *shelf.reopen(order.ref, order.most_bytes))
        )

    def _commit(self, draft: Draft) -> None:
        self._errands.start(lambda shelf: self._errands.answer(self._on_committed, *shelf.commit(draft)))

    def _announce(self, order: Announce) -> None:
        def announce(shelf: Shelf) -> None:
            closed = offers.announce(shelf.blobs, self._seat.order.job, order.ref, order.replaced)
            self._errands.answer(self._core.on_announced, closed)

        self._errands.start(announce)

    def _delete(self, deletion: Callable[[Shelf], None]) -> None:
        def delete(shelf: Shelf) -> None:
            with contextlib.suppress(BlobsError):  # the next sweep takes what this one leaves
                deletion(shelf)

        self._errands.start(delete)
