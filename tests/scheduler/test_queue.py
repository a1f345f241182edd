"""The ledger and the allocator with a cloud in which machines wait in a queue, as they do in Slurm's."""

import pytest

from ebbtide.scheduler.ledger_records import Sighting, State
from ebbtide.scheduler.plan import Cause
from tests.scheduler.rig import SLOTS, Pool
from tests.scheduler.test_sharing import homes

REASON = "waits in the queue (Resources)"


class Queue:
    """Takes the place of the pool's cloud. A machine starts only when the test says so."""

    def __init__(self, pool):
        self.pool, pool.answer = pool, self.answer
        self.machines, self.up, self.failed, self.asked = {}, set(), {}, 0
        self.stale = None  # a listing that is repeated, whatever happens

    def answer(self, now, ledger, actions):
        for launch in actions.launch:
            new = [Sighting(f"q{self.asked + n}", launch.token, now, queued=REASON) for n in range(launch.count)]
            self.asked += launch.count
            self.machines |= {one.id: one for one in new}
            ledger.launched(now, launch.token, new)
        for id in actions.terminate:
            self.machines.pop(id, None)
        ledger.terminated(now, actions.terminate)
        if actions.list_now:
            ledger.listed(now, self.stale or list(self.machines.values()))
            ledger.ended_at_boot(now, {id: self.failed[id] for id in ledger.missing_at_boot(now) if id in self.failed})
        for id in self.up & self.machines.keys():
            ledger.heard(now, id, self.machines[id].token, SLOTS)

    def start(self, *ids, boot_s=5):
        for id in ids:
            self.machines[id], self.pool.arithmetic[id] = Sighting(id, self.machines[id].token, self.pool.now), ""
        self.pool.run(boot_s)
        self.up.update(ids)


@pytest.fixture
def pool():
    return Pool()


@pytest.fixture
def queue(pool):
    return Queue(pool)


def test_an_hour_in_the_queue_is_neither_billed_nor_a_failed_boot(pool, queue):
    job = pool.submit("a", 2 * SLOTS)
    pool.run(1800)
    pool.restart()
    pool.run(1800)
    wait, ledger = pool.wait_of(job), pool.ledger
    assert (queue.asked, ledger.billed_minutes(pool.now), ledger.totals.failed_boots) == (2, 0, 0)
    assert wait.cause is Cause.CLOUD_QUEUE and REASON in wait.reason and not wait.refused
    queue.start("q0", "q1")
    pool.until(lambda: job.size == 2 * SLOTS, within_s=3)
    assert (ledger.billed_minutes(pool.now), ledger.totals.boots_s) == (2, [5, 5])
    assert ledger.boot_s > 3600, "a policy must know how long it would take to get a machine back"


def test_a_machine_that_is_heard_before_a_listing_shows_its_start_is_billed_from_that_start(pool, queue):
    job = pool.submit("a", SLOTS)
    pool.run(600)
    queue.stale = list(queue.machines.values())
    queue.start("q0", boot_s=20)
    pool.run(10)
    assert job.size == SLOTS
    queue.stale = None
    pool.run(4)
    assert (pool.ledger.machines["q0"].launched_at, pool.ledger.totals.boots_s) == (600, [20])


def test_a_boot_is_timed_from_the_end_of_the_wait(pool, queue):
    pool.submit("a", SLOTS)
    pool.run(600)
    queue.start("q0", boot_s=90)
    queue.up.clear()
    assert (pool.ledger.machines["q0"].state, pool.ledger.totals.failed_boots) == (State.BOOTING, 0)
    pool.run(30)
    assert (list(queue.machines), pool.ledger.totals.failed_boots) == (["q1"], 1)


def test_requests_that_are_no_longer_needed_are_withdrawn_and_the_oldest_keeps_its_place(pool, queue):
    pool.submit("large", 10 * SLOTS)
    pool.run(30)
    pool.submit("small", SLOTS)
    pool.run(30)
    del pool.jobs["large"]
    pool.run(15)
    assert list(queue.machines) == ["q0"]
    del pool.jobs["small"]
    pool.run(60)
    assert (queue.machines, queue.asked, pool.ledger.billed_minutes(pool.now)) == ({}, 11, 0)
    assert pool.ledger.empty(pool.now)


def test_a_brief_dip_in_demand_costs_no_place_in_the_queue(pool, queue):
    pool.submit("a", SLOTS)
    pool.run(30)
    del pool.jobs["a"]
    pool.run(5)
    pool.submit("b", SLOTS)
    pool.run(60)
    assert list(queue.machines) == ["q0"]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_request_that_somebody_cancels_is_made_again_and_is_no_failed_boot(pool, queue, restarts):
    pool.submit("a", SLOTS)
    pool.run(30)
    queue.machines.clear()
    if restarts:
        pool.restart()
    pool.run(25)
    assert list(queue.machines) == ["q1"]
    assert (pool.ledger.billed_minutes(pool.now), pool.ledger.totals.failed_boots) == (0, 0)


def test_machines_that_start_and_fail_between_two_listings_are_failed_boots_and_are_tried_ever_more_seldom(pool, queue):
    job = pool.submit("a", 4 * SLOTS)
    for _ in range(600):
        pool.tick()
        queue.failed |= dict.fromkeys(queue.machines, "no such module")
        queue.machines.clear()
    assert 8 < queue.asked == pool.ledger.totals.failed_boots <= 12
    assert pool.wait_of(job).cause is Cause.BOOT_FAILURES and "no such module" in pool.wait_of(job).reason
    pool.run(1800)
    assert len(queue.machines) == 1, "the machine on trial waits in the queue, and no other is asked for"


def test_a_job_keeps_its_workers_until_a_long_notice_has_nearly_run_out(pool, queue):
    job = pool.submit("a", 2 * SLOTS)
    pool.run(5)
    queue.start("q0", "q1")
    pool.until(lambda: job.size and not job.pending)
    (other,) = job.members.keys() - {job.coordinator}
    pool.preempt(other)
    pool.ledger.will_end(other, pool.now + 1800)
    pool.run(900)
    pool.restart()
    pool.run(860)
    assert (job.size, queue.asked) == (2 * SLOTS, 3)
    pool.run(30)
    assert job.size == SLOTS and other not in queue.machines


def test_a_new_job_takes_what_others_lend_once_a_machine_of_its_own_is_long_in_the_queue(pool):
    homes(pool, [5.0] * 4)
    cloud, queue = pool.cloud.running, Queue(pool)
    queue.machines = {id: Sighting(id, machine.token, pool.now) for id, machine in cloud.items()}
    job = pool.submit("new", SLOTS)
    assert pool.until(lambda: job.size, within_s=120) > 30 and queue.asked == 1
