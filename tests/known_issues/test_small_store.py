import pytest

from tests.control.test_store_room import burst, states
from tests.control.world import World


@pytest.mark.xfail(reason="a job that is alone is never judged for room", raises=AssertionError, strict=True)
def test_a_job_that_is_alone_waits_if_not_even_one_checkpoint_fits(monkeypatch):
    world = World()
    assert states(world, burst(world, monkeypatch, free_mib=30, count=1)) == ["queued"]
