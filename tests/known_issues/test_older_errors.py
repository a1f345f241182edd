"""See journal/bugs/job-of-0-5-0-resumes-with-its-error.md."""

from pathlib import Path

import pytest

from ebbtide import JobError
from tests.known_issues.shown import Shown, expect
from tests.upgrade.test_stored_blocks import read, resumes_rightly

NAME = "compiled_state.count_in_a_package"
STORED = Path(__file__).with_name("wrong-blocks-0.5.0.xz")  # made by tests/upgrade/make_stored_blocks.py


@pytest.mark.xfail(strict=True, raises=Shown, reason="the checkpoint has no trace of the package's variable")
def test_a_job_whose_counter_0_5_0_did_not_save_is_right_or_repeats_from_setup():
    try:
        expect(resumes_rightly(NAME, read(STORED)[NAME]), "it went on to another answer than a whole run's")
    except JobError as error:
        assert "an earlier release saved the job" in str(error)
