"""Each solver's time for an iteration, memory and checkpoint size, at a fixed size on one machine.

Run `python -m benchmarks.solvers.footprint` from the top of a checkout. Copy this file into an older release to measure
that. Memory is the workers' proportional set size, halfway through.
"""

import argparse
import json
import time
from pathlib import Path

from benchmarks.solvers.sites import one_machine

ITERATIONS = {
    "transpose": 30,
    "spectral": 12,
    "krylov": 20,
    "stencil": 14,
    "boltzmann": 8,
    "particles": 16,
    "sweep": 12,
}


def memory_bytes(pid: int) -> int:
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("Pss:"))


def measure(cluster, solver: str, workers: int, blocks: int, iterations: int) -> dict[str, float]:
    params = {"solver": solver, "workers": workers, "blocks": workers * blocks, "iterations": iterations}
    with cluster.client() as client:
        began = time.time()
        job = client.submit("benchmarks/solvers/on_ebbtide.py:Solve", params, workers=workers, policy="fixed").id
        while (status := client.job(job)).iteration < iterations // 2 and not status.has_stopped:
            time.sleep(0.2)
        memory = [memory_bytes(seat.pid) for seat in client.seats(job) if seat.role == "worker"]
        status = client.wait(job)
        assert status.state == "completed", status.error
        total_s = time.time() - began
        last = [path.stat().st_size for path in cluster.directory.rglob(f"{job}/state/{iterations:012}-*")]
        client.delete(job)
    return {
        "iteration_s": round((status.finished_at - status.started_at) / iterations, 4),
        "total_s": round(total_s, 2),
        "worker_mib": round(sum(memory) / workers / 2**20, 1),
        "checkpoint_mb": round(sum(last) / 1e6, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("solvers", nargs="*", default=list(ITERATIONS))
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--blocks", type=int, default=8, help="for each worker")
    parser.add_argument("--length", type=float, default=1.0, help="a factor on the number of iterations")
    options = parser.parse_args()
    with one_machine(options.workers) as site:
        for solver in options.solvers:
            iterations = round(ITERATIONS[solver] * options.length)
            print(solver, json.dumps(measure(site.cluster, solver, options.workers, options.blocks, iterations)))


if __name__ == "__main__":
    main()
