"""What every provider must do, asked of the simulated cloud, a local EC2 and a real Slurm alike."""

import contextlib
import os
import signal
import socket
import time

import pytest
from msgspec import structs

from ebbtide.cloud import reaper
from ebbtide.cloud.ec2.launch import ENLISTED_TAG
from ebbtide.cloud.hosts.messages import host_of
from ebbtide.cloud.provider import CloudError, NoCapacityError, ThrottledError
from ebbtide.cloud.registry import open_provider
from ebbtide.cloud.simulated import messages
from tests.cloud.local_ec2 import local_ec2
from tests.cloud.local_slurm import local_slurm
from tests.cloud.own_hosts import Rack
from tests.cloud.test_simulated import Bench, until

ROOM = 4


class Simulated:
    async def start(self, bench, stack):
        self.bench = bench
        self.cloud = await bench.start(speed=20, boot_s=(1e6, 1e6), capacity=[(0, ROOM)])
        self.spec = bench.spec

    async def lose_reply(self):
        await self.cloud.strike(messages.LoseReply(count=1))

    async def throttle(self):
        await self.bench.start(speed=0.01, boot_s=(1e6, 1e6))  # so slow that its allowance of calls never refills
        self.spec = self.bench.spec

    async def launch_healthy(self, provider, token):
        await self.cloud.set_terms(messages.Terms((0, 0), [(0, ROOM)], seed=0))
        return await provider.launch(token, 1, self.bench.bootstrap)

    async def freeze_and_cut_off(self, frozen, cut_off):
        for id in (frozen, cut_off):
            await self.bench.entry(id, "up_s")
        os.killpg(self.bench.agent(frozen), signal.SIGSTOP)  # behind the cloud's back
        assert await self.cloud.strike(messages.IsolateMachine(cut_off, 1e6))
        os.kill(self.bench.agent(cut_off), signal.SIGSTOP)  # its other processes could still be at work


class Ec2:
    async def start(self, bench, stack):
        self.bench, self.ec2 = bench, stack.enter_context(local_ec2())
        self.ec2.room = ROOM
        self.spec = self.ec2.spec()

    async def lose_reply(self):
        self.ec2.errors["RunInstances"].append("lost")

    async def throttle(self):
        self.ec2.errors["RunInstances"] += [None, "RequestLimitExceeded"]

    async def launch_healthy(self, provider, token):
        (instance,) = await provider.launch(token, 1, self.bench.bootstrap)
        self.ec2.client.create_tags(Resources=[instance.id], Tags=[{"Key": ENLISTED_TAG, "Value": "true"}])
        return [instance]

    async def freeze_and_cut_off(self, frozen, cut_off):
        self.ec2.checks[frozen] = self.ec2.checks["i-0123456789abcdef0"] = {"instance": "failed", "system": "passed"}
        self.ec2.checks[cut_off] = {"instance": "failed", "system": "failed"}


class Slurm:
    async def start(self, bench, stack):
        self.bench, self.slurm = bench, stack.enter_context(local_slurm(nodes=ROOM, cpus=1))
        self.spec = self.slurm.spec(setup=(f'test -e "{self.slurm.folder}/$SLURM_JOB_NAME" || sleep 600',))
        # A launch returns only once its machines have started, as on the other clouds. test_slurm.py has the queue.
        self.slurm.stand_in("scontrol", '"$REAL" "$@" && while squeue -h -t pending | grep -q .; do sleep 0.1; done')
        controller = stack.enter_context(socket.create_server(("127.0.0.1", 0)))  # a node must reach one to boot
        bench.bootstrap = structs.replace(bench.bootstrap, controllers=[f"127.0.0.1:{controller.getsockname()[1]}"])

    async def lose_reply(self):
        lost = self.slurm.folder / "lost"
        self.slurm.stand_in("sbatch", f'"$REAL" "$@" > {lost}; exit 1')
        self.slurm.stand_in("squeue", f'rm {lost} && exit 1; exec "$REAL" "$@"')

    async def launch_healthy(self, provider, token):
        (self.slurm.folder / f"ours:{token}").touch()
        return await provider.launch(token, 1, self.bench.bootstrap)

    async def freeze_and_cut_off(self, frozen, cut_off):
        for id in (frozen, cut_off):
            await until((self.slurm.folder / "shared" / "ours" / "up" / id).exists)
        self.slurm.run("scontrol", "suspend", frozen)
        self.slurm.daemons[self.slurm.queue("%N")[cut_off]].send_signal(signal.SIGSTOP)


