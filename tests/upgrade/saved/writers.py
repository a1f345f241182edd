"""Jobs that write a numbered line in each step until the file `end` exists. Each returns its number of steps."""

import os
import tempfile
import time
from pathlib import Path

import ebbtide


class OwnFiles(ebbtide.Job):
    """Each block keeps a log and a scratch file open, and reads a file of its own back."""

    blocks = 2

    def __init__(self, end):
        self.end = end

    def setup(self, block):
        self.log, self.scratch = open(f"log-{block.index}", "w"), tempfile.TemporaryFile()  # noqa: SIM115
        Path(f"count-{block.index}").write_text("0")
        return {"steps": 0}

    def step(self, block, state):
        time.sleep(0.05)
        self.write(block, state["steps"])
        state["steps"] += 1
        return block.allreduce(int(os.path.exists(self.end))) > 0

    def write(self, block, step):
        assert int(Path(f"count-{block.index}").read_text()) == step == self.scratch.tell()
        Path(f"count-{block.index}").write_text(str(step + 1))
        self.scratch.write(b".")
        print(step, file=self.log)

    def result(self, block, state):
        return state["steps"]


class ReadsAnother(OwnFiles):
    """It began in private mode, and went on in shared mode."""

    def write(self, block, step):
        super().write(block, step)
        block.allreduce(0)
        assert int(Path(f"count-{1 - block.index}").read_text()) == step + 1
        block.allreduce(0)


class CommonLog(OwnFiles):
    """In private mode, each block had its own part of the log."""

    def write(self, block, step):
        super().write(block, step)
        with open("common", "a") as log:
            print(step, file=log)
