"""Jobs with large files, files that blocks share, and files of compiled code.

Each block's answer is the number of steps that it finds a trace of.
"""

import csv
import ctypes
import fnmatch
import os
import subprocess
from pathlib import Path

import h5py

import ebbtide
from tests.data.file_habits import MOST_STEPS, Habit

LARGE = 9 << 20


class Four(Habit):
    blocks = 4
    steps = 0

    def __init__(self, until):
        from mpi4py import MPI

        self.until = until
        if MPI.COMM_WORLD.size > 1:  # submitting runs the constructor too, in the tests' own folder
            self.build()

    def write(self, block, index, iteration):
        self.steps += 1


def shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


class LargeOutput(Four):
    """Keeps its last three snapshots, and reads the first ones only at the end, through a program."""

    def setup(self, block):
        for name in "abc":
            Path(f"{block.index}-{name}").write_bytes(name.encode() * LARGE)
        return {}

    def write(self, block, index, iteration):
        Path(f"{index}-{iteration:06}.snapshot").write_text("")
        names = os.listdir()  # unlike `glob`, this needs the others' files, so the job leaves private mode
        for old in sorted(fnmatch.filter(names, f"{index}-*.snapshot"))[:-3]:
            os.remove(old)
        self.steps += 1

    def count(self, block, index):
        return self.steps * (shell(f"cat {index}-? | tr -d b | wc -c") == f"{2 * LARGE}\n")


class InputOfOneName(Four):
    def setup(self, block):
        Path("mesh.in").write_text("mesh")
        return {}

    def count(self, block, index):
        return self.steps * (shell("cat mesh.in") == "mesh")


class ProgramsInputOfOneName(InputOfOneName):
    def setup(self, block):
        shell("printf mesh > mesh.in")
        return {}


class ScratchOfOneName(Four):
    def write(self, block, index, iteration):
        shell(f"seq {index + 1} {9 + index + iteration % 3} > out.txt")
        self.steps += Path("out.txt").read_text().split()[0] == str(index + 1)

    def count(self, block, index):
        return self.steps


class Hdf5ScratchOfOneName(ScratchOfOneName):
    def write(self, block, index, iteration):
        block.allreduce(0)
        with h5py.File("mesh.h5", "w") as file:
            file["x"] = [index] * 4000
        with h5py.File("mesh.h5") as file:
            self.steps += int(file["x"][-1] == index)


class WrittenUnseen(Four):
    """As by an installed package's compiled code."""

    def setup(self, block):
        libc = ctypes.pythonapi
        libc.write(descriptor := libc.creat(b"%d.bin" % block.index, 0o644), b"data", 4)
        libc.close(descriptor)
        return {}

    def count(self, block, index):
        return self.steps * (shell(f"cat {index}.bin") == "data")


class OneWritesWhatAllOpen(Four):
    def build(self):
        self.file = open("rows.csv", "w")  # noqa: SIM115

    def write(self, block, index, iteration):
        if index == 3:
            csv.writer(self.file).writerow([iteration, index])
        self.steps += 1

    def count(self, block, index):
        self.file.flush()
        return self.steps if index != 3 else len(Path("rows.csv").read_text().splitlines())


class OneStreamForAll(Four):
    def build(self):
        self.file = ebbtide.once(open, "rows.csv", "w")

    def write(self, block, index, iteration):
        csv.writer(self.file).writerow([iteration, index])
        self.steps += 1

    def count(self, block, index):
        return self.steps


class OneStreamFromSetup(OneStreamForAll):
    def build(self):
        pass

    def setup(self, block):
        self.file = ebbtide.once(open, "rows.csv", "w")
        return {}


class OneLogForAll(OneStreamForAll):
    def build(self):
        self.file = open("rows.csv", "a")  # noqa: SIM115


class ReadsTheLogOfAll(Four):
    def write(self, block, index, iteration):
        with open("log.txt", "a") as file:
            print(index, file=file)

    def count(self, block, index):
        return Path("log.txt").read_text().count(str(index))


class ProgramReadsTheLogOfAll(Four):
    def write(self, block, index, iteration):
        shell(f"echo {index} >> log.txt")

    def count(self, block, index):
        return shell("cat log.txt").count(str(index))


class OwnPartOfOneFile(Four):
    def build(self):
        self.file = open(os.open("marks", os.O_RDWR | os.O_CREAT), "r+b", buffering=0)  # noqa: SIM115

    def write(self, block, index, iteration):
        os.pwrite(self.file.fileno(), b"\1", index * MOST_STEPS + iteration)

    def count(self, block, index):
        return sum(os.pread(self.file.fileno(), MOST_STEPS, index * MOST_STEPS))


class ScriptEmptiesLogByFullPath(Four):
    def cache(self, block):
        Path("begin.sh").write_text(f": > {self.until}.$1")
        shell(f"sh begin.sh {block.index}")

    def write(self, block, index, iteration):
        with open(f"{self.until}.{index}", "a") as file:
            file.write("x")

    def count(self, block, index):
        return os.path.getsize(f"{self.until}.{index}")


class AddsToTheHdf5OfAll(Four):
    def write(self, block, index, iteration):
        with h5py.File("marks.h5", "a") as file:
            file.require_group(str(index))[str(iteration)] = 1
        self.steps += 1

    def count(self, block, index):
        return self.steps


class SearchesTheHdf5OfAll(AddsToTheHdf5OfAll):
    def count(self, block, index):
        with h5py.File("marks.h5") as file:
            return sum(f"{index}/{step}" in file for step in range(self.steps))


class CDescriptor(Four):
    flags = os.O_WRONLY

    def build(self):
        self.libc = ctypes.CDLL(None)

    def cache(self, block):
        self.log = self.libc.open(b"%d.txt" % block.index, self.flags | os.O_CREAT | os.O_TRUNC, 0o644)

    def write(self, block, index, iteration):
        self.libc.write(self.log, b"x\n", 2)

    def count(self, block, index):
        return int(shell(f"wc -l < {index}.txt"))


class CDescriptorToReadToo(CDescriptor):
    flags = os.O_RDWR


class CDescriptorFromSetup(CDescriptor):
    def cache(self, block):
        pass

    def setup(self, block):
        super().cache(block)
        return {}


class BuildsItsLibrary(Four):
    def cache(self, block):
        Path("one.c").write_text("int one(void) { return 1; }")
        shell("gcc -shared -o one.so one.c")
        self.library = ctypes.CDLL("./one.so")

    def write(self, block, index, iteration):
        self.steps += self.library.one()

    def count(self, block, index):
        return self.steps
