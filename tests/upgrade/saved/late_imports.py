"""A job that uses the rest of Ebbtide and of NumPy only at its end."""

import os
import subprocess
import time

import numpy as np

import ebbtide


class LateImports(ebbtide.Job):
    blocks = 2

    def __init__(self, end):
        self.end = end

    def setup(self, block):
        return {"total": 0}

    def step(self, block, state):
        time.sleep(0.05)
        assert state["total"] == 3 * block.iteration
        state["total"] += block.allreduce(block.index + 1)
        return os.path.exists(self.end)

    def result(self, block, state):
        for name in ebbtide.__all__:
            getattr(ebbtide, name)

        class Late(LateImports):  # defining and constructing a job loads more of Ebbtide
            pass

        sweep, graph = ebbtide.Sweep.product(2, a=[1, 2], b=[10, 20]), ebbtide.Graph(5, 2)
        child = subprocess.run(["echo", Late("child").end], capture_output=True, text=True)
        return [
            sweep.gather(block, [int(case["a"] + case["b"]) for case in sweep.share(block)]),
            block.gather(float(np.median(graph.nodes(block)))),
            child.stdout + child.stderr,
        ]
