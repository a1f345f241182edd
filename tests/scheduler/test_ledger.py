"""The ledger of machines under failed boots, orphans and an unreliable cloud."""

import msgspec
import pytest

from ebbtide.cloud.provider import CloudError, ThrottledError
from ebbtide.lab.simulate.cloud import DEPLOYMENT
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import LAUNCHES, TOTALS, TRANSITIONS, Actions, Launch, Sighting, State
from ebbtide.scheduler.plan import Cause
from ebbtide.scheduler.settings import PoolSettings
from tests.scheduler.rig import SLOTS, Pool


def test_a_releasing_machine_never_serves_again() -> None:
    assert TRANSITIONS[State.RELEASING] | TRANSITIONS[State.GONE] == {State.RELEASING, State.GONE}
    pool = Pool()
    machine = pool.start("a", 4).coordinator
    assert machine
    token = pool.ledger.machines[machine].token
    pool.answer = lambda *_: None
    pool.ledger.lost(pool.now, machine, "silent")
    del pool.jobs["a"]
    pool.tick()
    pool.restart()
    assert not pool.ledger.heard(pool.now, machine, token, SLOTS)
    with pytest.raises(ValueError, match="is releasing"):
        pool.ledger.drain(pool.now, machine, "repairs")
    assert pool.ledger.step(pool.now).terminate == [machine]


def test_an_agent_cannot_speak_for_another_launch_or_invent_machines() -> None:
    pool = Pool()
    pool.answer = lambda *_: None
    pool.submit("a", SLOTS)
    pool.tick()
    (token,) = pool.ledger.launches
    assert not pool.ledger.heard(1, "m-1", "unknown", SLOTS)
    assert pool.ledger.heard(1, "m-1", token, SLOTS)
    assert not pool.ledger.heard(1, "m-2", token, SLOTS)
    assert not pool.ledger.heard(1, "m-1", "unknown", SLOTS)


@pytest.mark.parametrize("state", [State.BOOTING, State.UP, State.DRAINING, State.RELEASING])
def test_a_machine_vanishes_in_each_state(state: State) -> None:
    """The cloud drops a machine behind our back, even while terminating it fails. Its record closes; others go on."""
    pool = Pool(min_spare_slots=SLOTS)
    pool.run(10 if state is State.BOOTING else 95)
    (machine,) = pool.ledger.machines
    if state is State.DRAINING:
        pool.ledger.drain(pool.now, machine, "repairs")

    def refuse_to_terminate(now: float, ledger: Ledger, actions: Actions) -> None:
        ledger.terminate_failed(now, actions.terminate)
        pool.cloud.answer(now, ledger, msgspec.structs.replace(actions, terminate=[]))

    pool.answer = refuse_to_terminate
    if state is State.RELEASING:
        pool.ledger.lost(pool.now, machine, "silent")
    assert pool.ledger.machines[machine].state is state
    pool.kill(machine, noticed=False)
    job = pool.submit("other", 2 * SLOTS)
    assert pool.until(lambda: machine not in pool.ledger.machines) <= 60
    assert not any(machine in key for key in (pool.tick() or pool.records))
    pool.until(lambda: job.size == 2 * SLOTS)


@pytest.mark.parametrize("mishap", ["crash before the call", "crash after the call", "lost reply", "no reply"])
def test_one_request_gives_one_set_of_machines(mishap: str) -> None:
    """The controller dies round a launch call, or its reply is lost. The machines are neither doubled nor orphaned."""
    pool = Pool()
    job = pool.submit("a", 3 * SLOTS)
    nobody = Ledger(pool.settings, 0, "nobody")
    if mishap == "lost reply":
        pool.cloud.account.replies_to_lose = 3
    elif mishap == "crash before the call":
        pool.answer = lambda *_: None
    else:
        pool.answer = lambda now, _, actions: pool.cloud.answer(now, nobody, actions)
    pool.tick()
    pool.answer = pool.cloud.answer
    if mishap.startswith("crash"):
        pool.restart()
    assert pool.until(lambda: job.size > 0) <= 95
    assert len(pool.inventory.machines) == len(pool.cloud.running) == 3
    assert pool.ledger.totals.orphans == 0


