"""See journal/bugs/paused-writer-fails-its-job.md, and paused-host-changes-a-finished-jobs-files.md."""

from contextlib import suppress

import pytest

from ebbtide.directory.errors import CannotKeepFiles, Fenced
from ebbtide.store.blobs import BlobsError
from ebbtide.store.notices import fence_stopped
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the store shows that the job has stopped")
def test_a_host_that_wakes_in_an_outage_of_the_store_does_not_write_for_a_job_that_has_stopped(tmp_path, monkeypatch):
    def refuse(*_):
        raise BlobsError("it is down")

    (job := Job(tmp_path)).ranks[0].write(result := tmp_path / "result", b"early")
    fence_stopped(job.store.blobs, "job", 2)
    monkeypatch.setattr(job.store.blobs, "keys", refuse)
    with suppress(Fenced):
        job.ranks[0].overwrite(result, b"later")
    assert result.read_bytes() == b"early"
