"""Times one pass of the allocator, in CPU milliseconds, in the situations that cost it most.

Jobs that share have two workers for each core of their room.
"""

import random
import statistics
import time
from collections.abc import Callable

from msgspec.structs import replace

from ebbtide.autoscale.policy import Sharing
from ebbtide.job.spec import Limits
from ebbtide.scheduler.allocator import Allocator
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import Sighting
from ebbtide.scheduler.plan import Demand, OwnerQuota, Plan, Stage, Turn
from ebbtide.scheduler.settings import PoolSettings

SLOTS = 16
NOW = 1000.0
REPEATS = 5
MOST_PASSES = 60  # in which all jobs start
WAITING = 10_000
QUOTA_A_JOB = 50  # cores; the average job has 38


def sharing_for(cores: float) -> Sharing:
    return Sharing(cores, 0.9 * cores, 0.9 * cores, has_spare_ranks=True)


def scaled(demand: Demand, workers: float, cores: float) -> Demand:
    sharing = demand.sharing and sharing_for(cores * demand.sharing.cores)
    return replace(demand, size=int(workers * demand.size), sharing=sharing)


def tripled_under_quota(demand: Demand, jobs_an_owner: int) -> Demand:
    quota = OwnerQuota(f"owner {int(demand.job[1:]) // jobs_an_owner}", QUOTA_A_JOB * jobs_an_owner)
    return replace(scaled(demand, 3, 3), owner_quota=quota)


SITUATIONS: dict[str, Callable[[Demand], Demand]] = {
    "nothing changes": lambda d: d,
    "all start": lambda d: Demand(d.job, d.limits, Stage.NEW, 0.0, d.limits.workers),
    "all want to triple": lambda d: scaled(d, 3, 3),
    "all want to triple, with a quota for each 13 jobs": lambda d: tripled_under_quota(d, 13),
    "all want to triple, with a quota for each 2 jobs": lambda d: tripled_under_quota(d, 2),
    "all needs double": lambda d: scaled(d, 1, 2),
    "all needs halve": lambda d: scaled(d, 1, 0.5),
    "all begin to share": lambda d: replace(d, size=3 * d.size // 2, sharing=sharing_for(0.7 * d.size)),
    "all halve": lambda d: scaled(d, 0.5, 0.5),
    "all recover": lambda d: replace(d, stage=Stage.RECOVERING, held={}),
}


def running_pool(jobs: int, machines: int, share: bool) -> tuple[Ledger, list[Demand]]:
    """Jobs of 8 to 68 cores, which fill 95% of the machines; 4% are spares, and the quota allows 30% more."""
    draw = random.Random(0)
    ledger = Ledger(PoolSettings(SLOTS, machines * 13 // 10, min_spare_slots=machines * SLOTS // 25), 0.0, "s")
    ledger.carry_out(0.0, Plan(launch=machines))
    (launch,) = ledger.step(0.0).launch
    ledger.launched(0.0, launch.token, [Sighting(f"m{n}", launch.token, draw.uniform(0, 60)) for n in range(machines)])
    for machine in ledger.machines:
        ledger.heard(100.0, machine, launch.token, SLOTS)
    sizes = [8 + number % 61 for number in range(jobs)]
    draw.shuffle(sizes)
    new = {f"j{n}": Demand(f"j{n}", Limits(size, 4, 200), Stage.NEW, 0.0, size) for n, size in enumerate(sizes)}
    for job, demand in new.items() if share else ():
        sharing = sharing_for(demand.size)
        new[job] = replace(demand, size=2 * demand.size, sharing=sharing)
    for _ in range(MOST_PASSES):
        if all(demand.stage is Stage.RUNNING for demand in new.values()):
            break
        for g in Allocator().plan(NOW, ledger, list(new.values())).grants:
            placed = {"members": g.workers, "held": g.workers, "coordinator": g.coordinator, "need": g.need}
            new[g.job] = replace(new[g.job], stage=Stage.RUNNING, **placed)
    assert all(demand.stage is Stage.RUNNING for demand in new.values())
    return ledger, list(new.values())


def with_queue(running: list[Demand], yields_to: int | None) -> list[Demand]:
    """Adds 10,000 jobs of a higher priority. A controller shows the allocator only the first few hundred."""
    sizes = [8 + number % 61 for number in range(WAITING)]
    waiting = [
        Demand(f"w{n}", Limits(size, 4, 200), Stage.NEW, 0.0, size, turn=Turn(place=n, priority=1, limit_s=60.0 * size))
        for n, size in enumerate(sizes)
    ]
    return waiting + [replace(d, turn=Turn(place=WAITING + n, yields_to=yields_to)) for n, d in enumerate(running)]


def run(times: float) -> None:
    for share in (False, True):
        ledger, running = running_pool(round(400 * times), round(1000 * times), share)
        spread = statistics.mean(len(demand.members) for demand in running)
        print(f"{'shared' if share else 'whole'} cores, {spread:.1f} machines a job")
        situations = {name: list(map(change, running)) for name, change in SITUATIONS.items()}
        situations |= {"10,000 wait": with_queue(running, None), "10,000 wait, and preempt": with_queue(running, 1)}
        for name, demands in situations.items():
            if ("begin" if share else "needs") in name:
                continue
            times_ms = []
            for _ in range(REPEATS):
                began = time.process_time()
                plan = Allocator().plan(NOW, ledger, demands)
                times_ms.append(1000 * (time.process_time() - began))
            print(
                f"  {name}: median {statistics.median(times_ms):.1f} ms,"
                f" worst {max(times_ms):.1f} ms"
                f" ({len(plan.grants)} grants, {len(plan.needs)} needs, {len(plan.waits)} waits)"
            )
