"""The bill in money, by market and type, and the parts of its spare time."""

import math

import msgspec
import pytest

from ebbtide.cloud.provider import choice_of
from ebbtide.cloud.spec import Offer
from ebbtide.control.core.prices import Prices
from ebbtide.control.core.records import BillRecord
from ebbtide.protocol.api import CostLine, Price
from ebbtide.scheduler.ledger_records import MACHINES, Tally
from tests.control.world import BOOT_S, World

OFFERS = Offer(type="a", spot=True, price=21), Offer(type="b", spot=True, price=24)


def run_out(world, *jobs):
    for job in jobs:
        world.commands.cancel(world.now, world.key(), job)
    world.until(lambda: not world.core.ledger.machines, 120)


def held_minutes(world):
    return {one: (world.cloud.ended_at[one.id] - one.launched_at) / 60 for one in world.cloud.ever}


@pytest.mark.parametrize("period_s", [None, 60])
def test_lines_markets_and_spare_parts_add_up_to_the_clouds_bill_across_a_takeover(period_s):
    world = World(offers=OFFERS, cost_period_s=60)
    jobs = world.start(3), world.start(7)
    world.run(100)
    world.take_over()
    run_out(world, *jobs)
    cost, held = world.report(period_s), held_minutes(world)
    money = {offer.type: 0.0 for offer in OFFERS}
    for machine, minutes in held.items():
        offer = OFFERS[choice_of(machine.token)]
        money[offer.type] += math.ceil(minutes) * offer.price / 60
    assert {line.type: line.money for line in cost.markets} == pytest.approx(money) and all(money.values())
    assert cost.money == pytest.approx(sum(money.values()))
    parts, spare = {part.name: part.machine_minutes for part in cost.spare}, [one for one in cost.lines if not one.job]
    assert parts["boots"] == pytest.approx(len(held) * BOOT_S / 60, abs=0.02)
    assert parts["rounding"] == pytest.approx(sum(math.ceil(minutes) - minutes for minutes in held.values()), abs=0.02)
    assert parts["idle"] > 0 and sum(parts.values()) == pytest.approx(sum(line.machine_minutes for line in spare))
    assert sum(part.money for part in cost.spare) == pytest.approx(sum(line.money for line in spare))


def test_no_part_of_the_spare_time_is_negative_if_jobs_have_paid_for_a_boot():
    so_far = BillRecord(4.0, tallies_before={"on-demand a": Tally(4.0, boots=0.03, rounding=1.54)})
    prices = Prices({0: BillRecord(0.0)}, so_far, None)
    parts = prices.split([0], [CostLine(0, None, "", 1.55)])
    assert [part.machine_minutes for part in parts] == pytest.approx([0.01, 0, 1.54])


def test_a_core_costs_the_same_on_machines_of_any_size():
    offers = Offer(type="small", slots=2, price=60), Offer(type="large", slots=4, price=120)
    world = World(offers=offers)
    jobs = world.start(4, name="four"), world.start(2, name="two")
    assert sorted(machine.slots for machine in world.core.ledger.machines.values()) == [2, 4]
    world.run(240)
    run_out(world, *jobs)
    money = {line.name: line.money for line in world.report().lines}
    assert (money["four"], money["two"]) == pytest.approx((8, 4), abs=0.2)


def test_machines_of_an_earlier_release_cost_the_operators_price_and_are_not_replaced():
    world = World()
    job = world.start(4)
    for key in [key for key in world.store if key.startswith(MACHINES)]:
        record = msgspec.json.decode(world.store[key])
        del record["offer"], record["up_at"]
        world.store[key] = msgspec.json.encode(record | {"version": 3})
    world.setup = World(offers=OFFERS).setup
    world.take_over()
    world.core.accounts.set_price(Price(120))
    world.run(400)
    run_out(world, job)
    (line,), (minutes,) = world.report().markets, held_minutes(world).values()
    assert (line.market, line.machine_minutes, line.money) == ("", math.ceil(minutes), 2 * math.ceil(minutes))


def test_a_plain_user_sees_neither_markets_nor_spare_time():
    world = World(offers=OFFERS)
    world.start(4)
    cost = world.core.accounts.statement(world.now, world.core.jobs.values()).cost(0, math.inf, None, only="operator")
    assert cost.lines and not cost.markets and not cost.spare
