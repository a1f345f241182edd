"""What the demo runs, sized to this host, and what it measures."""

import asyncio
import math
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from msgspec import Struct

from ebbtide.client import Client, ClientError
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.cluster.cluster import Cluster
from ebbtide.cluster.config import CloudConfig, ClusterConfig
from ebbtide.protocol import api
from ebbtide.replay.findings import bill

SPEED = 100.0
BLOCKS_PER_WORKER = 4
BLOCK_SIDE = 300  # cells: enough that arithmetic, not messages, takes most of an iteration
SWEEPS = 20  # few enough that a boot lasts for many iterations, as it would at real speed
CASES_PER_BLOCK = 6
SHARPNESS = 60  # one brief swell between two long lulls
PILOT_ITERATIONS = 20
TOLERANCE = 1e-4
SIDE_BY_SIDE_CORES = 10


class Solver(Struct, frozen=True):
    name: str
    about: str
    target: str
    params: dict[str, Any]
    workers: int
    iterations: int  # about
    error_key: str  # the part of its result that says how far it is from the true answer


class Plan(Struct, frozen=True):
    solvers: list[Solver]
    slots_per_machine: int
    together: bool  # the two runs go side by side, so that whatever else this host does slows both alike

    def cluster(self, folder: Path) -> ClusterConfig:
        return ClusterConfig(str(folder), speed=SPEED, cloud=CloudConfig(slots_per_machine=self.slots_per_machine))

    def introduction(self) -> str:
        shortest, longest = CloudConfig().boot_s
        return "\n".join(
            [
                "Real numerical work, in real processes, on machines of a simulated cloud on this host:",
                *(f"  {solver.name:<10} {solver.about}" for solver in self.solvers),
                f"The cloud's time is shortened {SPEED:g}-fold: a boot takes {shortest / SPEED:.1f} to "
                f"{longest / SPEED:.1f} s, not {shortest:g} to {longest:g}, and a billed minute {60 / SPEED:g} s.",
            ]
        )


class Outcome(Struct, frozen=True):
    solver: Solver
    status: api.JobStatus
    digest: str
    error: float
    resizes: list[api.Resize]

    @property
    def time_s(self) -> float:
        assert self.status.started_at is not None and self.status.finished_at is not None
        return self.status.finished_at - self.status.started_at


class Run(Struct, frozen=True):
    outcomes: list[Outcome]
    machine_minutes: int


class JobFinding(Struct, frozen=True):
    name: str
    fixed_workers: int
    least_workers: int
    most_workers: int
    grew: int
    shrank: int
    time_s: float
    fixed_time_s: float
    worker_time: float  # the slots that it held, times how long, over the same at fixed size
    same_bits: bool  # its final state, in the two runs
    accurate: bool
    check: str


class Findings(Struct, frozen=True):
    jobs: list[JobFinding]
    machine_minutes: int
    fixed_machine_minutes: int


