import pytest

from tests.drawn.rig import judge


@pytest.mark.parametrize(("seed", "mode"), [(0, "namespaces"), (2, "plain")])
def test_a_drawn_program_gives_what_it_gives_under_mpiexec(seed, mode):
    # A kill in the middle of a write elsewhere may rightly stop the job by name, if the old worker is slow to end.
    differences, summary = judge(seed, mode, 120, without=["elsewhere"])
    assert not differences
    assert summary.moves and summary.rollbacks
