"""A job that starts from another neither ignores a new parameter nor drops a change, whatever holds the value."""

import subprocess
from collections import defaultdict

import pytest

from ebbtide.job.loading.parsing import parse
from ebbtide.job.ranks.recipes import Recipes
from tests.ranks.test_inheriting import HEAD, go_on

JOB = """
import copy, dataclasses, datetime, enum, fractions, io, itertools, pathlib, sqlite3, tempfile, threading, uuid
@dataclasses.dataclass
class Pair:
    a: object
    n: int = 0
Mode = enum.Enum("Mode", "m1 m10")
def closure(a, n): return lambda: (a, n)
class Job(Base):
    def __init__(self, x): self.v = {value}
    def step(self, block, state):
        {change}
        state["u"][0] = {count}
"""
DATABASE = "sqlite3.connect(':memory:'); self.v.execute(f'create table t as select {x} as a')"


@pytest.mark.parametrize(
    ("value", "change", "count"),
    [
        ("Pair(Pair(x))", "self.v = copy.deepcopy(self.v); self.v.n += 1", "self.v.n"),
        ("(np.full(2, x), 0)", "self.v = self.v[0] * 1, self.v[1] + 1", "self.v[1]"),
        ("np.linspace(x, 0, 2)", "self.v = self.v + 1", "self.v[1]"),
        ("np.zeros((x, 10 // x))", "self.v = self.v + 1", "self.v[0, 0]"),
        ("np.zeros((0, x))", "self.v = np.ones((len(self.v) + 1, self.v.shape[1]))", "len(self.v)"),
        ("__import__('pandas').Series([x, 0])", "self.v = self.v + 1", "self.v[1]"),
        ("zip(itertools.repeat(x), itertools.count(1))", "", "next(self.v)[1]"),
        ("fractions.Fraction(10 * x)", "self.v += 1", "self.v % 10"),
        ("bytearray([x, 0])", "self.v[1] += 1", "self.v[1]"),
        ("ctypes.c_long(10 * x)", "self.v.value += 1", "self.v.value % 10"),
        ("[Mode[f'm{x}'], 0]", "self.v[1] += 1", "self.v[1]"),
        ("[functools.partial(abs, x), 0]", "self.v[1] += 1", "self.v[1]"),
        ("closure(x, 0)", "self.v = closure(self.v()[0], self.v()[1] + 1)", "self.v()[1]"),
        ("threading.local(); self.v.a, self.v.n = x, 0", "self.v.n += 1", "self.v.n"),
        (DATABASE, "", "self.v.execute('insert into t values (0)').lastrowid - 1"),
        ("tempfile.TemporaryFile(); self.v.write(bytes([x]))", "self.v.write(b'a')", "self.v.tell() - 1"),
    ],
)
def test_a_change_is_taken_unless_a_parameter_starts_the_variable_differently(tmp_path, value, change, count):
    source = JOB.format(value=value, change=change, count=count)
    assert "self.v had changed" in str(go_on(tmp_path, source, 1, 10)[0])
    assert go_on(tmp_path, source, moves=1)[0] == 3


@pytest.mark.parametrize(
    ("value", "change", "count", "right"),
    [
        ("[Pair(x), 0]", "self.v[1] += 1", "self.v[0].a + self.v[1]", 12),
        ("Pair(x); self.p = Pair(self.v)", "self.p = Pair(self.v, self.p.n + 1)", "self.p.a.a + self.p.n", 12),
        ("np.full(2, x); self.w = -self.v", "self.v, self.w = self.w, self.v", "self.v[0]", 10),
        ("self.memory = (np.zeros(1),); del self.v", "self.memory[0][0] += 1", "self.memory[0][0]", 2),
        ("[__import__('time').perf_counter()]", "self.v.append(0)", "len(self.v)", 3),
        ("[str(__import__('os').getpid())]", "self.v.append(0)", "len(self.v)", 3),
        ("np.ma.ones(3)", "self.v[block.iteration] = np.ma.masked", "self.v.count()", 1),
        ("[0, __file__, uuid.uuid4(), tempfile.mkdtemp(), datetime.datetime.now()]", "self.v[0] += 1", "self.v[0]", 2),
        (DATABASE, "", "self.v.execute('select * from t').fetchall()[0][0]", 10),
    ],
)
def test_a_new_parameter_and_a_change_beside_it_both_count(tmp_path, value, change, count, right):
    assert go_on(tmp_path, JOB.format(value=value, change=change, count=count), 1, 10)[0] == right


