"""An MPI program whose ranks share files: solver.py STEPS, or a file whose removal ends it."""

import itertools
import os
import sqlite3
import sys
import time
from pathlib import Path

import h5py
import numpy as np
from mpi4py import MPI


def main(end):
    world = MPI.COMM_WORLD
    rank, size = world.rank, world.size
    if rank == 0:
        os.mkdir("out")
        np.zeros((size, 200_000)).tofile("map")
        sqlite3.connect("common.db").executescript("pragma journal_mode = wal; create table t (step, rank, value)")
    world.Barrier()
    field = np.memmap("map", float, "r+", shape=(size, 200_000))
    database = sqlite3.connect("common.db", isolation_level=None)
    database.execute("pragma synchronous = off")
    history = h5py.File(f"out/{rank}.h5", "w")
    parallel = MPI.File.Open(world, "parallel", MPI.MODE_RDWR | MPI.MODE_CREATE)
    value, step = float(Path("deck").read_text()) + rank, 0
    for step in itertools.count():
        if world.bcast(step == int(end) if end.isdecimal() else not os.path.exists(end)):
            break
        field[rank, ::1000] += value
        parallel.Write_at_all(8 * (step % 7 * size + rank), np.array([value]))
        history[f"step-{step}"] = np.full(50, value)
        for turn in range(size):
            if turn == rank:
                database.execute("insert into t values (?, ?, ?)", (step, rank, value))
                for name in ("log", "whole log"):
                    with open(name, "a") as log:
                        print(step, rank, value, file=log)
                if os.path.getsize("log") > 500:
                    os.replace("log", "log.1")
            world.Barrier()
        parallel.Read_at(8 * (step % 7 * size + (rank + 1) % size), neighbour := np.empty(1))
        rows = database.execute("select count(*) from t").fetchall()[0][0]
        value = float(neighbour[0] + field[rank - 1, 0] + rows + os.path.getsize("whole log")) % 1009
        world.Barrier()
        time.sleep(0 if end.isdecimal() else 0.02)
    history.close()
    parallel.Close()
    if rank == 0:
        Path("steps").write_text(str(step))
        Path("rows").write_text(str(database.execute("select * from t").fetchall()))


if __name__ == "__main__":
    main(*sys.argv[1:])
