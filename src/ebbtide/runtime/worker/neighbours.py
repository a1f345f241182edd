"""Chooses the road for each message of a worker's blocks: shared memory within a machine, and else the link.

Every pair of workers starts on its link, so a resize waits for nothing here. Once a worker has sent enough to another
on its machine, it moves that direction to a ring in shared memory, with three messages on the link:

    writer: OfferRing    where to find the ring
    reader: AcceptRing   it has the ring open; and whether it can also read the writer's memory, for large messages
    writer: UseRing      the last of its messages on the link; the reader looks into the ring only from here on

If the system lets either of them share nothing, the pair stays on the link. The link always carries the wake-up for a
reader that sleeps, and its breaking is what tells that the other worker has died.
"""

import contextlib
import os
from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import msgspec
import numpy as np

from ebbtide.job.loans import Spans, address_of
from ebbtide.net import remote_memory, ring
from ebbtide.net.remote_memory import RemoteMemory
from ebbtide.net.ring import RingReader, RingWriter, fence
from ebbtide.protocol import peer
from ebbtide.runtime.mesh import Mesh
from ebbtide.runtime.slices import Joiner, sliced
from ebbtide.runtime.worker.core import Worker
from ebbtide.runtime.worker.table_reductions import TableReductions
from ebbtide.runtime.worker.traffic import TrafficMessage

# A ring costs about as much to set up as 20 messages on a link, or this many bytes.
WORTH_A_RING_BYTES, MESSAGE_BYTES = 256 << 10, 8 << 10

_encode = msgspec.msgpack.Encoder().encode
_WAKE = _encode(peer.Wake())
_decode_one = msgspec.msgpack.Decoder(peer.PeerMessage).decode
_decode_many = msgspec.msgpack.Decoder(list[peer.PeerMessage]).decode


