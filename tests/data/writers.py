"""Jobs that write files in their working directory."""

import ctypes
import gzip
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import numpy as np

import ebbtide

LARGE_BYTES = 20 << 20


def noise():
    return np.random.default_rng(0).bytes(LARGE_BYTES)


class AtTheEnd(ebbtide.Job):
    blocks, state_only = 2, True  # so that no images lie beside its files in the store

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


class Bookkeeper(ebbtide.Job):
    """Writes files in every usual way, and reads one back, until the file `until` exists."""

    blocks = 4

    def __init__(self, until):
        from mpi4py import MPI

        self.until = until
        if MPI.COMM_WORLD.size > 1:  # submitting runs the constructor too, in the tests' own folder
            Path("settings.txt").write_text("the same on every worker")

    def setup(self, block):
        os.mkdir(folder := f"block-{block.index}")
        os.mkdir(f"{folder}/late")
        os.makedirs("../above", exist_ok=True)
        self.held = open(f"{folder}/held.txt", "w")  # noqa: SIM115
        np.save(f"{folder}/sum.npy", 0)
        return {}

    def step(self, block, state):
        time.sleep(0.02)
        folder, k = f"block-{block.index}", block.iteration
        print(k, file=self.held)
        with open(f"../above/{block.index}.txt", "a") as own, open("shared.txt", "a") as shared:
            print(k, file=own)
            print(k, block.index, file=shared)
        np.save(f"{folder}/draft.npy", np.load(f"{folder}/sum.npy") + k)
        os.replace(f"{folder}/draft.npy", f"{folder}/sum.npy")
        Path(f"{folder}/frame-{k}").write_text(str(k))
        if k >= 3:
            os.remove(f"{folder}/frame-{k - 3}")
        return block.allreduce(os.path.exists(self.until), "max")

    def result(self, block, state):
        Path(f"block-{block.index}/late/end.txt").write_text("done")


class Rewriter(ebbtide.Job):
    """Replaces a large file in each step, and adds a small one."""

    blocks, state_only = 1, True  # so that no images lie beside its files in the store

    def setup(self, block):
        return {}

    def step(self, block, state):
        time.sleep(0.05)
        Path("restart.bin").write_bytes(np.random.default_rng(block.iteration).bytes(1 << 20))
        Path(f"note-{block.iteration}").write_text(str(block.iteration))


class Collector(ebbtide.Job):
    """Looks for its large files at the end."""

    blocks = 2

    def __init__(self, until, lists):
        self.until, self.lists = until, lists

    def setup(self, block):
        os.mkdir(f"frames-{block.index}")
        for number in range(3):
            Path(f"frames-{block.index}/{number}").write_bytes(bytes([number]) * (7 << 20))
        return {}

    def step(self, block, state):
        time.sleep(0.02)
        return block.allreduce(os.path.exists(self.until), "max")

    def result(self, block, state):
        folder = f"frames-{block.index}"
        found = os.listdir(folder) if self.lists else [n for n in range(3) if os.path.exists(f"{folder}/{n}")]
        return block.allreduce(len(found))


class Delegates(ebbtide.Job):
    """Each block has a shell, or else a thread, append to a file of its own, and then counts the lines."""

    blocks = 2

    def __init__(self, until, helper):
        self.until, self.helper = until, helper

    def setup(self, block):
        return {}

    def step(self, block, state):
        def append():
            os.makedirs("made/for/it", exist_ok=True)
            with open(name, "a") as file:
                print(file=file)

        time.sleep(0.02)
        name = f"made/for/it/lines-{block.index}"
        if self.helper == "shell":
            lines = subprocess.check_output(f"mkdir -p made/for/it; echo >> {name}; wc -l < {name}", shell=True)
        else:
            with ThreadPoolExecutor(1) as thread:
                thread.submit(append)
            lines = os.path.getsize(name)
        state["missing"] = block.iteration + 1 - int(lines)
        return block.allreduce(os.path.exists(self.until), "max")

    def result(self, block, state):
        return block.allreduce(state["missing"])
