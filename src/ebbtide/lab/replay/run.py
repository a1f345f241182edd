"""A replay from start to end: start a cluster, run the workload, wait for the machines to go, report and tear down."""

import asyncio
import contextlib
import hashlib
import math
import os
import signal
import tempfile
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from types import FrameType

import msgspec

from ebbtide.autoscale.registry import make_policy
from ebbtide.base.history import History
from ebbtide.base.userfiles import on_termination
from ebbtide.cloud.provider import CloudError
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cloud.simulated.messages import Statement, Terms
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.cluster import CloudConfig, Cluster, ClusterConfig, up
from ebbtide.control.settings import Tuning
from ebbtide.job.values import dumps
from ebbtide.lab.audit import audit
from ebbtide.lab.replay import figures
from ebbtide.lab.replay.answers import Answers
from ebbtide.lab.replay.collect import collect_history
from ebbtide.lab.replay.context import Clock, JobForms, ReplayContext, ReplayError, SleepingProgram
from ebbtide.lab.replay.driver import Driver, Progress
from ebbtide.lab.replay.injector import Injector
from ebbtide.lab.replay.timeline import Timeline, read_timelines
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import RANKS_PER_WORKER, Job, Workload
from ebbtide.lab.workload.report import JobOutcome, WorkloadReport

MAX_SPEED = 1000.0
SLEEPERS_SAVE_SHARE = 0.008  # of a core, on the replay's clock, by which the work that a save protects is sped up too
SETTLE_S = 120.0  # after the last job, for the machines to go
QUIET_S = 10.0  # with no machine held, which ends that wait early
PROGRESS_S = 0.25  # real


def replay(
    workload: Workload,
    policy: str,
    *,
    options: Mapping[str, float] | None = None,
    speed: float = 1.0,
    real: bool = False,
    programs: float = 0.0,
    sleeper: SleepingProgram | None = None,
    ranks_per_worker: int = RANKS_PER_WORKER,
    directory: Path | None = None,
    replicated: bool = False,
    cluster: Cluster | None = None,
    on_progress: Callable[[Progress], None] | None = None,
) -> WorkloadReport:
    """Runs on a cluster of its own, which it always takes down, or on `cluster`, which it leaves up and idle.

    A cluster of its own keeps history and logs in `directory`: by default, a new temporary one. One that is up has its
    own speed, stores and history. With `real`, jobs spend their costs on computing instead of sleep, and each machine
    must have cores of its own. Then, or with a `sleeper`, `programs` is the share of the jobs that run as MPI programs.
    """
    options = dict(options or {})
    try:
        make_policy(policy, options)
    except ValueError as error:
        raise ReplayError(str(error)) from None
    if programs and not (real or sleeper):
        raise ReplayError("--programs needs --compute real, since an unchanged program's sleeps would hold no core")
    forms = JobForms(real, ranks_per_worker, _spread_evenly(workload.jobs, programs), sleeper)
    with contextlib.ExitStack() as stack:
        stack.enter_context(on_termination(_interrupt))
        if cluster is None:
            cluster = up(_config(workload, speed, real, directory, replicated))
            stack.callback(_take_down, cluster)
        try:
            show = on_progress or (lambda _: None)
            return asyncio.run(_run_on_cluster(workload, cluster, policy, options, forms, show))
        except* (ReplayError, CloudError) as errors:
            cause: BaseException = errors
            while isinstance(cause, BaseExceptionGroup):
                cause = cause.exceptions[0]
            error_text = str(cause)
        raise ReplayError(error_text)


def _spread_evenly(jobs: list[Job], share: float) -> frozenset[str]:
    """The names of this share of the jobs, beginning with the first."""
    return frozenset(job.name for at, job in enumerate(jobs) if math.ceil((at + 1) * share) > math.ceil(at * share))


def _interrupt(number: int, frame: FrameType | None) -> None:
    """The cluster's services outlive their starter, so SIGTERM and a closed terminal must unwind as Ctrl-C does."""
    handler = signal.getsignal(signal.SIGINT)  # while a loop runs, the one that cancels its tasks in good order
    (handler if callable(handler) else signal.default_int_handler)(signal.SIGINT, frame)


