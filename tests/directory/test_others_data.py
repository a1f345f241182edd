"""Whatever happens to a job, the bytes that are not its own survive outside its directory."""

import os
import shutil
import struct
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

import pytest

from ebbtide.base.folders import remove_tree
from ebbtide.control.core.outbox import Fence
from ebbtide.control.core.store_requests import DeleteKeys
from ebbtide.control.store_io import perform
from ebbtide.directory.elsewhere import Elsewhere
from ebbtide.directory.errors import CannotKeepFiles, DirectoryError, Fenced
from ebbtide.store.blobs import BlobsError, StoreFullError
from ebbtide.store.origin import copy_states
from ebbtide.store.removed_files import release_removed, removed_since, removed_to_fetch
from tests.directory.rig import APPEND, Job, contents
from tests.directory.second_writer import FOREIGN, overlap, run, write

LOSSES = {"nothing": "none", "the journal": "shared/job"}


@pytest.fixture
def home(tmp_path):
    (home := tmp_path / "home").mkdir()
    (home / "data").write_bytes(b"monday")
    return home


@pytest.mark.parametrize("first_seed", range(0, 120, 40))
def test_a_second_writer_loses_nothing_and_a_job_that_is_alone_goes_on(tmp_path, first_seed):
    for seed in range(first_seed, first_seed + 40):
        run(tmp_path / str(seed), seed)


def test_nor_do_calls_that_overlap_lose_a_second_writers_bytes_or_stop_a_job_that_is_alone(tmp_path):
    for seed in range(60):
        overlap(tmp_path / str(seed), seed)


def test_a_write_by_somebody_else_during_a_call_survives_though_several_ranks_write_the_file(tmp_path):
    def intrude():
        with table.open("r+b") as file:
            os.pwrite(file.fileno(), FOREIGN, 100)

    (table := tmp_path / "table").write_bytes(b"." * 1000)
    job = Job(tmp_path)
    write(job.ranks[0], table, b"first", 0)
    write(job.ranks[1], table, b"second", 10, meanwhile=intrude)
    job.restart()
    assert FOREIGN in table.read_bytes()


def test_a_strangers_row_survives_in_a_page_whose_other_values_recur(tmp_path, home):
    def intrude():
        with table.open("r+b") as file:
            os.pwrite(file.fileno(), FOREIGN, 100)

    (table := home / "data").write_bytes(b"." * 1000)
    calls = (job := Job(tmp_path)).ranks[0]
    write(calls, table, b"busy", 0, meanwhile=intrude)
    for value in b"idle", b"busy":
        write(calls, table, value, 0)
    job.restart()
    assert FOREIGN in table.read_bytes()


@pytest.mark.parametrize("lost", LOSSES)
def test_each_removed_version_of_a_name_comes_back(tmp_path, home, lost):
    job = Job(tmp_path)
    for day in b"tuesday", b"wednesday":
        job.ranks[0].remove(home / "data")
        (home / "data").write_bytes(day)
    remove_tree(tmp_path / LOSSES[lost])
    job.restart()
    assert (home / "data").read_bytes() == b"wednesday"
    assert sorted(path.read_bytes() for path in home.glob("data.job*")) == [b"monday", b"tuesday"]


def test_a_file_that_the_job_has_moved_in_can_be_fetched_and_returns_though_its_machine_is_lost(tmp_path, home):
    job, before = Job(tmp_path, "private", has_shared=False), contents(home)
    job.save()
    job.ranks[0].rename(home / "data", home / "claimed")
    job.ranks[0].remove(home / "claimed")
    (file,) = removed_to_fetch(job.store.blobs, "job", job.kept[-1].trees)
    assert (file.name, job.store.chunks.read(*file.spans)) == (f"_removed{home}/claimed", b"monday")
    remove_tree(tmp_path / "code.elsewhere")
    job.restart()
    assert contents(home) == before and not job.workers[1].stale_files()


