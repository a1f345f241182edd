"""Known issues of the choice among several types of machine. Each job here could be served by what is in stock."""

from contextlib import suppress

import pytest

from ebbtide.base import control_groups
from ebbtide.cloud.provider import NoneLeftError, choice_of
from ebbtide.cloud.spec import Ec2Spec, Offer
from tests.known_issues.shown import Shown, expect
from tests.scheduler.rig import SLOTS
from tests.scheduler.test_spot import FOR_EVER, bought, held, pool_of

pytestmark = pytest.mark.xfail(strict=True, raises=Shown, reason="see the journal's entries that name this file")

LONG_S = 900
SMALL, LARGE = Offer(type="small", slots=4, price=1), Offer(type="large", slots=8, price=3)
AMD, INTEL = (Offer(type=name, spot=True, price=price, processor=name) for name, price in [("amd", 1), ("intel", 2)])
ON_DEMAND = Offer(type="on-demand", price=9)


def test_a_full_queue_gets_small_machines_while_the_large_type_is_out():
    pool = pool_of(SMALL, LARGE, quota=2)
    pool.inventory.dry_until[LARGE] = FOR_EVER
    jobs = [pool.submit(f"job{number}", 4) for number in range(8)]
    pool.run(LONG_S)
    expect(any(job.size for job in jobs), f"nothing runs: {pool.plan.waits[:1]}")


@pytest.mark.parametrize("other_job", ["is new", "has notice"])
def test_a_job_that_waits_for_its_own_processor_keeps_no_other_from_getting_machines(other_job):
    pool = pool_of(AMD, INTEL)
    tied = pool.start("tied", 2 * SLOTS)
    pool.inventory.dry_until[AMD] = FOR_EVER
    running = pool.start("running", SLOTS) if other_job == "has notice" else None
    for machine in list(tied.members):
        pool.kill(machine)
    pool.run(30)
    pool.preempt(*running.members) if running else pool.submit("new", 2)
    before = bought(pool).count(INTEL)
    pool.run(110)
    expect(bought(pool).count(INTEL) > before, "the type that is in stock is never asked for")


def test_a_job_that_fits_the_cap_starts_though_the_spare_machine_is_small():
    pool = pool_of(SMALL, LARGE, quota=2, min_spare_slots=SLOTS)
    pool.run(120)
    job = pool.submit("job", 14, least=14)
    pool.run(LONG_S)
    expect(job.size, str(pool.wait_of(job)))


def test_a_job_with_threads_is_bought_machines_that_hold_its_workers():
    pool = pool_of(Offer(type="three", slots=3, price=1), Offer(type="four", slots=4, price=2), quota=4, slots=4)
    job = pool.submit("job", 6, least=6, width=2)
    pool.run(LONG_S)
    expect(job.size, f"{len(bought(pool))} machines were bought in vain")


def test_slow_refusals_of_many_spot_offers_end_with_an_on_demand_machine():
    pool = pool_of(*(Offer(type=f"spot{number}", spot=True) for number in range(20)), Offer(type="on-demand"))
    refused_at = {}

    def answer(now, ledger, actions):
        for launch in list(actions.launch):
            if pool.settings.choices[choice_of(launch.token)].spot:
                actions.launch.remove(launch)
                refused_at.setdefault(launch.token, now + 4)
        for token in [token for token, at in refused_at.items() if at == now]:
            ledger.launch_failed(now, token, NoneLeftError("none here"))
        pool.cloud.answer(now, ledger, actions)

    pool.answer = answer
    job = pool.submit("job", SLOTS)
    pool.run(LONG_S)
    expect(job.size, f"{len(refused_at)} launches all asked for spot")


def test_the_idle_cores_of_a_warned_machine_serve_a_new_job_at_the_quota():
    pool = pool_of(AMD, quota=1)
    pool.ledger.warned(pool.now, *pool.start("first", 1).members)
    job = pool.submit("new", 2)
    pool.run(LONG_S)
    expect(job.size, str(pool.wait_of(job)))


def test_an_offer_whose_machines_are_all_warned_at_once_is_not_bought_again_and_again():
    pool = pool_of(Offer(type="spot", spot=True, price=1), ON_DEMAND)
    pool.start("job", SLOTS)
    for _ in range(LONG_S):
        for machine in pool.cloud.running.values():
            if machine.offer.spot and machine.id in pool.ledger.reachable:
                pool.ledger.warned(pool.now, machine.id)
        pool.tick()
    expect(len(bought(pool)) <= 3, f"{len(bought(pool))} machines were bought")


def test_an_empty_spot_machine_is_released_beside_an_on_demand_one():
    pool = pool_of(Offer(type="small", slots=2, spot=True, price=0.1), LARGE)
    pool.start("wide", 2, width=4)
    pool.start("short", 2)
    pool.run(400)
    del pool.jobs["short"]
    pool.run(LONG_S)
    expect(held(pool) == {LARGE: 1}, str(held(pool)))


def test_the_cheaper_spot_type_is_bought_though_the_on_demand_one_has_no_price():
    dear, cheap = (Offer(type=name, spot=True, price=price) for name, price in [("dear", 0.12), ("cheap", 0.03)])
    pool = pool_of(dear, cheap, Offer(type="on-demand"))
    pool.start("job", SLOTS)
    expect(bought(pool) == [cheap], str(bought(pool)))


def test_a_job_that_can_never_start_buys_no_on_demand_spare():
    pool = pool_of(AMD, ON_DEMAND, quota=2, min_spare_slots=SLOTS)
    pool.inventory.dry_until[AMD] = FOR_EVER
    pool.submit("too large", 3 * SLOTS, least=3 * SLOTS)
    pool.run(200)
    expect(not bought(pool), str(bought(pool)))


def test_a_type_that_only_a_launch_template_names_is_not_given_a_guessed_size():
    with suppress(ValueError):
        spec = Ec2Spec(region="us-east-1", launch_template="machine", metadata_url="http://127.0.0.1:1")
        expect(all(offer.slots for offer in spec.offers), "it gets the usual 16 slots, whatever its cores")


def test_no_control_group_is_made_in_a_login_session_that_systemd_has_not_delegated(tmp_path, monkeypatch):
    (session := tmp_path / "user.slice/user-0.slice/session-1.scope").mkdir(parents=True)
    (session / "cgroup.controllers").write_text("cpu memory pids")
    (session / "cgroup.procs").touch()
    monkeypatch.delenv(control_groups.OFF_VARIABLE, raising=False)
    monkeypatch.setattr(control_groups, "find_group", lambda _: control_groups.Group(session, tmp_path, is_v1=False))
    expect(control_groups.own_group() is None, "it is taken for ours, since it can be written")
