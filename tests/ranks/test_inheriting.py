"""What a block takes from a checkpoint of another job, or of a release that saved no variables."""

import json
import os
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

RUN = """
import json, sys
from moving import *

def params(file):
    return json.loads(Path(file).with_suffix(".json").read_text())

def start(file):
    program = Program(file.parent, "job.py:Job").__enter__()
    same = all(one.read_text() == Path(old).with_name(one.name).read_text() for one in file.parent.glob("*.py"))
    return Engine(ProgramRanks(program, params(file), None, params(old), same), time.time)

def first(file):
    engine = start(file)
    perform(Stage.SETUP, -1, {engine: [0]})
    perform(Stage.STEP, 0, {engine: [0]})
    held = engine.held[0]
    return values.dumps(held.constant), values.dumps(held.state), b"".join(held.save_variables())

def moved(file, constant, state, variables):
    engine = start(file)
    held = engine.build(0, values.loads_apart(constant))
    engine.adopt(held, values.loads_apart(state), memoryview(variables))
    perform(Stage.STEP, 1, {engine: [0]})
    return constant, values.dumps(held.state), b"".join(held.save_variables())

def second(file, how, constant, state, variables):
    engine = start(file)
    try:
        if how == "old":
            engine.adopt(engine.build(0, None), values.loads_apart(state), None)
        else:
            engine.adopt(engine.build(0, None, True), values.loads_apart(state), memoryview(variables), inherits=how)
        perform(Stage.STEP, 1, {engine: [0]})
        engine.held[0].save_variables()
    except ebbtide.JobError as error:
        return f"lost: {loss}" if (loss := engine.loss_behind(error)) else str(error)
    return float(engine.held[0].state["u"][0])

old, new, how, moves = sys.argv[1:]
saved = forked(first, Path(old))
for _ in range(int(moves)):
    saved = forked(moved, Path(old), *saved)
print(json.dumps(forked(second, Path(new), how, *saved)))
"""
HEAD = """
import ctypes, functools, numpy as np, ebbtide
class Base(ebbtide.Job):
    blocks = 1
    def setup(self, block): return {"u": np.zeros(1)}
"""


def go_on(tmp_path, source, old=1, new=1, how="changed", physics="", moves=0, mended=None):
    """One step with `X` as `old`, and one with it as `new`. Returns the state or the error, and the log.

    A constructor's parameter `x` is `X` too. With `mended`, that is the second script, and the first is in `physics`.
    """
    for name, value in (("old", old), ("new", new)):
        (tmp_path / name).mkdir(exist_ok=True)
        (tmp_path / name / "job.py").write_text(HEAD + textwrap.dedent(source).replace("X", str(value)))
        (tmp_path / name / "physics.py").write_text(physics.replace("X", str(value)))
        (tmp_path / name / "job.json").write_text(json.dumps({"x": value} if "(self, x" in source else {}))
    if mended:
        (tmp_path / "new/job.py").rename(tmp_path / "new/physics.py")
        (tmp_path / "new/job.py").write_text(textwrap.dedent(mended))
    words = [sys.executable, "-B", "-c", RUN, tmp_path / "old/job.py", tmp_path / "new/job.py", how, str(moves)]
    environment = {**os.environ, "PYTHONPATH": str(Path(__file__).parent), "TMPDIR": str(tmp_path)}
    done = subprocess.run(words, env=environment, capture_output=True, text=True, check=True)
    return json.loads(done.stdout), done.stderr


def test_a_state_that_is_a_part_of_the_cache_keeps_its_values(tmp_path):
    source = """
    class Job(Base):
        def cache(self, block): return np.zeros(3)
        def setup(self, block): return {"u": block.cache[1:-1]}
        def step(self, block, state): block.cache += 1
    """
    assert go_on(tmp_path, source)[0] == 2


