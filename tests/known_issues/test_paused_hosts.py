"""See journal/bugs/paused-writer-fails-its-job.md, and offered-copy-outlasts-its-use.md."""

from contextlib import suppress

import pytest

from ebbtide.directory.errors import CannotKeepFiles
from tests.directory.rig import Job
from tests.known_issues.shown import Shown, expect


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


@pytest.mark.xfail(strict=True, raises=Shown, reason="nothing takes the offer back")
def test_no_offered_copy_is_left_once_a_later_attempt_has_undone_the_file(tmp_path):
    (outside := tmp_path / "outside").mkdir()
    (job := Job(tmp_path)).ranks[0].write(progress := outside / "progress", b"1")
    job.save()
    job.ranks[0].write(progress, b"2")
    job.ranks[0].late = []
    with suppress(InterruptedError):
        job.ranks[0].write(progress, b"3")
    paused = job.workers
    job.restart(zombies=True)
    job.workers += paused  # so that they end with the rest
    job.restart()
    assert job.ranks[0].read(progress) == b"1"
    expect((names := sorted(path.name for path in outside.iterdir())) == ["progress"], f"the job lists {names}")
