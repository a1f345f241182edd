"""Who may do what, over real HTTP. The table of routes drives the tests, so a new route is tried too."""

import asyncio
import re
from typing import Any

import aiohttp
import pytest

from ebbtide.control.core import archiver
from ebbtide.control.core.callers import Right
from ebbtide.control.shell import http
from ebbtide.control.shell.leader import LeaderTerm
from ebbtide.control.shell.routes import ROUTES, Route, values
from ebbtide.protocol import api
from ebbtide.web.routes import PUBLIC_PATHS
from tests.control.served import SUBMISSION, Rig

SECRET = "top-secret"
PRIVATE = SUBMISSION | {"spec": SUBMISSION["spec"] | {"params": {"word": SECRET}, "entry": f"{SECRET}.py:Job"}}
ON_A_JOB = [Right.SEE, Right.READ, Right.STEER, Right.DELETE, Right.SHARE]
# Stated a second time, so that neither a new route nor a weaker right gets by unnoticed.
EXPECTED = {
    Right.LOOK: "GET: jobs users machines hosts packages pool cost storage fleet fleet/series",
    Right.SUBMIT: "POST: jobs uploads uploads/*/abandon; PUT: uploads/*/*",
    Right.OPERATE: "GET: handoff; POST: users users/* users/*/renew users/*/revoke price machines/*/drain pool "
    "hosts/*/cordon hosts/*/uncordon teardown",
    Right.SEE: "GET: jobs/* jobs/*/explain jobs/*/series jobs/*/ranks",
    Right.READ: "POST: jobs/*/hold; GET: objects/* jobs/*/logs jobs/*/resizes jobs/*/seats jobs/*/scale/* "
    "jobs/*/result jobs/*/outputs jobs/*/blocks/* jobs/*/checkpoint jobs/*/files jobs/*/printed jobs/*/edits/*",
    Right.STEER: "POST: jobs/*/scale jobs/*/unpin jobs/*/limits jobs/*/suspend jobs/*/resume jobs/*/cancel "
    "jobs/*/stdin jobs/*/edits; PUT: jobs/*/edited/*",
    Right.DELETE: "POST: jobs/*/delete",
    Right.SHARE: "POST: jobs/*/share",
}
BODIES = {
    "scale": {"workers": 2},
    "limits": {"stretch": 2},
    "share": {"user": "bob", "allow": "delete"},
    "edits": {"files": [{"name": "x"}]},
    "stdin": {"offset": 0, "data": ""},
}


def pattern(route: Route) -> str:
    return re.sub(r"\{[^/]*", "*", route.path.replace("[^/]", ""))[1:]


async def add(rig: Rig, name: str, role: str = "user", **options: Any) -> str:
    return (await rig.ok("POST", "/v1/users", {"name": name, "role": role}, **options))["token"]


async def attempt(rig: Rig, route: Route, job: str, folder: str, token: str) -> tuple[int, Any]:
    path = pattern(route).replace("jobs/*", f"jobs/{job}").replace("objects/*", f"objects/jobs/{folder}/state/x")
    body = BODIES.get(path.rpartition("/")[2]) if route.method == "POST" else None
    return await rig.ask(route.method, f"/v1/{path.replace('*', '0')}?length=1", body, token=token)


async def submit(rig: Rig, token: str) -> tuple[str, str]:
    """The job's id, and its folder in the checkpoint store."""
    upload = await rig.ok("POST", "/v1/uploads", {"spec": PRIVATE["spec"], "size": 1}, key="k", token=token)
    job = await rig.ok("POST", "/v1/jobs", PRIVATE | {"upload": upload["name"]}, key="k", token=token)
    return job["id"], f"{job['id']}.{upload['name']}"


@pytest.fixture
def leaders(monkeypatch: pytest.MonkeyPatch) -> list[LeaderTerm]:
    """The leader that each request has reached."""
    seen, run = [], http.run_if_allowed

    def watch(route, request, leader, token):
        seen.append(leader)
        return run(route, request, leader, token)

    monkeypatch.setattr(http, "run_if_allowed", watch)
    return seen


async def until(is_done) -> None:
    async with asyncio.timeout(30):
        while not is_done():
            await asyncio.sleep(0.02)


def test_every_route_states_its_right() -> None:
    expected = {
        (part.split(":")[0].strip(), path): right
        for right, text in EXPECTED.items()
        for part in text.split(";")
        for path in part.split(":")[1].split()
    }
    assert {(route.method, pattern(route)): route.right for route in ROUTES} == expected
    assert all(route.right in ON_A_JOB for route in ROUTES if "{job" in route.path)
    served = [one.resource.canonical for one in http.application(*[None] * 5).router.routes() if one.method != "HEAD"]
    assert len([path for path in served if path not in {"/health", "/metrics", *PUBLIC_PATHS}]) == len(ROUTES)


