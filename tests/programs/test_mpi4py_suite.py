"""A quick part of mpi4py's tests, since the message library relies on how MPICH uses libfabric."""

import pytest

from tests.launcher.rig import OFTEN
from tests.programs.mpi4py_suite import disturbed, expected

QUICK = "test_p2p_obj test_p2p_buf_matched test_p2p_buf_part test_cco_obj test_util_sync test_win test_file"


@pytest.mark.heavy
def test_it_does_as_under_mpiexec_while_its_ranks_are_moved():
    right, moves = expected(QUICK.split()), 0
    assert len(right[0]) > 200
    while moves < 5:
        seen, acts = disturbed(QUICK.split(), OFTEN)
        assert seen == right
        moves += acts.moves
