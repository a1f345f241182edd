"""What looking for hidden state costs a real solver: `python -m benchmarks.repeats`.

Each solver of `benchmarks.solvers` runs with a step counter and a timer on `self`, so that it has residue that its
blocks share. The workers' own histories give the parts of the cost. Repeats run at the lowest priority, so their
processor time is an upper bound on what they take from the job.
"""

import argparse
import json
import shutil
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks.solvers.__main__ import HERE, SOLVERS
from ebbtide.cluster import CloudConfig, ClusterConfig, up

JOB = """
import time
from on_ebbtide import Solve

class Timed(Solve):
    steps, busy_s = 0, 0.0
    def step(self, block, state):
        began = time.perf_counter()
        stop = super().step(block, state)
        self.steps, self.busy_s = self.steps + 1, self.busy_s + time.perf_counter() - began
        return stop
"""


def worst_worker(history: Path, job: str) -> Counter[str]:
    """The most that any one worker spent in each way."""
    worst: Counter[str] = Counter()
    for file in history.glob("worker-*.jsonl"):
        head, *events = map(json.loads, file.read_text().splitlines())
        spent: Counter[str] = Counter()
        for event in events if head["job"] == job else ():
            if event["e"] == "repeated":
                spent["repeats"] += event["cpu_s"]
            elif event["e"] == "inspected" or (event["e"] == "checkpoint_held" and event["final"]):
                spent[event["e"]] += event["seconds"]
        worst |= spent
    return worst


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.repeats", description=__doc__)
    parser.add_argument("solvers", nargs="*", metavar="SOLVER", help=f"default: {' '.join(SOLVERS)}")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--blocks", type=int, default=1, help="for each worker")
    parser.add_argument("--iterations", type=int, default=120)
    parser.add_argument("--move", action="store_true", help="halve the job at its fifth iteration")
    options = parser.parse_args()
    print("| solver | job, s | surveys and recordings, s | wait at the end, s | repeats' processor time, s |")
    print("| --- " * 5 + "|")
    with tempfile.TemporaryDirectory(prefix="ebbtide-repeats-") as name:
        folder = Path(name)
        shutil.copytree(HERE, folder / "job")
        (folder / "job/timed.py").write_text(JOB)
        cloud = CloudConfig(slots_per_machine=options.workers, quota=1, boot_s=(0, 0))
        config = ClusterConfig(str(folder / "cluster"), history=str(folder / "history"), cloud=cloud)
        with up(config) as cluster, cluster.client() as client:
            for solver in options.solvers or SOLVERS:
                params = {"solver": solver, "workers": options.workers, "iterations": options.iterations}
                params["blocks"] = options.workers * options.blocks
                job = client.submit(f"{folder}/job/timed.py:Timed", params, workers=options.workers, policy="fixed")
                if options.move:
                    while client.job(job.id).iteration < 5:
                        time.sleep(0.1)
                    client.scale(job.id, options.workers // 2)
                status = client.wait(job.id)
                assert status.state == "completed", status.error
                spent = worst_worker(folder / "history", job.id)
                cells = status.finished_at - status.started_at, spent["inspected"], spent["checkpoint_held"]
                print(f"| {solver} | {' | '.join(f'{cell:.2f}' for cell in (*cells, spent['repeats']))} |", flush=True)
                client.delete(job.id)


if __name__ == "__main__":
    main()
