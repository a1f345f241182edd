"""Small jobs, each with one way of keeping its variables."""

import collections
import ctypes
import datetime
import functools
import importlib.util
import json
import os
import random
import re
import sqlite3
import subprocess
import tempfile
import threading
import time
import types
import weakref
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

import ebbtide

RATE = 1.0
MODEL = """
t = 0
class Tally: calls = 0
def advance():
    global t
    t += 1
    Tally.calls += 2
    return t + Tally.calls
"""


class Base(ebbtide.Job):
    blocks = 2

    def __init__(self, folder):
        self.folder = Path(folder)
        self.build()

    def build(self):
        pass

    def begin(self, block):
        pass

    def setup(self, block):
        self.begin(block)
        return {}

    def step(self, block, state):
        block.emit(repr(self.see(block)))


@functools.lru_cache
def weights(width):
    return np.full(3, width)


class MemoOfConstructorAndCache(Base):
    def build(self):
        self.weights = weights(0.5)

    def cache(self, block):
        return weights(2.0)

    def see(self, block):
        return self.weights.sum(), block.cache.sum()


class ReboundByCache(Base):
    def build(self):
        self.k, self.fields = np.ones(3), {("u", 0): np.ones(3)}

    def cache(self, block):
        self.first, self.k, self.fields["v", 0] = self.k, self.k * 2, np.zeros(3)

    def see(self, block):
        return self.k - self.first, self.fields


class ViewsFromKernels(Base):
    def build(self):
        import numba

        self.interior = numba.njit(lambda u: u[1:-1])

    def setup(self, block):
        self.inner = self.interior(u := np.zeros(5))
        return {"u": u}

    def step(self, block, state):
        self.inner += 1
        block.emit(state["u"].sum())


class ModuleByPath(Base):
    def load(self):
        (file := Path(tempfile.gettempdir(), "model.py")).write_text(MODEL)
        spec = importlib.util.spec_from_file_location("model", file)
        spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
        return module

    def build(self):
        self.model, self.advance = self.load(), self.load().advance

    def see(self, block):
        return self.model.advance(), self.model.t, self.advance()


@functools.lru_cache
def compiled(formula):
    import sympy

    return sympy.lambdify("x", formula)


class GeneratedFunctions(Base):
    def see(self, block):
        return compiled(f"sin(x) + {block.index}")(block.iteration)


class Cell:
    def __init__(self, left):
        self.u, self.left = 0, left


class LinkedObjects(Base):
    def begin(self, block):
        self.last = None
        for _ in range(5000):
            self.last = Cell(self.last)

    def see(self, block):
        cell, total = self.last, 0
        while cell := cell.left:
            cell.u += 1
            total += cell.u
        return total


class SetHashedByAddress(Base):
    def begin(self, block):
        self.active = {Cell(None) for _ in range(200)}
        self.frozen = frozenset(self.active)
        self.orders = list(self.active), list(self.frozen)

    def see(self, block):
        return (list(self.active), list(self.frozen)) == self.orders, self.orders[0][0] in self.active


class ChangesItsOnceValue(Base):
    def build(self):
        self.cells = ebbtide.once(lambda: {"cell": Cell(np.zeros(2))})

    def see(self, block):
        (cell := self.cells["cell"]).u += 1
        cell.left += 1
        return cell.u, cell.left, type(cell) is Cell


class CarriesDataInScratch(Base):
    def build(self):
        self.small, self.filled = ebbtide.scratch(3), ebbtide.scratch(2000)
        self.large = ebbtide.scratch((700, 301), "f4", "F")
        self.filled[:] = 1

    def begin(self, block):
        self.later = ebbtide.scratch(1025, np.uint8)[1:]

    def see(self, block):
        self.small += 1
        self.later[-1] += 2
        self.large[-1, -1 - 50 * block.iteration] = 1 + block.index
        self.filled[: 600 * block.iteration] = 0
        return self.small, self.later.sum(), np.argwhere(self.large), self.large.sum(), self.filled.sum()


class HoldsAMethodOfALostObject(Base):
    def build(self):
        self.unused = zlib.compressobj().compress

    def see(self, block):
        return block.iteration


class Counting(dict):
    version = 0

    def __setitem__(self, key, value):
        self.version += 1
        super().__setitem__(key, np.array(value))


