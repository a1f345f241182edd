"""A job whose variables are a seeded graph of objects that hold, view and share each other."""

import collections
import ctypes
import functools
import itertools
import random
import types

import numpy as np
import pandas as pd
import scipy.sparse

import ebbtide

DOUBLES = ctypes.POINTER(ctypes.c_double)


class Plain:
    pass


class Slots:
    __slots__ = ("a", "b")


class Table(dict):
    pass


class Bunch(dict):
    def __init__(self):
        self.__dict__ = self


class Tagged(np.ndarray):
    pass


class Clock(ctypes.Structure):
    _fields_ = [("b", ctypes.c_double), ("c", ctypes.c_double)]


class Model(ctypes.Structure):
    _fields_ = [("cells", ctypes.c_long), ("clock", Clock)]


def counter():
    calls = [0]

    def count():
        calls[0] += 1
        return calls[0]

    return count


def generated():
    exec("n = 0\ndef count():\n    global n\n    n += 1\n    return n\ndef make(): return lambda: n", space := {})
    return [space["count"], space["make"]]


def holder(one, held):
    one.a, one.b = held, 0
    return one


def is_vector(one):
    return isinstance(one, np.ndarray) and one.ndim == 1 and one.dtype == float and one.size > 3


def is_packed(one):
    return is_vector(one) and one.flags.c_contiguous


def is_a(*classes):
    return lambda one: type(one) in classes


def has_functions(one):
    return type(one) is types.SimpleNamespace and hasattr(one, "functions")


def is_long(one):
    return type(one) in (list, tuple) and len(one) > 256


SLICES = slice(1, None), slice(None, None, 2), slice(None, None, -1)
# Each takes a generator, and a call that picks an earlier object which passes a test.
MAKERS = {
    "array": lambda r, pick: np.arange(float(r.choice([8, 8, 2000]))),
    "slice": lambda r, pick: pick(is_vector)[r.choice(SLICES)],
    "subclass": lambda r, pick: pick(is_vector).view(Tagged),
    "buffer_view": lambda r, pick: np.asarray(memoryview(pick(is_vector))),
    "dlpack_view": lambda r, pick: np.from_dlpack(pick(is_packed)),
    "pointer_view": lambda r, pick: np.ctypeslib.as_array(pick(is_packed).ctypes.data_as(DOUBLES), (4,)),
    "bytes": lambda r, pick: bytearray(64),
    "over_bytes": lambda r, pick: np.frombuffer(pick(is_a(bytearray))),
    "records": lambda r, pick: np.zeros(3, [("x", float)]),
    "record": lambda r, pick: pick(lambda one: type(one) is np.ndarray and one.dtype.names)[1],
    "structure": lambda r, pick: Model(),
    "field": lambda r, pick: pick(is_a(Model)).clock,
    "over_array": lambda r, pick: Clock.from_buffer(pick(is_packed)),
    "frame": lambda r, pick: pd.DataFrame({"u": np.arange(float(r.choice([6, 900]))), "k": 1}),
    "column": lambda r, pick: pick(is_a(pd.DataFrame))["u"],
    "indexed": lambda r, pick: pd.Index(pick(is_a(pd.DataFrame))["u"]),
    "renamed": lambda r, pick: pick(is_a(pd.DataFrame)).rename(columns={"k": "l"}),
    "sparse": lambda r, pick: scipy.sparse.csr_array(np.eye(5)),
    "sparse_data": lambda r, pick: pick(scipy.sparse.issparse).data,
    "list": lambda r, pick: [pick(), 0],
    "long": lambda r, pick: r.choice([list, tuple])({"n": n} for n in range(300)),
    "long_of_arrays": lambda r, pick: [np.zeros(4) for _ in range(300)],
    "member": lambda r, pick: pick(is_long)[7],
    "dict": lambda r, pick: r.choice([dict, Table, collections.OrderedDict])({"a": pick(), ("n", 1): 0}),
    "long_keys": lambda r, pick: {"x" * 90 + name: np.zeros(4) for name in "ab"},
    "long_key": lambda r, pick: pick(lambda one: type(one) is dict and "x" * 90 + "b" in one)["x" * 90 + "b"],
    "bunch": lambda r, pick: Bunch(),
    "numbering": lambda r, pick: collections.defaultdict(itertools.count().__next__),
    "object": lambda r, pick: holder(r.choice([Plain, Slots, types.SimpleNamespace])(), pick()),
    "attributes": lambda r, pick: vars(pick(is_a(Plain, types.SimpleNamespace))),
    "closure": lambda r, pick: counter(),
    "generated": lambda r, pick: types.SimpleNamespace(functions=generated(), b=0),
    "generated_count": lambda r, pick: pick(has_functions).functions[0],
    "generated_later": lambda r, pick: pick(has_functions).functions[1](),
    "partial": lambda r, pick: functools.partial(next, itertools.count()),
    "seeds": lambda r, pick: np.random.SeedSequence(r.randrange(9)),
    "generator": lambda r, pick: np.random.default_rng(pick(is_a(np.random.SeedSequence))),
    "draw": lambda r, pick: pick(is_a(np.random.Generator)).random,
}  # fmt: skip


