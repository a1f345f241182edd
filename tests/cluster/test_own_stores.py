"""A cluster whose stores are restored, unmounted, damaged or shared."""

import contextlib
import itertools
import json
import os
import re
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

import ebbtide
from ebbtide.base import mounts
from ebbtide.client import ClientError
from ebbtide.cluster import ClusterConfig, ClusterError, configure, up
from ebbtide.cluster.services import stop_all
from ebbtide.control.shell.ownership import Ownership
from ebbtide.store.blobs import BlobsError
from ebbtide.store.records import EtcdSpec, RecordsError
from ebbtide.store.servers.settings import MemberStatus
from ebbtide.store.sqlite import TABLES
from tests.conftest import eventually, run_command
from tests.upgrade.jobs import Chain

CHAIN = f"{Path(__file__).parents[1] / 'upgrade' / 'jobs.py'}:Chain"
MANUAL = Path(__file__).parents[2] / "docs/operating.md"


def complete(cluster, iterations=3, **options):
    """Returns a new job, and its digest."""
    with cluster.client() as client:
        job = client.submit(CHAIN, {"iterations": iterations}, workers=1, policy="fixed", **options).id
        assert client.wait(job, 60).state == "completed"
        return job, client.answer(job).digest


def digests(cluster):
    with cluster.client() as client:
        return [(job.id, client.answer(job.id).digest) for job in client.jobs()]


def await_archived(cluster, count=1):
    eventually(lambda: sum(path.read_text().count('"archived"') for path in cluster.history.glob("contr*")) >= count)


def warnings(cluster):
    return cluster.warning(cluster.service("controller-0")) or ""


def damage_records(cluster, statement):
    (path,) = cluster.directory.glob("records/*.sqlite")
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        for table in TABLES:
            assert database.execute(statement.format(table)).rowcount


@contextlib.contextmanager
def accepting_loss(cluster):
    command = [sys.executable, "-m", "ebbtide", "serve", "controller-0", "--accept-loss", "-C", cluster.directory]
    with subprocess.Popen(command) as controller:
        try:
            cluster.leader()
            up(cluster.config)
            yield
        finally:
            controller.terminate()


def remove_what_was_moved_aside(cluster):
    for folder in cluster.directory.parent.glob(f"{cluster.directory.name}.old.*"):
        shutil.rmtree(folder)


def follow_manual(heading, cluster, backup):
    listing = re.search(rf"{heading}.*?```sh\n(.*?)```", MANUAL.read_text(), re.S)[1]
    script = listing.replace("/var/lib/ebbtide", str(cluster.directory)).replace("/backup", str(backup))
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    subprocess.run(["sh", "-ec", script], env={**os.environ, "PATH": path}, check=True)


@pytest.mark.parametrize("replicated", [False, True])
def test_the_manuals_backup_restores_deleted_and_suspended_jobs(replicated, start_cluster, tmp_path):
    cluster = start_cluster(replicated=replicated, controllers={"count": 1})
    first = complete(cluster)
    with cluster.client() as client:
        running = client.submit(CHAIN, {"iterations": 100, "nap_s": 0.05}, workers=1, policy="fixed").id
        eventually(lambda: client.job(running).iteration)
        follow_manual("To back up", cluster, tmp_path)
        client.wait(running, 60)
        expected = digests(cluster)
        client.delete(first[0])
        complete(cluster, 5)
        for folder, _, _ in os.walk(tmp_path, topdown=False):  # as some tools do
            with contextlib.suppress(OSError):
                os.rmdir(folder)
        follow_manual("To restore", cluster, tmp_path)
        client.wait(running, 60)
    assert digests(cluster) == expected and first in expected
    cluster.down(erase=True)
    remove_what_was_moved_aside(cluster)


@pytest.mark.parametrize("replicated", [False, True])
def test_the_manuals_backup_takes_data_behind_a_link_or_on_another_volume(replicated, start_cluster, tmp_path):
    cluster = start_cluster(replicated=replicated, controllers={"count": 1})
    first = complete(cluster)
    cluster.down()
    (volume := tmp_path / "other volume").mkdir()
    for member in (*cluster.services("etcd"), *cluster.services("garage")):
        settings, data = member.folder / "settings.json", (member.folder / "data").rename(volume / member.name)
        settings.write_text(json.dumps(json.loads(settings.read_text()) | {"data": str(data)}))
    if not replicated:
        (cluster.directory / "records").symlink_to((cluster.directory / "records").rename(volume / "records"))
    follow_manual("To back up", cluster, tmp_path)
    for _ in range(1 if replicated else 2):  # the second finds what the first has moved aside
        with cluster.client() as client:
            client.delete(first[0])
        follow_manual("To restore", cluster, tmp_path)
        assert digests(cluster) == [first]
    cluster.down(erase=True)
    remove_what_was_moved_aside(cluster)


