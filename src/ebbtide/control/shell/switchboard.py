"""The links to agents and coordinators, and the newest committed message for each."""

import logging
import operator
from collections.abc import Callable, Mapping
from functools import partial

import msgspec

from ebbtide.control.core.controller import Controller
from ebbtide.control.core.outbox import Peer
from ebbtide.net.link import Link
from ebbtide.protocol.control import BEAT_S, Directive, JobReport, MachineReport, Orders, SeatStatus
from ebbtide.work import Work, finish

_IDLE_S = 60.0
_MOST_UNREAD_BYTES = 1 << 20  # of one link's reports. Each states the whole, so those beyond can be dropped
_REPORT_OVERHEAD_BYTES = 1024
_STALE_S = 1.0  # after so long a wait only the newest is read, at the price of the log lines in the others

log = logging.getLogger(__name__)
_encode = msgspec.msgpack.Encoder().encode
_decode_seats = msgspec.msgpack.Decoder(list[SeatStatus]).decode


class _RawSeats(MachineReport, frozen=True, tag=MachineReport.__name__):
    """Its seats are nearly all of a report, and seldom change, so they are compared before they are decoded."""

    seats: msgspec.Raw  # type: ignore[assignment]


_decode = msgspec.msgpack.Decoder(_RawSeats | JobReport).decode


class _Line:
    __slots__ = ("heard_at", "link", "peer", "raw_seats", "seats", "sent_at", "unread", "unread_bytes")

    def __init__(self, link: Link, now: float) -> None:
        self.link = link
        self.peer: Peer | None = None
        self.heard_at = now
        self.sent_at = 0.0
        self.unread: list[bytes] = []
        self.unread_bytes = 0
        self.raw_seats: msgspec.Raw | None = None
        self.seats: list[SeatStatus] = []

    def read(self, frame: bytes) -> MachineReport | JobReport:
        report: _RawSeats | JobReport = _decode(frame)
        if isinstance(report, _RawSeats):
            if report.seats != self.raw_seats:
                self.seats, self.raw_seats = _decode_seats(report.seats), report.seats.copy()
            msgspec.structs.force_setattr(report, "seats", self.seats)
        return report


class Switchboard:
    """A heartbeat is the cached frame, sent in answer to a report: it needs no timer, no scan and no encoding."""

    def __init__(
        self,
        core: Controller,
        clock: Callable[[], float],
        wake: Callable[[], None],
        post: Callable[[Callable[[], None]], None] = operator.call,
    ) -> None:
        """Whatever would change the core is handed to `post`, which may put it off but must keep the order."""
        self._core = core
        self._clock = clock
        self._wake = wake
        self._post = post
        self._lines: set[_Line] = set()
        self._line_of: dict[Peer, _Line] = {}
        self._frames: dict[Peer, bytes] = {}
        self.reports = 0

    def __len__(self) -> int:
        return len(self._lines)

    def connect(self, link: Link) -> None:
        line = _Line(link, self._clock())
        self._lines.add(line)
        link.on_frame = partial(self._queue, line)
        link.on_close = lambda reason: self._post(lambda: self._drop(line))

    def publish(self, messages: Mapping[Peer, Orders | Directive | None]) -> None:
        finish(self.publishing(messages))

    def publishing(self, messages: Mapping[Peer, Orders | Directive | None]) -> Work[None]:
        now = self._clock()
        for peer, message in messages.items():
            if message is None:
                self._frames.pop(peer, None)
                continue
            self._frames[peer] = _encode(message)
            if line := self._line_of.get(peer):
                self._send(line, peer, now)
            yield

    def drop_idle(self) -> None:
        """A machine that vanishes closes nothing."""
        edge = self._clock() - _IDLE_S
        for line in [line for line in self._lines if line.heard_at < edge]:
            self._drop(line)

    def close(self) -> None:
        for line in self._lines:
            line.link.close()

    def _queue(self, line: _Line, frame: bytes) -> None:
        """A line has one place in the queue, however much it says. So overload slows the round, and builds no debt."""
        if line.unread_bytes < _MOST_UNREAD_BYTES:
            line.unread_bytes += len(frame) + _REPORT_OVERHEAD_BYTES
            line.unread.append(frame)
            if len(line.unread) == 1:
                self._post(partial(self._take_turn, line, self._clock()))

    def _take_turn(self, line: _Line, queued_at: float) -> None:
        frames, line.unread, line.unread_bytes = line.unread, [], 0
        for frame in frames[-1:] if len(frames) > 1 and self._clock() - queued_at > _STALE_S else frames:
            if line in self._lines:
                self._receive(line, frame)

    def _receive(self, line: _Line, frame: bytes) -> None:
        now = line.heard_at = self._clock()
        self.reports += 1
        try:
            report = line.read(frame)
        except msgspec.DecodeError as error:
            log.warning("%s sent a report that cannot be read: %s", line.link.name, error)
            self._drop(line)
            return
        peer: Peer
        if isinstance(report, MachineReport):
            peer, accepted = report.machine, self._core.machine_report(now, line.link.name, report)
            beats = self._core.beats.machines
        else:
            peer, accepted = (report.job, report.seat), self._core.job_report(now, line.link.name, report)
            beats = self._core.beats.jobs
        if accepted and line.peer in (None, peer):
            line.peer, self._line_of[peer] = peer, line
            # Every other report is answered, since a send costs more than all the rest of one.
            if now - line.sent_at >= 1.5 * BEAT_S * beats:
                self._send(line, peer, now)
        if self._core.pending:
            self._wake()

    def _send(self, line: _Line, peer: Peer, now: float) -> None:
        # Each message states the whole, so a peer that is not reading misses nothing: its next report fetches it.
        if line.link.backlog:
            line.sent_at = 0.0
        elif frame := self._frames.get(peer):
            line.sent_at = now
            line.link.send(frame)

    def _drop(self, line: _Line) -> None:
        line.link.close()
        self._lines.discard(line)
        if line.peer is not None and self._line_of.get(line.peer) is line:
            del self._line_of[line.peer]
            if isinstance(line.peer, str):
                self._core.link_closed(line.peer)
                self._wake()
