"""A cloud that sells several types, sizes, zones and markets, and takes spot machines back."""

from collections import Counter

import pytest

from ebbtide.cloud.provider import RejectedError, ThrottledError, choice_of
from ebbtide.cloud.spec import Offer
from ebbtide.scheduler.ledger_records import State
from ebbtide.scheduler.markets import KEPT_S
from ebbtide.scheduler.plan import Cause
from tests.scheduler.rig import SLOTS, Pool

A, B = (Offer(type=name, spot=True, price=0.35) for name in "ab")
DEAR = Offer(type="a", price=1.0)
FOR_EVER = 1e9


def pool_of(*offers, **settings):
    pool = Pool(choices=offers, **settings)
    # The next machine to come up is the one whose arithmetic the rig asks for.
    pool.delivers = lambda: next(m for m in pool.cloud.running.values() if is_new(m)).offer.processor

    def is_new(machine):
        return machine.up_s is not None and machine.id not in pool.arithmetic

    return pool


def bought(pool):
    return [machine.offer for machine in pool.inventory.machines.values()]


def held(pool):
    return Counter(machine.offer for machine in pool.cloud.running.values())


def refusing(pool, error):
    """`error` gives what the cloud raises for a launch, if anything."""

    def answer(now, ledger, actions):
        for launch in list(actions.launch):
            if refusal := error(pool.settings.choices[choice_of(launch.token)], launch.count):
                actions.launch.remove(launch)
                ledger.launch_failed(now, launch.token, refusal)
        pool.cloud.answer(now, ledger, actions)

    pool.answer = answer


def test_the_cheapest_core_wins_and_not_the_cheapest_machine():
    small, large = Offer(type="small", slots=4, price=1), Offer(type="large", slots=16, price=3)
    pool = pool_of(small, large)
    pool.start("job", 32)
    assert bought(pool) == [large] * 2


def test_at_one_price_a_core_large_machines_come_first_and_a_small_one_takes_the_rest():
    small, large = Offer(type="small", slots=4, price=1), Offer(type="large", slots=16, price=4)
    pool = pool_of(small, large)
    pool.start("job", 36)
    assert bought(pool) == [large, large, small]


