"""The agent's decisions, with no processes and no clock."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from ebbtide.agent import machine as m
from ebbtide.agent.logs import MACHINE_BYTES, Logs
from ebbtide.agent.settings import Timeouts
from ebbtide.job.position import Position
from ebbtide.net.identity import Identity
from ebbtide.protocol.control import Orders, SeatOrder, Ticket
from ebbtide.protocol.jobs import JobSpec, Limits
from ebbtide.runtime.core_table import WORKERS_PER_CORE
from ebbtide.store.blobs import DirectorySpec

TICKET = Ticket(JobSpec("j", "j.py:J", {}, 4, Limits(2, 1, 4), "fixed"), Identity(*"abcde"), DirectorySpec(""), "", "")
COORDINATOR = 0


class Driver:
    """Bases and templates come up at once. Seats wait to be announced, and every process to be told that it is gone."""

    def __init__(self, slots=2, age_s=0.0):
        self.now, self.serial = 0.0, 0
        self.machine = m.Machine("me", slots, Timeouts(), self.now, age_s)
        self.actions, self.live = [], {}
        self.do(self.machine.tick(self.now))

    def do(self, actions):
        for action in actions:
            self.actions.append(action)
            if isinstance(action, m.StartBase | m.StartTemplate | m.StartSeat):
                self.live[action.process] = action
                if not isinstance(action, m.StartSeat):
                    self.announce(action.process)
                    self.do(self.machine.reached(action.process, "ready", self.now))

    def order(self, *seats, leader=1, serial=None, incarnation="me", tickets=True):
        self.serial += 1
        wanted = [SeatOrder("j", 1, seat, "coordinator" if seat == COORDINATOR else "worker") for seat in seats]
        orders = Orders(leader, serial or self.serial, incarnation, wanted, {"j": TICKET} if tickets else {})
        self.do(self.machine.obey(orders, self.now))

    def hear(self, for_s, leader=1, renews=True):
        """A leader's heartbeat, every 2 s."""
        for _ in range(for_s // 2):
            self.do(self.machine.obey(Orders(leader, 1, "me", [], renews=renews), self.now))
            self.wait(2)

    def on_for(self):
        """How much longer the machine stays on, if it hears nothing more."""
        since = self.now
        while not self.all(m.PowerOff):
            self.wait(1)
        return self.now - since

    def release(self, leader):
        self.do(self.machine.obey(Orders(leader, 1, "", [], released=True), self.now))

    def announce(self, process):
        self.do(self.machine.announced(process, 1000 + process, 2000 + process, self.now))

    def end(self, process):
        del self.live[process]
        self.do(self.machine.gone(process, "killed by SIGKILL", self.now))

    def wait(self, seconds, step=1, positions=None, suspended=()):
        for _ in range(seconds // step):
            self.now += step
            self.do(self.machine.tick(self.now, positions or {}, suspended))

    def seats(self):
        return {a.order.seat: process for process, a in self.live.items() if isinstance(a, m.StartSeat)}

    def all(self, kind):
        return [action for action in self.actions if isinstance(action, kind)]


def test_row_13_an_older_controller_has_no_effect():
    """A paused controller wakes after a takeover. Its orders start nothing, end nothing and keep nothing alive."""
    driver = Driver()
    driver.order(1, leader=2, serial=5)
    for _ in range(10):
        driver.order(2, leader=1, serial=99)
        driver.order(2, leader=2, serial=4)
        driver.order(2, leader=3, incarnation="an earlier run")
        driver.wait(10)
    assert list(driver.seats()) == [1]
    assert not driver.all(m.Kill)
    assert driver.all(m.PowerOff)


def test_a_released_machine_powers_off_at_once_but_not_on_an_older_controllers_word():
    driver = Driver()
    driver.order(1, leader=2)
    driver.release(leader=1)
    assert not driver.all(m.PowerOff)
    driver.release(leader=3)
    assert driver.all(m.PowerOff) == [m.PowerOff("released by the controller")]


def test_new_orders_are_answered_and_their_repeats_are_not():
    driver = Driver()
    for serial, answered in [(1, True), (1, False), (2, True)]:
        driver.machine.changed = False
        driver.order(serial=serial, tickets=False)
        assert driver.machine.changed == answered


def test_a_seat_waits_for_its_ticket_which_may_come_with_a_repeat():
    driver = Driver()
    driver.order(1, serial=1, tickets=False)
    assert (driver.seats(), driver.machine.tickets()) == ({}, [])
    driver.order(1, serial=1)
    assert list(driver.seats()) == [1]


def test_a_killed_worker_holds_its_slot_until_it_is_gone_and_a_coordinator_needs_none():
    driver = Driver(slots=1)
    driver.order(1)
    driver.announce(driver.seats()[1])
    driver.order(2, COORDINATOR)
    assert set(driver.seats()) == {1, COORDINATOR}
    assert [seat.seat for seat in driver.machine.seats()] == [1, 2, COORDINATOR]
    driver.end(driver.seats()[1])
    assert set(driver.seats()) == {2, COORDINATOR}
    assert [seat.seat for seat in driver.machine.seats()] == [2, COORDINATOR]


def test_a_seat_that_never_ran_is_tried_again_on_a_new_template_but_not_for_ever():
    driver = Driver()
    driver.order(1)
    for _ in range(m.MAX_TRIES):
        driver.end(driver.seats()[1])
        driver.end(driver.all(m.Kill)[-1].process)
    assert len({start.template for start in driver.all(m.StartSeat)}) == m.MAX_TRIES
    assert "could not start" in driver.machine.seats()[0].ended


@pytest.mark.parametrize(("boot_s", "off_by_s"), [(30, 100), (90, 105)])
def test_a_machine_that_no_controller_claims_is_off_within_two_minutes_of_its_launch(boot_s, off_by_s):
    driver = Driver(age_s=boot_s)
    driver.wait(off_by_s - boot_s - 1)
    assert not driver.all(m.PowerOff)
    driver.wait(1)
    assert driver.all(m.PowerOff)


def test_a_claimed_machine_outlasts_a_restart_and_a_freeze_but_not_two_minutes_of_silence():
    driver = Driver()
    driver.order()
    driver.wait(75)
    driver.order()
    driver.wait(300, step=300)
    driver.wait(5)
    driver.order()
    assert not driver.all(m.PowerOff)
    driver.wait(100)
    assert driver.all(m.PowerOff)


@pytest.mark.parametrize("fresh", [True, False], ids=["a crash loop", "one that wakes now and then"])
def test_leaders_that_are_heard_for_a_moment_each_keep_no_machine_on(fresh):
    driver = Driver()
    driver.hear(10)
    for spell in range(2, 2 + 100 // (6 if fresh else 20)):
        driver.wait(4 if fresh else 18)
        driver.hear(2, leader=spell if fresh else 1)
    assert driver.all(m.PowerOff)


def test_a_leader_that_comes_in_the_last_second_and_stays_keeps_the_machine():
    driver = Driver()
    driver.hear(10)
    driver.wait(87)
    driver.hear(10, leader=2)
    assert driver.on_for() == 88


def test_orders_that_do_not_renew_keep_the_machine_on_only_while_they_come_and_through_a_takeover():
    driver = Driver()
    driver.hear(200, renews=False)
    driver.wait(10)
    driver.hear(200, leader=2, renews=False)
    assert driver.on_for() == 13


def test_time_for_which_the_agent_was_frozen_does_not_count_against_a_stopped_worker():
    driver = Driver()
    driver.order(1)
    worker = driver.seats()[1]
    driver.announce(worker)
    driver.machine.stopped(worker, True, driver.now)
    driver.wait(20, step=20)
    driver.wait(3)
    assert not driver.all(m.Kill)
    driver.wait(1)
    assert driver.all(m.Kill) == [m.Kill(worker)]


@given(st.data())
def test_whatever_happens_no_seat_runs_twice_and_workers_fit_the_slots(data):
    """A worker is started only into a slot, or into the room for as many as the machine is ordered to run."""
    driver, announced, runs, ordered, running = Driver(slots=2), set(), [], set(), set()
    for _ in range(40):
        match data.draw(st.sampled_from(["order", "announce", "announce", "end", "wait"])):
            case "order":
                driver.order(*(ordered := data.draw(st.sets(st.integers(0, 5), max_size=4))))
            case "announce" if waiting := sorted(set(driver.seats().values()) - announced):
                process = data.draw(st.sampled_from(waiting))
                announced.add(process)
                runs.append(driver.live[process].order.seat)
                driver.announce(process)
            case "end":
                driver.end(data.draw(st.sampled_from(sorted(driver.live))))
            case "wait":
                driver.wait(data.draw(st.integers(1, 12)))
        seats = [start.order.seat for start in driver.live.values() if isinstance(start, m.StartSeat)]
        assert len(runs) == len(set(runs))
        assert len(seats) == len(set(seats))
        ended = {status.seat for status in driver.machine.seats() if status.ended is not None}
        before, running = running, {process for seat, process in driver.seats().items() if seat != COORDINATOR}
        assert running <= before or len(running) <= max(2, len(ordered - ended - {COORDINATOR}))
        assert set(seats) <= {status.seat for status in driver.machine.seats()}


def test_however_many_workers_are_ordered_no_more_run_than_the_table_of_cores_holds():
    driver, most = Driver(slots=2), 2 * WORKERS_PER_CORE
    driver.order(*range(1, most + 5))
    assert len(driver.seats()) == most


def test_logs_keep_characters_whole_and_share_the_machines_rate():
    logs = Logs()
    logs.add("j", 1, "né".encode()[:-1])
    assert logs.take(beat=False) == []
    first = logs.take(beat=True)
    logs.add("j", 1, "né".encode()[-1:])
    logs.end("j", 1)
    assert [chunk.text for chunk in first + logs.take(beat=False)] == ["n", "é"]

    for seat in range(32):
        logs.add("j", seat, b"x" * 100_000 + b"newest")
    chunks = logs.take(beat=True)
    assert [chunk.text.endswith("newest") for chunk in chunks] == [True] * 32
    assert sum(len(chunk.text) for chunk in chunks) < 1.05 * MACHINE_BYTES


def test_ports_are_reported_together_unless_the_seats_are_slow_to_start():
    driver = Driver(slots=4)
    driver.order(1, 2, 3, 4)
    reported = []
    for seat, after_s in ((1, 0.0), (2, 2 * m.GATHER_S), (3, 0.0), (4, 0.0)):
        driver.machine.changed = False
        driver.now += after_s
        driver.announce(driver.seats()[seat])
        reported.append(driver.machine.changed)
    assert reported == [False, True, False, True]


def started_worker():
    driver = Driver()
    driver.order(1)
    driver.announce(worker := driver.seats()[1])
    return driver, worker


def test_only_time_in_the_jobs_code_within_one_iteration_counts_as_a_stall():
    driver, worker = started_worker()

    def work(seconds, iteration=None, step=1):
        for _ in range(seconds // step):
            driver.machine.serving(driver.now)
            driver.wait(step, step, {} if iteration is None else {worker: Position(2, iteration, "step")})

    work(590, iteration=3)
    work(590, iteration=4)
    work(900)  # waiting for a neighbour
    work(80, iteration=4, step=80)  # the machine was frozen
    work(9, iteration=4)
    assert not driver.all(m.Kill)
    work(2, iteration=4)
    assert driver.all(m.Kill) == [m.Kill(worker, with_stack=True)]
    driver.machine.gone(worker, m.Ending("after a long time", "kill", " in block 2, iteration 4"), driver.now)
    (seat,) = driver.machine.seats()
    assert (seat.ended, seat.blame) == ("stalled for 600 s (the job's stall_s) in block 2, iteration 4", "job")


def test_a_crash_keeps_its_cause_though_the_seat_was_dismissed_meanwhile():
    driver, worker = started_worker()
    driver.order()
    driver.do(driver.machine.gone(worker, m.Ending("killed by SIGSEGV", "job", " in block 2"), driver.now))
    assert driver.all(m.Note)[-1].facts["why"] == "killed by SIGSEGV in block 2"


def test_a_worker_that_is_suspended_for_want_of_a_core_is_neither_stopped_nor_stalled():
    driver = Driver()
    driver.order(1)
    driver.announce(worker := driver.seats()[1])
    driver.machine.stopped(worker, True, driver.now)
    for _ in range(round(TICKET.spec.stall_s)):
        driver.machine.serving(driver.now)
        driver.wait(2, positions={worker: Position(0, 0, "step")}, suspended={1000 + worker})
    assert not driver.all(m.Kill)
    driver.wait(5)
    assert driver.all(m.Kill) == [m.Kill(worker)]


def test_a_machine_runs_up_to_32_workers_for_each_core():
    driver = Driver(slots=2)
    driver.order(*range(1, 100))
    assert len(driver.seats()) == 64
