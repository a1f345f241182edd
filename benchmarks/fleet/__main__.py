"""A fleet of twelve real solvers on real 8-core machines: the bill, and each job's time against `mpiexec`.

    python -m benchmarks.fleet sample HOST --json samples.jsonl   # what each job takes under mpiexec on this machine
    python -m benchmarks.fleet run --cluster DIRECTORY --json run.json --samples samples.jsonl
    python -m benchmarks.fleet report run.json --samples samples.jsonl   # the same tables again
    python -m benchmarks.fleet mpi JOB --json run.jsonl           # a whole run under mpiexec, as in references.jsonl
    python -m benchmarks.fleet simulate                           # the bill that the simulator predicts

`run` needs a cluster that is up, whose simulated cloud has 8 slots a machine, a quota of 12 or more, and a host of 8
cores for each machine. It takes over half an hour, and shows every job twice a minute. It exits with 1 if a job is
late or its answer differs from MPI's. `--minutes` runs only the beginning of the fleet.

Run `sample` on every host while it is idle, under the name that `ebbtide machines` shows, and join the files. That
takes four minutes. Hosts drift, so do it both before the run and after it, with `--offset` 0.25 and 0.75.
"""

import argparse
import sys
from pathlib import Path

import msgspec

from benchmarks.fleet.jobs import JOBS, MINUTES
from benchmarks.fleet.references import HERE, run_mpi
from benchmarks.fleet.report import report
from benchmarks.fleet.run import FleetRun, run_fleet
from benchmarks.fleet.samples import read_samples, run_samples
from benchmarks.fleet.simulated import simulate_fleet
from ebbtide.cluster import attach


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.fleet", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run, again, mpi, sample, simulate = map(commands.add_parser, ("run", "report", "mpi", "sample", "simulate"))
    run.add_argument("--cluster", type=Path, required=True, help="its directory")
    again.add_argument("json", type=Path)
    mpi.add_argument("job", choices=JOBS)
    sample.add_argument("host", help="this machine's name")
    sample.add_argument("--offset", type=float, default=0.5, help="from 0 to 1: which iterations are sampled")
    simulate.add_argument("--round-trip", type=float, default=0.001, help="between machines, in seconds")
    simulate.add_argument("--runs", type=int, default=4, help="each with other boot times")
    for command in run, simulate:
        command.add_argument("--policy", default="adaptive")
    for command in run, sample, simulate:
        command.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS), metavar="JOB", help=" ".join(JOBS))
    for command in run, mpi, sample, simulate:
        command.add_argument("--minutes", type=int, choices=range(1, MINUTES + 1), default=MINUTES, metavar="N")
    for command in run, mpi, sample:
        command.add_argument("--json", type=Path, required=True, help="a file for the run's figures")
    for command in run, again:
        command.add_argument("--samples", type=Path, required=True, help="of all hosts")
    options = parser.parse_args()
    lengths = {name: JOBS[name].minutes_within(options.minutes) for name in getattr(options, "jobs", ())}
    minutes = {name: length for name, length in lengths.items() if length}
    match options.command:
        case "mpi":
            run_mpi(options.job, min(options.minutes, JOBS[options.job].minutes), options.json)
        case "sample":
            run_samples(minutes, options.host, options.offset, options.json)
        case "simulate":
            for seed in range(options.runs):
                predicted = simulate_fleet(HERE / "references.jsonl", minutes, options.policy, seed, options.round_trip)
                print(f"{predicted.machine_minutes} machine-minutes: {predicted.details['minutes']}")
        case _:
            if options.command == "run":
                options.json.touch()  # fails now, not after half an hour
                measured = run_fleet(attach(options.cluster), options.policy, minutes)
                options.json.write_bytes(msgspec.json.encode(measured))
            measured = msgspec.json.decode(options.json.read_bytes(), type=FleetRun)
            sys.exit(not report(measured, read_samples(options.samples)))


if __name__ == "__main__":
    main()
