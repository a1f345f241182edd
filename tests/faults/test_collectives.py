"""Kills and resizes, under a job with many collectives, which cross the links between its machines."""

import pytest

from tests.campaign import clients
from tests.faults import tangle


@pytest.mark.heavy
def test_a_job_of_many_collectives_ends_right_while_its_links_break_and_change(start_scenario, monkeypatch):
    monkeypatch.setattr(clients, "JOBS", tangle.__file__)
    plan = clients.JobPlan(tangle.Chatterer, {"blocks": 24, "iterations": 600}, 20, "fixed", "key")
    scenario = start_scenario(plan=plan)

    def machines():
        return {member.machine for member in scenario.members()}

    def victim(has_root):
        """The worker of block 0, which is the root of every reduction, or one on another machine."""
        members = {member.seat: member for member in scenario.members()}
        root = members[scenario.recorded("coordinator", "epoch")[-1]["owners"][0]]
        return root if has_root else [member for member in members.values() if member.machine != root.machine][-1]

    faults = [(6, "kill_worker", True), (10, "kill_worker", False), (7, "kill_machine", True)]
    for rollbacks, (workers, fault, has_root) in enumerate(faults, 1):
        scenario.scale(workers)
        scenario.await_checkpoint()
        assert len(machines()) > 1
        assert scenario.injector.task(fault, scenario.job, victim(has_root))
        scenario.await_recovery(rollbacks)

    scenario.scale(20)
    scenario.await_checkpoint()
    assert len(machines()) > 4
    scenario.scale(6)
    scenario.assert_ends_right(rollbacks=3)
