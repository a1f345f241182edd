"""A folder keeps its own notes, and is known by its real path and inode."""

import os
import shutil

import pytest

from ebbtide.client import ClientError
from ebbtide.client.state import KEPT_DAYS
from ebbtide.client.sync import own_folder
from ebbtide.client.sync.notes import Identity
from tests.job.test_shipping import write
from tests.programs.runs import Run


@pytest.fixture
def case(tmp_path):
    write(case := tmp_path.resolve() / "user/case", {"mesh": "mine"})
    return case


@pytest.fixture
def change_home(tmp_path, monkeypatch):
    return lambda: monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other home"))


def texts(folder):
    return {path.name: path.read_text() for path in folder.iterdir() if path.is_file()}


def test_a_fetch_into_another_folder_removes_nothing_that_an_earlier_one_has_brought(case):
    run, archive = Run(case), case.with_name("archive")
    run.rank.write("1", b"first"), run.save(), run.bring("fetch", archive)
    run.rank.remove("1"), run.rank.write("2", b"second"), run.save(), run.bring("fetch", archive)
    assert texts(archive) == {"1": "first", "2": "second"} and len(os.listdir(archive)) == 2


@pytest.mark.parametrize("state", ["completed", "failed"])
def test_an_ended_job_that_is_only_fetched_elsewhere_leaves_nothing_in_its_folder(case, state):
    (run := Run(case)).add("row\n")
    run.state = state
    run.bring("fetch", case.with_name("archive"))
    assert os.listdir(case) == ["mesh"]
    run.bring("fetch"), run.bring("fetch")
    assert texts(case) == {"mesh": "mine", "table": "row\n"}


def test_a_sync_finds_the_notes_that_have_left_while_it_began(case, monkeypatch):
    run, opened_notes = Run(case), own_folder.opened_notes

    def after_another_command(file):
        monkeypatch.setattr(own_folder, "opened_notes", opened_notes)
        own_folder.retire_unused_notes(run.status)
        return opened_notes(file)

    monkeypatch.setattr(own_folder, "opened_notes", after_another_command)
    with own_folder.notes_for_sync(run.status, case, is_own=True) as (_, notes):
        assert notes.heading.is_complete and os.listdir(case) == ["mesh"]


def test_the_notes_serve_from_another_home_and_go_when_nothing_needs_them(case, change_home):
    (run := Run(case)).rank.write("1", b"first"), run.save("save")
    change_home()
    run.rank.remove("1"), run.rank.write("2", b"second"), run.complete()
    assert sorted(os.listdir(case)) == ["2", "mesh"]


@pytest.mark.parametrize("how", ["renamed", "copied", "removed", "removed, uncounted", "copied, with another home"])
def test_a_later_folder_of_the_same_path_is_not_the_jobs(case, change_home, how, monkeypatch):
    if "uncounted" in how:  # as on NFS, where the new folder may get the old one's inode
        monkeypatch.setattr(own_folder, "_identity", lambda _: Identity(7))
    (run := Run(case)).rank.write("out", b"first case"), run.rank.remove("mesh"), run.save()
    shutil.rmtree(case) if "removed" in how else case.rename(old := case.with_name("old"))
    shutil.copytree(old, case) if "copied" in how else write(case, {"mesh": "mine"})
    if "home" in how:
        change_home()
    write(case, {"out": "second case"})
    with pytest.raises(ClientError, match="another folder has its name"):
        run.bring("stop")
    assert texts(case) == {"mesh": "mine", "out": "second case"}
    assert list(run.bring("fetch").kept) == [b"out"] and texts(case) == {"mesh": "mine", "out": "first case"}


def test_a_job_cannot_write_among_the_notes(case):
    (run := Run(case)).rank.symlink("/", ".ebbtide-notes"), run.save()
    assert "is for the notes" in run.bring("stop").failures[0] and not (case / ".ebbtide-notes").is_symlink()


def test_notes_behind_a_link_are_not_trusted(case, tmp_path):
    (far := tmp_path / "far").mkdir()
    (case / ".ebbtide-notes").symlink_to(far)
    first, second = Run(case), Run(case)
    first.add("a\n", "stop"), second.add("b\n", "stop"), first.bring("fetch")
    assert ((case / "table").read_text(), os.listdir(far)) == ("a\nb\n", [])


def test_a_submission_removes_expired_notes(case):
    write(case, {".ebbtide-notes/old.notes": "", ".ebbtide-notes/old.kept/file": "", ".ebbtide-notes/new.notes": ""})
    for path in case.glob(".ebbtide-notes/old.*"):
        os.utime(path, (path.stat().st_mtime - (KEPT_DAYS + 1) * 86_400,) * 2)
    Run(case)
    assert not list(case.glob(".ebbtide-notes/old*")) and (case / ".ebbtide-notes/new.notes").exists()


def test_results_stay_when_a_restored_cluster_runs_their_job_again(case):
    (run := Run(case)).rank.write("out", b"half"), run.add("1\n")
    run.rank.write("out", b"whole"), run.rank.write("last", b"snapshot"), run.add("2\n")
    run.state, finished = "completed", {"mesh": "mine", "out": "whole", "last": "snapshot", "table": "1\n2\n"}
    run.bring("stop"), run.go_back()
    run.state = "running"
    run.bring("save")
    assert texts(case) == finished
    run.state = "failed"
    run.bring("stop")
    assert texts(case) == finished | {"out": "half", "table": "1\n"}
    assert texts(case / ".ebbtide-kept" / run.id) == {"out": "whole", "table": "1\n2\n"}


def test_others_work_on_a_file_outside_the_folder_is_kept_beside_that(case):
    write(data := case.with_name("data"), {"grid": "...."})
    (run := Run(case, also=data)).rank.overwrite("../data/grid", b"b", 2)
    write(data, {"grid": "aa.. by another"})
    assert run.complete().on_kept == [f"kept the earlier ../data/grid in ../data/.ebbtide-kept/{run.id}"]
    assert (data / ".ebbtide-kept" / run.id / "grid").read_text() == "aa.. by another"


def test_a_rollback_makes_two_names_one_file_again(case):
    (case / "twin").hardlink_to(case / "mesh")
    (run := Run(case)).rank.remove("mesh"), run.rank.write("mesh", b"spoilt"), run.save("stop")
    run.go_back()
    assert not run.save("stop").failures
    assert (case / "mesh").samefile(case / "twin") and (case / "mesh").read_text() == "mine"
