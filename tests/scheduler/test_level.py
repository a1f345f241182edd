"""Levelling by measured idle time. The rig's agents report it once `Pool.slowness` is set."""

import math

import pytest

from ebbtide.scheduler.level import STILL_S, URGENT_STILL_S
from ebbtide.scheduler.machine_costs import MachineCosts
from ebbtide.scheduler.plan import Grant, Stage
from tests.scheduler.rig import SLOTS, Job, Pool
from tests.scheduler.test_quota import place, pool_of
from tests.scheduler.test_sharing import settled


def spread(pool: Pool, name: str, workers: dict[str, int], cores: float, spare: bool = True, **extra) -> Job:
    """A running job of fixed size 8 that shares, with this layout."""
    job = pool.submit(name, SLOTS, **extra)
    job.share(cores, has_spare_ranks=spare)
    job.wants, job.stage, job.members = sum(workers.values()), Stage.RUNNING, workers
    job.coordinator, job.need = next(iter(workers)), job.sharing.need
    return job


def even_pool(cores: float, **traits) -> tuple[Pool, list[str], list[Job]]:
    """Four jobs, each with six workers on each of four machines."""
    pool, machines = pool_of(4, SLOTS, quota=10)
    pool.slowness = {}
    turned = (machines[first:] + machines[:first] for first in range(4))
    return pool, machines, [spread(pool, own[0], dict.fromkeys(own, 6), cores, **traits) for own in turned]


def workers_on(machine: str, jobs: list[Job]) -> int:
    return sum(job.members.get(machine, 0) for job in jobs)


def test_machines_that_are_level_are_left_alone():
    pool, _, jobs = even_pool(6.5)
    pool.run(600)
    assert not any(job.grants for job in jobs)


def test_workers_leave_a_machine_that_proves_slow_and_then_hold_still():
    pool, (slow, *others), jobs = even_pool(6.5)
    pool.slowness[slow] = 1.4
    pool.run(400)
    assert workers_on(slow, jobs) <= 20 and all(workers_on(other, jobs) >= 24 for other in others)
    moves = sum(len(job.grants) for job in jobs)
    pool.run(400)
    assert sum(len(job.grants) for job in jobs) == moves <= 8 and {job.size for job in jobs} == {24}


def test_a_slow_machine_is_the_first_to_go():
    for which in range(4):
        pool, machines, jobs = even_pool(6.5)
        pool.slowness[machines[which]] = 1.4
        pool.run(400)
        for job in jobs:
            job.share(5.0)
        settled(pool)
        assert set(machines) - pool.cloud.running.keys() == {machines[which]}


def test_a_gap_of_one_worker_is_not_worth_a_handoff():
    pool, (first, second) = pool_of(2, SLOTS)
    jobs = [spread(pool, "a", {first: 6, second: 6}, 6.0), spread(pool, "b", {first: 7, second: 6}, 6.5)]
    pool.run(400)
    assert not any(job.grants for job in jobs)


@pytest.mark.parametrize(("cores", "after_s"), [(6.0, STILL_S), (7.6, URGENT_STILL_S)], ids=["uneven", "overfull"])
def test_a_job_rests_between_handoffs_and_less_if_its_machine_is_overfull(cores, after_s):
    pool, (first, second) = pool_of(2, SLOTS)
    spread(pool, "a", {first: 17, second: 7}, cores, pause_s=0.01)
    spread(pool, "b", {second: 12, first: 12}, cores, pause_s=0.01)
    pool.restart()
    assert after_s <= pool.until(lambda: bool(pool.plan.grants)) <= after_s + 5


def test_a_job_whose_moves_are_dear_is_moved_seldom():
    pool, (slow, *_), jobs = even_pool(6.1, pause_s=10.0, slack_s=1000.0)
    pool.slowness[slow] = 1.3
    pool.run(400)
    assert not any(job.grants for job in jobs)
    pool.until(lambda: any(job.grants for job in jobs))


def test_a_job_that_fills_one_machine_is_spread_by_exchanges_that_overfill_none():
    pool, machines = pool_of(4, SLOTS)
    jobs = [spread(pool, machine, {machine: 24}, 7.6) for machine in machines]
    for _ in range(300):
        pool.tick()
        assert max(pool.planned().values()) <= 1.05 * SLOTS
    assert all(max(job.members.values()) <= SLOTS for job in jobs)


@pytest.mark.parametrize("spare", [False, True])
def test_only_a_job_with_spare_ranks_spreads_to_a_slower_machine(spare):
    pool, (own, slower) = pool_of(2, SLOTS)
    job = spread(pool, "job", {own: SLOTS}, 6.0, spare, probes_s={own: 1.0})
    place(pool, "other", {slower: 3}, anchored=True, probes_s={slower: 1.3})
    pool.run(300)
    assert (slower in job.members) == spare


