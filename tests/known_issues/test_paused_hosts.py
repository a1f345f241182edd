"""See journal/bugs/paused-writer-fails-its-job.md."""

from contextlib import suppress

import pytest

from ebbtide.directory.errors import CannotKeepFiles
from tests.directory.rig import Job


@pytest.mark.xfail(strict=True, raises=CannotKeepFiles, reason="the admitted call may yet land")
def test_a_job_goes_on_though_its_host_was_paused_within_a_write_to_an_outside_file(tmp_path):
    (job := Job(tmp_path)).ranks[0].write(progress := tmp_path / "progress", b"1")
    job.save()
    job.ranks[0].late = []
    with suppress(InterruptedError):
        job.ranks[0].write(progress, b"2")
    _paused = job.workers  # they hold their locks while they live
    job.restart(zombies=True)
    job.ranks[0].write(progress, b"2")
