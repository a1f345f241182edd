"""What the files of `habits/` write their jobs with.

A habit is a function that writes a job into a folder, which is shipped. The folder's parent stands for the rest of the
file system: the job may read and write there by absolute paths, and its packages are installed there.
"""

import itertools
import json
import re
import shutil
import subprocess
import textwrap
from collections.abc import Callable
from functools import partial
from pathlib import Path

HABITS: dict[str, Callable[[Path], None]] = {}  # by names such as `openmp.settings_and_variables-memory`
CLASSES = Path(__file__).with_name("classes")
BLOCKS, STEPS = 3, 12  # of a probe
BASE = f"""
import ctypes, os, subprocess, tempfile, time
import numpy as np
import ebbtide

class Base(ebbtide.Job):
    blocks = {BLOCKS}
    def __init__(self): self.build()
    def build(self): pass
    def start(self, block): pass
    def setup(self, block):
        self.start(block)
        return []
    def step(self, block, seen):
        seen.append(repr(self.see(block)))
        block.Barrier()
        return block.iteration + 1 >= {STEPS}
    def result(self, block, seen): return block.gather(seen)
"""
HEADS = "".join(f"#include <{name}.h>\n" for name in ("pthread", "stdio", "stdlib", "sys/mman", "unistd"))
# The top and the body of a probe whose library has the functions `init` and `go`.
LOADS = """
def load(path):
    library = ctypes.CDLL(path)
    library.go.restype = ctypes.c_double
    return library
"""
CALLS = """
    def build(self):
        self.library = load("./libk.so")
        self.library.init()
    def see(self, block):
        return self.library.go(block.index + 1)
"""


def cases(names, rows, ids=()):
    """Makes a job of a habit for each row, as `pytest.mark.parametrize` makes a test."""
    labels = ids or (rows if all(type(row) is str and re.fullmatch(r"[\w ']+", row) for row in rows) else ())
    choices = [
        (str(label).replace(" ", "_"), {names: row} if type(names) is str else dict(zip(names, row, strict=True)))
        for label, row in zip(labels or range(len(rows)), rows, strict=True)
    ]

    def note(write):
        vars(write).setdefault("choices", []).insert(0, choices)
        return write

    return note


def habit(write):
    stem = f"{write.__module__.rpartition('.')[2]}.{write.__name__}"
    for chosen in itertools.product(*vars(write).get("choices", [])):
        arguments = {name: value for _, row in chosen for name, value in row.items()}
        HABITS["-".join([stem, *(label for label, _ in chosen)])] = partial(write, **arguments)
    return write


def enter(folder, target, /, size=2, steps=6, **params):
    """Names the job's class, its number of blocks, and the most steps that it is to take."""
    (folder / "plan.json").write_text(json.dumps({"target": target, "size": size, "steps": steps, "params": params}))


def borrow(folder, target, /, **options):
    """The job is one of those in `classes/`."""
    shutil.copy(CLASSES / target.partition(":")[0], folder)
    enter(folder, target, **options)


def write_probe(folder, body, top=""):
    """A probe may have `build()`, `cache(block)` and `start(block)`. Each step notes what its `see(block)` returns."""
    methods = textwrap.indent(textwrap.dedent(body), "    ")
    (folder / "probe.py").write_text(f"{BASE}\n{textwrap.dedent(top)}\nclass Probe(Base):\n{methods}")
    enter(folder, "probe.py:Probe", BLOCKS, STEPS)


def installed(folder):
    """The folder of packages that the job can import, and does not ship."""
    (packages := folder.with_name("site-packages")).mkdir(exist_ok=True)
    return packages


def build(folder, source, name="libk.so", *options, language="c"):
    compiler = {"c": ["cc"], "c++": ["c++"], "f95": ["gfortran", "-ffree-form"]}[language]
    (folder / name).parent.mkdir(exist_ok=True)
    command = [*compiler, "-w", "-O1", "-shared", "-fPIC", "-x", language, "-", "-o", name, *options]
    subprocess.run(command, input=source, text=True, check=True, cwd=folder)
