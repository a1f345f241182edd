"""Workers, coordinators and machines fail under a real job."""

import os
import signal

import pytest

from ebbtide.base.history import History
from ebbtide.cloud.simulated.messages import Preempt
from ebbtide.cluster.processes import identify
from tests.campaign.clients import churn
from tests.campaign.injector import Injector
from tests.conftest import eventually


@pytest.mark.parametrize("fault", ["isolate_machine", "pause_machine"])
def test_a_silent_machine_does_not_hold_up_its_peers(fault, start_scenario):
    """A machine stops answering, with its sockets still open, while its neighbours wait for its edges."""
    scenario = start_scenario()
    home = scenario.members("coordinator")[0].machine
    victim = next(task for task in scenario.members() if task.machine != home)
    assert scenario.injector.task(fault, scenario.job, victim, for_s=3600)
    scenario.await_recovery(rollbacks=1)
    assert victim.machine not in scenario.status.machines
    scenario.assert_ends_right(rollbacks=1)


def test_a_signal_to_one_worker_neither_ends_nor_fails_the_job(start_scenario):
    """One worker is interrupted, terminated and killed in turn. Each costs one rollback, and no machine."""
    scenario = start_scenario()
    machines = set(scenario.status.machines)
    for rollbacks, number in enumerate((signal.SIGINT, signal.SIGTERM, signal.SIGKILL), 1):
        os.kill(scenario.members()[rollbacks].pid, number)
        scenario.await_recovery(rollbacks)
        assert (scenario.status.state, set(scenario.status.machines)) == ("running", machines)
    assert len(scenario.recorded("controller", "lost")) <= 3  # fewer if the coordinator's word came before the agent's
    assert scenario.recorded("cloud", "ended") == []
    scenario.assert_ends_right(rollbacks=3)


def test_the_job_outlives_its_first_worker_its_coordinator_and_their_machine(start_scenario):
    """No process is so special that the job cannot do without it."""
    scenario = start_scenario()
    victims = [("kill_worker", "worker"), ("kill_coordinator", "coordinator"), ("kill_machine", "coordinator")]
    for rollbacks, (fault, role) in enumerate(victims, 1):
        assert scenario.injector.task(fault, scenario.job, min(scenario.members(role), key=lambda task: task.seat))
        scenario.await_recovery(rollbacks)
    scenario.assert_ends_right(rollbacks=3)


@pytest.mark.story
def test_a_preemption_notice_empties_the_machine_with_no_rollback(start_scenario):
    scenario = start_scenario()
    coordinator = scenario.members("coordinator")[0]
    assert scenario.injector.strike(Preempt(coordinator.machine, notice_s=1200))
    (ended,) = eventually(lambda: scenario.recorded("cloud", "ended", machine=coordinator.machine), 90)
    assert ended["why"] == "terminated" and scenario.members("coordinator")[0].machine != coordinator.machine
    scenario.assert_ends_right(rollbacks=0)


def test_a_job_that_cannot_leave_a_preempted_machine_saves_during_the_notice(start_cluster, tmp_path):
    cluster = start_cluster(cloud={"quota": 1}, tuning={"save_every_s": 100_000})
    client, brake = cluster.client(), tmp_path / "brake"
    brake.touch()
    job = churn(100_000, 2, 64).submit(client, 0.02, brake=str(brake))
    before = eventually(lambda: (status := client.job(job)).iteration > 3 and status, 90)
    assert before.saved is None
    assert Injector(cluster, History("injector", cluster.history)).strike(Preempt(*before.machines, notice_s=1200))
    eventually(lambda: (client.job(job).saved or 0) >= before.iteration, 50)


@pytest.mark.story
def test_going_down_leaves_no_machine_whether_booting_working_or_draining(start_scenario):
    """The cloud's own statement must show every machine as ended at our request, before the cloud itself stops."""
    scenario = start_scenario(cloud={"boot_s": [60, 60]})
    pids = [task.pid for task in scenario.members()]
    processes = list(map(identify, pids))
    scenario.client.drain(scenario.members()[0].machine)
    scenario.client.scale(scenario.job, 12)
    eventually(lambda: {"booting", "up", "draining"} <= {machine.state for machine in scenario.client.machines()})
    assert scenario.cluster.down().suspended == [scenario.job]
    ended = {event["machine"] for event in scenario.recorded("cloud", "ended", why="terminated")}
    assert ended == {event["machine"] for event in scenario.recorded("cloud", "requested")}
    assert not any(process.alive for process in processes)
