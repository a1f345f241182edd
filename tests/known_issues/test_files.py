"""Known issues of a job's files."""

import os
import shlex
import tempfile
from contextlib import suppress

import pytest

from ebbtide.base import unsaved
from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.snapshot import fence
from ebbtide.snapshot.errors import CannotGoOn, Unfit
from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.setup import Mode, Setup
from tests.directory.rig import Job
from tests.directory.test_closed_files import kept_in_a_closed_folder, kept_in_the_directory
from tests.known_issues.shown import Shown, expect
from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import edited
from tests.snapshot.test_outside_files import WRITERS, holding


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


@pytest.mark.xfail(strict=True, raises=Shown, reason="the journal cannot link the files in it")
def test_a_closed_folder_can_be_renamed():
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o777)
        found = HOSTS["user"].run(kept_in_a_closed_folder, folder, "shared", 0o644, True)
    expect("permission" not in found, str(found))


@pytest.mark.xfail(strict=True, raises=Shown, reason="programs would count the journal's link")
def test_a_rename_takes_no_room(tmp_path):
    job = Job(tmp_path)
    job.ranks[0].write("field", os.urandom(4 << 20))
    job.save()
    job.ranks[0].rename("field", "done")
    sizes = {path.lstat().st_ino: path.lstat().st_size for path in (tmp_path / "shared").rglob("*")}
    expect(sum(sizes.values()) < 6 << 20, "the journal has copied the file")


@pytest.mark.xfail(strict=True, raises=Shown, reason="such an image cannot tell a log from a table")
async def test_an_older_image_makes_up_no_bytes_in_a_missing_file(tmp_path):
    async with holding(this_host().mode, table := tmp_path / "table", *WRITERS["written"]) as run:
        image, *rest = await run.save()
        table.unlink()
        with suppress(Unfit):
            await run.restore(edited(image, lambda head: setattr(head, "unsaved", None)), *rest)
            await run.finish()
    expect(not table.exists() or b"\0" not in table.read_bytes(), "the file begins with zeros")
