"""Saves blocks as a worker would, in a process of their own, and prints what was seen as JSON.

`test_saving.py` runs it as `saving_cases.py TEMPORARY_FOLDER FUNCTION ARGUMENTS...`.
"""

import array
import collections
import json
import marshal
import os
import random
import sys
import time
from pathlib import Path

import msgspec
import numpy as np

import ebbtide
from ebbtide.job.engine.core import Engine, Stage
from ebbtide.job.loading.program import Program
from ebbtide.job.local import perform
from ebbtide.job.ranks import saving
from ebbtide.job.ranks.rank import ProgramRanks
from ebbtide.job.ranks.snapshot import LastSave

TABLE = {"a": 1, "b": [2.0]}
LIMIT = 3
Point = collections.namedtuple("Point", "x items")


class Options(msgspec.Struct):
    rate: float
    levels: list


class Part:
    weight = 1


class OtherPart:
    pass


def helper(scale=1):
    return scale


def counter():
    calls = 0

    def count():
        nonlocal calls
        calls += 1

    return count


class Settled(ebbtide.Job):
    """It has variables of many kinds, and its step changes them only as `state["change"]` says."""

    blocks = 1

    def __init__(self):
        self.zero, self.one, self.part, self.count = 0.0, 1, Part(), counter()
        self.first, self.second, self.long = [1, 2], [3], list(range(300))
        self.alias, self.nested = self.first, ([1], {"k": [2]})
        self.options, self.point, self.members = Options(0.5, [[1]]), Point(1, [2]), {1, 2, 9}
        self.small, self.large, self.bytes = np.zeros((2, 3)), np.zeros(1000), bytearray(4)
        self.numbers, self.queue = array.array("d", [1]), collections.deque([1, 2])
        self.generator, self.file = random.Random(1), open(__file__, "rb")  # noqa: SIM115

    def cache(self, block):
        return {"table": np.ones(1000)}

    def setup(self, block):
        self.comm, self.late = block, {"made": ["in setup"]}
        return {"change": "", "u": np.zeros(3)}

    def step(self, block, state):
        exec(state["change"], globals(), {"self": self, "block": block, "state": state})


CHANGES = [
    "self.one = 2",
    "self.one = True",
    "self.zero = -0.0",
    "self.new = None",
    "del self.one",
    "global LIMIT; LIMIT = 4",
    "TABLE['b'][0] = 3.0",
    "TABLE['c'] = TABLE.pop('b')",
    "TABLE['a'] = TABLE.pop('a')",
    "Part.weight = 2",
    "self.part.size = 1",
    "self.part.__class__ = OtherPart",
    "helper.__defaults__ = (2,)",
    "helper.calls = 1",
    "self.count()",
    "self.second.insert(0, self.first.pop())",
    "self.alias = list(self.first)",
    "self.long[299] = 0",
    "self.nested[1]['k'].append(3)",
    "self.late['made'].clear()",
    "self.options.rate = 0.25",
    "self.options.levels[0].append(2)",
    "self.point.items.append(3)",
    "self.members.add(3)",
    "self.members.add(3); self.members.remove(3)",
    "self.small[1, 2] = 1",
    "self.small.shape = (3, 2)",
    "self.small.dtype = np.int64",
    "self.small.flags.writeable = False",
    "self.large[-1] = 1",
    "self.bytes[0] = 1",
    "self.numbers[0] = 2",
    "self.queue.rotate()",
    "self.generator.random()",
    "self.file.read(5)",
    "block.cache['table'][0] = 2",
    "block.cache = None",
    "state['first'] = self.first",
    "state['u'] = self.small[0]",
    "np.seterr(over='raise')",
    "os.environ['SETTLED'] = '1'",
    "np.random.rand()",
    "import builtins; builtins.added = 1",
    "import tempfile; tempfile.mkstemp()",
]


def save(held):
    """Whether the last save was used again, and whether what was saved is what a new save gives."""
    rank, fresh_saves = held.rank, []
    real = rank._save_afresh
    rank._save_afresh = lambda *args: fresh_saves.append(args) or real(*args)
    saved = b"".join(held.save_variables())
    del rank._save_afresh
    kept, rank._last_save = rank._last_save, LastSave(rank._built)
    fresh, rank._last_save = b"".join(held.save_variables()), kept
    return not fresh_saves, bool(fresh_saves) or saved == fresh


def started(ranks):
    engine = Engine(ranks, time.perf_counter)
    perform(Stage.SETUP, -1, {engine: range(ranks.blocks)})
    return engine


def make_changes():
    ranks, seen = ProgramRanks(Program(Path(__file__).parent, "saving_cases.py:Settled").__enter__(), {}), {}
    for change in ["", *CHANGES]:
        held = (engine := started(ranks)).held[0]
        held.save_variables()
        perform(Stage.STEP, 0, {engine: [0]})
        before, held.state["change"] = save(held), change
        perform(Stage.STEP, 1, {engine: [0]})
        seen[change] = before, save(held)
    return seen


def step_job(name, folder):
    engine = started(ProgramRanks(Program(Path(__file__).parent, f"jobs.py:{name}").__enter__(), {"folder": folder}))
    seen = []
    for iteration in range(4):
        seen += [save(engine.held[1]) for _ in range(3)]
        perform(Stage.STEP, iteration, {engine: range(engine.blocks)})
    return seen


