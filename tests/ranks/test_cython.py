"""The objects of a real Cython module are each block's own, and move."""

import shutil
import subprocess
import sys
import sysconfig

import pytest

from tests.ranks import moves
from tests.ranks.test_compiled import assert_right, build

SOURCE = """
import numpy as np
cdef double *chosen
cdef double table[3]
def of_table(): return <double[:3]> table
def read(): return chosen[0]
cdef class Field:
    cdef public double[:] u
    def __init__(self, u): self.u = u
    def choose(self):
        global chosen
        chosen = &self.u[1]
        return self
    def __call__(self, x):
        self.u[1] += x
        return self.u[1]
from libc.stdlib cimport calloc
cdef class Buffer:
    cdef double *u
    def __init__(self, first=0):
        self.u = <double *>calloc(9, 8)
        self.u[0] = first
    def __reduce__(self): return Buffer, (self.u[0],)
    def view(self): return np.asarray(<double[:9]> self.u)
    def reference(self):
        cdef Buffer other = Buffer.__new__(Buffer)
        other.u = self.u
        return other
    def add(self, x):
        self.u[0] += x
        return self.u[0]
class Stencil:
    def __init__(self):
        self.work = np.zeros(5000)
        self.inner = self.work[1:]
    def __call__(self, x):
        self.inner += x
        return self.work.sum()
field, stencil, aliased, viewed = Field(np.ones(3)), Stencil(), Stencil(), Stencil()
apply, view = aliased.__call__, viewed.work[:3]
def both(x): return field(x) + stencil(x)
"""


@pytest.fixture(scope="module")
def module(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cython")
    (folder / "k.pyx").write_text(SOURCE)
    subprocess.run([sys.executable, "-m", "cython", "-3", "k.pyx"], cwd=folder, check=True)
    build(folder, (folder / "k.c").read_text(), "k.so", "-O0", "-I", sysconfig.get_path("include"))
    return folder / "k.so"


def write(folder, module, made, seen, top="import k"):
    shutil.copy(module, folder)
    body = f"def cache(self, block): self.u = np.ones(9); return {made}\ndef see(self, block): return {seen}"
    moves.write_probe(folder, body, top)


@pytest.mark.parametrize(
    ("viewed", "added"),
    [
        ("np.ones(5)", 0),
        ("k.of_table()", 0),
        ("k.Field(self.u).u.copy()", 1),
        ("np.ones(5)", 1),
        ("self.u[::-2]", 1),
        ("__import__('array').array('d', [1, 2])", 0),
        ("__import__('array').array('d', [1, 2])", 1),
    ],
)
def test_an_object_with_a_memory_view_moves(tmp_path, module, viewed, added):
    write(tmp_path, module, f"k.Field({viewed})", f"block.cache({added} * block.index), self.u.sum()")
    assert_right(tmp_path)


@pytest.mark.parametrize(
    ("top", "made"), [("import k", "k.both"), ("import k", "k.field"), ("import k\nfrom k import stencil", "stencil")]
)
def test_a_callable_global_is_each_blocks_own_and_moves(tmp_path, module, top, made):
    write(tmp_path, module, made, "block.cache(block.index), k.both(1)", top)
    assert_right(tmp_path, also_by_run=made != "stencil")


@pytest.mark.parametrize("name", ["aliased", "viewed"])
def test_one_to_which_something_else_leads_is_not_copied_and_so_must_not_change(tmp_path, module, name):
    write(tmp_path, module, "0", f"k.{name}(1)")
    assert (outcome := moves.moved(tmp_path)).startswith("failed: ") and "of the compiled module k" in outcome


@pytest.mark.parametrize("call", ["make()", "ebbtide.once(make)"])
def test_an_array_that_is_made_of_a_view_stays_one_with_it(tmp_path, module, call):
    top = "import k\ndef make(): return (field := k.Field(np.ones(5))), np.asarray(field.u)"
    write(tmp_path, module, call, "block.cache[0](1), block.cache[1].sum()", top)
    assert_right(tmp_path)


def test_so_does_a_pointer_into_it(tmp_path, module):
    write(tmp_path, module, "k.Field(np.ones(5)).choose()", "block.cache(1), k.read()")
    assert_right(tmp_path)


def test_a_view_of_an_array_array_stays_one_with_what_shares_its_memory(tmp_path, module):
    made = "(own := k.Field(u := array.array('d', [1, 2]))).choose(), u, np.asarray(own.u)"
    seen = "block.cache[0](1), block.cache[1][1], block.cache[2].sum(), k.read()"
    write(tmp_path, module, made, seen, "import array, k")
    assert_right(tmp_path, also_by_run=False)


OF_A_MAP = "k.Field(memoryview(__import__('mmap').mmap(-1, 16)).cast('d'))"


def test_a_changed_view_of_other_memory_counts_as_lost(tmp_path, module):
    write(tmp_path, module, OF_A_MAP, "block.cache(1)")
    assert moves.moved(tmp_path).startswith("lost: ")


@pytest.mark.parametrize(("other", "read"), [("view()", "[0]"), ("reference()", ".add(0)")])
def test_an_object_that_can_be_pickled_stays_one_with_what_shares_its_memory(tmp_path, module, other, read):
    write(tmp_path, module, f"(own := k.Buffer()), own.{other}", f"block.cache[0].add(1), block.cache[1]{read}")
    assert_right(tmp_path)


def test_such_a_reference_from_a_step_counts_as_lost(tmp_path, module):
    write(tmp_path, module, "k.Buffer()", "vars(self).setdefault('kept', block.cache.reference()).add(1)")
    assert moves.moved(tmp_path).startswith("lost: ")


def test_a_run_constructs_such_an_object_for_each_block(tmp_path, module):
    shutil.copy(module, tmp_path)
    body = """
        def build(self): self.own = k.Buffer(); self.u = self.own.view()
        def see(self, block): return self.own.add(1), self.u[0]
    """
    moves.write_probe(tmp_path, body, "import k")
    assert_right(tmp_path)
