"""Deals faults to a cluster, and records each one that landed."""

import asyncio
import contextlib
import functools
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from ebbtide.audit.capacity import refusals
from ebbtide.client import ClientError
from ebbtide.cloud.provider import CloudError
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cluster import Cluster, ClusterError, Service
from ebbtide.cluster.layout import plan_store_members
from ebbtide.cluster.processes import Process, identify, marked
from ebbtide.cluster.services import locked
from ebbtide.history import History
from ebbtide.protocol.api import Handoff, SeatView
from ebbtide.store.servers.ready import wait_until_ready

SLOTS = 4  # on each machine of the campaign's own cluster
STORES_READY_S = 180.0
ON_SEATS = {
    "kill_worker": 30,
    "kill_coordinator": 14,
    "pause_worker": 12,
    "pause_coordinator": 8,
    "kill_machine": 6,
    "pause_machine": 6,
    "isolate_machine": 8,
    "preempt": 3,
}
ON_CONTROLLERS = ("kill_controller", "pause_controller")
ON_STORES = ("kill", "pause", "empty", "old", "empty", "old", "outage")
HANDOFF_STEPS = ("prepare", "change", "declined", "succeeded", "broken")  # the first begins a handoff; the rest end it
FIRST_ORDER_S = 3.0  # the longest that a blow waits for a handoff that has been asked for
DROUGHT_S, LONGEST_DROUGHT_S = 8.0, 60.0  # it goes on until the campaign has had a launch refused
ON_HEARSAY = 0.25  # of the aimed blows go by the controller's report alone


class Injector:
    """One method a kind of fault. Those on services return once they are healed. Durations are real seconds."""

    def __init__(self, cluster: Cluster, history: History) -> None:
        self.dealt: Counter[str] = Counter()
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

    def seat(
        self, what: str, job: str, seat: SeatView, for_s: float = 0.0, aimed: bool = False, name: str = ""
    ) -> bool:
        """Strikes a seat's process, or its machine. A pause of one process needs it to be on this host.

        `name` is recorded in place of `what`.
        """
        at, lasting_s = time.time(), for_s * self._speed
        if what in ("pause_worker", "pause_coordinator"):
            process = identify(seat.pid)
            if landed := process is not None and self._owns(process):
                process.send(signal.SIGSTOP)
                threading.Timer(for_s, process.send, [signal.SIGCONT]).start()
        else:
            faults = {
                "kill_machine": m.KillMachine(seat.machine),
                "pause_machine": m.PauseMachine(seat.machine, lasting_s),
                "isolate_machine": m.IsolateMachine(seat.machine, lasting_s),
                "preempt": m.Preempt(seat.machine, lasting_s),
            }
            landed = self.strike(faults.get(what) or m.KillWorker(seat.machine, seat.pid))
        if landed:
            self.record(name or what, at, seat.machine, job if aimed else None, jobs=[job], for_s=for_s, seat=seat.seat)
        return landed

    def at_once(self, what: str, job: str, seat: SeatView, for_s: float) -> bool:
        """Kills or pauses a worker on this host, with no detour through the cloud."""
        if what == "pause_worker":
            return self.seat(what, job, seat, for_s, aimed=True)
        at = time.time()
        if landed := self.kill(seat.pid):
            self.record(what, at, seat.machine, job, jobs=[job], for_s=0.0, seat=seat.seat)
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

    def leaderless(self, for_s: float, coordinators: Sequence[tuple[str, SeatView]]) -> None:
        """Kills every controller for `for_s`, and near the end half of the `coordinators` that have saved meanwhile.

        What their jobs saved is then known only to the store, so the next leader has to adopt it.
        """
        at, controllers = time.time(), self.cluster.services("controller")
        groups = {controller.pid for controller in controllers}
        self._kill([process for process in marked(self.cluster.name) if process.group in groups])
        self.record("kill_controllers", at, None, for_s=for_s)
        time.sleep(for_s - 2.0)
        savers = {(offer["job"], offer["seat"]) for offer in self.recorded("coordinator", "offer", at)}
        for job, seat in [(job, seat) for job, seat in coordinators if (job, seat.seat) in savers][::2]:
            self.seat("kill_coordinator", job, seat)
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
        wait_until_ready(plan_store_members(self.cluster.config), STORES_READY_S)

    def record(self, what: str, at: float, victim: str | None, aim: str | None = None, **facts: object) -> None:
        self.dealt[what] += 1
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


