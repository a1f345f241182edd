"""Things that ordinary programs do with files, all in one job. The test adds a line that sets `CHOSEN` and `FAR`.

Run as a script, it does the same with no Ebbtide, and prints what it saw.
"""
# ruff: noqa: SIM115

import contextlib
import csv
import gzip
import io
import json
import logging
import os
import secrets
import shutil
import sqlite3
import subprocess
import sys
import tarfile
import tempfile
import time
import zipfile
from pathlib import Path

import h5py
import numpy as np
from mpi4py import MPI

import ebbtide

BLOCKS, CHOSEN, FAR = 4, [], ""
# They are set here.


class Habit:
    """`build` runs in the constructor, `start` in `setup`, and `see` in each step. `path` is the block's own name."""

    folder = ""

    def __init__(self, rank):
        self.rank, self.path = rank, os.path.join(self.folder, f"{type(self).__name__}-{rank}")
        self.build()

    def build(self):
        pass

    def start(self):
        pass


def lines(path):
    return Path(path).read_bytes()


class Renamed(Habit):
    def build(self):
        print("header", file=(file := open(f"{self.path}.part", "w")))
        self.file = file

    def start(self):
        os.rename(f"{self.path}.part", self.path)

    def see(self, step):
        print(step, "é", file=self.file, flush=True)
        return lines(self.path), os.path.exists(f"{self.path}.part")


class RenamedHdf5(Renamed):
    def build(self):
        self.file = h5py.File(f"{self.path}.part", "w", track_order=True)

    def see(self, step):
        self.file[str(1000 - step)] = step
        self.file.flush()
        with h5py.File(io.BytesIO(lines(self.path))) as copy:
            return list(copy), os.path.exists(f"{self.path}.part")


class RenamedMap(Renamed):
    def build(self):
        self.map = np.memmap(f"{self.path}.part", np.uint8, "w+", shape=8)

    def see(self, step):
        self.map[step % 8] += 1
        return lines(self.path)


class RenamedLog(Renamed):
    def build(self):
        logging.getLogger(self.path).addHandler(logging.FileHandler(f"{self.path}.part", "w"))

    def see(self, step):
        logging.getLogger(self.path).error(step)
        return lines(self.path)


class DrawnName(Renamed):
    start = Habit.start

    def build(self):
        self.path += f"-drawn-{secrets.token_hex(4)}"
        self.file = open(self.path, "w")


class DrawnFolder(Habit):
    def build(self):
        self.place = tempfile.TemporaryDirectory("-drawn-", dir=".")
        self.file = tempfile.NamedTemporaryFile("w", suffix="-drawn-", dir=".")

    def see(self, step):
        print(step, file=self.file, flush=True)
        Path(self.place.name, str(step)).touch()
        return len(os.listdir(self.place.name)), lines(self.file.name)


class DrawnData(Habit):
    def build(self):
        self.file = tempfile.NamedTemporaryFile(suffix="-drawn-", dir=".")
        names = self.file.name, f"{secrets.token_hex(4)}-drawn-.map"
        self.maps = [np.memmap(name, np.uint8, "w+", shape=8) for name in names]

    def see(self, step):
        for one in self.maps:
            one[step % 8] += 1
        return [one.tolist() for one in self.maps]


class Unnamed(Habit):
    def build(self):
        self.files = [tempfile.TemporaryFile(dir="."), tempfile.TemporaryFile("a+b"), open(self.path, "w+b")]

    def start(self):
        os.remove(self.path)

    def see(self, step):
        return [(file.write(b"%d" % step), file.seek(0), file.read()) for file in self.files]


class TemporaryFromSetup(Unnamed):
    build = Habit.build

    def start(self):
        self.files = [tempfile.TemporaryFile(), tempfile.NamedTemporaryFile(), tempfile.SpooledTemporaryFile(20)]
        self.place = tempfile.TemporaryDirectory()

    def see(self, step):
        Path(self.place.name, str(step)).touch()
        return super().see(step), lines(self.files[1].name), len(os.listdir(self.place.name))


