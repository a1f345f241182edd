"""The checkpoint store fills up, goes away and damages what it holds; and the whole cluster dies at once."""

import resource
import time

import pytest

from ebbtide.base.history import History
from ebbtide.cloud.simulated.messages import LoseReply
from ebbtide.lab.audit import audit
from tests.campaign.clients import churn
from tests.campaign.compare import differences
from tests.campaign.injector import Injector
from tests.campaign.run import campaign, crashes, start
from tests.conftest import eventually, globbed, quick_cluster
from tests.small_disk import SmallDisk, may_mount


def delayed(scenario, cause):
    """Saving stops, visibly, and the job goes on."""
    assert cause in eventually(lambda: scenario.status.save_trouble)
    before = scenario.status
    eventually(lambda: scenario.status.iteration > before.iteration + 8)
    assert scenario.status.saved == before.saved


def test_a_store_with_no_room_delays_saving_and_loses_nothing(start_scenario):
    scenario = start_scenario(plan=churn(600, 6, 16_000, state_only=True))  # whose states the coordinator stores
    writer, unlimited = scenario.members("coordinator")[0].pid, resource.RLIM_INFINITY
    # A limit on file size makes writes fail part way, as a full disk does, and takes no privilege.
    resource.prlimit(writer, resource.RLIMIT_FSIZE, (1 << 20, unlimited))
    delayed(scenario, "too large")
    scenario.scale(3)
    resource.prlimit(writer, resource.RLIMIT_FSIZE, (unlimited, unlimited))
    scenario.await_checkpoint()
    assert scenario.status.save_trouble is None
    scenario.assert_ends_right(rollbacks=0)


@may_mount
def test_a_full_store_delays_the_saving_of_images_and_a_crash_meanwhile_loses_nothing(start_scenario, tmp_path):
    disk = SmallDisk(tmp_path / "disk", 1000)
    scenario = start_scenario(words=16_000, stores={"checkpoints": str(disk.folder / "store")})
    with disk.kept_full():
        delayed(scenario, "full")
        scenario.scale(3)
        saved = scenario.status.saved
        assert scenario.injector.task("kill_worker", scenario.job, scenario.members()[0])
        eventually(lambda: (now := scenario.status).rollbacks and now.state == "running" and now.iteration > saved)
    scenario.await_checkpoint()
    assert scenario.status.save_trouble is None
    assert [term["restore"]["iteration"] for term in scenario.recorded("controller", "term")] == [saved]
    scenario.assert_ends_right(rollbacks=1)


def test_a_crash_while_the_store_is_away_waits_for_it_and_discards_nothing(start_scenario):
    scenario = start_scenario()
    store = scenario.cluster.directory / "checkpoints"
    away = store.rename(store.with_name("away"))
    delayed(scenario, "checkpoints")
    saved = scenario.status.saved
    assert scenario.injector.task("kill_worker", scenario.job, scenario.members()[0])
    eventually(lambda: scenario.status.rollbacks and scenario.status.save_trouble)
    away.rename(store)
    scenario.await_checkpoint()
    assert [term["restore"]["iteration"] for term in scenario.recorded("controller", "term")] == [saved]
    scenario.assert_ends_right(rollbacks=1)


@pytest.mark.parametrize("damaged", [1, 2])
def test_a_damaged_checkpoint_is_never_restored(damaged, start_scenario):
    """The job goes back to the one before, or with both damaged to its setup."""
    scenario = start_scenario()
    scenario.await_checkpoint()
    scenario.client.suspend(scenario.job)
    eventually(lambda: scenario.status.state == "suspended")
    older, newer = (event["iteration"] for event in scenario.recorded("controller", "saved")[-2:])
    for iteration in [older, newer][-damaged:]:
        objects = globbed(scenario.cluster.directory, f"checkpoints/jobs/{scenario.job}*/state/{iteration:012d}-*")
        path = max(objects, key=lambda path: path.stat().st_size)
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        for suffix in "", ".copy":
            path.with_suffix(suffix).write_bytes(content)
    scenario.injector.record("damage_checkpoint", time.time(), None, jobs=[scenario.job])
    scenario.client.resume(scenario.job)
    scenario.await_checkpoint()
    restore = scenario.recorded("controller", "term")[-1]["restore"]
    assert (restore and restore["iteration"]) == (older if damaged == 1 else None)
    scenario.assert_ends_right(rollbacks=scenario.status.rollbacks)


@pytest.mark.parametrize("replicated", [False, True])
@pytest.mark.story
def test_after_the_whole_cluster_dies_the_job_resumes_from_its_last_saved_iteration(replicated, start_scenario):
    scenario = start_scenario(replicated=replicated)
    saved = scenario.status.saved
    scenario.injector.blackout()
    scenario.await_recovery(rollbacks=1)
    assert scenario.recorded("worker", "restoring")[0]["iteration"] >= saved
    scenario.assert_ends_right(rollbacks=1)


def test_a_launch_in_doubt_when_the_whole_cluster_dies_is_not_granted_again(tmp_path):
    with quick_cluster(tmp_path, cloud={"boot_s": [3, 3]}) as cluster, cluster.client() as client:
        injector, plan = Injector(cluster, History("injector", cluster.history)), churn(20, 2)
        assert injector.strike(LoseReply())
        job = plan.submit(client)
        eventually(lambda: injector.recorded("cloud", "requested"))
        injector.blackout()
        assert client.wait(job, 200).state == "completed"
        assert differences(client, job, plan.reference()) == []
    assert audit(cluster.history).complaints == []


@pytest.mark.long
def test_a_short_campaign_breaks_no_promise(tmp_path):
    with start(tmp_path, seed=1) as cluster:
        problems = campaign(cluster, seed=1, faults=40, jobs=4, iterations=100, blackout_every=50)
    verdict = audit(cluster.history)
    assert problems + verdict.complaints + crashes(cluster) == []
    assert verdict.faults.struck >= 40 and verdict.faults.in_handoff
