import pytest

from tests.drawn.rig import HOSTS, judge


@pytest.mark.parametrize(("seed", "host"), [(0, "root"), (2, "user_in_docker")])
def test_a_drawn_program_gives_what_it_gives_under_mpiexec(seed, host):
    differences, summary = judge(seed, host, 120, whole=True)
    assert not differences
    assert summary.moves and summary.rollbacks


@pytest.mark.parametrize(("seed", "host"), list(enumerate(HOSTS, 10)))
def test_a_drawn_rank_cannot_tell_that_it_is_moved(seed, host):
    differences, summary = judge(seed, host, 400)
    assert not differences
    assert summary.moves
