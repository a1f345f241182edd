"""Whatever ends machines is itself watched, and takes no silence or gap in a listing for proof."""

import asyncio
import contextlib
import json
import os
import signal
import struct
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from ebbtide.base import linux
from ebbtide.base.tomlfile import ConfigError, from_table
from ebbtide.cloud.provider import CloudError
from ebbtide.cloud.reaper import FreezeTimer
from ebbtide.cloud.watchdog import GRACE_S, POLL_S, Watchdog
from ebbtide.cluster import ClusterConfig, configure, shutdown
from ebbtide.cluster.processes import marked
from ebbtide.protocol.agent_settings import LEASE_FILE, LEASE_FORMAT
from ebbtide.scheduler.ledger import PURGED_AFTER_S, Ledger
from ebbtide.scheduler.ledger_records import Sighting, State
from tests.cloud.test_ec2 import BOOTSTRAP, ec2, opened  # noqa: F401
from tests.conftest import eventually
from tests.scheduler.rig import SLOTS, Pool
from tests.sim.test_scenarios import cut_off_from_the_cloud, record, start
from tests.sim.world import World


@pytest.mark.parametrize("reply", ["empty", "page"])
async def test_a_reply_that_is_not_ec2s_is_an_outage(ec2, reply):  # noqa: F811
    async with opened(ec2.spec()) as provider:
        ec2.errors["DescribeInstances"].append(reply)
        with pytest.raises(CloudError):
            await provider.instances()


async def test_terminate_names_the_machines_that_ec2_does_not_know_yet(ec2):  # noqa: F811
    async with opened(ec2.spec()) as provider:
        ids = [instance.id for instance in await provider.launch("t", 1, BOOTSTRAP)]
        ec2.errors["DescribeInstances"].append("lagging")
        ec2.errors["TerminateInstances"].append("InvalidInstanceID.NotFound")
        assert [await provider.terminate(ids) for _ in range(3)] == [ids, ids, []]
        assert await provider.instances() == []


def test_a_machine_that_the_cloud_does_not_know_is_ended_again_until_it_must_be_gone():
    ledger = Ledger(Pool().settings, 0, "s")
    ledger.launched(0, "t", [Sighting("m", "t", 0)])
    for now in range(1, int(PURGED_AFTER_S), 20):
        ledger.listed(now, [])
        assert ledger.step(now).terminate == ["m"]
        ledger.unknown_to_cloud(now, ["m"])
    ledger.unknown_to_cloud(PURGED_AFTER_S + 1, ["m"])
    assert ledger.machines["m"].state is State.GONE


def test_a_machine_is_not_aged_by_a_cloud_whose_clock_is_behind_the_controllers():
    pool = Pool()
    pool.answer = lambda *_: None
    pool.submit("a", SLOTS)
    pool.tick()
    (token,) = pool.ledger.launches
    pool.ledger.launched(pool.now, token, [Sighting("m", token, pool.now - 200)])
    pool.run(80)
    assert pool.ledger.machines["m"].state is State.BOOTING and not pool.ledger.machines["m"].overdue


def test_leaders_that_keep_missing_the_end_of_a_paid_minute_still_release_an_empty_machine():
    pool = Pool()
    pool.start("a", SLOTS)
    (machine,) = pool.ledger.machines.values()
    pool.until(lambda: 54 < pool.ledger.paid_s(pool.now, machine) <= 55)
    del pool.jobs["a"]
    for _ in range(3):
        pool.restart()
        pool.run(6)
        pool.now += 14
    assert not pool.cloud.running


def test_one_takeover_releases_no_machine_before_its_paid_minute_ends():
    pool = Pool()
    pool.start("a", SLOTS)
    (machine,) = pool.ledger.machines.values()
    pool.until(lambda: 54 < pool.ledger.paid_s(pool.now, machine) <= 55)
    del pool.jobs["a"]
    pool.restart()
    pool.run(40)
    assert pool.cloud.running


def test_a_leader_without_the_cloud_keeps_no_empty_machine_beside_a_running_job():
    with World(0, slots=2, speed=1).running() as world:
        running, ended = start(world, 2, 2000), start(world, 2, 5)
        cut_off_from_the_cloud(world)
        waiting = world.client.submit(8, 5, 4)
        world.run(120)
        states = [record(world, job).state for job in (running, ended, waiting)]
        assert (states, world.cloud.inventory.held) == (["running", "completed", "queued"], 1)


def test_the_watchdog_ends_a_machine_once_its_silent_agents_lease_has_run_out():
    watchdog = Watchdog()
    assert not any(watchdog.has_expired((beat, 90.0), POLL_S) for beat in range(500))
    silence = [watchdog.has_expired((499, 90.0), POLL_S) for _ in range(200)]
    assert silence.index(True) * POLL_S == 90 + GRACE_S


def test_the_watchdogs_own_pause_does_not_count_against_the_agent():
    watchdog = Watchdog()
    assert not any(watchdog.has_expired((1, 5.0), elapsed_s) for elapsed_s in (1, 3600, 1))


