"""What the demo runs, sized to this host, and what it measures."""

import asyncio
import math
import time
from pathlib import Path
from typing import Any

from msgspec import Struct

import ebbtide
from ebbtide.client import Client, ClientError
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.cluster.cluster import Cluster
from ebbtide.cluster.config import CloudConfig, ClusterConfig
from ebbtide.examples.integrate import Integrate
from ebbtide.examples.relax import Relax
from ebbtide.protocol import api
from ebbtide.replay.findings import bill

SPEED = 60.0
BLOCKS_PER_WORKER = 8
BLOCK_SIDE = 192  # cells: enough that arithmetic, not messages, takes most of an iteration
SWEEPS = 16
WAVES = 2
BUSY_SHARE = 0.85  # roughly, the busiest worker's mean iteration over that of one whose blocks are all active
CALIBRATE_S = 0.5
TOLERANCE = 1e-4
SIDE_BY_SIDE_CORES = 10


class Solver(Struct, frozen=True):
    name: str
    about: str
    target: str
    params: dict[str, Any]
    workers: int
    max_workers: int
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
                "Real solvers, as real processes, on machines of a simulated cloud on this host:",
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
    same_bits: bool  # its final state, in the two runs
    accurate: bool
    check: str


class Findings(Struct, frozen=True):
    jobs: list[JobFinding]
    machine_minutes: int
    fixed_machine_minutes: int


def make_plan(cores: int, seconds: float) -> Plan:
    """Never more workers than cores, or the timings would be those of the scheduler."""
    together = cores >= SIDE_BY_SIDE_CORES
    workers, seconds = (cores // 2, seconds) if together else (cores, seconds / 2)
    for_sweep = workers // 4 if workers >= 8 else 0
    solvers = [_relaxation(workers - for_sweep, seconds)]
    if for_sweep:
        solvers.append(_sweep(for_sweep, seconds))
    return Plan(solvers, max(1, workers // 6), together)


def _iteration_s(job: ebbtide.Job, iterations: int) -> float:
    """On the wall clock, and for long enough to include whatever share of it other processes take."""
    began, done = time.perf_counter(), 0
    while (taken_s := time.perf_counter() - began) < CALIBRATE_S:
        done += ebbtide.run(job, iterations).iterations
    return taken_s / done


def _relaxation(workers: int, seconds: float) -> Solver:
    block_s = _iteration_s(Relax(BLOCK_SIDE, blocks=1, sweeps=SWEEPS), 5)
    blocks = workers * BLOCKS_PER_WORKER
    moves = max(10, round(seconds / (block_s * BLOCKS_PER_WORKER * BUSY_SHARE)))
    size = round(BLOCK_SIDE * math.sqrt(blocks))
    waves = WAVES if workers >= 4 else 1  # with few workers, a swell has to last for a change of size to repay it
    params = {"size": size, "blocks": blocks, "moves": moves, "waves": waves, "sharpness": 6, "sweeps": SWEEPS}
    about = f"red-black relaxation on {size} x {size} cells; its active region moves, swells and shrinks"
    target = "ebbtide.examples.relax:Relax"
    return Solver("relax", about, target, {**params, "tolerance": TOLERANCE}, workers, workers, moves, "residual")


def _sweep(workers: int, seconds: float) -> Solver:
    shape: dict[str, Any] = {"frequency": 200.0, "swing": 60.0}
    block_s = _iteration_s(Integrate(cases=2, blocks=1, period=6, **shape), 6)
    blocks = workers * BLOCKS_PER_WORKER
    iterations = max(10, round(seconds / (block_s * BLOCKS_PER_WORKER * 1.1)))
    params = {"cases": 2 * blocks, "blocks": blocks, "iterations": iterations, "period": iterations // WAVES, **shape}
    about = f"{2 * blocks} adaptive integrals an iteration; their work swings"
    target = "ebbtide.examples.integrate:Integrate"
    return Solver("integrate", about, target, params, workers, workers, iterations, "error")


class Trial:
    """The plan's solvers under one policy, on a cluster of its own. It runs from no machine to no machine, so that
    boots and started minutes are in its bill."""

    def __init__(self, cluster: Cluster, client: Client, plan: Plan, policy: str) -> None:
        self._cluster, self._client, self._plan = cluster, client, plan
        self.policy = policy
        self.jobs = [
            client.submit(
                solver.target,
                solver.params,
                name=solver.name,
                workers=solver.workers,
                max_workers=solver.max_workers,
                policy=policy,
            )
            for solver in plan.solvers
        ]
        self.fleet = client.fleet()

    @property
    def over(self) -> bool:
        return not self.fleet.machines and all(job.state == "completed" for job in self.jobs)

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
        return Run(outcomes, _bill(self._cluster))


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
            same_bits=ours.digest == theirs.digest,
            accurate=ours.error <= TOLERANCE,
            check=f"{solver.error_key} {ours.error:.0e}",
        )
        jobs.append(finding)
    return Findings(jobs, elastic.machine_minutes, fixed.machine_minutes)
