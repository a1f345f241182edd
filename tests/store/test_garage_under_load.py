"""A Garage node that is paused, empty or crowded."""

import asyncio
import contextlib
import os
import signal
import tomllib
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import msgspec
import pytest
from aiohttp import test_utils, web

from ebbtide.store.blobs import StoreFullError
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.manifest import Piece
from ebbtide.store.servers.garage import disk_state, front
from ebbtide.store.servers.garage.admin import ADMIN_SOCKET, Admin
from tests.store.rig import eventually, running
from tests.store.test_garage_nodes import through

NEVER_S = 600.0  # stands for each timeout, so that a request which waits for one cannot pass for a slow one
OBJECT = os.urandom(300_000)
ONE_PUSH_NEVER_ENDS = """
from ebbtide.store.servers.launcher import Launcher
ask = Launcher.ask
async def asking(self, peer, what, *rest, **query):
    return None if (peer.name, what) == ("garage-1", "push") else await ask(self, peer, what, *rest, **query)
Launcher.ask = asking
"""
SMALL_DISKS = """
from ebbtide.store.servers.garage import node
def own_space(self):
    free = (1, 70, 70)[self.settings.index] << 20
    return node.Space(max(0, free - (4 << 20) * len(list(self.data.glob("blocks/*/*/*")))), 1 << 30, 630.0)
node.GarageNode._own_space = own_space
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


def test_a_client_soon_leaves_an_endpoint_whose_launcher_is_paused(garage):
    (blobs := through(garage, 0, 1, 2)).put("job/first", [bytes(1 << 20)])
    used = garage.stores.blobs.endpoints.index(min(blobs._endpoints.failed_at, key=blobs._endpoints.failed_at.get))
    assert not writes_are_held_by(garage.processes[used].pid, [blobs], 10), "a write waits, though two nodes serve"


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
    assert asyncio.run(pause_between_blocks()) == 0, "the node knows of data that it lacks, and rests between blocks"


def test_a_client_soon_leaves_an_endpoint_whose_garage_is_paused(tmp_path):
    with running(tmp_path, "garage") as garage:
        (blobs := through(garage, 0, 1, 2, timeout_s=NEVER_S)).put("job/first", [b"1"])
        used = garage.stores.blobs.endpoints.index(min(blobs._endpoints.failed_at, key=blobs._endpoints.failed_at.get))
        assert not writes_are_held_by(garage.server_pid(used), [blobs], 50)  # the launcher itself gives up after 60 s


@contextlib.asynccontextmanager
async def proxy_to(garage, folder):
    """Yields a function that uploads through a node's proxy, behind which `garage` handles each request."""

    async def put(data):
        async with client.put("/bucket/key", data=data, headers={"Content-Length": str(len(OBJECT))}) as answer:
            return answer.status

    await (server := web.ServerRunner(web.Server(garage))).setup()
    with contextlib.chdir(folder):  # a socket's path must be short
        await web.UnixSite(server, "s3.sock").start()
        proxy = front.S3Proxy("s3.sock", mock.create_autospec(front.Nodes, instance=True))
        async with proxy.session, test_utils.TestClient(test_utils.TestServer(proxy.app)) as client:
            yield put
    await server.cleanup()


async def test_garage_is_given_only_a_few_of_a_crowd_of_uploads_at_a_time(tmp_path, monkeypatch):
    async def garage(request):
        inside.append(request)
        counts.append(len(inside))
        assert await request.read() == OBJECT
        await asyncio.sleep(0.5)
        inside.pop()
        return web.Response()

    inside, counts = [], []
    monkeypatch.setattr(front, "SLOW_SENDER_S", NEVER_S, raising=False)
    async with proxy_to(garage, tmp_path) as put:
        assert set(await asyncio.gather(*(put(OBJECT) for _ in range(70)))) == {200}
    assert max(counts) <= 24


async def test_senders_that_stall_keep_no_other_upload_waiting(tmp_path, monkeypatch):
    async def garage(request):
        arrivals.release()
        assert await request.read() == OBJECT
        return web.Response()

    async def stalling():
        yield OBJECT[:1]
        await goes_on.wait()
        yield OBJECT[1:]

    arrivals, goes_on = asyncio.Semaphore(0), asyncio.Event()
    monkeypatch.setattr(front, "SLOW_SENDER_S", 0.1, raising=False)
    async with proxy_to(garage, tmp_path) as put:
        stalled = [asyncio.create_task(put(stalling())) for _ in range(50)]
        for _ in stalled:
            await arrivals.acquire()
        assert await put(OBJECT) == 200
        goes_on.set()
        assert set(await asyncio.gather(*stalled)) == {200}


def test_a_result_that_cannot_fit_takes_no_room_from_one_that_fits_on_two_nodes(tmp_path):
    def store(mib):
        CheckpointStore(through(garage, 1), "job").store(1, 1, [Piece("result", 0, memoryview(os.urandom(mib << 20)))])

    with running(tmp_path, "garage", without=SMALL_DISKS) as garage:
        with pytest.raises(StoreFullError):
            store(120)
        store(40)
