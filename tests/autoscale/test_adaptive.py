"""What `adaptive` recommends, on the loads of a made-up solver."""

import itertools
import math

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from ebbtide.autoscale.adaptive import FIRST_S, LEAST_WAIT_GAP_S
from ebbtide.autoscale.policy import PEAK_MEMORY, MachinesLoad, Recommendation, Situation
from ebbtide.autoscale.registry import make_policy
from ebbtide.job.spec import Limits
from ebbtide.scheduler.plan import Stage, demand_of
from tests.autoscale.rig import BOOT_S, Solver, Steered
from tests.campaign.computing import PROGRAM_LIMITS


class Advised:
    """A solver of 32 workers, half idle, that is given at once whatever its policy asks for."""

    def __init__(self, slot_memory_bytes=0, round_trip_s=0.0, ranks=384, work_s=16.0, **load):
        self.solver = Solver(ranks, Limits(32, 4, min(ranks, 96)), lambda _: work_s, serial_s=1 - work_s / 32)
        self.policy, self.need, self.load = make_policy("adaptive"), None, load
        self.facts = {"slot_memory_bytes": slot_memory_bytes, "round_trip_s": round_trip_s, "ranks": ranks}

    def step(self, **trouble) -> Recommendation:
        solver = self.solver
        solver.step(**trouble)
        facts = solver.now, solver.now, solver.limits, solver.size, solver.size, BOOT_S
        situation = Situation(*facts, need=self.need, **self.facts)
        recommendation = self.policy.decide(replace(solver.model.load(), **self.load), situation)
        msgspec.msgpack.encode(recommendation)  # fails on a stray NumPy scalar
        self.need = recommendation.sharing and recommendation.sharing.need
        if recommendation.size != solver.size:
            solver.resize(recommendation.size)
        return recommendation

    def run(self, iterations) -> list[Recommendation]:
        return [self.step() for _ in range(iterations)]


def test_a_job_is_measured_on_whole_cores_and_asks_for_far_fewer_as_it_gains_slack_and_says_so():
    advised = Advised()
    recommendations = advised.run(30)
    assert {(one.size, one.sharing) for one in recommendations[: round(FIRST_S) - 2]} == {(32, None)}
    last = recommendations[-1]
    assert last.sharing.need == pytest.approx(16.5 / 1.1, rel=0.05) and last.sharing.need < last.sharing.cores < 32
    assert f"needs {last.sharing.need:.1f} shared cores" in last.reason
    assert advised.run(450)[-1].sharing.cores < 22


def test_a_job_with_one_rank_a_core_is_given_more_room_than_one_with_spare_ranks():
    spare, plain = (Advised(ranks=ranks, work_s=27.0).run(400)[-1] for ranks in (96, 32))
    assert (spare.sharing.has_spare_ranks, plain.sharing.has_spare_ranks) == (True, False)
    assert spare.size == plain.size == 32
    assert plain.sharing.need / plain.sharing.cores < spare.sharing.need / spare.sharing.cores


@pytest.mark.parametrize(("ranks", "work_s", "shares"), [(32, 29.8, False), (96, 29.8, True), (96, 32.0, False)])
def test_a_job_that_seldom_waits_shares_only_if_it_has_spare_ranks_and_one_that_never_does_not(ranks, work_s, shares):
    assert bool(Advised(ranks=ranks, work_s=work_s).run(100)[-1].sharing) == shares


@pytest.mark.parametrize(("turn_s", "tries_again"), [(0.006, False), (0.1, True)])
def test_a_job_that_has_lost_time_by_sharing_tries_again_unless_its_waits_explain_that(turn_s, tries_again):
    advised = Advised(ranks=32, turn_s=turn_s)
    advised.solver.core_wait_s = lambda _: 0.5 if advised.need else 0.0
    kinds = [kind for kind, _ in itertools.groupby(bool(one.sharing) for one in advised.run(1000))]
    assert kinds[:3] == [False, True, False] and (len(kinds) > 3) == tries_again