def touch(one, n):
    """Changes the object, and returns anything that it gives."""
    match one:
        case pd.DataFrame():
            one.loc[:2, "u"] += n
        case np.void() | np.ndarray() if one.dtype.names:
            one["x"] += n
        case np.ndarray() if one.flags.writeable:
            one += n
        case scipy.sparse.csr_array():
            one.data += n
        case bytearray():
            one[6] = n
        case collections.defaultdict():
            return one[n]
        case dict():
            one["b"] = n
        case [_, _]:
            one[1] = n
        case Plain() | Slots() | Clock() | types.SimpleNamespace():
            one.b = n
        case np.random.Generator() | np.random.SeedSequence():
            return np.random.default_rng(one.spawn(1)[0]).random()
    return one() if callable(one) else None


def show(one):
    match one:
        case pd.DataFrame() | pd.Series() | pd.Index():
            return one.to_numpy().sum()
        case np.void() | np.ndarray():
            return one.tolist()[:9]
        case scipy.sparse.csr_array():
            return one.sum()
        case Model() | bytearray():
            return bytes(one)
        case Bunch():
            return getattr(one, "b", None)
        case dict():
            return one.get("b"), [show(value) for key, value in one.items() if str(key).startswith("x")]
        case [_, last]:
            return last
        case list() | tuple():
            return show(one[7])
    return getattr(one, "b", None)


class Graph(ebbtide.Job):
    blocks = 2

    def __init__(self, seed):
        self.seed, self.pool, self.kinds = seed, [np.arange(8.0)], ["array"]
        self.grow("constructor")

    def grow(self, when):
        r = random.Random(f"{self.seed} {when}")
        wanted = len(self.pool) + 12
        while len(self.pool) < wanted:
            kind = r.choice(list(MAKERS))
            try:
                self.pool.append(MAKERS[kind](r, lambda test=id: r.choice([one for one in self.pool if test(one)])))
            except IndexError:  # there is nothing to pick
                continue
            self.kinds.append(f"{kind} from {when}")

    def cache(self, block):
        self.grow("cache")

    def setup(self, block):
        self.grow(f"setup {block.index}")
        return {}

    def step(self, block, state):
        r = random.Random(f"{self.seed} {block.iteration}")
        if block.iteration == 2:
            self.grow("step")
        share = 0.15 if block.iteration < 2 else 0.7  # so that some objects are unchanged at the first move
        for kind, one in zip(self.kinds, self.pool, strict=True):
            if r.random() < share:
                block.emit(f"{kind} gives {touch(one, block.iteration + 1)}")
        for kind, one in zip(self.kinds, self.pool, strict=True):
            block.emit(f"{kind} is {show(one)}")
