"""A controller that is behind with its reports or its callers stays responsive, and blames nobody for that."""

import asyncio
import math
import time
from collections.abc import Callable

import msgspec
import pytest

from ebbtide.control.core import beats
from ebbtide.control.core.beats import Beats
from ebbtide.control.core.hearing import TICK_S, Hearing, Silence
from ebbtide.control.settings import Tuning
from ebbtide.control.shell.switchboard import Switchboard
from ebbtide.control.shell.turns import Inbox, in_slices
from ebbtide.protocol import api
from ebbtide.protocol.control import Directive, Orders
from ebbtide.work import Work, each, finish
from tests.control.world import World

OTHERS = [f"m{n}" for n in range(9)]


class Ear:
    """Ten machines and a job, long after a takeover. "victim" and the job were last heard at time 0."""

    def __init__(self, peers: int = 0) -> None:
        tuning = Tuning()
        rate = Beats(tuning)
        rate.follow(peers)
        self.now = -30.0
        self.hearing = Hearing(tuning, rate, self.now)
        self.run(30)
        self.hearing.heard(self.now, "victim")
        self.hearing.expect_job("job", self.now + tuning.coordinator_s)

    def run(self, seconds: float, before_each: Callable[[float], object] = lambda now: None) -> Silence:
        """Returns the last check."""
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            before_each(self.now)
            for machine in OTHERS:
                self.hearing.heard(self.now, machine)
            silence = self.hearing.check(self.now)
        return silence

    def lag(self, seconds: float) -> Callable[[float], None]:
        return lambda now: setattr(self.hearing, "unread_since", now - seconds)


def test_a_verdict_waits_for_the_reports_that_are_queued_and_no_longer() -> None:
    ear = Ear()
    assert not ear.run(6.25, ear.lag(1.5)).machines
    assert ear.run(0.25, ear.lag(1.5)).machines == ["victim"]
    assert not ear.run(9.75, ear.lag(1.5)).jobs
    assert ear.run(0.25, ear.lag(1.5)).jobs == ["job"]


def test_a_queue_so_long_that_peers_hang_up_excuses_them_as_a_pause_does() -> None:
    ear = Ear()
    ear.run(4, ear.lag(3))
    ear.hearing.unread_since = math.inf
    assert not ear.run(14).machines
    assert ear.run(1).machines == ["victim"]


def test_a_crowd_of_callers_excuses_only_those_who_have_to_dial() -> None:
    frozen, redialling = Ear(), Ear()
    assert frozen.run(5, frozen.hearing.crowded).machines == ["victim"]
    redialling.hearing.hung_up("victim")
    assert redialling.run(30, redialling.hearing.crowded) == redialling.run(14.75) == Silence()
    assert redialling.run(0.25) == Silence(machines=["victim"], jobs=["job"])


def test_a_tick_that_waited_for_a_long_step_is_no_pause_but_a_real_one_is_not_forgotten() -> None:
    hearing = Ear().hearing
    for tick in range(1, 21):
        hearing.awake(tick * TICK_S)
    assert hearing.is_fresh(5.0) and not hearing.check(5.0).paused
    hearing.awake(8.0)
    hearing.awake(8.25)
    assert not hearing.is_fresh(8.25) and hearing.check(8.25).paused and hearing.is_fresh(8.25)


def test_a_report_may_be_as_late_in_a_large_fleet_as_in_a_small_one() -> None:
    ear = Ear(peers=14_000)
    assert not ear.run(2.75).quiet
    assert ear.run(0.25).quiet == ["victim"]
    assert not ear.run(2.75).machines
    assert ear.run(0.25).machines == ["victim"]


def test_a_roll_call_is_not_closed_on_answers_that_are_queued(world: World) -> None:
    job = world.start(8)
    coordinator = world.seats(job, "coordinator")[0]
    world.silent = set(world.agents) - {coordinator.machine}
    world.core.hearing.unread_since = world.now
    world.kill_seat(job, coordinator)
    world.run(1)
    assert world.status(job).term == 1
    world.silent, world.core.hearing.unread_since = set(), math.inf
    world.until(lambda: world.status(job).term == 2)
    assert len(world.seats(job)) == 8


