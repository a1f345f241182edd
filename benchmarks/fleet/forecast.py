"""What `ebbtide estimate` forecasts for the fleet, from each job's median run in references.jsonl."""

import msgspec
import numpy as np

from benchmarks.common import make_parser
from benchmarks.fleet.jobs import JOBS, WORKERS, FleetJob
from benchmarks.fleet.references import HERE, MpiRun
from ebbtide.lab.estimate.figures import Figures
from ebbtide.lab.estimate.forecast import forecast

# The references did not count waits. These are a rank's in an iteration, as `ebbtide estimate` saw them on two ranks.
WAITS = {"Seismic": 106, "Maxwell": 143, "Krylov": 775, "Reservoir": 22, "Flame": 11}
COLLECTIVES = 3  # in an iteration of any other solver, at most


def figures_of(job: FleetJob, runs: list[MpiRun]) -> Figures:
    own = sorted((run for run in runs if run.job == job.name), key=lambda run: run.seconds[-1])
    seconds = (run := own[len(own) // 2]).seconds[-1]
    edges_s, part_s = np.linspace(0, seconds, 2 * job.minutes + 1, retstep=True)
    busy = np.diff(np.interp(edges_s, [0, *run.seconds], [0, *run.computing_s])) / part_s / WORKERS
    waits = WAITS.get(job.solver.__name__, COLLECTIVES) * job.iterations_a_minute * job.minutes
    return Figures(
        job.name,
        WORKERS,
        seconds,
        busy.tolist(),
        waits / seconds,
        sum(getattr(value, "nbytes", 0) for value in job.solver(job, 0, WORKERS).setup().values()),
        ranks_per_worker=job.blocks // WORKERS,
        start_s=60.0 * job.submit_minute,
    )


def main() -> None:
    make_parser("fleet.forecast", __doc__).parse_args()
    runs = msgspec.json.Decoder(MpiRun).decode_lines((HERE / "references.jsonl").read_bytes())
    for jobs in list(JOBS.values()), [job for job in JOBS.values() if not job.talks_at_each_step]:
        bill = forecast([figures_of(job, runs) for job in jobs], WORKERS, lambda done: None)
        print(f"{len(jobs)} jobs: {bill.ebbtide / bill.packed:.3f} of packed mpiexec")


if __name__ == "__main__":
    main()
