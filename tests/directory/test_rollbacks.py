"""A job's directory goes back with the job, and the store has each checkpoint's files."""

import fcntl
import os
import random
import subprocess
from collections import Counter
from pathlib import Path

import pytest

from ebbtide.agent.job_folder import JobFolder
from ebbtide.base.folders import remove_tree
from ebbtide.directory.errors import CannotKeepFiles, DirectoryError, Fenced
from ebbtide.directory.journal import Journal
from ebbtide.snapshot.file_events import Create
from ebbtide.store.origin import copy_states
from ebbtide.store.trees import PIECE_BYTES
from tests.directory import random_runs
from tests.directory.rig import Job
from tests.small_disk import SmallDisk, may_mount
from tests.store.whole import is_all_there

LARGE = random.Random(0).randbytes(8 * PIECE_BYTES)


@pytest.mark.parametrize("mode", ["shared", "private"])
def test_random_operations_end_as_in_an_undisturbed_run(tmp_path, mode):
    done = Counter()
    for seed in range(8 if mode == "shared" else 2):
        done += random_runs.run(tmp_path / "run", seed, mode)
        remove_tree(tmp_path / "run")
    faults = {"late calls", "cut short", "back two", "power cut", "lost directory"} if mode == "shared" else set()
    assert done.keys() >= {"moves", *faults}


def test_the_random_operations_go_wrong_without_the_journal(tmp_path, monkeypatch):
    monkeypatch.setattr(Journal, "keep_bytes", lambda *_: None)
    with pytest.raises(AssertionError, match="seed 0"):
        random_runs.run(tmp_path, 0, "shared")


def test_the_journal_reaches_back_to_the_older_checkpoint_without_the_store(tmp_path):
    job = Job(tmp_path)
    job.ranks[1].write("field", LARGE)
    job.ranks[1].write("gone", b"kept")
    job.save()
    job.ranks[0].overwrite("field", b"second", 3 * PIECE_BYTES - 2)
    job.ranks[0].remove("gone")
    job.save()
    job.ranks[1].write("field", b"third")
    job.store.blobs.delete(job.store.blobs.keys("jobs/job/written/"))
    job.restart(back=2)
    assert (job.ranks[2].read("field") == LARGE, job.ranks[2].read("gone")) == (True, b"kept")
    assert sorted(os.listdir(tmp_path / "shared/job")) == ["2"]


def test_an_old_file_that_comes_to_a_name_which_was_missing_is_not_taken_for_a_new_one(tmp_path):
    job = Job(tmp_path)
    job.ranks[0].write("old", b"saved")
    job.save()
    job.ranks[1].write("new", b"needs no record of its own")
    job.ranks[1].remove("new")
    late = job.ranks[0].late = []
    with pytest.raises(InterruptedError):
        job.ranks[0].rename("old", "new")
    late[0]()  # its worker has yet to hear that the call has returned
    job.ranks[1].overwrite("new", b"spoilt")
    job.store.blobs.delete(job.store.blobs.keys("jobs/job/written/"))
    job.restart()
    assert job.ranks[2].read("old") == b"saved"


@pytest.mark.parametrize("mode", ["shared", "private"])
def test_a_name_that_is_made_while_an_interval_ends_is_no_sign_of_a_newer_attempt(tmp_path, mode):
    """A rank of which only the state is saved is not frozen, so one of its threads may be within a call."""
    job = Job(tmp_path, mode)
    end_call = job.ranks[0].files.before(Create(path := f"{job.ranks[0].cwd}/beat"))
    open(path, "x").close()
    finish = job.mark()
    end_call(0)
    finish()
    job.save()
    job.restart()
    assert job.ranks[0].exists("beat")


def test_neither_a_zombies_write_nor_its_lock_reaches_the_new_attempt(tmp_path):
    job = Job(tmp_path)
    (zombie := job.ranks[0]).write("dump", b"right")
    job.save()
    fcntl.flock(descriptor := zombie.open("dump", os.O_WRONLY), fcntl.LOCK_EX)
    job.restart(zombies=True)
    with Path(job.ranks[0].cwd, "dump").open() as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.write(descriptor, b"wrong")  # even a call that no fence has stopped
    os.close(descriptor)
    assert job.ranks[0].read("dump") == b"right"


def test_a_worker_of_an_older_attempt_cannot_begin(tmp_path):
    job = Job(tmp_path)
    job.restart()
    current, job.attempt = job.ranks[0], 0
    with pytest.raises(Fenced):
        job.restart(zombies=True)
    current.write("still", b"mine")


