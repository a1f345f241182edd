"""Small jobs that keep things outside their blocks' states, as MPI programs do."""

import builtins
import collections
import contextlib
import contextvars
import csv
import ctypes
import dataclasses
import decimal
import enum
import functools
import hashlib
import io
import itertools
import logging
import multiprocessing
import os
import random
import sqlite3
import sys
import tempfile
import threading
import time
import warnings
import weakref
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import ebbtide

CALLS = 0
TOTALS = np.zeros(3)


class Base(ebbtide.Job):
    blocks, iterations = 4, 400

    def __init__(self, folder):
        self.folder = Path(folder)
        self.prepare()

    def prepare(self):
        pass

    def setup(self, block):
        return {"x": float(block.index), "u": np.arange(40.0)}

    def step(self, block, state):
        state["x"] = state["x"] * 0.99 + float(self.work(block, state) or 0)
        block.Barrier()
        return block.iteration + 1 >= self.iterations

    def result(self, block, state):
        return block.gather(state["x"] + float(state["u"].sum()))

    def library(self):
        library = ctypes.CDLL(str(self.folder / "library.so"))
        for name in ("accumulate", "advance", "lazy_table", "draw"):
            getattr(library, name).restype = ctypes.c_double
        library.create.restype = ctypes.c_void_p
        library.advance.argtypes = ctypes.c_void_p, ctypes.c_double
        return library


def counter():
    calls = 0

    def count():
        nonlocal calls
        calls += 1
        return calls

    return count


class Counters(Base):
    on_class = 0

    def prepare(self):
        self.count, self.closure, self.ticks = 0, counter(), itertools.count()

    def work(self, block, state, seen=[]):  # noqa: B006
        global CALLS
        CALLS, self.count, Counters.on_class = CALLS + 1, self.count + 2, Counters.on_class + 3
        seen.append(1)
        TOTALS[block.iteration % 3] += block.index
        return CALLS + self.count + self.on_class + self.closure() + next(self.ticks) + len(seen) + TOTALS[1]


class BufferHeldOverACall(Base):
    def prepare(self):
        self.buffer = np.empty(40)

    def work(self, block, state):
        self.buffer[:] = block.index
        block.Barrier()
        return self.buffer.sum()


class Views(Base):
    """Views, made in the constructor and in `setup`, of an array that becomes the state."""

    def prepare(self):
        self.fields = np.zeros((2, 2000))
        self.u, self.previous = self.fields

    def setup(self, block):
        self.state = super().setup(block) | {"u": self.u, "v": np.ones((30, 30), order="F"), "log": []}
        self.inner, self.log = self.state["v"][1:-1, ::2], self.state["log"]
        return self.state

    def work(self, block, state):
        self.previous[:] = state["u"]
        self.u[1:] += block.index
        self.inner += 1
        self.log.append(1)
        self.state["x"] += 1
        return self.fields.sum() % 7 + state["v"].sum() + len(state["log"])


class SwapsWithItsCache(Base):
    def cache(self, block):
        return {"other": np.zeros(40), "large": np.zeros(5000)}

    def work(self, block, state):
        block.cache["other"][1:] += state["u"][1:] * 0.1
        state["u"], block.cache["other"] = block.cache["other"] % 3, state["u"]
        block.cache["large"][block.iteration] = block.index
        return block.cache["large"].sum()


class ReplacesItsCache(Base):
    def work(self, block, state):
        block.cache = (block.cache or 0) + 1
        return block.cache


class GlobalGenerators(Base):
    def prepare(self):
        random.seed(1)

    def setup(self, block):
        np.random.seed(block.index)
        return super().setup(block)

    def work(self, block, state):
        first = random.gauss(0, 1) + np.random.randn()
        block.Barrier()
        return first + np.random.rand(624).sum() * (block.iteration % 25 == 24)


