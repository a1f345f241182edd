"""The worker's end of one rank's message library and PMI. No call here blocks, or waits for another rank."""

import os
import socket
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress

import msgspec
from msgspec import Struct

from ebbtide.fabric import formats
from ebbtide.fabric.events import Broken, Counters, Detached, Event, Fence, Joined, Left, LinkFault, Unsupported
from ebbtide.fabric.formats import OrderKind, ReportKind
from ebbtide.fabric.placement import CREDENTIALS, Segment
from ebbtide.fabric.pmi import Pmi

_READ_BYTES = 1 << 16
_WITH_JOBS = 2  # of `enum company`. The libraries of earlier releases take it for a crowded core
_SUPPORTED = "Build it against the shared library of MPICH or of Open MPI"
_FAULTS = {
    LinkFault.CUT: "lost its link to",
    LinkFault.FORGED: "was sent an altered or replayed record on its link to",
    LinkFault.UNREACHABLE: "cannot reach",
}


class Waiting(Struct, frozen=True):
    """How a rank waits for a message: it polls for `spin_s`, and then sleeps."""

    spin_s: float = 0.02  # right for a core that the job has to itself; about 30 us suits a shared core
    crowded: bool = False  # other ranks share its core, so it yields between polls
    shared: bool = False  # other jobs could use the core, so it also sleeps in loops of tests; implies `crowded`


class _Saved(Struct):
    """What travels with a rank's image."""

    pmi: Pmi
    version: int = formats.VERSION
    generation: int = 0  # how many MPI programs the rank has started
    is_joined: bool = False
    counters: Counters = Counters()
    unread_orders: list[bytes] = []
    unread_replies: bytes = b""


