"""`ebbtide.once` in a hook is remembered only while a new call would do the same."""

import importlib
import sys
import weakref

import numpy as np
import pytest

import ebbtide
from ebbtide.job import sharing
from tests.job.rig import each_block, job_of, run_plainly

GAIN = 1


def drawn(size):
    return np.random.default_rng().random(size) * GAIN


def test_a_call_is_repeated_once_its_arguments_globals_or_value_have_changed(tmp_path):
    def calls(block):
        first, second, longer = ebbtide.once(drawn, 2), ebbtide.once(drawn, 2), ebbtide.once(drawn, 3)
        drawn.__globals__["GAIN"] = 2
        scaled = ebbtide.once(drawn, 2)
        scaled[0] = -1
        logs = [ebbtide.once(open, str(tmp_path / "log"), "w") for _ in range(2)]
        return first is second, len(longer), scaled is first, ebbtide.once(drawn, 2) is scaled, logs[0] is logs[1]

    assert each_block(1, calls) == [(True, 3, False, False, True)]


def test_a_value_that_a_hook_could_use_up_unseen_is_made_anew_and_a_factorisation_is_not():
    def calls(block):
        from scipy import sparse

        texts = {ebbtide.once(open, __file__).read() for _ in range(2)}
        sums = [sum(ebbtide.once(lambda: (n for n in range(4)))) for _ in range(2)]
        solvers = [ebbtide.once(sparse.linalg.factorized, sparse.eye_array(2).tocsc()) for _ in range(2)]
        return len(texts), sums, solvers[0] is solvers[1]

    assert each_block(1, calls) == [(1, [6, 6], True)]


def uses_a_file(block):
    with open(__file__) as file:
        return [ebbtide.once(lambda: file.readline()) for _ in range(2)]


@pytest.mark.parametrize(
    ("use", "message"),
    [
        (lambda block: ebbtide.once(len, {1}), "takes only arrays and plain values"),
        (uses_a_file, "cannot tell whether its function would do the same again"),
        (lambda block: ebbtide.shared(drawn, 2), "at import or in the constructor"),
    ],
)
def test_a_call_in_a_hook_that_cannot_be_judged_is_refused(use, message):
    with pytest.raises(ebbtide.JobError, match=message):
        each_block(1, use)


LOOKUPS = {
    "import": "import {0}.settings; return {0}.settings.dt",
    "from": "from {0}.settings import dt; return dt",
    "relative module": "from . import settings; return settings.dt",
    "relative name": "from . import dt; return dt",
    "import_module": "import importlib; return importlib.import_module('{0}.settings').dt",
    "sys.modules": "import sys; return sys.modules['{0}.settings'].dt",
    "globals": "return globals()['d' + 't']",
    "eval": "return eval('dt')",
}


@pytest.fixture
def in_a_hook(monkeypatch):
    monkeypatch.setattr(sharing._Process, "is_constructed", True)


@pytest.mark.parametrize("way", LOOKUPS)
def test_a_global_counts_however_the_function_finds_it(way, in_a_hook, tmp_path, monkeypatch):
    (package := tmp_path / f"looked_up_{list(LOOKUPS).index(way)}").mkdir()
    (package / "__init__.py").touch()
    (package / "settings.py").touch()
    (package / "physics.py").write_text(f"def step_size():\n    {LOOKUPS[way].format(package.name)}\n")
    monkeypatch.syspath_prepend(tmp_path)
    modules = [importlib.import_module(package.name + name) for name in ("", ".settings", ".physics")]
    try:
        for dt in range(3):
            modules[{"relative name": 0, "globals": 2, "eval": 2}.get(way, 1)].dt = dt
            assert ebbtide.once(modules[2].step_size) == dt
    finally:
        for module in modules:
            del sys.modules[module.__name__]


@pytest.mark.parametrize(
    "part",
    [
        lambda u: u[1:],
        lambda u: np.frombuffer(u.data)[1:],
        lambda u: np.lib.stride_tricks.as_strided(u[1:], (1,)),
        lambda u: {"u": u}["u"],
    ],
)
def test_a_view_of_one_array_is_not_given_for_an_equal_array(part, in_a_hook):
    for arrays in [np.zeros(2), np.zeros(2)], list(np.zeros((2, 2))):
        for array in arrays:
            assert np.shares_memory(ebbtide.once(part, array), array)
        for array in arrays:
            assert np.shares_memory(ebbtide.once(lambda: part(array)), array)  # noqa: B023
        assert ebbtide.once(part, array) is ebbtide.once(part, array)


def test_a_change_anywhere_in_a_large_value_is_seen(in_a_hook):
    def particles():
        return [{"x": 0} for _ in range(120_000)]

    for place in 0, -1, 0:
        fresh = ebbtide.once(particles)
        assert fresh[0] == fresh[-1] == {"x": 0}
        fresh[place]["x"] += 1


def test_values_that_steps_no_longer_use_are_let_go():
    def step(block, state):
        def noise(size, _):
            return np.random.default_rng().random(size)

        block.cache.append(weakref.ref(ebbtide.once(noise, 1 << 18, block.iteration)))
        state["levels"].append([ebbtide.once(noise, 1 << 21, level)[0] for level in range(3)])
        if block.iteration % 10 == 0:
            state["seldom"].append(ebbtide.once(drawn, 1 << 22)[0])
        state["kept"] = sum(one() is not None for one in block.cache)
        return block.iteration == 30

    (state,) = run_plainly(job_of(1, step, lambda block: {"levels": [], "seldom": []}, cache=lambda block: [])).states
    assert state["kept"] <= 10
    assert state["levels"][0] == state["levels"][-1] and len(set(state["seldom"])) == 1
