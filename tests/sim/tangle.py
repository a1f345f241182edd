"""A small job whose answer depends on every block, message, reduction and iteration, in their order."""

import ebbtide


class Tangle(ebbtide.Job):
    def __init__(self, blocks=12, iterations=60, padding=0):
        self.blocks, self.iterations, self.padding = blocks, iterations, padding

    def constant(self, block):
        return 1 / (block.index + 3)

    def cache(self, block):
        return block.constant**2

    def setup(self, block):
        return {"x": block.allreduce(block.constant) * block.index, "padding": bytes(self.padding)}

    def step(self, block, state):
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
