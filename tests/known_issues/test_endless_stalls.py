"""See journal/bugs/stalls-are-retried-without-end.md."""

import pytest

from tests.control.test_bad_hosts import Faulty
from tests.known_issues.shown import Shown, expect

MOST_ATTEMPTS = 60  # more than any other kind of failure gets


@pytest.mark.xfail(strict=True, raises=Shown, reason="an attempt that is blamed on its machines spends no budget")
def test_a_job_that_stalls_on_every_host_fails_in_the_end():
    rack = Faulty("stalls", "abc", a=1, b=1, c=1)
    job = rack.submit(2, least=2)
    rack.until(lambda: rack.status(job).state == "failed" or rack.status(job).term > MOST_ATTEMPTS, 10_000)
    assert not rack.status(job).saved
    expect(rack.status(job).state == "failed", f"attempt {rack.status(job).term} begins, and none has saved anything")
