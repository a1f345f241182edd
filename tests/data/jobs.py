"""Jobs that read and write bulk data, for the tests beside this file."""

import time
from pathlib import Path

import numpy as np

import ebbtide


class Smooth(ebbtide.Job):
    """Reads a field, averages it for a few iterations, and publishes it in every way that there is."""

    def __init__(self, path, dataset=None, iterations=6, blocks=6, until=None, fail_if=None, nap_s=0.0):
        self.field = ebbtide.Input(path, dataset)
        self.grid = ebbtide.Grid(self.field.shape, blocks)
        self.blocks, self.iterations, self.until, self.fail_if, self.nap_s = blocks, iterations, until, fail_if, nap_s

    def constant(self, block):
        return np.full(100, block.index + 1.0)

    def setup(self, block):
        return {"u": self.grid.pad(block, self.field[self.grid.region(block)])}

    def step(self, block, state):
        if self.fail_if and Path(self.fail_if).exists():
            raise ArithmeticError("it has diverged")
        time.sleep(self.nap_s)
        u = state["u"]
        self.grid.exchange(block, u)
        u[1:-1, 1:-1] = (u[2:, 1:-1] + u[:-2, 1:-1] + u[1:-1, 2:] + u[1:-1, :-2]) / 4 + block.constant[0]
        self.grid.write(block, "u", u)
        block.emit({"total": float(u.sum()), "row": np.resize(u[1], 1000)})
        return block.iteration + 1 >= self.iterations and (self.until is None or Path(self.until).exists())

    def result(self, block, state):
        self.grid.write(block, "final", state["u"])
        return self.grid.gather(block, state["u"])


class Large(ebbtide.Job):
    """Emits and returns values that are too large for a checkpoint to carry."""

    blocks = 2

    def __init__(self, mib=33, start=None):
        self.cells, self.start = mib << 17, start

    def setup(self, block):
        return {}

    def step(self, block, state):
        while self.start and not Path(self.start).exists():
            time.sleep(0.02)
        block.emit(np.arange(self.cells) + block.index)
        return True

    def result(self, block, state):
        return {"ramp": np.arange(self.cells) * 0.5, "note": "done"}


class Shipped(ebbtide.Job):
    """Reads a shipped file as any program would."""

    blocks = 1

    def setup(self, block):
        return {}

    def step(self, block, state):
        return True

    def result(self, block, state):
        return int(np.load("table.npy").sum())


class Snapshots(Shipped):
    """Each block emits 4 MiB in each of the first `count` iterations."""

    blocks = 2

    def __init__(self, count, until):
        self.count, self.until = count, until

    def step(self, block, state):
        if block.iteration < self.count:
            block.emit(np.full(4 << 17, block.iteration))
        else:
            time.sleep(0.02)
        return Path(self.until).exists()

    def result(self, block, state):
        return None


class Heavy(ebbtide.Job):
    """A checkpoint of it takes 40 MiB, of which 16 are parity."""

    blocks, state_only = 2, True

    def __init__(self, until):
        self.until = until

    def setup(self, block):
        return np.zeros(12 << 17, np.int64)

    def step(self, block, state):
        time.sleep(0.02)
        state[0] += 1
        return Path(self.until).exists()

    def result(self, block, state):
        return int(state[0])


class HeavyImages(Heavy):
    """It is saved whole, and each step changes every page of its state."""

    state_only = False

    def step(self, block, state):
        state[1:] = np.random.default_rng([block.index, block.iteration]).integers(1 << 63, size=len(state) - 1)
        return super().step(block, state)


class ReadsRegions(ebbtide.Job):
    blocks = 1
    INDICES = (..., 1, (-1, 2), (slice(1, None, 2), slice(1, 3)), (..., 0), slice(2, 2))

    def __init__(self, path, datasets):
        self.inputs = [ebbtide.Input(path, name) for name in datasets]

    def setup(self, block):
        return {}

    def step(self, block, state):
        return True

    def result(self, block, state):
        return [[one.shape, *(one[index] for index in self.INDICES)] for one in self.inputs]
