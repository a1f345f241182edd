"""A Python job whose load a test steers as it does that of swell.c. Part of its answer lies outside its state."""

import contextlib
import os
import random
import time

import ebbtide


class Swell(ebbtide.Job):
    blocks = 4

    def __init__(self, steps, pace=""):
        self.steps, self.pace = steps, pace

    def setup(self, block):
        self.draws = random.Random(block.index)
        return {"x": 0.0}

    def step(self, block, state):
        with contextlib.suppress(OSError):
            until = time.process_time() + (0.1 if os.readlink(self.pace) == "even" or block.index == 0 else 0.005)
            while time.process_time() < until:
                pass
        heard = block.sendrecv(state["x"], (block.index + 1) % 4, source=(block.index - 1) % 4)
        state["x"] = (3.7 * heard + block.allreduce(state["x"]) + self.draws.random()) % 1
        if block.iteration % 10 == block.index:
            block.emit(state["x"])
        return block.iteration == self.steps - 1

    def result(self, block, state):
        return block.gather(state["x"])
