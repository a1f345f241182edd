"""The jobs that the fault campaign submits. Sleep stands in for heavy compute, and changes no bit of the answer."""

import importlib
import os
import subprocess
import time
from collections import deque
from pathlib import Path

import numpy as np

import ebbtide
from ebbtide.rank import channel

RECENT = deque(maxlen=5)


def spend(seconds):
    """Sleeps on the worker's core, as a replay does. Plain sleeps of a worker's blocks would overlap."""
    if seconds:
        channel.current().spend(seconds)


class Paced(ebbtide.Job):
    """A shipped example, with each block's step made `block_s` longer."""

    def __init__(self, example, params, block_s):
        module, name = example.split(":")
        self.inner = getattr(importlib.import_module(f"ebbtide.examples.{module}"), name)(**params)
        self.blocks, self.block_s = self.inner.blocks, block_s
        self.constant, self.cache, self.result = self.inner.constant, self.inner.cache, self.inner.result

    def setup(self, block):
        return self.inner.setup(block)

    def step(self, block, state):
        spend(self.block_s)
        return self.inner.step(block, state)


class Churn(ebbtide.Job):
    """Every value depends on every earlier one, so a message lost, doubled or taken from another attempt shows."""

    spend = staticmethod(spend)

    def __init__(self, blocks, iterations, words, seed, block_s, brake="/", state_only=False):
        """It sleeps only for as long as the path `brake` exists."""
        self.brake, self.state_only = brake, state_only
        self.blocks, self.iterations, self.words, self.seed, self.block_s = blocks, iterations, words, seed, block_s

    def constant(self, block):
        return np.random.default_rng([self.seed, block.index]).integers(1 << 62, size=self.words, dtype=np.uint64)

    def cache(self, block):
        return block.constant | 1

    def setup(self, block):
        return {"words": block.constant.copy(), "sum": 0.0}

    def step(self, block, state):
        if self.block_s and os.path.exists(self.brake):
            heavy = (block.index + block.iteration // 25) % self.blocks < self.blocks // 4  # so that blocks rebalance
            self.spend(self.block_s * (2 if heavy else 0.7))
        words, hop = state["words"], 1 + block.iteration % 3
        heard = block.exchange({(block.index + side) % self.blocks: words[:4].copy() for side in (-hop, hop)})
        words *= block.cache
        words += sum(heard.values())[block.iteration % 4] >> 3
        state["sum"] = block.allreduce(state["sum"] / self.blocks + float(words[-1]) / 2**64)
        words[:4] ^= int(state["sum"] * 2**40)
        if (block.iteration + block.index) % 16 == 0:
            block.emit(int(words[0]))
        return block.iteration == self.iterations - 1

    def result(self, block, state):
        return block.gather(int(state["words"].sum()))


class SerialChurn(Churn):
    """A `Churn` that gains by sharing cores: block 0 has a serial phase, and the load swings.

    Its blocks run for longer than a turn on a core. Its variables enter the state. It prints, and writes files.
    """

    calls = 0

    def step(self, block, state):
        self.calls += 1
        state["words"][5] += np.uint64(self.calls)
        block_s = self.block_s * os.path.exists(self.brake)
        self.spend(block_s * (1 + 2 * ((block.iteration + self.seed) // 15 % 2)))
        done = super().step(block, state)
        if block.index == 0:
            self.spend(20 * block_s)
        if self.block_s:
            with open("trace.txt", "a") as trace:
                trace.write(f"{block.index} {block.iteration}\n")
            if (block.iteration + block.index) % self.blocks == 0:
                print(block.index, block.iteration, "printed", flush=True)
        block.Barrier()
        return done

    def result(self, block, state):
        if self.block_s:
            Path(f"result-{block.index}.txt").write_text(str(int(state["words"].sum())))
        return super().result(block, state)


class ComputingChurn(SerialChurn):
    """It computes where a `SerialChurn` sleeps, so on shared cores its ranks float."""

    @staticmethod
    def spend(seconds):
        end = time.thread_time() + seconds / 20  # all the simulated machines have only one host's processors
        while time.thread_time() < end:
            pass


class Slabs(ebbtide.Job):
    """A ring of blocks of megabytes, with thick edges. Every word of state, constant and edge bears on what follows."""

    def __init__(self, blocks, iterations, pages, edge_pages, swells, seed, block_s):
        """A page is 4 KiB. With `swells`, a block's state changes size, so memory reserved for it may not fit."""
        self.blocks, self.iterations, self.seed, self.block_s = blocks, iterations, seed, block_s
        self.pages, self.edge_pages, self.swells = pages, edge_pages, swells

    def constant(self, block):
        return np.random.default_rng([self.seed, block.index]).integers(1 << 62, size=(64, 512), dtype=np.uint64) | 1

    def setup(self, block):
        return {"slab": np.resize(block.constant, (self._pages(block.index, 0), 512)), "sum": 0.0}

    def step(self, block, state):
        if self.block_s:
            heavy = (block.index + block.iteration // 25) % self.blocks < self.blocks // 4
            spend(self.block_s * (2 if heavy else 0.7))
        slab = state["slab"]
        edge = np.resize(slab[:8], (self.edge_pages, 512))
        heard = block.exchange({(block.index + side) % self.blocks: edge for side in (-1, 1)})
        state["sum"] = block.allreduce(state["sum"] / self.blocks + float(slab[-1, -1]) / 2**64)
        slab *= block.constant[block.iteration % 64]
        slab += sum(each.sum(axis=0) for each in heard.values()) + (slab.sum(axis=0) >> 3) + int(state["sum"] * 2**40)
        if (pages := self._pages(block.index, block.iteration)) != len(slab):
            state["slab"] = np.resize(slab, (pages, 512))
        if (block.iteration + block.index) % 16 == 0:
            block.emit(int(slab[0, 0]))
        return block.iteration == self.iterations - 1

    def result(self, block, state):
        return block.gather(int(state["slab"].sum()))

    def _pages(self, index, iteration):
        """One block in eight is small, so that a handoff uses both the message link and the bulk channel."""
        return (8 if index % 8 == 7 else self.pages) + self.swells * 3 * ((index + iteration // 7) % 3)


class Ported(ebbtide.Job):
    """Written like a port of an MPI program: it reads an input, uses mpi4py's calls on arrays, and writes snapshots.

    Every word of every message bears on what follows. The `variant` is one of these:

        tidy     it leaves nothing on `self`
        scratch  it keeps buffers and a timer on `self`, and has the variables of `rank` too
        daemon   each of its blocks starts a process in a new session, and never ends it
        typo     its `result` raises an exception
        rank     a counter and a sum on `self`, a global and NumPy's global generator all enter the state
    """

    ROW = 4  # blocks in each group that `Split` makes

    def __init__(self, field, iterations, variant, seed, block_s):
        """`field` is a .npy file with a row for each block, whose length is a multiple of the number of blocks."""
        self.field = ebbtide.Input(field)
        self.blocks, self.words = self.field.shape
        self.iterations, self.variant, self.seed, self.block_s = iterations, variant, seed, block_s
        self.buffers, self.calls, self.spent_s, self.daemon = {}, 0, 0.0, None
        self.total = np.zeros(min(512, self.words), np.uint64)

    def setup(self, block):
        if self.variant in ("scratch", "rank"):
            np.random.seed([self.seed, block.rank])
        u = self.field[block.rank] ^ np.uint64(self.seed)
        self._write(block, "snapshot", u[:64])
        return {"u": u, "sum": 0.0}

    def step(self, block, state):
        began, u, rank, size = time.perf_counter(), state["u"], block.rank, block.size
        hop = 1 + block.iteration % 5
        heard, turned = self._buffer(block, "heard"), self._buffer(block, "turned")
        requests = [block.Irecv(heard, (rank - hop) % size, tag=hop), block.Isend(u, (rank + hop) % size, tag=hop)]
        if self.block_s:
            heavy = (rank + block.iteration // 25) % size < size // 4
            spend(self.block_s * (2 if heavy else 0.7))
        ebbtide.Request.Waitall(requests)
        block.Alltoall(u.reshape(size, -1), turned.reshape(size, -1))
        u *= np.uint64(6364136223846793005)
        u += (heard >> 7) + (turned ^ (turned >> 29)) + self.field[rank, block.iteration % self.words]
        row = block.Split((rank + block.iteration) % size // self.ROW, key=-rank)
        row.Allreduce(u[::2] / 2**64, means := np.empty(len(u[::2])))
        row.Bcast(heard, root=block.iteration % self.ROW)
        u += heard.sum(keepdims=True) + (means * 2**50).astype(np.uint64).sum()
        state["sum"] = block.allreduce(state["sum"] / size + float(u[-1]) / 2**64)
        u[0] ^= np.uint64(state["sum"] * 2**40)
        self._publish(block, u)
        self._apply_variant(u, began)
        return block.iteration == self.iterations - 1

    def result(self, block, state):
        if self.variant == "typo":
            raise NameError("a typo in the result")
        self._write(block, "u", state["u"])
        return block.gather(state["u"])

    def _buffer(self, block, name):
        buffers = self.buffers if self.variant == "scratch" else {}
        if (block.rank, name) not in buffers:
            buffers[block.rank, name] = np.empty(self.words, np.uint64)
        return buffers[block.rank, name]

    def _publish(self, block, u):
        if block.iteration % 10 == 0:
            self._write(block, "snapshot", u if block.iteration % 50 == 20 else u[:64])
        if (block.iteration + block.rank) % 16 == 0:
            block.emit(int(u[0]))
        if block.iteration % 30 == block.rank == 7:
            block.emit(np.tile(u, 12))

    def _write(self, block, name, values):
        region = (slice(block.rank, block.rank + 1), slice(0, len(values)))
        block.write(name, values[np.newaxis], region, (block.size, len(values)))

    def _apply_variant(self, u, began):
        if self.variant in ("scratch", "rank"):
            self.calls += 1
            self.spent_s += time.perf_counter() - began
            self.total += u[:512]
            RECENT.append(int(u[1]))
            u[:512] += self.total + np.uint64(self.calls + RECENT[0] % 1000 + np.random.randint(1000))
        if self.variant == "daemon" and self.block_s and self.daemon is None:
            self.daemon = subprocess.Popen(["sleep", "3600"], start_new_session=True)


class Diary(ebbtide.Job):
    """Each block has 72 MiB of state, of which a step changes little. It prints, emits and writes in every step."""

    def __init__(self, blocks, iterations, block_s, brake="/"):
        self.blocks, self.iterations, self.block_s, self.brake = blocks, iterations, block_s, brake

    def setup(self, block):
        return {"words": np.arange(9 << 20, dtype=np.uint64) + block.index}

    def step(self, block, state):
        words, at = state["words"], block.iteration * 10_007
        words[at + 10_007] += block.allreduce(int(words[at]) % 1009)
        block.emit(int(words[at]))
        if self.block_s:
            time.sleep(0.25 * Path(self.brake).exists())
            print(block.iteration, flush=True)
            with open(f"diary-{block.index}.txt", "a") as diary:
                print(block.iteration, file=diary)
        return block.iteration == self.iterations - 1

    def result(self, block, state):
        return block.gather(int(state["words"].sum()))
