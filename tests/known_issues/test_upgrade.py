"""Known issues with jobs that an earlier release saved."""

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
