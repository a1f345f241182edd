#!/usr/bin/env python3
"""Times one pass of the allocator, in CPU milliseconds, in the situations that cost it most.

python benchmarks/allocator.py
"""

import random
import statistics
import time
from collections.abc import Callable

from msgspec.structs import replace

from ebbtide.pool.allocator import Allocator
from ebbtide.pool.ledger import Ledger
from ebbtide.pool.machines import Sighting
from ebbtide.pool.plan import Demand, Plan, Stage
from ebbtide.pool.settings import PoolSettings
from ebbtide.protocol.jobs import Limits

SLOTS = 16
NOW = 1000.0
REPEATS = 9

SITUATIONS: dict[str, Callable[[Demand], Demand]] = {
    "nothing changes": lambda d: d,
    "all start": lambda d: Demand(d.job, d.limits, Stage.NEW, 0.0, d.size),
    "all want to triple": lambda d: replace(d, size=3 * d.size),
    "all halve": lambda d: replace(d, size=d.size // 2),
    "all recover": lambda d: replace(d, stage=Stage.RECOVERING, held={}),
}


def running_pool(jobs: int, machines: int) -> tuple[Ledger, list[Demand]]:
    """Jobs of 8 to 68 workers, which fill 95% of the machines; the quota allows 30% more."""
    draw = random.Random(0)
    ledger = Ledger(PoolSettings(SLOTS, machines * 13 // 10), 0.0, "s")
    ledger.carry_out(0.0, Plan(launch=machines))
    (launch,) = ledger.step(0.0).launch
    ledger.launched(0.0, launch.token, [Sighting(f"m{n}", launch.token, draw.uniform(0, 60)) for n in range(machines)])
    for machine in ledger.machines:
        ledger.heard(100.0, machine, launch.token, SLOTS)
    sizes = [8 + number % 61 for number in range(jobs)]
    draw.shuffle(sizes)
    new = {f"j{n}": Demand(f"j{n}", Limits(size, 4, 200), Stage.NEW, 0.0, size) for n, size in enumerate(sizes)}
    grants = Allocator().plan(NOW, ledger, list(new.values())).grants
    assert len(grants) == jobs
    return ledger, [
        replace(new[g.job], stage=Stage.RUNNING, members=g.workers, held=g.workers, coordinator=g.coordinator)
        for g in grants
    ]


def main() -> None:
    for jobs, machines in ((400, 1000), (4000, 10_000)):
        ledger, running = running_pool(jobs, machines)
        for name, change in SITUATIONS.items():
            demands, times_ms = [change(demand) for demand in running], []
            for _ in range(REPEATS):
                began = time.process_time()
                plan = Allocator().plan(NOW, ledger, demands)
                times_ms.append(1000 * (time.process_time() - began))
            print(
                f"{jobs} jobs, {machines} machines, {name}: median {statistics.median(times_ms):.1f} ms,"
                f" worst {max(times_ms):.1f} ms ({len(plan.grants)} grants, {len(plan.waits)} waits)"
            )


if __name__ == "__main__":
    main()