def test_the_store_keeps_no_file_that_the_job_has_made_or_whose_removal_is_saved(tmp_path, home):
    job = Job(tmp_path)
    job.ranks[0].write(home / "draft", b"own")
    job.ranks[1].remove(home / "draft")
    assert not job.store.blobs.keys("jobs/job/removed-contents/")
    job.ranks[0].remove(home / "data")
    assert job.store.blobs.keys("jobs/job/removed-contents/")
    job.save()
    assert not job.store.blobs.keys("jobs/job/removed-contents/") + job.store.blobs.keys("jobs/job/removed/")


@pytest.mark.parametrize("way", ["rotates", "renames over", "empties"])
def test_no_batch_is_lost_that_a_job_has_taken_from_a_spool(tmp_path, home, way):
    calls, spool = (job := Job(tmp_path)).ranks[0], home / "data"
    for day in b"tuesday", b"wednesday", b"":
        calls.truncate(spool, 0) if way == "empties" else calls.rename(spool, home / "work")
        if way == "rotates":
            calls.append(spool, b"")
            calls.remove(home / "work")
        spool.write_bytes(day)
    job.restart()
    assert {path.read_bytes() for path in home.iterdir()} >= {b"monday", b"tuesday", b"wednesday"}


def test_a_strangers_row_survives_in_a_log_that_has_a_heading_and_several_writers(tmp_path, home):
    def intrude():
        with log.open("ab") as file:
            file.write(FOREIGN)

    job, log = Job(tmp_path), home / "data"
    for meanwhile in (lambda: None), intrude:
        assert log.read_bytes() == b"monday"
        job.ranks[0].write(log, b"top")
        job.ranks[0].append(log, b"row")
        write(job.ranks[1], log, b"row", None, meanwhile)
        job.restart()
    assert FOREIGN in log.read_bytes()


def test_a_private_folder_comes_back_private_though_the_journal_is_lost(tmp_path, home):
    home.chmod(0o700)
    job = Job(tmp_path)
    job.ranks[0].remove(home / "data")
    job.ranks[0].rmdir(home)
    remove_tree(tmp_path / "shared/job")
    job.restart()
    assert (home.stat().st_mode & 0o777, (home / "data").read_bytes()) == (0o700, b"monday")


def test_a_rename_over_a_loop_of_links_just_fails(tmp_path, home):
    (home / "loop").symlink_to("loop")
    with pytest.raises(OSError, match="symbolic links"):
        Job(tmp_path).ranks[0].rename(home / "loop/a", home / "b")


def test_a_file_that_does_not_fit_in_the_store_can_be_removed_and_comes_back(tmp_path, home, monkeypatch):
    def refuse(*_):
        raise StoreFullError("it is full")

    job = Job(tmp_path)
    monkeypatch.setattr("ebbtide.directory.notices.keep_removed", refuse)
    job.ranks[0].remove(home / "data")
    job.restart()
    assert (home / "data").read_bytes() == b"monday"


def test_no_file_is_made_up_on_a_host_that_lacks_it(tmp_path, home):
    job = Job(tmp_path)
    job.ranks[0].write(path := home / "work", b"1" * (3 << 20))
    job.save()
    job.ranks[0].late = []
    with pytest.raises(InterruptedError):
        job.ranks[0].overwrite(path, b"2")
    path.unlink()
    job.restart()
    assert not path.exists() and job.workers[0].stale_files() == [str(path)]


@pytest.mark.parametrize("lost", LOSSES)
def test_a_new_folder_that_holds_others_files_can_be_made_again_once(tmp_path, home, lost):
    job = Job(tmp_path)
    job.ranks[0].mkdir(home / "results")
    (home / "results/other").write_text("another job's")
    remove_tree(tmp_path / LOSSES[lost])
    job.restart()
    job.ranks[0].mkdir(home / "results")
    with pytest.raises(FileExistsError):
        job.ranks[1].mkdir(home / "results")
    assert job.ranks[0].list(home / "results") == ["other"]


