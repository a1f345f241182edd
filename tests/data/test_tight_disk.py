"""A worker's own disk is full, or has no room for a copy of the job's files."""

import re

import numpy as np

from tests.conftest import eventually, found_under
from tests.data.common_files import (
    BLOCKS,
    BufferedLog,
    FillsItsDisk,
    HasASparseFile,
    LargeAndLogsItsEnd,
    LogsItsEnd,
    RewritesFields,
    TemporaryTable,
)
from tests.data.rig import disturb, save_again
from tests.small_disk import SmallDisk, may_mount

ON_ONE_MACHINE = {"workers": 1, "policy": "fixed", "folders": "each"}  # so that the files lie on its disk


def machines_disk(cluster):
    return SmallDisk(cluster.directory / "services/cloud/data/machines", 60)


def end_on_a_full_disk(cluster, client, folder, how, kind=BufferedLog):
    disk = machines_disk(cluster)
    job = client.submit(kind, {"until": str(folder / "until"), "how": how}, **ON_ONE_MACHINE).id
    disturb(client, job, ())
    disk.fill()
    (folder / "until").touch()
    eventually(lambda: (now := client.job(job)).rollbacks or now.state in ("failed", "completed"), 100)
    disk.clear()
    status = client.wait(job, 100)
    assert status.state == "completed", status.error
    fetched = client.save_files(job, folder / "fetched")
    assert [path.read_text() for path in fetched if path.name != "sparse"] == ["end"] * BLOCKS


@may_mount
def test_a_job_rolls_back_if_its_buffers_find_no_room(cluster, client, tmp_path):
    end_on_a_full_disk(cluster, client, tmp_path, "python")


@may_mount
def test_a_job_rolls_back_if_the_buffers_of_c_find_no_room(cluster, client, tmp_path):
    end_on_a_full_disk(cluster, client, tmp_path, "c")


@may_mount
def test_a_job_rolls_back_if_others_leave_no_room_for_its_log(cluster, client, tmp_path):
    end_on_a_full_disk(cluster, client, tmp_path, "", LogsItsEnd)


@may_mount
def test_a_sparse_file_is_not_what_has_filled_the_disk(cluster, client, tmp_path):
    end_on_a_full_disk(cluster, client, tmp_path, "python", HasASparseFile)


@may_mount
def test_files_that_each_step_rewrites_are_saved_with_no_room_for_a_copy(start_cluster, tmp_path):
    machines_disk(cluster := start_cluster(tuning={"save_every_s": 0.3}))
    with cluster.client() as client:
        job = client.submit(RewritesFields, {"until": str(tmp_path / "until")}, **ON_ONE_MACHINE).id
        disturb(client, job, [lambda: save_again(client, job)] * 2)
        client.cancel(job)
        status = client.wait(job, 100)
        fields = [np.load(path) for path in client.save_files(job, tmp_path / "fetched")]
    assert not status.rollbacks
    assert np.unique(fields).tolist() == [BLOCKS * (status.saved - 1) + block for block in range(BLOCKS)]


@may_mount
def test_a_job_that_fills_its_own_disk_does_not_try_other_machines(cluster, client, tmp_path):
    disk = machines_disk(cluster)
    for how in "only a log", "buffers too":
        job = client.submit(FillsItsDisk, {"until": str(tmp_path), "how": how}, **ON_ONE_MACHINE).id
        status = client.wait(job, 100)
        assert (status.state, status.rollbacks) == ("failed", 0) and "debug.log is full" in status.error
        eventually(lambda: not found_under(disk.folder, "debug.log"))


@may_mount
def test_a_job_that_must_wait_for_the_store_says_why(start_cluster, tmp_path):
    machines_disk(cluster := start_cluster(tuning={"save_every_s": 600}))
    with cluster.client() as client:
        job = client.submit(RewritesFields, {"until": str(tmp_path / "until")}, **ON_ONE_MACHINE).id
        disturb(client, job, ())
        away = (store := cluster.directory / "checkpoints").rename(cluster.directory / "away")
        try:
            client.suspend(job)
            eventually(lambda: client.job(job).save_trouble)
        finally:
            away.rename(store)


@may_mount
def test_a_job_with_large_files_does_not_complete_with_its_log_cut_short(cluster, client, tmp_path):
    disk = machines_disk(cluster)
    job = client.submit(LargeAndLogsItsEnd, {"until": str(tmp_path / "until")}, **ON_ONE_MACHINE).id
    disturb(client, job, ())
    disk.fill()
    (tmp_path / "until").touch()
    eventually(lambda: (now := client.job(job)).rollbacks or now.state in ("failed", "completed"), 100)
    disk.clear()
    if client.wait(job, 100).state == "completed":
        logs = [path for path in client.save_files(job, tmp_path / "fetched") if path.name != "large"]
        assert {path.read_text() for path in logs} == {"end"}


@may_mount
def test_a_job_waits_for_room_for_its_temporary_files_at_a_restore(cluster, tmp_path):
    disk = machines_disk(cluster)
    with cluster.client() as client:
        job = client.submit(TemporaryTable, {"until": str(tmp_path / "until")}, **ON_ONE_MACHINE).id
        disturb(client, job, ())
        client.suspend(job)
        eventually(lambda: client.job(job).state == "suspended" and not found_under(disk.folder, "table"), 100)
        (spare := disk.folder / "spare").write_bytes(bytes(64 << 10))
        disk.fill()
        spare.unlink()
        client.resume(job)
        eventually(lambda: re.search("full|filled|space", client.job(job).reason), 100)
        disk.clear()
        (tmp_path / "until").touch()
        status = client.wait(job, 100)
        assert status.state == "completed", status.error
