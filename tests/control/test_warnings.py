"""Trouble that no job would show is in `/health`, in the metrics, and in the answer of a command that it affects."""

import asyncio
from urllib.request import ProxyHandler, Request, build_opener

from msgspec import structs

from ebbtide.client.access import read_access
from ebbtide.control.shell import health, services
from ebbtide.protocol.agent_settings import TROUBLE_FILE
from ebbtide.store.blobs import DeniedError
from ebbtide.store.directory import DirectoryBlobs
from tests.conftest import eventually
from tests.control.served import Rig


async def await_warning(rig: Rig, words: str, present: bool = True) -> None:
    async with asyncio.timeout(30):
        while any(words in warning for warning in (await rig.ok("GET", "/health"))["warnings"]) != present:
            await asyncio.sleep(0.02)


async def restart(rig: Rig, **changes: object) -> None:
    await rig.stop(rig.leader.name)
    await rig.start(structs.replace(rig.leader, **changes), leading=True)


async def test_a_store_that_denies_deletions_is_named_until_it_is_mended(rig: Rig, monkeypatch):
    def deny(*_):
        raise DeniedError("cannot delete: AccessDenied")

    monkeypatch.setattr(services, "CHECK_EVERY_S", 0.05)
    with monkeypatch.context() as policy:
        policy.setattr(DirectoryBlobs, "delete", deny)
        await restart(rig)
        await await_warning(rig, "AccessDenied")
        assert "ebbtide_warnings 1.0" in await rig.ok("GET", "/metrics")
        await rig.running()
        await rig.ok("POST", "/v1/jobs/plume/cancel")
        deletion = await rig.ok("POST", "/v1/jobs/plume/delete?wait=30")
        assert (deletion["erased"], deletion["denial"]) == (False, "cannot delete: AccessDenied")
    await await_warning(rig, "AccessDenied", present=False)


async def test_a_reaper_that_is_not_heard_is_named(rig: Rig, monkeypatch):
    monkeypatch.setattr(health, "_CHECK_EVERY_S", 0.03)
    await restart(rig, has_reaper=True)
    await await_warning(rig, "the reaper is down")
    await rig.ok("GET", "/health?machines")
    await await_warning(rig, "the reaper is down", present=False)


def test_dead_store_members_and_a_machines_trouble_show(start_cluster):
    cluster = start_cluster(replicated=True, controllers={"count": 1}, pool={"spare_machines": 1})
    with cluster.client() as client:
        eventually(lambda: client.fleet().spare)
        (disk,) = cluster.directory.glob("services/cloud/data/machines/*/disk")
        (disk / TROUBLE_FILE).write_text("it would miss a Spot notice")
        for name in "etcd-1", "garage-2":
            cluster.service(name).stop()
        expected = "etcd-1 is not serving", "garage-2 is not serving", "miss a Spot notice"
        eventually(lambda: all(words in str(client.warnings()) for words in expected), 90)
        access = read_access(cluster.directory)
        request = Request(f"{cluster.leader().address}/metrics", headers={"Authorization": f"Bearer {access.token}"})
        with build_opener(ProxyHandler({})).open(request) as reply:
            assert b'ebbtide_store_member_up{member="etcd-1"} 0.0' in reply.read()
