"""Checks, in real time, the promises that hold only on four quiet cores: bills, and resizes by load alone.

A busy host fails them though nothing is wrong, so they are no part of the tests. Those make the same demands in virtual
time, or with allowance for the host. Further arguments go to pytest, as in `-k demo`.
"""

import argparse
import json
import os
import subprocess
import sys

import pytest

from tests.fabric.harness import run_ranks
from tests.fabric.test_calls import OPEN_MPI_4
from tests.live import test_ranks_as_processes as main_job
from tests.replay.test_replay import empty_cache, replay_twice_on_one_cluster  # noqa: F401

cluster, pace = main_job.cluster, main_job.pace
test_a_python_job, test_an_unchanged_mpi_program = main_job.test_a_python_job, main_job.test_an_unchanged_mpi_program


@pytest.fixture
def insist():
    """The two imported tests ask for no resize."""
    return lambda job, workers: None


def test_an_alarms_handler_ends_open_mpi_a_second_into_a_wait(build):
    assert run_ranks([build("rare_calls.c", compiler=OPEN_MPI_4), "finalize_in_handler"], 2) == [""] * 2


@pytest.mark.timeout(400)
def test_the_demo_saves_while_machines_go_and_come_and_one_is_lost():
    demo = json.loads(subprocess.check_output([sys.executable, "-m", "ebbtide", "demo", "--cores", "4", "--json"]))
    assert demo["same_bits"] and not demo["late"]
    assert demo["machine_minutes"] <= 0.85 * demo["fixed_machine_minutes"]
    assert demo["killed_machine"] and demo["released_machines"] >= 1
    assert demo["added_machines"] >= 2  # one of them may only replace the killed one


def test_a_short_replay_is_billed_at_most_two_minutes_on_each_machine(tmp_path):
    assert 2 <= replay_twice_on_one_cluster(tmp_path).machine_minutes <= 4


def main():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.quiet", description=__doc__)
    _, for_pytest = parser.parse_known_args()
    if len(os.sched_getaffinity(0)) < 4:
        parser.error("it needs four cores")
    fixtures = "-p", "tests.conftest", "-p", "tests.fabric.conftest"
    return subprocess.call([sys.executable, "-m", "pytest", "-v", *fixtures, __file__, *for_pytest])


if __name__ == "__main__":
    sys.exit(main())
