"""Jobs that write files in their working directory."""

import ctypes
import gzip
import os
import tempfile
import time
from pathlib import Path

import h5py
import numpy as np

import ebbtide

LARGE_BYTES = 20 << 20


def noise():
    return np.random.default_rng(0).bytes(LARGE_BYTES)


class AtTheEnd(ebbtide.Job):
    blocks = 2

    def setup(self, block):
        return {}

    def step(self, block, state):
        return True

    def result(self, block, state):
        Path("same.txt").write_text("from every block")
        Path("each.txt").write_text(f"from block {block.index}")
        Path("first.txt").write_text("" if block.index else "only block 0 has something to say")
        Path(tempfile.gettempdir(), "scratch").write_text("not wanted")
        if block.index:
            return
        Path("out/deep").mkdir(parents=True)
        Path("out/deep/ρ large.bin").write_bytes(noise())  # noqa: RUF001
        os.mkfifo("pipe")
        with open("changed.txt", "a") as shipped:
            shipped.write(" and changed")
        left_open = [open("open.txt", "w"), gzip.open("open.gz", "wt")]  # noqa: SIM115
        for file in left_open:
            file.write("never closed")
        table = h5py.File("open.h5", "w")
        table["x"] = np.arange(5)
        libc = ctypes.CDLL(None)
        libc.fopen.restype = ctypes.c_void_p
        libc.fputs(b"never closed", ctypes.c_void_p(libc.fopen(b"open.c.txt", b"w")))
        os.kept_open = [*left_open, table]


class EachStep(ebbtide.Job):
    blocks = 4

    def __init__(self, until):
        self.until = until

    def setup(self, block):
        return {}

    def step(self, block, state):
        time.sleep(0.01)
        with open("steps.txt", "a") as file:
            print(block.iteration, block.index, file=file)
        return block.allreduce(os.path.exists(self.until), "max")

    def result(self, block, state):
        if Path(self.until).read_text():
            raise NameError("a typo")