def _config(workload: Workload, speed: float, real: bool, directory: Path | None, replicated: bool) -> ClusterConfig:
    if not 0 < speed <= MAX_SPEED:
        raise ReplayError(f"the speed must be above 0 and at most {MAX_SPEED:g}, not {speed:g}")
    directory = (directory or Path(tempfile.mkdtemp(prefix="ebbtide-replay-"))).absolute()
    if any((directory / name).exists() for name in ("cluster", "history", "logs")):
        raise ReplayError(f"{directory} holds an earlier replay; name an empty directory")
    cloud = workload.cloud
    if real and (needed := cloud.quota * cloud.slots_per_machine) > (cores := len(os.sched_getaffinity(0))):
        raise ReplayError(
            f"real compute needs {needed} cores, for {cloud.quota} machines of {cloud.slots_per_machine} slots, and "
            f"this host has {cores}; lower the workload's `capacity`, or replay on a cluster of several hosts"
        )
    return ClusterConfig(
        directory=str(directory / "cluster"),
        history=str(directory / "history"),
        replicated=replicated,
        speed=speed,
        tuning=Tuning() if real else Tuning(save_share=SLEEPERS_SAVE_SHARE * speed),
        cloud=CloudConfig(
            slots_per_machine=cloud.slots_per_machine, quota=cloud.quota, boot_s=cloud.boot_s, own_cores=real
        ),
    )


def _take_down(cluster: Cluster) -> None:
    """Erases the cluster, whose checkpoints may take gigabytes, but keeps its logs beside the history."""
    cluster.down()
    logs = cluster.directory.with_name("logs")
    logs.mkdir(exist_ok=True)
    for service in cluster.services():
        for path in service.folder.glob("data/logs/*.log"):
            path.rename(logs / path.name)
        if service.log.exists():
            service.log.rename(logs / f"{service.name}.log")
    cluster.down(erase=True)


async def _run_on_cluster(
    workload: Workload,
    cluster: Cluster,
    policy: str,
    options: Mapping[str, float],
    forms: JobForms,
    on_progress: Callable[[Progress], None],
) -> WorkloadReport:
    spec, config, terms = cluster.provider, cluster.config, workload.cloud
    real, answers = forms.real, Answers(workload, forms)
    if not isinstance(spec, SimulatedSpec):
        raise ReplayError("a replay needs the simulated cloud, whose bill it reads and into which it injects faults")
    if cluster.history is None:
        raise ReplayError("a replay needs the cluster's history: set `history` in its file, and start it again")
    for key, has, wants in (
        ("slots_per_machine", config.cloud.slots_per_machine, terms.slots_per_machine),
        ("quota", config.cloud.quota, terms.quota),
    ):
        if has != wants:
            raise ReplayError(f"the cluster's `cloud.{key}` is {has}, but the workload's is {wants}")
    if real and not config.cloud.own_cores:
        raise ReplayError(
            "real compute needs `cloud.own_cores = true` in the cluster's file; set it, and start it again"
        )

    async with contextlib.AsyncExitStack() as stack:
        cloud = SimulatedProvider(spec, cluster.name)
        stack.push_async_callback(cloud.close)
        if real:
            if (room := (await cloud.status()).capacity) < terms.quota:
                raise ReplayError(f"real compute needs cores for {terms.quota} machines, and the hosts have {room}")
            await answers.find_all()  # now, or finding them would take cores and memory bandwidth from the jobs
        before = await cloud.statement()
        status = await cloud.set_terms(Terms(terms.boot_s, terms.capacity, workload.seed))
        clock = Clock(time.time(), status.speed)
        who = {"workload": workload.name, "policy": policy, "speed": clock.speed, "origin": clock.origin}
        with cluster.client(0.0) as client, contextlib.closing(History("injector", cluster.history, **who)) as history:
            context = ReplayContext(workload, cluster, cloud, client, clock, history, forms)
            run = _Run(context, Driver(context, policy, options), answers, cluster.history)
            await run.run(on_progress)
            return run.report(policy, before, status.now_s)


