"""A restore makes up no bytes in a file outside the rank's folders, and no save relies on a lock there."""

import asyncio
import os
import sys
from contextlib import asynccontextmanager

import pytest

from ebbtide.snapshot import file_identity, fitness, outside_files
from ebbtide.snapshot.errors import Unfit, Unsavable
from ebbtide.snapshot.table import Refusal
from tests.snapshot.rig import Run, edited
from tests.snapshot.test_hosts import TRACED
from tests.snapshot.test_starting import UNTIL_THE_GATE_OPENS

pytestmark = pytest.mark.parametrize("mode", TRACED)

WRITERS = {
    "written": ("out = open(path, 'wb', 0); out.write(b'first')", "out.write(b' second')"),
    "appended": ("out = open(path, 'ab', 0); out.write(b'first')", "out.write(b' second')"),
    "read and written": ("out = open(path, 'w+b', 0); out.write(b'first')", "out.write(b' second')"),
    "mapped": (
        "with open(path, 'w+b', 0) as out: out.write(b'first.......'); kept = mmap.mmap(out.fileno(), 0)",
        "kept[5:] = b' second'",
    ),
}
READER = "open(path, 'w').write('first'); held = open(path, 'rb', 0); kept = mmap.mmap(held.fileno(), 0, prot=1)"


@asynccontextmanager
async def holding(mode, path, before, after=""):
    """`before` runs once the clock that dates files has passed the rank's start."""
    start = f"import fcntl, mmap, os, time; path = {str(path)!r}; time.sleep(0.02)\n"
    async with Run(sys.executable, "-Ic", f"{start}{before}{UNTIL_THE_GATE_OPENS}{after}", mode=mode) as run:
        await run.until_printed()
        yield run


def replace(path, data):
    """With another file, as another host would have. None stands for no file."""
    path.rename(path.with_name("old"))
    if data is not None:
        path.write_bytes(data)


@pytest.mark.parametrize("kind", WRITERS)
@pytest.mark.parametrize("found", [None, b"", b"fir"], ids=["missing", "empty", "shorter"])
async def test_what_a_host_lacks_of_a_file_that_is_being_written_is_put_back(mode, tmp_path, kind, found):
    async with holding(mode, table := tmp_path / "table", *WRITERS[kind]) as run:
        saved = await run.save()
        replace(table, found)
        await run.restore(*saved)
        await run.finish()
    assert table.read_bytes() == b"first second"


async def test_the_same_file_is_completed_if_it_has_been_cut_since(mode, tmp_path):
    async with holding(mode, table := tmp_path / "table", *WRITERS["written"]) as run:
        saved = await run.save()
        table.write_bytes(b"")
        await run.restore(*saved)
        await run.finish()
    assert table.read_bytes() == b"first second"


async def test_the_same_file_keeps_what_others_have_written_since(mode, tmp_path):
    async with holding(mode, table := tmp_path / "table", *WRITERS["written"]) as run:
        saved = await run.save()
        table.write_bytes(b"FIRST")
        await run.restore(*saved)
        await run.finish()
    assert table.read_bytes() == b"FIRST second"


@pytest.mark.parametrize("kind", ["written", "read and written", "mapped"])
async def test_a_host_with_other_bytes_there_is_refused_by_name_and_keeps_them(mode, tmp_path, kind):
    async with holding(mode, table := tmp_path / "table", *WRITERS[kind]) as run:
        saved = await run.save()
        await run.kill()
        table.unlink()  # so that the new file may get its number
        await asyncio.sleep(0.02)  # longer than a tick of the clock that dates files
        table.write_bytes(b"another host's")
        with pytest.raises(Unfit, match=f"writing {table}, which has other contents"):
            await run.restore(*saved)
    assert table.read_bytes() == b"another host's"


async def test_a_log_goes_on_in_any_file_of_its_name(mode, tmp_path):
    async with holding(mode, log := tmp_path / "log", *WRITERS["appended"]) as run:
        saved = await run.save()
        replace(log, b"other")
        await run.restore(*saved)
        await run.finish()
    assert log.read_bytes() == b"other second"


