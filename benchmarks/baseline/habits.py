"""MPI programs whose time is not plain computing between calls: `mpiexec -n RANKS python habits.py HABIT STEPS`."""

import os
import subprocess
import sys
import time

from mpi4py.MPI import COMM_WORLD


def compute(millions):
    for _ in range(millions):
        sum(range(1_000_000))


def sleeps(step):
    """The ranks sleep in turn, while the others wait."""
    compute(5)
    if step % COMM_WORLD.size == COMM_WORLD.rank:
        time.sleep(0.4)


def pauses(step):
    """The first rank sleeps after its part of the work, however many ranks there are."""
    compute(96 // COMM_WORLD.size)
    if COMM_WORLD.rank == 0:
        time.sleep(0.2)


def writes(step):
    compute(30)
    if COMM_WORLD.rank == 0:
        with open("frame", "wb") as file:
            for _ in range(16):
                file.write(bytes(1 << 20))
                os.fsync(file.fileno())


def polls(step):
    compute(50 if step % COMM_WORLD.size == COMM_WORLD.rank else 10)
    request = COMM_WORLD.Ibarrier()
    while not request.Test():
        pass


def spawns(step):
    subprocess.run([sys.executable, "-Sc", "sum(range(50_000_000))"], check=True)


def streams(step):
    """A neighbour that is heavy on caches and memory."""
    memory, copy = bytearray(64 << 20), bytearray(64 << 20)
    for _ in range(100):
        copy[:] = memory
        memory[:] = copy


HABITS = {habit.__name__: habit for habit in (sleeps, pauses, writes, polls, spawns, streams)}
for step in range(int(sys.argv[2])):
    HABITS[sys.argv[1]](step)
    COMM_WORLD.Barrier()
