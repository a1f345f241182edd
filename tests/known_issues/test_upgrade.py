"""Known issues with jobs that an earlier release saved."""

import pytest

from tests.upgrade.test_stored_habits import resumed, start


@pytest.mark.xfail(reason="0.4.0 saved the view as an array of its own", strict=True)
def test_a_view_that_compiled_code_made_is_still_one_after_an_upgrade(tmp_path):
    with start(tmp_path) as cluster, cluster.client() as client:
        resumed(client, "ViewFromAKernel")
