"""The cluster file: everything that describes one deployment. Every key has a default that runs on this host."""

import ipaddress
import re
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct, structs

from ebbtide.arithmetic.kernels import KERNEL_VARIABLES
from ebbtide.base import unsaved as unsaved_paths
from ebbtide.base.cluster_files import JOB_DIRECTORIES
from ebbtide.base.isolation import Isolation
from ebbtide.base.tomlfile import ConfigError, absolute_folder, absolute_path, read_toml
from ebbtide.client.access import DEFAULT_DIRECTORY
from ebbtide.cloud.registry import KINDS, RegisteredSpec
from ebbtide.cloud.slurm.spec import SlurmSpec
from ebbtide.cloud.spec import MOST_CHOICES, Ec2Spec, Offer, SimulatedSpec, Wave
from ebbtide.control.settings import Tuning
from ebbtide.store.blobs import check_endpoint
from ebbtide.store.servers.settings import MEMBERS, why_hosts_are_unfit
from ebbtide.transport.sockets import is_loopback

LOOPBACK = "127.0.0.1"
HOST_BOOT_S = 20.0

Count = Annotated[int, Meta(ge=0, le=1_000_000)]
Seconds = Annotated[float, Meta(ge=0)]


class PoolConfig(Struct, frozen=True):
    """The `[pool]` table."""

    max_machines: Count | None = None  # a cap below the quota; `ebbtide pool` overrides it
    spare_machines: Count = 0  # this many machines' worth of cores is kept free
    # Variables that force numerical kernels on every machine; by default, those of your shell.
    kernels: dict[str, str] | None = None
    # Admits jobs into the cores that running ones leave idle. If those wait for a third of their time, that gives about
    # a quarter more jobs an hour than `mpiexec`, in simulation, and 2% more for short jobs on real cores. It is off
    # because no machine can be added for a job whose load then rises, so that job may be late. Turn it on for a pool
    # that cannot grow, has a queue, and runs long, steady jobs. See journal/admitting-by-load.md.
    admit_by_load: bool = False  # starts further jobs in the cores that running jobs leave idle


class CloudConfig(Struct, frozen=True):
    """The `[cloud]` table."""

    kind: str = "simulated"  # where machines come from: "simulated", "hosts", "slurm" or "ec2"
    slots_per_machine: Annotated[int, Meta(ge=1, le=1024)] = 16  # the cores of one machine
    quota: Annotated[int, Meta(ge=1, le=1_000_000)] = 64  # the most machines to hold at once
    boot_s: tuple[Seconds, Seconds] = (30.0, 90.0)  # the shortest and longest boot; a much slower machine is ended
    host: str = LOOPBACK  # where the reaper and the simulated cloud run
    capacity: list[tuple[Seconds, Count]] = []  # simulated only: unannounced steps of [second, machines]
    offers: list[Offer] = []  # the types, zones and markets that the simulated cloud sells; by default, one
    waves: Wave | None = None  # how the simulated cloud takes spot machines back; by default, never
    seed: int = 0  # simulated only: fixes the boot times
    local_machines: bool = True  # simulated only: whether machines also run on the cloud's own host
    machines_per_host: Annotated[int, Meta(ge=1)] = 1  # simulated only: machines on each other host
    own_cores: bool = False  # simulated only: runs only as many machines as can have CPUs of their own
    ec2: Ec2Spec | None = None
    slurm: SlurmSpec | None = None

    @property
    def longest_boot_s(self) -> float:
        """A host of one's own has only to start an agent, so the default of `boot_s` does not suit it."""
        return HOST_BOOT_S if self.kind == "hosts" and self.boot_s == CloudConfig().boot_s else self.boot_s[1]

    @property
    def table(self) -> RegisteredSpec | None:
        """The table that is named after `kind`, if that kind has one."""
        return getattr(self, self.kind, None)


class ControllersConfig(Struct, frozen=True):
    """The `[controllers]` table."""

    count: Annotated[int, Meta(ge=1, le=9)] | None = None  # by default one for each host, or three if replicated
    hosts: list[str] = []  # where they run; several hosts need `replicated` or `[stores.etcd]`


