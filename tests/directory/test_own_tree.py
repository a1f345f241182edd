"""An attempt trusts only the tree that it has built, and only while that is whole."""

import errno
import os
import time
from pathlib import Path

import pytest
from msgspec import structs

from ebbtide.directory.errors import DirectoryError, DiskFull, Fenced, Unmounted
from ebbtide.directory.shared_folder import SharedFolder
from ebbtide.snapshot.file_events import END, AtHome, Remove, Rename, SetAttributes, Write
from ebbtide.store.blobs import BlobsError, StoreFullError
from tests.directory.rig import Job

ORIGINS = {
    "shipped": lambda job: None,
    "new": lambda job: (job.ranks[0].remove("table"), job.save(), job.ranks[0].write("table", b"")),
    "renamed": lambda job: (job.ranks[0].write("draft", b"new"), job.ranks[0].rename("draft", "table")),
    "saved": lambda job: (job.ranks[0].write("table", b"new"), job.save()),
    "moved": lambda job: (job.ranks[0].write("table", b"new"), job.move(0)),
    "restored": lambda job: (job.ranks[0].write("table", b"new"), job.save(), job.restart()),
}


@pytest.mark.parametrize("origin", ORIGINS)
@pytest.mark.parametrize("way", ["shared", "private", "moving"])
def test_a_tree_from_which_a_cleaner_has_taken_one_file_goes_nowhere(tmp_path, way, origin):
    job = Job(tmp_path, "shared" if way == "shared" else "private", shipped={"table": b"old"})
    ORIGINS[origin](job)
    Path(job.ranks[0].cwd, "table").unlink()
    with pytest.raises(DirectoryError, match="table was removed while the job ran"):
        job.move(0) if way == "moving" else job.save()


@pytest.mark.parametrize("shipped", [{"log": b"old"}, {}])
def test_nor_if_the_job_has_made_that_name_again(tmp_path, shipped):
    job = Job(tmp_path, shipped=shipped)
    job.ranks[0].append("log", b"early")
    Path(job.ranks[0].cwd, "log").unlink()
    with pytest.raises(DirectoryError, match="log was removed"):
        job.ranks[0].append("log", b"new")
        job.save()


def test_an_attempt_whose_number_is_given_out_again_does_not_run_in_the_old_folder(tmp_path):
    job = Job(tmp_path)
    job.ranks[0].write("log", b"monday")
    job.save()
    job.restart()
    job.ranks[0].append("log", b"tuesday")
    job.attempt -= 1  # as when the records are restored from a backup
    with pytest.raises(Fenced):
        job.restart()
    job.restart()
    assert job.ranks[0].read("log") == b"monday"


def test_one_attempt_cannot_have_trees_in_two_shared_folders(tmp_path):
    job = Job(tmp_path)
    (tmp_path / "mount point").mkdir()
    job.shared, job.attempt = SharedFolder(str(tmp_path / "mount point")), 0
    with pytest.raises(Unmounted, match="another shared folder"):
        job.restart(zombies=True)


def test_a_job_rolls_back_while_its_store_is_full(tmp_path, monkeypatch):
    def refuse(*_):
        raise StoreFullError("it is full")

    job = Job(tmp_path)
    job.ranks[0].write("log", b"saved")
    job.save()
    monkeypatch.setattr(job.store.blobs, "put", refuse)
    job.restart()
    assert job.ranks[0].read("log") == b"saved"


@pytest.mark.parametrize("place", ["shared", "private"])
def test_folders_and_links_keep_their_times(tmp_path, place):
    def times():
        return {name: Path(job.ranks[0].cwd, top, name).lstat().st_mtime_ns for name in ("9", "10", "11", "latest")}

    job = Job(tmp_path, place)
    top = Path()
    for name in "9", "10", "11":
        job.ranks[0].mkdir(top / name)
        job.save()
        job.ranks[0].write(top / name / "state", b"")
    job.ranks[0].symlink("11", top / "latest")
    saved = times()
    job.move(0)
    job.save()
    time.sleep(0.02)  # longer than a tick of the clock that dates files
    job.ranks[0].write(top / "10/later", b"")
    for name in "latest", "9/state":
        job.ranks[0].remove(top / name)
    job.ranks[0].rmdir(top / "9")
    job.restart()
    assert times() == saved


def test_ranks_may_race_to_write_and_remove_one_name(tmp_path):
    job = Job(tmp_path, shipped={"busy": b"1"})
    path = f"{job.ranks[0].cwd}/busy"
    job.ranks[1].remove("busy")
    job.ranks[0].files.before(Write(path, path, 0, END))  # its tracer has just seen the file
    after = job.ranks[1].files.before(Remove(path))
    job.ranks[0].write("busy", b"2")
    os.unlink(path)
    after(0)
    job.save()
    assert job.fetch() == {}


def test_a_full_disk_is_noticed_in_a_ranks_home(tmp_path):
    after = Job(tmp_path).ranks[0].files.before(AtHome(str(tmp_path), size_bytes=END))
    with pytest.raises(DiskFull):
        after(-errno.ENOSPC)


