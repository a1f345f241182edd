"""Writes each service's folder from the cluster file. A folder holds only the secrets that its service needs."""

import dataclasses
import os
import sys
from pathlib import Path

import msgspec
from msgspec import structs

from ebbtide.arithmetic.kernels import forced_kernels
from ebbtide.base.cluster_files import (
    ACCESS_FILE,
    AUTHORITY,
    CA_FILE,
    CHECKPOINTS,
    JOIN_FILE,
    RECORD,
    RECORDS,
    SERVICE_MANIFEST,
    SERVICES,
    UNFINISHED,
)
from ebbtide.client.access import Access
from ebbtide.cloud import reaper
from ebbtide.cloud.hosts import roster
from ebbtide.cloud.hosts.messages import Invitation
from ebbtide.cloud.registry import RegisteredSpec
from ebbtide.cloud.simulated import settings as simulated
from ebbtide.cloud.slurm.spec import SlurmSpec
from ebbtide.cloud.spec import HostsSpec, SimulatedSpec
from ebbtide.cluster.config import ClusterConfig
from ebbtide.cluster.deployment import STORE_PORT_OFFSET, Deployment, first_port, read_deployment, records_prefix
from ebbtide.cluster.errors import ClusterError
from ebbtide.cluster.ports import is_free
from ebbtide.cluster.services import SETTINGS, Kind, Manifest, list_services
from ebbtide.cluster.units import unit_file
from ebbtide.control import settings as control
from ebbtide.store import disk, marks, sqlite
from ebbtide.store.blobs import BlobsError, BlobsSpec, DirectorySpec, S3Spec
from ebbtide.store.directory import create as create_folder_store
from ebbtide.store.records import EtcdSpec, RecordsError, RecordsSpec, SqliteSpec
from ebbtide.store.servers.launcher import write_certificates
from ebbtide.store.servers.plan import (
    Stores,
    check_hosts,
    check_may_add_hosts,
    plan_stores,
    planned_hosts,
    planned_ports,
    replace_ports,
)
from ebbtide.transport.authority import Authority
from ebbtide.transport.sockets import is_loopback, join_address, listen_address

# Real seconds, which `speed` cannot shorten. Expecting less, a fast cluster would give up on every boot of a slow host.
AGENT_START_S = 2.0


