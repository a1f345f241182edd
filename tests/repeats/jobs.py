"""Small jobs that keep something outside their blocks' states: first those that depend on it, then harmless ones."""

import ctypes
import dataclasses
import datetime
import functools
import itertools
import logging
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import h5py
import numpy as np

import ebbtide

CALLS = 0


class Base(ebbtide.Job):
    blocks, iterations = 4, 6

    def __init__(self, folder, nap=0.0):
        self.folder, self.nap = Path(folder), nap
        self.prepare()

    def prepare(self):
        pass

    def setup(self, block):
        return {"x": float(block.index), "u": np.arange(40.0)}

    def step(self, block, state):
        time.sleep(self.nap)
        self.work(block, state)
        state["x"] += block.allreduce(state["x"]) % 7
        return block.iteration + 1 >= self.iterations

    def work(self, block, state):
        pass

    def result(self, block, state):
        return block.allreduce(state["x"])


class CounterInOneBlock(Base):
    count = 0

    def work(self, block, state):
        if block.index == 3:
            self.count += 1
            state["x"] += self.count


class Global(Base):
    def work(self, block, state):
        global CALLS
        CALLS += 1
        state["u"][17] += CALLS


class Iterator(Base):
    def prepare(self):
        self.ticks = itertools.count()

    def work(self, block, state):
        state["x"] += next(self.ticks)


class DefaultArgument(Base):
    def work(self, block, state, seen=[]):  # noqa: B006
        seen.append(1)
        block.emit(len(seen))


class PreviousInCache(Base):
    def cache(self, block):
        return {"before": np.zeros(40)}

    def work(self, block, state):
        state["u"] += block.cache["before"]
        block.cache["before"][:] = state["u"]


class Large(Base):
    """Too large to be repeated without need. It runs until it is stopped."""

    iterations = 10**9

    def setup(self, block):
        return super().setup(block) | {"field": np.ones(1 << 19)}


class LargeWithPreviousInCache(Large, PreviousInCache):
    pass


class LargeWithCounterInOneBlock(Large, CounterInOneBlock):
    pass


class ScratchHeldOverACall(Base):
    def work(self, block, state):
        self.scratch = state["u"] * block.index
        block.allreduce(0)
        state["u"] += self.scratch


class ScratchThatIsTidiedAway(Base):
    def prepare(self):
        self.scratch = np.zeros(40)

    def work(self, block, state):
        self.scratch += state["u"]
        block.allreduce(0)
        state["u"] += self.scratch
        self.scratch[:] = 0


class OnlyInAMessage(Base):
    count = 0

    def work(self, block, state):
        self.count += 1
        self.scratch = state["u"] + self.count
        state["u"] += block.exchange({block.index ^ 1: self.scratch})[block.index ^ 1]


class SharedCounterMadeInSetup(Base):
    def setup(self, block):
        self.count = 0
        return super().setup(block)

    def work(self, block, state):
        self.count += 1
        state["x"] += self.count


class WrittenInSetup(Base):
    dt = 1.0

    def setup(self, block):
        self.dt = block.allreduce(0.01)
        return super().setup(block)

    def work(self, block, state):
        state["x"] += self.dt


class WrittenInSetupReadInResult(Base):
    """It never ends, so it has to be caught before a move or a rollback could lose the evidence."""

    iterations, mass = 10**9, 0.0

    def setup(self, block):
        self.mass = block.allreduce(1.0)
        return super().setup(block)

    def result(self, block, state):
        return {"x": block.allreduce(state["x"]), "mass": self.mass}


class HistoryReadAfterAnExchange(Base):
    def prepare(self):
        self.history = []

    def work(self, block, state):
        self.history.append(state["x"])

    def result(self, block, state):
        block.exchange({block.index ^ 1: 0})
        return self.history


class SeededInConstructor(Base):
    def prepare(self):
        random.seed(1)

    def work(self, block, state):
        state["x"] += random.random()


class SeededInSetup(Base):
    def setup(self, block):
        np.random.seed(block.index)
        return super().setup(block)

    def work(self, block, state):
        state["u"] += np.random.rand(40)


class SeededStreamDrawnInSetup(Base):
    def prepare(self):
        self.random = np.random.default_rng(1)

    def setup(self, block):
        return {"x": self.random.random()}


class StaticInALibrary(Base):
    def prepare(self):
        self.libc = ctypes.CDLL(None)

    def work(self, block, state):
        state["x"] += self.libc.rand() % 100


class StateInAnInstalledPackage(Base):
    def work(self, block, state):
        state["x"] += len(logging.getLogger().filters)
        logging.getLogger().addFilter(logging.Filter())


