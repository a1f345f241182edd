"""One service of a deployment: a folder that holds all it needs, and the process that runs from it."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, NoReturn

import msgspec
from msgspec import Struct

from ebbtide.base.cluster_files import SERVICE_MANIFEST, SERVICES
from ebbtide.base.diskspace import full_disk_warning
from ebbtide.cluster.errors import ClusterError
from ebbtide.cluster.processes import MARK_VARIABLE, Process, identify, marked

Kind = Literal["etcd", "garage", "cloud", "cloud-host", "roster", "controller", "reaper"]

SETTINGS = "settings.json"
STOP_S = 10.0
KILL_S = 10.0
_RECORD_BYTES = 128  # every record of a process is padded to this length

# Runs its arguments once it has read a byte, and ends if its input is closed first.
_GATE = [sys.executable, "-ISc", "import os, sys; os.read(0, 1) and os.execv(sys.argv[1], sys.argv[1:])"]

_children: dict[int, subprocess.Popen[bytes]] = {}  # those that this process started, and must reap


class Manifest(Struct, frozen=True):
    """The contents of a service's service.json: what the service is, and how to run it."""

    name: str
    kind: Kind
    deployment: str
    host: str | None  # None: on any number of hosts
    module: str  # run as `python -m MODULE settings.json`
    address: str | None = None  # where it answers
    format: Literal[1] = 1


