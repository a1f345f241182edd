"""A fleet of twelve real solvers on real 8-core machines: the bill, and each job's time against `mpiexec`.

    python -m benchmarks.fleet run --cluster DIRECTORY --policy adaptive --json adaptive.json
    python -m benchmarks.fleet report adaptive.json       # the same tables again
    python -m benchmarks.fleet mpi JOB --json run.jsonl   # one reference run, alone on this machine
    python -m benchmarks.fleet turns I N --json I.jsonl   # machine I's share of the references, of N machines
    python -m benchmarks.fleet join *.jsonl --json references.jsonl
    python -m benchmarks.fleet simulate                   # the bill that the simulator predicts
    python -m benchmarks.fleet probe                      # this machine's processor and speed

`run` needs a cluster that is up, whose simulated cloud has 8 slots a machine, a quota of 16 or more, and a host of 8
cores for each machine (docs/simulating.md). It takes over half an hour, and shows every job twice a minute.
It exits with 1 if a job is late or its answer differs from MPI's. `--minutes` runs only the beginning of the fleet.

The times in references.jsonl hold only for the hardware that it names. So run `turns` on each of the fleet's
machines while it is idle, `join` the files, and pass the result as `--references`.
"""

import argparse
import math
import statistics
import sys
from pathlib import Path

import msgspec

from benchmarks.fleet.jobs import JOBS, MINUTES, WORKERS
from benchmarks.fleet.references import HERE, join_turns, probe, read_references, run_mpi, run_turns
from benchmarks.fleet.run import FleetRun, run_fleet
from benchmarks.fleet.simulated import simulate_fleet
from ebbtide.cluster import attach


def report(run: FleetRun, references_path: Path) -> bool:
    """Prints the tables, and returns whether every job was right and on time."""
    references = read_references(references_path, {job.name: job.minutes for job in run.jobs})
    print("\n| job | time, s | MPI, s | stretch | baseline / MPI | computing / MPI | workers | resizes | verdict |")
    print("| --- " * 9 + "|")
    verdicts = []
    for job in run.jobs:
        if mpi := references.get(job.name):
            mpi_s = statistics.median(mpi.seconds)
            ratios = [job.time_s / mpi_s, job.baseline_s / mpi_s, job.computing_s / mpi.computing_s]
            cells = [f"{mpi_s:.0f} ({mpi.seconds[0]:.0f} to {mpi.seconds[-1]:.0f})", *(f"{r:.3f}" for r in ratios)]
            verdict = "ok" if job.time_s <= job.stretch_limit * mpi_s else "LATE"
            if job.answer is None or not mpi.agrees(job.answer):
                verdict = "WRONG ANSWER" if job.state == "completed" else job.state
        else:
            cells, verdict = [""] * 4, "no reference"
        verdicts.append(verdict)
        cells += [f"{min(job.sizes)}-{max(job.sizes)}", f"{len(job.sizes) - 1}, and {job.moves} moves"]
        rollbacks = f", {job.rollbacks} rollbacks" if job.rollbacks else ""
        print(f"| {job.name} | {job.time_s:.0f} | {' | '.join(cells)} | {verdict}{rollbacks} |")
    # Each job would have a machine of its own, and pay for one boot of a minute.
    dedicated = sum(math.ceil(1 + statistics.median(mpi.seconds) / 60) for mpi in references.values())
    if len(references) == len(run.jobs):
        print(f"\n`mpiexec` would bill {dedicated} machine-minutes: a ratio of {run.machine_minutes / dedicated:.3f}.")
    billed_s = run.machine_minutes * 60 * WORKERS
    print(
        f"\n`{run.policy}` billed {run.machine_minutes} machine-minutes, on at most {run.most_machines} machines; "
        f"{run.machines_left} were left running.\n"
        f"Idle machine-minutes: {run.booting_minutes:.1f} booting, and {run.empty_minutes:.1f} up with no worker. "
        f"No job was charged for {run.uncharged_minutes:.1f}.\n"
        f"Busy share of the billed cores: {sum(mpi.computing_s for mpi in references.values()) / billed_s:.1%} by the "
        f"MPI runs' computing, and {sum(job.computing_s for job in run.jobs) / billed_s:.1%} as the workers timed it."
    )
    return set(verdicts) == {"ok"}


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.fleet", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    names = "run", "report", "mpi", "turns", "join", "simulate", "probe"
    run, again, mpi, turns, join, simulate, _ = map(commands.add_parser, names)
    run.add_argument("--cluster", type=Path, required=True, help="its directory")
    again.add_argument("json", type=Path)
    mpi.add_argument("job", choices=JOBS)
    turns.add_argument("machine", type=int, help="from 0")
    turns.add_argument("machines", type=int)
    join.add_argument("files", type=Path, nargs="+")
    simulate.add_argument("--round-trip", type=float, default=0.001, help="between machines, in seconds")
    simulate.add_argument("--runs", type=int, default=4, help="each with other boot times")
    for command in run, simulate:
        command.add_argument("--policy", default="adaptive")
    for command in run, turns, simulate:
        command.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS), metavar="JOB", help=" ".join(JOBS))
    for command in run, mpi, turns, simulate:
        command.add_argument("--minutes", type=int, choices=range(1, MINUTES + 1), default=MINUTES, metavar="N")
    for command in run, mpi, turns, join:
        command.add_argument("--json", type=Path, required=True, help="a file for the run's figures")
    for command in run, again, simulate:
        command.add_argument("--references", type=Path, default=HERE / "references.jsonl")
    options = parser.parse_args()
    lengths = {name: JOBS[name].minutes_within(options.minutes) for name in getattr(options, "jobs", ())}
    minutes = {name: length for name, length in lengths.items() if length}
    match options.command:
        case "probe":
            print(msgspec.json.encode(probe()).decode())
        case "mpi":
            run_mpi(options.job, min(options.minutes, JOBS[options.job].minutes), options.json)
        case "turns":
            run_turns(minutes, options.machine, options.machines, options.json)
        case "join":
            join_turns(options.files, options.json)
        case "simulate":
            for seed in range(options.runs):
                predicted = simulate_fleet(options.references, minutes, options.policy, seed, options.round_trip)
                print(f"{predicted.machine_minutes} machine-minutes: {predicted.details['minutes']}")
        case _:
            if options.command == "run":
                options.json.touch()  # fails now, not after half an hour
                measured = run_fleet(attach(options.cluster), options.policy, minutes)
                options.json.write_bytes(msgspec.json.encode(measured))
            sys.exit(not report(msgspec.json.decode(options.json.read_bytes(), type=FleetRun), options.references))


if __name__ == "__main__":
    main()
