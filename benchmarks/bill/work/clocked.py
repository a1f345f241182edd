"""Solvers whose work is a set amount of processor time, so that a host's changing speed does not show in it.

Their answers come from real exchanges between the tiles, and do not depend on the clock.
"""

import ctypes
import time

import numpy as np
from solvers import Solver, fill_ghosts

ROWS, COLUMNS = 128, 1024  # of a tile: 1 MiB


class Burner:
    """Computes for given amounts of this thread's processor time. What one call misses, the next makes up."""

    def __init__(self, slowness):
        self._slowness = slowness  # of each CPU that is slow
        self._angles, self._call_s, self._owed_s = np.linspace(0, 6, 2048), 1e-4, 0.0

    def burn(self, seconds):
        self._owed_s += seconds * (self._slowness.get(ctypes.CDLL(None).sched_getcpu(), 1) if self._slowness else 1)
        # Reading the clock is a system call, so the calls between two readings are counted out in advance.
        while (calls := int(min(self._owed_s, 0.02) / self._call_s)) >= 5:
            began_s = time.thread_time()
            for _ in range(calls):
                np.sin(self._angles)
            used_s = time.thread_time() - began_s
            self._owed_s -= used_s
            self._call_s += (used_s / calls - self._call_s) / 2


class Clocked(Solver):
    """An iteration costs `steps` milliseconds a tile, give or take a tenth, and then `serial` on the first part."""

    exchanges = 4

    def __init__(self, job, index, parts, slowness):
        super().__init__(job, index, parts)
        self._burner = Burner(slowness)

    def setup(self):
        return {"u": self.noise(ROWS + 2, COLUMNS)}

    def advance(self, messages, state, iteration, steps):
        u = state["u"]
        draws = {tile: np.random.default_rng([tile, iteration]).lognormal(0, 0.1) for tile in self.tiles}
        cost_s = sum(steps * self.job.hot_factor(tile, iteration) * draw for tile, draw in draws.items()) / 1000
        for _ in range(self.exchanges):
            self._burner.burn(cost_s / self.exchanges)
            fill_ghosts(messages, u)
            u[:, [1, -2]] = (u[:, [1, -2]] + u[:, [0, -1]]) / 2
        u[:, 2:-2] = (u[:, 1:-3] + u[:, 3:-1]) / 2  # every page changes, so a checkpoint has all of them to store
        if self.job.serial:
            if (gathered := messages.gather(0)) is not None:
                self._burner.burn(self.job.serial / 1000)
            messages.scatter(gathered)
        return np.square(u[:, 1]).sum()


class ClockedTight(Clocked):
    """It waits for its neighbours every few milliseconds."""

    exchanges = 200