@pytest.mark.parametrize(
    ("setup", "step", "right"),
    [
        ("self.dt = half(self.cfl)", "", 5),
        ("", "if self.dt is None: self.dt = half(self.cfl)", 5),
        ("", "self.dt = self.dt or half(self.cfl)", 5),
        ("", "if block.iteration == 0: self.dt = half(self.cfl)", 5),
        ("self.dt = half(self.cfl); return dict(u=np.full(1, self.dt))", "", None),
        ("self.dt = block.allreduce(half(self.cfl))", "", None),
        ("", "if self.dt is None: self.dt = half(self.cfl) + state['u'][0]", None),
        ("", "self.dt = self.dt or half(self.cfl) + state['u'][0]", None),
        ("", "if block.iteration == 0: self.dt = half(self.cfl) + state['u'][0]", None),
        ("self.dt = np.array(half(self.cfl))", "np.add(self.dt, 1, out=self.dt)", None),
        ("self.dt = half(self.cfl); self.all = []; self.all.append(self.dt)", "", None),
        ("self.dt = half(self.cfl)", "self.dt = half(self.cfl)", 5),
        ("self.dt = 3", "", 3),
        ("T = self.cfl; self.dt = np.ones(3).T.sum()", "", 3),
    ],
)
def test_a_value_that_a_hook_works_out_once_from_a_new_parameter_is_new_or_a_conflict(tmp_path, setup, step, right):
    source = f"""
    def half(number): return number / 2
    class Job(Base):
        def __init__(self, x): self.cfl, self.dt = x, None
        def setup(self, block):
            {setup}
            return super().setup(block)
        def step(self, block, state):
            {step}
            state["u"][0] = self.dt
    """
    found = go_on(tmp_path, source, 1, 10)[0]
    assert found == right if right else "self.dt had changed" in str(found) and "parameter x" in found


COUNTS = """
CALLS, TABLE = 0, np.zeros(1)
class Clock: ticks = 0
class Job(Base):
    def __init__(self): self.t, self.clock = 0, Clock()
    def step(self, block, state):
        global CALLS
        CALLS, TABLE[0], self.t, self.clock.ticks = CALLS + 1, TABLE[0] + 10, self.t + 100, self.clock.ticks + 1000
        state["u"][0] = CALLS + TABLE[0] + self.t + self.clock.ticks
"""


@pytest.mark.parametrize(
    "mended",
    [
        HEAD + COUNTS.replace("Clock", "Timer"),
        HEAD + COUNTS.replace("class Job", "class First") + "class Job(First): pass",
        "import physics\nclass Job(physics.Job): pass",
    ],
    ids=["renamed", "subclass", "imported"],
)
def test_changes_are_taken_though_the_classes_are_others_or_the_script_is_now_a_module(tmp_path, mended):
    assert go_on(tmp_path, COUNTS, mended=mended)[0] == 2222


@pytest.mark.parametrize("value", ["[0]", "np.zeros(1)"])
@pytest.mark.parametrize(("old", "new"), [("", "MADE ="), ("MADE =", "")])
def test_a_changed_object_that_the_new_code_reaches_another_way_is_not_dropped(tmp_path, value, old, new):
    source = f"""
    class Job(Base):
        def __init__(self):
            global MADE
            self.v = X ({value},)
        def step(self, block, state): state["u"][0] = self.v[0][0] = self.v[0][0] + 1
    """
    assert "self.v had changed" in str(go_on(tmp_path, source, old, new)[0])
    assert go_on(tmp_path, source, old, new, "saved")[0] == 2


def test_a_variable_that_only_the_new_constructor_sets_is_taken(tmp_path):
    source = """
    class Job(Base):
        def __init__(self): X
        def step(self, block, state): state["u"][0] = self.t = getattr(self, "t", 0) + 1
    """
    assert go_on(tmp_path, source, "pass", "self.t = 0")[0] == 2


def test_a_variable_with_two_names_is_no_conflict(tmp_path):
    value = "Pair(x); self.w = Pair(x); self.w.__dict__ = vars(self.v)"
    assert go_on(tmp_path, JOB.format(value=value, change="self.v.n += 1", count="self.w.n"))[0] == 2


