"""Ranks list the deleted files and named pipes that they hold, so that none that they share is saved apart."""

import sys
from contextlib import asynccontextmanager

import pytest

from ebbtide.base import file_systems
from ebbtide.base.shared_files import why_parted
from ebbtide.snapshot import holders
from ebbtide.snapshot.errors import Unsavable
from tests.snapshot.rig import Run
from tests.snapshot.test_starting import UNTIL_THE_GATE_OPENS

LUSTRE = 0x0BD00BD0
READS, WRITES = "held = open(path)", "held = open(path, 'r+')"
MAPS = "with open(path, 'r+') as file: c = ctypes.CDLL(None); c.mmap(None, 4, 3, 1, file.fileno(), ctypes.c_long(0))"


@pytest.fixture(autouse=True)
def in_containers(monkeypatch):
    """No worker sees another's processes."""
    monkeypatch.setattr(holders, "_processes", lambda: ())


@asynccontextmanager
async def rank(number, code, top, path="f", **setup):
    (top / "job").mkdir(exist_ok=True)
    code = f"import ctypes, os, time\npath = {str(path)!r}\n{code}{UNTIL_THE_GATE_OPENS}"
    async with Run(sys.executable, "-Ic", code, number=number, job_folder=str(top / "job"), **setup) as run:
        await run.until_printed()
        yield run


async def refusal(captured, staying=()):
    for run in captured:
        await run.rank.freeze()
        try:
            await run.rank.capture()
        except Unsavable as error:
            return str(error)
    return why_parted([one for run in (*captured, *staying) for one in await run.rank.held_files()])


@pytest.mark.parametrize("both_are_captured", [True, False], ids=["a save", "a move"])
@pytest.mark.parametrize("place", ["job/f", "outside"])
@pytest.mark.parametrize(
    ("first", "second", "is_refused"),
    [(WRITES, WRITES, True), (READS, WRITES, True), (WRITES, READS, True), (READS, MAPS, True), (READS, READS, False)],
    ids=["two writers", "the other writes", "the other reads", "the other maps", "two readers"],
)
async def test_a_deleted_file_is_not_parted_if_a_holder_can_write(
    tmp_path, both_are_captured, place, first, second, is_refused
):
    (tmp_path / "job").mkdir()
    (path := tmp_path / place).write_text("data")
    name = "f" if place == "job/f" else path
    async with rank(0, first, tmp_path, name) as one, rank(1, second, tmp_path, name) as other:
        path.unlink()
        cause = await (refusal([one, other]) if both_are_captured else refusal([one], [other]))
    assert bool(cause) == is_refused and (not cause or f"{path.name} (deleted)" in cause)


async def test_ranks_that_stay_may_share_a_deleted_file_while_another_moves(tmp_path):
    opening = "held = open(path, 'a+')"
    async with rank(0, opening, tmp_path) as one, rank(1, opening, tmp_path) as other, rank(2, "", tmp_path) as mover:
        (tmp_path / "job/f").unlink()
        assert not await refusal([mover], [one, other])


async def test_a_named_pipe_that_two_ranks_hold_is_not_parted(tmp_path):
    opening = "os.path.exists(path) or os.mkfifo(path); held = os.open(path, os.O_RDWR)"
    async with rank(0, opening, tmp_path) as one, rank(1, opening, tmp_path) as other:
        assert await refusal([one], [other])


async def test_on_lustre_each_ranks_own_scratch_file_is_saved_in_the_directory_but_not_outside(tmp_path, monkeypatch):
    monkeypatch.setattr(file_systems, "_type_of", lambda path: LUSTRE)
    making = "held = open(path, 'x'); os.unlink(path)"
    async with rank(0, making, tmp_path) as one, rank(1, making, tmp_path) as other:
        assert not await refusal([one, other])
    async with rank(0, making, tmp_path, tmp_path / "outside") as one:
        with pytest.raises(Unsavable, match="another host may hold"):
            await one.save()
