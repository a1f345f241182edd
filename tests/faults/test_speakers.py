"""Kills and resizes, under a job with many collectives, which the machines' leaders settle."""

from benchmarks import faults_load
from ebbtide.runtime.relay import FEW_LEADERS, choose_relays
from tests.sim import tangle


def test_a_job_of_many_collectives_ends_right_while_its_speakers_die_and_change(stage, monkeypatch):
    monkeypatch.setattr(faults_load, "JOBS", tangle.__file__)
    order = faults_load.Order(tangle.Chatterer, {"blocks": 24, "iterations": 600}, 20, "fixed", "key")
    scene = stage(order=order)

    def cast():
        members = scene.members()
        relays = choose_relays({member.seat: member.machine for member in members})
        return [one for one in members if one.seat not in relays], [one for one in members if one.seat in relays]

    blows = [(6, "kill_worker", True), (10, "kill_worker", False), (7, "kill_machine", True)]
    for rollbacks, (workers, fault, speaks) in enumerate(blows, 1):
        scene.scale(workers)
        scene.saves()
        speakers, others = cast()
        assert 1 < len(speakers) <= FEW_LEADERS
        assert scene.injector.seat(fault, scene.job, (speakers if speaks else others)[-1])
        scene.recovers(rollbacks)

    scene.scale(20)
    scene.saves()
    assert len({member.machine for member in scene.members()}) > FEW_LEADERS  # so the first leader settles them all
    scene.scale(6)
    scene.ends_right(rollbacks=3)
