"""Values of `ebbtide.once` that the job goes on to change."""

from tests.corpus.classes import pairs
from tests.corpus.writing import borrow, cases, enter, habit

JOB = """
import collections, functools, hashlib, itertools, os, random, threading, time, zlib
import numpy as np, ebbtide
from pathlib import Path
LARGE, LOCK, INDEX, FACTOR = 200_000, threading.Lock(), 0, 1
{imports}
class Own:
    def __init__(self, u): self.u, self.part = u, u[1:]
def add(array, by):
    array += by
    return float(array.sum())
def counter():
    seen = []
    return lambda: seen.append(1) or len(seen) + INDEX
def set_factor():
    global FACTOR
    FACTOR = 5
def make():
    return {made}
class Job(ebbtide.Job):
    blocks = 2
    def __init__(self):
        np.random.seed(1)
        self.input = np.ones(3)
        self.value = {call}
    def setup(self, block):
        global INDEX
        INDEX = block.index
        return {{}}
    def step(self, block, state):
        value, by = self.value, block.index + 1
        block.emit(repr(({used})))
"""
PANDAS, SCIPY = "import pandas as pd", "import scipy.sparse as sp, scipy.sparse.linalg, scipy.interpolate as fit"
# What the function returns, what a step does with it, and the imports.
PLAIN = {
    "deque": ("collections.deque()", "value.append(by), len(value)", ""),
    "set": ("{'seen': set(range(9))}", "value['seen'].pop()", ""),
    "counter": ("collections.Counter()", "value.update('ab'), value", ""),
    "generator": ("np.random.default_rng(1)", "value.random()", ""),
    "large array": ("Own(np.ones(LARGE))", "add(value.part, by), value.u[1]", ""),
    "large zeros": ("Own(np.zeros((500, 500), order='F'))", "add(value.part, by), value.u[1, 1], value.u.strides", ""),
    "array of objects": ("np.array([[], None], object)", "value[0].append(by), value[0]", ""),
    "enum": ("Side.LEFT", "value is Side.LEFT", "import enum\nclass Side(enum.Enum): LEFT = 1"),
    "closure": ("counter()", "value()", ""),
    "named tuple": ("np.linalg.eigh(np.eye(2))", "add(value.eigenvalues, by)", ""),
    "frames": (
        "(frame := pd.DataFrame({'a': np.ones(LARGE)}), frame['a'])",
        "value[0].iloc.__setitem__((0, 0), value[0].iloc[0, 0] + by), value[0].a.sum(), value[1].sum()",
        PANDAS,
    ),
    "sparse": ("sp.eye(3).tocsr()", "setattr(value, 'data', value.data + by), value.sum()", SCIPY),
    "spline": ("fit.CubicSpline([0, 1, 2], [0, 1, 4])", "add(value.c, by), value(0.5)", SCIPY),
    "list twice": ("[[0]] * 2", "value[0] is value[1]", ""),
    "cycle": ("(items := [], items.append(items))", "value[0][0] is value[0]", ""),
    "nan": ("Own([np.nan])", "value.u[0] is np.nan", ""),
    "sentinel": ("[NOTHING]", "value[0] is NOTHING", "NOTHING = object()"),
    "shape": ("np.arange(12)", "fold(value, by), value.shape", "def fold(array, rows): array.shape = rows, -1"),
    "text": ("Name('a')", "type(value) is Name", "class Name(str): __slots__ = ()"),
    "lossy dict": ("Lossy(1)", "value.n", "class Lossy(dict):\n __getstate__ = int\n def __init__(s, n): s.n = n"),
    "cached property": ("Lazy()", "value.size", "class Lazy:\n @functools.cached_property\n def size(_): return INDEX"),
    "method named eval": ("Form()", "value.at()", "class Form:\n def eval(_): pass\n def at(self): self.eval()"),
    "memo": ("Own(rule(3))", "add(rule(3), by), value.u", "@functools.cache\ndef rule(n): return np.ones(n)"),
    "unsorted": ("sp.csr_array(([1.0, 2], [1, 0], [0, 2]))", "value.sort_indices(), value.data", SCIPY),
    "tree": ("Own([x := np.eye(2), KDTree(x)])", "add(value.u[0], by), value.u[1].data", "from scipy.spatial import *"),
    "unpickled": ("Own(pickle.loads(pickle.dumps(np.ones(9), 5)))", "add(value.part, by), value.u", "import pickle"),
    "triangles": ("fit.LinearNDInterpolator(np.eye(3, 2), [1, 2, 3])", "add(value.values, by), value(0.2, 0.2)", SCIPY),
    "operator": (
        "sp.linalg.LinearOperator((2, 2), sp.linalg.splu(sp.eye(2).tocsc()).solve)",
        "vars(value).setdefault('user', by), value @ np.ones(2)",
        SCIPY,
    ),
    "factors": (
        "[sp.linalg.splu(sp.eye(2).tocsc()), {0}]",
        "value[0].nnz, value[1].add(by), value[1]",
        SCIPY,
    ),
}
HIDDEN = {
    "file": ("open(__file__)", "value.readline()"),
    "draw": ("np.random.rand(2)", "value, np.random.rand()"),
    "text in memory": ("io.StringIO('abcdefgh')", "value.read(1)", "import io"),
    "queue": ("queue.Queue()", "block.iteration or (value.put(1), value.qsize())", "import queue"),
    "event": ("threading.Event()", "block.iteration == by and value.set(), value.is_set()"),
    "database": (
        "sqlite3.connect(':memory:').execute('create table t(a)').connection",
        "value.execute('insert into t values (1)').lastrowid",
        "import sqlite3",
    ),
    "address": (
        "libc.calloc(8, 1)",
        "block.iteration or (ctypes.string_at(value, 1), not ctypes.memset(value, 1, 1))",
        "import ctypes\nlibc = ctypes.CDLL(None)\nlibc.calloc.restype = ctypes.c_void_p",
    ),
    "buffer": ("(data := bytearray(8), np.frombuffer(data))", "add(value[1], by), value[0]"),
    "attributes": ("(own := Own([]), vars(own))", "value[1].update(u=block.iteration), value[0].u"),
    "generated caller": ("eval('lambda: index()', {'index': lambda: INDEX})", "value()"),
    "kernel that reads a global": ("numba.njit(lambda: INDEX)", "value()", "import numba"),
    "generated": ("(exec('n = []\\nf = lambda: n.append(1) or len(n)', space := {}), space['f'])", "value[1]()"),
    "kernel": ("kernel", "value is kernel", "import numba\n@numba.njit\ndef kernel(): pass"),
    "ids": ("(own := Own([]), id(own))", "id(value[0]) == value[1]"),
    "global": ("set_factor()", "FACTOR"),
}


