"""Known issues of jobs on slow hosts and slow links."""

import pytest

from tests.conftest import eventually, found_under
from tests.known_issues.shown import Shown, expect
from tests.live.chain import Chain


@pytest.mark.xfail(strict=True, raises=Shown, reason="a first checkpoint holds every library that the ranks map")
def test_a_small_jobs_first_checkpoint_could_cross_a_link_of_12_mbit_in_30_s(cluster, client):
    job = client.submit(Chain, {"iterations": 100_000, "nap_s": 0.02}, workers=2, policy="fixed").id
    eventually(lambda: client.job(job).saved, 200)
    libraries = found_under(cluster.directory / "checkpoints" / "mapped", "*")
    stored = sum(path.stat().st_size for path in libraries if path.is_file())
    client.cancel(job)
    expect(stored * 8 / 12e6 < 30, f"its libraries alone take {stored >> 20} MiB")