def test_a_nearly_tight_job_shares_only_once_its_slack_would_last_for_a_boot():
    first = next(one for one in Advised(ranks=32, turn_s=0.003).run(1500) if one.sharing)
    assert first.slack_s > BOOT_S


def test_a_job_on_the_edge_of_being_tight_does_not_flap():
    advised, kinds = Advised(ranks=32), []
    edge_s = LEAST_WAIT_GAP_S * 16.5 / 32  # of computing between two waits
    for part in (2, 2, 0.9, 1.1, 0.9, 1.1, 0.7, 0.9):
        advised.load["turn_s"] = part * edge_s
        kinds += [bool(one.sharing) for one in advised.run(300)]
    assert [kind for kind, _ in itertools.groupby(kinds)] == [False, True, False]


def test_a_job_with_very_frequent_reductions_keeps_whole_cores():
    assert not any(recommendation.sharing for recommendation in Advised(turn_s=0.0001).run(600))


def test_a_job_with_slack_on_slow_machines_goes_on_sharing_and_one_that_is_crowded_out_stops():
    def shares_throughout(slowness):
        advised = Advised(ranks=32)
        solver = advised.solver
        solver.computes = True
        advised.run(450)  # it earns the slack to share
        solver.slow = {f"m{number:02}": slowness for number in range(12)}
        solver.core_wait_s = lambda _: 1.3 - 0.75 * slowness
        return all(recommendation.sharing for recommendation in advised.run(300))

    assert shares_throughout(1.45) and not shares_throughout(1.0)


def test_a_job_that_falls_behind_is_given_more_room():
    advised = Advised()
    before = advised.run(900)[-1]
    advised.step(extra_s=before.slack_s + 50)
    after = advised.run(20)[-1]
    assert (after.sharing.cores if after.sharing else after.size) > 1.1 * before.sharing.cores


def test_a_leap_in_need_is_followed_within_half_a_minute():
    advised = Advised(work_s=8.0)
    advised.run(300)
    advised.solver.work_s, advised.solver.serial_s = lambda _: 30.0, 1 - 30 / 32
    assert advised.run(30)[-1].sharing.need > 0.85 * 30 / 1.1  # the trend alone reaches 0.57


def test_a_job_that_more_workers_would_not_bring_back_to_its_pace_does_not_take_them_on_shared_cores():
    advised = Advised(work_s=30.0)
    advised.solver.overhead_s = lambda _: 1.0
    assert {one.size for one in advised.run(200) if one.sharing} == {32}


def test_a_jobs_room_covers_the_memory_of_its_workers():
    recommendations = Advised(slot_memory_bytes=100 << 20).run(900)  # each worker takes 64 MiB
    assert all(
        recommendation.sharing.cores >= 0.6 * recommendation.size
        for recommendation in recommendations
        if recommendation.sharing
    )
    assert any(recommendation.sharing for recommendation in recommendations)


def test_a_job_that_wants_whole_cores_tells_the_pool_its_memory():
    advised = Advised(slot_memory_bytes=100 << 20, turn_s=0.0001)
    recommendation = advised.run(100)[-1]
    demand = demand_of("j", advised.solver.limits, Stage.RUNNING, 0.0, recommendation, {}, {}, None)
    assert (demand.sharing, demand.memory_share) == (None, pytest.approx(0.64, rel=0.05))


def test_a_restarted_policy_keeps_the_size_and_about_the_room():
    advised = Advised()
    before = advised.run(900)[-1]
    advised.policy = make_policy("adaptive")
    for recommendation in advised.run(10):
        assert recommendation.sharing.cores == pytest.approx(before.sharing.cores, rel=0.15)
        assert recommendation.size == pytest.approx(before.size, rel=0.25)


def test_a_spike_caused_by_a_handoff_triggers_no_resize():
    advised = Advised()
    size = advised.run(900)[-1].size
    for _ in range(3):
        advised.step(extra_s=1.0, disturbed=True, spoil=lambda timings: np.multiply(timings[0], 4, out=timings[0]))
    assert {recommendation.size for recommendation in advised.run(60)} == {size}


def test_new_limits_take_effect_within_a_few_seconds():
    advised = Advised()
    advised.run(600)
    advised.solver.limits = Limits(32, 32, 32)
    assert advised.run(5)[-1].size == 32


