"""One real machine with real jobs on it, and the test in the controller's place, so that it can set their claims."""

import asyncio
import itertools
import time
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from msgspec import structs

from ebbtide.base import linux
from ebbtide.job import values
from ebbtide.job.spec import CheckpointRef, JobSpec, Limits
from ebbtide.lab.audit.checks import new_checks
from ebbtide.lab.audit.cores import CoreUse
from ebbtide.lab.audit.reading import HistoryFiles
from ebbtide.model.load import Load
from ebbtide.protocol.control import SAVE_EVERY_S, Assignment, Directive, JobReport, LaunchSpec, TaskOrder
from ebbtide.store.backends import open_blobs
from ebbtide.store.checkpoint import CheckpointStore
from tests import bundles
from tests.agent.rig import Rig
from tests.sim.tasks import published

BUSY = f"{Path(__file__).with_name('jobs.py')}:Busy"
BRAKED = f"{Path(__file__).with_name('jobs.py')}:Braked"


@dataclass
class Running:
    coordinator: int
    workers: list[int]
    claim: float | None
    lag_s: float
    assignment: int = 1
    term: int = 1
    restore: CheckpointRef | None = None
    saved: CheckpointRef | None = None
    report: JobReport = field(default_factory=lambda: JobReport("", 1, 0, 0, "waiting"))

    @property
    def load(self) -> Load:
        return self.report.load or Load()


class SharedMachine(Rig):
    def __init__(self, folder):
        super().__init__(folder)
        self.jobs, self._numbers = {}, itertools.count(1)

    async def boot(self, cores, **settings):
        await self.start(cores, "ebbtide.runtime.main:run", **settings)

    def submit(
        self,
        name,
        workers,
        claim,
        params=None,
        lag_s=0.0,
        target=BUSY,
        stall_s=600.0,
        fixed=None,
        speed=1.0,
        blocks=None,
    ):
        params = params or {}
        blocks = blocks or params.get("blocks", 8)
        archive, entry = bundles.bundle(target)
        limits = Limits(fixed or workers, 1, blocks)
        spec = JobSpec(name, entry, params, blocks, limits, "fixed", stall_s=stall_s)
        return self.launch(spec, archive, workers, claim, lag_s, speed=speed)

    def launch(self, spec, archive, workers, claim, lag_s=0.0, **options):
        """`options` are fields of `LaunchSpec`."""
        name, spec = spec.name, structs.replace(spec, folders="each")  # since there is no shared folder
        open_blobs(self.blobs).put(key := f"jobs/{name}/code.zip", [archive])
        identity = self.authority.issue(f"job-{name}")
        self.launch_specs[name] = LaunchSpec(spec, identity, self.blobs, key, values.checksum([archive]), **options)
        coordinator, *tasks = itertools.islice(self._numbers, workers + 1)
        job = self.jobs[name] = Running(coordinator, tasks, claim, lag_s)
        self._order([TaskOrder(name, 1, task, "worker") for task in tasks])
        self._order([TaskOrder(name, 1, coordinator, "coordinator")])
        return job

    def act(self, name, act="pass", on_import="", workers=1, **options):
        """Submits a job with one rank on each worker, which runs `act`."""
        target = self.write_probe(name, act, on_import, workers)
        return self.submit(name, workers, None, target=target, blocks=workers, **options)

    def move(self, name, workers):
        """Gives the job so many new workers in place of its own."""
        job = self.jobs[name]
        job.workers, job.assignment = list(itertools.islice(self._numbers, workers)), job.assignment + 1
        self._order([TaskOrder(name, job.term, task, "worker") for task in job.workers])

    def recover(self, name, workers):
        """Begins the job's next attempt, from its last checkpoint."""
        job = self.jobs[name]
        self.cancel(name)
        job.term, job.restore, job.coordinator = job.term + 1, job.saved, next(self._numbers)
        job.report = JobReport(name, job.term, 0, 0, "waiting")
        self.move(name, workers)
        self._order([TaskOrder(name, job.term, job.coordinator, "coordinator")])

    async def cores_used(self, job, seconds):
        """The processors that the job's workers and ranks use, on average, over the next seconds."""
        pids = [self.task(task).pid for task in job.workers]
        began, before_s = time.monotonic(), sum(map(linux.tree_cpu_s, pids))
        await asyncio.sleep(seconds)
        return (sum(map(linux.tree_cpu_s, pids)) - before_s) / (time.monotonic() - began)

    def cancel(self, name):
        self.tasks = [order for order in self.tasks if order.job != name]
        self._order([])

    async def result(self, name):
        job = self.jobs[name]
        await self.until(lambda: job.report.failed or job.report.broken or (job.saved and job.saved.final))
        assert not job.report.failed and not job.report.broken, job.report
        return published(CheckpointStore(open_blobs(self.blobs), name), job.saved)[0]

    async def advance(self, job, iterations):
        goal = job.report.iteration + iterations
        await self.until(lambda: job.report.iteration >= goal or job.report.broken or job.report.failed)
        assert job.report.iteration >= goal, job.report

    def events(self, event, job=None):
        """From every process's history, oldest first, each with the facts of its file's first line."""
        found = []
        for path in self.folder.glob("history/*"):
            lines = list(map(msgspec.json.decode, path.read_bytes().split(b"\n")[:-1]))
            found += [lines[0] | line for line in lines if line["e"] == event and job in (None, lines[0].get("job"))]
        return sorted(found, key=lambda line: line["t"])

    def audit_cores(self):
        checks = new_checks(())
        archive, use = HistoryFiles(self.folder / "history", checks["readable"]), CoreUse(checks)
        for file in archive.by_role["worker"] + archive.by_role["agent"]:
            use.read(file.head, archive.read(file))
        use.judge()
        for name in ("on-a-core", "cores-fit"):
            assert checks[name].facts and not checks[name].examples, checks[name]

    def _order(self, more):
        self.tasks, self.serial = self.tasks + more, self.serial + 1
        self._send_orders()

    def _on_link(self, new):
        if new.name.startswith("job-"):
            new.on_frame = lambda frame: self._direct(new, msgspec.msgpack.decode(frame, type=JobReport))
        else:
            super()._on_link(new)

    def _direct(self, link, report):
        job = self.jobs[report.job]
        if report.term != job.term:
            return
        job.report, self.serial = report, self.serial + 1
        job.saved = report.offer or job.saved
        tasks = [task for task in self.report.tasks if task.job == report.job]
        directive = Directive(
            leader=1,
            serial=self.serial,
            term=job.term,
            founder=job.coordinator,
            restore=job.restore,
            assignment=Assignment(job.assignment, dict.fromkeys(job.workers, "m-1"), job.coordinator),
            addresses={task.task: f"127.0.0.1:{task.port}" for task in tasks if task.port},
            lost=[task.task for task in tasks if task.ended],
            saved=job.saved,
            keep_from=0,
            limits=self.launch_specs[report.job].spec.limits,
            rebalance=False,
            # Each save holds the ranks for a time that `speed` cannot shorten, so only the first comes sooner.
            save_every_s=SAVE_EVERY_S * (self.launch_specs[report.job].speed if job.saved else 1),
            shares=job.claim is not None,
            lag_s=job.lag_s,
        )
        link.send(msgspec.msgpack.encode(directive))
        self._reported.set()
