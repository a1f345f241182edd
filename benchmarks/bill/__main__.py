"""The bill of a mixed fleet on this host's cores, through the real controller, beside `mpiexec`.

    python -m benchmarks.bill solvers                   # fixed arithmetic, with LAMMPS: 13 minutes on 32 cores
    python -m benchmarks.bill clocked                   # work by the processor's clock, for tuning: 9 minutes
    python -m benchmarks.bill clocked --keep DIR        # the same, but 5 minutes once DIR has the references
    python -m benchmarks.bill solvers --slow 1.3 1.15   # the first machine is 1.3 times slower, and the next 1.15
    python -m benchmarks.bill fewer-solvers --spot      # at 35% of the price, with a wave every ten minutes

The host is divided into simulated machines with cores of their own. The cloud's clock runs faster, so that a run of
225 s pays for boots and started minutes as one of half an hour would. Computing, starts, moves and checkpoints take
their real time. `solvers` needs Debian's `lammps`, and `held-out` its `quantum-espresso` and `quantum-espresso-data`.

The mix runs under `mpiexec` before the fleet and, unless it is clocked, again after it. A job is held to the mean of
those times, multiplied by the slowness of the machines that it used. The bill is given against the same runs perfectly
packed, and on whole machines for each job. The floor is the part of the packed bill in which ranks computed.
With `--spot`, money is given against the packed runs on demand, and the mix must leave a machine free for replacements.
The benchmark exits with 1 if a job is late, or its answer differs.
"""

import argparse
import os
import sys
import tempfile
from pathlib import Path
from statistics import fmean

import msgspec

from benchmarks import spot
from benchmarks.bill import references, uneven
from benchmarks.bill.mixes import MIXES, cores_of
from benchmarks.bill.on_cluster import run_fleet
from benchmarks.bill.records import Run
from benchmarks.bill.report import report
from benchmarks.common import make_parser, temporary_cluster
from ebbtide.cloud.simulated.runner import divide_cpus
from ebbtide.cluster import CloudConfig

CLOCKED_MIXES = "clocked", "smallest"


def measure(given: argparse.Namespace, built: Path) -> Run:
    lanes, before = references.prepare(MIXES[given.mix], given.seconds, built, given.mix, given.mix in CLOCKED_MIXES)
    cases, runs = [case for lane in lanes for case in lane], [before]
    machines = divide_cpus(len(os.sched_getaffinity(0)), given.machine_cores, own_cores=True)
    cloud = CloudConfig(slots_per_machine=given.machine_cores, quota=len(machines), own_cores=True, seed=given.seed)
    if given.spot:
        cloud = msgspec.structs.replace(cloud, offers=spot.offers(given.types), waves=spot.wave_of(given))
    with uneven.slowed(machines, given.slow) as slowness, temporary_cluster(cloud=cloud, speed=given.speed) as cluster:
        fleet = run_fleet(cluster, cases, before, given.seconds, slowness, given.policy)
    if given.mix not in CLOCKED_MIXES:
        print("Running the mix under mpiexec again.", flush=True)
        runs.append(references.time_lanes(lanes, is_reversed=True))
    return Run(
        cores_a_machine=given.machine_cores,
        speed=given.speed,
        boot_s=fmean(cloud.boot_s),
        slowness=fmean(slowness.get(cpus[0], 1) for cpus in machines),
        fleet=fleet,
        mpiexec_s={name: [run[name].seconds for run in runs] for name in before},
        computing_s={name: fmean(sum(run[name].computing_s) for run in runs) for name in before},
    )


def main() -> None:
    parser = make_parser("bill", __doc__)
    parser.add_argument("mix", choices=MIXES)
    parser.add_argument("--seconds", type=float, default=225, help="that the mix takes under mpiexec")
    parser.add_argument("--speed", type=float, default=8, help="of the cloud's clock")
    parser.add_argument("--machine-cores", type=int, default=4)
    parser.add_argument("--slow", type=float, nargs="+", default=[], metavar="FACTOR", help="of each machine in turn")
    parser.add_argument("--policy")
    parser.add_argument("--seed", type=int, default=0, help="fixes the boot times")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keeps builds, and the references of a clocked mix")
    parser.add_argument("--json", type=Path, help="a file for the run's figures")
    parser.add_argument("--spot", action="store_true", help="buys spot machines, which waves take back")
    spot.add_options(parser)
    given = parser.parse_args()
    needed, usable = cores_of(MIXES[given.mix]), len(os.sched_getaffinity(0)) // given.machine_cores
    needed += given.machine_cores * given.spot
    if needed > usable * given.machine_cores:
        parser.error(f"this mix needs {needed} cores, and {usable} machines of {given.machine_cores} fit here")
    with tempfile.TemporaryDirectory() as folder:
        (built := (given.keep or Path(folder)).absolute()).mkdir(parents=True, exist_ok=True)
        run = measure(given, built)
    if given.json:
        given.json.write_bytes(msgspec.json.encode(run))
    sys.exit(not report(run))


if __name__ == "__main__":
    main()
