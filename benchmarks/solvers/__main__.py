"""Real solvers under Ebbtide and under `mpiexec`, on the same cores, with the same arithmetic and `malloc` settings.

Each solver runs as an MPI program, unchanged by `ebbtide run`, and as a Python job. A run is timed from outside, from
its launch until the answer is there. Machines are already up, the size is fixed, and checkpoints are taken as by
default. Runs alternate, and each is compared with `mpiexec` in its own round. The benchmark stops if an answer differs
from that one. It needs a core for each worker, on a machine that runs nothing else.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
import time
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from benchmarks.common import add_parts, make_parser
from benchmarks.network import namespaces
from benchmarks.solvers.sites import Site, one_machine, several_hosts
from ebbtide.job.process.environment import ENVIRONMENT
from ebbtide.protocol.api import JobStatus

HERE = Path(__file__).parent
SOLVERS = ["transpose", "spectral", "krylov", "stencil", "boltzmann", "particles", "sweep"]
MPIEXEC, PROGRAM = "mpiexec", "ebbtide run"
PROBE_ITERATIONS = 3
TOLERANCE = 1e-6  # sums are taken in another order when there are more blocks than ranks


@dataclass
class Run:
    """One whole run. Starting lasts until the first iteration begins, and finishing from the end of the last."""

    solver: str
    way: str  # MPIEXEC, PROGRAM, or the blocks of each worker
    iterations: int
    answer: float
    total_s: float
    starting_s: float
    finishing_s: float
    baseline_s: float | None = None  # Ebbtide's estimate of the MPI run's time
    mpi_s: float | None = None  # the MPI run of the same round


def run_program(launcher: list[str], way: str, solver: str, iterations: int, scale: float) -> Run:
    command = [*launcher, sys.executable, "on_mpi.py", solver, str(iterations), str(scale)]
    began = time.time()
    printed = subprocess.check_output(command, cwd=HERE, env=os.environ | ENVIRONMENT, stdin=subprocess.DEVNULL)
    ended = time.time()
    answer, started_at, finished_at = json.loads(printed.splitlines()[-1])
    return Run(solver, way, iterations, answer, ended - began, started_at - began, ended - finished_at)


def run_mpi(site: Site, solver: str, iterations: int, scale: float) -> Run:
    return run_program(site.mpiexec, MPIEXEC, solver, iterations, scale)


def compared(run: Run, status: JobStatus, mpi: Run) -> Run:
    assert status.state == "completed" and not status.rollbacks, status.error or status
    assert math.isclose(run.answer, mpi.answer, rel_tol=TOLERANCE), f"{run} differs from {mpi}"
    return replace(run, baseline_s=status.shadow_s, mpi_s=mpi.total_s)


def run_unchanged(site: Site, mpi: Run, workers: int, scale: float) -> Run:
    run = run_program(site.ebbtide_run(workers, mpi.solver), PROGRAM, mpi.solver, mpi.iterations, scale)
    with site.cluster.client() as client:
        status = client.wait(mpi.solver)
        client.delete(status.id)
    return compared(run, status, mpi)


def run_job(site: Site, mpi: Run, workers: int, blocks_a_worker: int, scale: float) -> Run:
    params = {"solver": mpi.solver, "workers": workers, "blocks": workers * blocks_a_worker, "scale": scale}
    params["iterations"] = mpi.iterations
    command = [sys.executable, "-m", "ebbtide", "submit", f"{HERE / 'on_ebbtide.py'}:Solve", "--parsable"]
    command += ["--cluster", str(site.cluster.directory), "--workers", str(workers), "--policy", "fixed"]
    command += [word for name, value in params.items() for word in ("-p", f"{name}={value}")]
    with site.cluster.client() as client:
        began = time.time()
        job = subprocess.run(command, stdout=subprocess.PIPE, check=True, text=True).stdout.strip()
        status = client.wait(job)
        answer = client.result(job)
        ended = time.time()
        client.delete(job)
    times = ended - began, status.started_at - began, ended - status.finished_at
    return compared(Run(mpi.solver, f"{blocks_a_worker} a worker", mpi.iterations, answer, *times), status, mpi)


def measure(site: Site, solver: str, options: argparse.Namespace) -> list[Run]:
    probe = run_mpi(site, solver, PROBE_ITERATIONS, options.scale)
    iteration_s = (probe.total_s - probe.starting_s - probe.finishing_s) / PROBE_ITERATIONS
    iterations, runs = math.ceil(options.seconds / iteration_s), []
    for _ in range(options.runs):
        runs.append(mpi := run_mpi(site, solver, iterations, options.scale))
        runs.append(run_unchanged(site, mpi, options.workers, options.scale))
        runs += [run_job(site, mpi, options.workers, blocks, options.scale) for blocks in options.blocks]
        print(solver, *(f"{run.total_s:.1f} s" for run in runs[-2 - len(options.blocks) :]), file=sys.stderr)
    return runs


def spread(values: list[float], form: str) -> str:
    low, middle, high = (format(pick(values), form) for pick in (min, statistics.median, max))
    return middle if len(values) == 1 else f"{middle} ({low} to {high})"


def print_table(runs: list[Run]) -> None:
    print("| solver | way | iteration, s | total, s | over MPI | starting, s | finishing, s | baseline error |")
    print("| --- " * 8 + "|")
    for row in dict.fromkeys((run.solver, run.way) for run in runs):
        alike = [run for run in runs if (run.solver, run.way) == row]
        iteration_s = [(run.total_s - run.starting_s - run.finishing_s) / run.iterations for run in alike]
        cells = [
            row[0],
            row[1],
            f"{statistics.median(iteration_s):.3f}",
            spread([run.total_s for run in alike], ".1f"),
            spread([run.total_s / run.mpi_s for run in alike], ".3f") if row[1] != MPIEXEC else "",
            f"{statistics.median(run.starting_s for run in alike):.2f}",
            f"{statistics.median(run.finishing_s for run in alike):.2f}",
            spread([run.baseline_s / run.mpi_s - 1 for run in alike], "+.1%") if row[1] != MPIEXEC else "",
        ]
        print(f"| {' | '.join(cells)} |")


def main() -> None:
    parser = make_parser("solvers", __doc__)
    add_parts(parser, SOLVERS, "SOLVER")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--hosts", type=int, default=1, help="more than one are network namespaces on 10 Gbit/s links")
    parser.add_argument("--blocks", type=int, nargs="*", default=[1, 8], choices=[1, 2, 4, 8], help="for each worker")
    parser.add_argument("--seconds", type=float, default=120, help="about how long the MPI run iterates")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1.0, help="of the problems' sides")
    parser.add_argument("--json", type=Path, help="a file for every run's figures")
    options = parser.parse_args()
    if options.workers > (cores := len(os.sched_getaffinity(0))):
        parser.error(f"{options.workers} workers need a core each, and there are {cores}")
    if options.workers % options.hosts:
        parser.error("--workers must be a multiple of --hosts")
    if options.hosts > 1:
        namespaces.isolate()
    place = one_machine(options.workers) if options.hosts == 1 else several_hosts(options.workers, options.hosts)
    with place as site:
        runs = [run for solver in options.parts for run in measure(site, solver, options)]
    if options.json:
        options.json.write_text(json.dumps([asdict(run) for run in runs]))
    print_table(runs)


if __name__ == "__main__":
    main()
