"""A rank keeps its CPU awake in a wait, unless somebody else wants it."""

from types import SimpleNamespace

import pytest

from ebbtide.launcher.cores.floating import Reading
from ebbtide.launcher.cores.polling import ALONE_SPIN_S, OWN_SPIN_S, POOLED_SPIN_S, SHARED_SPIN_S, Polling

PINNED = {"only_sleeps": False, "has_own_cpu": True, "may_pool": False, "is_pinned": True}


def spins_s(queued_s, ranks=1, **core):
    """After each window of ten seconds, in which each rank has waited so long for its CPU."""
    polling, total_s, found = Polling(), 0.0, []
    for window, seconds in enumerate(queued_s):
        total_s += seconds
        polling.look(10.0 * window, dict.fromkeys(range(ranks), Reading(10.0 * window - total_s, total_s)))
        found.append(polling.spin_s(SimpleNamespace(**PINNED | core)))
    return found


def test_a_rank_polls_for_long_only_while_it_is_known_to_have_its_cpu_to_itself():
    assert spins_s([0, 0.1, 1, 5, 0]) == [OWN_SPIN_S, ALONE_SPIN_S, ALONE_SPIN_S, OWN_SPIN_S, ALONE_SPIN_S]


@pytest.mark.parametrize(
    ("core", "spin_s"),
    [
        ({"ranks": 2}, OWN_SPIN_S),
        ({"has_own_cpu": False}, SHARED_SPIN_S),
        ({"may_pool": True, "is_pinned": False}, POOLED_SPIN_S),
        ({"only_sleeps": True}, 0),
    ],
)
def test_ranks_that_share_a_cpu_soon_leave_it(core, spin_s):
    assert spins_s([0, 0], **core) == [spin_s, spin_s]
