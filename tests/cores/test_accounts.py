"""What the audit is told of a worker's time on its core."""

import sys
from statistics import median

import pytest

from ebbtide.client.submission import JobConfig, prepare
from ebbtide.launcher.cores.worker_core import CoreUse
from ebbtide.launcher.metering import TICK_S, Meter
from tests.launcher.test_machine import machine  # noqa: F401

SPINS = """
import time
from mpi4py import MPI
until = time.monotonic() + 8
while time.monotonic() < until:
    sum(range(1_000_000))
    MPI.COMM_WORLD.Barrier()
"""


async def test_a_program_that_never_rests_computes_for_no_longer_than_it_has_its_core(machine, tmp_path):  # noqa: F811
    await machine.boot(1)
    (folder := tmp_path / "program").mkdir()
    (folder / "spins.py").write_text(SPINS)
    made = prepare(JobConfig(command=[sys.executable, "spins.py"], workers=1, directory=str(folder), name="spins"))
    job = machine.launch(made.spec, made.code, 1, None, environment=made.environment.variables)
    await machine.until(lambda: job.saved and job.saved.final)
    machine.audit_cores()


async def test_all_of_a_python_jobs_work_is_reported_though_its_rounds_are_shorter_than_a_tick(machine):  # noqa: F811
    await machine.boot(1)
    await machine.advance(machine.submit("short", 1, None, {"blocks": 2, "block_s": TICK_S / 8}), 100)
    assert median(round["work_s"] for round in machine.events("computed")) > 0.9 * TICK_S / 4
    machine.audit_cores()


@pytest.mark.parametrize(
    ("excess_ticks", "broken"),
    [([-0.8, 0.7, -0.5, 0.5], []), ([0.0, 0.2], [1]), ([-50, 1.2], [1]), ([-50, 0.4, 0.4, 0.4], [3])],
)
async def test_only_a_lagging_clock_excuses_work_beyond_a_rounds_spans(excess_ticks, broken):
    meter, use = Meter({}, None), CoreUse(1.0, 0.0, 0.0, 0.0, 1, [], runs_on=True)
    reported = [meter._within_spans_s(1.0 + ticks * TICK_S, use) for ticks in excess_ticks]
    assert [at for at, work_s in enumerate(reported) if work_s > 1.0 + 1e-9] == broken
