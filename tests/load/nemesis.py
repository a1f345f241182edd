"""The faults. They reach only the processes of the load's own cluster."""

import contextlib
import math
import shutil
import signal
import subprocess
import time
import traceback
import types
from pathlib import Path
from time import time as now

from ebbtide.cloud.simulated import messages
from ebbtide.cloud.spec import Wave
from ebbtide.cluster import ClusterError
from ebbtide.cluster.processes import identify
from tests.load.user import User

GROUPS = (
    "control",
    "machines",
    "cloud",
    "waves",
    "blackout",
    "down",
    "stores",
    "disks",
    "cuts",
    "long",
)  # the last four need --replicated
SERVICES = ("controller", "etcd", "garage", "cloud", "reaper")


class Calm(Exception):
    """The load ended while a fault waited for its turn."""


class Nemesis:
    """Strikes again and again with one group of faults, which is named after its method."""

    def __init__(self, run, kind):
        self.run, self.kind, self.user = run, kind, User(run, f"nemesis-{kind}")
        self.random = self.user.random

    @contextlib.contextmanager
    def fault(self, what, **facts):
        began = now()
        self.run.note("strike", what=what, **facts)
        try:
            yield
        finally:
            self.run.note("fault", what=what, began=began, **facts)

    @contextlib.contextmanager
    def claim(self, *kinds):
        """Faults on one kind of service take turns, or one would kill what another starts. All others overlap."""
        run, mine = self.run, types.SimpleNamespace(by=self.kind, kinds=set(kinds), held=False)

        def is_due():
            """In order of arrival. But one that waits for a long outage holds up nobody."""
            ahead = [claim for claim in run.claims if claim.held]
            if not any(claim.by == "long" for claim in ahead):
                ahead += run.claims[: run.claims.index(mine)]
            return not any(mine.kinds & claim.kinds for claim in ahead)

        with run.turns:
            run.claims.append(mine)
            run.turns.wait_for(is_due)
            mine.held = True
            run.turns.notify_all()
        try:
            if run.calm.is_set():
                raise Calm
            yield
        finally:
            with run.turns:
                run.claims.remove(mine)
                run.turns.notify_all()

    @contextlib.contextmanager
    def without_leader(self):
        self.run.leaderless[self.kind] = math.inf
        try:
            yield
        finally:
            self.run.leaderless[self.kind] = now()

    def leader(self):
        """There must be one within a minute, unless another fault has ruled that out."""
        while True:
            began = now()
            try:
                return self.run.cluster.leader(60)
            except ClusterError:
                if began > max(self.run.leaderless.values(), default=0):
                    raise

    def sleep(self, low, high):
        self.run.calm.wait(self.random.uniform(low, high))

    def outage(self, service, hows=("kill", "pause", "term")):
        how = self.random.choice(hows)
        data, old = service.folder / "data", self.run.out / f"old-{service.name}"
        how = "copy" if how == "old" and not old.exists() else how
        with self.fault(f"{how} {service.kind}", service=service.name):
            {"pause": service.pause, "term": service.stop}.get(how, service.kill)()
            if how in ("empty", "old", "copy"):
                time.sleep(1)
                if how == "copy":
                    subprocess.run(["cp", "-aT", data, old], check=True)
                else:
                    shutil.rmtree(data)
                    old.rename(data) if how == "old" else data.mkdir(0o700)
            self.sleep(0.5, self.run.args.outage)
            service.resume() if how == "pause" else service.start()
            if service.kind in ("etcd", "garage"):
                self.run.cluster._await_ready(service, [service])

    def control(self):
        """A controller is killed, stopped or paused."""
        cluster = self.run.cluster
        with self.claim("controller"):
            self.outage(
                self.leader() if self.random.random() < 0.85 else self.random.choice(cluster.services("controller"))
            )

    def stores(self):
        """One member of etcd or Garage is killed, stopped or paused."""
        with self.claim(kind := self.random.choice(["etcd", "garage"])):
            self.outage(self.random.choice(self.run.cluster.services(kind)))

    def disks(self):
        """One member of a store comes back with an empty disk, or with the disk that it had at an earlier crash."""
        with self.claim(kind := self.random.choice(["etcd", "garage"])):
            members = self.run.cluster.services(kind)
            copied = [member for member in members if (self.run.out / f"old-{member.name}").exists()]
            self.outage(self.random.choice(copied or members), ("old",) if copied else ("empty", "old"))

    def cuts(self):
        """The leader loses etcd or the cloud, or all controllers lose S3."""
        leader, held = self.leader().name, self.run.proxies.held
        parts = self.random.choice([["records"], ["records"], ["cloud"], ["records", "cloud"], ["s3"], ["s3"]])
        names = {f"s3-{n}" for n in range(3)} if parts == ["s3"] else {f"{leader}/{part}" for part in parts}
        with self.fault("cut " + "+".join(parts), service=leader):
            held |= names
            self.sleep(2, 20)
            held -= names

    def cloud(self):
        """The cloud pauses, loses a reply, fails a boot or runs dry; or the reaper is down."""
        run, how = self.run, self.random.choice(["pause", "lose", "boot", "drought", "reaper"])
        if how == "reaper":
            with self.claim("reaper"):
                return self.outage(run.cluster.service("reaper"))
        with contextlib.nullcontext() if how == "drought" else self.claim("cloud"), self.fault(f"{how} cloud"):
            if how == "pause":
                process = run.cluster.service("cloud").process
                process.send(signal.SIGSTOP)
                self.sleep(1, 12)
                process.send(signal.SIGCONT)
            elif how == "drought":
                run.cloud(lambda c: c.strike(messages.SetCapacity(0)))
                self.sleep(3, 15)
                run.cloud(lambda c: c.strike(messages.SetCapacity(run.args.quota)))
            else:
                run.cloud(lambda c: c.strike(messages.LoseReply(1) if how == "lose" else messages.FailBoot(1)))

    def long(self):
        """In turn: no controller, no checkpoint store, no cloud and no etcd quorum, each for longer than a timeout."""
        run, cluster = self.run, self.run.cluster
        self.turn = turn = getattr(self, "turn", run.args.seed) + 1
        what, victims, seconds = [
            ("kill controllers", cluster.services("controller"), 115),
            ("pause garages", cluster.services("garage")[:2], 75),
            ("pause cloud", [], 50),
            ("kill etcd records", cluster.services("etcd")[:2], 30),
        ][turn % 4]
        kind = victims[0].kind if victims else "cloud"
        excuse = self.without_leader() if kind in ("controller", "etcd") else contextlib.nullcontext()
        with self.claim(kind), excuse, self.fault(what):
            cloud = cluster.service("cloud").process
            for service in victims:
                service.pause() if what.startswith("pause") else service.kill()
            victims or cloud.send(signal.SIGSTOP)
            self.sleep(seconds, seconds)
            victims or cloud.send(signal.SIGCONT)
            for service in victims:
                service.resume() if what.startswith("pause") else service.start()

    def waves(self):
        """The cloud takes back some or all spot machines, with a long or a short notice, or with none."""
        draw, speed = self.random, self.run.args.speed
        self.sleep(5, 25)
        warning_s, notice_s = draw.choice([0, 0, 8]), draw.choice([0, 3, 30, 30])
        share, dry_s = draw.choice([0.1, 0.3, 0.3, 1]), draw.choice([0, 10, 40])
        wave = Wave(share=share, warning_s=warning_s * speed, notice_s=notice_s * speed, dry_s=dry_s * speed)
        with self.fault("wave", share=share, notice_s=warning_s + notice_s):
            self.run.cloud(lambda c: c.strike(messages.Reclaim(wave)))
            self.sleep(warning_s + notice_s, warning_s + notice_s)

    def blackout(self):
        """The cloud with all its machines is killed, and often every other service too."""
        self.sleep(20, 60)
        cluster = self.run.cluster
        victims = cluster.services() if self.random.random() < 0.6 else [cluster.service("cloud")]
        with self.claim(*(service.kind for service in victims)), self.fault("blackout", all=len(victims) > 1):
            for service in victims:
                service.kill()
            self.sleep(0.5, 4)
            for service in self.random.sample(victims, len(victims)):
                service.start()

    def down(self):
        """`down`, `up` and `resume --all`."""
        self.sleep(20, 50)
        with self.claim(*SERVICES), self.without_leader(), self.fault("down"):
            for words in (["down"], ["up"], ["resume", "--all"]):
                done = self.run.cli(*words)
                self.run.note("command", words=words, code=done.returncode, text=done.stdout + done.stderr)

    def machines(self):
        """A rank, task, agent or machine is killed, paused, isolated or preempted, often in a handoff."""
        run, draw, user = self.run, self.random, self.user
        seats = job = None
        if draw.random() < 0.5:
            status, handoff = user.call("handoff", "GET", "/handoff?wait=4", timeout=8)
            if status == 200 and handoff:
                job, seats = handoff["job"], handoff["parties"][:2]
        if not seats and (job := user.pick(("running", "suspending", "starting"))):
            status, seats = user.call("seats", "GET", f"/jobs/{job}/seats", job=job)
            seats = seats if status == 200 else None
        if not seats or not (seat := draw.choice(seats))["pid"]:
            return
        machine, pid, span = seat["machine"], seat["pid"], draw.choice([1, 2, 3, 4, 7, 13]) * run.args.speed
        how = draw.choice(
            ["kill seat"] * 4
            + [
                "stop seat",
                "kill machine",
                "pause machine",
                "isolate machine",
                "preempt",
                "kill agent",
                "stop agent",
                "kill rank",
                "kill rank",
                "stop rank",
                "term rank",
                "term seat",
                "term agent",
                "kill all its machines",
            ]
        )
        how = draw.choice(run.args.only.split(",")) if run.args.only else how
        faults = {
            "kill seat": messages.KillWorker(machine, pid),
            "kill machine": messages.KillMachine(machine),
            "pause machine": messages.PauseMachine(machine, span),
            "isolate machine": messages.IsolateMachine(machine, span),
            "preempt": messages.Preempt(machine, span * 4),
        }
        with self.fault(how, job=job, machine=machine, role=seat["role"], state=seat["state"]):
            if how == "kill all its machines":  # and with them its fast copy
                for one in {seat["machine"] for seat in seats}:
                    run.cloud(lambda c, one=one: c.strike(messages.KillMachine(one)))
            elif how in faults:
                run.cloud(lambda c: c.strike(faults[how]))
            elif victim := self.process(pid, how.split()[1]):
                with contextlib.suppress(OSError):
                    run.note("victim", job=job, how=how, name=Path(f"/proc/{victim.pid}/comm").read_text().strip())
                victim.send({"kill": signal.SIGKILL, "term": signal.SIGTERM, "stop": signal.SIGSTOP}[how.split()[0]])
                if how.startswith("stop"):
                    self.sleep(1, 16)
                    victim.send(signal.SIGCONT)

    def process(self, pid, which):
        """The seat's process, its agent or one of its ranks, and only if it descends from this cluster's own cloud."""
        line, cloud = [pid], self.run.cluster.service("cloud").pid
        with contextlib.suppress(OSError):
            while which == "rank" and (
                below := [
                    int(p)
                    for task in Path(f"/proc/{line[0]}/task").iterdir()
                    for p in (task / "children").read_text().split()
                ]
            ):
                line = [self.random.choice(below)]
            while line[-1] not in (0, 1, cloud):
                line.append(int(Path(f"/proc/{line[-1]}/stat").read_text().rpartition(")")[2].split()[1]))
        return identify(line[-2] if which == "agent" else line[0]) if line[-1] == cloud and len(line) > 2 else None

    def main(self):
        gap = self.run.args.gap * (0.4 if self.kind == "machines" else 1)
        while not self.run.calm.wait(self.random.uniform(0.3, 1.7) * gap):
            try:
                getattr(self, self.kind)()
            except Calm:
                return
            except Exception:
                self.run.note("harness", error=traceback.format_exc())
