"""See journal/bugs/scrub-reports-false-losses-of-0-2-0.md."""

from types import SimpleNamespace

import pytest

from ebbtide.control.shell.scrubber import _stored


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the record names a checkpoint that 0.2.0 deleted")
def test_the_scrub_does_not_expect_the_older_checkpoint_of_a_job_that_completed_under_0_2_0():
    deleted, last = SimpleNamespace(final=False), SimpleNamespace(final=True)
    submitted = SimpleNamespace(upload=None, code_checksum="0", origin=None)
    later = dict.fromkeys(["failed_ending", "set_aside", "unrestored"])
    record = SimpleNamespace(checkpoints=[deleted, last], kept_output={}, **later)
    assert _stored("job", submitted, record, []).checkpoints == [last]
