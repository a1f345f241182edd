"""A job whose blocks keep files in ways that a seed draws. The test adds a line that sets `PLAN`.

A *keeper* opens a file at some stage, perhaps after clearing the way, writes to it in each step, and reads it back at
the end. It is named by its kind, its stage, its preparation, and whether its file is in the working directory.
"""

import csv
import glob
import gzip
import logging.handlers
import os
import random
import shutil
import sqlite3
import subprocess
import tarfile
import time
import zipfile
from functools import partial
from io import BytesIO
from pathlib import Path

import h5py
import numpy as np
from mpi4py import MPI

import ebbtide

BLOCKS, MOST_STEPS = 4, 20_000
PLAN = {"above": "", "keepers": [[]] * BLOCKS}


class Keeper:
    """`open` makes what the keeper holds, which `once` can share."""

    stages = ("import", "constructor", "once", "cache", "setup", "step")

    def __init__(self, path, held):
        self.path, self.held = path, held

    def read(self):
        self.held and self.held.close()
        return Path(self.path).read_text()


class Text(Keeper):
    mode = "w"

    @classmethod
    def open(cls, path):
        print("header", file=(file := open(path, cls.mode)))  # noqa: SIM115
        return file

    def write(self, step):
        print(step, file=self.held)


class Appended(Text):
    mode = "a"


class Exclusive(Text):
    mode = "x"


class Updated(Text):
    mode = "w+"


class Reopened(Keeper):
    @staticmethod
    def open(path):
        Path(path).write_text("header\n")

    def write(self, step):
        with open(self.path, "a") as file:
            print(step, file=file)


class Replaced(Text):
    """It begins a new file now and then, under the same name."""

    stages = ("import", "constructor", "cache", "setup", "step")

    def write(self, step):
        if step % 3 == 2:
            self.held.close()
            os.replace(self.path, f"{self.path}.old")
            self.held = self.open(self.path)
        super().write(step)


class Removed(Reopened):
    """The first step removes what the opening has made."""

    def write(self, step):
        if step == 1:
            os.remove(self.path)

    def read(self):
        return os.path.exists(self.path)


class Table(Keeper):
    stages = Keeper.stages[:4]

    @staticmethod
    def open(path):
        return (file := open(path, "w", newline="")), csv.writer(file)

    def write(self, step):
        self.held[1].writerow([step, "a\nb"])

    def read(self):
        self.held[0].close()
        return Path(self.path).read_bytes().decode()


class Snapshots(Keeper):
    @staticmethod
    def open(path):
        pass

    def write(self, step):
        np.save(f"{self.path}-{step}.npy", step)

    def read(self):
        return sorted(int(np.load(path)) for path in glob.glob(f"{self.path}-*"))


class Compressed(Text):
    @staticmethod
    def open(path):
        return gzip.open(f"{path}.gz", "wt")

    def read(self):
        self.held.close()
        return gzip.decompress(Path(f"{self.path}.gz").read_bytes()).decode()


class Zip(Keeper):
    @staticmethod
    def open(path):
        return zipfile.ZipFile(f"{path}.zip", "w", zipfile.ZIP_DEFLATED)

    def write(self, step):
        self.held.writestr(str(step), str(step))

    def read(self):
        self.held.close()
        with zipfile.ZipFile(f"{self.path}.zip") as archive:
            return [archive.read(name).decode() for name in archive.namelist()]


class Tar(Keeper):
    @staticmethod
    def open(path):
        return tarfile.open(f"{path}.tar", "w")

    def write(self, step):
        (member := tarfile.TarInfo(str(step))).size = 3
        self.held.addfile(member, BytesIO(b"abc"))

    def read(self):
        self.held.close()
        with tarfile.open(f"{self.path}.tar") as archive:
            return archive.getnames()


class Hdf5(Keeper):
    stages, mode, options = Keeper.stages[:4], "w", ()

    @classmethod
    def open(cls, path):
        file = h5py.File(f"{path}.h5", cls.mode, **dict(cls.options))
        file.attrs["last"] = -1
        return file, file.create_group("steps"), file.create_dataset("series", (0,), int, maxshape=(None,))

    def write(self, step):
        file, group, series = self.held
        group[str(step)] = file.attrs["last"] = step + file.attrs["last"]
        series.resize((len(series) + 1,))
        series[-1] = step

    def read(self):
        self.held[0].close()
        with h5py.File(f"{self.path}.h5") as file:
            return {name: int(one[()]) for name, one in file["steps"].items()}, file["series"][:].tolist()


class Hdf5Appended(Hdf5):
    mode = "a"


class Hdf5Exclusive(Hdf5):
    mode, options = "w-", (("libver", "latest"),)


class Hdf5Reopened(Hdf5):
    stages = Keeper.stages

    @classmethod
    def open(cls, path):
        super().open(path)[0].close()

    def write(self, step):
        with h5py.File(f"{self.path}.h5", "a") as file:
            Hdf5(self.path, (file, file["steps"], file["series"])).write(step)

    def read(self):
        return Hdf5(self.path, [h5py.File(f"{self.path}.h5")]).read()


