"""A file comes back in the way, and in the order, that the job wrote it. Once it is reported, it is on the disk."""

import errno
import os
import random
from contextlib import closing

import pytest

from ebbtide.store.trees import PIECE_BYTES
from tests.job.test_shipping import write
from tests.programs.runs import Disk, Run


@pytest.fixture
def case(tmp_path):
    write(case := tmp_path.resolve() / "user/case", {"log": "yesterday\n"})
    return case


def test_a_file_that_is_replaced_by_a_rename_stays_whole_for_its_reader(case):
    run, common = Run(case), os.urandom(2 * PIECE_BYTES)

    def save(end):
        run.rank.write("draft", common + end), run.rank.rename("draft", "restart"), run.save("save")

    save(b"old")
    with open(case / "restart", "rb") as reader:
        run.fetched = 0
        save(b"new")
        assert (reader.read(), (case / "restart").read_bytes()) == (common + b"old", common + b"new")
    assert run.fetched == 3


def test_a_file_that_is_written_in_place_stays_the_same_file(case):
    run = Run(case)
    with open(case / "log") as follower:
        for text in "today\n", "again, and longer\n":
            run.rank.write("log", text.encode()), run.save("save"), follower.seek(0)
            assert follower.read() == text
    assert (case / ".ebbtide-kept" / run.id / "log").read_text() == "yesterday\n"


def test_a_disk_that_is_too_full_for_a_file_to_grow_leaves_the_old_version(case, monkeypatch):
    (run := Run(case)).rank.write("restart", old := b"a" * 2 * PIECE_BYTES), run.save("save")
    run.rank.write("restart", b"b" * 4 * PIECE_BYTES), run.save()
    pwrite = os.pwrite

    def fill_up(descriptor, data, at):
        if at + len(data) <= 3 * PIECE_BYTES:
            return pwrite(descriptor, data, at)
        pwrite(descriptor, data[:5], at)
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "pwrite", fill_up)
    assert list(run.bring("stop").errors) == [b"restart"] and (case / "restart").read_bytes() == old


@pytest.mark.parametrize("is_prepared", [False, True])
def test_a_marker_comes_only_after_what_was_written_before_it(case, is_prepared):
    """One that has been prepared has an older time than the result, as after `cp -p`."""
    run = Run(case)
    if is_prepared:
        run.rank.write("prepared", b"ok")
        os.utime(f"{run.rank.cwd}/prepared", (1, 1))
    run.rank.write("result", b"42.0")
    run.rank.rename("prepared", "DONE") if is_prepared else run.rank.write("DONE", b"ok")
    run.save()
    (case / ".ebbtide-kept").symlink_to("nowhere"), write(case, {"result": "which therefore cannot be kept"})
    assert (list((outcome := run.bring("stop")).errors), outcome.held_back) == ([b"result"], [b"DONE"])
    (case / ".ebbtide-kept").unlink()
    assert not (case / "DONE").exists() and not run.bring("stop").failures and (case / "DONE").exists()


@pytest.mark.parametrize("seed", range(40))
def test_a_power_cut_leaves_no_note_ahead_of_its_file_and_no_file_ahead_of_its_note(case, seed):
    draw, files = random.Random(seed), {"log": "yesterday\n"}
    with closing(Disk(case)) as disk:
        disk.flush_all()
        with disk.watching():
            run = Run(case)
        for step in range(6):
            for name in draw.sample(["log", "a", "b", "c"], 2):
                if name in files and draw.random() < 0.3:
                    run.rank.remove(name), files.pop(name)
                else:
                    run.rank.write(name, files.__setitem__(name, text := f"{name} at {step}") or text.encode())
            run.save()
            with disk.watching(crash_after=draw.randrange(20)):
                run.bring("save")
            disk.cut_power(survives=lambda _: draw.random() < 0.5)
            with disk.watching():
                assert not run.bring("stop").failures
            disk.cut_power(survives=lambda _: False)
            found = {path.name: path.read_text() for path in case.iterdir() if path.is_file()}
            assert found == files
    assert "yesterday\n" in [path.read_text() for path in case.rglob("log")]