def test_stores_that_are_not_there_yet_are_waited_for(cluster, tmp_path):
    job = complete(cluster)
    await_archived(cluster)
    cluster.down()
    for name in "records", "checkpoints":
        shutil.move(cluster.directory / name, tmp_path / name)
        (cluster.directory / name).mkdir()
    with pytest.raises(ClusterError, match="holds no database of records"):
        up(cluster.config)

    shutil.copytree(tmp_path / "records", cluster.directory / "records", dirs_exist_ok=True)
    (cluster.directory / "checkpoints/.drafts").mkdir()
    up(cluster.config)
    eventually(lambda: "not this cluster's checkpoint store" in warnings(cluster))
    with cluster.client(patience_s=1) as client, pytest.raises(ClientError):
        client.jobs()

    shutil.copytree(tmp_path / "checkpoints/owners", cluster.directory / "checkpoints/owners")
    eventually(lambda: not digests(cluster) and "missing from the checkpoint store: 1" in warnings(cluster))
    shutil.copytree(tmp_path / "checkpoints", cluster.directory / "checkpoints", dirs_exist_ok=True)
    assert eventually(lambda: digests(cluster), 90) == [job]
    eventually(lambda: not warnings(cluster))


def test_a_job_whose_checkpoints_were_away_goes_on_from_them_when_they_are_back(cluster, client, tmp_path):
    params = {"iterations": 1_000_000, "nap_s": 0.05}
    job = client.submit(CHAIN, params, workers=1, policy="fixed").id
    eventually(lambda: client.job(job).iteration > 250, 120)
    client.suspend(job)
    saved = eventually(lambda: (status := client.job(job)).state == "suspended" and status.saved)
    (states,) = cluster.directory.glob("checkpoints/jobs/*/state")
    shutil.move(states, tmp_path / "away")
    client.resume(job)
    eventually(lambda: (status := client.job(job)).state == "running" and 0 < status.iteration < saved)
    shutil.copytree(tmp_path / "away", states, dirs_exist_ok=True)
    eventually(lambda: any(f"iteration {saved} is back" in line.text for line in client.logs(job)))
    eventually(lambda: client.job(job).iteration > saved)
    iterations = client.cancel(job).saved
    assert client.state(job, 1)["seen"] == ebbtide.run(Chain, iterations).states[1]["seen"]


def test_up_waits_for_as_long_as_a_store_member_makes_progress(tmp_path, monkeypatch):
    cluster = configure(ClusterConfig(str(tmp_path), replicated=True))
    statuses = [MemberStatus(progress == 5, "checking", progress=progress) for progress in range(1, 6)]
    monkeypatch.setattr("ebbtide.cluster.cluster.READY_S", 1.0)
    clock = itertools.count(step=0.3)
    monkeypatch.setattr("ebbtide.cluster.cluster.time", SimpleNamespace(monotonic=clock.__next__, sleep=lambda _: None))
    monkeypatch.setattr(cluster, "_standing", lambda _: statuses.pop(0))
    cluster._await_ready(cluster.service("garage-0"), [])
    monkeypatch.setattr(cluster, "_standing", lambda _: MemberStatus(False, "checking", progress=5, answers=True))
    cluster._await_ready(cluster.service("garage-0"), [], answering_from=0)
    with pytest.raises(ClusterError, match="was not ready"):
        cluster._await_ready(cluster.service("garage-0"), [])


def test_a_lost_checkpoint_store_can_be_replaced_and_lost_records_rebuilt_from_it(cluster):
    cluster.down()
    shutil.rmtree(cluster.directory / "checkpoints")
    with accepting_loss(cluster):
        job = complete(cluster)
        await_archived(cluster)
    cluster.down()
    shutil.rmtree(cluster.directory / "records")
    with accepting_loss(cluster):
        assert eventually(lambda: digests(cluster)) == [job]


