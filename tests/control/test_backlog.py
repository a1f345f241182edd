"""A controller that is behind with its reports or its callers stays responsive, and blames nobody for that."""

import asyncio
import math
import time
from collections.abc import Callable

import msgspec
import pytest

from ebbtide.base.work import Work, each, finish
from ebbtide.control.core import failure_detector, views
from ebbtide.control.core.failure_detector import TICK_S, FailureDetector, Heartbeats, Silence
from ebbtide.control.core.outages import PULSE_S
from ebbtide.control.core.outbox import Adopt
from ebbtide.control.core.rollcall import RollCalls
from ebbtide.control.settings import Tuning
from ebbtide.control.shell.connections import PeerConnections
from ebbtide.control.shell.slicing import Inbox, in_slices
from ebbtide.protocol import api
from ebbtide.protocol.control import Broken, Directive, Orders
from tests.control.world import World

OTHERS = [f"m{n}" for n in range(9)]


class Listener:
    """Ten machines and a job, long after a takeover. "victim" and the job were last heard at time 0."""

    def __init__(self, peers: int = 0) -> None:
        tuning = Tuning()
        rate = Heartbeats(tuning)
        rate.follow(peers)
        self.now = -30.0
        self.detector = FailureDetector(tuning, rate, self.now)
        self.run(30)
        self.detector.heard(self.now, "victim")
        self.detector.expect_job("job", self.now + tuning.coordinator_s)

    def run(self, seconds: float, before_each: Callable[[float], object] = lambda now: None) -> Silence:
        """Returns the last check."""
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            before_each(self.now)
            for machine in OTHERS:
                self.detector.heard(self.now, machine)
            silence = self.detector.check(self.now)
        return silence

    def lag(self, seconds: float) -> Callable[[float], None]:
        return lambda now: self.detector.set_backlog(now - seconds)


def test_declaring_a_failure_waits_for_the_reports_that_are_queued_and_no_longer() -> None:
    listener = Listener()
    assert not listener.run(6.25, listener.lag(1.5)).machines
    assert listener.run(0.25, listener.lag(1.5)).machines == ["victim"]
    assert not listener.run(9.75, listener.lag(1.5)).jobs
    assert listener.run(0.25, listener.lag(1.5)).jobs == ["job"]


@pytest.mark.parametrize(("starved_s", "lost_s"), [(0.1, 5), (0.75, 12.5), (60, 30)])
def test_a_machine_whose_agent_has_waited_for_a_processor_may_be_silent_for_longer(starved_s, lost_s) -> None:
    listener = Listener()
    listener.detector.heard(0.0, "victim", starved_s)
    assert listener.run(2).quiet == ["victim"] and not listener.run(lost_s - 2.25).machines
    assert listener.run(0.25).machines == ["victim"]


def test_a_starved_machine_keeps_its_job_through_a_silence_that_would_lose_another(world: World) -> None:
    jobs = [world.start(4, least=4) for _ in range(3)]
    starved, other = (world.tasks(job)[0].machine for job in jobs[:2])
    world.agents[starved].facts = {"starved_s": 0.8}
    world.run(2)
    world.silent |= {starved, other}
    world.run(9)
    world.silent.clear()
    world.run(20)
    assert [world.status(job).rollbacks for job in jobs] == [0, 1, 0]


def test_a_queue_so_long_that_peers_hang_up_excuses_them_as_a_pause_does() -> None:
    listener = Listener()
    listener.run(4, listener.lag(3))
    listener.detector.set_backlog(math.inf)
    assert not listener.run(14).machines
    assert listener.run(1).machines == ["victim"]


def test_a_crowd_of_callers_excuses_only_those_who_have_to_dial() -> None:
    frozen, redialling = Listener(), Listener()
    assert frozen.run(5, frozen.detector.crowded).machines == ["victim"]
    redialling.detector.hung_up("victim")
    assert redialling.run(30, redialling.detector.crowded) == redialling.run(14.75) == Silence()
    assert redialling.run(0.25) == Silence(machines=["victim"], jobs=["job"])


def test_a_crowd_of_callers_does_not_excuse_a_machine_that_the_cloud_lists_as_gone() -> None:
    listener = Listener()
    listener.detector.hung_up("victim")
    listener.detector.cloud_answered(0.0, ["victim"])
    assert listener.run(5, listener.detector.crowded).machines == ["victim"]


def test_a_new_leader_gives_a_machine_that_the_cloud_lists_as_gone_only_the_time_to_dial() -> None:
    detector = FailureDetector(tuning := Tuning(), Heartbeats(tuning), 0.0)
    for machine in "gone", "slow", "wrongly unlisted", *OTHERS:
        detector.expect(0.0, machine)
    detector.cloud_answered(0.0, ["gone", "wrongly unlisted"])
    lost = {}
    for now in (TICK_S * tick for tick in range(1, 40)):
        for machine in [*OTHERS, *["wrongly unlisted"] * (now > 2.5)]:
            detector.heard(now, machine)
        lost = dict.fromkeys(detector.check(now).machines, now) | lost
    assert lost == {"gone": 3.0}


