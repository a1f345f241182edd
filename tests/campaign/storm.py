"""Chooses faults at random and injects them, most of them timed to fall inside a handoff."""

import contextlib
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from ebbtide.client import ClientError
from ebbtide.cloud.provider import CloudError
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cluster import ClusterError
from ebbtide.protocol.api import HandoffView, TaskView
from tests.campaign.injector import Injector, head
from tests.campaign.tally import HANDOFF_STEPS, HandoffTally

ON_TASKS = {
    "kill_worker": 30,
    "kill_coordinator": 14,
    "pause_worker": 12,
    "pause_coordinator": 8,
    "kill_machine": 6,
    "pause_machine": 6,
    "isolate_machine": 8,
    "preempt": 3,
}
ON_RANKS = ("kill_worker", "kill_rank", "pause_worker", "kill_coordinator", "kill_machine", "isolate_machine")
AIMED_AT_RANKS = tuple(f"{what}_in_{phase}" for phase in ("drain", "restore") for what in ON_RANKS)
# By a hold's purpose, and whether the job is a program: the longest rest after a fault, in gaps.
ON_HOLDS = {("move", True): 200, ("move", False): 600, ("save", True): 600, ("save", False): 600}
ON_CONTROLLERS = ("kill_controller", "pause_controller")
ON_STORES = ("kill", "pause", "empty", "old", "empty", "old", "outage")
FIRST_RESTORES = 3  # of each kind of job, which have a lane of their own
FIRST_ORDER_S = 3.0  # the longest that a fault waits for a requested handoff to begin
DROUGHT_S, LONGEST_DROUGHT_S = 8.0, 60.0  # a shortage of machines lasts until some launch has been refused
BY_REPORT_ALONE = 0.25  # the share of aimed faults that are timed by the controller's report alone
IN_HANDOFF = 0.54  # the campaign demands half, and needs a margin for its last faults


