"""Runs the demo's job on the cluster, kills a machine under it, and compares the outcome with `mpiexec`'s."""

from pathlib import Path

from msgspec import Struct

from ebbtide.cli.demo.plan import SPEED, Plan
from ebbtide.cli.demo.reference import Reference, read_answer
from ebbtide.client import Client, ClientError
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cloud.simulated.messages import KillMachine
from ebbtide.cluster.cluster import Cluster
from ebbtide.lab.replay.figures import bill

KILL_AT = 0.8  # of the job's work, whenever its last save was


class Comparison(Struct, frozen=True):
    """The demo's result, which `--json` prints."""

    time_s: float  # from the job's first workers until its result was stored
    fixed_time_s: float  # under `mpiexec`
    late: bool
    same_bits: bool
    machine_minutes: int  # on the cloud's own statement, with boots and started minutes
    fixed_machine_minutes: float  # of `mpiexec`'s cores for its time, with no boot and no rounding
    released_machines: int  # while the job ran
    added_machines: int  # after its first ones
    killed_machine: str | None
    rollbacks: int


class Run:
    """The job's run. It begins and ends with no machine held, so that its bill has every boot and started minute."""

    def __init__(self, cluster: Cluster, client: Client, plan: Plan, reference: Reference) -> None:
        self._cluster, self._client, self.plan, self._reference = cluster, client, plan, reference
        self.killed_machine: str | None = None
        command, folder = plan.command(repeats=True), reference.folder
        self.job = client.run(command, plan.ranks, workers=plan.cores, name="flame", directory=folder, threads=1)
        self.fleet = client.fleet()

    @property
    def is_over(self) -> bool:
        return not self.fleet.machines and self.job.state == "completed"

    @property
    def progress(self) -> float:
        """About what part of its work the job has done."""
        return min(self.job.shadow_s / SPEED / self._reference.time_s, 1.0)

    def poll(self) -> None:
        job = self.job = self._client.job(self.job.id)
        self.fleet = self._client.fleet()
        if job.has_stopped and job.state != "completed":
            raise ClientError(f"{job.name} {job.state}: {job.error or job.reason}")
        if self.progress >= KILL_AT and job.workers and job.machines and not self.killed_machine:
            fullest = max(job.machines, key=job.machines.__getitem__)
            if self._cluster.ask_simulated_cloud(lambda cloud: cloud.strike(KillMachine(fullest))):
                self.killed_machine = fullest

    def compare(self, folder: Path) -> Comparison:
        """The program's files are fetched into `folder`."""
        job, reference, time_s = self.job, self._reference, self.job.time_s / SPEED
        self._client.save_files(job.id, folder)
        statement = self._cluster.ask_simulated_cloud(SimulatedProvider.statement)
        began_s = min(machine.up_s for machine in statement.machines if machine.up_s is not None)
        gone = {one.id for one in statement.machines if one.ended_s is not None and one.ended_s < began_s + job.time_s}
        return Comparison(
            time_s=time_s,
            fixed_time_s=reference.time_s,
            late=time_s > job.limits.stretch * reference.time_s,
            same_bits=read_answer(folder) == reference.answer,
            machine_minutes=bill(statement),
            fixed_machine_minutes=self.plan.machines * reference.time_s * SPEED / 60,
            released_machines=len(gone - {self.killed_machine}),
            added_machines=len(statement.machines) - self.plan.machines,
            killed_machine=self.killed_machine,
            rollbacks=job.rollbacks,
        )
