"""Known issues of a job's files, in its directory and elsewhere."""

import os
import sys
import tempfile
from contextlib import suppress

import pytest

from ebbtide.base.folders import remove_tree
from ebbtide.directory.errors import CannotKeepFiles, DirectoryError
from ebbtide.snapshot import sources
from ebbtide.snapshot.errors import Unsavable
from ebbtide.snapshot.file_events import Remove
from ebbtide.store.blobs import StoreFullError
from tests.directory.rig import Job
from tests.directory.second_writer import FOREIGN, write
from tests.directory.test_closed_files import kept_in_the_directory
from tests.directory.test_elsewhere import store_into_a_map
from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import Run
from tests.snapshot.test_names_and_ids import LUSTRE, PRELUDE, UNTIL_THE_GATE_OPENS


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("only the paused host's own journal shows that a call has been admitted")
def test_a_call_that_a_paused_host_has_admitted_does_not_spoil_the_result_with_no_shared_folder(tmp_path):
    job, result = Job(tmp_path, "private", has_shared=False), tmp_path / "result"
    (zombie := job.ranks[0]).write(result, b"early")
    zombie.late = []
    with suppress(InterruptedError):
        zombie.overwrite(result, b"stale")
    remove_tree(tmp_path / "code.elsewhere")
    job.restart(zombies=True)
    with suppress(CannotKeepFiles):
        job.ranks[0].write(result, b"final")
        zombie.late.pop()()
        assert result.read_bytes() == b"final"


@known("blocks that all clear one folder as they start make the same calls")
def test_only_one_rank_wins_a_mkdir_in_setup_though_both_have_looked_first(tmp_path):
    job, winners = Job(tmp_path, "private"), []
    for calls in job.ranks.values():
        calls.files.step(-1, lambda: 0)
    for calls in [calls for calls in job.ranks.values() if not calls.exists("case")]:
        with suppress(FileExistsError):
            winners.append(calls.mkdir("case"))
    assert len(winners) == 1 or job.clash()


@known("only the machine's own journal has a removed file for which neither the store nor its own disk has room")
def test_a_removed_file_survives_a_full_store_a_full_disk_and_the_loss_of_its_machine(tmp_path, monkeypatch):
    def refuse(*_):
        raise StoreFullError("it is full")

    (survey := tmp_path / "survey").write_text("the only copy")
    job = Job(tmp_path, "private", has_shared=False)
    monkeypatch.setattr("ebbtide.directory.notices.keep_removed", refuse)
    monkeypatch.setattr("ebbtide.directory.notices.folder_for_spare", lambda _: None)
    job.ranks[0].remove(survey)
    remove_tree(tmp_path / "code.elsewhere")
    job.restart()
    assert survey.exists()


@known("the notices and the journal go back with the backup")
def test_a_job_from_a_backup_knows_what_it_has_changed_since(tmp_path):
    (job := Job(tmp_path)).save()
    job.ranks[0].append(log := tmp_path / "log", b"once")
    for later in "shared/job", "store/jobs/job/elsewhere":
        remove_tree(tmp_path / later)
    job.restart()
    assert not log.exists() or job.workers[0].stale_files()


@known("the proof of which lines are the job's is lost with its machine")
def test_an_outside_log_is_cut_back_though_its_writers_machine_is_lost(tmp_path):
    job = Job(tmp_path, "private", has_shared=False)
    job.ranks[0].append(log := tmp_path / "log", b"once")
    remove_tree(tmp_path / "code.elsewhere")
    job.restart()
    job.ranks[0].append(log, b"once")
    assert log.read_bytes() == b"once"


@known("nothing shows that a rank reads only its own bytes")
def test_blocks_may_fill_one_file_with_no_shared_folder(tmp_path):
    job = Job(tmp_path, "private", shipped={"table": bytes(3)}, has_shared=False)
    for rank, calls in job.ranks.items():
        calls.write("table", b"x", os.O_RDWR, at=rank)
    assert job.clash() is None


@known("only a message shows that a rank may have heard from another")
async def test_a_removed_file_is_not_moved_if_a_rank_may_have_heard_through_a_file_that_another_has_it(monkeypatch):
    monkeypatch.setattr(sources, "_file_system", lambda path: LUSTRE)
    code, has_moved = "kept = open('scratch', 'x'); os.path.exists('opened'); os.unlink('scratch')", False
    async with Run(sys.executable, "-Ic", PRELUDE + code + UNTIL_THE_GATE_OPENS, count_received=lambda: 0) as run:
        await run.until_printed()
        with suppress(Unsavable):
            await run.move()
            has_moved = True
    assert not has_moved


@known("a call that races with its folder's rename may have landed anywhere")
def test_a_cleaner_is_noticed_though_a_call_on_a_namesake_has_raced_with_a_rename(tmp_path):
    job = Job(tmp_path, shipped={"running/table": b"old", "table": b"old"})
    removed = job.ranks[1].files.before(Remove(f"{job.ranks[1].cwd}/running/table"))
    job.ranks[0].rename("running", "done")
    os.unlink(f"{job.ranks[0].cwd}/done/table")
    removed(0)
    os.unlink(f"{job.ranks[0].cwd}/table")
    with suppress(DirectoryError):
        job.save()
        raise AssertionError("the job is saved without its table")


@known("a large file is compared only in the pieces that the job has changed")
def test_a_large_file_is_named_that_a_stranger_has_changed_far_from_the_jobs_write_but_during_it(tmp_path):
    def intrude():
        with table.open("r+b") as file:
            os.pwrite(file.fileno(), FOREIGN, 1 << 20)

    (table := tmp_path / "table").touch()
    os.truncate(table, sources.LARGEST_HASHED_INPUT_BYTES + 1)
    write((job := Job(tmp_path)).ranks[0], table, b"own", 0, meanwhile=intrude)
    job.restart()
    assert job.workers[0].stale_files()


async def keeps_a_closed_file(folder):
    with suppress(CannotKeepFiles):
        return await kept_in_the_directory(folder, "shared")


@known("its owner could read it only by changing its mode")
def test_a_file_of_mode_200_is_saved_on_a_host_with_no_user_namespaces():
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o777)
        assert HOSTS["user_in_docker"].run(keeps_a_closed_file, folder)


@known("nothing shows who has stored into a map")
def test_a_rollback_undoes_the_stores_into_a_mapped_outside_file(tmp_path):
    (table := tmp_path / "table").write_bytes(old := b"o" * 4096)
    store_into_a_map(job := Job(tmp_path), table, 0)
    job.restart()
    assert table.read_bytes() == old


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="nothing shows that another has found the folder")
def test_a_rollback_leaves_an_empty_folder_that_another_job_is_about_to_use(tmp_path):
    (job := Job(tmp_path)).ranks[0].mkdir(results := tmp_path / "results")
    results.mkdir(exist_ok=True)
    job.restart()
    (results / "other").touch()


@known("only the store's note shows that the copy is not the user's own")
def test_an_offered_copy_goes_though_the_store_has_no_note_of_it(tmp_path):
    (data := tmp_path / "data").write_bytes(b"old")
    (job := Job(tmp_path)).ranks[0].write(data, b"new")
    data.write_bytes(b"a stranger's")
    job.restart()
    job.store.blobs.delete(job.store.blobs.keys("jobs/job/offered/"))
    job.ranks[0].write(data, b"new")
    assert "data.job" not in job.ranks[0].list(tmp_path)
