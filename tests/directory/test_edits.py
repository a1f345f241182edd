"""How an edit's files land in a tree, and what the journal and the listing make of them."""

import errno
import os
from pathlib import Path

import pytest

from ebbtide.directory.edits import LEAST_NEWER_NS, BadEdit, TreeEditor
from ebbtide.directory.errors import DirectoryError, DiskFull, LacksUpload
from ebbtide.directory.job_directory import JobDirectory, Site
from ebbtide.directory.shared_folder import SharedFolder
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.directory import DirectoryBlobs, create
from ebbtide.store.edits import EditedFile, store_edit
from ebbtide.store.trees import as_put
from tests.job.test_shipping import write


@pytest.fixture(params=["one", "each"])
def job(request, tmp_path):
    write(tmp_path, {"code/deck": "first", "code/system/fields": "", "shared/.keep": "", "outside/deck": "mine"})
    (tmp_path / "code/inner").symlink_to("system/../deck")
    (tmp_path / "code/outer").symlink_to(tmp_path / "outside/deck")
    (tmp_path / "code/away").symlink_to(tmp_path / "outside")
    (tmp_path / "code/loop").symlink_to("loop")
    return Job(tmp_path, request.param)


class Job:
    def __init__(self, top, folders):
        self.top, self.folders, self.blobs = top, folders, DirectoryBlobs(create(top / "store"))
        self.store, self.edits = CheckpointStore(self.blobs, "j"), {}
        self.begin(1)

    def begin(self, attempt, trees=()):
        (scratch := self.top / f"scratch-{attempt}").mkdir()
        shared = SharedFolder(str(self.top / "shared"))
        site = Site(
            job="j",
            ranks=1,
            attempt=attempt,
            code=self.top / "code",
            scratch=scratch,
            shared=shared,
            folders=self.folders,
        )
        self.directory = JobDirectory(site, self.blobs)
        self.directory.begin(trees)
        self.here = Path(self.directory.add_rank(0).cwd)

    def put(self, files):
        number = len(self.edits) + 1
        name, _ = self.edits[number] = f"edit-{number}", 4 * number
        store_edit(self.blobs, "j", name, [EditedFile(one, text.encode(), mode=0o750) for one, text in files.items()])
        return self.directory.take_edits(self.edits)[0]


def test_a_rollback_undoes_only_the_edits_after_its_boundary_and_takes_those_again(job):
    assert job.put({"deck": "second", "new/deep/file": "x", "empty": ""}) == [1]
    boundary = job.directory.mark(5)
    assert job.put({"deck": "third"}) == [2]  # while the checkpoint is still to be stored
    (tree,) = trees = boundary.store(job.store)
    assert {os.path.basename(path) for path in as_put(tree.entries(job.store.chunks))} == {b"deck", b"file", b"empty"}
    assert not any(entry.path.startswith(b"put") for entry in tree.results(job.store.chunks))
    job.begin(2, trees)
    assert (job.here / "deck").read_text() == "second" and (job.here / "new/deep/file").stat().st_mode == 0o100750
    later = {number: (name, 8) for number, (name, _) in job.edits.items()}
    assert job.directory.take_edits(later) == ([2], {1: 4})
    assert (job.here / "deck").read_text() == "third"


def test_each_version_is_later_than_the_last_by_more_than_a_solver_overlooks(job):
    for text in "second", "third":
        before_ns = (job.here / "deck").stat().st_mtime_ns
        job.put({"deck": text})
        assert (job.here / "deck").stat().st_mtime_ns >= before_ns + LEAST_NEWER_NS > before_ns + 10**10


def test_a_link_is_followed_within_the_tree_and_replaced_if_it_leads_out(job):
    job.put({"inner": "followed", "outer": "replaced"})
    assert (job.here / "inner").is_symlink() and (job.here / "deck").read_text() == "followed"
    assert not (job.here / "outer").is_symlink() and (job.top / "outside/deck").read_text() == "mine"


@pytest.mark.parametrize(
    ("name", "why"),
    [
        ("system", "system: Is a directory"),
        ("deck/below", "deck/below: Not a directory"),
        ("away/deck", "behind a link"),
        ("loop/deck", "behind a link"),
        ("/etc/deck", "outside the job's directory"),
    ],
)
def test_a_name_that_cannot_be_a_file_of_the_job_is_named(job, name, why):
    with pytest.raises(BadEdit, match=f"cannot take edit 1: .*{why}"):
        job.put({name: "x"})
    assert (job.top / "outside/deck").read_text() == "mine"


def test_an_edit_survives_the_loss_of_any_one_object_and_is_named_if_more_are_lost(job):
    job.put({"deck": "second"})
    job.blobs.delete(["jobs/j/edits/edit-1", "jobs/j/edited/edit-1.0"])
    job.begin(2)
    assert job.directory.take_edits(job.edits) == ([1], {}) and (job.here / "deck").read_text() == "second"
    job.blobs.delete(job.blobs.keys("jobs/j/edited/"))
    job.begin(3)
    with pytest.raises(LacksUpload, match="edit 1 is not in the checkpoint store"):
        job.directory.take_edits(job.edits)


@pytest.mark.parametrize(("number", "outcome"), [(errno.ENOSPC, DiskFull), (errno.EIO, DirectoryError)])
def test_a_fault_that_may_pass_does_not_drop_the_edit(job, monkeypatch, number, outcome):
    def fail(*_):
        raise OSError(number, os.strerror(number))

    job.put({"deck": "second"})
    job.begin(2)
    with monkeypatch.context() as patch, pytest.raises(outcome):
        patch.setattr(TreeEditor, "_move_draft_to", fail)
        job.directory.take_edits(job.edits)
