"""A queue of unchanged programs through a real controller, on one machine that has all of this host's cores."""

import os
import random
import time
from dataclasses import dataclass

from benchmarks.bill.cases import Case
from benchmarks.bill.mixes import Entry, Lane
from benchmarks.bill.on_cluster import GRACE_S, POLL_S, Watch, describe
from benchmarks.bill.programs import Reference
from benchmarks.common import temporary_cluster, until
from benchmarks.throughput.score import Finished, Score
from ebbtide.cluster import CloudConfig
from ebbtide.cluster.config import PoolConfig


def _program(problem: str, size: int, lasts: float) -> Lane:
    return [Entry(problem, "one a core", size, lasts=lasts)]


# Change none to suit a policy: earlier figures are for exactly these.
MIXES = {
    "clocked": [
        _program("steady", 8, 1.1),
        _program("ripple", 6, 0.9),
        _program("tide", 6, 1.2),
        _program("swing", 5, 1.0),
        _program("ripple", 4, 1.15),
        _program("steady", 3, 0.8),
    ],
    # Shows on two cores that the benchmark works.
    "smallest": [_program("steady", 2, 1.0)],
}


@dataclass(frozen=True)
class Copy(Case):
    """One of a program's several runs in the queue."""

    number: int

    @property
    def name(self) -> str:
        return f"{super().name}-{self.number}"


def measure(
    lanes: list[list[Case]], rights: dict[str, Reference], rounds: int, seed: int, speed: float, by_load: bool
) -> Score:
    """Each round has every program once, in an order of its own."""
    draw, cores, cases = random.Random(seed), len(os.sched_getaffinity(0)), [case for lane in lanes for case in lane]
    queue = {
        Copy(case.entry, case.iterations, case.built, number): rights[case.name]
        for number in range(rounds)
        for case in draw.sample(cases, len(cases))
    }
    watches = {copy.name: Watch() for copy in queue}
    cloud = CloudConfig(slots_per_machine=cores, quota=1, boot_s=(0, 0), own_cores=True)
    pool = PoolConfig(spare_machines=1, admit_by_load=by_load)
    with temporary_cluster(cloud=cloud, pool=pool, speed=speed) as cluster, cluster.client() as client:
        until("the machine", lambda: any(machine.state == "up" for machine in client.machines()))
        unsubmitted = [copy.config({}, None) for copy in reversed(queue)]
        deadline = time.time() + GRACE_S + sum(right.seconds for right in queue.values())
        while time.time() < deadline and not all(watch.ended_at for watch in watches.values()):
            if unsubmitted:
                client.submit_config(unsubmitted.pop())
            else:
                time.sleep(POLL_S)
            for job in client.jobs():
                watches[job.name].note(job, time.time())
        finished = []
        for copy, right in queue.items():
            run = describe(client, copy, watches[copy.name], right, speed)
            began_at = client.job(copy.name).submitted_at + run.queued_s
            figures = run.size, began_at, run.time_s, right.seconds, sum(right.computing_s)
            finished.append(Finished(run.name, *figures, run.faults))
    return Score(cores, finished)
