"""The objects of a real Cython module."""

import functools
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path

from tests.corpus.writing import build, cases, habit, write_probe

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


@functools.cache
def compiled():
    with tempfile.TemporaryDirectory() as name:
        ((folder := Path(name)) / "k.pyx").write_text(SOURCE)
        subprocess.run([sys.executable, "-m", "cython", "-3", "k.pyx"], cwd=folder, check=True)
        build(folder, (folder / "k.c").read_text(), "k.so", "-O0", "-I", sysconfig.get_path("include"))
        return (folder / "k.so").read_bytes()


def write(folder, made, seen, top="import k"):
    (folder / "k.so").write_bytes(compiled())
    body = f"def cache(self, block): self.u = np.ones(9); return {made}\ndef see(self, block): return {seen}"
    write_probe(folder, body, top)


@habit
@cases(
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
def memory_view(folder, viewed, added):
    write(folder, f"k.Field({viewed})", f"block.cache({added} * block.index), self.u.sum()")


@habit
@cases(
    ("top", "made"), [("import k", "k.both"), ("import k", "k.field"), ("import k\nfrom k import stencil", "stencil")]
)
def callable_global(folder, top, made):
    write(folder, made, "block.cache(block.index), k.both(1)", top)


@habit
@cases("name", ["aliased", "viewed"])
def callable_with_an_alias(folder, name):
    write(folder, "0", f"k.{name}(1)")


@habit
@cases("call", ["make()", "ebbtide.once(make)"])
def array_of_a_view(folder, call):
    top = "import k\ndef make(): return (field := k.Field(np.ones(5))), np.asarray(field.u)"
    write(folder, call, "block.cache[0](1), block.cache[1].sum()", top)


@habit
def pointer_into_a_view(folder):
    write(folder, "k.Field(np.ones(5)).choose()", "block.cache(1), k.read()")


@habit
def view_of_an_array_array(folder):
    made = "(own := k.Field(u := array.array('d', [1, 2]))).choose(), u, np.asarray(own.u)"
    seen = "block.cache[0](1), block.cache[1][1], block.cache[2].sum(), k.read()"
    write(folder, made, seen, "import array, k")


OF_A_MAP = "k.Field(memoryview(__import__('mmap').mmap(-1, 16)).cast('d'))"


@habit
def view_of_a_map(folder):
    write(folder, OF_A_MAP, "block.cache(1)")


@habit
@cases(("other", "read"), [("view()", "[0]"), ("reference()", ".add(0)")])
def object_that_shares_its_memory(folder, other, read):
    write(folder, f"(own := k.Buffer()), own.{other}", f"block.cache[0].add(1), block.cache[1]{read}")


@habit
def reference_from_a_step(folder):
    write(folder, "k.Buffer()", "vars(self).setdefault('kept', block.cache.reference()).add(1)")


@habit
def buffer_from_the_constructor(folder):
    (folder / "k.so").write_bytes(compiled())
    body = """
        def build(self): self.own = k.Buffer(); self.u = self.own.view()
        def see(self, block): return self.own.add(1), self.u[0]
    """
    write_probe(folder, body, "import k")
