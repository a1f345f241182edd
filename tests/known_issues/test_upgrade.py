"""Known issues with going on from what an earlier release, or another job, saved."""

import pytest

from tests.ranks.test_inheriting import WORKING, go_on
from tests.ranks.test_origins import SETUP
from tests.upgrade.test_stored_variables import JOBS, WORK_SPACE, resume


@pytest.mark.xfail(reason="an array that is passed to a library may be set anew by the call", strict=True)
def test_data_that_a_function_keeps_in_a_scratch_array_is_not_dropped_by_an_upgrade(tmp_path):
    resume(tmp_path, "Sums", "seen != 1", JOBS.replace("self.work[0] += 1", "np.add.at(self.work, 0, 1)"))


@pytest.mark.xfail(reason="the source does not show that no step needs what the old checkpoint lacks", strict=True)
@pytest.mark.parametrize(
    "step",
    [
        "self.work[:1] = 1; self.work[1:] = 2; self.work.sum()",
        "LIBC.strlen(self.work.ctypes)",
        "list(map(np.random.seed, [block.iteration])); state['v'] += np.random.rand()",
    ],
)
def test_a_job_that_keeps_all_in_its_state_goes_on_from_an_old_checkpoint(tmp_path, step):
    assert go_on(tmp_path, WORKING.replace("STEP", step), how="old")[0] == 6


@pytest.mark.xfail(reason="a collective is not repeated, so the job asks for `--variables`", strict=True)
def test_a_job_that_starts_from_another_works_out_again_what_follows_from_a_new_parameter(tmp_path):
    source = """
    class Job(Base):
        def __init__(self, x): self.x = x
        def setup(self, block):
            self.dt = block.allreduce(2 * self.x)
            return super().setup(block)
        def step(self, block, state): state["u"][0] = self.dt
    """
    assert go_on(tmp_path, source, 1, 10)[0] == 20


@pytest.mark.xfail(reason="edited code of `setup` is not run, so the job asks for `--variables`", strict=True)
def test_a_job_that_starts_from_another_works_out_again_what_follows_from_edited_code(tmp_path):
    source = """
    class Job(Base):
        def setup(self, block):
            self.dt = block.allreduce(2 * X)
            return super().setup(block)
        def step(self, block, state): state["u"][0] = self.dt
    """
    assert go_on(tmp_path, source, 1, 10)[0] == 20


@pytest.mark.xfail(reason="0.4.0 saved no record of the code that had set a variable", strict=True)
def test_a_job_that_starts_from_one_of_0_4_0_does_not_ignore_an_edit_to_setup(tmp_path):
    edited = JOBS.replace("return {}", "self.chance = np.random.default_rng(block.allreduce(7)); return {}")
    resume(tmp_path, "Spawns", "'--variables' in seen", edited, steps=5)


@pytest.mark.xfail(reason="only one assignment is run again, so the job asks for `--variables`", strict=True)
@pytest.mark.parametrize(
    "setup",
    [
        "n = self.x + block.index; self.dx = np.full(2, n); self.dt = self.dx[0] / 2",
        "self.notes = [5]; self.notes.append(self.x); self.dt = self.notes[0]",
    ],
    ids=["several assignments", "no effect on the answer"],
)
def test_a_job_that_starts_from_another_goes_on_if_its_new_values_are_plain(tmp_path, setup):
    source = f"""
    class Job(Base):
        def __init__(self, x): self.x = x
        def setup(self, block):
            {setup}
            return super().setup(block)
        def step(self, block, state): state["u"][0] = self.dt
    """
    assert go_on(tmp_path, source, 1, 10)[0] == 5


@pytest.mark.xfail(reason="the source does not show that no step depends on it", strict=True)
def test_an_option_that_no_step_needs_does_not_start_a_job_of_0_4_0_again(tmp_path):
    jobs = WORK_SPACE.replace("return {}", "import pandas; pandas.options.display.precision = 3; return {}")
    resume(tmp_path, "Sums", "seen == 1", jobs)


@pytest.mark.xfail(reason="`setup` is not run, and its source does not show the change", strict=True)
@pytest.mark.parametrize(
    "setup",
    ["__import__('struct').pack_into('B', self.v, 1, self.x)", "for _ in range(1, self.x): self.force = self.x"],
    ids=["call", "loop"],
)
def test_a_job_that_starts_from_another_ignores_no_use_of_a_new_parameter_in_setup(tmp_path, setup):
    found = go_on(tmp_path, SETUP.format(setup), 1, 10)[0]
    assert found == 10 or "--variables" in str(found)


@pytest.mark.xfail(reason="the source does not show which file a step reads", strict=True)
def test_a_file_in_the_cache_that_no_step_reads_does_not_start_an_older_job_again(tmp_path):
    source = """
    class Job(Base):
        def cache(self, block): return open(__file__)
        def step(self, block, state): open(__file__).read()
    """
    assert go_on(tmp_path, source, how="old")[0] == 0


@pytest.mark.xfail(reason="the steps may have read its first value, so the job asks for `--variables`", strict=True)
def test_an_environment_variable_that_each_step_sets_anew_may_start_differently(tmp_path):
    source = """
    import os
    class Job(Base):
        def __init__(self, x): self.x, os.environ["LEFT"] = x, str(x)
        def step(self, block, state): state["u"][0] = os.environ["LEFT"] = str(self.x - 1)
    """
    assert go_on(tmp_path, source, 1, 10)[0] == 9


@pytest.mark.xfail(reason="`setup` is not run, and its source does not show the change", strict=True)
def test_a_new_parameter_reaches_a_variable_that_both_the_cache_hook_and_setup_set(tmp_path):
    source = SETUP.format("self.force = self.x") + "    def cache(self, block): self.force = 1"
    found = go_on(tmp_path, source, 1, 10)[0]
    assert found == 10 or "--variables" in str(found)


@pytest.mark.xfail(reason="the call is not repeated, so the job asks for `--variables`", strict=True)
def test_a_new_parameter_may_start_a_timer_in_setup(tmp_path):
    source = SETUP.format("if self.x > 1: self.began = time.time()") + "import time"
    assert go_on(tmp_path, source, 1, 10)[0] == 0


HELPERS = """
def by_name(array, **options): array[:] = options["value"]
def by_place(array, *values): array[:] = values[-1]
def inner(array): return array[1:]
"""


@pytest.mark.xfail(reason="these ways into and out of a helper are not followed", raises=AssertionError, strict=True)
@pytest.mark.parametrize(
    "setup",
    [
        "by_name(self.v, value=self.x)",
        "by_place(self.v, 1, self.x)",
        "inner(self.v).fill(self.x)",
        "while fill(self.v, self.x): pass",
        "assert not fill(self.v, self.x)",
        "fill(self.v, 1); fill(self.v, **{'value': self.x})",
    ],
)
def test_a_new_parameter_reaches_an_array_however_a_helper_fills_it(tmp_path, setup):
    found = go_on(tmp_path, HELPERS + SETUP.format(setup), 1, 10)[0]
    assert found == 10 or "--variables" in str(found)
