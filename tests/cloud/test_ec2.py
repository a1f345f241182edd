"""What is particular to EC2, against a local one. The metadata service is always a mock on loopback."""

import asyncio
import base64
import contextlib
import shutil
import subprocess
from datetime import UTC, datetime, timedelta

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as LocalServer
from botocore.exceptions import ClientError

from ebbtide.base.service import ServiceError
from ebbtide.cloud.ec2 import guest
from ebbtide.cloud.ec2 import provider as ec2_provider
from ebbtide.cloud.ec2.launch import AFTER_REBOOT, METADATA_CLOSED, GuestSettings, user_data
from ebbtide.cloud.provider import CloudError, NoCapacityError, RejectedError
from ebbtide.cloud.registry import open_provider
from ebbtide.cloud.spec import Ec2Spec
from ebbtide.protocol.agent_settings import WARNED_FILE, Bootstrap
from ebbtide.protocol.control import MachineReport
from ebbtide.transport import link, sockets
from ebbtide.transport.network import Network
from tests.cloud.local_ec2 import DUMMY, REGION, local_ec2
from tests.cloud.test_simulated import AUTHORITY, Bench, until
from tests.conftest import eventually

BOOTSTRAP = Bootstrap(["127.0.0.1:1"], AUTHORITY.issue("launch-t"))  # never dialled


@pytest.fixture
def ec2():
    with local_ec2() as ec2:
        yield ec2


@contextlib.asynccontextmanager
async def opened(spec, deployment="ours"):
    provider = open_provider(spec, deployment)
    try:
        yield provider
    finally:
        await provider.close()


async def test_one_call_tags_a_machine_and_makes_its_power_off_final(ec2):
    async with opened(ec2.spec(spot=True, tags={"team": "cfd"})) as provider:
        ec2.calls.clear()
        await provider.launch("t", 2, BOOTSTRAP)
    (call,) = ec2.calls
    assert call["InstanceInitiatedShutdownBehavior"] == "terminate"
    assert call["InstanceMarketOptions.MarketType"] == "spot"
    assert call["MetadataOptions.HttpTokens"] == "required"
    script = base64.b64decode(call["UserData"])
    assert len(script) < 16384
    assert DUMMY.encode() not in script
    for machine in ec2.client.describe_instances()["Reservations"][0]["Instances"]:
        tags = {tag["Key"]: tag["Value"] for tag in machine["Tags"]}
        assert tags == {"Name": "ebbtide-ours", "team": "cfd", "ebbtide:deployment": "ours", "ebbtide:token": "t"}


async def test_a_token_repeated_under_changed_settings_finds_its_machines(ec2):
    async with opened(ec2.spec()) as before, opened(ec2.spec(instance_type="c6i.8xlarge")) as after:
        launched = await before.launch("t", 1, BOOTSTRAP)
        assert await after.launch("t", 1, BOOTSTRAP) == launched


@pytest.mark.parametrize(
    ("code", "kind"),
    [
        ("VcpuLimitExceeded", NoCapacityError),
        ("ResourceCountExceeded", NoCapacityError),
        ("UnauthorizedOperation", RejectedError),
        ("InvalidAMIID.NotFound", RejectedError),
        ("InternalError", CloudError),
    ],
)
async def test_an_error_names_its_cause_and_is_not_retried_behind_the_callers_back(ec2, code, kind):
    ec2.errors["RunInstances"].append(code)
    async with opened(ec2.spec()) as provider:
        with pytest.raises(CloudError, match=code) as raised:
            await provider.launch("t", 1, BOOTSTRAP)
        assert type(raised.value) is kind
        assert await provider.instances() == []


async def test_listing_and_ending_go_by_pages_and_one_protected_machine_shields_no_other(ec2, monkeypatch):
    monkeypatch.setattr(ec2_provider, "PAGE_SIZE", 5)
    monkeypatch.setattr(ec2_provider, "IDS_A_CALL", 4)
    async with opened(ec2.spec()) as provider, opened(ec2.spec(), "*") as wildcard:
        ids = [(await provider.launch(f"t-{number}", 1, BOOTSTRAP))[0].id for number in range(7)]
        assert sorted(instance.id for instance in await provider.instances()) == sorted(ids)
        assert await wildcard.instances() == []
        ec2.client.modify_instance_attribute(InstanceId=ids[0], DisableApiTermination={"Value": True})
        with pytest.raises(CloudError, match="OperationNotPermitted"):
            await provider.terminate(ids)
        assert [instance.id for instance in await provider.instances()] == ids[:1]