class EveryFiftiethCall(Base):
    iterations, count = 120, 0

    def work(self, block, state):
        if block.index == 2:
            self.count += 1
            state["x"] += self.count % 50 == 0


class ReadInOneLateIteration(Base):
    iterations, total = 100, 0.0

    def work(self, block, state):
        self.total += 1
        if block.iteration == 90:
            state["x"] += self.total


class WrittenOnceLate(Base):
    iterations, rate = 60, 1.0

    def work(self, block, state):
        state["x"] += self.rate
        if block.iteration == 40:
            self.rate = 0.5


class OneIteration(Global):
    iterations = 1


class CounterBesideTimings(CounterInOneBlock):
    def work(self, block, state):
        state["at"] = time.time()
        super().work(block, state)


class CounterBesideALog(CounterInOneBlock):
    def work(self, block, state):
        with open(self.folder / "log", "a") as file:
            file.write("step\n")
        super().work(block, state)


class CountedByAllReadByOne(Large):
    """Every block has a worker to itself, and leaves the same residue there."""

    blocks, count = 12, 0

    def work(self, block, state):
        self.count += 1
        state["x"] += self.count * (block.index == 10)


class ScratchThatOneBlockKeeps(Large):
    blocks = 24

    def cache(self, block):
        return {"work": np.zeros(1 << 18)}

    def work(self, block, state):
        block.cache["work"] *= block.index == 19
        block.cache["work"] += 1 + block.iteration
        state["x"] += block.cache["work"][7]


class MaskWrittenInSetup(Large):
    def cache(self, block):
        return {"mask": np.zeros(1 << 18)}

    def setup(self, block):
        block.cache["mask"][:] = 0.5
        return super().setup(block)

    def work(self, block, state):
        state["x"] += block.cache["mask"][7]


class StepLengthThatSettles(Large):
    def cache(self, block):
        return {"dt": 1.0}

    def work(self, block, state):
        block.cache["dt"] *= 0.5 if block.iteration < 5 else 1
        state["x"] += block.cache["dt"]


class FirstResidualInTheStoppingTest(Large):
    started, first = False, 0.0

    def step(self, block, state):
        super().step(block, state)
        residual = 1 / (1 + block.iteration)
        if not self.started:
            self.started, self.first = True, residual
        return residual / self.first < 1e-9


class EveryMillionthCall(Large):
    count = 0

    def work(self, block, state):
        self.count += 1
        if not self.count % 1_000_000:
            state["x"] = 0.0


class StopsOnItsOwnCount(Large):
    def step(self, block, state):
        global CALLS
        super().step(block, state)
        CALLS += 1
        return self.iterations < CALLS


# Harmless jobs. Each leaves residue, so that its steps are repeated.


class Scratch(Base):
    calls = 0

    def cache(self, block):
        return {"work": np.empty(40)}

    def work(self, block, state):
        self.calls += 1
        np.multiply(state["u"], 0.5, out=block.cache["work"])
        state["u"] += block.cache["work"] * self.factor(block.iteration % 2)

    @staticmethod
    @functools.cache
    def factor(parity):
        return 0.25 + parity


class BufferWithAStaleTail(Base):
    def cache(self, block):
        return np.zeros(40)

    def work(self, block, state):
        count = (30, 0, 5)[block.iteration % 3]
        block.cache[:count] = state["u"][:count]
        state["u"][:count] += block.exchange({block.index ^ 1: block.cache})[block.index ^ 1][:count]


class CacheMirrorsState(Base):
    def cache(self, block):
        return {}

    def work(self, block, state):
        state["u"] += block.cache["half"] if block.cache else state["u"] / 2
        block.cache["half"] = state["u"] / 2


class TableThatOnlyGrows(Base):
    reached, value = 0, 1.0

    def work(self, block, state):
        while self.reached < block.iteration:
            self.reached, self.value = self.reached + 1, self.value * 1.5
        state["x"] += self.value


class ReseededEachStep(Base):
    def work(self, block, state):
        np.random.seed(block.iteration * 100 + block.index)
        state["x"] += np.random.rand()


class WrittenByTheCacheHook(Base):
    def prepare(self):
        self.weights = {}

    def cache(self, block):
        self.weights[block.index] = block.index * 0.5

    def work(self, block, state):
        state["x"] += self.weights[block.index]


class NumbersThatOnlyPrint(Base):
    iterations, calls, first, began = 12, 0, None, None

    def step(self, block, state):
        self.calls += 1
        if self.first is None:
            self.first, self.began = state["x"], time.time()
        if self.calls % 50 == 0:
            print(state["x"] / (1 + self.first))
        return super().step(block, state) or time.time() - self.began > 1e4