class Database(Keeper):
    stages, journal = Keeper.stages[:4], "delete"

    @classmethod
    def open(cls, path):
        database = sqlite3.connect(f"{path}.db")
        database.executescript(f"pragma journal_mode={cls.journal}; pragma synchronous=off; create table steps(i)")
        return database

    def write(self, step):
        with self.held:
            self.held.execute("insert into steps values(?)", (step,))

    def read(self):
        rows = self.held.execute("select * from steps").fetchall()
        self.held.close()
        return rows


class LoggedDatabase(Database):
    journal = "wal"


class Map(Keeper):
    stages = ("import", "constructor", "cache", "setup", "step")

    @staticmethod
    def open(path):
        return np.memmap(path, np.uint8, "w+", shape=MOST_STEPS)

    def write(self, step):
        self.held[step] += 1

    def read(self):
        return np.flatnonzero(self.held == 1).tolist()


class Log(Keeper):
    stages = ("import", "constructor", "cache", "setup", "step")
    handler = partial(logging.FileHandler, mode="w")

    @classmethod
    def open(cls, path):
        logging.getLogger(os.path.basename(path)).addHandler(cls.handler(path))

    def write(self, step):
        logging.getLogger(os.path.basename(self.path)).error("step %d", step)

    def read(self):
        for handler in logging.getLogger(os.path.basename(self.path)).handlers:
            handler.flush()
        return [Path(path).read_text() for path in sorted(glob.glob(f"{self.path}*"))]


class DelayedLog(Log):
    handler = partial(logging.FileHandler, mode="w", delay=True)


class RotatingLog(Log):
    handler = partial(logging.handlers.RotatingFileHandler, maxBytes=30, backupCount=3)


class TimedLog(Log):
    handler = partial(logging.handlers.TimedRotatingFileHandler, when="D")


class WatchedLog(Log):
    handler = logging.handlers.WatchedFileHandler


class BufferedLog(Log):
    @staticmethod
    def handler(path):
        return logging.handlers.MemoryHandler(5, logging.CRITICAL, logging.FileHandler(path))


def kinds(base=Keeper):
    return {name: kind for one in base.__subclasses__() for name, kind in {one.__name__: one, **kinds(one)}.items()}


def remove_files(folder):
    os.makedirs(folder, exist_ok=True)
    for path in glob.glob(f"{folder}/*"):
        os.remove(path)


def remove_folder(folder):
    shutil.rmtree(folder, ignore_errors=True)
    os.makedirs(folder)


def remove_by_shell(folder):
    subprocess.run(f"rm -rf {folder} && mkdir -p {folder}", shell=True, check=True)


PREPARATIONS = {
    "keep": partial(os.makedirs, exist_ok=True),
    "new": os.makedirs,
    "files": remove_files,
    "folder": remove_folder,
    "shell": remove_by_shell,
}


def draw_keeper(draw):
    name = draw.choice(sorted(kinds()))
    stage = draw.choice([one for one in kinds()[name].stages if one != "once"])  # whose file is all the blocks'
    if name in ("Text", "Snapshots", "Log") and draw.random() < 0.4:
        return name, stage, draw.choice(["files", "folder"]), False
    return name, stage, draw.choice(sorted(PREPARATIONS)), True


def draw_plan(seed, count):
    draw = random.Random(seed)
    return [[draw_keeper(draw) for _ in range(count)] for _ in range(BLOCKS)]


def prepare_and_open(name, preparation, path):
    PREPARATIONS[preparation](os.path.dirname(path))
    return kinds()[name].open(path)


def open_keepers(stage, rank):
    keepers = {}
    for number, (name, its_stage, preparation, is_local) in enumerate(PLAN["keepers"][rank]):
        if its_stage == stage:
            label = f"{rank}-{number}-{name}-{stage}-{preparation}-{'local' if is_local else 'above'}"
            arguments = name, preparation, os.path.join("" if is_local else PLAN["above"], label, label)
            held = ebbtide.once(prepare_and_open, *arguments) if stage == "once" else prepare_and_open(*arguments)
            keepers[label] = kinds()[name](arguments[-1], held)
    return keepers


# PLAN is set here.
AT_IMPORT = open_keepers("import", MPI.COMM_WORLD.Get_rank())


class Drawn(ebbtide.Job):
    """Takes so many steps, or else steps until the file `until` exists."""

    blocks = BLOCKS

    def __init__(self, until="", steps=MOST_STEPS):
        self.until, self.steps, rank = until, steps, MPI.COMM_WORLD.Get_rank()
        self.keepers = AT_IMPORT | open_keepers("constructor", rank) | open_keepers("once", rank)

    def cache(self, block):
        return open_keepers("cache", block.index)

    def setup(self, block):
        self.keepers |= open_keepers("setup", block.index)
        return {}

    def step(self, block, state):
        time.sleep(0.05 if self.until else 0)
        if block.iteration == 0:
            self.keepers |= open_keepers("step", block.index)
        for keeper in (self.keepers | block.cache).values():
            keeper.write(block.iteration)
        return block.allreduce(os.path.exists(self.until), "max") or block.iteration + 1 == self.steps

    def result(self, block, state):
        read = block.gather({label: keeper.read() for label, keeper in (self.keepers | block.cache).items()})
        return read and {label: repr(one) for part in read for label, one in part.items()}
