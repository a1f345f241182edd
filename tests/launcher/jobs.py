"""Python jobs for the launcher's tests."""

import os
import time
from pathlib import Path

import numpy as np

import ebbtide


class Until(ebbtide.Job):
    """Runs until a file exists, or for so many iterations. A part of its memory lies outside `state`."""

    def __init__(self, blocks=3, stop="", iterations=10**9, megabytes=0.1):
        self.blocks, self.stop, self.iterations, self.words = blocks, stop, iterations, int(megabytes * 2**17)
        self.random = np.random.default_rng(5)

    def setup(self, block):
        return np.arange(self.words, dtype=np.uint64) + np.uint64(block.index)

    def drawn(self, block):
        return int(self.random.integers(1000))

    def step(self, block, state):
        time.sleep(0.01)
        state += np.uint64(block.allreduce(int(state[-1]) % 1009 + self.drawn(block), "sum"))
        return block.broadcast(os.path.exists(self.stop) or block.iteration + 1 >= self.iterations)

    def result(self, block, state):
        return block.iteration, block.allreduce(int(state.sum()) % 1_000_003, "sum")


class Weighed(Until):
    """Gives its share of its own memory after its last checkpoint, which is 1 if it shares no page."""

    def result(self, block, state):
        with open("/proc/self/smaps_rollup") as file:
            sizes = dict(line.split()[:2] for line in file)
        return block.allreduce(int(sizes["Pss_Anon:"]) / int(sizes["Anonymous:"]), "max")


class StateOnly(Until):
    state_only = True

    def drawn(self, block):
        return block.iteration


class Surroundings(ebbtide.Job):
    """Reports what each rank can see of its worker."""

    blocks = 4

    def setup(self, block):
        return None

    def step(self, block, state):
        return block.iteration == 3

    def result(self, block, state):
        links = [Path("/proc/self/fd", name) for name in os.listdir("/proc/self/fd")]
        files = [str(link.readlink()) for link in links if link.is_symlink()]
        return block.gather({"cpus": sorted(os.sched_getaffinity(0)), "environment": dict(os.environ), "files": files})


class Mishap(ebbtide.Job):
    """Block 2 hangs or crashes in iteration 3, while the others wait for it."""

    blocks = 4

    def __init__(self, kind):
        self.kind = kind

    def setup(self, block):
        return None

    def step(self, block, state):
        if (block.index, block.iteration) == (2, 3):
            time.sleep(1000) if self.kind == "hang" else os.abort()
        block.Barrier()