@pytest.mark.parametrize(
    ("dialling", "slow", "unlisted", "lost"),
    [
        (300, [], ["gone"], ["gone"]),
        (300, ["slow"], ["gone"], []),
        (300, [], ["gone", "m0"], []),  # so the listing is faulty
        (300, [], [], []),
        (9, [], ["gone"], []),
    ],
)
def test_once_all_that_the_cloud_lists_have_dialled_a_large_fleet_waits_for_no_others(dialling, slow, unlisted, lost):
    detector, others = FailureDetector(tuning := Tuning(), Heartbeats(tuning), 0.0), [f"m{n}" for n in range(dialling)]
    for machine in "gone", *slow, *others:
        detector.expect(0.0, machine)
    detector.cloud_answered(0.0, unlisted)
    assert not detector.check(TICK_S).machines
    for machine in others:
        detector.heard(TICK_S, machine)
    assert detector.check(2 * TICK_S).machines == lost


@pytest.mark.parametrize(("is_swamped", "is_machine_lost"), [(True, True), (True, False), (False, True)])
def test_only_a_swamped_leader_that_has_lost_a_machine_skips_the_roll_call(monkeypatch, is_swamped, is_machine_lost):
    world, called, real_open = World(), [], RollCalls.open
    job = world.start(12)
    monkeypatch.setattr(FailureDetector, "is_swamped", lambda self, now: is_swamped)
    monkeypatch.setattr(RollCalls, "open", lambda *call, **how: called.append(call[2]) or real_open(*call, **how))
    victim = world.tasks(job)[-1]
    world.kill_machine(victim.machine) if is_machine_lost else world.kill_task(job, victim)
    world.until(lambda: (world.status(job).term, world.status(job).state) == (2, "running"))
    assert bool(called[0]) != (is_swamped and is_machine_lost)


@pytest.mark.parametrize("search_s", [1, 10])
def test_a_swamped_leader_lets_rollbacks_wait_a_little_for_each_other(world: World, monkeypatch, search_s) -> None:
    quick, slow = world.start(), world.start()
    monkeypatch.setattr(FailureDetector, "is_swamped", lambda self, now: True)
    world.hold, world.silent = Adopt, {world.tasks(slow, "coordinator")[0].machine}
    world.until(lambda: world.held)
    world.kill_task(quick, world.tasks(quick)[0])
    world.run(search_s)
    assert (world.status(quick).term, world.status(slow).term) == (1 if search_s == 1 else 2, 1)
    world.release_store_requests()
    world.until(lambda: world.status(quick).term == world.status(slow).term == 2, within_s=1)


def test_a_tick_that_waited_for_a_long_step_is_no_pause_but_a_real_one_is_not_forgotten() -> None:
    detector = Listener().detector
    for tick in range(1, 21):
        detector.awake(tick * TICK_S)
    assert detector.is_fresh(5.0) and not detector.check(5.0).paused
    detector.awake(8.0)
    detector.awake(8.25)
    assert not detector.is_fresh(8.25) and detector.check(8.25).paused and detector.is_fresh(8.25)


def test_a_report_may_be_as_late_in_a_large_fleet_as_in_a_small_one() -> None:
    listener = Listener(peers=14_000)
    assert not listener.run(2.75).quiet
    assert listener.run(0.25).quiet == ["victim"]
    assert not listener.run(2.75).machines
    assert listener.run(0.25).machines == ["victim"]


def test_a_roll_call_is_not_closed_on_answers_that_are_queued(world: World) -> None:
    job = world.start(8)
    coordinator = world.tasks(job, "coordinator")[0]
    world.silent = set(world.agents) - {coordinator.machine}
    world.unread_since = world.now
    world.kill_task(job, coordinator)
    world.run(1)
    assert world.status(job).term == 1
    world.silent, world.unread_since = set(), math.inf
    world.until(lambda: world.status(job).term == 2)
    assert len(world.tasks(job)) == 8


def test_the_heartbeat_follows_the_size_of_the_fleet(world: World, monkeypatch: pytest.MonkeyPatch) -> None:
    def told() -> tuple[set[int], ...]:
        messages = world._frames.values()
        return tuple({m.report_every for m in messages if isinstance(m, kind)} for kind in (Directive, Orders))

    monkeypatch.setattr(failure_detector, "_JOBS_SLOW_FROM", 4)
    monkeypatch.setattr(failure_detector, "_MACHINES_SLOW_FROM", 6)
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


def test_the_heartbeat_stays_quick_where_the_settings_leave_no_time_for_a_slow_one() -> None:
    rate = Heartbeats(Tuning(coordinator_s=8))
    rate.follow(14_000)
    assert (rate.machines, rate.jobs) == (1, 1)


