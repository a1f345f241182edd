"""The save interval follows the room in a store that keeps deleted data."""

from collections import deque

import pytest

from ebbtide.protocol.control import SAVE_EVERY_S
from ebbtide.store.blobs import Space, StoreFullError
from tests.control.world import World

GB = 10**9
KEEPS_S = 630.0


class Disk:
    """Holds what a world's jobs save. They save as often as their directives allow."""

    def __init__(self, world: World, total: int, sizes: list[int], frees_after_s: float = KEEPS_S) -> None:
        self.world, self.total, self.frees_after_s = world, total, frees_after_s
        self.jobs = {world.start(1): size for size in sizes}
        self.taken = 0  # by something else
        self.least_free = total
        self.intervals: list[float] = []
        self._kept: dict[str, deque[int]] = {job: deque() for job in self.jobs}
        self._deleted: list[tuple[float, int]] = []
        self._saved_at = dict.fromkeys(self.jobs, world.now)

    def run(self, seconds: int) -> None:
        world = self.world
        for _ in range(seconds // 5):
            for job, size in self.jobs.items():
                coordinator = world.coordinator(job)
                coordinator.size_bytes = size
                coordinator.saves = world.now - self._saved_at[job] >= coordinator.directive.save_every_s - 0.1
                if coordinator.saves:  # once in the next five iterations
                    self._saved_at[job] = world.now
                    self._kept[job].append(size)
                if len(self._kept[job]) > 2:
                    self._deleted.append((world.now, self._kept[job].popleft()))
            world.run(5)
            garbage = sum(size for at, size in self._deleted if world.now - at < self.frees_after_s)
            free = self.total - self.taken - garbage - sum(map(sum, self._kept.values()))
            self.least_free = min(self.least_free, free)
            world.core.store_space(world.now, Space(max(free, 0), self.total, KEEPS_S))
            self.intervals.append(coordinator.directive.save_every_s)


def test_a_small_store_never_fills_and_the_interval_is_steady_across_a_takeover(world: World) -> None:
    disk = Disk(world, 23 * GB, [GB, GB // 5])
    disk.run(700)
    world.take_over()
    disk.run(700)
    least_s = KEEPS_S * 1.2 / (23 - 2 * 1.2)  # which would fill the disk to the brim
    assert least_s < min(disk.intervals[10:]) and max(disk.intervals) < 1.8 * least_s
    assert disk.least_free > 2 * 1.2 * GB
    assert [world.status(job).slowed_save_s for job in disk.jobs] == [pytest.approx(disk.intervals[-1], rel=0.2)] * 2


def test_the_interval_returns_to_its_setting_when_the_large_job_ends(world: World) -> None:
    disk = Disk(world, 23 * GB, [GB, GB // 1000])
    disk.run(60)
    large, small = disk.jobs
    assert world.status(small).slowed_save_s > 30
    world.commands.cancel(world.now, world.key(), large)
    world.until(lambda: world.status(large).state == "cancelled")
    del disk.jobs[large]
    disk.run(15)
    assert (disk.intervals[-1], world.status(small).slowed_save_s) == (SAVE_EVERY_S, None)


def test_a_store_that_frees_late_or_loses_room_to_others_does_not_fill(world: World) -> None:
    disk = Disk(world, 23 * GB, [GB], frees_after_s=2 * KEEPS_S)
    disk.run(200)
    disk.taken = 10 * GB
    disk.run(1400)
    assert disk.least_free > 0
    assert max(disk.intervals) <= KEEPS_S, "saving never stops"


def test_a_store_that_frees_at_once_sets_no_limit(world: World) -> None:
    job = world.start(1)
    world.coordinator(job).size_bytes = GB
    world.run(20)
    world.core.store_space(world.now, Space(0, 3 * GB))
    world.run(20)
    assert (world.coordinator(job).directive.save_every_s, world.status(job).slowed_save_s) == (SAVE_EVERY_S, None)


def test_a_finished_job_waits_for_the_room_that_the_store_frees_by_itself() -> None:
    world = World(suspend_s=20)
    job = world.start()
    world.until(lambda: world.status(job).iteration == 12)
    coordinator = world.coordinator(job)
    coordinator.saves, coordinator.offer, coordinator.trouble = False, None, StoreFullError("no space").trouble
    coordinator.phase = "finishing"
    world.core.store_space(world.now, Space(0, 3 * GB, 60))
    assert 79 < world.until(lambda: world.status(job).state == "suspended", 100) < 83
