"""The sample jobs give the right answers, and pass `check`."""

import shutil
import subprocess
import sys
from functools import partial

import numpy as np
import pytest
import scipy.integrate
import scipy.sparse
import scipy.sparse.linalg

import ebbtide
from ebbtide.client.submission import JobConfig, prepare
from ebbtide.examples.cg import ConjugateGradients
from ebbtide.examples.heat import RATE, Heat
from ebbtide.examples.integrate import Integrate, damped_wave
from ebbtide.examples.relax import DIAGONAL, Relax
from ebbtide.job.loading import shipping
from ebbtide.local.check_job import check
from tests.job.rig import EXAMPLES, assert_same_bits_anywhere, build_native


def test_heat_decays_as_the_analytic_solution_does():
    result = assert_same_bits_anywhere(partial(Heat, size=25, blocks=23, iterations=6, substeps=2)).result
    assert result["peak"] == pytest.approx((1 - 8 * RATE * np.sin(np.pi / 52) ** 2) ** 12, rel=1e-13)
    finer = ebbtide.run(Heat, size=51, blocks=4, iterations=48).result
    assert finer["time"] == pytest.approx(result["time"])
    assert result["error"] < 2e-4 and result["error"] / finer["error"] == pytest.approx(4, rel=0.02)


def test_relaxation_ends_at_scipys_solution():
    job = Relax(size=45, blocks=20, moves=5, tolerance=1e-10)
    result = ebbtide.run(Relax, size=45, blocks=20, moves=5, tolerance=1e-10).result
    line = scipy.sparse.diags_array([-1.0, DIAGONAL / 2, -1.0], offsets=[-1, 0, 1], shape=(45, 45))
    source = job.source(*np.indices((45, 45)), job.moves)
    exact = scipy.sparse.linalg.spsolve(scipy.sparse.kronsum(line, line, "csc"), source.ravel())
    assert result["peak"] == pytest.approx(exact.max(), abs=1e-9)
    assert result["total"] == pytest.approx(exact.sum(), abs=1e-6)


def test_relaxation_rests_blocks_and_gives_the_same_bits_anywhere():
    outcome = assert_same_bits_anywhere(partial(Relax, size=36, blocks=12, moves=3, sweeps=2, tolerance=1e-2))
    assert 0.1 < outcome.result["active_share"] < 0.8


def test_conjugate_gradients_agrees_with_scipy():
    make = partial(ConjugateGradients, size=12, blocks=12, inner=8, tolerance=1e-10)
    outcome, job, nodes, steps = assert_same_bits_anywhere(make), make(), np.arange(144), []
    matrix = job.rows(nodes)
    solution, _ = scipy.sparse.linalg.cg(matrix, matrix @ job.exact(nodes), rtol=1e-10, callback=steps.append)
    np.testing.assert_allclose(np.concatenate([state["x"] for state in outcome.states]), solution, atol=1e-8)
    assert abs(outcome.result["steps"] - len(steps)) <= 1 and outcome.result["error"] < 1e-8


def test_integrals_agree_with_scipy_and_their_work_swings():
    outcome = assert_same_bits_anywhere(partial(Integrate, cases=130, blocks=12, iterations=8, frequency=5, period=4))
    assert len(outcome.outputs) == 96 and outcome.result["error"] < 1e-8
    for _, _, value in outcome.outputs[::13]:
        for rate, integral in zip(value["rates"], value["integrals"], strict=True):
            expected, _ = scipy.integrate.quad(partial(damped_wave, rate, value["frequency"]), 0, 1, limit=200)
            assert integral == pytest.approx(expected, abs=1e-8)
    lull, both = (ebbtide.run(Integrate, 1, 1, count, period=2).result["evaluations"] for count in (1, 2))
    assert both - lull > 10 * lull


def test_the_hot_part_of_a_sweep_stays_at_the_highest_frequency():
    outputs = ebbtide.run(Integrate, 4, 4, iterations=2, frequency=5, swing=3, period=2, hot=0.25).outputs
    assert [value["frequency"] for _, _, value in outputs] == [15, 5, 5, 5, 15, 15, 15, 15]


@pytest.mark.parametrize(
    ("target", "params"),
    [
        ("heat.py:Heat", {"size": 12}),
        ("relax.py:Relax", {"size": 12}),
        ("cg.py:ConjugateGradients", {"size": 12}),
        ("integrate.py:Integrate", {"cases": 12}),
    ],
)
def test_each_example_stands_alone_and_passes_the_check(target, params):
    assert check(f"{EXAMPLES}/{target}", {"blocks": 4, **params}, iterations=3).ok


@pytest.mark.skipif(not shutil.which("cc"), reason="building the library needs a C compiler")
def test_the_c_kernel_communicates_from_its_own_loop_and_ships_built(tmp_path):
    target = build_native(tmp_path)
    shipping.unpack(prepare(JobConfig(target)).code, tmp_path / "worker")

    assert check(target, {"size": 12, "blocks": 4}).ok
    code = "import ebbtide, native; o = ebbtide.run(native.Poisson, 12, 120); print(o.result['error'], o.iterations)"
    without_compiler = subprocess.check_output(
        [sys.executable, "-c", code], cwd=f"{tmp_path}/worker{tmp_path}", env={"PATH": ""}
    )
    error, iterations = map(float, without_compiler.split())
    assert error < 1e-11 and iterations > 1
