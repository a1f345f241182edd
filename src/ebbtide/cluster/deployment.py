"""A deployment's directory: what was decided when it was made, and must hold for as long as it has data."""

import contextlib
import random
import secrets
import shutil
import socket
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct, structs

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.access import ACCESS_FILE
from ebbtide.cluster import ClusterError
from ebbtide.cluster.config import ClusterConfig
from ebbtide.cluster.services import SERVICES

RECORD = "deployment.json"
AUTHORITY = "authority.json"
CA_FILE = "ca.pem"
RECORDS = "records"
CHECKPOINTS = "checkpoints"
# All that Ebbtide ever puts in the directory. The record goes last, so that an interrupted erasure can be repeated.
OURS = (SERVICES, RECORDS, CHECKPOINTS, ACCESS_FILE, CA_FILE, AUTHORITY, RECORD)

SPREAD_FIRST_PORT = 7400
STORE_PORT_OFFSET = 20  # past the cloud's port and those of nine controllers
# Below the range that Linux gives to outgoing connections, one of which could take a stopped service's port.
FREE_PORTS = range(21_000, 32_000)  # the stores draw theirs from below, before any of these is bound


class Deployment(Struct, frozen=True):
    """The contents of deployment.json."""

    name: str  # tags its machines in the cloud, and its processes
    config: ClusterConfig
    ports: list[int]  # the cloud's, then each controller's API and link
    format: Literal[1, 2] = 2

    @property
    def directory(self) -> Path:
        return Path(self.config.directory)


def read_deployment(directory: Path) -> Deployment | None:
    try:
        deployment = msgspec.json.decode((directory / RECORD).read_bytes(), type=Deployment)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except msgspec.DecodeError as error:
        raise ClusterError(f"cannot read {directory / RECORD}: {error}") from None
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
        return Deployment(old.name, config, old.ports)
    for name in OURS:
        if (directory / name).exists():
            raise ConfigError(f"`directory` is {directory}, which already has a {name} of its own; name another")
    first = first_port(config)
    ports = list(range(first, first + wanted)) if first else _free_ports(wanted)
    return Deployment(f"ebbtide-{secrets.token_hex(6)}", config, ports)


def first_port(config: ClusterConfig) -> int | None:
    return config.first_port or (SPREAD_FIRST_PORT if config.spread else None)


def _check_same_shape(old: ClusterConfig, new: ClusterConfig) -> None:
    """Stored data, running machines and the bill all depend on these."""
    if old.directory != new.directory:
        raise ClusterError(f"this deployment was made in {old.directory}, and works only there; move it back")
    kept = {
        "replicated": (old.replicated, new.replicated),
        "speed": (old.speed, new.speed),
        "first_port": (old.first_port, new.first_port),
        "cloud.kind": (old.cloud.kind, new.cloud.kind),
        "cloud.slots_per_machine": (old.cloud.slots_per_machine, new.cloud.slots_per_machine),
        "controllers.count": (len(old.controller_hosts), len(new.controller_hosts)),
        "stores.hosts": (old.store_hosts, new.store_hosts),
        "stores.checkpoints": (old.stores.checkpoints, new.stores.checkpoints),
        "stores.s3.bucket": (old.stores.s3 and old.stores.s3.bucket, new.stores.s3 and new.stores.s3.bucket),
    }
    for key, (was, now) in kept.items():
        if was != now:
            raise ConfigError(
                f"`{key}` is {msgspec.json.encode(was).decode()} in the deployment at {old.directory}, and cannot "
                "change; use another directory, or start afresh after `ebbtide down --erase`"
            )


def _free_ports(count: int) -> list[int]:
    ports: list[int] = []
    for port in random.SystemRandom().sample(FREE_PORTS, len(FREE_PORTS)):
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports.append(port)
        if len(ports) == count:
            return ports
    raise ClusterError("found no free ports on this host; set `first_port`")


def erase(directory: Path) -> None:
    """Leaves whatever else the user keeps in the directory."""
    for name in OURS:
        if (path := directory / name).is_dir():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)
    with contextlib.suppress(OSError):
        directory.rmdir()
