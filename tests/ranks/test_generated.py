"""Jobs whose blocks share a process and move, against one plain process for each block."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.ranks import habits, pairs

HERE = Path(__file__).parent


def differences(tmp_path, target, *params, preload=""):
    words = [sys.executable, HERE / "moving.py", HERE / target, *map(json.dumps, params)]
    environment = {**os.environ, "PRELOAD": preload, "TMPDIR": str(tmp_path)}
    return list(json.loads(subprocess.check_output(words, env=environment)).values())


def in_process(tmp_path, code):
    environment = {**os.environ, "PYTHONPATH": str(HERE), "TMPDIR": str(tmp_path)}
    subprocess.run(
        [sys.executable, "-c", f"from moving import *\nHERE = Path({str(HERE)!r})\n{code}"], env=environment, check=True
    )


@pytest.mark.parametrize("first", range(0, 24, 8))
def test_a_graph_of_objects_keeps_its_values_and_all_that_they_share(tmp_path, first):
    seeds = [{"seed": seed} for seed in range(first, first + 8)]
    assert differences(tmp_path, "graphs.py:Graph", *seeds, preload="pandas scipy.sparse") == []


def test_a_local_run_gives_each_block_a_true_copy_of_a_graph_of_objects(tmp_path, monkeypatch):
    monkeypatch.setenv("LOCAL", "1")
    seeds = [{"seed": seed} for seed in range(12)]
    assert differences(tmp_path, "graphs.py:Graph", *seeds, preload="pandas scipy.sparse") == []
    assert differences(tmp_path, "habits.py:ModuleByPath", {"folder": str(tmp_path)}) == []
    assert differences(tmp_path, "habits.py:UnusualAttributes", {"folder": str(tmp_path)}) == []


def test_inputs_that_differ_in_any_way_never_share_a_value(tmp_path):
    cases = [{"kind": kind, "seed": seed, "folder": str(tmp_path)} for seed, kind in enumerate([*pairs.PAIRS] * 2)]
    assert differences(tmp_path, "pairs.py:Pairs", *cases) == []


def test_kernels_that_differ_in_any_way_are_each_compiled(tmp_path):
    assert differences(tmp_path, "pairs.py:Kernels", {}) == []


def test_equal_inputs_are_worked_on_once(tmp_path):
    in_process(
        tmp_path,
        "(first, second), _ = segment(HERE / 'pairs.py', 'Shares', {}, 0, {})\nassert first == second, (first, second)",
    )


@pytest.mark.parametrize("name", [kind.__name__ for kind in habits.Carried.__subclasses__()])
def test_a_habit_moves(tmp_path, name):
    assert differences(tmp_path, f"habits.py:{name}", {"folder": str(tmp_path)}) == []


@pytest.mark.parametrize("name", [kind.__name__ for kind in habits.Lost.__subclasses__()])
def test_a_habit_that_cannot_move_is_reported_as_a_loss(tmp_path, name):
    (found,) = differences(tmp_path, f"habits.py:{name}", {"folder": str(tmp_path)})
    assert found.startswith("lost: ") and getattr(habits, name).named in found


SETTINGS = """
import decimal, numpy as np, ebbtide
np.seterr(over="raise")
decimal.getcontext().prec = 5
class Job(ebbtide.Job):
    blocks = 2
    def __init__(self, kind):
        self.homeless = type("Homeless", (), {"__module__": None})()  # as SymPy's undefined functions are
        np.set_printoptions(precision=3)
        np.random.set_bit_generator(getattr(np.random, kind)(1))
    def setup(self, block): decimal.getcontext().prec += block.index
    def step(self, block, state): block.emit([np.geterr(), str(np.random.rand(2)), str(decimal.Decimal(1) / 3)])
"""


def test_a_local_run_gives_each_block_the_settings_of_the_import_and_the_constructor(tmp_path, monkeypatch):
    monkeypatch.setenv("LOCAL", "1")
    (tmp_path / "job.py").write_text(SETTINGS)
    assert differences(tmp_path, f"{tmp_path}/job.py:Job", {"kind": "PCG64"}, {"kind": "MT19937"}) == []


MEMO = """
import functools, ebbtide
@functools.lru_cache({options})
def table(*args, **named): return []
def tables(): return [table(), table(1), table((1, 2)), table(1, 2.0, a=3), table(a=None, b=4)]
class Job(ebbtide.Job):
    blocks = 2
    def __init__(self): self.tables = tables()
    def setup(self, block): return {{}}
    def step(self, block, state): block.emit([[one.append(at) for at, one in enumerate(tables())], repr(self.tables)])
