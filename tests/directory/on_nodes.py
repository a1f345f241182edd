"""Ranks that take turns with the same names in /dev/shm and TMPDIR, as a Python job or as a program."""

import fcntl
import os
import sys
import tempfile
import time
from pathlib import Path

from mpi4py import MPI

import ebbtide

WORLD = MPI.COMM_WORLD


def folders_in_turn():
    for turn in range(WORLD.size):
        yield from [Path("/dev/shm"), Path(tempfile.gettempdir())] * (turn == WORLD.rank)
        WORLD.barrier()


class OnNodes(ebbtide.Job):
    blocks = 3

    def __init__(self, stop="/"):
        self.stop, self.locks = stop, []

    def setup(self, block):
        for folder in folders_in_turn():
            (folder / "first").mkdir()
            (folder / "mail").write_text(f"{WORLD.rank} 0")
            self.locks.append(os.open(folder / "lock", os.O_CREAT | os.O_EXCL))
            fcntl.flock(self.locks[-1], fcntl.LOCK_EX | fcntl.LOCK_NB)
        return {"seen": [], "steps": 0}

    def step(self, block, state):
        for folder in folders_in_turn():
            sender, steps = map(int, (folder / "mail").read_text().split())
            (folder / "mail").write_text(f"{WORLD.rank} {steps + 1}")
            (folder / f"from-{WORLD.rank}").write_text("")
            seen = [sender, steps - state["steps"], (folder / "from-0").exists()]
            state["seen"] += [seen] * (seen not in state["seen"])
        state["steps"] += 1
        time.sleep(0.02)
        return WORLD.bcast(state["steps"] > 1 and os.path.exists(self.stop))

    def result(self, block, state):
        return WORLD.gather(state["seen"])


if __name__ == "__main__":
    job = OnNodes(*sys.argv[1:])
    state = job.setup(None)
    while not job.step(None, state):
        pass
    print(job.result(None, state))
