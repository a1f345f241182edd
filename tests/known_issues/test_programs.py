"""Known differences between `ebbtide run` and `mpiexec` on one host."""

import signal
import sys

import pytest

from ebbtide import JobError
from tests.launcher.rig import program_spec, run

APPENDS_TO_ONE_NAME = """
from mpi4py import MPI
with open("/dev/shm/parts", "a") as file:
    file.write("x")
MPI.COMM_WORLD.barrier()
print(open("/dev/shm/parts").read())
"""


@pytest.mark.xfail(reason="each rank is a node of its own", raises=AssertionError, strict=True)
def test_ranks_share_a_fixed_name_in_a_nodes_folder(tmp_path):
    outcome, _ = run(program_spec([sys.executable, "-c", APPENDS_TO_ONE_NAME], 2), tmp_path)
    assert outcome.printed[0, 1] == b"xx\n"


@pytest.mark.xfail(reason="SIGTERM counts as a kill from outside", raises=JobError, strict=True)
def test_a_programs_own_sigterm_is_its_status(tmp_path):
    outcome, _ = run(program_spec(["sh", "-c", "kill $$"], 1), tmp_path)
    assert outcome.status == signal.SIGTERM
