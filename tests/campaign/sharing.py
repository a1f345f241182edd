"""The fault campaign's `--sharing` mode: jobs that share cores, faults aimed at the core scheduler, and their counts.

The default campaign's clients pin their jobs, and a pinned job has whole cores. So it hardly reaches any of this.
"""

import contextlib
import os
import random
import secrets
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from ebbtide.base.history import History
from ebbtide.cluster import Service
from ebbtide.launcher.cores.table import Cores, CoreTable
from ebbtide.protocol.api import JobStatus, TaskView
from tests.campaign.clients import BLOCKS, DrawPlan, JobPlan
from tests.campaign.computing import COMPUTING_LANES, NAME_PREFIX, SLACK_LANES
from tests.campaign.injector import SLOTS, Injector
from tests.campaign.jobs import ComputingChurn, SerialChurn
from tests.campaign.saved_work import SavedWorkClients
from tests.campaign.storm import Storm

# Each fault's name, the state in which the core scheduler must have its victim, and the fault that is injected.
ON_CORES = {
    "kill_holder": ("holder", "kill_worker"),
    "pause_holder": ("holder", "pause_worker"),
    "kill_suspended": ("suspended", "kill_worker"),
    "pause_suspended": ("suspended", "pause_worker"),
    "freeze_suspended": ("suspended", "pause_machine"),
    "kill_agent": ("suspended", "kill_agent"),
}
ON_FLOATING = {
    "kill_floating_rank": ("floating", "kill_rank"),
    "pause_floating": ("floating", "pause_worker"),
    "kill_floating": ("floating", "kill_worker"),
    "freeze_floating": ("floating", "pause_machine"),
}
# For `--slack`. Only a job with slack begins to share cores, and rollbacks can take several times a job's own time.
# With so much slack one whole core would cost as little as sharing, so the jobs must also stay wide.
SLACK_LIMITS = {"stretch": 8.0, "min_workers": 4}
ON_CLAIMS = "takeover_at_claim"
AIMED_AT_SHARING = (*ON_CORES, *ON_FLOATING, ON_CLAIMS)
OVERTIME = 2  # the storm goes on until each of `sharing_counts` has been seen, for up to this many times its faults
SHARING_ACTIONS = ("read a job's files", "read a job's printed lines")


def with_sharing_jobs(others: DrawPlan, slack: bool) -> DrawPlan:
    """Makes most of the jobs `SerialChurn` jobs."""

    def draw_plan(draw: random.Random, iterations: int) -> JobPlan:
        if draw.random() < 0.3:
            return others(draw, iterations)
        length = draw.randint(iterations // 4, iterations // 2)
        params = {"blocks": BLOCKS, "iterations": length, "words": 64, "seed": draw.getrandbits(32)}
        limits = SLACK_LIMITS if slack and draw.random() < 0.7 else {}
        return JobPlan(SerialChurn, params, draw.randint(4, 8), "adaptive", secrets.token_hex(8), limits)

    return draw_plan


class SharingClients(SavedWorkClients):
    """Clients that leave a `SerialChurn`'s size to its policy most of the time, and check its files and its log."""

    extra_lanes = COMPUTING_LANES

    def __init__(self, *arguments: object) -> None:
        self._sharing_jobs: set[str] = set()
        super().__init__(*arguments)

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


class SlackClients(SharingClients):
    extra_lanes = SLACK_LANES


class CoreStorm(Storm):
    """Also strikes workers by their state in the table of cores, and the leader as a claim changes."""

    def _extra_lanes(self) -> list[Callable[[random.Random], None]]:
        self._tables: dict[str, CoreTable] = {}  # by machine
        self._struck: Counter[str] = Counter()  # by job
        self._is_covered = False
        on_cores = partial(self._on_cores, ON_CORES), self._on_claims, partial(self._on_cores, ON_FLOATING)
        return [*on_cores, self._look_at_coverage]

    def _has_enough(self) -> bool:
        return super()._has_enough() and (
            self._is_covered or self._injector.injected.total() >= OVERTIME * self._enough
        )

    def _look_at_coverage(self, _: random.Random) -> None:
        if not self._over.wait(5.0) and super()._has_enough():
            self._is_covered = all(sharing_counts(self._injector).values())

    def _on_cores(self, faults: dict[str, tuple[str, str]], draw: random.Random) -> None:
        what = min(faults, key=lambda what: self._injector.injected[what])
        (state, fault), for_s = faults[what], draw.choice([0.3, 1.0, 2.0, 6.0])
        with self._skip_if_down():
            sharing = [job for job in self._client.jobs(["running"]) if job.claim is not None]
            jobs = [job.id for job in sharing if job.name.startswith(NAME_PREFIX) == (state == "floating")]
            if state == "floating":  # both the Python job and the program must be struck while they still share
                jobs = sorted(jobs, key=self._struck.__getitem__)[:1]
            tasks = {task.pid: (job, task) for job in jobs for task in self._client.seats(job) if task.pid}
            for pid, (_, task) in tasks.items():
                if task.machine not in self._tables and (table := _table_of(pid)):
                    self._tables[task.machine] = table
            tables = [self._tables[name] for name in {task.machine for _, task in tasks.values()} & self._tables.keys()]
            if pid := _await_worker(state, tables, set(tasks), draw):
                self._strike(what, fault, *tasks[pid], for_s)
                self._struck[tasks[pid][0]] += 1
                self._over.wait(draw.uniform(2.0, 10.0))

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


def sharing_counts(injector: Injector) -> dict[str, int]:
    """How much sharing the campaign saw. It has not tried whatever has a count of 0."""
    recorded = injector.recorded
    computing = {event["job"] for event in recorded("injector", "computes")}

    def on_shared_cores(kind: str) -> list[dict]:
        """The computing jobs have easier limits, so they must not stand in for the others."""
        return [one for one in recorded("controller", kind) if one["claim"] is not None and one["job"] not in computing]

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
        "holders lost a core in mid-block": len(recorded("worker", "core_taken") + recorded("agent", "core_taken")),
    } | {f"faults of the kind {what}": injector.injected[what] for what in AIMED_AT_SHARING}
