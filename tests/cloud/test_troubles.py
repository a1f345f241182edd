"""What goes wrong in a cloud is named, and holds up nothing that can still be done. Every service is a local mock."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as LocalServer

from ebbtide.base.service import ServiceError
from ebbtide.cloud.ec2 import guest
from ebbtide.cloud.ec2.launch import ENLISTED_TAG, GuestSettings
from ebbtide.cloud.provider import CloudError, NoCapacityError, RejectedError
from ebbtide.cloud.reaper import Reaper, Settings
from ebbtide.cloud.simulated import host
from ebbtide.cloud.simulated.settings import HostSettings
from ebbtide.cluster import shutdown
from ebbtide.protocol.agent_settings import PREEMPTED_FILE, TROUBLE_FILE
from ebbtide.transport import handshake, sockets
from ebbtide.transport.link import _pack
from tests.cloud.local_ec2 import DUMMY
from tests.cloud.test_ec2 import BOOTSTRAP, ec2, mock_metadata, opened  # noqa: F401
from tests.cloud.test_simulated import until
from tests.conftest import eventually, found_under

# ruff: noqa: F811

HEAT = "ebbtide.examples.heat:Heat"


@pytest.mark.parametrize("code", ["UnfulfillableCapacity", "VolumeLimitExceeded", "MaxIOPSLimitExceeded"])
async def test_a_shortage_of_anything_is_no_error_of_the_operator(ec2, code):
    ec2.errors["RunInstances"].append(code)
    async with opened(ec2.spec()) as provider:
        with pytest.raises(NoCapacityError, match=code):
            await provider.launch("t", 1, BOOTSTRAP)


async def test_while_a_zone_is_disrupted_our_machines_can_be_ended_and_no_others(ec2):
    async with opened(ec2.spec()) as ours, opened(ec2.spec()) as successor, opened(ec2.spec(), "theirs") as theirs:
        first, second = await ours.launch("t", 2, BOOTSTRAP)
        (other,) = await theirs.launch("t", 1, BOOTSTRAP)
        ec2.disrupted = True
        strangers = [other.id, "i-0123456789abcdef0"]
        assert await successor.terminate([first.id, *strangers]) == strangers
        ec2.errors["DescribeInstances"] += ["InternalError"] * 10
        assert await ours.terminate([second.id]) == []
        ec2.disrupted, _ = False, ec2.errors.clear()
        assert (await ours.instances(), await theirs.instances()) == ([], [other])


async def test_down_ends_the_recorded_machines_while_none_can_be_listed(ec2, monkeypatch):
    monkeypatch.setattr(shutdown, "SILENT_CLOUD_S", 0)
    async with opened(ec2.spec()) as provider:
        (machine,) = await provider.launch("t", 1, BOOTSTRAP)
    ec2.disrupted = True
    cluster = SimpleNamespace(name="ours", provider=ec2.spec(), config=SimpleNamespace(speed=100))
    ended, left = await asyncio.to_thread(shutdown.sweep_machines, cluster, [machine.id])
    assert ended == [machine.id] and "cannot be asked" in left[0]


async def test_credentials_that_were_missing_at_the_start_are_found_later(ec2, monkeypatch):
    with monkeypatch.context() as patch:
        patch.delenv("AWS_ACCESS_KEY_ID")
        async with opened(ec2.spec(access_key=None, secret_key=None)) as provider:
            patch.setenv("AWS_ACCESS_KEY_ID", DUMMY)
            with pytest.raises(RejectedError, match=r"credentials.*instance role"):
                await provider.instances()
            assert await provider.instances() == []


@pytest.mark.parametrize(("refused", "status"), [("PUT", 403), ("PUT", 404), ("GET", 401), ("GET", 500)])
async def test_a_refusal_of_the_metadata_service_does_not_pass_for_no_notice(tmp_path, monkeypatch, refused, status):
    monkeypatch.setattr(guest, "NOTICE_POLL_S", 0.01)
    statuses = {"PUT": 200, "GET": 404} | {refused: status}

    async def answer(request):
        return web.Response(text="pass", status=statuses[request.method])

    (app := web.Application()).router.add_route("*", "/{path:.*}", answer)
    async with (
        LocalServer(app, host="127.0.0.1") as mock,
        aiohttp.ClientSession(f"http://127.0.0.1:{mock.port}") as session,
    ):
        watching = asyncio.create_task(guest._await_notice(session, tmp_path))
        await until((tmp_path / TROUBLE_FILE).exists)
        assert str(status) in (tmp_path / TROUBLE_FILE).read_text()
        statuses |= {"PUT": 200, "GET": 404}
        await until(lambda: not (tmp_path / TROUBLE_FILE).exists())
        assert not (tmp_path / PREEMPTED_FILE).exists()
        watching.cancel()


async def test_a_machine_that_powers_itself_off_says_when_and_why(ec2, tmp_path, monkeypatch):
    from moto.ec2.models import ec2_backends

    monkeypatch.setattr(guest, "sys", SimpleNamespace(executable="false"))
    async with opened(ec2.spec()) as provider:
        (machine,), began = await provider.launch("t", 1, BOOTSTRAP), time.monotonic()
        async with mock_metadata(machine.id, asyncio.Event()) as mock:
            places = {"metadata_url": f"http://127.0.0.1:{mock.port}", "endpoint": ec2.spec().endpoint}
            with pytest.raises(ServiceError):
                await guest.serve(GuestSettings(bootstrap=BOOTSTRAP, slots=1, directory=str(tmp_path), **places))
        await provider.terminate([machine.id])
        ec2_backends["123456789012"][ec2.spec().region].get_instance(machine.id)._reason = "User initiated"
        assert "the agent ended with status 1" in (await provider.why_ended([machine.id]))[machine.id]
        assert -2 <= (await provider.ended_ago_s([machine.id]))[machine.id] <= time.monotonic() - began + 2


@pytest.fixture
def on_ec2(ec2, start_cluster):
    """A cluster whose machines are only entries in the mock. Returns it, and where its agents would dial."""
    cluster = start_cluster(speed=10, cloud={"boot_s": [600, 600]})
    controller = cluster.services("controller")[0]
    settings = msgspec.json.decode((path := controller.folder / "settings.json").read_bytes())
    path.write_bytes(msgspec.json.encode(settings | {"provider": ec2.spec()}))
    controller.restart()
    return cluster, sockets.split_address(settings["link"])


def test_a_waiting_job_shows_why_ec2_ended_its_machine(ec2, on_ec2):
    with on_ec2[0].client() as client:
        job = client.submit(HEAT, workers=2)
        ec2.client.terminate_instances(InstanceIds=[machine.id for machine in eventually(client.machines)])
        eventually(lambda: "Client.UserInitiatedShutdown" in client.job(job.id).reason)
        assert "Client.UserInitiatedShutdown" in client.fleet().trouble


def test_a_waiting_job_shows_that_the_image_has_another_release(on_ec2):
    cluster, address = on_ec2
    hello = msgspec.msgpack.encode((handshake.Hello(handshake.VERSION - 1, "launch-t", "m", False, b""), b""))
    with cluster.client() as client:
        job = client.submit(HEAT, workers=2)

        def dial_and_look():
            with sockets.socket.create_connection(address) as agent:
                agent.sendall(_pack(len(hello)) + hello)
                agent.recv(1)
            return "another release" in client.job(job.id).reason

        eventually(dial_and_look)


@contextlib.asynccontextmanager
async def lending_this_host(cluster, **changes):
    path = cluster.service("cloud-host").folder / "settings.json"
    lender = host.Host(msgspec.json.decode(path.read_bytes(), type=HostSettings))
    lender._sign_up = msgspec.structs.replace(lender._sign_up, **changes)
    running = asyncio.create_task(lender.run())
    try:
        yield
    finally:
        running.cancel()
        await asyncio.wait([running])


async def test_a_host_of_another_release_is_named_and_one_of_ours_keeps_no_unasked_history(start_cluster):
    cluster = await asyncio.to_thread(start_cluster, history=None, speed=10, cloud={"local_machines": False})
    with cluster.client() as client:
        async with lending_this_host(cluster, name="stale", link_version=0):
            job = await asyncio.to_thread(client.submit, HEAT, workers=2)
            await until(lambda: "get no machines: stale" in client.job(job.id).reason)
            assert "stale" in await asyncio.to_thread(cluster.warning, cluster.service("cloud"))
        async with lending_this_host(cluster, name="stale"):
            await until(lambda: client.job(job.id).iteration, timeout_s=90)
    assert not found_under(cluster.directory, "*.jsonl")


async def test_the_reaper_finds_a_failed_boot_while_another_zone_is_disrupted(ec2):
    async with opened(ec2.spec()) as provider:
        failed, slow, ended = await provider.launch("t", 3, BOOTSTRAP)
        reaper = Reaper(Settings(ec2.spec(), "ours", boot_s=0, lag_s=0), provider)
        assert sorted(await reaper._never_up()) == sorted([failed.id, slow.id, ended.id])
        ec2.client.create_tags(Resources=[slow.id], Tags=[{"Key": ENLISTED_TAG, "Value": "true"}])
        await provider.terminate([ended.id])
        ec2.disrupted = True
        assert await reaper._never_up() == [failed.id]
        with pytest.raises(CloudError):  # nobody else may take that for a whole listing
            await provider.instances()