class Storm:
    """Injects faults from several threads ("lanes"), each with its own seed, until `enough` have taken effect."""

    aimed_elsewhere = AIMED_AT_RANKS  # than at handoffs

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
        keeps_half: bool = False,
    ) -> None:
        """`outages_s` are the lengths of the periods with no controller, which are spread evenly over the faults.

        With `keeps_half`, faults are added whenever too few have struck in mid-handoff.
        """
        self._gap_s, self._outages_s = gap_s, outages_s
        self._injector, self._cluster = injector, injector.cluster
        self._client = self._cluster.client(0.0)
        self._enough, self._local, self._blackout_every = enough, local, blackout_every
        self._over = threading.Event()
        self._besides: list[str] = []  # faults aimed at rare moments, which must not displace the others
        self._first_restores: Counter[bool] = Counter()  # by whether the victim was a program
        self._controllers, self._stores = threading.Lock(), threading.Lock()  # each is held while one is harmed
        lanes = [self._on_tasks, self._on_tasks, self._on_cloud]
        if local:
            lanes += [self._on_controllers, self._on_everything] + [self._on_stores] * self._cluster.config.replicated
        lanes += self._extra_lanes() + [self._on_all_controllers] * bool(outages_s)
        on_holds = [partial(self._on_holds, *kind, gaps * gap_s) for kind, gaps in ON_HOLDS.items()]
        lanes += [self._on_drains, self._on_restores, *on_holds] * local
        lanes += [partial(self._on_handoffs, HandoffTally(injector, self.aimed_elsewhere))] * keeps_half
        lanes += [partial(self._on_first_restores, of_programs) for of_programs in (False, True)] * keeps_half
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

    def _extra_lanes(self) -> list[Callable[[random.Random], None]]:
        return []

    def _repeat(self, lane: Callable[[random.Random], None], draw: random.Random) -> None:
        try:
            while not self._over.is_set() and self._injector.injected.total() < self._enough + len(self._besides):
                lane(draw)
        finally:
            self._over.set()

    @contextlib.contextmanager
    def _skip_if_down(self) -> Iterator[None]:
        try:
            yield
        except (ClientError, CloudError, ClusterError):  # another lane has the controller or the cloud down
            self._over.wait(0.2)

    def _handoff(self, draw: random.Random, wait_s: float) -> HandoffView | None:
        """Returns at a random moment of the next handoff.

        The controller reports a handoff as soon as it is requested, but the coordinator begins it only when the new
        workers are up and an iteration ends. So most faults wait for the coordinator's history to show that it has
        begun. The others fall just before or after it.
        """
        with self._skip_if_down():
            phase = draw.choice(["preparing", "switching", "switching"])
            delay_s = draw.choice([0.0, draw.uniform(0.0, 0.15)])
            if not (handoff := self._client.next_handoff(wait_s, resize_only=False, phase=phase)):
                return None
            if not self._local or draw.random() < BY_REPORT_ALONE:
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

    def _on_tasks(self, draw: random.Random) -> None:
        (what,) = draw.choices(list(ON_TASKS), list(ON_TASKS.values()))
        if what in ("pause_worker", "pause_coordinator") and not self._local:
            return
        # Short faults end before anyone notices, and long ones after the victim has been declared dead.
        for_s = draw.choice([draw.uniform(0.1, 2.0), draw.uniform(0.1, 2.0), draw.uniform(3.5, 8.0)])
        role = "coordinator" if what.endswith("coordinator") else "worker"
        with self._skip_if_down():
            if aimed := draw.random() < 0.85:
                if (handoff := self._handoff(draw, 2.0)) is None:
                    return
                job, tasks = handoff.job, handoff.parties
            elif jobs := [job.id for job in self._client.jobs(["running", "recovering"])]:
                job = draw.choice(jobs)
                tasks = self._client.seats(job)
            else:
                self._over.wait(0.2)
                return
            tasks = [task for task in tasks if task.role == role and task.pid and task.state != "lost"]
            movers = [task for task in tasks if task.state != "member"]
            if tasks and self._injector.task(
                what, job, draw.choice(draw.choice([movers or tasks, tasks])), for_s, aimed
            ):
                self._over.wait(draw.uniform(0.0, 2 * self._gap_s))

    def _on_drains(self, draw: random.Random) -> None:
        """Saves are far more frequent than moves, so most of these faults wait for a job that is about to move."""
        with self._skip_if_down():
            handoff = draw.random() < 0.7 and self._client.next_handoff(2.0, resize_only=False, phase="preparing")
            jobs = [handoff.job] if handoff else [job.id for job in self._client.jobs(["running"])]
            self._on_ranks(draw, "drain", jobs, "coordinator", ("hold", "resumed", "hold_refused", "broken"))

    def _on_holds(self, purpose: str, of_programs: bool, longest_rest_s: float, draw: random.Random) -> None:
        """A drain is short. So the lane watches all programs or all Python jobs, with its victims known."""
        what, for_s = draw.choice(["kill_rank", "pause_worker"]), draw.choice([0.3, 2.0, 6.0])
        programs = {one["job"] for one in self._injector.recorded("injector", "expected", program=True)}
        with self._skip_if_down():
            jobs = [job.id for job in self._client.jobs(["running"]) if (job.id in programs) == of_programs]
            found = self._await_line(jobs, f'"purpose":"{purpose}"', draw)
            if found and self._injector.task(what, *found, for_s, name=f"{what}_in_drain"):
                self._besides.append(what)
                self._over.wait(draw.uniform(0.0, longest_rest_s))

    def _on_handoffs(self, tally: HandoffTally, draw: random.Random) -> None:
        """On a busy host handoffs are fewer and harder to hit, while the faults that come by the clock go on."""
        what, for_s = draw.choice(["kill_worker", "pause_worker"]), draw.choice([0.3, 2.0, 6.0])
        if self._over.wait(1.0):
            return
        is_behind, is_half_over = tally.share() < IN_HANDOFF, self._injector.injected.total() > self._enough / 2
        with self._skip_if_down():
            if is_half_over and tally.kinds_inside.isdisjoint(ON_CONTROLLERS):
                with self._controllers:
                    leader = self._cluster.leader(0.0)
                    if found := self._await_handoff(draw):
                        self._besides.append("pause_controller")
                        self._injector.service("pause_controller", leader, for_s, found[0])
            elif is_behind and (found := self._await_handoff(draw)):
                self._besides += [what] * self._injector.local_worker(what, *found, for_s)

    def _await_handoff(self, draw: random.Random) -> tuple[str, TaskView] | None:
        return self._await_line([job.id for job in self._client.jobs(["running"])], '{"e":"prepare"', draw)

    def _await_line(self, jobs: Collection[str], text: str, draw: random.Random) -> tuple[str, TaskView] | None:
        """Returns a job and one of its members, as soon as its coordinator records `text`."""
        with contextlib.ExitStack() as stack:
            watched = []
            for job in jobs:
                tasks = [task for task in self._client.seats(job) if task.state == "member" and task.pid]
                if workers := [task for task in tasks if task.role == "worker"]:
                    for path in self._injector.files("coordinator", job=job):
                        watched.append((job, draw.choice(workers), stack.enter_context(path.open("rb"))))
            for *_, tail in watched:  # what was written while the other jobs were looked up may be over
                tail.seek(0, 2)
            deadline = time.monotonic() + FIRST_ORDER_S
            while time.monotonic() < deadline and not self._over.wait(0.002 if watched else 1.0):
                for job, victim, tail in watched:
                    if text.encode() in tail.read():
                        return job, victim
        return None

    def _on_restores(self, draw: random.Random) -> None:
        with self._skip_if_down():
            jobs = [job.id for job in self._client.jobs(["starting", "recovering"])]
            self._on_ranks(draw, "restore", jobs, "worker", ("restoring", "thawed"))

    def _on_first_restores(self, of_programs: bool, draw: random.Random) -> None:
        """Most attempts may have nothing to restore, or be of one kind of job. Both kinds must be struck."""
        with self._skip_if_down():
            if jobs := [job for job in self._client.jobs(["starting", "recovering"]) if job.saved is not None]:
                programs = {one["job"] for one in self._injector.recorded("injector", "expected", program=True)}
                jobs = [job.id for job in jobs if (job.id in programs) == of_programs]
            if self._on_ranks(draw, "restore", jobs, "worker", ("restoring", "thawed"), is_besides=True):
                self._first_restores[of_programs] += 1
        self._over.wait(None if self._first_restores[of_programs] >= FIRST_RESTORES else 0.1)

    def _on_ranks(
        self, draw: random.Random, phase: str, jobs: list[str], role: str, steps: Sequence[str], is_besides=False
    ) -> bool:
        """Watches a job's histories until the first of `steps`, since the phase is too short to hit through the API."""
        what, for_s = draw.choice(ON_RANKS), draw.choice([0.3, 2.0, 6.0])
        if not jobs:
            self._over.wait(0.1)
            return False
        job, deadline = self._client.job(draw.choice(jobs)), time.monotonic() + FIRST_ORDER_S
        tasks = [task for task in self._client.seats(job.id) if task.state != "lost"]
        files = self._injector.files(role, job=job.id, term=job.term)
        while steps[0] not in latest_steps(files, steps):
            if self._over.wait(0.005 if files else 0.1) or not files or time.monotonic() > deadline:
                return False
        victims = "coordinator" if what.endswith("coordinator") else "worker"
        heads = map(head, files if victims == role else self._injector.files(victims, job=job.id, term=job.term))
        # A task's own history has its process id sooner than the controller does.
        pids = {one["seat"]: one["pid"] for one in heads}
        found = [msgspec.structs.replace(task, pid=pids[task.seat]) for task in tasks if task.seat in pids]
        if not (found and self._injector.task(what, job.id, draw.choice(found), for_s, name=f"{what}_in_{phase}")):
            return False
        self._besides += [what] * is_besides
        self._over.wait(draw.uniform(0.0, 40 * self._gap_s))
        return True

    def _on_controllers(self, draw: random.Random) -> None:
        if self._over.wait(draw.uniform(8.0, 25.0)):
            return
        what, for_s = draw.choice(ON_CONTROLLERS), draw.choice([0.5, 3.0, 9.0])
        with self._controllers, self._skip_if_down():
            leader = self._cluster.leader(0.0)
            handoff = self._handoff(draw, 3.0)
            self._injector.service(what, leader, for_s, handoff and handoff.job)

    def _on_all_controllers(self, draw: random.Random) -> None:
        injected, planned = self._injector.injected, len(self._outages_s)
        done = injected["kill_controllers"]
        if self._over.wait(0.5) or done == planned or injected.total() < (done + 0.7) * self._enough / (planned + 0.5):
            return
        with self._controllers, self._skip_if_down():
            jobs = [job.id for job in self._client.jobs(["starting", "running", "recovering"])]
            tasks = [(job, task) for job in jobs for task in self._client.seats(job)]
            if any(task.role == "coordinator" and task.pid for _, task in tasks):
                self._injector.leaderless(self._outages_s[done])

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
        with self._skip_if_down():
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
            with self._skip_if_down():
                injector.strike(m.SetCapacity(self._cluster.config.cloud.quota))

    def _on_everything(self, draw: random.Random) -> None:
        injected = self._injector.injected
        if self._over.wait(0.5) or injected.total() < (injected["kill_cluster"] + 0.6) * self._blackout_every:
            return
        with self._stores, self._controllers:
            kinds = ("etcd", "garage") if self._cluster.config.replicated else ()
            disks = [(draw.choice(self._cluster.services(kind)), draw.choice(["empty", "old"])) for kind in kinds]
            for member in (member for member, how in disks if how == "old"):
                self._injector.copy_disk(member)
                time.sleep(3.0)
            handoff = self._handoff(draw, 5.0)
            self._injector.blackout(handoff and handoff.job, disks)


def latest_steps(files: Sequence[Path], steps: Sequence[str] = HANDOFF_STEPS) -> set[str]:
    """The last of `steps` in each history. The first of them begins a phase, and the others end it."""
    texts = [path.read_bytes() for path in files]
    last = [max((text.rfind(b'{"e":"%s"' % step.encode()), step) for step in steps) for text in texts]
    return {step for at, step in last if at >= 0}
