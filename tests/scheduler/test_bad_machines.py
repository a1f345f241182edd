"""One bad machine must not fail a job, and no shortage may take a job below the memory that its state needs."""

import pytest

from ebbtide.control.core.backoff import MEMORY_S, Suspects
from ebbtide.job.spec import Limits
from ebbtide.scheduler.ledger_records import State
from ebbtide.scheduler.plan import Stage, demand_of
from tests.scheduler.rig import SLOTS, Pool


def crash(pool, job, **verdict):
    job.stage, job.pending = Stage.RECOVERING, None
    job.extra.update(verdict)
    pool.tick()


def with_spares(spares, workers, **settings):
    pool = Pool(min_spare_slots=spares * SLOTS, **settings)
    job = pool.start("job", workers)
    pool.run(100)
    return pool, job


@pytest.mark.parametrize("anchored", [False, True])
@pytest.mark.parametrize("quota", [3, 100])
def test_a_recovery_leaves_a_suspect_machine_for_an_idle_spare(anchored, quota):
    pool, job = with_spares(1, 2 * SLOTS, quota=quota)
    bad = job.coordinator
    crash(pool, job, suspects=[bad], anchored=anchored)
    assert job.size == 2 * SLOTS
    assert bad not in job.machines


def test_a_recovery_leaves_a_slow_machine_for_an_idle_spare():
    pool, job = with_spares(1, SLOTS)
    slow = job.coordinator
    crash(pool, job, avoid=[slow])
    assert job.size == SLOTS
    assert slow not in job.machines


def test_a_recovery_leaves_many_suspects_at_once():
    pool, job = with_spares(4, 4 * SLOTS)
    bad = list(job.members)
    crash(pool, job, suspects=bad)
    assert job.size == 4 * SLOTS
    assert job.machines.isdisjoint(bad)


def test_a_mere_suspect_is_used_when_nothing_else_is_free():
    pool, job = with_spares(0, 2 * SLOTS)
    crash(pool, job, suspects=[job.coordinator])
    assert job.size == 2 * SLOTS


def test_a_growth_passes_over_free_slots_on_a_suspect():
    pool, job = with_spares(1, SLOTS // 2)
    bad, job.wants = job.coordinator, SLOTS
    job.extra["suspects"] = [bad]
    pool.until(lambda: job.size == SLOTS)
    assert job.members.get(bad, 0) <= SLOTS // 2


@pytest.mark.parametrize("machines", [1, 2])
def test_a_barred_machine_is_replaced_and_released(machines):
    pool, job = with_spares(0, machines * SLOTS)
    bad = job.coordinator
    crash(pool, job, suspects=[bad], barred=[bad])
    assert job.size == (machines - 1) * SLOTS
    pool.until(lambda: job.size == machines * SLOTS and bad not in pool.ledger.by_state[State.UP], 120)
    assert bad not in job.machines


def test_a_barred_machine_is_used_only_if_the_job_could_not_otherwise_run():
    for machines in (1, 2):
        pool, job = with_spares(0, machines * SLOTS, quota=machines)
        crash(pool, job, suspects=[job.coordinator], barred=[job.coordinator])
        pool.run(30)
        assert job.size == SLOTS


def test_suspicion_grows_with_failed_assignments_and_fades_with_time():
    suspects, verdicts = Suspects(), []
    for assignment in range(3):
        suspects.blame(assignment, ["bad", "bad", f"other-{assignment}"])
        verdicts.append(suspects.rank(assignment))
    assert verdicts == [([], []), (["bad"], []), (["bad"], ["bad"])]
    assert suspects.rank(3 + MEMORY_S) == ([], [])


def test_no_machine_is_barred_when_the_job_fails_on_several():
    suspects = Suspects()
    for assignment in range(5):
        suspects.blame(assignment, ["a", "b"])
    assert suspects.rank(0) == (["a", "b"], [])


def with_floor(job, floor):
    plain = demand_of(job.name, job.limits, job.stage, 0, None, job.members, job.held, None, memory_floor=floor)
    job.limits = plain.limits


def test_a_recovery_waits_for_as_many_workers_as_hold_the_state():
    pool, job = with_spares(0, 2 * SLOTS)
    with_floor(job, SLOTS + 1)
    pool.kill(job.coordinator)
    pool.until(lambda: job.size)
    assert job.size == 2 * SLOTS


def test_a_preemption_does_not_squeeze_the_state_into_too_few_workers():
    pool, job = with_spares(0, 2 * SLOTS, quota=2)
    with_floor(job, SLOTS + 1)
    doomed = pool.ledger.machines[job.coordinator]
    pool.ledger.heard(pool.now, doomed.id, doomed.token, SLOTS, preempted=True)
    pool.run(115)
    assert job.size == 2 * SLOTS


def test_a_state_that_has_outgrown_the_fixed_size_is_restored_on_more_workers():
    demand = demand_of("job", Limits(4, 1, 16), Stage.RECOVERING, 0, None, {}, {}, None, memory_floor=6)
    assert (demand.size, demand.limits.min_workers) == (6, 6)


@pytest.mark.parametrize("quota", [2, 100])
@pytest.mark.parametrize("neighbours", [0, 1])
@pytest.mark.parametrize("immovable", [False, True])
def test_fixed_jobs_on_a_barred_machine_have_no_replacement_bought_that_they_do_not_use(immovable, neighbours, quota):
    pool = Pool(quota, slots=4, boot_s=(80, 80))
    job = pool.start("job", 2, anchored=True)
    (bad,) = job.members
    for number in range(neighbours):
        pool.start(f"neighbour-{number}", 2, anchored=True)
        pool.start(f"elsewhere-{number}", 2, anchored=True)
    job.extra |= {"suspects": [bad], "barred": [bad], "immovable": immovable}
    pool.run(600)
    assert (bad in job.members) == immovable
    assert len(pool.inventory.machines) == (1 if immovable and not neighbours else 2)


def test_a_job_at_the_quota_regains_its_size_though_one_of_its_machines_is_barred():
    pool = Pool(quota=2, slots=3, boot_s=(10, 10))
    job = pool.start("job", 6, anchored=True)
    bad = max(job.members)
    crash(pool, job, suspects=[bad], barred=[bad])
    pool.run(30)
    pool.until(lambda: job.size == 6, within_s=400)
    pool.run(600)
    assert bad not in job.machines and len(pool.inventory.machines) == 3


def test_at_a_clouds_cap_a_barred_machine_is_exchanged_before_the_job_restarts():
    pool, job = with_spares(0, SLOTS, quota=1)
    bad = job.coordinator
    for _ in range(5):
        crash(pool, job, suspects=[bad], barred=[bad])
        pool.until(lambda: job.size)
    assert bad not in job.members
