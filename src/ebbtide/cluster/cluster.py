"""Starts, finds and stops a whole deployment."""

import errno
import math
import os
import socket
import time
import urllib.parse
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Self

import msgspec

from ebbtide.base.cluster_files import RECORDS
from ebbtide.client.calls import PATIENCE_S
from ebbtide.cluster.config import ClusterConfig, anchored, check
from ebbtide.cluster.deployment import (
    Deployment,
    erase_command,
    first_port,
    is_erased,
    is_unfinished,
    plan_deployment,
    read_deployment,
)
from ebbtide.cluster.errors import ClusterError
from ebbtide.cluster.handle import Handle
from ebbtide.cluster.ports import is_free
from ebbtide.cluster.services import SETTINGS, Service, locked
from ebbtide.cluster.shutdown import Shutdown, UnsavableError, shut_down
from ebbtide.store import disk, sqlite
from ebbtide.store.records import RecordsError
from ebbtide.store.servers.settings import MemberStatus
from ebbtide.transport import handshake

READY_S = 90.0  # without progress
CHECKING_S = 20.0  # how long `up` waits for a Garage node that answers already, and is still checking its disk
POLL_S = 0.05
PORT_TRIES = 5

ShowProgress = Callable[[str], None]
_CLOUD_ANSWERS_S = 2.0


def _quiet(_: str) -> None:
    return None