class BucketConfig(Struct, frozen=True):
    """The `[stores.s3]` table."""

    endpoints: Annotated[list[str], Meta(min_length=1)]  # the service's URLs; `AWS_*` and proxy variables are ignored
    bucket: str  # its name
    region: str  # its region
    access_key: str = ""  # a fixed key
    secret_key: str = ""  # that key's secret
    session_token: str | None = None  # for temporary keys
    metadata_url: Annotated[str, Meta(pattern="^http://")] | None = None  # replaces keys with each host's own role


class EtcdConfig(Struct, frozen=True):
    """The `[stores.etcd]` table. The files are read on each controller's host."""

    endpoints: Annotated[list[str], Meta(min_length=1)]  # the members' URLs
    ca_file: str  # their certificate authority
    cert_file: str  # the controllers' certificate
    key_file: str  # that certificate's key
    prefix: str = "ebbtide/"  # of Ebbtide's keys; the cluster's name follows it


class StoresConfig(Struct, frozen=True):
    """The `[stores]` table."""

    hosts: list[str] = []  # 3 to 64 hosts with a Garage node each; the first three also run etcd
    checkpoints: str | None = None  # a folder that every machine sees, for a cluster that is not replicated
    s3: BucketConfig | None = None  # an existing bucket for checkpoints, in place of the folder or of Garage
    shared: str | None = None  # a folder that all machines and controllers see, for jobs' directories; "" for none
    unsaved: tuple[str, ...] = unsaved_paths.USUAL  # what every job may change outside its directory, with no rollback
    etcd: EtcdConfig | None = None  # an existing etcd for the records, in place of SQLite


class ClusterConfig(Struct, frozen=True):
    """The whole cluster file."""

    directory: str = DEFAULT_DIRECTORY  # holds credentials, settings, logs and stored data; it cannot be moved
    replicated: bool = False  # uses etcd, Garage and three controllers in place of SQLite and a folder
    speed: Annotated[float, Meta(ge=0.01, le=1000)] = 1.0  # runs the simulated cloud's clock this many times as fast
    history: str | None = None  # a folder in which every process records events for `ebbtide audit`
    # By default any free ports on one host, and 7400 on several.
    first_port: Annotated[int, Meta(ge=1024, le=65000)] | None = None
    pool: PoolConfig = PoolConfig()
    cloud: CloudConfig = CloudConfig()
    controllers: ControllersConfig = ControllersConfig()
    stores: StoresConfig = StoresConfig()
    isolation: Isolation = Isolation()
    tuning: Tuning = Tuning()

    @property
    def controller_hosts(self) -> list[str]:
        """One entry for each controller."""
        hosts = self.controllers.hosts or [LOOPBACK]
        count = self.controllers.count or len(self.controllers.hosts) or (3 if self.replicated else 1)
        return [hosts[number % len(hosts)] for number in range(count)]

    @property
    def store_hosts(self) -> list[str]:
        return (self.stores.hosts or [LOOPBACK] * MEMBERS) if self.replicated else []

    @property
    def uses_sqlite(self) -> bool:
        return not (self.replicated or self.stores.etcd)

    @property
    def shared_folder(self) -> str | None:
        """A cluster on one host always has a shared file system."""
        if self.stores.shared is None and not self.spread:
            return str(Path(self.directory, JOB_DIRECTORIES))
        return self.stores.shared or None

    @property
    def spread(self) -> bool:
        """Whether its services are reached over a network."""
        return not is_loopback(self.cloud.host)


def load_config(path: Path) -> ClusterConfig:
    """Reads a cluster file. Relative paths in it are relative to the file."""
    config = read_toml(path, ClusterConfig)
    try:
        config = anchored(config, path.absolute().parent)
        check(config)
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from None
    has_keys = any(table and table.secret_key for table in (config.stores.s3, config.cloud.ec2))
    return structs.replace(config, isolation=config.isolation.hiding(path)) if has_keys else config


