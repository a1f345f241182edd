"""Faults of the stores that are still open."""

import asyncio
import os
import signal
import tomllib
from concurrent.futures import ThreadPoolExecutor, wait

import msgspec
import pytest

from ebbtide.runtime.actions import StorePart
from ebbtide.store import directory
from ebbtide.store.backends import open_blobs
from ebbtide.store.mapped_files import store_for_all_jobs
from ebbtide.store.servers.garage import disk_state
from ebbtide.store.servers.garage.admin import ADMIN_SOCKET, Admin
from tests.known_issues.shown import Shown, expect
from tests.sim.world import World
from tests.store.rig import eventually, running
from tests.store.test_garage_nodes import through
from tests.store.test_images import library
from tests.store.test_mapped_files import bytes_read_by

NEVER_S = 600.0  # stands for each timeout, so that a request which waits for one cannot pass for a slow one
ONE_PUSH_NEVER_ENDS = """
from ebbtide.store.servers.launcher import Launcher
ask = Launcher.ask
async def asking(self, peer, what, *rest, **query):
    return None if (peer.name, what) == ("garage-1", "push") else await ask(self, peer, what, *rest, **query)
Launcher.ask = asking
"""


@pytest.fixture
def garage(tmp_path):
    with running(tmp_path, "garage", rpc_timeout_s=NEVER_S) as rig:
        yield rig


def writes_are_held_by(pid, clients, patience_s):
    """Whether some client's write does not end while the process is paused. All must succeed once it goes on."""
    with ThreadPoolExecutor() as threads:
        os.kill(pid, signal.SIGSTOP)
        try:
            writes = [threads.submit(one.put, f"job/{pid}-{n}", [bytes(1 << 20)]) for n, one in enumerate(clients)]
            held = wait(writes, patience_s).not_done
        finally:
            os.kill(pid, signal.SIGCONT)
    for write in writes:
        write.result()
    return bool(held)


@pytest.mark.xfail(strict=True, raises=Shown, reason="a silent node is waited for until `rpc_timeout_s`")
def test_a_silent_garage_node_delays_no_request(garage):
    for number in range(3):  # each node asks only one of the others at first
        others = [through(garage, other) for other in range(3) if other != number]
        expect(not writes_are_held_by(garage.server_pid(number), others, 8), f"a write waits for node {number}")


@pytest.mark.xfail(strict=True, raises=Shown, reason="an open connection is given up only after `timeout_s`")
def test_a_client_soon_leaves_an_endpoint_whose_launcher_is_paused(garage):
    (blobs := through(garage, 0, 1, 2)).put("job/first", [bytes(1 << 20)])
    used = garage.stores.blobs.endpoints.index(min(blobs._failed_at, key=blobs._failed_at.get))
    expect(not writes_are_held_by(garage.processes[used].pid, [blobs], 10), "a write waits, though two nodes serve")


@pytest.mark.xfail(strict=True, raises=Shown, reason="the fast refill begins only once both others have pushed")
def test_an_emptied_node_fetches_data_at_full_speed_while_tables_are_still_pushed(garage):
    async def pause_between_blocks():
        settings = tomllib.loads(garage.members[2].settings.with_name("garage.toml").read_text())
        admin = Admin(f"/proc/{garage.server_pid(2)}/cwd/{ADMIN_SOCKET}", settings["admin"]["admin_token"])
        async with admin.session:
            answer = await admin._here("GetWorkerVariable", {"variable": "resync-tranquility"})
        return int(msgspec.json.decode(answer)["resync-tranquility"])

    through(garage, 0).put("job/saved", [os.urandom(1 << 20)])
    garage.kill(2)
    garage.empty_disk(2)
    garage.start(2, without=ONE_PUSH_NEVER_ENDS)
    garage.says(2, "to push its tables")
    eventually(lambda: disk_state.has_object(garage.members[2].data, "job/saved"), "the node knows of the object")
    expect(asyncio.run(pause_between_blocks()) == 0, "the node knows of data that it lacks, and rests between blocks")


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
