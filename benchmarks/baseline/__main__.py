"""How far is a job's baseline from the time that `mpiexec` takes on the same cores?

Runs under Ebbtide alternate with runs under `mpiexec`, which is always alone, and each is compared with the mean of the
two around it. A job starts at its fixed size, and its setting begins when it is a quarter done:

    alone       nothing changes
    shrunk      to half its workers
    widened     to twice its workers, or all the cores; only for a job with blocks to spare
    spread      over machines of two cores, from its start
    shared      on each core, another process goes through memory for half of the time
    neighbour   on the cores that the job does not use, another job does so all the time

In two more settings the default policy places the job on machines of two cores. It has time to spare, so that the
policy lets it share unless it is tight. On each core, another process computes for a third of the time:

    floating    the machines are alike
    uneven      the first machine is 1.3 times slower, and the job is held to the mean of its workers' machines
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import random
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.baseline.subjects import HERE, NAMES, Subject, prepare
from benchmarks.bill import uneven
from benchmarks.bill.on_cluster import Watch
from benchmarks.common import add_parts, make_parser, temporary_cluster, warm_cluster
from benchmarks.programs import outcomes
from ebbtide.client import Client
from ebbtide.cloud.simulated.runner import divide_cpus
from ebbtide.cluster import CloudConfig
from ebbtide.job.process.environment import ENVIRONMENT

SETTINGS = ["alone", "shrunk", "widened", "spread", "shared", "neighbour", "floating", "uneven"]
STEERED = "floating", "uneven"
CORES = sorted(os.sched_getaffinity(0))
STREAMED_BYTES, CACHED_BYTES, BURST_S = 64 << 20, 2 << 20, 0.02
STRETCH = 1.10
STEERED_SPEED, STEERED_STRETCH, SLOWNESS = 8, 3.0, 1.3


@dataclass
class Run:
    """One job under Ebbtide. `course` has its time and its baseline, as it ran."""

    subject: str
    setting: str
    time_s: float
    baseline_s: float
    course: list[tuple[float, float]]
    slowness: float = 1.0  # of the machines that it used
    shared_part: float = 0.0  # of its time
    mpi_s: tuple[float, ...] = ()

    @property
    def fixed_size_s(self) -> float:
        return self.slowness * statistics.fmean(self.mpi_s)

    @property
    def error(self) -> float:
        return self.baseline_s / self.fixed_size_s - 1

    @property
    def hides_lateness(self) -> bool:
        return STRETCH * self.fixed_size_s < self.time_s <= STRETCH * self.baseline_s


def stream(core: int, size_bytes: int, rests: float) -> None:
    """Goes through that much memory in bursts, and rests for `rests` times as long."""
    os.sched_setaffinity(0, [core])
    memory = np.ones(size_bytes // 8)
    while True:
        until = time.thread_time() + BURST_S
        while time.thread_time() < until:
            memory += 1
        time.sleep(random.uniform(0, 2 * rests * BURST_S))


@contextlib.contextmanager
def streaming(core: int, size_bytes: int = STREAMED_BYTES, rests: float = 1) -> Iterator[None]:
    process = multiprocessing.Process(target=stream, args=(core, size_bytes, rests), daemon=True)
    process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()


def under_mpiexec(subject: Subject) -> float:
    mpich = [str(Path(sys.executable).with_name("mpiexec"))]
    launcher = shlex.split(outcomes.OPEN_MPI) if subject.uses_open_mpi else mpich
    command = [*launcher, "-n", str(subject.ranks), *subject.command]
    with tempfile.TemporaryDirectory() as top, open(subject.stdin or os.devnull) as stdin:
        copy, began = shutil.copytree(subject.folder, Path(top, "copy")), time.monotonic()
        variables = os.environ | ENVIRONMENT | outcomes.VARIABLES
        done = subprocess.run(command, cwd=copy, env=variables, stdin=stdin, capture_output=True)
        assert not done.returncode, done.stderr.decode()
        return time.monotonic() - began


def submit(client: Client, subject: Subject, **options: Any) -> str:
    options["workers"] = subject.ranks
    if subject.target:
        return client.submit(str(subject.folder / subject.target), subject.params, **options).id
    options |= {"directory": subject.folder, "stdin": subject.stdin, "env": outcomes.VARIABLES}
    return client.run(subject.command, subject.parts * subject.ranks, **options).id


def steered(name: str, subject: Subject, setting: str) -> Run:
    machines, course, watch, shares = divide_cpus(len(CORES), 2, own_cores=True), [], Watch(), []
    cloud = CloudConfig(slots_per_machine=2, quota=len(machines), own_cores=True, boot_s=(0, 0))
    with contextlib.ExitStack() as stack:
        slowness = stack.enter_context(uneven.slowed(machines, [SLOWNESS] if setting == "uneven" else []))
        client = stack.enter_context(stack.enter_context(temporary_cluster(cloud=cloud, speed=STEERED_SPEED)).client())
        for core in CORES:
            stack.enter_context(streaming(core, CACHED_BYTES, rests=2))
        job = submit(client, subject, stretch=STEERED_STRETCH)
        while not (status := client.job(job)).has_stopped:
            course.append((status.time_s / STEERED_SPEED, status.shadow_s / STEERED_SPEED))
            workers = [
                task for task in client.seats(job) if task.pid and (task.role, task.state) == ("worker", "member")
            ]
            watch.note_workers(workers, slowness)
            shares.append(status.claim is not None)
            time.sleep(0.5)
    assert status.state == "completed" and not status.rollbacks, status.error or status
    times_s = status.time_s / STEERED_SPEED, status.shadow_s / STEERED_SPEED
    return Run(name, setting, *times_s, course, statistics.fmean(watch.slownesses), statistics.fmean(shares))


def under_ebbtide(name: str, subject: Subject, setting: str, expected_s: float) -> Run:
    if setting in STEERED:
        return steered(name, subject, setting)
    machines, slots = (subject.ranks // 2, 2) if setting == "spread" else (1, len(CORES))
    size = {"shrunk": subject.ranks // 2, "widened": min(2 * subject.ranks, len(CORES))}.get(setting)
    with warm_cluster(machines, slots) as cluster, cluster.client() as client, contextlib.ExitStack() as neighbours:
        job, course, has_begun = submit(client, subject, policy="balanced"), [], False
        while not (status := client.job(job)).has_stopped:
            course.append((status.time_s, status.shadow_s))
            if not has_begun and status.state == "running" and status.time_s > expected_s / 4:
                has_begun = True
                if size:
                    client.scale(job, size)
                for core in CORES if setting == "shared" else ():
                    neighbours.enter_context(streaming(core))
                if setting == "neighbour":
                    command = [sys.executable, "habits.py", "streams", "1000000"]
                    other = client.run(command, len(CORES) - subject.ranks, directory=HERE, policy="fixed")
                    neighbours.callback(client.cancel, other.id)
            time.sleep(0.5)
    assert status.state == "completed" and not status.rollbacks, status.error or status
    return Run(name, setting, status.time_s, status.shadow_s, course)


def measure(name: str, subject: Subject, options: argparse.Namespace) -> Iterator[Run]:
    before_s = under_mpiexec(subject)
    for setting in options.settings * options.runs:
        has_room = len(CORES) > subject.ranks
        if {"widened": has_room and subject.parts > 1, "neighbour": has_room}.get(setting, True):
            run = under_ebbtide(name, subject, setting, before_s)
            run.mpi_s = before_s, (before_s := under_mpiexec(subject))
            yield run


def main() -> None:
    parser = make_parser("baseline", __doc__)
    add_parts(parser, NAMES, "JOB")
    parser.add_argument("--settings", nargs="+", choices=SETTINGS, default=SETTINGS)
    parser.add_argument("--workers", type=int, default=4, help="the fixed size, but for the public programs")
    parser.add_argument("--length", type=float, default=1.0, help="a factor on the iterations, but for those programs")
    parser.add_argument("--built", type=Path, default=Path("build/baseline"), help="keeps the public programs")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--json", type=Path, help="a file to which each run is added, as a line")
    options, runs = parser.parse_args(), []
    print(
        "| job | setting | mpiexec before and after, s | time, s | baseline, s | error | shared |\n"
        + "| --- " * 7
        + "|"
    )
    for name in options.parts:
        with tempfile.TemporaryDirectory() as scratch:
            subject = prepare(name, options.workers, options.length, options.built.absolute(), Path(scratch))
            if subject.ranks > len(CORES):
                print(f"| {name} | needs {subject.ranks} cores | | | | | |")
                continue
            for run in measure(name, subject, options):
                runs.append(run)
                times = f"{run.mpi_s[0]:.1f}, {run.mpi_s[1]:.1f} | {run.time_s:.1f} | {run.baseline_s:.1f}"
                print(f"| {name} | {run.setting} | {times} | {run.error:+.1%} | {run.shared_part:.0%} |", flush=True)
                if options.json:
                    with options.json.open("a") as file:
                        print(json.dumps(asdict(run)), file=file)
    if runs:
        middle, hidden = statistics.median(abs(run.error) for run in runs), sum(run.hides_lateness for run in runs)
        print(f"The median error is {middle:.1%}. Of {len(runs)} runs, {hidden} were late and did not seem so.")


if __name__ == "__main__":
    main()
