"""Warming up, on real workers."""

import sqlite3

import numpy as np

from tests.conftest import eventually
from tests.ranks.jobs import SlowFirstCall
from tests.ranks.rig import log_of, submit


def grow(client, name, folder):
    (folder / "brake").touch()
    job = submit(client, name, folder, workers=1)
    eventually(lambda: client.job(job).iteration > 2)
    client.scale(job, 2)
    ended = client.wait(job, timeout_s=100)
    assert ended.state == "completed", ended.error
    return job, client.result(job)


def test_a_newcomer_makes_its_slow_first_call_before_it_joins(client, folder):
    job, states = grow(client, "SlowFirstCall", folder)
    assert states[0]["seconds"][0] > SlowFirstCall.first_call_s
    assert max(seconds for state in states for seconds in state["seconds"][1:]) < SlowFirstCall.first_call_s / 2
    assert client.resizes(job)[0].pause_s < SlowFirstCall.first_call_s / 2


def test_warming_up_writes_and_prints_nothing(client, folder):
    np.zeros(4, np.int64).tofile(folder / "mapped")
    job, states = grow(client, "SlowFirstCallThatWrites", folder)
    iterations = len(states[0]["pids"])
    steps = sorted(f"{block} {iteration}" for block in range(4) for iteration in range(iterations))
    assert np.fromfile(folder / "mapped", np.int64).tolist() == [iterations] * 4
    assert sorted(line for (line,) in sqlite3.connect(folder / "database").execute("select * from steps")) == steps
    for name in ("descriptor", "by a program"):
        assert sorted((folder / name).read_text().splitlines()) == steps

    def printed():
        return sorted(line[8:] for line in log_of(client, job).splitlines() if line.startswith("printed "))

    eventually(lambda: printed() == steps)


def test_warming_up_writes_nothing_through_what_the_blocks_share(client, folder):
    _, states = grow(client, "SlowFirstCallThatShares", folder)
    steps = sorted(f"{block} {iteration}" for block in range(4) for iteration in range(len(states[0]["pids"])))
    assert sorted((folder / "descriptor").read_text().splitlines()) == steps
    assert all((folder / step).exists() for step in steps)
