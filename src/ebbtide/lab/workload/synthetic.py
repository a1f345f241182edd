"""The job that a replay runs: an ordinary user's job, which sleeps out what its arithmetic leaves of each block's cost.

A block's state is 64 rows of random words. Each exchange sends one row, and mixes it and a hash of all that arrived
into the next row. That hash runs on through the reduction and from iteration to iteration, and the answer is a hash of
every block's whole state. So one wrong bit in any block, message or iteration changes the answer, and timing cannot.

A workload has far more blocks than can each be a process, so each rank computes a `Group` of neighbouring blocks.
"""

import itertools
import math
import random
import struct
import time
from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest, xxh3_128_digest, xxh3_128_hexdigest

import ebbtide
from ebbtide.lab.workload.compute import ComputeSpender, SleepSpender
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import Job, Kind

ROWS = 64
EXCHANGES = {"stencil": 1, "relaxation": 2, "sweep": 0}
MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)  # odd, so multiplying by it loses nothing

State = dict[str, Any]  # of one of the workload's blocks
Rows = list[tuple[int, bytes]]  # what some blocks send, with their numbers


def neighbours(kind: Kind, blocks: int, seed: int) -> list[list[int]]:
    """For each block, those with which it exchanges."""
    width = math.isqrt(blocks - 1) + 1
    edges: list[tuple[int, int]] = []
    if kind == "stencil":
        edges += [(block, block + 1) for block in range(blocks) if (block + 1) % width]
        edges += [(block, block + width) for block in range(blocks)]
    elif kind == "relaxation":
        # Like an unstructured mesh in a good order: irregular, with most edges between near numbers.
        draw = random.Random(seed)
        edges += [(block, block + 1) for block in range(blocks)]
        edges += [(block, block + 2 + int(draw.random() * width)) for block in range(blocks)]
    partners: list[list[int]] = [[] for _ in range(blocks)]
    for low, high in edges:
        if high < blocks:
            partners[low].append(high)
            partners[high].append(low)
    return partners


def _key(job: Job, seed: int) -> int:
    return xxh3_64_intdigest(f"{seed}/{job.name}".encode())


def partners_of(job: Job, seed: int) -> list[list[int]]:
    return neighbours(job.kind, job.blocks, _key(job, seed))


def first_state(job: Job, seed: int, block: int) -> State:
    width = max(1, math.ceil(job.block_bytes / ROWS / 8))
    return {"rows": np.random.PCG64([_key(job, seed), block]).random_raw((ROWS, width)), "turn": 0, "hash": block}