class Closed(Habit):
    def build(self):
        self.text, self.zip = gzip.open(f"{self.path}.gz", "wt"), zipfile.ZipFile(f"{self.path}.zip", "w")
        self.hdf5, self.tar = h5py.File(f"{self.path}.h5", "w"), tarfile.open(f"{self.path}.tar", "w")

    def start(self):
        with self.text, self.zip, self.hdf5, self.tar:
            self.text.write("text")
            self.zip.writestr("member", "text")
            self.hdf5["number"] = 1
            self.tar.addfile(tarfile.TarInfo("member"))

    def see(self, step):
        with zipfile.ZipFile(f"{self.path}.zip") as archive, tarfile.open(f"{self.path}.tar") as tar:
            found = archive.namelist(), tar.getnames(), gzip.decompress(lines(f"{self.path}.gz"))
        h5py.File(f"{self.path}.h5", "w").close()
        return found, self.text.closed, bool(self.hdf5)


class Reconfigured(Renamed):
    def build(self):
        self.file = open(self.path, "w")

    def start(self):
        self.file.reconfigure(encoding="latin-1", newline="\r\n")


class Wrapped(Renamed):
    build = Habit.build

    def start(self):
        self.file = io.TextIOWrapper(open(self.path, "wb"), "utf-16", newline="\r\n")

    def see(self, step):
        return super().see(step), self.file.name


class TableFromSetup(Habit):
    def start(self):
        self.file = open(self.path, "w", newline="")
        self.writer = csv.DictWriter(self.file, ["step", "text"], delimiter=";", quoting=csv.QUOTE_ALL)

    def see(self, step):
        self.writer.writerow({"step": step, "text": "a\nb"})
        self.file.flush()
        return lines(self.path)


class Above(Renamed):
    folder, build = "..", Habit.build

    def start(self):
        self.file = open(self.path, "w")


class AboveFromBuild(Habit):
    folder = ".."

    def build(self):
        os.mkdir(self.path)
        self.whole = os.path.abspath(f"{self.path}/log")
        Path(self.whole).write_text("header")

    def see(self, step):
        with open(self.whole, "a") as file:
            print(step, file=file)
        return lines(f"{self.path}/log")


class Connection(Habit):
    def build(self):
        self.database, self.factor = sqlite3.connect(f"{self.path}.db"), 2
        self.database.executescript("create table a(i primary key); create table b(i references a on delete cascade)")

    def start(self):
        self.database.executescript("pragma foreign_keys=on; pragma synchronous=off; create temp table t(i)")
        self.database.executescript("attach ':memory:' as other; create table other.c(i)")
        self.database.create_function("times", 1, lambda i: i * self.factor)
        self.database.row_factory, self.database.text_factory = lambda _, row: list(row), bytes
        self.database.isolation_level = None

    def see(self, step):
        self.factor += 1
        for table in "abct":
            self.database.execute(f"insert into {table} values(times(?))", (step,))
        self.database.execute("delete from a where i % 4")
        return [self.database.execute(f"select 'sum', sum(i) from {table}").fetchall() for table in "abct"]


class ConnectionInMemory(Connection):
    def build(self):
        self.database, self.factor = sqlite3.connect(":memory:"), 2
        self.database.executescript("create table a(i primary key); create table b(i references a on delete cascade)")


class Handler(Habit):
    def build(self):
        logging.getLogger(self.path).addHandler(logging.FileHandler(self.path))

    def start(self):
        (handler,) = logging.getLogger(self.path).handlers
        handler.setLevel(logging.ERROR)
        handler.setFormatter(logging.Formatter("<%(message)s>"))
        handler.addFilter(lambda record: record.msg % 3)

    def see(self, step):
        logging.getLogger(self.path).log(logging.ERROR - step % 2, step)
        return lines(self.path)


class SingleWriter(Habit):
    def build(self):
        self.file = h5py.File(f"{self.path}.h5", "w", libver="latest", rdcc_nbytes=12345)
        self.series = self.file.create_dataset("series", (0,), int, maxshape=(None,))

    def start(self):
        self.file.swmr_mode = True

    def see(self, step):
        self.series.resize((len(self.series) + 1,))
        return self.file.swmr_mode, self.file.id.get_access_plist().get_cache(), self.file.libver, len(self.series)


class MadeByProgram(Habit):
    def build(self):
        subprocess.run(
            f"mkdir -p {self.path}; echo > {self.path}/first; echo > {self.path}.new", shell=True, check=True
        )

    def see(self, step):
        if step == 1:
            shutil.rmtree(self.path)
            os.remove(f"{self.path}.new")
        return os.path.exists(self.path), os.path.exists(f"{self.path}.new")


