"""What the specs, bundles and launches of earlier releases name still works."""

import pkgutil

import msgspec
import pytest

from ebbtide.autoscale.registry import make_policy
from ebbtide.cloud.ec2.launch import GuestSettings
from ebbtide.cloud.simulated import messages
from ebbtide.control.core import records
from ebbtide.control.core.sizing import Sizing
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol.agent_settings import Settings


@pytest.mark.parametrize("options", [{"cooldown": 1e10}, {"lower": 1e-12}])
def test_an_option_that_only_an_earlier_release_accepted_does_not_stop_the_controller(options):
    with pytest.raises(ValueError, match="from 1e-9 to 1e9"):
        make_policy("static", options)
    policy = Sizing(JobSpec("old", "old.py:Old", {}, 1, Limits(1, 1, 1), "static", options)).policy
    assert {key: getattr(policy, key) for key in options} == options


@pytest.mark.parametrize(
    "name",
    [
        "ebbtide.cloud.simulated.slowdown:watch",
        "ebbtide.job.position:tracker",
        "ebbtide.workload.costs:Costs",
        "ebbtide.workload.format:Kind",
        "ebbtide.workload.pacer:Pacer",
        "ebbtide.workload.spending:Computer",
        "ebbtide.workload.spending:Pacer",
    ],
)
def test_what_a_stored_replayed_job_imports_is_there(name):
    assert pkgutil.resolve_name(name)


@pytest.mark.parametrize("kind", [GuestSettings, Settings, messages.Launch, messages.Boot])
def test_a_cloud_that_was_started_before_an_upgrade_can_start_agents(kind):
    assert "enlistment" in [field.encode_name for field in msgspec.structs.fields(kind)]


def test_a_release_that_would_pass_over_todays_fields_refuses_the_records(monkeypatch):
    data = records.encode(records.ClockRecord())
    monkeypatch.setattr(records, "FORMAT", 4)  # as in b21e84fa
    with pytest.raises(ValueError, match="reads formats 1 to 4"):
        records.decode(records.CLOCK, data, records.ClockRecord)
