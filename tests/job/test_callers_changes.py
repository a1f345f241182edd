"""What a script has set before `ebbtide.run` reaches the blocks however they read it, or is refused by name."""

import functools
import json
import random
import subprocess
import sys

import pytest

import ebbtide
from ebbtide.job.copying import seeds

SOLVER = """
import functools, importlib, random, numpy as np, ebbtide, held
A = B = 1
class Scheme: pass
class Upwind(Scheme): order = 1
class Field(np.ndarray): spacing = 1
class Rebuilt:
    def __init__(self): self.dt = 1
    def __reduce__(self): return Rebuilt, ()
@functools.lru_cache
def options(): return {"dt": 1}
@functools.cache
def untouched(): return [__import__("os").getpid()]
@functools.cache
def pool(): return __import__("concurrent.futures").futures.ThreadPoolExecutor()
scaled = np.frompyfunc(lambda x: x * B, 1, 1)
class Reads(ebbtide.Job):
    blocks = 2
    def __init__(self, given=None): self.given = given
    def setup(self, block):
        pool()
        import late
        from later import DT
        read = late.DT, DT, importlib.import_module("latest").DT, getattr(held, "D" + "t".upper()), options()["dt"]
        read += eval("A + 0"), scaled(1), Scheme.__subclasses__()[0].order, int("{0.NU}".format(held))
        return read, random.random(), untouched()[0], np.random.rand()
    def step(self, block, state): return True
"""


@pytest.fixture
def script(tmp_path):
    for name in "held", "late", "later", "latest":
        (tmp_path / f"{name}.py").write_text("DT = NU = 1")
    (tmp_path / "solver.py").write_text(SOLVER)

    def run(first, then, given="None"):
        imports = "import json, numpy as np, ebbtide, solver, held, late, later, latest"
        last = f"print(json.dumps(ebbtide.run(solver.Reads({given})).states))"
        (tmp_path / "main.py").write_text("\n".join([first, imports, then, last]))
        return subprocess.run([sys.executable, "main.py"], cwd=tmp_path, capture_output=True, text=True)

    return run


def test_changed_globals_and_an_early_seed_are_carried(script):
    changes = "held.DT = held.NU = late.DT = later.DT = latest.DT = solver.A = solver.B = solver.Upwind.order"
    done = script(
        "import random; random.seed(1)", f"{changes} = solver.options()['dt'] = 5; solver.untouched(), solver.pool()"
    )
    assert done.returncode == 0, done.stderr
    first, second = json.loads(done.stdout)
    assert first[:2] == second[:2] == [[5] * 9, random.Random(1).random()]
    assert first[2] != second[2] and first[3] != second[3]


@pytest.mark.parametrize(
    ("then", "cause"),
    [
        ("given = np.lib.format.open_memmap('out.npy', 'w+', int, (4,))", "memory map"),
        ("given = np.asarray(np.memmap('out', mode='w+', shape=4))[1:]", "memory map"),
        ("given = np.zeros(3).view(solver.Field); given.spacing = 5", "loses its attribute spacing"),
        ("given = solver.Rebuilt(); given.dt = 5", "loses its attribute dt"),
        ("given = np.random.set_state(np.random.RandomState(0).get_state())", "numpy.random.set_state"),
    ],
)
def test_what_would_not_arrive_as_it_is_is_refused(script, then, cause):
    done = script("", then, "given")
    assert "cannot carry" in done.stderr and cause in done.stderr.rpartition("cannot carry")[2]


@pytest.mark.parametrize("draws", [0, 1, 5000])
@pytest.mark.parametrize("seed", [None, 0, 2**200, "text"])
def test_a_seed_is_told_from_the_systems_entropy(seed, draws):
    generator = random.Random(seed)
    for _ in range(draws):
        generator.random()
    assert seeds.comes_from_a_seed(generator.getstate()[1][:-1]) == (seed is not None)


@functools.cache
def options(section):
    return {"dt": 1}


class ReadsOptions(ebbtide.Job):
    blocks = 1

    def step(self, block, state):
        return True

    def setup(self, block):
        return options("time")["dt"]


def test_run_carries_a_change_to_what_a_cached_function_keeps_for_an_argument():
    options("time")["dt"] = 5
    assert ebbtide.run(ReadsOptions()).states == [5]


MEMO = """
import ebbtide
class Doubler:
    def __init__(self): self.memo = {}
    def __call__(self, x): return self.memo.setdefault(x, 2 * x)
    def __getstate__(self): return {"memo": {}}
double = Doubler()
class Doubles(ebbtide.Job):
    blocks = 1
    def setup(self, block): return double(3)
    def step(self, block, state): return True
if __name__ == "__main__":
    double(1)
    print(ebbtide.run(Doubles()).states, end="")
"""


def test_run_accepts_an_object_whose_own_pickling_empties_a_public_memo(tmp_path):
    (script := tmp_path / "memo.py").write_text(MEMO)
    done = subprocess.run([sys.executable, script], capture_output=True, text=True, check=False)
    assert done.stdout == "[6]", done.stderr


CACHES = """
import functools, os, ebbtide
@functools.lru_cache(8)
def options(section, *more, level=0): return {"dt": 1, "pid": section == 3 and os.getpid()}
@functools.cache
def load(name): return [open(name).read()]
class Reads(ebbtide.Job):
    blocks = 2
    def setup(self, block):
        return load and options(1)["dt"], options("a", 2, level=1)["dt"], options(2)["dt"], options(3)["pid"]
    def step(self, block, state): return True
if __name__ == "__main__":
    options(1)["dt"], options("a", 2, level=1)["dt"] = 5, 6
    options(2), options(3), open("gone", "w").close(), load("gone"), os.remove("gone")
    first, second = ebbtide.run(Reads()).states
    print(first[:3], first[3] != second[3], end="")
"""


def test_each_entry_of_a_bounded_cache_is_a_variable_of_its_own(tmp_path):
    (tmp_path / "caches.py").write_text(CACHES)
    done = subprocess.run([sys.executable, "caches.py"], cwd=tmp_path, capture_output=True, text=True)
    assert done.stdout == "(5, 6, 1) True", done.stderr