def test_no_job_is_shown_as_recorded_between_the_slices_of_the_step_that_writes_it(world: World) -> None:
    jobs = [world.start(2) for _ in range(2)]
    world.commands.pool.change_pool(world.now, world.key(), api.PoolChange(None, 1))
    world.run(6)
    world.scale(jobs[0], 3)
    assert not world.core.is_being_recorded(world.now, jobs[0])
    work = world.core.stepping(world.now)
    assert not any([world.core.is_recorded(world.now, jobs[0]) for _ in work])
    assert len(world.tasks(jobs[0])) == 3 and not world.core.is_recorded(world.now, jobs[0])
    assert world.core.is_being_recorded(world.now, jobs[0])
    assert not world.core.is_being_recorded(world.now + 1, jobs[0]), "a pause must be ruled out by a later commit"
    world.core.committed()
    assert world.core.is_recorded(world.now, jobs[0])


def test_a_link_has_only_so_much_queued_and_after_a_long_wait_only_its_newest_is_read(world: World) -> None:
    class Link:
        backlog = 0
        round_trip_s = None
        on_frame: Callable[[bytes], None]

        def send(self, frame: bytes) -> None:
            pass

    world.start()
    (agent,), link, queue = world.agents.values(), Link(), list[Callable[[], None]]()
    link.name = agent.name
    connections = PeerConnections(world.core, lambda: world.now, lambda: None, queue.append)
    connections.connect(link)
    for _ in range(5000):
        link.on_frame(msgspec.msgpack.encode(agent.report()))
    assert connections.reports == 0 and len(queue) == 1
    queue.pop()()
    assert 100 < (read := connections.reports) < 1024
    for _ in range(3):
        link.on_frame(msgspec.msgpack.encode(report := agent.report()))
    world.now += 2
    queue.pop()()
    assert (connections.reports, world.core.agents.known[agent.machine].serial) == (read + 1, report.serial)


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


async def test_requests_and_reports_take_turns_and_each_kind_keeps_its_order() -> None:
    inbox, made = Inbox(time.monotonic), []
    for name in "abcdXYe":
        inbox.post(lambda name=name: made.append(name), is_request=name.isupper())
    running = asyncio.create_task(inbox.run())
    while inbox.waiting_since < math.inf:
        await asyncio.sleep(0)
    running.cancel()
    assert "".join(made) == "XaYbcde"


async def test_work_gives_the_same_in_slices_and_lets_others_run() -> None:
    def work() -> Work[list[int]]:
        return each(lambda number: time.sleep(0.005) or number * 2, range(10))

    task, turns = asyncio.create_task(in_slices(work())), 0
    while not task.done():
        turns += 1
        await asyncio.sleep(0)
    assert task.result() == finish(work()) == list(range(0, 20, 2)) and turns > 5


def shown_at_once(world: World, job: str) -> api.JobStatus | None:
    found = world.core.as_recorded(world.now, world.core.jobs[job])
    return found and views.status(world.core, *found)


def test_status_shows_a_job_as_it_was_until_its_rollback_is_recorded(world: World) -> None:
    job = world.start(2)
    world.run(2)
    (core := world.core).committed()
    before = world.status(job)
    core.jobs[job].attempt.mark_broken(Broken("a link broke"))
    for machine in before.machines:
        core.link_closed(machine)  # so that the roll call has nobody to wait for
    core._lose_task(world.now, core.jobs[job], world.tasks(job)[0].seat, "it was killed", "kill")
    core.follow_up(world.now, core.jobs[job])
    seen = [shown_at_once(world, job) for _ in core.stepping(world.now)] + [shown_at_once(world, job)]
    assert world.status(job).term == 2 and len(seen) > 2
    assert {(one.term, one.state, one.workers, one.run_s) for one in seen} == {(1, "running", 2, before.run_s)}
    core.committed()
    assert shown_at_once(world, job) == world.status(job)


def test_status_shows_no_change_that_came_during_a_commit_once_that_commit_is_over(world: World) -> None:
    job = (core := world.core).jobs[world.start(2)]
    core.committed()

    def count_a_rollback() -> None:
        with job.transaction(world.now):
            job.record.rollbacks += 1
            job.save()

    count_a_rollback()
    core.step(world.now)
    count_a_rollback()
    count_a_rollback()
    assert shown_at_once(world, job.id).rollbacks == 0
    core.committed()
    assert shown_at_once(world, job.id).rollbacks == 1
    world.scale(job.id, 3)
    assert shown_at_once(world, job.id) is None, "a copy of the job would show the request, which is not recorded"


def test_status_holds_the_meters_back_while_the_clock_is_not_recorded(world: World) -> None:
    job = world.start()
    world.run(5)
    world.core.committed(world.now)
    recorded_s = world.status(job).run_s
    world.coordinator(job).saves = False
    world.run(3 * PULSE_S)  # a `World` records no clock
    assert shown_at_once(world, job).run_s == pytest.approx(recorded_s + PULSE_S)
