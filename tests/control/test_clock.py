"""The cluster's clock goes on from one leader to the next, whatever their hosts' wall clocks say."""

import time
from types import SimpleNamespace

import pytest

from ebbtide.cloud.provider import CloudError
from ebbtide.control.shell import clock
from ebbtide.control.shell.clock import CloudClock, ClusterClock
from ebbtide.scheduler.ledger_records import MACHINES
from tests.control.served import Rig
from tests.control.test_archive import ended, listed
from tests.control.world import World

HOUR_S = 3600.0
BILLED = {f"{MACHINES}m-1": b""}
either_way = pytest.mark.parametrize("step_s", [HOUR_S, -HOUR_S])


class Clocks:
    """Stands in for the cloud, and for the `time` module of whichever host leads."""

    CLOCK_BOOTTIME = 0

    def __init__(self) -> None:
        self.true = self.booted_at = 1_800_000_000.0
        self.wall_error_s = self.cloud_error_s = 0.0
        self.cloud_answers = True

    def time(self) -> float:
        return self.true + self.wall_error_s

    def clock_gettime(self, _: int) -> float:
        return self.true - self.booted_at

    async def now(self) -> float:
        if not self.cloud_answers:
            raise CloudError("no answer")
        return self.true + self.cloud_error_s

    async def start_controller(self) -> CloudClock:
        cloud = CloudClock(self)
        await cloud.read()
        return cloud


@pytest.fixture
def clocks(monkeypatch: pytest.MonkeyPatch) -> Clocks:
    monkeypatch.setattr(clock, "time", clocks := Clocks())
    return clocks


@either_way
async def test_a_standby_whose_host_has_another_time_adds_only_the_time_that_has_passed(clocks, step_s):
    records = BILLED | ClusterClock(await clocks.start_controller(), {}).reading()
    clocks.wall_error_s, clocks.booted_at = step_s, 0.0
    standby = await clocks.start_controller()
    clocks.true, clocks.cloud_answers = clocks.true + 600, False
    await standby.read()
    assert ClusterClock(standby, records).now() == clocks.true


@either_way
async def test_a_step_that_the_last_leader_saw_is_left_out_even_if_the_cloud_is_silent(clocks, step_s):
    leader = ClusterClock(await clocks.start_controller(), {})
    clocks.wall_error_s, clocks.cloud_answers = step_s, False
    records = BILLED | leader.reading()
    clocks.true += 20
    assert ClusterClock(await clocks.start_controller(), records).now() == clocks.true


@either_way
async def test_a_step_of_the_clouds_clock_is_followed_only_forwards_and_once_nothing_is_billed(clocks, step_s):
    leader = ClusterClock(cloud := await clocks.start_controller(), {})
    clocks.wall_error_s = clocks.cloud_error_s = step_s
    await cloud.read()
    records, recorded_at = leader.reading(), clocks.true
    clocks.true += 20
    assert ClusterClock(cloud, BILLED | records).now() == clocks.true
    assert ClusterClock(cloud, records).now() == max(clocks.true + step_s, recorded_at)


async def test_a_wall_clock_that_agrees_with_the_cloud_is_kept_exactly(clocks):
    clocks.cloud_error_s = -0.9
    assert ClusterClock(await clocks.start_controller(), BILLED).now() == clocks.true


@either_way
async def test_a_takeover_after_a_step_leaves_a_jobs_time_and_cost_true(rig: Rig, monkeypatch, step_s):
    began = time.monotonic()
    before = await rig.running()
    stepped = {"time": lambda: time.time() + step_s, "clock_gettime": time.clock_gettime}
    monkeypatch.setattr(clock, "time", SimpleNamespace(**stepped, CLOCK_BOOTTIME=time.CLOCK_BOOTTIME))
    await rig.start(rig.settings[1], leading=False)
    await rig.stop(rig.leader.name)
    rig.leader = rig.settings[1]
    await rig.await_health(rig.leader, leading=True)
    after = await rig.job(lambda status: status["state"] == "running")
    passed_s = time.monotonic() - began
    assert before["run_s"] < after["run_s"] < passed_s
    assert before["machine_minutes"] < after["machine_minutes"] < passed_s / 60


async def test_a_clock_that_is_set_forward_while_the_cluster_is_off_expires_no_job(monkeypatch):
    ended(world := World(retain_s=HOUR_S))
    world.run(1)
    monkeypatch.setattr(clock, "time", clocks := Clocks())
    clocks.true, clocks.cloud_answers = world.now, False
    world.store |= clock.ClusterClock(await clocks.start_controller(), world.store).reading()
    clocks.wall_error_s = 2 * HOUR_S
    world.now = clock.ClusterClock(await clocks.start_controller(), world.store).now()
    world.take_over()
    world.run(120)
    assert listed(world)
    assert world.core.keys.known
    world.run(HOUR_S)
    world.run(120)
    assert not listed(world) and not world.core.keys.known
