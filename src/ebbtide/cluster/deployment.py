"""A deployment's directory: what was decided when it was made, and must hold for as long as it has data."""

import contextlib
import errno
import os
import secrets
import shlex
from operator import attrgetter
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import Struct, structs

from ebbtide.base.cluster_files import (
    CHECKPOINTS,
    JOB_DIRECTORIES,
    JOIN_FILE,
    OURS,
    RECORD,
    RECORDS,
    SERVICES,
    UNFINISHED,
)
from ebbtide.base.folders import make_writable
from ebbtide.base.linked_data import service_folders, with_linked_folders
from ebbtide.base.tomlfile import ConfigError
from ebbtide.cloud.spec import Ec2Spec
from ebbtide.cluster.config import ClusterConfig, EtcdConfig
from ebbtide.cluster.errors import ClusterError
from ebbtide.cluster.other_users import other_users
from ebbtide.cluster.ports import choose_ports
from ebbtide.cluster.services import list_services
from ebbtide.store import disk, marks
from ebbtide.store.blobs import MARKS, BlobsError
from ebbtide.store.servers.plan import planned_hosts

SPREAD_FIRST_PORT = 7400
STORE_PORT_OFFSET = 20  # past the cloud's port and those of nine controllers


class Deployment(Struct, frozen=True):
    """The contents of deployment.json."""

    name: str  # tags its machines in the cloud, and its processes
    config: ClusterConfig
    ports: list[int]  # the cloud's, then each controller's API and link
    format: Literal[1, 2, 3] = 3

    @property
    def directory(self) -> Path:
        return Path(self.config.directory)


def read_deployment(directory: Path, record: str = RECORD) -> Deployment | None:
    try:
        deployment = msgspec.json.decode((directory / record).read_bytes(), type=Deployment)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except msgspec.DecodeError as error:
        raise ClusterError(f"cannot read {directory / record}: {error}") from None
    if deployment.format == 1:
        config = structs.replace(deployment.config, tuning=deployment.config.tuning.without_old_defaults())
        return Deployment(deployment.name, config, deployment.ports)
    return deployment


def plan_deployment(config: ClusterConfig) -> Deployment:
    """A new deployment, or the existing one under the new settings."""
    directory = Path(config.directory)
    wanted = 1 + 2 * len(config.controller_hosts)
    if old := read_deployment(directory):
        _check_same_shape(old.config, config)
        _check_place(old, config)
        if not any(service.running for service in list_services(directory)):
            return Deployment(old.name, config, _ports_after_down(old, config))
        for key in ("first_port", "cloud.kind"):
            if attrgetter(key)(old.config) != attrgetter(key)(config):
                raise ConfigError(f"`{key}` cannot change while the cluster runs; run `ebbtide down` first")
        return Deployment(old.name, config, old.ports)
    if (s3 := config.stores.s3) and any(urlsplit(url).path.strip("/") == s3.bucket for url in s3.endpoints):
        raise ConfigError(f"`stores.s3.endpoints` ends in the bucket's name; take /{s3.bucket} off it")
    if is_unfinished(directory):
        _remove_ours(directory)
    for name in OURS:
        if name == CHECKPOINTS and other_users(directory, None):  # an erasure has kept it, and clusters may share it
            continue
        if (directory / name).exists() and not _is_emptied_volume(directory / name):
            raise ConfigError(f"`directory` is {directory}, which already has a {name} of its own; name another")
    return Deployment(f"ebbtide-{secrets.token_hex(6)}", config, choose_ports(first_port(config), wanted))


def first_port(config: ClusterConfig) -> int | None:
    return config.first_port or (SPREAD_FIRST_PORT if config.spread else None)


def _ports_after_down(old: Deployment, new: ClusterConfig) -> list[int]:
    """Another program may have taken a port meanwhile. Services on other hosts may still run, so theirs stay."""
    if new.spread and old.config.first_port == new.first_port:
        return old.ports
    return choose_ports(first_port(new), len(old.ports), () if first_port(old.config) else old.ports)