@pytest.mark.parametrize("act", ["renames it", "renames its folder", "removes it", "removes it and loses the journal"])
def test_a_file_comes_back_with_its_owner_and_access_list(tmp_path, home, act):
    def facts():
        status = path.stat()
        return status.st_uid, status.st_gid, status.st_mode, {one: os.getxattr(path, one) for one in os.listxattr(path)}

    entries = [(0x01, 6, -1), (0x02, 4, 4321), (0x04, 0, -1), (0x10, 4, -1), (0x20, 0, -1)]  # one more user may read
    access_list = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(path := home / "data", "system.posix_acl_access", access_list)
    os.chown(path, *(1234, 1234) if os.geteuid() == 0 else (-1, -1))
    job, before = Job(tmp_path), facts()
    with path.open() as original:
        if "removes" in act:
            job.ranks[0].remove(path)
        else:
            job.ranks[0].rename(home if "folder" in act else path, tmp_path / "done")
        remove_tree(tmp_path / LOSSES["the journal" if "journal" in act else "nothing"])
        job.restart()
        assert facts() == before
        assert os.path.samestat(os.fstat(original.fileno()), path.stat()) == ("renames" in act)


@pytest.mark.parametrize("way", ["from setup", "from a forgotten checkpoint", "with no journal"])
def test_a_job_that_goes_back_beyond_its_records_stops_by_name(tmp_path, home, way):
    job = Job(tmp_path)
    job.save()
    first = job.kept
    job.ranks[0].append(home / "data", b" twice")
    for _ in range(0 if "journal" in way else 3):
        job.save()
    job.kept = [] if "setup" in way else first
    remove_tree(tmp_path / LOSSES["the journal" if "journal" in way else "nothing"])
    job.restart()
    with pytest.raises(CannotKeepFiles, match="data"):
        job.ranks[1].read(home / "data")


@pytest.mark.parametrize("way", ["a move", "a restore"])
@pytest.mark.parametrize("text", [b"monday", b"friday"])
def test_an_open_input_must_have_the_same_bytes_after(tmp_path, home, way, text):
    def replace():
        (home / "draft").write_bytes(text)
        (home / "draft").replace(home / "data")

    job = Job(tmp_path)
    job.ranks[0].files.holds([str(home / "data")])
    if way == "a move":
        job.move(0, replace)
    else:
        job.save()
        replace()
        job.restart()
    assert job.owners[0].stale_files() == [str(home / "data")] * (text != b"monday")


def test_a_write_waits_for_a_store_that_is_down(tmp_path, home, monkeypatch):
    def refuse(*_):
        raise BlobsError("it is down")

    job = Job(tmp_path, "private", has_shared=False)
    monkeypatch.setattr(job.store.blobs, "put", refuse)
    (writing := threading.Thread(target=job.ranks[0].append, args=(home / "data", b"!"), daemon=True)).start()
    writing.join(0.3)
    assert writing.is_alive() and job.clash() is None  # which shows that the worker still answers
    monkeypatch.undo()
    writing.join(30)
    assert (home / "data").read_bytes() == b"monday!"


def test_a_host_that_wakes_changes_nothing_though_nobody_could_fence_its_journal(tmp_path, home):
    job = Job(tmp_path, "private", has_shared=False, lease_s=0.5)
    (zombie := job.ranks[0]).write(home / "result", b"early")
    descriptor = zombie.open(home / "result", APPEND)
    (journal := tmp_path / "code.elsewhere").rename(tmp_path / "on the paused host")
    job.restart(zombies=True)
    job.ranks[0].write(home / "result", b"final")
    remove_tree(journal)
    (tmp_path / "on the paused host").rename(journal)
    with pytest.raises(Fenced):
        zombie.change(descriptor, 5, 9, lambda: os.write(descriptor, b"late"))
    assert (home / "result").read_bytes() == b"final"


