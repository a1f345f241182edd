"""A value of `ebbtide.once` behaves as if each block had computed it."""

import pytest

from tests.ranks.test_generated import differences, in_process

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
    os.system("echo >> " + os.path.join(os.path.dirname(__file__), "calls"))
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
# What the function returns, what a step does with it, and the imports. Each is computed once in a process.
COPIED = {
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
# Each block must compute these.
COMPUTED = {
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
    return f"{folder}/job.py:Job"


@pytest.mark.parametrize("name", COPIED)
def test_a_change_to_the_value_is_the_blocks_own_and_moves(tmp_path, monkeypatch, name):
    target = write(tmp_path, *COPIED[name])
    monkeypatch.setenv("TMP", str(tmp_path))  # each block reads it as its own folder, as it does TMPDIR
    assert differences(tmp_path, target, {}) == []
    assert len((tmp_path / "calls").read_text()) == 3 + 2  # in each process that blocks share, and in each plain one
    monkeypatch.setenv("LOCAL", "1")
    assert differences(tmp_path, target, {}) == []


@pytest.mark.parametrize("name", COMPUTED)
def test_a_call_that_cannot_be_shared_is_made_by_each_block(tmp_path, name):
    assert differences(tmp_path, write(tmp_path, *COMPUTED[name]), {}) == []


@pytest.mark.parametrize("made", ["(n for n in range(99))", "iter(open(__file__).readline, '')"])
def test_a_stream_is_each_blocks_own_or_is_lost(tmp_path, made):
    assert all(one.startswith("lost: ") for one in differences(tmp_path, write(tmp_path, made, "next(value)"), {}))


def test_an_object_whose_changes_cannot_be_seen_is_each_blocks_own_or_is_lost(tmp_path):
    (found,) = differences(tmp_path, write(tmp_path, "queue.SimpleQueue()", "value.put(1)", "import queue"), {})
    assert found.startswith("lost: self.value")
    used = "(seen := ebbtide.once(queue.SimpleQueue)).put(1), seen.qsize()"
    assert differences(tmp_path, write(tmp_path, "0", used, "import queue"), {}) == []


@pytest.mark.parametrize("given", ["self.input", "self.input[1:]"])
def test_an_input_that_the_value_views_is_still_a_variable(tmp_path, monkeypatch, given):
    target = write(tmp_path, "0", "add(self.input, by), value", call=f"ebbtide.once(lambda u: u[1:], {given})")
    assert differences(tmp_path, target, {}) == []
    monkeypatch.setenv("LOCAL", "1")
    assert differences(tmp_path, target, {}) == []


BUILDS = """
import gc
engine = Engine(ProgramRanks(Program({folder!r}, "job.py:Job").__enter__(), {{}}), time.time)
def private():
    gc.collect()
    return int(Path("/proc/self/status").read_text().partition("RssAnon:")[2].split()[0]) << 10
before = private()
"""


@pytest.mark.parametrize("folder", ["tempfile.gettempdir()", "os.path.dirname(__file__)"])
def test_a_call_is_made_again_for_a_file_with_other_contents(tmp_path, folder):
    top = f"import tempfile\ndef file(): return Path({folder}, 'n')\ndef read(): return file().read_text()"
    used = "file().write_text('x' * (by + 2 * block.iteration)), ebbtide.once(read)"
    assert differences(tmp_path, write(tmp_path, "0", used, top), {}) == []


@pytest.mark.parametrize("made", ["KDTree(np.eye(3))", "(held := queue.SimpleQueue()).put(bytes(5 << 20)) or held"])
def test_blocks_share_a_tree_or_a_large_object_that_cannot_be_copied(tmp_path, made):
    write(tmp_path, made, "0", "import queue\nfrom scipy.spatial import KDTree")
    code = "assert engine.build(0, None).rank.job.value is engine.build(1, None).rank.job.value"
    in_process(tmp_path, BUILDS.format(folder=str(tmp_path)) + code)


def test_blocks_share_plain_data_though_the_code_resizes_a_dataset_or_locks_an_array(tmp_path):
    write(tmp_path, "[np.ones(3)]", "0", "def append(rows, row): rows.resize(9, axis=0), row.setflags(write=False)")
    code = "assert engine.build(0, None).rank.job.value is engine.build(1, None).rank.job.value"
    in_process(tmp_path, BUILDS.format(folder=str(tmp_path)) + code)


def test_values_that_differ_in_each_build_do_not_pile_up(tmp_path):
    write(tmp_path, "0", "0", call="ebbtide.once(np.full, 9, time.time())")
    code = """
import weakref
values = [weakref.ref(engine.build(1, None).rank.job.value) for _ in range(40)]
private(), private()
assert sum(value() is not None for value in values) < 20
"""
    in_process(tmp_path, BUILDS.format(folder=str(tmp_path)) + code)


@pytest.mark.parametrize("arrays", ["[np.ones(5_000_000)]", "[np.ones(50_000) for _ in range(100)]"])
def test_copies_share_their_large_arrays_and_do_not_save_them(tmp_path, arrays):
    write(tmp_path, f"Own({arrays})", "0")
    code = """
assert sum(map(len, engine.build(0, None).save_variables())) < 100_000
held = [engine.build(1, None) for _ in range(8)]
assert all(array.all() for one in held for array in one.rank.job.value.u) and private() - before < 40e6
"""
    in_process(tmp_path, BUILDS.format(folder=str(tmp_path)) + code)


@pytest.mark.parametrize("argument", ["open(__file__)", "LOCK"])
def test_a_value_that_one_block_has_to_itself_leaves_with_it(tmp_path, argument):
    write(tmp_path, "0", "0", call=f"ebbtide.once(lambda _: np.ones(LARGE), {argument})")
    code = """
import weakref
values = [weakref.ref(engine.build(1, None).rank.job.value) for _ in range(4)]
private(), private()
assert all(value() is None for value in values[1:])
"""
    in_process(tmp_path, BUILDS.format(folder=str(tmp_path)) + code)
