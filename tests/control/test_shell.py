"""The controller's process: real HTTP, links and stores, with stand-ins for the machines."""

import asyncio
import contextlib
import os
import time
from pathlib import Path
from unittest import mock

import aiohttp
import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from ebbtide.control.core.archiver import Archiver
from ebbtide.control.core.controller import Controller
from ebbtide.control.shell.connections import PeerConnections
from ebbtide.control.shell.early_links import EarlyLinks
from ebbtide.control.shell.ownership import Ownership
from ebbtide.control.shell.server import serve
from ebbtide.protocol import api
from ebbtide.scheduler.ledger import Ledger
from ebbtide.store import sqlite
from ebbtide.store.backends import open_blobs
from ebbtide.store.records import RecordsError
from ebbtide.transport.authority import Authority
from ebbtide.transport.identity import client_context
from ebbtide.transport.sockets import split_address
from tests.conftest import found_under
from tests.control.crowd import TOKEN
from tests.control.served import SUBMISSION, Rig


async def test_only_health_and_the_page_answer_without_the_token(rig: Rig) -> None:
    for token in (None, "wrong"):
        for path in ("/v1/jobs", "/metrics", "/v1/unknown"):
            assert (await rig.ask("GET", path, token=token))[0] == 401
    assert "<html" in await rig.ok("GET", "/", token=None)
    assert (await rig.ask("GET", "/v1/unknown"))[0] == 404


@pytest.mark.parametrize(("token", "status"), [("wrong", b"401"), (TOKEN, b"413")])
async def test_a_huge_body_is_refused_before_it_is_sent(rig: Rig, token: str, status: bytes) -> None:
    reader, writer = await asyncio.open_connection(*split_address(rig.leader.api))
    head = f"Host: x\r\nAuthorization: Bearer {token}\r\n{api.KEY_HEADER}: k\r\nContent-Length: {1 << 30}"
    writer.write(f"POST /v1/jobs HTTP/1.1\r\n{head}\r\n\r\n".encode())
    async with asyncio.timeout(10):
        assert status in await reader.readline()
    writer.close()


async def test_bad_requests_name_their_cause(rig: Rig) -> None:
    await rig.ok("POST", "/v1/jobs", SUBMISSION, key="first")
    for method, path, body, key, status, cause in [
        ("POST", "/v1/jobs", b"{", None, 400, "not a valid Submission"),
        ("POST", "/v1/jobs", SUBMISSION, "", 400, api.KEY_HEADER),
        ("POST", "/v1/jobs", {**SUBMISSION, "code": ""}, "first", 409, "different job"),
        ("POST", "/v1/jobs/plume/scale", {"workers": "many"}, None, 400, "$.workers"),
        ("POST", "/v1/jobs/plume/limits", {"workers": 3}, None, 400, "unknown field"),
        ("POST", "/v1/machines/m99/drain", None, None, 404, "no machine"),
        ("GET", "/v1/jobs/nobody", None, None, 404, "no job"),
        ("GET", "/v1/jobs/plume/result", None, None, 409, "has no result"),
        ("GET", "/v1/jobs/plume/scale/lost", None, None, 404, "no scaling request"),
        ("GET", "/v1/jobs/plume?wait=nan", None, None, 400, "wait must be"),
        ("GET", "/v1/cost?period=7", None, None, 400, "multiple of 3600"),
    ]:
        found, problem = await rig.ask(method, path, body, key=key)
        assert (found, cause in problem["error"]) == (status, True), (path, problem)


async def test_a_repeat_after_a_deletion_has_the_times_of_its_first_answer(rig: Rig) -> None:
    await rig.running()
    first = await rig.ok("POST", "/v1/jobs/plume/unpin", key="once")
    await rig.ok("POST", "/v1/jobs/plume/cancel")
    await rig.ok("POST", "/v1/jobs/plume/delete")
    repeat = await rig.ok("POST", "/v1/jobs/plume/unpin", key="once")
    assert repeat == first | {"spec": first["spec"] | {"params": {}}, "machines": {}}


async def test_no_meter_is_shown_beyond_the_time_of_a_step_that_may_yet_stop_it(rig: Rig, monkeypatch) -> None:
    job, stepping, is_held, meters = (await rig.running())["id"], Controller.stepping, asyncio.Event(), []

    def held_once(core, now, unread_since):
        if not is_held.is_set():
            meters.append(core.jobs[job].tasks.run_seconds(now))
            is_held.set()
            for _ in range(200):
                yield time.sleep(0.005)
        return (yield from stepping(core, now, unread_since))

    monkeypatch.setattr(Controller, "stepping", held_once)
    await is_held.wait()
    assert [(await rig.ok("GET", f"/v1/jobs/{job}"))["run_s"]] == meters