class Neighbours:
    """One worker's rings to and from the others on its machine."""

    def __init__(self, mesh: Mesh, machine: str) -> None:
        self._mesh, self._machine = mesh, machine
        self._deliver: Callable[[int, Any], None] = lambda seat, message: None
        self._on_table: Callable[[Any], None] = lambda outcome: None
        self._weights: Counter[int] = Counter()  # of what was sent on the link to each seat of this machine
        self._offered: dict[int, RingWriter] = {}
        self.writers: dict[int, RingWriter] = {}
        self._accepted: dict[int, RingReader] = {}
        self.readers: dict[RingReader, int] = {}
        self._memories: dict[int, RemoteMemory] = {}
        self._read_by: set[int] = set()
        self.backlogs: dict[int, deque[bytes]] = {}  # messages that wait for room in a ring
        self.used_link = False  # set whenever a message takes a link; the caller may clear it
        self._joiner = Joiner()
        self._sleeps, self._asleep = 0, False
        self.table = TableReductions(self._has_rings, self._wake)

    def attach(self, core: Worker) -> None:
        """Takes over the carrying of the worker's traffic."""
        self._deliver, self._on_table = core.on_traffic, core.on_table
        core.traffic.use(self, self.table)

    def _has_rings(self, seat: int) -> bool:
        return seat in self.writers and seat in self.readers.values()

    def send(self, seats: Sequence[int], message: peer.PeerMessage) -> None:
        """Afterwards the caller must see to `needs_loop`."""
        encoded, writers, backlogs = _encode(message), self.writers, self.backlogs
        for seat in seats:
            if seat not in writers:
                self._send_on_link(seat, encoded)
            elif seat in backlogs or not writers[seat].put(encoded):
                backlogs.setdefault(seat, deque()).extend(sliced(encoded, ring.CAPACITY // 4))
        self._wake(seats)

    def _wake(self, seats: Iterable[int]) -> None:
        fence()
        for seat in seats:
            if (writer := self.writers.get(seat)) and writer.must_wake():
                self._mesh.send_now(seat, _WAKE)

    def has_room(self, seat: int) -> bool:
        """Whether a message for the seat would leave at once."""
        return seat not in self.backlogs if seat in self.writers else self._mesh.has_room(seat)

    def poll(self) -> bool:
        """Delivers what the table and the rings hold, and writes what waits for room. Returns whether any moved."""
        if moved := self.table.is_full():
            self._on_table(self.table.conclude())
        for reader in self.readers:
            if reader.words[0] != reader.seen:
                moved, seat = True, self.readers[reader]
                count, data = reader.take()
                # 0xdd and a count are the head of a msgpack array.
                for message in (_decode_one(data),) if count == 1 else _decode_many(b"\xdd" + count.to_bytes(4) + data):
                    if type(message) is not peer.Slice:
                        self._deliver(seat, message)
                    elif whole := self._joiner.add(seat, message):
                        self._deliver(seat, whole)
        return self._drain() or moved if self.backlogs else moved

    def pull(self) -> bool:
        """Delivers the traffic that the links hold. Returns whether there was any news."""
        return self._mesh.pull(self._take)

    def _take(self, seat: int, message: peer.PeerMessage) -> bool:
        if not isinstance(message, TrafficMessage):
            return False
        self.used_link = True
        self._deliver(seat, message)
        return True

    @property
    def needs_loop(self) -> bool:
        return self._mesh.needs_loop

    def _drain(self) -> bool:
        written = set()
        for seat, backlog in list(self.backlogs.items()):
            while backlog and self.writers[seat].put(backlog[0]):
                backlog.popleft()
                written.add(seat)
            if not backlog:
                del self.backlogs[seat]
        self._wake(written)
        return bool(written)

    def may_sleep(self) -> bool:
        """Asks every writer for a wake-up. Returns False if a message came before it could have seen that."""
        self._sleeps, self._asleep = self._sleeps + 1, True
        for reader in self.readers:
            reader.set_asleep(self._sleeps)
        fence()
        if self.table.is_full():
            return False
        return all(reader.words[0] == reader.seen for reader in self.readers)

    def awake(self) -> None:
        """The worker will poll before it next sleeps, so it needs no wake-ups."""
        if self._asleep:
            self._asleep = False
            for reader in self.readers:
                reader.set_asleep(0)

    def is_read_by(self, seat: int) -> bool:
        return seat in self._read_by

    def read(self, seat: int, table: bytes, target: Spans, nbytes: int) -> None:
        if seat not in self._memories:
            raise ProcessLookupError("the link to that worker has broken")
        self._memories[seat].read(np.frombuffer(table, np.uint64).reshape(-1, 2), target.table(), nbytes)

    # Setting rings up, and ending them.

    def _send_on_link(self, seat: int, encoded: bytes) -> None:
        self.used_link = True
        self._mesh.send_now(seat, encoded)
        before = self._weights[seat]
        if before < WORTH_A_RING_BYTES and ring.SUPPORTED and self._mesh.places[seat].machine == self._machine:
            self._weights[seat] += max(len(encoded), MESSAGE_BYTES)
            if self._weights[seat] >= WORTH_A_RING_BYTES:
                self._offer(seat)

    def _offer(self, seat: int) -> None:
        with contextlib.suppress(OSError):
            writer = self._offered[seat] = RingWriter()
            remote_memory.allow_siblings()
            offer = peer.OfferRing(os.getpid(), writer.descriptor, writer.name, address_of(memoryview(writer.memory)))
            self._mesh.post([seat], offer)

    def on_message(self, seat: int, message: peer.PeerMessage) -> bool:
        """Sees each message that comes by link. Returns whether it was for this alone."""
        if isinstance(message, TrafficMessage):
            self.used_link = True
        elif isinstance(message, peer.OfferRing):
            with contextlib.suppress(OSError):
                self._accept(seat, message)
        elif isinstance(message, peer.AcceptRing):
            self._mesh.post([seat], peer.UseRing())
            self.writers[seat] = self._offered.pop(seat)
            if message.reads_memory:
                self._read_by.add(seat)
        elif isinstance(message, peer.UseRing):
            self.readers[self._accepted.pop(seat)] = seat
        return isinstance(message, peer.OfferRing | peer.AcceptRing | peer.UseRing | peer.Wake)

    def _accept(self, seat: int, offer: peer.OfferRing) -> None:
        # The process is taken hold of first, so that finding the ring in it proves that it is the right one.
        memory = self._memories[seat] = RemoteMemory(offer.pid)
        self._accepted[seat] = RingReader(offer.pid, offer.descriptor, offer.name)
        trial = bytearray(1)
        try:
            memory.read(np.array([(offer.address, 1)], np.uint64), Spans([trial]).table(), 1)
        except OSError:  # forbidden in some containers; large messages then go through the ring
            del self._memories[seat]
        self._mesh.post([seat], peer.AcceptRing(seat in self._memories))

    def forget(self, seat: int) -> None:
        """The link to the seat has broken, so nothing more passes either way."""
        self._weights[seat] = WORTH_A_RING_BYTES
        self._read_by.discard(seat)
        self._joiner.forget(seat)
        self.readers = {reader: other for reader, other in self.readers.items() if other != seat}
        for held in (self._offered, self.writers, self._accepted, self._memories, self.backlogs):
            held.pop(seat, None)
