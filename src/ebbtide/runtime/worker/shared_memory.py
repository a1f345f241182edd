"""Carries the blocks' messages through shared memory within a machine, and otherwise over the links.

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
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import msgspec
import numpy as np

from ebbtide.job.engine.rendezvous import Spans, address_of
from ebbtide.protocol import peer
from ebbtide.runtime.mesh import Joiner, Mesh, Outgoing
from ebbtide.runtime.worker.core import Worker
from ebbtide.runtime.worker.shared_allreduce import SharedAllreduce
from ebbtide.runtime.worker.traffic import TrafficMessage
from ebbtide.transport import remote_memory, ring
from ebbtide.transport.remote_memory import RemoteMemory
from ebbtide.transport.ring import RingReader, RingWriter, fence

# A ring costs about as much to set up as 20 messages on a link, or this many bytes.
WORTH_A_RING_BYTES, MESSAGE_BYTES = 256 << 10, 8 << 10

_encode = msgspec.msgpack.Encoder().encode
_WAKE = _encode(peer.Wake())
_decode_one = msgspec.msgpack.Decoder(peer.PeerMessage).decode
_decode_many = msgspec.msgpack.Decoder(list[peer.PeerMessage]).decode


class SharedMemoryTransport:
    """One worker's rings to and from the others on its machine."""

    def __init__(self, mesh: Mesh, machine: str) -> None:
        self._mesh, self._machine = mesh, machine
        self._deliver: Callable[[int, Any], None] = lambda task, message: None
        self._on_table: Callable[[Any], None] = lambda outcome: None
        # The bytes sent on the link to each task of this machine, until a ring is offered.
        self._link_bytes: Counter[int] = Counter()
        self._offered: dict[int, RingWriter] = {}
        self.writers: dict[int, RingWriter] = {}
        self._accepted: dict[int, RingReader] = {}
        self.readers: dict[RingReader, int] = {}
        self._memories: dict[int, RemoteMemory] = {}
        self._read_by: set[int] = set()
        self.backlogs: dict[int, Outgoing] = {}  # messages that wait for room in a ring
        self.used_link = False  # a message has taken a link since `forget_link_use`
        self._joiner = Joiner()
        self._sliced_bytes = 0  # that have come through rings
        self._sleeps, self._asleep = 0, False
        self.table = SharedAllreduce(self._has_rings, self._wake)

    def attach(self, core: Worker) -> None:
        """Becomes the carrier of the worker's traffic."""
        self._deliver, self._on_table = core.on_traffic, core.on_table
        core.traffic.use(self, self.table)

    def _has_rings(self, task: int) -> bool:
        return task in self.writers and task in self.readers.values()

    def send(self, tasks: Sequence[int], message: peer.PeerMessage) -> None:
        """Sends without blocking. The caller must then give the event loop a turn if `needs_loop` says so."""
        encoded, writers, backlogs = _encode(message), self.writers, self.backlogs
        for task in tasks:
            if task not in writers:
                self._send_on_link(task, encoded)
            elif task in backlogs or not writers[task].put(encoded):
                backlogs.setdefault(task, Outgoing(ring.CAPACITY // 4)).add(encoded)
        self._wake(tasks)

    def _wake(self, tasks: Iterable[int]) -> None:
        fence()
        for task in tasks:
            if (writer := self.writers.get(task)) and writer.must_wake():
                self._mesh.send_now(task, _WAKE)

    def forget_link_use(self) -> None:
        self.used_link = False

    def has_room(self, task: int) -> bool:
        """Whether a message for the task would leave at once."""
        return task not in self.backlogs if task in self.writers else self._mesh.has_room(task)

    def poll(self) -> bool:
        """Delivers what the table and the rings hold, and writes what waits for room. Returns whether any moved."""
        if moved := self.table.is_full():
            self._on_table(self.table.conclude())
        for reader in self.readers:
            if reader.words[0] != reader.seen:
                moved, task = True, self.readers[reader]
                count, data = reader.take()
                # 0xdd and a count are the head of a msgpack array.
                for message in (_decode_one(data),) if count == 1 else _decode_many(b"\xdd" + count.to_bytes(4) + data):
                    if type(message) is not peer.Slice:
                        self._deliver(task, message)
                        continue
                    self._sliced_bytes += len(message.data)
                    if whole := self._joiner.add(task, message):
                        self._deliver(task, whole)
        return self._drain() or moved if self.backlogs else moved

    def received_bytes(self, but_from: int) -> int:
        """Rises while a long message is on its way here."""
        return self._sliced_bytes + self._mesh.received_bytes(but_from)

    def pull(self) -> bool:
        """Delivers the traffic that the links hold. Returns whether there was any."""
        return self._mesh.pull(self._take)

    def _take(self, task: int, message: peer.PeerMessage) -> bool:
        if not isinstance(message, TrafficMessage):
            return False
        self.used_link = True
        self._deliver(task, message)
        return True

    @property
    def needs_loop(self) -> bool:
        return self._mesh.needs_loop

    def _drain(self) -> bool:
        written = set()
        for task, backlog in list(self.backlogs.items()):
            while backlog and self.writers[task].put(backlog.peek()):
                backlog.pop()
                written.add(task)
            if not backlog:
                del self.backlogs[task]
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

    def is_read_by(self, task: int) -> bool:
        return task in self._read_by

    def read(self, task: int, table: bytes, target: Spans, nbytes: int) -> None:
        if task not in self._memories:
            raise ProcessLookupError("the link to that worker has broken")
        self._memories[task].read(np.frombuffer(table, np.uint64).reshape(-1, 2), target.table(), nbytes)

    # Setting rings up, and ending them.

    def _send_on_link(self, task: int, encoded: bytes) -> None:
        self.used_link = True
        self._mesh.send_now(task, encoded)
        before = self._link_bytes[task]
        if before < WORTH_A_RING_BYTES and ring.SUPPORTED and self._mesh.places[task].machine == self._machine:
            self._link_bytes[task] += max(len(encoded), MESSAGE_BYTES)
            if self._link_bytes[task] >= WORTH_A_RING_BYTES:
                self._offer(task)

    def _offer(self, task: int) -> None:
        with contextlib.suppress(OSError):
            writer = self._offered[task] = RingWriter()
            remote_memory.allow_siblings()
            offer = peer.OfferRing(os.getpid(), writer.descriptor, writer.name, address_of(memoryview(writer.memory)))
            self._mesh.post([task], offer)

    def on_message(self, task: int, message: peer.PeerMessage) -> bool:
        """Inspects each message that comes by link. Returns whether it was only about rings."""
        if isinstance(message, TrafficMessage):
            self.used_link = True
        elif isinstance(message, peer.OfferRing):
            with contextlib.suppress(OSError):
                self._accept(task, message)
        elif isinstance(message, peer.AcceptRing):
            self._mesh.post([task], peer.UseRing())
            self.writers[task] = self._offered.pop(task)
            if message.reads_memory:
                self._read_by.add(task)
        elif isinstance(message, peer.UseRing):
            self.readers[self._accepted.pop(task)] = task
        return isinstance(message, peer.OfferRing | peer.AcceptRing | peer.UseRing | peer.Wake)

    def _accept(self, task: int, offer: peer.OfferRing) -> None:
        # Open the process first. Finding the ring in it then proves that its pid has not been reused.
        memory = self._memories[task] = RemoteMemory(offer.pid)
        self._accepted[task] = RingReader(offer.pid, offer.descriptor, offer.name)
        trial = bytearray(1)
        try:
            memory.read(np.array([(offer.address, 1)], np.uint64), Spans([trial]).table(), 1)
        except OSError:  # forbidden in some containers; large messages then go through the ring
            del self._memories[task]
        self._mesh.post([task], peer.AcceptRing(task in self._memories))

    def forget(self, task: int) -> None:
        """The link to the task has broken, so nothing more passes either way."""
        self._link_bytes[task] = WORTH_A_RING_BYTES
        self._read_by.discard(task)
        self._joiner.forget(task)
        self.readers = {reader: other for reader, other in self.readers.items() if other != task}
        for held in (self._offered, self.writers, self._accepted, self._memories, self.backlogs):
            held.pop(task, None)
