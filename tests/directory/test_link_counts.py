"""The journal keeps no hard link that a program could count."""

import os
from contextlib import suppress

import pytest

from ebbtide.snapshot.file_events import Create, Rename
from ebbtide.store.trees import PIECE_BYTES
from tests.directory.rig import ANEW, Job, contents


def fail_to_replace(rank):
    with suppress(FileNotFoundError):
        rank.rename("missing", "d/a")


CHANGES = {
    "rename": (lambda rank: rank.rename("d/a", "b"), "b", 1),
    "rename of the folder": (lambda rank: rank.rename("d", "e"), "e/a", 1),
    "link": (lambda rank: rank.link("d/a", "b"), "b", 2),
    "link and removal": (lambda rank: (rank.link("d/a", "b"), rank.remove("d/a")), "b", 1),
    "failed rename": (fail_to_replace, "d/a", 1),
}


@pytest.mark.parametrize("mode", ["shared", "private"])
@pytest.mark.parametrize("case", CHANGES)
def test_a_file_has_only_the_links_that_the_job_gave_it_and_is_still_saved_as_it_was(tmp_path, mode, case):
    change, name, links = CHANGES[case]
    rank = (job := Job(tmp_path, mode)).ranks[0]
    rank.mkdir("d")
    rank.write("d/a", os.urandom(PIECE_BYTES + 5))
    before, finish = contents(rank.cwd), job.mark()
    change(rank)
    assert os.stat(f"{rank.cwd}/{name}").st_nlink == links
    rank.overwrite(name, b"later")
    rank.remove(name)
    rank.write(name, b"a new file, which may get the old one's inode number")
    finish()
    job.restart()
    assert contents(job.ranks[0].cwd) == before


@pytest.mark.parametrize("mode", ["shared", "private"])
@pytest.mark.parametrize("case", ["rename", "rename of the folder", "link"])
def test_a_file_is_saved_as_it_was_though_an_open_that_found_its_new_name_missing_empties_it(tmp_path, mode, case):
    change, name, _ = CHANGES[case]
    rank = (job := Job(tmp_path, mode)).ranks[0]
    rank.mkdir("d")
    rank.write("d/a", b"saved")
    finish, opener = job.mark(), job.ranks[mode == "shared"]  # another rank, or another thread
    end_open = opener.files.before(Create(path := f"{rank.cwd}/{name}", empties=True))

    def with_the_open_before_it_returns(event, run):
        end_call = rank.files.before(event)
        run()
        os.close(os.open(path, ANEW))
        end_call(0)

    rank._call = with_the_open_before_it_returns
    change(rank)
    end_open(0)
    finish()
    job.restart()
    assert job.ranks[0].read("d/a") == b"saved"


def test_both_files_of_an_exchange_are_copied_before_it(tmp_path):
    rank = (job := Job(tmp_path)).ranks[0]
    for name in "ab":
        rank.write(name, name.encode())
    job.save()
    rank.files.before(Rename(f"{rank.cwd}/a", f"{rank.cwd}/b", exchange=True))
    assert sorted(piece.read_bytes() for piece in tmp_path.rglob("piece.*")) == [b"a", b"b"]


def test_a_new_file_with_the_number_and_size_of_a_saved_one_is_not_taken_for_it(tmp_path):
    rank = (job := Job(tmp_path)).ranks[0]
    rank.write("a", b"old")
    job.save()
    rank.rename("a", "b")
    with open(f"{rank.cwd}/b", "wb") as file:  # the journal keeps no pieces of a new file either
        file.write(b"new")
    job.save()
    assert list(job.fetch().values()) == [b"new"]


def test_a_file_that_loses_its_last_name_is_not_copied(tmp_path):
    rank = (job := Job(tmp_path)).ranks[0]
    rank.write("a", b"old")
    job.save()
    rank.write("draft", b"new")
    rank.rename("draft", "a")
    assert list(tmp_path.rglob("link.*")) and not list(tmp_path.rglob("piece.*"))
