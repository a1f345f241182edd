"""A small job for the tests of the commands. It runs until `iterations` are done, or until the file `until` exists."""

import os
import sys

import numpy as np

import ebbtide
from ebbtide.rank import channel

print("tally is being imported")


class Tally(ebbtide.Job):
    blocks = 6

    def __init__(self, iterations=3, until=None, fail=False, say="hello", state_only=False):
        self.state_only |= state_only
        self.iterations, self.until, self.fail, self.say = iterations, until, fail, say

    def setup(self, block):
        if block.index == 0:
            print(self.say)
        return {"sum": np.zeros(2)}

    def step(self, block, state):
        if self.fail:
            raise ArithmeticError("the matrix is singular")
        state["sum"] += block.allreduce(block.index)
        if self.until:
            channel.current().spend(0.02)  # a sleep that counts as work
            return os.path.exists(self.until)
        if block.index == 1:
            block.emit(block.iteration)
        return block.iteration + 1 >= self.iterations

    def result(self, block, state):
        return {"sum": state["sum"], "iterations": block.iteration}


class Forgetful(Tally):
    """Keeps a count in an installed module, though it declares that it has only its state."""

    state_only = True

    def step(self, block, state):
        sys.calls = getattr(sys, "calls", 0) + 1
        state["sum"] += sys.calls
        return False
