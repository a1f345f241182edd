"""Runs the demo's jobs on the cluster, kills a machine under one, and compares the outcomes with `mpiexec`'s."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path
from typing import TypeVar

import numpy as np
from msgspec import Struct

from ebbtide.cli.demo.plan import ANSWER_FILE, PROGRAMS, SPEED, TARGET, Plan, Solver
from ebbtide.cli.demo.reference import Reference
from ebbtide.client import Client, ClientError
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cloud.simulated.messages import KillMachine
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.cluster.cluster import Cluster
from ebbtide.lab.replay.figures import bill
from ebbtide.protocol import api

VICTIM = "sweep-mpi"

T = TypeVar("T")


class JobComparison(Struct, frozen=True):
    """One job's run on the cluster, beside its solver's under `mpiexec`."""

    name: str
    fixed_workers: int
    least_workers: int
    most_workers: int
    grew: int
    shrank: int
    rollbacks: int
    time_s: float  # from its first workers until its result was stored
    fixed_time_s: float
    late: bool
    same_bits: bool


class Comparison(Struct, frozen=True):
    """The demo's result, which `--json` prints."""

    jobs: list[JobComparison]
    killed_machine: str | None
    machine_minutes: int
    fixed_machine_minutes: int


class Turn:
    """Runs some jobs side by side, alone on the cluster.

    A turn begins and ends with no machine held, so that its bill includes the boots and the started minutes.
    """

    def __init__(
        self, cluster: Cluster, client: Client, solvers: list[Solver], references: Mapping[str, Reference]
    ) -> None:
        self._cluster, self._client, self.solvers = cluster, client, solvers
        self.references = {solver.name: references[solver.program] for solver in solvers}
        self.killed_machine: str | None = None
        self.jobs = [self._submit(solver) for solver in solvers]
        self.fleet = client.fleet()

    def _submit(self, solver: Solver) -> api.JobStatus:
        if solver.is_python_job:
            return self._client.submit(TARGET, solver.params, name=solver.name, workers=solver.workers, threads=1)
        return self._client.run(solver.command, solver.workers, name=solver.name, directory=PROGRAMS, threads=1)

    @property
    def over(self) -> bool:
        return not self.fleet.machines and all(job.state == "completed" for job in self.jobs)

    def poll(self) -> None:
        self.jobs, self.fleet = [self._client.job(job.id) for job in self.jobs], self._client.fleet()
        for job in self.jobs:
            if job.has_stopped and job.state != "completed":
                raise ClientError(f"{job.name} {job.state}: {job.error or job.reason}")
            is_half_way = job.time_s / SPEED >= self.references[job.name].time_s / 2
            if job.name == VICTIM and is_half_way and job.workers and job.machines and not self.killed_machine:
                self._kill(max(job.machines, key=job.machines.__getitem__))

    def _kill(self, machine: str) -> None:
        if _ask_cloud(self._cluster, lambda cloud: cloud.strike(KillMachine(machine))):
            self.killed_machine = machine

    def compare(self, folder: Path) -> list[JobComparison]:
        """The programs' files are fetched into `folder`."""
        compared = []
        for solver, job in zip(self.solvers, self.jobs, strict=True):
            reference, resizes, time_s = self.references[job.name], self._client.resizes(job.id), job.time_s / SPEED
            sizes = [solver.workers, *(size for each in resizes for size in (each.from_workers, each.to_workers))]
            comparison = JobComparison(
                name=job.name,
                fixed_workers=solver.workers,
                least_workers=min(sizes),
                most_workers=max(sizes),
                grew=sum(resize.to_workers > resize.from_workers for resize in resizes),
                shrank=sum(resize.to_workers < resize.from_workers for resize in resizes),
                rollbacks=job.rollbacks,
                time_s=time_s,
                fixed_time_s=reference.time_s,
                late=time_s > job.limits.stretch * reference.time_s,
                same_bits=self._answer(solver, job.id, folder / job.name) == reference.answer,
            )
            compared.append(comparison)
        return compared

    def _answer(self, solver: Solver, job: str, folder: Path) -> bytes:
        if solver.is_python_job:
            return b"".join(self._client.state(job, block)["sums"] for block in range(solver.params["blocks"]))
        self._client.save_files(job, folder)
        return bytes(np.load(folder / ANSWER_FILE))


def compare(cluster: Cluster, plan: Plan, turns: list[Turn], folder: Path) -> Comparison:
    """The bill is the cloud's own, and not the controller's estimate."""
    return Comparison(
        jobs=[job for turn in turns for job in turn.compare(folder)],
        killed_machine=next((turn.killed_machine for turn in turns if turn.killed_machine), None),
        machine_minutes=bill(_ask_cloud(cluster, SimulatedProvider.statement)),
        fixed_machine_minutes=sum(
            turn.references[solver.name].machine_minutes(solver.workers // plan.slots_per_machine)
            for turn in turns
            for solver in turn.solvers
        ),
    )


def _ask_cloud(cluster: Cluster, call: Callable[[SimulatedProvider], Awaitable[T]]) -> T:
    async def ask() -> T:
        spec = cluster.provider
        assert isinstance(spec, SimulatedSpec)
        cloud = SimulatedProvider(spec, cluster.name)
        try:
            return await call(cloud)
        finally:
            await cloud.close()

    return asyncio.run(ask())
