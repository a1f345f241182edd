"""Controllers and the cloud hang, die and come back under a real job, which must not notice."""

import time

from tests.conftest import eventually

SILENCE_S = 8.0  # well past the 5 s after which a machine is given up


def test_row_11_a_hung_cloud_or_a_paused_controller_gets_nobody_declared_dead(stage):
    """First a launch call hangs, and then the only controller is frozen, each for longer than the heartbeat's limit."""
    scene = stage()
    cloud = scene.cluster.service("cloud")
    cloud.pause()
    since, key = time.time(), scene.client.scale(scene.job, 12).key
    eventually(lambda: scene.recorded("controller", "launch", since))
    time.sleep(SILENCE_S)
    scene.saves()
    cloud.resume()
    assert scene.client.wait_scaled(scene.job, key, 90).state == "granted"

    machines, since = scene.status.machines, time.time()
    scene.injector.service("pause_controller", scene.cluster.leader(), SILENCE_S)
    assert scene.recorded("coordinator", "iteration", since + 1.0)
    scene.saves()
    assert scene.status.machines == machines and not scene.recorded("controller", "lost")
    scene.ends_right(rollbacks=0)


def test_row_12_a_successor_finishes_a_release_from_each_of_its_steps(stage):
    """The leader is killed after a drain's record, after its assignment, in its switch, and while it terminates."""
    scene = stage(controllers={"count": 2})
    cloud = scene.cluster.service("cloud")
    steps = [("controller", "request"), ("controller", "assignment"), ("worker", "gave"), ("controller", "terminate")]
    for role, kind in steps:
        leader, machine = scene.cluster.leader(), scene.members()[0].machine
        if kind == "terminate":
            scene.client.set_pool(spare_machines=2)  # since a paused cloud boots nothing
            eventually(lambda: sum(view.state == "up" and not view.jobs for view in scene.client.machines()) >= 2)
            cloud.pause()
        since = time.time()
        scene.client.drain(machine)
        facts = {"machines": [machine]} if kind == "terminate" else {}
        eventually(lambda: scene.recorded(role, kind, since, **facts))  # noqa: B023
        scene.injector.service("kill_controller", leader, 0.0)
        cloud.resume()
        eventually(lambda: scene.recorded("cloud", "ended", machine=machine, why="terminated"), 120)  # noqa: B023
    scene.scale(3)
    scene.ends_right(rollbacks=0)


def test_a_machine_that_is_released_while_the_cloud_hangs_powers_itself_off(stage):
    scene = stage()
    scene.client.set_pool(spare_machines=2)  # since a paused cloud boots nothing
    eventually(lambda: sum(view.state == "up" and not view.jobs for view in scene.client.machines()) >= 2)
    cloud, machine = scene.cluster.service("cloud"), scene.members()[0].machine
    cloud.pause()
    scene.client.drain(machine)
    (ending,) = eventually(lambda: scene.recorded("agent", "powering_off"), 60)
    cloud.resume()
    assert ending["why"] == "released by the controller"
    eventually(lambda: scene.recorded("cloud", "ended", machine=machine))
    scene.ends_right(rollbacks=0)


def test_row_13_a_leader_that_wakes_after_a_takeover_has_no_effect(stage):
    """It sleeps knowing of an idle machine. Its successor puts workers there, and then it wakes."""
    scene = stage(workers=4, controllers={"count": 2}, pool={"spare_machines": 1})
    eventually(lambda: sum(view.state == "up" for view in scene.client.machines()) == 2)
    old, since = scene.cluster.leader(), time.time()
    old.pause()
    eventually(lambda: scene.recorded("controller", "leading", since))
    scene.scale(8)
    machines, since = scene.status.machines, time.time()
    old.resume()
    eventually(lambda: scene.recorded("controller", "deposed", name=old.name))
    scene.saves()
    for kind in ("launch", "terminate", "assignment", "term"):
        assert scene.recorded("controller", kind, since, name=old.name) == []
    assert scene.status.machines == machines and scene.cluster.leader() != old
    scene.ends_right(rollbacks=0)
