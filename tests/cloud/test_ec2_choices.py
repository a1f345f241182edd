"""Zones, types, markets, launch templates and roles, against a local EC2 and a mock of the metadata service."""

import asyncio
import base64
import contextlib
from datetime import UTC, datetime, timedelta

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as LocalServer

from ebbtide.base.tomlfile import ConfigError, from_table
from ebbtide.cloud.provider import NoneLeftError, with_choice
from ebbtide.cloud.registry import open_provider
from ebbtide.cloud.spec import Ec2Spec
from ebbtide.cluster.services import SETTINGS
from tests.cloud.local_ec2 import DUMMY, REGION, local_ec2
from tests.cloud.test_ec2 import BOOTSTRAP, opened
from tests.conftest import eventually

TYPES = ["c6i.4xlarge", "m6i.4xlarge"]
LEAST = {"region": REGION, "metadata_url": "http://127.0.0.1:1", "launch_template": "hpc"}


@pytest.fixture
def ec2():
    with local_ec2() as ec2:
        yield ec2


@pytest.fixture
def spec(ec2):
    other = ec2.client.create_subnet(VpcId=ec2.vpc, CidrBlock="10.0.16.0/20", AvailabilityZone=f"{REGION}b")
    subnets = [ec2.spec().subnet, other["Subnet"]["SubnetId"]]
    return ec2.spec(subnet=subnets, instance_type=TYPES, spot=True, on_demand_fallback=True)


def offer(form):
    return form["SubnetId"], "InstanceMarketOptions.MarketType" in form, form["InstanceType"]


def machines(ec2):
    return [one for group in ec2.client.describe_instances()["Reservations"] for one in group["Instances"]]


def test_a_cluster_goes_through_types_markets_and_zones_and_a_lost_answer_buys_nothing_twice(ec2, spec, start_cluster):
    def lacks(form):
        subnet, is_spot, instance_type = offer(form)
        if instance_type == TYPES[0]:
            return "Unsupported"
        if is_spot:
            return "MaxSpotInstanceCountExceeded"
        return "InsufficientInstanceCapacity" if subnet == spec.subnet[0] else None

    ec2.lacks, ec2.errors["RunInstances"] = lacks, [*[None] * 7, "lost"]
    cluster = start_cluster(speed=4, cloud={"boot_s": [600, 600]})
    controller = cluster.services("controller")[0]
    settings = msgspec.json.decode((path := controller.folder / SETTINGS).read_bytes())
    path.write_bytes(msgspec.json.encode(settings | {"provider": spec}))
    controller.restart()
    with cluster.client() as client:
        job = client.submit("ebbtide.examples.heat:Heat", workers=2)
        eventually(lambda: machines(ec2))
        ec2.lacks = lambda form: None
        controller.restart()
        eventually(client.machines)
        (machine,) = machines(ec2)
        assert (machine["InstanceType"], machine["Placement"]["AvailabilityZone"]) == (TYPES[1], f"{REGION}b")
        asked = dict.fromkeys(offer(call) for call in ec2.calls if call.get("Action") == "RunInstances")
        assert list(asked) == [(net, spot, kind) for spot in (True, False) for net in spec.subnet for kind in TYPES]
        client.cancel(job.id)


async def test_a_refusal_names_the_market_the_type_and_the_subnet(ec2, spec):
    ec2.room = 0
    async with opened(spec) as provider:
        with pytest.raises(NoneLeftError, match=f"Capacity for on-demand {TYPES[1]} in {spec.subnet[1]}: stubbed"):
            await provider.launch(with_choice("t", 7), 1, BOOTSTRAP)


def test_a_version_without_its_template_is_refused():
    given = dict.fromkeys(["image", "instance_type", "subnet", "instance_profile"], "x") | {"security_groups": ["x"]}
    with pytest.raises(ConfigError, match="needs a `launch_template`"):
        from_table(LEAST | given | {"launch_template": "", "launch_template_version": 3}, Ec2Spec)


async def test_a_token_means_the_same_choice_to_every_controller(ec2, spec):
    async with opened(spec) as one, opened(spec) as other:
        launched = await one.launch(with_choice("t", 5), 2, BOOTSTRAP)
        assert await other.launch(with_choice("t", 5), 2, BOOTSTRAP) == launched
    assert len(machines(ec2)) == 2


@pytest.mark.parametrize("named_by", ["LaunchTemplateId", "LaunchTemplateName"])
async def test_a_template_gives_what_the_settings_leave_out_and_cannot_keep_a_machine_alive(ec2, named_by):
    data = {"ImageId": "ami-87654321", "InstanceType": TYPES[1], "DisableApiTermination": True}
    template = ec2.client.create_launch_template(LaunchTemplateName="hpc", LaunchTemplateData=data)["LaunchTemplate"]
    left_out = dict.fromkeys(["image", "instance_type", "security_groups", "instance_profile"])
    async with opened(ec2.spec(launch_template=template[named_by], **left_out)) as provider:
        (instance,) = await provider.launch("t", 1, BOOTSTRAP)
        call, (machine,) = ec2.calls[-1], machines(ec2)
        assert (call["LaunchTemplate.Version"], machine["ImageId"]) == ("$Default", data["ImageId"])
        assert not {"ImageId", "InstanceType", "SecurityGroupId.1", "IamInstanceProfile.Name"} & call.keys()
        assert (call["DisableApiTermination"], call["InstanceInitiatedShutdownBehavior"]) == ("false", "terminate")
        assert [listed.id for listed in await provider.instances()] == [instance.id]


