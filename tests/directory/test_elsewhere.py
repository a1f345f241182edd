"""Files that a job writes outside its directory."""

import mmap
import os

import pytest

from ebbtide.base.folders import remove_tree
from ebbtide.directory.errors import CannotKeepFiles, Fenced
from ebbtide.directory.sharing import find_spoiled
from ebbtide.snapshot.file_events import END, Write
from tests.directory.random_runs import run_elsewhere
from tests.directory.rig import APPEND, Job, contents


@pytest.fixture
def home(tmp_path):
    (home := tmp_path / "home").mkdir()
    (home / "folder").mkdir()
    for name in ("log", "table", "old", "folder/inner"):
        (home / name).write_bytes(name.encode() * 400_000)
    return home


@pytest.mark.parametrize("has_shared", [True, False])
def test_a_rollback_undoes_them(tmp_path, home, has_shared):
    job = Job(tmp_path, "private", has_shared=has_shared)
    job.ranks[0].append(home / "log", b"saved")
    job.save()
    saved = contents(home)
    for rank in (0, 1, 2, 1):
        job.ranks[rank].append(home / "log", b"undone")
        job.move(rank)
    job.ranks[0].overwrite(home / "table", b"x" * 100, (1 << 20) - 50)
    job.ranks[1].mkdir(home / "new")
    job.save()
    job.ranks[1].write(home / "new/draft", b"draft")
    job.ranks[1].rename(home / "new/draft", home / "table")
    job.ranks[2].rename(home / "folder", home / "new/renamed")
    job.ranks[2].remove(home / "old")
    job.ranks[2].symlink("log", home / "old")
    job.ranks[0].chmod(home / "log", 0o600)
    job.restart(back=2)
    assert contents(home) == saved
    assert [worker.stale_files() for worker in job.workers] == [[], []]


@pytest.mark.parametrize("job_writes_again", [False, True])
def test_a_file_that_somebody_else_has_changed_is_left_alone_and_never_read(tmp_path, home, job_writes_again):
    job, log = Job(tmp_path), home / "log"
    job.save()
    job.ranks[0].append(log, b"job")
    with log.open("ab") as file:
        file.write(b"user")
    if job_writes_again:
        job.ranks[1].append(log, b"job")
    before = contents(home)
    job.restart()
    assert contents(home) == before
    job.ranks[1].append(log, b"it may still be appended to")
    job.save()
    job.restart()
    job.move(2)
    assert job.owners[2].stale_files() == [str(log)]
    with pytest.raises(CannotKeepFiles, match=f"{log}.* lies outside its directory"):
        job.ranks[2].read(log)


def test_a_renamed_file_keeps_its_new_name_if_the_user_has_taken_the_old_one(tmp_path, home):
    job = Job(tmp_path)
    job.ranks[0].rename(home / "old", home / "renamed")
    (home / "old").write_text("the user's new file")
    before = contents(home)
    job.restart()
    assert contents(home) == before
    assert job.workers[0].stale_files() == [str(home / "old"), str(home / "renamed")]


def test_a_file_that_does_not_follow_a_move_can_be_read_again_once_it_is_written_anew(tmp_path, home):
    job = Job(tmp_path)
    job.ranks[1].mkdir(home / "local")
    job.ranks[1].write(path := home / "local/scratch", b"first")
    job.move(1, meanwhile=lambda: remove_tree(home / "local"))  # as on another machine
    with pytest.raises(CannotKeepFiles, match="scratch"):
        job.ranks[1].exists(path)
    job.ranks[1].write(path, b"second")
    job.save()
    job.restart()
    assert job.ranks[1].read(path) == b"second"


def test_a_rank_that_moves_away_from_another_ranks_file_may_not_read_what_it_finds_there(tmp_path, home):
    job = Job(tmp_path)
    job.ranks[0].write(home / "table", b"the job's")
    job.ranks[0].append(home / "log", b"before")

    def meanwhile():
        (home / "table").write_bytes(b"another machine's")
        job.ranks[0].append(home / "log", b"during the move")

    job.move(1, meanwhile)
    assert job.ranks[1].read(home / "log").endswith(b"during the move")
    with pytest.raises(CannotKeepFiles, match="table"):
        job.ranks[1].read(home / "table")


