"""Bulk data on a store that is replicated or short of room, and the memory that moving it takes."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import numpy as np
from numpy.testing import assert_array_equal

import ebbtide
from ebbtide.client import objects as relay
from ebbtide.store import marks
from ebbtide.store.blobs import DirectorySpec
from tests.conftest import eventually, quick_cluster
from tests.data import jobs
from tests.small_disk import SmallDisk, may_mount


def peak_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def test_s3_carries_inputs_and_arrays_through_a_change_of_leader(start_cluster, tmp_path, monkeypatch):
    cluster, params = start_cluster(replicated=True), {"path": str(tmp_path / "field.npy"), "iterations": 2}
    np.save(params["path"], np.random.default_rng(0).random((1500, 1500)))
    local, put = ebbtide.run(jobs.Smooth, **params), relay.ControllerObjects.put

    def put_after_a_crash(self, key, parts):
        if key == "input-0.1":
            os.kill(cluster.health(cluster.leader()).pid, signal.SIGKILL)
        put(self, key, parts)

    monkeypatch.setattr(relay.ControllerObjects, "put", put_after_a_crash)
    with cluster.client() as client:
        job = client.wait(client.submit(jobs.Smooth, params, workers=2).id, 120).id
        assert_array_equal(client.result(job), local.result)
        client.save(job, tmp_path / "u.npy", array="u", iterations=range(2))
    assert_array_equal(np.load(tmp_path / "u.npy"), list(local.arrays["u"].values()))


def test_snapshots_pile_up_in_no_process(start_cluster, tmp_path, monkeypatch):
    """No checkpoint falls due while the job emits 768 MiB."""
    monkeypatch.setattr(relay, "own_folder", lambda path, key: None)
    cluster, end = start_cluster(tuning={"save_every_s": 600}), tmp_path / "end"
    with cluster.client() as client:
        job = client.submit(jobs.Snapshots, {"count": 96, "until": str(end)}, workers=1).id
        eventually(lambda: client.job(job).iteration > 96, 120)
        assert max(peak_mib(task.pid) for task in client.seats(job)) < 384
        end.touch()
        client.save(client.wait(job, 120).id, tmp_path / "all.npy", outputs=True)
        assert peak_mib(cluster.health(cluster.leader()).pid) < 384
    assert_array_equal(np.load(tmp_path / "all.npy", mmap_mode="r")[:, -1], np.repeat(np.arange(96), 2))
    (tmp_path / "all.npy").unlink()


@may_mount
def test_a_job_completes_in_a_store_with_room_for_two_checkpoints_but_not_three(tmp_path):
    with quick_cluster(tmp_path, tuning={"save_every_s": 0.3}) as cluster, cluster.client() as client:
        marks.mark_regardless(
            DirectorySpec(str(SmallDisk(cluster.directory / "checkpoints", 100).folder)), cluster.name
        )
        job, saves = client.submit(jobs.Heavy, {"until": str(tmp_path / "end")}, workers=2).id, set()
        eventually(lambda: saves.add(client.job(job).saved) or len(saves - {None}) >= 3, 120)
        (tmp_path / "end").touch()
        status = client.wait(job, 120)
        assert (status.state, status.rollbacks, client.result(job)) == ("completed", 0, status.iteration)
        assert any("full" in line.text for line in client.logs(job))
        eventually(lambda: not client.seats(job))


@may_mount
def test_so_does_a_job_that_is_saved_whole(start_cluster, tmp_path):
    """Images depend on the host's libraries, so the disk is cut down to what two checkpoints are seen to take."""
    disk, used_bytes = SmallDisk(tmp_path / "disk", 1000), []

    def await_saves(count):
        saves = {None, client.job(job).saved}
        goal = len(saves) + count

        def has_saved():
            used_bytes.append(shutil.disk_usage(disk.folder).used)
            saves.add(client.job(job).saved)
            return len(saves) >= goal

        eventually(has_saved, 120)

    cluster = start_cluster(tuning={"save_every_s": 0.3}, stores={"checkpoints": str(disk.folder / "store")})
    with cluster.client() as client:
        job = client.submit(jobs.HeavyImages, {"until": str(tmp_path / "end")}, workers=2).id
        await_saves(5)  # by then, old pages are deleted as fast as new ones come
        used_bytes.clear()
        await_saves(1)
        shrink = ["mount", "-o", f"remount,size={min(used_bytes) + (20 << 20)}", disk.folder]
        eventually(lambda: not subprocess.run(shrink, capture_output=True).returncode)
        await_saves(2)
        (tmp_path / "end").touch()
        status = client.wait(job, 120)
        assert (status.state, status.rollbacks, client.result(job)) == ("completed", 0, status.iteration)
        assert any("full" in line.text for line in client.logs(job))
