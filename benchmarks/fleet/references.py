"""The `mpiexec` runs that give the fleet's answers, and the file that keeps them."""

import json
import math
import os
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct

from benchmarks.fleet.jobs import JOBS, WORKERS
from ebbtide.job.process.environment import ENVIRONMENT

HERE = Path(__file__).parent
TOLERANCE = 1e-9  # sums are taken in another order when there are more blocks than ranks
PROBE_S = 1.0


class Hardware(Struct):
    """A machine's speed with all of its cores busy. Rates are for one core."""

    cpu: str
    sines_a_microsecond: float
    triad_gb_s: float


class MpiRun(Struct):
    """Each list has an entry for every minute's worth of iterations, counted from the launch of `mpiexec`."""

    job: str
    hardware: Hardware
    seconds: list[float] = []
    computing_s: list[float] = []  # core-seconds
    answers: list[float] = []


class Reference(Struct):
    """What a job's MPI runs say about its first so many minutes."""

    seconds: list[float]
    computing_s: float
    answer: float

    def agrees(self, answer: float) -> bool:
        return math.isclose(answer, self.answer, rel_tol=TOLERANCE)


def _calls_a_second(call) -> float:
    began, calls = time.perf_counter(), 0
    while (elapsed := time.perf_counter() - began) < PROBE_S:
        call()
        calls += 1
    return calls / elapsed


def _probe_core(_: int) -> tuple[float, float]:
    angles, (a, b, c) = np.linspace(0, 6, 4096), np.ones((3, 4 << 20))
    sines = _calls_a_second(lambda: np.sin(angles)) * angles.size / 1e6
    return sines, _calls_a_second(lambda: np.add(a, b, out=c)) * 3 * a.nbytes / 1e9


def probe() -> Hardware:
    cpu = re.search(r"cpu family\s*: (\d+)\nmodel\s*: (\d+)\nmodel name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    with ProcessPoolExecutor(WORKERS) as pool:
        rates = np.mean(list(pool.map(_probe_core, range(WORKERS))), axis=0).round(1).tolist()
    return Hardware(cpu.expand(r"\3, family \1, model \2") if cpu else os.uname().machine, *rates)


def mpiexec(job: str, minutes: int, *offset: float) -> Iterator[tuple[float, float, float, float]]:
    """Runs alone on this machine, with a rank bound to each core. Yields the lines of on_mpi.py."""
    cores = sorted(os.sched_getaffinity(0))[:WORKERS]
    if len(cores) < WORKERS:
        sys.exit(f"{WORKERS} ranks need a core each, and there are {len(cores)}")
    binding = "user:" + ",".join(map(str, cores))
    command = [str(Path(sys.executable).with_name("mpiexec")), "-n", str(WORKERS), "-bind-to", binding]
    command += [sys.executable, str(HERE / "on_mpi.py"), job, str(minutes), str(JOBS[job].tiles), *map(str, offset)]
    with subprocess.Popen(command, env=os.environ | ENVIRONMENT, stdout=subprocess.PIPE) as ranks:
        yield from map(json.loads, ranks.stdout)
    if ranks.returncode:
        sys.exit(f"mpiexec ended with status {ranks.returncode}")


def run_mpi(job: str, minutes: int, path: Path) -> None:
    """One whole run. The file is rewritten as it goes."""
    run, launched_at = MpiRun(job, probe()), time.time()
    for at, computing_s, _, answer in mpiexec(job, minutes):
        run.seconds.append(round(at - launched_at, 1))
        run.computing_s.append(round(computing_s))
        run.answers.append(answer)
        path.write_bytes(msgspec.json.encode(run) + b"\n")
        print(f"{job}: minute {len(run.seconds)} of {minutes} at {run.seconds[-1]} s", flush=True)


def read_references(path: Path, minutes: dict[str, int]) -> dict[str, Reference]:
    """The file has an `MpiRun` on each line. A job is left out if no run of it was long enough."""
    runs, references = msgspec.json.Decoder(MpiRun).decode_lines(path.read_bytes()), {}
    for job, length in minutes.items():
        rows = [
            (run.seconds[length - 1], run.computing_s[length - 1], run.answers[length - 1])
            for run in runs
            if run.job == job and len(run.seconds) >= length
        ]
        if rows:
            seconds, computing_s, answers = zip(*rows, strict=True)
            references[job] = Reference(sorted(seconds), statistics.median(computing_s), answers[0])
            assert all(map(references[job].agrees, answers)), f"the MPI runs of {job} disagree: {answers}"
    return references
