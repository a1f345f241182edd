"""Each job's `mpiexec` time on each machine, from a sample of its iterations.

Rented machines differ by more than the 10% that a job may lose, so a job is held to the machines that it used. An
iteration's work depends only on its number, so a few evenly spaced ones stand for all.
"""

import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

import msgspec
from msgspec import Struct

from benchmarks.fleet.jobs import JOBS, SAMPLED
from benchmarks.fleet.references import mpiexec


class Sample(Struct):
    """What the whole of a job would take on one host, alone."""

    job: str
    minutes: int
    host: str
    seconds: float
    computing_s: float  # core-seconds


class FixedSize(NamedTuple):
    seconds: float
    computing_s: float


def run_samples(minutes: Mapping[str, int], host: str, offset: float, path: Path) -> None:
    """`offset` is from 0 to 1, and chooses among the samples. The file is added to."""
    with path.open("ab", buffering=0) as file:
        for job, length in minutes.items():
            launched_at = time.time()
            ((_, computing_s, iterating_s, _),) = mpiexec(job, length, offset)
            times = length * JOBS[job].iterations_a_minute / SAMPLED
            # The launch and the exit count once, and the iteration that warms the memory does not count.
            launch_s = time.time() - launched_at - iterating_s * (1 + 1 / SAMPLED)
            seconds = max(launch_s, 0.0) + times * iterating_s
            file.write(msgspec.json.encode(Sample(job, length, host, round(seconds, 1), round(times * computing_s))))
            file.write(b"\n")


def read_samples(path: Path) -> list[Sample]:
    return msgspec.json.Decoder(Sample).decode_lines(path.read_bytes())


def fixed_size(samples: Sequence[Sample], job: str, minutes: int, worker_s: Mapping[str, float]) -> FixedSize | None:
    """Under `mpiexec` on the hosts of `worker_s`, for as much of the time on each. None if one has no sample."""
    own = [one for one in samples if (one.job, one.minutes) == (job, minutes)]
    by_host = [[one for one in own if one.host == host] for host in worker_s]
    if not (by_host and all(by_host)):
        return None
    weights = list(worker_s.values())
    seconds = 1 / fmean([1 / fmean(one.seconds for one in some) for some in by_host], weights)
    return FixedSize(seconds, 1 / fmean([1 / fmean(one.computing_s for one in some) for some in by_host], weights))
