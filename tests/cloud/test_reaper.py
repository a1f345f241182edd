"""The reaper ends machines that never boot or that freeze, and no healthy ones."""

import asyncio
import time
from types import SimpleNamespace

import msgspec
import pytest
from msgspec import structs

from ebbtide.cloud import reaper as reaper_module
from ebbtide.cloud.leader_watch import keep_watching
from ebbtide.cloud.provider import Instance
from ebbtide.cloud.reaper import BootTimer, FreezeTimer, Reaper, Settings
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.protocol.api import Health, machine_digest
from tests.conftest import eventually

DEFAULTS = Settings(SimulatedSpec("", ""), "ours")
LAUNCHED_AT = 1_800_000_000.0


def first_overdue(listing_at, start=-30):
    """The age at which the reaper first ends machine "m", given what each listing shows."""
    reaper = BootTimer(DEFAULTS.boot_s, DEFAULTS.lag_s)
    for age in range(start, 1000, int(DEFAULTS.every_s)):
        if reaper.overdue(listing_at(age), 5000.0 + age, LAUNCHED_AT + age):
            return age
    return None


def shown(enlisted):
    return [Instance("m", "t", LAUNCHED_AT, enlisted)]


@pytest.mark.parametrize("start", [-30, 50, 110])
def test_a_machine_that_never_comes_up_ends_within_two_minutes_whenever_the_reaper_starts(start):
    assert 105 <= first_overdue(lambda age: shown(False) if age >= 5 else [], start=start) <= 112


@pytest.mark.parametrize("lag_s", [0, 45, 100])
def test_a_machine_that_is_listed_late_is_aged_from_its_launch(lag_s):
    assert 105 <= first_overdue(lambda age: shown(False) if age >= lag_s else []) <= 112


class Cloud:
    """One machine, launched at age 0 by a clock that is `skew_s` from this host's. Each listing takes 3 s."""

    def __init__(self, listing_at, skew_s):
        self.age, self._listing_at, self._origin = -30, listing_at, time.time() + skew_s
        self.ended_at, self.done, self.errors = None, asyncio.Event(), [ValueError("not XML"), TimeoutError()]

    async def instances(self):
        self.age += int(DEFAULTS.every_s)
        if self.age > 1000:
            self.done.set()
        if self.errors:
            raise self.errors.pop()
        return [Instance("m", "t", self._origin, one.enlisted) for one in self._listing_at(self.age)]

    async def now(self):
        return self._origin + self.age

    async def frozen(self):
        return []

    async def terminate(self, ids):
        self.ended_at = self.ended_at or self.age
        self.done.set()


@pytest.mark.parametrize("skew_s", [-3600, 3600])
async def test_a_wrong_clock_neither_ends_a_booting_machine_nor_spares_a_dead_one(skew_s, monkeypatch):
    """Errors of any kind come first, and stop nothing."""

    async def ended_at(listing_at):
        cloud = Cloud(listing_at, skew_s)
        clock = SimpleNamespace(monotonic=lambda: 5000.0 + cloud.age + DEFAULTS.every_s)
        monkeypatch.setattr(reaper_module, "time", clock)
        running = asyncio.create_task(Reaper(structs.replace(DEFAULTS, every_s=1e-6), cloud).run())
        await asyncio.wait([running, asyncio.create_task(cloud.done.wait())], return_when=asyncio.FIRST_COMPLETED)
        assert running.cancel()
        return cloud.ended_at

    assert await ended_at(lambda age: shown(age >= 85) if age >= 0 else []) is None
    assert 105 <= await ended_at(lambda age: shown(False) if age >= 0 else []) <= 112


def test_a_lagging_listing_ends_no_healthy_machine():
    """The slowest healthy boot shows its mark late, and later listings drop the mark or the whole machine."""

    def listing_at(age):
        if age < 14 or 200 < age < 260:
            return []
        return shown(age >= 104 and age % 2 == 1)

    assert first_overdue(listing_at) is None


def ended_at(frozen_at, moments=range(0, 1000, 3)):
    freezes = FreezeTimer(DEFAULTS.frozen_s)
    return next((at for at in moments if freezes.overdue(["m"] if frozen_at(at) else [], at)), None)


def test_a_frozen_machine_ends_within_two_minutes():
    assert 100 <= ended_at(lambda at: at >= 10) - 10 <= 110