def test_an_orphan_ends_within_30_s() -> None:
    pool = Pool()
    pool.start("a", 4)
    (orphan,), _ = pool.inventory.launch(pool.now, DEPLOYMENT, "a-deposed-controller's", 1)
    pool.cloud.running[orphan.id] = orphan
    assert pool.until(lambda: orphan.ended_s is not None) <= 30
    assert pool.ledger.totals.orphans == 1
    assert len(pool.cloud.running) == 1


@pytest.mark.parametrize("shown", [0, 2])
def test_a_stale_listing_condemns_nobody(shown: int) -> None:
    """For two minutes after a launch, the listing leaves out some or all of its machines."""
    pool = Pool()

    def stale(now: float, ledger: Ledger, actions: Actions) -> None:
        pool.cloud.answer(now, ledger, msgspec.structs.replace(actions, list_now=False))
        if actions.list_now:
            machines = list(pool.cloud.running.values())[:shown]
            ledger.listed(now, [Sighting(m.id, m.token, m.requested_s) for m in machines])

    pool.answer = stale
    job = pool.submit("a", 6 * SLOTS)
    pool.run(120)
    assert job.size == 6 * SLOTS
    assert len(pool.inventory.machines) == len(pool.cloud.running) == 6
    assert pool.ledger.totals.failed_boots == 0


def test_when_every_boot_fails_spending_is_bounded() -> None:
    """No machine comes up for two hours. Retries slow down to one machine at a time, say why, and recover."""
    pool = Pool()
    pool.cloud.account.boots_to_fail = 10**6
    job = pool.submit("a", 20 * SLOTS)
    pool.run(7200)
    assert pool.minutes <= 2 * (2 * 20 + 16)
    wait = pool.wait_of(job)
    assert wait and wait.cause is Cause.BOOT_FAILURES and wait.refused
    pool.restart()
    assert "no machine came up" in str(pool.ledger.trouble(pool.now))
    pool.cloud.account.boots_to_fail = 0
    pool.until(lambda: job.size > 0, within_s=1000)
    assert pool.ledger.trouble(pool.now) is None


def test_one_failed_boot_is_replaced_in_time_and_costs_two_minutes() -> None:
    pool = Pool(boot_s=(90, 90))
    pool.cloud.account.boots_to_fail = 1
    job = pool.submit("a", 2 * SLOTS)
    assert pool.until(lambda: job.size > 0) <= 2 * (15 + 90)
    assert [m.minutes(pool.now) for m in pool.inventory.machines.values() if m.boots_s is None] == [2]
    assert len(pool.inventory.machines) == 3


def test_a_paused_controller_blames_no_boot_that_it_could_not_hear() -> None:
    pool = Pool()
    pool.submit("a", SLOTS)
    pool.run(5)
    pool.now += 200
    assert pool.ledger.step(pool.now).terminate == []
    pool.run(20)
    assert pool.jobs["a"].size == SLOTS
    assert pool.ledger.totals.failed_boots == 0
    assert pool.ledger.boot_s == 90


def test_exactly_the_drained_machines_are_terminated() -> None:
    """Terminations go by identity, also when their replies are lost and the controller changes between tries."""
    pool = Pool()
    job = pool.start("a", 5 * SLOTS)
    before = set(job.members)
    job.wants = 2 * SLOTS
    pool.cloud.account.replies_to_lose = 3
    for _ in range(20):
        pool.run(7)
        pool.restart()
    assert set(pool.cloud.running) == set(job.members) < before
    assert len(pool.inventory.machines) == 5


def test_a_termination_that_did_not_take_is_made_again() -> None:
    pool = Pool()
    pool.start("a", 4)
    del pool.jobs["a"]

    def pretend(now: float, ledger: Ledger, actions: Actions) -> None:
        ledger.terminated(now, actions.terminate)
        pool.cloud.answer(now, ledger, msgspec.structs.replace(actions, terminate=[]))

    pool.answer = pretend
    pool.until(lambda: bool(pool.ledger.by_state[State.GONE]))
    pool.answer = pool.cloud.answer
    assert pool.until(lambda: not pool.cloud.running) <= 30


