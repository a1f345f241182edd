"""Warms up a worker that is about to join a running job.

A forked process takes a page fault for each page that it is the first to use: some 400 in its first iteration, while
the whole job waits. So it first plays a toy job's handoff in memory. None of the user's code runs.
"""

import time
from typing import Any

import msgspec
import numpy as np

from ebbtide.job.api import Block, Job
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Send, Ship
from ebbtide.runtime.worker.core import Worker

BLOCKS = 16
SHAPE = 4, 1024  # enough, over all blocks, to use the part of the heap that small states will
COORDINATOR, GIVER, TAKER = range(3)

_decode = msgspec.msgpack.Decoder(list[peer.PeerMessage]).decode


class Toy(Job):
    blocks = BLOCKS

    def setup(self, block: Block) -> Any:
        return {"grid": np.zeros(SHAPE)}

    def step(self, block: Block, state: Any) -> None:
        grid = state["grid"]
        grid[0] = block.exchange({block.index ^ 1: grid[1]})[block.index ^ 1]
        grid[1:-1, 1:] += (grid[2:, 1:] - grid[:-2, 1:]) * 0.5
        block.emit((block.index, block.allreduce(float(np.abs(grid).max()), "max")))


def rehearse() -> list[peer.PeerMessage]:
    """Returns what the toy's coordinator was told."""
    workers = {seat: Worker(Toy(), seat, time.perf_counter) for seat in (GIVER, TAKER)}
    places = dict.fromkeys(workers, peer.Place("", ""))
    gives = dict.fromkeys(range(1, BLOCKS, 2), TAKER)
    before = peer.Epoch(0, peer.SETUP, [GIVER] * BLOCKS, COORDINATOR)
    after = peer.Epoch(1, 0, [GIVER, TAKER] * (BLOCKS // 2), COORDINATOR)
    told = []

    def send(sender: int, seat: int, message: peer.PeerMessage) -> None:
        (message,) = _decode(msgspec.msgpack.encode([message]))
        if seat == COORDINATOR:
            told.append(message)
        else:
            workers[seat].on_message(sender, message)

    def play(seat: int) -> bool:
        if running := workers[seat].runnable:
            workers[seat].compute()
        for action in (actions := workers[seat].take_actions()):
            if isinstance(action, Send):
                for other in action.seats:
                    send(seat, other, action.message)
            elif isinstance(action, Ship):
                send(seat, action.seat, peer.Parcel(action.head, memoryview(b"".join(action.parts))))
        return running or bool(actions)

    for seat, order in (
        (GIVER, peer.Prepare(0, places, [], {}, [])),
        (GIVER, peer.Go(peer.SETUP, 0, before)),
        (TAKER, peer.Prepare(1, places, [], {}, list(gives))),
        (GIVER, peer.Prepare(1, {}, [], gives, [])),
        (GIVER, peer.Go(0, 1, after)),
        (TAKER, peer.Go(0, 1, after)),
    ):
        send(COORDINATOR, seat, order)
        while play(GIVER) | play(TAKER):
            pass
    for worker in workers.values():
        worker.close()
    return told