@pytest.mark.parametrize("found", [None, b"fi", b"other"])
async def test_a_reader_goes_on_in_its_own_bytes(mode, tmp_path, found):
    async with holding(mode, table := tmp_path / "table", READER, "print(held.read(), kept[:])") as run:
        saved = await run.save()
        replace(table, found)
        await run.restore(*saved)
        await run.move()
        assert await run.finish() == "b'first' b'first'"
    assert table.read_bytes() == (b"other" if found == b"other" else b"first")


@pytest.mark.parametrize("kind", ["written", "appended"])
async def test_a_file_too_large_for_the_image_rules_other_hosts_out_before_any_pause(mode, tmp_path, monkeypatch, kind):
    monkeypatch.setattr(outside_files, "LARGEST_CARRIED_BYTES", 4)
    async with holding(mode, table := tmp_path / "table", *WRITERS[kind]) as run:
        await run.move()
        foreseen, saved = await run.rank.prepare(None), await run.save()
        replace(table, None)
        with pytest.raises(Unfit, match=f"using {table}, which is missing"):
            fitness.check_fit(foreseen.head)
        with pytest.raises(Unfit, match=f"using {table}, which is missing"):
            await run.restore(*saved)
    assert not table.exists()


async def test_a_cloned_disks_file_is_not_the_same_file(mode, tmp_path, monkeypatch):
    async with holding(mode, table := tmp_path / "table", *WRITERS["written"]) as run:
        saved = await run.save()
        table.write_bytes(b"as it was in the machine's image")
        monkeypatch.setattr(file_identity, "_this_computer", lambda: ("another boot", "another host"))
        with pytest.raises(Unfit, match="other contents"):
            await run.restore(*saved)


async def test_an_older_image_gets_its_missing_log_anew(mode, tmp_path):
    async with holding(mode, log := tmp_path / "log", *WRITERS["appended"]) as run:
        image, *rest = await run.save()
        log.unlink()
        await run.restore(edited(image, lambda head: setattr(head, "unsaved", None)), *rest)
        await run.finish()
    assert log.read_bytes() == b" second"


@pytest.mark.parametrize(
    "locking",
    [
        "fcntl.flock(held := open(path), fcntl.LOCK_EX)",
        "fcntl.lockf(held := open(path, 'r+'), fcntl.LOCK_EX)",
        "fcntl.lockf(held := open(path, 'r+'), fcntl.LOCK_SH)",
        "fcntl.flock(held := os.open(os.path.dirname(path), 0), fcntl.LOCK_EX)",
    ],
)
async def test_a_rank_is_not_saved_while_it_holds_an_outside_lock(mode, tmp_path, locking):
    (lock := tmp_path / "lock").touch()
    async with holding(mode, lock, locking) as run:
        with pytest.raises(Unsavable, match=str(tmp_path)) as refusal:
            await run.save()
        assert refusal.value.cause is Refusal.OUTSIDE_LOCK
        await run.finish()


async def test_a_shared_lock_on_an_input_moves(mode, tmp_path):
    (mesh := tmp_path / "mesh").write_text("cells")
    os.utime(mesh, (1, 1))
    async with holding(mode, mesh, "fcntl.flock(held := open(path), fcntl.LOCK_SH)", "print(held.read())") as run:
        await run.move()
        assert await run.finish() == "cells"


async def test_libxsmms_lock_keeps_no_rank_from_being_saved(mode, tmp_path, monkeypatch):
    monkeypatch.setattr(outside_files, "_GUARDS_NOTHING", f"{tmp_path}/.libxsmm.*")
    async with holding(mode, lock := tmp_path / ".libxsmm.0", "fcntl.lockf(held := open(path, 'w'), 2)") as run:
        saved = await run.save()
        lock.unlink()
        await run.restore(*saved)
        await run.finish()


async def test_a_lock_file_that_the_rank_has_removed_since_is_there_again(mode, tmp_path):
    opening = "held = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL)"
    async with holding(mode, tmp_path / "claim", opening, "os.unlink(path)") as run:
        saved = await run.checkpoint()
        await run.finish()
        await run.restore(*saved)
        await run.finish()