class SecondsSinceTheStart(Scratch):
    def prepare(self):
        self.began, self.clock = datetime.datetime.now(), np.datetime64("now")
        self.nap = 0.15

    def work(self, block, state):
        super().work(block, state)
        state["late"] = datetime.datetime.now() - self.began > datetime.timedelta(seconds=2)
        state["seconds"] = int((np.datetime64("now") - self.clock).astype(int))


@dataclasses.dataclass
class Timers:
    total_s: float = 0.0
    last_s: float = 0.0


class Timings(Scratch):
    def prepare(self):
        self.timers, self.printed_at = Timers(), time.time()

    def work(self, block, state):
        began = time.perf_counter()
        state["before_s"] = self.timers.last_s
        super().work(block, state)
        self.timers.last_s = time.perf_counter() - began
        self.timers.total_s += self.timers.last_s
        state["rounded"], state["second"] = round(self.timers.last_s, 1), int(time.time())
        state["stamp"], state["utc"] = time.strftime("%H:%M"), f"{datetime.datetime.now(datetime.UTC):%X}"
        if time.time() - self.printed_at > 0.001:
            self.printed_at = time.time()
            block.emit("still running")

    def result(self, block, state):
        return {"x": super().result(block, state), "seconds": self.timers.total_s}


class UnseededCoins(Scratch):
    def prepare(self):
        self.random = np.random.default_rng()

    def work(self, block, state):
        super().work(block, state)
        sources = (random.random, np.random.rand, self.random.random, lambda: np.random.default_rng().random())
        state["rare"] = bool(sources[block.index]() < 0.3)


class UnwrittenMemory(Scratch):
    def work(self, block, state):
        super().work(block, state)
        np.full(4000, block.iteration + 1.0)
        state["spare"] = np.empty(4000)


class ReadsAFileThatChanges(Scratch):
    def work(self, block, state):
        super().work(block, state)
        state["told"] = (self.folder / "stop").exists()
        if block.iteration == 1:
            (self.folder / "stop").touch()


class WritesFiles(Scratch):
    """Adds one line, or one row, to each of its files in each step of block 0."""

    def prepare(self):
        self.log = open(self.folder / "kept open", "a", buffering=1)  # noqa: SIM115

    def work(self, block, state):
        super().work(block, state)
        if block.index:
            return
        print(block.iteration, file=self.log)
        with open(self.folder / "appended", "a") as file:
            print(block.iteration, file=file)
        with tempfile.NamedTemporaryFile("w", dir=self.folder, delete=False) as file:
            print(block.iteration, file=file)
        os.replace(file.name, self.folder / "replaced")
        state["x"] += int((self.folder / "replaced").read_text())
        subprocess.run(f"echo {block.iteration} >> '{self.folder}/by a program'", shell=True)
        with h5py.File(self.folder / "compiled.h5", "a") as file:
            file[str(len(file))] = block.iteration


class Wide(Scratch):
    blocks = 24


class WideWithCounterInOneBlock(Wide):
    count = 0

    def work(self, block, state):
        super().work(block, state)
        if block.index == 17:
            self.count += 1
            state["x"] += self.count


class SlowFirstCall(Base):
    """Notes when each iteration ran, and where. Its first step in a process takes as long as a compiler might."""

    iterations, first_call_s = 10**6, 2.0

    def work(self, block, state):
        if not hasattr(self, "compiled"):
            self.compiled = time.sleep(self.first_call_s)
        state.setdefault("pids", []).append(os.getpid())

    def step(self, block, state):
        began = time.perf_counter()
        super().step(block, state)
        state.setdefault("seconds", []).append(time.perf_counter() - began)
        return block.allreduce(len(set(state["pids"])) > 1, "any")

    def result(self, block, state):
        return block.gather(state)


class SlowFirstCallInALibrary(SlowFirstCall):
    """Like a compiler, it leaves no mark in the job's own objects.

    It is slow only in workers, so that a move that waits for a repeat does not thereby wait for the warm-up too.
    """

    first_call_s = 4.0

    def work(self, block, state):
        if sys.getrecursionlimit() != 4321 and Path("/proc/self/comm").read_text() == "ebb-worker\n":
            time.sleep(self.first_call_s)
            sys.setrecursionlimit(4321)
        state.setdefault("pids", []).append(os.getpid())


class SlowFirstCallThatWrites(SlowFirstCall):
    def work(self, block, state):
        super().work(block, state)
        if not hasattr(self, "log"):
            self.log = open(self.folder / "opened late", "a", buffering=1)  # noqa: SIM115
        print(block.index, block.iteration, file=self.log)
        print("printed", block.index, block.iteration)
        subprocess.run(f"echo {block.index} {block.iteration} >> '{self.folder}/by a program'", shell=True)