# Slurm neither grants a launch in part nor throttles it. What it has no room for waits in its queue.
with_no_queue = pytest.mark.parametrize("cloud", [Simulated, Ec2], indirect=True)


class OwnHosts:
    async def start(self, bench, stack):
        """Agents hang as they start, unless their settings name kernels, as those of `launch_healthy` do."""
        self.bench = bench
        is_broken = """'ebbtide.agent' in sys.orig_argv and '"kernels":null' in open(sys.orig_argv[-1]).read()"""
        (bench.folder / "sitecustomize.py").write_text(f"import signal, sys\nif {is_broken}: signal.pause()")
        stack.enter_context(pytest.MonkeyPatch.context()).setenv("PYTHONPATH", str(bench.folder), prepend=os.pathsep)
        self.rack = await Rack(bench.folder, stack).start(rosters=2)
        for number in range(ROOM):
            await self.rack.join(f"host-{number}")
        self.spec = self.rack.spec

    async def lose_reply(self):
        for relay in self.rack.fronts:
            relay.loses = b"POST /orders"

    async def throttle(self):
        for number in range(2):
            await self.rack.restart_roster(number, settle_s=1e6)

    async def launch_healthy(self, provider, token):
        return await provider.launch(token, 1, structs.replace(self.bench.bootstrap, kernels={}))

    async def freeze_and_cut_off(self, frozen, cut_off):
        for id in (frozen, cut_off):
            await self.rack.until(host_of(id), lambda entry: entry.report.running.enlisted)
        os.killpg(self.bench.agent(frozen), signal.SIGSTOP)
        os.kill(self.bench.agent(cut_off), signal.SIGSTOP)  # its other processes could still be at work


