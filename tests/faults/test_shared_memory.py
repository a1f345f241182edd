"""Kills, stops and resizes, under a job whose ranks pass messages through shared memory all the time."""

import os
import signal
import time

import pytest

from tests.campaign import clients
from tests.campaign.leaks import segments_of
from tests.conftest import eventually
from tests.job import calls


@pytest.mark.heavy
def test_a_job_ends_right_and_leaves_no_shared_memory(start_scenario, monkeypatch):
    monkeypatch.setattr(clients, "JOBS", calls.__file__)
    params = {"blocks": 12, "iterations": 200, "sizes": [3, 9000]}
    scenario, seen = start_scenario(plan=clients.JobPlan(calls.Braked, params, 6, "fixed", "key")), set()

    def sharer():
        """A worker whose ranks have a segment. Also checks that no segment is in two machines."""
        machines = {}
        for member in scenario.members():
            for name in segments_of(member.pid):
                assert machines.setdefault(name, member.machine) == member.machine
        seen.update(machines)
        return next(member for member in scenario.members() if segments_of(member.pid))

    stopped = sharer()
    os.kill(stopped.pid, signal.SIGSTOP)
    time.sleep(0.3)
    os.kill(stopped.pid, signal.SIGCONT)
    scenario.await_checkpoint()
    for rollbacks, workers in enumerate((3, 5), 1):
        scenario.scale(workers)
        scenario.await_checkpoint()
        assert scenario.injector.task("kill_worker", scenario.job, sharer())
        scenario.await_recovery(rollbacks)
    scenario.assert_ends_right(rollbacks=2)
    eventually(lambda: not any(seen & segments_of(pid) for pid in os.listdir("/proc") if pid.isdigit()))
