"""The benchmark of jobs an hour: its arithmetic, its queues in virtual time, and one whole run of the smallest."""

import subprocess
import sys

import pytest

from benchmarks.bill.mixes import cores_of
from benchmarks.common import ROOT
from benchmarks.throughput import live, simulated
from benchmarks.throughput.score import Finished, Score


def test_jobs_are_held_against_a_machine_that_mpiexec_keeps_full():
    jobs = [Finished(f"at {at_s}", 4, at_s, time_s, 100, 260) for at_s, time_s in [(0, 105), (20, 115), (105, 100)]]
    score = Score(6, jobs)
    assert score.while_waiting == pytest.approx(4 * (100 + 70) / 6 / 105)
    assert score.to_the_end == pytest.approx(4 * 300 / 6 / 205)
    assert (score.floor, score.late) == (0.65, [jobs[1]])


def test_the_mix_fills_32_cores_under_mpiexec():
    assert cores_of(live.MIXES["clocked"]) == 32


@pytest.mark.parametrize("name", ["usual", "a fifth tight, wide swings", "large jobs"])
def test_admission_by_load_finishes_more_jobs_than_packed_mpiexec_and_none_late(name):
    score = simulated.measure(simulated.QUEUES[name], 1, by_load=True)
    assert score.while_waiting > (1.2 if name == "usual" else 1.1) and not score.late


def test_a_whole_run_gives_right_answers():
    words = [sys.executable, "-m", "benchmarks.throughput", "smallest", "--seconds", "3", "--rounds", "2"]
    done = subprocess.run(words, cwd=ROOT, capture_output=True, text=True)
    assert "2 jobs" in done.stdout and "0 wrong" in done.stdout, done.stdout + done.stderr