def restore_version_1():
    ranks = ProgramRanks(Program(Path(__file__).parent, "saving_cases.py:Settled").__enter__(), {})
    held = (engine := started(ranks)).held[0]
    held.rank.job.one, held.rank.job.small[0] = 7, 5
    pickles, arrays = saving.unpack(memoryview(b"".join(held.save_variables())))
    old = b"\x01" + len(pickles).to_bytes(8, "little") + pickles + arrays
    engine.adopt(new := engine.build(0, None), {}, memoryview(old))
    return new.rank.job.one, new.rank.job.small.sum()


def restore_kept_call():
    ranks = ProgramRanks(Program(Path(__file__).parent, "saving_cases.py:Settled").__enter__(), {})
    held = (engine := started(ranks)).held[0]
    held.rank.job.total = held.rank.block.allreduce
    engine.adopt(new := engine.build(0, None), {}, memoryview(b"".join(held.save_variables())))
    return new.rank.job.total == new.rank.block.allreduce


def restore_kept_method():
    """Also as format 2 saved one: the code of a method whose class is no longer in its module."""
    ranks = ProgramRanks(Program(Path(__file__).parent, "saving_cases.py:Settled").__enter__(), {})
    held = (engine := started(ranks)).held[0]
    method = held.rank.job.total = type(held.rank.block).allreduce
    engine.adopt(new := engine.build(0, None), {}, memoryview(b"".join(held.save_variables())))
    code = marshal.dumps((lambda: 0).__code__.replace(co_name="allreduce", co_qualname="Gone.allreduce"))
    return new.rank.job.total is method is saving._function(code, sys.modules[method.__module__], None)


class Numbers(ebbtide.Job):
    """It has ordinary numbers that are read from the environment, and a true process id and descriptor."""

    blocks = 1

    def __init__(self):
        self.size, self.small = int(os.environ["SIZE"]), int(os.environ["SMALL"])
        self.options, self.shape = Options(self.size, []), (self.small, 2)
        self.file = open(__file__, "rb")  # noqa: SIM115
        self.pid, self.descriptor = os.getpid(), self.file.fileno()
        self.owner = Options(self.pid, [])

    def setup(self, block):
        return {}

    def step(self, block, state):
        pass


def move_numbers(later_size):
    """The first build's numbers happen to equal its process id and its descriptor. The block then moves twice."""
    with open(__file__) as file:
        os.environ.update(SIZE="1404", SMALL=str(small := file.fileno()))
    os.getpid = lambda: int("1404")
    engine = started(ProgramRanks(Program(Path(__file__).parent, "saving_cases.py:Numbers").__enter__(), {}))
    assert engine.held[0].rank.job.descriptor == small
    seen = []
    for pid in (int(later_size), 3000):
        saved = memoryview(b"".join(engine.held[0].save_variables()))
        vars(os)["getpid"] = lambda pid=pid: pid + 1  # an assignment would count as the current block's own
        engine.ranks.first_context.environ |= {b"SIZE": later_size.encode(), b"SMALL": b"200"}
        os.environ.update(SIZE=later_size, SMALL="200")
        engine.adopt(engine.build(0, None), {}, saved)
        job = engine.held[0].rank.job
        data = job.size == 1404, job.options.rate == 1404, job.small == small, job.shape == (small, 2)
        seen += [*data, job.pid == job.owner.rate == pid + 1, job.descriptor == job.file.fileno()]
    return seen


class Draws(ebbtide.Job):
    """It keeps a descriptor, and lists of small numbers that differ between builds, as if drawn at random."""

    blocks = 1

    def __init__(self):
        self.file = open(__file__, "rb")  # noqa: SIM115
        self.descriptor = self.file.fileno()
        self.descriptors = [self.descriptor] * 20
        self.spins = [self.descriptor, *range(200, 220)]  # the first equals the descriptor in every build
        self.sizes = [0, self.descriptor, 0] if "FIRST" in os.environ else [0]

    def setup(self, block):
        return {}

    def step(self, block, state):
        pass


def copy_of_draws(job):
    return {"spins": job.spins[:], "sizes": job.sizes[:]}


def move_draws(*inherits):
    """Returns what was wrong after each move. Each build gets another descriptor, since the earlier ones stay open."""
    os.environ["FIRST"] = "1"
    engine = started(ProgramRanks(Program(Path(__file__).parent, "saving_cases.py:Draws").__enter__(), {}))
    del os.environ["FIRST"], engine.ranks.first_context.environ[b"FIRST"]
    rank, wrong = engine.held[0].rank, []
    drawn = copy_of_draws(rank.job)
    for choice in inherits:
        saved, former, rank = memoryview(b"".join(rank.save({}, None))), rank, engine.build(0, None).rank
        rank.restore(saved, {}, None, choice or None)
        job = rank.job
        assert job.file.fileno() != former.job.file.fileno()
        drawn = copy_of_draws(job) if choice else drawn  # a job that starts from another keeps its own
        expected = {"descriptor": job.file.fileno(), "descriptors": [job.file.fileno()] * 20, **drawn}
        wrong.append([name for name, value in expected.items() if getattr(job, name) != value])
    return wrong


if __name__ == "__main__":
    os.environ["TMPDIR"] = sys.argv[1]
    print(json.dumps(globals()[sys.argv[2]](*sys.argv[3:])), file=sys.__stdout__)