class OwnGenerators(Base):
    def prepare(self):
        self.modern, self.legacy, self.plain = np.random.default_rng(1), np.random.RandomState(2), random.Random(3)
        self.draw = self.modern.normal

    def setup(self, block):
        self.late = np.random.default_rng(block.index)
        return super().setup(block) | {"late": self.late}

    def work(self, block, state):
        early = self.draw() + self.modern.random() + self.legacy.randn() + self.plain.random()
        return early + self.late.random() - state["late"].random()


class Phase(enum.Enum):
    EARLY, LATE = 1, 2


Point = collections.namedtuple("Point", "x y")


@dataclasses.dataclass(slots=True)
class Particle:
    place: float = 0.0
    path: list = dataclasses.field(default_factory=list)

    @property
    def length(self):
        return len(self.path)


class Objects(Base):
    def prepare(self):
        self.particles = [Particle() for _ in range(300)]
        self.recent, self.counts = collections.deque(maxlen=5), collections.defaultdict(int)
        self.table, self.growing = {n: n * n for n in range(5000)}, {}
        self.phase, self.doomed, self.text, self.bytes = Phase.EARLY, 1, io.StringIO(), bytearray(4)
        self.masked, self.number = np.ma.masked_less(np.arange(5.0), 2), ctypes.c_double()

    def setup(self, block):
        self.comm, self.lock, self.scale = block, threading.Lock(), lambda x: x * (1 + block.index)
        self.chosen, self.born_late = self.particles[7], Particle(1.0)
        del self.doomed
        return super().setup(block)

    def work(self, block, state):
        self.comm.Barrier()
        with self.lock:
            self.chosen.place += 1
        self.born_late.path.append(Point(1, block.iteration))
        self.recent.append(block.iteration)
        self.counts[block.iteration % 3] += 1
        self.growing[block.iteration] = self.phase = Phase.LATE if block.iteration > 3 else self.phase
        self.text.write("x")
        self.bytes[0] ^= block.iteration % 256
        self.masked += 1
        self.number.value += 0.5
        numbers = self.particles[7].place, self.born_late.length, self.born_late.path[0].x, *self.recent
        more = self.counts[1], self.table[70], len(self.growing), self.phase is Phase.LATE, len(self.text.getvalue())
        rest = self.bytes[0], self.masked.sum(), self.number.value, hasattr(self, "doomed"), self.scale(2)
        return sum((*numbers, *more, *rest))


@functools.cache
def table(size):
    return np.zeros(size)


@functools.lru_cache(2)
def factors(shift):
    import scipy.sparse.linalg

    return scipy.sparse.linalg.splu(scipy.sparse.eye(40, format="csc") * shift)


class Memos(Base):
    """One memoised value is changed later, and the others cannot be saved."""

    def work(self, block, state):
        table(3)[0] += block.index
        return table(3)[0] + factors(2 + block.iteration % 3).solve(state["u"]).sum()


class Settings(Base):
    def prepare(self):
        os.environ["RANKS_TEST"] = "0"

    def setup(self, block):
        decimal.getcontext().prec = 3 + block.index
        return super().setup(block)

    def work(self, block, state):
        os.environ["RANKS_TEST"] = str(int(os.environ["RANKS_TEST"]) + block.index)
        block.Barrier()
        return int(os.environ["RANKS_TEST"]) + decimal.Decimal(1) / 3


class ImportsInAStep(Base):
    def work(self, block, state):
        import helper

        return helper.count()


class ReadsOn(Base):
    """Reads a line, and a record, of files that stay open."""

    def prepare(self):
        self.lines, self.late = open(self.folder / "numbers"), None  # noqa: SIM115
        self.descriptor = os.open(self.folder / "numbers", os.O_RDONLY)

    def work(self, block, state):
        self.late = self.late or open(self.folder / "numbers", "rb")  # noqa: SIM115
        return int(next(self.lines)) + int(self.late.read(5)) + int(os.read(self.descriptor, 5))


