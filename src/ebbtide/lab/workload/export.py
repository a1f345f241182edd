"""Turns the measured load of finished jobs into a workload, so that one can ask "what if?" of them."""

import statistics
from collections import Counter
from collections.abc import Sequence

from ebbtide.client.calls import Client
from ebbtide.client.errors import ClientError
from ebbtide.job import values
from ebbtide.lab.workload import format as workloads
from ebbtide.protocol import api
from ebbtide.runtime.coordinator.meter import UNIT_S


def export(client: Client, jobs: Sequence[str], cloud: workloads.Cloud, kind: workloads.Kind) -> workloads.Workload:
    """The jobs are submitted as far apart as they really were. Their parallel work counts as spread evenly."""
    found = list({status.id: status for status in map(client.job, jobs)}.values())
    names = Counter(status.name for status in found)
    first_at = min(status.submitted_at for status in found)
    exported = []
    for status in found:
        if status.state != "completed":
            raise ClientError(f"{status.id} is {status.state}; only a completed job can be exported")
        series = client.series(status.id)
        if status.spec.program:
            # The model measures a program's work in units of its fixed-size time, however many rounds those have taken.
            iterations = max(round(status.shadow_s / (UNIT_S * series.speed)), 1)
            block_bytes = max((sample.state_bytes for sample in series.samples), default=0) // status.spec.blocks
        else:
            iterations, block_bytes = status.iteration, len(values.dumps(client.state(status.id, 0)))
        job = workloads.Job(
            name=status.name if names[status.name] == 1 else f"{status.name}-{status.id}",
            kind=kind,
            submit_s=round((status.submitted_at - first_at) * series.speed, 3),
            workers=status.limits.workers,
            min_workers=min(status.limits.min_workers, status.limits.workers),
            max_workers=max(status.limits.max_workers, status.limits.workers),
            iterations=iterations,
            blocks=status.spec.blocks,
            block_bytes=block_bytes,
            work_s=[(at * iterations / status.iteration, work_s) for at, work_s in work_points(series)],
            serial_s=round(statistics.median([s.serial_s or 0.0 for s in series.samples if s.workers] or [0.0]), 6),
        )
        if not job.work_s:
            raise ClientError(f"{status.id} ended before its load was measured")
        exported.append(job)
    return workloads.Workload(exported[0].name, 0, cloud, exported)


def work_points(series: api.Series) -> list[tuple[float, float]]:
    """A sample averages the iterations since the one before, so its point lies midway between the two."""
    points: list[tuple[float, float]] = []
    done = 0
    for sample in series.samples:
        if sample.iteration > done and sample.work_s is not None:  # iterations redone after a rollback count once
            points.append(((done + sample.iteration - 1) / 2, round(sample.work_s, 6)))
            done = sample.iteration
    return points