@pytest.mark.parametrize("late", ["nothing", "a further row", "a first row"])
def test_an_attempt_that_began_in_a_full_store_yields_if_an_older_one_has_written_since(
    late, tmp_path, home, monkeypatch
):
    def refuse(*_):
        raise StoreFullError("it is full")

    job = Job(tmp_path, "private", has_shared=False)
    zombie, log = job.ranks[0], home / "log"
    if late != "a first row":
        zombie.append(log, b"saved")
    job.save()
    (journal := tmp_path / "code.elsewhere").rename(far := tmp_path / "on the other host")
    with monkeypatch.context() as patch:
        patch.setattr(job.store.blobs, "put", refuse)
        job.restart(zombies=True)
    if late == "nothing":
        job.ranks[0].append(log, b" once")
        assert log.read_bytes() == b"saved once"
        return
    journal.rename(near := tmp_path / "on this host"), far.rename(journal)
    zombie.append(log, b" once")
    remove_tree(journal), near.rename(journal)
    for go_on in job.save, lambda: job.ranks[0].append(log, b" once"):
        with pytest.raises(DirectoryError, match="log"):
            go_on()
    job.restart(zombies=True)
    assert job.workers[0].stale_files() == [str(log)]


def test_a_file_that_a_paused_rank_may_yet_write_cannot_be_written_anew(tmp_path, home):
    job = Job(tmp_path)
    job.ranks[0].late = []
    with pytest.raises(InterruptedError):
        job.ranks[0].overwrite(home / "data", b"late")
    paused = job.workers
    job.restart(zombies=True)
    with pytest.raises(CannotKeepFiles, match="data"):
        job.ranks[0].write(home / "data", b"final")
    for worker in paused:
        worker.close()
    job.restart()
    assert job.ranks[0].read(home / "data") == b"monday"


def test_a_checkpoint_is_stored_only_once_the_changed_files_are_on_their_disk(tmp_path, home, monkeypatch):
    job, synced = Job(tmp_path), set()
    job.ranks[0].overwrite(home / "data", b"sun")
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.readlink(f"/proc/self/fd/{descriptor}")))
    job.save()
    assert {str(home), str(home / "data")} <= synced


def test_a_job_that_starts_from_another_knows_what_that_one_has_written_since_its_save(tmp_path, home):
    job = Job(tmp_path, "private")
    job.ranks[0].append(home / "data", b" saved")
    job.save()
    job.ranks[0].append(home / "data", b" later")
    job.ranks[0].mkdir(home / "frames")
    job.ranks[0].write(home / "frames/1", b"later")
    origin = job.store.manifest(copy_states(job.store.blobs, job.ref, "new", "upload", False, ran_on="job"))
    remove_tree(tmp_path / "shared/job")
    job.store.blobs.delete(job.store.blobs.keys("jobs/job/"))
    job.restart(trees=origin.trees)
    assert job.workers[0].stale_files() == [str(home / "data"), str(home / "frames/1")]


def test_a_colleagues_file_is_undone_though_its_time_cannot_be_set(tmp_path, home, monkeypatch):
    def utime(path, *rest, plain=os.utime, **options):
        if path == bytes(home / "data"):
            raise PermissionError
        plain(path, *rest, **options)

    monkeypatch.setattr(os, "utime", utime)
    job = Job(tmp_path)
    job.save()
    for _ in range(2):
        job.ranks[0].append(home / "data", b" saved")
        job.save()
        job.ranks[0].append(home / "data", b" later")
        job.restart(back=2)
        assert job.ranks[1].read(home / "data") == b"monday"


def test_an_ordinary_user_can_undo_read_only_output(tmp_path):
    script = f"""if 1:
        from pathlib import Path
        from tests.directory.rig import Job
        job = Job(top := Path({str(tmp_path)!r}))
        job.ranks[0].mkdir(top / "snap")
        job.ranks[0].write(top / "snap/old", b"old")
        job.save()
        for name in "snap/old", "snap/new":
            job.ranks[0].append(top / name, b"new")
            job.ranks[0].chmod(top / name, 0o444)
        job.ranks[0].chmod(top / "snap", 0o555)
        job.restart()"""
    as_a_user = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    subprocess.run([*as_a_user, sys.executable, "-c", script], check=True, cwd=Path(__file__).parents[2])
    assert {path.name: path.read_bytes() for path in (tmp_path / "snap").iterdir()} == {"old": b"old"}


