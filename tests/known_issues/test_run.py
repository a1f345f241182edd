"""The known issue of `ebbtide.run`."""

import json

import pytest

from tests.rank.test_run import run_script


@pytest.mark.xfail(reason="a library's settings cannot be told from its caches", raises=AssertionError, strict=True)
def test_run_carries_a_setting_that_the_main_block_makes_in_any_library(tmp_path):
    done = run_script(tmp_path, "import mpmath; mpmath.mp.dps = 30; show(Job(lambda job, block: mpmath.mp.dps))")
    assert json.loads(done.stdout) == [30, 30]
