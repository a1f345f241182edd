"""Carries one group's messages over an MPI communicator.

A send must never wait for its receive to be called, and MPI promises that only for short messages. So a long body
follows its head in chunks that are under the fabric's eager limit. A short one is in the same message as its head.
"""

import struct
from collections import deque
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from ebbtide.job.api import when
from ebbtide.job.values import Buffer
from ebbtide.rank.hook import Hook
from ebbtide.rank.messages import Waiting

if TYPE_CHECKING:
    from mpi4py.MPI import Intracomm

SHORT_BYTES, CHUNK_BYTES = 60 << 10, 255 << 10
MAX_TAG = (1 << 26) - 1
# MPI's tags. Those of the job's own calls are added to the first two.
ARRAY, VALUE, EXCHANGED = 0, MAX_TAG + 1, 2 * (MAX_TAG + 1)
ROUND, COLLECTED = EXCHANGED + 1, EXCHANGED + 2

_HEAD = struct.Struct("<qQH")  # the sender's iteration, and the lengths of the body and of the label that precedes it
_BLOCKS_NAMED = 6
_inbox = memoryview(bytearray(_HEAD.size + (8 << 10) + SHORT_BYTES))

Sends = list[Any]  # MPI's requests


def mismatch(iteration: int, block: int, call: str, other: int, other_call: str | None) -> str:
    """The cause to give for two blocks' different calls. `other_call` is None if that block made no call at all."""
    action = f"called {other_call}" if other_call else "returned without calling it"
    return (
        f"mismatched collectives in {when(iteration)}: block {block} called {call}, but block {other} {action}. "
        "Every block must make the same collective calls in the same order"
    )


class Wire:
    """A message is a body of bytes with a short *label*: an array's layout, or the collective call that it is for."""

    def __init__(self, comm: "Intracomm", hook: Hook, members: Sequence[int], is_world: bool) -> None:
        """`members` are the job's blocks, in the order of their ranks in `comm`."""
        from mpi4py import MPI  # no sooner, so that the job's own import can choose how MPI starts

        self.comm, self.members, self.is_world = comm, members, is_world
        self.address_of = MPI.Get_address  # of a contiguous array
        self.collective = b""  # the latest collective call
        self._hook, self._rank, self._mpi, self._byte = hook, comm.rank, MPI, MPI.BYTE
        self._last_sent: tuple[int | None, int, int] = None, 0, 0  # iteration, peer and tag
        self._send, self._receive = comm.Send, comm.Recv
        self._into_inbox = _inbox, MPI.BYTE
        self._to_self: dict[int, deque[tuple[bytes, bytearray]]] = {}  # MPICH would make these wait for their receive

    def among(self, ranks: Sequence[int]) -> "Wire":
        """A new wire for these ranks of this one, which must all make the call."""
        whole = self.comm.Get_group()
        comm = self.comm.Create_group(part := whole.Incl(ranks))
        part.Free()
        whole.Free()
        return Wire(comm, self._hook, [self.members[rank] for rank in ranks], is_world=False)

    def post(self, label: bytes, body: Buffer, peer: int, tag: int) -> Sends | None:
        """If requests are returned, the body must stay as it is until they are complete."""
        hook, size = self._hook, len(body)
        hook.unreceived += 1
        if tag < ROUND:
            self._last_sent = hook.iteration, peer, tag
        if peer == self._rank:
            self._to_self.setdefault(tag, deque()).append((label, bytearray(body)))
            return None
        head = _HEAD.pack(hook.iteration, size, len(label)) + label
        if size <= SHORT_BYTES:
            self._send((head + body, self._byte), peer, tag)
            return None
        return [self.comm.Isend((part, self._byte), peer, tag) for part in (head, *_chunks(memoryview(body)))]

    def complete(self, sends: Sends | None) -> None:
        if sends:
            self._mpi.Request.Waitall(sends)

    def take(
        self, peer: int, tag: int, room: Callable[[bytes, int], memoryview | None] | None = None
    ) -> tuple[bytes, memoryview]:
        """Waits for a message, and returns its label and body. A short body is valid only until the next `take`.

        `room` is given a long message's label and size, and may say where its body is to go.
        """
        hook = self._hook
        hook.unreceived -= 1
        if peer == self._rank and self._to_self.get(tag):
            label, own = self._to_self[tag].popleft()
            return label, memoryview(own)
        hook.awaited = self._describe, peer, tag
        self._receive(self._into_inbox, peer, tag)
        hook.awaited = None
        iteration, size, label_bytes = _HEAD.unpack_from(_inbox)
        if iteration != hook.iteration:
            hook.fail(self._describe_unreceived(peer, tag))
        start = _HEAD.size + label_bytes
        label = _inbox[_HEAD.size : start].tobytes()
        if size <= SHORT_BYTES:
            return label, _inbox[start : start + size]
        body = (room and room(label, size)) or np.empty(size, np.uint8).data
        self.complete([self.comm.Irecv((chunk, self._byte), peer, tag) for chunk in _chunks(body)])
        return label, body

    def refuse_unreceived(self) -> None:
        """Fails the job if a message has arrived. Call it only when the hook that this wire serves has returned."""
        hook = self._hook
        if any(self._to_self.values()):
            hook.fail(_never_received(hook.iteration, hook.block, hook.block))
        if self.comm.Iprobe():
            self.comm.Recv(self._into_inbox, status=(status := self._mpi.Status()))
            hook.fail(self._describe_unreceived(status.source, status.tag))

    def _describe_unreceived(self, peer: int, tag: int) -> str:
        """The message is in the inbox."""
        iteration, _, label_bytes = _HEAD.unpack_from(_inbox)
        if tag != ROUND:
            return _never_received(iteration, self.members[peer], self._hook.block)
        call = bytes(_inbox[_HEAD.size :][:label_bytes]).decode()
        return mismatch(iteration, self.members[peer], call, self._hook.block, None)

    def _describe(self, peer: int, tag: int) -> Waiting:
        if tag < ROUND:
            # A message that nobody takes was often sent with another call or tag than its receiver expects.
            iteration, sent_to, sent_tag = self._last_sent
            is_unlike = iteration == self._hook.iteration and sent_tag != tag
            detail = f", after sending to {_name_call(sent_tag, f'in block {self.members[sent_to]}')}" * is_unlike
            return Waiting(_name_call(tag, f"for block {self.members[peer]}"), detail=detail)
        awaited = f" for block {self.members[peer]}" * (peer > self._rank)  # a child in the tree has not come
        if self.is_world:
            return Waiting(self.collective.decode(), collective=True, detail=awaited)
        named = ", ".join(map(str, self.members[:_BLOCKS_NAMED])) + ", ..." * (len(self.members) > _BLOCKS_NAMED)
        return Waiting(f"{self.collective.decode()} of the group of blocks {named}", detail=awaited)


def _name_call(tag: int, block: str) -> str:
    kind, own_tag = divmod(tag, MAX_TAG + 1)
    return f"{('Recv', 'recv', 'exchange')[kind]} {block}" + f" with tag {own_tag}" * bool(own_tag)


def _never_received(iteration: int, source: int, destination: int) -> str:
    return f"in {when(iteration)}, block {source} sent a message that block {destination} never received"


def _chunks(body: memoryview) -> list[memoryview]:
    return [body[start : start + CHUNK_BYTES] for start in range(0, len(body), CHUNK_BYTES)]
