"""Known issues of a job's files."""

import os
import tempfile
from contextlib import suppress

import pytest

from ebbtide.directory.errors import CannotKeepFiles, DirectoryError
from ebbtide.snapshot.file_events import Remove
from tests.directory.rig import Job
from tests.directory.test_closed_files import kept_in_the_directory
from tests.snapshot.hosts import HOSTS


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a call that races with its folder's rename may have landed anywhere")
def test_a_cleaner_is_noticed_though_a_call_on_a_namesake_has_raced_with_a_rename(tmp_path):
    job = Job(tmp_path, shipped={"running/table": b"old", "table": b"old"})
    removed = job.ranks[1].files.before(Remove(f"{job.ranks[1].cwd}/running/table"))
    job.ranks[0].rename("running", "done")
    os.unlink(f"{job.ranks[0].cwd}/done/table")
    removed(0)
    os.unlink(f"{job.ranks[0].cwd}/table")
    with suppress(DirectoryError):
        job.save()
        raise AssertionError("the job is saved without its table")


async def keeps_a_closed_file(folder):
    with suppress(CannotKeepFiles):
        return await kept_in_the_directory(folder, "shared")


@known("its owner could read it only by changing its mode")
def test_a_file_of_mode_200_is_saved_on_a_host_with_no_user_namespaces():
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o777)
        assert HOSTS["user_in_docker"].run(keeps_a_closed_file, folder)