@pytest.mark.parametrize("mode", ["shared", "private"])
def test_a_checkpoint_stores_only_what_has_changed(tmp_path, mode):
    job = Job(tmp_path, mode, shipped={"input": LARGE})
    job.ranks[0].write("field", LARGE)
    job.save()
    assert job.stored_bytes() == 2 * len(LARGE)  # with its parity
    job.restart()
    job.ranks[0].overwrite("field", b"x", PIECE_BYTES)
    job.move(0)
    job.ranks[0].append("field", b"y")
    job.ranks[0].rename("field", "renamed")
    job.save()
    assert job.stored_bytes() == 2 * (len(LARGE) + PIECE_BYTES + 1)
    assert job.fetch() == {"renamed": LARGE[:PIECE_BYTES] + b"x" + LARGE[PIECE_BYTES + 1 :] + b"y"}


def test_small_files_do_not_keep_old_versions_of_a_large_one_in_the_store_or_the_journal(tmp_path):
    job = Job(tmp_path)
    for number in range(12):
        job.ranks[0].write("restart", bytes([number]) * 2 * PIECE_BYTES)
        job.ranks[0].write(f"note-{number}", b"small")
        job.save()
    assert job.stored_bytes() < 4 * 2 * 2 * PIECE_BYTES
    assert len(os.listdir(tmp_path / "shared/job/1/journal")) == 2
    assert len(job.fetch()) == 13


def test_a_long_listing_lies_outside_the_manifest_and_counts_as_part_of_the_checkpoint(tmp_path):
    job = Job(tmp_path)
    for number in range(300):
        job.ranks[0].write(f"dump-{number}", b"%d" % number)
    for _ in range(3):
        job.save()
    assert is_all_there(job.store.blobs, job.ref) and job.fetch()["dump-299"] == b"299"
    listing = job.kept[-1].trees[0].listing.key
    job.store.blobs.delete([f"{listing}.0", f"{listing}.p0"])
    assert not is_all_there(job.store.blobs, job.ref)


@pytest.mark.parametrize("mode", ["shared", "private"])
def test_a_new_job_gets_the_files_of_the_job_that_it_starts_from(tmp_path, mode):
    old = Job(tmp_path, mode, shipped={"input": b"old"})
    old.ranks[1].write("part", b"one")
    old.ranks[1].write("../above", b"two")
    old.save()
    origin = copy_states(old.store.blobs, old.ref, "new", "upload", stopped=False)
    old.store.erase()
    remove_tree(tmp_path / "shared")
    new = Job(tmp_path, "private", shipped={"package/input": b"new"}, start="package")
    new.restart(trees=new.store.manifest(origin).trees)
    assert [new.ranks[1].read(name) for name in ("part", "../above", "input")] == [b"one", b"two", b"new"]
    new.save()
    assert new.fetch() == {"part": b"one", "_parent/above": b"two"}


def test_a_machine_that_does_not_see_the_shared_folder_says_so_and_does_not_make_it(tmp_path):
    job = Job(tmp_path)
    remove_tree(tmp_path / "shared")
    with pytest.raises(DirectoryError, match="does not see the cluster's shared folder"):
        job.restart()
    assert not (tmp_path / "shared").exists()


@may_mount
def test_a_full_disk_is_named_and_costs_no_saved_file(tmp_path):
    disk = SmallDisk(tmp_path / "shared", 32)
    job = Job(tmp_path)
    job.ranks[0].write("field", LARGE)
    job.save()
    job.ranks[0].append("log", b"a line")
    disk.fill()

    def restart_with_no_old_tree_to_give_up():
        remove_tree(job.ranks[0].files.job_folder)
        disk.fill()
        job.restart()

    for act in (lambda: job.ranks[0].overwrite("field", b"x"), job.save, restart_with_no_old_tree_to_give_up):
        with pytest.raises(CannotKeepFiles, match=r"the disk that holds .* is full"):
            act()
    disk.clear()
    job.restart()
    assert job.ranks[1].read("field") == LARGE


def clean_by_age(folder):
    subprocess.run(["find", folder, "-type", "f", "-mtime", "+30", "-delete"], check=True)


@pytest.mark.parametrize(("mode", "moves"), [("shared", False), ("private", False), ("private", True)])
def test_a_tree_from_which_a_cleaner_has_taken_an_old_file_is_neither_saved_nor_moved(tmp_path, mode, moves):
    job = Job(tmp_path, mode)
    job.ranks[0].write("table", b"old")
    os.utime(Path(job.ranks[0].cwd, "table"), (1e9, 1e9))
    job.save()
    job.restart()
    clean_by_age(tmp_path)
    with pytest.raises(DirectoryError, match="cleaner"):
        job.move(0) if moves else job.save()
    job.restart()
    assert job.ranks[0].read("table") == b"old"


def test_a_cleaner_that_takes_only_an_old_shipped_file_is_noticed(tmp_path):
    folder = JobFolder(code := tmp_path / "code")
    code.mkdir()
    (code / "mesh").touch()
    os.utime(code / "mesh", (1e9, 1e9))
    folder.fetched()
    folder.check()
    clean_by_age(tmp_path)
    with pytest.raises(FileNotFoundError, match="cleaner"):
        folder.check()