def test_a_job_whose_record_is_lost_is_set_aside_by_name_and_the_others_go_on(cluster, client):
    client.set_pool(max_machines=0)
    lost, kept = (client.submit(CHAIN, workers=1, policy="fixed").id for _ in range(2))
    cluster.down()
    damage_records(cluster, f"UPDATE {{}} SET value = x'00' WHERE CAST(key AS TEXT) IN ('specs/{lost}', 'clock')")
    up(cluster.config)
    assert f"set aside: job {lost}" in warnings(cluster)
    assert [job.id for job in client.jobs()] == [kept]


def test_another_clusters_records_are_refused(cluster, start_cluster):
    (other := start_cluster()).down()
    cluster.down()
    shutil.rmtree(cluster.directory / "records")
    shutil.copytree(other.directory / "records", cluster.directory / "records")
    (controller := cluster.service("controller-0")).start()
    eventually(lambda: f"that of another cluster, {other.name}" in controller.log.read_text())
    controller.stop()


def test_an_etcd_that_has_lost_everything_is_not_taken_for_a_new_one(start_cluster):
    cluster = start_cluster(replicated=True, controllers={"count": 1})
    complete(cluster)
    cluster.down()
    for member in cluster.services("etcd"):
        shutil.rmtree(member.folder / "data")
    with pytest.raises(ClusterError, match="etcd-0 has stopped: the disks of etcd-0 and etcd-1 and etcd-2 are empty"):
        cluster.start()
    stop_all(cluster.services("controller") + cluster.services("etcd"))
    for member in cluster.services("etcd"):
        (member.folder / "has-served").unlink()
    eventually(lambda: not any(map(cluster.warning, cluster.services("garage"))))
    for service in cluster.local_services():
        service.start()
    controller = cluster.service("controller-0")
    eventually(lambda: "etcd is empty, though this cluster has run before" in controller.log.read_text())
    controller.stop()
    cluster.down(erase=True)


def test_clusters_that_share_a_folder_or_follow_an_erased_one_keep_their_own_jobs(start_cluster, tmp_path):
    erased, other = (start_cluster(stores={"checkpoints": str(tmp_path)}) for _ in range(2))
    complete(erased, 2, submission_id="nightly")
    theirs = complete(other, 3, submission_id="nightly")
    await_archived(erased)
    said = run_command("down", "--erase", "-C", erased.directory, cwd=tmp_path).stdout
    assert f"What it stored in {tmp_path} is still there" in said
    pages = set(tmp_path.glob("archive/*"))

    new = start_cluster(stores={"checkpoints": str(tmp_path)})
    ours = complete(new, 4)
    await_archived(new)
    await_archived(other)
    for folder in set(tmp_path.glob("archive/*")) - pages:
        shutil.rmtree(folder)
    for cluster, job in (new, ours), (other, theirs):
        cluster.restart(cluster.services("controller"))
        assert digests(cluster) == [job]


async def test_an_empty_etcd_is_not_believed_while_the_checkpoint_store_is_down():
    settings = SimpleNamespace(deployment="ours", records=EtcdSpec([], "", "", ""))
    ownership = Ownership(settings, mock.Mock(**{"get.side_effect": BlobsError("down")}), mock.Mock(), False)
    with pytest.raises(RecordsError):
        await ownership.load(mock.AsyncMock(**{"load.return_value": {}}))


def test_records_on_a_network_file_system_are_refused_before_anything_is_stored(tmp_path, monkeypatch):
    device = tmp_path.stat().st_dev
    monkeypatch.setattr(mounts, "MOUNTS", tmp_path / "mountinfo")
    mounts.MOUNTS.write_text(f"36 35 {os.major(device)}:{os.minor(device)} / /home rw shared:1 - nfs4 files:/home rw\n")
    with pytest.raises(ClusterError, match=r"network file system \(nfs4\)"):
        up(ClusterConfig(directory=str(tmp_path / "cluster")))
    assert not (tmp_path / "cluster/records").exists()


def start_and_save(client):
    job = client.submit(CHAIN, {"iterations": 10**6}, workers=1, policy="fixed").id
    eventually(lambda: client.job(job).saved, 60)
    return job