def make_plan(cores: int, iterations: Mapping[str, int]) -> Plan:
    """Never more workers than cores, or the timings would be those of the scheduler."""
    together = cores >= SIDE_BY_SIDE_CORES
    workers = cores // 2 if together else cores
    for_sweep = workers // 6 if workers >= 12 else 0
    solvers = [_relaxation(workers - for_sweep, iterations.get("relax", PILOT_ITERATIONS))]
    if for_sweep:
        solvers.append(_sweep(for_sweep, iterations.get("integrate", PILOT_ITERATIONS)))
    return Plan(solvers, max(1, workers // 6), together)


def iterations_for(pilot: Run, seconds: float) -> dict[str, int]:
    """From a short run of the real thing: timing one block alone missed by up to three times on a busy host."""
    return {
        outcome.solver.name: max(PILOT_ITERATIONS, round(seconds * outcome.status.iteration / outcome.time_s))
        for outcome in pilot.outcomes
    }


def _relaxation(workers: int, moves: int) -> Solver:
    blocks = workers * BLOCKS_PER_WORKER
    size = round(BLOCK_SIDE * math.sqrt(blocks))
    shape = {"moves": moves, "sharpness": SHARPNESS, "sweeps": SWEEPS, "tolerance": TOLERANCE}
    about = f"red-black relaxation on {size} x {size} cells; its active region moves, swells and shrinks"
    params = {"size": size, "blocks": blocks, **shape}
    return Solver("relax", about, "ebbtide.examples.relax:Relax", params, workers, moves, "residual")


def _sweep(workers: int, iterations: int) -> Solver:
    blocks = workers * BLOCKS_PER_WORKER
    cases = CASES_PER_BLOCK * blocks
    params = {"cases": cases, "blocks": blocks, "iterations": iterations, "period": iterations // 2, "swing": 60}
    about = f"{cases} adaptive integrals an iteration; always evenly spread, so it has little to gain"
    return Solver("integrate", about, "ebbtide.examples.integrate:Integrate", params, workers, iterations, "error")


class Trial:
    """The plan's solvers under one policy, with a cluster to themselves. It runs from no machine to no machine, so that
    boots and started minutes are in its bill."""

    def __init__(self, cluster: Cluster, client: Client, plan: Plan, policy: str) -> None:
        self._cluster, self._client, self._plan = cluster, client, plan
        self.policy = policy
        self._billed_before = _bill(cluster)
        self._reckoned_before = client.fleet().machine_minutes
        self.jobs = [
            client.submit(
                solver.target,
                solver.params,
                name=solver.name,
                workers=solver.workers,
                max_workers=solver.workers,
                policy=policy,
            )
            for solver in plan.solvers
        ]
        self.fleet = client.fleet()

    @property
    def over(self) -> bool:
        return not self.fleet.machines and all(job.state == "completed" for job in self.jobs)

    @property
    def machine_minutes(self) -> float:
        return self.fleet.machine_minutes - self._reckoned_before

    def look(self) -> None:
        self.jobs, self.fleet = [self._client.job(job.id) for job in self.jobs], self._client.fleet()
        for job in self.jobs:
            if job.state in api.ENDED and job.state != "completed":
                raise ClientError(f"{job.name} {job.state}: {job.error or job.reason}")

    def finish(self) -> Run:
        client, outcomes = self._client, []
        for solver, job in zip(self._plan.solvers, self.jobs, strict=True):
            error = client.result(job.id)[solver.error_key]
            outcomes.append(Outcome(solver, job, client.answer(job.id).digest, error, client.resizes(job.id)))
        return Run(outcomes, _bill(self._cluster) - self._billed_before)


def _bill(cluster: Cluster) -> int:
    """From the cloud's own books, not the controller's."""

    async def ask() -> int:
        spec = cluster.provider
        assert isinstance(spec, SimulatedSpec)
        cloud = SimulatedProvider(spec, cluster.name)
        try:
            return bill(await cloud.statement())
        finally:
            await cloud.close()

    return asyncio.run(ask())


def judge(elastic: Run, fixed: Run) -> Findings:
    jobs = []
    for ours, theirs in zip(elastic.outcomes, fixed.outcomes, strict=True):
        solver = ours.solver
        sizes = [solver.workers, *(resize.to_workers for resize in ours.resizes)]
        finding = JobFinding(
            name=solver.name,
            fixed_workers=solver.workers,
            least_workers=min(sizes),
            most_workers=max(sizes),
            grew=sum(resize.to_workers > resize.from_workers for resize in ours.resizes),
            shrank=sum(resize.to_workers < resize.from_workers for resize in ours.resizes),
            time_s=ours.time_s,
            fixed_time_s=theirs.time_s,
            worker_time=ours.status.machine_minutes / theirs.status.machine_minutes,
            same_bits=ours.digest == theirs.digest,
            accurate=ours.error <= TOLERANCE,
            check=f"{solver.error_key} {ours.error:.0e}",
        )
        jobs.append(finding)
    return Findings(jobs, elastic.machine_minutes, fixed.machine_minutes)