def test_a_machine_that_thaws_now_and_then_is_spared():
    assert ended_at(lambda at: at % 90 > 5) is None


def test_time_that_the_reaper_did_not_see_counts_against_no_machine():
    assert ended_at(lambda at: True, moments=[0, 3, 200, 203]) is None


def ended_beside(health_at, boot_s, marked_at=1000):
    """The age at which a machine is ended, given a controller's answer at each age. False stands for a timeout."""
    boots = BootTimer(boot_s, DEFAULTS.lag_s)
    for age in range(-30, 900, int(DEFAULTS.every_s)):
        if (health := health_at(age)) is not False:
            boots.leaders.answered(age, health)
        if age >= 0 and boots.overdue(shown(age >= marked_at), age, LAUNCHED_AT + age):
            return age
    return None


def leading(number=1, came_up=()):
    return Health("c", True, number, 1, [], list(map(machine_digest, came_up)))


@pytest.mark.parametrize("dies_at", [1, 40])
@pytest.mark.parametrize("afterwards", [None, False, Health("c", False, None, 1)])
def test_a_failed_boot_ends_within_two_minutes_of_the_leaders_death_however_long_boots_take(dies_at, afterwards):
    assert 95 <= ended_beside(lambda age: leading() if age < dies_at else afterwards, boot_s=300) - dies_at <= 110


@pytest.mark.parametrize(
    "health_at",
    [
        lambda age: leading(),
        lambda age: leading() if age < 90 else None if age < 150 else leading(2),
        lambda age: False,
    ],
)
def test_a_long_boot_is_waited_for_unless_no_leader_is_known_to_run(health_at):
    assert ended_beside(health_at, boot_s=300, marked_at=310) is None


@pytest.mark.parametrize("dies_at", [90, 1000])
@pytest.mark.parametrize("lag_s", [45, 500])
def test_a_machine_that_a_leader_has_heard_is_spared_however_late_its_mark_is_listed(dies_at, lag_s):
    def health_at(age):
        return leading(came_up=["m"] * (age >= 85)) if age < dies_at else None

    assert ended_beside(health_at, boot_s=90, marked_at=85 + lag_s) is None


@pytest.mark.parametrize(
    "health_at",
    [
        lambda age: leading(came_up=["another"]),
        lambda age: leading(age // 9),
        lambda age: leading() if age < 80 else None,
        lambda age: leading() if age < 115 else None,
    ],
)
def test_no_failed_boot_is_left_to_a_leader(health_at):
    assert ended_beside(health_at, boot_s=90) == 105


async def test_the_reaper_sees_its_clusters_leader_and_that_it_has_died(start_cluster):
    cluster, answers = start_cluster(pool={"spare_machines": 1}), []
    with cluster.client() as client:
        (machine,) = eventually(client.machines)
    given = msgspec.json.decode((cluster.service("reaper").folder / "settings.json").read_bytes(), type=Settings)
    watch = SimpleNamespace(answered=lambda _, health: answers.append(health and health.came_up))
    watching = asyncio.create_task(keep_watching(watch, given.controllers, given.ca_pem, 0.05))
    async with asyncio.timeout(60):
        for expected in [machine_digest(machine.id)], None:
            while expected not in answers:
                await asyncio.sleep(0.05)
            cluster.service("controller-0").kill()
    assert watching.cancel()


def withdrawn_at(health_at, starts_at):
    boots = BootTimer(DEFAULTS.boot_s, DEFAULTS.lag_s)
    for age in range(0, 9000, int(DEFAULTS.every_s)):
        boots.leaders.answered(age, health_at(age))
        queued, started = Instance("m", "t", LAUNCHED_AT, queued="waits"), Instance("m", "t", LAUNCHED_AT + starts_at)
        if boots.overdue([queued if age < starts_at else started], age, LAUNCHED_AT + age):
            return age
    return None


def test_a_wait_in_a_queue_is_no_part_of_a_boot():
    assert 105 <= withdrawn_at(lambda age: leading(), starts_at=3600) - 3600 <= 112


def test_a_queued_machine_is_withdrawn_with_no_leader_before_idle_machines_make_room_for_it():
    assert 55 <= withdrawn_at(lambda age: leading() if age < 600 else None, starts_at=3600) - 600 <= 65
