"""Jobs of the fault tests. Each rank imports its job's module, so they are kept apart from the tests' libraries."""

import time
from pathlib import Path

import numpy as np

import ebbtide


class Filing(ebbtide.Job):
    blocks = 8

    def setup(self, block):
        return {}

    def step(self, block, state):
        return block.iteration >= 4

    def result(self, block, state):
        Path(f"part-{block.index}.txt").write_text("done")


class Field(ebbtide.Job):
    """Has 40 MiB of state, and never ends."""

    blocks = 1

    def setup(self, block):
        return {"u": np.zeros(5 << 20)}

    def step(self, block, state):
        time.sleep(0.2)
        state["u"] += 1