def test_a_change_is_known_though_its_journal_is_lost_with_its_machine(tmp_path, home):
    job = Job(tmp_path, "private", has_shared=False)
    job.save()
    job.ranks[0].append(home / "log", b"too much")
    remove_tree(tmp_path / "code.elsewhere")
    job.restart()
    assert job.workers[1].stale_files() == [str(home / "log")]


@pytest.mark.parametrize("then", ["appends", "appends, and writes it anew", "leaves it"])
def test_a_job_that_has_appended_to_a_stale_file_cannot_complete(tmp_path, home, then):
    job, log = Job(tmp_path, "private", has_shared=False), home / "log"
    job.save()
    job.ranks[1].append(log, b"twice")
    remove_tree(tmp_path / "code.elsewhere")
    job.restart()
    if "appends" in then:
        job.ranks[1].append(log, b"twice")
    job.save()
    job.restart()
    job.move(1)
    if "anew" in then:
        job.ranks[1].write(log, b"whole")
    job.mark(final=True)()
    assert (str(log) in (find_spoiled(tree.uses for tree in job.kept[-1].trees) or "")) == (then == "appends")


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_call_that_was_under_way_is_undone_unless_it_may_yet_run(tmp_path, home, is_paused):
    job, saved = Job(tmp_path), contents(home)
    (old := job.ranks[0]).late = []
    with pytest.raises(InterruptedError):
        old.append(home / "log", b"late")
    if not is_paused:
        old.late.pop()()
    job.restart(zombies=is_paused)
    assert contents(home) == saved
    assert job.workers[1].stale_files() == [str(home / "log")] * is_paused


def test_a_zombie_cannot_write_on(tmp_path, home):
    job, saved = Job(tmp_path), contents(home)
    (zombie := job.ranks[0]).append(home / "log", b"undone")
    descriptor = zombie.open(home / "log", APPEND)
    job.restart(zombies=True)
    with pytest.raises(Fenced):
        zombie.change(descriptor, 1 << 30, 1 << 31, lambda: os.write(descriptor, b"late"))
    assert contents(home) == saved


def test_a_worker_that_joins_after_a_rollback_undoes_nothing_of_the_new_attempt(tmp_path, home):
    job = Job(tmp_path)
    job.save()
    job.ranks[0].symlink("log", home / "latest")
    job.ranks[1].remove(home / "latest")
    job.restart()
    job.ranks[0].symlink("log", home / "latest")
    job.move(1)
    assert (home / "latest").is_symlink() and not job.owners[1].stale_files()


def store_into_a_map(job, path, at):
    job.ranks[0].files.before(Write(str(path), str(path), 0, END, mapped=True))(0)
    status = path.stat()
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[at] = 0
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))  # as after a store into a page that is dirty already


def test_a_mapped_file_that_has_changed_is_left_alone_until_the_user_puts_its_old_version_back(tmp_path, home):
    job, saved, table = Job(tmp_path), contents(home), home / "table"
    for at in range(2):
        job.save()
        store_into_a_map(job, table, at)
    job.restart(back=2)
    assert table.read_bytes()[:2] == bytes(2)
    with pytest.raises(CannotKeepFiles, match=r"put '.*table\.job' in its place"):
        job.ranks[0].read(table)
    (home / "table.job").rename(table)
    job.restart()
    assert contents(home) == saved and not job.workers[0].stale_files()


def test_a_store_into_a_map_is_known_though_the_journal_is_lost(tmp_path, home):
    job = Job(tmp_path)
    store_into_a_map(job, home / "table", 0)
    job.save()
    store_into_a_map(job, home / "table", 1)
    remove_tree(tmp_path / "shared/job")
    job.restart()
    assert job.workers[0].stale_files() == [str(home / "table")]


