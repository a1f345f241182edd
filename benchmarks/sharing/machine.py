"""Runs a mix on one real machine, with its agent, coordinators, workers and checkpoints.

The benchmark takes the controller's place, since no policy would hold sizes and claims still.
"""

import os
import tempfile
import time
from pathlib import Path

from msgspec import Struct, structs

from ebbtide.client.submission import JobConfig, prepare
from ebbtide.directory.shared_folder import SharedFolder
from ebbtide.job.printed import STDOUT
from ebbtide.model.load import Load
from ebbtide.protocol.control import JobReport
from ebbtide.store.backends import open_blobs
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.printed import read_printed
from ebbtide.transport.link import Link
from tests.cores.rig import SharedMachine

PATIENCE_S = 3600


class Finished(Struct):
    """One job's run, timed from the order to start its workers until its result is stored."""

    seconds: float
    load: Load
    printed: list[bytes]
    result: object


class _Machine(SharedMachine):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.began = 0.0

    def printed(self, name: str, ranks: int) -> list[bytes]:
        """Each rank's standard output, from the store. What the agent reports live lacks the start of a burst."""
        store = CheckpointStore(open_blobs(self.blobs), name)
        printed = [b""] * ranks
        for one in read_printed(store, store.manifest(self.jobs[name].saved).printed):
            if isinstance(one, Exception):
                raise one
            if one.stream == STDOUT:
                printed[one.rank] += one.data
        return printed

    def _direct(self, link: Link, report: JobReport) -> None:
        job = self.jobs[report.job]
        if report.load and report.load.wall_s > job.load.wall_s:
            job.lag_s = time.monotonic() - self.began - report.load.wall_s
        super()._direct(link, report)

    def finished(self) -> set[str]:
        assert not (
            failed := [
                job.report
                for job in self.jobs.values()
                if job.report.failed or job.report.broken or job.report.unsavable
            ]
        ), failed
        return {name for name, job in self.jobs.items() if job.saved and job.saved.final}


async def run_mix(configs: list[JobConfig], claims: list[float | None]) -> list[Finished]:
    """Uses all of this process's CPUs. A claim of None asks for whole cores."""
    cpus, submissions = sorted(os.sched_getaffinity(0)), list(map(prepare, configs))
    with tempfile.TemporaryDirectory(prefix="ebbtide-benchmark-") as folder:
        machine, seconds, finished = _Machine(Path(folder)), dict[str, float](), []
        os.mkdir(shared := f"{folder}/shared")
        await machine.boot(len(cpus), cpus=cpus)
        try:
            await machine.until(lambda: machine.report)
            machine.began = time.monotonic()
            for number, (one, claim) in enumerate(zip(submissions, claims, strict=True)):
                spec = structs.replace(one.spec, name=f"j{number}")
                options = {"shared": SharedFolder(shared), "environment": one.environment.variables}
                machine.launch(spec, one.code, spec.limits.workers, claim, **options)
            while len(seconds) < len(configs):
                for name in await machine.until(lambda: machine.finished() - seconds.keys(), PATIENCE_S):
                    seconds[name] = time.monotonic() - machine.began
                    machine.cancel(name)
            await machine.until(lambda: not machine.report.tasks)
            for name, job in machine.jobs.items():
                spec = machine.launch_specs[name].spec
                printed = machine.printed(name, spec.blocks)
                result = None if spec.program else await machine.result(name)
                finished.append(Finished(seconds[name], job.load, printed, result))
            return finished
        finally:
            machine.agent.terminate()
            machine.agent.wait()
            machine.close()