def test_a_throttled_surge_backs_off_and_merges_its_calls() -> None:
    """400 jobs arrive over 20 s while the cloud throttles every launch for a minute."""
    pool = Pool(quota=1000)
    calls = []

    def throttle(now: float, ledger: Ledger, actions: Actions) -> None:
        calls.extend(actions.launch)
        if now < 60:
            for launch in actions.launch:
                ledger.launch_failed(now, launch.token, ThrottledError("slow down"))
            actions.launch = []
        pool.cloud.answer(now, ledger, actions)

    pool.answer = throttle
    for number in range(400):
        pool.submit(f"j{number}", SLOTS)
        if number % 20 == 19:
            pool.tick()
    assert "slow down" in str(pool.ledger.trouble(pool.now))
    pool.until(lambda: all(job.size for job in pool.jobs.values()))
    assert len(calls) <= 12
    assert len(pool.inventory.machines) == 400


def test_a_teardown_looks_for_the_machines_of_a_launch_that_has_just_been_given_up() -> None:
    pool = Pool()
    ledger, pool.cloud.account.replies_to_lose = pool.ledger, 1000
    listed = ledger.listed
    ledger.listed, ledger.heard = lambda now, _: listed(now, []), lambda *_, **__: False
    pool.submit("a", SLOTS)
    pool.until(lambda: pool.cloud.running)
    del pool.jobs["a"]
    pool.until(lambda: not ledger.launches)
    ledger.close(pool.now, "teardown")
    pool.run(30)
    assert not ledger.empty(pool.now)
    ledger.listed = listed
    pool.until(lambda: ledger.empty(pool.now))
    assert not pool.cloud.running


def test_teardown_leaves_nothing() -> None:
    """Machines are working, draining, booting and in a launch with no reply when the deployment is torn down."""
    pool = Pool()
    job = pool.start("a", 2 * SLOTS)
    job.handoff_s = 1000
    pool.ledger.drain(pool.now, next(iter(job.members)), "repairs")
    pool.run(5)
    pool.submit("b", 3 * SLOTS)
    pool.cloud.account.replies_to_lose = 1
    pool.until(lambda: pool.cloud.account.replies_to_lose == 0)
    assert pool.ledger.launches and pool.ledger.by_state[State.BOOTING]
    launched = len(pool.inventory.machines)
    pool.ledger.close(pool.now, "teardown")
    del pool.jobs["a"]
    assert pool.until(lambda: pool.ledger.empty(pool.now)) <= 40
    assert not pool.cloud.running
    assert len(pool.inventory.machines) == launched
    pool.tick()
    assert list(pool.records) == [TOTALS]


def test_a_cloud_that_never_answers_piles_up_no_launches() -> None:
    pool = Pool(quota=1000)

    def fail(now: float, ledger: Ledger, actions: Actions) -> None:
        for launch in actions.launch:
            ledger.launch_failed(now, launch.token, CloudError("unreachable"))

    for pool.answer in (fail, lambda *_: None):
        for _ in range(100):
            pool.submit(f"j{len(pool.jobs)}", SLOTS)
            pool.run(2)
        assert len(pool.ledger.launches) <= 8


def test_the_bill_matches_the_clouds_own_across_restarts_and_records_stay_few() -> None:
    pool = Pool()
    for round_ in range(6):
        pool.start("a", (round_ + 1) * SLOTS)
        pool.restart()
        del pool.jobs["a"]
        pool.run(100)
    assert pool.ledger.billed_minutes(pool.now) == pool.minutes
    assert list(pool.records) == [TOTALS]
    assert 30 < pool.ledger.boot_s <= 91


@pytest.mark.parametrize(("value", "complaint"), [(b'{"version": 5}', "has version 5"), (b'{"vers', "is damaged")])
def test_a_record_that_cannot_be_read_is_named(value: bytes, complaint: str) -> None:
    with pytest.raises(ValueError, match=f"record pool/totals {complaint}"):
        Ledger(PoolSettings(8, 10), 0, "s", {TOTALS: value})