def test_the_beat_follows_the_size_of_the_fleet(world: World, monkeypatch: pytest.MonkeyPatch) -> None:
    def told() -> tuple[set[int], ...]:
        messages = world._frames.values()
        return tuple({m.beats for m in messages if isinstance(m, kind)} for kind in (Directive, Orders))

    monkeypatch.setattr(beats, "_JOBS_SLOW_FROM", 4)
    monkeypatch.setattr(beats, "_MACHINES_SLOW_FROM", 6)
    world.start()
    assert told() == ({1}, {1})
    second = world.start()
    world.run(1)
    assert told() == ({2}, {1})
    third = world.start()
    world.run(1)
    assert told() == ({2}, {2})
    world.commands.cancel(world.now, world.key(), third)
    world.run(1)
    assert told() == ({2}, {2}), "just under the threshold"
    world.commands.cancel(world.now, world.key(), second)
    world.run(70)
    assert told() == ({1}, {1})


def test_the_beat_stays_quick_where_the_settings_leave_no_time_for_a_slow_one() -> None:
    rate = Beats(Tuning(coordinator_s=8))
    rate.follow(14_000)
    assert (rate.machines, rate.jobs) == (1, 1)


def test_no_job_is_shown_as_recorded_between_the_slices_of_the_step_that_writes_it(world: World) -> None:
    jobs = [world.start(2) for _ in range(2)]
    world.commands.change_pool(world.now, world.key(), api.PoolChange(None, 1))
    world.run(6)
    world.scale(jobs[0], 3)
    assert not world.core.is_being_recorded(world.now, jobs[0])
    work = world.core.stepping(world.now)
    assert not any([world.core.is_recorded(world.now, jobs[0]) for _ in work])
    assert len(world.seats(jobs[0])) == 3 and not world.core.is_recorded(world.now, jobs[0])
    assert world.core.is_being_recorded(world.now, jobs[0])
    assert not world.core.is_being_recorded(world.now + 1, jobs[0]), "a pause must be ruled out by a later commit"
    world.core.outbox.committed()
    assert world.core.is_recorded(world.now, jobs[0])


def test_a_link_has_only_so_much_queued_and_after_a_long_wait_only_its_newest_is_read(world: World) -> None:
    class Link:
        backlog = 0
        on_frame: Callable[[bytes], None]

        def send(self, frame: bytes) -> None:
            pass

    world.start()
    (agent,), link, queue = world.agents.values(), Link(), list[Callable[[], None]]()
    link.name = agent.name
    switchboard = Switchboard(world.core, lambda: world.now, lambda: None, queue.append)
    switchboard.connect(link)
    for _ in range(5000):
        link.on_frame(msgspec.msgpack.encode(agent.report()))
    assert switchboard.reports == 0 and len(queue) == 1
    queue.pop()()
    assert 100 < (read := switchboard.reports) < 1024
    for _ in range(3):
        link.on_frame(msgspec.msgpack.encode(report := agent.report()))
    world.now += 2
    queue.pop()()
    assert (switchboard.reports, world.core.agents.known[agent.machine].serial) == (read + 1, report.serial)


async def test_the_inbox_keeps_its_order_gives_way_and_outlives_an_error() -> None:
    inbox, done, seen = Inbox(time.monotonic), list[int](), set[int]()
    running = asyncio.create_task(inbox.run())
    async with inbox.lock:
        inbox.post(lambda: 1 / 0)
        for number in range(20):
            inbox.post(lambda number=number: (time.sleep(0.01), done.append(number)))
        await asyncio.sleep(0.01)
        assert not done and inbox.behind_s > 0
    while len(done) < 20:
        seen.add(len(done))
        await asyncio.sleep(0)
    running.cancel()
    assert done == list(range(20)) and len(seen) > 4 and inbox.waiting_since == math.inf


async def test_work_gives_the_same_in_slices_and_lets_others_run() -> None:
    def work() -> Work[list[int]]:
        return each(lambda number: time.sleep(0.005) or number * 2, range(10))

    task, turns = asyncio.create_task(in_slices(work())), 0
    while not task.done():
        turns += 1
        await asyncio.sleep(0)
    assert task.result() == finish(work()) == list(range(0, 20, 2)) and turns > 5
