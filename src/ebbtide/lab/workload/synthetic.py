"""The job that a replay runs: an ordinary user's job, which sleeps out what its arithmetic leaves of each block's cost.

A block's state is 64 rows of random words. Each exchange sends one row, and mixes it and a hash of all that arrived
into the next row. That hash runs on through the reduction and from iteration to iteration, and the answer is a hash of
every block's whole state. So one wrong bit in any block, message or iteration changes the answer, and timing cannot.
"""

import math
import random
import struct
import time
from typing import Any

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest, xxh3_128_digest, xxh3_128_hexdigest

import ebbtide
from ebbtide.job.process.position import tracker
from ebbtide.lab.workload.compute import ComputeSpender, RankSpender, SleepSpender
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import Job, Kind
from ebbtide.rank import channel

ROWS = 64
EXCHANGES = {"stencil": 1, "relaxation": 2, "sweep": 0}
MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)  # odd, so multiplying by it loses nothing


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


def first_state(job: Job, seed: int, block: int) -> dict[str, Any]:
    width = max(1, math.ceil(job.block_bytes / ROWS / 8))
    return {"rows": np.random.PCG64([_key(job, seed), block]).random_raw((ROWS, width)), "turn": 0, "hash": block}


def _spender(speed: float, kind: Kind, real: bool) -> RankSpender | ComputeSpender | SleepSpender:
    if to_worker := channel.current():
        return RankSpender(to_worker, speed, kind, real)
    return ebbtide.once(ComputeSpender, speed, kind) if real else ebbtide.once(SleepSpender, speed)


class Synthetic(ebbtide.Job):
    """`job` is one entry of a workload's `jobs`. With no `speed` it spends no costs, and gives the same answer."""

    def __init__(self, job: dict[str, Any], seed: int, speed: float | None = None, real: bool = False) -> None:
        spec = msgspec.convert(job, Job)
        self.blocks = spec.blocks
        self._iterations, self._serial_s, self._exchanges = spec.iterations, spec.serial_s, EXCHANGES[spec.kind]
        self._spec, self._seed = spec, seed
        self._partners = ebbtide.once(partners_of, spec, seed)
        self._costs = ebbtide.once(Costs, spec, seed)
        self._spender = speed and _spender(speed, spec.kind, real)

    def setup(self, block: ebbtide.Block) -> dict[str, Any]:
        return first_state(self._spec, self._seed, block.index)

    def step(self, block: ebbtide.Block, state: dict[str, Any]) -> bool:
        spender, clock = self._spender, time.thread_time if channel.current() else tracker.clock
        # The whole cost comes before the first exchange. Then no worker waits in mid-iteration for a sleeping
        # neighbour, and an iteration takes what the workload says: the busiest worker's costs, plus `serial_s`.
        if spender:
            since = clock()
            spender.spend(float(self._costs.blocks(block.iteration)[block.index]), since)
        partners = self._partners[block.index]
        for _ in range(self._exchanges or 1):
            arrived = {}
            if partners:
                arrived = block.exchange(dict.fromkeys(partners, state["rows"][state["turn"]].tobytes()))
            since = clock()
            mix(state, [arrived[partner] for partner in partners])
            if spender:
                spender.spend(0.0, since)
        # Floats, so that the answer also depends on the order in which a reduction combines them.
        total = block.allreduce(state["hash"] / 2**64, "sum")
        if self._serial_s:
            if spender and block.index == 0:
                spender.spend(self._serial_s, clock())
            total = block.broadcast(total)
        state["hash"] = xxh3_64_intdigest(struct.pack("<dq", total, block.iteration), state["hash"])
        return block.iteration + 1 >= self._iterations

    def result(self, block: ebbtide.Block, state: dict[str, Any]) -> str | None:
        digests = block.gather(xxh3_128_digest(state["rows"], state["hash"]))
        return None if digests is None else xxh3_128_hexdigest(b"".join(digests))


def mix(state: dict[str, Any], messages: list[bytes]) -> None:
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
