"""A rank that an earlier release began keeps that release's library, which appends without the tracer."""

import errno
import os
import subprocess
import sys
import zipfile

import pytest

from ebbtide.fabric.library import FABRIC, library_folder
from tests.docs.pages import ROOT
from tests.known_issues.shown import Shown, expect
from tests.upgrade.installs import RELEASE_0_6_0, build_wheel

FILLS_A_DISK = """
import asyncio, pathlib, sys
from tests.small_disk import SmallDisk
from tests.snapshot.test_appends import leasing

async def main(library, folder):
    until_one_is_short = "while os.write(f, bytes(999999)) == 999999: pass"
    async with leasing(library, until_one_is_short, folder=SmallDisk(pathlib.Path(folder), 8).folder) as run:
        await run.finish()
        print(*run.setup.watcher.errors)

asyncio.run(main(*sys.argv[1:]))
"""


def hears_of_the_full_disk(library, folder):
    unshare = ["unshare", "--mount", *([] if os.geteuid() == 0 else ["--map-root-user"])]
    errors = subprocess.check_output([*unshare, sys.executable, "-c", FILLS_A_DISK, library, folder], cwd=ROOT)
    return errno.ENOSPC in map(int, errors.split())


@pytest.mark.xfail(strict=True, raises=Shown, reason="that library returns a short count with no word to the tracer")
def test_an_append_of_0_6_0s_library_that_a_full_disk_cuts_short_is_heard_of(tmp_path, tmp_path_factory):
    with zipfile.ZipFile(build_wheel(RELEASE_0_6_0, tmp_path_factory)) as wheel:
        (name,) = (name for name in wheel.namelist() if name.endswith(f"/{FABRIC}"))
        older = wheel.extract(name, tmp_path)
    assert hears_of_the_full_disk(library_folder() / FABRIC, tmp_path / "disk")
    expect(hears_of_the_full_disk(older, tmp_path / "disk"), "the file is cut short in silence")