class Window(collections.deque):
    def __init__(self):
        super().__init__(maxlen=2)
        self.total = 0

    def extend(self, values):
        self.total += sum(values)
        super().extend(values)


class Forgetful:
    t = 0

    def __reduce__(self):
        return Forgetful, ()


class SubclassesOfCollections(Base):
    def build(self):
        self.held = [(Counting(), Window(), Forgetful())]

    def begin(self, block):
        self.held.append((Counting(), Window(), Forgetful()))
        for fields, _, _ in self.held:
            fields["u"] = [0]
            fields.u = fields["u"]

    def see(self, block):
        for fields, window, clock in self.held:
            fields.u += 1
            fields["t"], clock.t = block.iteration, clock.t + 1
            window.extend([1 + block.iteration])
        return [(fields, fields.version, list(window), window.total, clock.t) for fields, window, clock in self.held]


class Doubled(float):
    def __new__(cls, number):
        return super().__new__(cls, 2 * number)


class Evens(set):
    def __init__(self, halves):
        super().__init__(2 * half for half in halves)


class Diverged(Exception):
    def __init__(self, where, when):
        super().__init__(f"{where} at {when}")


class Dice(random.Random):
    pass


class Day(datetime.date):
    pass


class SubclassesOfValues(Base):
    def begin(self, block):
        self.values = Doubled(1), Evens([1]), Diverged("u", 3), Day(2000, 1, 1), Dice(block.index)
        for value in self.values:
            value.note = block.index

    def see(self, block):
        return self.values[:-1], self.values[-1].random(), [value.note for value in self.values]


class WeakReferenceWithACallback(Base):
    def begin(self, block):
        self.cell, self.deaths = Cell(0), []
        self.reference = weakref.ref(self.cell, lambda _: self.deaths.append(1))

    def see(self, block):
        self.cell = None if block.iteration == 3 else self.cell
        return self.deaths


class Particle:
    alive = 0

    def __init__(self, after):
        self.after = after
        Particle.alive += 1

    def __del__(self):
        Particle.alive -= 1


class DropsWhatItsBuildMade(Base):
    def build(self):
        self.first, self.cells = None, [Cell(n) for n in range(300)]
        for _ in range(9):
            self.first = Particle(self.first)
        self.ages = dict.fromkeys(self.cells[:9], 0)
        self.weakly = weakref.WeakSet(self.cells), weakref.WeakKeyDictionary(self.ages)
        self.reference = weakref.ref(self.cells[1])

    def see(self, block):
        del self.ages[self.cells[0]]
        self.first, self.cells = self.first.after, self.cells[1:]
        return Particle.alive, list(map(len, self.weakly)), self.reference() is None


class Mirror:
    def __init__(self, cell):
        self.owner, self.seen = weakref.ref(cell), []

    def __reduce__(self):
        return Mirror, (self.owner(),)


class LossyObjectWithAWeakReference(Base):
    def begin(self, block):
        self.cell = Cell(0)
        self.mirror = Mirror(self.cell)

    def see(self, block):
        return self.mirror.seen.append(1), self.mirror.seen


class Decodes(Base):
    def build(self):
        self.decoder = msgspec.json.Decoder()

    def see(self, block):
        return self.decoder.decode("[1]")


class Wing:
    angle = property(lambda self: vars(self)["angle"], lambda self, degrees: vars(self).update(angle=degrees / 57))

    def __init__(self):
        self.angle = 10


class Borg:
    def __init__(self, shared):
        self.__dict__ = shared


class UnusualAttributes(Base):
    def build(self):
        self.shared, self.records = {}, np.rec.fromarrays([np.zeros(2)], names="x")
        self.built, self.x = self.make(), self.records["x"]

    def make(self):
        return Wing(), np.poly1d([1, 2]), Borg(self.shared), Borg(common := {}), Borg(common)

    def begin(self, block):
        self.later = self.make()

    def see(self, block):
        self.shared["n"], seen = block.iteration, []
        self.x += 1
        for wing, line, borg, first, second in (self.built, self.later):
            first.n = block.iteration
            seen += [wing.angle, line(1), borg.n, second.n]
        return seen, self.records


class PlacesInCollections(Base):
    def build(self):
        self.free = set(range(400))

    def begin(self, block):
        self.ordered, self.plain = collections.OrderedDict.fromkeys("abcdefg", 0), dict.fromkeys("abcdefg", 0)
        self.walks = iter(self.ordered.items()), reversed(self.ordered.values()), reversed(self.plain.values())

    def see(self, block):
        for table in (self.ordered, self.plain):
            table.update({key: key * block.iteration for key in table})
        self.free.add(taken := self.free.pop())
        return taken, [next(walk) for walk in self.walks]