def _check_same_shape(old: ClusterConfig, new: ClusterConfig) -> None:
    """Stored data, running machines and the bill all depend on these."""
    if old.directory != new.directory:
        raise ClusterError(f"this deployment was made in {old.directory}, and works only there; move it back")
    kinds = old.cloud.kind, new.cloud.kind
    kept = {
        "replicated": (old.replicated, new.replicated),
        "speed": (old.speed, new.speed),
        # etcd stores its ports, and only on one host can it form a quorum without them.
        "first_port": (old.first_port, new.first_port) if old.replicated and old.spread else (None, None),
        "cloud.kind": (None, None) if kinds == ("simulated", "hosts") else kinds,  # 0.5.0 ran own hosts as simulated
        "cloud.slots_per_machine": (old.cloud.slots_per_machine, new.cloud.slots_per_machine),
        "controllers.count": (len(old.controller_hosts), len(new.controller_hosts)),
        "stores.checkpoints": (old.stores.checkpoints, new.stores.checkpoints),
        "stores.etcd.prefix": (old.stores.etcd and old.stores.etcd.prefix, new.stores.etcd and new.stores.etcd.prefix),
        "stores.s3.bucket": (old.stores.s3 and old.stores.s3.bucket, new.stores.s3 and new.stores.s3.bucket),
    }
    for key, (was, now) in kept.items():
        if was != now:
            raise ConfigError(
                f"`{key}` is {msgspec.json.encode(was).decode()} in the deployment at {old.directory}, and cannot "
                f"change; use another directory, or start afresh after `{erase_command(old.directory)}`"
            )
    # A host that was recorded, but never became a member, holds no data and may be taken off again.
    members = planned_hosts(Path(old.directory) / SERVICES) or old.store_hosts
    if new.store_hosts[: len(members)] != members:
        raise ConfigError(
            f"`stores.hosts` is {msgspec.json.encode(members).decode()} in the deployment at {old.directory}, "
            "and cannot change, except by more hosts at its end"
        )


def _check_place(old: Deployment, new: ClusterConfig) -> None:
    """Nothing could end a machine in a place, such as a region, that the cluster has left."""
    was, now = old.config.cloud.table, new.cloud.table
    if not was or not (key := was.place_key) or getattr(was, key) == getattr(now, key):
        return
    import asyncio

    from ebbtide.cloud.provider import CloudError
    from ebbtide.cloud.registry import open_provider

    async def held() -> list[str]:
        if isinstance(was, Ec2Spec):
            from ebbtide.cloud.ec2.provider import is_no_region

            if await is_no_region(was, asked_in=getattr(now, key)):
                return []
        provider = open_provider(was.for_cluster(old.config.cloud.slots_per_machine, new.directory), old.name)
        try:
            return [instance.id for instance in await provider.instances()]
        finally:
            await provider.close()

    refusal = f"`cloud.{new.cloud.kind}.{key}` cannot change while {getattr(was, key)}"
    try:
        machines = asyncio.run(held())
    except CloudError as error:
        advice = f"If it has none, as after a typing error, change `{key}` in {old.directory / RECORD} too"
        if isinstance(was, Ec2Spec):
            advice = "If there is no such region, allow `ec2:DescribeRegions`, by which the new one can tell that"
        raise ConfigError(f"{refusal} cannot be asked for this cluster's machines ({error}). {advice}") from None
    if machines:
        raise ConfigError(f"{refusal} has machines of this cluster, such as {machines[0]}; run `ebbtide down` first")


def erase_command(directory: Path | str) -> str:
    return f"ebbtide down --erase -C {shlex.quote(str(directory))}"


def is_unfinished(directory: Path) -> bool:
    """Whether the making or the erasing of a deployment was cut short here."""
    return (directory / UNFINISHED).exists() and not (directory / RECORD).exists()


def is_erased(directory: Path) -> bool:
    return not any((directory / name).exists() for name in (RECORD, UNFINISHED))


def records_prefix(deployment: Deployment, etcd: EtcdConfig) -> str:
    return f"{etcd.prefix}{deployment.name}/"


def _folder_store(config: ClusterConfig) -> Path | None:
    """The checkpoint store, if that is a folder."""
    is_folder = not (config.replicated or config.stores.s3)
    return Path(config.directory, config.stores.checkpoints or CHECKPOINTS) if is_folder else None


def _names_in_use(deployment: Deployment) -> list[str]:
    """Those of a cluster's names that this one has made. In a project's own folder, any other may be the user's."""
    config, directory, store = deployment.config, deployment.directory, _folder_store(deployment.config)
    own_job_directories = directory / JOB_DIRECTORIES / deployment.name
    is_used = {
        CHECKPOINTS: bool(store and store.is_relative_to(directory / CHECKPOINTS)),
        RECORDS: config.uses_sqlite,
        JOB_DIRECTORIES: config.shared_folder == str(own_job_directories.parent) or own_job_directories.exists(),
        JOIN_FILE: config.cloud.kind == "hosts",
    }
    return [name for name in OURS if is_used.get(name, True)]


def data_folders(deployment: Deployment) -> list[Path]:
    """The directory, and the folders outside it in which this host has the deployment's data or settings."""
    directory = deployment.directory
    named = [*(directory / name for name in _names_in_use(deployment)), *service_folders(directory / SERVICES)]
    for store in directory / RECORDS, _folder_store(deployment.config):
        named += with_linked_folders(store) if store else []
    return _outermost(directory, named)


