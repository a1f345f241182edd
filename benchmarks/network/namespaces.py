"""A cluster on one host, whose machines are network namespaces behind rate-limited links."""

import contextlib
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.network.bucket import PORT
from ebbtide.cluster import CloudConfig, Cluster, ClusterConfig, ControllersConfig, up
from ebbtide.cluster.config import BucketConfig, PoolConfig, StoresConfig
from ebbtide.transport.authority import Authority

HUB = "192.0.2.1"  # the switch, the controller and the store, none of which is limited
SLOTS = 8


@dataclass
class Links:
    """The properties of the emulated network links."""

    mbit: float  # each way
    queue_ms: float  # first in, first out; what does not fit is dropped
    congestion: str
    mtu: int
    delay_ms: float = 0.0  # between a host and the switch, so a round trip between two hosts takes four times this


def isolate() -> None:
    """Runs this command again in namespaces of its own, so that no interface or process outlives it."""
    if os.getpid() != 1:
        spaces = ["--map-root-user", "--net", "--mount-proc", "--pid", "--kill-child"]
        os.execvp("unshare", ["unshare", *spaces, sys.executable, *sys.orig_argv[1:]])
    _run("mount -t tmpfs none /run")
    _run("ip link set lo up")
    _run("ip link add name hub type bridge")
    _run(f"ip address add {HUB}/24 dev hub")
    _run("ip link set hub up")


@contextlib.contextmanager
def cluster(
    machines: int,
    links: Links,
    slots: int = SLOTS,
    bucket: bool = True,
    cores: Sequence[Sequence[int]] = (),
    shares_files: bool = True,
    **config_fields: Any,
) -> Iterator[Cluster]:
    """Without a `bucket`, checkpoints go to a folder that every host sees. `cores` confines each host to its own."""
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        folder = Path(name)

        def start(*command: object) -> None:
            process = stack.enter_context(subprocess.Popen(list(map(str, command)), stderr=subprocess.DEVNULL))
            stack.callback(process.terminate)

        stores = StoresConfig(checkpoints=str(folder / "checkpoints"))
        if bucket:
            authority = Authority.create()
            (folder / "ca.pem").write_text(authority.ca_pem)
            (folder / "store.json").write_bytes(msgspec.json.encode(authority.issue("store", [HUB])))
            os.environ["SSL_CERT_FILE"] = str(folder / "ca.pem")
            start(sys.executable, "-m", "benchmarks.network.bucket", folder / "store.json")
            stores = StoresConfig(s3=BucketConfig([f"https://{HUB}:{PORT}"], "checkpoints", "here", "any", "any"))
        if shares_files:
            stores = msgspec.structs.replace(stores, shared=str(folder / "shared"))
            (folder / "shared").mkdir()
        config = ClusterConfig(
            directory=str(folder / "cluster"),
            pool=PoolConfig(spare_machines=machines),
            cloud=CloudConfig(slots_per_machine=slots, quota=machines, boot_s=(0, 0), host=HUB, local_machines=False),
            controllers=ControllersConfig(hosts=[HUB]),
            stores=stores,
            **config_fields,
        )
        running = up(config)
        for number in range(machines):
            host = f"host{number}"
            _plug_in(host, f"192.0.2.{number + 2}", links, stack)
            settings = msgspec.json.decode((running.service("cloud-host").folder / "settings.json").read_bytes())
            settings |= {"name": host, "directory": str(folder / host), "history": config.history}
            (folder / f"{host}.json").write_bytes(msgspec.json.encode(settings))
            confine = ["taskset", "-c", ",".join(map(str, cores[number]))] if cores else []
            serve = [sys.executable, "-m", "ebbtide.cloud.simulated.host", folder / f"{host}.json"]
            start(*confine, "ip", "netns", "exec", host, *serve)
        with running:
            yield running


def _plug_in(host: str, address: str, links: Links, stack: contextlib.ExitStack) -> None:
    _run(f"ip netns add {host}")
    stack.callback(_run, f"ip netns delete {host}")
    if links.delay_ms:
        command = [sys.executable, "-m", "benchmarks.network.delay", host, "eth0", str(links.delay_ms)]
        cable = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(cable.terminate)
        assert cable.stdout and cable.stdout.readline()
    else:
        _run(f"ip link add name {host} type veth peer name eth0")
        stack.callback(_run, f"ip link delete {host}")
    _run(f"ip link set eth0 mtu {links.mtu} netns {host}")
    _run(f"ip link set {host} mtu {links.mtu} master hub up")
    _run(f"ip -n {host} link set lo up")
    _run(f"ip -n {host} link set eth0 up")
    _run(f"ip -n {host} address add {address}/24 dev eth0 noprefixroute")
    _run(f"ip -n {host} route add 192.0.2.0/24 dev eth0 congctl {links.congestion}")
    limit = f"root tbf rate {links.mbit}mbit burst {max(links.mbit, 1000) / 8:.0f}kb latency {links.queue_ms}ms"
    _run(f"tc qdisc add dev {host} {limit}")
    _run(f"tc -n {host} qdisc add dev eth0 {limit}")


def _run(command: str) -> None:
    subprocess.run(command.split(), check=True)