def test_a_stale_file_that_one_worker_has_written_anew_is_fresh_for_all_after_a_restore(tmp_path, home):
    job = Job(tmp_path, "private", has_shared=False)
    job.ranks[0].append(home / "data", b" twice")
    remove_tree(tmp_path / "code.elsewhere")
    job.restart()
    job.ranks[0].write(home / "data", b"anew")
    job.save()
    job.restart()
    assert job.ranks[1].read(home / "data") == b"anew"


def test_and_on_another_worker_at_once(tmp_path, home):
    job = Job(tmp_path, "private", has_shared=False)
    job.ranks[0].append(home / "data", b" twice")
    remove_tree(tmp_path / "code.elsewhere")
    job.restart()
    job.ranks[0].append(home / "data", b" twice")
    with pytest.raises(CannotKeepFiles, match="data"):
        job.ranks[1].read(home / "data")
    job.ranks[0].write(home / "data", b"anew")
    assert job.ranks[1].read(home / "data") == b"anew" and not job.owners[1].stale_files()


def test_a_removed_file_survives_a_full_store_and_the_loss_of_its_machine(tmp_path, home, monkeypatch):
    def refuse(*_):
        raise StoreFullError("it is full")

    job, before = Job(tmp_path, "private", has_shared=False), contents(home)
    monkeypatch.setattr("ebbtide.directory.notices.keep_removed", refuse)
    job.ranks[0].remove(home / "data")
    job.ranks[0].rmdir(home)
    remove_tree(tmp_path / "code.elsewhere")
    job.restart()
    ((_, removed),) = removed_since(job.store.blobs, "job", (0, 0))
    release_removed(job.store.blobs, "job")
    assert contents(home) == before and not os.path.exists(removed.entry.target)


@pytest.mark.parametrize("is_running", [False, True])
def test_a_job_that_starts_from_a_stopped_one_gets_back_what_that_has_removed_since_its_save(
    tmp_path, home, is_running
):
    job, before = Job(tmp_path, "private"), contents(home)
    job.save()
    job.ranks[0].remove(home / "data")
    ref = copy_states(job.store.blobs, job.ref, "new", "upload", False, ran_on="job", is_running=is_running)
    origin = job.store.manifest(copy_states(job.store.blobs, ref, "third", "upload", False))
    remove_tree(tmp_path / "shared/job")  # the first job is deleted
    job.store.erase()
    job.restart(trees=origin.trees)
    assert contents(home) == ({} if is_running else before) and not job.workers[1].stale_files()


def test_a_file_is_named_that_a_stranger_has_changed_far_from_the_jobs_write_but_during_it(tmp_path):
    def intrude():
        with table.open("r+b") as file:
            os.pwrite(file.fileno(), FOREIGN, 1 << 20)

    (table := tmp_path / "table").write_bytes(bytes(2 << 20))
    write((job := Job(tmp_path)).ranks[0], table, b"own", 0, meanwhile=intrude)
    job.restart()
    assert job.workers[0].stale_files()


def test_a_removed_file_is_named_if_a_visit_to_the_older_checkpoint_has_brought_it_back(tmp_path, home):
    job = Job(tmp_path)
    job.ranks[0].write(pending := home / "pending", b"rows")
    job.save()
    job.ranks[0].remove(pending)
    job.save()
    older, newer = job.kept
    job.restart(trees=older.trees)
    job.restart(trees=newer.trees)
    assert not pending.exists() or job.workers[0].stale_files() == [str(pending)]


