"""A rank's calls and its image go by what the file server has, whatever its host has cached."""

import os
import sys
from contextlib import asynccontextmanager

import pytest

from ebbtide.base.shared_files import why_parted
from ebbtide.directory.journal import flush_file
from ebbtide.snapshot.rank import Rank
from ebbtide.snapshot.stand_in import ABOVE_MEMBER, StandIn
from tests.snapshot.rig import Run
from tests.snapshot.test_starting import UNTIL_THE_GATE_OPENS

PRELUDE = "import mmap, os, time\nfrom pathlib import Path\n"
MAPS = "file = open('map', 'r+b'); held = mmap.mmap(file.fileno(), 0); file.close(); "


@asynccontextmanager
async def rank(folder, before, after="", **setup):
    """It runs `before`, waits, and runs `after`."""
    code = PRELUDE + before + UNTIL_THE_GATE_OPENS + after
    async with Run(sys.executable, "-Ic", code, **{"job_folder": str(folder)} | setup) as run:
        await run.until_printed()
        yield run


async def save(run):
    """As a worker does it."""
    await run.rank.freeze()
    for path in await run.rank.settle_files():
        flush_file(path)
    await run.rank.capture()
    return await run.copy()


async def move(run, folder):
    image = await save(run)
    await run.kill()
    run.settings["job_folder"] = str(folder)
    run.rank = await Rank.restore(run._new_setup(), image, None)
    run.rank.thaw()


def replace(path, text):
    """The old file keeps a name outside the job's folder, as it does in the undo journal."""
    os.link(path, path.parent.parent / f"kept-{path.stat().st_ino}")
    path.with_name("draft").write_text(text)
    path.with_name("draft").replace(path)


@pytest.fixture
def trees(views):
    (views[0] / "tree").mkdir()
    (views[0] / "tree/file").write_text("old")
    return [view / "tree" for view in views]


@pytest.mark.parametrize(
    ("change", "seen"),
    [
        (lambda tree: replace(tree / "file", "new"), "new False"),
        (lambda tree: (tree / "file").write_text("new"), "new False"),
        (lambda tree: (tree / "flag").touch(), "old True"),
    ],
    ids=["replaced", "overwritten", "made"],
)
async def test_a_rank_sees_what_another_host_has_done(trees, change, seen):
    look = "print(Path('file').read_text(), os.access('flag', os.F_OK))"
    async with rank(trees[0], look, look) as run:
        change(trees[1])
        assert (await run.finish()).splitlines() == ["old False", seen]


async def test_a_rank_does_not_write_to_a_file_that_another_host_has_removed(trees):
    async with rank(trees[0], "Path('file').read_text()", "Path('file').write_text('new')") as run:
        os.rename(trees[1] / "file", trees[1].parent / "kept")
        await run.finish()
    assert [(trees[2] / name).read_text() for name in ("file", "../kept")] == ["new", "old"]


async def test_a_moved_rank_sees_its_own_writes(trees):
    (trees[1] / "other").write_text("old")
    assert (trees[1] / "file").read_text() == (trees[1] / "other").read_text() == "old"
    before = "os.link('file', 'kept'); Path('draft').write_text('new'); os.rename('draft', 'file')\n"
    before += "held = open('file'); other = open('other', 'r+b', 0); other.write(b'new')"
    async with rank(trees[0], before, "print(held.read(), os.pread(other.fileno(), 3, 0))") as run:
        await move(run, trees[1])
        assert await run.finish() == "new b'new'"


async def test_a_moved_rank_sees_its_own_writes_to_an_unsaved_path(tmp_path, views):
    """The test writes in the place of the rank on its first host, which has another path here."""
    (views[1] / "cache").write_text("old")
    after = f"print(Path({str(views[1])!r}, 'cache').read_text())"
    async with rank(tmp_path, "", after, unsaved=(f"{views[1]}/*",)) as run:
        assert (views[1] / "cache").read_text() == "old"
        (views[0] / "cache").write_text("new")
        await move(run, tmp_path)
        assert await run.finish() == "new"