@pytest.mark.parametrize("size", [1, 2, 3, 10, 31])
@pytest.mark.parametrize("policy", ["adaptive", "static", "live-thresholds", "hpa"])
def test_sustained_overload_asks_for_more_at_every_size(policy, size):
    """Rounding in a sizing rule can keep a small, fully busy pool from ever growing."""
    solver = Solver(limits=Limits(64, 1, 96), work_s=lambda k: 0.9 * size * (1 + k / 100), serial_s=0.3)
    solver.run(10)
    solver.resize(size)
    solver.serial_s = 0.3 if policy == "live-thresholds" else 0.01
    assert max(Steered(solver, policy).run(1500).sizes(), default=0) > size


def test_no_size_is_chosen_whose_state_would_not_fit():
    solvers = (Solver(work_s=lambda _: 0.3, serial_s=0.5) for _ in range(2))
    roomy, tight = (
        Steered(s, options={"lend": 0}, slot_memory_bytes=m) for s, m in zip(solvers, (1 << 30, 160 << 10), strict=True)
    )
    least = math.ceil(PEAK_MEMORY * 384 * 4096 / (160 << 10))
    assert min(roomy.run(2000).sizes()) < least == min(tight.run(2000).sizes())


def test_a_job_with_ample_slack_is_still_given_what_it_needs():
    last = Advised().run(3000)[-1]
    assert last.slack_s > 200
    assert last.sharing.cores >= last.sharing.need


def test_a_job_that_waits_often_does_not_grow_onto_more_machines_to_catch_up():
    advised = Advised(round_trip_s=0.006, turn_s=0.005)
    advised.run(50)
    advised.step(extra_s=60)
    assert max(recommendation.size for recommendation in advised.run(100)) == 32


@pytest.mark.parametrize(("round_trip_s", "together"), [(0.00005, False), (0.006, True)])
def test_a_job_that_waits_often_is_spread_only_on_a_fast_network_and_shares_on_either(round_trip_s, together):
    advised = Advised(round_trip_s=round_trip_s, turn_s=0.005)
    last = advised.run(900)[-1]
    assert last.sharing.is_packed == together
    assert last.sharing.cores < 24
    advised.policy = make_policy("adaptive")
    assert advised.run(10)[-1].sharing.is_packed == together


def test_until_a_move_has_been_timed_its_pause_is_expected_from_the_workers_start():
    advised = Advised()
    model = advised.solver.model
    advised.run(3)
    model.started(8.0)
    assert model.load().pause_s == pytest.approx(2.0)  # of a quarter of the blocks
    model.moved(0.1, 96)
    assert model.load().pause_s == pytest.approx(0.1)


@pytest.mark.parametrize(("ranks", "stretch"), [(96, 1.1), (32, PROGRAM_LIMITS["stretch"])])
def test_a_short_job_that_starts_in_a_crowd_and_is_rolled_back_shares_cores_before_it_ends(ranks, stretch):
    """As the fault campaign's jobs do, which last about 300 s. Its program has one rank a core, so it needs slack."""
    advised = Advised(ranks=ranks)
    advised.solver.limits = replace(advised.solver.limits, stretch=stretch)
    advised.solver.now += 15 + 25
    while not advised.step().sharing:
        assert advised.solver.now < 300


def test_a_job_lends_sooner_and_more_in_a_pool_that_admits_by_load():
    usual, by_load = Advised(ranks=32), Advised(ranks=32)
    by_load.facts["admit_by_load"] = True
    assert usual.run(25)[-1].sharing is None
    sharing = by_load.run(25)[-1].sharing
    assert sharing.cores <= 24 and sharing.gain == pytest.approx(0.1, abs=0.04)


def test_a_machine_whose_jobs_need_more_than_all_of_it_is_shown_above_the_upper_threshold():
    advised = Advised()
    advised.facts["machines_load"] = MachinesLoad(1.62, 2.43)
    last = advised.run(30)[-1]
    assert last.sharing and last.lower < last.upper < 1 < last.load