class TemporaryFiles(Base):
    def prepare(self):
        self.temporary = tempfile.TemporaryDirectory()
        self.paths = {"table": Path(tempfile.mkdtemp()) / "table"}
        self.paths["table"].write_text("7")
        self.spill = tempfile.TemporaryFile()  # noqa: SIM115
        self.mapped = np.memmap(f"{self.temporary.name}/mapped", float, "w+", shape=3)

    def setup(self, block):
        self.again = os.path.join(self.paths["table"].parent, "table")
        return super().setup(block)

    def work(self, block, state):
        self.spill.write(b"x")
        self.spill.seek(0)
        self.mapped += block.index
        read = int(self.paths["table"].read_text()) + int(Path(self.again).read_text())
        return read + len(self.spill.read()) + self.mapped[0] + os.path.isdir(self.temporary.name)


class UnsavableFromTheBuild(Base):
    def prepare(self):
        import scipy.sparse.linalg

        self.pool, self.database = ThreadPoolExecutor(1), sqlite3.connect(":memory:", isolation_level=None)
        self.database.execute("create table steps(n)")
        self.solve = scipy.sparse.linalg.factorized(scipy.sparse.eye(40, format="csc") * 2)
        self.count = counter()
        self.operator = scipy.sparse.linalg.LinearOperator((1, 1), lambda x: x * self.count(), dtype=float)

    def cache(self, block):
        import scipy.spatial

        return scipy.spatial.cKDTree(np.random.default_rng(block.index).random((3000, 2)))

    def work(self, block, state):
        self.database.execute("insert into steps values (1)")
        (rows,) = self.database.execute("select count(*) from steps").fetchone()
        solved = self.pool.submit(self.solve, state["u"]).result().sum()
        return rows + solved + self.operator.matvec([1.0])[0] + block.cache.query([0.5, 0.5])[0]


class MadeByOtherHooks(Base):
    def constant(self, block):
        self.weights = np.full(5000, block.index + 1.0)
        return {"mesh": np.arange(5000.0)}

    def cache(self, block):
        self.half, self.file = block.constant["mesh"][::2], open(self.folder / "numbers")  # noqa: SIM115

    def setup(self, block):
        self.mesh = block.constant
        return super().setup(block) | {"u": block.constant["mesh"]}

    def work(self, block, state):
        state["u"] += 1
        return self.weights[7] + self.half[3] + self.mesh["mesh"][5] + int(self.file.readline())


class StaticVariables(Base):
    def prepare(self):
        self.compiled = self.library()
        self.compiled.allocate(50)
        self.solver = self.compiled.create()

    def setup(self, block):
        self.compiled.seed(block.index + 5)
        return super().setup(block)

    def work(self, block, state):
        compiled, x = self.compiled, ctypes.c_double(block.index)
        return compiled.count() + compiled.accumulate(7, x) + compiled.advance(self.solver, x) + compiled.draw()


class DeclaredLibrary(Base):
    def prepare(self):
        self.compiled = self.library()
        ebbtide.scratch_library("library.so")

    def work(self, block, state):
        return self.compiled.lazy_table(block.iteration % 100)


class Compiled(Base):
    """Numba's kernels, generators and classes."""

    def prepare(self):
        import numba

        @numba.experimental.jitclass([("total", numba.float64), ("sums", numba.float64[:])])
        class Sum:
            def __init__(self):
                self.total, self.sums = 0.0, np.zeros(3)

            def add(self, x):
                self.total += x
                self.sums[1] += self.total
                return self.sums[1]

        self.seed, self.draw = numba.njit(lambda n: np.random.seed(n)), numba.njit(lambda: np.random.random())
        self.sum = Sum()

    def setup(self, block):
        import numba

        index = block.index
        self.seed(index)
        self.shift = numba.njit(lambda x: x + index)
        return super().setup(block)

    def work(self, block, state):
        return self.sum.add(self.shift(self.draw())) % 7


class Sets(Base):
    def prepare(self):
        self.front = {(0, 0)}
        self.active = set(range(0, 900, 7))
        self.active -= set(range(300))

    def work(self, block, state):
        i, j = self.front.pop()
        self.front |= {(i + 1, j), (i, j + 1), (i - 1, j + 2)}
        self.active = self.active ^ {block.iteration * 131 % 5000}
        self.active.add(self.active.pop() + 977)
        self.fixed = getattr(self, "fixed", frozenset(range(0, 640, 32)) - frozenset(range(0, 640, 64)))
        return i + 3 * j + next(iter(self.active)) + next(iter(self.fixed))


