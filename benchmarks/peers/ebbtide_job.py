"""The peers' stencil as an Ebbtide job, and the replayed job, each saying where its blocks ran and when."""

import os
import re
import socket
import time
from pathlib import Path

import numpy as np
from stencil import SHAPES, digest, initial, now, row_hashes, span, sweep

import ebbtide
from ebbtide.lab.workload.synthetic import Synthetic
from ebbtide.rank import channel
from ebbtide.snapshot.setup import HOME

WITNESSES = 8  # blocks that note when each iteration ends


def worker_name(to_worker):
    """A rank in namespaces cannot see its worker's id, but its home is mounted from that worker's folder."""
    home = re.search(rf"(\S+)/home-\S+ {HOME} ", Path("/proc/self/mountinfo").read_text())
    return home[1] if home else f"{socket.gethostname()} {to_worker.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)}"


class Watched(ebbtide.Job):
    """Emits a block's worker whenever that changes, and a few blocks' own clocks at the end of every iteration."""

    link = worker = None

    def step(self, block, state):
        stop, to_worker = self.advance(block, state), channel.current().socket
        if self.link != (link := os.fstat(to_worker.fileno()).st_ino):
            self.link, self.worker = link, worker_name(to_worker)
            block.emit(self.worker)
        if block.index % max(1, self.blocks // WITNESSES) == 0:
            block.emit((f"{self.worker} {block.index}", now(), time.time(), time.process_time()))
        return stop


class Stencil(Watched):
    """Each block sleeps out what its sweeps leave of `cost_s`. With no cost, it only computes."""

    clock = staticmethod(time.thread_time)

    def __init__(self, size, blocks, iterations, cost_s, sweeps=1, reductions=1):
        self.rows, self.cols = SHAPES[size]
        self.blocks, self.iterations, self.cost_s = blocks, iterations, cost_s
        self.sweeps, self.reductions = sweeps, reductions

    def setup(self, block):
        strip = initial(*span(self.rows, self.blocks, block.index), self.cols)
        self.spare = np.zeros(strip.shape)
        return {"strip": strip}

    def advance(self, block, state):
        for phase in range(self.reductions):
            sweeping = phase % (self.reductions // self.sweeps) == 0
            if sweeping:
                self.exchange(block, state["strip"])
            since = self.clock()
            if sweeping:
                change = float(sweep(state["strip"], self.spare))
                state["strip"], self.spare = self.spare, state["strip"]
            self.fill(self.cost_s / self.reductions, since)
            block.allreduce(change, "max")
        return block.iteration + 1 == self.iterations

    def fill(self, cost_s, since):
        if (left_s := since + cost_s - self.clock()) > 0:
            channel.current().spend(left_s)  # unlike a plain sleep, it keeps the worker's other blocks off the core

    def exchange(self, block, strip):
        up, down = block.index - 1, block.index + 1
        edges = block.exchange({side: strip[row] for side, row in ((up, 1), (down, -2)) if 0 <= side < self.blocks})
        strip[0], strip[-1] = edges.get(up, 0.0), edges.get(down, 0.0)

    def result(self, block, state):
        parts = block.gather(row_hashes(state["strip"][1:-1]))
        return parts and {"answer": digest(parts)}


class Busy(Stencil):
    """Sweeps a scrap until `cost_s` of CPU is spent. So whatever takes its core delays it, and a busy host does not."""

    scrap = np.zeros((2, 18, 1024))

    def fill(self, cost_s, since):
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
