"""The cluster file: everything that describes one deployment. Every key has a default that runs on this host."""

from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct, field, structs

from ebbtide.cluster.tomlfile import ConfigError, read_toml

LOOPBACK = "127.0.0.1"
STORE_MEMBERS = 3

Count = Annotated[int, Meta(ge=0, le=1_000_000)]
Positive = Annotated[float, Meta(gt=0)]
Seconds = Annotated[float, Meta(ge=0)]
Port = Annotated[int, Meta(ge=1, le=65000)]


class PoolConfig(Struct, frozen=True):
    max_machines: Count | None = None  # a cap below the cloud's quota
    warm_spares: Count = 0  # idle machines to keep at the least


class CloudConfig(Struct, frozen=True):
    kind: Literal["simulated", "ec2"] = "simulated"
    slots_per_machine: Annotated[int, Meta(ge=1, le=1024)] = 16
    quota: Annotated[int, Meta(ge=1, le=1_000_000)] = 64  # the most machines that the cloud lets us hold
    boot_s: tuple[Seconds, Seconds] = (30.0, 90.0)
    capacity: list[tuple[float, int]] = []  # later steps of [from second, machines]; the controller is not told
    seed: int = 0
    host: str = LOOPBACK  # where the simulated cloud and the reaper run
    hosts: list[str] = []  # where simulated machines run; by default beside the cloud


class ControllersConfig(Struct, frozen=True):
    count: Annotated[int, Meta(ge=1, le=9)] | None = None  # by default 1, or 3 when replicated, or one a host
    hosts: list[str] = []


class StoresConfig(Struct, frozen=True):
    hosts: list[str] = []  # one etcd member and one Garage node on each of three


class ClusterConfig(Struct, frozen=True):
    directory: str = ".ebbtide"  # credentials, settings, logs and stored data
    replicated: bool = False  # three etcd members, three Garage nodes and standby controllers
    speed: Positive = 1.0  # shortens boots, the billing minute and the policies' windows this many times
    history: str | None = None  # a directory in which every process records what it saw
    first_port: Port | None = None  # services take consecutive ports from here; by default, any that are free
    pool: PoolConfig = field(default_factory=PoolConfig)
    cloud: CloudConfig = field(default_factory=CloudConfig)
    controllers: ControllersConfig = field(default_factory=ControllersConfig)
    stores: StoresConfig = field(default_factory=StoresConfig)


def load_config(path: Path) -> ClusterConfig:
    """Reads a cluster file. Relative paths in it are relative to the file."""
    config = read_toml(path, ClusterConfig)
    base = path.resolve().parent
    history = config.history and str(base / config.history)
    return structs.replace(config, directory=str(base / config.directory), history=history)