class Tally(logging.Handler):
    count = 0

    def emit(self, record):
        self.count += 1


PER_THREAD, DEPTH = threading.local(), contextvars.ContextVar("depth", default=0)


class DataInResources(Base):
    def prepare(self):
        self.flag, self.number, self.tally = threading.Event(), multiprocessing.Value("i"), Tally()
        self.ages, self.key = weakref.WeakKeyDictionary(), Tally
        self.text, self.spool = io.StringIO(), tempfile.SpooledTemporaryFile(1 << 20)  # noqa: SIM115
        self.writer, self.database = csv.writer(self.text), sqlite3.connect(":memory:")
        self.database.execute("create table steps(number)")

    def work(self, block, state):
        if block.iteration == 2:
            self.flag.set()
        self.number.value += 1
        self.tally.emit(None)
        self.ages[self.key] = PER_THREAD.age = self.ages.get(self.key, 0) + getattr(PER_THREAD, "age", 1) % 7 + 1
        self.writer.writerow([1])
        self.spool.write(b"x")
        self.database.execute("insert into steps values (1)")
        (rows,) = self.database.execute("select count(*) from steps").fetchone()
        sizes = len(self.text.getvalue()) + self.spool.tell() + rows
        return self.flag.is_set() + self.number.value + self.tally.count + PER_THREAD.age + sizes


class NumbaContainers(Base):
    def prepare(self):
        import numba.typed

        self.kinds = numba.typed
        self.hits = numba.typed.List([0])

    def work(self, block, state):
        if not block.iteration:
            self.table = self.kinds.Dict()
        self.hits.append(block.index)
        self.table[block.iteration] = 1
        return len(self.hits) + len(self.table)


class PythonSettings(Base):
    def setup(self, block):
        if block.index:
            self.quiet = sys.stdout = open(os.devnull, "w")  # noqa: SIM115
        logging.getLogger().setLevel(10 * block.index + 10)
        self.log = io.StringIO()
        logging.getLogger("solver").addHandler(logging.StreamHandler(self.log))
        warnings.simplefilter("error" if block.index % 2 else "ignore", RuntimeWarning)
        np.set_printoptions(precision=block.index + 1)
        return super().setup(block)

    def work(self, block, state):
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            block.Barrier()
            print(np.array([np.pi]))
        logging.getLogger("solver").info("a line")
        DEPTH.set(DEPTH.get() + 1)
        total = len(printed.getvalue()) + self.log.tell() + DEPTH.get() + (sys.stdout is getattr(self, "quiet", None))
        with contextlib.suppress(RuntimeWarning):
            total += np.log(np.zeros(1)).size
        return total


class Forgetful:
    def __init__(self):
        self.history = []

    def __getstate__(self):
        return {"history": []}


class MadeInSetup(Base):
    def prepare(self):
        self.cells = tuple([0] for _ in range(300))

    def setup(self, block):
        self.phase = next(iter(Phase))
        self.model, self.unset, self.scratch = Forgetful(), np.nan, tempfile.mkdtemp()
        self.numbers, self.raw = (ctypes.c_double * 2)(), bytearray(8)
        self.views = np.ctypeslib.as_array(self.numbers), np.frombuffer(self.raw, np.uint8)
        return super().setup(block)

    def work(self, block, state):
        Path(self.scratch, "input").write_text("for a program")
        self.model.history.append(1)
        assert self.phase in list(Phase)
        self.cells[3][0] += 1
        self.numbers[0] += 1
        self.raw[0] = block.iteration % 256
        return len(self.model.history) + self.cells[3][0] + (self.unset is np.nan) + self.views[0][0] + self.views[1][0]


class Stage(enum.IntEnum):
    COARSE, FINE = 1, 2

    def __init__(self, _):
        self.visits = 0

    def calls(self):
        return CALLS


