"""`Alltoall`, with one message for each pair of workers however many blocks they hold.

A *segment* is the part of one block's array that goes to one other block. The last of a worker's blocks to make the
call sends the segments of them all. It does not wait to hear that the other workers have made the call too, since the
links would then stand idle until the slowest had. A small collective runs meanwhile, to find calls that do not match.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import TYPE_CHECKING, cast

import numpy as np

from ebbtide.job import buffers
from ebbtide.job.api import Array, JobError
from ebbtide.job.engine.collectives import Call, call_on, mismatch
from ebbtide.job.engine.critical_path import Burst
from ebbtide.job.engine.local_group import LocalGroup
from ebbtide.job.engine.mailbox import ALLTOALL, SOURCE_MASK, Pending, Receive
from ebbtide.job.engine.rendezvous import SegmentedArrays, Segments
from ebbtide.job.values import stays_put

if TYPE_CHECKING:
    from ebbtide.job.engine.fiber import Fiber, SharedState

# Small segments are packed into one array. The extra copies cost less than handling each, if they fit in the cache.
SMALL_SEGMENT_BYTES, MOST_PACKED_BYTES = 2 << 10, 512 << 10


def transpose(fiber: "Fiber", local_group: LocalGroup, channel: int, sendbuf: Array, recvbuf: Array) -> None:
    sendbuf, recvbuf, dtype = buffers.paired(sendbuf, recvbuf)
    count, elements = len(local_group.members), buffers.to_fill(recvbuf)
    if sendbuf.size % count:
        raise JobError(f"Alltoall takes arrays that can be cut into {count} equal parts, not {sendbuf.size} of {dtype}")
    outgoing, incoming = buffers.bytes_of(sendbuf), buffers.bytes_of(elements)
    if np.may_share_memory(sendbuf, recvbuf) or not stays_put(outgoing):
        outgoing = np.array(outgoing).data
    moved, call = Pending(fiber), call_on("Alltoall", 0, dtype, sendbuf.size)
    local_group.buffers[fiber.index] = outgoing, incoming, moved
    fiber.sent.update(local_group.members)
    if len(local_group.buffers) < len(local_group.blocks):
        fiber.collect(local_group, call)
        fiber.wait((moved,))
    else:
        _move(fiber, local_group, channel | ALLTOALL, call, len(outgoing) // count)
    if elements is not recvbuf:
        recvbuf[...] = elements


def unjoined(iteration: int, key: int, destination: int) -> JobError:
    """The error for segments that were sent to a block which has returned without making the call."""
    return mismatch(iteration, key & SOURCE_MASK, Call("Alltoall"), destination, None)


def _move(fiber: "Fiber", local_group: LocalGroup, channel: int, call: Call, segment_bytes: int) -> None:
    """Moves the segments of all this worker's blocks, and takes the last block's part in the collective."""
    sources, targets, waiting = zip(*[local_group.buffers.pop(block) for block in local_group.blocks], strict=True)
    shared = fiber.shared
    sends: list[Pending] = []
    receives: list[Receive] = []
    packed = None
    burst = _burst(shared, local_group, segment_bytes)
    # A worker may be released as soon as its result hooks return, and could not report segments that came after that.
    if shared.in_result:
        fiber.collect(local_group, call, burst)
    if segment_bytes and local_group.call in (None, call):  # or else the collective fails
        if segment_bytes <= SMALL_SEGMENT_BYTES and len(sources) * len(sources[0]) <= MOST_PACKED_BYTES:
            packed = _Packed(local_group, sources)
            sends, receives = packed.start(fiber, channel)
        else:
            sends, receives = _start(
                fiber,
                local_group,
                channel,
                SegmentedArrays(sources, segment_bytes),
                SegmentedArrays(targets, segment_bytes),
            )
    if not shared.in_result:
        fiber.collect(local_group, call, burst)
    fiber.wait([*sends, *receives])
    for receive in sorted(receives, key=lambda receive: receive.arrival_s):  # a copy overlaps with later arrivals
        receive.take()
    shared.critical_path.share_link(cast(list[Burst], local_group.result.values))
    if packed:
        packed.unpack(targets)
    for request in waiting:
        request.finish()


def _burst(shared: "SharedState", local_group: LocalGroup, segment_bytes: int) -> Burst | None:
    """What this worker is about to send to other machines, for the clocks of the workers that share its link."""
    if not (sharers := shared.critical_path.link_sharers):
        return None
    far_blocks = sum(shared.owners[block] not in sharers for block in local_group.members)
    return (
        float(shared.owners[local_group.blocks[0]]),
        shared.critical_path.now_s,
        float(len(local_group.blocks) * far_blocks * segment_bytes),
    )


def _other_workers_blocks(shared: "SharedState", local_group: LocalGroup) -> list[list[int]]:
    """Each other worker's blocks, by their numbers in the group. Every worker's list starts with the next worker."""
    if len(local_group.blocks) == len(local_group.members):
        return []
    by_owner: defaultdict[int, list[int]] = defaultdict(list)
    for rank, block in enumerate(local_group.members):
        by_owner[shared.owners[block]].append(rank)
    by_worker = list(by_owner.values())
    here = by_worker.index(local_group.ranks)
    return by_worker[here + 1 :] + by_worker[:here]


def _start(
    fiber: "Fiber", local_group: LocalGroup, channel: int, sources: SegmentedArrays, targets: SegmentedArrays
) -> tuple[list[Pending], list[Receive]]:
    """Starts the messages to and from other workers, and copies the segments that stay here.

    The messages go between the first blocks of the two workers, since neither knows which of the other's came last.
    """
    shared, first, size = fiber.shared, local_group.blocks[0], sources.segment_bytes
    others = [(local_group.members[ranks[0]], ranks) for ranks in _other_workers_blocks(shared, local_group)]
    sends = [
        fiber.send_zero_copy(block, channel | first, Segments(sources, ranks, by_array=True)) for block, ranks in others
    ]
    fiber.wait(())  # so that the segments travel while this worker copies
    receives = [
        Receive(fiber, False, False, channel | block, Segments(targets, ranks, by_array=False))
        for block, ranks in others
    ]
    for receive in receives:
        shared.fibers[first].mailbox.start(receive)
    began = shared.clock()
    for source, row in zip(sources.arrays, local_group.ranks, strict=True):
        for target, column in zip(targets.arrays, local_group.ranks, strict=True):
            target[row * size : (row + 1) * size] = source[column * size : (column + 1) * size]
    shared.critical_path.lag_s += shared.clock() - began  # MPI copies a rank's own part too
    return sends, receives


class _Packed:
    """Sends the same messages as `_start`, but packs small segments into two arrays so as not to loop over them."""

    def __init__(self, local_group: LocalGroup, sources: Sequence[memoryview]) -> None:
        self._local_group, count = local_group, len(local_group.members)
        # Both arrays are indexed by source, then by destination. The sources of `_incoming` are those in `_order`.
        self._outgoing = np.frombuffer(b"".join(sources), np.uint8).reshape(len(sources), count, -1)
        self._incoming = np.empty((count, len(sources), self._outgoing.shape[2]), np.uint8)
        self._incoming[: len(sources)], self._order = self._outgoing.take(local_group.ranks, 1), list(local_group.ranks)

    def start(self, fiber: "Fiber", channel: int) -> tuple[list[Pending], list[Receive]]:
        local_group, flat, row_bytes = self._local_group, self._incoming.data.cast("B"), self._incoming[0].nbytes
        first, sends, receives = fiber.shared.fibers[local_group.blocks[0]], [], []
        for ranks in _other_workers_blocks(fiber.shared, local_group):
            block, start = local_group.members[ranks[0]], len(self._order) * row_bytes
            if send := fiber.send_bytes(block, channel | first.index, self._outgoing.take(ranks, 1).data.cast("B")):
                sends.append(send)
            receives.append(Receive(fiber, False, False, channel | block, flat[start : start + len(ranks) * row_bytes]))
            first.mailbox.start(receives[-1])
            self._order += ranks
        return sends, receives

    def unpack(self, targets: Sequence[memoryview]) -> None:
        rows = np.array(self._order)
        for column, target in enumerate(targets):
            np.frombuffer(target, np.uint8).reshape(len(rows), -1)[rows] = self._incoming[:, column]
