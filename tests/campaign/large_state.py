"""The campaign's `--large` mode: jobs with large state, hosts with their own addresses, and faults in mid-transfer."""

import contextlib
import random
import secrets
import time
from collections.abc import Callable

import msgspec
from msgspec import structs

from ebbtide.base.cluster_files import SERVICE_MANIFEST
from ebbtide.cluster import Cluster, ClusterConfig, configure, up
from ebbtide.cluster.config import StoresConfig
from ebbtide.cluster.services import SETTINGS
from tests.campaign.clients import BLOCKS, SIZES, JobPlan
from tests.campaign.injector import head
from tests.campaign.jobs import Slabs
from tests.campaign.storm import Storm

# Linux dials all of loopback from 127.0.0.1. So a link to any other of these looks as if it left the host: it uses TLS,
# its waves are planned for a network, and uploads over it are paced.
MACHINE_HOSTS = ["127.0.0.1", "127.0.0.5", "127.0.0.6"]
STORE_HOSTS = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]


def draw_large_plan(draw: random.Random, iterations: int) -> JobPlan:
    """Blocks of 1.2 or 3.2 MB. With the larger, a worker may hold enough for a checkpoint to give way to a resize."""
    params = {
        "blocks": BLOCKS,
        "iterations": draw.randint(iterations // 2, iterations),
        "pages": draw.choice([300, 300, 780]),
        "edge_pages": draw.choice([1, 16, 256]),
        "swells": draw.random() < 0.3,
        "seed": draw.getrandbits(32),
    }
    policy = draw.choice(["adaptive", "balanced", "fixed"])
    return JobPlan(Slabs, params, draw.choice(SIZES), policy, secrets.token_hex(8))


def up_on_several_addresses(config: ClusterConfig) -> Cluster:
    """Starts the cluster with extra cloud hosts. They are services, so a blackout kills and restarts them too."""
    cloud = structs.replace(config.cloud, local_machines=False, machines_per_host=config.cloud.quota)
    config = structs.replace(config, cloud=cloud, stores=StoresConfig(hosts=STORE_HOSTS))
    pattern = configure(config).service("cloud-host")
    settings = msgspec.json.decode((pattern.folder / SETTINGS).read_bytes())
    for number, address in enumerate(MACHINE_HOSTS):
        folder = pattern.folder.with_name(name := f"cloud-host-{number}")
        folder.mkdir()
        own = {"name": name, "address": address, "directory": str(folder / "data"), "history": config.history}
        (folder / SETTINGS).write_bytes(msgspec.json.encode(settings | own))
        (folder / SERVICE_MANIFEST).write_bytes(
            msgspec.json.encode(structs.replace(pattern.manifest, name=name, host=address))
        )
    return up(config)


class MigrationStorm(Storm):
    """Adds a lane that watches the workers' histories, since a block's transfer is too short to hit through the API."""

    def _extra_lanes(self) -> list[Callable[[random.Random], None]]:
        return [self._on_migrations]

    def _on_migrations(self, draw: random.Random) -> None:
        what, for_s = draw.choice(["kill_worker", "pause_worker"]), draw.choice([0.3, 2.0, 6.0])
        if not (handoff := self._handoff(draw, 2.0)):
            return
        tasks = {task.seat: task for task in handoff.parties if task.role == "worker" and task.pid}
        if transfer := self._next_transfer(handoff.job, set(tasks), passing=draw.choice([0, 0, 2, 5])):
            victim = tasks.get(draw.choice(transfer))
            if victim and self._injector.local_worker(what, handoff.job, victim, for_s):
                self._over.wait(draw.uniform(0.0, 4 * self._gap_s))

    def _next_transfer(self, job: str, tasks: set[int], passing: int) -> tuple[int, int] | None:
        """Returns the sender and receiver of a block as soon as it is sent. Skipping some reaches the later waves."""
        with contextlib.ExitStack() as stack:
            tails = {}
            for path in self._injector.files("worker", job=job):
                if (task := head(path)["seat"]) in tasks:
                    tails[task] = stack.enter_context(path.open("rb"))
                    tails[task].seek(0, 2)
            deadline = time.monotonic() + 1.5
            while time.monotonic() < deadline:
                for task, tail in tails.items():
                    for line in tail.readlines():
                        if line.startswith(b'{"e":"gave"') and line.endswith(b"\n") and (passing := passing - 1) < 0:
                            return task, msgspec.json.decode(line)["to"][-1]
                time.sleep(0.001)
        return None
