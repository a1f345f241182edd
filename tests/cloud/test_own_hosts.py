"""Hosts and rosters under faults. What every provider must do is in test_contract.py."""

import asyncio
import contextlib

import pytest
from msgspec import structs

from ebbtide.base import allowance, control_groups
from ebbtide.base.service import ServiceError
from ebbtide.cloud.hosts import choice, host, messages, roster, survey
from ebbtide.cloud.hosts.messages import host_of
from ebbtide.cloud.hosts.provider import HostsProvider
from ebbtide.cloud.provider import CloudError, NoneLeftError, RejectedError
from ebbtide.protocol.agent_settings import PREEMPTED_FILE
from tests.cloud.own_hosts import HOST_TOKEN, Rack
from tests.cloud.test_simulated import Bench, state, until


@pytest.fixture
async def rack(tmp_path, monkeypatch):
    monkeypatch.setattr(messages, "REPORT_EVERY_S", 0.1)
    monkeypatch.setattr(host, "REDIAL_S", 0.1)
    async with contextlib.AsyncExitStack() as stack:
        rack = await Rack(tmp_path, stack).start(rosters=2)
        rack.bench = Bench(tmp_path, stack)
        yield rack


async def launch(rack, token, count=1, **preferences):
    return [one.id for one in await rack.provider.launch(token, count, rack.bench.bootstrap, **preferences)]


async def listed(rack):
    return [instance.id for instance in await rack.provider.instances()]


async def test_a_machine_outlives_every_roster(rack):
    await rack.join("a")
    (machine,) = await launch(rack, "t")
    await rack.until("a", lambda entry: entry.report.running.enlisted)
    agent = rack.bench.agent(machine)
    for number in (0, 1):
        await rack.restart_roster(number)
    assert await until(lambda: listed(rack)) == [machine] == await launch(rack, "t")
    assert state(agent)


@pytest.mark.parametrize("side", ["fronts", "backs"])
async def test_one_roster_that_hangs_or_is_cut_off_from_the_hosts_stops_nothing(rack, side, monkeypatch):
    if side == "backs":  # that roster still lists, and on a busy host its stale list could be the only one in time
        monkeypatch.setattr("ebbtide.cloud.hosts.provider.STRAGGLER_S", 2.0)
    await rack.join("a")
    getattr(rack, side)[0].flows.clear()
    await rack.join("b")
    machines = await launch(rack, "t", 2)
    assert sorted(await listed(rack)) == sorted(machines) and len(machines) == 2
    await rack.provider.terminate(machines)
    getattr(rack, side)[0].flows.set()  # its copies of the claims arrive only now
    for name in "ab":
        await rack.until(name, lambda entry: entry.report.offer)
    again = await launch(rack, "next", 2)
    assert sorted(await listed(rack)) == sorted(again) and len({*machines, *again}) == 4


async def test_launches_that_race_never_share_a_host(rack):
    for name in "abc":
        await rack.join(name)
    launched = await asyncio.gather(*(launch(rack, f"t{number}") for number in range(3)))
    assert sorted(host_of(machine) for (machine,) in launched) == ["a", "b", "c"]


async def test_a_silent_hosts_machine_is_listed_until_released_and_again_if_the_host_returns_with_it(rack):
    await rack.join("a")
    machines = await launch(rack, "t")
    for relay in rack.backs:
        relay.flows.clear()
        relay.hang_up()
    await rack.until("a", lambda entry: not entry.is_heard)
    assert await listed(rack) == machines
    await rack.provider.terminate(machines)
    assert await listed(rack) == []
    rack.backs[0].flows.set()
    assert await until(lambda: listed(rack)) == machines


@pytest.mark.parametrize(("heard", "silent", "listed"), [(0, 2, 2), (1, 2, 1), (20, 20, 20), (10, 30, 40)])
def test_silent_hosts_are_given_up_at_once_unless_the_fault_may_be_the_listeners(heard, silent, listed):
    report = messages.Report("a", "", 0, survey.measure(1, None), machines=[messages.Machine("a-1", "", "", 0)])
    entries = [messages.Entry(report, silent_s, True) for silent_s in [0] * heard + [6] * silent]
    assert len(choice.not_lost(entries)) == listed


async def test_a_claim_that_gets_no_answer_is_in_doubt_and_its_repeat_finds_the_one_machine(rack, monkeypatch):
    for name in "ab":
        await rack.join(name)
    for relay in rack.backs:
        relay.flows.clear()
    with monkeypatch.context() as patch, pytest.raises(CloudError) as failure:
        patch.setattr(roster, "ANSWER_S", 0.1)
        await launch(rack, "t")
    assert failure.type is CloudError
    rack.backs[0].flows.set()
    assert await launch(rack, "t") == await listed(rack)