def span(rank: int, ranks: int, blocks: int) -> range:
    """The workload's blocks that one rank computes."""
    return range(rank * blocks // ranks, (rank + 1) * blocks // ranks)


class Group:
    """The arithmetic of one rank. Its caller holds the blocks' states, and carries the messages between ranks."""

    def __init__(self, partners: list[list[int]], rank: int, ranks: int) -> None:
        self.blocks = span(rank, ranks, len(partners))
        self._partners = partners[self.blocks.start : self.blocks.stop]
        self._borders: dict[int, list[int]] = {}  # by rank: the blocks of this one whose rows it needs
        for block, own in zip(self.blocks, self._partners, strict=True):
            for other in sorted({((partner + 1) * ranks - 1) // len(partners) for partner in own} - {rank}):
                self._borders.setdefault(other, []).append(block)

    def cost_s(self, costs: Costs, iteration: int) -> float:
        return float(costs.blocks(iteration)[self.blocks.start : self.blocks.stop].sum())

    def outgoing(self, states: list[State]) -> dict[int, Rows]:
        return {other: self._rows(states, blocks) for other, blocks in self._borders.items()}

    def mix(self, states: list[State], arrived: Iterable[Rows]) -> None:
        rows = dict(itertools.chain(self._rows(states, self.blocks), *arrived))
        for state, partners in zip(states, self._partners, strict=True):
            mix(state, [rows[partner] for partner in partners])

    def _rows(self, states: list[State], blocks: Iterable[int]) -> Rows:
        senders = ((block, states[block - self.blocks.start]) for block in blocks)
        return [(block, state["rows"][state["turn"]].tobytes()) for block, state in senders]


def summand(states: list[State]) -> float:
    """A float, so that the answer also depends on the order in which a reduction combines the ranks."""
    return math.fsum(state["hash"] / 2**64 for state in states)


def sum_in_pairs(summands: list[float]) -> float:
    """The sum in the order that `Block.allreduce` promises."""
    while len(summands) > 1:
        summands = [math.fsum(summands[first : first + 2]) for first in range(0, len(summands), 2)]
    return summands[0]


def end_iteration(states: list[State], total: float, iteration: int) -> None:
    for state in states:
        state["hash"] = xxh3_64_intdigest(struct.pack("<dq", total, iteration), state["hash"])


def digest(states: list[State]) -> bytes:
    return b"".join(xxh3_128_digest(state["rows"], state["hash"]) for state in states)


def answer(digests: Iterable[bytes]) -> str:
    return xxh3_128_hexdigest(b"".join(digests))


class Synthetic(ebbtide.Job):
    """`job` is one entry of a workload's `jobs`. With no `speed` it spends no costs, and gives the same answer."""

    def __init__(
        self, job: dict[str, Any], seed: int, speed: float | None = None, real: bool = False, ranks: int | None = None
    ) -> None:
        self._spec, self._seed = msgspec.convert(job, Job), seed
        self.blocks = ranks or self._spec.ranks()
        self._costs = Costs(self._spec, seed)
        self._group: Group | None = None
        self._spender = speed and (ComputeSpender(speed, self._spec.kind) if real else SleepSpender(speed))

    def setup(self, block: ebbtide.Block) -> list[State]:
        return [first_state(self._spec, self._seed, number) for number in self._group_of(block).blocks]

    def step(self, block: ebbtide.Block, states: list[State]) -> bool:
        spec, group = self._spec, self._group_of(block)
        # The whole cost comes before the first exchange. Then no worker waits in mid-iteration for a sleeping
        # neighbour, and an iteration takes what the workload says: the busiest worker's costs, plus `serial_s`.
        since = time.thread_time()
        self._spend(group.cost_s(self._costs, block.iteration), since)
        for _ in range(EXCHANGES[spec.kind] or 1):
            arrived = block.exchange(outgoing) if (outgoing := group.outgoing(states)) else {}
            since = time.thread_time()
            group.mix(states, arrived.values())
            self._spend(0.0, since)
        total = block.allreduce(summand(states), "sum")
        if spec.serial_s:
            self._spend(spec.serial_s * (block.index == 0), time.thread_time())
            total = block.broadcast(total)
        end_iteration(states, total, block.iteration)
        return block.iteration + 1 >= spec.iterations

    def result(self, block: ebbtide.Block, states: list[State]) -> str | None:
        digests = block.gather(digest(states))
        return None if digests is None else answer(digests)

    def _group_of(self, block: ebbtide.Block) -> Group:
        self._group = self._group or Group(partners_of(self._spec, self._seed), block.index, self.blocks)
        return self._group

    def _spend(self, cost_s: float, since: float) -> None:
        if self._spender:
            self._spender.spend(cost_s, since)


def mix(state: State, messages: list[bytes]) -> None:
    """Touches two rows of the 64, so that a few cores can carry gigabytes of state."""
    rows, running = state["rows"], state["hash"]
    sent = rows[state["turn"]]
    for message in (sent, *messages):
        running = xxh3_64_intdigest(message, running)
    state["turn"], state["hash"] = (state["turn"] + 1) % ROWS, running
    row = rows[state["turn"]]
    row *= MULTIPLIER
    row += sent
    row ^= running
