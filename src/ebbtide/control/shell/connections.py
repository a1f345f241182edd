"""The leader's links to agents and coordinators: reports come in, and each peer's newest committed message goes out.

Every report and every message states the sender's whole state. So any of them may be dropped or repeated, and only the
newest matters.
"""

import logging
import operator
from collections.abc import Callable, Mapping
from functools import partial

import msgspec

from ebbtide.base.work import Work
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.outbox import Peer
from ebbtide.protocol.control import HEARTBEAT_S, Directive, JobReport, MachineReport, Orders, TaskStatus
from ebbtide.transport.link import Link

_IDLE_S = 60.0
_MOST_UNREAD_BYTES = 1 << 20  # of one link's queued reports; further reports are dropped
_REPORT_OVERHEAD_BYTES = 1024
_STALE_S = 1.0  # if reports have waited this long only the newest is read, and the others' log lines are lost

log = logging.getLogger(__name__)
_encode = msgspec.msgpack.Encoder().encode
_decode_tasks = msgspec.msgpack.Decoder(list[TaskStatus]).decode


class _ReportWithRawTasks(MachineReport, frozen=True, tag=MachineReport.__name__):
    """The list of tasks is most of a report and seldom changes, so it is decoded only when its bytes differ."""

    tasks: msgspec.Raw  # type: ignore[assignment]


_decode = msgspec.msgpack.Decoder(_ReportWithRawTasks | JobReport).decode


class _Connection:
    """One link, with the reports that it has delivered and the core has not yet read."""

    __slots__ = ("_raw_tasks", "_tasks", "_unread", "_unread_bytes", "heard_at", "link", "peer", "sent_at")

    def __init__(self, link: Link, now: float) -> None:
        self.link = link
        self.peer: Peer | None = None
        self.heard_at = now
        self.sent_at = 0.0
        self._unread: list[bytes] = []
        self._unread_bytes = 0
        self._raw_tasks: msgspec.Raw | None = None
        self._tasks: list[TaskStatus] = []

    def queue(self, frame: bytes) -> bool:
        """Returns True if no earlier frame is waiting."""
        if self._unread_bytes >= _MOST_UNREAD_BYTES:
            return False
        self._unread_bytes += len(frame) + _REPORT_OVERHEAD_BYTES
        self._unread.append(frame)
        return len(self._unread) == 1

    def take_unread(self, now: float) -> list[bytes]:
        frames, self._unread, self._unread_bytes, self.heard_at = self._unread, [], 0, now
        return frames

    def belongs_to(self, peer: Peer) -> bool:
        """A link belongs for good to the first peer that the core accepts on it."""
        self.peer = self.peer or peer
        return self.peer == peer

    def send(self, frame: bytes | None, now: float) -> None:
        if self.link.backlog:  # the peer is not reading; its next report will be answered with the newest message
            self.sent_at = 0.0
        elif frame:
            self.sent_at = now
            self.link.send(frame)

    def read(self, frame: bytes) -> MachineReport | JobReport:
        report: _ReportWithRawTasks | JobReport = _decode(frame)
        if isinstance(report, _ReportWithRawTasks):
            if report.tasks != self._raw_tasks:
                self._tasks, self._raw_tasks = _decode_tasks(report.tasks), report.tasks.copy()
            msgspec.structs.force_setattr(report, "tasks", self._tasks)
        return report


class PeerConnections:
    """Passes peers' reports to the core, and sends each peer its newest message.

    The controller's heartbeat is that message, already encoded, sent again in answer to a report. It needs no timer.
    """

    def __init__(
        self,
        core: Controller,
        clock: Callable[[], float],
        wake: Callable[[], None],
        post: Callable[[Callable[[], None]], None] = operator.call,
    ) -> None:
        """Every call into the core goes through `post`, which may delay the calls but must keep their order."""
        self._core = core
        self._clock = clock
        self._wake = wake
        self._post = post
        self._connections: set[_Connection] = set()
        self._connection_of: dict[Peer, _Connection] = {}
        self._frames: dict[Peer, bytes] = {}
        self.reports = 0

    def __len__(self) -> int:
        return len(self._connections)

    def connect(self, link: Link) -> None:
        connection = _Connection(link, self._clock())
        self._connections.add(connection)
        link.on_frame = partial(self._queue, connection)
        link.on_close = lambda reason: self._post(lambda: self._drop(connection))

    def publishing(self, messages: Mapping[Peer, Orders | Directive | None]) -> Work[None]:
        """Sends committed messages, and keeps them to repeat. None means that the peer is gone."""
        now = self._clock()
        for peer, message in messages.items():
            if message is None:
                self._frames.pop(peer, None)
                continue
            self._frames[peer] = _encode(message)
            if connection := self._connection_of.get(peer):
                connection.send(self._frames.get(peer), now)
            yield

    def drop_idle(self) -> None:
        """Closes links that have long been silent, since a machine that vanishes does not close its own."""
        edge = self._clock() - _IDLE_S
        for connection in [connection for connection in self._connections if connection.heard_at < edge]:
            self._drop(connection)

    def close(self) -> None:
        for connection in self._connections:
            connection.link.close()

    def _queue(self, connection: _Connection, frame: bytes) -> None:
        """Each connection has at most one entry in the inbox, so overload slows the reading and builds no backlog."""
        if connection.queue(frame):
            self._post(partial(self._read_queued, connection, self._clock()))

    def _read_queued(self, connection: _Connection, queued_at: float) -> None:
        frames = connection.take_unread(now := self._clock())
        for frame in frames[-1:] if len(frames) > 1 and now - queued_at > _STALE_S else frames:
            if connection in self._connections:
                self._receive(connection, frame)

    def _receive(self, connection: _Connection, frame: bytes) -> None:
        now = self._clock()
        self.reports += 1
        try:
            report = connection.read(frame)
        except msgspec.DecodeError as error:
            log.warning("%s sent a report that cannot be read: %s", connection.link.name, error)
            self._drop(connection)
            return
        peer: Peer
        if isinstance(report, MachineReport):
            peer, accepted = report.machine, self._core.machine_report(now, connection.link.name, report)
            report_every = self._core.heartbeats.machines
            if accepted and connection.peer is None and (round_trip_s := connection.link.round_trip_s):
                self._core.agents.add_round_trip(round_trip_s)
        else:
            peer, accepted = (report.job, report.task), self._core.job_report(now, connection.link.name, report)
            report_every = self._core.heartbeats.jobs
        if accepted and connection.belongs_to(peer):
            self._connection_of[peer] = connection
            # Only every second report is answered, since a send costs more than handling a report.
            if now - connection.sent_at >= 1.5 * HEARTBEAT_S * report_every:
                connection.send(self._frames.get(peer), now)
        if self._core.pending:
            self._wake()

    def _drop(self, connection: _Connection) -> None:
        connection.link.close()
        self._connections.discard(connection)
        if connection.peer is not None and self._connection_of.get(connection.peer) is connection:
            del self._connection_of[connection.peer]
            if isinstance(connection.peer, str):
                self._core.link_closed(connection.peer)
                self._wake()
