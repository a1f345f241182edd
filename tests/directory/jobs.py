"""Python jobs that write files. Each runs until the file `pace` is removed."""

import os
import sqlite3
import subprocess
import time
from importlib import metadata
from pathlib import Path

import h5py
import numpy as np

import ebbtide


class Paced(ebbtide.Job):
    blocks = 3

    def __init__(self, pace):
        self.pace = pace

    def setup(self, block):
        return {}

    def step(self, block, state):
        for name in ("log.txt", f"part-{block.rank}"):
            with open(name, "a") as file:
                print(block.iteration, file=file)
        self.work(block)
        time.sleep(0.02)
        return block.bcast(not os.path.exists(self.pace))

    def work(self, block):
        pass


class KeepsToItself(Paced):
    def setup(self, block):
        os.makedirs("../results", exist_ok=True)
        self.database = sqlite3.connect(f"{block.rank}.db")
        self.database.executescript("pragma synchronous = off; create table t (step)")
        self.history = h5py.File(f"{block.rank}.h5", "w")
        self.counts = np.memmap(f"{block.rank}.map", int, "w+", shape=1000)
        return {}

    def work(self, block):
        self.database.execute("insert into t values (?)", (block.iteration,))
        if block.iteration % 5 == 0:
            self.database.commit()
        self.history[str(block.iteration)] = block.iteration
        self.counts += 1
        np.save("scratch.npy", block.rank)
        assert np.load("scratch.npy") == block.rank
        os.remove("scratch.npy")

    def result(self, block, state):
        metadata.entry_points()
        __import__("colorsys")  # a late import lists the job's folder again
        subprocess.run(f"echo {block.rank} > ../results/{block.rank}", shell=True, check=True)
        rows = self.database.execute("select count(*) from t").fetchall()[0][0]
        return block.gather([rows, len(self.history), int(self.counts[-1])])


class MergesParts(Paced):
    def result(self, block, state):
        block.allreduce(0)
        return [path.read_text() for path in sorted(Path().glob("part-*"))]


class UsesOneScratchName(Paced):
    def work(self, block):
        if block.bcast(not os.path.exists(self.pace)):
            Path("scratch").write_text(str(block.rank))
            block.allreduce(0)
            self.read_back = Path("scratch").read_text()

    def step(self, block, state):
        self.work(block)
        time.sleep(0.02)
        return hasattr(self, "read_back")

    def result(self, block, state):
        return block.gather(self.read_back)


class ReadsTheLog(Paced):
    def result(self, block, state):
        block.allreduce(0)
        lines = Path("log.txt").read_text().splitlines(keepends=True)
        return ["".join(lines[rank :: self.blocks]) for rank in range(self.blocks)]