@pytest.mark.parametrize("are_files_restored", [False, True])
@pytest.mark.parametrize("later_saves", [0, 4])
def test_a_journal_from_after_a_backup_is_undone_only_if_it_reaches_back(
    tmp_path, home, later_saves, are_files_restored
):
    (job := Job(tmp_path)).save()
    saved, kept = contents(home), job.kept
    for folder in "store", "home":
        shutil.copytree(tmp_path / folder, tmp_path / "backup" / folder)
    job.restart()
    for step in range(later_saves + 1):
        step and job.save()
        job.ranks[0].append(home / "data", b"later")
        job.ranks[0].write(home / f"restart-{step}", b"later")
        step and job.ranks[0].remove(home / f"restart-{step - 1}")
    for folder in "store", *["home"] * are_files_restored:
        remove_tree(tmp_path / folder)
        os.rename(tmp_path / "backup" / folder, tmp_path / folder)
    job.kept = kept
    job.restart()
    if are_files_restored or not later_saves:
        assert (contents(home), job.workers[0].stale_files()) == (saved, [])
    else:
        assert job.workers[0].stale_files() == [f"{home}/data", f"{home}/restart-4"]


@pytest.mark.skipif(os.geteuid(), reason="only root can give a file away")
def test_a_rename_in_the_journal_of_an_earlier_release_is_undone_with_its_owners(tmp_path, home):
    for path in home, home / "data":
        os.chown(path, 1234, 5678)
    (job := Job(tmp_path)).ranks[0].rename(home, tmp_path / "done")
    for newer in *job.shared.of_job("job").rglob("access"), *job.shared.of_job("job").rglob("from.*"):
        newer.unlink()
    job.restart()
    assert {(path.stat().st_uid, path.stat().st_gid) for path in (home, home / "data")} == {(1234, 5678)}


@pytest.mark.parametrize("end", ["stopped", "deleted"])
def test_a_host_that_wakes_changes_nothing_though_its_job_has_no_later_attempt(tmp_path, home, end):
    job = Job(tmp_path, "private", has_shared=False, code_key="jobs/job/code.zip")
    job.store.blobs.put("jobs/job/code.zip", [b"code"])
    job.ranks[0].write(home / "result", b"early")
    perform(job.store.blobs, Fence("job", 1) if end == "stopped" else DeleteKeys(job.store.blobs.keys("jobs/job/")))
    with pytest.raises(Fenced):
        job.ranks[0].write(home / "result", b"late")
    assert (home / "result").read_bytes() == b"early"


@pytest.mark.parametrize("past", ["it was saved there", "it was rolled back there"])
def test_a_version_that_the_job_has_left_on_another_host_is_named_when_it_returns(tmp_path, home, past):
    job, there = Job(tmp_path, ranks=1), tmp_path / "on the first host"
    job.save()
    job.ranks[0].write(partial := home / "partial", b"old")
    if is_saved := past == "it was saved there":
        job.save()
    partial.rename(there)
    job.restart()
    for _ in range(4):
        if is_saved:
            job.ranks[0].write(partial, b"new")
            job.ranks[0].remove(partial)
        job.save()
        job.restart()
    there.rename(partial)
    job.restart()
    assert job.workers[0].stale_files() == [str(partial)]


def test_a_scratch_name_is_still_watched_once_its_rank_has_moved_away_and_back(tmp_path, home):
    def use_for_scratch():
        job.ranks[0].write(home / "rows", b"trial")
        job.ranks[0].remove(home / "rows")

    job = Job(tmp_path, "private", has_shared=False)
    use_for_scratch()
    first = job.owners[0]
    job.move(0)
    use_for_scratch()
    job.save()
    job._add(0, first, job.owners[0].pack(0))
    job.save()
    job.ranks[0].append(home / "rows", b"once")
    remove_tree(tmp_path / "code.elsewhere")
    job.restart()
    assert job.workers[0].stale_files() == [f"{home}/rows"]


@pytest.mark.parametrize("past", ["a move", "a rollback", "a rollback within the lock"])
def test_anothers_lock_is_not_stale_because_the_job_has_once_taken_it(tmp_path, home, past):
    job, lock = Job(tmp_path), home / "lock"
    for turn in range(5):
        job.ranks[0].mkdir(lock)
        if turn or past != "a rollback within the lock":
            job.ranks[0].rmdir(lock)
        if not turn:
            job.move(0) if past == "a move" else job.restart()
        job.save()
    lock.mkdir()
    job.restart()
    assert job.workers[0].stale_files() == []