def test_a_module_that_a_hook_imports_has_its_new_constants_and_its_saved_counters(tmp_path):
    source = """
    class Job(Base):
        def step(self, block, state):
            import physics
            physics.calls += 1
            state["u"] += physics.GRAVITY * physics.TABLE[0] + 1000 * physics.calls
    """
    physics = "import numpy as np\nGRAVITY, TABLE, calls = X, np.full(2, X), 0"
    assert go_on(tmp_path, source, 1, 10, physics=physics)[0] == 1001 + 2100


def test_what_constant_sets_is_the_new_jobs(tmp_path):
    source = """
    class Job(Base):
        def constant(self, block): self.gain = X
        def step(self, block, state): state["u"] += self.gain
    """
    assert go_on(tmp_path, source, 1, 10)[0] == 11


@pytest.mark.parametrize("value", ["np.float64(X)", "np.int32(X)", "(X, 2.0)", "X + 0j"])
def test_a_number_of_any_type_that_had_changed_and_starts_elsewhere_is_a_conflict(tmp_path, value):
    source = f"""
    class Job(Base):
        def __init__(self): self.dt = {value}
        def step(self, block, state): self.dt = self.dt * 2
    """
    assert "--variables" in go_on(tmp_path, source, 1, 10)[0] and go_on(tmp_path, source, 1, 1)[0] == 0


@pytest.mark.parametrize(
    ("value", "change"),
    [
        ("[X, 0]", "self.p[1] += 1"),
        ("[X] + [0] * 300", "self.p[1] += 1"),
        ("np.array([X, 0.0])", "self.p[1] += 1"),
        ("np.array([X, 0.0])", "self.p = self.p + [0, 1]"),
        ("Named(X, 0)", "self.p = self.p._replace(t=self.p.t + 1)"),
    ],
)
def test_a_collection_that_had_changed_and_starts_differently_is_a_conflict(tmp_path, value, change):
    source = f"""
    Named = __import__("collections").namedtuple("Named", "a t")
    class Job(Base):
        def __init__(self): self.p = {value}
        def step(self, block, state):
            {change}
            state["u"][0] = self.p[1]
    """
    assert "--variables" in go_on(tmp_path, source, 1, 10)[0] and go_on(tmp_path, source, 1, 1)[0] == 2


@pytest.mark.parametrize("moves", [0, 1])
@pytest.mark.parametrize("change", ["self.p[1] += 1", "self.p = self.p + np.array([0, 1, 0])"])
@pytest.mark.parametrize("value", ["[X, 0, 0]", "np.array([X, 0, self.chance.random()])"])
def test_a_new_parameter_is_told_from_a_new_draw(tmp_path, value, change, moves):
    source = f"""
    class Job(Base):
        def __init__(self):
            self.chance = np.random.default_rng()
            self.p = {value}
        def step(self, block, state):
            if block.iteration >= {moves}: {change}
            state["u"][0] = self.p[1]
    """
    assert "self.p had changed" in go_on(tmp_path, source, 1, 10, moves=moves)[0]
    assert go_on(tmp_path, source, 1, 1, moves=moves)[0] == 2


@pytest.mark.parametrize(
    ("built", "drawn"),
    [
        ("self.chance = np.random.default_rng(SEED)", "self.chance"),
        ("self.chance = random.Random(SEED)", "self.chance"),
        ("np.random.seed(SEED)", "np.random"),
    ],
)
def test_a_new_seed_is_a_conflict_and_no_seed_is_none(tmp_path, built, drawn):
    source = f"""
    import random
    class Job(Base):
        def __init__(self): {built}
        def step(self, block, state): state["u"] += 1 + 0 * {drawn}.random()
    """
    assert "--variables" in go_on(tmp_path, source.replace("SEED", "X"), 1, 10, moves=1)[0]
    assert [go_on(tmp_path, source.replace("SEED", seed), moves=1)[0] for seed in ("X", "")] == [3, 3]


