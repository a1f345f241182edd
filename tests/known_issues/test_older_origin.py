"""See journal/bugs/upgrade-fails-a-job-started-from-another.md."""

from types import SimpleNamespace

import pytest

from ebbtide.job.spec import ORIGIN_TERM, JobSpec, Limits
from ebbtide.runtime.coordinator.failures import Failures
from ebbtide.store.legacy.files import Version


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="files that 0.5.0 copied for --from cannot be given")
def test_a_job_starts_again_from_an_origin_to_which_0_5_0_copied_files():
    attempt = SimpleNamespace(spec=JobSpec("job", "job.py:Job", {}, 1, Limits(1, 1, 1), "fixed"), failed=None)
    origin = SimpleNamespace(term=ORIGIN_TERM, files=[Version("log", -1, ORIGIN_TERM, 0, "", [], blocks=(0,))])
    Failures.refuse_older_files(SimpleNamespace(_attempt=attempt), origin)
    assert attempt.failed is None
