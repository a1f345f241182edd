"""Kills and resizes, under a job with many collectives, which the machines' leaders settle."""

from ebbtide.runtime.collective_routes import FEW_LEADERS, choose_relays
from tests.campaign import clients
from tests.sim import tangle


def test_a_job_of_many_collectives_ends_right_while_its_node_leaders_die_and_change(start_scenario, monkeypatch):
    monkeypatch.setattr(clients, "JOBS", tangle.__file__)
    plan = clients.JobPlan(tangle.Chatterer, {"blocks": 24, "iterations": 600}, 20, "fixed", "key")
    scenario = start_scenario(plan=plan)

    def leaders_and_others():
        members = scenario.members()
        relays = choose_relays({member.seat: member.machine for member in members})
        return [one for one in members if one.seat not in relays], [one for one in members if one.seat in relays]

    faults = [(6, "kill_worker", True), (10, "kill_worker", False), (7, "kill_machine", True)]
    for rollbacks, (workers, fault, is_leader) in enumerate(faults, 1):
        scenario.scale(workers)
        scenario.await_checkpoint()
        node_leaders, others = leaders_and_others()
        assert 1 < len(node_leaders) <= FEW_LEADERS
        assert scenario.injector.task(fault, scenario.job, (node_leaders if is_leader else others)[-1])
        scenario.await_recovery(rollbacks)

    scenario.scale(20)
    scenario.await_checkpoint()
    assert len({member.machine for member in scenario.members()}) > FEW_LEADERS  # so the first leader settles them all
    scenario.scale(6)
    scenario.assert_ends_right(rollbacks=3)
