"""How far is a job's baseline from the time that `mpiexec` takes on the same cores?

Runs under Ebbtide alternate with runs under `mpiexec`, which is always alone, and each is compared with the mean of the
two around it. A job starts at its fixed size, and its setting begins when it is a quarter done:

    alone       nothing changes
    shrunk      to half its workers
    widened     to twice its workers, or all the cores; only for a job with blocks to spare
    spread      over machines of two cores, from its start
    shared      on each core, another process goes through memory for half of the time
    neighbour   on the cores that the job does not use, another job does so all the time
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

import numpy as np

from benchmarks.baseline.subjects import HERE, NAMES, Subject, prepare
from benchmarks.common import add_parts, make_parser, warm_cluster
from benchmarks.programs import outcomes
from ebbtide.client import Client
from ebbtide.job.process.environment import ENVIRONMENT

SETTINGS = ["alone", "shrunk", "widened", "spread", "shared", "neighbour"]
CORES = sorted(os.sched_getaffinity(0))
STREAMED_BYTES, BURST_S = 64 << 20, 0.02
STRETCH = 1.10


@dataclass
class Run:
    """One job under Ebbtide. `course` has its time and its baseline, as it ran."""

    subject: str
    setting: str
    time_s: float
    baseline_s: float
    course: list[tuple[float, float]]
    mpi_s: tuple[float, ...] = ()

    @property
    def error(self) -> float:
        return self.baseline_s / statistics.fmean(self.mpi_s) - 1

    @property
    def hides_lateness(self) -> bool:
        return STRETCH * statistics.fmean(self.mpi_s) < self.time_s <= STRETCH * self.baseline_s


def stream(core: int) -> None:
    os.sched_setaffinity(0, [core])
    memory = np.ones(STREAMED_BYTES // 8)
    while True:
        until = time.thread_time() + BURST_S
        while time.thread_time() < until:
            memory += 1
        time.sleep(random.uniform(0, 2 * BURST_S))


@contextlib.contextmanager
def streaming(core: int) -> Iterator[None]:
    process = multiprocessing.Process(target=stream, args=(core,), daemon=True)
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


def submit(client: Client, subject: Subject) -> str:
    if subject.target:
        target = str(subject.folder / subject.target)
        return client.submit(target, subject.params, workers=subject.ranks, policy="balanced").id
    options = {"directory": subject.folder, "stdin": subject.stdin, "env": outcomes.VARIABLES, "policy": "balanced"}
    return client.run(subject.command, subject.ranks, **options).id


def under_ebbtide(name: str, subject: Subject, setting: str, expected_s: float) -> Run:
    machines, slots = (subject.ranks // 2, 2) if setting == "spread" else (1, len(CORES))
    size = {"shrunk": subject.ranks // 2, "widened": min(2 * subject.ranks, len(CORES))}.get(setting)
    with warm_cluster(machines, slots) as cluster, cluster.client() as client, contextlib.ExitStack() as neighbours:
        job, course, has_begun = submit(client, subject), [], False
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
        if setting != "widened" or subject.has_spare_blocks:
            run = under_ebbtide(name, subject, setting, before_s)
            run.mpi_s = before_s, (before_s := under_mpiexec(subject))
            yield run


def main() -> None:
    parser = make_parser("baseline", __doc__)
    add_parts(parser, NAMES, "JOB")
    parser.add_argument("--settings", nargs="+", choices=SETTINGS, default=SETTINGS)
    parser.add_argument("--workers", type=int, default=4, help="the fixed size, but for the public programs")
    parser.add_argument("--length", type=float, default=1.0, help="a factor on the iterations, but for those programs")
    parser.add_argument("--built", type=Path, default=Path("build/programs"), help="keeps the public programs")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--json", type=Path, help="a file to which each run is added, as a line")
    options, runs = parser.parse_args(), []
    print("| job | setting | mpiexec before and after, s | time, s | baseline, s | error |\n" + "| --- " * 6 + "|")
    for name in options.parts:
        with tempfile.TemporaryDirectory() as scratch:
            subject = prepare(name, options.workers, options.length, options.built.absolute(), Path(scratch))
            if subject.ranks >= len(CORES):
                print(f"| {name} | needs {subject.ranks + 1} cores | | | | |")
                continue
            for run in measure(name, subject, options):
                runs.append(run)
                times = f"{run.mpi_s[0]:.1f}, {run.mpi_s[1]:.1f} | {run.time_s:.1f} | {run.baseline_s:.1f}"
                print(f"| {name} | {run.setting} | {times} | {run.error:+.1%} |", flush=True)
                if options.json:
                    with options.json.open("a") as file:
                        print(json.dumps(asdict(run)), file=file)
    if runs:
        middle, hidden = statistics.median(abs(run.error) for run in runs), sum(run.hides_lateness for run in runs)
        print(f"The median error is {middle:.1%}. Of {len(runs)} runs, {hidden} were late and did not seem so.")


if __name__ == "__main__":
    main()
