"""Single objects of the checkpoint store are lost, damaged, unreadable, foreign or half written."""

import os
import shutil
import signal
import stat
import subprocess
import threading
from pathlib import Path

import boto3
import pytest

from ebbtide.job.spec import CheckpointRef
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.checkpoint_reader import CheckpointReader
from tests.campaign.clients import BLOCKS, churn
from tests.campaign.compare import differences, differences_in_states
from tests.conftest import eventually, found_under, run_command
from tests.faults.jobs import Field, Filing
from tests.store.test_marks import bucket, front, mock_s3  # noqa: F401


def store_of(scenario):
    return scenario.cluster.directory / "checkpoints"


def saves_of(scenario, job):
    events = scenario.recorded("controller", "saved") + scenario.recorded("controller", "resaved")
    events = sorted((event for event in events if event["job"] == job), key=lambda event: event["iteration"])
    return [CheckpointRef(*(event[name] for name in CheckpointRef.__struct_fields__)) for event in events]


def final_checkpoint(scenario, job):
    return eventually(lambda: [ref for ref in saves_of(scenario, job) if ref.final])[-1]


def suspend(scenario):
    """Returns the checkpoint at which the job stops."""
    scenario.client.suspend(scenario.job)
    eventually(lambda: scenario.status.state == "suspended", 90)
    saved = scenario.status.saved
    return eventually(lambda: [ref for ref in saves_of(scenario, scenario.job) if ref.iteration == saved])[-1]


def assert_resumes_from(scenario, ref):
    scenario.client.resume(scenario.job)
    scenario.await_checkpoint()
    restores = [term["restore"] for term in scenario.recorded("controller", "term")]
    assert {restore and restore["key"] for restore in restores} == {ref.key}


def test_the_loss_of_both_copies_of_the_list_of_files_is_named(start_scenario, tmp_path):
    scenario = start_scenario(workers=2)
    job = scenario.client.submit(Filing, workers=2, policy="fixed").id
    assert scenario.client.wait(job, 120).state == "completed"
    assert len(scenario.client.files(job)) == 8
    manifest = final_checkpoint(scenario, job).key
    for suffix in "", ".copy":
        (store_of(scenario) / f"{manifest}{suffix}").unlink()
    done = run_command("result", job, "--files", "files", "-C", scenario.cluster.directory, cwd=tmp_path, status=1)
    assert manifest in done.stderr and "Traceback" not in done.stderr


@pytest.mark.parametrize("state", ["running", "suspended"])
def test_a_foreign_file_among_the_checkpoints_rolls_nothing_back_and_does_not_stop_delete(start_scenario, state):
    scenario = start_scenario(workers=2)
    ref = suspend(scenario) if state == "suspended" else None
    (folder,) = store_of(scenario).glob(f"jobs/{scenario.job}*")
    stray = folder / "state/.nfs0000000004a1b2c300000017"
    stray.write_bytes(b"x")
    if ref:
        assert_resumes_from(scenario, ref)
    for _ in range(2):  # a checkpoint goes only in a sweep, which lists the folder
        scenario.await_checkpoint()
        manifest = store_of(scenario) / saves_of(scenario, scenario.job)[-1].key
        assert manifest.parent == stray.parent
        eventually(lambda manifest=manifest: not manifest.exists(), 90)
    scenario.assert_completes(rollbacks=0)
    scenario.client.delete(scenario.job)
    eventually(lambda: [path for path in found_under(folder, "*") if path.is_file()] == [stray])


