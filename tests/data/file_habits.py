"""Ways in which jobs keep files of their own. Each block's answer is the number of steps that it finds a trace of."""

import ctypes
import glob
import gzip
import logging
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import h5py
import numpy as np

import ebbtide

MOST_STEPS = 20_000


class Habit(ebbtide.Job):
    """Steps until the file `until` exists."""

    blocks = 2

    def __init__(self, until):
        self.until = until
        self.build()

    def build(self):
        pass

    def setup(self, block):
        return {}

    def step(self, block, state):
        time.sleep(0.03)
        self.write(block, block.index, block.iteration)
        return block.allreduce(os.path.exists(self.until), "max")

    def result(self, block, state):
        return block.gather(self.count(block, block.index))

    def count(self, block, index):
        return len(Path(f"{index}.txt").read_text().splitlines())


class Logger(Habit):
    def cache(self, block):
        logging.getLogger("steps").addHandler(logging.FileHandler(f"{block.index}.txt", "w"))

    def write(self, block, index, iteration):
        logging.getLogger("steps").error(iteration)


class CStream(Habit):
    def cache(self, block):
        libc, name = ctypes.CDLL(None), f"{block.index}.txt"
        libc.fopen.restype = ctypes.c_void_p
        open(name, "a").close()
        return libc, ctypes.c_void_p(libc.fopen(name.encode(), b"w"))

    def write(self, block, index, iteration):
        libc, stream = block.cache
        libc.fputs(b"%d\n" % iteration, stream)
        libc.fflush(stream)


class Printer(Habit):
    def cache(self, block):
        sys.stdout = open(f"{block.index}.txt", "w")  # noqa: SIM115

    def write(self, block, index, iteration):
        print(iteration, flush=True)


class RenamedFolders(Habit):
    def write(self, block, index, iteration):
        os.makedirs(f"{index}/draft")
        np.save(f"{index}/draft/u.npy", iteration)
        os.rename(f"{index}/draft", f"{index}/{iteration}")

    def count(self, block, index):
        return len(glob.glob(f"{index}/*/u.npy"))


class Linked(Habit):
    def write(self, block, index, iteration):
        if not iteration:
            os.symlink(os.path.abspath(f"{index}.txt"), f"link-{index}")
        with open(f"{index}.txt", "a") as file:
            print(iteration, file=file)

    def count(self, block, index):
        return len(Path(f"link-{index}").read_text().splitlines())


class EmptiedByEachBuild(Habit):
    def build(self):
        Path("log.txt").write_text("")

    def write(self, block, index, iteration):
        with open("log.txt" if index else "0.txt", "a") as file:
            print(iteration, file=file)

    def count(self, block, index):
        return len(Path("log.txt" if index else "0.txt").read_text().splitlines())


class ClearsAProgramsOutput(Habit):
    def write(self, block, index, iteration):
        Path(f"{index}.txt").unlink(missing_ok=True)
        subprocess.run(f"seq 0 {iteration} > {index}.txt", shell=True, check=True)


class Hdf5(Habit):
    def write(self, block, index, iteration):
        with h5py.File(f"{index}.h5", "a") as file:
            file[str(iteration)] = iteration

    def count(self, block, index):
        with h5py.File(f"{index}.h5") as file:
            return len(file)


class CompressedInANewFolder(Habit):
    def cache(self, block):
        shutil.rmtree(f"out-{block.index}", ignore_errors=True)
        os.mkdir(f"out-{block.index}")
        return gzip.open(f"out-{block.index}/log.gz", "wt")

    def write(self, block, index, iteration):
        print(iteration, file=block.cache)

    def count(self, block, index):
        block.cache.close()
        return len(gzip.decompress(Path(f"out-{index}/log.gz").read_bytes()).split())


class Database(Habit):
    def cache(self, block):
        database = sqlite3.connect(f"{block.index}.db")
        database.executescript("pragma journal_mode=wal; pragma synchronous=off; create table if not exists steps(i)")
        return database

    def write(self, block, index, iteration):
        block.cache.execute("insert into steps values(?)", (iteration,))
        block.cache.commit()

    def count(self, block, index):
        return block.cache.execute("select count(*) from steps").fetchone()[0]


class OpenTransaction(Database):
    def write(self, block, index, iteration):
        block.cache.execute("insert into steps values(?)", (iteration,))


class OneMapForAll(Habit):
    blocks = 4

    def build(self):
        self.marks = np.lib.format.open_memmap("marks.npy", "w+", np.uint8, (self.blocks, MOST_STEPS))

    def write(self, block, index, iteration):
        self.marks[index, iteration] = 1

    def count(self, block, index):
        return int(self.marks[index].sum())


class FromTheTemporaryFolder(Habit):
    """Each step takes its folder into TMPDIR, adds a line there, and brings the folder and a copy of the file back."""

    def write(self, block, index, iteration):
        os.makedirs(str(index), exist_ok=True)
        os.rename(str(index), away := f"{tempfile.mkdtemp()}/folder")
        with open(f"{away}/lines", "a") as file:
            print(iteration, file=file)
        os.replace(shutil.copy(file.name, f"{away}.txt"), f"{index}.txt")
        os.rename(away, str(index))
        os.rmdir(os.path.dirname(away))