SERVICE = """
import os, pathlib, signal, sys
from ebbtide.cloud.understudy import run_with_understudy

def run():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    print(os.getpid(), flush=True)
    signal.sigwait([signal.SIGUSR1])

run_with_understudy(run, pathlib.Path(sys.argv[1]))
"""


def test_an_understudy_takes_over_from_a_killed_service_until_that_is_started_again(tmp_path):
    (lock := tmp_path / "settings.json").touch()
    command = [sys.executable, "-c", SERVICE, lock]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as first:
        for _ in range(2):
            os.kill(int(first.stdout.readline()), signal.SIGKILL)
        assert first.stdout.readline()
        with subprocess.Popen(command, stdout=subprocess.PIPE) as second:
            second.stdout.readline()
            assert first.stdout.read() == b""  # every process that held the pipe has ended
            second.send_signal(signal.SIGUSR1)
            assert second.stdout.read() == b""


def test_a_killed_reaper_still_ends_a_machine_that_never_came_up(start_cluster):
    cluster = start_cluster(cloud={"boot_s": [1000, 1000]}, speed=1)
    reaper = cluster.service("reaper")
    reaper.stop()
    settings = reaper.folder / "settings.json"
    settings.write_text(json.dumps(json.loads(settings.read_text()) | {"boot_s": 1, "lag_s": 1, "every_s": 0.2}))
    reaper.start()
    eventually(lambda: len(list(cluster.history.glob("reaper-*"))) == 2)
    reaper.kill()
    with cluster.client() as client:
        client.set_pool(spare_machines=1)
    eventually(lambda: any("reaping" in path.read_text() for path in cluster.history.glob("reaper-*")))


def test_a_machine_whose_agent_alone_hangs_is_powered_off_when_its_lease_ends(start_cluster):
    cluster = start_cluster(pool={"spare_machines": 1})
    (lease,) = eventually(lambda: list(cluster.directory.glob(f"services/cloud/data/machines/*/disk/{LEASE_FILE}")))
    eventually(lambda: len(note := lease.read_bytes()) and struct.unpack(LEASE_FORMAT, note)[0] > 1)
    cluster.service("controller-0").kill()
    command = f"ebbtide.agent\0{lease.parents[1]}/agent.json".encode()
    processes = [one for one in marked(cluster.name) if command in Path(f"/proc/{one.pid}/cmdline").read_bytes()]
    (agent,) = [one for one in processes if os.getsid(one.pid) == one.pid]
    agent.send(signal.SIGSTOP)
    eventually(lambda: linux.status_fields(agent.pid)[0] == b"T")
    with open(lease, "r+b") as file:  # as if the agent had noted, before it hung, that its lease was about to end
        file.write(struct.pack(LEASE_FORMAT, 1 << 40, -GRACE_S))
    assert agent.wait(40)


def test_down_ends_or_names_a_machine_that_ec2_does_not_list_yet(ec2, monkeypatch):  # noqa: F811
    async def launch():
        async with opened(ec2.spec()) as provider:
            return [instance.id for instance in await provider.launch("t", 1, BOOTSTRAP)]

    ids = asyncio.run(launch())
    cluster = SimpleNamespace(name="ours", provider=ec2.spec(), config=SimpleNamespace(speed=100))
    ec2.errors["DescribeInstances"] += ["lagging"] * 6
    with monkeypatch.context() as patch:
        patch.setattr(shutdown, "SWEEP_S", 0)
        assert shutdown.sweep_machines(cluster, ids) == ([], [f"machines {ids[0]}"])
    assert shutdown.sweep_machines(cluster, ids) == (ids, [])


def test_down_with_no_controller_waits_for_the_new_machines_that_are_on_record(start_cluster, monkeypatch):
    cluster, waited_for = start_cluster(pool={"spare_machines": 1}), []
    with cluster.client() as client:
        (machine,) = eventually(client.machines)
    cluster.service("controller-0").kill()
    local = [service for service in cluster.local_services() if service.kind != "cloud"]  # as with EC2
    with monkeypatch.context() as patch:
        patch.setattr(cluster, "local_services", lambda: local)
        patch.setattr(shutdown, "sweep_machines", lambda _, known: (waited_for.extend(known), []))
        shutdown.shut_down(cluster, False, print)
    assert waited_for == [machine.id]


def test_down_waits_for_the_machines_of_a_launch_that_got_no_answer(ec2, monkeypatch):  # noqa: F811
    async def launch():
        async with opened(ec2.spec()) as provider:
            return [instance.id for instance in await provider.launch("t", 1, BOOTSTRAP)]

    ids = asyncio.run(launch())
    cluster = SimpleNamespace(name="ours", provider=ec2.spec(), config=SimpleNamespace(speed=1))
    ec2.errors["DescribeInstances"] += ["lagging"] * 3
    monkeypatch.setattr(shutdown, "LISTING_LAG_S", 0.1)
    assert shutdown.sweep_machines(cluster, ["launch t, which the cloud has not answered"]) == (ids, [])