@pytest.mark.parametrize(("field", "right"), [("size", 3), ("x", 10)])
def test_a_field_of_a_record_that_setup_copies_is_worked_out_again(tmp_path, field, right):
    source = f"""
    class Job(Base):
        def __init__(self, x): self.options = dict(x=x, size=3)
        def setup(self, block):
            self.cells = self.options["{field}"]
            return super().setup(block)
        def step(self, block, state): state["u"][0] = self.cells
    """
    assert go_on(tmp_path, source, 1, 10)[0] == right


@pytest.mark.parametrize(("field", "right"), [("size", 3), ("x", None)])
def test_only_the_fields_of_a_record_that_setup_uses_count(tmp_path, field, right):
    source = f"""
    class Job(Base):
        def __init__(self, x): self.options = dict(x=x, size=3)
        def setup(self, block):
            self.cells = block.allreduce(self.options["{field}"])
            return super().setup(block)
        def step(self, block, state): state["u"][0] = self.cells
    """
    found = go_on(tmp_path, source, 1, 10)[0]
    assert found == right if right else "parameter x" in str(found)


@pytest.mark.parametrize(("used", "named"), [("self.rate", "self.rate"), ("self.weight(2)", "self.memo[2]")])
def test_a_hand_made_memo_of_a_new_parameter_is_worked_out_again(tmp_path, used, named):
    source = f"""
    class Job(Base):
        def __init__(self, x): self.x, self.memo = x, {{}}
        @functools.cached_property
        def rate(self): return 2 * self.x
        def weight(self, k):
            if k not in self.memo: self.memo[k] = k * self.x
            return self.memo[k]
        def step(self, block, state): state["u"][0] = {used}
    """
    found, log = go_on(tmp_path, source, 1, 10)
    assert found == 20 and f"from the new parameters: {named}" in log


EDITED = """
import json
CFL, STEPS, CONFIG = {constant}, {steps}, json.loads(open(__file__.replace("job.py", "physics.py")).read())
def half(number, by={default}): return number / by * {helper}
class Clock:
    def set(self, value): self.tick = value
class Job(Base):
    def __init__(self): self.speed, self.clock = {constructor}, Clock()
    def setup(self, block):
        u = {local}
        self.dt = block.allreduce(half(u * CFL * self.speed * CONFIG["scale"]))
        self.clock.set({argument})
        print({remark})
        return dict(u=np.full(1, {state}))
    def step(self, block, state):
        u = {step}
        state["u"][0] = self.dt + self.clock.tick + u
"""


@pytest.mark.parametrize("edit", ["constant", "default", "helper", "constructor", "local", "argument", "file"])
def test_an_edit_to_what_setup_works_a_variable_out_from_is_a_conflict(tmp_path, edit):
    source = EDITED.format_map(defaultdict(lambda: 1, {edit: "X"}))
    settings = '{"scale": X}' if edit == "file" else '{"scale": 1}'
    assert "is worked out only once" in str(go_on(tmp_path, source, 1, 10, physics=settings, moves=1)[0])
    assert go_on(tmp_path, source, 1, 10, "saved", physics=settings)[0] == 3


@pytest.mark.parametrize(("edit", "right"), [("steps", 3), ("remark", 3), ("state", 3), ("step", 12)])
def test_any_other_edit_is_none(tmp_path, edit, right):
    source = EDITED.format_map(defaultdict(lambda: 1, {edit: "X"}))
    assert go_on(tmp_path, source, 1, 10, physics='{"scale": 1}')[0] == right


@pytest.mark.parametrize(
    ("value", "change"),
    [
        ("np.ones(3)", "self.v += 1"),
        ("np.linspace(0, 1, 3000)", ""),
        ("ebbtide.scratch(3)", "self.v[:] = 2"),
        ("np.random.rand(3)", ""),
        ("np.empty(3)", ""),
        ("[1]", "self.v.append(1)"),
        ("list(range(3000))", "self.v.append(1)"),
        ("time.perf_counter()", ""),
        ("os.getpid()", ""),
        ("np.ones(3); self.w = np.zeros(3)", "self.v, self.w = self.w, self.v"),
    ],
)
def test_what_setup_has_read_is_no_conflict_if_no_new_parameter_is_in_it(tmp_path, value, change):
    source = f"""
    import os, time
    class Job(Base):
        def __init__(self, x): self.T = x; self.v = {value}
        def setup(self, block):
            self.first = block.allreduce(np.array(self.v).T.sum())
            return super().setup(block)
        def step(self, block, state):
            {change}
            state["u"][0] = self.T
    """
    assert go_on(tmp_path, source, 1, 10, moves=1)[0] == 10