def folders_to_back_up(directory: Path) -> list[Path]:
    """Also on a host that has only the folders of its own services. A restore replaces all that they hold."""
    if deployment := read_deployment(directory):
        store = _folder_store(deployment.config)
        others = sorted(marks.owners_below(store) - marks.erased_below(store) - {deployment.name}) if store else []
        if others:
            raise ClusterError(
                f"{store} also holds the jobs of {', '.join(others)}, which a restore would take back too. "
                "Stop all those clusters, and copy their directories and that folder together. "
                f"If one is gone for good, remove the files that bear its name from {MARKS} there"
            )
        return data_folders(deployment)
    if not list_services(directory):
        raise ClusterError(f"no cluster at {directory}, and none of its services; name one with --cluster")
    return _outermost(directory, service_folders(directory / SERVICES))


def _outermost(directory: Path, named: list[Path]) -> list[Path]:
    """The directory, and the real paths of those folders that lie neither in it nor in each other."""
    found = {path.resolve() for path in (directory, *named) if not path.is_file()}
    return [directory, *sorted(path for path in found - {directory.resolve()} if found.isdisjoint(path.parents))]


def stored_elsewhere(deployment: Deployment) -> list[str]:
    """The places that hold the deployment's data, and that erasing it leaves alone."""
    config, stores, directory = deployment.config, deployment.config.stores, deployment.directory
    places = list(map(str, data_folders(deployment)[1:]))
    erased = [directory / name for name in _names_in_use(deployment)]
    if other_users(directory, deployment.name):
        places.append(str(directory / CHECKPOINTS))
    if stores.s3:
        places.append(f"the bucket {stores.s3.bucket}")
    elif stores.checkpoints and not any(map(Path(stores.checkpoints).is_relative_to, erased)):
        places += [stores.checkpoints] * (stores.checkpoints not in places)
    if stores.etcd:
        places.append(f"the keys under {records_prefix(deployment, stores.etcd)} in etcd")
    if (shared := _shared_part(deployment)) and not shared.exists() and config.spread:
        places.append(f"{shared}, on the hosts that mount it,")
    if config.spread and len(hosts := {config.cloud.host, *config.controller_hosts, *config.store_hosts}) > 1:
        places.append(f"{directory} on each other host among {', '.join(sorted(hosts))}")
    if slurm := config.cloud.slurm:
        places.append(str(Path(slurm.folder, deployment.name).expanduser()))
    return places


def _shared_part(deployment: Deployment | None) -> Path | None:
    """The folder in `stores.shared` that has this deployment's random name, and its jobs' files."""
    return Path(shared, deployment.name) if deployment and (shared := deployment.config.stores.shared) else None


def erase(directory: Path) -> None:
    """Leaves whatever else the user keeps in the directory. It can be repeated if it is cut short."""
    if not is_unfinished(directory):
        (directory / RECORD).rename(directory / UNFINISHED)
        disk.sync(directory)
    _remove_ours(directory)
    with contextlib.suppress(OSError):
        directory.rmdir()


def _remove_ours(directory: Path) -> None:
    deployment = read_deployment(directory, UNFINISHED)
    names = _names_in_use(deployment) if deployment else OURS
    if deployment and (store := _folder_store(deployment.config)):
        with contextlib.suppress(BlobsError):  # as if it is full or gone
            marks.note_erased(store, deployment.name)
    try:
        if shared := _shared_part(deployment):
            _remove(shared)
        if CHECKPOINTS in names and not other_users(directory, deployment.name if deployment else None):
            _remove(directory / CHECKPOINTS)  # first, since the records show whose its jobs are
        for name in names:
            if name != CHECKPOINTS:
                _remove(directory / name)
    except OSError as error:
        raise ClusterError(
            f"cannot erase {error.filename}: {error.strerror}. Then run `{erase_command(directory)}`"
        ) from None


def _remove(path: Path) -> None:
    """Follows no link. A volume that is mounted here is emptied, and stays."""
    if path.is_symlink() or not path.is_dir():
        return path.unlink(missing_ok=True)
    make_writable(path)
    for child in path.iterdir():
        if child.name != "lost+found":
            _remove(child)
    try:
        path.rmdir()
    except OSError as error:
        if error.errno != errno.EBUSY and not _is_emptied_volume(path):
            raise


def _is_emptied_volume(path: Path) -> bool:
    """Whether it holds no file, and is only there because a volume is mounted at it or below it."""
    found = list(os.walk(path))
    return any(os.path.ismount(folder) for folder, _, _ in found) and not any(names for _, _, names in found)
