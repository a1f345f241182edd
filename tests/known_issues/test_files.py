"""Known issues of a job's files."""

import os
import tempfile
from contextlib import suppress

import pytest

from ebbtide.directory.errors import CannotKeepFiles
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