@pytest.mark.parametrize("is_archived", [False, True])
async def test_anothers_job_is_open_only_as_far_as_it_is_shared(rig: Rig, leaders, monkeypatch, is_archived) -> None:
    monkeypatch.setattr(archiver, "LINGER_S", 0.0)
    monkeypatch.setattr(archiver, "_UPDATE_EVERY_S", 0.0)
    alice, bob, wall = await add(rig, "alice"), await add(rig, "bob"), await add(rig, "wall", "viewer")
    await rig.ok("POST", "/v1/pool", {"max_machines": 0})
    job, folder = await submit(rig, alice)
    if is_archived:
        await rig.ok("POST", f"/v1/jobs/{job}/cancel", token=alice)

    async def check(token: str, allowed: list[Right]) -> None:
        await until(lambda: not is_archived or job not in leaders[-1].core.jobs)
        for route in (route for route in ROUTES if route.right in ON_A_JOB and route.right not in allowed):
            status, answer = await attempt(rig, route, job, folder, token)
            if allowed:
                assert status == 403, route
            else:
                _, missing = await attempt(rig, route, "j0000000000", "j0000000000.x", token)
                assert (status, answer["error"].replace(job, "j0000000000")) == (404, missing["error"]), route

    await check(bob, [])
    for route in (route for route in ROUTES if route.right is Right.LOOK):
        assert not re.search(f"{job}|plume|alice", str(await attempt(rig, route, job, folder, bob))), route
    assert (await rig.ask("POST", "/v1/jobs", SUBMISSION | {"from_job": job}, token=bob))[0] == 404
    await rig.ok("POST", "/v1/jobs", SUBMISSION | {"spec": SUBMISSION["spec"] | {"name": job}}, token=bob)
    await check(bob, [])

    await check(wall, [Right.SEE])
    for route in (route for route in ROUTES if route.right in (Right.LOOK, Right.SEE)):
        assert SECRET not in str(await attempt(rig, route, job, folder, wall)), route
    assert (await rig.ok("GET", "/v1/jobs?match=alice", token=wall))[0]["id"] == job

    for allow, count in (("read", 2), ("steer", 3), (None, 0), ("delete", 4)):
        await rig.ok("POST", "/v1/jobs/plume/share", {"user": "Bob", "allow": allow}, token=alice)
        await check(bob, ON_A_JOB[:count])
    assert SECRET in str(await rig.ok("GET", f"/v1/jobs/{job}", token=bob))
    assert (await rig.ask("GET", f"/v1/objects/jobs/{folder}/state/x?length=1", token=bob))[0] == 410
    assert (await rig.ok("GET", f"/v1/jobs/{job}/checkpoint", token=bob))["folder"] is None
    await rig.ok("POST", f"/v1/jobs/{job}/cancel", token=bob)
    await rig.ok("POST", f"/v1/jobs/{job}/delete", token=bob)


async def test_a_role_bounds_every_route(rig: Rig) -> None:
    alice = await add(rig, "alice")
    job, folder = await submit(rig, alice)
    for role, denied in (("user", {Right.OPERATE}), ("viewer", set(Right) - {Right.LOOK, Right.SEE, Right.READ})):
        await rig.ok("POST", "/v1/users/alice", {"role": role})
        for route in (route for route in ROUTES if route.right in denied):
            assert (await attempt(rig, route, job, folder, alice))[0] == 403, route
    await rig.ok("POST", "/v1/users/alice", {"role": "operator"})
    await rig.ok("POST", "/v1/users/alice/revoke", token=alice)
    for route in ROUTES:
        assert (await attempt(rig, route, job, folder, alice))[0] == 401, route


async def test_uploads_and_request_ids_are_each_users_own(rig: Rig) -> None:
    alice, bob = await add(rig, "alice"), await add(rig, "bob")
    name = (await rig.ok("POST", "/v1/uploads", {"spec": PRIVATE["spec"], "size": 1}, key="k", token=alice))["name"]
    assert (await rig.ask("PUT", f"/v1/uploads/{name}/part", b"x", token=bob))[0] == 404
    assert (await rig.ask("POST", "/v1/jobs", PRIVATE | {"upload": name}, key="k", token=bob))[0] == 404
    await rig.ok("POST", f"/v1/uploads/{name}/abandon", token=bob)
    his = await rig.ok("POST", "/v1/jobs", PRIVATE, key="k", token=bob)
    await rig.ok("POST", "/v1/jobs", PRIVATE | {"upload": name}, key="k", token=bob)  # a repeat abandons its upload
    hers = await rig.ok("POST", "/v1/jobs", PRIVATE | {"upload": name}, key="k", token=alice)
    assert len({his["id"], hers["id"], api.job_id("k")}) == 3
    for token, workers in ((alice, 2), (bob, 3)):
        assert (await rig.ok("POST", "/v1/jobs/plume/scale", {"workers": workers}, key="s", token=token))["key"] == "s"
    assert (await rig.ok("GET", "/v1/jobs/plume/scale/s", token=alice))["workers"] == 2
    assert (await rig.ask("GET", "/v1/jobs/plume/scale/alice~s", token=bob))[0] == 404
    assert (await rig.ask("POST", "/v1/jobs", PRIVATE, key="alice~k", token=bob))[0] == 400


