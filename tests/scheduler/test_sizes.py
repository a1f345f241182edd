"""The allocator and the ledger on a team's own hosts, which differ in size."""

import random

import msgspec
import pytest

from ebbtide.cloud.provider import NoneLeftError
from ebbtide.scheduler.ledger_records import Sighting
from ebbtide.scheduler.plan import Cause
from tests.scheduler.rig import Pool


class Hosts(Pool):
    """Its launches take the largest free hosts, which come up by the next second."""

    def __init__(self, sizes, quota=100, **settings):
        super().__init__(quota=quota, slots=16, **settings)
        self.sizes, self.free, self.held, self.launched = {}, [], {}, []
        self.answer = self._answer
        self.join(*sizes)

    def join(self, *sizes):
        for slots in sizes:
            self.free.append(machine := f"m{len(self.sizes)}")
            self.sizes[machine] = slots
        self.free.sort(key=self.sizes.get, reverse=True)
        self.settings = msgspec.structs.replace(self.settings, offers={id: self.sizes[id] for id in self.free})
        self.ledger.configure(self.settings)

    def slots_of(self, machine):
        return self.sizes[machine]

    @property
    def held_sizes(self):
        return sorted(map(self.slots_of, self.held))

    def _answer(self, now, ledger, actions):
        for sighting in self.held.values():
            ledger.heard(now, sighting.id, sighting.token, self.sizes[sighting.id])
            self.arithmetic[sighting.id] = ""
        for launch in actions.launch:
            new = {id: Sighting(id, launch.token, now, self.sizes[id]) for id in self.free[: launch.count]}
            self.free, self.held = self.free[launch.count :], self.held | new
            self.launched += map(self.slots_of, new)
            if new:
                ledger.launched(now, launch.token, list(new.values()))
            else:
                ledger.launch_failed(now, launch.token, NoneLeftError("no host is free"))
        for machine in filter(self.held.__contains__, actions.terminate):
            self.join(self.held.pop(machine).slots)
        ledger.terminated(now, actions.terminate)
        if actions.list_now:
            ledger.listed(now, list(self.held.values()))


@pytest.mark.parametrize(
    ("sizes", "workers", "taken"), [([64, 64, 64], 60, [64]), ([2] * 9, 13, [2] * 7), ([4, 32, 2, 8], 43, [32, 8, 4])]
)
def test_one_launch_takes_just_enough_hosts(sizes, workers, taken):
    pool = Hosts(sizes)
    pool.submit("a", workers, least=workers)
    pool.until(lambda: pool.launched)
    assert pool.launched == taken
    pool.run(200)
    assert (pool.jobs["a"].size, pool.launched) == (workers, taken)


def test_the_quota_has_the_slots_of_its_hosts():
    pool = Hosts([64, 48, 32], quota=2)
    pool.start("fits", 112, least=112)
    late = pool.submit("late", 1)
    pool.run(30)
    assert pool.wait_of(late).cause is Cause.ADMISSION and pool.held_sizes == [48, 64]


def test_a_job_that_is_too_large_for_the_hosts_holds_none_and_starts_when_one_joins():
    pool = Hosts([4, 2])
    job = pool.submit("a", 8, least=8)
    pool.run(30)
    assert pool.wait_of(job).cause is Cause.TOO_LARGE and not pool.launched
    pool.join(2)
    pool.until(lambda: job.size == 8, 10)


def test_a_small_host_is_given_back_though_a_large_one_could_not_be():
    pool = Hosts([32, 4, 2])
    job = pool.start("a", 38)
    job.wants = 35
    pool.run(200)
    assert pool.held_sizes == [4, 32] and pool.launched == [32, 4, 2]


@pytest.mark.parametrize("seed", range(8))
def test_jobs_get_their_sizes_and_no_host_stays_that_they_could_do_without(seed):
    draw = random.Random(seed)
    pool = Hosts([draw.choice([1, 2, 6, 16, 48]) for _ in range(20)] + [48] * 3)
    jobs = [pool.start(name, draw.randint(1, 30)) for name in "abcd"]
    for _ in range(3):
        for job in jobs:
            job.wants = draw.randint(1, min(60, sum(pool.held_sizes + list(map(pool.slots_of, pool.free))) // 4))
        pool.run(400)
        assert [job.size for job in jobs] == [job.wants for job in jobs]
        assert sum(pool.held_sizes) - sum(job.size for job in jobs) < min(pool.held_sizes)


def test_a_wide_worker_says_why_scattered_slots_do_not_serve():
    pool = Hosts([4, 4, 2])
    job = pool.start("a", 2, least=2, width=3)
    pool.ledger.drain(pool.now, "m0", "repairs")
    pool.run(30)
    assert "each worker needs 3 free slots on one machine" in pool.wait_of(job).reason
    pool.join(3)
    pool.until(lambda: "m0" not in pool.held)


def test_no_host_is_held_for_a_worker_that_does_not_fit_on_it():
    pool = Hosts([4, 2])
    pool.start("first", 1, width=3)
    second = pool.submit("second", 1, width=3)
    pool.run(200)
    assert pool.held_sizes == pool.launched == [4]
    assert pool.wait_of(second).reason.startswith("no free host has 3 slots")
    pool.join(3)
    pool.until(lambda: second.size, 10)
    assert pool.launched == [4, 3]


def test_a_narrow_job_gets_just_its_own_small_hosts_while_a_wide_one_waits_and_they_go_when_it_ends():
    pool = Hosts([8, 8] + [2] * 9)
    pool.start("wide", 2, least=2, width=8)
    pool.ledger.drain(pool.now, "m0", "repairs")
    pool.run(30)
    pool.start("narrow", 3)
    pool.run(100)
    del pool.jobs["narrow"]
    pool.until(lambda: pool.held_sizes == [8, 8], 62)
    pool.run(200)
    assert pool.launched == [8, 8, 2, 2]


def test_a_small_host_is_taken_so_that_a_sharing_job_can_make_room_for_a_wide_worker():
    pool = Hosts([4, 2, 2, 2])
    pool.lend("sharing", 4, 1.8)
    pool.start("wide", 1, width=4)
    assert pool.launched == [4, 2]


def test_a_small_host_stays_as_a_spare_while_a_wide_worker_waits():
    pool = Hosts([4, 2, 2, 2])
    pool.settings = msgspec.structs.replace(pool.settings, min_spare_slots=2)
    pool.join()
    pool.start("first", 1, width=4)
    pool.submit("second", 1, width=4)
    pool.run(300)
    assert pool.launched == [4, 2] and pool.held_sizes == [2, 4]


def test_a_large_host_that_is_tried_last_is_still_reached():
    pool = Hosts([4, 4, 2, 2, 2])
    pool.start("first", 1, width=3)
    pool.free.reverse()
    pool.ledger.configure(msgspec.structs.replace(pool.settings, offers={id: pool.sizes[id] for id in pool.free}))
    second = pool.submit("second", 1, width=3)
    pool.until(lambda: second.size, 10)
    pool.until(lambda: pool.held_sizes == [4, 4], 62)


def test_a_later_job_goes_to_a_small_host_and_leaves_the_odd_slot_that_a_wide_worker_waits_for():
    pool = Hosts([4, 3, 3, 2, 2, 2])
    pool.start("first", 3, width=2)
    wide = pool.submit("wide", 3, least=3, width=3)
    pool.run(30)
    pool.start("later", 1)
    del pool.jobs["first"]
    pool.until(lambda: wide.size, 10)