async def test_large_hosts_of_the_usual_kind_go_first_and_barred_or_outdated_ones_never(rack):
    hosts = {"small": {"slots": 2}, "large": {"slots": 8}, "odd": {"slots": 9, "processor": "other"}}
    hosts |= {"doubtful": {"slots": 16}, "barred": {"slots": 16}, "old": {"link_version": 1, "release": "0.1"}}
    for name, traits in hosts.items():
        await rack.join(name, **traits)
    entries = await rack.provider.hosts()
    assert list(map(host_of, choice.offers(entries, {"barred"}, {"doubtful"}))) == ["large", "small", "odd", "doubtful"]
    assert "0.1" in choice.obstacle((await rack.until("old", bool)).report)
    (instance,) = await rack.provider.launch("t", 1, rack.bench.bootstrap, {"barred"}, {"doubtful"})
    assert (host_of(instance.id), instance.slots) == ("large", 8)
    outline, odd = await host.fetch_outline(rack.invitation, "odd"), (await rack.until("odd", bool)).report.traits
    assert any("No rank can move" in line for line in survey.shortcomings(odd, False, outline))


async def test_a_host_takes_no_work_until_it_sees_the_shared_folder(rack, tmp_path):
    rack.invitation = structs.replace(rack.invitation, folders={"stores.shared": str(tmp_path / "mount")})
    await rack.join("a")
    assert "`stores.shared`: mount it" in (await rack.until("a", bool)).report.obstacle
    with pytest.raises(NoneLeftError):
        await launch(rack, "t")
    (tmp_path / "mount").mkdir()
    await rack.until("a", lambda entry: entry.report.offer)


async def test_a_host_that_leaves_gives_notice_and_stays_until_its_machine_is_released(rack):
    leaver = await rack.join("a")
    (machine,) = await launch(rack, "t")
    await rack.until("a", lambda entry: entry.report.running.enlisted)
    leaver.leave()
    assert (rack.bench.home(machine) / "disk" / PREEMPTED_FILE).exists()
    await rack.until("a", lambda entry: entry.report.leaving)
    assert await listed(rack) == [machine]
    await rack.provider.terminate([machine])
    await leaver.task
    assert rack.bench.home(machine) is None
    with pytest.raises(NoneLeftError):
        await launch(rack, "next")


async def test_a_second_host_of_one_name_is_turned_away_and_disturbs_nothing(rack, tmp_path, monkeypatch):
    monkeypatch.setattr(host, "NAME_TAKEN_S", 0.3)
    await rack.join("a")
    machines = await launch(rack, "t")
    with pytest.raises(ServiceError, match="this host has already joined as a"):
        rack.begin_to_join("a")
    with pytest.raises(ExceptionGroup) as failure:
        await rack.begin_to_join("a", tmp_path / "elsewhere").task
    assert failure.group_contains(ServiceError, match="another host has joined as a")
    assert await listed(rack) == machines and rack.bench.home(machines[0])


async def test_neither_token_serves_for_the_other(rack):
    provider = HostsProvider(structs.replace(rack.spec, token=HOST_TOKEN), "ours")
    with pytest.raises(RejectedError):
        await provider.instances()
    await provider.close()
    with pytest.raises(ServiceError, match="is not the cluster that wrote"):
        await host.fetch_outline(structs.replace(rack.invitation, token=rack.spec.token), "a")


@pytest.mark.parametrize("version", [1, 2])
def test_a_host_offers_its_cores_and_not_their_threads_within_its_containers_limits(tmp_path, monkeypatch, version):
    files = {f"cpu{cpu}/topology/thread_siblings_list": f"{cpu // 2}" for cpu in range(8)}
    if version == 1:
        files |= {"own": f"4:cpu,memory:/{tmp_path.name}/pod/one\n0::/\n", "pod/memory.limit_in_bytes": "8000\n"}
        files |= {"pod/one/cpu.cfs_quota_us": "-1\n", "pod/one/memory.limit_in_bytes": f"{2**63 - 4096}\n"}
        files["pod/memory.stat"] = "active_anon 0\ntotal_active_anon 3000\ntotal_inactive_file 5000\n"
        kind, quota = "cgroup cgroup rw,cpu,memory", {"cpu.cfs_quota_us": "250000\n", "cpu.cfs_period_us": "100000\n"}
    else:
        files |= {"own": f"0::/{tmp_path.name}/pod/one\n", "pod/one/cpu.max": "max 100000\n"}
        files |= {"pod/memory.max": "8000\n", "pod/memory.stat": "inactive_anon 3000\nactive_file 5000\n"}
        kind, quota = "cgroup2 cgroup2 rw", {"cpu.max": "250000 100000\n"}
    files["mounts"] = f"1 1 0:1 /{tmp_path.name} {tmp_path} rw - {kind}\n"
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(survey, "CPUS", tmp_path)
    monkeypatch.setattr(control_groups, "OWN_GROUPS", tmp_path / "own")
    monkeypatch.setattr(control_groups, "MOUNTS", tmp_path / "mounts")
    monkeypatch.setattr(allowance, "_recent_memory_limits", allowance._recent_memory_limits.__wrapped__)
    assert allowance.available_bytes() == 5000
    survey.this_host()
    monkeypatch.setattr("os.sched_getaffinity", lambda pid: set(range(8)))
    assert structs.astuple(survey.measure(None, None))[:2] == (4, 8000)
    assert structs.astuple(survey.measure(1, None))[:2] == (1, 2000)
    assert survey.own_cpus(4, False) == survey.own_cpus(1, True) == [0, 2, 4, 6, 1, 3, 5, 7]
    assert survey.own_cpus(1, False) is survey.own_cpus(9, True) is None
    for name, text in quota.items():
        (tmp_path / "pod" / name).write_text(text)
    assert survey.measure(None, None).slots == 2
