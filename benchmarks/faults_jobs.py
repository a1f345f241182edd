"""The jobs that the fault campaign submits. Sleep stands in for heavy compute, and changes no bit of the answer."""

import importlib
import os
import time

import numpy as np

import ebbtide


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
        if self.block_s:
            time.sleep(self.block_s)
        return self.inner.step(block, state)


class Churn(ebbtide.Job):
    """Every value depends on every earlier one, so a message lost, doubled or taken from another term shows."""

    def __init__(self, blocks, iterations, words, seed, block_s, brake="/"):
        """It sleeps only for as long as the path `brake` exists."""
        self.brake = brake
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
            time.sleep(self.block_s * (2 if heavy else 0.7))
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
            time.sleep(self.block_s * (2 if heavy else 0.7))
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
        """One block in eight is small, so that a handoff uses both roads."""
        return (8 if index % 8 == 7 else self.pages) + self.swells * 3 * ((index + iteration // 7) % 3)