class Cluster(Handle):
    """A deployment that can be started and stopped."""

    def __init__(self, deployment: Deployment, changed: Collection[str] = ()) -> None:
        """`changed` names the services whose settings have just been rewritten."""
        super().__init__(deployment)
        # The services that `up` found running on older settings.
        self.outdated = [one.name for one in self.services() if one.name in changed and one.running] if changed else []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        try:
            self.down()
        except UnsavableError:  # nothing may outlive the `with` block, but its owner must hear of the loss
            with self.client() as client:
                client.teardown(0, save=False)
            self.down()
            raise

    def warning(self, service: Service) -> str | None:
        """What the operator should know of a service, such as a full disk or what a store member is waiting for."""
        if service.kind == "controller" and (health := self.health(service)):
            return "; ".join(health.warnings) or None
        local = service in self.local_services()
        if service.kind in ("etcd", "garage") and (service.running or not local):
            standing = self._standing(service)
            return standing.warning or (None if standing.ready else standing.detail)
        if service.kind == "cloud" and (service.running or not local) and (warning := self._cloud_warning()):
            return warning
        if service.kind == "reaper" and service.running and (warning := self._provider_warning()):
            return warning
        if service.kind == "roster" and not local and not _listens(service):
            return f"it does not answer at {service.address}"
        return service.disk_warning() if local else None

    def _provider_warning(self) -> str | None:
        import asyncio

        return asyncio.run(self.provider.warning()) if self.config.cloud.table else None

    def _cloud_warning(self) -> str | None:
        from ebbtide.cloud.provider import CloudError

        try:
            return self.ask_simulated_cloud(lambda cloud: cloud.status(), _CLOUD_ANSWERS_S).warning
        except (CloudError, TimeoutError):  # the service's own state shows that
            return None

    def leader(self, timeout_s: float = PATIENCE_S) -> Service:
        """The active controller. One that has just woken from a pause may not yet know that it was replaced."""
        deadline = time.monotonic() + timeout_s
        while True:
            claims = [(self.health(service), service) for service in self.services("controller")]
            if leading := [(health.leader or 0, service) for health, service in claims if health and health.leading]:
                return max(leading, key=lambda claim: claim[0])[1]
            if time.monotonic() >= deadline:
                raise ClusterError(f"no controller took the lead within {timeout_s:g} s")
            time.sleep(POLL_S)

    def start(self, report: ShowProgress = _quiet) -> None:
        """Starts whatever is not running, and returns once the cluster takes jobs."""
        services = self.local_services()
        if elsewhere := [service for service in self.services() if service.manifest.host and service not in services]:
            raise ClusterError(
                f"{elsewhere[0].name} belongs on {elsewhere[0].manifest.host}. The settings are in {self.directory}: "
                "copy each service's folder to its host, and run `ebbtide serve NAME` there"
            )
        if self.config.uses_sqlite:
            try:
                sqlite.check_folder(self.directory / RECORDS)
            except RecordsError as error:
                raise ClusterError(str(error)) from None
        if not any(service.running for service in services):
            self._check_ports()
        began = time.monotonic()
        for service in services:
            service.start()
        for service in sorted(services, key=lambda service: service.kind == "controller"):
            report(f"waiting for {service.name}")
            self._await_ready(service, services, answering_from=began + CHECKING_S)
        self._await_leader(services, report)

    def restart(self, services: list[Service], report: ShowProgress = _quiet) -> None:
        """One at a time, each ready before the next goes. The leader is last, so that leadership moves only once."""
        local = self.local_services()
        if elsewhere := [service for service in services if service not in local]:
            raise ClusterError(
                f"{elsewhere[0].name} runs on another host; restart services there, one at a time, "
                "ending with the one that `ebbtide services` shows as leading"
            )
        self.check_release()
        with locked(self.directory):
            for service in sorted(services, key=lambda service: service.kind == "controller" and self._leads(service)):
                report(f"restarting {service.name}")
                service.restart()
                self._await_ready(service, [service])
            self._await_leader(services, report)

    def down(self, *, erase: bool = False, report: ShowProgress = _quiet) -> Shutdown:
        """Leaves no machine and no process, or raises `ClusterError` to name what is left."""
        if not self.directory.exists():
            return Shutdown()
        with locked(self.directory):
            return Shutdown() if is_erased(self.directory) else shut_down(self, erase, report)

    def check_release(self) -> None:
        """Raises `ClusterError` if it runs a release whose agents this one's controllers could not talk to."""
        from ebbtide.control.settings import StoredSettings

        for controller in self.services("controller") if any(one.running for one in self.services()) else ():
            stored = msgspec.json.decode((controller.folder / SETTINGS).read_bytes(), type=StoredSettings)
            health = self.health(controller) if controller.running else None
            if stored.is_outdated or (health and health.link_version != handshake.VERSION):
                raise ClusterError(
                    f"the cluster at {self.directory} still runs another release of Ebbtide. Stop it with that "
                    "release's `ebbtide down`, which saves its jobs, and then run `ebbtide up` with this one"
                )

    def _check_ports(self) -> None:
        used = self.deployment.ports[1:] if self.config.cloud.table else self.deployment.ports
        if self.config.first_port and (taken := [port for port in used if not is_free(port)]):
            raise ClusterError(f"another program has port {taken[0]}; end that, or choose another `first_port`")

    def _leads(self, controller: Service) -> bool:
        health = self.health(controller)
        return health is not None and health.leading

    def _await_ready(self, service: Service, watched: list[Service], answering_from: float = math.inf) -> None:
        """From the time `answering_from`, it is enough for a store member to answer."""
        if service.kind == "controller":
            self._await(lambda: self.health(service) is not None and _has_its_port(service), watched, service)
        elif service.kind in ("cloud", "roster"):
            self._await(lambda: _listens(service) and _has_its_port(service), watched, service)
        elif service.kind in ("etcd", "garage"):
            status = MemberStatus(False, "")

            def is_ready() -> bool:
                nonlocal status
                status = self._standing(service)
                # One alone may only be waiting for others that have been told to accept the loss.
                if status.needs_operator and all(
                    self._standing(one).needs_operator for one in self.services(service.kind)
                ):
                    raise ClusterError(f"{service.name} has {status.detail}")
                return status.ready or (status.answers and time.monotonic() >= answering_from)

            self._await(is_ready, watched, service, lambda: status.progress)

    def _standing(self, store_member: Service) -> MemberStatus:
        from ebbtide.cluster.layout import plan_store_members
        from ebbtide.store.servers.ready import member_status

        stores = plan_store_members(self.config)
        return member_status(stores, next(member for member in stores.members if member.name == store_member.name))

    def _await_leader(self, watched: list[Service], report: ShowProgress) -> None:
        report("waiting for a controller to lead")
        controllers = self.services("controller")

        def has_leader() -> bool:
            healths = list(map(self.health, controllers))
            if all(causes := [health.unusable_records if health else None for health in healths]):
                raise ClusterError(f"no controller can lead: {causes[0]}")
            return any(health and health.leading for health in healths)

        self._await(has_leader, watched, controllers[0])

    def _await(
        self,
        ready: Callable[[], bool],
        watched: list[Service],
        subject: Service,
        progress: Callable[[], int] = lambda: 0,
    ) -> None:
        deadline, furthest = time.monotonic() + READY_S, 0
        while True:
            done = ready()
            if progress() > furthest:
                deadline, furthest = time.monotonic() + READY_S, progress()
            for service in watched:
                if not service.running:
                    raise ClusterError(f"{service.name} did not start: {service.last_log_line()}")
            if done:
                return
            if time.monotonic() >= deadline:
                cause = subject.last_log_line()
                if warning := self.warning(subject):
                    cause = f"{warning}; {cause}"
                where = f" at {subject.address}" if subject.address else ""
                raise ClusterError(f"{subject.name} was not ready{where} within {READY_S:g} s: {cause}")
            time.sleep(POLL_S)


