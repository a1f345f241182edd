"""Kills a machine of a job that sleeps, and times its restart: `python -m benchmarks.copies.restart`.

    noticed    from the kill until the job is known to be broken
    running    from then until every rank runs again
    lost       the work that was undone

A spare machine is at hand. Give it a core for each worker, or the ranks' restarts queue for cores.
"""

import json
import sys
import time
from pathlib import Path

from benchmarks.common import make_parser, until, warm_cluster
from ebbtide.base.history import History
from ebbtide.cloud.simulated.messages import KillMachine
from tests.campaign.injector import Injector

JOB = f"{Path(__file__).with_name('job.py')}:Stir"


def times(history: Path, event: str, since: float) -> list[float]:
    lines = (line for path in history.iterdir() for line in path.read_text().splitlines(keepends=True))
    notes = (json.loads(line) for line in lines if f'"{event}"' in line and line.endswith("\n"))
    return sorted(note["t"] for note in notes if note["e"] == event and note["t"] > since)


def main() -> None:
    parser = make_parser("copies.restart", __doc__)
    parser.add_argument("--workers", type=int, default=120)
    parser.add_argument("--slots", type=int, default=16)
    parser.add_argument("--mib", type=int, default=32, help="of state for each worker")
    parser.add_argument("--kills", type=int, default=3)
    given = parser.parse_args()
    workers, machines = given.workers, -(-given.workers // given.slots) + 1
    with warm_cluster(machines, given.slots, history=True) as cluster:
        client, history = cluster.client(), cluster.history
        params = {"blocks": workers, "mib": given.mib, "iterations": 20 + 20 * given.kills, "step_s": 0, "changing": 1}
        job = client.submit(JOB, params | {"sleep_s": 1}, workers=workers, min_workers=workers, policy="fixed").id
        until("a save", lambda: client.job(job).saved)
        for _ in range(given.kills):
            until("a spare", lambda: any(one.state == "up" and not one.jobs for one in client.machines()))
            time.sleep(5)
            before, killed_at = client.job(job), time.time()
            victim = next(seat.machine for seat in reversed(client.seats(job)) if seat.role == "worker")
            Injector(cluster, History("injector", None)).strike(KillMachine(victim))
            until("the ranks", lambda at=killed_at: len(times(history, "thawed", at)) >= workers, 2)
            noticed_at = min(times(history, "broken", killed_at) + times(history, "lost", killed_at))
            figures = {
                "noticed_s": noticed_at - killed_at,
                "new_attempt_s": times(history, "term", killed_at)[0] - noticed_at,
            }
            figures |= {"running_s": times(history, "thawed", killed_at)[-1] - noticed_at}
            figures |= {"lost_s": before.iteration - max(before.saved, before.copied or 0)}
            print(json.dumps({name: round(value, 2) for name, value in figures.items()}), flush=True)
        client.wait(job)
        sys.exit(client.result(job) != workers)


if __name__ == "__main__":
    main()
