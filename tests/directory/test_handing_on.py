"""What a tree is given, by an earlier job, by a shared directory or by `put`, is never taken for its own work."""

import os
import shutil
from pathlib import Path

import pytest

from ebbtide.client.sync.listing import read_listing
from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.edits import EditedFile, store_edit
from ebbtide.store.first_files import copy_files
from ebbtide.store.origin import copy_states
from tests.directory.rig import Job


class Chain:
    """Jobs that are each shipped from what `folder` holds at its submission."""

    def __init__(self, top):
        self.top, self.folder, self.jobs = top, top / "folder", []
        self.folder.mkdir()

    def submit(self, mode="private", continues=False):
        (top := self.top / str(len(self.jobs))).mkdir()
        shutil.copytree(self.folder, top / "code")
        first_files = trees = None
        if self.jobs:
            (last := self.jobs[-1]).save()
            if continues:
                ref = copy_states(last.store.blobs, last.ref, "next", f"upload-{len(self.jobs)}", stopped=False)
                trees = CheckpointReader(last.store.blobs).manifest(ref).trees
            else:
                first_files = copy_files(last.store.blobs, last.ref, "next")
            if (copied := last.top / "store/jobs/next").exists():
                shutil.copytree(copied, top / "store/jobs/next")
        self.jobs.append(job := Job(top, mode, first_files=first_files))
        if trees:
            job.restart(trees=trees)
        return job

    def fetch(self, job, name):
        """Brings a file as a sync does, with its time."""
        shutil.copy2(f"{job.ranks[0].cwd}/{name}", self.folder / name)


@pytest.fixture
def chain(tmp_path):
    return Chain(tmp_path)


def put(job, **files):
    store_edit(job.store.blobs, "job", "edit", [EditedFile(name, data, mode=0o644) for name, data in files.items()])
    for worker in job.workers:
        worker.take_edits({1: ("edit", 0)})


def saved(job):
    job.save()
    return job.fetch()


def written_in_one_directory(chain, files):
    job = chain.submit("shared")
    for name, data in files.items():
        job.ranks[0].write(name, data)
    return job


def given_by_files_from(chain, **files):
    written_in_one_directory(chain, files)
    return chain.submit()


def given_by_from(chain, **files):
    written_in_one_directory(chain, files)
    return chain.submit(continues=True)


def given_by_a_resumption(chain, **files):
    (job := written_in_one_directory(chain, files)).save()
    job.site["folders"] = "each"
    job.restart()
    return job


def given_by_put(chain, **files):
    put(job := chain.submit(), **files)
    return job


WAYS = pytest.mark.parametrize("give", [given_by_files_from, given_by_from, given_by_a_resumption, given_by_put])
FILES = dict.fromkeys(["written", "appended", "emptied", "removed", "untouched"], b"old")
CHANGED = {"written": b"new", "appended": b"old and new", "emptied": b"", "untouched": b"old"}


def change(rank):
    rank.write("written", b"new")
    rank.append("appended", b" and new")
    rank.truncate("emptied", 0)
    rank.remove("removed")


@WAYS
@pytest.mark.parametrize("rank", [0, 1])
def test_the_one_rank_that_changes_a_given_file_decides_what_comes_back(chain, give, rank):
    job = give(chain, **FILES)
    change(job.ranks[rank])
    assert saved(job) == CHANGED
    job.restart()
    assert saved(job) == CHANGED
    job.site["folders"] = "one"
    job.restart()
    assert {name: job.ranks[2].read(name) for name in job.ranks[2].list()} == CHANGED


@WAYS
def test_ranks_that_each_change_a_given_file_each_return_a_part(chain, give):
    job = give(chain, log=b"old")
    for rank in 1, 2:
        job.ranks[rank].append("log", b" and more")
    assert saved(job) == {"log": b"old and more", "log.rank-2": b"old and more"}