def anchored(config: ClusterConfig, base: Path) -> ClusterConfig:
    """With every path made absolute, since services run from folders of their own."""

    checkpoints = config.stores.checkpoints and absolute_folder("stores.checkpoints", config.stores.checkpoints, base)
    shared = config.stores.shared and absolute_folder("stores.shared", config.stores.shared, base)
    if etcd := config.stores.etcd:
        files = {key: str(base / Path(getattr(etcd, key)).expanduser()) for key in ("ca_file", "cert_file", "key_file")}
        etcd = structs.replace(etcd, **files)
    lists = structs.asdict(config.isolation).items()
    return structs.replace(
        config,
        isolation=Isolation(
            **{key: [absolute_path(f"isolation.{key}", one, base) for one in paths] for key, paths in lists}
        ),
        directory=absolute_folder("directory", config.directory, base),
        history=config.history and absolute_folder("history", config.history, base),
        stores=structs.replace(config.stores, checkpoints=checkpoints, shared=shared, etcd=etcd),
    )


def check(config: ClusterConfig) -> None:
    """The rules that tie keys together."""
    cloud, pool, stores = config.cloud, config.pool, config.stores
    try:
        unsaved_paths.check(stores.unsaved)
    except ValueError as error:
        raise ConfigError(f"`stores.unsaved`: {error}") from None
    if cloud.boot_s[0] > cloud.boot_s[1]:
        raise ConfigError("`cloud.boot_s` is [shortest, longest]; swap its two numbers")
    if cloud.capacity != sorted(cloud.capacity):
        raise ConfigError("`cloud.capacity` must list its [from second, machines] steps in order of time")
    if (pool.max_machines or 0) > cloud.quota:
        raise ConfigError(f"`pool.max_machines` is above `cloud.quota` ({cloud.quota}); raise the quota too")
    if pool.spare_machines > (cap := cloud.quota if pool.max_machines is None else pool.max_machines):
        raise ConfigError(f"`pool.spare_machines` is above the cap of {cap} machines; lower it")
    if unknown := set(pool.kernels or ()).difference(KERNEL_VARIABLES):
        raise ConfigError(f"`pool.kernels` has {', '.join(sorted(unknown))}; it takes {', '.join(KERNEL_VARIABLES)}")
    if stores.hosts and not config.replicated:
        raise ConfigError("`stores.hosts` needs `replicated = true` at the top of the file")
    if stores.hosts and (reason := why_hosts_are_unfit(stores.hosts)):
        raise ConfigError(f"`stores.hosts` {reason}")
    if stores.s3 and len(stores.hosts) > MEMBERS:
        raise ConfigError(f"beside [stores.s3], `stores.hosts` only runs etcd, so it must name {MEMBERS} hosts")
    if stores.checkpoints and (config.replicated or stores.s3):
        raise ConfigError("`stores.checkpoints` is unused beside `replicated` or [stores.s3]; remove one of them")
    if len(config.controller_hosts) < len(config.controllers.hosts):
        raise ConfigError("`controllers.count` is below the number of `controllers.hosts`; remove it")
    if len(set(config.controller_hosts)) > 1 and config.uses_sqlite:
        raise ConfigError("controllers on several hosts cannot share SQLite; set `replicated = true`")
    _check_hosts(config)
    _check_provider(config)
    _check_offers(cloud)
    if stores.s3:
        _check_bucket(stores.s3)
    if stores.etcd:
        _check_etcd(config, stores.etcd)


def _check_etcd(config: ClusterConfig, etcd: EtcdConfig) -> None:
    if config.replicated:
        raise ConfigError("`replicated` runs an etcd of its own; remove it, or [stores.etcd]")
    if len(set(config.controller_hosts)) > 1 and not (config.stores.s3 or config.stores.checkpoints):
        raise ConfigError("controllers on several hosts need [stores.s3], or a shared folder in `stores.checkpoints`")
    for endpoint in etcd.endpoints:
        if not re.fullmatch(r"https://[\w.:\[\]-]+/?", endpoint, re.A):
            raise ConfigError(f"`stores.etcd.endpoints` has {endpoint!r}; write each as https://HOST:PORT")