class Storm:
    """Strikes in several lanes at once, each with its own seeded draws, until `enough` faults have landed."""

    def __init__(
        self,
        injector: Injector,
        seed: int,
        enough: int,
        *,
        local: bool,
        blackout_every: int,
        gap_s: float,
        outages_s: Sequence[float] = (),
    ) -> None:
        """`outages_s` are the lengths of the spells with no controller, which are spread evenly over the faults."""
        self._gap_s, self._outages_s = gap_s, outages_s
        self._injector, self._cluster = injector, injector.cluster
        self._client = self._cluster.client(0.0)
        self._enough, self._local, self._blackout_every = enough, local, blackout_every
        self._over = threading.Event()
        self._controllers, self._stores = threading.Lock(), threading.Lock()  # each is held while one is harmed
        lanes = [self._on_seats, self._on_seats, self._on_cloud]
        if local:
            lanes += [self._on_controllers, self._on_everything] + [self._on_stores] * self._cluster.config.replicated
        lanes += self._further_lanes() + [self._on_all_controllers] * bool(outages_s)
        self._threads = ThreadPoolExecutor(len(lanes))
        self._lanes = [
            self._threads.submit(self._repeat, lane, random.Random(f"{seed}/faults/{number}"))
            for number, lane in enumerate(lanes)
        ]

    def wait(self, timeout_s: float) -> bool:
        return self._over.wait(timeout_s)

    def heal(self) -> None:
        self._over.set()
        self._threads.shutdown()
        for lane in self._lanes:
            lane.result()

    def _further_lanes(self) -> list[Callable[[random.Random], None]]:
        return []

    def _repeat(self, lane: Callable[[random.Random], None], draw: random.Random) -> None:
        try:
            while not self._over.is_set() and self._injector.dealt.total() < self._enough:
                lane(draw)
        finally:
            self._over.set()

    @contextlib.contextmanager
    def _aiming(self) -> Iterator[None]:
        try:
            yield
        except (ClientError, CloudError, ClusterError):  # another lane has the controller or the cloud down
            self._over.wait(0.2)

    def _handoff(self, draw: random.Random, wait_s: float) -> Handoff | None:
        """Returns at some moment of the next handoff.

        The controller reports one as soon as it is asked for, but its first order waits for the newcomers and for a
        boundary. So most blows wait for the coordinator's own line. The others fall on the moments before and after.
        """
        with self._aiming():
            phase = draw.choice(["preparing", "switching", "switching"])
            delay_s = draw.choice([0.0, draw.uniform(0.0, 0.15)])
            if not (handoff := self._client.next_handoff(wait_s, resize_only=False, phase=phase)):
                return None
            if not self._local or draw.random() < ON_HEARSAY:
                time.sleep(delay_s)
                return handoff
            files = self._injector.files("coordinator", job=handoff.job, term=handoff.term)
            deadline = time.monotonic() + FIRST_ORDER_S * (phase == "preparing")
            while not {"prepare", "broken"} & latest_steps(files) and time.monotonic() < deadline:
                time.sleep(0.005)
            if phase == "preparing":  # the newcomers have processes by now
                handoff = msgspec.structs.replace(handoff, parties=self._client.seats(handoff.job))
            time.sleep(delay_s)
            return handoff if "prepare" in latest_steps(files) else None
        return None

    def _on_seats(self, draw: random.Random) -> None:
        (what,) = draw.choices(list(ON_SEATS), list(ON_SEATS.values()))
        if what in ("pause_worker", "pause_coordinator") and not self._local:
            return
        # Short spells end before anyone notices, and long ones after the victim has been given up.
        for_s = draw.choice([draw.uniform(0.1, 2.0), draw.uniform(0.1, 2.0), draw.uniform(3.5, 8.0)])
        role = "coordinator" if what.endswith("coordinator") else "worker"
        with self._aiming():
            if aimed := draw.random() < 0.85:
                if (handoff := self._handoff(draw, 2.0)) is None:
                    return
                job, seats = handoff.job, handoff.parties
            elif jobs := [job.id for job in self._client.jobs(["running", "recovering"])]:
                job = draw.choice(jobs)
                seats = self._client.seats(job)
            else:
                self._over.wait(0.2)
                return
            seats = [seat for seat in seats if seat.role == role and seat.pid and seat.state != "lost"]
            movers = [seat for seat in seats if seat.state != "member"]
            if seats and self._injector.seat(
                what, job, draw.choice(draw.choice([movers or seats, seats])), for_s, aimed
            ):
                self._over.wait(draw.uniform(0.0, 2 * self._gap_s))

    def _on_controllers(self, draw: random.Random) -> None:
        if self._over.wait(draw.uniform(8.0, 25.0)):
            return
        what, for_s = draw.choice(ON_CONTROLLERS), draw.choice([0.5, 3.0, 9.0])
        with self._controllers, self._aiming():
            leader = self._cluster.leader(0.0)
            handoff = self._handoff(draw, 3.0)
            self._injector.service(what, leader, for_s, handoff and handoff.job)

    def _on_all_controllers(self, draw: random.Random) -> None:
        dealt, planned = self._injector.dealt, len(self._outages_s)
        done = dealt["kill_controllers"]
        if self._over.wait(0.5) or done == planned or dealt.total() < (done + 0.7) * self._enough / (planned + 0.5):
            return
        with self._controllers, self._aiming():
            jobs = [job.id for job in self._client.jobs(["starting", "running", "recovering"])]
            seats = [(job, seat) for job in jobs for seat in self._client.seats(job)]
            if coordinators := [(job, seat) for job, seat in seats if seat.role == "coordinator" and seat.pid]:
                self._injector.leaderless(self._outages_s[done], coordinators)

    def _on_stores(self, draw: random.Random) -> None:
        """One disk at a time, since the stores promise no more."""
        member = self._cluster.service(f"{draw.choice(['etcd', 'garage'])}-{draw.randrange(3)}")
        how, for_s = draw.choice(ON_STORES), draw.uniform(0.2, 6.0)
        if self._over.wait(draw.uniform(0.5, 3.0)):
            return
        with self._stores:
            if how == "old":
                self._injector.copy_disk(member)
                self._over.wait(4.0)
            handoff = self._handoff(draw, 3.0)
            if how == "outage":
                others = [other for other in self._cluster.services(member.kind) if other != member]
                self._injector.outage(others, 2 * for_s, handoff and handoff.job)
            else:
                self._injector.service(f"{how}_{member.kind}", member, for_s, handoff and handoff.job)
            self._injector.await_stores()

    def _on_cloud(self, draw: random.Random) -> None:
        if self._over.wait(draw.uniform(10.0, 30.0)):
            return
        injector, what = self._injector, draw.choice(["fail_boot", "lose_reply", "drought"])
        with self._aiming():
            at = time.time()
            if what == "drought":
                injector.strike(m.SetCapacity(max(2, injector.cloud(SimulatedProvider.status).held - 2)))
            else:
                injector.strike(m.FailBoot() if what == "fail_boot" else m.LoseReply())
            injector.record(what, at, None)
        if what == "drought":
            self._over.wait(DROUGHT_S)
            while self._local and not injector.was_refused() and time.time() < at + LONGEST_DROUGHT_S:
                if self._over.wait(0.5):
                    break
            with self._aiming():
                injector.strike(m.SetCapacity(self._cluster.config.cloud.quota))

    def _on_everything(self, draw: random.Random) -> None:
        dealt = self._injector.dealt
        if self._over.wait(0.5) or dealt.total() < (dealt["kill_cluster"] + 0.6) * self._blackout_every:
            return
        with self._stores, self._controllers:
            kinds = ("etcd", "garage") if self._cluster.config.replicated else ()
            disks = [(draw.choice(self._cluster.services(kind)), draw.choice(["empty", "old"])) for kind in kinds]
            for member in (member for member, how in disks if how == "old"):
                self._injector.copy_disk(member)
                time.sleep(3.0)
            handoff = self._handoff(draw, 5.0)
            self._injector.blackout(handoff and handoff.job, disks)


def latest_steps(files: Sequence[Path]) -> set[str]:
    """The last of `HANDOFF_STEPS` in each coordinator's history. "prepare" means that a handoff is under way."""
    texts = [path.read_bytes() for path in files]
    last = [max((text.rfind(b'{"e":"%s"' % step.encode()), step) for step in HANDOFF_STEPS) for text in texts]
    return {step for at, step in last if at >= 0}


@functools.cache
def head(path: Path) -> dict:
    """The first line of a history's file, which says who writes it."""
    with path.open("rb") as file:
        return msgspec.json.decode(file.readline())