@pytest.mark.parametrize("renamed", ["logs/log", "logs"])
async def test_a_descriptor_follows_a_file_that_another_host_has_renamed(trees, renamed):
    before = "os.mkdir('logs'); log = open('logs/log', 'wb', 0); log.write(b'one ')"
    async with rank(trees[0], before, "log.write(b'two'); log.close()") as run:
        os.rename(trees[1] / renamed, trees[1] / "rotated")
        (trees[1] / "logs").mkdir(exist_ok=True)
        (trees[1] / "logs/log").write_text("another")
        await move(run, trees[1])
        await run.finish()
    rotated = "rotated/log" if renamed == "logs" else "rotated"
    assert [(trees[2] / name).read_text() for name in (rotated, "logs/log")] == ["one two", "another"]


async def test_the_working_directory_follows_a_folder_that_another_host_has_renamed(trees):
    async with rank(trees[0], "os.makedirs('case/run'); os.chdir('case/run')", "Path('out').touch()") as run:
        os.rename(trees[1] / "case", trees[1] / "done")
        (trees[1] / "case/run").mkdir(parents=True)
        await move(run, trees[1])
        await run.finish()
    assert [os.listdir(trees[2] / name) for name in ("case/run", "done/run")] == [[], ["out"]]


async def test_a_descriptor_is_not_saved_under_a_name_that_has_gone_to_another_file(trees):
    async with rank(trees[0], "held = open('file')", "print(held.read())") as run:
        replace(trees[1] / "file", "new")
        await move(run, trees[1])
        assert await run.finish() == "old"


@pytest.mark.parametrize("holding", ["held = open('file', 'r+')", MAPS.replace("'map'", "'file'")])
async def test_ranks_on_two_hosts_are_known_to_share_a_file_that_one_has_removed(trees, holding):
    async with rank(trees[1], holding, number=2) as staying, rank(trees[0], holding) as moving:
        os.link(trees[0] / "file", trees[0].parent / "kept")
        (trees[0] / "file").unlink()
        await save(moving)
        held = [*await moving.rank.held_files(), *await staying.rank.held_files()]
    assert why_parted(held).startswith("rank 1 shares a deleted file or a named pipe with rank 2")


async def test_a_map_is_flushed_though_its_file_has_been_renamed(trees):
    (trees[0] / "map").write_text("old")
    async with rank(trees[0], MAPS + "os.rename('map', 'renamed'); held[:] = b'new'") as run:
        await save(run)
        assert (trees[1] / "renamed").read_text() == "new"


async def test_a_moved_rank_keeps_its_stores_in_a_file_that_a_rank_of_its_new_host_maps(trees):
    (trees[0] / "map").write_text("old")
    async with (
        rank(trees[1], MAPS + "held[:]") as staying,
        rank(trees[0], MAPS + "held[:] = b'new'", "print(held[:])") as moving,
    ):
        await staying.rank.freeze()
        await staying.rank.release_mapped_pages()
        await move(moving, trees[1])
        assert await moving.finish() == "b'new'"


async def test_a_removed_scratch_file_moves_with_its_rank(trees):
    (temporary := trees[0] / "tmp/0").mkdir(parents=True)
    before = "import tempfile; held = tempfile.TemporaryFile(buffering=0); held.write(b'one ')"
    after = "held.write(b'two'); held.seek(0); print(held.read())"
    async with rank(trees[0], before, after, temporary=str(temporary)) as run:
        run.settings["temporary"] = str(trees[1] / "tmp/0")
        await move(run, trees[1])
        assert await run.finish() == "b'one two'"


def test_a_users_path_means_the_copy_once_another_host_has_made_it_there(views, tmp_path):
    (case := tmp_path / "case").mkdir()
    (bundle := tmp_path / "bundle").mkdir()
    (bundle / ABOVE_MEMBER).write_text("\0".join(map(str, case.parents)))
    copies = [view / str(tmp_path).lstrip("/") for view in views]
    (copies[0] / "case").mkdir(parents=True)
    stand_in = StandIn([str(case)], str(copies[0] / "case"), str(bundle))
    assert not stand_in.is_the_jobs(f"{tmp_path}/results")
    (copies[1] / "results").mkdir()
    assert stand_in.is_the_jobs(f"{tmp_path}/results")
