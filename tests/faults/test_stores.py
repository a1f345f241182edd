"""The checkpoint store fills up, goes away and spoils what it holds; and the whole cluster dies at once."""

import resource
import time

import pytest

from benchmarks import faults
from benchmarks.faults_blows import Injector
from benchmarks.faults_load import churn
from benchmarks.faults_reads import differences
from ebbtide.audit import audit
from ebbtide.cloud.simulated.messages import LoseReply
from ebbtide.history import History
from tests.conftest import eventually, quick_cluster


def delayed(scene, cause):
    """Saving stops, visibly, and the job goes on."""
    assert cause in eventually(lambda: scene.status.save_trouble)
    before = scene.status
    eventually(lambda: scene.status.iteration > before.iteration + 8)
    assert scene.status.saved == before.saved


def test_a_store_with_no_room_delays_saving_and_loses_nothing(stage):
    scene = stage(words=16_000)
    writer, unlimited = scene.members("coordinator")[0].pid, resource.RLIM_INFINITY
    # A limit on file size makes writes fail part way, as a full disk does, and takes no privilege.
    resource.prlimit(writer, resource.RLIMIT_FSIZE, (1 << 20, unlimited))
    delayed(scene, "too large")
    scene.scale(3)
    resource.prlimit(writer, resource.RLIMIT_FSIZE, (unlimited, unlimited))
    scene.saves()
    assert scene.status.save_trouble is None
    scene.ends_right(rollbacks=0)


def test_a_crash_while_the_store_is_away_waits_for_it_and_discards_nothing(stage):
    scene = stage()
    store = scene.cluster.directory / "checkpoints"
    away = store.rename(store.with_name("away"))
    delayed(scene, "checkpoints")
    saved = scene.status.saved
    assert scene.injector.seat("kill_worker", scene.job, scene.members()[0])
    eventually(lambda: scene.status.rollbacks and scene.status.save_trouble)
    away.rename(store)
    scene.saves()
    assert [term["restore"]["iteration"] for term in scene.recorded("controller", "term")] == [saved]
    scene.ends_right(rollbacks=1)


@pytest.mark.parametrize("spoilt", [1, 2])
def test_a_damaged_checkpoint_is_never_restored(spoilt, stage):
    """The job goes back to the one before, or with both spoilt to its setup."""
    scene = stage()
    scene.saves()
    scene.client.suspend(scene.job)
    eventually(lambda: scene.status.state == "suspended")
    older, newer = (event["iteration"] for event in scene.recorded("controller", "saved")[-2:])
    for iteration in [older, newer][-spoilt:]:
        objects = (scene.cluster.directory / "checkpoints/jobs" / scene.job / "state").glob(f"{iteration:012d}-*")
        path = max(objects, key=lambda path: path.stat().st_size)
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    scene.injector.record("damage_checkpoint", time.time(), None, jobs=[scene.job])
    scene.client.resume(scene.job)
    scene.saves()
    restore = scene.recorded("controller", "term")[-1]["restore"]
    assert (restore and restore["iteration"]) == (older if spoilt == 1 else None)
    scene.ends_right(rollbacks=scene.status.rollbacks)


@pytest.mark.parametrize("replicated", [False, True])
def test_after_the_whole_cluster_dies_the_job_resumes_from_its_last_saved_iteration(replicated, stage):
    scene = stage(replicated=replicated)
    saved = scene.status.saved
    scene.injector.blackout()
    scene.recovers(rollbacks=1)
    assert scene.recorded("worker", "restoring")[0]["iteration"] >= saved
    scene.ends_right(rollbacks=1)


def test_a_launch_in_doubt_when_the_whole_cluster_dies_is_not_granted_again(tmp_path):
    with quick_cluster(tmp_path, cloud={"boot_s": [3, 3]}) as cluster, cluster.client() as client:
        injector, order = Injector(cluster, History("injector", cluster.history)), churn(20, 2)
        assert injector.strike(LoseReply())
        job = order.submit(client)
        eventually(lambda: injector.recorded("cloud", "requested"))
        injector.blackout()
        assert client.wait(job, 200).state == "completed"
        assert differences(client, job, order.reference()) == []
    assert audit(cluster.history).complaints == []


def test_a_short_campaign_breaks_no_promise(tmp_path):
    with faults.start(tmp_path, seed=1) as cluster:
        troubles = faults.campaign(cluster, seed=1, faults=40, jobs=4, iterations=100, blackout_every=50)
    verdict = audit(cluster.history)
    assert troubles + verdict.complaints + faults.crashes(cluster) == []
    assert verdict.faults.struck >= 40 and verdict.faults.in_handoff
