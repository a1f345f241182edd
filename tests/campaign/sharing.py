"""The fault campaign's `--sharing` mode: jobs that share cores, faults aimed at the core scheduler, and their counts.

The default campaign's clients pin their jobs, and a pinned job has whole cores. So it hardly reaches any of this.
"""

import contextlib
import math
import os
import random
import secrets
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path
from threading import Event

from ebbtide.base.history import History
from ebbtide.cluster import Service
from ebbtide.launcher.cores.table import Cores, CoreTable
from ebbtide.protocol.api import JobStatus, TaskView
from tests.campaign.clients import BLOCKS, DrawPlan, JobPlan
from tests.campaign.computing import NAME_PREFIX, draw_program, draw_python_job
from tests.campaign.injector import SLOTS, Injector
from tests.campaign.jobs import ComputingChurn, SerialChurn
from tests.campaign.saved_work import SavedWorkClients
from tests.campaign.storm import Storm

# Each fault's name, the state in which the core scheduler must have its victim, and the fault that is injected.
# The rarer state comes first: a job that faults have made late is given more room, and then fewer workers wait.
ON_CORES = {
    "kill_suspended": ("suspended", "kill_worker"),
    "pause_suspended": ("suspended", "pause_worker"),
    "freeze_suspended": ("suspended", "pause_machine"),
    "kill_agent": ("suspended", "kill_agent"),
    "kill_holder": ("holder", "kill_worker"),
    "pause_holder": ("holder", "pause_worker"),
}
# The pauses come first, since a job that has been rolled back may never float again.
ON_FLOATING = {
    "pause_floating": ("floating", "pause_worker"),
    "freeze_floating": ("floating", "pause_machine"),
    "kill_floating_rank": ("floating", "kill_rank"),
    "kill_floating": ("floating", "kill_worker"),
}
ON_CONTROLLER = "takeover_at_sharing"
PAUSE = "pause_contested"
CONTEST_S = 10.0  # the longest that the other lanes wait for a lost core, and for each fault on floating ranks
FLOATING_REST_S = 1.0  # after a pause, and less than it takes for a paused worker to be given up
AIMED_AT_SHARING = (*ON_CORES, *ON_FLOATING, ON_CONTROLLER)
LONG_LANES = 3  # of jobs with default limits, which outlast most of the faults
SHARING_ACTIONS = ("read a job's files", "read a job's printed lines")

Workers = dict[int, tuple[str, TaskView]]  # by process id, each with its job