def test_a_job_that_cannot_catch_up_is_not_moved_to_a_slower_machine_to_save_money():
    pool, (own, slower) = pool_of(2, SLOTS, quota=10)
    job = spread(pool, "job", {own: 4}, 2.0, spare=False, probes_s={own: 1.0}, slack_s=100.0)
    place(pool, "other", {slower: 3}, anchored=True, probes_s={slower: 1.3})
    pool.restart()  # so that the probes are read at once
    pool.run(300)
    assert job.members == {own: 4}


def test_a_job_that_cannot_catch_up_is_not_crowded_onto_the_only_fast_machine_to_save_money():
    pool, (own, fast, slower) = pool_of(3, SLOTS, quota=10)
    job = spread(pool, "job", {own: SLOTS}, 5.0, spare=False, probes_s={own: 1.0}, slack_s=100.0)
    spread(pool, "neighbour", {fast: SLOTS}, 5.3, spare=False, probes_s={fast: 1.0}, anchored=True)
    place(pool, "other", {slower: 1}, anchored=True, probes_s={slower: 1.3})
    pool.restart()  # so that the probes are read at once
    for _ in range(300):
        pool.tick()
        assert pool.planned()[fast] <= 1.1 * SLOTS and slower not in job.members


def test_it_leaves_a_machine_that_proves_slower_than_its_first_once_its_slack_is_short():
    pool, (own, slower) = pool_of(2, SLOTS)
    place(pool, "other", {own: 1, slower: 1}, anchored=True)
    job = spread(pool, "job", {own: 4, slower: 4}, 6.0, spare=False, probes_s={own: 1.0}, slack_s=100.0)
    pool.run(10)
    job.extra["probes_s"] = {own: 1.0, slower: 1.3}
    pool.run(100)
    assert slower in job.members
    job.extra["slack_s"] = 0.0
    pool.until(lambda: slower not in job.members, within_s=10)


def evicted_to_a_slower_machine(free_on_fast: int) -> tuple[Pool, Job, str]:
    """A job with no slack, whose first machine is preempted while only a slower one has room."""
    pool, (own, fast, slower) = pool_of(3, SLOTS, quota=10)
    place(pool, "other", {slower: 1}, anchored=True, probes_s={slower: 1.3})
    place(pool, "staying", {fast: SLOTS - free_on_fast}, anchored=True, probes_s={fast: 1.02})
    if free_on_fast:
        place(pool, "ending", {fast: free_on_fast}, anchored=True)
    job = place(pool, "job", {own: 4}, probes_s={own: 1.0})
    pool.run(10)
    pool.preempt(own)
    pool.until(lambda: job.members == {slower: 4})
    job.extra["probes_s"] = {slower: 1.3}
    pool.run(130)
    return pool, job, slower


def test_a_job_remembers_the_speed_of_its_first_machine_after_that_is_gone():
    pool, job, slower = evicted_to_a_slower_machine(free_on_fast=4)
    del pool.jobs["ending"]
    pool.until(lambda: slower not in job.members, within_s=10)


def test_machines_that_all_slow_down_together_move_no_job():
    pool, (first, second) = pool_of(2, SLOTS)
    job = spread(pool, "job", {first: 4, second: 4}, 8.0, spare=False, probes_s={first: 1.0, second: 0.9})
    pool.run(10)
    job.extra["probes_s"] = {first: 1.3, second: 1.2}
    pool.run(100)
    assert not job.grants


def measured_costs(monkeypatch) -> list[dict[str, float]]:
    seen, update = [], MachineCosts.update
    monkeypatch.setattr(MachineCosts, "update", lambda costs, *given: update(costs, *given) or seen.append(costs.costs))
    return seen


def test_a_machines_cost_is_its_busy_cores_over_those_expected_and_the_mean_is_1(monkeypatch):
    pool, (slow, *others), _ = even_pool(5.0, pause_s=1000.0)
    seen, pool.slowness[slow] = measured_costs(monkeypatch), 1.5
    pool.run(300)
    costs = seen[-1]
    assert sum(costs.values()) == pytest.approx(4, abs=0.01)
    assert all(1.3 < costs[slow] / costs[other] <= 1.5 for other in others)


def test_whole_cores_and_restarted_agents_do_not_change_a_machines_cost(monkeypatch):
    pool, (first, second, *_), _ = even_pool(5.0, pause_s=1000.0)
    place(pool, "whole", {first: 2}, anchored=True)
    seen = measured_costs(monkeypatch)
    pool.run(100)
    del pool.times[second]
    pool.run(100)
    assert seen[-1] and all(cost == pytest.approx(1) for costs in seen for cost in costs.values())


def test_a_machine_is_not_measured_while_workers_are_on_their_way_there(monkeypatch):
    pool, (first, second, *_), (job, *_) = even_pool(5.0, pause_s=1000.0)
    seen = measured_costs(monkeypatch)
    pool.run(60)
    job.pending = Grant(job.name, job.members | {first: 1, second: 11}, first, "it takes long", need=job.need)
    job.settles_at = math.inf
    pool.run(150)
    assert first in seen[-1] and all(cost == pytest.approx(1) for cost in seen[-1].values())