async def test_a_job_is_steered_and_every_view_matches_its_type(rig: Rig) -> None:
    job = (await rig.running())["id"]
    (coordinator,) = rig.crowd.coordinators.values()
    coordinator.frozen = True
    watching = asyncio.create_task(rig.ok("GET", "/v1/handoff?wait=30&resize=1"))
    await rig.job(lambda status: status["saved"])
    await rig.ok("POST", "/v1/jobs/plume/scale", {"workers": 6}, key="grow")
    handoff = msgspec.convert(await watching, api.HandoffView)
    assert (handoff.job, handoff.to_workers, [task.state for task in handoff.parties[:2]]) == (job, 6, ["joining"] * 2)
    coordinator.frozen = False
    assert (await rig.ok("GET", "/v1/jobs/plume/scale/grow?wait=30"))["state"] == "granted"
    for path, kind in {
        "jobs": list[api.JobSummary],
        "jobs/plume/explain": api.Explanation,
        "jobs/plume/series": api.Series,
        "jobs/plume/resizes": list[api.Resize],
        "jobs/plume/seats": list[api.TaskView],
        "machines": list[api.MachineView],
        "pool": api.PoolLimits,
        "cost?period=3600": api.Cost,
        "fleet": api.Fleet,
        "fleet/series": list[api.FleetSample],
    }.items():
        assert msgspec.convert(await rig.ok("GET", f"/v1/{path}"), kind), path
    samples = {
        s.name: s.value for f in text_string_to_metric_families(await rig.ok("GET", "/metrics")) for s in f.samples
    }
    assert (samples["ebbtide_slots_used"], samples["ebbtide_errors_total"], samples["ebbtide_leading"]) == (6, 0, 1)
    with mock.patch.object(Ledger, "billed_minutes", return_value=0.0):  # as when the cloud corrects an end
        assert "ebbtide_billed_machine_seconds_total 0.0" not in await rig.ok("GET", "/metrics")
    assert await rig.ok("POST", "/v1/teardown?wait=40") == {
        "followed": [],
        "leader": mock.ANY,
        "cancelled": [],
        "machines_left": [],
        "suspended": [job],
        "saving": [],
        "is_open": False,
    }
    assert not rig.provider.cloud.live


async def test_a_log_is_followed_to_its_end_and_read_again_from_the_archive(rig: Rig, tmp_path: Path) -> None:
    await rig.running()
    begun = await rig.ok("GET", "/v1/jobs/plume/logs")
    following = asyncio.create_task(rig.ok("GET", f"/v1/jobs/plume/logs?after={begun['next']}&wait=30"))
    await rig.ok("POST", "/v1/jobs/plume/cancel")
    (line,) = (await following)["lines"]
    assert line["text"].startswith("cancelled")
    async with asyncio.timeout(30):
        while not found_under(tmp_path, "ended-*"):
            await asyncio.sleep(0.1)
    await asyncio.sleep(0.5)
    whole = await rig.ok("GET", "/v1/jobs/plume/logs?wait=30")
    assert (whole["lines"], whole["ended"]) == ([*begun["lines"], line], True)


async def test_a_second_controller_stands_by_until_the_first_steps_down(rig: Rig) -> None:
    """Two controllers run at once. The second refuses all work, and then takes over with no effect on the job."""
    first, second = rig.settings
    await rig.start(second, leading=False)
    before = await rig.running()
    assert (await rig.ask("POST", "/v1/jobs/plume/scale", {"workers": 12}, at=second))[0] == 503
    waiting = asyncio.create_task(rig.ask("GET", "/v1/jobs/plume?wait=30"))
    await rig.job(lambda status: status["saved"])
    await rig.stop(first.name)
    assert (await waiting)[0] == 503
    await rig.await_health(second, leading=True)
    rig.leader = second
    assert (await rig.ok("POST", "/v1/jobs", SUBMISSION, key="first"))["id"] == before["id"]
    after = await rig.job(lambda status: status["saved"] >= 4)
    assert (after["term"], after["workers"], len(rig.provider.cloud.ever)) == (1, 4, 1)


async def test_a_standby_shakes_hands_while_the_leader_is_silent_and_leads_on_those_links(
    rig: Rig, monkeypatch
) -> None:
    first, second = rig.settings
    await rig.running()
    await rig.stop(first.name)
    early, connected, hold, connect = [], [], EarlyLinks.hold, PeerConnections.connect
    monkeypatch.setattr(EarlyLinks, "hold", lambda self, link: early.append(link) or hold(self, link))
    monkeypatch.setattr(PeerConnections, "connect", lambda self, link: connected.append(link) or connect(self, link))
    silent_claim = sqlite._claim(Path(first.records.path), 2)
    try:
        await rig.start(second, leading=True)
    finally:
        os.close(silent_claim)
    rig.leader = second
    assert (await rig.job(lambda status: status["phase"] == "running"))["term"] == 1
    assert sorted(link.name.partition("-")[0] for link in early) == ["job", "launch"]
    assert set(connected) == set(early)


