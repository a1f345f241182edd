"""An iteration's overhead at 120 and 240 workers, on whole and on shared cores: `python -m benchmarks.wide_jobs`.

The workers are real, on simulated machines of 16 cores on this host, and their steps sleep. The job is a replayed
stencil with 8 blocks a worker, a reduction and a serial phase. On whole cores it fills its machines. Left to `adaptive`
at the same size, it shares cores and spreads over four times as many. No other job competes for them.
"""

import argparse
import tempfile
from statistics import median

import msgspec

from benchmarks.resize import trace
from benchmarks.resize.__main__ import SLOTS, show
from benchmarks.resize.drive import JOBS, replayed
from ebbtide.cluster import CloudConfig, ClusterConfig, up
from ebbtide.cluster.config import PoolConfig
from ebbtide.workload.format import Job

PARALLEL_S, SERIAL_S = 0.6, 0.4


def measure(workers: int, share: bool, iterations: int) -> None:
    size = {"workers": workers, "min_workers": workers, "max_workers": workers}
    shape = {"name": "wide", "kind": "stencil", "submit_s": 0, "iterations": iterations, "blocks": 8 * workers}
    costs = {"block_bytes": 4096, "work_s": [[0, PARALLEL_S * workers]], "serial_s": SERIAL_S}
    trial = replayed(msgspec.convert(size | shape | costs, Job), 1, (workers, workers), iterations)
    machines = -(-workers * (4 if share else 1) // SLOTS)
    cloud, pool = CloudConfig(slots_per_machine=SLOTS, boot_s=(0, 0)), PoolConfig(machines, spare_machines=machines)
    with (
        tempfile.TemporaryDirectory() as folder,
        up(ClusterConfig(directory=f"{folder}/cluster", cloud=cloud, pool=pool)) as cluster,
        cluster.client() as client,
    ):
        policy = "adaptive" if share else "balanced"
        job = client.submit(f"{JOBS}:{trial.entry}", trial.params, policy=policy, stretch=2.0, **size).id
        while (status := client.job(job, 1.0)).state != "completed" and status.iteration < iterations * 3 // 4:
            assert status.error is None, status.error
        assert client.wait(job).rollbacks == 0 and client.result(job)["answer"] == trial.answer()
        run = trace.iterations(client.outputs(job), trial.blocks, trial.costs, trial.serial_s)
    steady = [one for one in run[iterations // 2 :] if not one.moved]
    cores = "whole cores" if status.claim is None else f"a claim of {status.claim:.0f} cores"
    remark = f"; a worker's CPU {median(one.cpu_s for one in steady) * 1e3:.1f}"
    show(f"{workers} workers on {len(status.machines)} machines, {cores}", [one.overhead_s for one in steady], remark)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workers", type=int, nargs="*", default=[120, 240])
    parser.add_argument("--iterations", type=int, default=60, help="the first half is not counted")
    arguments = parser.parse_args()
    print("ms, as median / p99 / worst")
    for workers in arguments.workers:
        for share in (False, True):
            measure(workers, share, arguments.iterations)


if __name__ == "__main__":
    main()