@dataclass(unsafe_hash=True)
class Service:
    """Starts, signals and stops one service. The methods act on this host alone, and each is safe to repeat."""

    folder: Path

    def __post_init__(self) -> None:
        self.folder = folder = self.folder.absolute()
        self.log = self.folder / "log"
        self._record = self.folder / "process.json"
        try:
            self.manifest = msgspec.json.decode((folder / SERVICE_MANIFEST).read_bytes(), type=Manifest)
        except msgspec.DecodeError as error:
            raise ClusterError(f"cannot read {folder / SERVICE_MANIFEST}: {error}") from None
        self.name, self.kind, self.address = self.manifest.name, self.manifest.kind, self.manifest.address

    @property
    def process(self) -> Process | None:
        """None unless it is running."""
        try:
            process = msgspec.json.decode(self._record.read_bytes(), type=Process)
        except (FileNotFoundError, msgspec.DecodeError):  # only a power loss tears it, and that ends the process too
            return None
        if process.alive:
            return process
        if (child := _children.get(process.pid)) and child.poll() is not None:
            _children.pop(process.pid, None)
        return None

    @property
    def running(self) -> bool:
        return self.process is not None

    @property
    def has_run(self) -> bool:
        return self._record.exists()

    @property
    def pid(self) -> int | None:
        process = self.process
        return process.pid if process else None

    def start(self) -> None:
        """In the background, in a session of its own. It returns before the service is ready.

        The process waits until it is recorded, so however this call is cut short, no service runs that cannot be found.
        """
        with self._start_lock():
            if self.running:
                return
            gate, opener = os.pipe()
            with open(gate, "rb"), open(opener, "wb", buffering=0) as go, self.log.open("ab") as log:
                child = subprocess.Popen(
                    [*_GATE, *self._command()],
                    env=self._environment(),
                    cwd=self.folder,
                    stdin=gate,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )
                _children[child.pid] = child
                try:
                    self._record_process(child.pid)
                except OSError as error:
                    raise ClusterError(f"cannot start {self.name}: {self._record}: {error.strerror}") from None
                go.write(b"\n")

    def run_in_foreground(self, *arguments: str) -> NoReturn:
        """Turns this process into the service, so that a launcher's signals and exit codes pass straight through."""
        with self._start_lock():
            if process := self.process:
                raise ClusterError(f"{self.name} is already running, as process {process.pid}")
            self._record_process(os.getpid())
        environment = self._environment()
        os.chdir(self.folder)
        os.execve(sys.executable, [*self._command(), *arguments], environment)

    def stop(self) -> None:
        stop_all([self])

    def kill(self) -> None:
        if process := self.process:
            process.send(signal.SIGKILL)
            if not process.wait(KILL_S) or self.running:
                raise ClusterError(f"{self.name} outlived SIGKILL, as {process.describe()}")

    def pause(self) -> None:
        for process in self._process_group():
            process.send(signal.SIGSTOP)

    def resume(self) -> None:
        for process in self._process_group():
            process.send(signal.SIGCONT)

    def restart(self) -> None:
        self.stop()
        self.start()

    def disk_warning(self) -> str | None:
        return full_disk_warning(self.name, {"log": self.folder})

    def last_log_line(self) -> str:
        """Why the service may have failed, for a message to the operator."""
        if warning := self.disk_warning():
            return f"{warning} ({self.log})"
        with contextlib.suppress(FileNotFoundError), self.log.open("rb") as log:
            log.seek(max(0, log.seek(0, os.SEEK_END) - 2000))
            if lines := log.read().decode(errors="replace").strip().splitlines():
                return f"{lines[-1].strip()} (see {self.log})"
        return f"it said nothing in {self.log}"

    def _process_group(self) -> list[Process]:
        """Its process group: a store's launcher with its server, but the simulated cloud without its machines."""
        leader = self.process
        if leader is None:
            return []
        return [
            leader,
            *(each for each in marked(self.manifest.deployment) if each != leader and each.group == leader.pid),
        ]

    def _start_lock(self) -> contextlib.AbstractContextManager[None]:
        lock = self.folder / "start.lock"  # not the folder itself, which a store's launcher holds while it runs
        lock.touch(mode=0o600)
        return locked(lock)

    def _command(self) -> list[str]:
        return [sys.executable, "-m", self.manifest.module, str(self.folder / SETTINGS)]

    def _environment(self) -> dict[str, str]:
        environment = {**os.environ, MARK_VARIABLE: self.manifest.deployment, "PYTHONUNBUFFERED": "1"}
        environment["OPENBLAS_NUM_THREADS"] = "1"  # or importing NumPy spins for 0.1 s on every core
        if paths := environment.get("PYTHONPATH"):  # the service runs in another folder
            environment["PYTHONPATH"] = os.pathsep.join(map(os.path.abspath, paths.split(os.pathsep)))
        return environment

    def _record_process(self, pid: int) -> None:
        """Overwrites the record in place, which takes no new space, so that a service can start on a full disk."""
        with open(os.open(self._record, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as record:
            record.write(msgspec.json.encode(identify(pid, zombies=True)).ljust(_RECORD_BYTES))


def stop_all(services: Sequence[Service]) -> None:
    """Asks them all to end, once each, since a second signal could cut a clean exit short. Kills those that do not."""
    for service in services:
        if process := service.process:
            process.send(signal.SIGTERM)
            service.resume()
    deadline = time.monotonic() + STOP_S
    for service in services:
        if process := service.process:
            process.wait(deadline - time.monotonic())
        service.kill()


@contextlib.contextmanager
def locked(path: Path) -> Iterator[None]:
    """Makes commands that run at once take turns."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def list_services(directory: Path, kind: Kind | None = None) -> list[Service]:
    services = [Service(path.parent) for path in sorted(directory.glob(f"{SERVICES}/*/{SERVICE_MANIFEST}"))]
    return [service for service in services if kind in (None, service.kind)]


def find_service(directory: Path, name: str) -> Service:
    services = {service.name: service for service in list_services(directory)}
    if name not in services:
        known = f"it has {', '.join(services)}" if services else "write them with `ebbtide configure`"
        raise ClusterError(f"{directory} has no service called {name!r}; {known}")
    return services[name]


def all_stopped(directory: Path, kind: Kind) -> bool:
    """True only where that is certain: they all belong on loopback, and none of them runs."""
    services = list_services(directory, kind)
    return bool(services) and all(
        service.address and service.address.startswith("http://") and not service.running for service in services
    )
