"""See journal/bugs/claim-is-not-kept-whole.md."""

import pytest

from tests.cores import rig
from tests.cores.test_shared_machine import RELAXED, cores_had, machine  # noqa: F401
from tests.known_issues.shown import Shown, expect


@pytest.mark.xfail(strict=True, raises=Shown, reason="time that a job has left to its neighbour is not made up")
async def test_a_job_that_saves_each_second_gets_its_claim_beside_a_greedy_neighbour(machine, monkeypatch):  # noqa: F811
    monkeypatch.setattr(rig, "SAVE_EVERY_S", rig.SAVE_EVERY_S / 10)
    machine.submit("neighbour", 8, 1.0, {"helper": "spend", "block_s": 0.01}, speed=10)
    job = machine.submit("job", 2, 1.0, {"helper": "spend", "block_s": 0.02}, lag_s=RELAXED, speed=10)
    await machine.until(lambda: len(machine.events("iteration", "neighbour")) >= 2)
    await machine.advance(job, 5)
    cores = await cores_had(machine, "job", 6)
    expect(cores > 0.97, f"it got {cores:.2f} of its one core")
