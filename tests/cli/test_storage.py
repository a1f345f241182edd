"""What ended jobs store, and deleting them, as a user meets it on a running cluster."""

import json
from pathlib import Path

import pytest

from ebbtide.lab.audit import audit
from tests.conftest import eventually, quick_cluster, run_command
from tests.small_disk import SmallDisk, may_mount

TALLY = f"{Path(__file__).with_name('tally.py')}:Tally"

ONE_STEP = """
import ebbtide, numpy

class OneStep(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {"x": numpy.ones(1 << 19)}
    def step(self, block, state): return True
"""


def commands(cluster, cwd):
    return lambda *words, status=0: run_command(*words, "-C", cluster.directory, cwd=cwd, status=status)


def await_archived(cluster, count):
    eventually(lambda: sum(f.read_text().count('"archived"') for f in cluster.history.glob("controller-*")) >= count)


@pytest.mark.parametrize("replicated", [False, True])
def test_archived_jobs_outlive_their_leader_and_go_only_when_deleted(start_cluster, tmp_path, replicated):
    cluster = start_cluster(replicated=replicated, tuning={"save_every_s": 0.2})
    run, client, stop = commands(cluster, tmp_path), cluster.client(), tmp_path / "stop"
    done = client.wait(client.submit(TALLY, name="done", workers=2, submission_id="once").id)
    client.submit(TALLY, {"until": str(stop)}, name="halted", workers=2)
    eventually(lambda: client.job("halted").saved)
    assert "Cancel it first" in run("delete", "halted", status=1).stderr
    halted, digest = client.cancel("halted"), client.answer("done").digest
    await_archived(cluster, 2)
    leader = cluster.leader()
    leader.kill()
    leader.start()

    assert client.answer("done").digest == digest and "hello" in run("logs", "done").stdout
    assert client.submit(TALLY, name="done", workers=2, submission_id="once").submitted_at == done.submitted_at
    assert {line.name for line in client.cost().lines} == {"done", "halted", "(spare)"}
    assert "MiB" in run("list").stdout and "Stored:" in run("status", "done").stdout
    assert [job["name"] for job in json.loads(run("list", "--before", "halted", "--json").stdout)] == ["done"]
    use = client.storage()
    assert use.used_bytes - use.shared_bytes == sum(job.stored_bytes for job in use.largest) > 0 and use.free_bytes > 0
    assert "halted" in run("storage").stdout

    longer = client.submit(TALLY, {"iterations": 5}, workers=2, from_job="done")
    stop.touch()
    client.resume("halted")
    assert "no job with the id or name 'nobody'" in run("delete", "nobody", "done", status=1).stderr
    assert client.wait("halted").iteration > halted.saved
    assert client.wait(longer.id).state == "completed" and client.result(longer.id)["sum"][0] == 5 * 15
    assert "hello" in run("logs", "halted").stdout
    assert [deletion.erased for deletion in client.delete("halted", longer.id)] == [True, True]
    assert client.jobs() == [] and (use := client.storage()).used_bytes == use.shared_bytes
    eventually(lambda: client.storage().used_bytes == 0)  # once the shared packs have been listed again
    cluster.down()
    assert audit(cluster.history).complaints == []


def test_a_deleted_jobs_submission_id_makes_a_new_job_that_runs_the_new_code(client, tmp_path):
    """Machines keep a job's code for a while after it ends, under the job's id."""
    for answer in (1, 2):
        (tmp_path / "answer.py").write_text(f"{ONE_STEP}    def result(self, block, state): return {answer}\n")
        job = client.wait(client.submit(f"{tmp_path}/answer.py:OneStep", submission_id="same").id).id
        assert client.result(job) == answer
        client.delete(job)


def test_while_the_store_is_down_list_shows_the_unfinished_jobs_and_says_what_it_lacks(cluster, client, tmp_path):
    client.set_pool(max_machines=0)
    client.cancel(client.submit(TALLY, name="archived").id)
    client.submit(TALLY, name="waiting")
    await_archived(cluster, 1)
    store = (cluster.directory / "checkpoints").rename(tmp_path / "unmounted")
    done = commands(cluster, tmp_path)("list", status=1)
    store.rename(cluster.directory / "checkpoints")
    assert "waiting" in done.stdout and "ended jobs cannot be listed" in done.stderr


@may_mount
def test_on_a_full_disk_new_jobs_are_refused_and_delete_makes_room(tmp_path):
    disk = SmallDisk(tmp_path / "disk", 48)
    (tmp_path / "heavy.py").write_text(f"{ONE_STEP}    state_only = True\n")
    with quick_cluster(disk.folder, history=str(tmp_path / "history")) as cluster:
        run = commands(cluster, tmp_path)
        run("submit", "heavy.py:OneStep", "--name", "heavy", "--wait")
        await_archived(cluster, 1)
        disk.fill()
        refusal = run("submit", TALLY, status=1).stderr
        assert "nearly full" in refusal and "(heavy, 16.0 MiB)" in refusal
        run("delete", "heavy")
        run("submit", TALLY, "-p", "state_only=true", "--wait")


def test_a_stated_capacity_counts_like_a_disk(start_cluster, tmp_path):
    run = commands(start_cluster(tuning={"store_capacity_gib": 1e-7}), tmp_path)
    assert "107 B is free" in run("submit", TALLY, status=1).stderr