def _check_bucket(s3: BucketConfig) -> None:
    """A mistake here would otherwise show only when the first job is submitted."""
    for endpoint in s3.endpoints:
        try:
            check_endpoint(endpoint)
        except ValueError as error:
            raise ConfigError(f"`stores.s3.endpoints`: {error}") from None
    if not re.fullmatch(r"[\w.-]+", s3.bucket, re.A):
        raise ConfigError(f"`stores.s3.bucket` is {s3.bucket!r}; write the bucket's name alone, with no s3:// or slash")
    keys = s3.access_key, s3.secret_key
    if any(keys) if s3.metadata_url else not all(keys):
        raise ConfigError("[stores.s3] needs either `access_key` and `secret_key`, or `metadata_url` for a role's keys")
    for key in ("region", "access_key", "secret_key", "session_token"):
        value = getattr(s3, key) or ""
        if value != value.strip() or not value.isprintable():
            raise ConfigError(f"`stores.s3.{key}` has a space at one end, or an invisible character; paste it again")


def _check_provider(config: ClusterConfig) -> None:
    cloud, usual_slots = config.cloud, CloudConfig().slots_per_machine
    if (kind := KINDS.get(cloud.kind)) is None:
        choices = ", ".join(f'"{name}"' for name in sorted(KINDS))
        raise ConfigError(f"`cloud.kind` must be one of {choices}, not {cloud.kind!r}")
    for name in KINDS:
        if hasattr(cloud, name) and (cloud.kind == name) != (getattr(cloud, name) is not None):
            raise ConfigError(
                f'`cloud.kind = "{name}"` and a [cloud.{name}] table go together; add the other, or remove this one'
            )
    if getattr(cloud.table, "slots_per_machine", usual_slots) not in (cloud.slots_per_machine, usual_slots):
        raise ConfigError(f"move `cloud.{cloud.kind}.slots_per_machine` under [cloud]")
    if config.speed != 1 and kind is not SimulatedSpec:
        raise ConfigError("`speed` cannot shorten a real cloud's boots or minutes; remove it")
    if kind.is_remote and not config.spread:
        raise ConfigError(
            f"{kind.title} machines cannot reach controllers on loopback; set `controllers.hosts` and `cloud.host`"
        )
    if kind.is_remote and not (config.replicated or config.stores.s3 or config.stores.checkpoints):
        raise ConfigError(
            f"{kind.title} machines cannot see this host's disk; add [stores.s3], or set `replicated = true`"
        )
    if cloud.slurm and config.spread and not (config.replicated or config.stores.s3 or config.stores.checkpoints):
        raise ConfigError("Slurm's nodes cannot see this host's disk; set `stores.checkpoints` to a shared folder")


def _check_offers(cloud: CloudConfig) -> None:
    offers = cloud.offers
    if (offers or cloud.waves) and cloud.kind != "simulated":
        raise ConfigError("`cloud.offers` and `cloud.waves` are only for the simulated cloud; remove them")
    if len(offers) > MOST_CHOICES or len(set(map(str, offers))) < len(offers):
        raise ConfigError(f"`cloud.offers` takes up to {MOST_CHOICES} offers, which differ in `type`, `zone` or `spot`")
    if len({bool(offer.price) for offer in offers}) > 1:
        raise ConfigError("give a `price` for each of `cloud.offers`, or for none")
    if cloud.own_cores and any(offer.slots > cloud.slots_per_machine for offer in offers):
        raise ConfigError("with `own_cores`, none of `cloud.offers` may have more `slots` than `slots_per_machine`")
    if cloud.waves and not any(offer.spot for offer in offers):
        raise ConfigError("`cloud.waves` strike only spot machines; add one of `cloud.offers` with `spot = true`")


def _check_hosts(config: ClusterConfig) -> None:
    groups = {
        "cloud.host": [config.cloud.host],
        "controllers.hosts": config.controller_hosts,
        "stores.hosts": config.store_hosts,
    }
    named = [(key, host) for key, hosts in groups.items() for host in hosts]
    for key, host in named:
        try:
            valid = not ipaddress.ip_address(host).is_unspecified
        except ValueError:
            valid = bool(re.fullmatch(r"\w[\w.-]*", host, re.A))
        if not valid:
            raise ConfigError(f"`{key}` has {host!r}; write the name or address by which others reach it, with no port")
    if any(not is_loopback(host) for _, host in named):
        for key, host in named:
            if is_loopback(host):
                raise ConfigError(f"`{key}` is {host}, which the other hosts cannot reach; give the host's real name")
