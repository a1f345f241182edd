"""Faults of the stores that are still open."""

import os

import pytest

from ebbtide.runtime.actions import StorePart
from ebbtide.store import directory
from ebbtide.store.backends import open_blobs
from ebbtide.store.mapped_files import store_for_all_jobs
from tests.known_issues.shown import Shown, expect
from tests.sim.world import World
from tests.store.test_garage_nodes import through
from tests.store.test_garage_under_load import NEVER_S, garage, writes_are_held_by  # noqa: F401
from tests.store.test_images import library
from tests.store.test_mapped_files import bytes_read_by


@pytest.mark.xfail(strict=True, raises=Shown, reason="a silent node is waited for until `rpc_timeout_s`")
def test_a_silent_garage_node_delays_no_request(garage):  # noqa: F811
    for number in range(3):  # each node asks only one of the others at first
        others = [through(garage, other) for other in range(3) if other != number]
        expect(not writes_are_held_by(garage.server_pid(number), others, 8), f"a write waits for node {number}")


@pytest.mark.xfail(strict=True, raises=Shown, reason="only a reading shows that a stored pack is sound")
def test_a_first_save_does_not_read_libraries_that_another_job_has_just_checked(tmp_path):
    blobs, file = open_blobs(directory.create(tmp_path / "store")), library(tmp_path / "libmpi.so", os.urandom(1 << 20))
    for job in "writer", "checker":
        store_for_all_jobs(blobs, job, [file])
    read = bytes_read_by(range(10), blobs, file)
    expect(read < file.size, f"ten jobs read {read} bytes, for a library of {file.size}")


@pytest.mark.xfail(strict=True, raises=Shown, reason="each coordinator alone decides when to save")
def test_jobs_that_start_together_take_turns_at_their_first_saves():
    def upload_slowly(task, action):
        if isinstance(action, StorePart) and action.copies:
            task.upload_s = NEVER_S
            uploading.add(task.order.job)

    with World(0, slots=8, quota=16).running() as world:
        uploading, jobs = set(), {world.client.submit(1, 100_000, 1) for _ in range(64)}
        world.ground.watchers.append(upload_slowly)
        world.kernel.run(30.0, lambda: uploading == jobs)
    assert uploading
    expect(uploading != jobs, f"all {len(jobs)} jobs upload at once")
