"""The benchmark of the bill: its arithmetic, its mixes, and one whole run of the smallest."""

import subprocess
import sys

import msgspec
import pytest
from msgspec import structs

from benchmarks.bill.cases import pilot
from benchmarks.bill.mixes import MIXES, cores_of
from benchmarks.bill.records import FleetRun, JobRun, Run
from benchmarks.bill.report import Scores, report
from benchmarks.common import ROOT

JOB = JobRun("a", "tight", 6, [], 9, 2, 205, 3, 200, 1, 2, 0, 0, 0)


def run_of(job, slowness=1.0):
    """Seven machine-minutes of four cores, for a job that takes 200 s on six cores under `mpiexec`."""
    fleet = FleetRun(7, 400, 20, 5, 2, [2], {"ranks": 1000, "workers": 30, "disk": 2}, [job])
    return Run(4, 1, 60, slowness, fleet, {"a": [190, 210]}, {"a": 900})


def test_the_bill_is_held_against_packed_cores_and_against_whole_machines():
    scores = Scores(run_of(JOB))
    assert (scores.billed, scores.packed, scores.floor) == (7 * 60 * 4, 6 * 200, 900)
    assert scores.whole == 2 * 5 * 60 * 4  # two machines, for a boot and 200 s, by the started minute
    parts = scores.where_it_went()
    assert (parts["booting"], parts["rounding"], parts["idle beside waiting ranks"]) == (80, 80, 468)


@pytest.mark.parametrize(
    ("changes", "passes"),
    [
        ({}, True),
        ({"queued_s": 100}, True),
        ({"start_s": 13}, False),
        ({"end_s": 14}, False),
        ({"iterating_s": 250, "slowness": 1.3}, True),
        ({"iterating_s": 250}, False),
        ({"faults": ["1.0 for 2.0"]}, False),
    ],
)
def test_a_job_is_judged_from_its_start_to_its_result_by_the_machines_that_it_used(changes, passes):
    assert report(run_of(structs.replace(JOB, **changes), slowness=1.3)) is passes


@pytest.mark.parametrize("name", ["solvers", "clocked", "held-out"])
def test_a_mix_fills_32_cores_with_jobs_of_every_kind(name, tmp_path):
    entries = [entry for lane in MIXES[name] for entry in lane]
    assert cores_of(MIXES[name]) == 32
    assert {entry.kind for entry in entries} == {"spare ranks", "one a core", "tight"}
    assert len({pilot(entry, tmp_path).name for entry in entries}) == len(entries)


def test_a_whole_run_gives_right_answers_and_counts_its_machines(tmp_path):
    words = ["smallest", "--seconds", "8", "--machine-cores", "1", "--speed", "30", "--json", tmp_path / "run.json"]
    done = subprocess.run([sys.executable, "-m", "benchmarks.bill", *words], cwd=ROOT, capture_output=True, text=True)
    assert "0 wrong" in done.stdout, done.stdout + done.stderr
    run = msgspec.json.decode((tmp_path / "run.json").read_bytes(), type=Run)
    assert run.fleet.machine_minutes >= run.fleet.launches >= 2
    assert {"ranks", "workers", "coordinators", "agents", "controller"} <= set(run.fleet.core_seconds)
