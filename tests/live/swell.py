"""A Python job whose load a test steers as it does that of swell.c. Part of its answer lies outside its state."""

import contextlib
import os
import random
import socket
import time

import numpy as np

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


class Tethered(Swell):
    """Block 2 keeps a listening socket, which cannot be saved, for as long as `pace` exists."""

    def step(self, block, state):
        if block.index == 2 and block.iteration == 0:
            self.listener = socket.create_server(("127.0.0.1", 0))
        elif block.index == 2 and not os.path.lexists(self.pace):
            self.listener.close()
        return super().step(block, state)


class Doomed(Swell):
    def step(self, block, state):
        print(f"block {block.index} is at {block.iteration}", "." * 1000, flush=True)
        block.Barrier()
        if block.iteration == self.steps and block.index == 1:
            raise ValueError("the mesh is inside out")
        block.Barrier()


class Prolific(Swell):
    """Emits more than a worker may hold."""

    def step(self, block, state):
        block.emit(np.full(5 << 20 if block.iteration else 1 << 17, block.index + block.iteration / 8))
        return block.iteration == self.steps - 1

    def result(self, block, state):
        return np.arange(5 << 20)
