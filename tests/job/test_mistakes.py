"""Mistakes that are easy to make while porting a solver are named, not run."""

import numpy as np
import pytest

from ebbtide import JobError
from ebbtide.local.check_job import TOO_SHORT, check
from tests.job.rig import job_of, run_plainly

TEMPLATE = """import numpy as np
import ebbtide
class Solver(ebbtide.Job):
    blocks = 2
    def __init__(self, size=3, rate=0.5): pass
    def setup(self, block): return np.zeros(3)
    def step(self, block, u):
        {step}
    def {method}(self, block, u): return u
"""


@pytest.fixture
def checked(tmp_path):
    def run(step="u += 1", method="result", **params):
        (tmp_path / "solver.py").write_text(TEMPLATE.format(step=step, method=method))
        return check(f"{tmp_path}/solver.py:Solver", params, iterations=2)

    return run


@pytest.mark.parametrize("returned", [{"u": 1}, 0.003, np.float64(1), np.ones(2), 7, "done"], ids=repr)
def test_a_step_that_returns_its_state_or_a_residual_does_not_end_the_job_quietly(returned):
    with pytest.raises(JobError, match=f"`step` returned a value of type {type(returned).__name__}. Return True"):
        run_plainly(job_of(2, lambda block, state: returned))


@pytest.mark.parametrize(("go", "stop"), [(None, True), (False, np.True_), (np.False_, 1), (0, np.int32(1))])
def test_flags_of_any_kind_are_votes(go, stop):
    assert run_plainly(job_of(2, lambda block, state: stop if block.iteration == 2 else go)).iterations == 3


@pytest.mark.parametrize("step", ["u = u + 1", "old, u = u, u + 1"])
def test_assigning_to_the_state_is_pointed_out(checked, step):
    report = checked(step)
    assert report.ok and "Warning: `step` assigns to `u` on line 8" in report.summary


def test_a_misspelt_hook_is_pointed_out(checked):
    warning = "Ebbtide never calls `results`. If you meant the hook, name it `result`."
    assert set(checked(method="results").advice) - {TOO_SHORT} == {warning}


@pytest.mark.parametrize("step", ["u += 1", "u[:] = u + 1", "v = u"])
def test_sound_code_draws_no_warning(checked, step):
    assert set(checked(step, method="residual").advice) <= {TOO_SHORT}


def test_a_traceback_names_the_authors_file_and_what_a_block_has(checked):
    with pytest.raises(JobError, match=r'(?s)File "solver.py", line 8.*a block has no `comm`; it has index \(MPI'):
        checked("block.comm")


def test_an_unknown_parameter_is_answered_with_the_known_ones(checked):
    with pytest.raises(JobError, match="unexpected keyword argument 'Size'; it takes size, rate"):
        checked(Size=4)


def test_the_check_prints_each_line_once(checked, capfd):
    checked("if block.index == 0: print('iteration', block.iteration)")
    assert capfd.readouterr().err == "iteration 0\niteration 1\n"
