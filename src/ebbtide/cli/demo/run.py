"""What the demo runs, sized to this host, and what it measures."""

import asyncio
import math
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from msgspec import Struct

from ebbtide.cli import output
from ebbtide.client import Client, ClientError
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.cluster.cluster import Cluster
from ebbtide.cluster.config import CloudConfig, ClusterConfig
from ebbtide.control.settings import Tuning
from ebbtide.lab.replay.figures import bill
from ebbtide.protocol import api

TARGET = "ebbtide.examples.integrate:Integrate"
SPEED = 30.0
BLOCKS_PER_WORKER = 4
MIN_WORKERS = 4  # for each job, if there is more than one
# Of each job: the part of its run from one lull to the next. They differ, so that one job can use what another leaves.
PERIODS = {"sweep-a": 0.45, "sweep-b": 0.8, "sweep-c": 1.0}
SWEEP = {"frequency": 2, "swing": 10_000, "hot": 0.125}
CASES_PER_BLOCK = 8  # enough that a worker computes for tens of milliseconds between two waits
PILOT_ITERATIONS = 20
TOLERANCE = 1e-6


class Solver(Struct, frozen=True):
    """One of the demo's jobs."""

    name: str
    params: dict[str, Any]
    workers: int
    iterations: int


class Plan(Struct, frozen=True):
    """The demo's jobs and machines, sized to the cores that it may use."""

    solvers: list[Solver]
    slots_per_machine: int
    machines: int

    def cluster(self, folder: Path) -> ClusterConfig:
        """The cloud has only as many machines as the fixed sizes fill, so they never use more cores than were given."""
        cloud = CloudConfig(slots_per_machine=self.slots_per_machine, capacity=[(0, self.machines)])
        # A save takes real time. At the shortened interval, saving would use up all the slack of the jobs.
        tuning = Tuning(save_every_s=Tuning().save_every_s * SPEED)
        return ClusterConfig(str(folder), speed=SPEED, cloud=cloud, tuning=tuning)

    def introduction(self) -> str:
        shortest, longest = CloudConfig().boot_s
        return "\n".join(
            [
                f"Real numerical work, in real processes, on a simulated cloud on this host: up to {self.machines} "
                f"machines, with {output.count(self.slots_per_machine, 'core')} each.",
                *(
                    f"  {job.name}  {job.params['cases']} adaptive integrals an iteration, on {job.workers} workers "
                    "at fixed size"
                    for job in self.solvers
                ),
                "A few integrals are always hard. The rest swing from easy to hard, so a hot spot comes and goes.",
                f"The cloud's time is shortened {SPEED:g}-fold: a boot takes {shortest / SPEED:.1f} to "
                f"{longest / SPEED:.1f} s, not {shortest:g} to {longest:g}, and a billed minute {60 / SPEED:g} s.",
            ]
        )


class Outcome(Struct, frozen=True):
    """How one job ended, in one run."""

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
    """A finished run of all the jobs under one policy."""

    outcomes: list[Outcome]
    machine_minutes: int


class JobComparison(Struct, frozen=True):
    """One job's run under the default policy, beside its run at fixed size."""

    name: str
    fixed_workers: int
    least_workers: int
    most_workers: int
    grew: int
    shrank: int
    time_s: float
    fixed_time_s: float
    worker_time: float  # the cores that it was charged for, times how long, over the same at fixed size
    same_bits: bool  # its final state, in the two runs
    accurate: bool
    check: str


class Comparison(Struct, frozen=True):
    """The demo's result, which `--json` prints."""

    jobs: list[JobComparison]
    machine_minutes: int
    fixed_machine_minutes: int


def make_plan(cores: int, iterations: Mapping[str, int]) -> Plan:
    slots = math.isqrt(cores)
    machines = cores // slots
    workers = machines * slots
    names = list(PERIODS)[: max(1, workers // MIN_WORKERS)]
    solvers = [
        _sweep(name, (workers + number) // len(names), iterations.get(name, PILOT_ITERATIONS))
        for number, name in enumerate(names)
    ]
    return Plan(solvers, slots, machines)


def iterations_for(pilot: Run, seconds: float) -> dict[str, int]:
    """Scales up from a short run of the whole job. Timing one block alone was off by up to 3 times on a busy host."""
    return {
        outcome.solver.name: max(PILOT_ITERATIONS, round(seconds * outcome.status.iteration / outcome.time_s))
        for outcome in pilot.outcomes
    }


def _sweep(name: str, workers: int, iterations: int) -> Solver:
    blocks = workers * BLOCKS_PER_WORKER
    params = {"cases": CASES_PER_BLOCK * blocks, "blocks": blocks, "iterations": iterations}
    return Solver(name, {**params, **SWEEP, "period": round(iterations * PERIODS[name])}, workers, iterations)


class PolicyRun:
    """Runs the plan's jobs under one policy, alone on the cluster.

    The run begins and ends with no machine held, so that its bill includes the boots and the started minutes.
    """

    def __init__(self, cluster: Cluster, client: Client, plan: Plan, policy: str) -> None:
        self._cluster, self._client, self._plan = cluster, client, plan
        self.policy = policy
        self._billed_before = _bill(cluster)
        self._minutes_before = client.fleet().machine_minutes
        self.jobs = [
            client.submit(TARGET, solver.params, name=solver.name, workers=solver.workers, policy=policy)
            for solver in plan.solvers
        ]
        self.fleet = client.fleet()

    @property
    def over(self) -> bool:
        return not self.fleet.machines and all(job.state == "completed" for job in self.jobs)

    @property
    def machine_minutes(self) -> float:
        return self.fleet.machine_minutes - self._minutes_before

    def poll(self) -> None:
        self.jobs, self.fleet = [self._client.job(job.id) for job in self.jobs], self._client.fleet()
        for job in self.jobs:
            if job.state in api.ENDED and job.state != "completed":
                raise ClientError(f"{job.name} {job.state}: {job.error or job.reason}")

    def finish(self) -> Run:
        client, outcomes = self._client, []
        for solver, job in zip(self._plan.solvers, self.jobs, strict=True):
            error = client.result(job.id)["error"]
            outcomes.append(Outcome(solver, job, client.answer(job.id).digest, error, client.resizes(job.id)))
        return Run(outcomes, _bill(self._cluster) - self._billed_before)


def _bill(cluster: Cluster) -> int:
    """The machine-minutes so far, according to the cloud and not to the controller."""

    async def ask() -> int:
        spec = cluster.provider
        assert isinstance(spec, SimulatedSpec)
        cloud = SimulatedProvider(spec, cluster.name)
        try:
            return bill(await cloud.statement())
        finally:
            await cloud.close()

    return asyncio.run(ask())


def compare(elastic: Run, fixed: Run) -> Comparison:
    jobs = []
    for ours, theirs in zip(elastic.outcomes, fixed.outcomes, strict=True):
        solver = ours.solver
        sizes = [solver.workers, *(resize.to_workers for resize in ours.resizes)]
        compared = JobComparison(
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
            check=f"error {ours.error:.0e}",
        )
        jobs.append(compared)
    return Comparison(jobs, elastic.machine_minutes, fixed.machine_minutes)
