"""Both kinds of job on hosts that allow less than this one."""

import os
from pathlib import Path

import pytest

from tests.launcher.rig import OFTEN, program_spec, python_spec, run, steps_of, touching, under_mpiexec
from tests.snapshot.hosts import DOCKER, Host

HERE = Path(__file__).parent
# With no privilege, and with another id than 0. Unlike `nobody`, it can still run this Python.
AS_A_USER = ("unshare", "--map-user=1000", "--map-group=1000")


async def run_both(seams, scratch):
    """Returns what the program and the Python job gave. The workers' own words go to a file."""
    os.dup2(os.open(scratch / "log", os.O_WRONLY | os.O_CREAT), 2)
    os.environ["SEAMS_STOP"] = str(stop := scratch / "stop")
    enough = touching(stop, 1, 1)
    program = run(program_spec(["./seams", "async_io,both_streams"], 2), seams, OFTEN, enough)
    stop.unlink()
    return program, run(python_spec("jobs.py:Until", 3, stop=str(stop)), HERE, OFTEN, enough)


def assert_right(seams, program, job):
    assert program == under_mpiexec(["./seams", "async_io,both_streams", steps_of(program)], 2, seams)
    assert job == run(python_spec("jobs.py:Until", 3, iterations=job.result[0]), HERE)[0]


@pytest.mark.parametrize("denied", [{}, DOCKER], ids=["namespaces", "plain"])
def test_an_ordinary_users_jobs_move_and_roll_back(seams, tmp_path, denied):
    (program, _), (job, _) = Host(True, denied, AS_A_USER).run(run_both, seams, tmp_path)
    assert_right(seams, program, job)