@pytest.mark.parametrize(("starts", "has_firewall"), [(True, True), (True, False), (False, True)])
def test_user_data_starts_the_guest_or_else_powers_off(tmp_path, starts, has_firewall):
    tools, home = tmp_path / "bin", tmp_path / "it's $HOME"
    tools.mkdir()
    (tools / "mkdir").symlink_to(shutil.which("mkdir"))
    for name, status in [("systemd-run", int(not starts)), ("poweroff", 0), ("nft", int(not has_firewall))]:
        (tools / name).write_text(f'#!/bin/sh\nprintf "%s\\n" {name} "$@"\nexit {status}\n')
        (tools / name).chmod(0o755)
    spec = Ec2Spec(
        **dict.fromkeys(["region", "image", "instance_type", "subnet", "instance_profile"], "x"),
        security_groups=["x"],
        metadata_url="http://127.0.0.1:1",
        directory=str(home),
    )
    (tools / "install").write_text(f'#!/bin/sh\nprintf "%s\\n" "$@"\n{shutil.which("cat")} > {tmp_path}/installed\n')
    (tools / "install").chmod(0o755)
    # The script can find no program but those five.
    run = subprocess.run(["/bin/sh", "-c", user_data(spec, BOOTSTRAP)], env={"PATH": str(tools)}, capture_output=True)
    words = run.stdout.decode().splitlines()
    assert words[words.index("ebbtide.cloud.ec2.guest") + 1] == str(home / "guest.json")
    assert ("poweroff" in words) != starts
    assert "--property=User=root" in words[: words.index(spec.python)]
    assert AFTER_REBOOT in words
    rules = words[: words.index("systemd-run")][words.index("nft") + 1]
    for address in "ip daddr 127.0.0.1", "ip daddr 169.254.169.254", "ip6 daddr fd00:ec2::254":
        assert f"meta skuid 65534 {address} reject" in rules
    assert (home / METADATA_CLOSED).exists() == has_firewall
    after_reboot = subprocess.run(["/bin/sh", tmp_path / "installed"], env={"PATH": str(tools)}, capture_output=True)
    assert after_reboot.stdout.split() == [b"poweroff", b"-f"]
    assert (home / "guest.json").stat().st_mode & 0o077 == 0
    assert msgspec.json.decode((home / "guest.json").read_bytes(), type=GuestSettings).bootstrap == BOOTSTRAP


