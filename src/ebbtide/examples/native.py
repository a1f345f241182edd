"""A solver in C that exchanges and reduces from inside its own loop: Poisson's equation on the unit square.

Build the library beside this file first. It ships with the job, so workers need no compiler:

    cc -O2 -shared -fPIC -o libnative.so native.c
"""

from ctypes import CDLL, CFUNCTYPE, c_double, c_long
from pathlib import Path
from typing import Any

import numpy as np

from ebbtide import Block, Grid, Job

Exchange = CFUNCTYPE(None)
Sum = CFUNCTYPE(c_double, c_double)
Array = np.ctypeslib.ndpointer(np.float64, ndim=2, flags="C_CONTIGUOUS")


class Poisson(Job):
    """Hands each block's arrays to the C kernel, with callbacks through which the kernel communicates."""

    def __init__(self, size: int = 256, blocks: int = 128, inner: int = 10, tolerance: float = 1e-10) -> None:
        self.grid = Grid((size, size), blocks)
        self.blocks, self.inner, self.tolerance, self.width = blocks, inner, tolerance, 1 / (size + 1)
        self.kernel = CDLL(str(Path(__file__).with_name("libnative.so"))).cg_steps
        self.kernel.argtypes = [c_long, c_long, Array, Array, Array, Array, c_double, c_double, c_long, Exchange, Sum]
        self.kernel.restype = c_double

    def parabolas(self, block: Block) -> list[Any]:
        """x(1 - x) and y(1 - y). Their product is the solution, on which the stencil makes no error."""
        return [(i + 1) * self.width * (1 - (i + 1) * self.width) for i in self.grid.indices(block)]

    def cache(self, block: Block) -> Any:
        return self.grid.pad(block)  # scratch space, which need not move

    def setup(self, block: Block) -> Any:
        across, down = self.parabolas(block)
        r = self.grid.pad(block, 2 * (across + down) * self.width**2)
        rr = block.allreduce(float((r * r).sum()))
        return {"x": np.zeros_like(r), "r": r, "p": r.copy(), "rr": rr, "goal": rr * self.tolerance**2}

    def step(self, block: Block, state: Any) -> Any:
        x, r, p = state["x"], state["r"], state["p"]
        calls = Exchange(lambda: self.grid.exchange(block, p)), Sum(block.allreduce)
        state["rr"] = self.kernel(*x.shape, x, r, p, block.cache, state["rr"], state["goal"], self.inner, *calls)
        return state["rr"] <= state["goal"]

    def result(self, block: Block, state: Any) -> Any:
        across, down = self.parabolas(block)
        return {"error": block.allreduce(float(np.abs(state["x"][1:-1, 1:-1] - across * down).max()), "max")}
