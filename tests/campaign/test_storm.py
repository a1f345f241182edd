"""The campaign aims at the faults that it demands."""

import random
from collections import Counter
from functools import partial
from types import SimpleNamespace
from unittest import mock

import pytest

from tests.campaign.sharing import ON_CORES, CoreStorm
from tests.campaign.storm import Storm
from tests.campaign.tally import is_inside


@pytest.mark.parametrize("purpose", ["move", "save"])
def test_a_lane_that_watches_every_job_strikes_a_programs_drain(purpose, tmp_path):
    def drain(_):
        with history.open("a") as lines:
            lines.write(f'{{"e":"hold","purpose":"{purpose}"}}\n')
        return storm._over.wait.call_count > 1

    (history := tmp_path / "coordinator.jsonl").touch()
    injector = mock.Mock(files=lambda *_, **__: [history], recorded=lambda *_, **__: [{"job": "program"}])
    injector.cluster.config.replicated = False
    client = injector.cluster.client()
    client.jobs.return_value = [SimpleNamespace(id="program")]
    client.seats.return_value = [SimpleNamespace(role="worker", state="member", pid=mock.sentinel.pid)]
    with mock.patch.object(Storm, "_repeat") as repeat:
        (storm := Storm(injector, 0, 1, local=True, blackout_every=0, gap_s=0)).heal()
    for lane in (call.args[0] for call in repeat.call_args_list):
        if isinstance(lane, partial):  # the others draw one job, or none
            storm._over = SimpleNamespace(wait=mock.Mock(side_effect=drain))
            lane(random.Random(0))
    assert injector.task.called, f"no fault was aimed at the drain for a {purpose}"


def idle_storm(kind):
    """A storm whose lanes are left for the test to run."""
    injector = mock.Mock(injected=Counter())
    injector.cluster.config.replicated = False
    with mock.patch.object(kind, "_repeat"):
        (storm := kind(injector, 0, 1, local=True, blackout_every=0, gap_s=0)).heal()
    storm._over = mock.Mock(**{"wait.return_value": False})
    return storm, injector


@pytest.mark.parametrize(("share", "added"), [(0.5, 1), (0.6, 0)])
def test_faults_are_added_besides_the_others_while_too_few_have_struck_in_mid_handoff(share, added):
    storm, injector = idle_storm(Storm)
    injector.local_worker.return_value = True
    storm._await_handoff = lambda _: ("job", mock.sentinel.task)
    storm._on_handoffs(SimpleNamespace(share=lambda: share), random.Random(0))
    assert injector.local_worker.call_count == len(storm._besides) == added


@pytest.mark.parametrize(("inside", "added"), [({"kill_worker"}, 1), ({"kill_controller"}, 0)])
def test_the_leader_is_paused_in_a_handoff_if_half_way_none_has_been_struck_in_one(inside, added):
    storm, injector = idle_storm(Storm)
    injector.injected["kill_worker"] = 1
    storm._await_handoff = lambda _: ("job", mock.sentinel.task)
    storm._on_handoffs(SimpleNamespace(share=lambda: 0.6, kinds_inside=inside), random.Random(0))
    assert injector.service.call_count == len(storm._besides) == added


@pytest.mark.parametrize(
    ("lines", "verdict"),
    [
        ({"prepare": 9, "change": 12}, True),
        ({"prepare": 9, "broken": 10.5}, True),
        ({"prepare": 9, "epoch": 9.9}, True),
        ({"prepare": 9, "change": 10.5}, False),
        ({"prepare": 8, "declined": 9}, False),
        ({"prepare": 10.5, "change": 12}, False),
        ({"prepare": 5}, False),
    ],
)
def test_the_tally_counts_only_faults_that_surely_fell_in_a_handoff(lines, verdict):
    assert is_inside({"at": 10, "by": 11}, [{"e": kind, "t": at} for kind, at in lines.items()]) == verdict


def test_each_fault_on_cores_strikes_before_its_lane_rests_and_has_a_victim_of_its_own(monkeypatch):
    storm, injector = idle_storm(CoreStorm)
    client, struck = injector.cluster.client(), {}
    client.jobs.return_value = [SimpleNamespace(id=job, name="", claim=1.0) for job in (1, 2, 3, 4, 5, 6)]
    client.seats = lambda job: [SimpleNamespace(pid=10 * job + machine, machine=f"m{machine}") for machine in (0, 1, 2)]
    monkeypatch.setattr("tests.campaign.sharing._table_of", lambda _: None)
    monkeypatch.setattr("tests.campaign.sharing._await_worker", lambda _, __, pids, ___: min(pids))
    monkeypatch.setattr("tests.campaign.sharing.time", SimpleNamespace(monotonic=lambda: 0.0))

    def strike(what, fault, job, task, _):
        injector.injected[what] += 1
        struck[what] = task.machine if fault in ("pause_machine", "kill_agent") else job

    storm._strike = strike
    for _ in ON_CORES:
        storm._on_cores(ON_CORES, random.Random(0))
    assert struck.keys() == ON_CORES.keys() and len(set(struck.values())) == len(ON_CORES)
    assert [bool(call.args[0]) for call in storm._over.wait.call_args_list] == [False] * 5 + [True]