@pytest.mark.parametrize("bad", [{"slots_per_machine": 0}, {"quota": -1}, {"release_margin_s": 60}])
def test_bad_settings_are_named(bad: dict[str, int]) -> None:
    with pytest.raises(ValueError, match=next(iter(bad))):
        PoolSettings(**{"slots_per_machine": 8, "quota": 10} | bad)


def test_no_boot_is_blamed_before_the_least_wait() -> None:
    pool = Pool(boot_s=(200, 200), least_boot_wait_s=300)
    pool.ledger.configure(msgspec.structs.replace(pool.settings, boot_s=10))
    pool.start("a", SLOTS)
    assert len(pool.inventory.machines) == 1


@pytest.mark.parametrize("skew_s", [3600, -3600])
def test_a_cloud_whose_clock_differs_changes_neither_the_bill_nor_a_boot_deadline(skew_s: int) -> None:
    pool = Pool()
    pool.answer = lambda *_: None
    pool.submit("a", SLOTS)
    pool.tick()
    (token,) = pool.ledger.launches
    ledger, launched_at = pool.ledger, pool.now
    ledger.launched(launched_at, token, [Sighting("m-1", token, launched_at + skew_s)])
    ended_s = next(age_s for age_s in range(200) if ledger.step(launched_at + age_s).terminate)
    assert 90 < ended_s < 120 and ledger.billed_minutes(launched_at + ended_s) == 2


@pytest.mark.parametrize(("is_listed", "minutes"), [(False, 2), (True, 84)])
def test_a_launch_in_doubt_is_billed_for_an_outage_only_if_its_machine_has_run_through_it(is_listed, minutes) -> None:
    records = {LAUNCHES + "t": msgspec.json.encode(Launch("t", 1, 10, "a job waits"))}
    ledger, sighting = Ledger(Pool().settings, 5000, "s", records), Sighting("m", "t", 10)
    ledger.launched(5001, "t", [sighting])
    ledger.listed(5002, [sighting] * is_listed)
    assert ledger.step(5006).terminate == ["m"]
    ledger.terminated(5007, ["m"])
    assert ledger.billed_minutes(5007) == minutes


def _list_until_forgotten(pool: Pool, sighting: Sighting) -> None:
    pool.ledger.listed(pool.now, [sighting])
    pool.ledger.terminated(pool.now, [sighting.id])
    pool.until(lambda: not pool.ledger.machines)
    pool.tick()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_forgotten_machine_that_is_listed_again_is_billed_once_for_each_minute(restarts: bool) -> None:
    """As when a host is cut off while its machine is released, and returns with it."""
    pool = Pool()
    sighting = Sighting("m", "t", pool.now)
    for minutes in (4, 6, 9):
        pool.run(sighting.launched_at + minutes * 60 - 30 - pool.now)
        _list_until_forgotten(pool, sighting)
        if restarts:
            pool.restart()
        assert pool.ledger.billed_minutes(pool.now) == minutes


@pytest.mark.parametrize("hosts", [3, 300])
def test_a_host_that_returns_after_many_other_machines_have_gone_is_billed_once(hosts: int) -> None:
    pool = Pool(offers={})
    _list_until_forgotten(pool, cut_off := Sighting("cut-off-1", "t", pool.now))
    for rounds in 1, 2:
        others = [Sighting(f"host{n % hosts}-{rounds}.{n}", f"t{rounds}.{n}", pool.now) for n in range(300)]
        pool.ledger.listed(pool.now, others)
        pool.ledger.terminated(pool.now, [other.id for other in others])
        pool.until(lambda: not pool.ledger.machines)
        pool.run(rounds * 120 + 30 - pool.now)
        pool.restart()
        _list_until_forgotten(pool, cut_off)
        assert pool.ledger.billed_minutes(pool.now) == rounds * 302 + 1
    assert len(pool.ledger.totals.billed_on) <= hosts + 1


def test_a_machine_that_reuses_an_id_is_billed_in_full_and_the_totals_stay_small() -> None:
    pool = Pool()
    for launch in range(300):
        _list_until_forgotten(pool, Sighting("m", f"t{launch}", pool.now))
    assert pool.ledger.billed_minutes(pool.now) == 300
    assert b"t299/" in pool.records[TOTALS] and b"t0/" not in pool.records[TOTALS]
