"""Known issues of a job's files."""

import os
import shlex
import tempfile
from contextlib import suppress

import pytest

from ebbtide.base import unsaved
from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.snapshot import fence
from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.setup import Mode, Setup
from tests.directory.test_closed_files import kept_in_the_directory
from tests.snapshot.hosts import HOSTS


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def keeps_a_closed_file(folder):
    with suppress(CannotKeepFiles):
        return await kept_in_the_directory(folder, "shared")


@known("its owner could read it only by changing its mode")
def test_a_file_of_mode_200_is_saved_on_a_host_with_no_user_namespaces():
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o777)
        assert HOSTS["user_in_docker"].run(keeps_a_closed_file, folder)


@known("the first stop cannot know which part of a name varies")
def test_the_first_command_that_is_offered_for_a_random_name_covers_the_next_one(tmp_path):
    tmp_path.chmod(0o1777)
    setup = Setup(job="j1", number=0, mode=Mode.PLAIN, home="/home", job_folder="/job", given={})
    with pytest.raises(CannotGoOn) as stop:
        fence.refuse(setup, f"{tmp_path}/solver.k2Xa")
    assert unsaved.covers(shlex.split(str(stop.value).split("`")[-2])[-1], f"{tmp_path}/solver.9qLm")
