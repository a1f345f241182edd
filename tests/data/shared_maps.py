"""Jobs whose blocks fill one memory map."""

import os
import time

import numpy as np

import ebbtide

BLOCKS, ROWS = 4, 8


class Columns(ebbtide.Job):
    """Each block has a column, whose numbers often go back to zero. Steps until the file `until` exists."""

    blocks = BLOCKS

    def __init__(self, until, how):
        self.until, self.how, self.map = until, how, None

    def opened(self):
        shape = (1 << 20 if "large" in self.how else ROWS, BLOCKS)
        if not os.path.exists("map.npy"):
            new = np.lib.format.open_memmap("map.npy", "w+", int, shape)
            if "filled" in self.how:
                new[:] = -1
        return np.load("map.npy", "r+")

    def keep_open(self, block):
        self.map = self.opened()
        if "first fills" in self.how and block.index == 0:
            self.map[:] = -1

    def cache(self, block):
        if "cache" in self.how:
            self.keep_open(block)

    def setup(self, block):
        if "setup" in self.how:
            self.keep_open(block)
        return {}

    def step(self, block, state):
        time.sleep(0.01)
        whole = self.opened() if self.map is None else self.map
        column = whole[:ROWS, 0 if "one column" in self.how else block.index]
        assert not state or "one column" in self.how or (column == state["column"]).all()
        column[:] = state["column"] = np.random.default_rng([block.index, block.iteration]).integers(3, size=ROWS) * 300
        column[0] = state["column"][0] = block.index + 1
        return block.allreduce(os.path.exists(self.until), "max")

    def result(self, block, state):
        if "dropped" in self.how:
            self.map = None
        return block.gather(state["column"].tolist())


class ClearsItsCell(Columns):
    def setup(self, block):
        self.keep_open(block)
        self.map[: ROWS if "all cleared" in self.how else 1, block.index] = 0
        return {"column": np.zeros(1)}

    def step(self, block, state):
        time.sleep(0.01)
        return block.allreduce(os.path.exists(self.until), "max")


class ReadsItsCells(ClearsItsCell):
    def result(self, block, state):
        return block.gather(self.map[:ROWS, block.index].tolist())


class ClearsInItsBuild(ClearsItsCell):
    def cache(self, block):
        super().setup(block)

    def setup(self, block):
        return {"column": np.zeros(1)}


class TwoDrawnMaps(ClearsInItsBuild):
    def cache(self, block):
        return [np.memmap(os.urandom(8).hex(), int, "w+", shape=1) for _ in range(2)]

    def step(self, block, state):
        for stride, count in enumerate(block.cache, 1):
            assert count[0] == stride * block.iteration
            count[0] += stride
        return super().step(block, state)