class Port:
    """Every order is valid at any time, also before `MPI_Init` and after `MPI_Finalize`.

    Call `read` whenever one of `readable` is. Give the rank's process the descriptors in `given`, at its start and
    again at a restore.
    """

    def __init__(self, rank: int, ranks: int, saved: bytes | None = None) -> None:
        self.rank, self._ranks = rank, ranks
        self._state = msgspec.msgpack.decode(saved, type=_Saved) if saved else _Saved(Pmi(ranks))
        if self._state.version != formats.VERSION:
            raise ValueError(f"rank {rank} was saved by a newer release of Ebbtide")
        self._control, self._their_control = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._pmi, self._their_pmi = socket.socketpair()
        self._control.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
        self._control.setblocking(False)
        self._pmi.setblocking(False)
        self.readable = self._control.fileno(), self._pmi.fileno()
        self.given = {formats.CONTROL_FD: self._their_control.fileno(), formats.PMI_FD: self._their_pmi.fileno()}
        self.is_detached = True  # it holds nothing of any placement, so it can be saved
        self._waiting = Waiting()
        self._segment: Segment | None = None  # the latest, which stays readable during a drain
        self._listener: socket.socket | None = None  # None unless the rank is to be attached
        self._serial = 0  # of the latest attach or drain
        self._partners: set[int] = set()
        self._allowed_work_s = 0.0
        self._put_back_unread()

    @property
    def is_joined(self) -> bool:
        """Whether the rank is between `MPI_Init` and the end of `MPI_Finalize`, as of the last `read`."""
        return self._state.is_joined

    @property
    def generation(self) -> int:
        """How many MPI programs the rank has started."""
        return self._state.generation

    @property
    def fence(self) -> Fence | None:
        """The fence at which the rank waits. A restored rank does not announce it again."""
        return self._state.pmi.fence

    def attach(self, segment: Segment, listener: socket.socket) -> None:
        """Puts the rank in a placement. The listener must stay open until the next `drain`.

        During or after a drain, this calls the drain off. The old segment will do for that, if no rank has moved and no
        image of that drain is kept.
        """
        if self.rank not in segment:
            raise ValueError(f"placement {segment.placement.number} has rank {self.rank} on another machine")
        if self._listener and segment is self._segment:
            return
        self._partners = set(self.take_partners())
        self._segment, self._listener = segment, listener
        self.allow_work(self._allowed_work_s)
        self._attach_if_joined()

    def drain(self) -> None:
        """Takes the rank out of its placement. Unless `is_detached` is true at once, `Detached` follows.

        That takes until the ranks that it has links to are drained as well, or are inside MPI.
        """
        was_attached, self._listener = self._listener is not None, None
        if was_attached and not self.is_detached:
            self._serial += 1
            self._order(OrderKind.DRAIN)

    def set_waiting(self, waiting: Waiting) -> None:
        if waiting != self._waiting:
            self._waiting = waiting
            self._order(OrderKind.SET)

    def pass_fence(self, number: int, values: Mapping[str, str]) -> None:
        self._pmi.sendall(self._state.pmi.pass_fence(number, dict(values)))

    def counters(self) -> Counters:
        """Reads the counters without stopping the rank. Those of a detached rank are as of its drain."""
        if self._segment and self.rank in self._segment:
            self._state.counters = self._segment.counters(self.rank) or self._state.counters
        return self._state.counters

    def allow_work(self, work_s: float) -> None:
        """Until its `Counters.work_s` has reached this, the rank counts time off its core between calls as its own."""
        self._allowed_work_s = work_s
        if self._segment and self.rank in self._segment:
            self._segment.allow_work(self.rank, work_s)

    def take_partners(self) -> list[int]:
        """The ranks that this one has sent to since the last call, other than within world collectives."""
        partners, self._partners = self._partners, set()
        if self._segment and self.rank in self._segment:
            partners |= self._segment.take_partners(self.rank)
        return sorted(partners)

    def read(self) -> list[Event]:
        """Takes in, and answers, all that the rank has sent."""
        events: list[Event] = []
        with suppress(BlockingIOError):
            while True:
                report, [(_, _, sender)], _, _ = self._control.recvmsg(_READ_BYTES, socket.CMSG_SPACE(CREDENTIALS.size))
                events += self._take_report(report, CREDENTIALS.unpack(sender)[0])
        for request in _unread(self._pmi):
            replies, asked = self._state.pmi.receive(request)
            self._pmi.sendall(replies)
            events += asked
            if self.fence and not self.is_joined:
                return [Unsupported(f"the program's MPI does not load libfabric, or is linked in. {_SUPPORTED}")]
        return events

    def save(self) -> bytes:
        """What a new `Port` needs in order to serve the rank's image. Freeze the rank and call `read` first."""
        if not self.is_detached:
            raise RuntimeError(f"rank {self.rank} is not detached")
        self._state.unread_orders = list(_unread(self._their_control))
        self._state.unread_replies = b"".join(_unread(self._their_pmi))
        saved = msgspec.msgpack.encode(self._state)
        self._put_back_unread()
        return saved

    def close(self) -> None:
        """A rank that is still in MPI then ends."""
        for end in self._control, self._their_control, self._pmi, self._their_pmi:
            end.close()

    def _put_back_unread(self) -> None:
        for order in self._state.unread_orders:
            self._control.send(order)
        self._pmi.sendall(self._state.unread_replies)

    def _take_report(self, report: bytes, pid: int) -> list[Event]:
        if len(report) != formats.REPORT.size or formats.REPORT.unpack(report)[0] != formats.VERSION:
            return [Unsupported(f"the program writes to descriptor {formats.CONTROL_FD}, which Ebbtide uses")]
        _, kind, first, second, third, packed = formats.REPORT.unpack(report)
        counters = formats.unpack_counters(packed)
        match kind:
            case ReportKind.JOINED:
                return [self._welcome(pid)]
            case ReportKind.DETACHED if first == self._serial:  # any other drain has been called off
                self._state.counters, self.is_detached = counters, True
                return [Detached()]
            case ReportKind.BROKEN:
                fault, reason = LinkFault(second), f": {os.strerror(third)}" if third else ""
                return [Broken(first, fault, f"rank {self.rank} {_FAULTS[fault]} rank {first}{reason}")]
            case ReportKind.LEFT:
                was_draining = not self.is_detached and not self._listener
                self._state.counters, self._state.is_joined, self.is_detached = counters, False, True
                list(_unread(self._their_control))  # the rank's next MPI program must not find these orders
                return [Left(), Detached()] if was_draining else [Left()]
        return []

    def _welcome(self, pid: int) -> Event:
        if self._state.is_joined:
            return Unsupported(f"rank {self.rank} starts a second MPI program before its first has called MPI_Finalize")
        if not self._state.pmi.is_greeted:  # each rank would take itself for a whole job
            return Unsupported(
                "the program was started by a script's own mpiexec, which the script must leave out; or "
                f"the program's MPI speaks neither PMI-1 nor a shared PMIx. {_SUPPORTED}"
            )
        self._state.is_joined = True
        self._state.generation += 1
        self._order(OrderKind.WELCOME)
        self._attach_if_joined()
        return Joined(pid)

    def _attach_if_joined(self) -> None:
        if self._state.is_joined and self._listener and self._segment and self.rank in self._segment:
            self._serial += 1
            self.is_detached = False
            self._order(OrderKind.ATTACH, self._segment.key, [self._segment.descriptor, self._listener.fileno()])

    def _order(self, kind: OrderKind, key: bytes = b"", descriptors: Sequence[int] = ()) -> None:
        state = self._state
        if not state.is_joined:
            return  # the welcome will carry the settings
        identity = formats.VERSION, kind, self._serial, self.rank, self._ranks, state.generation
        company = _WITH_JOBS if self._waiting.shared else int(self._waiting.crowded)
        waiting = round(self._waiting.spin_s * 1e6), company
        order = formats.ORDER.pack(*identity, *waiting, key, formats.pack_counters(state.counters))
        socket.send_fds(self._control, [order], descriptors)


def _unread(end: socket.socket) -> Iterator[bytes]:
    with suppress(BlockingIOError):
        while data := end.recv(_READ_BYTES, socket.MSG_DONTWAIT):
            yield data
