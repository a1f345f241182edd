"""The simulated cloud's rules, and where it puts its machines."""

import pytest

from ebbtide.cloud.provider import NoCapacityError, ThrottledError
from ebbtide.cloud.simulated.inventory import Inventory
from ebbtide.cloud.simulated.placement import Placement


def inventory(capacity=((0, 1000),), seed=1):
    return Inventory((30, 90), capacity, seed)


def test_boots_are_drawn_evenly_and_depend_on_the_seed_alone():
    watched, unwatched = inventory(), inventory()
    watched.listing(0, "a")
    boots = [machine.boots_s - 10 for machine in watched.launch(10, "a", "t", 900)[0]]
    assert boots == [machine.boots_s - 10 for machine in unwatched.launch(10, "a", "t", 900)[0]]
    assert 30 <= min(boots) < 31 and 89 < max(boots) <= 90
    assert sum(boots) / len(boots) == pytest.approx(60, abs=2)


def test_a_burst_of_five_calls_then_two_a_second():
    cloud = inventory()
    for call in range(5):
        cloud.launch(0, "a", f"t{call}", 10)
    with pytest.raises(ThrottledError):
        cloud.launch(0.4, "a", "late", 1)
    assert cloud.held == 50
    cloud.launch(0.4, "b", "another deployment's", 1)
    cloud.launch(0.51, "a", "late", 1)
    with pytest.raises(ThrottledError):
        cloud.launch(0.9, "a", "later", 1)


def test_a_repeated_token_launches_nothing_even_after_its_machines_have_ended():
    cloud = inventory([(0, 2)])
    granted, fresh = cloud.launch(0, "a", "t", 5)
    assert fresh and len(granted) == 2
    cloud.end(1, granted[0].id, "terminated")
    assert cloud.launch(2, "a", "t", 5) == (granted, False)
    assert cloud.held == 1


def test_a_lower_step_takes_nothing_away_and_a_refused_token_can_be_used_again():
    cloud = inventory([(0, 5), (100, 2), (200, 6)])
    cloud.launch(0, "a", "first", 4)
    with pytest.raises(NoCapacityError, match="room for 2 machines, and 4 are held"):
        cloud.launch(100, "a", "second", 3)
    assert len(cloud.listing(150, "a")) == 4
    assert len(cloud.launch(200, "a", "second", 3)[0]) == 2


def test_a_set_capacity_holds_until_the_next_step():
    cloud = inventory([(0, 5), (100, 7)])
    cloud.set_capacity(50, 0)
    assert [cloud.capacity(now) for now in (50, 99, 100)] == [0, 0, 7]


def test_new_terms_count_from_now_and_drop_unspent_faults():
    cloud = inventory([(0, 5)])
    cloud.accounts["a"].replies_to_lose = 1
    cloud.set_terms(500, (1, 1), [(0, 3), (100, 9)], seed=2)
    assert [cloud.capacity(now) for now in (599, 600)] == [3, 9]
    assert cloud.launch(500, "a", "t", 1)[0][0].boots_s == 501 and not cloud.loses_reply("a")


def test_the_listing_lags_both_ways_by_at_most_five_seconds():
    cloud = inventory()
    (machine,), _ = cloud.launch(0, "a", "t", 1)

    def seen(now):
        return {tuple(up for _, up in cloud.listing(now, "a")) for _ in range(200)}

    assert seen(2) == {(), (False,)}
    assert seen(5) == {(False,)}
    cloud.come_up(40, machine.id)
    assert seen(42) == {(False,), (True,)}
    cloud.end(60, machine.id, "terminated")
    assert seen(62) == {(), (True,)}
    assert seen(65) == {()}


@pytest.mark.parametrize(("held_s", "minutes"), [(0, 1), (60, 1), (60.01, 2), (179, 3)])
def test_every_started_minute_is_billed(held_s, minutes):
    cloud = inventory()
    (machine,), _ = cloud.launch(7, "a", "t", 1)
    assert machine.minutes(7 + held_s) == minutes
    cloud.end(7 + held_s, machine.id, "terminated")
    assert not cloud.end(5000, machine.id, "again")
    assert machine.minutes(10_000) == minutes


def test_deployments_share_nothing_but_capacity():
    cloud = inventory([(0, 3)])
    cloud.accounts["a"].boots_to_fail = 1
    theirs, _ = cloud.launch(0, "b", "t", 1)
    ours, _ = cloud.launch(0, "a", "t", 3)
    assert [machine.boots_s is None for machine in theirs + ours] == [False, True, False]
    assert [machine for machine, _ in cloud.listing(10, "a")] == cloud.statement("a") == ours
    assert cloud.running("a", [theirs[0].id, "unknown", ours[0].id]) == ours[:1]


def placed(machines, **rooms):
    placement = Placement()
    for name, room in rooms.items():
        placement.sign_up(name, "first", room)
    for machine in machines:
        placement.boot(machine)
    placement.assign()
    return placement


def test_machines_spread_over_hosts_and_wait_for_room_that_is_really_free():
    placement = placed("wxyz", a=1, b=2)
    assert placement.homes == {"w": "a", "x": "b", "y": "b"}
    assert placement.end("w") == "a"
    placement.on_report("a", {"w"})
    assert placement.assign() == set()
    placement.on_report("a", set())
    assert placement.assign() == {"a"} and placement.homes["z"] == "a"


def test_a_silent_host_keeps_its_machines_and_takes_no_more():
    placement = placed("x", a=3)
    placement.disconnect("a")
    placement.boot("y")
    assert placement.assign() == set() and placement.ceiling() == 1
    assert placement.sign_up("a", "first", 3) == []
    placement.assign()
    assert placement.hosts["a"].wanted == {"x", "y"}


def test_a_restarted_host_has_lost_its_machines():
    placement = placed("xy", a=2)
    assert placement.sign_up("a", "second", 2) == ["x", "y"]
    assert placement.end("x") is None and placement.hosts["a"].free == 2


def test_a_machine_s_replacement_goes_to_another_host():
    placement = Placement()
    for name in "ab":
        placement.sign_up(name, "first", 1)
    placement.boot("slow")
    (host,) = placement.assign()
    placement.end("slow")
    placement.hosts[host].ending.clear()
    placement.boot("new")
    assert placement.assign() == {"a", "b"} - {host}


def test_the_host_of_a_machine_that_was_of_no_use_is_taken_last_though_its_replacement_has_come_and_gone():
    placement = Placement()
    for host, machine in ("bad", "first"), ("good", "second"):
        placement.sign_up(host, "only", 1)
        placement.boot(machine)
        placement.assign()
    for host, machine in ("bad", "first"), ("good", "second"):
        placement.end(machine)
        placement.on_report(host, set())
    placement.pass_over(["first"])
    for host, machine in ("good", "third"), ("bad", "fourth"):
        placement.boot(machine)
        assert placement.assign() == {host}
