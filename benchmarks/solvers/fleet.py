"""Jobs of `benchmarks.fleet`, each alone on one machine, in turn with `mpiexec` on as many cores.

It shows what a job loses to the runtime before it shares anything. With 8 workers, the work is the fleet's own.
"""

import json
import math
import os
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.common import add_parts, make_parser
from benchmarks.fleet.jobs import JOBS, WORKERS, FleetJob
from benchmarks.fleet.run import TARGET, describe
from benchmarks.solvers.sites import Site, one_machine
from ebbtide.job.process.environment import ENVIRONMENT


def compare(site: Site, job: FleetJob, workers: int, minutes: float, policy: str) -> str:
    tiles, iterations = job.tiles * workers // WORKERS, round(minutes * job.iterations_a_minute)
    command = [*site.mpiexec, sys.executable, "on_mpi.py", job.name, str(minutes), str(tiles)]
    launched_at = time.time()
    printed = subprocess.check_output(command, cwd=Path(TARGET).parent, env=os.environ | ENVIRONMENT)
    ended_at, computing_s, _, answer = json.loads(printed.splitlines()[-1])
    mpi_s, params = ended_at - launched_at, {"name": job.name, "iterations": iterations, "tiles": tiles}
    with site.cluster.client() as client:
        status = client.wait(client.submit(TARGET, params, policy=policy, workers=workers, max_workers=workers).id)
        run = describe(client, status, math.ceil(minutes))
    assert run.answer is not None and math.isclose(run.answer, answer), f"{run} differs from {answer}"
    assert status.started_at and status.finished_at
    iterating_s = status.finished_at - status.started_at
    ratios = run.time_s / mpi_s, iterating_s / mpi_s, run.baseline_s / mpi_s, run.computing_s / computing_s
    return f"| {job.name} | {mpi_s:.1f} | {' | '.join(f'{ratio:.3f}' for ratio in ratios)} |"


def main() -> None:
    parser = make_parser("solvers.fleet", __doc__)
    add_parts(parser, list(JOBS), "JOB")
    parser.add_argument("--workers", type=int, default=WORKERS)
    parser.add_argument("--machines", type=int, default=1, help="a second one keeps the job's fast copies")
    parser.add_argument("--minutes", type=float, default=1, help="of each job's work")
    parser.add_argument("--policy", default="fixed")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    print("| job | MPI, s | time / MPI | iterating / MPI | baseline / MPI | computing / MPI |\n" + "| --- " * 6 + "|")
    with one_machine(options.workers, options.machines) as site:
        for name in options.parts * options.runs:
            print(compare(site, JOBS[name], options.workers, options.minutes, options.policy), flush=True)


if __name__ == "__main__":
    main()