def test_a_save_that_finds_the_jobs_disk_full_leaves_no_files_in_the_store(tmp_path, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    job = Job(tmp_path)
    job.ranks[0].write("log", bytes(1 << 20))
    monkeypatch.setattr("ebbtide.directory.saving.write_base", refuse)
    with pytest.raises(BlobsError, match="is full"):
        job.save()
    assert sum(job.store.blobs.sizes("jobs/").values()) < 1 << 20


def test_a_cleaner_is_noticed_though_the_job_removes_and_remakes_the_name_between_two_saves(tmp_path):
    job = Job(tmp_path)
    job.ranks[0].write("log", b"")
    job.ranks[0].remove("log")
    job.ranks[0].append("log", b"first")
    Path(job.ranks[0].cwd, "log").unlink()
    with pytest.raises(DirectoryError, match="log"):
        job.ranks[0].append("log", b"second")


@pytest.mark.parametrize("is_renamed_again", [False, True])
def test_what_a_rank_does_in_a_folder_while_another_renames_it_is_saved(tmp_path, is_renamed_again):
    job = Job(tmp_path, shipped={"running/old": b"old"})
    old, new = (f"{job.ranks[0].cwd}/{name}" for name in ("running", "done"))
    after = job.ranks[0].files.before(Rename(old, new))
    job.ranks[1].write("running/frame", b"1")
    removed = job.ranks[1].files.before(Remove(f"{old}/old"))
    os.rename(old, new)
    after(0)
    os.unlink(f"{new}/old")
    removed(0)
    store = job.mark()
    if is_renamed_again:
        job.ranks[0].rename("done", "archived")
    store()
    assert job.fetch() == {"done/frame": b"1"}


@pytest.mark.parametrize("is_at_home", [False, True])
def test_a_write_that_a_quota_refuses_is_noticed_though_the_disk_has_room(tmp_path, monkeypatch, is_at_home):
    monkeypatch.setattr("ebbtide.directory.room.Room.is_tight", lambda *_: False)
    calls = Job(tmp_path, shipped={"log": b""}).ranks[0]
    after = calls.files.before(AtHome(str(tmp_path)) if is_at_home else Write(log := f"{calls.cwd}/log", log, 0, 1))
    with pytest.raises(DiskFull):
        after and after(-errno.EDQUOT)


@pytest.mark.parametrize("is_at_home", [False, True])
def test_so_is_one_that_finds_the_disk_full_for_an_instant_unless_it_only_asks_for_room(
    tmp_path, monkeypatch, is_at_home
):
    monkeypatch.setattr("ebbtide.directory.room.Room.is_tight", lambda *_: False)
    calls = Job(tmp_path, shipped={"log": b""}).ranks[0]
    event = AtHome(str(tmp_path)) if is_at_home else Write(log := f"{calls.cwd}/log", log, 0, 1)
    calls.files.before(structs.replace(event, reserves=True))(-errno.ENOSPC)
    with pytest.raises(DiskFull):
        calls.files.before(event)(-errno.ENOSPC)


def test_a_mode_that_is_set_through_a_removed_name_is_saved_under_the_other(tmp_path):
    job = Job(tmp_path)
    calls = job.ranks[0]
    calls.write("draft", b"1"), calls.link("draft", "final")
    with open(draft := f"{calls.cwd}/draft") as file:
        calls.remove("draft")
        job.save()
        calls._call(SetAttributes(draft, f"/proc/self/fd/{file.fileno()}"), lambda: os.fchmod(file.fileno(), 0o700))
    job.save()
    (tree,) = job.kept[-1].trees
    assert [entry.mode & 0o777 for entry in tree.entries(job.store.chunks) if entry.path.endswith(b"final")] == [0o700]


@pytest.mark.parametrize("then", ["nothing", "makes it again", "renames it again", "works beside it"])
def test_a_cleaner_is_noticed_in_a_folder_that_the_job_has_just_renamed(tmp_path, then):
    job = Job(tmp_path, shipped={"running/table": b"old"})
    job.ranks[0].rename("running", "done")
    os.unlink(f"{job.ranks[0].cwd}/done/table")
    if then == "renames it again":
        job.ranks[0].rename("done", "archived")
    elif then != "nothing":
        job.ranks[1].append("done/table" if then == "makes it again" else "done/log", b"new")
    with pytest.raises(DirectoryError, match="done/table was removed"):
        job.save()


@pytest.mark.parametrize("mode", ["shared", "private"])
def test_nor_is_a_removal_taken_for_one_if_its_folder_was_renamed_just_before_the_call_was_told(tmp_path, mode):
    calls = (job := Job(tmp_path, mode, shipped={"running/old": b"old"})).ranks[0]
    calls.rename("running", "done")
    calls.mkdir("running")
    removed = calls.files.before(Remove(f"{calls.cwd}/running/old"))
    os.unlink(f"{calls.cwd}/done/old")
    calls.write("done/old", b"new")
    removed(0)
    job.save()
    assert job.fetch() == {"done/old": b"new"}


def test_a_quota_that_shows_only_at_a_close_is_noticed_in_a_ranks_home(tmp_path, monkeypatch):
    job = Job(tmp_path)
    job.ranks[0].files.before(AtHome(f"{tmp_path}/worker-0/home", size_bytes=1))(1)
    monkeypatch.setattr("ebbtide.directory.room.lacks_room", lambda folder: folder.name == "worker-0")
    with pytest.raises(DiskFull, match="worker-0"):
        job.save()


def test_a_cleaner_is_noticed_in_a_folder_that_the_job_then_renames(tmp_path):
    job = Job(tmp_path, shipped={"running/table": b"old"})
    os.unlink(f"{job.ranks[0].cwd}/running/table")
    job.ranks[0].rename("running", "done")
    with pytest.raises(DirectoryError, match="running/table was removed"):
        job.save()
