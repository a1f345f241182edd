"""Two ranks run pieces of code in turn, each piece in a folder of its own. It is both a job and an MPI program."""

import json
import os
import subprocess
import sys

import ebbtide

IMPORTS = "import ctypes, glob, logging, multiprocessing, os, pathlib, shutil, sys; from mpi4py import MPI"


def sh(command, **options):
    return subprocess.run(command, shell=True, stdout=subprocess.PIPE, text=True, **options).stdout


def save(name):
    with open(name, "w") as result, open("log", "a") as log:
        return result.write(name), log.write(name)


def answers(pieces):
    """What each piece has left in `seen`, for each rank."""
    from mpi4py import MPI

    world, top, found = MPI.COMM_WORLD, os.getcwd(), []
    for number, piece in enumerate(pieces):
        os.makedirs(folder := f"{top}/{number or ''}", exist_ok=True)
        os.chdir(folder)
        names = {"rank": world.rank, "sh": sh, "save": save, "seen": None}
        for rank in range(world.size):
            world.Barrier()
            if rank == world.rank:
                try:
                    exec(f"{IMPORTS}\n{piece}", names)
                except (FileExistsError, FileNotFoundError) as error:
                    names["seen"] = error.strerror
        found.append(world.allgather(names["seen"]))
    return json.dumps(found)


class InTurn(ebbtide.Job):
    blocks = 2

    def __init__(self, pieces):
        self.pieces = pieces

    def setup(self, block):
        return {}

    def step(self, block, state):
        state["answers"] = answers(self.pieces)
        return True

    def result(self, block, state):
        return state["answers"]


if __name__ == "__main__":
    found = answers(sys.argv[1:])
    if os.environ["PMI_RANK"] == "0":
        print(found)