def test_a_new_parameter_that_setup_gives_to_compiled_code_is_a_conflict(tmp_path):
    code = "static int dt; void set_dt(int value) { dt = value; } int get_dt(void) { return dt; }"
    for name in "old", "new":
        (tmp_path / name).mkdir()
        words = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / name / "solver.so"]
        subprocess.run(words, input=code, text=True, check=True)
    source = """
    class Job(Base):
        def __init__(self, x): self.dt, self.lib = x, ctypes.CDLL(__file__.replace("job.py", "solver.so"))
        def setup(self, block):
            self.lib.set_dt(self.dt)
            return super().setup(block)
        def step(self, block, state): state["u"][0] = self.lib.get_dt()
    """
    assert "lib had changed" in str(go_on(tmp_path, source, 1, 10)[0])
    assert go_on(tmp_path, source.replace("= x,", "= 3,"), 1, 10)[0] == 3


def test_a_changed_environment_variable_is_taken_unless_a_parameter_starts_it_differently(tmp_path):
    source = """
    import os
    class Job(Base):
        def __init__(self, x): os.environ["COUNT"] = str(x)
        def step(self, block, state): state["u"][0] = os.environ["COUNT"] = str(int(os.environ["COUNT"]) + 1)
    """
    assert "environment variable COUNT had changed" in str(go_on(tmp_path, source, 1, 10, moves=1)[0])
    assert go_on(tmp_path, source.replace("str(x)", "'1'"), 1, 10)[0] == 3


def test_a_process_id_in_an_environment_variable_is_no_new_setting(tmp_path):
    source = """
    import os
    class Job(Base):
        def __init__(self, x): self.x, os.environ["RUN"] = x, f"run-{os.getpid()}"
        def step(self, block, state):
            os.environ["RUN"] += "."
            state["u"][0] = self.x + os.environ["RUN"].count(".")
    """
    assert go_on(tmp_path, source, 1, 10)[0] == 12
    assert "variable RUN had changed" in str(go_on(tmp_path, source.replace("run-", "{x}-"), 1, 10)[0])


SETUP = """
def fill(array, value): array[1:] = value
def fill_two(array, other, value): array[1:] = 3; other[1:] = value
def report(array, value): print(array.sum(), value)
class Job(Base):
    def __init__(self, x): self.x, self.v, self.force = x, np.zeros(2, np.uint8), 0
    def make(self, level): self.v.fill(level)
    def result(self, block, state): return (n := self.x) + n
    def setup(self, block):
        {}
        return super().setup(block)
    def step(self, block, state): state["u"][0] = self.v[1] + self.force
"""


@pytest.mark.parametrize(
    "setup",
    [
        "end = self.v[1:]; end[:] = self.x",
        "end = self.v[1:]; end += X",
        "ctypes.memset(self.v.ctypes.data, X, 2)",
        "fill(self.v, self.x)",
        "self.make(self.x)",
        "self.make(1); assert not self.make(self.x)",
        "s = {}; s['a'] = np.zeros(9); s['in'] = s['a'][:self.x]; s['in'][:] = 1; self.v = s['a']",
        "r = np.random.default_rng(1); s = {}; s['b'] = r.random(X); s['a'] = r.random(2); self.v = s['a']",
        "r = np.random.default_rng(1); s = dict(b=r.random(X), a=r.random(2)); self.v = s['a']",
        "s = dict(b=self.x); s.setdefault('a', s['b']); self.v = np.full(2, s['a'])",
        "fill_two(np.zeros(2), self.v, X)",
        "s = dict(u=np.ones(2)); fill(s['u'], X); self.v = s['u'] * 1",
        "s = dict(u=1); s['u'] = X; self.make(s['u'])",
        "made = np.zeros(2); fill(made, self.x); self.v = made",
    ],
)
def test_a_new_value_that_setup_stores_through_a_view_or_a_call_is_a_conflict(tmp_path, setup):
    assert "self.v had changed" in str(go_on(tmp_path, SETUP.format(setup), 1, 10)[0])


