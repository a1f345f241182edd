"""What a value of `ebbtide.once` costs 16 blocks in one process: `python -m benchmarks.once KIND`.

tree    an object with a million points and their k-d tree
arrays  an object with 400 arrays of 0.5 MB
step    an object with a dict of 200,000 entries, which every step asks for
"""

import argparse
import re
import time
from pathlib import Path

import numpy as np
from scipy.spatial import KDTree

import ebbtide


class Tree:
    def __init__(self):
        self.points = np.random.default_rng(0).random((10**6, 3))
        self.tree = KDTree(self.points)

    def use(self):
        return self.tree.query(self.points[:99])


class Arrays:
    def __init__(self):
        self.arrays = [np.arange(60_000.0) + k for k in range(400)]

    def use(self):
        return sum(array.sum() for array in self.arrays)


class Table:
    def __init__(self):
        self.table = {k: (k, k + 1.0) for k in range(200_000)}

    def use(self):
        return self.table[5]


class Uses(ebbtide.Job):
    """Its result is the process's memory in MiB, after 10 iterations."""

    blocks = 16

    def __init__(self, kind):
        self.kind = kind

    def cache(self, block):
        return None if self.kind is Table else ebbtide.once(self.kind)

    def setup(self, block):
        return {}

    def step(self, block, state):
        (block.cache or ebbtide.once(self.kind)).use()
        return block.iteration == 9

    def result(self, block, state):
        return int(re.findall(r"\nPss: +(\d+)", Path("/proc/self/smaps_rollup").read_text())[0]) >> 10


if __name__ == "__main__":
    kinds = {"tree": Tree, "arrays": Arrays, "step": Table}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kind", choices=kinds)
    chosen, began = parser.parse_args().kind, time.monotonic()
    print(f"{chosen}: {ebbtide.run(Uses(kinds[chosen])).result} MiB, {time.monotonic() - began:.2f} s")