@pytest.fixture(params=[Simulated, OwnHosts, Ec2, Slurm])
async def cloud(request, tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        cloud = request.param()
        await cloud.start(Bench(tmp_path, stack), stack)

        def provider(deployment="ours"):
            opened = open_provider(cloud.spec, deployment)
            stack.push_async_callback(opened.close)
            return opened

        cloud.provider, cloud.bootstrap = provider, cloud.bench.bootstrap
        yield cloud


def ids(instances):
    return sorted(instance.id for instance in instances)


async def lists(provider, expected):
    """Waits out the listing's lag."""

    async def matches():
        listing = await provider.instances()
        return [listing] if ids(listing) == ids(expected) else None

    return (await until(matches))[0]


async def test_a_launch_is_listed_with_its_token_and_time_and_repeats_nothing(cloud):
    provider = cloud.provider()
    launched = await provider.launch("t-1", 2, cloud.bootstrap)
    assert len(launched) == 2
    assert ids(await cloud.provider().launch("t-1", 2, cloud.bootstrap)) == ids(launched)
    for instance in [*launched, *await lists(provider, launched)]:
        assert (instance.token, instance.enlisted) == ("t-1", False)
        assert abs(instance.launched_at - time.time()) < 50


@with_no_queue
async def test_a_launch_is_granted_in_part_and_then_refused(cloud):
    provider = cloud.provider()
    launched = await provider.launch("t-1", ROOM + 3, cloud.bootstrap)
    assert len(launched) == ROOM
    with pytest.raises(NoCapacityError):
        await provider.launch("t-2", 1, cloud.bootstrap)
    await lists(provider, launched)


async def test_a_launch_whose_reply_was_lost_is_repeated_without_a_second_machine(cloud):
    """The cloud carries out a launch but the caller never hears. Asking again with the token finds the one machine."""
    provider = cloud.provider()
    await cloud.lose_reply()
    with pytest.raises(CloudError) as lost:
        await provider.launch("t-1", 1, cloud.bootstrap)
    assert not isinstance(lost.value, ThrottledError | NoCapacityError)
    launched = await provider.launch("t-1", 1, cloud.bootstrap)
    assert len(await lists(provider, launched)) == 1


@with_no_queue
async def test_throttling_is_told_apart_from_other_errors(cloud):
    await cloud.throttle()
    provider = cloud.provider()
    with pytest.raises(ThrottledError):
        for number in range(10):
            await provider.launch(f"t-{number}", 1, cloud.bootstrap)


async def test_only_the_named_machines_of_this_deployment_end(cloud):
    """A release names its machines, some of them unknown or another deployment's, and is retried. No other one ends."""
    ours, theirs = cloud.provider(), cloud.provider("ours-too")
    first, *rest = await ours.launch("t-1", 3, cloud.bootstrap)
    (other,) = await theirs.launch("t-1", 1, cloud.bootstrap)
    await lists(ours, [first, *rest])
    for _ in range(2):
        await ours.terminate([first.id, other.id, "i-0123456789abcdef0", "nonsense", "*"])
        await ours.terminate([])
    await lists(ours, rest)
    await lists(theirs, [other])


async def test_the_reaper_ends_only_our_machine_that_never_came_up(cloud):
    ours, theirs = cloud.provider(), cloud.provider("theirs")
    failed = await ours.launch("t-1", 1, cloud.bootstrap)
    others = await theirs.launch("t-1", 1, cloud.bootstrap)
    healthy = await cloud.launch_healthy(ours, "t-2")

    async def marked():
        return [instance for instance in await ours.instances() if instance.enlisted]

    assert ids(await until(marked)) == ids(healthy)
    await lists(ours, failed + healthy)
    settings = reaper.Settings(cloud.spec, "ours", boot_s=0.5, lag_s=1, every_s=0.2)
    process = cloud.bench.spawn("ebbtide.cloud.reaper", "reaper", settings)
    await lists(ours, healthy)
    await lists(theirs, others)
    assert process.poll() is None


async def test_the_reaper_ends_a_frozen_machine_and_spares_one_that_is_cut_off(cloud):
    ours = cloud.provider()
    (frozen,), (cut_off,) = [await cloud.launch_healthy(ours, token) for token in ("t-1", "t-2")]
    await cloud.freeze_and_cut_off(frozen.id, cut_off.id)
    assert await until(ours.frozen) == [frozen.id]
    assert await cloud.provider("theirs").frozen() == []
    await lists(ours, [frozen, cut_off])
    cloud.bench.spawn("ebbtide.cloud.reaper", "reaper", reaper.Settings(cloud.spec, "ours", every_s=0.2, frozen_s=1.5))
    await lists(ours, [cut_off])
    assert cut_off.id not in await ours.frozen()


async def test_the_cloud_tells_the_time_by_which_it_dates_launches(cloud):
    provider = cloud.provider()
    before = await provider.now()
    (instance,) = await provider.launch("t", 1, cloud.bootstrap)
    assert before - 1 <= instance.launched_at <= await provider.now() + 1


async def test_the_cloud_says_how_long_ago_a_machine_ended(cloud):
    provider, began = cloud.provider(), time.monotonic()
    ended, running = await provider.launch("t-1", 2, cloud.bootstrap)
    await lists(provider, [ended, running])
    await provider.terminate([ended.id])
    await lists(provider, [running])
    ago_s = await provider.ended_ago_s([ended.id, running.id])
    assert ago_s.keys() == {ended.id} and -2 <= ago_s[ended.id] <= time.monotonic() - began + 2
