"""A job that relies on an earlier release's care of its files stops by name, and goes on with the command it prints."""

import os
import shlex

import pytest
from msgspec import structs

from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.store.legacy.outside_files import STALE, removed_to_fetch
from ebbtide.store.origin import copy_states
from ebbtide.store.trees import Entry, point_of
from tests.directory import older
from tests.directory.rig import Job

LOG = Entry(b"/data/my log", 0o100644, 3)


def saved(tmp_path, mode="shared", **site):
    (job := Job(tmp_path, mode, **site)).ranks[0].write("part", b"saved")
    job.save()
    return job, job.kept[-1].trees


def stop_of(job, trees):
    """The error, once the paths in its command have let the job go on."""
    with pytest.raises(CannotKeepFiles) as stop:
        job.restart(trees=trees)
    words = shlex.split(str(stop.value).split("`")[-2])
    assert words[:3] == ["ebbtide", "resume", "job"] and set(words[3::2]) == {"--unsaved"}
    job.site["unsaved"] = tuple(words[4::2])
    job.restart(trees=trees)
    assert job.ranks[0].read("part") == b"saved"
    return str(stop.value)


@pytest.mark.parametrize("sign", ["a notice", "a removal", "a stale file", "a spoiled log"])
def test_changes_that_were_still_to_be_undone_stop_the_job(tmp_path, sign):
    job, trees = saved(tmp_path)
    blobs = job.store.blobs
    if sign == "a notice":
        older.give_notice(blobs, "job", point_of(trees), LOG)
    elif sign == "a removal":
        older.keep_removed(blobs, "job", point_of(trees), LOG, b"the only copy")
        assert [file.name for file in removed_to_fetch(blobs, "job", trees)] == ["_removed/data/my log"]
    elif sign == "a stale file":
        trees = [*trees, older.outside_tree(blobs, trees[0], [structs.replace(LOG, size=STALE)])]
    else:
        trees = [*trees, older.outside_tree(blobs, trees[0], [], older.notes(1, spoiled=[LOG.path]))]
    assert "/data/my log, outside its directory, and those changes were still to be undone" in stop_of(job, trees)


def test_so_do_those_of_a_job_that_has_saved_nothing(tmp_path):
    older.give_notice((job := Job(tmp_path)).store.blobs, "job", (1, 0), LOG)
    with pytest.raises(CannotKeepFiles, match="still to be undone"):
        job.restart()


def test_and_those_of_the_job_that_it_starts_from(tmp_path):
    job, trees = saved(tmp_path)
    older.give_notice(job.store.blobs, "job", point_of(trees), LOG)
    origin = copy_states(job.store.blobs, job.ref, "new", "upload", stopped=False)
    job.store.blobs.delete(job.store.blobs.keys("jobs/job/elsewhere/"))
    assert "still to be undone" in stop_of(job, job.store.manifest(origin).trees)


def test_one_short_command_covers_many_files_that_a_checkpoint_lists(tmp_path):
    job, trees = saved(tmp_path)
    older.give_notice(job.store.blobs, "job", (1, 0), LOG)  # which the checkpoint has passed
    entries = [Entry(os.fsencode(f"/data/frames/{number}/\udce9")) for number in range(500)]  # all removed
    error = stop_of(job, [*trees, older.outside_tree(job.store.blobs, trees[0], entries)])
    assert error.endswith("If they need not be, go on with `ebbtide resume job --unsaved /data/frames`")


def test_a_file_that_the_job_had_only_held_open_needs_no_flag(tmp_path):
    job, trees = saved(tmp_path)
    held = older.outside_tree(job.store.blobs, trees[0], [structs.replace(LOG, is_only_held=True)])
    job.restart(trees=[*trees, held])
    assert job.ranks[0].read("part") == b"saved"


def test_with_no_shared_folder_a_job_that_has_written_must_say_that_its_ranks_are_apart(tmp_path):
    job, trees = saved(tmp_path, "private", has_shared=False)
    trees, job.site["folders"] = [structs.replace(tree, uses=older.notes(tree.rank)) for tree in trees], None
    with pytest.raises(CannotKeepFiles, match=r"(?s)has written 'part'.*`ebbtide resume job --folders each`"):
        job.restart(trees=trees)
