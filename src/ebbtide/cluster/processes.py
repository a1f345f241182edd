"""Finds and signals processes without ever hitting one that merely reuses a pid."""

import contextlib
import os
import select
import signal
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
from msgspec import Struct

from ebbtide.base import linux
from ebbtide.job.process import supervisor

MARK_VARIABLE = "EBBTIDE_DEPLOYMENT"
SUPERVISORS_S = 10.0  # how long the tasks' supervisors have to clean up after their machines


class Process(Struct, frozen=True):
    """Identifies one process. The kernel reuses pids, but within one boot never with the same start time."""

    pid: int
    started: int  # clock ticks after boot
    boot: str

    @property
    def alive(self) -> bool:
        return identify(self.pid) == self

    @property
    def group(self) -> int | None:
        try:
            return os.getpgid(self.pid)
        except ProcessLookupError:
            return None

    def listens_on(self, port: int) -> bool:
        """Whether this very process does. That the port answers may be due to another program which has taken it."""
        try:
            sockets = psutil.Process(self.pid).net_connections("tcp")
        except psutil.NoSuchProcess:
            return False
        except psutil.AccessDenied:  # another user has started it, and has seen to that
            return True
        return any(one.status == psutil.CONN_LISTEN and one.laddr[1] == port for one in sockets)

    def send(self, number: signal.Signals) -> None:
        """Does nothing if the process has gone."""
        with self._pinned() as descriptor, contextlib.suppress(ProcessLookupError):
            if descriptor is not None:
                linux.pidfd_send_signal(descriptor, number)

    def wait(self, timeout_s: float) -> bool:
        """Whether it has ended in time, and so has let go of its ports and locks."""
        with self._pinned() as descriptor:
            if descriptor is None:
                return True
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            return bool(poller.poll(max(0.0, timeout_s) * 1000))

    def describe(self) -> str:
        try:
            words = Path(f"/proc/{self.pid}/cmdline").read_text(errors="replace").split("\0")
        except OSError:
            words = []
        return f"process {self.pid} ({' '.join(words).strip()[:120]})"

    @contextlib.contextmanager
    def _pinned(self) -> Iterator[int | None]:
        """A descriptor stays with its process, so checking after opening it leaves no gap for the pid to be reused."""
        try:
            descriptor = linux.pidfd_open(self.pid)
        except OSError:  # gone, or the number now names a thread
            yield None
            return
        try:
            yield descriptor if identify(self.pid, zombies=True) == self else None
        finally:
            os.close(descriptor)


def identify(pid: int, *, zombies: bool = False) -> Process | None:
    try:
        fields = linux.status_fields(pid)
    except (FileNotFoundError, ProcessLookupError):
        return None
    if fields[0] in (b"Z", b"X") and not zombies:
        return None
    return Process(pid, int(fields[19]), Path("/proc/sys/kernel/random/boot_id").read_text().strip())


def marked(deployment: str) -> list[Process]:
    """Every process on this host that descends from a service of the deployment, orphans included."""
    found = []
    for pid in sorted(set(psutil.pids()) - {os.getpid()}):
        with contextlib.suppress(OSError, psutil.Error):  # it has ended meanwhile, or is another user's
            if (process := identify(pid)) and psutil.Process(pid).environ().get(MARK_VARIABLE) == deployment:
                found.append(process)
    return found


def await_supervisors(deployment: str) -> None:
    """Call it before killing what is left, since only a task's supervisor finds a daemon that has lost the mark."""
    deadline = time.monotonic() + SUPERVISORS_S
    for process in marked(deployment):
        with contextlib.suppress(OSError, psutil.Error):  # it has ended meanwhile
            if psutil.Process(process.pid).name() == supervisor.NAME:
                process.wait(deadline - time.monotonic())
