"""Jobs that `make_stored_habits.py` suspends with releases 0.4.0 and 0.5.0. Each keeps more than its state."""

import ctypes
import functools
import os
import sqlite3
import threading
import time
import types
import zlib
from pathlib import Path

import numpy as np

import ebbtide

ITERATIONS = 40
RATE = 1.0


class Base(ebbtide.Job):
    blocks = 1
    writes = False  # any file

    def __init__(self, label=1):
        self.label = label
        self.build()

    def build(self):
        pass

    def setup(self, block):
        return {"x": 0.0}

    def step(self, block, state):
        time.sleep(float(os.environ.get("NAP_S", "0")))
        state["x"] += float(self.see(block))
        return block.iteration + 1 >= ITERATIONS

    def result(self, block, state):
        return state["x"]


class Log(Base):
    writes = True

    def build(self):
        self.log = open("log.txt", "w")  # noqa: SIM115

    def see(self, block):
        return self.log.write(f"{block.iteration}\n")


class Deck(Base):
    writes = True

    def build(self):
        Path("deck.txt").write_text(str(self.label))

    def see(self, block):
        Path(f"page-{block.iteration}.txt").write_text("text")
        return Path("deck.txt").read_text()


class Cell:
    pass


class SetOfObjects(Base):
    def setup(self, block):
        self.cells = Cell.all = {Cell() for _ in range(200)}
        self.order = list(self.cells)
        return super().setup(block)

    def see(self, block):
        return list(self.cells) == self.order and Cell.all is self.cells


class UnusedMethod(Base):
    def build(self):
        self.unused = zlib.compressobj().compress

    def see(self, block):
        return 1


class ReadsBack(Base):
    writes = True

    def see(self, block):
        with open("history.txt", "a") as file:
            print(block.iteration, file=file)
        return np.loadtxt("history.txt").sum()


class FailedReader(ReadsBack):
    """The files of a job that fails are not stored."""

    def see(self, block):
        assert "NAP_S" not in os.environ or block.iteration < ITERATIONS - 5
        return super().see(block)


class CountsInAFile(Base):
    writes = True

    def build(self):
        Path("count.txt").write_text("0")

    def see(self, block):
        Path("count.txt").write_text(str(count := int(Path("count.txt").read_text()) + 1))
        return count


class Database(Base):
    writes = True

    def build(self):
        self.db = sqlite3.connect("rows.db", isolation_level=None)
        self.db.execute("create table if not exists t(a)")

    def see(self, block):
        self.db.execute("insert into t values (1)")
        return self.db.execute("select count(*) from t").fetchall()[0][0]


class MemoryMap(Base):
    writes = True

    def build(self):
        self.field = np.memmap("field.bin", float, "w+", shape=2)

    def see(self, block):
        self.field += 1
        return self.field[0]


class Cursor(Base):
    def build(self):
        self.cursor = sqlite3.connect(":memory:").execute("values (1), (2)")

    def see(self, block):
        return len(self.cursor.fetchall())


class OnceValue(Base):
    def build(self):
        self.shared = ebbtide.once(lambda: types.SimpleNamespace(cell=Cell()))

    def see(self, block):
        self.shared.cell.count = getattr(self.shared.cell, "count", 0) + 1
        return self.shared.cell.count


class FactorisesADraw(Base):
    def build(self):
        self.diagonal = 1 + np.random.default_rng().random(3)

    def cache(self, block):
        import scipy.sparse.linalg

        return scipy.sparse.linalg.splu(scipy.sparse.diags(self.diagonal, format="csc"))

    def see(self, block):
        return np.allclose(block.cache.solve(self.diagonal), 1)


class OverwritesConstant(Base):
    def constant(self, block):
        return np.asfortranarray([[1.0, 2.0], [4.0, 6.0]])

    def cache(self, block):
        import scipy.linalg

        return scipy.linalg.lu_factor(block.constant, overwrite_a=True)

    def see(self, block):
        return block.constant.sum()


class AlignedBuffers(Base):
    def build(self):
        raws = [np.zeros(2200 + 16 * n, np.uint8) for n in range(12)]
        self.fields = [raw[-raw.ctypes.data % 2048 :][:8] for raw in raws]
        self.pointers = [ctypes.c_void_p(field.ctypes.data) for field in self.fields]

    def see(self, block):
        for field in self.fields:
            field += 1
        return sum(ctypes.string_at(pointer, 1)[0] for pointer in self.pointers)


class ViewOfObjects(Base):
    def build(self):
        self.cells = np.zeros(3, object)
        self.inner = self.cells[1:]

    def see(self, block):
        self.inner += 1
        return self.cells.sum()


class NewShape(Base):
    blocks = 2

    def build(self):
        self.table = np.arange(2400.0)

    def setup(self, block):
        self.table.shape = 40, 60
        return super().setup(block)

    def see(self, block):
        return self.table[1].sum()


@functools.lru_cache
def first_rate():
    return types.SimpleNamespace(rate=RATE, lock=threading.Lock())


class LaggedMemo(Base):
    def see(self, block):
        global RATE
        RATE += 1
        return first_rate().rate


class FrozenGlobal(Base):
    def build(self):
        import numba

        self.grow = numba.vectorize(lambda x: x + RATE)

    def see(self, block):
        global RATE
        RATE += 1
        return self.grow(1.0)


class LateLog(Base):
    writes = True

    def setup(self, block):
        Log.build(self)
        return super().setup(block)

    see = Log.see


class MeasuresAFile(Base):
    writes = True

    def build(self):
        import sizes

        self.size_of = sizes.size_of

    def see(self, block):
        with open("history.txt", "a") as file:
            print(block.iteration, file=file)
        return self.size_of("history.txt")


class EmptyFolder(Base):
    writes = True

    def setup(self, block):
        os.mkdir("results")
        return super().setup(block)

    def see(self, block):
        return block.iteration + 1 == ITERATIONS and Path("results/sum").write_text("1")


class ReadsAnOnceValue(Base):
    def build(self):
        self.mesh = ebbtide.once(lambda: types.SimpleNamespace(x=np.arange(3.0)))
        self.kinds = (frozenset({int, float}),)

    def see(self, block):
        inner = self.mesh.x[self.mesh.x > 0]
        inner += 1
        return inner.sum()


class ViewFromAKernel(Base):
    def setup(self, block):
        import numba

        self.field = np.zeros(3)
        self.inner = numba.njit(lambda field: field[1:])(self.field)
        return super().setup(block)

    def see(self, block):
        self.inner += 1
        return self.field.sum()


NAMES = [cls.__name__ for cls in (*Base.__subclasses__(), FailedReader)]
