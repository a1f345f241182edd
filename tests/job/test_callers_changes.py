"""What a script has set before `ebbtide.run` reaches the blocks however they read it, or is refused by name."""

import json
import random
import subprocess
import sys

import pytest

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


OF_THE_CALLER = """
import functools, os, ebbtide
@functools.cache
def log(name): return [open(name, "w").close()]
class Scratch:
    def __init__(self): self.names = {}
    def __call__(self): return self.names.setdefault("own", os.getpid())
    def __getstate__(self): return {"names": {}}
scratch = Scratch()
class Logs(ebbtide.Job):
    blocks = 1
    def setup(self, block): return log("block.log") and scratch()
    def step(self, block, state): return True
if __name__ == "__main__":
"""


def test_no_block_repeats_a_cached_call_of_the_callers(tmp_path):
    main = "    log('main.log'); open('main.log', 'a').write('kept'); ebbtide.run(Logs())"
    (tmp_path / "main.py").write_text(OF_THE_CALLER + main)
    subprocess.run([sys.executable, "main.py"], cwd=tmp_path, check=True)
    assert (tmp_path / "main.log").read_text() == "kept"


def test_no_block_gets_what_a_class_leaves_out_of_its_pickle(tmp_path):
    (tmp_path / "main.py").write_text(OF_THE_CALLER + "    print(scratch() in ebbtide.run(Logs()).states)")
    done = subprocess.run([sys.executable, "main.py"], cwd=tmp_path, capture_output=True, text=True)
    assert done.stdout == "False\n" or "loses its attribute names" in done.stderr