async def test_an_operator_cannot_be_locked_out_by_renewing_their_own_token(rig: Rig) -> None:
    token = (await rig.ok("POST", "/v1/users", {"name": "ada", "role": "operator"}))["token"]
    assert (await rig.ask("POST", "/v1/users/ada/renew", token=token))[0] == 409
    assert (await rig.ask("GET", "/v1/jobs", token=token))[0] == 200


async def test_an_ended_token_stays_dead_on_every_controller(rig: Rig) -> None:
    first, second = rig.settings
    await rig.start(second, leading=False)
    dead = [await add(rig, "alice", key="add")]
    assert (await rig.ask("GET", "/v1/jobs", token=dead[0], at=second))[0] == 503  # so her client tries the next
    dead.append((await rig.ok("POST", "/v1/users/alice/renew"))["token"])
    await rig.ok("POST", "/v1/users/alice/revoke", key="revoke")
    assert (await rig.ask("GET", "/metrics", token=dead[1], at=second))[0] == 503
    await rig.stop(first.name)
    await rig.await_health(second, leading=True)
    rig.leader = second
    assert (await rig.ask("GET", "/v1/jobs", token=dead[1]))[0] == 401
    new = await add(rig, "alice")
    assert await add(rig, "alice", key="add") == dead[0]
    await rig.ok("POST", "/v1/users/alice/revoke", key="revoke")
    forged = new.rpartition("~")[0] + "~" + dead[0].rpartition("~")[2]
    for path in ("/v1/jobs", "/metrics"):
        await rig.ok("GET", path, token=new)
        for token in (*dead, forged, "operator~~"):
            assert (await rig.ask("GET", path, token=token))[0] == 401


@pytest.mark.parametrize(
    ("path", "body", "status"), [("users/bob/revoke", None, 401), ("jobs/plume/share", api.Share("bob", None), 404)]
)
async def test_a_waiting_request_ends_with_its_right(rig: Rig, leaders, path, body, status) -> None:
    bob, job = await add(rig, "bob"), (await rig.ok("POST", "/v1/jobs", SUBMISSION))["id"]
    await rig.ok("POST", "/v1/jobs/plume/share", api.Share("bob", "read"))
    waiting = asyncio.create_task(rig.ask("GET", f"/v1/jobs/{job}?wait=60", token=bob))
    await until(lambda: leaders[-1].open_calls)
    await rig.ok("POST", f"/v1/{path}", body)
    async with asyncio.timeout(30):
        assert (await waiting)[0] == status


async def test_a_stream_is_cut_and_never_looks_whole(rig: Rig, monkeypatch) -> None:
    def endless(_):
        while True:
            yield bytes(1 << 20)

    monkeypatch.setattr(values, "_stream", lambda call, kind, _: values._stream_from(call, None, kind, endless))
    alice = await add(rig, "alice")
    job, _ = await submit(rig, alice)
    url, headers = f"http://{rig.leader.api}/v1/jobs/{job}/outputs", {"Authorization": f"Bearer {alice}"}
    async with rig.session.get(url, headers=headers) as reply, asyncio.timeout(30):
        assert await reply.content.readexactly(10) == bytes(10)
        await rig.ok("POST", "/v1/users/alice/revoke")
        with pytest.raises(aiohttp.ClientError):
            while await reply.content.readany():
                pass


@pytest.mark.parametrize("shared", [None, "read"])
async def test_a_request_that_lacked_a_share_stays_refused_once_the_job_is_shared(rig: Rig, shared) -> None:
    alice, bob = await add(rig, "alice"), await add(rig, "bob")
    await rig.ok("POST", "/v1/pool", {"max_machines": 0})
    job, _ = await submit(rig, alice)
    verbs = [
        route.path.rpartition("/")[2] for route in ROUTES if route.right in ON_A_JOB[2:] and route.method == "POST"
    ]

    async def answers_with(allow: str | None) -> list[tuple[int, Any]]:
        await rig.ok("POST", f"/v1/jobs/{job}/share", {"user": "bob", "allow": allow}, token=alice)
        return [
            await rig.ask("POST", f"/v1/jobs/{job}/{verb}", BODIES.get(verb), token=bob, key=verb) for verb in verbs
        ]

    first = await answers_with(shared)
    assert {status for status, _ in first} == {403 if shared else 404}
    assert await answers_with("delete") == first
    assert (await rig.ok("POST", f"/v1/jobs/{job}/cancel", token=bob))["state"] == "cancelled"
