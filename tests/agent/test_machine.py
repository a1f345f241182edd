"""The agent's decisions, with no processes and no clock."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from ebbtide.agent import machine as m
from ebbtide.agent.logs import MACHINE_BYTES, Logs
from ebbtide.job.process.position import Position
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.launcher.cores.table import WORKERS_PER_CORE
from ebbtide.protocol.agent_settings import Timeouts
from ebbtide.protocol.control import LaunchSpec, Orders, TaskOrder
from ebbtide.protocol.peer import Served
from ebbtide.store.blobs import DirectorySpec
from ebbtide.transport.identity import Identity

LAUNCH_SPEC = LaunchSpec(
    JobSpec("j", "j.py:J", {}, 4, Limits(2, 1, 4), "fixed"), Identity(*"abcde"), DirectorySpec(""), "", ""
)
COORDINATOR = 0


class Driver:
    """Bases and templates come up at once. Tasks wait to be announced, and every process to be told that it is gone."""

    def __init__(self, slots=2, age_s=0.0, most_processes=1000, memory_bytes=0):
        self.now, self.serial = 0.0, 0
        self.machine = m.TaskManager(
            "me", slots, Timeouts(), self.now, age_s, m.ProcessLimit(most_processes, "a limit"), memory_bytes
        )
        self.actions, self.live = [], {}
        self.do(self.machine.tick(self.now))

    def do(self, actions):
        for action in actions:
            self.actions.append(action)
            if isinstance(action, m.StartBase | m.StartTemplate | m.StartTask):
                self.live[action.process] = action
                if not isinstance(action, m.StartTask):
                    self.announce(action.process)
                    self.do(self.machine.ready(action.process, self.now))

    def order(self, *tasks, leader=1, serial=None, incarnation="me", launch_specs=True):
        self.serial += 1
        wanted = [TaskOrder("j", 1, task, "coordinator" if task == COORDINATOR else "worker") for task in tasks]
        orders = Orders(leader, serial or self.serial, incarnation, wanted, {"j": LAUNCH_SPEC} if launch_specs else {})
        self.do(self.machine.apply_orders(orders, self.now))

    def hear(self, for_s, leader=1, renews=True):
        """A leader's heartbeat, every 2 s."""
        for _ in range(for_s // 2):
            self.do(self.machine.apply_orders(Orders(leader, 1, "me", [], renews=renews), self.now))
            self.wait(2)

    def on_for(self):
        """How much longer the machine stays on, if it hears nothing more."""
        since = self.now
        while not self.all(m.PowerOff):
            self.wait(1)
        return self.now - since

    def release(self, leader):
        self.do(self.machine.apply_orders(Orders(leader, 1, "", [], released=True), self.now))

    def announce(self, process):
        self.do(self.machine.announced(process, 1000 + process, 2000 + process, self.now))

    def end(self, process):
        del self.live[process]
        self.do(self.machine.gone(process, m.Ending("killed by SIGKILL"), self.now))

    def wait(self, seconds, step=1, positions=None):
        for _ in range(seconds // step):
            self.now += step
            self.do(self.machine.tick(self.now, positions or {}))

    def tasks(self):
        return {a.order.task: process for process, a in self.live.items() if isinstance(a, m.StartTask)}

    def all(self, kind):
        return [action for action in self.actions if isinstance(action, kind)]


def test_an_older_controller_has_no_effect():
    """A paused controller wakes after a takeover. Its orders start nothing, end nothing and keep nothing alive."""
    driver = Driver()
    driver.order(1, leader=2, serial=5)
    for _ in range(10):
        driver.order(2, leader=1, serial=99)
        driver.order(2, leader=2, serial=4)
        driver.order(2, leader=3, incarnation="an earlier run")
        driver.wait(10)
    assert list(driver.tasks()) == [1]
    assert not driver.all(m.Kill)
    assert driver.all(m.PowerOff)


def test_a_released_machine_powers_off_at_once_but_not_on_an_older_controllers_orders():
    driver = Driver()
    driver.order(1, leader=2)
    driver.release(leader=1)
    assert not driver.all(m.PowerOff)
    driver.release(leader=3)
    assert driver.all(m.PowerOff) == [m.PowerOff("released by the controller")]


def test_new_orders_are_answered_and_their_repeats_are_not():
    driver = Driver()
    for serial, answered in [(1, True), (1, False), (2, True)]:
        driver.machine.reported()
        driver.order(serial=serial, launch_specs=False)
        assert driver.machine.changed == answered


def test_a_task_waits_for_its_launch_spec_which_may_come_with_a_repeat():
    driver = Driver()
    driver.order(1, serial=1, launch_specs=False)
    assert (driver.tasks(), driver.machine.launch_specs()) == ({}, [])
    driver.order(1, serial=1)
    assert list(driver.tasks()) == [1]


def test_a_killed_worker_holds_its_slot_until_it_is_gone_and_a_coordinator_needs_none():
    driver = Driver(slots=1)
    driver.order(1)
    driver.announce(driver.tasks()[1])
    driver.order(2, COORDINATOR)
    assert set(driver.tasks()) == {1, COORDINATOR}
    assert [task.task for task in driver.machine.tasks()] == [1, 2, COORDINATOR]
    driver.end(driver.tasks()[1])
    assert set(driver.tasks()) == {2, COORDINATOR}
    assert [task.task for task in driver.machine.tasks()] == [2, COORDINATOR]


def test_a_task_that_never_ran_is_tried_again_on_a_new_template_but_not_for_ever():
    driver = Driver()
    driver.order(1)
    for _ in range(m.MAX_TRIES):
        driver.end(driver.tasks()[1])
        driver.end(driver.all(m.Kill)[-1].process)
    assert len({start.template for start in driver.all(m.StartTask)}) == m.MAX_TRIES
    assert "could not start" in driver.machine.tasks()[0].ended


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
    for leader in range(2, 2 + 100 // (6 if fresh else 20)):
        driver.wait(4 if fresh else 18)
        driver.hear(2, leader=leader if fresh else 1)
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
    worker = driver.tasks()[1]
    driver.announce(worker)
    driver.machine.stopped(worker, True, driver.now)
    driver.wait(20, step=20)
    driver.wait(3)
    assert not driver.all(m.Kill)
    driver.wait(1)
    assert driver.all(m.Kill) == [m.Kill(worker)]


@given(st.data())
def test_whatever_happens_no_task_runs_twice_and_workers_fit_the_slots(data):
    """A worker is started only into a slot, or into the room for as many as the machine is ordered to run."""
    driver, announced, runs, ordered, running = Driver(slots=2), set(), [], set(), set()
    for _ in range(40):
        match data.draw(st.sampled_from(["order", "announce", "announce", "end", "wait"])):
            case "order":
                driver.order(*(ordered := data.draw(st.sets(st.integers(0, 5), max_size=4))))
            case "announce" if waiting := sorted(set(driver.tasks().values()) - announced):
                process = data.draw(st.sampled_from(waiting))
                announced.add(process)
                runs.append(driver.live[process].order.task)
                driver.announce(process)
            case "end":
                driver.end(data.draw(st.sampled_from(sorted(driver.live))))
            case "wait":
                driver.wait(data.draw(st.integers(1, 12)))
        tasks = [start.order.task for start in driver.live.values() if isinstance(start, m.StartTask)]
        assert len(runs) == len(set(runs))
        assert len(tasks) == len(set(tasks))
        ended = {status.task for status in driver.machine.tasks() if status.ended is not None}
        before, running = running, {process for task, process in driver.tasks().items() if task != COORDINATOR}
        assert running <= before or len(running) <= max(2, len(ordered - ended - {COORDINATOR}))
        assert set(tasks) <= {status.task for status in driver.machine.tasks()}


def test_however_many_workers_are_ordered_no_more_run_than_the_table_of_cores_holds():
    driver, most = Driver(slots=2), 2 * WORKERS_PER_CORE
    driver.order(*range(1, most + 5))
    assert len(driver.tasks()) == most


def test_logs_keep_characters_whole_and_share_the_machines_rate():
    logs = Logs()
    logs.add("j", 1, "né".encode()[:-1])
    assert logs.take(heartbeat=False) == []
    first = logs.take(heartbeat=True)
    logs.add("j", 1, "né".encode()[-1:])
    logs.end("j", 1)
    assert [chunk.text for chunk in first + logs.take(heartbeat=False)] == ["n", "é"]

    for task in range(32):
        logs.add("j", task, b"x" * 100_000 + b"newest")
    chunks = logs.take(heartbeat=True)
    assert [chunk.text.endswith("newest") for chunk in chunks] == [True] * 32
    assert sum(len(chunk.text) for chunk in chunks) < 1.05 * MACHINE_BYTES


def test_ports_are_reported_together_unless_the_tasks_are_slow_to_start():
    driver = Driver(slots=4)
    driver.order(1, 2, 3, 4)
    reported = []
    for task, after_s in ((1, 0.0), (2, 2 * m.GATHER_S), (3, 0.0), (4, 0.0)):
        driver.machine.reported()
        driver.now += after_s
        driver.announce(driver.tasks()[task])
        reported.append(driver.machine.changed)
    assert reported == [False, True, False, True]


def started_worker():
    driver = Driver()
    driver.order(1)
    driver.announce(worker := driver.tasks()[1])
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
    (task,) = driver.machine.tasks()
    assert (task.ended, task.blame) == ("stalled for 600 s (the job's stall_s) in block 2, iteration 4", "job")


def test_a_crash_keeps_its_cause_though_the_task_was_dismissed_meanwhile():
    driver, worker = started_worker()
    driver.order()
    driver.do(driver.machine.gone(worker, m.Ending("killed by SIGSEGV", "job", " in block 2"), driver.now))
    assert driver.all(m.Note)[-1].facts["why"] == "killed by SIGSEGV in block 2"


def test_only_time_on_a_core_counts_towards_a_stall():
    driver, stall_s = Driver(), round(LAUNCH_SPEC.spec.stall_s)
    driver.order(1)
    driver.announce(worker := driver.tasks()[1])
    for second in range(1, 4 * stall_s + 5):
        assert second > 4 * stall_s or not driver.all(m.Kill)
        driver.machine.serving(driver.now)
        driver.now += 1
        driver.do(driver.machine.tick(driver.now, {} if second % 4 else {worker: Position(0, 0, "step")}))
    assert driver.all(m.Kill) == [m.Kill(worker, with_stack=True)]


def test_waits_for_a_core_between_two_ticks_are_no_stall():
    driver, stall_s = Driver(), round(LAUNCH_SPEC.spec.stall_s)
    driver.order(1)
    driver.announce(worker := driver.tasks()[1])
    for second in range(1, 4 * stall_s + 2):
        assert not driver.all(m.Kill)
        driver.machine.serving(driver.now)
        driver.now += 1
        driver.do(driver.machine.tick(driver.now, {worker: Position(0, 0, "step", unpaused_s=second / 4)}))
    assert driver.all(m.Kill) == [m.Kill(worker, with_stack=True)]


def test_a_machine_runs_up_to_32_workers_for_each_core():
    driver = Driver(slots=2)
    driver.order(*range(1, 100))
    assert len(driver.tasks()) == 64


def test_a_clock_that_is_behind_the_clouds_keeps_no_unclaimed_machine_on_for_longer():
    assert Driver(age_s=-3600).on_for() == Driver().on_for()


def test_a_task_beyond_the_process_limit_is_refused_unless_a_killed_process_will_make_room():
    driver = Driver(slots=4, most_processes=4)  # the base and the template count too
    driver.order(1, 2, 3)
    assert [task.ended for task in driver.machine.tasks()] == [
        None,
        None,
        "the machine has no room for another process within a limit",
    ]
    driver.order(2, 4)
    assert list(driver.tasks()) == [1, 2]
    driver.end(driver.tasks()[1])
    assert list(driver.tasks()) == [2, 4]


def test_a_wait_for_the_store_within_the_jobs_code_is_no_stall():
    driver = Driver()
    driver.order(1)
    driver.announce(process := driver.tasks()[1])
    for waits in [True] * 20 + [False] * 9:
        assert not driver.all(m.Kill)
        driver.machine.serving(driver.now)
        driver.wait(70, positions={process: Position(0, 3, "step", waits)})
    assert driver.all(m.Kill)


def test_a_machine_that_cannot_fetch_a_jobs_files_says_so():
    machine = m.TaskManager("me", 2, Timeouts(), 0.0)
    (base,) = machine.tick(0.0)
    machine.announced(base.process, 100, 0, 0.0)
    machine.ready(base.process, 0.0)
    actions = machine.apply_orders(Orders(1, 1, "me", [TaskOrder("j", 1, 1, "worker")], {"j": LAUNCH_SPEC}), 0.0)
    for now in range(1, m.MAX_TRIES + 1):
        (template,) = actions
        machine.announced(template.process, 100 + now, 0, now)
        machine.store_called(template.process, "no route", now)
        machine.tick(now)
        (status,) = machine.tasks()
        assert (status.ended, status.loading, status.store_failures) == (None, True, 1)
        machine.gone(template.process, m.Ending("No space left on device"), now)
        actions = machine.tick(now + 0.9)
    (status,) = machine.tasks()
    assert "No space left" in status.ended and status.blame == "machine"


@pytest.mark.parametrize(("answers_for_s", "needed", "on_for_s"), [(0, 1, 90), (300, 1, 390), (300, 2, 90)])
def test_a_machine_whose_workers_are_busy_stays_on_for_as_long_as_their_coordinator_says(
    answers_for_s, needed, on_for_s
):
    driver = Driver()
    driver.order(1)
    driver.announce(driver.tasks()[1])
    driver.machine.coordinated(driver.tasks()[1], "host:1", COORDINATOR)
    driver.machine.serving(driver.now)
    while not driver.all(m.PowerOff):
        driver.actions.clear()
        driver.wait(1)
        for question in driver.all(m.AskCoordinator):
            driver.machine.answered(question, driver.now, Served(driver.now - answers_for_s, frozenset([needed])))
    assert driver.now == on_for_s


def test_a_machine_that_keeps_freezing_is_given_more_time_only_once():
    driver = Driver()
    driver.machine.serving(driver.now)
    while not driver.all(m.PowerOff):
        driver.wait(4, step=4)
        driver.wait(8)
        assert driver.now < 120


@pytest.mark.parametrize(
    ("held", "has_neighbour", "blame"), [(10, True, "kill"), (600, True, "job"), (10, False, "job")]
)
def test_a_worker_is_not_blamed_for_the_memory_that_a_neighbour_took(held, has_neighbour, blame):
    driver = Driver(memory_bytes=1000)
    jobs = ["j", "other"][: 1 + has_neighbour]
    orders = [TaskOrder(job, 1, number, "worker") for number, job in enumerate(jobs, 1)]
    driver.do(driver.machine.apply_orders(Orders(1, 1, "me", orders, dict.fromkeys(jobs, LAUNCH_SPEC)), 0.0))
    for process in driver.tasks().values():
        driver.announce(process)
    driver.machine.gone(driver.tasks()[1], m.Ending("out of memory", "job", short_of_memory_at=held), 0.0)
    assert driver.machine.tasks()[0].blame == blame


def test_a_worker_with_many_blocks_is_not_stalled_while_each_ends_within_stall_s():
    driver = Driver()
    driver.order(1)
    driver.announce(worker := driver.tasks()[1])
    for block in range(4):
        for _ in range(int(LAUNCH_SPEC.spec.stall_s) // 2):
            driver.machine.serving(driver.now)
            driver.wait(1, positions={worker: Position(block, 0, "step")})
    assert not driver.all(m.Kill)
