"""How often a worker looks for its ranks' own sleeps."""

import asyncio
from types import SimpleNamespace

import pytest

from ebbtide.fabric.events import Counters
from ebbtide.launcher import metering


def sample_for(monkeypatch, seconds, is_asleep):
    """Runs a meter of one rank in virtual time. Returns the number of samples, and the sleep that they have counted."""
    run = SimpleNamespace(now=0.0, counted=[])

    def call_later(gap_s, callback):
        run.now, run.next = run.now + gap_s, callback

    def sample(_, interval_s):
        run.counted.append(interval_s * is_asleep(run.now))
        return is_asleep(run.now)

    monkeypatch.setattr(
        asyncio, "get_running_loop", lambda: SimpleNamespace(call_later=call_later, time=lambda: run.now)
    )
    monkeypatch.setattr(metering.OwnTime, "sample", sample)
    meter = metering.Meter(residents := {}, None)
    ports = SimpleNamespace(fabric=SimpleNamespace(counters=Counters))
    residents[0] = SimpleNamespace(rank=0, hooks=None, is_computing=False, ports=ports)
    meter.add(residents[0])
    while run.now < seconds:
        run.next()
    return len(run.counted), sum(run.counted)


def test_ranks_that_never_sleep_are_seldom_sampled(monkeypatch):
    samples, _ = sample_for(monkeypatch, 1000, lambda _: False)
    assert 1000 < samples < 1500  # one a second, and more in the first 100 s


@pytest.mark.parametrize(("sleep_s", "period_s"), [(0.02, 0.2), (0.05, 10), (1, 2), (1, 30), (5, 50), (100, 300)])
def test_sleeps_are_counted_to_within_a_hundredth_of_the_jobs_time(monkeypatch, sleep_s, period_s):
    _, counted_s = sample_for(monkeypatch, 3000, lambda now: -now % period_s < sleep_s)
    assert -0.01 < counted_s / 3000 - sleep_s / period_s < 0.005
