"""A pass does bounded work, and the jobs that it does not reach are served by later ones."""

import random
from itertools import chain

import pytest

from benchmarks.controller_scale.allocator import NOW, SITUATIONS, running_pool
from ebbtide.scheduler import effort
from ebbtide.scheduler.allocator import Allocator
from ebbtide.scheduler.occupancy import Occupancy
from ebbtide.scheduler.tenant import Tenant
from tests.scheduler.rig import SLOTS, Pool
from tests.scheduler.storm import Storm


@pytest.fixture
def small_passes(monkeypatch):
    monkeypatch.setattr(effort, "MOST_EFFORT", 1)


@pytest.mark.parametrize(("share", "situation"), [(False, "all begin to share"), (True, "all want to triple")])
def test_a_pass_is_bounded_however_many_jobs_want_a_change(share, situation, monkeypatch):
    ledger, running = running_pool(800, 2000, share)
    calls = []
    for name in ("shift", "processes_that_fit"):
        real = getattr(Occupancy, name)
        monkeypatch.setattr(Occupancy, name, lambda *given, real=real: calls.append(1) or real(*given))
    plan = Allocator().plan(NOW, ledger, [SITUATIONS[situation](demand) for demand in running])
    assert len(calls) < 60_000
    assert 0 < sum(grant.size for grant in plan.grants) < 16_000 and len(plan.needs) <= 500


@pytest.mark.parametrize("seed", range(24))
def test_passes_that_reach_one_job_each_still_serve_all_after_a_storm(seed, small_passes):
    Storm(seed).play()


def test_jobs_leave_preempted_machines_before_any_other_grows(small_passes):
    pool = Pool(100, min_spare_slots=12 * SLOTS)
    growing = [pool.start(f"growing-{number}", SLOTS) for number in range(4)]
    leaving = [pool.start(f"leaving-{number}", SLOTS) for number in range(4)]
    pool.run(200)
    noticed = {machine for job in leaving for machine in job.members}
    for machine in noticed:
        pool.preempt(machine)
    for job in growing:
        job.wants = 2 * SLOTS
    served = []
    while len(served) < 8 and pool.now < 1e4:
        pool.tick()
        served += sorted((grant.job for grant in pool.plan.grants), reverse=True)
    assert [name.partition("-")[0] for name in served] == ["leaving"] * 4 + ["growing"] * 4


def test_the_index_finds_every_machine_with_room_and_no_other():
    ledger, running = running_pool(40, 100, share=True)
    draw, tenants = random.Random(0), [Tenant(demand, demand.cores) for demand in running]
    occupancy = Occupancy(tenants, effort.Effort())
    occupancy.offer(ledger.machines.values())
    for _ in range(500):
        tenant, wanted = draw.choice(tenants), draw.random() < 0.5
        found = set(chain.from_iterable(occupancy.candidates(tenant, wanted)))
        roomy = [machine for machine in ledger.machines if occupancy.room(tenant, machine, wanted)]
        assert found == set(roomy)
        occupancy.shift(tenant, draw.choice(list(tenant.workers)), -1)
        occupancy.shift(tenant, draw.choice(roomy or list(ledger.machines)), 1)