def test_a_teardown_ends_the_machines_of_an_unanswered_launch_that_are_listed_a_minute_late():
    pool = Pool()
    pool.submit("job", SLOTS)
    pool.answer = lambda now, ledger, _: ledger.listed(now, [])
    pool.until(lambda: pool.ledger.launches)
    (token,) = pool.ledger.launches
    pool.ledger.close(pool.now, "teardown")
    pool.run(60)
    assert not pool.ledger.empty(pool.now)
    pool.ledger.listed(pool.now, [Sighting("m", token, 0.0)])
    assert pool.ledger.step(pool.now).terminate == ["m"]


def test_a_machine_that_ec2_finds_frozen_after_a_minute_ends_within_two(ec2, tmp_path):  # noqa: F811
    keys = "region", "image", "instance_type", "subnet", "security_groups", "instance_profile"
    spec = {key: getattr(ec2.spec(), key) for key in (*keys, "metadata_url", "endpoint")}
    hosts = {"hosts": ["a.invalid", "b.invalid", "c.invalid"]}
    table = {"directory": str(tmp_path / "cluster"), "replicated": True, "controllers": hosts, "stores": hosts}
    table["cloud"] = {"kind": "ec2", "ec2": spec, "host": "a.invalid"}
    folder = configure(from_table(table, ClusterConfig)).service("reaper").folder
    freezes = FreezeTimer(json.loads((folder / "settings.json").read_text())["frozen_s"])
    assert any(freezes.overdue(["m"] if at >= 60 else [], at) for at in range(0, 120, 3))


def configure_in(region, ec2, directory):  # noqa: F811
    cloud = {"kind": "ec2", "ec2": msgspec.structs.asdict(ec2.spec(region=region)), "host": "a.invalid"}
    hosts = {"hosts": ["a.invalid", "b.invalid", "c.invalid"]}
    table = {"directory": str(directory), "replicated": True, "controllers": hosts, "stores": hosts, "cloud": cloud}
    return configure(from_table(table, ClusterConfig))


def test_a_cluster_cannot_leave_a_region_that_has_its_machines(ec2, tmp_path):  # noqa: F811
    def configured(region):
        return configure_in(region, ec2, tmp_path)

    async def launch():
        async with opened(ec2.spec(), cluster.name) as provider:
            return [instance.id for instance in await provider.launch("t", 1, BOOTSTRAP)]

    cluster = configured(ec2.spec().region)
    ids = asyncio.run(launch())
    with pytest.raises(ConfigError, match=f"cloud.ec2.region.*{ids[0]}"):
        configured("eu-west-1")
    ec2.errors["DescribeInstances"].append("UnauthorizedOperation")
    with pytest.raises(ConfigError, match="cannot be asked"):
        configured("eu-west-1")
    assert cluster.provider.region == ec2.spec().region
    ec2.client.terminate_instances(InstanceIds=ids)
    assert configured("eu-west-1").provider.region == "eu-west-1"


@pytest.mark.parametrize(
    ("old", "may_list", "may_leave"),
    [("us-esat-1", True, True), ("us-esat-1", False, False), ("eu-west-1", True, False), ("cn-north-1", True, False)],
)
def test_a_cluster_leaves_a_silent_region_only_if_there_is_no_such(ec2, tmp_path, old, may_list, may_leave):  # noqa: F811
    configure_in(old, ec2, tmp_path)
    ec2.errors["DescribeInstances"].append("InternalError")
    ec2.errors["DescribeRegions"] += ["UnauthorizedOperation"] * (not may_list)
    with contextlib.nullcontext() if may_leave else pytest.raises(ConfigError, match="cannot be asked"):
        assert configure_in("us-east-1", ec2, tmp_path).provider.region == "us-east-1"


def test_a_repeated_down_does_not_count_a_machine_that_had_already_ended(ec2):  # noqa: F811
    async def launch():
        async with opened(ec2.spec()) as provider:
            return [instance.id for instance in await provider.launch("t", 1, BOOTSTRAP)]

    ids = asyncio.run(launch())
    cluster = SimpleNamespace(name="ours", provider=ec2.spec(), config=SimpleNamespace(speed=100))
    assert [shutdown.sweep_machines(cluster, ids) for _ in range(2)] == [(ids, []), ([], [])]


def test_down_looks_as_long_for_machines_if_it_cannot_read_the_records(ec2, monkeypatch, tmp_path):  # noqa: F811
    async def launch():
        async with opened(ec2.spec()) as provider:
            return [instance.id for instance in await provider.launch("t", 1, BOOTSTRAP)]

    ids = asyncio.run(launch())
    cluster = SimpleNamespace(name="ours", provider=ec2.spec(), config=SimpleNamespace(speed=5))
    cluster.services = lambda _: [SimpleNamespace(folder=tmp_path / "missing")]
    ec2.errors["DescribeInstances"] += ["lagging"] * 2
    monkeypatch.setattr(shutdown, "LISTING_LAG_S", 0.1)
    assert shutdown.sweep_machines(cluster, shutdown._new_machines_on_record(cluster)) == (ids, [])
