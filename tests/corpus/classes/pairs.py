"""A job that gives a seeded pair of similar inputs to `ebbtide.once` and to memos."""

import collections
import functools
import random
import tempfile
import time
import types

import numpy as np

import ebbtide

SCALE = 1.0
MINE = None


def square(r):
    return np.array([[r.random() for _ in range(3)] for _ in range(3)])


def scaling(by):
    return lambda x: x * by


def from_text(text, **space):
    exec(f"def f(x): return {text}", space)
    return space["f"]


def named_class(by):
    return type("Model", (), {"by": by, "__call__": lambda self, x: x * self.by})()


def mapped(r):
    np.save(path := tempfile.mktemp(".npy"), square(r))
    return np.load(path, mmap_mode="r")


def both(function, value):
    return value, function(value)


PAIRS = {
    "transposed": lambda r: both(np.transpose, square(r)),
    "reversed": lambda r: both(lambda a: a[::-1, ::-1], square(r)),
    "masked": lambda r: both(lambda a: np.ma.array(a.data, mask=np.eye(3)), np.ma.array(square(r), mask=False)),
    "matrix": lambda r: both(lambda a: a.view(np.matrix), square(r)),
    "mapped_rows": lambda r: tuple(mapped(r)[:2]),
    "mapped_files": lambda r: (mapped(r), mapped(r)),
    "lambdas": lambda r: (lambda x: x * x, lambda x: x * x * x),
    "closures": lambda r: (scaling(r.random()), scaling(r.random())),
    "defaults": lambda r: tuple((lambda x, by=by: x * by) for by in (r.random(), r.random())),
    "partials": lambda r: tuple(functools.partial(scaling(by)) for by in (r.random(), r.random())),
    "texts": lambda r: (from_text("x + 1"), from_text("x + 2")),
    "spaces": lambda r: (from_text("x + c", c=r.random()), from_text("x + c", c=r.random())),
    "classes": lambda r: (named_class(r.random()), named_class(r.random())),
    "libraries": lambda r: (np.emath.sqrt, np.sqrt),
    "zeros": lambda r: (0.0, -0.0),
    "numbers": lambda r: r.sample([1, 1.0, True, np.float32(1)], 2),
}
VALUES = "transposed", "reversed", "zeros", "numbers"  # in a hook, `once` refuses the other kinds
WRAPPERS = {
    "bare": lambda one: one,
    "list": lambda one: [one],
    "dict": lambda one: {"a": one},
    "namespace": lambda one: types.SimpleNamespace(a=one),
}


def describe(value):
    if type(value) in (list, dict, types.SimpleNamespace):
        value = value[0] if type(value) is list else value["a"] if type(value) is dict else value.a
    with np.errstate(all="ignore"):
        return repr(SCALE), repr(
            value(-3.0) if callable(value) else (value * value).tolist() if np.ndim(value) else value
        )


@functools.lru_cache
def described(_):
    time.sleep(0.06)  # so slow that blocks share its values
    return describe(MINE)


class Pairs(ebbtide.Job):
    """The later seeds take the pair in the other order."""

    blocks = 2

    def __init__(self, kind, seed):
        global MINE, SCALE
        r, turn = random.Random(seed), seed // len(PAIRS)
        wrap = r.choice(list(WRAPPERS.values()))
        self.kind, self.pair = kind, [wrap(one) for one in PAIRS[kind](r)[:: 1 - 2 * turn]]
        MINE = self.pair[0]
        self.seen = [ebbtide.once(describe, one) for one in self.pair], described(0)
        MINE, SCALE = None, turn + 2.0

    def setup(self, block):
        return {}

    def step(self, block, state):
        block.emit([self.seen, described(0)])
        if self.kind in VALUES:
            block.emit([ebbtide.once(describe, one) for one in self.pair])


class Kernels(ebbtide.Job):
    blocks = 2

    def setup(self, block):
        import numba

        def operator(matrix):
            return numba.njit(lambda: matrix[0, 1])

        matrix, first = square(random.Random(0)), numba.njit(lambda point: point.x)
        block.emit([operator(one)() for one in (matrix, matrix.T)])
        block.emit(first(collections.namedtuple("Point", ["x y", "y x"][block.index])(1.0, 2.0)))
        return {}

    def step(self, block, state):
        pass
