"""The fleet's solvers give one answer under MPI and Ebbtide, and its report holds them to the references."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from benchmarks.fleet import references
from benchmarks.fleet.__main__ import report
from benchmarks.fleet.jobs import JOBS
from benchmarks.fleet.references import HERE, TOLERANCE, Hardware, MpiRun, join_turns, read_references, run_turns
from benchmarks.fleet.run import FleetRun, JobRun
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
    ("time_s", "result", "minutes", "verdict"),
    [(109, 5.0, 2, "ok"), (111, 5.0, 2, "LATE"), (90, 5.000001, 2, "WRONG ANSWER"), (90, 5.0, 3, "no reference")],
)
def test_a_job_is_held_to_the_median_mpi_run_of_its_length(tmp_path, capsys, time_s, result, minutes, verdict):
    runs = [MpiRun("shield", Hardware("", 1, 1), [40, end_s], [200, 480], [2.0, 5.0]) for end_s in (150, 100, 95)]
    (path := tmp_path / "references.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(runs))
    job = JobRun("shield", minutes, "completed", result, time_s, 100, 1.1, 480, [8], 0, 0)
    assert report(FleetRun("fixed", 2, 0, 0, 0, 1, 0, [job]), path) == (verdict == "ok")
    assert f"| {verdict} |" in capsys.readouterr().out


def test_turns_hold_each_job_to_the_mean_of_unlike_machines(tmp_path, monkeypatch):
    minutes, paths = {"shield": 4, "burner": 2}, [tmp_path / "fast", tmp_path / "slow"]
    monkeypatch.setattr(references, "probe", lambda: Hardware("", 1, 1))
    for machine, took_s in enumerate((40, 80)):
        monkeypatch.setattr(references, "_mpiexec", lambda *_, s=took_s: [(references.time.time() + s, 5 * s, s, 0.0)])
        run_turns(minutes, machine, 2, paths[machine])
    join_turns(paths, tmp_path / "joined")
    joined, whole = (read_references(path, minutes) for path in (tmp_path / "joined", HERE / "references.jsonl"))
    for name, length in minutes.items():
        assert joined[name].seconds == pytest.approx([60 * length], abs=5) and whole[name].agrees(joined[name].answer)


def test_a_simulated_job_of_the_fleet_takes_about_its_mpi_time_at_fixed_size():
    minutes = {"shield": 3, "groundwater": 3}
    mpi = read_references(HERE / "references.jsonl", minutes)
    for job in simulate_fleet(HERE / "references.jsonl", minutes, "fixed", 0, 0.001).jobs:
        assert 0.98 < (job.finished_s - job.started_s) / mpi[job.name].seconds[1] < 1.07
