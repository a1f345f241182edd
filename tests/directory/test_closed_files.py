"""An ordinary user's job may have a file that its owner cannot read."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.snapshot.setup import Mode
from tests.directory.rig import Job
from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import Run


async def has_user_namespaces():
    return not subprocess.run(["unshare", "--map-root-user", "true"], capture_output=True).returncode


async def kept_in_the_directory(folder, mode):
    calls = (job := Job(Path(folder), mode)).ranks[0]
    calls.write("secret", b"saved")
    calls.chmod("secret", 0o200)
    job.move(0)
    store = job.mark()
    job.ranks[0].overwrite("secret", b"later")
    store()
    job.restart()
    return job.fetch(), os.stat(f"{job.ranks[0].cwd}/secret").st_mode & 0o777


async def kept_in_a_closed_folder(folder, mode, bits, is_renamed=False):
    sys.executable = "/usr/bin/python3"  # an ordinary user may be unable to read the Python that runs the tests
    calls = (job := Job(Path(folder), mode)).ranks[0]
    calls.mkdir("out"), calls.mkdir("out/deep"), calls.write("out/old", b"old")
    job.save()
    calls.write("out/deep/new", b"new"), calls.chmod("out", bits)
    try:
        is_renamed and calls.rename("out", "done")
    except CannotKeepFiles as error:
        return str(error)
    job.save()
    job.move(0)
    job.save()
    job.restart()
    job.save()
    return job.fetch(), os.stat(f"{job.ranks[0].cwd}/{'done' if is_renamed else 'out'}").st_mode & 0o777


async def kept_at_home(folder):
    script = "cd $TMPDIR; echo saved > f; chmod 200 f; echo ready; until [ -e $GATE ]; do sleep .01; done; "
    async with Run(
        "/bin/sh", "-ec", script + "stat -c %a f; chmod 600 f; cat f", folder=folder, mode=Mode.PLAIN
    ) as run:
        await run.until_printed()
        await run.move()
        return await run.finish()


@pytest.fixture
def folder():
    if not HOSTS["user"].run(has_user_namespaces):
        pytest.skip("needs user namespaces")
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        Path(folder).chmod(0o777)
        yield folder


@pytest.mark.parametrize("mode", ["shared", "private"])
def test_it_is_saved_moved_and_rolled_back(folder, mode):
    assert HOSTS["user"].run(kept_in_the_directory, folder, mode) == ({"secret": b"saved"}, 0o200)


def test_it_moves_with_a_ranks_temporary_folder(folder):
    assert HOSTS["user"].run(kept_at_home, folder).split() == ["200", "saved"]


@pytest.mark.parametrize("mode", ["shared", "private"])
@pytest.mark.parametrize("bits", [0o644, 0o000], ids=oct)
def test_what_lies_in_a_closed_folder_is_saved_moved_and_rolled_back(folder, mode, bits):
    files = {"out/old": b"old", "out/deep/new": b"new"}
    assert HOSTS["user"].run(kept_in_a_closed_folder, folder, mode, bits) == (files, bits)


def test_a_rename_of_a_folder_that_cannot_be_listed_loses_nothing_in_silence(folder):
    assert "permission" in HOSTS["user"].run(kept_in_a_closed_folder, folder, "shared", 0o300, True)