class _Run:
    def __init__(self, context: ReplayContext, driver: Driver, answers: Answers, history: Path) -> None:
        self._context, self._driver, self._answers, self._history = context, driver, answers, history
        self._injector = Injector(context)
        self._phase = "running"

    async def run(self, on_progress: Callable[[Progress], None]) -> None:
        driver, injector = self._driver, self._injector

        def show() -> None:
            entries = len({one.entry for one in injector.injected})
            on_progress(driver.progress(self._phase, entries, len(self._answers.found)))

        async def keep_showing() -> None:
            while True:
                show()
                await asyncio.sleep(PROGRESS_S)

        async with asyncio.TaskGroup() as tasks:
            checking = tasks.create_task(self._answers.find_all())
            showing, watching = tasks.create_task(keep_showing()), tasks.create_task(driver.watch_machines())
            acting = [tasks.create_task(driver.submit_all()), tasks.create_task(injector.run())]
            try:
                try:
                    await driver.watch_jobs()
                finally:
                    for task in acting:
                        task.cancel()
                    await asyncio.to_thread(driver.cancel_unfinished)
                self._phase = "settling"
                self._statement = await self._settle()
            finally:
                injector.heal()
            watching.cancel()
            self._phase = "collecting"
            self._hosts_without_history = await collect_history(self._context.cloud, self._history)
            self._phase = "checking"
            await checking
            showing.cancel()
        show()

    async def _settle(self) -> Statement:
        clock = self._context.clock
        began_s = held_s = clock.now_s
        while True:
            statement = await self._context.cloud.statement()
            if any(machine.ended_s is None for machine in statement.machines):
                held_s = clock.now_s
            left_s = min(began_s + SETTLE_S, held_s + QUIET_S) - clock.now_s
            if left_s <= 0:
                return statement
            await asyncio.sleep(min(self._context.poll_s, left_s / clock.speed))

    def report(self, policy: str, before: Statement, origin_s: float) -> WorkloadReport:
        """`origin_s` is the cloud's own second at which the workload began."""
        context, statement, injected = self._context, self._statement, self._injector.injected
        clock, faults = context.clock, context.workload.faults
        timelines = read_timelines(self._history)
        served = figures.service_by_machine(timelines)

        def unix(cloud_s: float | None) -> float:
            return clock.origin + max(0.0, (statement.now_s if cloud_s is None else cloud_s) - origin_s) / clock.speed

        billed = {machine.id: (unix(machine.requested_s), unix(machine.ended_s)) for machine in statement.machines}
        hits = figures.hits(faults, injected, served, clock.speed)
        ids = {name: id for id, name in context.names.items()}
        for name, id in ids.items():
            context.history.note("expected", job=id, value=hashlib.sha256(dumps(self._answers.found[name])).hexdigest())
        verdict = audit(self._history)
        in_handoff = set(verdict.faults.handoff_faults_at)
        struck = [
            {"at_s": round(clock.seconds(one.at), 3), "entry": one.entry, "what": faults[one.entry].what}
            | {"victim": one.victim, "in_handoff": one.at in in_handoff if one.handoff else None}
            for one in injected
        ]
        return WorkloadReport(
            mode="replay",
            policy=policy,
            workload=context.workload.name,
            machine_minutes=figures.bill(statement) - figures.bill(before),
            machines_left=sum(machine.ended_s is None for machine in statement.machines),
            longest_leak_s=round(figures.longest_leak(billed, self._driver.tracked.intervals, served) * clock.speed, 3),
            faults_fired=len(figures.fired(faults, injected, in_handoff, statement)),
            audit_ok=verdict.ok,
            jobs=[
                self._outcome(job, timelines[ids.get(job.name, "")], hits[ids.get(job.name, "")])
                for job in context.workload.jobs
            ],
            details={
                "speed": clock.speed,
                "compute": "real" if context.forms.real else "sleep",
                "history": str(self._history),
                "hosts_without_history": self._hosts_without_history,
                "faults": struck,
                "audit": msgspec.to_builtins(verdict) | {"complaints": verdict.complaints},
                "machines": len(statement.machines) - len(before.machines),
                "unbilled": [service.name for service in context.cluster.services() if "cloud" not in service.kind],
            },
        )

    def _outcome(self, job: Job, timeline: Timeline, faults_hit: int) -> JobOutcome:
        clock, forms, driver = self._context.clock, self._context.forms, self._driver
        outcome = JobOutcome(job.name, round(driver.submitted_s.get(job.name, job.submit_s), 3), faults_hit=faults_hit)
        if summary := driver.summaries.get(job.name):
            outcome.rollbacks = summary.rollbacks
            is_program = job.name in forms.programs
            costs = None if is_program else Costs(job, self._context.workload.seed)
            outcome.resizes = timeline.resizes(costs, clock.speed, clock.seconds)
            outages = [round((until - since) * clock.speed, 3) for since, until in timeline.outages()]
            outcome.details = {"id": summary.id, "state": summary.state, "reason": summary.reason, "outages_s": outages}
            outcome.details |= {"ranks": forms.ranks(job), "program": is_program}
            if summary.started_at is not None:
                outcome.started_s = round(clock.seconds(summary.started_at), 3)
            if summary.state == "completed" and summary.finished_at is not None:
                outcome.finished_s = round(clock.seconds(summary.finished_at), 3)
        outcome.answer_ok = driver.results.get(job.name) == self._answers.found[job.name]
        return outcome
