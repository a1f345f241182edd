"""The allocator with jobs that share cores. The rig checks claims and memory at every step of each test."""

import pytest

from tests.pool.storm import Storm


@pytest.mark.parametrize("seed", range(24))
def test_after_any_storm_every_job_is_served_and_nothing_moves(seed: int) -> None:
    Storm(seed).play()
