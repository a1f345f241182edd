"""The jobs in the stored cluster. Their arithmetic is exact, so every processor gives the same answers."""

import os
import time
from pathlib import Path

import numpy as np

import ebbtide


def nap(job, block):
    """While its brake exists, a job crawls once it has begun. So a busy host cannot let it end too soon."""
    time.sleep(0.5 if block.iteration > 12 and os.path.exists(job.brake) else job.nap_s)


class Chain(ebbtide.Job):
    """Every value depends on all earlier ones and on constant data, so a lost or repeated iteration shows."""

    blocks = 4

    def __init__(self, iterations=12, nap_s=0.0, fail_at=None, brake=""):
        self.iterations, self.nap_s, self.fail_at, self.brake = iterations, nap_s, fail_at, brake

    def constant(self, block):
        return {"weights": np.arange(1, 6, dtype=np.int64) * (block.index + 2)}

    def setup(self, block):
        return {"x": np.full(5, block.index + 1, dtype=np.int64), "label": f"block {block.index}", "seen": (0, 0.5)}

    def step(self, block, state):
        if block.index == 0:
            nap(self, block)
            if self.fail_at and (
                os.path.exists(f"{self.brake}.fail") if self.brake else block.iteration == self.fail_at
            ):
                raise ArithmeticError("the chain broke")
            if block.iteration == 0:
                print("the chain has begun")
        total = block.allreduce(int(state["x"].sum()))
        state["x"] = (state["x"] * block.constant["weights"] + total + block.iteration) % 1_000_003
        state["seen"] = (total, state["seen"][1] + 0.25)
        if block.index % 2 == 0 and block.iteration % 4 == 0:
            block.emit({"x": state["x"], "total": total})
        return block.iteration + 1 >= self.iterations

    def result(self, block, state):
        return block.gather(state["x"])


class Plate(ebbtide.Job):
    """A stencil on the `Grid` helper, whose padded arrays are part of the stored state."""

    blocks = 4

    def __init__(self, iterations=12, nap_s=0.0, brake=""):
        self.grid, self.iterations, self.nap_s = ebbtide.Grid((8, 8), self.blocks), iterations, nap_s
        self.brake = brake

    def setup(self, block):
        rows, columns = self.grid.indices(block)
        return {"u": self.grid.pad(block, rows * 8.0 + columns)}

    def step(self, block, state):
        if block.index == 0:
            nap(self, block)
        u = state["u"]
        self.grid.exchange(block, u)
        u[1:-1, 1:-1] = (u[:-2, 1:-1] + 2 * u[2:, 1:-1] + 3 * u[1:-1, :-2] + 5 * u[1:-1, 2:] + 1) % 1009
        return block.iteration + 1 >= self.iterations

    def result(self, block, state):
        return self.grid.gather(block, state["u"])


class Notebook(Chain):
    """Keeps variables outside its state, and writes files. Releases before 0.4.0 stored neither."""

    def __init__(self, iterations=12, nap_s=0.0, brake=""):
        super().__init__(iterations, nap_s, brake=brake)
        self.steps, self.random = [], np.random.default_rng(7)

    def step(self, block, state):
        self.steps.append(int(self.random.integers(1000)))
        state["x"] += sum(self.steps)
        if block.index == 0 and block.iteration % 50 == 1:
            Path(f"page-{block.iteration}.txt").write_text(f"written in iteration {block.iteration}")
        return super().step(block, state)