async def test_a_hung_cloud_holds_up_no_resize(rig: Rig) -> None:
    """Every call to the cloud hangs. Requests are still answered, and a shrink still happens."""
    await rig.running()
    rig.provider.hangs = True
    await rig.ok("POST", "/v1/jobs/plume/scale", {"workers": 12})
    await rig.job(lambda status: status["saved"])
    await rig.ok("POST", "/v1/jobs/plume/scale", {"workers": 2})
    assert (await rig.job(lambda status: status["workers"] == 2))["term"] == 1


async def test_no_answer_leaves_before_its_commit(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    await rig.running()
    disk_works, commit = asyncio.Event(), sqlite._LeaderTerm.commit

    async def slow_commit(self: sqlite._LeaderTerm, *parts: dict[str, bytes | None]) -> None:
        await disk_works.wait()
        await commit(self, *parts)

    monkeypatch.setattr(sqlite._LeaderTerm, "commit", slow_commit)
    write = asyncio.create_task(rig.ok("POST", "/v1/jobs/plume/cancel"))
    await asyncio.sleep(0.5)
    read = asyncio.create_task(rig.ok("GET", "/v1/jobs/plume"))
    done, _ = await asyncio.wait([write, read], timeout=1.5)
    assert not done and rig.crowd.coordinators
    disk_works.set()
    assert [answer["state"] for answer in await asyncio.gather(write, read)] == ["cancelled"] * 2


async def test_the_api_uses_tls_unless_it_listens_on_loopback_alone(rig: Rig) -> None:
    _, port = split_address(rig.settings[1].api)
    exposed = msgspec.structs.replace(rig.settings[1], api=f"0.0.0.0:{port}", hosts=["127.0.0.1"])
    rig.tasks[exposed.name] = asyncio.create_task(serve(exposed, lambda *_: rig.provider))
    trust = client_context(Authority.load(exposed.authority).ca_pem)
    async with asyncio.timeout(30):
        while True:
            with contextlib.suppress(aiohttp.ClientConnectorError):
                async with rig.session.get(f"https://127.0.0.1:{port}/health", ssl=trust) as reply:
                    assert (await reply.json())["name"] == exposed.name
                    break
            await asyncio.sleep(0.02)
    with pytest.raises(aiohttp.ClientError):
        await rig.ask("GET", "/health", at=rig.settings[1])


@pytest.mark.parametrize("path", [b"/v1/jobs", b"/nowhere"])
async def test_an_odd_expect_header_is_a_malformed_request(rig, path):
    reader, writer = await asyncio.open_connection(*rig.leader.api.rsplit(":", 1))
    with contextlib.closing(writer):
        writer.write(b"GET %s HTTP/1.1\r\nHost: here\r\nExpect: \xff\r\n\r\n" % path)
        assert (await reader.readline()).split()[1] == b"400"


async def test_a_submission_does_not_list_all_jobs(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Archiver, "view", None)
    await rig.ok("POST", "/v1/jobs", SUBMISSION)


async def test_a_standby_forgets_why_it_once_could_not_lead(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    async def says_empty() -> bool:
        return "it is empty" in (await rig.ask("GET", "/v1/jobs", at=second))[1]["error"]

    async def load_unless_second(self: Ownership, leadership, load=Ownership.load):
        if self._settings.name == second.name:
            raise RecordsError("it is empty")
        return await load(self, leadership)

    first, second = rig.settings
    monkeypatch.setattr(Ownership, "load", load_unless_second)
    monkeypatch.setattr("ebbtide.control.shell.server._REFUSAL_HOLDS_S", 1.0)
    await rig.stop(first.name)
    await rig.start(second, leading=False)
    async with asyncio.timeout(30):
        while not await says_empty():
            await asyncio.sleep(0.02)
        await rig.start(first, leading=True)
        while await says_empty():
            await asyncio.sleep(0.02)


async def test_the_contents_of_a_removed_file_are_served(rig: Rig) -> None:
    key = f"jobs/{(await rig.running())['id']}/removed-contents/nonce.0"
    open_blobs(rig.leader.blobs).put(key, [b"the only copy"])
    assert await rig.ok("GET", f"/v1/objects/{key}?length=13") == "the only copy"
