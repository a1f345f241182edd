"""`simulate`: a whole workload in virtual time."""

from collections.abc import Callable, Mapping

from ebbtide.autoscale.registry import DEFAULT_POLICY, make_policy
from ebbtide.lab.simulate.charges import Charges
from ebbtide.lab.simulate.faults import Faults
from ebbtide.lab.simulate.world import Trace, World
from ebbtide.lab.workload.format import Workload
from ebbtide.lab.workload.report import WorkloadReport
from ebbtide.scheduler.settings import PoolSettings

AFTERMATH_S = 120.0  # what still runs this long after the last job is reported as left
GIVE_UP_S = 2 * 3600.0  # with no job running for this long, and no change to come, the rest are reported unfinished
PROGRESS_S = 60

Progress = Callable[[float, int], None]  # the virtual time, and how many jobs have finished


def simulate(
    workload: Workload,
    policy: str = DEFAULT_POLICY,
    options: Mapping[str, float] | None = None,
    *,
    charges: Charges | None = None,
    settings: PoolSettings | None = None,
    trace: Trace | None = None,
    on_progress: Progress | None = None,
) -> WorkloadReport:
    """The same arguments give the same report. Raises ValueError for a bad policy."""
    cloud = workload.cloud
    settings = settings or PoolSettings(cloud.slots_per_machine, cloud.quota, cloud.boot_s[1])
    world = World(workload, settings, make_policy(policy, options), charges or Charges(), trace)
    faults = Faults(workload, world)
    _play(workload, world, faults, on_progress)

    minutes = sum(machine.minutes(world.now) for machine in world.cloud.inventory.machines.values())
    parts = {part: seconds / cloud.slots_per_machine / 60 for part, seconds in world.slot_seconds.items()}
    counts = world.counts
    details = {
        "minutes": {part: round(m, 2) for part, m in (parts | {"rounding": minutes - sum(parts.values())}).items()},
        "machines_launched": len(world.cloud.inventory.machines),
        "launch_calls": world.cloud.launch_calls,
        "moves": counts["moves"],
        "workers_started": counts["workers_started"],
        "coordinator_moves": counts["coordinator_moves"],
        "machines_per_job": round(counts["job_machine_seconds"] / max(1, counts["job_seconds"]), 2),
        "pool": world.pool,
    }
    return WorkloadReport(
        mode="simulate",
        policy=policy,
        machine_minutes=minutes,
        machines_left=len(world.cloud.running),
        longest_leak_s=world.cloud.longest_leak_s,
        faults_fired=faults.fired,
        jobs=list(world.outcomes.values()),
        workload=workload.name,
        details=details,
    )


def _play(workload: Workload, world: World, faults: Faults, on_progress: Progress | None) -> None:
    active_s = max(workload.cloud.capacity[-1][0], *(job.submit_s for job in workload.jobs))
    while not world.done and world.now < active_s + GIVE_UP_S:
        world.skip_idle_time(faults.next_at_s)
        faults.strike()
        world.tick()
        if on_progress and world.now % PROGRESS_S == 0:
            on_progress(world.now, sum(outcome.finished_s is not None for outcome in world.outcomes.values()))
        if any(run.machines() for run in world.runs.values()):
            active_s = max(active_s, world.now)
    end_s = world.now + AFTERMATH_S
    while world.cloud.running and world.now < end_s:
        world.tick()
