"""`ebbtide.shared` gives each block what a plain call gives, and leaves it as a plain call does."""

import json
import subprocess
import sys

SCRIPT = """
import ctypes, decimal, itertools, json, multiprocessing, os, random, sys
from concurrent.futures import ThreadPoolExecutor
import numba, numpy as np, ebbtide

COUNT = 0
seed_kernel, draw_kernel = numba.njit(lambda: np.random.seed(3)), numba.njit(lambda: np.random.random())

def count():
    global COUNT
    return (COUNT := COUNT + 1)

def add_one(array):
    array += 1
    return array.tolist()

def table():
    import scipy.special
    return [os.getpid(), scipy.special.gamma(5.0), ebbtide.shared(abs, -1)]

class Job(ebbtide.Job):
    blocks = 3

    def __init__(self):
        self.seen = [self.draw(call) for call in (ebbtide.shared, lambda function, *args: function(*args))]
        self.tables = [ebbtide.shared(table), ebbtide.shared(table)]
        ebbtide.shared(lambda: decimal.getcontext().__setattr__("prec", 50))
        ebbtide.shared(lambda: np.seterr(under="raise"))
        assert (decimal.getcontext().prec, np.geterr()["under"]) == (50, "raise")
        ebbtide.shared(self.keep_a_pool)

    def keep_a_pool(self):
        self.pool = multiprocessing.get_context("fork").Pool(1)

    def draw(self, call):
        global COUNT
        COUNT, generator, counter, libc = 0, np.random.default_rng(0), itertools.count(), ctypes.CDLL(None)
        random.seed(1), np.random.seed(2), seed_kernel(), libc.srand(4)
        descriptor = os.open(__file__, os.O_RDONLY)
        with open(__file__) as file, ThreadPoolExecutor(1) as threads:
            threads.submit(int).result()
            calls = {
                "generator": [generator.random],
                "random": [lambda: random.random()],
                "numpy.random": [lambda: np.random.rand()],
                "numba": [lambda: draw_kernel()],
                "C": [lambda: ctypes.CDLL(None).rand()],
                "global": [count],
                "iterator": [lambda: next(counter)],
                "file": [lambda: file.read(9)],
                "descriptor": [lambda: os.read(descriptor, 9).decode()],
                "argument": [add_one, np.zeros(1)],
                "threads": [lambda: threads.submit(count).result()],
            }
            return {name: [call(*one), call(*one), one[0](*one[1:])] for name, one in calls.items()}

    def setup(self, block):
        self.pool.terminate()
        return [self.seen, self.tables]

    def step(self, block, state):
        return True
"""


def test_a_call_keeps_its_effects_in_every_block_and_one_without_any_is_made_once(tmp_path):
    (tmp_path / "job.py").write_text(SCRIPT)
    main = "import ebbtide, job, json; print(json.dumps(ebbtide.run(job.Job).states))"
    states = json.loads(subprocess.check_output([sys.executable, "-c", main], cwd=tmp_path, timeout=200))
    for (shared, plain), _ in states:
        assert shared == plain
    assert len(states) == 3 and all(tables == states[0][1] for _, tables in states)
