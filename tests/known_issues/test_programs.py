"""Known differences between `ebbtide run` and `mpiexec` on one host."""

import sys

import pytest

from tests.launcher.rig import program_spec, run

OVERWRITES_IN_TURN = """
from mpi4py import MPI
for turn in range(2):
    if turn == MPI.COMM_WORLD.rank:
        with open("/dev/shm/last", "w") as file:
            file.write(str(turn))
    MPI.COMM_WORLD.barrier()
print(open("/dev/shm/last").read())
"""


@pytest.mark.xfail(
    reason="these are the calls of a program that keeps a scratch file on each node", raises=AssertionError, strict=True
)
def test_a_rank_sees_another_overwrite_its_file_in_a_nodes_folder(tmp_path):
    outcome, _ = run(program_spec([sys.executable, "-c", OVERWRITES_IN_TURN], 2), tmp_path)
    assert outcome.printed[0, 1] == b"1\n"
