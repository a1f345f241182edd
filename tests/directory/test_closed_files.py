"""An ordinary user's job may have a file that its owner cannot read."""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest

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
