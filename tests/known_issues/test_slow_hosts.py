"""Known issues of jobs on slow hosts and slow links."""

import pytest

from tests.conftest import eventually, found_under
from tests.known_issues.shown import Shown, expect
from tests.live.chain import Chain
from tests.runtime.stage import six_ranks
from tests.sim.model_ranks import ModelRanks


@pytest.mark.xfail(strict=True, raises=Shown, reason="a capture of over 20 s is thrown away, and made again")
def test_a_shrink_whose_capture_takes_25_s_ends_within_35_s(monkeypatch):
    (stage := six_ranks("python", iterations=100_000)).run_to(3)
    assert stage.run(until=lambda: stage.saved)
    examine = ModelRanks._examine
    monkeypatch.setattr(ModelRanks, "_examine", lambda ranks, order: ranks.shell.after(25.0, examine, ranks, order))
    stage.resize(2)
    has_shrunk = stage.run(35, until=lambda: stage.report.settled == stage.assignment.number)
    assert has_shrunk or stage.notes("hold_refused")
    expect(has_shrunk, f"it was called off: {stage.notes('hold_refused')}")


@pytest.mark.xfail(strict=True, raises=Shown, reason="a first checkpoint holds every library that the ranks map")
def test_a_small_jobs_first_checkpoint_could_cross_a_link_of_12_mbit_in_30_s(cluster, client):
    job = client.submit(Chain, {"iterations": 100_000, "nap_s": 0.02}, workers=2, policy="fixed").id
    eventually(lambda: client.job(job).saved, 200)
    libraries = found_under(cluster.directory / "checkpoints" / "mapped", "*")
    stored = sum(path.stat().st_size for path in libraries if path.is_file())
    client.cancel(job)
    expect(stored * 8 / 12e6 < 30, f"its libraries alone take {stored >> 20} MiB")
