"""On a cluster file system, only a removed file that no other rank can have opened is saved."""

import sys
from contextlib import asynccontextmanager

import pytest

from ebbtide.base import file_systems
from ebbtide.snapshot.errors import Unsavable
from tests.snapshot.rig import Run
from tests.snapshot.test_starting import UNTIL_THE_GATE_OPENS

LUSTRE = 0x0BD00BD0
PRELUDE = "import os, time\nown = os.environ['TMPDIR'] + '/scratch'\n"
MAKES_AND_REMOVES = "kept = open(own, 'w+'); os.unlink(own)"


@pytest.fixture(autouse=True)
def on_lustre(monkeypatch):
    monkeypatch.setattr(file_systems, "_type_of", lambda path: LUSTRE)


@asynccontextmanager
async def rank(number, code, tmp_path, **setup):
    """Of a program whose ranks all see one folder."""
    (temporary := tmp_path / "job/tmp" / str(number)).mkdir(parents=True, exist_ok=True)
    folders = {"job_folder": str(tmp_path / "job"), "temporary": str(temporary)}
    async with Run(sys.executable, "-Ic", PRELUDE + code + UNTIL_THE_GATE_OPENS, **folders, **setup) as run:
        yield run


async def is_saved(run):
    await run.until_printed()
    try:
        await run.checkpoint()
    except Unsavable as refusal:
        assert "another host may hold" in str(refusal) and "scratch" in str(refusal)
        return False
    return True


@pytest.mark.parametrize(
    ("code", "is_own"),
    [
        (MAKES_AND_REMOVES, True),
        ("import tempfile; kept = tempfile.TemporaryFile(dir='.')", True),
        ("kept = open('scratch', 'x'); os.path.exists('opened'); os.unlink('scratch')", False),
        ("kept = open('public', 'x'); os.rename('public', own); os.unlink(own)", False),
        ("kept = open(own, 'x'); os.link(own, 'public'); os.unlink('public'); os.unlink(own)", False),
        ("kept = open(own, 'x'); os.rename('tmp/0', 'out'); os.rename('out', 'tmp/0'); os.unlink(own)", False),
    ],
    ids=["in TMPDIR", "never named", "in the directory", "moved in", "linked", "moved out and back"],
)
async def test_a_removed_file_is_saved_only_if_it_has_never_had_a_name_outside_tmpdir(tmp_path, code, is_own):
    async with rank(0, code, tmp_path) as run:
        assert await is_saved(run) == is_own


async def test_a_removed_file_is_saved_if_no_other_rank_sees_the_directory(tmp_path):
    async with rank(0, "kept = open('scratch', 'x'); os.unlink('scratch')", tmp_path, has_own_job_folder=True) as run:
        assert await is_saved(run)


async def test_a_removed_file_is_not_saved_once_another_rank_has_opened_a_file_in_that_tmpdir(tmp_path):
    waits = "kept = open(own, 'w+'); print('made', flush=True)\nwhile not os.path.exists('seen'): time.sleep(0.01)\n"
    async with rank(0, waits + "os.unlink(own)", tmp_path) as owner:
        await owner.until_printed(b"made")
        async with rank(1, "open('tmp/0/scratch'), open('seen', 'w')", tmp_path) as guest:
            await guest.until_printed()
        assert not await is_saved(owner)
