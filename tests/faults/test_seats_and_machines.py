"""Workers, coordinators and machines fail under a real job."""

import os
import signal

import pytest

from ebbtide.cloud.simulated.messages import Preempt
from ebbtide.cluster.processes import identify
from tests.conftest import eventually


@pytest.mark.parametrize("fault", ["isolate_machine", "pause_machine"])
def test_row_08_a_silent_machine_does_not_hold_up_its_peers(fault, stage):
    """A machine stops answering, with its sockets still open, while its neighbours wait for its edges."""
    scene = stage()
    home = scene.members("coordinator")[0].machine
    victim = next(seat for seat in scene.members() if seat.machine != home)
    assert scene.injector.seat(fault, scene.job, victim, for_s=3600)
    scene.recovers(rollbacks=1)
    assert victim.machine not in scene.status.machines
    scene.ends_right(rollbacks=1)


def test_row_09_a_signal_to_one_worker_neither_ends_nor_fails_the_job(stage):
    """One worker is interrupted, terminated and killed in turn. Each costs one rollback, and no machine."""
    scene = stage()
    machines = set(scene.status.machines)
    for rollbacks, number in enumerate((signal.SIGINT, signal.SIGTERM, signal.SIGKILL), 1):
        os.kill(scene.members()[rollbacks].pid, number)
        scene.recovers(rollbacks)
        assert (scene.status.state, set(scene.status.machines)) == ("running", machines)
    assert len(scene.recorded("controller", "lost")) <= 3  # fewer if the coordinator's word came before the agent's
    assert scene.recorded("cloud", "ended") == []
    scene.ends_right(rollbacks=3)


def test_row_10_the_job_outlives_its_first_worker_its_coordinator_and_their_machine(stage):
    """No process is so special that the job cannot do without it."""
    scene = stage()
    victims = [("kill_worker", "worker"), ("kill_coordinator", "coordinator"), ("kill_machine", "coordinator")]
    for rollbacks, (fault, role) in enumerate(victims, 1):
        assert scene.injector.seat(fault, scene.job, min(scene.members(role), key=lambda seat: seat.seat))
        scene.recovers(rollbacks)
    scene.ends_right(rollbacks=3)


def test_a_preemption_notice_empties_the_machine_with_no_rollback(stage):
    scene = stage()
    coordinator = scene.members("coordinator")[0]
    assert scene.injector.strike(Preempt(coordinator.machine, notice_s=1200))
    (ended,) = eventually(lambda: scene.recorded("cloud", "ended", machine=coordinator.machine), 90)
    assert ended["why"] == "terminated" and scene.members("coordinator")[0].machine != coordinator.machine
    scene.ends_right(rollbacks=0)


def test_row_20_going_down_leaves_no_machine_whether_booting_working_or_draining(stage):
    """The cloud's own books must show every machine as ended at our request, before the cloud itself stops."""
    scene = stage(cloud={"boot_s": [60, 60]})
    pids = [seat.pid for seat in scene.members()]
    processes = list(map(identify, pids))
    scene.client.drain(scene.members()[0].machine)
    scene.client.scale(scene.job, 12)
    eventually(lambda: {"booting", "up", "draining"} <= {machine.state for machine in scene.client.machines()})
    assert scene.cluster.down().suspended == [scene.job]
    ended = {event["machine"] for event in scene.recorded("cloud", "ended", why="terminated")}
    assert ended == {event["machine"] for event in scene.recorded("cloud", "requested")}
    assert not any(process.alive for process in processes)