def test_no_offered_copy_is_left_once_a_later_attempt_has_undone_the_file(tmp_path):
    (outside := tmp_path / "outside").mkdir()
    (job := Job(tmp_path)).ranks[0].write(progress := outside / "progress", b"1")
    job.save()
    job.ranks[0].write(progress, b"2")
    job.ranks[0].late = []
    with suppress(InterruptedError):
        job.ranks[0].write(progress, b"3")
    paused = job.workers
    job.restart(zombies=True)
    assert (outside / "progress.job").read_bytes() == b"1"
    job.workers += paused  # so that they end with the rest
    job.restart()
    assert job.ranks[0].read(progress) == b"1"
    assert job.ranks[0].list(outside) == ["progress"]


@pytest.mark.parametrize("is_edited", [False, True])
@pytest.mark.parametrize("end", ["copied back", "written anew", "written anew after a save"])
def test_an_offered_copy_goes_once_the_job_is_past_it_unless_it_has_been_edited(tmp_path, home, end, is_edited):
    (job := Job(tmp_path)).ranks[0].write(data := home / "data", b"tuesday")
    data.write_bytes(b"a stranger's")
    job.restart()
    if end == "copied back":
        shutil.copy2(home / "data.job", data)
    if is_edited:
        status = (copy := home / "data.job").stat()
        copy.write_bytes(b"MONDAY")
        os.utime(copy, ns=(status.st_atime_ns, status.st_mtime_ns))
    if end == "written anew after a save":
        job.save()
    job.restart()
    if end != "copied back":
        job.ranks[0].write(data, b"tuesday")
    assert job.ranks[0].list(home) == ["data", *["data.job"] * is_edited]


def test_a_job_that_starts_from_another_gets_back_a_file_for_which_the_store_had_no_room(tmp_path, home, monkeypatch):
    def refuse(*_):
        raise StoreFullError("it is full")

    job, before = Job(tmp_path), contents(home)
    job.save()
    monkeypatch.setattr("ebbtide.directory.notices.keep_removed", refuse)
    monkeypatch.setattr("ebbtide.directory.notices.folder_for_spare", lambda _: bytes(tmp_path))
    job.ranks[0].remove(home / "data")
    origin = job.store.manifest(copy_states(job.store.blobs, job.ref, "new", "upload", False, ran_on="job"))
    remove_tree(tmp_path / "shared/job")  # the new job has a journal of its own
    job.store.erase()
    job.restart(trees=origin.trees)
    assert contents(home) == before and not job.workers[1].stale_files()


@pytest.mark.parametrize("made", ["before the record", "before the call"])
@pytest.mark.parametrize("removed", ["before the undo", "during the undo"])
def test_a_folder_that_another_job_makes_just_then_and_removes_again_is_not_stale(tmp_path, made, removed, monkeypatch):
    def after(owner, name, action):
        def both(*arguments, own=getattr(owner, name)):  # noqa: B008
            monkeypatch.setattr(owner, name, own)
            return own(*arguments), action()

        monkeypatch.setattr(owner, name, both)

    job, results = Job(tmp_path, ranks=1), tmp_path / "results"
    after(Elsewhere, "announce" if made == "before the record" else "check_lease", results.mkdir)
    with pytest.raises(FileExistsError):
        job.ranks[0].mkdir(results)
    results.rmdir() if removed == "before the undo" else after(Elsewhere, "_undo", results.rmdir)
    job.restart()
    job.ranks[0].mkdir(results)
    job.ranks[0].write(results / "own", b"own")


@pytest.mark.parametrize("is_stale", [False, True])
def test_the_users_own_copy_stays_though_it_has_the_name_and_bytes_of_an_offered_one(tmp_path, home, is_stale):
    (job := Job(tmp_path)).ranks[0].write(data := home / "data", b"saved")
    job.save()
    shutil.copy2(data, home / "data.job")
    if is_stale:
        job.ranks[0].write(data, b"later")
        data.write_bytes(b"a stranger's")
    job.restart()
    job.ranks[0].write(data, b"later")
    assert (home / "data.job").read_bytes() == b"saved"
