"""Other programs remove what a cluster keeps on its disks. No job fails for that, and none loses anything."""

import contextlib
import shutil
import subprocess
import sys

import pytest

from tests.conftest import eventually, globbed, run_command

JOB = """
import os, time
import numpy as np
import ebbtide

class Rows(ebbtide.Job):
    blocks = 2

    def __init__(self, brake):
        self.brake = brake

    def setup(self, block):
        return {"sum": 0}

    def step(self, block, state):
        time.sleep(0.05)
        with open("input.txt") as given:
            state["sum"] += block.allreduce(int(given.read()))
        with open(f"rows-{block.index}.txt", "a") as rows:
            print(block.iteration, file=rows)
        print("step", block.iteration)
        block.emit(np.full(1000, block.iteration))
        return block.broadcast(not os.path.exists(self.brake), 0)

    def result(self, block, state):
        return state["sum"]
"""
HASTY_CONTROLLER = """
import runpy
from ebbtide.control.shell import scrubber
scrubber.FIRST_ROUND_AFTER_S = scrubber.ROUND_EVERY_S = scrubber.RETRY_S = scrubber.REST = 0.2
runpy.run_module("ebbtide.control", run_name="__main__")
"""


def start(client, folder):
    (project := folder / "project").mkdir()
    (project / "rows.py").write_text(JOB)
    (project / "input.txt").write_text("3")
    (folder / "brake").touch()
    params = {"brake": str(folder / "brake")}
    options = {"workers": 2, "policy": "fixed", "include": [str(project / "input.txt")]}
    job = client.submit(f"{project}/rows.py:Rows", params, **options).id
    eventually(lambda: client.job(job).saved, 90)
    return job


def assert_ends_right(cluster, client, job, folder):
    (folder / "brake").unlink(missing_ok=True)
    status = client.wait(job, 120)
    assert status.state == "completed", status.error
    assert client.result(job) == 6 * status.iteration
    run_command("result", job, "--files", "fetched", "-C", cluster.directory, cwd=folder)
    for index in range(2):
        assert (folder / f"fetched/rows-{index}.txt").read_text().split() == [*map(str, range(status.iteration))]
    return status.iteration


@pytest.mark.parametrize("removed", ["jobs", "jobs/*/code", "jobs/*/process-*[0-9]"])
def test_a_job_whose_folders_a_cleaner_has_removed_goes_back_to_its_checkpoint(start_cluster, tmp_path, removed):
    cluster = start_cluster(tuning={"save_every_s": 1})
    with cluster.client() as client:
        job = start(client, tmp_path)
        for folder in globbed(cluster.directory, f"services/cloud/data/machines/*/disk/{removed}"):
            shutil.rmtree(folder, ignore_errors=True)
        assert_ends_right(cluster, client, job, tmp_path)
        assert client.job(job).rollbacks


@contextlib.contextmanager
def scrubbing_at_once(cluster, log):
    (controller := cluster.service("controller-0")).stop()
    command = [sys.executable, "-c", HASTY_CONTROLLER]
    with (
        log.open("w") as file,
        subprocess.Popen([*command, "settings.json"], cwd=controller.folder, stderr=file) as process,
    ):
        try:
            yield
        finally:
            process.terminate()


def test_the_leader_replaces_an_ended_jobs_lost_copies_and_names_what_is_lost_for_good(start_cluster, tmp_path):
    cluster = start_cluster(tuning={"save_every_s": 1})
    with cluster.client() as client:
        job = start(client, tmp_path)
        assert_ends_right(cluster, client, job, tmp_path)
        (stored,) = cluster.directory.glob("checkpoints/jobs/*")
        eventually(lambda: len(globbed(stored, "ended-*")) == 2 and '"archived"' in history_of(cluster), 90)
        beside_the_data = {path: path.read_bytes() for path in stored.glob("*.copy")}
        assert {path.name.partition("-")[0] for path in beside_the_data} == {"code", "ended"}
        for path in [*stored.rglob("*.copy"), *stored.rglob("*.p0")]:
            path.unlink()
        with scrubbing_at_once(cluster, tmp_path / "log"):
            eventually(lambda: "objects again" in (tmp_path / "log").read_text(), 90)
            assert client.warnings() == []
        assert {path: path.read_bytes() for path in stored.glob("*.copy")} == beside_the_data
        cluster.start()
        for path in stored.rglob("*"):
            if path.is_file() and path.suffix in ("", ".zip", ".0"):  # the job now has only what the scrub wrote
                path.unlink()
        shutil.rmtree(tmp_path / "fetched")
        steps = assert_ends_right(cluster, client, job, tmp_path)
        assert len(list(client.outputs(job))) == sum("step" in line.text for line in client.logs(job)) == 2 * steps
        with scrubbing_at_once(cluster, tmp_path / "log"):
            eventually(lambda: "objects again" in (tmp_path / "log").read_text(), 90)
            assert client.warnings() == []
            shutil.rmtree(stored / "output")
            eventually(lambda: f"job {job} has lost stored data" in str(client.warnings()))


def history_of(cluster):
    return "".join(path.read_text() for path in cluster.history.glob("controller-*"))


def test_the_leader_replaces_the_lost_copies_of_a_running_jobs_output(start_cluster, tmp_path):
    cluster = start_cluster(tuning={"save_every_s": 1})
    with cluster.client() as client:
        job = start(client, tmp_path)
        (stored,) = cluster.directory.glob("checkpoints/jobs/*")
        (lost := min(globbed(stored, "output/*.copy"))).unlink()
        with scrubbing_at_once(cluster, tmp_path / "log"):
            eventually(lost.exists, 90)
            assert_ends_right(cluster, client, job, tmp_path)
