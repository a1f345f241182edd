"""A running cluster's disk fills up. The cause is shown, no service dies, and all goes on once there is room."""

import json

import pytest

import ebbtide
from ebbtide.client import RefusedError
from ebbtide.cluster import shutdown
from ebbtide.lab.audit import audit
from tests.conftest import eventually, globbed, quick_cluster, run_command
from tests.live import chain
from tests.live.chain import Chain
from tests.small_disk import SmallDisk, may_mount

TUNING = {"save_every_s": 0.3}
IMAGES_MIB = 400  # more room for a job that is saved whole, with the libraries that it maps
either_kind = pytest.mark.parametrize("state_only", [True, False], ids=["states", "images"])


def assert_right(client, job, iterations):
    assert client.wait(job, 120).state == "completed"
    assert client.answer(job).digest == ebbtide.run(Chain, iterations).digest


def process_ids(cluster):
    return {service.name: service.pid for service in cluster.services()}


@may_mount
def test_a_full_history_disk_stops_nothing_and_the_history_is_whole_afterwards(tmp_path):
    disk = SmallDisk(tmp_path / "history", 8)
    with quick_cluster(tmp_path, tuning=TUNING, controllers={"count": 2}) as cluster, cluster.client() as client:
        before, leader = process_ids(cluster), cluster.health(cluster.leader()).leader
        with disk.kept_full():
            job = client.submit(Chain, {"iterations": 400, "nap_s": 0.02}, workers=2, policy="fixed").id
            eventually(lambda: client.job(job).saved)
            assert client.wait_scaled(job, client.scale(job, 3).key, 60).state == "granted"
            assert "no space left for its history" in " ".join(eventually(client.warnings))
        assert_right(client, job, 400)
        assert client.job(job).rollbacks == 0
        eventually(lambda: not client.warnings())
        assert (process_ids(cluster), cluster.health(cluster.leader()).leader) == (before, leader)
    assert audit(cluster.history).complaints == []


@may_mount
@either_kind
def test_with_everything_on_one_full_disk_commands_answer_and_jobs_end_rightly_afterwards(tmp_path, state_only):
    disk = SmallDisk(tmp_path / "disk", 24 if state_only else 24 + IMAGES_MIB)
    with quick_cluster(disk.folder, tuning=TUNING) as cluster, cluster.client() as client:
        params = {"iterations": 300, "nap_s": 0.02, "state_only": state_only}
        job = client.submit(Chain, params, workers=2, policy="fixed").id
        eventually(lambda: client.job(job).saved)
        before = process_ids(cluster)
        with disk.kept_full():
            eventually(lambda: client.warnings() and client.job(job).save_trouble)
            for words in ["status", job], ["list"], ["machines"]:
                assert "disk is full" in run_command(*words, "-C", cluster.directory, cwd=tmp_path).stderr
            rows = json.loads(run_command("services", "--json", "-C", cluster.directory, cwd=tmp_path).stdout)
            assert all("disk is full" in row["warning"] for row in rows)
            assert [row["state"] for row in rows if row["name"] == "controller-0"] == ["leading"]
            assert process_ids(cluster) == before
            cluster.restart(cluster.services("controller"))
            assert client.set_pool(max_machines=7).max_machines == 7
        assert_right(client, job, 300)
        assert client.job(job).rollbacks == 0


@may_mount
@either_kind
def test_a_stopped_cluster_starts_on_a_full_disk_with_new_settings_and_deletes_a_job(tmp_path, state_only):
    disk = SmallDisk(tmp_path / "disk", 16 if state_only else 16 + IMAGES_MIB)
    with quick_cluster(disk.folder) as cluster, cluster.client() as client:
        assert_right(
            client, client.submit(Chain, {"iterations": 12, "state_only": state_only}, name="kept", workers=2).id, 12
        )
    with disk.kept_full(), quick_cluster(disk.folder, tuning=TUNING) as cluster, cluster.client() as client:
        assert_right(client, "kept", 12)
        run_command("delete", "kept", "-C", cluster.directory, cwd=tmp_path)
        eventually(lambda: not client.jobs() and not globbed(cluster.directory, "checkpoints/jobs/*/*"))


@may_mount
def test_a_store_with_room_for_two_checkpoints_lets_a_job_finish_and_refuses_a_copy_of_it(tmp_path):
    disk = SmallDisk(tmp_path / "disk", 40)
    params = {"iterations": 60, "nap_s": 0.02, "words": 240_000, "state_only": True}  # 7.3 MiB in all, and stored twice
    stores = {"checkpoints": str(disk.folder / "store")}
    with quick_cluster(tmp_path, tuning=TUNING, stores=stores) as cluster, cluster.client() as client:
        job = client.submit(Chain, params, workers=2, policy="fixed").id
        assert client.wait(job, 120).state == "completed"
        assert client.result(job) == chain.answer(*[31] * 60)
        with pytest.raises(RefusedError, match=f"nearly full.*needs 14.7 MiB.*{job}"):
            client.submit(Chain, params, workers=2, from_job=job)


@may_mount
def test_a_store_with_room_for_two_images_and_their_libraries_lets_a_job_save_and_finish(tmp_path):
    disk = SmallDisk(tmp_path / "disk", 300)  # 138 MiB of libraries, and the margin above on twice 61
    params = {"iterations": 600, "nap_s": 0.02, "words": 240_000}
    stores = {"checkpoints": str(disk.folder / "store")}
    with quick_cluster(tmp_path, tuning=TUNING, stores=stores) as cluster, cluster.client() as client:
        job, saves = client.submit(Chain, params, workers=2, policy="fixed").id, set()
        eventually(lambda: saves.add(client.job(job).saved) or len(saves - {None}) > 1, 120)
        assert client.wait(job, 120).state == "completed"
        assert client.result(job) == chain.answer(*[31] * 600)


@may_mount
@either_kind
def test_down_says_that_the_store_is_full_and_does_not_wait_long_for_room(tmp_path, monkeypatch, state_only):
    monkeypatch.setattr(shutdown, "FULL_STORE_S", 1.0)
    disk, said = SmallDisk(tmp_path / "disk", 8 if state_only else 8 + IMAGES_MIB), []
    settings = {"tuning": {**TUNING, "suspend_s": 10_000}, "stores": {"checkpoints": str(disk.folder / "store")}}
    with quick_cluster(tmp_path, **settings) as cluster, cluster.client() as client:
        params = {"iterations": 100_000, "nap_s": 0.02, "state_only": state_only}
        job = client.submit(Chain, params, workers=2, policy="fixed").id
        eventually(lambda: client.job(job).saved)
        with disk.kept_full():
            eventually(lambda: (status := client.job(job)).save_trouble and status.iteration > status.saved + 50)
            assert "store is full" in run_command("list", "-C", cluster.directory, cwd=tmp_path).stdout
            outcome = cluster.down(report=said.append)
    assert any("store is full. Make room" in line for line in said)
    assert "store is full" in outcome.unsaved[job]