@pytest.mark.parametrize(
    ("setup", "right"),
    [
        ("self.v = np.ones(2); report(self.v, self.x); last = self.v[1]; last *= self.x", 1),
        ("self.x = block.allreduce(self.x); self.force = block.allreduce(0)", 0),
        ("n = 2; self.v = np.ones(n)", 1),
        ("s = dict(u=1, every=max(1, self.x // 2)); self.make(s['u'])", 1),
        ("force = self.x; print(fill_two(self.v, np.zeros(2), force)); np.add(self.v, self.force, out=self.v)", 3),
        ("fill(self.v, 3); fill(np.zeros(2), self.x)", 3),
        ("fill_two(self.v, np.zeros(2), self.x)", 3),
        ("s = dict(u=np.ones(1), x=self.x); s['y'] = self.x; self.make(s['u'][0])", 1),
        ("if self.x > 1: self.force = self.x", 10),
        ("if self.x > 10: self.force = self.x", 0),
        ("self.force = X - 1", 9),
        ("if self.x > 1: self.force = block.allreduce(self.x)", None),
        ("self.v[1:] = self.x - 1", None),
    ],
)
def test_what_setup_would_now_do_to_a_variable_that_it_had_not_changed_counts(tmp_path, setup, right):
    found = go_on(tmp_path, SETUP.format(setup), 1, 10)[0]
    assert "`setup` would now change self." in str(found) if right is None else found == right


SOLVER = """
class Solver:
    def __init__(self, options, last=0):
        self.u, self.every = 0, max(1, options["steps"] // 2)
        self.last = last
    def advance(self, i):
        self.u += 1
        {}
class Job(Base):
    def __init__(self, x): self.options, self.last = dict(steps=x), x
    def setup(self, block):
        self.solver = Solver(self.options, last=self.last)
        return super().setup(block)
    def step(self, block, state):
        self.solver.advance(block.iteration)
        state["u"][0] = self.solver.u + self.last
"""


def test_a_new_parameter_that_a_solver_only_prints_is_no_conflict(tmp_path):
    source = SOLVER.format("if i % self.every == 0: print(f'{i} of {self.last}', self.u)")
    assert go_on(tmp_path, source, 1, 10)[0] == 12


@pytest.mark.parametrize(
    "use",
    [
        "if i % self.every == 0: print(i); self.u += 1",
        "if i % self.every == 0: print(np.random.rand())",
        "n = self.last; self.u += n",
        "import logging; logging.basicConfig(filename=__file__ + '.log'); logging.warning(self.last)",
        "self.u += vars(self)['last']",
    ],
)
def test_any_other_use_of_it_is_one(tmp_path, use):
    assert "self.solver had changed" in str(go_on(tmp_path, SOLVER.format(use), 1, 10)[0])


def test_a_recipe_that_0_5_0_saved_is_compared_by_the_rules_of_that_release():
    trees = (parse(SETUP.format("self.v = np.zeros(2); fill(self.v, self.x)")),)
    assert (
        Recipes(trees, follows_calls=False).of("v").digest.hex()
        == "31cddae81d5c45bd"
        != Recipes(trees, True).of("v").digest.hex()
    )


def test_setup_would_not_clear_again_an_array_that_has_become_the_state(tmp_path):
    source = """
    class Job(Base):
        def __init__(self, x): self.u = np.zeros(1); self.all, self.first = self.u[:], 0
        def setup(self, block):
            self.u[:] = 0
            self.first = int(self.all.sum())
            return {"u": self.u}
        def step(self, block, state): state["u"] += 1 + self.first
    """
    assert go_on(tmp_path, source, 1, 10)[0] == 2


def test_a_printed_value_does_not_excuse_a_record_that_is_read_whole(tmp_path):
    source = SOLVER.format("").replace("self.last = last", "self.text = repr(options)")
    assert "self.solver had changed" in str(go_on(tmp_path, source, 1, 10)[0])


def test_setup_would_not_set_again_what_a_callback_has_cleared(tmp_path):
    source = """
    class Job(Base):
        def __init__(self): self.clear(); self.hooks, self.edit = [self.clear], X
        def clear(self): self.kick = 0
        def setup(self, block):
            self.kick = 100
            return super().setup(block)
        def step(self, block, state): state["u"] += self.kick; self.hooks[0]()
    """
    assert go_on(tmp_path, source, 1, 10)[0] == 100