@pytest.mark.parametrize(("step", "digits"), [("pass", 10), ("mpmath.mp.dps += 1", None)])
def test_an_option_that_the_constructor_sets_is_the_new_jobs_or_a_conflict(tmp_path, step, digits):
    source = f"""
    import mpmath
    class Job(Base):
        def __init__(self): mpmath.mp.dps = X
        def step(self, block, state):
            state["u"][0] = mpmath.mp.dps
            {step}
    """
    found = go_on(tmp_path, source, 5, 10, moves=1)[0]
    assert found == digits if digits else "--variables" in found


@pytest.mark.parametrize(
    ("value", "change", "seen", "right"),
    [
        ("dict.fromkeys(range(50))", "[self.v.pop(next(iter(self.v))) for _ in range(20)]", "len(self.v)", 10),
        ("{0: 0, 1: 1, 2: 2}", "self.v[key] = self.v.pop(key := next(iter(self.v)))", "next(iter(self.v))", 2),
        ("np.zeros(2, object)", "self.v[1] += 1", "self.v[1]", 2),
        ("(np.zeros(2, object)[1:], 0)", "self.v[0][0] += 1", "self.v[0][0]", 2),
    ],
)
def test_removed_keys_a_new_order_and_changed_objects_are_taken(tmp_path, value, change, seen, right):
    source = f"""
    class Job(Base):
        def __init__(self): self.v = {value}
        def step(self, block, state):
            {change}
            state["u"][0] = {seen}
    """
    assert go_on(tmp_path, source)[0] == right


def test_scratch_is_taken_if_it_fits_and_is_no_conflict_if_it_does_not(tmp_path):
    source = """
    class Job(Base):
        def __init__(self): self.work = ebbtide.scratch(X)
        def step(self, block, state): state["u"][0] = np.add(self.work, 1, self.work)[0]
    """
    assert [go_on(tmp_path, source, 3, new)[0] for new in (3, 4)] == [2, 1]


STRUCTURE = """
class Settings(ctypes.Structure):
    _fields_ = [("calls", ctypes.c_int)] * (X == 7) + [("sweeps", ctypes.c_int), ("done", ctypes.c_int)]
class Job(Base):
    def __init__(self): self.settings = Settings(sweeps=X, done=X == 9)
    def step(self, block, state):
        self.settings.done += self.settings.sweeps
        state["u"][0] = self.settings.done
"""


def test_a_structure_is_taken_by_the_names_of_its_fields(tmp_path):
    assert [go_on(tmp_path, STRUCTURE, 1, new)[0] for new in (5, 7)] == [6, 8]
    assert "self.settings.done had changed" in go_on(tmp_path, STRUCTURE, 1, 9)[0]


def test_an_edited_default_is_announced(tmp_path):
    source = """
    class Job(Base):
        def __init__(self, gain=X, size=3): self.gain = gain
        def step(self, block, state): state["u"] += self.gain
    """
    total, log = go_on(tmp_path, source, 1, 10)
    assert total == 11 and "the default of gain was 1 in the saved job, and is 10" in log and "size" not in log


@pytest.mark.parametrize(
    ("step", "named"),
    [
        ("self.t += 1", "self.t"),
        ("if block.iteration == 0: self.t = 5", "self.t"),
        ("if block.iteration == 0: self.note()", "SEEN"),
        ("if block.iteration == 0: self.clock.tick()", "self.ticks"),
        ("work = self.work; work[: 1 - block.iteration] = 1", "work"),
        ("np.add(self.work, 1, out=self.work)", "self.work"),
        ("np.random.rand()", "numpy.random"),
        ("state['u'] += 3; np.append([], 1)", None),
        ("state['u'] += weights(3).sum() + self.t", None),
    ],
)
def test_a_checkpoint_without_variables_is_a_loss_only_for_a_job_that_changes_some(tmp_path, step, named):
    source = f"""
    SEEN = []
    @functools.lru_cache
    def weights(n): return np.ones(n)
    class Clock:
        def tick(self): self.ticks = 1
    class Job(Base):
        def __init__(self): self.t, self.work, self.clock = 0, np.zeros(3), Clock()
        def note(self): SEEN.append(1)
        def step(self, block, state):
            {step}
    """
    found = go_on(tmp_path, source, how="old")[0]
    assert found.startswith(f"lost: the job changes {named}") if named else found == 6


