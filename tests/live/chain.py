"""Jobs for the tests of saved work. Every value depends on all earlier ones, so a lost or repeated step shows."""

import ctypes
import os
import time

import numpy as np

import ebbtide


class Chain(ebbtide.Job):
    def __init__(
        self, iterations=30, nap_s=0.0, blocks=4, factor=31, words=1, trap=None, crash=False, state_only=False
    ):
        self.state_only = state_only
        self.iterations, self.nap_s, self.blocks, self.factor = iterations, nap_s, blocks, factor
        self.words, self.trap, self.crash = words, trap, crash

    def constant(self, block):
        return self.factor

    def setup(self, block):
        return {"x": block.index + 1, "ballast": np.full(self.words, block.index)}

    def step(self, block, state):
        time.sleep(self.nap_s)
        state["x"] = (state["x"] * block.constant + block.allreduce(state["x"]) + block.iteration) % 1000003
        if block.index == 0:
            block.emit(state["x"])
        return block.iteration + 1 >= self.iterations

    def result(self, block, state):
        """Fails for as long as the file `trap` exists."""
        if self.trap and os.path.exists(self.trap):
            if self.crash:
                ctypes.string_at(0)
            raise OSError("the licence server is down")
        assert (state["ballast"] == block.index).all()
        return block.gather(state["x"])


def answer(*factors, blocks=4):
    """The result after one step with each of these factors."""
    values = list(range(1, blocks + 1))
    for iteration, factor in enumerate(factors):
        values = [(value * factor + sum(values) + iteration) % 1000003 for value in values]
    return values