class Consumed(Habit):
    def build(self):
        self.text = lines(f"inbox/{self.rank}")

    def see(self, step):
        with contextlib.suppress(FileNotFoundError):
            return os.rename(f"inbox/{self.rank}", self.path), self.text


class Linked(Habit):
    def build(self):
        os.mkdir(self.path)
        Path(self.path, "data").write_text("data")
        os.symlink("data", f"{self.path}/latest")
        os.link(f"{self.path}/data", f"{self.path}/same")
        Path(self.path, "lock").touch(exist_ok=False)

    def see(self, step):
        with open(f"{self.path}/same", "a") as file:
            print(step, file=file)
        return lines(f"{self.path}/latest")


class ByFullPath(Habit):
    folder = property(lambda _: FAR)

    def build(self):
        Path(f"{self.path}.new").write_text("header")
        os.replace(f"{self.path}.new", self.path)
        assert lines(self.path) == b"header"

    def see(self, step):
        with open(self.path, "a") as file:
            print(step, file=file)
        return lines(self.path)


class ReplacedWhileOpen(ByFullPath):
    see = Renamed.see

    def build(self):
        self.file = open(f"{self.path}.new", "w")
        os.replace(f"{self.path}.new", self.path)


class MovedIn(ByFullPath):
    def build(self):
        with tempfile.NamedTemporaryFile("w", delete=False) as file:
            file.write("header")
        shutil.move(file.name, self.path)


class Truncated(ByFullPath):
    def build(self):
        Path(self.path).touch()
        os.truncate(self.path, 0)


class TruncatedStream(ByFullPath):
    def build(self):
        with open(self.path, "a") as file:
            file.truncate(0)


class HeaderAppended(ByFullPath):
    def build(self):
        with open(self.path, "a") as file:
            file.write("header")


class Counter(ByFullPath):
    def build(self):
        Path(self.path).write_text("0")

    def see(self, step):
        return Path(self.path).write_text(text := str(int(lines(self.path)) + 7)), text


class RenamedByFullPath(Renamed, ByFullPath):
    def see(self, step):
        return super().see(step)[0]


class DrawnHdf5ByFullPath(ByFullPath):
    def build(self):
        self.file = h5py.File(f"{self.path}-{secrets.token_hex(4)}.h5", "w")
        self.sums = self.file.create_dataset("sums", 8, int)

    def see(self, step):
        self.sums[step % 8] += step
        return self.sums[:].tolist()


class DrawnMapByFullPath(ByFullPath):
    def build(self):
        self.name = f"{tempfile.mkdtemp(dir=self.folder)}/sums"
        self.sums = np.memmap(self.name, int, "w+", offset=8200, shape=8)

    def see(self, step):
        self.sums[step % 8] += step
        read = [np.fromfile(name, int, offset=8200).tolist() for name in (self.name, self.sums.filename)]
        return self.sums.tolist(), read


def kinds(base=Habit):
    return {name: kind for one in base.__subclasses__() for name, kind in {one.__name__: one, **kinds(one)}.items()}


class Ordinary(ebbtide.Job):
    """Steps until the file `until` exists."""

    blocks = BLOCKS

    def __init__(self, until, rank=None):
        rank = MPI.COMM_WORLD.Get_rank() if rank is None else rank
        self.until, self.habits = until, {f"{name}-{rank}": kinds()[name](rank) for name in CHOSEN}

    def setup(self, block):
        return {name: [habit.start()] for name, habit in self.habits.items()}

    def see(self, step, seen):
        for name, habit in self.habits.items():
            seen[name].append(repr(habit.see(step)))

    def step(self, block, seen):
        time.sleep(0.05)
        self.see(block.iteration, seen)
        return block.allreduce(os.path.exists(self.until), "max")

    def result(self, block, seen):
        return {name: one for part in block.gather(seen) or () for name, one in part.items()}


if __name__ == "__main__":
    everything = {}
    for job in [Ordinary("", index) for index in range(BLOCKS)]:
        everything |= job.setup(None)
        for iteration in range(int(sys.argv[1])):
            job.see(iteration, everything)
    print(json.dumps(everything))