@pytest.mark.skipif(not shutil.which("cc"), reason="building the library needs a C compiler")
def test_a_copy_on_a_bad_sector_stops_neither_a_result_nor_a_resume(start_scenario, tmp_path, monkeypatch):
    log, library, source = tmp_path / "failed-reads", tmp_path / "bad.so", Path(__file__).with_name("bad_sectors.c")
    subprocess.run(["cc", "-shared", "-fPIC", f'-DLOG="{log}"', "-o", library, source], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    scenario, plan = start_scenario(workers=2), churn(20, 2)
    ended = plan.submit(scenario.client, 0)
    assert scenario.client.wait(ended, 120).state == "completed"
    refs = final_checkpoint(scenario, ended), suspend(scenario)
    for ref in refs:
        (store_of(scenario) / ref.key).chmod(0o600 | stat.S_ISVTX)
    final_inode, suspended_inode = ((store_of(scenario) / ref.key).stat().st_ino for ref in refs)

    run_command("result", ended, "-C", scenario.cluster.directory, cwd=tmp_path)
    assert differences(scenario.client, ended, plan.reference()) == []
    assert f":{final_inode}\n" in log.read_text()

    assert_resumes_from(scenario, refs[1])
    assert f"{scenario.members('coordinator')[0].pid}:{suspended_inode}" in log.read_text().split()
    scenario.assert_ends_right(rollbacks=0)


@pytest.mark.parametrize(("words", "state_only", "in_chunks"), [(16_000, True, False), (100_000, False, True)])
def test_a_flipped_bit_loses_neither_a_saved_state_nor_a_final_one(start_scenario, words, state_only, in_chunks):
    scenario = start_scenario(workers=2, plan=churn(600, 2, words, state_only=state_only))
    client, job, store, blocks = scenario.client, scenario.job, store_of(scenario), list(range(BLOCKS))

    def flip_a_bit_and_read_the_states(ref):
        states = [client.state(job, block) for block in blocks]
        extent = min(
            CheckpointReader(open_blobs(DirectorySpec(str(store)))).manifest(ref).states, key=lambda one: one.offset
        )
        assert (extent.span is not None) == in_chunks
        path = store / (f"{extent.key}.0" if in_chunks else extent.key)
        content = bytearray(path.read_bytes())
        content[extent.offset + extent.length // 2] ^= 1
        path.write_bytes(content)
        assert differences_in_states(client, job, states, blocks) == []
        assert path.read_bytes() == content  # so the next reader meets the damage too

    ref = suspend(scenario)
    flip_a_bit_and_read_the_states(ref)
    assert_resumes_from(scenario, ref)
    scenario.assert_completes(rollbacks=0)
    flip_a_bit_and_read_the_states(final_checkpoint(scenario, job))


def test_delete_leaves_nothing_in_a_bucket_of_a_worker_that_died_in_mid_save(start_cluster, mock_s3, front, bucket):  # noqa: F811
    midway, killed, large_writes = threading.Event(), threading.Event(), []

    def hold_from_the_fourth_large_write(request):
        """Counts the parts of one object and whole chunks alike, but not the libraries, which all jobs share."""
        if request.command == "PUT" and "/state/" in request.path and int(request.headers["Content-Length"]) > 1 << 20:
            large_writes.append(request)
            if large_writes.index(request) >= 3:
                midway.set()
                killed.wait(120)

    s3 = boto3.Session(bucket.access_key, bucket.secret_key, region_name=bucket.region).client(
        "s3", endpoint_url=mock_s3
    )
    keys = "endpoints", "bucket", "region", "access_key", "secret_key"
    front.intercepts = hold_from_the_fourth_large_write
    with start_cluster(speed=10, stores={"s3": {key: getattr(bucket, key) for key in keys}}).client() as client:
        job = client.submit(Field, policy="fixed").id

        def stored(containing=""):
            place = {"Bucket": bucket.bucket, "Prefix": f"jobs/{job}"}
            uploads = s3.list_multipart_uploads(**place).get("Uploads", [])
            objects = s3.list_objects_v2(**place).get("Contents", [])
            return [one["Key"] for one in uploads + objects if containing in one["Key"]]

        assert midway.wait(90)
        eventually(lambda: stored("/state/"))
        (worker,) = eventually(lambda: [task.pid for task in client.seats(job) if task.role == "worker" and task.pid])
        assert not client.job(job).saved
        os.kill(worker, signal.SIGKILL)
        killed.set()
        eventually(lambda: (status := client.job(job)).rollbacks and status.saved, 120)
        client.cancel(job)
        assert client.wait(job, 90).state == "cancelled"
        client.delete(job)
        eventually(lambda: not stored())