@pytest.mark.parametrize("change", ["removed", "replaced", "renamed", "overwritten"])
def test_a_rollback_undoes_a_change_to_a_hard_link(tmp_path, home, change):
    (tmp_path / "backup/monday").mkdir(parents=True)
    os.link(log := home / "log", twin := tmp_path / "backup/monday/log")
    before, calls = contents(home), (job := Job(tmp_path)).ranks[0]
    match change:
        case "removed":
            calls.remove(log)
        case "replaced":
            calls.write(home / "draft", b"new"), calls.rename(home / "draft", log)
        case "renamed":
            calls.rename(log, home / "old")
        case "overwritten":
            calls.write(log, b"new")
    job.restart()
    assert (contents(home), job.workers[0].stale_files()) == (before, []) and log.samefile(twin)


@pytest.mark.parametrize("names", [("alias", "log"), ("log", "alias")])
def test_a_file_that_is_changed_under_two_names_is_undone_or_else_both_are_named(tmp_path, home, names):
    os.link(home / "log", home / "alias")
    before, job = contents(home), Job(tmp_path)
    for name in names:
        job.ranks[0].append(home / name, b"more")
    job.restart()
    assert contents(home) == before or job.workers[0].stale_files() == [str(home / "alias"), str(home / "log")]


def test_a_rollback_does_not_turn_a_hard_link_into_a_copy_unsaid(tmp_path, home, monkeypatch):
    monkeypatch.setattr("ebbtide.directory.twins._MOST_CPU_S", 0)
    os.link(home / "log", home / "alias")
    job = Job(tmp_path)
    job.ranks[0].remove(home / "alias")
    job.restart()
    assert job.workers[0].stale_files() == [str(home / "alias")]


def test_a_file_that_could_not_be_made_does_not_stop_a_checkpoint(tmp_path, home):
    job = Job(tmp_path)
    (home / "loop").symlink_to("loop")
    with pytest.raises(OSError, match="symbolic links"):
        job.ranks[0].write(home / "loop/cache", b"")
    job.save()
    assert job.kept


def test_an_undo_does_not_reach_another_file_through_a_link_that_has_taken_a_folders_place(tmp_path, home):
    job, saved = Job(tmp_path), contents(home)
    job.save()
    job.ranks[0].rename(home / "folder", home / "aside")
    job.ranks[0].rename(home / "aside", home / "folder")
    job.ranks[0].symlink("folder", home / "aside")
    job.restart()
    assert contents(home) == saved
    assert [worker.stale_files() for worker in job.workers] == [[], []]


def test_an_undo_writes_nothing_through_such_a_link(tmp_path, home):
    (home / "other").mkdir()
    job, saved = Job(tmp_path), contents(home)
    job.save()
    job.ranks[0].remove(home / "folder/inner")
    job.ranks[0].rmdir(home / "folder")
    job.ranks[0].symlink("other", home / "folder")
    job.restart()
    assert contents(home) == saved


def test_a_folder_that_lacks_a_file_cannot_be_renamed_or_removed(tmp_path, home):
    job = Job(tmp_path)
    job.ranks[1].write(path := home / "folder/inner", b"first")
    job.move(1, meanwhile=path.unlink)
    with pytest.raises(CannotKeepFiles, match="inner"):
        job.ranks[1].rename(home / "folder", home / "renamed")
    with pytest.raises(CannotKeepFiles, match="inner"):
        job.ranks[1].rmdir(home / "folder")


@pytest.mark.parametrize("seed", [32, 140, 156, 272])
def test_no_call_goes_on_with_a_name_that_a_rollback_could_not_undo(tmp_path, seed):
    assert run_elsewhere(tmp_path, seed)["stopped by name"]


@pytest.mark.parametrize("seed", [146, 242, 330])
def test_renamed_folders_are_undone_whatever_has_taken_their_places(tmp_path, seed):
    assert not run_elsewhere(tmp_path, seed)["stopped by name"]


def test_a_rollback_undoes_a_write_and_a_new_link_to_that_file(tmp_path, home):
    before, job = contents(home), Job(tmp_path)
    job.ranks[0].append(home / "log", b"more")
    job.ranks[0].link(home / "log", home / "alias")
    job.restart()
    assert (contents(home), job.workers[0].stale_files()) == (before, [])
