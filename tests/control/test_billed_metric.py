"""The bill's metric can never fall, so it counts only the minutes that are certain."""

from unittest.mock import Mock

from ebbtide.control.shell import metrics
from tests.control.world import World


def test_the_bills_metric_leaves_out_the_minute_that_a_dead_machine_never_began(monkeypatch):
    monkeypatch.setattr(metrics, "generate_latest", lambda _: b"")
    (world := World()).start()
    timings, (machine,) = metrics.Timings(), world.cloud.live.values()
    world.run(machine.launched_at + 58 - world.now)
    world.cloud.capacity = 0
    world.kill_machine(machine.id, closing=False)
    world.run(3)
    metrics.render(timings, Mock(), world.core, world.core.fleet_sample(world.now))
    assert timings.billed_s == 60


def test_the_bills_metric_follows_a_living_machine_under_any_leader(monkeypatch):
    monkeypatch.setattr(metrics, "generate_latest", lambda _: b"")
    (world := World()).start()
    (machine,) = world.cloud.live.values()
    world.run(machine.launched_at + 63 - world.now)
    for _ in range(2):
        metrics.render(timings := metrics.Timings(), Mock(), world.core, world.core.fleet_sample(world.now))
        assert timings.billed_s == 120
        world.take_over()
        world.run(2)
