"""Injects single faults into a cluster, and records in the history each one that took effect."""

import asyncio
import contextlib
import functools
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from ebbtide.base import linux
from ebbtide.base.history import History
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cluster import Cluster, Service
from ebbtide.cluster.layout import plan_store_members
from ebbtide.cluster.processes import Process, identify, marked
from ebbtide.cluster.services import locked
from ebbtide.lab.audit.capacity import refusals
from ebbtide.protocol.api import TaskView
from tests.store.rig import wait_until_ready

SLOTS = 4  # on each machine of the campaign's own cluster
STORES_READY_S = 180.0


class Injector:
    """Has a method for each kind of fault. Faults on services return once healed. Durations are in real seconds."""

    def __init__(self, cluster: Cluster, history: History) -> None:
        self.injected: Counter[str] = Counter()
        self.problems: list[str] = []
        self.cluster, self.history = cluster, history
        self._speed = cluster.config.speed

    def cloud(self, call: Callable):
        async def ask():
            provider = SimulatedProvider(self.cluster.provider, self.cluster.name)
            try:
                return await call(provider)
            finally:
                await provider.close()

        return asyncio.run(ask())

    def strike(self, fault: m.Fault) -> bool:
        return self.cloud(lambda provider: provider.strike(fault))

    def task(
        self, what: str, job: str, task: TaskView, for_s: float = 0.0, aimed: bool = False, name: str = ""
    ) -> bool:
        """Injects a fault into a task's process or its machine. To be paused, a process must be on this host.

        `name`, if given, is recorded in place of `what`.
        """
        at, lasting_s = time.time(), for_s * self._speed
        if what in ("pause_worker", "pause_coordinator"):
            process = identify(task.pid)
            if landed := process is not None and self._owns(process):
                process.send(signal.SIGSTOP)
                threading.Timer(for_s, process.send, [signal.SIGCONT]).start()
        elif what == "kill_rank":
            landed = self._kill_rank(task.pid)
        else:
            faults = {
                "kill_machine": m.KillMachine(task.machine),
                "pause_machine": m.PauseMachine(task.machine, lasting_s),
                "isolate_machine": m.IsolateMachine(task.machine, lasting_s),
                "preempt": m.Preempt(task.machine, lasting_s),
            }
            landed = self.strike(faults.get(what) or m.KillWorker(task.machine, task.pid))
        if landed:
            self.record(name or what, at, task.machine, job if aimed else None, jobs=[job], for_s=for_s, seat=task.seat)
        return landed

    def local_worker(self, what: str, job: str, task: TaskView, for_s: float) -> bool:
        """Kills or pauses a worker on this host directly, which is faster than asking the cloud."""
        if what == "pause_worker":
            return self.task(what, job, task, for_s, aimed=True)
        at = time.time()
        if landed := self.kill(task.pid):
            self.record(what, at, task.machine, job, jobs=[job], for_s=0.0, seat=task.seat)
        return landed

    def kill(self, pid: int) -> bool:
        """Kills a process on this host, if it is one of the cluster's."""
        process = identify(pid)
        if landed := process is not None and self._owns(process):
            process.send(signal.SIGKILL)
        return landed

    def service(self, what: str, service: Service, for_s: float, aim: str | None = None, name: str = "") -> None:
        """`what` begins with kill or pause; or, for a store member, empty or old, which is the disk it returns with."""
        how, at = what.partition("_")[0], time.time()
        if how == "pause":
            service.pause()
        else:
            self._kill([process for process in marked(self.cluster.name) if process.group == service.pid])
        self.record(name or what, at, service.name, aim, for_s=for_s)
        time.sleep(for_s)
        if how in ("empty", "old"):
            self._spoil_disk(service, how)
        service.resume()
        service.start()
        self.history.note("healed", victim=service.name)

    def outage(self, members: list[Service], for_s: float, aim: str | None = None) -> None:
        """Pauses most of a store at once, so that everyone else is cut off from it."""
        at = time.time()
        for member in members:
            member.pause()
        self.record(f"outage_{members[0].kind}", at, None, aim, for_s=for_s)
        time.sleep(for_s)
        for member in members:
            member.resume()

    def leaderless(self, for_s: float) -> None:
        """Kills every controller for `for_s`, and near the end half of the coordinators that have saved meanwhile.

        What their jobs saved is then known only to the store, so the next leader has to adopt it.
        """
        at, controllers = time.time(), self.cluster.services("controller")
        groups = {controller.pid for controller in controllers}
        self._kill([process for process in marked(self.cluster.name) if process.group in groups])
        self.record("kill_controllers", at, None, for_s=for_s)
        since = time.time()  # on a busy host the kill takes seconds, in which other lanes replace coordinators
        time.sleep(for_s - 2.0)
        savers = {offer["pid"]: offer for offer in self.recorded("coordinator", "offer", since)}
        for one in [one for pid, one in savers.items() if identify(pid)][::2]:
            task = TaskView(one["seat"], "coordinator", one["machine"], "", one["pid"], "member")
            self.task("kill_coordinator", one["job"], task)
        time.sleep(2.0)
        for controller in controllers:
            controller.start()
        self.history.note("healed", victim="controllers")

    def copy_disk(self, member: Service) -> None:
        """As a crash at this moment would leave it, for an `old` fault later on."""
        disk = member.folder / "data"
        shutil.rmtree(disk.with_name("old"), ignore_errors=True)
        member.pause()
        try:
            time.sleep(0.2)  # a thread stops only on leaving the kernel
            subprocess.run(["cp", "-a", "--sparse=always", disk, disk.with_name("old")], check=True)
        finally:
            member.resume()

    def blackout(self, aim: str | None = None, disks: Sequence[tuple[Service, str]] = ()) -> None:
        """Kills every process of the deployment and starts its services again, some on an empty or old disk."""
        at = time.time()
        self._kill(marked(self.cluster.name))
        self.record("kill_cluster", at, None, aim, disks={member.name: how for member, how in disks})
        while strays := marked(self.cluster.name):  # forked meanwhile
            self._kill(strays)
        for member, how in disks:
            self._spoil_disk(member, how)
        self.cluster.start()
        self.history.note("healed", victim=None)

    def await_stores(self) -> None:
        """Slow stores fail the campaign, but it goes on, since every answer is still worth checking."""
        stores = plan_store_members(self.cluster.config)
        try:
            wait_until_ready(stores, STORES_READY_S)
        except TimeoutError as error:
            self.problems.append(str(error))
            wait_until_ready(stores, 3 * STORES_READY_S)

    def record(self, what: str, at: float, victim: str | None, aim: str | None = None, **facts: object) -> None:
        self.injected[what] += 1
        self.history.note("fault", what=what, at=at, by=time.time(), victim=victim, handoff=aim, **facts)

    def recorded(self, role: str, kind: str, /, since: float = 0.0, **facts: object) -> list[dict]:
        """Lines of the history so far, oldest first. Each has the facts of its file's first line too."""
        found = []
        for path in self.cluster.history.glob(f"{role}-*.jsonl"):
            if path.stat().st_mtime > since - 1.0:
                events = msgspec.json.Decoder().decode_lines(path.read_bytes().rpartition(b"\n")[0])
                found += [events[0] | event for event in events if event["e"] == kind and event["t"] > since]
        return sorted((event for event in found if facts.items() <= event.items()), key=lambda event: event["t"])

    def was_refused(self) -> bool:
        """Whether the cloud has yet refused a launch. Until then the audit's `keeps-running` has nothing to examine."""
        return bool(refusals(self.recorded("cloud", "launch")))

    def files(self, role: str, **who: object) -> list[Path]:
        """The history's files whose first lines have these facts."""
        found = []
        for path in self.cluster.history.glob(f"{role}-*.jsonl"):
            with contextlib.suppress(msgspec.DecodeError):  # it has only just been made
                found += [path] * (who.items() <= head(path).items())
        return found

    def _kill_rank(self, worker_pid: int) -> bool:
        """Kills one of the processes that this worker traces."""
        if not ((worker := identify(worker_pid)) and self._owns(worker)):
            return False
        for pid in linux.with_descendants(worker_pid):
            with contextlib.suppress(OSError):  # it has ended meanwhile
                if (rank := identify(pid)) and "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text():
                    rank.send(signal.SIGKILL)
                    return True
        return False

    def _spoil_disk(self, member: Service, how: str) -> None:
        disk = member.folder / "data"
        with locked(member.folder):  # which its server holds until it is quite gone
            shutil.rmtree(disk)
            if how == "old":
                disk.with_name("old").rename(disk)

    def _kill(self, processes: list[Process]) -> None:
        for process in processes:
            process.send(signal.SIGKILL)
        for process in processes:
            process.wait(10.0)

    def _owns(self, process: Process) -> bool:
        with contextlib.suppress(OSError), open(f"/proc/{process.pid}/environ", "rb") as environment:
            return f"={self.cluster.name}\0".encode() in environment.read()
        return False


@functools.cache
def head(path: Path) -> dict:
    """The first line of a history's file, which says who writes it."""
    with path.open("rb") as file:
        return msgspec.json.decode(file.readline())