class FolderWriter:
    """Writes a deployment's directory: its credentials, and a folder of settings for each service."""

    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._config = deployment.config
        self._root = deployment.directory
        self._checkpoints = Path(self._config.stores.checkpoints or self._root / CHECKPOINTS)
        self._shared = self._config.shared_folder and f"{self._config.shared_folder}/{deployment.name}"
        self._changed: set[str] = set()

    def write(self) -> set[str]:
        """Safe to repeat. Returns the services whose settings it has changed."""
        is_new = not (self._root / RECORD).exists()
        if is_new and self._config.uses_sqlite:
            try:
                sqlite.check_is_local(self._root / RECORDS)
            except RecordsError as error:
                raise ClusterError(str(error)) from None
        self._check_store_hosts()
        self._prepare_added_hosts()
        finish_old_records(self._root)
        if is_new:
            self._put(self._root / UNFINISHED, self._deployment)
        is_stopped = not any(service.running for service in list_services(self._root))
        if self._config.replicated and not self._config.spread and is_stopped:
            move_store_ports(self._config)  # before the record, since it may be refused
        if not is_new:
            self._put(self._root / RECORD, self._deployment)
        if is_new and not self._config.replicated:
            self._create_stores()
        if not (self._root / AUTHORITY).exists():
            self._put(self._root / AUTHORITY, Authority.create().dump())
        authority = Authority.load(self._root / AUTHORITY)
        self._put(self._root / CA_FILE, authority.ca_pem.encode())
        provider = self._cloud(authority)
        addresses = self._controllers(authority, provider)
        self._reaper(provider, addresses, authority.ca_pem)
        self._put(self._root / ACCESS_FILE, Access(addresses, authority.secret_for("operator"), authority.ca_pem))
        if is_new:
            (self._root / UNFINISHED).rename(self._root / RECORD)
            disk.sync(self._root)
        return self._changed

    def _check_store_hosts(self) -> None:
        if self._config.replicated:
            first = first_port(self._config)
            try:
                check_hosts(self._config.store_hosts, first and first + STORE_PORT_OFFSET)
            except ValueError as error:
                raise ClusterError(str(error)) from None

    def _prepare_added_hosts(self) -> None:
        old = read_deployment(self._root)
        if old and old.config.store_hosts != self._config.store_hosts:
            try:
                check_may_add_hosts(self._root / SERVICES)
            except ValueError as error:
                raise ClusterError(str(error)) from None
            self._changed |= {service.name for service in list_services(self._root, "garage")}

    def _create_stores(self) -> None:
        """The first leader marks a bucket, which this host may not reach.

        With etcd it marks a folder too, since an empty etcd beside a marked store counts as one that has lost its data.
        """
        config = self._config
        if config.uses_sqlite:
            sqlite.create(self._root / RECORDS)
        try:
            if not config.stores.s3:
                spec = create_folder_store(self._checkpoints)
                if config.uses_sqlite:
                    marks.mark_regardless(spec, self._deployment.name)
        except (OSError, BlobsError) as error:
            raise ClusterError(f"cannot make the checkpoint store in {self._checkpoints}: {error}") from None

    def _reaper(self, provider: RegisteredSpec, controllers: list[str], ca_pem: str) -> None:
        config = self._config
        settings = reaper.Settings(
            provider, self._deployment.name, config.history, controllers=controllers, ca_pem=ca_pem
        )
        boot_s = max(settings.boot_s, config.cloud.longest_boot_s / config.speed)
        settings = structs.replace(settings, boot_s=boot_s, frozen_s=provider.seen_frozen_s)
        self._service("reaper", "reaper", config.cloud.host, "ebbtide.cloud.reaper", settings)

    def _stores(self, folder: Path, members: Stores | None) -> tuple[RecordsSpec, BlobsSpec]:
        """As seen by the controller that runs from `folder`."""
        config = self._config
        records: RecordsSpec = SqliteSpec(str(self._root / RECORDS), standbys=max(1, len(config.controller_hosts) - 1))
        blobs: BlobsSpec = DirectorySpec(str(self._checkpoints))
        if members:
            files = map(str, write_certificates(folder / "etcd", members.identity))
            records, blobs = EtcdSpec(members.records.endpoints, next(files), next(files), next(files)), members.blobs
        if etcd := config.stores.etcd:
            endpoints, prefix = [url.rstrip("/") for url in etcd.endpoints], records_prefix(self._deployment, etcd)
            records = EtcdSpec(endpoints, etcd.ca_file, etcd.cert_file, etcd.key_file, prefix)
        if bucket := config.stores.s3:
            blobs = S3Spec(bucket.endpoints, bucket.bucket, bucket.access_key, bucket.secret_key, bucket.region)
            blobs = structs.replace(blobs, session_token=bucket.session_token, metadata_url=bucket.metadata_url)
        return records, blobs

    def _store_members(self) -> Stores:
        stores = plan_store_members(self._config)
        in_use = [member for member in stores.members if member.name.startswith("etcd") or not self._config.stores.s3]
        for member in in_use:
            kind: Kind = "etcd" if member.name.startswith("etcd") else "garage"
            self._describe(
                Manifest(member.name, kind, self._deployment.name, member.host, f"ebbtide.store.servers.{kind}")
            )
        return dataclasses.replace(stores, members=in_use)

    def _cloud(self, authority: Authority) -> RegisteredSpec:
        """A provider is either described by its table, or served by services of the cluster's own."""
        cloud = self._config.cloud
        if cloud.table:
            return cloud.table.for_cluster(cloud.slots_per_machine, self._config.directory)
        return self._rosters(authority) if cloud.kind == "hosts" else self._simulated_cloud(authority)

    def _rosters(self, authority: Authority) -> HostsSpec:
        """One on each host that has a controller, and the file with which hosts join them."""
        config, port = self._config, self._deployment.ports[0]
        token, host_token = authority.secret_for("cloud-token"), authority.secret_for("host-token")
        for service in list_services(self._root):
            if service.kind in ("cloud", "cloud-host"):  # from before `cloud.kind` was changed
                for path in (*service.folder.glob("*.service"), service.folder / SERVICE_MANIFEST):
                    path.unlink()
        ca_pem, addresses = authority.ca_pem if config.spread else None, []
        for number, host in enumerate(dict.fromkeys(config.controller_hosts)):
            identity = authority.issue("roster", [host]) if config.spread else None
            settings = roster.Settings(listen_address(host), port, token, host_token, identity)
            addresses.append(_url(host, port))
            self._service(f"roster-{number}", "roster", host, roster.__name__, settings, addresses[-1])
        folders = {} if config.replicated or config.stores.s3 else {"stores.checkpoints": str(self._checkpoints)}
        if self._shared:
            folders["stores.shared"] = self._shared
        self._put(self._root / JOIN_FILE, Invitation(addresses, host_token, ca_pem, folders, config.history))
        return HostsSpec(addresses, token, ca_pem)

    def _simulated_cloud(self, authority: Authority) -> SimulatedSpec:
        config, cloud, port = self._config, self._config.cloud, self._deployment.ports[0]
        token = authority.secret_for("cloud-token")
        spec = SimulatedSpec(_url(cloud.host, port), token, authority.ca_pem if config.spread else None, cloud.offers)
        starts_at_zero = cloud.capacity and cloud.capacity[0][0] == 0
        settings = simulated.Settings(
            directory=str(self._folder("cloud") / "data"),
            port=port,
            token=token,
            host=listen_address(cloud.host),
            identity=authority.issue("cloud", [cloud.host]) if config.spread else None,
            slots_per_machine=cloud.slots_per_machine,
            boot_s=cloud.boot_s,
            capacity=cloud.capacity if starts_at_zero else [(0.0, cloud.quota), *cloud.capacity],
            offers=cloud.offers,
            waves=cloud.waves,
            speed=config.speed,
            seed=cloud.seed,
            local=cloud.local_machines,
            own_cores=cloud.own_cores,
            machine_host=cloud.host,
            history=config.history,
        )
        self._service("cloud", "cloud", cloud.host, "ebbtide.cloud.simulated", settings, spec.url)
        if config.spread or not cloud.local_machines:
            host = simulated.HostSettings(
                cloud=SimulatedSpec(spec.url, simulated.host_token(token), spec.ca_pem),
                directory=str(self._folder("cloud-host") / "data"),
                machines=cloud.machines_per_host,
                slots_per_machine=cloud.slots_per_machine,
                own_cores=cloud.own_cores,
                history=config.history and str(self._folder("cloud-host") / "data" / "history"),
            )
            self._service("cloud-host", "cloud-host", None, "ebbtide.cloud.simulated.host", host)
            if config.spread and config.history:
                # Beside a controller it runs no machine, and only lets a replay fetch that host's history.
                folder = str(self._folder("history-host") / "data")
                history_host = structs.replace(host, directory=folder, machines=0, history=config.history)
                self._service("history-host", "cloud-host", None, "ebbtide.cloud.simulated.host", history_host)
        return spec

    def _controllers(self, authority: Authority, provider: RegisteredSpec) -> list[str]:
        config, ports = self._config, self._deployment.ports
        members = self._store_members() if config.replicated else None
        places = list(zip(config.controller_hosts, ports[1::2], ports[2::2], strict=True))
        pool = control.PoolSettings(
            slots_per_machine=config.cloud.slots_per_machine,
            max_machines=config.cloud.quota if config.pool.max_machines is None else config.pool.max_machines,
            spare_machines=config.pool.spare_machines,
            admit_by_load=config.pool.admit_by_load,
            boot_s=max(config.cloud.longest_boot_s, AGENT_START_S * config.speed),
            launches_per_s=provider.launches_per_s,
            own_hosts=isinstance(provider, HostsSpec),
            quota=None if isinstance(provider, SimulatedSpec) else config.cloud.quota,
        )
        for number, (host, api_port, link_port) in enumerate(places):
            name = f"controller-{number}"
            folder = self._folder(name)
            self._put(folder / AUTHORITY, authority.dump())
            records, blobs = self._stores(folder, members)
            settings = control.Settings(
                name=name,
                deployment=self._deployment.name,
                api=join_address(listen_address(host), api_port),
                link=join_address(listen_address(host), link_port),
                controllers=[join_address(other, port) for other, _, port in places],
                hosts=[host],
                authority=str(folder / AUTHORITY),
                token=authority.secret_for("operator"),
                records=records,
                blobs=blobs,
                shared=self._shared,
                unsaved=config.stores.unsaved,
                isolation=config.isolation.hiding(
                    config.stores.etcd.key_file if config.stores.etcd else None,
                    provider.folder if isinstance(provider, SlurmSpec) else None,
                ),
                provider=provider,
                pool=pool,
                tuning=config.tuning,
                speed=config.speed,
                store_members={one.name: one.launcher_url for one in members.members} if members else {},
                has_reaper=True,
                history=config.history,
                kernels=forced_kernels(os.environ if config.pool.kernels is None else config.pool.kernels),
            )
            self._service(name, "controller", host, "ebbtide.control", settings, _url(host, api_port))
        return [_url(host, api_port) for host, api_port, _ in places]

    def _service(
        self, name: str, kind: Kind, host: str | None, module: str, settings: object, address: str | None = None
    ) -> None:
        if self._put(self._folder(name) / SETTINGS, settings):
            self._changed.add(name)
        self._describe(Manifest(name, kind, self._deployment.name, host, module, address))

    def _describe(self, manifest: Manifest) -> None:
        folder = self._folder(manifest.name)
        command = [sys.executable, "-m", "ebbtide", "serve", manifest.name, "--cluster", str(self._root)]
        self._put(folder / f"ebbtide-{manifest.name}.service", unit_file(manifest.name, command).encode())
        self._put(folder / SERVICE_MANIFEST, manifest)

    def _folder(self, name: str) -> Path:
        return self._root / SERVICES / name

    def _put(self, path: Path, content: object) -> bool:
        """Whether the file had to change. Only its owner can read it."""
        if not isinstance(content, bytes):
            content = msgspec.json.format(msgspec.json.encode(content)) + b"\n"
        if path.exists() and path.read_bytes() == content:
            return False
        try:
            disk.make_folder(path.parent)
            # A cluster has to start on a full disk, so that its jobs can be deleted.
            sqlite.reserve_in(self._root / RECORDS).spend_on(lambda: disk.replace(path, content))
        except OSError as error:
            raise ClusterError(f"cannot write {path}: {error.strerror}") from None
        return True


