"""What the block engine itself costs, with no sockets and no computation: python benchmarks/engine.py

"Warm" is one worker of 8 blocks on its own. "Cold" is one process that plays 120 such workers in turn, so that each
finds the processor's caches full of the others' data; its CPU time is divided by 120. Best of five.
"""

import time
import timeit
from collections.abc import Callable
from contextlib import ExitStack, closing
from itertools import count
from typing import Any

import msgspec
import numpy as np

from ebbtide import Block, Grid, Job
from ebbtide.job import values
from ebbtide.job.collectives import WORLD, Call, Collector, Contribution
from ebbtide.job.engine import Engine, Stage
from ebbtide.job.local import perform
from ebbtide.job.teams import Team

WORKERS, EACH = 120, 8
BLOCKS = WORKERS * EACH
Calling = Callable[[Grid, Block, Any], object]


class Calls(Job):
    def __init__(self, calls: Calling, blocks: int) -> None:
        self.calls, self.blocks = calls, blocks
        self.grid = Grid((round(64 * blocks**0.5),) * 2, blocks, periodic=True)

    def setup(self, block: Block) -> Any:
        return self.grid.pad(block)

    def step(self, block: Block, state: Any) -> None:
        self.calls(self.grid, block, state)


def best_us(action: Callable[[], object], number: int) -> float:
    return min(timeit.repeat(action, timer=time.process_time, number=number, repeat=5)) / number * 1e6


def share(worker: int) -> range:
    return range(worker * EACH, (worker + 1) * EACH)


def iteration_us(calls: Calling, workers: int) -> float:
    with ExitStack() as stack:
        job, iterations = Calls(calls, workers * EACH), count()
        crew = {stack.enter_context(closing(Engine(job, time.perf_counter))): share(w) for w in range(workers)}
        perform(Stage.SETUP, -1, crew)
        return best_us(lambda: perform(Stage.STEP, next(iterations), crew), 240 // workers) / workers


def collector_us(shares: list[range]) -> float:
    collector, decode, frames = Collector(BLOCKS), msgspec.msgpack.Decoder(Contribution).decode, []
    for own in shares:
        team = Team(WORLD, range(BLOCKS), own)
        for block in own:
            team.offer(block, Call("sum"), 1.0)
        frames.append(msgspec.msgpack.encode(team.contribute(0, 0.0)))
    return best_us(lambda: [collector.add(decode(frame)) for frame in frames], 50)


def main() -> None:
    print(f"One worker's iteration, {EACH} blocks:")
    for name, calls in {
        "no calls": lambda grid, block, u: None,
        "1 reduction": lambda grid, block, u: block.allreduce(1.0),
        "50 reductions of a float": lambda grid, block, u: [block.allreduce(1.0) for _ in range(50)],
        "50 reductions of a numpy.float64": lambda grid, block, u: [block.allreduce(u[0, 0]) for _ in range(50)],
        "10 reductions of 8 floats": lambda grid, block, u: [block.allreduce(u[0, :8]) for _ in range(10)],
        "ghost cells on 4 sides, 1 reduction": lambda grid, block, u: (grid.exchange(block, u), block.allreduce(1.0)),
    }.items():
        print(f"  {name:40}{iteration_us(calls, 1):8.1f} us warm{iteration_us(calls, WORKERS):8.1f} us cold")
    print(f"The collector, decoding included, for one reduction over {WORKERS} workers:")
    for name, shares in {
        "runs of 8 blocks": [share(worker) for worker in range(WORKERS)],
        "no two neighbours together": [range(worker, BLOCKS, WORKERS) for worker in range(WORKERS)],
    }.items():
        print(f"  {name:40}{collector_us(shares):8.1f} us")
    print("Encoding and decoding a value:")
    for name, value in {
        "an edge of 64 floats": np.zeros(64),
        "a list of 2 such edges": [np.zeros(64), np.zeros(64)],
        "an int": 3,
        "a list of 10,000 ints": list(range(10_000)),
    }.items():
        print(f"  {name:40}{best_us(lambda value=value: values.loads(values.dumps(value)), 200):8.1f} us")


if __name__ == "__main__":
    main()
