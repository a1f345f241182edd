"""A cluster's directory that b21e84fa stored, and was killed in, opens whole. See `make_stored_cluster`."""

import json
import subprocess
from pathlib import Path
from types import SimpleNamespace

import pytest

from ebbtide.cluster import attach
from ebbtide.protocol.api import ENDED
from tests.upgrade import test_stored_cluster as checks
from tests.upgrade.installs import CURRENT, LAST_THAT_UNDID_OUTSIDE_FILES, Install

MAKER = Path(__file__).with_name("make_stored_cluster.py")


def store(install, folder):
    subprocess.run(
        [install.folder / "bin/python", "-B", MAKER, folder, folder / "expected.json"], cwd=folder, check=True
    )
    (folder / "brake").unlink()
    stored = SimpleNamespace(**json.loads((folder / "expected.json").read_text()))
    stored.ended = [name for name, job in stored.jobs.items() if job["status"]["state"] in ENDED]
    return stored


@pytest.mark.timeout(400)  # two releases run 12 jobs in turn
def test_all_that_b21e84fa_stored_opens_and_its_jobs_go_on(wheel_of, tmp_path):
    stored = store(install := Install(tmp_path / "install", wheel_of(LAST_THAT_UNDID_OUTSIDE_FILES)), tmp_path)
    install.take(wheel_of(CURRENT))
    with attach(tmp_path / "cluster") as cluster:
        install.ebbtide("up", "-C", cluster.directory, cwd=tmp_path)
        with cluster.client() as client:
            checks.test_ended_jobs_keep_their_status_results_logs_and_cost(stored, client)
            checks.test_a_job_that_was_killed_goes_on_from_its_checkpoint_at_its_pinned_size(stored, client)
            for name in "failed-archived", "failed", "cancelled-archived", "cancelled":
                checks.test_a_job_that_was_cut_short_shows_what_it_had_saved(stored, client, name)
            for name in "completed-archived", "completed":
                checks.test_a_submission_id_still_counts(stored, client, name)
            install.ebbtide("restart", "-C", cluster.directory, cwd=tmp_path)
            checks.assert_all_is_there(stored, client)
            for name in "notebook-suspended", "cancelled", "cancelled-archived":
                client.resume(name)
            for name in "suspended", "plate-suspended":
                checks.test_a_suspended_job_resumes_from_its_checkpoint(stored, client, name)
            for name in "cancelled", "cancelled-archived":
                checks.assert_whole_answer(stored, client, name)
            for name, pages in ("notebook-archived", [1]), ("notebook-suspended", [1, 51, 101]):
                checks.assert_whole_answer(stored, client, name)
                files = {path.name: path.read_text() for path in client.save_files(name, tmp_path / name)}
                assert files == {f"page-{page}.txt": f"written in iteration {page}" for page in pages}


def test_b21e84fa_refuses_a_cluster_that_this_release_has_started(wheel_of, tmp_path):
    (tmp_path / "cluster.toml").write_text('directory = "cluster"\n')
    with (install := Install(tmp_path / "install", wheel_of(CURRENT))).up(tmp_path):
        pass
    install.take(wheel_of(LAST_THAT_UNDID_OUTSIDE_FILES))
    try:
        with pytest.raises(AssertionError, match=r"cannot read \S+deployment.json"):
            install.ebbtide("up", "cluster.toml", cwd=tmp_path)
    finally:
        install.take(wheel_of(CURRENT))
        install.ebbtide("down", "-C", "cluster", cwd=tmp_path)