def with_sharing_jobs(others: DrawPlan) -> DrawPlan:
    """Makes most of the jobs `SerialChurn` jobs."""

    def draw_plan(draw: random.Random, iterations: int) -> JobPlan:
        if draw.random() < 0.3:
            return others(draw, iterations)
        return _serial_churn(draw, draw.randint(iterations // 4, iterations // 2))

    return draw_plan


def _serial_churn(draw: random.Random, length: int, **more: object) -> JobPlan:
    params = {"blocks": BLOCKS, "iterations": length, "words": 64, "seed": draw.getrandbits(32), **more}
    return JobPlan(SerialChurn, params, draw.randint(4, 8), "adaptive", secrets.token_hex(8))


class SharingClients(SavedWorkClients):
    """Clients that leave a `SerialChurn`'s size to its policy most of the time, and check its files and its log."""

    def __init__(self, *arguments: object) -> None:
        self._sharing_jobs: set[str] = set()
        self._brake = tempfile.NamedTemporaryFile()  # noqa: SIM115
        self.extra_lanes = (draw_python_job, draw_program) + (self._draw_long_job,) * LONG_LANES
        super().__init__(*arguments)

    def finish(self) -> None:
        self._brake.close()  # so the long jobs stop sleeping, and can end in the time that all jobs are given
        super().finish()

    def _draw_long_job(self, draw: random.Random, iterations: int) -> JobPlan:
        return _serial_churn(draw, draw.randint(2 * iterations, 3 * iterations), brake=self._brake.name)

    def _submit(self, plan: JobPlan) -> str:
        job = super()._submit(plan)
        if computes := plan.options.get("name", "").startswith(NAME_PREFIX):
            self._history.note("computes", job=job)
        if computes or plan.kind is SerialChurn:
            self._sharing_jobs.add(job)
        return job

    def _send_request(self, job: str, size: int, asked: dict[str, int], draw: random.Random) -> None:
        chance = draw.random()
        if job not in self._sharing_jobs or chance < 0.01:
            super()._send_request(job, size, asked, draw)
        elif chance < 0.015:
            self._unless_ended(self._client.suspend, job)
        elif asked and chance < 0.3:
            self._unpin(job, asked)

    def _conclude(self, status: JobStatus, plan: JobPlan, expected, draw: random.Random) -> None:
        if status.state == "completed" and plan.kind in (SerialChurn, ComputingChurn):
            self._record_check("read a job's files", status.id, self._retry(self._wrong_in_files, status, expected))
            log = self._retry(lambda: list(self._client.logs(status.id, saved=True)))
            lines = "".join(line.text for line in log if line.rank is not None).splitlines()
            due = [f"{-step % BLOCKS} {step} printed" for step in range(expected.iterations)]
            self._record_check("read a job's printed lines", status.id, ["log"] * (sorted(lines) != sorted(due)))
        super()._conclude(status, plan, expected, draw)

    def _wrong_in_files(self, status: JobStatus, expected) -> list[str]:
        """Every block's result must be there, and each line of the common log exactly once."""
        with tempfile.TemporaryDirectory() as folder:
            files = {path.name: path.read_text() for path in self._client.save_files(status.id, folder)}
        names = [f"result-{block}.txt" for block in range(BLOCKS)]
        wrong = [name for name, right in zip(names, expected.result, strict=True) if files.get(name) != str(right)]
        lines = [line for name, text in files.items() if name.startswith("trace") for line in text.splitlines()]
        due = [f"{block} {step}" for block in range(BLOCKS) for step in range(expected.iterations)]
        return wrong + ["trace.txt"] * (sorted(lines) != sorted(due))


class CoreStorm(Storm):
    """Also strikes workers by their state in the table of cores, and the leader as a job begins or stops sharing."""

    aimed_elsewhere = Storm.aimed_elsewhere + AIMED_AT_SHARING

    def _extra_lanes(self) -> list[Callable[[random.Random], None]]:
        self._tables: dict[str, CoreTable] = {}  # by machine
        self._struck: Counter[str] = Counter()  # by job
        self._spared_until: dict[str, float] = {}  # by job or machine
        self._has_lost_a_core = Event()
        on_floating = partial(self._on_cores, ON_FLOATING)
        self._first_lanes = on_floating, self._on_contested
        return [partial(self._on_cores, ON_CORES), self._on_controller, *self._first_lanes]

    def _repeat(self, lane: Callable[[random.Random], None], draw: random.Random) -> None:
        """The first lanes need jobs that have run long enough to share, and other faults roll those back."""
        deadline = time.monotonic() + CONTEST_S * (lane not in self._first_lanes)
        while time.monotonic() < deadline and not self._have_first_lanes_struck():
            time.sleep(0.1)
        super()._repeat(lane, draw)

    def _have_first_lanes_struck(self) -> bool:
        return self._has_lost_a_core.is_set() and all(self._injector.injected[what] for what in ON_FLOATING)

    def _on_cores(self, faults: dict[str, tuple[str, str]], draw: random.Random) -> None:
        """Faults soon take the jobs' slack. So until each kind has struck, only the victim is given rest."""
        injected = self._injector.injected
        what = min(faults, key=injected.__getitem__)
        (state, fault), for_s = faults[what], draw.choice([0.3, 1.0, 2.0, 6.0])
        on_machine = fault in ("pause_machine", "kill_agent")
        with self._skip_if_down():
            resting = {name for name, until in self._spared_until.copy().items() if until > time.monotonic()}
            tasks, tables = self._candidates(state, resting, on_machine)
            if found := tasks.get(_await_worker(state, tables, set(tasks), draw)):
                (job, task), rest_s = found, draw.uniform(2.0, 10.0)
                self._strike(what, fault, job, task, for_s)
                self._struck[job] += 1
                spared_s = FLOATING_REST_S if state == "floating" and fault.startswith("pause") else rest_s
                self._spared_until[task.machine if on_machine else job] = time.monotonic() + spared_s
                self._over.wait(rest_s if all(injected[kind] for kind in faults) else 0.0)

    def _on_contested(self, draw: random.Random) -> None:
        """A paused holder loses its core only if no other comes free. So its job's other holders are paused too."""
        if self._has_lost_a_core.is_set():
            self._over.wait()
            return
        with self._skip_if_down():
            at, (tasks, tables) = time.time(), self._candidates("contested", set(), on_machine=True)
            if pid := _await_worker("contested", tables, set(tasks), draw):
                job, machine = tasks[pid][0], tasks[pid][1].machine
                for holder in _workers_by_state(self._tables[machine])["holder"] & tasks.keys():
                    if tasks[holder][0] == job and self._injector.task("pause_worker", *tasks[holder], 1.0, name=PAUSE):
                        self._besides.append(PAUSE)
                self._over.wait(1.0)
                if _cores_taken(self._injector, at):
                    self._has_lost_a_core.set()

    def _candidates(self, state: str, resting: set[str], on_machine: bool) -> tuple[Workers, list[CoreTable]]:
        """The workers of jobs that share cores and could be in this state, and their machines' tables."""
        sharing = [job for job in self._client.jobs(["running"]) if job.claim is not None]
        jobs = [job.id for job in sharing if job.name.startswith(NAME_PREFIX) == (state == "floating")]
        jobs = [job for job in jobs if on_machine or job not in resting]
        if state == "floating":  # both the Python job and the program must be struck while they still share
            jobs = sorted(jobs, key=self._struck.__getitem__)[:1]
        tasks = {task.pid: (job, task) for job in jobs for task in self._client.seats(job) if task.pid}
        tasks = {pid: found for pid, found in tasks.items() if found[1].machine not in resting}
        for pid, (_, task) in tasks.items():
            if task.machine not in self._tables and (table := _table_of(pid)):
                self._tables[task.machine] = table
        machines = {task.machine for _, task in tasks.values()} & self._tables.keys()
        return tasks, [self._tables[name] for name in machines]

    def _strike(self, what: str, fault: str, job: str, task: TaskView, for_s: float) -> None:
        if fault not in ("kill_worker", "kill_agent"):
            self._injector.task(fault, job, task, for_s, name=what)
            return
        with contextlib.suppress(ProcessLookupError):
            at = time.time()
            # An agent leads its machine's session.
            if self._injector.kill(os.getsid(task.pid) if fault == "kill_agent" else task.pid):
                self._injector.record(what, at, task.machine, jobs=[job], seat=task.seat)

    def _on_controller(self, draw: random.Random) -> None:
        """Among faults a minute can pass with no such change, so the lane watches until it has struck."""
        self._over.wait(draw.uniform(20.0, 50.0))
        while not self._over.is_set():
            with self._skip_if_down():
                leader = self._cluster.leader(0.0)
                if self._await_change(leader) and self._controllers.acquire(blocking=False):
                    try:
                        self._injector.service(draw.choice(["kill", "pause"]), leader, 7.0, name=ON_CONTROLLER)
                    finally:
                        self._controllers.release()
                    self._besides.append(ON_CONTROLLER)
                    return

    def _await_change(self, leader: Service) -> bool:
        """Returns True as soon as this controller has a job begin or stop sharing, or False after 5 s."""
        deadline, paths = time.monotonic() + 5.0, self._injector.files("controller", name=leader.name)
        with contextlib.ExitStack() as stack:
            tails = [stack.enter_context(path.open("rb")) for path in paths]
            for tail in tails:
                tail.seek(0, 2)
            while not any(b'{"e":"need"' in tail.read() for tail in tails):
                if self._over.wait(0.002) or time.monotonic() > deadline:
                    return False
        return True


def _await_worker(state: str, tables: list[CoreTable], pids: set[int], draw: random.Random) -> int | None:
    """Watches the tables for a second, until one of `pids` is in this state."""
    if state == "holder" and (pid := _await_worker("contested", tables, pids, draw)):
        return pid  # only such a holder can lose its core
    for _ in range(200):
        for table in tables:
            if found := pids & _workers_by_state(table)[state]:
                return draw.choice(sorted(found))
        time.sleep(0.005)
    return None


def _workers_by_state(table: CoreTable) -> dict[str, set[int]]:
    """A "suspended" worker waits for a core, and a "contested" one holds a core while another job's worker waits."""
    holders = [int(place) for place in table.holder]
    waiters = [place for place, waits in enumerate(table.waiting) if waits]
    places = {
        "holder": holders,
        "contested": [place for place in holders if any(table.job[other] != table.job[place] for other in waiters)],
        "suspended": waiters,
        "floating": [place for place, cores in enumerate(table.floats) if cores],
    }
    return {state: {int(table.pid[place]) for place in found} for state, found in places.items()}


def _table_of(pid: int) -> CoreTable | None:
    """The table of the machine on which this worker runs."""
    with contextlib.suppress(OSError):  # the worker or its machine has ended
        for file in Path(f"/proc/{os.getsid(pid)}/fd").iterdir():
            if "ebbtide-cores" in os.readlink(file):
                return CoreTable(Cores(str(file), SLOTS, None), History("injector"))
    return None


def _cores_taken(injector: Injector, since: float) -> list[dict]:
    return injector.recorded("worker", "core_taken", since) + injector.recorded("agent", "core_taken", since)


def sharing_counts(injector: Injector) -> dict[str, int]:
    """How much sharing the campaign saw from its first fault on. It has not tried whatever has a count of 0."""
    recorded = injector.recorded
    since = min((fault["at"] for fault in recorded("injector", "fault")), default=math.inf)
    computing = {event["job"] for event in recorded("injector", "computes")}

    def on_shared_cores(kind: str) -> list[dict]:
        """The computing jobs have easier limits, so they must not stand in for the others."""
        events = recorded("controller", kind, since)
        return [one for one in events if one["need"] is not None and one["job"] not in computing]

    shared, begun = on_shared_cores("assignment"), on_shared_cores("need")
    programs = {event["job"] for event in recorded("injector", "expected", program=True)}
    floating = [event["jobs"][0] for event in recorded("injector", "fault") if event["what"] in ON_FLOATING]
    return {
        "faults struck the floating ranks of a program": sum(job in programs for job in floating),
        "faults struck the floating ranks of a Python job": sum(job not in programs for job in floating),
        "jobs shared cores": len({event["job"] for event in shared + begun}),
        "jobs began to share in place": len(begun),
        "assignments moved or resized a job on shared cores": sum(bool(event["before"]) for event in shared),
        "attempts began on shared cores": sum(not event["before"] for event in shared),
        "holders lost a core in mid-block": len(_cores_taken(injector, since)),
    } | {f"faults of the kind {what}": injector.injected[what] for what in AIMED_AT_SHARING}
