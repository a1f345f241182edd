"""The peers' stencil as an Ebbtide job, and the replayed job, each saying where its blocks ran and when."""

import re
import secrets
import sys
import time
from pathlib import Path

import numpy as np
from stencil import SHAPES, Pacer, digest, initial, now, row_hashes, span, sweep

import ebbtide
from ebbtide.lab.workload.synthetic import Synthetic

WITNESSES = 8  # blocks that note when each iteration ends


def memory_bytes(field):
    return int(re.search(rf"{field}:\s+(\d+)", Path("/proc/self/status").read_text())[1]) << 10


class Watched(ebbtide.Job):
    """Emits a block's worker whenever that changes, and a few workers' own clocks at the end of every iteration."""

    def cache(self, block):
        # A worker's blocks share nothing but its process, so that is where they keep what they have in common.
        vars(sys).setdefault(
            "benchmark", {"name": secrets.token_hex(6), "empty": memory_bytes("VmRSS"), "pacer": Pacer(), "spare": {}}
        )
        return {"worker": None}

    def step(self, block, state):
        stop = self.advance(block, state)
        if block.cache["worker"] != sys.benchmark["name"]:  # the cache moves with its block
            block.cache["worker"] = sys.benchmark["name"]
            block.emit(sys.benchmark["name"])
        if block.index % max(1, self.blocks // WITNESSES) == 0:
            block.emit((sys.benchmark["name"], now(), time.time(), time.process_time()))
        return stop


class Stencil(Watched):
    """Each block sleeps out what its sweeps leave of `cost_s`. With no cost, it only computes."""

    clock = staticmethod(now)

    def __init__(self, size, blocks, iterations, cost_s, sweeps=1, reductions=1):
        self.rows, self.cols = SHAPES[size]
        self.blocks, self.iterations, self.cost_s = blocks, iterations, cost_s
        self.sweeps, self.reductions = sweeps, reductions

    def setup(self, block):
        return {"strip": initial(*span(self.rows, self.blocks, block.index), self.cols)}

    def advance(self, block, state):
        for phase in range(self.reductions):
            sweeping = phase % (self.reductions // self.sweeps) == 0
            if sweeping:
                self.exchange(block, state["strip"])
            since = self.clock()
            if sweeping:
                old, spare = state["strip"], sys.benchmark["spare"]
                new = spare.pop(old.shape) if old.shape in spare else np.zeros(old.shape)
                change = float(sweep(old, new))
                state["strip"], spare[old.shape] = new, old
            self.fill(block.iteration, self.cost_s / self.reductions, since)
            block.allreduce(change, "max")
        return block.iteration + 1 == self.iterations

    def fill(self, iteration, cost_s, since):
        sys.benchmark["pacer"].fill(iteration, cost_s, since)

    def exchange(self, block, strip):
        up, down = block.index - 1, block.index + 1
        edges = block.exchange({side: strip[row] for side, row in ((up, 1), (down, -2)) if 0 <= side < self.blocks})
        strip[0], strip[-1] = edges.get(up, 0.0), edges.get(down, 0.0)

    def result(self, block, state):
        parts = block.gather((row_hashes(state["strip"][1:-1]), memory_bytes("VmHWM") - sys.benchmark["empty"]))
        return parts and {"answer": digest(part for part, _ in parts), "peak_bytes": max(peak for _, peak in parts)}


class Busy(Stencil):
    """Sweeps a scrap until `cost_s` of CPU is spent. So whatever takes its core delays it, and a busy host does not."""

    clock = staticmethod(time.thread_time)
    scrap = np.zeros((2, 18, 1024))

    def fill(self, iteration, cost_s, since):
        while self.clock() < since + cost_s:
            sweep(*self.scrap)


class Replayed(Watched):
    """A workload's synthetic job, which also emits its blocks' workers and clocks."""

    def __init__(self, job, seed):
        self.inner = Synthetic(job, seed, 1.0)
        self.blocks, self.advance = self.inner.blocks, self.inner.step

    def setup(self, block):
        return self.inner.setup(block)

    def result(self, block, state):
        return {"answer": self.inner.result(block, state)}