class Diverged(ArithmeticError):
    times = 0


class Cell(collections.namedtuple("Cell", "i j")):
    made = 0


class AttributesOfSpecialClasses(Base):
    def prepare(self):
        self.stage, self.costs, self.origin = Stage.FINE, {Stage.COARSE: 1, Stage.FINE: 4}, Cell(0, 1)

    def work(self, block, state):
        global CALLS
        self.stage = Stage(1 + block.iteration % 2)
        self.stage.visits += block.index
        Stage.rounds = getattr(Stage, "rounds", 0) + 1
        CALLS, Diverged.times, Cell.made = CALLS + 1, Diverged.times + block.index, Cell.made + 1
        try:
            raise Diverged
        except Diverged as error:
            classes = error.times + self.origin.made + self.origin.j
        return Stage.FINE.visits + Stage.rounds + self.costs[self.stage] + self.stage.calls() + classes


class SetsBuiltins(Base):
    def prepare(self):
        builtins.TRACE = []
        vars(builtins)["STEPS"] = 0

    def setup(self, block):
        if block.index % 2:
            builtins.print = lambda *_, **__: "muted"
        return super().setup(block)

    def work(self, block, state):
        builtins.STEPS += block.index
        TRACE.append(1)  # noqa: F821
        block.Barrier()
        return STEPS + len(TRACE) + (print(end="") == "muted")  # noqa: F821


MODELS, DEMAND, SEEDED = [], np.zeros(2), np.random.default_rng(5)
LOG, SERIALS = logging.getLogger("model"), itertools.count()


class ConstructorAddsToGlobals(Base):
    """Its open file makes `ebbtide.run` construct it again for each block."""

    instances = 0

    def prepare(self):
        global CALLS
        self.numbers, self.tally = open(self.folder / "numbers"), Tally()  # noqa: SIM115
        MODELS.append(self)
        CALLS, ConstructorAddsToGlobals.instances, DEMAND[0] = CALLS + 1, self.instances + 1, DEMAND[0] + 1
        os.environ["RANKS_ADDED"] = os.environ.get("RANKS_ADDED", "") + "x"
        self.first = SEEDED.random() + next(SERIALS) + len(os.environ["RANKS_ADDED"])
        LOG.addHandler(self.tally)

    def setup(self, block):
        LOG.setLevel(logging.INFO if block.index % 2 else logging.ERROR)
        return super().setup(block)

    def work(self, block, state):
        logging.getLogger("model").info("a line")
        added = len(MODELS) + CALLS + self.instances + DEMAND[0] + len(LOG.handlers) + self.tally.count
        return (
            added
            + self.first
            + SEEDED.random()
            + int(next(self.numbers))
            + next(SERIALS)
            + len(os.environ["RANKS_ADDED"])
        )


class Tee:
    def __init__(self, stream):
        self.stream, self.written = stream, 0

    def write(self, text):
        self.written += len(text)
        return len(text) if text == "~" else self.stream.write(text)

    def flush(self):
        self.stream.flush()


class WrapsItsOutput(Base):
    def prepare(self):
        self.tee = sys.stdout = Tee(sys.stdout)

    def work(self, block, state):
        sys.stdout.write("~")
        return self.tee.written + isinstance(self.tee.stream, Tee)


class WrapsItsOutputAndOpensAFile(Base):
    work = WrapsItsOutput.work

    def prepare(self):
        WrapsItsOutput.prepare(self)
        self.numbers = open(self.folder / "numbers")  # noqa: SIM115


