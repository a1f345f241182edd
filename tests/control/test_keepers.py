"""The controller has a machine start a job's keeper again, if one that it still wants is gone."""

from types import SimpleNamespace

import pytest


@pytest.mark.parametrize("is_wanted", [True, False])
def test_a_keeper_that_was_dropped_and_wanted_again_between_two_reports_gets_its_credentials(
    world, monkeypatch, is_wanted
):
    job = world.core.jobs[world.start()]
    agents, machine, resent = world.core.agents, world.tasks(job.id)[0].machine, []

    def report(keepers):
        agents.apply_keepers(SimpleNamespace(machine=machine, keepers=keepers, kept_bytes=0, dropped_copies={}))

    agents.keep_copies(job.full_id, {machine})
    report({job.full_id: 7})
    agents.keep_copies(job.full_id, set())
    agents.keep_copies(job.full_id, {machine} if is_wanted else set())
    monkeypatch.setattr(type(world.core.outbox), "resend_orders", lambda _, machines: resent.extend(machines))
    report({})
    assert resent == [machine] * is_wanted
