"""The simulated cloud and its hosts as real processes, running real agents that find no controller."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import struct
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from ebbtide.base.service import ServiceError
from ebbtide.cloud.agent_process import Site
from ebbtide.cloud.provider import CloudError, NoCapacityError, ThrottledError
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cloud.simulated.machine import SimulatedMachine
from ebbtide.cloud.simulated.runner import divide_cpus
from ebbtide.cloud.simulated.settings import HostSettings, Settings, host_token
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.cluster.ports import choose_ports
from ebbtide.lab.replay.collect import collect_history
from ebbtide.protocol.agent_settings import Bootstrap
from ebbtide.transport.authority import Authority

TOKEN = "a-token-for-the-tests"
AUTHORITY = Authority.create()


async def until(probe, timeout_s=30):
    async with asyncio.timeout(timeout_s):
        while True:
            found = probe()
            if found := (await found if asyncio.iscoroutine(found) else found):
                return found
            await asyncio.sleep(0.03)


def state(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0].strip("Z") or None


class Bench:
    def __init__(self, folder, stack):
        self.folder, self._stack = folder, stack
        nobody = stack.enter_context(socket.socket())
        nobody.bind(("127.0.0.1", 0))  # never listens: the agents' dials are refused
        self.bootstrap = Bootstrap([f"127.0.0.1:{nobody.getsockname()[1]}"], AUTHORITY.issue("launch-t"))

    def spawn(self, module, name, settings, cwd=None):
        path = self.folder / f"{name}.json"
        path.write_bytes(msgspec.json.encode(settings))
        with open(self.folder / f"{name}.log", "ab") as log:
            process = subprocess.Popen([sys.executable, "-m", module, path], stderr=log, cwd=cwd)
        self._stack.callback(process.wait)
        self._stack.callback(process.terminate)
        return process

    def client(self, owner="ours", **changes):
        provider = SimulatedProvider(msgspec.structs.replace(self.spec, **changes), owner)
        self._stack.push_async_callback(provider.close)
        return provider

    async def start(self, tls=False, **terms):
        (self.port,) = choose_ports(None, 1)  # the system would give one of its own choice to others meanwhile
        identity = AUTHORITY.issue("cloud") if tls else None
        terms = {"boot_s": (0, 0), "history": str(self.folder / "history"), **terms}
        settings = Settings(
            directory=str(self.folder / "cloud"), port=self.port, token=TOKEN, identity=identity, **terms
        )
        self.process = self.spawn("ebbtide.cloud.simulated", "cloud", settings)
        self.spec = SimulatedSpec(f"http{'s' * tls}://127.0.0.1:{self.port}", TOKEN, identity and identity.ca_pem)
        self.cloud = self.client()

        async def answers():
            with contextlib.suppress(CloudError):
                return await self.cloud.status()

        await until(answers)
        return self.cloud

    def host(self, name, machines=1, **changes):
        spec = msgspec.structs.replace(self.spec, **{"token": host_token(TOKEN), **changes})
        folder = self.folder / name
        settings = HostSettings(
            cloud=spec, directory=str(folder), machines=machines, name=name, history=str(folder / "history")
        )
        return self.spawn("ebbtide.cloud.simulated.host", name, settings)

    async def connected(self, count):
        async def enough():
            return sum(host.connected for host in (await self.cloud.status()).hosts) == count

        await until(enough)

    async def entry(self, id, field):
        """Waits for the inventory to fill in this field of a machine."""

        async def filled():
            return [
                getattr(m, field) for m in (await self.cloud.statement()).machines if m.id == id and getattr(m, field)
            ]

        return (await until(filled))[0]

    async def boot(self, token, count):
        ids = [instance.id for instance in await self.cloud.launch(token, count, self.bootstrap)]
        for id in ids:
            await self.entry(id, "up_s")
        return ids

    def home(self, id):
        return next(self.folder.glob(f"*/machines/{id}"), None)

    def agent(self, id):
        settings = str(self.home(id) / "agent.json").encode()
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError):
                if settings in Path(f"/proc/{pid}/cmdline").read_bytes() and os.getpgid(pid) == pid:
                    return pid
        raise AssertionError(f"machine {id} has no agent")


@pytest.fixture
async def bench(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        yield Bench(tmp_path, stack)


@pytest.mark.parametrize(
    ("machines", "slots", "own_cores", "expected"),
    [
        (2, 2, False, [[1, 3, 4], [6, 7, 8]]),
        (4, 2, False, []),
        (4, 2, True, [[1, 3], [4, 6], [7, 8]]),
        (1, 2, True, [[1, 3]]),
        (0, 16, True, []),
    ],
)
def test_a_hosts_cpus_are_divided_among_its_machines(monkeypatch, machines, slots, own_cores, expected):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: {1, 3, 4, 6, 7, 8, 9})
    assert divide_cpus(machines, slots, own_cores) == expected
    with pytest.raises(ServiceError, match="needs 8 CPUs for each machine, and this host has 7"):
        divide_cpus(1, 8, own_cores=True)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="it needs two CPUs")
async def test_own_cores_caps_the_machines_and_confines_each_to_its_cpus(bench):
    slots = len(os.sched_getaffinity(0)) // 2
    fitting = len(os.sched_getaffinity(0)) // slots
    cloud = await bench.start(slots_per_machine=slots, own_cores=True)
    ids = await bench.boot("t", 5)
    masks = [os.sched_getaffinity(bench.agent(id)) for id in ids]
    assert [len(mask) for mask in masks] == [slots] * fitting
    assert len(set().union(*masks)) == slots * fitting
    await cloud.terminate(ids[:1])
    (successor,) = await bench.boot("u", 5)
    assert os.sched_getaffinity(bench.agent(successor)) == masks[0]


@pytest.mark.parametrize(("dedicated", "firsts"), [(False, {4, 5, 6}), (True, {4})])
async def test_machines_of_different_clouds_on_one_host_do_not_all_begin_at_the_same_cpu(bench, dedicated, firsts):
    boot = SimpleNamespace(id="m", slots=1, bootstrap=bench.bootstrap, launched_at=0.0)
    with contextlib.closing(Site(bench.folder / "site")) as site:
        given = [
            SimulatedMachine(boot, site, "127.0.0.1", None, [4, 5, 6], dedicated)._settings.cpus for _ in range(99)
        ]
    assert {cpus[0] for cpus in given} == firsts
    assert all(sorted(cpus) == [4, 5, 6] for cpus in given)


async def test_a_machine_boots_enlists_and_goes_with_its_disk(bench):
    cloud = await bench.start(speed=20, capacity=[(0, 1)])
    (id,) = await bench.boot("t", 3)
    agent = bench.agent(id)

    async def listed():
        return [instance.token for instance in await cloud.instances() if instance.enlisted]

    assert await until(listed) == ["t"]
    with pytest.raises(NoCapacityError):
        await cloud.launch("more", 1, bench.bootstrap)
    stranger = bench.client("theirs")
    await stranger.terminate([id])
    assert not await stranger.strike(m.KillMachine(id)) and await stranger.instances() == []
    assert state(agent)

    await cloud.terminate([id, "unknown"])
    await until(lambda: not state(agent) and not bench.home(id))
    (path,) = (bench.folder / "history").glob("cloud-*")
    events = [event for line in path.read_text().splitlines() if (event := json.loads(line)).get("machine") == id]
    assert [(event["e"], event.get("why")) for event in events if event["e"] != "fault"] == [
        ("requested", None),
        ("up", None),
        ("ended", "terminated"),
    ]


async def test_a_paused_cloud_says_for_how_long_it_could_not_see_machines_end(bench):
    await bench.start()
    bench.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(2.5)
    bench.process.send_signal(signal.SIGCONT)
    (path,) = (bench.folder / "history").glob("cloud-*")
    await until(lambda: any(json.loads(line).get("for_s", 0) > 1 for line in path.read_text().split("\n")[:-1]))


async def test_a_lost_reply_and_a_failed_boot_are_still_billed(bench):
    cloud = await bench.start(speed=50)
    await cloud.strike(m.LoseReply())
    await cloud.strike(m.FailBoot())
    with pytest.raises(CloudError, match="no answer"):
        await cloud.launch("t", 2, bench.bootstrap)
    failed, booted = await cloud.launch("t", 2, bench.bootstrap)
    await bench.entry(booted.id, "up_s")
    statement = await cloud.statement()
    assert [(machine.up_s is None, machine.ended_s) for machine in statement.machines] == [(True, None), (False, None)]
    assert (statement.boots_to_fail, statement.replies_to_lose) == (0, 0)
    assert not bench.home(failed.id)


async def test_refusals_name_their_cause(bench):
    cloud = await bench.start(speed=0.001, boot_s=(60, 60))
    for token in ("wrong-token-of-some-length", host_token(TOKEN)):
        with pytest.raises(CloudError, match="does not accept this token"):
            await bench.client(token=token).launch("t", 1, bench.bootstrap)
    with pytest.raises(CloudError, match="count"):
        await cloud.launch("t", 0, bench.bootstrap)
    for call in range(5):
        await cloud.launch(f"t{call}", 1, bench.bootstrap)
    with pytest.raises(ThrottledError):
        await cloud.launch("sixth", 1, bench.bootstrap)
    host = bench.host("stranger", token="wrong")
    assert await until(host.poll) == 1
    assert "does not accept this host's token" in (bench.folder / "stranger.log").read_text()


def test_the_cloud_will_not_listen_off_loopback_without_tls():
    with pytest.raises(ValueError, match="needs an `identity`"):
        Settings(directory="d", port=1, token=TOKEN, host="0.0.0.0")


async def test_timed_faults_overlap_and_end_by_themselves(bench):
    cloud = await bench.start()
    (id,) = await bench.boot("t", 1)
    agent, home = bench.agent(id), bench.home(id)

    def switches():
        return state(agent) == "T", (home / "cable").read_bytes(), *struct.unpack("d", (home / "slowdown").read_bytes())

    for fault in (m.SlowMachine(id, 600, 2), m.SlowMachine(id, 3, 5), m.IsolateMachine(id, 3), m.PauseMachine(id, 3)):
        assert await cloud.strike(fault)
    await until(lambda: switches() == (True, b"\1", 5))
    await until(lambda: switches() == (False, b"\0", 2))


async def test_the_statement_says_why_each_machine_ended(bench):
    cloud = await bench.start()
    killed, crashed, preempted = await bench.boot("t", 3)
    assert not await cloud.strike(m.KillWorker(killed, bench.agent(crashed))), "that is another machine's process"
    assert await cloud.strike(m.KillWorker(crashed, bench.agent(crashed)))
    assert await cloud.strike(m.KillMachine(killed))
    assert await cloud.strike(m.Preempt(preempted, notice_s=3))
    assert (bench.home(preempted) / "disk" / "preempted").exists()
    assert [await bench.entry(id, "why") for id in (killed, crashed, preempted)] == [
        "killed",
        "its agent ended with status -9",
        "preempted",
    ]
    assert not await cloud.strike(m.KillMachine(killed))


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
async def test_no_process_outlives_the_cloud(bench, ending):
    cloud = await bench.start()
    ids = await bench.boot("t", 2)
    agents = [bench.agent(id) for id in ids]
    await cloud.strike(m.PauseMachine(ids[0], 600))
    bench.process.send_signal(ending)
    await until(lambda: not any(map(state, [bench.process.pid, *agents])))


async def test_no_agent_outlives_a_cloud_that_is_killed_as_it_starts_one(bench):
    dying = bench.folder / "dying.py"
    dying.write_text(
        "import os, pathlib, runpy\n"
        "from ebbtide.cloud.agent_process import Site\n"
        "def die(site, line):\n"
        f"    pathlib.Path({str(bench.folder / 'pid')!r}).write_text(line)\n"
        "    os._exit(1)\n"
        "Site.tell_killer = die\n"
        "runpy.run_module('ebbtide.cloud.simulated', run_name='__main__')\n"
    )
    spawn = bench.spawn
    bench.spawn = lambda module, *rest: spawn("dying", *rest, cwd=bench.folder)
    cloud = await bench.start()
    with contextlib.suppress(CloudError):
        await cloud.launch("t", 1, bench.bootstrap)
    await until(lambda: bench.process.poll() is not None)
    agent = int((bench.folder / "pid").read_text().split()[0])
    try:
        await until(lambda: not state(agent), timeout_s=10)
    except TimeoutError:
        os.kill(agent, signal.SIGKILL)
        raise


class Relay:
    """Stands between a host and the cloud, and can be cut."""

    def __init__(self, port):
        self._port, self._writers, self._cut = port, [], False

    def cut(self, cut):
        self._cut = cut
        while self._writers:
            self._writers.pop().transport.abort()

    async def serve(self, reader, writer):
        async def pump(source, sink):
            with contextlib.closing(sink), contextlib.suppress(ConnectionError):
                while data := await source.read(1 << 16):
                    sink.write(data)

        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self._port)
        self._writers += [writer, far_writer]
        if self._cut:
            self.cut(True)
        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))


async def test_a_partitioned_host_runs_on_and_then_reconciles(bench):
    cloud = await bench.start(tls=True, local=False)
    with pytest.raises(NoCapacityError, match="room for 0"):
        await cloud.launch("t", 1, bench.bootstrap)
    relay = Relay(bench.port)
    async with await asyncio.start_server(relay.serve, "127.0.0.1", 0) as server:
        bench.host("far", machines=3, url=f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        await bench.connected(1)
        kept, released, died = ids = await bench.boot("t", 5)
        agents = {id: bench.agent(id) for id in ids}

        relay.cut(True)
        await bench.connected(0)
        await cloud.terminate([released])
        os.kill(agents[died], signal.SIGKILL)
        await until(lambda: not bench.home(died))
        assert not await cloud.strike(m.KillMachine(kept))
        assert [machine.why for machine in (await cloud.statement()).machines] == [None, "terminated", None]
        assert state(agents[kept]) and state(agents[released])

        relay.cut(False)
        assert "status -9" in await bench.entry(died, "why")
        await until(lambda: not state(agents[released]))
        assert bench.agent(kept) == agents[kept] and not bench.home(died)

        bench.process.terminate()
        await until(lambda: not state(agents[kept]))
        relay.cut(True)


async def test_a_restarted_host_has_lost_its_machines_but_not_its_history(bench):
    cloud = await bench.start(local=False)
    host = bench.host("far")
    await bench.connected(1)
    (id,) = await bench.boot("t", 1)
    agent = bench.agent(id)
    host.kill()
    await until(lambda: not state(agent))
    bench.host("far")
    assert await bench.entry(id, "why") == "its host restarted"

    large = os.urandom(3 * m.HISTORY_CHUNK_BYTES // 2)
    (bench.folder / "far" / "history").mkdir(exist_ok=True)
    (bench.folder / "far" / "history" / "worker-0a.jsonl").write_bytes(large)
    assert await collect_history(cloud, bench.folder / "collected") == []
    assert (bench.folder / "collected" / "worker-0a.jsonl").read_bytes() == large


async def test_of_two_hosts_with_one_name_the_older_stops_and_says_why(bench):
    await bench.start(local=False)
    older = bench.host("twin")
    await bench.connected(1)
    bench.host("twin")
    assert await until(older.poll) == 1
    assert "another host has signed up as 'twin'" in (bench.folder / "twin.log").read_text()
    await bench.connected(1)


async def test_a_restarted_cloud_does_not_honour_a_token_twice(bench):
    await (await bench.start(boot_s=(60, 60))).launch("t", 2, bench.bootstrap)
    bench.process.kill()
    bench.process.wait()
    cloud = await bench.start(boot_s=(60, 60))
    with pytest.raises(NoCapacityError, match="before the cloud restarted"):
        await cloud.launch("t", 2, bench.bootstrap)
    assert (await cloud.statement()).machines == []
    assert len(await bench.client("theirs").launch("t", 1, bench.bootstrap)) == 1


@pytest.mark.parametrize("block", [Path.touch, lambda path: path.symlink_to("an-unmounted-disk")], ids=["file", "link"])
async def test_a_launch_that_cannot_be_recorded_is_refused_and_costs_nothing(bench, block):
    cloud = await bench.start(boot_s=(60, 60))
    block(obstacle := bench.folder / "cloud" / "receipts")
    with pytest.raises(NoCapacityError, match="cannot record"):
        await cloud.launch("t", 2, bench.bootstrap)
    assert (await cloud.statement()).machines == []
    obstacle.unlink()
    assert len(await cloud.launch("t", 2, bench.bootstrap)) == 2