class ClosedTemporaryFiles(Base):
    def prepare(self):
        self.temporary = tempfile.TemporaryDirectory()
        Path(self.temporary.name, "first").touch()
        self.descriptor, self.raw = tempfile.mkstemp()
        self.database = sqlite3.connect(Path(self.temporary.name, "database"))
        self.database.executescript("pragma synchronous=off; create table steps(number)")

    def setup(self, block):
        self.late = Path(tempfile.mkdtemp(), "inner")
        self.late.mkdir()
        return super().setup(block)

    def work(self, block, state):
        named = Path(os.environ.get("TMPDIR", self.late), f"spill-{self.folder.name}-{block.index}.npy")
        total = np.load(named) if block.iteration else 0
        np.save(named, total + block.index)
        for folder in (self.temporary.name, self.late):
            with open(Path(folder, "history"), "a") as history:
                total += history.write("x") + history.tell()
        if block.iteration == 2:
            Path(self.temporary.name, "first").unlink()
        os.write(self.descriptor, b"y")
        self.database.execute("insert into steps values (1)")
        (rows,) = self.database.execute("select count(*) from steps").fetchone()
        return total + Path(self.temporary.name, "first").exists() + Path(self.raw).read_bytes().count(b"y") + rows


class KeysById(Base):
    def prepare(self):
        self.early = Particle()
        self.ages = {id(self.early): 0}

    def setup(self, block):
        self.late = np.zeros(3)
        self.identity = id(self.late)
        return super().setup(block)

    def work(self, block, state):
        for one in (self.early, self.late, state["u"]):
            self.ages[id(one)] = self.ages.get(id(one), 0) + 1
        return len(self.ages) + self.ages[id(self.late)] + self.ages[id(self.early)] + (self.identity == id(self.late))


TIME_STEP, LARGE = 1.0, np.zeros(200_000)


def advanced(x):
    return x + TIME_STEP + LARGE[0]


class ChangesWhatNumbaHasNotFrozen(Base):
    """Numba reads a large array where it lies, and reads the other globals again when it is told to compile again."""

    def prepare(self):
        import numba

        self.kernel = numba.njit(advanced)

    def work(self, block, state):
        global TIME_STEP
        if block.iteration == 2:
            TIME_STEP = 0.5
            self.kernel.recompile()
        LARGE[0] += 1
        return self.kernel(1.0)


class NestedNumbaLists(Base):
    def prepare(self):
        import numba.typed

        self.kind = numba.typed.List
        self.cells = self.kind([self.kind([1.0]), self.kind([2.0])])
        self.first = self.cells[0]

    def work(self, block, state):
        if not block.iteration:
            self.late = self.kind([self.kind([np.float32(1)])])
        self.cells[block.iteration % 2].append(block.index)
        self.late[0].append(np.float32(2))
        return len(self.first) + self.cells[1][-1] + len(self.late[0])


# Jobs that must stop, and name what could not travel.


class FactorisesOnFirstUse(Base):
    named, factors = "self.factors holds a", None

    def work(self, block, state):
        self.factors = self.factors or factors.__wrapped__(2.0)
        return self.factors.solve(state["u"]).sum()


class UpdatesAHash(Base):
    def prepare(self):
        self.hash = hashlib.sha256()

    def work(self, block, state):
        self.hash.update(b"step")
        return self.hash.digest()[0]


class AdvancesAnArrayIterator(Base):
    def prepare(self):
        self.times = np.arange(1000.0).flat

    def work(self, block, state):
        return next(self.times)


class MakesAClass(Base):
    def work(self, block, state):
        self.point = getattr(self, "point", None) or collections.namedtuple("Point", "x")(1)
        return self.point.x


class ChangesWhatNumbaFroze(Base):
    prepare = ChangesWhatNumbaHasNotFrozen.prepare

    def work(self, block, state):
        global TIME_STEP
        TIME_STEP *= 0.99
        return self.kernel(1.0)


class KeepsATemporaryHdf5FileOpen(Base):
    def prepare(self):
        import h5py

        self.file = h5py.File(tempfile.mkdtemp() + "/spill.h5", "w")

    def work(self, block, state):
        self.file.attrs["steps"] = self.file.attrs.get("steps", 0) + 1
        return self.file.attrs["steps"]


class MemoisesWhatChanges(Base):
    shift = 2.0

    @functools.cache  # noqa: B019
    def solver(self):
        return factors.__wrapped__(self.shift)

    def work(self, block, state):
        self.shift += 1
        return self.solver().solve(state["u"]).sum()