class ViewsOfObjects(Base):
    def build(self):
        self.cells, self.table = np.zeros((3, 4), object, "F"), np.zeros(3, [("name", object), ("x", float)])
        self.names = np.array(["a"] * 3, np.dtypes.StringDType())
        self.views = self.cells[1:, ::-2], self.table["x"], self.names[1:]
        self.cells[0, 0] = Cell(self.cells[2])

    def see(self, block):
        self.views[0][0] += 1
        self.views[1][1] += 1
        self.views[2][0] += "long enough"
        self.cells[0, 0].u += 1
        return self.cells[1:], self.table, self.names


class ShapeSetInPlace(Base):
    def cache(self, block):
        return np.arange(2400.0), np.ones(2400)

    def begin(self, block):
        block.cache[0].shape, block.cache[1].dtype = (40, 60), np.int64

    def see(self, block):
        return block.cache[0][1].sum(), block.cache[1][0]


class Pair(tuple):
    def __new__(cls, first, second):
        return super().__new__(cls, (first, second))


class ReferencesToOthers(Base):
    def build(self):
        self.steps, self.values = functools.partial(int), dict.fromkeys(range(9), 0)
        self.steps.done, self.weak, self.walk = 0, weakref.ref(self.steps), iter(self.values.items())
        self.pair, self.double = Pair([], 1), np.vectorize(lambda x: 2 * x, otypes=[float])

    def see(self, block):
        self.steps.done += 1
        self.values[block.iteration + 1] = block.iteration
        return self.weak().done, next(self.walk), self.pair, self.double([block.iteration])


class ChoosesItsBitGenerator(Base):
    def begin(self, block):
        np.random.set_bit_generator(np.random.PCG64(1)) if block.index == 0 else np.random.seed(1)

    def see(self, block):
        return np.random.rand(), np.random.normal()


def rows():
    return sqlite3.connect(":memory:").execute("values (0), (1), (2), (3), (4), (5), (6)")


class CursorThatExecutesAgain(Base):
    def build(self):
        self.cursor = rows()

    def see(self, block):
        self.cursor.execute("values (?), (9), (8)", [block.iteration])
        return self.cursor.fetchone(), next(self.cursor)


class CursorThatIsUsedUp(Base):
    build = CursorThatExecutesAgain.build

    def see(self, block):
        return self.cursor.fetchall()


class PipeThatAnswers(Base):
    def build(self):
        self.echo = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def see(self, block):
        self.echo.stdin.write(b"%d\n" % block.iteration)
        return self.echo.stdout.readline()


class SeededByTheProcess(Base):
    def build(self):
        self.seed = os.getpid() + 10**8
        self.field = np.random.default_rng(self.seed).random(10_000)

    def see(self, block):
        return (self.field == np.random.default_rng(self.seed).random(10_000)).all()


class SetByConstant(Base):
    def constant(self, block):
        self.dt, self.mesh = 0.5 + block.index, Path(tempfile.mkdtemp(), "mesh")
        self.mesh.write_text("cells")
        os.environ["CELLS"] = "7"

    def cache(self, block):
        return factors([self.dt])

    def see(self, block):
        return block.cache.solve(np.ones(1)), self.mesh.read_text(), os.environ["CELLS"]


def factors(diagonal):
    import scipy.sparse.linalg

    return scipy.sparse.linalg.splu(scipy.sparse.diags_array(np.array(diagonal)).tocsc())


class CachesADraw(Base):
    def build(self):
        self.diagonal = 1 + np.random.default_rng().random(2000)

    def cache(self, block):
        return factors(self.diagonal)

    def see(self, block):
        return np.allclose(block.cache.solve(self.diagonal), 1)


class CacheOverwritesConstant(Base):
    def constant(self, block):
        return np.asfortranarray([[1.0, 2.0], [3.0, 5.0]])

    def cache(self, block):
        import scipy.linalg

        return scipy.linalg.lu_factor(block.constant, overwrite_a=True)

    def see(self, block):
        return block.cache[0], np.array(block.constant)