def test_a_sync_takes_a_put_file_for_the_jobs_work_once_any_rank_has_changed_it(chain):
    job = given_by_put(chain, **FILES)
    change(job.ranks[1])
    job.save()
    root = Path(job.kept[-1].trees[0].start.removeprefix("_"))
    assert read_listing(job.store.chunks, job.kept[-1].trees, root, may_be_in_place=True).put == {b"untouched"}


def test_a_change_of_mode_alone_is_a_ranks_work(chain):
    given_by_files_from(chain, tool=b"old").ranks[1].chmod("tool", 0o755)
    assert os.access(f"{chain.submit().ranks[0].cwd}/tool", os.X_OK)


def test_a_folder_that_one_rank_removes_stays_for_the_file_that_another_changes(chain):
    first = chain.submit("shared").ranks[0]
    first.mkdir("out")
    first.write("out/part", b"old")
    job = chain.submit()
    job.ranks[0].remove("out/part")
    job.ranks[0].rmdir("out")
    job.ranks[1].append("out/part", b" and new")
    job.save()
    job.site["folders"] = "one"
    job.restart()
    assert job.ranks[0].read("out/part") == b"old and new"


def test_a_rank_that_moves_during_a_save_still_knows_what_it_was_given(chain):
    job = given_by_files_from(chain, **FILES)
    change(job.ranks[1])
    job.ranks[0].overwrite("written", b"")  # which changes nothing
    job.ranks[0].chmod("written", 0o644)
    store = job.mark()
    for rank in 0, 1:
        job.move(rank)
    store()
    assert saved(job) == CHANGED


def test_a_ranks_own_work_stays_its_own_in_a_job_that_goes_on_from_it(chain):
    change(given_by_files_from(chain, **FILES).ranks[1])
    assert saved(chain.submit(continues=True)) == CHANGED


@pytest.mark.parametrize("continues", [False, True])
@pytest.mark.parametrize("mode", ["shared", "private"])
def test_an_edit_is_handed_on_only_as_far_as_the_job_has_made_it_its_own(chain, mode, continues):
    (chain.folder / "control").write_bytes(b"endTime")
    put(first := chain.submit(mode), control=b"writeNow", STOP=b"", table=b"put")
    first.ranks[0].append("table", b" and changed")
    (chain.folder / "control").write_bytes(b"a third version")
    rank = chain.submit(mode, continues).ranks[0]
    assert {name: rank.read(name) for name in rank.list()} == {
        "control": b"a third version",
        "table": b"put and changed",
    }


@pytest.mark.parametrize("between", [0, 2])
def test_a_later_job_misjudges_no_version_that_the_user_has_fetched_from_the_first(chain, between):
    mesh = chain.submit("shared")
    for name in "removed", "changed":
        mesh.ranks[0].write(name, b"meshed")
    solve = chain.submit("shared").ranks[0]
    solve.remove("removed")
    solve.write("changed", b"solved")
    for _ in range(between):
        chain.submit("shared").ranks[0].append("changed", b".")
    for name in "removed", "changed":
        chain.fetch(mesh, name)
    post = chain.submit("shared").ranks[0]
    assert {name: post.read(name) for name in post.list()} == {"changed": b"solved" + b"." * between}


def test_an_old_removal_does_not_take_a_file_that_the_user_has_made_since(chain):
    chain.submit("shared").ranks[0].write("RUN", b"")
    chain.submit("shared").ranks[0].remove("RUN")
    chain.submit("shared")
    (chain.folder / "RUN").write_bytes(b"")
    os.utime(chain.folder / "RUN", (1e9, 1e9))
    assert chain.submit("shared").ranks[0].exists("RUN")


def test_a_version_to_which_the_user_has_gone_back_is_not_replaced_in_silence(chain):
    chain.submit("shared").ranks[0].write("deck", b"first")
    (second := chain.submit("shared")).ranks[0].write("deck", b"second")
    chain.fetch(second, "deck")
    chain.submit("shared")
    (chain.folder / "deck").write_bytes(b"first")
    with pytest.raises(CannotKeepFiles, match="has changed 'deck', and so have you"):
        chain.submit("shared")