PASSING = """
import heapq, operator, scipy.linalg
TABLE = np.ones((2, 2))
def scale(array, by=2): array *= by
def through(*arrays, **options): scale(*arrays, **options)
def first_row(rows): return rows[0]
def doubled(array):
    array = np.array(array)
    array *= 2
    return array
def wrapped(function):
    @functools.wraps(function)
    def wrapper(*args): return function(*args)
    return wrapper
@wrapped
def reset(options): options["dt"] = 0
class Filter:
    def __init__(self, array): self.array = array
    def apply(self): self.array[0] = 5
    def total(self): return self.array.sum()
class Job(Base):
    def __init__(self):
        self.rate, self.dt, self.options, self.queue = np.ones(2), 1.0, {"dt": 1, "fields": [np.ones(2)]}, [1]
        self.libc, self.grid = ctypes.CDLL(None), ebbtide.Grid((4,), blocks=1)
    def step(self, block, state):
        if block.iteration == 0:
            STEP
        state["u"] += 3
"""
CHANGES = {
    "np.add(self.rate, 1, out=self.rate)": "self.rate",
    "np.add(self.rate, 1, self.rate[:])": "self.rate",
    "np.dot(np.eye(2), np.eye(2), TABLE)": "TABLE",
    "np.copyto(self.rate.reshape(2, 1), 2)": "self.rate",
    "np.add.at(self.rate, 0, 1)": "self.rate",
    "scale(self.rate)": "self.rate",
    "through(first_row(TABLE), by=3)": "TABLE",
    "[scale(array=one) for _, one in enumerate(self.options['fields'])]": "self.options['fields'][0]",
    "list(map(scale, [self.rate]))": "self.rate",
    "reset(self.options)": "self.options",
    "Filter(self.rate).apply()": "self.rate",
    "heapq.heappush(self.queue, 0)": "self.queue",
    "rate = self.rate; rate += 1": "self.rate",
    "self.rate.sort()": "self.rate",
    "self.libc.memset(ctypes.c_void_p(self.rate.ctypes.data), 0, 8)": "self.rate",
    "scipy.linalg.lu_factor(TABLE.T, overwrite_a=True)": "TABLE",
    "block.Allreduce(np.ones(2), self.rate)": "self.rate",
}
READS = (
    "doubled(self.rate); scale(self.dt); scale(self.rate.copy()); scale(state['u'], self.rate[0]); scale(2 * TABLE); "
    "np.add(self.rate[:1], 0, out=state['u'][:1] * 1); Filter(self.rate).total(); scipy.linalg.norm(TABLE); "
    "self.libc.abs(self.rate.size); block.Allreduce(self.rate, np.ones(2)); self.grid.pad(block, self.rate[0]); "
    "sorted(self.queue).append(len(self.options)); self.options.get('dt')"
)


@pytest.mark.parametrize("step", CHANGES)
def test_a_variable_that_a_call_may_have_changed_before_an_old_checkpoint_is_a_loss(tmp_path, step):
    found = go_on(tmp_path, PASSING.replace("STEP", step), how="old")[0]
    assert str(found).startswith("lost: the job changes") and f"{CHANGES[step]}," in found


def test_calls_that_only_read_variables_are_no_loss_for_an_old_checkpoint(tmp_path):
    assert go_on(tmp_path, PASSING.replace("STEP", READS), how="old")[0] == 6