def suspend(client, job):
    client.suspend(job)
    eventually(lambda: client.job(job).state == "suspended", 60)
    return client.job(job).saved


def first_iterations(cluster, job):
    """Of the job's attempts but for its first. None stands for its setup."""
    lines = [json.loads(line) for path in cluster.history.glob("contr*") for line in path.read_text().splitlines()]
    terms = [line for line in lines if line["e"] == "term" and line["job"] == job]
    return {term["restore"] and term["restore"]["iteration"] for term in terms}


def test_after_the_loss_of_the_records_each_job_comes_back_or_is_named(start_cluster):
    cluster = start_cluster()
    with cluster.client() as client:
        saved = suspend(client, suspended := start_and_save(client))
    completed, digest = complete(cluster)
    cluster.down()
    (unknown := cluster.directory / "checkpoints/jobs/j0123456789.a/state").mkdir(parents=True)
    (unknown / "000000000005-1-a").write_bytes(b"of a job that was running")
    shutil.rmtree(cluster.directory / "records")
    with accepting_loss(cluster), cluster.client() as client:
        eventually(lambda: "no records: jobs/j0123456789.a/. " in warnings(cluster))
        assert client.answer(completed).digest == digest
        assert (client.job(suspended).state, client.job(suspended).saved) == ("suspended", saved)
        client.resume(suspended)
        eventually(lambda: client.job(suspended).saved > saved, 60)
        assert first_iterations(cluster, suspended) == {saved}
        client.cancel(suspended)


def test_jobs_wait_for_a_store_whose_mark_was_copied_before_their_checkpoints(start_cluster, tmp_path):
    cluster = start_cluster()
    with cluster.client() as client:
        jobs = {job: suspend(client, job) for job in [start_and_save(client) for _ in range(3)]}
    cluster.down()
    store, old = cluster.directory / "checkpoints", tmp_path / "old"
    shutil.copytree(store.rename(old), store)
    for job, folder in zip(jobs, ["state", "written", "state"], strict=True):
        shutil.rmtree(next(store.glob(f"jobs/{job}*/{folder}")))
    *patient, impatient = jobs
    with up(cluster.config).client() as client:
        for job in jobs:
            client.resume(job)
        eventually(lambda: all(job in warnings(cluster) for job in jobs), 60)
        assert all("waits for its checkpoint" in client.job(job).reason and not client.seats(job) for job in jobs)
        client.resume(impatient)
        eventually(lambda: None in first_iterations(cluster, impatient), 60)
        shutil.copytree(old / "jobs", store / "jobs", dirs_exist_ok=True)
        for job in patient:
            eventually(lambda job=job: client.job(job).saved > jobs[job], 60)
            assert first_iterations(cluster, job) == {jobs[job]}


@pytest.mark.parametrize("late", ["mapped", "jobs/*/code*"])
def test_commands_warn_while_a_copied_store_lacks_a_jobs_libraries_or_code(late, start_cluster, tmp_path):
    cluster = start_cluster()
    with cluster.client() as client:
        suspend(client, job := start_and_save(client))
    cluster.down()
    store, old = cluster.directory / "checkpoints", tmp_path / "old"
    shutil.copytree(store.rename(old), store)
    for path in list(store.glob(late)):
        path.rename(tmp_path / path.name)
    with up(cluster.config).client() as client:
        client.resume(job)
        eventually(lambda: "half copied" in warnings(cluster), 25)
        for path in old.glob(late):
            (tmp_path / path.name).rename(store / path.relative_to(old))
        eventually(lambda: "half copied" not in warnings(cluster), 60)


@pytest.mark.parametrize(
    ("spoil", "cause"),
    [
        (lambda data: data[:6000], "sqlite is damaged beyond repair"),
        (lambda data: data.replace(b"ebbtide-", b"ebbtidx-"), "every copy of owner is damaged"),
    ],
)
def test_up_does_not_wait_for_records_that_no_controller_can_use(cluster, spoil, cause):
    cluster.down()
    (database,) = (cluster.directory / "records").glob("*.sqlite")
    database.write_bytes(spoil(sound := database.read_bytes()))
    with pytest.raises(ClusterError, match=f"no controller can lead.*{cause}"):
        up(cluster.config)
    (database,) = (cluster.directory / "records").glob("*.sqlite")
    database.write_bytes(sound)
    up(cluster.config)
