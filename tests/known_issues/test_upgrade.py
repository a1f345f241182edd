"""Known issues with going on from what an earlier release, or another job, saved."""

import pytest

from tests.ranks.test_inheriting import WORKING, go_on
from tests.upgrade.test_stored_habits import resumed, start


@pytest.mark.xfail(reason="0.4.0 saved the view as an array of its own", strict=True)
def test_a_view_that_compiled_code_made_is_still_one_after_an_upgrade(tmp_path):
    with start(tmp_path) as cluster, cluster.client() as client:
        resumed(client, "ViewFromAKernel")


@pytest.mark.xfail(reason="the source does not show that no step needs what the old checkpoint lacks", strict=True)
@pytest.mark.parametrize(
    "step", ["self.work[:1] = 1; self.work[1:] = 2; self.work.sum()", "LIBC.strlen(self.work.ctypes)"]
)
def test_a_job_that_keeps_all_in_its_state_goes_on_from_an_old_checkpoint(tmp_path, step):
    assert go_on(tmp_path, WORKING.replace("STEP", step), how="old")[0] == 6


@pytest.mark.xfail(reason="`setup` is not run, and only parameters are followed through it", strict=True)
def test_a_job_that_starts_from_another_does_not_ignore_an_edit_to_setup(tmp_path):
    source = """
    class Job(Base):
        def setup(self, block):
            self.dt = X
            return super().setup(block)
        def step(self, block, state): state["u"][0] = self.dt
    """
    assert go_on(tmp_path, source, 1, 10)[0] != 1
