"""Submits a workload's jobs on time, and follows them and their machines through the public API."""

import asyncio
import contextlib
import functools
import os
import secrets
import sys
import tempfile
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

from ebbtide.client import ClientError, RefusedError, UnreachableError
from ebbtide.job.printed import STDOUT
from ebbtide.lab.replay.answers import parameters
from ebbtide.lab.replay.context import ReplayContext, ReplayError
from ebbtide.lab.replay.figures import TrackedMachines
from ebbtide.lab.workload.format import Job
from ebbtide.protocol.api import ENDED, JobSummary

T = TypeVar("T")

TARGET = "ebbtide.lab.workload.synthetic:Synthetic"
PROGRAM = (sys.executable, "-m", "ebbtide.lab.workload.program", "parameters.json")
CALLS_AT_ONCE = min(max(os.cpu_count() or 1, 4), 8)  # each Python job takes a core for a second to pack
STANDSTILL_S = 900.0  # the workload's seconds without any progress, after which the replay gives up
MIN_STANDSTILL_S = 90.0  # real


class Progress(Struct, frozen=True):
    """A snapshot of a running replay, for a progress bar."""

    phase: str  # "running", "settling", "checking" or "collecting"
    now_s: float
    jobs: int
    running: int
    finished: int
    done: float  # the part of all iterations, from 0 to 1
    workers: int
    machines: int
    faults_fired: int
    checked: int  # reference answers found


class Driver:
    """Acts as the workload's users: submits each job at its time, and polls the jobs and machines until all end."""

    def __init__(self, context: ReplayContext, policy: str, options: Mapping[str, float]) -> None:
        self.submitted_s: dict[str, float] = {}  # all by job name
        self.summaries: dict[str, JobSummary] = {}
        self.results: dict[str, object] = {}
        self.tracked = TrackedMachines(longest_silence_s=max(3 * context.poll_s, 1.0))
        self.machines = 0
        self._context, self._policy, self._options = context, policy, options
        self._run_id = secrets.token_hex(6)
        self._concurrency = asyncio.Semaphore(CALLS_AT_ONCE)

    async def submit_all(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for number, job in enumerate(self._context.workload.jobs):
                tasks.create_task(self._submit(number, job))

    async def _submit(self, number: int, job: Job) -> None:
        context = self._context
        await context.clock.sleep_until(job.submit_s)
        self.submitted_s[job.name] = context.clock.now_s
        ranks, params = context.forms.ranks(job), parameters(job, context.workload.seed, speed=context.clock.speed)
        options: dict[str, Any] = {
            "name": job.name,
            "min_workers": job.min_workers,
            "max_workers": min(job.max_workers, ranks),
            "policy": self._policy,
            "policy_options": self._options,
            "threads": 1,  # whatever OMP_NUM_THREADS says
            "submission_id": f"replay-{self._run_id}-{number}",
        }
        with tempfile.TemporaryDirectory() as folder:
            if job.name in context.forms.programs and context.forms.sleeper:
                command = context.forms.sleeper.prepare(job, Path(folder), context.clock.speed)
                options |= {"policy": "balanced", "policy_options": {}, "min_workers": ranks}
                submit = functools.partial(context.client.run, command, ranks, directory=folder, **options)
            elif job.name in context.forms.programs:
                Path(folder, PROGRAM[-1]).write_bytes(msgspec.json.encode(params))
                submit = functools.partial(context.client.run, PROGRAM, ranks, directory=folder, **options)
            else:
                params |= {"real": context.forms.real, "ranks": ranks}
                submit = functools.partial(context.client.submit, TARGET, params, workers=job.workers, **options)
            try:
                context.names[(await self._retry(submit)).id] = job.name
            except ClientError as error:
                raise ReplayError(f"job {job.name} was refused: {error}") from None

    async def _retry(self, call: Callable[[], T]) -> T:
        """Retries without limit, since a fault may keep the only controller down for any length of time."""
        while True:
            with contextlib.suppress(UnreachableError):
                async with self._concurrency:
                    return await asyncio.to_thread(call)
            await asyncio.sleep(self._context.poll_s)

    async def watch_machines(self) -> None:
        while True:
            try:
                machines = [view.id for view in await asyncio.to_thread(self._context.client.machines)]
                self.machines = len(machines)
            except ClientError:
                machines = []
            self.tracked.record_listing(time.time(), machines)
            await asyncio.sleep(self._context.poll_s)

    async def watch_jobs(self) -> None:
        """Returns once every job has ended and given its result, or nothing has moved for a long time."""
        context, workload = self._context, self._context.workload
        patience_s = max(STANDSTILL_S, MIN_STANDSTILL_S * context.clock.speed)
        moved_s = max(
            *(job.submit_s + workload.cloud.boot_s[1] for job in workload.jobs),
            *(fault.at_s + fault.for_s for fault in workload.faults),
            *(since_s for since_s, _ in workload.cloud.capacity),
        )
        furthest: dict[str, int] = {}
        while context.clock.now_s < moved_s + patience_s:
            with contextlib.suppress(ClientError):
                await self._poll_jobs()
                if sum(job.state in ENDED for job in self.summaries.values()) == len(workload.jobs):
                    return
            for name, job in self.summaries.items():
                if job.iteration > furthest.get(name, 0):
                    furthest[name], moved_s = job.iteration, max(moved_s, context.clock.now_s)
            await asyncio.sleep(context.poll_s)

    async def _poll_jobs(self) -> None:
        context = self._context
        jobs = await asyncio.to_thread(context.client.jobs)
        self.summaries |= {context.names[job.id]: job for job in jobs if job.id in context.names}
        for name, job in self.summaries.items():
            if job.state == "completed" and name not in self.results:
                try:
                    self.results[name] = await asyncio.to_thread(self._answer, name, job.id)
                except RefusedError:
                    self.results[name] = None

    def _answer(self, name: str, id: str) -> object:
        client = self._context.client
        if name not in self._context.forms.programs:
            return client.result(id)
        lines = (line for line in client.logs(id, saved=True) if line.rank is not None)
        return "".join(line.text for line in lines if line.printout.stream == STDOUT).strip()

    def cancel_unfinished(self) -> None:
        for id, name in list(self._context.names.items()):
            if name not in self.summaries or self.summaries[name].state not in ENDED:
                with contextlib.suppress(ClientError):
                    self._context.client.cancel(id)

    def progress(self, phase: str, faults_fired: int, checked: int) -> Progress:
        jobs, seen = self._context.workload.jobs, self.summaries.values()
        running = [job for job in seen if job.state == "running"]
        return Progress(
            phase=phase,
            now_s=self._context.clock.now_s,
            jobs=len(jobs),
            running=len(running),
            finished=sum(job.state in ENDED for job in seen),
            done=sum(map(self._iterations_done, jobs)) / sum(job.iterations for job in jobs),
            workers=sum(job.workers for job in running),
            machines=self.machines,
            faults_fired=faults_fired,
            checked=checked,
        )

    def _iterations_done(self, job: Job) -> int:
        """A program reports rounds, which say nothing of how far it has to go."""
        summary = self.summaries.get(job.name)
        if summary and summary.state == "completed":
            return job.iterations
        return summary.iteration if summary and job.name not in self._context.forms.programs else 0
