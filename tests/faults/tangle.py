"""A small job whose answer depends on every block, message, reduction and iteration, in their order."""

import os

import numpy as np

import ebbtide
from ebbtide.rank import channel


def chat(block, blocks, x):
    """Up to eight collectives, of every kind."""
    for turn in range(block.iteration * 5 % 9):
        root = (block.iteration + turn) % blocks
        match (block.iteration + turn) % 5:
            case 0:
                x += block.allreduce(x)
            case 1:
                x += block.broadcast(x, root)
            case 2:
                x += sum(block.gather(x, root) or [0.1])
            case 3:
                x += block.allgather(x)[block.index - 1]
            case 4:
                x += float(block.allreduce(np.array([x, x / 3]), "max").sum())
        x %= 1
    return x


class Tangle(ebbtide.Job):
    def __init__(self, blocks=12, iterations=60, padding=0, chatty=False):
        self.blocks, self.iterations, self.padding, self.chatty = blocks, iterations, padding, chatty

    def constant(self, block):
        return 1 / (block.index + 3)

    def cache(self, block):
        return block.constant**2

    def setup(self, block):
        return {"x": block.allreduce(block.constant) * block.index, "padding": bytes(self.padding)}

    def step(self, block, state):
        if self.chatty:
            state["x"] = chat(block, self.blocks, state["x"])
        hop = 1 + block.iteration % 3
        heard = block.exchange({(block.index + side) % self.blocks: state["x"] for side in (-hop, hop)})
        state["x"] = (state["x"] * 3.7 + sum(heard.values()) + block.cache) % 1
        if block.iteration % 4:  # some iterations have nothing to hold the workers together
            state["x"] += block.allreduce(state["x"]) % 0.1
        if block.iteration % 5 == block.index % 5:
            block.emit(state["x"])
        # Blocks vote to stop at different times, so that whole workers do while the job goes on.
        return block.iteration >= self.iterations - 1 - block.index

    def result(self, block, state):
        return block.gather(state["x"])


class Chatterer(Tangle):
    """While the path `brake` exists it sleeps between collectives, so that faults land there."""

    def __init__(self, blocks, iterations, block_s=0.0, brake="/"):
        super().__init__(blocks, iterations, chatty=True)
        self.block_s, self.brake = block_s, brake

    def step(self, block, state):
        state["x"] = chat(block, self.blocks, state["x"])
        if self.block_s and os.path.exists(self.brake):
            channel.current().spend(self.block_s)
        return super().step(block, state)
