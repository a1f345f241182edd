"""`Alltoall`, with one message for each pair of workers however many blocks they hold.

In the collective's round each worker says which blocks of the group it holds. Then the first of those blocks moves the
tiles of them all, while the others wait for it.
"""

from array import array
from typing import TYPE_CHECKING, cast

import numpy as np

from ebbtide.job import arrays
from ebbtide.job.api import Array, JobError
from ebbtide.job.collectives import call_on
from ebbtide.job.loans import Tiled, Tiles
from ebbtide.job.mailbox import TILES, Pending
from ebbtide.job.teams import Team

if TYPE_CHECKING:
    from ebbtide.job.fiber import Fiber


def transpose(fiber: "Fiber", team: Team, channel: int, sendbuf: Array, recvbuf: Array) -> None:
    outgoing, (incoming, strided) = arrays.bytes_to_send(sendbuf), arrays.bytes_to_fill(recvbuf)
    count = len(team.members)
    if sendbuf.size != recvbuf.size or sendbuf.dtype != recvbuf.dtype or sendbuf.size % count:
        raise JobError(
            f"Alltoall takes two arrays of one size and type that can be cut into {count} equal parts, "
            f"not {sendbuf.size} of {sendbuf.dtype} and {recvbuf.size} of {recvbuf.dtype}"
        )
    if np.may_share_memory(sendbuf, recvbuf):
        outgoing = np.array(outgoing).data
    first, moved = fiber.index == team.blocks[0], Pending(fiber)
    team.buffers[fiber.index] = outgoing, incoming, moved
    fiber.sent.update(team.members)
    call = call_on("Alltoall", 0, sendbuf.dtype, sendbuf.size)
    verdict = fiber.collect(team, call, array("H", team.ranks).tobytes() if first else None)
    if first:
        sources, targets, waiting = zip(*[team.buffers.pop(block) for block in team.blocks], strict=True)
        if tile_bytes := len(outgoing) // count:
            shares = [array("H", ranks).tolist() for ranks in cast(list[bytes], verdict.values)]
            _move(fiber, team, channel | TILES, shares, Tiled(sources, tile_bytes), Tiled(targets, tile_bytes))
        for request in waiting:
            request.finish()
    fiber.wait((moved,))
    if strided:
        strided[0][...] = strided[1]


def _move(fiber: "Fiber", team: Team, channel: int, shares: list[list[int]], sources: Tiled, targets: Tiled) -> None:
    """`shares` lists each worker's blocks, by their numbers in the group."""
    here = shares.index(team.ranks)
    others = [(team.members[ranks[0]], ranks) for ranks in shares[here + 1 :] + shares[:here]]
    requests: list[Pending] = [
        fiber.lend(block, channel | fiber.index, Tiles(sources, ranks, by_array=True)) for block, ranks in others
    ]
    fiber.wait(())  # so that the other workers can read while this one copies
    receives = [fiber.receive(channel | block, Tiles(targets, ranks, by_array=False)) for block, ranks in others]
    board, size = fiber.board, sources.tile_bytes
    began = board.clock()
    for source, row in zip(sources.arrays, team.ranks, strict=True):
        for target, column in zip(targets.arrays, team.ranks, strict=True):
            target[row * size : (row + 1) * size] = source[column * size : (column + 1) * size]
    board.ideal.lag_s += board.clock() - began  # MPI copies a rank's own part too
    fiber.wait([*requests, *receives])
    for receive in receives:
        receive.take()
