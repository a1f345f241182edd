"""A job that gives a seeded pair of similar inputs to each kind of work that blocks share. See `moving.py`."""

import collections
import functools
import os
import random
import threading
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


def mapped(r, folder):
    if not os.path.exists(path := f"{folder}/{(data := square(r))[0, 0]}.npy"):
        np.save(path, data)
    return np.load(path, mmap_mode="r")


def both(function, value):
    return value, function(value)


PAIRS = {
    "transposed": lambda r, _: both(np.transpose, square(r)),
    "reversed": lambda r, _: both(lambda a: a[::-1, ::-1], square(r)),
    "masked": lambda r, _: both(lambda a: np.ma.array(a.data, mask=np.eye(3)), np.ma.array(square(r), mask=False)),
    "matrix": lambda r, _: both(lambda a: a.view(np.matrix), square(r)),
    "mapped_rows": lambda r, folder: tuple(mapped(r, folder)[:2]),
    "mapped_files": lambda r, folder: (mapped(r, folder), mapped(r, folder)),
    "lambdas": lambda r, _: (lambda x: x * x, lambda x: x * x * x),
    "closures": lambda r, _: (scaling(r.random()), scaling(r.random())),
    "defaults": lambda r, _: tuple((lambda x, by=by: x * by) for by in (r.random(), r.random())),
    "partials": lambda r, _: tuple(functools.partial(scaling(by)) for by in (r.random(), r.random())),
    "texts": lambda r, _: (from_text("x + 1"), from_text("x + 2")),
    "spaces": lambda r, _: (from_text("x + c", c=r.random()), from_text("x + c", c=r.random())),
    "classes": lambda r, _: (named_class(r.random()), named_class(r.random())),
    "libraries": lambda r, _: (np.emath.sqrt, np.sqrt),
    "zeros": lambda r, _: (0.0, -0.0),
    "numbers": lambda r, _: r.sample([1, 1.0, True, np.float32(1)], 2),
}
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


@functools.lru_cache
def filled(value):
    return repr(np.full(1, value))


class Pairs(ebbtide.Job):
    """Each block takes the pair in its own order."""

    blocks = 2

    def __init__(self, kind, seed, folder):
        self.kind, self.seed, self.folder = kind, seed, folder

    def setup(self, block):
        global MINE, SCALE
        r = random.Random(self.seed)
        wrap = r.choice(list(WRAPPERS.values()))
        pair = PAIRS[self.kind](r, self.folder)[:: 1 - 2 * block.index]
        MINE = wrap(pair[0])
        block.emit([ebbtide.once(describe, wrap(one)) for one in pair])
        block.emit(described(0))
        block.emit([filled(one) for one in pair if self.kind == "numbers"])
        MINE, SCALE = None, block.index + 2.0
        block.emit(ebbtide.once(describe, wrap(pair[0])))
        return {}

    def step(self, block, state):
        pass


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


@functools.cache
def table(size):
    time.sleep(0.06)
    return np.arange(size) * SCALE, time.time()


class Scale:
    def __call__(self, x):
        return x * SCALE


LOCK = threading.Lock()


def stamp_under_lock():
    with LOCK:
        return time.time()


def stamp(*_):
    return SCALE * np.pi, time.time()


class Shares(ebbtide.Job):
    """It emits the times at which equal inputs were worked on, which are the same in blocks that shared the work."""

    blocks = 2

    def __init__(self):
        self.inputs = square(random.Random(0)).T, scaling(2.0), Scale(), {"a": [np.sin]}

    def setup(self, block):
        block.emit([*(ebbtide.once(stamp, one)[1] for one in self.inputs), table(4)[1]])
        assert ebbtide.once(stamp_under_lock) == ebbtide.once(stamp_under_lock)
        return {}

    def step(self, block, state):
        pass
