"""The known issue of `ebbtide.run`."""

import h5py
import pytest

import ebbtide


class Asks(ebbtide.Job):
    blocks = 1

    def setup(self, block):
        return h5py.get_config().track_order

    def step(self, block, state):
        return True


@pytest.fixture
def tracked_order(monkeypatch):
    monkeypatch.setattr(h5py.get_config(), "track_order", True)


@pytest.mark.xfail(reason="only pytest calls the fixture", raises=AssertionError, strict=True)
@pytest.mark.usefixtures("tracked_order")
def test_run_carries_what_a_fixture_has_set_within_an_extension_module():
    assert ebbtide.run(Asks()).states == [True]
