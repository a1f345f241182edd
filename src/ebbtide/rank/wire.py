"""Carries one group's messages, straight over the message library. `fabric/c/wire.c` frames them.

A send never waits for its receive to be called: a message that comes early is kept in its receiver's memory.
"""

import ctypes
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING

import numpy as np

from ebbtide.job.api import Array, when
from ebbtide.job.values import Buffer
from ebbtide.rank import native
from ebbtide.rank.hook import Hook
from ebbtide.rank.messages import Waiting

if TYPE_CHECKING:
    from mpi4py.MPI import Intracomm

ANY_RANK = -1
MAX_TAG = (1 << 26) - 1
# The kinds of tag. The tags of the job's own calls are added to the first two. The C has these numbers too.
ARRAY, VALUE, EXCHANGED = 0, MAX_TAG + 1, 2 * (MAX_TAG + 1)
ROUND, ANSWER, PARTS, COLLECTED = range(EXCHANGED + 1, EXCHANGED + 5)
TAGS = 1 << 32  # of each wire. In the message library, a wire's tags begin at its number times this.

_BLOCKS_NAMED = 6


def mismatch(iteration: int, block: int, call: str, other: int, other_call: str | None) -> str:
    """The cause to give for two blocks' different calls. `other_call` is None if that block made no call at all."""
    action = f"called {other_call}" if other_call else "returned without calling it"
    return (
        f"mismatched collectives in {when(iteration)}: block {block} called {call}, but block {other} {action}. "
        "Every block must make the same collective calls in the same order"
    )


class Wire:
    """A message is a body of bytes with a *label* of up to 8 KiB, such as an array's layout or a collective's name."""

    def __init__(self, comm: "Intracomm", number: int, hook: Hook, members: Sequence[int], is_world: bool) -> None:
        """`members` are the job's blocks, in the order of their ranks in `comm`. Its `number` is new to all."""
        self.comm, self.members, self.is_world = comm, members, is_world
        self.collective = b""  # the latest collective call
        self.calls = native.bind(number, comm.rank, members)
        self._hook, self._rank, self._number = hook, comm.rank, number
        self._to_self: dict[int, deque[tuple[bytes, Buffer]]] = {}
        hook.describers[number] = self._describe

    def among(self, ranks: Sequence[int], number: int) -> "Wire":
        """A new wire for these ranks of this one, which must all make the call."""
        whole = self.comm.Get_group()
        comm = self.comm.Create_group(part := whole.Incl(ranks))
        part.Free()
        whole.Free()
        return Wire(comm, number, self._hook, tuple(self.members[rank] for rank in ranks), is_world=False)

    def close(self) -> None:
        self.comm.Free()
        del self._hook.describers[self._number]

    def post(self, label: bytes, body: "Buffer | Array", peer: int, tag: int, copies: bool = False) -> bool:
        """Returns whether a part has yet to leave. Unless it `copies`, the body must stay as it is until `complete`."""
        if peer == self._rank:
            self._to_self.setdefault(tag, deque()).append((label, np.frombuffer(body, np.uint8).copy().data))
            if tag < ROUND:
                self._hook.shared.sent_to, self._hook.shared.sent_tag = self._hook.block, tag
        elif self.calls.post(peer, tag, label, body, copies):
            self.note_unsent(peer, None if copies else body)
            return True
        return False

    def note_unsent(self, peer: int, body: object = None) -> None:
        self._hook.unsent.setdefault(self.members[peer], []).append(body)

    def complete(self, peers: Iterable[int]) -> None:
        """Waits until all that was posted to these ranks has left."""
        if unsent := self._hook.unsent:
            for block in map(self.members.__getitem__, peers):
                if block in unsent:
                    native.library().ebbtide_flush(block)
                    del unsent[block]

    def let_go(self, peers: Iterable[int]) -> None:
        """Frees the bodies that were posted to these ranks. It waits only while their receivers are taking them."""
        if unsent := self._hook.unsent:
            for block in map(self.members.__getitem__, peers):
                if block in unsent and native.library().ebbtide_let_go(block):
                    unsent[block].clear()  # the library has copies, which must still leave before the hook ends
                else:
                    unsent.pop(block, None)

    def take(
        self, peer: int, tag: int, room: Callable[[bytes, int], memoryview | None] | None = None
    ) -> tuple[bytes, Buffer]:
        """Waits for a message, and returns its label and body.

        `room` is given a long message's label and size, and may say where its body is to go.
        """
        if peer == self._rank and self._to_self.get(tag):
            return self._to_self[tag].popleft()
        iteration, label, body = head = self.calls.take(peer, tag)
        if iteration != self._hook.iteration:
            self._hook.fail(self._describe_unreceived(head, self.members[peer], tag))
        if isinstance(body, bytes):
            return label, body
        long_body = (room and room(label, body)) or np.empty(body, np.uint8).data
        self.calls.take_body(peer, tag, long_body)
        return label, long_body

    def refuse_unreceived(self) -> None:
        """Fails the job if a message has arrived. Call it only when the hook that this wire serves has returned."""
        hook, found = self._hook, ctypes.c_uint64(self._number * TAGS)
        if any(self._to_self.values()):
            hook.fail(_never_received(hook.iteration, hook.block, hook.block))
        if (block := native.library().ebbtide_find(ctypes.byref(found))) >= 0:
            tag = found.value % TAGS
            hook.fail(self._describe_unreceived(self.calls.take(self.members.index(block), tag), block, tag))

    def _describe_unreceived(self, head: native.Head, block: int, tag: int) -> str:
        iteration, label, _ = head
        if tag != ROUND:
            return _never_received(iteration, block, self._hook.block)
        return mismatch(iteration, block, label.decode(), self._hook.block, None)

    def _describe(self, block: int, tag: int) -> Waiting:
        if tag < ROUND:
            # A message that nobody takes was often sent with another call or tag than its receiver expects.
            sent_to, sent_tag = self._hook.shared.sent_to, self._hook.shared.sent_tag
            is_unlike = sent_to >= 0 and sent_tag != tag
            detail = f", after sending to {_name_call(sent_tag, f'in block {sent_to}')}" * is_unlike
            return Waiting(_name_call(tag, f"for block {block}"), detail=detail)
        awaited = f" for block {block}" * (block in self.members[self._rank + 1 :])  # a child in the tree has not come
        if self.is_world:
            return Waiting(self.collective.decode(), collective=True, detail=awaited)
        named = ", ".join(map(str, self.members[:_BLOCKS_NAMED])) + ", ..." * (len(self.members) > _BLOCKS_NAMED)
        return Waiting(f"{self.collective.decode()} of the group of blocks {named}", detail=awaited)


def _name_call(tag: int, block: str) -> str:
    kind, own_tag = divmod(tag, MAX_TAG + 1)
    return f"{('Recv', 'recv', 'exchange')[kind]} {block}" + f" with tag {own_tag}" * bool(own_tag)


def _never_received(iteration: int, source: int, destination: int) -> str:
    return f"in {when(iteration)}, block {source} sent a message that block {destination} never received"