class AlignedBuffers(Base):
    """Each view's address is kept where only the build can know it, as compiled code would keep it."""

    def build(self):
        raws = [np.zeros(200 + 16 * n, np.uint8) for n in range(12)]
        self.fields = [raw[-raw.ctypes.data % 64 :][:64] for raw in raws]
        self.pointers = [ctypes.c_void_p(field.ctypes.data) for field in self.fields]

    def see(self, block):
        for field in self.fields:
            field[block.iteration] = block.iteration + 1
        return [ctypes.string_at(pointer, 8) for pointer in self.pointers]


class SharesNothingOfItsSettings(Base):
    def see(self, block):
        os.environ["CASE"] = str(block.index)
        np.random.seed(block.index)
        return ebbtide.once(os.getenv, "CASE"), noise()


@functools.cache
def noise():
    import scipy.cluster.vq

    time.sleep(0.06)
    return scipy.cluster.vq.kmeans2(np.arange(50.0), 3, iter=1, minit="points")[0]


class KernelWithAnOverload(Base):
    def begin(self, block):
        import numba.extending

        global RATE
        RATE = block.index + 2.0
        numba.extending.overload(law)(lambda: lambda: RATE)
        self.kernel = numba.njit(lambda: law())

    def step(self, block, state):
        block.emit(block.iteration or self.kernel())


def law():
    pass


class UnchangingObjects(Base):
    def build(self):
        self.child = subprocess.Popen(["echo"], stdout=subprocess.PIPE)
        self.child.wait()
        self.cell = Cell(None)
        self.others = re.match("a", "a"), json.JSONDecoder(), np.frompyfunc(abs, 1, 1), weakref.proxy(self.cell)

    def see(self, block):
        match, decoder, ufunc, proxy = self.others
        return self.child.returncode, match[0], decoder.decode("1"), ufunc(-1), proxy.u


class Cursor(Base):
    build = CursorThatExecutesAgain.build

    def see(self, block):
        return self.cursor.fetchone()


class Pipe(Base):
    def build(self):
        self.lines = subprocess.Popen(["seq", "9"], stdout=subprocess.PIPE, text=True).stdout

    def see(self, block):
        return self.lines.readline()


class Compressor(Base):
    def build(self):
        self.stream = zlib.compressobj()

    def see(self, block):
        return self.stream.compress(b"step") + self.stream.flush(zlib.Z_SYNC_FLUSH)


class CatchesEverything(Base):
    def begin(self, block):
        self.numbers = (n for n in range(9))

    def see(self, block):
        try:
            return next(self.numbers)
        except BaseException:
            return None


class NestedTooDeeply(Base):
    def begin(self, block):
        self.nest = functools.reduce(lambda inner, _: [inner], range(5000), [])

    def see(self, block):
        return len(self.nest)


class FactorisesADraw(Base):
    def build(self):
        self.diagonal = 1 + np.random.default_rng().random(4)
        self.factors = factors(self.diagonal)

    def see(self, block):
        return np.allclose(self.factors.solve(self.diagonal), 1)


@functools.lru_cache
def preconditioner():
    return types.SimpleNamespace(rate=RATE, lock=threading.Lock())


class LaggedMemo(Base):
    def see(self, block):
        global RATE
        RATE += 1
        return preconditioner().rate


class CatchesALaggedMemo(LaggedMemo, Base):
    def see(self, block):
        try:
            return super().see(block)
        except BaseException:
            return None


class FrozenByVectorize(Base):
    def build(self):
        import numba

        self.grow = numba.vectorize(lambda x: x + RATE)

    def see(self, block):
        global RATE
        RATE += 1
        return self.grow(1.0)


class FrozenByJitclass(FrozenByVectorize, Base):
    def build(self):
        import numba.experimental

        @numba.experimental.jitclass([("x", numba.float64)])
        class Tank:
            def __init__(self):
                self.x = 0.0

            def grow(self, by):
                return by + RATE

        self.tank = Tank()

    def grow(self, by):
        return self.tank.grow(by)


# Jobs for tests of their own.


def tools():
    return {"pool": ThreadPoolExecutor(1), "file": tempfile.TemporaryFile(), "made": time.time()}


class SharesTools(Base):
    def build(self):
        self.pool, self.file = ebbtide.once(ThreadPoolExecutor, 1), ebbtide.once(tools)["file"]

    def see(self, block):
        return self.pool.submit(abs, -1).result(), self.file.closed