def _has_its_port(service: Service) -> bool:
    process = service.process
    return process is not None and process.listens_on(urllib.parse.urlsplit(service.address or "").port or 0)


def _listens(service: Service) -> bool:
    url = urllib.parse.urlsplit(service.address or "")
    try:
        with socket.create_connection((url.hostname, url.port or 0), timeout=1):
            return True
    except OSError:
        return False


def configure(config: ClusterConfig) -> Cluster:
    """Writes every service's settings and credentials, and starts nothing."""
    from ebbtide.cluster.layout import FolderWriter  # brings in cryptography, which most commands do without

    config = anchored(config, Path.cwd())
    check(config)
    disk.make_folder(Path(config.directory))
    with locked(Path(config.directory)):
        deployment = plan_deployment(config)
        changed = FolderWriter(deployment).write()
    return Cluster(deployment, changed)


def up(config: ClusterConfig, report: ShowProgress = _quiet) -> Cluster:
    """Starts a deployment on this host, or whichever of its services have stopped."""
    if existing := read_deployment(Path(config.directory).expanduser()):
        Cluster(existing).check_release()
    new = existing is None
    if new and config.replicated and not config.spread:
        _require_servers(config)
    tries_left = PORT_TRIES if first_port(config) is None else 1
    while True:
        cluster = configure(config)
        try:
            return _start(cluster, report)
        except ClusterError as error:
            # Only a service's own bind shows that a port is free. Ports can move while every service is stopped.
            tries_left -= 1
            is_stopped = not any(service.running for service in cluster.services())
            if tries_left and is_stopped and _has_lost_a_port(cluster, error):
                if new:  # nothing is stored yet, and a new etcd cannot move
                    cluster.down(erase=True)
            elif new and not cluster.config.spread:
                afresh = f"To start afresh with other settings: {erase_command(cluster.directory)}"
                raise ClusterError(f"{error}. {afresh}") from None
            else:
                raise


def _has_lost_a_port(cluster: Cluster, error: ClusterError) -> bool:
    """The other program may have let go of the port since, and then only the service's last words show the cause."""
    from ebbtide.cluster.layout import taken_store_ports

    is_named = os.strerror(errno.EADDRINUSE).lower() in str(error).lower()
    return is_named or bool(taken_store_ports(cluster.config)) or not all(map(is_free, cluster.deployment.ports))


def _require_servers(config: ClusterConfig) -> None:
    """Before anything is written, since a deployment that was made replicated stays so."""
    from ebbtide.store.servers.programs import LaunchError, find_etcd, find_garage

    try:
        find_etcd()
        if not config.stores.s3:
            find_garage()
    except LaunchError as error:
        raise ClusterError(str(error)) from None


def _start(cluster: Cluster, report: ShowProgress) -> Cluster:
    with locked(cluster.directory):
        stopped = [service for service in cluster.services() if not service.running]
        try:
            cluster.start(report)
        except BaseException:
            for service in stopped:  # what already ran may have jobs, and is left alone
                service.stop()
            raise
    return cluster


def attach(directory: Path | str) -> Cluster:
    """A deployment that already exists, whether its services run here, elsewhere or not at all."""
    if Path(directory).is_file():
        raise ClusterError(f"this needs the cluster's whole directory, and {directory} is a file")
    deployment = read_deployment(Path(directory))
    if is_unfinished(Path(directory)):
        raise ClusterError(f"the cluster at {directory} is half made or half erased; run `{erase_command(directory)}`")
    if deployment is None:
        raise ClusterError(f"no cluster at {directory}; start one with `ebbtide up`, or name one with --cluster")
    if deployment.directory != Path(directory).resolve():
        raise ClusterError(f"this deployment was made in {deployment.directory}, and works only there; move it back")
    return Cluster(deployment)