WORKING = """
LIBC = ctypes.CDLL(None)
class Job(Base):
    def __init__(self):
        self.work, self.viewed, self.summed = np.zeros(3), np.zeros(3), np.zeros(3)
        self.view = self.viewed[1:]
    def total(self): return self.summed.sum()
    def setup(self, block):
        np.random.seed(block.index)
        return {"u": np.zeros(1), "v": np.random.rand(3)}
    def step(self, block, state):
        STEP
        state["u"] += 3
"""


@pytest.mark.parametrize(
    "step",
    [
        "np.add(state['u'], 1, out=self.work); self.work *= 2; state['v'] += self.work",
        "work = self.work; work[1:-1] = state['u']; state['v'] += work[1:-1]",
        "self.work[:] = state['v'] + 1; self.work, state['v'] = state['v'], self.work",
        "self.flux = state['v'] * 2; state['v'] += self.flux",
        "seed = int(block.iteration); np.random.seed(seed); state['v'] += np.random.rand()",
        "np.random.seed(block.iteration); state['v'] += np.random.rand()",
        "seed = min(block.iteration, 3); np.random.seed(seed); state['v'] += np.random.rand()",
        "for k in range(3): np.random.seed(block.iteration + k); state['v'] += np.random.rand()",
    ],
)
def test_work_space_is_no_loss_for_an_old_checkpoint(tmp_path, step):
    assert go_on(tmp_path, WORKING.replace("STEP", step), how="old")[0] == 6


@pytest.mark.parametrize(
    "step",
    [
        "state['v'] += self.work; self.work[:] = 1",
        "state['v'] += self.total(); self.summed[:] = 1",
        "state['v'] += self.view[0]; self.viewed[:] = 1",
        "job = self; state['v'] += job.work; self.work[:] = 1",
        "self.work[block.iteration] = 1; state['v'] += self.work",
        "if block.iteration == 0: self.work[:] = 1\n        state['v'] += self.work",
        "old = self.work; self.work = state['v'] * 2; state['v'] += old",
        "old, self.work = self.work, state['v'] * 2; state['v'] += old",
        "self.work[:] = 1; state['v'] = self.work",
        "state['v'] += np.random.rand(); np.random.seed(1)",
    ],
)
def test_what_may_be_read_before_it_is_set_is_no_work_space(tmp_path, step):
    assert str(go_on(tmp_path, WORKING.replace("STEP", step), how="old")[0]).startswith("lost")


@pytest.mark.parametrize("draw", ["npr.random()", "npr.random(); np.random.seed(1)", "scipy.sparse.random(5, 5, 0.5)"])
def test_a_generator_that_only_setup_seeds_is_no_work_space_if_a_step_draws_unseen(tmp_path, draw):
    source = "import scipy.sparse, numpy.random as npr" + WORKING.replace("STEP", draw)
    assert "changes numpy.random" in str(go_on(tmp_path, source, how="old")[0])


@pytest.mark.parametrize(
    ("cache", "step", "is_lost"),
    [
        ("open(__file__)", "list(zip(range(3), block.cache))", True),
        ("dict(file=open(__file__), text='ab')", "list(zip(range(3), block.cache['text'])).sort()", False),
        ("iter([1, 2])", "next(block.cache)", True),
        ("dict(file=open(__file__))", "block.cache['file'].readline()", True),
        ("open(__file__)", "block.cache.seek(block.iteration); block.cache.read(1)", False),
        ("open(__file__ + '.log', 'w')", "block.cache.write('1')", False),
        ("np.savez(__file__, [1]) or np.load(__file__ + '.npz')", "block.cache['arr_0']", False),
    ],
)
def test_a_cache_that_was_being_read_is_a_loss_for_an_old_checkpoint(tmp_path, cache, step, is_lost):
    source = f"""
    class Job(Base):
        def cache(self, block): return {cache}
        def step(self, block, state): {step}
    """
    found = go_on(tmp_path, source, how="old")[0]
    assert str(found).startswith("lost") if is_lost else found == 0