def write(folder, made, used, imports="", call="ebbtide.once(make)"):
    (folder / "job.py").write_text(JOB.format(made=made, used=used, imports=imports, call=call))
    enter(folder, "job.py:Job")


@habit
@cases("name", PLAIN)
def changed_value(folder, name):
    write(folder, *PLAIN[name])


@habit
@cases("name", HIDDEN)
def value_with_hidden_state(folder, name):
    write(folder, *HIDDEN[name])


@habit
@cases("made", ["(n for n in range(99))", "iter(open(__file__).readline, '')"])
def stream(folder, made):
    write(folder, made, "next(value)")


@habit
def simple_queue(folder):
    write(folder, "queue.SimpleQueue()", "value.put(1), value.qsize()", "import queue")


@habit
def simple_queue_from_a_step(folder):
    write(folder, "0", "(seen := ebbtide.once(queue.SimpleQueue)).put(1), seen.qsize()", "import queue")


@habit
@cases("kind", pairs.PAIRS)
@cases("turn", range(2))
def inputs_that_differ(folder, kind, turn):
    seed = list(pairs.PAIRS).index(kind) + turn * len(pairs.PAIRS)
    borrow(folder, "pairs.py:Pairs", kind=kind, seed=seed)


@habit
def kernels_that_differ(folder):
    borrow(folder, "pairs.py:Kernels")


@habit
@cases("given", ["self.input", "self.input[1:]"])
def view_of_an_input(folder, given):
    write(folder, "0", "add(self.input, by), value", call=f"ebbtide.once(lambda u: u[1:], {given})")


@habit
@cases("place", ["tempfile.gettempdir()", "os.path.dirname(__file__)"])
def file_with_other_contents(folder, place):
    top = f"import tempfile\ndef file(): return Path({place}, str(INDEX))\ndef read(): return file().read_text()"
    used = "file().write_text('x' * (by + 2 * block.iteration)), ebbtide.once(read)"
    write(folder, "0", used, top)
