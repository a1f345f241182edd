"""Controllers and the cloud hang, die and come back under a real job, which must not notice."""

import contextlib
import time
from pathlib import Path

import pytest

from ebbtide.base import linux
from ebbtide.cluster.processes import identify
from ebbtide.directory.attempts import remove_attempts
from tests.conftest import eventually

SILENCE_S = 8.0  # well past the 5 s after which a machine is given up


def test_a_hung_cloud_or_a_paused_controller_gets_nobody_declared_dead(start_scenario):
    """First a launch call hangs, and then the only controller is frozen, each for longer than the heartbeat's limit."""
    scenario = start_scenario()
    cloud = scenario.cluster.service("cloud")
    cloud.pause()
    since, key = time.time(), scenario.client.scale(scenario.job, 12).key
    eventually(lambda: scenario.recorded("controller", "launch", since))
    time.sleep(SILENCE_S)
    scenario.await_checkpoint()
    cloud.resume()
    assert scenario.client.wait_scaled(scenario.job, key, 90).state == "granted"

    machines, since = scenario.status.machines, time.time()
    scenario.injector.service("pause_controller", scenario.cluster.leader(), SILENCE_S)
    assert scenario.recorded("coordinator", "iteration", since + 1.0)
    scenario.await_checkpoint()
    assert scenario.status.machines == machines and not scenario.recorded("controller", "lost")
    scenario.assert_ends_right(rollbacks=0)


def test_a_successor_finishes_a_release_from_each_of_its_steps(start_scenario):
    """The leader is killed after a drain's record, after its assignment, in its switch, and while it terminates."""
    scenario = start_scenario(controllers={"count": 2})
    cloud = scenario.cluster.service("cloud")
    steps = [("controller", "request"), ("controller", "assignment"), ("worker", "gave"), ("controller", "terminate")]
    for role, kind in steps:
        leader, machine = scenario.cluster.leader(), scenario.members()[0].machine
        if kind == "terminate":
            scenario.client.set_pool(spare_machines=2)  # since a paused cloud boots nothing
            eventually(lambda: sum(view.state == "up" and not view.jobs for view in scenario.client.machines()) >= 2)
            cloud.pause()
        since = time.time()
        scenario.client.drain(machine)
        facts = {"machines": [machine]} if kind == "terminate" else {}
        eventually(lambda: scenario.recorded(role, kind, since, **facts))  # noqa: B023
        scenario.injector.service("kill_controller", leader, 0.0)
        cloud.resume()
        eventually(lambda: scenario.recorded("cloud", "ended", machine=machine, why="terminated"), 120)  # noqa: B023
    scenario.scale(3)
    scenario.assert_ends_right(rollbacks=0)


def test_a_machine_that_is_released_while_the_cloud_hangs_powers_itself_off(start_scenario):
    scenario = start_scenario()
    scenario.client.set_pool(spare_machines=2)  # since a paused cloud boots nothing
    eventually(lambda: sum(view.state == "up" and not view.jobs for view in scenario.client.machines()) >= 2)
    cloud, machine = scenario.cluster.service("cloud"), scenario.members()[0].machine
    cloud.pause()
    scenario.client.drain(machine)
    (ending,) = eventually(lambda: scenario.recorded("agent", "powering_off"), 60)
    cloud.resume()
    assert ending["why"] == "released by the controller"
    eventually(lambda: scenario.recorded("cloud", "ended", machine=machine))
    scenario.assert_ends_right(rollbacks=0)


@pytest.mark.story
def test_a_leader_that_wakes_after_a_takeover_has_no_effect(start_scenario):
    """It sleeps knowing of an idle machine. Its successor puts workers there, and then it wakes."""
    scenario = start_scenario(workers=4, controllers={"count": 2}, pool={"spare_machines": 1})
    eventually(lambda: sum(view.state == "up" for view in scenario.client.machines()) == 2)
    old, since = scenario.cluster.leader(), time.time()
    old.pause()
    eventually(lambda: scenario.recorded("controller", "leading", since))
    scenario.scale(8)
    machines, since = scenario.status.machines, time.time()
    old.resume()
    eventually(lambda: scenario.recorded("controller", "deposed", name=old.name))
    scenario.await_checkpoint()
    for kind in ("launch", "terminate", "assignment", "term"):
        assert scenario.recorded("controller", kind, since, name=old.name) == []
    assert scenario.status.machines == machines and scenario.cluster.leader() != old
    scenario.assert_ends_right(rollbacks=0)


def traced_below(workers):
    found = []
    for pid in (pid for worker in workers for pid in linux.with_descendants(worker.pid)):
        with contextlib.suppress(OSError):  # it has ended meanwhile
            found += [pid] * ("TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text())
    return found


def test_with_no_controller_the_ranks_of_a_replaced_attempt_end(start_scenario):
    """A machine that was cut off during a rollback finds its folder gone, and nobody to dismiss its workers."""
    scenario = start_scenario()
    workers = [identify(task.pid) for task in scenario.members()]
    (parent,) = Path(scenario.cluster.config.shared_folder).glob(f"*/{scenario.job}*")
    assert traced_below(workers)
    (controller := scenario.cluster.service("controller-0")).stop()
    remove_attempts(parent, 2)
    eventually(lambda: not traced_below(workers), 60)
    assert all(worker.alive for worker in workers)  # so it was not the machine's lease that ended them
    controller.start()
    scenario.assert_ends_right(rollbacks=1)
