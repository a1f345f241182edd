"""Real processes on the simulated cloud's spot market."""

from dataclasses import replace

import pytest

from ebbtide.cloud.simulated.messages import Reclaim
from ebbtide.cloud.spec import Wave
from ebbtide.lab.audit import audit
from tests.campaign.clients import churn
from tests.conftest import eventually, run_command

SMALL = {"type": "small", "spot": True, "slots": 2, "price": 0.8}
LARGE = {"type": "large", "spot": True, "slots": 4, "price": 1.4}
DEAR = {"type": "large", "slots": 4, "price": 4.0}


def offers(scenario):
    used = {task.machine for task in scenario.members()}
    return sorted(machine.offer for machine in scenario.client.machines() if machine.id in used)


def test_a_job_leaves_at_a_warning_for_machines_of_another_type_and_size(start_scenario):
    scenario = start_scenario(workers=4, cloud={"boot_s": [1, 3], "offers": [SMALL, LARGE, DEAR]})
    assert offers(scenario) == ["spot large"]
    assert scenario.injector.strike(Reclaim(Wave(warning_s=1e6, dry_s=0)))
    eventually(lambda: offers(scenario) == ["spot small"] * 2, 90)
    assert [machine.slots for machine in scenario.client.machines() if machine.used] == [2, 2]
    scenario.assert_ends_right(rollbacks=0)


@pytest.mark.long
def test_a_job_falls_back_on_demand_and_returns_and_the_bill_is_the_clouds(start_scenario, tmp_path):
    plan = replace(churn(600, 4), options={"stretch": 10})  # so that it has the slack for a move, however busy the host
    scenario = start_scenario(workers=4, plan=plan, speed=20, cloud={"boot_s": [1, 3], "offers": [LARGE, DEAR]})
    assert scenario.injector.strike(Reclaim(Wave(notice_s=2400, dry_s=400)))
    eventually(lambda: len(scenario.recorded("cloud", "ended")) >= 2 and offers(scenario) == ["spot large"], 150)
    scenario.assert_completes(rollbacks=0)
    eventually(lambda: not scenario.client.machines(), 60)
    bill, statement = scenario.client.cost(), scenario.injector.cloud(lambda provider: provider.statement())
    assert [machine.offer.spot for machine in statement.machines] == [True, False, True]
    for line in bill.markets:
        machines = [machine for machine in statement.machines if machine.offer.market == line.market]
        assert line.machine_minutes == pytest.approx(sum(m.minutes(statement.now_s) for m in machines), abs=2)
        assert line.money == pytest.approx(line.machine_minutes * machines[0].offer.price / 60)
    printed = run_command("cost", "-C", scenario.cluster.directory, cwd=tmp_path).stdout
    assert all(words in printed for words in ("MONEY", "spot large", "on-demand large", "boots", "idle", "rounding"))
    scenario.cluster.down()
    assert audit(scenario.cluster.history).complaints == []