def finish_old_records(directory: Path) -> None:
    """Before 0.5.0 the first leader made the first database. Makes it for such a cluster that was never started."""
    controllers = list_services(directory, "controller")
    if controllers and not any(service.has_run for service in controllers):
        settings = msgspec.json.decode((controllers[0].folder / SETTINGS).read_bytes(), type=control.StoredSettings)
        if settings.format < 3 and isinstance(settings.records, SqliteSpec):
            sqlite.create(Path(settings.records.path))


def plan_store_members(config: ClusterConfig) -> Stores:
    first = first_port(config)
    return plan_stores(Path(config.directory) / SERVICES, config.store_hosts, first and first + STORE_PORT_OFFSET)


def taken_store_ports(config: ClusterConfig) -> list[int]:
    """For a cluster whose services are all stopped."""
    planned = planned_ports(Path(config.directory) / SERVICES) if config.replicated else []
    return [port for port in planned if not is_free(port)]


def move_store_ports(config: ClusterConfig) -> None:
    """To follow `first_port`, or without one to leave the ports that other programs have taken."""
    if not planned_hosts(services := Path(config.directory) / SERVICES):
        plan_store_members(config)
    try:
        replace_ports(services, taken_store_ports(config), config.first_port and config.first_port + STORE_PORT_OFFSET)
    except ValueError as error:
        raise ClusterError(str(error)) from None


def _url(host: str, port: int) -> str:
    return f"{'http' if is_loopback(host) else 'https'}://{join_address(host, port)}"
