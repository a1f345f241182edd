"""What 0.5.0 stored opens whole.

Its stores hold the cluster's name, by which `down` finds stray processes. So only one copy may run on a host at a time,
and the checks that the older releases get on several copies are made here in turn on one.
"""

import contextlib
import fcntl
from pathlib import Path

import pytest

from tests.conftest import run_command
from tests.upgrade import test_stored_cluster as checks


@contextlib.contextmanager
def only_copy(stored, folder):
    # Not in TMPDIR, since each process of the tests has its own.
    with Path("/tmp", f"ebbtide-{stored.path.name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with checks.unpack(stored, folder) as cluster:
            run_command("up", "-C", cluster.directory, cwd=folder)
            yield cluster


@pytest.mark.story
def test_all_that_0_5_0_stored_opens_and_its_jobs_go_on(tmp_path):
    stored = checks.Stored("0.5.0")
    with only_copy(stored, tmp_path) as cluster, cluster.client() as client:
        checks.test_ended_jobs_keep_their_status_results_logs_and_cost(stored, client)
        checks.test_a_job_that_was_killed_goes_on_from_its_checkpoint_at_its_pinned_size(stored, client)
        for name in "failed-archived", "failed", "cancelled-archived", "cancelled":
            checks.test_a_job_that_was_cut_short_shows_what_it_had_saved(stored, client, name)
        for name in "completed-archived", "completed":
            checks.test_a_submission_id_still_counts(stored, client, name)
        cluster.restart(cluster.services("controller"))
        checks.assert_all_is_there(stored, client)
        for name in "notebook-suspended", "cancelled":
            checks.resume(client, name)
        for name in "suspended", "plate-suspended":
            checks.test_a_suspended_job_resumes_from_its_checkpoint(stored, client, name)
        checks.assert_whole_answer(stored, client, "cancelled")
        for name, pages in ("notebook-archived", [1]), ("notebook-suspended", [1, 51, 101]):
            checks.assert_whole_answer(stored, client, name)
            files = {path.name: path.read_text() for path in client.save_files(name, tmp_path / name)}
            assert files == {f"page-{page}.txt": f"written in iteration {page}" for page in pages}