async def test_a_controller_uses_its_hosts_role_and_renews_its_keys(ec2, monkeypatch):
    issued = []

    async def keys(request):
        issued.append(f"{DUMMY}{len(issued)}")
        ends = datetime.now(UTC) + timedelta(minutes=2)  # soon enough to be renewed before each call
        facts = {"AccessKeyId": issued[-1], "SecretAccessKey": DUMMY, "Token": DUMMY}
        return web.json_response({"Code": "Success", "Expiration": f"{ends:%FT%TZ}", **facts})

    async def word(request):
        return web.Response(text="controller")

    app, roles = web.Application(), "/latest/meta-data/iam/security-credentials/"
    app.add_routes([web.put("/latest/api/token", word), web.get(roles, word), web.get(f"{roles}controller", keys)])
    async with LocalServer(app, host="127.0.0.1") as metadata:
        with monkeypatch.context() as patch:
            patch.setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", f"http://127.0.0.1:{metadata.port}/")
            for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_EC2_METADATA_DISABLED":
                patch.delenv(name)
            # Opening blocks while it asks for the keys, and the mock answers on this loop.
            provider = await asyncio.to_thread(open_provider, ec2.spec(access_key=None, secret_key=None), "ours")
            async with contextlib.AsyncExitStack() as stack:
                stack.push_async_callback(provider.close)
                await provider.launch("t", 1, BOOTSTRAP)
                assert f"Credential={issued[-1]}/" in ec2.signature
                before = len(issued)
                assert len(await provider.instances()) == 1
                assert len(issued) > before and f"Credential={issued[-1]}/" in ec2.signature


@pytest.mark.parametrize(
    ("given", "cause"),
    [
        ({"instance_type": ["c7a.4xlarge", "x2idn.16xlarge"]}, 'give `types."x2idn.16xlarge".slots`'),
        ({"instance_type": "c7a.4xlarge", "types": {"c7a.4xlarg": {}}}, "not among `instance_type`"),
        ({"subnet": []}, "subnet"),
        ({"subnet": list(map(str, range(33)))}, "33 choices"),
        ({"on_demand_fallback": True}, "needs `spot"),
        ({"launch_template": ""}, "give `image`"),
        ({"launch_template_version": "newest"}, "launch_template_version"),
    ],
)
def test_settings_that_cannot_work_are_refused(given, cause):
    with pytest.raises(ConfigError, match=cause):
        from_table(LEAST | given, Ec2Spec)


def test_types_of_one_processor_may_differ_in_memory_disks_and_network():
    types = ["c6i.8xlarge", "m6id.8xlarge", "r6in.8xlarge", "c6i.8xlarge"]
    assert from_table(LEAST | {"instance_type": types, "launch_template_version": 3}, Ec2Spec).choices == 3


def test_offers_have_their_types_cores_processor_and_price():
    types = {"c6i.4xlarge": {"price": 0.7, "spot_price": 0.2}, "x2idn.16xlarge": {"slots": 32}, "hpc7a.48xlarge": {}}
    given = LEAST | {
        "instance_type": [*types, "c7a.48xlarge"],
        "types": types,
        "spot": True,
        "on_demand_fallback": True,
    }
    offers = from_table(given, Ec2Spec).offers
    assert [(one.slots, one.processor) for one in offers] == [(8, "6i"), (32, "2i"), (96, "7a"), (192, "7a")] * 2
    assert [(one.spot, one.price) for one in offers[::4]] == [(True, 0.2), (False, 0.7)]
    chosen = from_table(LEAST | {"instance_type": TYPES}, Ec2Spec).for_cluster(6, "")
    assert [one.slots for one in chosen.offers] == [0, 0]  # which stands for the pool's 6


def test_the_cores_that_a_name_tells_are_those_of_ec2s_own_list(ec2):
    from moto.ec2.models.instance_types import INSTANCE_TYPES

    told = {name: from_table(LEAST | {"instance_type": name}, Ec2Spec).offers[0].slots for name in INSTANCE_TYPES}
    told = {name: slots for name, slots in told.items() if slots}
    assert len(told) > 500 and told == {name: INSTANCE_TYPES[name]["VCpuInfo"]["DefaultCores"] for name in told}


async def test_a_machine_is_told_the_slots_of_its_own_type(ec2):
    async with opened(ec2.spec(instance_type=["c6i.4xlarge", "c7a.8xlarge"])) as provider:
        for choice, slots in enumerate([8, 32]):
            await provider.launch(with_choice("t", choice), 1, BOOTSTRAP)
            assert f'"slots":{slots},' in base64.b64decode(ec2.calls[-1]["UserData"]).decode()