class AdvancesAGenerator(Base):
    def prepare(self):
        self.rates = (0.5**n for n in itertools.count())

    def work(self, block, state):
        return next(self.rates)


class OpensADescriptorInSetup(Base):
    def setup(self, block):
        self.descriptor = os.open(self.folder / "numbers", os.O_RDONLY)
        return super().setup(block)

    def work(self, block, state):
        return int(os.read(self.descriptor, 5))


class AllocatesOnFirstUse(Base):
    def prepare(self):
        self.compiled = self.library()

    def work(self, block, state):
        return self.compiled.lazy_table(3)


# Jobs for tests of their own.


class StateInAPackage(Base):
    """It first matters in iteration 150."""

    def setup(self, block):
        logging.addLevelName(99, "set")
        return super().setup(block)

    def work(self, block, state):
        return block.iteration == 150 and logging.getLevelName(99) == "set"


class Unseeded(Base):
    """What each block's constructor draws differs from the others' draws, and stays the same."""

    def prepare(self):
        self.began, self.seed = time.time(), random.getrandbits(32)
        self.noise = np.random.default_rng().random(5000)

    def setup(self, block):
        return super().setup(block) | {"drawn": self.drawn()}

    def drawn(self):
        return [self.began, self.seed, float(self.noise.sum())]

    def work(self, block, state):
        pass

    def result(self, block, state):
        assert state["drawn"] == self.drawn()
        return [len(set(block.allgather(drawn))) for drawn in state["drawn"][1:]]


class WritesFiles(Base):
    """Each block writes a row for each iteration, to files that its cache hook has emptied and keeps open."""

    def cache(self, block):
        import h5py

        text, file = open(self.folder / f"{block.index}.txt", "w"), h5py.File(self.folder / f"{block.index}.h5", "w")  # noqa: SIM115
        print("header", file=text)
        return text, file.create_dataset("rows", self.iterations, int)

    def work(self, block, state):
        text, rows = block.cache
        print(block.iteration, file=text, flush=block.iteration + 1 == self.iterations)
        rows[block.iteration] = block.iteration + 1

    def result(self, block, state):
        block.cache[1].file.close()


class Tables(Base):
    """Has 8 MB in each of a table that never changes, a cache that never changes, scratch space and a shared value."""

    def prepare(self):
        self.table, self.work_space = np.arange(1e6), ebbtide.scratch(10**6)
        self.shared, self.names = ebbtide.once(np.ones, 10**6), {n: str(n) for n in range(50_000)}

    def cache(self, block):
        return {"table": self.table * block.index, "unused": np.empty(10**6)}

    def work(self, block, state):
        self.work_space[:100] = block.cache["table"][:100] + self.shared[:100]
        return self.work_space[:100].sum() + len(self.names[77])


class CountsInFiles(Base):
    """Counts its steps in a file of each kind, through what its constructor has opened or by name."""

    iterations = 24

    def prepare(self):
        self.mapped = np.memmap(self.folder / "mapped", np.int64, "r+")
        self.descriptor = os.open(self.folder / "descriptor", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self.database = sqlite3.connect(self.folder / "database", isolation_level=None)
        self.database.executescript("pragma synchronous=off; create table if not exists steps(line)")

    def work(self, block, state):
        line = f"{block.index} {block.iteration}"
        self.mapped[block.index] += 1
        os.write(self.descriptor, f"{line}\n".encode())
        self.database.execute("insert into steps values (?)", (line,))
        print("printed", line)
        os.system(f"echo {line} >> '{self.folder}/by a program'")


class CountsThroughOnce(Base):
    """Counts its steps through a descriptor and a pool from `once`."""

    iterations = 24

    def prepare(self):
        self.descriptor = ebbtide.once(os.open, str(self.folder / "descriptor"), os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self.pool = ebbtide.once(ThreadPoolExecutor, 1)

    def work(self, block, state):
        self.pool.submit(int).result()
        os.write(self.descriptor, f"{block.index} {block.iteration}\n".encode())
        self.pool.submit((self.folder / f"{block.index} {block.iteration}").touch).result()