def mock_metadata(machine, notice, events={}):  # noqa: B006
    async def token(request):
        return web.Response(text="pass")

    async def document(request):
        assert request.headers["X-aws-ec2-metadata-token"] == "pass"
        facts = {"instanceId": machine, "privateIp": "127.0.0.1", "region": REGION}
        return web.json_response({**facts, "pendingTime": f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ}"})

    async def action(request):
        return web.json_response({"action": "terminate"}, status=200 if notice.is_set() else 404)

    async def event(request):
        found = events.get(request.match_info["path"])
        return web.json_response(found, status=404 if found is None else 200)

    app = web.Application()
    app.router.add_get("/latest/meta-data/events/{path:.*}", event)
    app.router.add_put("/latest/api/token", token)
    app.router.add_get("/latest/dynamic/instance-identity/document", document)
    app.router.add_get("/latest/meta-data/spot/instance-action", action)
    return LocalServer(app, host="127.0.0.1")


def maintenance(in_s, state="active"):
    start = datetime.now(UTC) + timedelta(seconds=in_s)
    return {
        "maintenance/scheduled": [{"NotBefore": f"{start:%d %b %Y %T} GMT", "Code": "system-reboot", "State": state}]
    }


@pytest.mark.parametrize(
    ("events", "is_warned"),
    [
        ({"recommendations/rebalance": {"noticeTime": "2020-11-05T08:22:00Z"}}, True),
        (lambda: maintenance(60), True),
        (lambda: maintenance(86_400), False),
        (lambda: maintenance(60, "canceled"), False),
        ({"maintenance/scheduled": []}, False),
        ({"maintenance/scheduled": [{"NotBefore": "soon", "State": "active"}]}, False),
    ],
)
async def test_a_guest_passes_on_an_early_warning(tmp_path, monkeypatch, events, is_warned):
    polls, ask = [], guest._if_any
    monkeypatch.setattr(guest, "WARNING_POLL_S", 0)
    monkeypatch.setattr(guest, "_if_any", lambda *given: polls.append(given) or ask(*given))
    async with (
        mock_metadata("i-1", asyncio.Event(), events() if callable(events) else events) as server,
        aiohttp.ClientSession(f"http://127.0.0.1:{server.port}") as metadata,
    ):
        watching = asyncio.create_task(guest._await_warning(metadata, tmp_path))
        await until(lambda: watching.done() or len(polls) > 4)
        assert (tmp_path / WARNED_FILE).exists() == watching.done() == is_warned
        watching.cancel()


async def test_a_guest_waits_its_turn_to_mark_itself_but_gives_up_at_another_refusal(monkeypatch):
    async def mark():
        if codes:
            await asyncio.sleep(0.02)
            raise ClientError({"Error": {"Code": codes.pop(0)}}, "CreateTags")

    monkeypatch.setattr(guest, "PATIENCE_S", 0.01), monkeypatch.setattr(guest, "RETRY_S", 0)
    codes = ["RequestLimitExceeded"] * 5 + ["UnauthorizedOperation"]
    with pytest.raises(ServiceError, match="UnauthorizedOperation"):
        await guest._retry("mark itself", mark)


@pytest.mark.parametrize("status", [0, 1])
def test_setup_comes_first_and_a_machine_that_it_fails_on_powers_off(tmp_path, status):
    for name in "install", "mkdir", "nft", "systemd-run", "poweroff":  # the script can find no other program
        (tmp_path / name).write_text(f"#!/bin/sh\necho {name}\n")
        (tmp_path / name).chmod(0o755)
    setup = f'echo "it\'s" $(umask)\n(exit {status})\necho done'
    spec = Ec2Spec(
        region="x", launch_template="x", metadata_url="http://127.0.0.1:1", directory=str(tmp_path), setup=setup
    )
    said = subprocess.check_output(
        ["/bin/sh", "-c", user_data(spec, BOOTSTRAP)], env={"PATH": str(tmp_path)}, text=True
    )
    assert said.split()[1:] == ["it's", "0022", *(["poweroff"] if status else ["done", "mkdir", "nft", "systemd-run"])]


async def test_a_guest_marks_its_machine_before_it_takes_work_and_passes_on_a_spot_notice(ec2, tmp_path):
    reports, notice = [], asyncio.Event()

    def on_link(new):
        new.on_frame = lambda frame: reports.append(msgspec.msgpack.decode(frame, type=MachineReport))

    async with contextlib.AsyncExitStack() as stack:
        listener = sockets.listen("127.0.0.1")
        bootstrap = Bootstrap([sockets.address_of(listener)], BOOTSTRAP.identity)
        controller = AUTHORITY.issue("controller")
        server = link.Server(
            listener, controller, Network(), target="controller", secret_for=AUTHORITY.secret_for, on_link=on_link
        )
        stack.callback(server.close)
        provider = await stack.enter_async_context(opened(ec2.spec()))
        (instance,) = await provider.launch("t", 1, bootstrap)
        metadata = await stack.enter_async_context(mock_metadata(instance.id, notice))
        ec2.errors["CreateTags"] += ["InvalidInstanceID.NotFound", "RequestLimitExceeded"]
        settings = GuestSettings(
            bootstrap=bootstrap,
            slots=3,
            directory=str(tmp_path),
            metadata_url=f"http://127.0.0.1:{metadata.port}",
            endpoint=ec2.spec().endpoint,
        )
        Bench(tmp_path, stack).spawn("ebbtide.cloud.ec2.guest", "guest", settings)

        await until(lambda: reports, timeout_s=45)
        assert [listed.enlisted for listed in await provider.instances()] == [True]
        assert (reports[-1].machine, reports[-1].slots, reports[-1].preempted) == (instance.id, 3, False)
        assert "nft" in msgspec.json.decode((tmp_path / "agent.json").read_bytes())["isolation_obstacle"]
        notice.set()
        await until(lambda: reports[-1].preempted)


def test_a_missing_permission_is_shown_and_mending_it_buys_only_what_is_still_wanted(ec2, start_cluster):
    cluster = start_cluster(speed=20)
    controller = cluster.services("controller")[0]
    path = controller.folder / "settings.json"
    ec2.errors["RunInstances"] += ["UnauthorizedOperation"] * 1000
    path.write_bytes(msgspec.json.encode(msgspec.json.decode(path.read_bytes()) | {"provider": ec2.spec()}))
    controller.restart()
    with cluster.client() as client:
        large = client.submit("ebbtide.examples.heat:Heat", workers=16)
        eventually(lambda: "UnauthorizedOperation" in client.job(large.id).reason)
        assert "UnauthorizedOperation" in client.fleet().trouble
        client.cancel(large.id)
        client.submit("ebbtide.examples.heat:Heat", workers=2)
        ec2.errors.clear()
        assert len(eventually(client.machines)) == 1
        assert ec2.room == 1000 - 1
        assert client.fleet().trouble is None


async def test_a_refusal_tells_the_time_too(ec2):
    ec2.errors["DescribeInstances"].append("RequestExpired")
    async with opened(ec2.spec()) as provider:
        assert await provider.now() == pytest.approx(datetime.now(UTC).timestamp(), abs=5)
    assert not ec2.errors["DescribeInstances"]


async def test_a_healthy_machine_is_not_frozen_though_the_server_ignores_the_filters(ec2):
    async with opened(ec2.spec()) as provider:
        await provider.launch("t", 1, BOOTSTRAP)
        filters = [{"Name": "instance-status.reachability", "Values": ["failed"]}]
        assert ec2.client.describe_instance_status(Filters=filters)["InstanceStatuses"]
        assert await provider.frozen() == []