"""


@pytest.mark.parametrize("options", ["None", "8", "8, typed=True"])
def test_a_local_run_copies_the_memos_that_the_constructor_has_filled(tmp_path, monkeypatch, options):
    monkeypatch.setenv("LOCAL", "1")
    (tmp_path / "job.py").write_text(MEMO.format(options=options))
    assert differences(tmp_path, f"{tmp_path}/job.py:Job", {}) == []


RECASTS = """
import numpy as np, ebbtide
LOCKED, NAMED = np.ones(9000), np.ones(9000, "f8, f8")
class Job(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {}
    def step(self, block, state):
        if block.iteration == 1:
            LOCKED.flags.writeable, NAMED.dtype.names = False, ("x", "y")
        block.emit([LOCKED.flags.writeable, NAMED.dtype.names])
"""


def test_a_large_array_keeps_the_flags_and_names_that_a_step_has_set(tmp_path):
    (tmp_path / "job.py").write_text(RECASTS)
    assert differences(tmp_path, f"{tmp_path}/job.py:Job", {}) == []


LEAVES = """
engine = Engine(ProgramRanks(Program(HERE, "habits.py:SharesTools").__enter__(), {"folder": "."}), time.time)
perform(Stage.SETUP, -1, {engine: [0, 1]})
engine.held[1].save_variables()
engine.remove(1).rank.close()
with engine.held[0].rank.entered():
    assert engine.held[0].rank.job.see(None) == (1, False)
"""


def test_a_block_that_leaves_closes_nothing_that_once_shares(tmp_path):
    in_process(tmp_path, LEAVES)


DRAWS = """
import os, ebbtide
class Draws(ebbtide.Job):
    blocks = 2
    def __init__(self):
        self.file = open(__file__)
        links = {int(name): os.path.realpath(f"/dev/fd/{name}") for name in os.listdir("/dev/fd")}
        self.number = max(number for number, link in links.items() if link == os.path.realpath(__file__))
    def setup(self, block): return {"number": self.number}
    def step(self, block, state): block.emit(self.number == state["number"])
"""


def test_a_drawn_number_is_no_descriptor_in_code_that_asks_for_none(tmp_path):
    (tmp_path / "draws.py").write_text(DRAWS)
    assert differences(tmp_path, f"{tmp_path}/draws.py:Draws", {}) == []


ASKS_AND_DRAWS = """
import os, random, ebbtide
class Reader:
    def __init__(self, source, rng): self.source, self.rng = source, rng
class Draws(ebbtide.Job):
    blocks = 2
    def __init__(self):
        self.file = open(__file__)
        self.reader = Reader(self.file.fileno(), random.Random())
        links = {int(name): os.path.realpath(f"/dev/fd/{name}") for name in os.listdir("/dev/fd")}
        last = max(one for one, link in links.items() if link == os.path.realpath(__file__))
        self.number = random.choice([%s])
    def setup(self, block): return {"first": self.number}
    def step(self, block, state): block.emit([self.number == state["first"], self.reader.source == self.file.fileno()])
"""


def test_a_drawn_number_stays_and_a_descriptor_is_replaced_in_code_that_has_both(tmp_path):
    (tmp_path / "draws.py").write_text(ASKS_AND_DRAWS % "last")
    assert differences(tmp_path, f"{tmp_path}/draws.py:Draws", {}) == []


def test_a_number_that_may_be_either_counts_as_lost(tmp_path):
    (tmp_path / "draws.py").write_text(ASKS_AND_DRAWS % "self.file.fileno()")
    (found,) = differences(tmp_path, f"{tmp_path}/draws.py:Draws", {})
    assert found.startswith("lost: ") and "self.number" in found


VIEWS_STATICS = """
import ctypes, numpy as np, ebbtide
library = ctypes.CDLL(__file__.replace("views.py", "field.so"))
def view(): return np.ctypeslib.as_array((ctypes.c_double * 4).in_dll(library, "u"))
class Views(ebbtide.Job):
    blocks = 2
    def __init__(self): self.built = view()
    def setup(self, block):
        self.later = view()[1:]
        return {"u": view()}
    def step(self, block, state):
        self.later += block.index + 1
        library.add()
        block.emit([self.built.tolist(), state["u"].tolist()])
"""


def test_views_of_a_librarys_static_array_stay_views_and_the_saved_state_is_the_blocks_own(tmp_path, monkeypatch):
    (tmp_path / "views.py").write_text(VIEWS_STATICS)
    source = "double u[4]; void add(void) { u[0] += u[1]; }"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "field.so"], input=source, text=True, check=True
    )
    assert differences(tmp_path, f"{tmp_path}/views.py:Views", {}) == []
    saved = f"segment(Path({str(tmp_path)!r}, 'views.py'), 'Views', {{}}, 0, {{}})[1]"
    in_process(tmp_path, f"assert [values.loads(one[1])['u'][1] for one in {saved}.values()] == [2, 4]")
    monkeypatch.setenv("LOCAL", "1")
    assert differences(tmp_path, f"{tmp_path}/views.py:Views", {}) == []


def test_a_descriptor_in_the_state_stays_equal_to_the_builds(tmp_path):
    (tmp_path / "draws.py").write_text(f"{DRAWS}\ndef descriptor_of(file): return file.fileno()")
    assert differences(tmp_path, f"{tmp_path}/draws.py:Draws", {}) == []


def test_a_descriptor_that_only_the_state_holds_counts_as_lost(tmp_path):
    (tmp_path / "draws.py").write_text(DRAWS.replace('"number": self.number', '"number": self.file.fileno()'))
    (found,) = differences(tmp_path, f"{tmp_path}/draws.py:Draws", {})
    assert found.startswith("lost: ") and "'number' in the state" in found


def test_a_number_in_the_state_may_have_the_name_of_a_local_descriptor(tmp_path):
    source = DRAWS.replace('"number": self.number', '"number": 7, "fd": 7').replace("self.number ==", "7 ==")
    (tmp_path / "draws.py").write_text(f"{source}\ndef sync(file): os.fsync(fd := file.fileno())")
    assert differences(tmp_path, f"{tmp_path}/draws.py:Draws", {}) == []