@pytest.mark.parametrize(("quota", "width"), [(2, 1), (100, 8)])
def test_a_cheap_machine_is_passed_over_if_the_quota_or_a_worker_would_not_fit(quota, width):
    small, large = Offer(type="small", slots=4, price=1), Offer(type="large", slots=16, price=8)
    pool = pool_of(small, large, quota=quota)
    pool.start("job", 32 // width, width=width)
    assert bought(pool) == [large] * 2


def test_spot_machines_are_spread_over_the_types_of_one_zone():
    offers = [Offer(type=name, zone=zone, spot=True) for name in "abc" for zone in "xy"]
    pool = pool_of(*offers)
    pool.start("job", 9 * SLOTS)
    assert held(pool) == {offer: 3 for offer in offers if offer.zone == "x"}


@pytest.mark.parametrize("sign", ["notice", "warning"])
@pytest.mark.parametrize("has_new_leader", [False, True])
def test_a_replacement_avoids_the_offer_that_is_being_reclaimed(sign, has_new_leader):
    dearer = Offer(type="b", spot=True, price=0.6)
    pool = pool_of(A, dearer, DEAR)
    job = pool.start("job", SLOTS)
    (first,) = job.members
    pool.preempt(first) if sign == "notice" else pool.ledger.warned(pool.now, first)
    if has_new_leader:
        pool.records |= pool.ledger.step(pool.now).writes
        pool.restart()
    pool.until(lambda: first not in pool.cloud.running, 110)
    assert bought(pool) == [A, dearer] and job.size == SLOTS


def test_workers_wait_for_the_replacement_while_there_is_time_and_are_then_squeezed_in():
    pool = pool_of(A, B, boot_s=(100, 100))
    jobs = [pool.lend(name, 9, 4.5) for name in "xy"]
    victim = min(pool.planned(), key=pool.planned().get)
    pool.ledger.warned(pool.now, victim)
    pool.run(20)
    assert any(victim in job.held for job in jobs) and pool.ledger.by_state[State.BOOTING]
    pool.preempt(victim)
    pool.ledger.will_end(victim, pool.now + 30)
    pool.until(lambda: victim not in pool.cloud.running, 20)


@pytest.mark.parametrize("shares", [False, True])
@pytest.mark.parametrize("iteration_s", [12, 18])
def test_a_job_with_long_iterations_has_left_before_the_notice_runs_out(iteration_s, shares):
    pool = pool_of(A, B, boot_s=(110, 110))
    jobs = [pool.lend(name, 9, 4.5) for name in "xy"] if shares else [pool.start("x", 2 * SLOTS, slack_s=200)]
    sizes = [job.size for job in jobs]
    for job in jobs:
        job.extra["iteration_s"], job.handoff_s = iteration_s, 3 * iteration_s
    pool.preempt(victim := min(pool.planned(), key=pool.planned().get))
    assert pool.until(lambda: not any(victim in job.machines for job in jobs)) < 118
    pool.until(lambda: [job.size for job in jobs] == sizes)


def test_a_job_without_slack_keeps_its_workers_while_the_replacement_may_yet_come():
    pool = pool_of(A, B, boot_s=(80, 80))
    job = pool.start("x", 2 * SLOTS, iteration_s=12)
    pool.preempt(victim := job.coordinator)
    pool.until(lambda: victim not in job.machines, 110)
    assert {grant.size for grant in job.grants} == {2 * SLOTS}


@pytest.mark.parametrize(("machines", "ships", "goes"), [(1, False, True), (1, True, False), (2, True, True)])
def test_a_coordinator_goes_ahead_of_workers_that_wait_for_the_replacement(machines, ships, goes):
    pool = pool_of(A, B, boot_s=(80, 80))
    job = pool.start("x", machines * SLOTS, ships_environment=ships)
    pool.start("neighbour", SLOTS)
    pool.preempt(victim := job.coordinator)
    pool.run(20)
    assert job.members[victim] == SLOTS and (job.coordinator != victim) == goes
    pool.until(lambda: victim not in job.machines, 90)
    assert job.coordinator in job.members


def test_a_job_with_slack_waits_for_spot_and_gets_on_demand_machines_once_that_runs_short():
    pool = pool_of(A, B, DEAR)
    job = pool.start("job", SLOTS, slack_s=1000)
    pool.inventory.dry_until = {A: FOR_EVER, B: FOR_EVER}
    job.wants = 2 * SLOTS
    pool.run(200)
    assert DEAR not in bought(pool) and pool.wait_of(job).cause is Cause.CAPACITY
    job.extra["slack_s"] = 100
    pool.until(lambda: job.size == 2 * SLOTS, 100)
    assert held(pool)[DEAR] == 1


def test_a_notice_is_pressing_whatever_the_slack():
    pool = pool_of(A, DEAR)
    job = pool.start("job", SLOTS, slack_s=1000)
    pool.inventory.dry_until[A] = FOR_EVER
    pool.preempt(*job.members)
    pool.until(lambda: held(pool) == {DEAR: 1}, 110)
    assert job.size == SLOTS


@pytest.mark.parametrize("has_new_leaders", [False, True])
def test_the_pool_returns_to_spot_with_no_word_of_a_shortage_and_no_loss_of_size(has_new_leaders):
    pool = pool_of(A, B, DEAR)
    pool.inventory.dry_until = {A: 1000, B: 1000}
    job = pool.start("job", 4 * SLOTS, anchored=True)
    while pool.now < 1000 + 4 * 160:
        pool.tick()
        assert job.size == 4 * SLOTS and pool.ledger.obstacle(pool.now) is None
        assert pool.now > 1000 or held(pool) == {DEAR: 4}
        if has_new_leaders and pool.now % 70 == 0:
            pool.restart()
    assert held(pool) == {A: 2, B: 2} and len(bought(pool)) == 8


@pytest.mark.parametrize("why", [{"immovable": True}, {"slack_s": -5, "pause_s": 60}])
def test_nothing_is_bought_for_a_job_that_cannot_or_should_not_move(why):
    pool = pool_of(A, DEAR)
    pool.inventory.dry_until[A] = 100
    pool.start("job", SLOTS, **why)
    pool.run(3 * KEPT_S)
    assert bought(pool) == [DEAR]


def test_while_spot_is_out_the_pool_keeps_its_headroom_and_still_shrinks():
    def sizes(pool):
        jobs = [pool.lend(name, 24, 16) for name in "xy"]
        for cores in 16, 11.5, 4:
            for job in jobs:
                job.share(cores)
            pool.run(2 * KEPT_S)
            yield len(pool.cloud.running)

    dry = pool_of(A, DEAR)
    dry.inventory.dry_until[A] = FOR_EVER
    assert list(sizes(dry)) == list(sizes(pool_of(DEAR))) == [4, 4, 2]


def test_a_slow_move_off_a_reclaimed_machine_buys_only_its_replacement():
    pool = pool_of(A, B)
    job = pool.start("job", SLOTS)
    job.handoff_s = 100
    pool.ledger.warned(pool.now, *job.members)
    pool.run(250)
    assert bought(pool) == [A, B]


def test_a_late_job_returns_too_once_a_move_is_a_small_part_of_its_time():
    pool = pool_of(A, DEAR)
    pool.inventory.dry_until[A] = 100
    pool.start("job", SLOTS, slack_s=-50, pause_s=4)
    pool.until(lambda: held(pool) == {A: 1}, 3 * KEPT_S)


def test_a_job_is_bought_only_machines_of_its_own_processor_even_after_a_suspension():
    cheap, other = (Offer(type=name, spot=True, price=price, processor=name) for name, price in [("x", 1), ("y", 2)])
    dear = Offer(type="y", price=5, processor="y")
    pool = pool_of(cheap, other, dear)
    pool.inventory.dry_until[cheap] = 10
    job = pool.start("job", SLOTS)
    pool.inventory.dry_until[other] = FOR_EVER
    job.wants = 2 * SLOTS
    pool.until(lambda: job.size == 2 * SLOTS, 100)
    pool.run(2 * KEPT_S)
    del pool.jobs["job"]
    pool.until(lambda: not pool.ledger.machines)
    pool.restart()
    pool.start("resumed", SLOTS, arithmetic="y")
    assert bought(pool) == [other, dear, dear]


def test_a_new_job_takes_another_processor_if_the_pools_own_has_run_out():
    ours, other = (Offer(type=name, processor=name) for name in "xy")
    pool = pool_of(ours, other)
    pool.start("first", SLOTS)
    pool.inventory.dry_until[ours] = FOR_EVER
    assert pool.start("second", SLOTS).arithmetic == "y" and bought(pool) == [ours, other]


def test_a_rejection_leads_to_the_next_offer():
    near, far = Offer(zone="near"), Offer(zone="far")
    pool = pool_of(far, near)
    refusing(pool, lambda offer, count: offer == far and RejectedError("the placement group is elsewhere"))
    pool.submit("job", SLOTS)
    pool.run(3)
    assert bought(pool) == [near] and pool.ledger.trouble(pool.now) is None


def test_a_rejection_of_all_spot_offers_is_told_and_buys_no_on_demand_machine():
    pool = pool_of(A, B, DEAR)
    refusing(pool, lambda offer, count: offer.spot and RejectedError("no permission"))
    job = pool.submit("job", SLOTS)
    pool.run(600)
    assert not bought(pool) and pool.wait_of(job).cause is Cause.CLOUD_ERROR


def test_launches_keep_up_with_a_cloud_that_meters_machines():
    pool = Pool(quota=400)

    def meter(offer, count):
        return len(pool.inventory.machines) + count > 2 * pool.now and ThrottledError("two machines a second")

    refusing(pool, meter)
    pool.submit("job", 300 * SLOTS, most=3000)
    pool.run(75)
    assert len(bought(pool)) > 100  # one launch for all would have brought none yet
    pool.until(lambda: len(bought(pool)) == 300, 100)


def test_billed_by_the_second_an_empty_machine_goes_at_once_but_not_within_its_first_minute():
    pool = Pool(boot_s=(10, 10), bills_by_second=True)
    pool.start("short", SLOTS)
    del pool.jobs["short"]
    pool.run(55 - pool.now)
    assert pool.cloud.running and pool.ledger.billed_minutes(pool.now) == 1
    pool.start("long", SLOTS)
    pool.run(75 - pool.now)
    del pool.jobs["long"]
    pool.run(60)
    assert pool.ledger.billed_minutes(pool.now) == pytest.approx(75 / 60)


def test_billed_by_the_second_machines_are_still_emptied():
    pool = Pool(bills_by_second=True)
    jobs = [pool.start(name, SLOTS) for name in "xy"]
    pool.run(60)
    for job in jobs:
        job.wants = 2
    pool.until(lambda: len(pool.cloud.running) == 1, 15)


def test_the_ledgers_tallies_are_the_clouds_bill():
    pool = pool_of(A, DEAR, boot_s=(45, 45))
    pool.start("first", SLOTS)
    pool.inventory.dry_until[A] = FOR_EVER
    pool.start("second", 2 * SLOTS)
    pool.jobs.clear()
    pool.until(lambda: not pool.ledger.machines)
    pool.restart()
    tallies = pool.ledger.tallies(pool.now)
    for offer in A, DEAR:
        machines, tally = [m for m in pool.inventory.machines.values() if m.offer == offer], tallies[str(offer)]
        assert tally.money == pytest.approx(sum(m.money(pool.now) for m in machines))
        assert tally.boots == pytest.approx(len(machines) * 45 / 60)
        assert tally.minutes - tally.rounding == pytest.approx(sum(m.ended_s - m.requested_s for m in machines) / 60)
