"""`Alltoall`, with one message for each pair of workers however many blocks they hold.

The last of a worker's blocks to make the call starts to move the tiles of them all. It does not wait to hear that the
other workers have made the call too, since the links would then stand idle until the slowest had. A small collective
runs beside the tiles, and finds blocks whose calls do not match.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import TYPE_CHECKING, cast

import numpy as np

from ebbtide.job import arrays
from ebbtide.job.api import Array, JobError
from ebbtide.job.collectives import Call, call_on, mismatch
from ebbtide.job.ideal import Burst
from ebbtide.job.loans import Tiled, Tiles
from ebbtide.job.mailbox import SOURCE_MASK, TILES, Pending, Receive
from ebbtide.job.teams import Team

if TYPE_CHECKING:
    from ebbtide.job.fiber import Board, Fiber

# Copying a small tile a few more times costs less than handling it by itself, while all the copies stay in the cache.
SMALL_TILE_BYTES, MOST_PACKED_BYTES = 2 << 10, 512 << 10


def transpose(fiber: "Fiber", team: Team, channel: int, sendbuf: Array, recvbuf: Array) -> None:
    sendbuf, recvbuf, dtype = arrays.paired(sendbuf, recvbuf)
    count, elements = len(team.members), arrays.to_fill(recvbuf)
    if sendbuf.size % count:
        raise JobError(f"Alltoall takes arrays that can be cut into {count} equal parts, not {sendbuf.size} of {dtype}")
    outgoing, incoming = arrays.bytes_of(sendbuf), arrays.bytes_of(elements)
    if np.may_share_memory(sendbuf, recvbuf):
        outgoing = np.array(outgoing).data
    moved, call = Pending(fiber), call_on("Alltoall", 0, dtype, sendbuf.size)
    team.buffers[fiber.index] = outgoing, incoming, moved
    fiber.sent.update(team.members)
    if len(team.buffers) < len(team.blocks):
        fiber.collect(team, call)
        fiber.wait((moved,))
    else:
        _move(fiber, team, channel | TILES, call, len(outgoing) // count)
    if elements is not recvbuf:
        recvbuf[...] = elements


def unjoined(iteration: int, key: int, destination: int) -> JobError:
    """The error for tiles that were sent to a block which has returned without making the call."""
    return mismatch(iteration, key & SOURCE_MASK, Call("Alltoall"), destination, None)


def _move(fiber: "Fiber", team: Team, channel: int, call: Call, tile_bytes: int) -> None:
    """Moves the tiles of all this worker's blocks, and takes the last block's part in the collective."""
    sources, targets, waiting = zip(*[team.buffers.pop(block) for block in team.blocks], strict=True)
    board = fiber.board
    loans: list[Pending] = []
    receives: list[Receive] = []
    packed = None
    burst = _burst(board, team, tile_bytes)
    # A worker may be let go as soon as its result hooks return, and could not report tiles that came after that.
    if board.in_result:
        fiber.collect(team, call, burst)
    if tile_bytes and team.call in (None, call):  # or else the collective fails
        if tile_bytes <= SMALL_TILE_BYTES and len(sources) * len(sources[0]) <= MOST_PACKED_BYTES:
            packed = _Packed(team, sources)
            loans, receives = packed.start(fiber, channel)
        else:
            loans, receives = _start(fiber, team, channel, Tiled(sources, tile_bytes), Tiled(targets, tile_bytes))
    if not board.in_result:
        fiber.collect(team, call, burst)
    fiber.wait([*loans, *receives])
    for receive in sorted(receives, key=lambda receive: receive.arrival_s):  # a copy overlaps with later arrivals
        receive.take()
    board.ideal.share_link(cast(list[Burst], team.verdict.values))
    if packed:
        packed.unpack(targets)
    for request in waiting:
        request.finish()


def _burst(board: "Board", team: Team, tile_bytes: int) -> Burst | None:
    """What this worker is about to send to other machines, for the ideal clocks of those that share its link."""
    if not (sharers := board.ideal.link_sharers):
        return None
    far_blocks = sum(board.owners[block] not in sharers for block in team.members)
    return float(board.owners[team.blocks[0]]), board.ideal.now_s, float(len(team.blocks) * far_blocks * tile_bytes)


def _other_shares(board: "Board", team: Team) -> list[list[int]]:
    """Each other worker's blocks, by their numbers in the group. Every worker's list starts with the next worker."""
    if len(team.blocks) == len(team.members):
        return []
    by_owner: defaultdict[int, list[int]] = defaultdict(list)
    for rank, block in enumerate(team.members):
        by_owner[board.owners[block]].append(rank)
    shares = list(by_owner.values())
    here = shares.index(team.ranks)
    return shares[here + 1 :] + shares[:here]


def _start(
    fiber: "Fiber", team: Team, channel: int, sources: Tiled, targets: Tiled
) -> tuple[list[Pending], list[Receive]]:
    """Starts the messages to and from other workers, and copies the tiles that stay here.

    The messages go between the first blocks of the two workers, since neither knows which of the other's came last.
    """
    board, first, size = fiber.board, team.blocks[0], sources.tile_bytes
    others = [(team.members[ranks[0]], ranks) for ranks in _other_shares(board, team)]
    loans = [fiber.lend(block, channel | first, Tiles(sources, ranks, by_array=True)) for block, ranks in others]
    fiber.wait(())  # so that the tiles travel while this worker copies
    receives = [
        Receive(fiber, False, False, channel | block, Tiles(targets, ranks, by_array=False)) for block, ranks in others
    ]
    for receive in receives:
        board.fibers[first].mailbox.start(receive)
    began = board.clock()
    for source, row in zip(sources.arrays, team.ranks, strict=True):
        for target, column in zip(targets.arrays, team.ranks, strict=True):
            target[row * size : (row + 1) * size] = source[column * size : (column + 1) * size]
    board.ideal.lag_s += board.clock() - began  # MPI copies a rank's own part too
    return loans, receives


class _Packed:
    """Moves small tiles through two arrays, so that no step is taken for each tile. The messages are `_start`'s."""

    def __init__(self, team: Team, sources: Sequence[memoryview]) -> None:
        self._team, count = team, len(team.members)
        # Both arrays are indexed by source, then by destination. The sources of `_incoming` are those in `_order`.
        self._outgoing = np.frombuffer(b"".join(sources), np.uint8).reshape(len(sources), count, -1)
        self._incoming = np.empty((count, len(sources), self._outgoing.shape[2]), np.uint8)
        self._incoming[: len(sources)], self._order = self._outgoing.take(team.ranks, 1), list(team.ranks)

    def start(self, fiber: "Fiber", channel: int) -> tuple[list[Pending], list[Receive]]:
        team, flat, row_bytes = self._team, self._incoming.data.cast("B"), self._incoming[0].nbytes
        first, loans, receives = fiber.board.fibers[team.blocks[0]], [], []
        for ranks in _other_shares(fiber.board, team):
            block, start = team.members[ranks[0]], len(self._order) * row_bytes
            if loan := fiber.send_bytes(block, channel | first.index, self._outgoing.take(ranks, 1).data.cast("B")):
                loans.append(loan)
            receives.append(Receive(fiber, False, False, channel | block, flat[start : start + len(ranks) * row_bytes]))
            first.mailbox.start(receives[-1])
            self._order += ranks
        return loans, receives

    def unpack(self, targets: Sequence[memoryview]) -> None:
        rows = np.array(self._order)
        for column, target in enumerate(targets):
            np.frombuffer(target, np.uint8).reshape(len(rows), -1)[rows] = self._incoming[:, column]
