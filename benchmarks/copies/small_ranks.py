"""What a job of many small ranks loses to its start, its first two checkpoints and its end, in seconds.

Every core computes, and all ranks meet every few milliseconds, so whatever takes one core's time stops them all.
A checkpoint's loss is what the iterations up to its record take beyond the median one.
"""

import json
import statistics
import sys
import time
from itertools import pairwise
from pathlib import Path

from benchmarks.common import make_parser, until, warm_cluster

JOB = f"{Path(__file__).with_name('job.py')}:Stir"
RANKS, MIB, STEP_S, MEETINGS = 8, 3, 0.02, 10  # of each worker; and of each rank
NOTICE_S = 5.0  # workers get memory for a checkpoint up to this long before it


def main() -> None:
    parser = make_parser("copies.small_ranks", __doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=25.0)
    given = parser.parse_args()
    blocks, iterations = given.workers * RANKS, round(given.seconds / STEP_S / RANKS)
    params = {"blocks": blocks, "mib": MIB, "iterations": iterations, "step_s": STEP_S, "changing": 1.0}
    with warm_cluster(1, given.workers) as cluster, cluster.client() as client:
        until("a machine", lambda: [view for view in client.machines() if view.state == "up"])
        submitted_at, saved_at = time.time(), {}
        job = client.submit(JOB, params | {"meetings": MEETINGS}, workers=given.workers, policy="fixed").id
        while (status := client.job(job)).state != "completed":
            if status.error:
                sys.exit(status.error)
            if status.saved and status.saved < iterations:
                saved_at.setdefault(status.saved, time.time())
            time.sleep(0.1)
        completed_at, is_right = time.time(), client.result(job) == blocks
        lines = "".join(line.text for line in client.logs(job) if line.rank == 0).splitlines()
    ends = [float(line.split()[1]) for line in lines]
    times_s = {end: end - before for before, end in pairwise(ends)}
    usual_s = statistics.median(times_s.values())
    lost_s = {"start": ends[0] - usual_s - submitted_at}
    for name, (iteration, at) in zip(("first", "second"), saved_at.items(), strict=False):
        met = (end for end in times_s if ends[iteration - 1] - NOTICE_S < end < at + usual_s)
        lost_s[name] = sum(times_s[end] - usual_s for end in met)
    lost_s |= {"end": completed_at - ends[-1], "all": completed_at - submitted_at - iterations * usual_s}
    print(json.dumps({name: round(seconds, 2) for name, seconds in lost_s.items()} | {"right": is_right}))
    sys.exit(not is_right)


if __name__ == "__main__":
    main()
