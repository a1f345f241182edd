"""Jobs for the tests of ranks."""

import multiprocessing
import os
import time
from pathlib import Path

import numpy as np

import ebbtide


class Counts(ebbtide.Job):
    """With `on_self`, it keeps a count outside its state. It is slow while the file `brake` exists."""

    blocks = 3

    def __init__(self, iterations=6, on_self=False, state_only=False, brake="", unseeded=False, log=False):
        self.log = log
        self.iterations, self.on_self, self.state_only, self.brake = iterations, on_self, state_only, brake
        self.unseeded, self.count, self.grid = unseeded, 0, ebbtide.Grid((6,), 3)

    def constant(self, block):
        return np.full(2, block.index + 1.0)

    def cache(self, block):
        return {"twice": 2 * block.constant}

    def setup(self, block):
        return {"u": self.grid.pad(block)}

    def step(self, block, state):
        self.count += self.on_self
        self.grid.exchange(block, state["u"])
        state["u"][1:-1] += block.cache["twice"] + self.count + (np.random.rand() if self.unseeded else 0)
        block.emit(state["u"][1])
        if self.log:
            Path("log").write_text(str(block.iteration))
        time.sleep(0.05 * os.path.exists(self.brake))
        return block.iteration + 1 >= self.iterations

    def result(self, block, state):
        return self.grid.gather(block, state["u"])


def row_sum(field, row):
    return float(field[row].sum())


def table(size):
    return {"maker": os.urandom(8), "cells": np.arange(float(size))}


class ReadsAndShares(ebbtide.Job):
    """It reads an input itself and in a pool that it keeps, and writes to a shared table, until `stop` exists."""

    blocks = 4

    def __init__(self, stop):
        self.stop, self.field, self.table = stop, ebbtide.Input("field.npy"), ebbtide.shared(table, 1 << 20)
        self.pool = multiprocessing.get_context("fork").Pool(1)

    def setup(self, block):
        return {"corner": self.field[block.index :: 2, 1:3]}

    def step(self, block, state):
        self.table["cells"][0] += block.index
        state["sum"] = self.pool.apply(row_sum, (self.field, block.index))
        time.sleep(0.02)
        return block.allreduce(os.path.exists(self.stop), "any")

    def result(self, block, state):
        block.write("corners", state["corner"][:1], slice(block.index, block.index + 1), 4)
        cells = self.table["cells"]
        return block.gather((state["sum"], cells[0] / block.iteration, cells[-1], self.table["maker"]))


def burn(seconds):
    until = time.process_time() + seconds
    while time.process_time() < until:
        pass


class Delegates(ebbtide.Job):
    """Each step has 0.2 s computed by a pool that it keeps, and as much by a process that ends."""

    blocks = 1

    def setup(self, block):
        self.pool = multiprocessing.get_context("fork").Pool(1)
        return {}

    def step(self, block, state):
        self.pool.apply(burn, [0.2])
        (child := multiprocessing.get_context("fork").Process(target=burn, args=[0.2])).start()
        child.join()
