"""What checkpoints of 256 MiB a worker cost a job that keeps its cores busy, with and without cores to spare.

    python -m benchmarks.checkpoints [--workers 8] [--cores 8 16] [--iterations 200]

The job is the peers' stencil, with its iterations filled to 0.5 s of CPU by arithmetic. The whole cluster is kept to so
many cores. A checkpoint is charged with all that its iterations take beyond the median one, from the notice of its copy
until a second after it is stored.
"""

import argparse
import json
import os
import tempfile
from pathlib import Path
from statistics import median

from benchmarks.resize.drive import drive, stencil
from ebbtide.cluster import CloudConfig, ClusterConfig, up
from ebbtide.protocol.control import SAVE_EVERY_S
from ebbtide.runtime.coordinator.saving import NOTICE_SHARE

SIZES = {4: "1G", 8: "2G"}  # by workers
WORKER_BLOCKS = 32
WARM_UP = 5


def solve(workers: int, iterations: int) -> list[dict]:
    """Returns the coordinator's history."""
    trial = stencil(SIZES[workers], WORKER_BLOCKS * workers, (workers, workers), iterations)
    trial.entry = "Busy"
    cloud = CloudConfig(slots_per_machine=workers, boot_s=(0, 0))
    with tempfile.TemporaryDirectory() as folder:
        config = ClusterConfig(directory=folder + "/cluster", history=folder + "/history", cloud=cloud)
        with up(config) as cluster, cluster.client() as client:
            drive(client, trial, 0)
        (path,) = Path(folder, "history").glob("coordinator-*.jsonl")
        return [json.loads(line) for line in path.read_text().splitlines()]


def summary(history: list[dict]) -> str:
    run = {one["iteration"]: one for one in history if one["e"] == "iteration" and one["iteration"] >= WARM_UP}
    offers = [one for one in history if one["e"] == "offer" and one["iteration"] - 1 in run and not one["final"]]
    copying, charged = [], []
    for offer in offers:
        copying.append({offer["iteration"] - 1, offer["iteration"]})
        since = run[offer["iteration"] - 1]["t"] - NOTICE_SHARE * SAVE_EVERY_S - 1
        charged.append({number for number, one in run.items() if since < one["t"] < offer["t"] + 1 + one["wall_s"]})
    usual_s = median(one["wall_s"] for one in run.values())

    def lost_s(numbers: set[int]) -> float:
        return sum(run[number]["wall_s"] - usual_s for number in numbers)

    total_s = sum(one["wall_s"] for one in run.values())
    return (
        f"{lost_s(set().union(*charged)) / total_s:.2%} of {total_s:.0f} s lost; iterations of {usual_s * 1e3:.0f} ms; "
        f"ms lost on either side of a copy's boundary {[round(lost_s(numbers) * 1e3) for numbers in copying]}, "
        f"and in all {[round(lost_s(numbers) * 1e3) for numbers in charged]}; "
        f"stored in {median(offer['t'] - run[offer['iteration'] - 1]['t'] for offer in offers):.1f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.checkpoints", description=__doc__)
    parser.add_argument("--workers", type=int, choices=SIZES, default=8)
    parser.add_argument("--cores", type=int, nargs="+", default=[8, 16], help="one run for each")
    parser.add_argument("--iterations", type=int, default=200)
    options = parser.parse_args()
    usable = sorted(os.sched_getaffinity(0))
    if max(options.cores) > len(usable):
        parser.error(f"there are only {len(usable)} cores")
    for cores in options.cores:
        os.sched_setaffinity(0, usable[:cores])
        print(f"{options.workers} workers on {cores} cores: {summary(solve(options.workers, options.iterations))}")


if __name__ == "__main__":
    main()
