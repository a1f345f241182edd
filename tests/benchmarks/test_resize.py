"""The resize benchmark sees the resizes that it asks for. It finds them through the job's own output."""

import time

from benchmarks.resize.drive import drive, stencil


def test_each_requested_resize_is_measured(client, monkeypatch):
    monkeypatch.setattr("benchmarks.resize.drive.T", 0.25)
    began = time.time()
    outcome = drive(client, stencil("8M", 12, (2, 3), 50), quiet=3)
    assert [pause.sizes for pause in outcome.pauses[:2]] == [(2, 3), (3, 2)]
    assert 0 < sum(one.wall_s for one in outcome.iterations) < time.time() - began
