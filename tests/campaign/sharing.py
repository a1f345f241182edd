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
from dataclasses import replace
from functools import partial
from pathlib import Path
from threading import Event

from ebbtide.autoscale.adaptive import FIRST_SAMPLES
from ebbtide.base.history import History
from ebbtide.cluster import Service
from ebbtide.launcher.cores.table import Cores, CoreTable
from ebbtide.protocol.api import JobStatus, TaskView
from tests.campaign.clients import BLOCKS, DrawPlan, JobPlan
from tests.campaign.computing import NAME_PREFIX, draw_program, draw_python_job, made_heavy
from tests.campaign.injector import SLOTS, Injector
from tests.campaign.jobs import ComputingChurn, SerialChurn
from tests.campaign.saved_work import SavedWorkClients
from tests.campaign.storm import Storm

# Each fault's name, the state in which the core scheduler must have its victim, and the fault that is injected.
# The rarer state comes first: a job that faults have made late claims a core for each worker, and then none waits.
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
ON_CLAIMS = "takeover_at_claim"
PAUSE = "pause_contested"
CONTEST_S = 10.0  # the longest that the other lanes wait for a lost core, and for each fault on floating ranks
FLOATING_REST_S = 1.0  # after a pause, and less than it takes for a paused worker to be given up
AIMED_AT_SHARING = (*ON_CORES, *ON_FLOATING, ON_CLAIMS)
LONG_LANES = 3  # of jobs with default limits, which outlast most of the faults
OPENING_S = 180.0  # at most, for each stage of the opening
PACKING_S = 60.0  # at most, for the moves that put jobs with new claims on the same machines
SETTLED_S = 2.0
STRAGGLER_S = 30.0  # for the last long job to earn its slack, if the estimate of its fixed-size time is low
HEAVY_S = 60.0  # after the opening, its Python job stops computing, and leaves the processors to the others
NARROW, WIDE = 4, 12  # a long job's fixed size in the opening, and the size at which it gains time on that
FIRST_SLACK_S = 50.0  # of policy time, which is more than most starts take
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
    """Clients that leave a `SerialChurn`'s size to its policy most of the time, and check its files and its log.

    A job shares cores only if it can afford to, which among so many faults is a matter of luck. So the constructor
    runs an opening with the first jobs of the extra lanes, and returns once they share. The other lanes then begin.
    """

    def __init__(self, *arguments: object) -> None:
        self._sharing_jobs: set[str] = set()
        self._computing_jobs: set[str] = set()
        self._have_slack: set[str] = set()  # of the opening's jobs, and so is the next
        self._have_shared: set[str] = set()
        self._brake, self._heavy_brake = tempfile.NamedTemporaryFile(), tempfile.NamedTemporaryFile()  # noqa: SIM115
        self._long_ones_have_slack, self._long_ones_share, self._has_opened = Event(), Event(), Event()
        self._computing_lanes = self._draw_python_job, draw_program
        self.extra_lanes = self._computing_lanes + (self._draw_long_job,) * LONG_LANES
        super().__init__(*arguments)
        try:
            self._await(lambda: len(self._have_slack) >= LONG_LANES - 1)
            self._await(lambda: len(self._have_slack) == LONG_LANES, STRAGGLER_S)
            self._long_ones_have_slack.set()
            self._await(lambda: len(self._have_shared) >= LONG_LANES - 1)
            self._await_neighbours()
            self._long_ones_share.set()  # the computing jobs come last, since on a busy host they soon stop sharing
            self._await(lambda: len(self._have_shared & self._computing_jobs) == len(self._computing_lanes))
        finally:
            for stage in self._long_ones_have_slack, self._long_ones_share, self._has_opened:
                stage.set()
        self._threads.submit(self._lighten)

    def finish(self) -> None:
        self._brake.close()  # so the long jobs stop sleeping, and can end in the time that all jobs are given
        super().finish()

    def _lighten(self) -> None:
        self._closing.wait(HEAVY_S)
        self._heavy_brake.close()

    def _draw_long_job(self, draw: random.Random, iterations: int) -> JobPlan:
        plan = _serial_churn(draw, draw.randint(2 * iterations, 3 * iterations), brake=self._brake.name)
        return plan if self._has_opened.is_set() else replace(plan, workers=NARROW)

    def _draw_python_job(self, draw: random.Random, iterations: int) -> JobPlan:
        plan = draw_python_job(draw, iterations)
        return plan if self._has_opened.is_set() else made_heavy(plan, self._heavy_brake.name)

    def _await(self, is_reached: Callable[[], bool], within_s: float = OPENING_S) -> None:
        """A stage of the opening. If it is not reached in time, `sharing_counts` may show it."""
        deadline = time.monotonic() + within_s
        while not is_reached() and time.monotonic() < deadline:
            time.sleep(0.2)
            listed = self._retry(self._client.jobs)
            self._have_shared |= {job.id for job in listed if job.claim is not None or job.finished_at}

    def _await_neighbours(self) -> None:
        """Until two machines each have more of the long jobs' workers than cores, and those of more than one job.

        That must last, since a job that is moving has workers in both places.
        """
        began = since = time.monotonic()
        while time.monotonic() < min(since + SETTLED_S, began + PACKING_S):
            time.sleep(0.2)
            jobs = [self._retry(self._client.job, job) for job in self._have_slack & self._have_shared]
            machines = {name for job in jobs for name in job.machines}
            by_machine = [[job.machines.get(name, 0) for job in jobs] for name in machines]
            is_packed = sum(sum(workers) > max(SLOTS, *workers) for workers in by_machine) >= 2
            if not is_packed or any(job.workers != sum(job.machines.values()) for job in jobs):
                since = time.monotonic()

    def _lane(self, number: int, draw_next: DrawPlan) -> None:
        if draw_next != self._draw_long_job:
            (self._long_ones_share if draw_next in self._computing_lanes else self._has_opened).wait()
        super()._lane(number, draw_next)

    def _submit(self, plan: JobPlan) -> str:
        job = super()._submit(plan)
        if computes := plan.options.get("name", "").startswith(NAME_PREFIX):
            self._history.note("computes", job=job)
            self._computing_jobs.add(job)
        elif not self._has_opened.is_set():
            self._earn_slack(job)
        if computes or plan.kind is SerialChurn:
            self._sharing_jobs.add(job)
        self._has_opened.wait()
        return job

    def _earn_slack(self, job: str) -> None:
        """Pins the job wide until it is ahead of its time, and then leaves it to its policy, until it shares."""

        def comes(is_reached: Callable[[JobStatus], object], within_s: float = math.inf) -> bool:
            deadline = time.monotonic() + within_s
            while not self._has_opened.wait(0.2) and time.monotonic() < deadline:
                if is_reached(self._retry(self._client.job, job)):
                    return True
            return False

        wanted_s = FIRST_SLACK_S
        comes(lambda status: status.iteration >= FIRST_SAMPLES)
        while not self._has_opened.is_set() and job not in self._have_shared:
            self._retry(partial(self._client.scale, job, WIDE, key=secrets.token_hex(8)))
            comes(lambda status, wanted_s=wanted_s: (status.slack_s or 0.0) >= wanted_s, OPENING_S)
            self._have_slack.add(job)
            self._long_ones_have_slack.wait()
            self._unless_ended(self._client.unpin, job)
            comes(lambda _: job in self._have_shared, 10.0)
            wanted_s *= 2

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
    """Also strikes workers by their state in the table of cores, and the leader as a claim changes."""

    aimed_elsewhere = Storm.aimed_elsewhere + AIMED_AT_SHARING

    def _extra_lanes(self) -> list[Callable[[random.Random], None]]:
        self._tables: dict[str, CoreTable] = {}  # by machine
        self._struck: Counter[str] = Counter()  # by job
        self._spared_until: dict[str, float] = {}  # by job or machine
        self._has_lost_a_core = Event()
        on_floating = partial(self._on_cores, ON_FLOATING)
        self._first_lanes = on_floating, self._on_contested
        return [partial(self._on_cores, ON_CORES), self._on_claims, *self._first_lanes]

    def _repeat(self, lane: Callable[[random.Random], None], draw: random.Random) -> None:
        """The first lanes need the opening's jobs to run on, which other faults soon end."""
        deadline = time.monotonic() + CONTEST_S * (lane not in self._first_lanes)
        while time.monotonic() < deadline and not self._have_first_lanes_struck():
            time.sleep(0.1)
        super()._repeat(lane, draw)

    def _have_first_lanes_struck(self) -> bool:
        return self._has_lost_a_core.is_set() and all(self._injector.injected[what] for what in ON_FLOATING)

    def _on_cores(self, faults: dict[str, tuple[str, str]], draw: random.Random) -> None:
        """The opening's jobs soon lose their slack. So until each kind has struck, only the victim is given rest."""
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

    def _on_claims(self, draw: random.Random) -> None:
        """Among faults a minute can pass with no change of a claim, so the lane watches until it has struck."""
        self._over.wait(draw.uniform(20.0, 50.0))
        while not self._over.is_set():
            with self._skip_if_down():
                leader = self._cluster.leader(0.0)
                if self._await_claim(leader) and self._controllers.acquire(blocking=False):
                    try:
                        self._injector.service(draw.choice(["kill", "pause"]), leader, 7.0, name=ON_CLAIMS)
                    finally:
                        self._controllers.release()
                    self._besides.append(ON_CLAIMS)
                    return

    def _await_claim(self, leader: Service) -> bool:
        """Returns True as soon as this controller changes a claim, or False after 5 s."""
        deadline, paths = time.monotonic() + 5.0, self._injector.files("controller", name=leader.name)
        with contextlib.ExitStack() as stack:
            tails = [stack.enter_context(path.open("rb")) for path in paths]
            for tail in tails:
                tail.seek(0, 2)
            while not any(b'{"e":"claim"' in tail.read() for tail in tails):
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
    now, holders = time.perf_counter(), [int(place) for place in table.holder]
    waiters = [place for place, waits in enumerate(table.waiting) if waits]
    places = {
        "holder": holders,
        "contested": [place for place in holders if any(table.job[other] != table.job[place] for other in waiters)],
        "suspended": waiters,
        "floating": [place for place, until in enumerate(table.floats_until) if until > now],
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
    """How much sharing the campaign saw after its opening. It has not tried whatever has a count of 0."""
    recorded = injector.recorded
    since = min((fault["at"] for fault in recorded("injector", "fault")), default=math.inf)
    computing = {event["job"] for event in recorded("injector", "computes")}

    def on_shared_cores(kind: str) -> list[dict]:
        """The computing jobs have easier limits, so they must not stand in for the others."""
        events = recorded("controller", kind, since)
        return [one for one in events if one["claim"] is not None and one["job"] not in computing]

    shared, claims = on_shared_cores("assignment"), on_shared_cores("claim")
    programs = {event["job"] for event in recorded("injector", "expected", program=True)}
    floating = [event["jobs"][0] for event in recorded("injector", "fault") if event["what"] in ON_FLOATING]
    return {
        "faults struck the floating ranks of a program": sum(job in programs for job in floating),
        "faults struck the floating ranks of a Python job": sum(job not in programs for job in floating),
        "jobs shared cores": len({event["job"] for event in shared + claims}),
        "claims were changed in place": len(claims),
        "assignments moved or resized a job on shared cores": sum(bool(event["before"]) for event in shared),
        "attempts began on shared cores": sum(not event["before"] for event in shared),
        "holders lost a core in mid-block": len(_cores_taken(injector, since)),
    } | {f"faults of the kind {what}": injector.injected[what] for what in AIMED_AT_SHARING}
