"""`adaptive` beside `fixed`, where shared cores prove slower than forecast and whole ones take a boot to come back."""

import pytest
from msgspec.structs import replace

from ebbtide.autoscale.policy import Situation
from ebbtide.autoscale.registry import make_policy
from ebbtide.job.spec import Limits
from ebbtide.model.lateness import SHORTEST_JUDGED_S
from tests.autoscale.rig import BOOT_S, Solver

START_S, PAUSE_S = 3.0, 0.5


def history(policy, can_widen, overhead_s, wait_s, from_s=0.0, outage_s=0.0):
    """After each iteration of a second: the job's time over its fixed-size time, and whether it shares cores."""
    limits = Limits(32, 4, 96 if can_widen else 32)
    solver = Solver(384 if can_widen else 32, limits, lambda _: 16.0, serial_s=0.5, overhead_s=lambda _: overhead_s)
    solver.core_wait_s = lambda _: wait_s if need and solver.now > from_s else 0.0
    solver.now, policy, need, whole_at, has_moved, seen = (
        START_S + outage_s,
        make_policy(policy),
        None,
        None,
        False,
        [],
    )
    for _ in range(800):
        solver.step(extra_s=PAUSE_S * has_moved, disturbed=has_moved)
        load, before = replace(solver.model.load(), pause_s=PAUSE_S), (solver.size, not need)
        facts = solver.now, solver.now, limits, solver.size, solver.size, BOOT_S
        wish = policy.decide(load, Situation(*facts, need=need, ranks=solver.blocks))
        whole_at = None if wish.sharing or not need else whole_at or solver.now + BOOT_S
        if not whole_at or solver.now >= whole_at:
            need = wish.sharing and wish.sharing.need
        if wish.size != solver.size:
            solver.resize(wish.size)
        has_moved = before != (solver.size, not need)
        seen.append((solver.now / solver.fixed_s, bool(need)))
    return seen[int(SHORTEST_JUDGED_S) :]


def worst_stretch_where_fixed_is_on_time(*world):
    both = zip(history("adaptive", *world), history("fixed", *world), strict=True)
    return max(stretch for (stretch, _), (fixed, _) in both if fixed <= 1.10)


@pytest.mark.parametrize("from_s", [0, 400])
@pytest.mark.parametrize("wait_s", [0.1, 0.25, 0.3, 0.4])
@pytest.mark.parametrize("overhead_s", [0.002, 0.04, 0.07])
def test_a_job_with_one_rank_a_core_is_on_time_whenever_it_would_be_under_fixed(overhead_s, wait_s, from_s):
    assert worst_stretch_where_fixed_is_on_time(False, overhead_s, wait_s, from_s) <= 1.10


def test_it_still_shares_once_it_has_the_slack_and_goes_on_if_that_is_cheap():
    assert all(shares for _, shares in history("adaptive", False, 0.002, 0.03)[350:])


def test_it_does_not_share_while_it_is_behind():
    assert not any(shares for _, shares in history("adaptive", False, 0.002, 0.0, outage_s=100))


@pytest.mark.parametrize("wait_s", [0.4, 0.5])
def test_a_job_with_spare_ranks_that_sharing_has_made_late_catches_up_and_is_not_made_late_again(wait_s):
    assert max(stretch for stretch, _ in history("adaptive", True, 0.002, wait_s)[500:]) <= 1.10
