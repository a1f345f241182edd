"""A fleet whose loads swing, on spot machines that waves take back, in virtual time.

    python -m benchmarks.spot                      # 8 jobs for half an hour, under ten seeds
    python -m benchmarks.spot --jobs 400 --seeds 1 # about 1,000 machines
    python -m benchmarks.spot --types 1            # no other spot offer, so the pool falls back on on-demand

Money is given over that of perfectly packed `mpiexec` on on-demand machines. It exits with 1 if a job is late.
"""

import argparse
import math
import os
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial

from benchmarks.common import make_parser
from benchmarks.scenarios import STRETCH, Fleet, Setting, make_jobs, swings
from ebbtide.cloud.spec import Offer, Wave
from ebbtide.lab.simulate.cloud import DEPLOYMENT
from ebbtide.lab.workload.format import Noise

SPOT_PRICE = 0.35  # where an on-demand machine costs 1


def offers(types: int) -> list[Offer]:
    """So many types of one size and processor on spot, and the first of them on demand too."""
    spot = [Offer(type=f"type-{number}", spot=True, price=SPOT_PRICE) for number in range(types)]
    return [*spot, Offer(type="type-0", price=1.0)]


def add_options(parser: argparse.ArgumentParser) -> None:
    group, usual = parser.add_argument_group("the spot market, on the cloud's clock"), Wave()
    group.add_argument("--types", type=int, default=4, help="of spot machine")
    group.add_argument("--share", type=float, default=usual.share, help="of the machines that a wave takes")
    for name in "every_s", "warning_s", "notice_s", "dry_s":
        group.add_argument(f"--{name.replace('_', '-')}", type=float, default=getattr(usual, name))


def wave_of(given: argparse.Namespace) -> Wave:
    return Wave(**{name: getattr(given, name) for name in Wave.__struct_fields__})


@dataclass(frozen=True)
class Outcome:
    """One run. `money` and `minutes` are over those of packed `mpiexec`."""

    money: float
    minutes: float
    on_demand: float  # of the minutes
    reclaimed: int
    rollbacks: int
    stretches: list[float]


def run(jobs: int, length_s: float, types: int, wave: Wave, seed: int) -> Outcome:
    setting = Setting(jobs, seed, offers=tuple(offers(types)))
    fleet = Fleet(setting, make_jobs(setting, length_s, swings, Noise(0.05, 0.5, 0.08)))
    world, wave_at, notices = fleet.world, wave.every_s / 2, dict[str, float]()
    while (not world.done or world.cloud.running) and (now := world.now) < 4 * length_s:
        if now >= wave_at:
            wave_at += wave.every_s
            struck = world.cloud.inventory.reclaim(now, DEPLOYMENT, wave)
            notices |= {machine.id: now + wave.warning_s for machine in struck}
        for name in sorted(notices.keys() & world.cloud.running.keys()):
            assert world.ledger
            if now < notices[name]:
                world.ledger.warned(now, name)
            elif now >= notices[name] + wave.notice_s:
                world.silence(name, math.inf)
                world.cloud.end(now, name, "preempted")
            elif world.ledger.heard(now, name, world.cloud.running[name].token, fleet.cores, preempted=True):
                world.ledger.will_end(name, notices[name] + wave.notice_s)
        world.tick()
    machines, outcomes = world.cloud.inventory.machines.values(), world.outcomes
    packed = sum(job.workers * outcomes[job.name].details["fixed_s"] for job in fleet.jobs) / fleet.cores / 60
    minutes = sum(machine.minutes(world.now) for machine in machines)
    return Outcome(
        money=60 * sum(machine.money(world.now) for machine in machines) / packed,
        minutes=minutes / packed,
        on_demand=sum(machine.minutes(world.now) for machine in machines if not machine.offer.spot) / minutes,
        reclaimed=len(notices),
        rollbacks=sum(outcome.rollbacks for outcome in outcomes.values()),
        stretches=list(fleet.stretches().values()),
    )


def main() -> None:
    parser = make_parser("spot", __doc__)
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=1800, help="that each job takes under mpiexec")
    parser.add_argument("--seeds", type=int, default=10)
    add_options(parser)
    given = parser.parse_args()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        runs = list(pool.map(partial(run, given.jobs, given.seconds, given.types, wave_of(given)), range(given.seeds)))
    stretches, money = [one for each in runs for one in each.stretches], [each.money for each in runs]
    print(
        f"money {statistics.fmean(money):.3f} ({min(money):.3f} to {max(money):.3f}), "
        f"minutes {statistics.fmean(each.minutes for each in runs):.3f}, "
        f"of which {statistics.fmean(each.on_demand for each in runs):.1%} on demand; "
        f"{sum(each.reclaimed for each in runs)} reclaimed, {sum(each.rollbacks for each in runs)} rollbacks; "
        f"{sum(one > STRETCH for one in stretches)} of {len(stretches)} late, the worst at {max(stretches):.3f}"
    )
    sys.exit(max(stretches) > STRETCH)


if __name__ == "__main__":
    main()
