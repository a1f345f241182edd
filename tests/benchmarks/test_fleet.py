"""The fleet's solvers give one answer under MPI and Ebbtide, and its report holds them to the references."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from statistics import fmean

import pytest

from benchmarks.fleet.jobs import JOBS
from benchmarks.fleet.references import HERE, TOLERANCE, read_references
from benchmarks.fleet.report import report
from benchmarks.fleet.run import FleetRun, JobRun
from benchmarks.fleet.samples import Sample
from benchmarks.fleet.simulated import simulate_fleet
from ebbtide.job.process.environment import ENVIRONMENT

# Makes every job small, at the end of a copy of jobs.py.
SHRINKING = """
from dataclasses import replace
for name, job in JOBS.items():
    JOBS[name] = replace(job, tiles=4, steps=3, serial=min(job.serial, 5), iterations_a_minute=3)
"""
ON_MPI = [Path(sys.executable).with_name("mpiexec"), "-n", "2", sys.executable, "on_mpi.py"]
RUN = "import sys, ebbtide, on_ebbtide; print([ebbtide.run(on_ebbtide.Solve, sys.argv[1], 3).result])"


@pytest.mark.parametrize("name", {job.solver: name for name, job in JOBS.items()}.values())
def test_two_ranks_and_four_blocks_give_one_answer(name, tmp_path):
    folder = shutil.copytree(HERE, tmp_path / "fleet")
    (folder / "jobs.py").write_text((HERE / "jobs.py").read_text() + SHRINKING)

    def answer(*command):
        return json.loads(subprocess.check_output([*command, name, "1"], cwd=folder, env=os.environ | ENVIRONMENT))[-1]

    expected = answer(*ON_MPI)
    assert expected > 0 and answer(sys.executable, "-c", RUN) == pytest.approx(expected, rel=TOLERANCE)


@pytest.mark.parametrize(
    ("time_s", "error", "worker_s", "verdict"),
    [
        (109, 0, {"fast": 800}, "ok"),
        (111, 0, {"fast": 800}, "LATE"),
        (131, 0, {"fast": 400, "slow": 400}, "ok"),
        (133, 0, {"fast": 400, "slow": 400}, "LATE"),
        (90, 1e-7, {"fast": 800}, "WRONG ANSWER"),
        (90, 0, {"fast": 400, "other": 400}, "no reference"),
    ],
)
def test_a_job_is_held_to_mpiexec_on_the_machines_that_it_used(capsys, time_s, error, worker_s, verdict):
    samples = [
        Sample("shield", 2, host, seconds, 480) for host, seconds in (("fast", 95), ("fast", 105), ("slow", 150))
    ]
    answer = read_references(HERE / "references.jsonl", {"shield": 2})["shield"].answer * (1 + error)
    job = JobRun("shield", 2, "completed", answer, time_s, 100, 1.1, 480, 100, worker_s, 1, 0, 0, 0)
    assert report(FleetRun("fixed", 2, 0, 0, [1], 1, 0, [job]), samples) == (verdict == "ok")
    assert f"| {verdict} |" in capsys.readouterr().out


@pytest.mark.parametrize("job", JOBS.values(), ids=JOBS)
def test_the_samples_before_and_after_a_run_have_the_mean_load_of_the_whole(job):
    iterations = job.minutes * job.iterations_a_minute
    sampled = [job.load(iteration) for offset in (0.25, 0.75) for iteration in job.sample(iterations, offset)]
    assert fmean(sampled) == pytest.approx(fmean(map(job.load, range(iterations))), rel=0.005)


def test_a_simulated_job_of_the_fleet_takes_about_its_mpi_time_at_fixed_size():
    minutes = {"shield": 3, "groundwater": 3}
    mpi = read_references(HERE / "references.jsonl", minutes)
    for job in simulate_fleet(HERE / "references.jsonl", minutes, "fixed", 0, 0.001).jobs:
        assert 0.98 < (job.finished_s - job.started_s) / mpi[job.name].seconds[1] < 1.07
